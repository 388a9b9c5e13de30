//! The freshness counter: how far the disk had been written when this node last sent anything.
//!
//! It lives in memory that outlives the process but not the machine, and apart from the data
//! folder, so that an older copy of that folder cannot pass for the latest. An operator can give it a second
//! place, which outlives the machine too, at the price of a second sync for each batch.

mod verdict;
#[cfg(test)]
mod wanderings;

use std::fs::{File, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use quorate_protocol::{Partition, Stamp, Trail};
use rustix::fs::OFlags;
pub use verdict::Verdict;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 4;
/// A file begins with the checksum and the length of its body. A damaged counter might otherwise read as a lower
/// one, and so vouch for an older disk. Both are written with the body, by one system call.
const HEADER_BYTES: usize = 2 * size_of::<u64>();
/// A body takes at most this many bytes besides its trails.
const FIXED_BYTES: usize = 32;

/// The freshness counter of one node, with a trail for each partition.
pub struct Counter {
    in_memory: CounterFile,
    durable: Option<CounterFile>,
    name: String,
    /// Whether the place in memory was last written together with a durable one. Version 12 did not record that, so it may have been.
    was_paired: bool,
}

/// One place of the counter.
struct CounterFile {
    file: File,
    /// The digest of what must not have changed for the file to count.
    setting: u64,
    trails: Vec<Trail>,
}

/// A digest of a file's inode and time of birth. It goes with the file to another path, and with its volume to another
/// machine, but not to a copy of the file.
pub fn file_identity(about: &Metadata) -> u64 {
    let born = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    xxh3_64([about.ino(), born.as_nanos() as u64].map(u64::to_le_bytes).as_flattened())
}

impl Counter {
    /// Opens the counter, which also keeps a second process from being this node. A new file holds no stamp.
    /// Its room is taken at once, so that a folder which fills later does no harm.
    pub fn lock(dir: &Path, cluster: &str, node: &str, partitions: u16) -> io::Result<Counter> {
        // This guards against a `counter_dir` that does survive a reboot, with some writes missing.
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let (name, partitions) = (format!("quorate-{cluster}-{node}"), usize::from(partitions));
        let mut in_memory = CounterFile::lock(&dir.join(format!("{name}.counter")), &boot, partitions)?;
        let mut was_paired = true;
        if let Ok(found) = in_memory.read(partitions) {
            (in_memory.trails, was_paired) = found;
        }
        Ok(Counter { in_memory, durable: None, name, was_paired })
    }

    /// Keeps the counter in `dir` too, durably. The file counts only
    /// while it is the very file, and the node has the same peer `address`, so it proves nothing to a copy of the node.
    /// A file of version 11 is bound to the `place` instead, which is the address and the machine.
    pub fn keep_durably(mut self, dir: &Path, address: &str, place: &str) -> io::Result<Counter> {
        let (path, partitions) =
            (dir.join(format!("{}.durable-counter", self.name)), self.in_memory.trails.len());
        let mut durable = CounterFile::lock(&path, place, partitions)?;
        File::open(dir)?.sync_all()?;
        let of_version_11 = durable.read(partitions);
        durable.setting = xxh3_64(address.as_bytes()) ^ file_identity(&durable.file.metadata()?);
        match of_version_11.or_else(|_| durable.read(partitions)) {
            Ok((trails, _)) => durable.trails = trails,
            Err(why) => {
                tracing::warn!(file = %path.display(), "the durable counter is ignored, because {why}");
                durable.inherit(&self.in_memory);
            }
        }
        if self.in_memory.read(partitions).is_err() {
            self.in_memory.inherit(&durable);
        }
        Ok(Counter { durable: Some(durable), ..self })
    }

    /// A counter that ends with the process, and so proves nothing. The only node of a cluster needs no other.
    pub fn unsaved(partitions: u16) -> io::Result<Counter> {
        let file = rustix::fs::memfd_create("counter", rustix::fs::MemfdFlags::CLOEXEC)?.into();
        let in_memory = CounterFile { file, setting: 0, trails: vec![Trail::default(); partitions.into()] };
        Ok(Counter { in_memory, durable: None, name: String::new(), was_paired: false })
    }

    /// Forgets all that the counter knows of the partition.
    pub fn forget(&mut self, partition: Partition) {
        self.places().for_each(|place| place.trails[partition.index()] = Trail::default());
    }

    /// Records stamps that have become durable. The place in memory comes first, so it knows of the durable one before
    /// that can vouch for the disk anywhere else.
    pub fn raise(&mut self, stamps: &[(Partition, Stamp)]) -> io::Result<()> {
        let is_paired = self.durable.is_some();
        for place in self.places() {
            stamps.iter().for_each(|&(partition, stamp)| place.trails[partition.index()].raise(stamp));
            place.write(&place.body(is_paired)?)?;
        }
        self.durable.iter().try_for_each(|durable| durable.file.sync_data())
    }

    fn places(&mut self) -> impl Iterator<Item = &mut CounterFile> {
        [&mut self.in_memory].into_iter().chain(&mut self.durable)
    }
}

impl CounterFile {
    /// It changes nothing that the file holds, since the start may yet be refused.
    fn lock(path: &Path, setting: &str, partitions: usize) -> io::Result<CounterFile> {
        let explain = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot use {}: {error}", path.display()))
        };
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(path).map_err(explain)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("this node is already running on this machine, and has locked {}", path.display()),
            ),
            TryLockError::Error(error) => explain(error),
        })?;
        let (length, room) =
            (file.metadata()?.len(), HEADER_BYTES + FIXED_BYTES + Trail::MAX_BYTES * partitions);
        file.write_all_at(&vec![0; room.saturating_sub(length as usize)], length).map_err(explain)?;
        let trails = vec![Trail::default(); partitions];
        Ok(CounterFile { file, setting: xxh3_64(setting.as_bytes()), trails })
    }

    /// A new place takes over the other's proofs that disks are old, but cannot second its word that one is fresh.
    fn inherit(&mut self, other: &CounterFile) {
        self.trails.clone_from(&other.trails);
        self.trails.iter_mut().for_each(Trail::break_off);
    }

    /// The trails, and whether they may have been written in two places; or why the file does not count.
    fn read(&self, partitions: usize) -> Result<(Vec<Trail>, bool), &'static str> {
        match self.decode() {
            Some((FORMAT, setting, ..)) if setting != self.setting => Err(
                "the file is a copy, or the node has another peer address. Give `advertise` a name that stays",
            ),
            Some((FORMAT, _, trails, is_paired)) if trails.len() == partitions => Ok((trails, is_paired)),
            Some(_) => Err("it has another format, or another number of partitions"),
            None => Err("it is new, or damaged"),
        }
    }

    fn decode(&self) -> Option<(u8, u64, Vec<Trail>, bool)> {
        let mut bytes = vec![0; self.file.metadata().ok()?.len() as usize];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (checksum, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u64::from_le_bytes(*length) as usize)?;
        (*checksum == xxh3_64(body).to_le_bytes()).then_some(())?;
        let ((format, setting, trails), rest) = postcard::take_from_bytes(body).ok()?;
        Some((format, setting, trails, postcard::from_bytes(rest).unwrap_or(true)))
    }

    /// Version 12 ignores what follows the trails.
    fn body(&self, is_paired: bool) -> io::Result<Vec<u8>> {
        postcard::to_stdvec(&(FORMAT, self.setting, &self.trails, is_paired)).map_err(io::Error::other)
    }

    fn write(&self, body: &[u8]) -> io::Result<()> {
        let header = [xxh3_64(body), body.len() as u64].map(u64::to_le_bytes);
        self.file.write_all_at(&[header.as_flattened(), body].concat(), 0)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{Saved, Seq};

    use super::*;

    const STAMP: Stamp = Stamp { life: u64::MAX, seq: Seq(7) };

    /// What the counter says of a disk whose last partition is at [`STAMP`].
    fn verdict(mut counter: Counter) -> Verdict {
        let mut saved = vec![Saved { stamp: STAMP, ..Default::default() }; counter.in_memory.trails.len()];
        counter.judge(&mut saved).unwrap().pop().unwrap()
    }

    /// Writes a file of one partition as versions 11 and 12 did.
    fn write_as_released(place: &CounterFile) {
        let mut trail = Trail::default();
        trail.raise(STAMP);
        place.write(&postcard::to_stdvec(&(FORMAT, place.setting, vec![trail])).unwrap()).unwrap();
    }

    #[test]
    fn it_outlives_a_process_but_not_a_boot() {
        let dir = tempfile::tempdir().unwrap();
        let lock = || Counter::lock(dir.path(), "c", "n", 2);

        // Merely starting must not leave a proof of freshness for the next start.
        drop(lock().unwrap());
        let mut first = lock().unwrap();
        assert_eq!(first.in_memory.read(2).ok(), None);
        assert!(lock().is_err());
        first.raise(&[(Partition(1), STAMP)]).unwrap();
        drop(first);

        let mut second = lock().unwrap();
        assert_eq!([0, 1].map(|number| second.in_memory.trails[number].last()), [None, Some(STAMP)]);
        second.in_memory.setting ^= 1;
        assert_eq!(second.in_memory.read(2).ok(), None);
    }

    /// Bug 260.
    #[test]
    fn a_start_with_another_number_of_partitions_erases_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let lock = |partitions| Counter::lock(dir.path(), "c", "n", partitions).unwrap();
        lock(4).raise(&[(Partition(1), STAMP)]).unwrap();
        for wrong in [8, 2] {
            assert_eq!(lock(wrong).in_memory.trails[1].last(), None);
            assert_eq!(lock(4).in_memory.trails[1].last(), Some(STAMP));
        }
    }

    /// Starts with an empty memory.
    fn boot(durable: &Path, address: &str, machine: &str) -> Counter {
        let counter = Counter::lock(tempfile::tempdir().unwrap().path(), "c", "n", 1).unwrap();
        counter.keep_durably(durable, address, &format!("{address} {machine}")).unwrap()
    }

    const DURABLE: &str = "quorate-c-n.durable-counter";

    /// Bug 1407.
    #[test]
    fn its_second_place_outlives_the_machine_but_counts_for_no_copy() {
        let [durable, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        boot(durable.path(), "here", "first").raise(&[(Partition(0), STAMP)]).unwrap();
        std::fs::copy(durable.path().join(DURABLE), copy.path().join(DURABLE)).unwrap();
        assert_eq!(verdict(boot(copy.path(), "here", "first")), Verdict::Doubtful);
        assert_eq!(verdict(boot(durable.path(), "elsewhere", "first")), Verdict::Doubtful);
        assert_eq!(verdict(boot(durable.path(), "here", "second")), Verdict::Presumed);
    }

    #[test]
    fn a_second_place_of_version_11_counts_on_its_machine() {
        let durable = tempfile::tempdir().unwrap();
        write_as_released(&CounterFile::lock(&durable.path().join(DURABLE), "here first", 1).unwrap());
        assert_eq!(verdict(boot(durable.path(), "here", "second")), Verdict::Doubtful);
        assert_eq!(verdict(boot(durable.path(), "here", "first")), Verdict::Presumed);
    }

    #[test]
    fn the_place_in_memory_suffices_only_if_it_is_known_to_have_been_alone() {
        let dir = tempfile::tempdir().unwrap();
        let alone = || Counter::lock(dir.path(), "c", "n", 1).unwrap();
        let paired = || alone().keep_durably(dir.path(), "here", "").unwrap();
        write_as_released(&alone().in_memory);
        assert_eq!([verdict(alone()), verdict(paired())], [Verdict::Doubtful; 2], "bug 4195");
        alone().raise(&[(Partition(0), STAMP)]).unwrap();
        assert_eq!([verdict(alone()), verdict(paired()), verdict(paired())], [Verdict::Fresh; 3]);
        assert_eq!(verdict(alone()), Verdict::Doubtful, "the second place may have gone on elsewhere");

        paired().places().for_each(|place| write_as_released(place));
        assert_eq!(verdict(paired()), Verdict::Fresh);
        let body = paired().in_memory.body(true).unwrap();
        let (_, _, as_released): (u8, u64, Vec<Trail>) = postcard::from_bytes(&body).unwrap();
        assert_eq!(as_released[0].last(), Some(STAMP));
    }

    #[test]
    fn a_damaged_counter_holds_no_stamp() {
        let dir = tempfile::tempdir().unwrap();
        let mut counter = Counter::lock(dir.path(), "c", "n", 2).unwrap();
        let room = counter.in_memory.file.metadata().unwrap().len();
        for life in 0..100 {
            let stamp = Stamp { life: u64::MAX - life, seq: Seq(u64::MAX) };
            counter.raise(&[(Partition(0), stamp), (Partition(1), stamp)]).unwrap();
        }
        assert_eq!(counter.in_memory.file.metadata().unwrap().len(), room, "its room is taken at once");
        let used = HEADER_BYTES + counter.in_memory.body(false).unwrap().len();
        for at in 0..used as u64 {
            counter.raise(&[]).unwrap();
            let mut byte = [0];
            counter.in_memory.file.read_exact_at(&mut byte, at).unwrap();
            counter.in_memory.file.write_all_at(&[byte[0] ^ 1], at).unwrap();
            assert_eq!(counter.in_memory.read(2).ok(), None, "byte {at}");
        }
    }
}
