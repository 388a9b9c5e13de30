//! The commit list's file. It outlives the gateway's process, but not its machine, and is never synced.
//!
//! A header is followed by a ring of records. A record counts once the header's `tail` lies beyond it, and the header is
//! written with one system call. So a process that is killed at any moment leaves a whole list, and a list that has been
//! cut short or changed is known to be damaged. Each record and the header have a checksum.

mod deleted;
mod shared;
#[cfg(test)]
mod tests;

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
use quorate_txn::CommitList;
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags, fallocate, memfd_create};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::ClusterId;
pub use shared::List;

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
    /// It is absent until a node has answered, and from the lists of version 12.
    #[serde(deserialize_with = "quorate_call::wire::unless_absent")]
    owner: Option<Owner>,
}

/// The cluster whose logs decide the listed transactions.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owner {
    cluster: ClusterId,
    /// The transactions before this position were sent to another, and count as dropped.
    from: u64,
    /// A hash of the `--nodes` that have last led to it.
    seeds: u64,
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
    /// No record is dropped sooner, while there is room.
    kept_for: Duration,
    header: Header,
    /// The position and the length of each key's last record. A hash table would stop the thread whenever it grew.
    index: BTreeMap<[u8; 16], (u64, u16)>,
    next_drop: Instant,
    /// As [`CommitList::keep_from`] has last said.
    kept_from: Instant,
    /// Why the last record could not be added, if it could not.
    trouble: Option<String>,
    /// If it has been deleted, no attempt is made to put it back before this time.
    next_rescue: Instant,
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

fn unusable(path: &Path) -> String {
    format!("cannot use the commit list {}. Name another file with --list", path.display())
}

fn damage() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged")
}

impl ListFile {
    /// Opens the list, or begins one. It keeps its name only if it is sure to have all that was ever put in it.
    pub fn open(path: &Path) -> anyhow::Result<ListFile> {
        ListFile::open_with(path, RING_BYTES)
    }

    /// The list of a single node, in this file or else only in memory. It has no transactions, so it keeps only what
    /// [`CommitList::keep_from`] asks for. A power cut can leave the file damaged, and it is then begun anew.
    pub fn of_a_single_node(path: Option<&Path>) -> anyhow::Result<ListFile> {
        let list = match path {
            Some(path) => ListFile::open(path).or_else(|_| {
                std::fs::remove_file(path).with_context(|| format!("cannot use {}", path.display()))?;
                ListFile::open(path)
            }),
            None => ListFile::within(
                memfd_create("commits", MemfdFlags::CLOEXEC)?.into(),
                "in memory".as_ref(),
                RING_BYTES,
            ),
        }?;
        Ok(ListFile { kept_for: Duration::ZERO, kept_from: Instant(0), ..list })
    }

    fn open_with(path: &Path, ring_bytes: u64) -> anyhow::Result<ListFile> {
        let mut how = File::options();
        how.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        ListFile::within(how.open(path).with_context(|| unusable(path))?, path, ring_bytes)
    }

