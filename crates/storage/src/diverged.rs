//! The copies of groups that this node has given up, because they differed from the other replicas'.
//!
//! A copy that lost against the majority may still hold a write that only this node acknowledged. So its
//! entities are saved in `diverged/` before anything replaces them, and only an operator deletes them.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;

use crate::folder::Folder;
use crate::{Error, Result, View};

const FOLDER: &str = "diverged";

/// Writes the group's entities to a file, each as its length in four bytes, big-endian, and then an
/// encoded `EntityResult`. The file is named for the group, the slot and a checksum of the rows, so that
/// it never replaces a file with other contents. A damaged copy cannot be kept.
pub fn keep_aside(data: &Folder, view: Result<View>) -> Result<()> {
    match view.and_then(View::unless_damaged).and_then(|view| write(data, &view)) {
        Err(Error::GroupDamaged(_)) => Ok(()),
        kept => kept,
    }
}

fn write(data: &Folder, view: &View) -> Result<()> {
    let (group, checksum) = (view.group(), view.checksum()?);
    if checksum.applied.0 == 0 {
        return Ok(());
    }
    let folder = data.0.join(FOLDER);
    let path = folder.join(format!("{group}-slot-{}-{:016x}.entities", checksum.applied.0, checksum.rows));
    let partial = path.with_extension("partial");
    fs::create_dir_all(&folder)?;
    let mut file = BufWriter::new(File::create(&partial)?);
    let mut written = Ok(());
    view.scan_from(&[], &mut |row, entity| {
        if quorate_entity::is_entity(row) {
            let length = (entity.len() as u32).to_be_bytes();
            written = file.write_all(&length).and_then(|()| file.write_all(entity));
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    file.into_inner().map_err(io::IntoInnerError::into_error)?.sync_all()?;
    fs::rename(&partial, &path)?;
    for folder in [&folder, &data.0] {
        File::open(folder)?.sync_all()?;
    }
    tracing::warn!(%group, file = %path.display(), "kept this node's copy of a group aside; `quorate diverged show` prints it");
    Ok(())
}
