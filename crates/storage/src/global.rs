//! The declared indexes for queries without an ancestor.
//!
//! Each write of a group's [rows for those](quorate_entity::GlobalKey) makes the same change to its shard's [listed keys](crate::listed).
//! Those keys do not answer for a group that is **pending**, and a query searches such a group itself. A group becomes pending when
//! entities of an indexed kind change, or when its rows are replaced. It stays so until the indexer has seen that its state is confirmed,
//! those of its indexes are complete that a query may use, and their keys are listed.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_entity::{Catalog, GlobalKey, Index, global_rows, kind_of_row, version_of};
use quorate_protocol::{GroupId, Shard};

use crate::group::lock::GroupLock;
use crate::group::write::ChangedKeys;
use crate::memory::Memory;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::{Error, Reach, Result, Store, listed};

/// A partition remembers so many of the last versions that have stopped being pending.
const MAX_RECENT: usize = 1 << 14;
/// The pending groups are gone through at most this often, and so many in one step.
const PASS_EVERY: Duration = Duration::from_millis(250);
const GROUPS_PER_STEP: usize = 256;
/// One step lists so many keys of a group whose rows have been replaced.
const KEYS_PER_STEP: usize = 4096;

/// What a partition knows beside its pending groups.
#[derive(Default)]
pub struct GlobalMemory {
    /// As in [`Catalog::global_kinds`].
    pub kinds: BTreeSet<Vec<u8>>,
    /// The versions at which groups have stopped being pending. It has all that are above `floor`.
    recent: BTreeSet<(u64, GroupId)>,
    floor: u64,
    /// The groups that have been noted for their [strays](crate::strays) since the last search of their shard began.
    pub newly_noted: BTreeSet<GroupId>,
}

impl GlobalMemory {
    /// That of a partition which has been started at this [`Metadata::listed_version`](crate::memory::metadata::Metadata::listed_version).
    pub fn after(floor: u64) -> GlobalMemory {
        GlobalMemory { floor, ..GlobalMemory::default() }
    }
}

impl Memory {
    /// Follows a write to a group. With no `changes`, any row may have changed. Returns by how many bytes the changes have grown.
    pub(crate) fn note_global(&mut self, group: GroupId, changes: Option<&ChangedKeys>) -> u64 {
        let has_indexes = !self.global.kinds.is_empty();
        let Some(changes) = changes else {
            self.metadata.pending.extend(has_indexes.then(|| (group, Some(Vec::new()))));
            return 0;
        };
        let (mut bytes, mut is_concerned) = (0, false);
        for (row, is_put) in changes.iter() {
            if let Some(GlobalKey(key)) = GlobalKey::in_row(row) {
                bytes += self.list(self.shard_of(group), key.to_vec(), is_put);
                is_concerned = has_indexes;
            } else if has_indexes && !is_concerned {
                is_concerned = kind_of_row(row).is_some_and(|kind| self.global.kinds.contains(kind));
            }
        }
        if is_concerned {
            self.metadata.pending.entry(group).or_default();
        }
        bytes
    }

    /// Lists the keys in some rows of a group, or takes them off the list.
    pub(crate) fn list_rows(&mut self, group: GroupId, rows: &[Vec<u8>], is_put: bool) -> u64 {
        let keys = rows.iter().filter_map(|row| GlobalKey::in_row(row));
        keys.map(|key| self.list(self.shard_of(group), key.0.to_vec(), is_put)).sum()
    }
}

/// The new indexes that no query uses yet. Before any does, the indexer will [`relist`] every group `from` that one on.
#[derive(Default)]
pub struct Unbuilt {
    pub indexes: BTreeSet<Index>,
    pub from: GroupId,
}

/// The indexer's way through the pending groups.
#[derive(Default)]
pub struct Pass {
    left: VecDeque<GroupId>,
    began: Option<Instant>,
}

impl Pass {
    /// A bounded amount of work. Returns whether the pass goes on.
    pub fn step(&mut self, parts: &Parts, catalog: &Catalog, unbuilt: &Unbuilt) -> Result<bool> {
        if self.left.is_empty() && self.began.is_none_or(|it| it.elapsed() >= PASS_EVERY) {
            self.began = Some(Instant::now());
            for mut memory in parts.memories() {
                if memory.global.kinds.is_empty() {
                    memory.metadata.pending.clear();
                }
                self.left.extend(memory.metadata.pending.keys());
            }
        }
        for _ in 0..GROUPS_PER_STEP {
            let Some(group) = self.left.pop_front() else { break };
            if review(parts, catalog, group, unbuilt)? {
                self.left.push_back(group);
            }
        }
        Ok(!self.left.is_empty())
    }
}

/// Has a group's keys listed anew, as for an index that is new.
pub fn relist(parts: &Parts, catalog: &Catalog, group: GroupId) -> Result<()> {
    parts.memory_of(group).note_global(group, None);
    review(parts, catalog, group, &Unbuilt::default()).map(drop)
}

