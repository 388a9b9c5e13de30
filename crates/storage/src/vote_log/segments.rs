//! The files of the vote log.
//!
//! A segment holds a range of the log's positions, and is named for it: `votes-START-END.log`. Once a checkpoint
//! covers it, it is renamed to end in `.old`. It then only serves peers that catch up, and may be lost.
//!
//! A segment is filled with zeros before it is used, or else is an old one under a new name. Either way its
//! blocks are allocated already, so a sync does not have to wait for the file system's journal. One that is
//! needed sooner is a sparse file. So every segment has its full length before it is written, and no crash shortens it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, MemfdFlags, OFlags, fadvise, memfd_create};

use super::frame::{AlignedBuffer, BLOCK};
use crate::folder::sync_folder;

/// The file that is being filled with zeros, and is not a segment yet.
const SPARE: &str = "votes-spare.tmp";
/// Zeros are written in pieces of this size, so that a vote's write never queues behind many of them.
const FILL_BYTES: u64 = 256 << 10;
/// The least size of a segment in memory, which takes only what has been written to it.
const BYTES_IN_MEMORY: u64 = 8 << 20;

/// One file of the log.
#[derive(Clone)]
pub struct Segment {
    /// The position of its first byte.
    pub start: u64,
    /// The position after the last byte that it has room for.
    pub end: u64,
    /// No restart needs it any more.
    is_old: bool,
    /// The space that it takes, or will take when it is full.
    bytes: u64,
    file: Arc<File>,
    opened: Instant,
}

/// Whether a segment can have this name.
pub fn is_segment(name: &str) -> bool {
    Segment::parse(name).is_some()
}

/// Deletes the old segments in a folder, oldest first, until that has freed so many bytes. Returns how many it has freed. Nothing may
/// write that log, but its files may be open.
pub fn delete_old(folder: &Path, wanted: u64) -> io::Result<u64> {
    let names = fs::read_dir(folder)?.flatten().filter_map(|file| Segment::parse(file.file_name().to_str()?));
    let mut freed = 0;
    for (start, end, _) in BTreeSet::from_iter(names.filter(|&(_, _, is_old)| is_old)) {
        if freed >= wanted {
            break;
        }
        let path = folder.join(Segment::name(start, end, true));
        let file = File::options().write(true).open(&path)?;
        let about = file.metadata()?;
        fs::remove_file(path)?;
        // A file that has another name too may be part of a backup.
        if about.nlink() == 1 {
            file.set_len(0)?;
            freed += about.blocks() * 512;
        }
    }
    if freed > 0 {
        let folder = folder.display();
        tracing::warn!(%folder, freed, "deleted old segments of the vote log for want of room. A backup that lacks them gets a gap");
    }
    Ok(freed)
}

impl Segment {
    fn name(start: u64, end: u64, is_old: bool) -> String {
        format!("votes-{start:018}-{end:018}.{}", if is_old { "old" } else { "log" })
    }

    fn parse(name: &str) -> Option<(u64, u64, bool)> {
        let (range, extension) = name.strip_prefix("votes-")?.split_once('.')?;
        let (start, end) = range.split_once('-')?;
        let [start, end] = [start, end].map(|number| number.parse::<u64>().ok());
        let (start, end, is_old) = (start?, end?, extension == "old");
        let is_plausible = start < end && end < u64::MAX / 2 && (start | end).is_multiple_of(BLOCK);
        (is_plausible && name == Segment::name(start, end, is_old)).then_some((start, end, is_old))
    }

    fn open(folder: &Path, (start, end, is_old): (u64, u64, bool)) -> io::Result<Segment> {
        let path = folder.join(Segment::name(start, end, is_old));
        let file = File::open(&path).map_err(|error| naming(&path, error))?;
        // Reading ahead would put blocks in the kernel's cache that are about to be written past it.
        let _ = fadvise(&file, 0, None, Advice::Random);
        let bytes = if is_old { file.metadata()?.len() } else { end - start };
        Ok(Segment { start, end, is_old, bytes, file: file.into(), opened: Instant::now() })
    }

    /// The time since it was last written. If that seems to lie ahead, a date is or was wrong, and it counts from its opening.
    pub fn age(&self) -> Duration {
        let written = self.file.metadata().and_then(|about| about.modified());
        written.map_or(Duration::MAX, |written| written.elapsed().unwrap_or_else(|_| self.opened.elapsed()))
    }

