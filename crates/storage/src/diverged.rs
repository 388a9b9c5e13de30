//! The copies of groups that this node has given up, because they differed from the other replicas'.
//!
//! A copy that lost against the majority may still hold a write that only this node acknowledged. So its
//! entities are saved in `diverged/` before anything replaces them, and only an operator deletes them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;

use parking_lot::Mutex;
use quorate_protocol::{Entry, GroupId, Slot, Stop};

use crate::engine::layout;
use crate::folder::Folder;
use crate::parts::Parts;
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
    let name = format!("{group}-slot-{}-{:016x}", checksum.applied.0, checksum.rows);
    let path = save(data, &name, |put| {
        let mut written = Ok(());
        view.scan_from(&[], &mut |row, entity| {
            if quorate_entity::is_entity(row) {
                written = put(entity);
            }
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(written?)
    })?;
    tracing::warn!(%group, file = %path.display(), "kept this node's copy of a group aside; `quorate diverged show` prints it");
    Ok(())
}

/// Makes a durable file of the entities that `fill` puts in it.
pub fn save(
    data: &Folder,
    name: &str,
    fill: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> Result<()>,
) -> Result<PathBuf> {
    // A repair and a checkpoint may save the same copy, and the later would empty the draft that the earlier has synced.
    static SAVING: Mutex<()> = Mutex::new(());
    let _alone = SAVING.lock();
    let create = |folder: PathBuf, name: String| {
        fs::create_dir_all(&folder)?;
        let partial = folder.join(format!("{name}.partial"));
        io::Result::Ok((File::create(&partial)?, partial, folder))
    };
    // An error here stops all of the node's replicas, which a folder with the wrong owner must not do.
    let (file, partial, folder) = create(data.0.join(FOLDER), name.into()).or_else(|error| {
        if !matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::AlreadyExists | ErrorKind::NotADirectory) {
            return Err(error);
        }
        tracing::warn!(%error, "cannot write to the folder `{FOLDER}`, so a copy of a group is saved beside it");
        create(data.0.clone(), format!("{FOLDER}-{name}"))
    })?;
    let (path, mut file) = (partial.with_extension("entities"), BufWriter::new(file));
    let filled = fill(&mut |entity| {
        file.write_all(&(entity.len() as u32).to_be_bytes()).and_then(|()| file.write_all(entity))
    });
    let synced =
        filled.and_then(|()| Ok(file.into_inner().map_err(io::IntoInnerError::into_error)?.sync_all()?));
    // The draft may be what has filled the disk, and the node waits for room before it restarts.
    synced.inspect_err(|_| _ = fs::remove_file(&partial))?;
    fs::rename(&partial, &path)?;
    for folder in [&folder, &data.0] {
        File::open(folder)?.sync_all()?;
    }
    Ok(path)
}

/// The entries that a replay has executed with another result than they had the first time, by group.
///
/// The first results were only in memory, and are gone. What is left of any write that they acknowledged is its entry.
#[derive(Default)]
pub struct Unrepeated(Mutex<BTreeMap<GroupId, Entries>>);

struct Entries {
    first: Slot,
    entries: Vec<Entry>,
    /// Whether the group's copy is still what these entries left, and has not been replaced or deleted since.
    is_present: bool,
}

impl Unrepeated {
    /// Notes what `apply::replay` has returned for a slot.
    pub fn note(&self, group: GroupId, slot: Slot, differing: Option<Entry>) {
        let Some(entry) = differing else { return };
        let mut groups = self.0.lock();
        let found =
            groups.entry(group).or_insert(Entries { first: slot, entries: Vec::new(), is_present: true });
        found.entries.push(entry);
        found.is_present = true;
    }

    /// Notes that some groups have been replaced or deleted.
    pub fn note_gone(&self, is_gone: impl Fn(GroupId) -> bool) {
        self.0.lock().iter_mut().for_each(|(&group, found)| found.is_present &= !is_gone(group));
    }

    /// Stops the groups, since nothing says which execution was the right one. An operator's order stands.
    pub fn stop_groups(&self, parts: &Parts) {
        for (&group, found) in self.0.lock().iter().filter(|(_, found)| found.is_present) {
            let stopped = &mut parts.memory_of(group).metadata.stopped;
            if !matches!(stopped.get(&group), Some(Stop::Overruled(..))) {
                stopped.insert(group, Stop::Unrepeatable(found.first));
            }
        }
    }

    /// Saves the entities that the entries were asked to write, in the format of [`keep_aside`].
    pub fn keep_aside(self, data: &Folder) -> Result<()> {
        for (group, Entries { first, entries, .. }) in self.0.into_inner() {
            let hash = entries.iter().fold(0, |hash, entry| layout::chain(hash, &layout::encode(entry)));
            let path = save(data, &format!("{group}-writes-from-slot-{}-{hash:016x}", first.0), |put| {
                let txns = entries.iter().flat_map(|entry| entry.txns.iter());
                Ok(txns.flat_map(quorate_entity::proposed_entities).try_for_each(|entity| put(&entity))?)
            })?;
            tracing::error!(%group, file = %path.display(), "executing a group's log again gave another result than before; `quorate diverged show` prints the writes in question");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_second_attempt_to_save_a_copy_does_not_spoil_the_first() {
        let dir = tempfile::tempdir().unwrap();
        let (data, (ended, has_ended)) = (&Folder(dir.path().into()), channel());
        let entity = vec![7; 1 << 16];
        let saved = std::thread::scope(|scope| {
            save(data, "copy", |put| {
                put(&entity)?;
                let fail =
                    |_: &mut dyn FnMut(&[u8]) -> io::Result<()>| Err(Error::Io("a failed write".into()));
                scope.spawn(move || ended.send(save(data, "copy", fail).is_err()));
                // The second attempt must wait for this one, so it ends here only if it has not.
                _ = has_ended.recv_timeout(Duration::from_millis(500));
                Ok(())
            })
        });
        assert!(fs::read(saved.unwrap()).unwrap().ends_with(&entity));
    }

    #[test]
    fn a_copy_is_saved_although_its_folder_cannot_be_written() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(FOLDER), "in the way").unwrap();
        let saved = save(&Folder(dir.path().into()), "copy", |put| Ok(put(b"entity")?));
        assert!(fs::read(saved.unwrap()).unwrap().ends_with(b"entity"));
    }

    #[test]
    fn a_copy_that_could_not_be_saved_takes_no_room() {
        let dir = tempfile::tempdir().unwrap();
        let saved = save(&Folder(dir.path().into()), "copy", |put| {
            put(&[7; 1 << 16])?;
            Err(Error::Io("No space left on device".into()))
        });
        assert!(saved.is_err());
        let count = |folder: PathBuf| fs::read_dir(folder).unwrap().count();
        assert_eq!([dir.path().into(), dir.path().join(FOLDER)].map(count), [1, 0]);
    }
}
