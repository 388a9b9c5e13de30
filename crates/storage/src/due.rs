//! The [due lists](quorate_entity::due), which say when each group is to be looked at. They take no memory for a group.
//!
//! An entry is a [listed key](crate::listed): a byte for its list, its second and its group. A write enters its group for each row that
//! will become due. An entry goes only in a [review](Store::review), which holds the group's lock while it enters the group's next time.

use std::ops::ControlFlow;
use std::time::Duration;

use quorate_entity::due::{Finding, List, entry_for, entry_for_erasure, is_for_expiry};
use quorate_entity::{DELETIONS_ROW, HEAD_ROW, shows_erasure};
use quorate_protocol::{GroupId, Shard};

use crate::engine::layout;
use crate::group::lock::GroupLock;
use crate::group::record::GroupRecord;
use crate::group::write::ChangedKeys;
use crate::memory::Memory;
use crate::memory::changed_rows::RowEdits;
use crate::memory::usage::Class;
use crate::{Error, Reach, Result, Store, View, listed};

/// This key says that the shard's groups which an earlier release has written are in [`List::Deletions`].
const HAS_OLD_GROUPS: u8 = 2;

/// An entry of a due list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    /// The list.
    pub list: List,
    /// When the group is to be looked at.
    pub second: u64,
    /// The group.
    pub group: GroupId,
}

impl Due {
    fn key(self) -> Vec<u8> {
        [&[self.list as u8][..], &self.second.to_be_bytes(), &self.group.0].concat()
    }
}

impl Memory {
    /// Makes an entry. Returns by how many bytes the changes have grown.
    pub(crate) fn enter(&mut self, due: Due) -> u64 {
        let shard = self.shard_of(due.group);
        self.due_from.entry((shard, due.list)).and_modify(|from| *from = due.second.min(*from));
        self.list(shard, due.key(), true)
    }

    /// Has a group looked at whose indexes are not all built. The indexer may drop its request, and then nothing would expire there.
    pub(crate) fn note_unbuilt_index(&mut self, group: GroupId) {
        if self.catalog.has_expiry() {
            self.enter(Due { list: List::Expiry, second: 0, group });
        }
    }

    /// Makes the entries for a write that leads to this record. With no `changes`, any row may have changed.
    pub(crate) fn note_due(
        &mut self,
        group: GroupId,
        record: &GroupRecord,
        changes: Option<(&ChangedKeys, &RowEdits)>,
    ) -> u64 {
        let row = |key: &[u8]| record.get(key).or_else(|| changes?.1.get(key).ok()??.open().ok()?);
        let head = || row(HEAD_ROW);
        let mut last = None;
        let has_expiry = changes.is_none() && self.catalog.has_expiry();
        let enter = |(list, second)| match last.replace((list, second)) == Some((list, second)) {
            true => 0,
            false => self.enter(Due { list, second, group }),
        };
        let Some((keys, _)) = changes else {
            // A peer's copy may lack the index of a policy, or have older deletions than its head shows.
            let may_have = |list| {
                !record.overflow().is_empty()
                    || record
                        .rows()
                        .any(|(key, _)| entry_for(group, key, head).is_some_and(|it| it.0 == list))
            };
            let lists = [(List::Expiry, has_expiry), (List::Deletions, false)].into_iter();
            return lists
                .filter(|&(list, must)| must || may_have(list))
                .map(|(list, _)| (list, 0))
                .map(enter)
                .sum();
        };
        let is_erasure =
            |&(key, _): &(&[u8], bool)| key == DELETIONS_ROW && shows_erasure((key, row(key).as_deref()));
        let erasure =
            keys.iter().find(is_erasure).map(|_| (List::Deletions, entry_for_erasure(group, head())));
        keys.iter()
            .filter(|&(_, is_put)| is_put)
            .filter_map(|(key, _)| entry_for(group, key, head))
            .chain(erasure)
            .map(enter)
            .sum()
    }
}

impl Store {
    /// Whether a shard's list may have entries up to this second. It never waits for the disk.
    pub fn may_have_due(&self, shard: Shard, list: List, second: u64) -> bool {
        let memory = self.parts.memory(shard.partition(self.parts.format.partitions));
        memory.due_from.get(&(shard, list)).is_none_or(|&from| from <= second)
    }

