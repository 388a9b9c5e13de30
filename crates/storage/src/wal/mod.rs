//! The write-ahead log.
//!
//! Commits are numbered, and each also writes its [`Position`] into the database. RocksDB flushes all
//! families together, so its tables are always a *checkpoint*: the result of every commit before some
//! position, and of no other. Opening a store replays the log from the position that it finds in the
//! tables. Whatever has become of the files, the result is therefore a prefix of the commits, or an error.
//! RocksDB's own log cannot promise that: see `journal/a-gap-is-not-a-crash.md`.

mod frame;
mod replay;

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use frame::Draft;
use parking_lot::Mutex;
pub use replay::{check_beginning, replay};
use serde::{Deserialize, Serialize};

use crate::folder::sync_folder;
use crate::{Error, Result};

/// Commits wait in memory for the next sync, which saves each a system call, until there are this many.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;

/// A place in the write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Names the log. Each opening of the store begins a new one, so that nothing which a crash left in
    /// an earlier log can be taken for a later commit of the same number.
    pub salt: u64,
    /// The number of the next commit.
    pub next: u64,
}

/// One file of the log, which is named by the number of its first commit and the log's salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub first: u64,
    salt: u64,
}

impl Segment {
    /// The segment that a file is, if it is one.
    pub fn at(path: &Path) -> Option<Segment> {
        let name = path.file_name()?.to_str()?;
        let (first, salt) = name.strip_prefix("wal-")?.strip_suffix(".log")?.split_once('-')?;
        Some(Segment { first: first.parse().ok()?, salt: salt.parse().ok()? })
    }

    /// Whether tables at this position hold every commit before this segment.
    pub fn is_reached_by(self, position: Position) -> bool {
        position.salt == self.salt && position.next >= self.first
    }

    fn path(self, folder: &Path) -> PathBuf {
        folder.join(format!("wal-{:012}-{:020}.log", self.first, self.salt))
    }

    /// Oldest first.
    fn all(folder: &Path) -> io::Result<Vec<Segment>> {
        let mut segments = Vec::new();
        for file in fs::read_dir(folder)? {
            segments.extend(Segment::at(&file?.path()));
        }
        segments.sort();
        Ok(segments)
    }

    fn create(self, folder: &Path) -> io::Result<File> {
        let file = File::create_new(self.path(folder))?;
        sync_folder(folder)?;
        Ok(file)
    }
}

/// The log that is being written. Nobody waits for `output` while holding `input`.
pub struct Wal {
    folder: PathBuf,
    salt: u64,
    input: Mutex<Input>,
    output: Mutex<Output>,
}

/// Its lock puts the commits in order, and is never held while the log is written or synced.
struct Input {
    unwritten: Draft,
    next: u64,
    /// The size of the commits since the newest segment was begun.
    bytes: u64,
    /// No commit may follow one that has failed, or the tables would have a gap.
    failure: Option<Error>,
}

struct Output {
    /// After a failed write or sync, nothing is known about the file's end, so there is only the error.
    file: Result<File>,
    segment: Segment,
    spare: Draft,
    /// The commits with lower numbers have been written.
    written: u64,
    /// The commits with lower numbers have been synced.
    synced: u64,
}

impl Wal {
    /// Begins a new log. Nothing may be appended until the tables hold its [`Wal::position`].
    pub fn begin(folder: &Path, first: u64) -> Result<Wal> {
        let segment = Segment { first, salt: RandomState::new().hash_one(first) };
        let file = Ok(segment.create(folder)?);
        Ok(Wal {
            folder: folder.to_owned(),
            salt: segment.salt,
            input: Mutex::new(Input { unwritten: Draft::new(), next: first, bytes: 0, failure: None }),
            output: Mutex::new(Output { file, segment, spare: Draft::new(), written: first, synced: first }),
        })
    }

    pub fn position(&self) -> Position {
        Position { salt: self.salt, next: self.input.lock().next }
    }

    /// The size of the newest segment, including what has yet to be written.
    pub fn newest_bytes(&self) -> u64 {
        self.input.lock().bytes
    }

    /// Runs one commit at a time. `commit` is given the position that follows it, and a function that it
    /// must call once, with its bytes. If this fails, the commit has not been made.
    pub fn append(&self, commit: impl FnOnce(Position, &mut dyn FnMut(&[u8])) -> Result<()>) -> Result<()> {
        let mut input = self.input.lock();
        // A commit does not wait for a sync that is under way. The next commit will look again.
        if input.unwritten.bytes() > MAX_UNWRITTEN_BYTES
            && let Some(mut output) = self.output.try_lock()
        {
            drop(input);
            self.write(&mut output)?;
            input = self.input.lock();
        }
        input.failure.clone().map_or(Ok(()), Err)?;
        let committed = commit(Position { salt: self.salt, next: input.next + 1 }, &mut |bytes| {
            input.unwritten.push(bytes);
            input.next += 1;
            input.bytes += bytes.len() as u64;
        });
        committed.inspect_err(|error| input.failure = Some(error.clone()))
    }

    /// Makes all earlier commits durable.
    pub fn sync(&self) -> Result<()> {
        self.write_and_sync(&mut self.output.lock())
    }

    /// Syncs, and begins a new segment. Once the tables hold all earlier commits, pass that to
    /// [`Wal::discard_before`].
    pub fn rotate(&self) -> Result<Segment> {
        let mut output = self.output.lock();
        self.write_and_sync(&mut output)?;
        if output.synced > output.segment.first {
            output.segment.first = output.synced;
            // If this fails the file may exist all the same, so the old one must not grow any more.
            output.file = output.segment.create(&self.folder).map_err(Error::from);
            attempt(&mut output.file, |_| Ok(()))?;
            let mut input = self.input.lock();
            input.bytes = input.unwritten.bytes() as u64;
        }
        Ok(output.segment)
    }

    /// Deletes all segments before this one, and all that belong to other logs.
    pub fn discard_before(&self, kept: Segment) -> Result<()> {
        for segment in Segment::all(&self.folder)? {
            if segment.salt != kept.salt || segment.first < kept.first {
                fs::remove_file(segment.path(&self.folder))?;
            }
        }
        Ok(())
    }

    fn write_and_sync(&self, output: &mut Output) -> Result<()> {
        self.write(output)?;
        let has_news = output.synced < output.written;
        attempt(&mut output.file, |file| if has_news { file.sync_data() } else { Ok(()) })?;
        output.synced = output.written;
        Ok(())
    }

    fn write(&self, output: &mut Output) -> Result<()> {
        let mut input = self.input.lock();
        let next = input.next;
        if next == output.written {
            return Ok(());
        }
        std::mem::swap(&mut input.unwritten, &mut output.spare);
        drop(input);
        let frame = output.spare.seal(self.salt, output.written, output.synced);
        let written = attempt(&mut output.file, |file| file.write_all(frame));
        output.spare.clear(2 * MAX_UNWRITTEN_BYTES);
        written.map(|()| output.written = next)
    }
}

/// Uses the file unless an earlier use has failed, and remembers a failure.
fn attempt(file: &mut Result<File>, action: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let done = action(file.as_mut().map_err(|error| error.clone())?);
    done.map_err(Error::from).inspect_err(|error| *file = Err(error.clone()))
}

/// A store that is closed in good order keeps its last commits, as far as the kernel does.
impl Drop for Wal {
    fn drop(&mut self) {
        let _ = self.write(&mut self.output.lock());
    }
}
