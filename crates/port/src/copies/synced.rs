//! The names of the commits whose answers have not been read, on the disk.
//!
//! A commit list is never synced, and means nothing after a reboot. That is enough for callers on the same machine, which a power
//! cut ends too. A caller on another machine lives on, and sends its copy once the port is back.
//!
//! The file is a table of names, with zeros in its free places. A name is synced before its commit is sent. Nothing else need be,
//! since a place that is torn, or that has been freed in vain, can only have a commit doubted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_protocol::Instant;
use quorate_txn::Echoes;

type Name = [u8; 16];

const FREE: Name = [0; 16];
/// A new file has so many places, so that a full disk takes no commit's place away, and a sync need not wait for the file to grow.
const FIRST_PLACES: usize = 4096;

/// The file, which only one process may have open.
pub struct SyncedNames {
    file: File,
    places: Mutex<Places>,
    /// How many names had been written when the last sync began. Whoever holds this syncs for all who wait.
    synced: tokio::sync::Mutex<u64>,
}

#[derive(Default)]
struct Places {
    count: u64,
    free: Vec<u64>,
    /// Those whose copies are expected, each with the time at which that ends.
    lingering: VecDeque<(u64, Instant)>,
    names_written: u64,
}

/// A name's place, which is freed when this is dropped.
pub struct Place {
    names: Arc<SyncedNames>,
    number: u64,
    lingers_until: Option<Instant>,
}

impl SyncedNames {
    /// Also returns the names that the last process has left. They stay for as long as their copies can come.
    pub fn open(path: &Path, now: Instant) -> io::Result<(Arc<SyncedNames>, Vec<Name>)> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let mut bytes = Vec::new();
        if file.read_to_end(&mut bytes)? == 0 {
            bytes = [FREE; FIRST_PLACES].concat();
            // A node must start on a full disk too. The file then grows with its first commits.
            _ = file.write_all_at(&bytes, 0);
            path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
        }
        let table = bytes.as_chunks().0;
        let (mut places, mut left) = (Places { count: table.len() as u64, ..Places::default() }, Vec::new());
        for (number, &name) in table.iter().enumerate().rev() {
            if name == FREE {
                places.free.push(number as u64);
            } else {
                places.lingering.push_back((number as u64, now + Echoes::LASTS));
                left.push(name);
            }
        }
        Ok((Arc::new(SyncedNames { file, places: places.into(), synced: Default::default() }), left))
    }

    /// Returns once this name is on the disk.
    pub async fn hold(self: &Arc<Self>, name: Name) -> io::Result<Place> {
        let number = {
            let places = &mut *self.places.lock();
            places.free.pop().unwrap_or_else(|| {
                places.count += 1;
                places.count - 1
            })
        };
        let place = Place { names: self.clone(), number, lingers_until: None };
        self.write(number, name)?;
        let own = {
            let places = &mut *self.places.lock();
            places.names_written += 1;
            places.names_written
        };
        let mut synced = self.synced.lock().await;
        if *synced < own {
            let (this, written) = (self.clone(), self.places.lock().names_written);
            tokio::task::spawn_blocking(move || this.file.sync_data()).await??;
            *synced = written;
        }
        Ok(place)
    }

    /// Frees the places of the commits whose copies can no longer come.
    pub fn tick(&self, now: Instant) {
        let next_due = || self.places.lock().lingering.pop_front_if(|it| it.1 <= now);
        std::iter::from_fn(next_due).for_each(|(number, _)| self.free(number));
    }

    fn write(&self, number: u64, name: Name) -> io::Result<()> {
        self.file.write_all_at(&name, number * size_of::<Name>() as u64)
    }

    fn free(&self, number: u64) {
        // If this fails, the next process merely doubts that commit.
        _ = self.write(number, FREE);
        self.places.lock().free.push(number);
    }
}

impl Place {
    /// Has the name stay for as long as a copy can come, since its commit has been given up `now`.
    pub fn linger(&mut self, now: Instant) {
        self.lingers_until = Some(now + Echoes::LASTS);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        match self.lingers_until {
            Some(end) => self.names.places.lock().lingering.push_back((self.number, end)),
            None => self.names.free(self.number),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_name_stays_while_its_commit_is_unread_or_its_copy_can_come() {
        let folder = tempfile::tempdir().unwrap();
        let (path, now) = (&folder.path().join("names"), Instant(0));
        let left = || SyncedNames::open(path, now).unwrap().1.iter().map(|it| it[0]).collect::<Vec<_>>();
        let names = SyncedNames::open(path, now).unwrap().0;
        let hold = async |name| names.hold([name; 16]).await.unwrap();
        let (_unread, read, mut given_up) = tokio::join!(hold(1), hold(2), hold(3));
        given_up.linger(now);
        drop((read, given_up));
        names.tick(now + Echoes::LASTS / 2);
        assert_eq!(left(), [3, 1]);
        names.tick(now + Echoes::LASTS);
        assert_eq!(left(), [1]);
        SyncedNames::open(path, now).unwrap().0.tick(now + Echoes::LASTS);
        assert!(left().is_empty());
    }
}
