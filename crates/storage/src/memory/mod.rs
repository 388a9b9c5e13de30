//! What a partition holds in memory.
//!
//! The newest version of anything is in the first of three layers that has it: the *active* change set, which
//! takes all changes; the *frozen* one, which a checkpoint is writing; and the *tables*, as of the checkpoint before.
//! All three are behind one lock, so a reader that looks at them together sees one moment. In front of them is a
//! cache, which every change keeps current.

pub mod budget;
pub mod cache;
pub mod change_set;
pub mod changed_rows;
pub mod listings;
pub mod metadata;
pub mod row;
pub mod usage;

use std::sync::Arc;

use cache::Cache;
use change_set::{ChangeSet, GroupChanges};
use changed_rows::ChangedRows;
use listings::Listings;
use metadata::Metadata;
use quorate_entity::Catalog;
use quorate_protocol::{AcceptorState, Digest, GroupId, Shard, prefetch};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::engine::layout::Generation;
use crate::engine::reader::Tables;
use crate::group::execution::Windows;
use crate::group::record::GroupRecord;

/// What the cache and the allocator take for each group, beside its rows.
const OVERHEAD_BYTES: usize = 400;
const USUAL_BYTES: usize = 1200;
/// A group keeps at least half as many, once it has had them.
const MAX_EARLIER_DIGESTS: usize = 256;

/// What is cached of a group that has been used lately.
pub struct CachedGroup {
    pub record: GroupRecord,
    /// `None` until a load has needed it.
    pub acceptor_state: Option<AcceptorState>,
    /// The digests after the slots before the record's, the latest last. A peer's digest may be a second old.
    earlier_digests: SmallVec<[Digest; 2]>,
}

impl CachedGroup {
    pub fn new(record: GroupRecord) -> CachedGroup {
        CachedGroup { record, acceptor_state: None, earlier_digests: SmallVec::new() }
    }

    /// Notes the digests before the slots that have just been applied.
    pub fn note_digests(&mut self, before: impl Iterator<Item = Digest>) {
        let kept = &mut self.earlier_digests;
        kept.extend(before);
        if kept.len() >= MAX_EARLIER_DIGESTS {
            kept.drain(..kept.len() - MAX_EARLIER_DIGESTS / 2);
            kept.shrink_to_fit();
        }
    }

    /// The digest so many slots before the record's, if that is kept.
    pub fn digest_before(&self, slots: usize) -> Option<Digest> {
        let digests = self.earlier_digests.iter().chain([&self.record.state.digest]);
        digests.copied().nth_back(slots)
    }
}

/// Weighs what is cached by its size.
#[derive(Clone)]
pub struct BySize;

impl quick_cache::Weighter<GroupId, CachedGroup> for BySize {
    fn weight(&self, _: &GroupId, cached: &CachedGroup) -> u64 {
        (OVERHEAD_BYTES + cached.record.size() + size_of::<Digest>() * cached.earlier_digests.capacity())
            as u64
    }
}

/// One partition's memory. Its lock is never held across I/O, or while an entry is executed.
pub struct Memory {
    /// The cluster's number of shards.
    shards: u16,
    pub active: ChangeSet,
    pub frozen: Option<Arc<ChangeSet>>,
    pub tables: Arc<Tables>,
    /// How many times the active change set has been frozen.
    pub cuts: u64,
    pub cache: Cache<GroupId, CachedGroup, BySize>,
    pub listings: Listings,
    pub(crate) watches: crate::watch::Watches,
    pub metadata: Metadata,
    /// The groups that somebody is about to change, each with whether its shard has been forgotten meanwhile.
    pub locked: FxHashMap<GroupId, bool>,
    /// For the shards that a backup follows, the groups whose states have been written since it last asked.
    pub moved: FxHashMap<Shard, FxHashSet<GroupId>>,
    pub windows: Windows,
    pub global: crate::global::GlobalMemory,
    /// No due list has an entry before its second here. One that has yet to be read is missing.
    pub due_from: FxHashMap<(Shard, quorate_entity::due::List), u64>,
    /// This partition's own copy, so that workers share no reference count.
    pub catalog: Arc<Catalog>,
}

impl Memory {
    /// The memory of a partition whose part of the whole cache is `cache_bytes`.
    pub fn new(
        shards: u16,
        tables: Arc<Tables>,
        metadata: Metadata,
        cache_bytes: usize,
        windows: Windows,
    ) -> Memory {
        let shares = budget::Shares::of(cache_bytes);
        let groups = shares.records / USUAL_BYTES + 1;
        let mut cache = cache::new(shares.records, BySize);
        // Growing would hold up the partition's worker. Memory that is reserved costs nothing until it is used.
        cache.reserve(groups.min(1 << 20));
        Memory {
            shards,
            active: ChangeSet::default(),
            frozen: None,
            tables,
            global: crate::global::GlobalMemory::after(metadata.listed_version),
            cuts: 0,
            cache,
            listings: Listings::new(shares.listings),
            watches: Default::default(),
            metadata,
            locked: FxHashMap::default(),
            moved: FxHashMap::default(),
            windows,
            due_from: FxHashMap::default(),
            catalog: Arc::default(),
        }
    }

