//! The freshness counter: how far the disk had been written when this node last sent anything.
//!
//! It lives in memory that outlives the process but not the machine, and apart from the data
//! folder, so that an older copy of that folder cannot pass for the latest.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use quorate_protocol::{Partition, Stamp};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 3;
/// The file is always written whole, by one system call, which a kill cannot interrupt. It has this many
/// bytes, and so many more for each partition.
const FIXED_BYTES: usize = 96;
const BYTES_PER_PARTITION: usize = 32;
/// A damaged counter might otherwise read as a lower one, and so vouch for an older disk.
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// The freshness counter of one node, with a stamp for each partition.
pub struct Counter {
    file: File,
    /// Guards against a `counter_dir` that does survive a reboot, with some writes missing.
    boot: String,
    stamps: Vec<Option<Stamp>>,
}

impl Counter {
    /// Opens the counter, which also keeps a second process from being this node. A new file holds no stamp.
    /// Its room is taken at once, so that a folder which fills later does no harm.
    pub fn lock(dir: &Path, cluster: &str, node: &str, partitions: u16) -> io::Result<Counter> {
        let path = dir.join(format!("quorate-{cluster}-{node}.counter"));
        let explain = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot use {}: {error}", path.display()))
        };
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&path).map_err(explain)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("{node} is already running on this machine"),
            ),
            TryLockError::Error(error) => explain(error),
        })?;
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let mut counter = Counter { file, boot, stamps: vec![None; partitions.into()] };
        if counter.file.metadata()?.len() < counter.size() as u64 {
            counter.file.write_all_at(&vec![0; counter.size()], 0).map_err(explain)?;
        }
        counter.stamps = counter.read().unwrap_or(counter.stamps);
        Ok(counter)
    }

    fn size(&self) -> usize {
        FIXED_BYTES + BYTES_PER_PARTITION * self.stamps.len()
    }

    fn read(&self) -> Option<Vec<Option<Stamp>>> {
        let mut bytes = vec![0; self.size()];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (checksum, body) = bytes.split_at(CHECKSUM_BYTES);
        (checksum == xxh3_64(body).to_le_bytes()).then_some(())?;
        let (format, boot, stamps): (u8, &str, Vec<_>) = postcard::from_bytes(body).ok()?;
        (format == FORMAT && boot == self.boot && stamps.len() == self.stamps.len()).then_some(stamps)
    }

    /// The partition's stamp, if the counter has survived with one.
    pub fn stamp(&self, partition: Partition) -> Option<Stamp> {
        self.stamps[partition.index()]
    }

    /// Records stamps that have become durable.
    pub fn raise(&mut self, stamps: &[(Partition, Stamp)]) -> io::Result<()> {
        stamps.iter().for_each(|&(partition, stamp)| self.stamps[partition.index()] = Some(stamp));
        let mut bytes = vec![0; self.size()];
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(&(FORMAT, &self.boot, &self.stamps), body).map_err(io::Error::other)?;
        checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
        self.file.write_all_at(&bytes, 0)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::Seq;

    use super::*;

    #[test]
    fn it_outlives_a_process_but_not_a_boot() {
        let dir = tempfile::tempdir().unwrap();
        let lock = || Counter::lock(dir.path(), "c", "n", 2);
        let stamp = Stamp { life: u64::MAX, seq: Seq(7) };

        // Merely starting must not leave a proof of freshness for the next start.
        drop(lock().unwrap());
        let mut first = lock().unwrap();
        assert_eq!(first.read(), None);
        assert!(lock().is_err());
        first.raise(&[(Partition(1), stamp)]).unwrap();
        drop(first);

        let mut second = lock().unwrap();
        assert_eq!([0, 1].map(|number| second.stamp(Partition(number))), [None, Some(stamp)]);
        second.boot = "another".into();
        assert_eq!(second.read(), None);
    }

    #[test]
    fn a_damaged_counter_holds_no_stamp() {
        let dir = tempfile::tempdir().unwrap();
        let mut counter = Counter::lock(dir.path(), "c", "n", 2).unwrap();
        assert_eq!(
            counter.file.metadata().unwrap().len(),
            counter.size() as u64,
            "its room is taken at once"
        );
        for at in 0..counter.size() as u64 {
            counter.raise(&[(Partition(0), Stamp { life: u64::MAX, seq: Seq(7) })]).unwrap();
            let mut byte = [0];
            counter.file.read_exact_at(&mut byte, at).unwrap();
            counter.file.write_all_at(&[byte[0] ^ 1], at).unwrap();
            assert_eq!(counter.read(), None, "byte {at}");
        }
    }
}
