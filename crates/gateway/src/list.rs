//! The commit list's file. It outlives the gateway's process, but not its machine, and is never synced.
//!
//! A header is followed by a ring of records. A record counts once the header's `tail` lies beyond it, and the header is
//! written with one system call. So a process that is killed at any moment leaves a whole list, and a list that has been
//! cut short or changed is known to be damaged. Each record and the header have a checksum.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use quorate_protocol::Instant;
use quorate_transport::uptime;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use quorate_txn::CommitList;

const FORMAT: u8 = 1;
const PAGE_BYTES: u64 = 4096;
/// The file takes memory only for the records that it has.
const RING_BYTES: u64 = 256 << 20;
const KEPT_FOR: Duration = Duration::from_secs(30 * 60);
/// Records are dropped in batches, which are at least this far apart unless they are full.
const DROP_EVERY: Duration = Duration::from_secs(1);
/// So much is read at a time. No record is larger.
const BATCH_BYTES: u64 = 32 << 10;
/// The kernel notes the time of a change only roughly.
const CHANGE_TIME_SLACK: Duration = Duration::from_millis(100);
/// A checksum and a length precede the header and each record.
const SEAL_BYTES: usize = 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    format: u8,
    name: [u8; 8],
    /// A hash of the id of the machine's boot. After another, the file may lack anything, and its times mean nothing.
    boot: u64,
    /// The file's number, and the time of this write. A copy may lack records. It has another number, or, if it was
    /// written over the original, a later time of change.
    inode: u64,
    written: SystemTime,
    complete_from: u64,
    /// The records lie between these positions, which count all bytes that were ever written.
    head: u64,
    tail: u64,
}

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    key: [u8; 16],
    begun: u64,
    written: Instant,
    value: &'a [u8],
}

/// An open list, which no other process can open meanwhile.
pub struct ListFile {
    path: PathBuf,
    file: File,
    ring_bytes: u64,
    header: Header,
    /// The position and the length of each key's last record. A hash table would stop the thread whenever it grew.
    index: BTreeMap<[u8; 16], (u64, u16)>,
    next_drop: Instant,
}

/// The position is a part of the checksum, so that no record of an earlier lap passes for a later one.
fn seal(value: &impl Serialize, position: u64) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; SEAL_BYTES]).expect("a vector grows");
    assert!(bytes.len() as u64 <= BATCH_BYTES, "a record holds little more than one key");
    let length = bytes.len() as u16;
    bytes[8..SEAL_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = xxh3_64_with_seed(&bytes[8..], position);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// The value at the beginning of these bytes and its length, if all of it is there and sound.
fn unseal<'a, T: Deserialize<'a>>(bytes: &'a [u8], position: u64) -> Option<(T, u16)> {
    let length = u16::from_le_bytes(*bytes.get(8..)?.first_chunk()?);
    let (checksum, covered) = bytes.get(..length.into())?.split_first_chunk()?;
    let is_sound = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(covered, position);
    Some((postcard::from_bytes(covered.get(2..).filter(|_| is_sound)?).ok()?, length))
}

fn damage() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged")
}

impl ListFile {
    /// Opens the list, or begins one. It keeps its name only if it is sure to have all that was ever put in it.
    pub fn open(path: &Path) -> anyhow::Result<ListFile> {
        ListFile::open_with(path, RING_BYTES)
    }

    fn open_with(path: &Path, ring_bytes: u64) -> anyhow::Result<ListFile> {
        let shown = path.display();
        let unusable = || format!("cannot use the commit list {shown}. Name another file with --list");
        let mut how = File::options();
        how.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = how.open(path).with_context(unusable)?;
        let about = file.metadata()?;
        ensure!(
            about.is_file() && about.uid() == rustix::process::geteuid().as_raw(),
            "the commit list {shown} is not a file of this user. Name another with --list"
        );
        ensure!(
            file.try_lock().is_ok(),
            "the commit list {shown} is locked by another gateway, which may be paused. Stop that one first, or give \
             this one a list of its own with --list"
        );
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .context("cannot read the boot's id")?;
        let (boot, inode, written) = (xxh3_64(boot.as_bytes()), about.ino(), SystemTime::now());
        let header = Header {
            format: FORMAT,
            name: rand::random(),
            boot,
            inode,
            written,
            complete_from: 0,
            head: 0,
            tail: 0,
        };
        let (index, next_drop) = Default::default();
        let mut list = ListFile { path: path.into(), file, ring_bytes, header, index, next_drop };
        if about.len() > 0 {
            list.load().map_err(|_| {
                anyhow!(
                    "the commit list {shown} is damaged, or is not a commit list. Delete it, or name another file with \
                     --list. Transactions that were open when the gateway stopped will then end with UNKNOWN"
                )
            })?;
        }
        list.write_header(list.header).with_context(unusable)?;
        Ok(list)
    }