    fn within(file: File, path: &Path, ring_bytes: u64) -> anyhow::Result<ListFile> {
        let (about, shown) = (file.metadata()?, path.display());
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
            owner: None,
        };
        let ((index, next_drop, trouble, next_rescue), kept_from) = (Default::default(), Instant(u64::MAX));
        let mut list = ListFile {
            path: path.into(),
            file,
            ring_bytes,
            kept_for: KEPT_FOR,
            header,
            index,
            next_drop,
            kept_from,
            trouble,
            next_rescue,
        };
        if about.len() > 0 {
            list.load().map_err(|_| {
                anyhow!(
                    "the commit list {shown} is damaged, or is not a commit list. Delete it, or name another file with \
                     --list. Transactions that were open when the gateway stopped will then end with UNKNOWN"
                )
            })?;
        }
        list.write_header(list.header).with_context(|| unusable(path))?;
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
            if stored.owner.is_some() {
                tracing::warn!(
                    "the commit list may be an older copy, so earlier transactions may end with UNKNOWN"
                );
            }
            self.header = Header { name, inode, ..stored };
        }
        self.build_index()
    }

    /// The cluster that it has been kept for.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.header.owner.map(|owner| owner.cluster)
    }

    /// Whether these seeds have led to that cluster.
    pub fn was_found_by(&self, seeds: u64) -> bool {
        self.header.owner.is_some_and(|owner| owner.seeds == seeds)
    }

    /// From now on it is kept for this cluster. If it was for another, it forgets its transactions and takes a new name.
    pub fn dedicate(&mut self, cluster: ClusterId, seeds: u64) -> Result<(), String> {
        let old = self.header;
        let written = match old.owner {
            Some(owner) if !owner.cluster.may_be(cluster) => {
                tracing::warn!(
                    "--nodes now lead to another cluster, so earlier transactions end with UNKNOWN"
                );
                let owner = Some(Owner { cluster, from: old.tail, seeds });
                self.write_header(Header { name: rand::random(), owner, ..old })
                    .and_then(|()| self.build_index())
            }
            owner => {
                let (cluster, from) =
                    owner.map_or((cluster, 0), |it| (it.cluster.refined_by(cluster), it.from));
                self.write_header(Header { owner: Some(Owner { cluster, from, seeds }), ..old })
            }
        };
        written.map_err(|error| self.explain(error))
    }

    /// `Ok` if it takes records; otherwise why not.
    pub fn readiness(&self) -> Result<(), String> {
        self.trouble.clone().map_or(Ok(()), Err)
    }

    fn build_index(&mut self) -> io::Result<()> {
        let (mut position, mut index) = (self.header.head, BTreeMap::new());
        let owned_from = self.header.owner.map_or(0, |owner| owner.from);
        while position < self.header.tail {
            position = self.visit_batch(position, |record, place| {
                // Only a transaction has begun at a cluster's time. The other records are about clients.
                if place.0 >= owned_from || record.begun == 0 {
                    index.insert(record.key, place);
                }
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

    fn write_to(&self, file: &File, position: u64, bytes: &[u8]) -> io::Result<()> {
        let [(first, length), (second, _)] = self.pieces(position..position + bytes.len() as u64);
        file.write_all_at(&bytes[..length as usize], first)?;
        file.write_all_at(&bytes[length as usize..], second)
    }

    fn write_header(&mut self, header: Header) -> io::Result<()> {
        self.file.write_all_at(&seal(&Header { written: SystemTime::now(), ..header }, u64::MAX), 0)?;
        self.header = header;
        Ok(())
    }

    fn add(&mut self, record: &Record) -> io::Result<()> {
        if record.written >= self.next_drop {
            let before = self.header.head;
            self.drop_batch(self.kept_from.min(record.written - self.kept_for))?;
            let is_more_due = self.header.head - before > BATCH_BYTES / 2;
            self.next_drop = if is_more_due { record.written } else { record.written + DROP_EVERY };
        }
        // The rest of the ring is left for the records that are carried over.
        while self.header.tail - self.header.head
            > self.ring_bytes - (3 * BATCH_BYTES).min(self.ring_bytes / 8)
        {
            let head = self.header.head;
            self.drop_batch(self.kept_from)?;
            if self.header.head == head {
                self.drop_young_transactions()?;
            }
        }
        loop {
            let (outcome, head) = (self.append(record), self.header.head);
            if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::StorageFull) {
                self.drop_batch(self.kept_from)?;
            }
            if self.header.head == head {
                return outcome;
            }
        }
    }

    /// Drops the oldest batch, after carrying its other records over to the tail. A transaction that is dropped only gets `UNKNOWN`.
    /// It fails if that would free little.
    fn drop_young_transactions(&mut self) -> io::Result<()> {
        let (head, mut carried, mut carried_bytes) = (self.header.head, Vec::new(), 0);
        let end = self.visit_batch(head, |Record { key, begun, written, value }, place| {
            if begun == 0 && self.index.get(&key) == Some(&place) {
                carried.push((key, written, value.to_vec()));
                carried_bytes += u64::from(place.1);
            }
            true
        })?;
        if 8 * carried_bytes > 7 * (end - head) {
            return Err(io::Error::new(ErrorKind::QuotaExceeded, "it has reached its size"));
        }
        for (key, written, value) in carried {
            self.append(&Record { key, begun: 0, written, value: &value })?;
        }
        self.drop_while(|_, position| position < end)
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        let (start, bytes) = (self.header.tail, seal(record, self.header.tail));
        let tail = start + bytes.len() as u64;
        // The page of the first record is freed whole, so it must have nothing of the next lap.
        if tail + PAGE_BYTES > self.header.head + self.ring_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        self.write_to(&self.file, start, &bytes)?;
        self.write_header(Header { tail, ..self.header })?;
        self.index.insert(record.key, (start, bytes.len() as u16));
        Ok(())
    }

    /// Drops some of the oldest records, if they were written `before` then, and frees their pages.
    fn drop_batch(&mut self, before: Instant) -> io::Result<()> {
        self.drop_while(|record, _| record.written < before)
    }

    /// The same for as long as a record, at its position, `is_due`.
    fn drop_while(&mut self, is_due: impl Fn(&Record, u64) -> bool) -> io::Result<()> {
        let (Header { head: old_head, mut complete_from, .. }, mut dropped) = (self.header, Vec::new());
        let head = self.visit_batch(old_head, |record, place| {
            let is_dropped = is_due(&record, place.0);
            if is_dropped {
                complete_from = complete_from.max(record.begun.saturating_add(1));
                dropped.push((record.key, place));
            }
            is_dropped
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
            ErrorKind::StorageFull => {
                "It must hold the last two minutes' commits. Make room in its file system"
            }
            ErrorKind::QuotaExceeded => {
                "It must hold the last two minutes' commits. Spread them over more gateways"
            }
            _ => "Stop this process, delete the list, and start it again",
        };
        format!("cannot use the commit list {}: {error}. {advice}", self.path.display())
    }
}

impl CommitList for ListFile {
    fn name(&self) -> [u8; 8] {
        self.header.name
    }

    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String> {
        let added =
            self.add(&Record { key, begun, written: uptime(), value }).map_err(|error| self.explain(error));
        match (std::mem::replace(&mut self.trouble, added.clone().err()), &added) {
            (None, Err(why)) => tracing::error!("commits are refused: {why}"),
            (Some(_), Ok(())) => tracing::info!("the commit list takes records again"),
            _ => {}
        }
        added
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

    fn keep_from(&mut self, time: Instant) {
        self.kept_from = time;
    }
}