    /// The first `most` entries of a shard's list up to this second. Only one thread may call it at a time. It may wait for the disk.
    pub fn due(&self, shard: Shard, list: List, second: u64, most: usize) -> Result<Vec<Due>> {
        let memory = || self.parts.memory(shard.partition(self.parts.format.partitions));
        // From here on, each new entry lowers the bound again. Beginning at the old one passes over the entries that have been deleted.
        let from = memory().due_from.insert((shard, list), u64::MAX).unwrap_or(0);
        let range = Due { list, second: from, group: GroupId::default() }.key()..vec![list as u8 + 1];
        let decode = |key: &Vec<u8>| {
            Ok(Due {
                list,
                second: u64::from_be_bytes(layout::field(key, 1)?),
                group: GroupId(layout::field(key, 9)?),
            })
        };
        let found: Result<Vec<Due>> = listed::first_keys(&self.parts, shard, range, most)
            .and_then(|keys| keys.iter().map(decode).collect());
        let first = found.as_ref().map_or(from, |found| found.first().map_or(u64::MAX, |it| it.second));
        memory().due_from.entry((shard, list)).and_modify(|from| *from = first.min(*from));
        Ok(Vec::from_iter(found?.into_iter().take_while(|it| it.second <= second)))
    }

    /// Replaces an entry by what a `look` at its group finds, and returns whether that is work. A group that has work, cannot be read
    /// or lacks an index for expiry is entered again for the second `retry`. It may wait for the disk.
    pub fn review(&self, due: Due, retry: u64, look: impl FnOnce(&View) -> Result<Finding>) -> Result<bool> {
        let (parts, Due { list, group, .. }) = (&*self.parts, due);
        parts.usage.wait_for_room(Class::Heavy, &parts.engine)?;
        let (catalog, mut lock) = (self.catalog(), None);
        let finding =
            GroupLock::acquire(parts, group, Reach::Sweep, true, |_| Ok(())).and_then(|(held, view, ())| {
                lock = Some(held);
                let view = view.unless_damaged()?;
                if list == List::Expiry
                    && catalog.has_expiry()
                    && quorate_entity::awaits_upkeep(&view, &catalog, is_for_expiry)?
                {
                    parts.indexer.want(parts, group, None);
                    return Ok(Finding::Later(retry));
                }
                look(&view)
            });
        let (next, has_work) = match finding {
            Ok(Finding::Nothing) => (None, false),
            Ok(Finding::Later(second)) => (Some(second), false),
            Ok(Finding::Work) => (Some(retry), true),
            Err(Error::GroupDamaged(_)) => (Some(retry), false),
            Err(error) => return Err(error),
        };
        let mut memory = parts.memory_of(group);
        let shard = memory.shard_of(group);
        let bytes = memory.list(shard, due.key(), false)
            + next.map_or(0, |second| memory.enter(Due { second, ..due }));
        drop(memory);
        parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
        Ok(has_work)
    }

    /// Enters a group whose work is known to go on. It never waits for the disk.
    pub fn enter_due(&self, due: Due) {
        let bytes = self.parts.memory_of(due.group).enter(due);
        self.parts.usage.add(Class::Heavy, bytes as i64, Duration::ZERO);
    }

    /// Enters all of a shard's groups in [`List::Deletions`], unless that has been done. Earlier releases have kept no list, so call
    /// it only once none of them can open the store. It may wait for the disk.
    pub fn list_old_groups(&self, shard: Shard) -> Result<()> {
        let parts = &*self.parts;
        if !listed::first_keys(parts, shard, vec![HAS_OLD_GROUPS]..vec![HAS_OLD_GROUPS + 1], 1)?.is_empty() {
            return Ok(());
        }
        let ((first, last), mut groups) = (shard.bounds(parts.format.shards), Vec::new());
        crate::group::scan::scan(parts, first, last, &mut |group, _, _| {
            groups.push(group);
            ControlFlow::Continue(())
        })?;
        for group in groups {
            parts.usage.wait_for_room(Class::Heavy, &parts.engine)?;
            self.enter_due(Due { list: List::Deletions, second: 0, group });
        }
        parts.memory_of(first).list(shard, vec![HAS_OLD_GROUPS], true);
        Ok(())
    }
}
