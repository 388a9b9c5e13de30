//! The freshness counter: how far the disk had been written when this node last sent anything.
//!
//! It lives in memory that outlives the process but not the machine, and apart from the data
//! folder, so that an older copy of that folder cannot pass for the latest.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use quorate_protocol::Stamp;
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 2;
/// Always written whole, by one system call, which a kill cannot interrupt.
const SIZE: usize = 128;
/// A damaged counter might otherwise read as a lower one, and so vouch for an older disk.
const CHECKSUM_BYTES: usize = size_of::<u64>();

pub struct Counter {
    file: File,
    /// Guards against a `counter_dir` that does survive a reboot, with some writes missing.
    boot: String,
}

impl Counter {
    /// Also keeps a second process from being this node. A new file holds no stamp. Its room is taken
    /// at once, so that a folder which fills later does no harm.
    pub fn lock(dir: &Path, cluster: &str, node: &str) -> io::Result<Counter> {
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
        if file.metadata()?.len() < SIZE as u64 {
            file.write_all_at(&[0; SIZE], 0).map_err(explain)?;
        }
        Ok(Counter { file, boot: std::fs::read_to_string("/proc/sys/kernel/random/boot_id")? })
    }

    pub fn read(&self) -> Option<Stamp> {
        let mut bytes = [0; SIZE];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (checksum, body) = bytes.split_at(CHECKSUM_BYTES);
        (checksum == xxh3_64(body).to_le_bytes()).then_some(())?;
        let (format, boot, stamp): (u8, &str, Stamp) = postcard::from_bytes(body).ok()?;
        (format == FORMAT && boot == self.boot).then_some(stamp)
    }

    pub fn raise(&self, stamp: Stamp) -> io::Result<()> {
        let mut bytes = [0; SIZE];
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(&(FORMAT, &self.boot, stamp), body).map_err(io::Error::other)?;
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
        let lock = || Counter::lock(dir.path(), "c", "n");
        let stamp = Stamp { life: u64::MAX, seq: Seq(7) };

        // Merely starting must not leave a proof of freshness for the next start.
        drop(lock().unwrap());
        let first = lock().unwrap();
        assert_eq!(first.read(), None);
        assert!(lock().is_err());
        first.raise(stamp).unwrap();
        drop(first);

        let mut second = lock().unwrap();
        assert_eq!(second.read(), Some(stamp));
        second.boot = "another".into();
        assert_eq!(second.read(), None);
    }

    #[test]
    fn a_damaged_counter_holds_no_stamp() {
        let dir = tempfile::tempdir().unwrap();
        let counter = Counter::lock(dir.path(), "c", "n").unwrap();
        assert_eq!(counter.file.metadata().unwrap().len(), SIZE as u64, "its room is taken at once");
        for at in 0..SIZE as u64 {
            counter.raise(Stamp { life: u64::MAX, seq: Seq(7) }).unwrap();
            let mut byte = [0];
            counter.file.read_exact_at(&mut byte, at).unwrap();
            counter.file.write_all_at(&[byte[0] ^ 1], at).unwrap();
            assert_eq!(counter.read(), None, "byte {at}");
        }
    }
}
