//! Bytes that are appended at one end and dropped at the other, in files named by where they begin.
//!
//! It never makes a writer wait, and promises nothing: whoever reads must check what comes back.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

/// Long enough for a region to be away for 20 minutes, and then to catch up at a modest pace.
const KEPT_FOR: Duration = Duration::from_secs(60 * 60);
/// Files are dropped whole, so each takes a small part of the space and of the time.
const FILE_BYTES: u64 = 8 << 20;
const FILE_TIME: Duration = Duration::from_secs(5 * 60);
const MAX_UNWRITTEN_BYTES: u64 = 32 << 20;

pub struct Tape {
    folder: PathBuf,
    unwritten: Mutex<Unwritten>,
    files: Mutex<BTreeMap<u64, Part>>,
    /// Where the file that is being filled begins, and since when. Held while writing or trimming.
    filling: Mutex<Option<(u64, Instant)>>,
}

struct Unwritten {
    /// Each with its place, and with no gaps between them.
    records: VecDeque<(u64, Bytes)>,
    end: u64,
}

#[derive(Clone)]
struct Part {
    file: Arc<File>,
    length: u64,
}

impl Tape {
    pub fn open(folder: &Path) -> io::Result<Tape> {
        fs::create_dir_all(folder)?;
        let mut files = BTreeMap::new();
        for found in fs::read_dir(folder)?.flatten() {
            if let Some(start) = found.file_name().to_str().and_then(|name| name.parse::<u64>().ok())
                && let (Ok(file), Ok(about)) = (File::open(found.path()), found.metadata())
            {
                files.insert(start, Part { file: file.into(), length: about.len() });
            }
        }
        let end = files.last_key_value().map_or(0, |(start, part)| start + part.length) + 1;
        Ok(Tape {
            folder: folder.to_owned(),
            unwritten: Mutex::new(Unwritten { records: VecDeque::new(), end }),
            files: Mutex::new(files),
            filling: Mutex::default(),
        })
    }

    /// Returns its place, which is never zero, unless the disk is too far behind to take it.
    pub fn append(&self, record: Bytes) -> Option<u64> {
        let mut unwritten = self.unwritten.lock();
        let place = unwritten.end;
        if unwritten.records.front().is_some_and(|(first, _)| place - first > MAX_UNWRITTEN_BYTES) {
            return None;
        }
        unwritten.end += record.len() as u64;
        unwritten.records.push_back((place, record));
        Some(place)
    }

    /// Bytes from within one record.
    pub fn read(&self, place: u64, length: u64) -> Option<Bytes> {
        let within = |start: u64, size: u64| {
            Some(place - start).filter(|&at| length <= size.saturating_sub(at) && at <= size)
        };
        let unwritten = self.unwritten.lock();
        if let Some(index) = unwritten.records.partition_point(|&(start, _)| start <= place).checked_sub(1) {
            let (start, record) = &unwritten.records[index];
            let at = within(*start, record.len() as u64)?;
            return Some(record.slice(at as usize..(at + length) as usize));
        }
        drop(unwritten);
        let (start, part) =
            self.files.lock().range(..=place).next_back().map(|(&at, it)| (at, it.clone()))?;
        let at = within(start, part.length)?;
        let mut bytes = vec![0; length as usize];
        part.file.read_exact_at(&mut bytes, at).ok()?;
        Some(bytes.into())
    }

    /// Writes out what has been appended, and says whether there was any. What fails is given up.
    pub fn write(&self) -> io::Result<bool> {
        let mut filling = self.filling.lock();
        let records = self.unwritten.lock().records.clone();
        let Some(&(place, _)) = records.front() else { return Ok(false) };
        let bytes = records.iter().map(|(_, record)| &record[..]).collect::<Vec<_>>().concat();
        let written = self.extend(&mut filling, place, &bytes).inspect_err(|_| *filling = None);
        self.unwritten.lock().records.drain(..records.len());
        written.map(|()| true)
    }

    fn extend(&self, filling: &mut Option<(u64, Instant)>, place: u64, bytes: &[u8]) -> io::Result<()> {
        let roomy =
            filling.filter(|&(start, since)| place - start < FILE_BYTES && since.elapsed() < FILE_TIME);
        let open = roomy.and_then(|(start, _)| Some((start, self.files.lock().get(&start)?.file.clone())));
        let (start, file) = match open {
            Some(open) => open,
            None => {
                *filling = Some((place, Instant::now()));
                (place, File::create_new(self.path(place))?.into())
            }
        };
        let at = place - start;
        self.files.lock().insert(start, Part { file: file.clone(), length: at + bytes.len() as u64 });
        file.write_all_at(bytes, at)?;
        // On Linux this starts to write them back. Left to pile up, they would hold up a vote's sync.
        Ok(rustix::fs::fadvise(&file, at, None, rustix::fs::Advice::DontNeed)?)
    }

    pub fn bytes(&self) -> u64 {
        self.files.lock().values().map(|part| part.length).sum()
    }

    /// Drops the oldest files while they are too many or too old.
    pub fn trim_to(&self, most_bytes: u64) -> io::Result<()> {
        let _exclusive = self.filling.lock();
        let mut bytes = self.bytes();
        loop {
            let oldest = self.files.lock().first_key_value().map(|(&start, part)| (start, part.clone()));
            let Some((start, part)) = oldest else { return Ok(()) };
            let age = part.file.metadata()?.modified()?.elapsed().unwrap_or_default();
            if bytes <= most_bytes && age < KEPT_FOR {
                return Ok(());
            }
            bytes -= part.length;
            self.files.lock().remove(&start);
            fs::remove_file(self.path(start))?;
        }
    }

    fn path(&self, start: u64) -> PathBuf {
        self.folder.join(format!("{start:020}"))
    }
}

impl Drop for Tape {
    fn drop(&mut self) {
        let _ = self.write();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_and_disk_stay_within_their_bounds() {
        let folder = tempfile::TempDir::new().unwrap();
        let (tape, record) = (Tape::open(folder.path()).unwrap(), Bytes::from(vec![7; FILE_BYTES as usize]));
        let places = Vec::from_iter(std::iter::from_fn(|| tape.append(record.clone())));
        assert_eq!(places.len(), 5);
        tape.write().unwrap();
        let last = tape.append(record.clone()).unwrap();
        tape.write().unwrap();
        assert!(places.iter().all(|&place| tape.read(place, FILE_BYTES).as_ref() == Some(&record)));

        tape.trim_to(2 * FILE_BYTES).unwrap();
        assert_eq!((tape.read(places[4], 1), tape.read(last, 1)), (None, Some(record.slice(..1))));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
        assert_eq!((tape.read(last, u64::MAX), tape.read(u64::MAX, 1)), (None, None));
    }
}
