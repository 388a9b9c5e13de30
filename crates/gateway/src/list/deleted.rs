//! Puts a list back that has been deleted under its gateway, as by a cleaner of `/dev/shm`.
//!
//! The gateway still has the file, but its successor would find none, and so would apply the libraries' copies of commits.

use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime};

use quorate_transport::uptime;
use tempfile::NamedTempFile;

use super::{BATCH_BYTES, Header, ListFile, seal};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(10);

impl ListFile {
    /// Call it several times a second.
    pub fn put_back_if_deleted(&mut self) {
        if uptime() < self.next_rescue || !self.file.metadata().is_ok_and(|it| it.nlink() == 0) {
            return;
        }
        let (outcome, path) = (self.put_back(), self.path.display());
        quorate_turn::chores::note("putting the commit list back", outcome.as_ref());
        match outcome {
            Ok(()) => tracing::warn!("the commit list {path} was deleted, and has been put back"),
            Err(why) => {
                self.next_rescue = uptime() + TRY_AGAIN_AFTER;
                tracing::error!(
                    "the commit list {path} was deleted, and cannot be put back: {why}. If the gateway crashes, commits may apply twice"
                );
            }
        }
    }

    /// The copy gets the list's path only once it is whole and locked, and never replaces another gateway's list.
    fn put_back(&mut self) -> io::Result<()> {
        if self.path.try_exists()? {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let copy = NamedTempFile::new_in(self.path.parent().expect("a file is in a folder"))?;
        let file = copy.as_file();
        file.lock()?;
        for from in (self.header.head..self.header.tail).step_by(BATCH_BYTES as usize) {
            self.write_to(file, from, &self.read(from..self.header.tail.min(from + BATCH_BYTES))?)?;
        }
        let header = Header { inode: file.metadata()?.ino(), written: SystemTime::now(), ..self.header };
        file.write_all_at(&seal(&header, u64::MAX), 0)?;
        (self.file, self.header) = (copy.persist_noclobber(&self.path)?, header);
        Ok(())
    }
}
