//! What has changed in one partition's groups between two checkpoints.

use std::time::Duration;

use quorate_entity::global::Realm;
use quorate_protocol::{AcceptorState, GroupId, Shard, prefetch};
use rustc_hash::FxHashMap;

use super::changed_rows::ChangedRows;
use crate::engine::layout::State;
use crate::group::record::GroupRecord;
use crate::group::view::Captured;

/// One group's changes. What is `None` has not changed.
#[derive(Default)]
pub struct GroupChanges {
    pub acceptor_state: Option<AcceptorState>,
    /// The state of the group's record, or of its mark if it is damaged.
    pub state: Option<State>,
    /// It is always there if a row of the live generation has changed.
    pub record: Option<GroupRecord>,
    /// Whose the group is, in case no row that has changed still shows that.
    pub realm: Option<Realm>,
    /// Whose project it is by its entries, in case it has never had an entity.
    pub project: Option<Realm>,
    /// For each of the group's two generations.
    pub rows: [ChangedRows; 2],
    /// How many entries have made them.
    pub slots: u64,
    /// How long making these changes took.
    pub work: Duration,
    /// Whether clients are using the group, so that its rows are worth caching.
    pub is_in_use: bool,
}

/// One shard's changes.
#[derive(Default)]
pub struct ShardChanges {
    /// The shard has been forgotten, so older change sets and the tables have nothing of it that counts.
    pub is_cleared: bool,
    /// They are boxed, because these tables grow anew after each cut.
    pub groups: FxHashMap<GroupId, Box<GroupChanges>>,
    pub listed: crate::listed::ListedChanges,
}

impl ShardChanges {
    /// Its groups, in the order of their ids.
    pub fn sorted(&self) -> Vec<(GroupId, &GroupChanges)> {
        let mut groups = Vec::from_iter(self.groups.iter().map(|(group, changes)| (*group, &**changes)));
        groups.sort_unstable_by_key(|(group, _)| u128::from_be_bytes(group.0));
        groups
    }
}

/// Goes through a list of groups, and [prefetches](prefetch) the changes of those that are to come. They were made seconds ago, and
/// lie behind a chain of pointers, so each step follows the pointers that the step before has asked for. Of the `parts`, it
/// prefetches the contents too.
pub fn in_turn<'a>(
    groups: &'a [(GroupId, &'a GroupChanges)],
    parts: &'a [Part],
) -> impl Iterator<Item = (GroupId, &'a GroupChanges)> {
    groups.iter().enumerate().map(move |(place, &group)| {
        let ahead = |steps: usize| groups.get(place + steps).map(|&(_, changes)| changes).into_iter();
        ahead(4).for_each(prefetch);
        if parts.contains(&Part::Rows) {
            ahead(3).flat_map(|it| &it.rows).for_each(ChangedRows::prefetch);
            ahead(2).flat_map(|it| &it.rows).for_each(ChangedRows::prefetch_list);
            ahead(1).flat_map(|it| &it.rows).for_each(ChangedRows::prefetch_rows);
        }
        if parts.contains(&Part::Record) {
            ahead(2).flat_map(|it| &it.record).for_each(GroupRecord::prefetch);
        }
        group
    })
}

/// A part of a group's changes that lies elsewhere in memory.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Record,
    Rows,
}

/// One partition's changes.
#[derive(Default)]
pub struct ChangeSet {
    pub shards: FxHashMap<Shard, ShardChanges>,
    /// The stopped groups of forgotten shards, as they were. The checkpoint keeps them aside before it deletes them.
    pub to_keep_aside: Vec<Captured>,
}

impl ChangeSet {
    /// A group's changes, if it has any, and whether its shard was cleared before them.
    pub fn find(&self, shard: Shard, group: GroupId) -> (Option<&GroupChanges>, bool) {
        self.shards
            .get(&shard)
            .map_or((None, false), |shard| (shard.groups.get(&group).map(Box::as_ref), shard.is_cleared))
    }

    /// A group's changes, to add to them.
    pub fn touch(&mut self, shard: Shard, group: GroupId) -> &mut GroupChanges {
        self.shards.entry(shard).or_default().groups.entry(group).or_default()
    }
}
