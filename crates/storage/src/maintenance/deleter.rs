//! Gives the space of deleted files back a little at a time.
//!
//! A file system may discard a file's blocks the moment that it is gone, and every vote's sync then waits
//! behind that. So we hold RocksDB's files open, and shrink each once RocksDB has deleted it.
//! journal/storage/a-stall-every-five-seconds.md

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const PIECE_BYTES: u64 = 2 << 20;
/// This is more than the tables of a full disk. If a store has more all the same, its oldest are deleted at once.
const MAX_WATCHED: usize = 16_384;

/// RocksDB numbers its files in the order of their creation, and the newest are deleted soonest.
fn number_of(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

/// Frees the files of one folder.
pub struct PacedDeleter {
    folder: PathBuf,
    listed: Option<SystemTime>,
    watched: BTreeMap<u64, File>,
    deleted: VecDeque<(File, u64)>,
}

impl PacedDeleter {
    pub fn new(folder: PathBuf) -> PacedDeleter {
        PacedDeleter { folder, listed: None, watched: BTreeMap::new(), deleted: VecDeque::new() }
    }

    /// Frees one piece, and says whether there was any. Beyond `most_waiting` bytes, whole files go at once.
    pub fn free_a_piece(&mut self, most_waiting: u64) -> io::Result<bool> {
        self.look()?;
        while self.waiting() > most_waiting || self.deleted.len() > most_watched() {
            self.deleted.pop_front();
        }
        let Some((file, length)) = self.deleted.pop_front() else { return Ok(false) };
        if let Some(left) = length.checked_sub(PIECE_BYTES) {
            file.set_len(left)?;
            self.deleted.push_front((file, left));
        }
        Ok(true)
    }

    /// Frees all deleted files at once.
    pub fn free_all(&mut self) {
        // A folder's time is too coarse to show every deletion.
        self.listed = None;
        let _ = self.look();
        self.deleted.clear();
    }

    /// Deletes a file that is not RocksDB's. Its name goes now, and its space a piece at a time.
    pub fn delete(&mut self, path: PathBuf) -> io::Result<()> {
        let file = open_counted(path.clone());
        fs::remove_file(path)
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        if let Some(file) = file {
            let about = file.metadata()?;
            self.deleted.extend((about.nlink() == 0).then_some((file, about.len())));
        }
        Ok(())
    }

    /// The bytes that deleted files still take, which no listing of the folder shows.
    pub fn held(&mut self) -> u64 {
        let _ = self.look();
        self.waiting()
    }

    fn waiting(&self) -> u64 {
        self.deleted.iter().map(|(_, length)| length).sum()
    }

    fn look(&mut self) -> io::Result<()> {
        let changed = Some(fs::metadata(&self.folder)?.modified()?);
        if std::mem::replace(&mut self.listed, changed) == changed {
            return Ok(());
        }
        let numbered = |path: PathBuf| Some((number_of(&path)?, path));
        let files: BTreeMap<u64, PathBuf> =
            fs::read_dir(&self.folder)?.flatten().filter_map(|file| numbered(file.path())).collect();
        let mut before = std::mem::take(&mut self.watched);
        for (number, path) in files.into_iter().rev().take(most_watched()) {
            let file = before.remove(&number).or_else(|| open_counted(path));
            self.watched.extend(file.map(|file| (number, file)));
        }
        // A file that has a name anywhere is not ours to touch: it may be in a backup.
        for file in before.into_values() {
            let about = file.metadata()?;
            self.deleted.extend((about.nlink() == 0).then_some((file, about.len())));
        }
        Ok(())
    }
}

/// How many files are held open before their deletion, and how many after it. It is a sixteenth of those that the
/// process may have open, at most.
fn most_watched() -> usize {
    let limit = rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
    (limit / 16).min(MAX_WATCHED as u64) as usize
}

/// Some file systems report no links for any file. There, every live one would look deleted.
fn open_counted(path: PathBuf) -> Option<File> {
    let file = File::options().write(true).open(path).ok()?;
    (file.metadata().ok()?.nlink() > 0).then_some(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_that_has_no_name_left_is_shrunk() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        let files = ["1.log", "2.sst", "3.blob"].map(|name| File::create(path(name)).unwrap());
        files.iter().for_each(|file| file.set_len(3 * PIECE_BYTES + 1).unwrap());
        let mut deleter = PacedDeleter::new(folder.path().into());
        assert!(!deleter.free_a_piece(u64::MAX).unwrap());

        fs::hard_link(path("2.sst"), path("backup")).unwrap();
        ["1.log", "2.sst"].into_iter().for_each(|name| fs::remove_file(path(name)).unwrap());
        deleter.listed = None;
        assert_eq!(std::iter::from_fn(|| deleter.free_a_piece(u64::MAX).unwrap().then_some(())).count(), 4);
        assert_eq!(files.map(|file| file.metadata().unwrap().len() / PIECE_BYTES), [0, 3, 3]);
    }
}