    /// Makes later reads go to the disk, and not to what the kernel remembers of it.
    pub fn drop_cached(&self) {
        let _ = fadvise(&*self.file, 0, None, Advice::DontNeed);
    }
}

/// The log as one range of bytes, which has gaps where segments are missing.
#[derive(Default)]
pub struct SegmentLog {
    /// Without one, the segments are files in memory, which have no names and end with the process.
    folder: Option<PathBuf>,
    /// By their starts. This lock is never held across I/O.
    list: RwLock<BTreeMap<u64, Segment>>,
    /// Held while a segment is added, so that two never get the same range.
    adding: Mutex<()>,
    /// An attempt to add one has failed, and has left its file. A second with the same start could hide behind that after a restart.
    has_stray_file: AtomicBool,
}

impl SegmentLog {
    /// Finds the segments in a folder, and changes nothing.
    pub fn open(folder: &Path) -> io::Result<SegmentLog> {
        let mut list = BTreeMap::new();
        for file in fs::read_dir(folder)? {
            let Some(name @ (start, _, is_old)) = file?.file_name().to_str().and_then(Segment::parse) else {
                continue;
            };
            match Segment::open(folder, name) {
                Ok(segment) => drop(list.insert(start, segment)),
                Err(error) if is_old => tracing::warn!(%error, "an old segment of the vote log is left out"),
                Err(error) => return Err(error),
            }
        }
        Ok(SegmentLog { folder: Some(folder.to_owned()), list: RwLock::new(list), ..SegmentLog::default() })
    }

    fn path(&self, segment: &Segment) -> PathBuf {
        match &self.folder {
            Some(folder) => folder.join(Segment::name(segment.start, segment.end, segment.is_old)),
            None => format!("/proc/self/fd/{}", segment.file.as_raw_fd()).into(),
        }
    }

    fn folder(&self) -> io::Result<&Path> {
        self.folder.as_deref().ok_or(ErrorKind::Unsupported.into())
    }

    /// The segments that end at or after a position, in order.
    pub fn reaching(&self, position: u64) -> Vec<Segment> {
        self.list.read().values().filter(|segment| segment.end >= position).cloned().collect()
    }

    fn holding(&self, position: u64) -> Option<Segment> {
        let list = self.list.read();
        list.range(..=position).next_back().map(|(_, it)| it).filter(|it| position < it.end).cloned()
    }

    /// The starts of the segments that hold any of these positions.
    pub fn starts_within(&self, positions: RangeInclusive<u64>) -> Vec<u64> {
        let list = self.list.read();
        let before = list.range(..=*positions.end()).rev().map(|(_, segment)| segment);
        before.take_while(|segment| segment.end > *positions.start()).map(|segment| segment.start).collect()
    }

    /// Where the oldest segment begins.
    pub fn start(&self) -> u64 {
        self.list.read().keys().next().copied().unwrap_or(0)
    }

    /// The oldest segment, if no restart needs it.
    pub fn oldest(&self) -> Option<Segment> {
        self.list.read().values().next().filter(|segment| segment.is_old).cloned()
    }

    /// The position after the last segment.
    pub fn end(&self) -> u64 {
        self.list.read().last_key_value().map_or(0, |(_, segment)| segment.end)
    }

    /// The space that all segments take.
    pub fn bytes(&self) -> u64 {
        self.list.read().values().map(|segment| segment.bytes).sum()
    }

    /// Fills `out` from the log, up to the first byte that no file has. Returns how many bytes that was.
    pub fn read(&self, position: u64, out: &mut [u8]) -> io::Result<usize> {
        let mut done = 0;
        while done < out.len() {
            let at = position + done as u64;
            let Some(segment) = self.holding(at) else { break };
            let length = (out.len() - done).min((segment.end - at) as usize);
            match segment.file.read_at(&mut out[done..][..length], at - segment.start) {
                Ok(0) => break,
                Ok(read) => done += read,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(naming(&self.path(&segment), error)),
            }
        }
        Ok(done)
    }

