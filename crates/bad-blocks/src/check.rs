//! Checking a disk: reads that show what a database's files have now, whatever any cache has.
//!
//! A block that has gone bad on the disk can still be read from RocksDB's cache or the kernel's, until a restart. So
//! while a thread [checks the disk](DiskCheck::run), a [`CheckedCache`](crate::CheckedCache) gives it nothing, and the
//! [guarded files](crate::guard_files) pass its reads to this module, which makes them directly. Neither cache is
//! changed, because it may have the last sound copy.
//!
//! RocksDB reads the *frame* of a file only when it opens it: a blob file's header and footer, and a table's footer and
//! properties. A restart would need those too, so a check reads the frame of each file that it touches.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{blob_file, bridge, direct};

/// Small reads are served from windows of this size, since neighbouring keys share their blocks, indexes and filters.
const WINDOW: u64 = 32 << 10;
/// When one check has read this many windows, it forgets them all.
const MAX_WINDOWS: usize = 256;

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
}

/// A check of a disk. Its clones let other threads see whether it hangs.
#[derive(Clone, Default)]
pub struct DiskCheck {
    /// Counts the beginnings and the ends of reads, so it is odd during one.
    steps: Arc<AtomicU64>,
}

impl DiskCheck {
    /// Calls `read`, and takes all that it reads of any database on this thread from the disk itself.
    /// `blob_family` is the id of the column family that has blob files.
    pub fn run<T>(&self, blob_family: u32, read: impl FnOnce() -> T) -> T {
        struct Restore(Option<Running>);
        impl Drop for Restore {
            fn drop(&mut self) {
                bridge::set_checking_disk(self.0.is_some());
                RUNNING.set(self.0.take());
            }
        }
        let (framed, windows) = Default::default();
        let _outer =
            Restore(RUNNING.replace(Some(Running { check: self.clone(), blob_family, framed, windows })));
        bridge::set_checking_disk(true);
        read()
    }

    /// If the check is waiting for the disk, a number that stays the same until that read has ended.
    pub fn current_read(&self) -> Option<u64> {
        Some(self.steps.load(Relaxed)).filter(|steps| steps % 2 == 1)
    }

    /// Whether this thread is running a check.
    pub fn is_running() -> bool {
        RUNNING.with_borrow(Option::is_some)
    }

    fn wait_for<T>(&self, read: impl FnOnce() -> T) -> T {
        self.steps.fetch_add(1, Relaxed);
        let result = read();
        self.steps.fetch_add(1, Relaxed);
        result
    }
}

/// What the check that a thread is running has read so far.
struct Running {
    check: DiskCheck,
    blob_family: u32,
    /// The files whose frames are sound.
    framed: HashSet<PathBuf>,
    /// By their files and offsets. The one at the end of a file is short.
    windows: HashMap<(PathBuf, u64), Vec<u8>>,
}

/// Some bytes of a table or a blob file, or fewer if the file ends, for this thread's check. A failure is worded as RocksDB
/// words it, because that tells a bad block from a file that cannot be opened.
pub(crate) fn read(path: &Path, offset: u64, length: usize) -> Result<Vec<u8>, String> {
    RUNNING.with_borrow_mut(|running| {
        let running = running.as_mut().expect("only a check reads in this way");
        running.check_frame(path)?;
        // A window can also fail because of a bad sector that is beside the bytes.
        running.read_in_windows(path, offset, length).map_or_else(|| running.read(path, offset, length), Ok)
    })
}

impl Running {
    fn check_frame(&mut self, path: &Path) -> Result<(), String> {
        if self.framed.contains(path) {
            return Ok(());
        }
        self.check.wait_for(|| {
            if path.extension().is_some_and(|it| it == "sst") {
                return bridge::verify_table_frame(path, direct::is_supported(path));
            }
            let file = direct::open(path).map_err(|error| failure(OPENING, path, &error))?;
            match blob_file::has_sound_frame(&file, self.blob_family) {
                Ok(true) => Ok(()),
                Ok(false) => {
                    Err(format!("Corruption: the header or the footer of {} is bad", path.display()))
                }
                Err(error) => Err(failure(READING, path, &error)),
            }
        })?;
        self.framed.insert(path.to_owned());
        Ok(())
    }

    fn read_in_windows(&mut self, path: &Path, offset: u64, length: usize) -> Option<Vec<u8>> {
        if length as u64 > WINDOW {
            return None;
        }
        if self.windows.len() >= MAX_WINDOWS {
            self.windows.clear();
        }
        let (end, mut bytes) = (offset + length as u64, Vec::with_capacity(length));
        for start in (offset - offset % WINDOW..end).step_by(WINDOW as usize) {
            let place = (path.to_owned(), start);
            if !self.windows.contains_key(&place) {
                self.windows.insert(place.clone(), self.read(path, start, WINDOW as usize).ok()?);
            }
            let window = &self.windows[&place];
            let within = |position: u64| window.len().min(position.saturating_sub(start) as usize);
            bytes.extend_from_slice(&window[within(offset)..within(end)]);
        }
        Some(bytes)
    }

    fn read(&self, path: &Path, offset: u64, length: usize) -> Result<Vec<u8>, String> {
        self.check.wait_for(|| {
            let file = direct::open(path).map_err(|error| failure(OPENING, path, &error))?;
            direct::read(&file, offset, length).map_err(|error| failure(READING, path, &error))
        })
    }
}

const OPENING: &str = "While open a file for random read";
const READING: &str = "While pread";

fn failure(doing: &str, path: &Path, error: &io::Error) -> String {
    format!("{doing}: {}: {error}", path.display())
}
