//! Groups whose replicas differ: which ones this node has stopped, and the copies that it has given up.
//!
//! A copy that lost against the majority may still hold a write that only this node acknowledged. So its
//! entities are saved in `diverged/` before anything replaces them, and only an operator deletes them.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::ControlFlow;
use std::sync::Arc;

use quorate_protocol::{GroupId, Stop};

use crate::engine::{Engine, Reach};
use crate::layout::{self, Family};
use crate::{Result, View};

const FOLDER: &str = "diverged";

/// The groups that this node does not serve, and why.
pub fn stopped(engine: &Engine) -> Result<Vec<(GroupId, Stop)>> {
    let mut stopped = Vec::new();
    engine.latest(Reach::Disk).each(Family::Meta, layout::meta_span(layout::STOPPED), |key, value| {
        stopped.push((GroupId(layout::field(key, layout::STOPPED.len())?), postcard::from_bytes(value)?));
        Ok(())
    })?;
    Ok(stopped)
}

/// Writes the group's entities to a file, each as its length in four bytes, big-endian, and then an
/// encoded `EntityResult`. The file is named for the group, the slot and a checksum of the rows, so that
/// it never replaces a file with other contents.
pub fn keep_aside(engine: &Arc<Engine>, group: GroupId) -> Result<()> {
    let view = View::new(engine, group, Reach::Sweep)?;
    let checksum = view.checksum()?;
    if checksum.applied.0 == 0 {
        return Ok(());
    }
    let folder = engine.folder.0.join(FOLDER);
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
    for folder in [&folder, &engine.folder.0] {
        File::open(folder)?.sync_all()?;
    }
    tracing::warn!(%group, file = %path.display(), "kept this node's copy of a group aside; `quorate diverged show` prints it");
    Ok(())
}
