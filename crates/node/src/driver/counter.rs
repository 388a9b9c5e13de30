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

const FORMAT: u8 = 1;
/// Always written whole, by one system call, which a kill cannot interrupt.
const SIZE: usize = 128;

pub struct Counter {
    file: File,
    /// Guards against a `counter_dir` that does survive a reboot, with some writes missing.
    boot: String,
}

impl Counter {
    /// Also keeps a second process from being this node. A new file holds no stamp.
    pub fn lock(dir: &Path, cluster: &str, node: &str) -> io::Result<Counter> {
        let path = dir.join(format!("quorate-{cluster}-{node}.counter"));
        let explain = |error| io::Error::other(format!("cannot use {}: {error}", path.display()));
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
        Ok(Counter { file, boot: std::fs::read_to_string("/proc/sys/kernel/random/boot_id")? })
    }

    pub fn read(&self) -> Option<Stamp> {
        let mut bytes = [0; SIZE];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (format, boot, stamp): (u8, &str, Stamp) = postcard::from_bytes(&bytes).ok()?;
        (format == FORMAT && boot == self.boot).then_some(stamp)
    }

    pub fn raise(&self, stamp: Stamp) -> io::Result<()> {
        let mut bytes = [0; SIZE];
        postcard::to_slice(&(FORMAT, &self.boot, stamp), &mut bytes).map_err(io::Error::other)?;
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
}
