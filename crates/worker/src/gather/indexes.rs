//! A node's indexes over all its groups.
//!
//! They are in memory only, and writes do not maintain them. A write only names its group to the index's watch, and the next
//! query reads that group again. The first query that needs an index builds it, and one that nobody uses is dropped.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::global::GlobalIndex;
use quorate_protocol::{GroupId, Shard, Slot};
use quorate_storage::{Error, Keeps, Reach, Store, Watch};
use rustc_hash::{FxHashMap, FxHashSet};

use super::search::{Ending, groups_of};
use crate::shared::Shared;

/// The memory of all indexes together. A query whose index would need more scans all groups.
const MAX_BYTES: usize = 256 << 20;
const MAX_INDEXES: usize = 512;
/// A group whose entries take more has none, and every query searches it, with the group's own indexes.
const MAX_BYTES_OF_GROUP: usize = 256 << 10;
/// What the tree, the table and the allocator take for an entry.
const BYTES_PER_ENTRY: usize = 112;
/// An index whose unread changes are in more groups than this is built again.
const MAX_CHANGED_GROUPS: usize = 1 << 18;
const KEPT_FOR: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// All of them, each with when it was last used.
#[derive(Default)]
pub struct Indexes(Mutex<FxHashMap<GlobalIndex, (Arc<Index>, Instant)>>);

/// One index.
pub struct Index {
    pub definition: GlobalIndex,
    watch: Arc<Watch>,
    bytes: AtomicUsize,
    /// `None` if it has outgrown the memory.
    content: Mutex<Option<Content>>,
}

#[derive(Default)]
struct Content {
    entries: BTreeSet<Entry>,
    of_group: FxHashMap<GroupId, Box<[Entry]>>,
    /// The groups that have too many entries, or cannot be read.
    unindexed: FxHashSet<GroupId>,
    /// The states that were not known to be confirmed when they were read, each with the number of that reading.
    unconfirmed: FxHashMap<GroupId, (Slot, u64)>,
    readings: u64,
    /// The shards that queries have asked for. A node that only stands in for one shard reads no other.
    shards: FxHashSet<Shard>,
    /// Their groups that have yet to be read.
    unread: Vec<GroupId>,
    bytes: usize,
}

/// An [entry](GlobalIndex), a byte that is not `0xff`, and its group's id.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(Arc<[u8]>);

impl Entry {
    fn new(columns: &[u8], group: GroupId) -> Entry {
        Entry([columns, &[0], &group.0].concat().into())
    }

    pub fn columns(&self) -> &[u8] {
        &self.0[..self.0.len() - 1 - size_of::<GroupId>()]
    }

    pub fn group(&self) -> GroupId {
        GroupId(*self.0.last_chunk().expect("an entry ends with its group"))
    }

    /// The least bytes that come after it.
    pub fn successor(&self) -> Vec<u8> {
        [&self.0[..], &[0]].concat()
    }

    fn size(&self) -> usize {
        BYTES_PER_ENTRY + self.0.len()
    }
}

impl std::borrow::Borrow<[u8]> for Entry {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// What an index does not answer for by itself.
pub struct Receipt {
    index: Arc<Index>,
    /// The groups that it has no entries for, although they may have results.
    pub unindexed: Vec<GroupId>,
    unconfirmed: Vec<(GroupId, (Slot, u64))>,
}

impl Receipt {
    /// The part for some groups.
    pub fn among(mut self, is_wanted: impl Fn(GroupId) -> bool) -> Receipt {
        self.unindexed.retain(|&group| is_wanted(group));
        self.unconfirmed.retain(|&(group, _)| is_wanted(group));
        self
    }

    /// The states that the index shows, and that may not be confirmed.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (GroupId, Slot)> {
        self.unconfirmed.iter().map(|&(group, (slot, _))| (group, slot))
    }

    /// Spares later queries the wait for those, if that is possible without waiting.
    pub fn note_confirmed(self) {
        let Some(mut content) = self.index.content.try_lock() else { return };
        let Some(content) = content.as_mut() else { return };
        for (group, reading) in self.unconfirmed {
            if content.unconfirmed.get(&group) == Some(&reading) {
                content.unconfirmed.remove(&group);
            }
        }
    }
}

impl Indexes {
    /// The index, once it shows all that these shards have applied before this call, unless it is too large. If `is_over` ends the
    /// work, the next call goes on with it.
    pub fn current(
        &self,
        shared: &Shared,
        definition: &GlobalIndex,
        shards: impl Iterator<Item = Shard>,
        is_over: &dyn Fn() -> bool,
    ) -> Result<Option<(Arc<Index>, Receipt)>, Ending> {
        let index = self.find(&shared.store, definition);
        let mut guard = loop {
            match index.content.try_lock_for(LOOK_EVERY) {
                Some(guard) => break guard,
                None if is_over() => return Err(Ending::Abandoned),
                None => {}
            }
        };
        let Some(content) = guard.as_mut() else { return Ok(None) };
        content.unread.extend(index.watch.take_changed().ok_or(Ending::Overrun)?);
        let result = content.catch_up(shared, definition, shards, is_over);
        let receipt = Receipt {
            index: index.clone(),
            unindexed: content.unindexed.iter().copied().collect(),
            unconfirmed: content.unconfirmed.iter().map(|(&group, &reading)| (group, reading)).collect(),
        };
        guard.take_if(|content| content.bytes > MAX_BYTES);
        index.bytes.store(guard.as_ref().map_or(0, |content| content.bytes), Relaxed);
        let is_kept = guard.is_some();
        drop(guard);
        self.make_room();
        result.map(|()| is_kept.then_some((index, receipt)))
    }