    fn load(&mut self) -> io::Result<()> {
        let mut page = [0; PAGE_BYTES as usize];
        let length = self.file.read_at(&mut page, 0)?;
        let stored =
            unseal::<Header>(&page[..length], u64::MAX).filter(|(stored, _)| stored.format == FORMAT);
        let (stored, _) = stored.ok_or_else(damage)?;
        if stored.boot != self.header.boot {
            return self.file.set_len(0);
        }
        let (Header { name, inode, .. }, about) =
            (std::mem::replace(&mut self.header, stored), self.file.metadata()?);
        let changed =
            SystemTime::UNIX_EPOCH + Duration::new(about.ctime().max(0) as u64, about.ctime_nsec() as u32);
        if stored.inode != inode || changed > stored.written + CHANGE_TIME_SLACK {
            tracing::warn!(
                "the commit list may be an older copy, so earlier transactions may end with UNKNOWN"
            );
            self.header = Header { name, inode, ..stored };
        }
        let (mut position, mut index) = (stored.head, BTreeMap::new());
        while position < stored.tail {
            position = self.visit_batch(position, |record, place| {
                index.insert(record.key, place);
                true
            })?;
        }
        self.index = index;
        Ok(())
    }

    /// Shows `take` some records from this position on, for as long as it takes them. Returns where the rest begin.
    fn visit_batch(&self, from: u64, mut take: impl FnMut(Record, (u64, u16)) -> bool) -> io::Result<u64> {
        let (bytes, mut position) = (self.read(from..self.header.tail.min(from + BATCH_BYTES))?, from);
        while let Some((record, length)) = unseal(&bytes[(position - from) as usize..], position) {
            if !take(record, (position, length)) {
                return Ok(position);
            }
            position += u64::from(length);
        }
        if position == from && !bytes.is_empty() { Err(damage()) } else { Ok(position) }
    }

    /// Where in the file these positions are: an offset and a length, twice, since they may go round the ring's end.
    fn pieces(&self, span: Range<u64>) -> [(u64, u64); 2] {
        let (start, length) = (span.start % self.ring_bytes, span.end - span.start);
        let first = length.min(self.ring_bytes - start);
        [(PAGE_BYTES + start, first), (PAGE_BYTES, length - first)]
    }

    fn read(&self, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        let [(first, length), (second, _)] = self.pieces(span);
        self.file.read_exact_at(&mut bytes[..length as usize], first)?;
        self.file.read_exact_at(&mut bytes[length as usize..], second)?;
        Ok(bytes)
    }

    fn write_header(&mut self, header: Header) -> io::Result<()> {
        self.file.write_all_at(&seal(&Header { written: SystemTime::now(), ..header }, u64::MAX), 0)?;
        self.header = header;
        Ok(())
    }

    fn add(&mut self, record: &Record) -> io::Result<()> {
        if record.written >= self.next_drop {
            let before = self.header.head;
            self.drop_batch(record.written - KEPT_FOR)?;
            let is_more_due = self.header.head - before > BATCH_BYTES / 2;
            self.next_drop = if is_more_due { record.written } else { record.written + DROP_EVERY };
        }
        loop {
            match self.append(record) {
                Err(error)
                    if error.kind() == ErrorKind::StorageFull && self.header.head < self.header.tail =>
                {
                    self.drop_batch(Instant(u64::MAX))?
                }
                outcome => return outcome,
            }
        }
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        let (start, bytes) = (self.header.tail, seal(record, self.header.tail));
        let tail = start + bytes.len() as u64;
        // The page of the first record is freed whole, so it must have nothing of the next lap.
        if tail + PAGE_BYTES > self.header.head + self.ring_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        let [(first, length), (second, _)] = self.pieces(start..tail);
        self.file.write_all_at(&bytes[..length as usize], first)?;
        self.file.write_all_at(&bytes[length as usize..], second)?;
        self.write_header(Header { tail, ..self.header })?;
        self.index.insert(record.key, (start, bytes.len() as u16));
        Ok(())
    }

