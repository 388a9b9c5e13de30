//! The entities that have lately been read from the tables or written to them.
//!
//! A get from RocksDB costs ten times as much as one from here even if its blocks are cached, and every compaction loses those.
//! The cache holds only what the newest tables have. Each row comes with the sequence number since which they have had it, so
//! that older snapshots can use it too.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::{Mutex, MutexGuard};
use quorate_entity::RowChange;
use quorate_protocol::GroupId;

use super::layout::{self, Generation};
use crate::memory::cache::{self, Cache};
use crate::memory::row::Row;

const LOCKS: usize = 32;
/// A larger entity costs little more to fetch than to check and to send.
const MAX_READ_BYTES: usize = 16 << 10;
/// A larger one is seldom written twice, and only one of its five replicas is likely to read it.
const MAX_WRITTEN_BYTES: usize = 1 << 10;
/// Stands for the newest tables while a checkpoint is between the old ones and the new.
const CHANGING: u64 = u64::MAX;

/// Names a row by a hash of its key. Rows that collide only displace each other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Name(GroupId, u64);

impl Name {
    fn of(group: GroupId, generation: Generation, key: &[u8]) -> Name {
        Name(group, layout::chain(generation.index() as u64, key))
    }

    /// Ties a row and its sequence number to this name.
    fn checksum(self, since: u64) -> u64 {
        layout::chain(self.1 ^ since, &self.0.0)
    }
}

struct Kept {
    row: Row,
    since: u64,
    checksum: u64,
}

#[derive(Clone)]
struct BySize;

impl quick_cache::Weighter<Name, Kept> for BySize {
    fn weight(&self, _: &Name, kept: &Kept) -> u64 {
        kept.row.size() as u64
    }
}

type Part = Cache<Name, Kept, BySize>;

pub struct RowCache {
    parts: [Mutex<Part>; LOCKS],
    /// The sequence number of the only tables whose rows may be added.
    newest: AtomicU64,
}

impl RowCache {
    /// It takes no rows until the first checkpoint.
    pub fn new(bytes: usize) -> RowCache {
        let part = |_| cache::new(bytes / LOCKS, BySize);
        RowCache { parts: std::array::from_fn(|index| Mutex::new(part(index))), newest: CHANGING.into() }
    }

    fn part(&self, group: GroupId) -> MutexGuard<'_, Part> {
        self.parts[usize::from(group.0[15]) % LOCKS].lock()
    }

    /// A row as the tables with that sequence number have it. One that has changed in memory is not found.
    pub fn find(&self, sequence: u64, group: GroupId, generation: Generation, key: &[u8]) -> Option<Row> {
        let (name, part) = (Name::of(group, generation, key), self.part(group));
        let kept =
            part.get(&name).filter(|it| it.since <= sequence && it.checksum == name.checksum(it.since))?;
        let row = kept.row.clone();
        drop(part);
        (row.key() == key && row.is_sound()).then_some(row)
    }

    /// Keeps a row that has been read from the tables with that sequence number, if those are still the newest.
    pub fn offer(&self, sequence: u64, group: GroupId, generation: Generation, row: &Row) {
        if row.size() <= MAX_READ_BYTES {
            let (name, mut part) = (Name::of(group, generation, row.key()), self.part(group));
            if self.newest.load(SeqCst) == sequence {
                part.insert(
                    name,
                    Kept { row: row.clone(), since: sequence, checksum: name.checksum(sequence) },
                );
            }
        }
    }

    /// Begins to follow a checkpoint, whose tables have that sequence number. Nobody may read those until the result is dropped.
    pub fn follow(&self, sequence: u64) -> Following<'_> {
        self.newest.store(CHANGING, SeqCst);
        Following { cache: self, sequence }
    }

    /// Changes how much memory it may take.
    pub fn resize(&self, bytes: usize) {
        self.parts.iter().for_each(|part| part.lock().set_capacity((bytes / LOCKS) as u64));
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.lock().weight()).sum()
    }
}

/// Is told all that one checkpoint has changed.
pub struct Following<'a> {
    cache: &'a RowCache,
    sequence: u64,
}

impl Following<'_> {
    /// All rows of these groups have been deleted. That is rare, so their neighbours go too.
    pub fn clear(&self, group: Option<GroupId>) {
        let clear = |mut part: MutexGuard<Part>| (!part.is_empty()).then(|| part.clear());
        match group {
            Some(group) => _ = clear(self.cache.part(group)),
            None => self.cache.parts.iter().for_each(|part| _ = clear(part.lock())),
        }
    }

    /// A row has been written, with its seal, or deleted. It is kept only if its group `is_in_use`.
    pub fn change(
        &self,
        group: GroupId,
        generation: Generation,
        (key, sealed): RowChange<'_>,
        is_in_use: bool,
    ) {
        let (name, since) = (Name::of(group, generation, key), self.sequence);
        match sealed.filter(|sealed| is_in_use && sealed.len() <= MAX_WRITTEN_BYTES) {
            Some(sealed) => {
                let kept = Kept { row: Row::copied(key, sealed), since, checksum: name.checksum(since) };
                self.cache.part(group).insert(name, kept);
            }
            None => drop(self.cache.part(group).remove(&name)),
        }
    }
}

impl Drop for Following<'_> {
    fn drop(&mut self) {
        self.cache.newest.store(self.sequence, SeqCst);
    }
}