/// Takes one step towards a group being no longer pending. Returns whether another should follow soon.
fn review(parts: &Parts, catalog: &Catalog, group: GroupId, unbuilt: &Unbuilt) -> Result<bool> {
    let peek = |memory: &mut Memory| match memory.metadata.pending.get(&group) {
        Some(Some(_)) if !parts.usage.has_room(Class::Heavy) => Err(Error::WouldBlock),
        pending => Ok(pending.cloned()),
    };
    let attempt = || {
        // While the lock is held, no write can make the group pending anew.
        let (lock, view, Some(unlisted_from)) = GroupLock::acquire(parts, group, Reach::Sweep, false, peek)?
        else {
            return Ok(false);
        };
        let view = view.unless_damaged()?;
        let mut rows = unlisted_from
            .map(|from| global_rows(&view, &from, KEYS_PER_STEP + 1))
            .transpose()?
            .unwrap_or_default();
        let next = rows.get(KEYS_PER_STEP).is_some().then(|| rows.pop()).flatten();
        let matters =
            |index: &Index| index.is_global() && (group < unbuilt.from || !unbuilt.indexes.contains(index));
        let is_built = next.is_none() && !quorate_entity::awaits_upkeep(&view, catalog, matters)?;
        if !is_built {
            parts.indexer.want(parts, group, None);
        }
        let (is_done, version) =
            (is_built && crate::store::is_confirmed(parts, &view)?, version_of(&view)?.unwrap_or(0));
        let (mut memory, has_more) = (parts.memory(lock.partition), next.is_some());
        // The group's shard may have been forgotten meanwhile.
        let Some(pending) = memory.metadata.pending.get_mut(&group) else { return Ok(false) };
        *pending = next;
        let bytes = memory.list_rows(group, &rows, true);
        if is_done {
            let Memory { metadata, global, .. } = &mut *memory;
            metadata.pending.remove(&group);
            metadata.listed_version = metadata.listed_version.max(version);
            global.recent.insert((version, group));
            let dropped = (global.recent.len() > MAX_RECENT).then(|| global.recent.pop_first()).flatten();
            global.floor = dropped.map_or(0, |(version, _)| version).max(global.floor);
        }
        drop(memory);
        parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
        Ok(has_more)
    };
    match attempt() {
        Err(Error::WouldBlock | Error::GroupDamaged(_)) => Ok(false),
        result => result,
    }
}

/// What the listed keys of some shards do not say, at one moment for each partition.
pub struct Unlisted {
    /// The groups that they do not answer for.
    pub pending: Vec<GroupId>,
    /// All other groups have had their entities of the indexed kinds since this version, and have been confirmed with those.
    pub version: u64,
    /// Those of the others in which such entities may have changed after the time that was asked about, if that is known.
    pub changed: Option<Vec<GroupId>>,
}

impl Store {
    /// The catalog, and those of its indexes for a project's queries of one kind that this store has built.
    pub fn global_indexes(&self, project: &str, kind: &str) -> (Arc<Catalog>, Vec<Index>) {
        self.parts.indexer.global_indexes(project, kind)
    }

    /// That for the shards that are `wanted`, and for a query at this time. Ask before reading their keys.
    pub fn unlisted(&self, wanted: impl Iterator<Item = Shard>, time: Option<u64>) -> Unlisted {
        let (parts, wanted) = (&*self.parts, BTreeSet::from_iter(wanted));
        let mut unlisted = Unlisted { pending: Vec::new(), version: 0, changed: Some(Vec::new()) };
        let is_wanted = |group: &GroupId| wanted.contains(&group.shard(parts.format.shards));
        for partition in
            BTreeSet::from_iter(wanted.iter().map(|shard| shard.partition(parts.format.partitions)))
        {
            let memory = parts.memory(partition);
            unlisted.pending.extend(memory.metadata.pending.keys().copied().filter(is_wanted));
            unlisted.version = unlisted.version.max(memory.metadata.listed_version);
            let Some(time) = time else { continue };
            unlisted.changed.take_if(|_| time < memory.global.floor);
            let later = memory.global.recent.range((time.saturating_add(1), GroupId::default())..);
            unlisted
                .changed
                .iter_mut()
                .for_each(|all| all.extend(later.clone().map(|it| it.1).filter(is_wanted)));
        }
        unlisted
    }

    /// How many groups are pending.
    pub fn pending_groups(&self) -> usize {
        self.parts.memories().map(|memory| memory.metadata.pending.len()).sum()
    }

    /// The first `most` of a shard's [`GlobalKey`]s in a range. It may wait for the disk.
    pub fn global_keys(&self, shard: Shard, range: Range<Vec<u8>>, most: usize) -> Result<Vec<Vec<u8>>> {
        listed::first_keys(&self.parts, shard, range, most)
    }
}