    fn find(&self, store: &Store, definition: &GlobalIndex) -> Arc<Index> {
        let mut all = self.0.lock();
        if let Some((index, used)) =
            all.get_mut(definition).filter(|(index, _)| index.watch.weight().is_some())
        {
            *used = Instant::now();
            return index.clone();
        }
        let watch = store.watch(&definition.row_prefix(), Keeps::Ids(MAX_CHANGED_GROUPS));
        let content = Mutex::new(Some(Content::default()));
        let index = Arc::new(Index { definition: definition.clone(), watch, bytes: 0.into(), content });
        let _replaced = all.insert(definition.clone(), (index.clone(), Instant::now()));
        drop(all);
        index
    }

    /// Drops the indexes that were used least recently, while there are too many.
    fn make_room(&self) {
        let (mut dropped, mut all) = (Vec::new(), self.0.lock());
        while all.len() > MAX_INDEXES
            || all.values().map(|(index, _)| index.bytes.load(Relaxed)).sum::<usize>() > MAX_BYTES
        {
            let oldest =
                all.iter().min_by_key(|(_, (_, used))| *used).map(|(definition, _)| definition.clone());
            dropped.extend(oldest.and_then(|oldest| all.remove(&oldest)));
        }
    }

    /// Takes out the indexes that nobody has used for long. Dropping those takes time.
    pub fn expire(&self, now: Instant) -> Vec<Arc<Index>> {
        self.0.lock().extract_if(|_, (_, used)| now > *used + KEPT_FOR).map(|(_, (index, _))| index).collect()
    }
}

impl Index {
    /// The first entry from `start` on, if it comes before `end`.
    pub fn first_in(&self, start: &[u8], end: &[u8]) -> Result<Option<Entry>, Ending> {
        let content = self.content.lock();
        let entries = &content.as_ref().ok_or(Ending::Overrun)?.entries;
        let first = entries.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)).next();
        Ok(first.filter(|entry| &entry.0[..] < end).cloned())
    }
}

impl Content {
    /// Reads the groups that have changed, and those of the `wanted` shards that it lacks, unless it outgrows the memory first.
    fn catch_up(
        &mut self,
        shared: &Shared,
        definition: &GlobalIndex,
        mut wanted: impl Iterator<Item = Shard>,
        is_over: &dyn Fn() -> bool,
    ) -> Result<(), Ending> {
        let shards = shared.options.protocol.shards;
        self.unread.retain(|group| self.shards.contains(&group.shard(shards)));
        while self.bytes <= MAX_BYTES {
            if let Some(&group) = self.unread.last() {
                if is_over() {
                    return Err(Ending::Abandoned);
                }
                self.read(&shared.store, definition, group).map_err(Ending::Failed)?;
                self.unread.pop();
            } else {
                let Some(shard) = wanted.find(|shard| !self.shards.contains(shard)) else { break };
                self.unread = groups_of(&shared.store, shard, shards)?;
                self.unread.reverse();
                self.shards.insert(shard);
            }
        }
        Ok(())
    }

    /// Replaces a group's entries by those of its present state.
    fn read(&mut self, store: &Store, definition: &GlobalIndex, group: GroupId) -> Result<(), Error> {
        let look = || {
            let view = store.view(group, Reach::Sweep)?;
            let entries = definition.entries(&view, group, MAX_BYTES_OF_GROUP)?;
            let is_foreign =
                entries.as_ref().is_some_and(Vec::is_empty) && definition.rules_out(&view, group)?;
            Ok((entries, (!is_foreign && !store.is_confirmed(&view)?).then(|| view.head().applied)))
        };
        let (entries, unconfirmed) = match look() {
            Err(Error::GroupDamaged(_)) => (None, None),
            result => result?,
        };
        for entry in self.of_group.remove(&group).unwrap_or_default() {
            self.bytes -= entry.size();
            self.entries.remove(&entry);
        }
        self.unindexed.remove(&group);
        self.unconfirmed.remove(&group);
        self.readings += 1;
        let Some(entries) = entries else {
            self.unindexed.insert(group);
            return Ok(());
        };
        self.unconfirmed.extend(unconfirmed.map(|slot| (group, (slot, self.readings))));
        if !entries.is_empty() {
            let entries: Box<[_]> = entries.iter().map(|columns| Entry::new(columns, group)).collect();
            self.bytes += entries.iter().map(Entry::size).sum::<usize>();
            self.entries.extend(entries.iter().cloned());
            self.of_group.insert(group, entries);
        }
        Ok(())
    }
}