    /// The cluster's number of shards.
    pub fn shards(&self) -> u16 {
        self.shards
    }

    /// The shard that holds a group.
    pub fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.shards)
    }

    /// The change sets, the newest first.
    pub fn change_sets(&self) -> impl Iterator<Item = &ChangeSet> {
        std::iter::once(&self.active).chain(self.frozen.as_deref())
    }

    /// The newest version of one part of a group, unless the tables have it.
    fn changed<T: Default>(&self, group: GroupId, part: impl Fn(&GroupChanges) -> Option<T>) -> Option<T> {
        self.change_sets().find_map(|set| {
            let (changes, is_cleared) = set.find(self.shard_of(group), group);
            changes.and_then(&part).or_else(|| is_cleared.then(T::default))
        })
    }

    /// What stands in for the record of a group that is marked as damaged.
    fn stand_in(&self, group: GroupId) -> Option<GroupRecord> {
        self.metadata.damaged.get(&group).map(|damage| GroupRecord::empty(damage.state))
    }

    /// A group's record, unless the tables have its newest version.
    pub fn changed_record(&self, group: GroupId) -> Option<GroupRecord> {
        self.stand_in(group).or_else(|| self.changed_record_beneath_mark(group))
    }

    /// [`Memory::changed_record`], as if the group were not marked as damaged.
    pub fn changed_record_beneath_mark(&self, group: GroupId) -> Option<GroupRecord> {
        self.changed(group, |changes| changes.record.clone())
    }

    /// What `take` makes of a group's record, unless that has to be read from the tables.
    pub fn with_record<T: Default>(&self, group: GroupId, take: impl Fn(&GroupRecord) -> T) -> Option<T> {
        let cached = self.cache.get(&group).map(|cached| take(&cached.record));
        let known = cached.or_else(|| self.stand_in(group).as_ref().map(&take));
        known.or_else(|| self.changed(group, |changes| changes.record.as_ref().map(&take)))
    }

    /// [Prefetches](prefetch) the records of these groups, their votes, and the places of their changes.
    pub fn prefetch(&self, groups: impl Iterator<Item = GroupId> + Clone) {
        let cached = groups.clone().filter_map(|group| self.cache.peek(&group));
        cached.clone().for_each(prefetch);
        let changed = groups.clone().filter_map(|group| self.active.find(self.shard_of(group), group).0);
        changed.clone().for_each(prefetch);
        groups.filter_map(|group| self.metadata.votes.get(&group)?.first()).for_each(prefetch);
        cached.for_each(|cached| cached.record.prefetch());
        changed.for_each(|changes| changes.rows.iter().for_each(ChangedRows::prefetch));
    }

    /// A group's acceptor state, unless that has to be read from the tables.
    pub fn acceptor_state(&self, group: GroupId) -> Option<AcceptorState> {
        let cached = self.cache.peek(&group).and_then(|cached| cached.acceptor_state);
        cached.or_else(|| self.changed(group, |changes| changes.acceptor_state))
    }

    /// The changed rows of one generation of a group: those of the active change set, and of the frozen one.
    pub fn changed_rows(&self, group: GroupId, generation: Generation) -> [ChangedRows; 2] {
        [Some(&self.active), self.frozen.as_deref()].map(|set| {
            let (changes, is_cleared) =
                set.map_or((None, false), |set| set.find(self.shard_of(group), group));
            let mut rows =
                changes.map(|changes| changes.rows[generation.index()].clone()).unwrap_or_default();
            rows.is_cleared |= is_cleared;
            rows
        })
    }

    /// Caches what has been read from `tables`, as far as it is still the newest version.
    pub fn offer(
        &mut self,
        tables: &Arc<Tables>,
        group: GroupId,
        record: Option<&GroupRecord>,
        acceptor_state: Option<AcceptorState>,
    ) {
        if !Arc::ptr_eq(tables, &self.tables) {
            return;
        }
        let acceptor_state = self.acceptor_state(group).or(acceptor_state);
        if let Some(mut cached) = self.cache.peek_mut(&group).filter(|cached| cached.record.is_sound()) {
            cached.acceptor_state = acceptor_state;
            return;
        }
        if let Some(record) = self.changed_record(group).or_else(|| record.cloned()) {
            self.cache.insert(group, CachedGroup { acceptor_state, ..CachedGroup::new(record) });
        }
    }

    /// Freezes the active change set, and begins a new one.
    pub fn freeze(&mut self) -> Arc<ChangeSet> {
        assert!(self.frozen.is_none(), "one checkpoint is written at a time");
        self.cuts += 1;
        self.frozen.insert(Arc::new(std::mem::take(&mut self.active))).clone()
    }
}