    /// These bytes of the log, if all can be read.
    pub fn read_exactly(&self, position: u64, length: u64) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.read(position, &mut bytes).is_ok_and(|read| read == bytes.len()).then_some(bytes)
    }

    /// Opens the segment that holds a position. If none has been prepared, an empty one of `size` begins there.
    pub fn open_to_write(&self, position: u64, size: u64) -> io::Result<SegmentWriter> {
        let segment = match self.holding(position) {
            Some(segment) => segment,
            None => {
                let _adding = self.adding.lock();
                self.holding(position).map_or_else(|| self.add_empty(position, size), Ok)?
            }
        };
        SegmentWriter::open(self.path(&segment), segment.start, segment.end)
    }

    /// Sees to it that a segment holds `position`. If none does, an empty one of at least `size` follows the last.
    pub fn extend_beyond(&self, position: u64, size: u64) -> io::Result<()> {
        if self.end() > position {
            return Ok(());
        }
        let _adding = self.adding.lock();
        let end = self.end();
        if end > position { Ok(()) } else { self.add_empty(end, size.max(position + BLOCK - end)).map(drop) }
    }

    /// The first position in a range of blocks that no file holds, if there is one.
    pub fn first_missing(&self, mut from: u64, last_block: u64) -> io::Result<Option<u64>> {
        while from <= last_block {
            let Some(segment) = self.holding(from) else { return Ok(Some(from)) };
            let end = segment.start + segment.file.metadata()?.len();
            if end < segment.end.min(last_block + BLOCK) {
                return Ok(Some(end.max(from)));
            }
            from = segment.end;
        }
        Ok(None)
    }

    /// Adds a segment whose blocks are not allocated yet. It has its full length all the same.
    fn add_empty(&self, start: u64, size: u64) -> io::Result<Segment> {
        if self.folder.is_none() {
            let (file, bytes) =
                (File::from(memfd_create("votes", MemfdFlags::CLOEXEC)?), size.max(BYTES_IN_MEMORY));
            file.set_len(bytes)?;
            let segment = Segment {
                start,
                end: start + bytes,
                is_old: false,
                bytes,
                file: file.into(),
                opened: Instant::now(),
            };
            self.list.write().insert(start, segment.clone());
            return Ok(segment);
        }
        self.add(start, size, |path| {
            let file = File::create_new(path)?;
            file.set_len(size).and_then(|()| file.sync_all())
        })
    }

    /// Adds the file that `make` puts at a path. It is used only once its name is durable.
    fn add(&self, start: u64, size: u64, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<Segment> {
        if self.has_stray_file.load(Relaxed) {
            return Err(io::Error::other("an earlier segment of the vote log could not be added"));
        }
        let folder = self.folder()?;
        let path = folder.join(Segment::name(start, start + size, false));
        let added = make(&path)
            .and_then(|()| sync_folder(folder))
            .and_then(|()| Segment::open(folder, (start, start + size, false)));
        let segment =
            added.inspect_err(|_| self.has_stray_file.store(path.try_exists().unwrap_or(true), Relaxed))?;
        self.list.write().insert(start, segment.clone());
        Ok(segment)
    }

    /// Makes a file of zeros, for [`SegmentLog::extend_with`]. A failure leaves nothing behind.
    pub fn fill_spare(&self, size: u64) -> io::Result<PathBuf> {
        let path = self.folder()?.join(SPARE);
        let _ = fs::remove_file(&path);
        let fill = || {
            File::create_new(&path)?;
            let (mut writer, mut zeros) =
                (SegmentWriter::open(path.clone(), 0, size)?, AlignedBuffer::default());
            for at in (0..size).step_by(FILL_BYTES as usize) {
                writer.write(at, zeros.take(FILL_BYTES.min(size - at) as usize))?;
            }
            writer.sync()
        };
        fill().inspect_err(|_| drop(fs::remove_file(&path)))?;
        Ok(path)
    }

    /// Makes a file the next segment, by renaming it. Nothing more may be written to the log if this fails.
    pub fn extend_with(&self, file: &Path, size: u64) -> io::Result<()> {
        let _adding = self.adding.lock();
        self.add(self.end(), size, |path| fs::rename(file, path)).map(drop)
    }

    /// Marks the segments that end before a durable checkpoint's position as old. Those in memory are freed instead.
    pub fn retire_before(&self, position: u64) {
        if self.folder.is_none() {
            return self.list.write().retain(|_, segment| segment.end >= position);
        }
        let is_due = |segment: &&Segment| !segment.is_old && segment.end < position;
        let due: Vec<_> = self.list.read().values().filter(is_due).cloned().collect();
        for segment in due {
            let bytes = segment.file.metadata().map_or(segment.bytes, |about| about.len());
            let old = Segment { is_old: true, bytes, ..segment.clone() };
            match fs::rename(self.path(&segment), self.path(&old)) {
                Ok(()) => drop(self.list.write().insert(old.start, old)),
                Err(error) => tracing::warn!(%error, "could not mark a segment of the vote log as old"),
            }
        }
    }

    /// Takes the oldest segment out of the log, if no restart needs it, and if `is_due` says so when it is shown that
    /// segment and the size of the log. The caller recycles or deletes the file.
    ///
    /// The old segments whose starts are in `spared` are passed over and not counted, up to `most_spared` bytes of them.
    pub fn take_oldest(
        &self,
        (spared, most_spared): (&BTreeSet<u64>, u64),
        is_due: impl FnOnce(&Segment, u64) -> bool,
    ) -> Option<PathBuf> {
        let (mut oldest, mut spared_bytes) = (None, 0);
        for segment in self.list.read().values().filter(|segment| segment.is_old) {
            if spared.contains(&segment.start) && spared_bytes < most_spared {
                spared_bytes += segment.bytes;
            } else {
                oldest.get_or_insert_with(|| segment.clone());
            }
        }
        let oldest = oldest?;
        is_due(&oldest, self.bytes().saturating_sub(spared_bytes)).then(|| {
            self.list.write().remove(&oldest.start);
            self.path(&oldest)
        })
    }

    /// Gives back the room that an earlier run had prepared and did not use, which begins at `unused`.
    pub fn free_unused(&self, unused: u64) -> io::Result<()> {
        let _ = fs::remove_file(self.folder()?.join(SPARE));
        for segment in self.reaching(unused).into_iter().filter(|segment| segment.is_old) {
            let (path, bytes) = (self.path(&segment), unused.saturating_sub(segment.start));
            if bytes == 0 {
                self.list.write().remove(&segment.start);
                fs::remove_file(path)?;
            } else if bytes < segment.bytes && segment.file.metadata()?.nlink() == 1 {
                File::options().write(true).open(path)?.set_len(bytes)?;
                self.list.write().insert(segment.start, Segment { bytes, ..segment });
            }
        }
        Ok(())
    }
}