    /// Drops some of the oldest records, if they were written `before` then, and frees their pages.
    fn drop_batch(&mut self, before: Instant) -> io::Result<()> {
        let (Header { head: old_head, mut complete_from, .. }, mut dropped) = (self.header, Vec::new());
        let head = self.visit_batch(old_head, |record, place| {
            if record.written < before {
                complete_from = complete_from.max(record.begun.saturating_add(1));
                dropped.push((record.key, place));
            }
            record.written < before
        })?;
        self.write_header(Header { head, complete_from, ..self.header })?;
        for (key, place) in dropped {
            if self.index.get(&key) == Some(&place) {
                self.index.remove(&key);
            }
        }
        for (offset, length) in
            self.pieces(old_head / PAGE_BYTES * PAGE_BYTES..head / PAGE_BYTES * PAGE_BYTES)
        {
            // Where this fails, the file merely keeps its pages.
            _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
        }
        Ok(())
    }

    fn explain(&self, error: io::Error) -> String {
        let advice = match error.kind() {
            ErrorKind::StorageFull => "Make room in its file system",
            _ => "Delete it, and restart the gateway",
        };
        format!("cannot use the commit list {}: {error}. {advice}", self.path.display())
    }
}

impl CommitList for ListFile {
    fn name(&self) -> [u8; 8] {
        self.header.name
    }

    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String> {
        self.add(&Record { key, begun, written: uptime(), value }).map_err(|error| self.explain(error))
    }

    fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String> {
        let read = |&(position, length): &(u64, u16)| {
            let bytes = self.read(position..position + u64::from(length))?;
            Ok(unseal::<Record>(&bytes, position).ok_or_else(damage)?.0.value.to_vec())
        };
        self.index.get(&key).map(read).transpose().map_err(|error| self.explain(error))
    }

    fn complete_from(&self) -> u64 {
        self.header.complete_from
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::GroupId;
    use quorate_txn::{
        Ask, Coordinator, Echoes, Ending, Exchange, Handle, Issuer, Next, Primary, Step, Terms, To,
    };

    use super::*;

    fn key(number: u64) -> [u8; 16] {
        u128::from(number).to_le_bytes()
    }

    fn value(number: u64) -> Vec<u8> {
        vec![number as u8; (number * 37 % 300) as usize]
    }

    /// A record's number is also when it began, and the second in which it is written.
    fn add(list: &mut ListFile, number: u64) {
        let (written, value) = (Instant(number * 1_000_000), &value(number));
        list.add(&Record { key: key(number), begun: number, written, value }).unwrap();
    }

    fn refusal(path: &Path) -> String {
        ListFile::open(path).err().unwrap().to_string()
    }

    #[test]
    fn a_list_has_exactly_the_records_from_where_it_says_that_it_is_complete() {
        for (ring_bytes, kept) in [(16 * PAGE_BYTES, 100..400), (RING_BYTES, 1800..1803)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let open = || ListFile::open_with(file.path(), ring_bytes).unwrap();
            let name = open().name();
            for first in (0..4000).step_by(500) {
                let mut list = open();
                (first..first + 500).for_each(|number| add(&mut list, number));
                for number in 0..first + 500 {
                    assert_eq!(
                        list.get(key(number)),
                        Ok((number >= list.complete_from()).then(|| value(number)))
                    );
                }
            }
            let list = open();
            assert!(
                list.name() == name && kept.contains(&(4000 - list.complete_from())),
                "{}",
                list.complete_from()
            );
        }
    }

    #[test]
    fn the_last_record_of_a_key_outlives_its_first() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut list = ListFile::open(file.path()).unwrap();
        add(&mut list, 1);
        list.add(&Record { key: key(1), begun: 1, written: Instant(1_000_000_000), value: b"last" }).unwrap();
        add(&mut list, 2000);
        assert_eq!((list.complete_from(), list.get(key(1))), (2, Ok(Some(b"last".into()))));
    }