/// A segment that is open for writing. It bypasses the kernel's cache where the file system allows that.
pub struct SegmentWriter {
    path: PathBuf,
    start: u64,
    /// The position after the last byte that it has room for.
    pub end: u64,
    file: File,
    is_direct: bool,
}

impl SegmentWriter {
    fn open(path: PathBuf, start: u64, end: u64) -> io::Result<SegmentWriter> {
        let direct = File::options().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&path);
        let is_direct = direct.is_ok();
        let file = direct.or_else(|_| File::options().write(true).open(&path))?;
        Ok(SegmentWriter { path, start, end, file, is_direct })
    }

    /// Writes whole blocks, from memory that is aligned to a block.
    pub fn write(&mut self, position: u64, blocks: &[u8]) -> io::Result<()> {
        match self.file.write_all_at(blocks, position - self.start) {
            // Some file systems accept the flag and then refuse the write. A write that was cut short by a
            // full disk ends up here too, because its rest is not aligned.
            Err(error) if self.is_direct && error.kind() == ErrorKind::InvalidInput => {
                (self.file, self.is_direct) = (File::options().write(true).open(&self.path)?, false);
                self.write(position, blocks)
            }
            written => written,
        }
    }

    /// Makes the writes durable. A direct write may still be in the drive's own cache.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Adds the file's name to an error, by which [`Folder::diagnose`](crate::folder::Folder::diagnose) finds it.
fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_from_the_future_ages_from_now_on() {
        let folder = tempfile::tempdir().unwrap();
        let log = SegmentLog::open(folder.path()).unwrap();
        log.extend_beyond(0, BLOCK).unwrap();
        let segment = log.holding(0).unwrap();
        segment.file.set_modified(std::time::SystemTime::now() + Duration::from_secs(86_400)).unwrap();
        std::thread::sleep(Duration::from_millis(20));
        assert!(segment.age() >= Duration::from_millis(10));
    }

    /// Bug 5766.
    #[test]
    fn no_segment_is_added_beside_one_whose_name_may_or_may_not_be_durable() {
        let folder = tempfile::tempdir().unwrap();
        let log = SegmentLog::open(folder.path()).unwrap();
        assert!(log.add(0, BLOCK, |_| Err(ErrorKind::StorageFull.into())).is_err());
        log.extend_beyond(0, BLOCK).expect("that failure has left no file");
        assert!(
            log.add(BLOCK, BLOCK, |path| File::create_new(path).and(Err(ErrorKind::Other.into()))).is_err()
        );
        assert!(log.extend_beyond(BLOCK, 4 * BLOCK).is_err());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }
}