    #[test]
    fn a_list_that_is_changed_or_cut_short_anywhere_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (path, mut list) = (file.path(), ListFile::open(file.path()).unwrap());
        (1..4).for_each(|number| add(&mut list, number));
        let (whole, header_bytes) =
            (std::fs::read(path).unwrap(), usize::from(std::fs::read(path).unwrap()[8]));
        list.file.write_all_at(b"?", whole.len() as u64 - 1).unwrap();
        assert!(list.get(key(3)).unwrap_err().contains("damaged"));
        drop(list);
        for place in (1..header_bytes).chain(PAGE_BYTES as usize..whole.len()) {
            let mut changed = whole.clone();
            changed[place] ^= 1;
            for bytes in [&changed, &whole[..place]] {
                std::fs::write(path, bytes).unwrap();
                assert!(refusal(path).contains("damaged"), "at {place}");
            }
        }
    }

    #[test]
    fn a_list_has_one_user_and_a_copy_is_another_list() {
        let [file, copy] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let list = ListFile::open(file.path()).unwrap();
        assert!(refusal(file.path()).contains("locked"));
        std::fs::copy(file.path(), copy.path()).unwrap();
        let (name, bytes) = (list.name(), std::fs::read(file.path()).unwrap());
        assert_ne!(ListFile::open(copy.path()).unwrap().name(), name);
        drop(list);
        std::thread::sleep(2 * CHANGE_TIME_SLACK);
        std::fs::write(file.path(), bytes).unwrap();
        assert_ne!(ListFile::open(file.path()).unwrap().name(), name);
    }

    /// `tests/fixtures/12/make` has had this test write the list.
    #[test]
    fn a_released_list_tells_what_its_gateway_has_sent() {
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/12/commit-list");
        let (file, name, now) = (tempfile::NamedTempFile::new().unwrap(), *b"released", Instant(1 << 30));
        let handle = |begun| {
            let issuer = Issuer::Gateway { list: name };
            Handle::new(
                ["mail", ""],
                Terms { issuer, begun, read_only: false, read_time: None, secret: key(7) },
            )
        };
        let (group, root) = (GroupId(key(8)), || "root".into());
        if std::env::var("MAKE_FIXTURE").is_ok_and(|it| it == "commit-list") {
            let mut list = ListFile::open(file.path()).unwrap();
            list.header.name = name;
            let mut echoes = Echoes::inherit(&list, Instant(0));
            echoes.admit(&mut list, key(1), true, now - Duration::from_secs(20)).unwrap();
            Echoes::expect(&mut list, key(2), now).unwrap();
            echoes.admit(&mut list, key(3), true, now).unwrap();
            echoes.stop_in_order(&mut list, now).unwrap();
            let mut gateway = Coordinator::new(Box::new(list));
            for (begun, ask) in
                [(1, Ask::Commit(Primary { group, root: root() })), (2, Ask::CommitNothing(9))]
            {
                gateway.begin(handle(begun), Default::default(), now);
                _ = gateway.start(&mut Exchange::new(handle(begun), ask, now), now);
            }
            std::fs::copy(file.path(), fixture).unwrap();
        }

        // The copy must pass for the original, in the same boot.
        let (bytes, mut list) = (std::fs::read(fixture).unwrap(), ListFile::open(file.path()).unwrap());
        let Header { boot, inode, .. } = list.header;
        list.file.write_all_at(&bytes, 0).unwrap();
        list.write_header(Header { boot, inode, ..unseal(&bytes, u64::MAX).unwrap().0 }).unwrap();
        drop(list);

        let (mut list, now) = (ListFile::open(file.path()).unwrap(), now + Duration::from_secs(1));
        // Its records have the uptime of the machine that made them, which may be any time before this one's.
        list.next_drop = Instant(u64::MAX);
        let mut echoes = Echoes::inherit(&list, now);
        let admitted = [1, 2, 3, 4].map(|it| echoes.admit(&mut list, key(it), true, now).unwrap());
        assert_eq!(admitted, [false, false, true, true]);
        let mut gateway = Coordinator::new(Box::new(list));
        assert_eq!(
            [1, 2, 3]
                .map(|it| gateway.start(&mut Exchange::new(handle(it), Ask::CommitNothing(10), now), now)),
            [
                Next::Send(Duration::ZERO, To::Group(Some(group)), Step::Settle(root())),
                Next::End(Ending::CommittedNothing(9)),
                Next::End(Ending::Aborted),
            ]
        );
    }
}
