//! The list of *unfinished* groups, which have an intent or a record of a transaction over several groups, or messages to send.
//!
//! Somebody must finish those, also after a restart or a move. So every change of a group's record keeps the list, and checkpoints
//! save it. A group whose head is not at hand is listed in any case, until somebody has looked.

use quorate_entity::{HEAD_ROW, Rows, is_unfinished};
use quorate_protocol::{GroupId, Partition};

use crate::group::lock::GroupLock;
use crate::group::record::GroupRecord;
use crate::group::write::ChangedKeys;
use crate::memory::Memory;
use crate::memory::changed_rows::RowEdits;
use crate::{Reach, Result, Store, View};

impl Memory {
    /// Takes note of a group's new record. With no `changes`, any row may have changed.
    pub(crate) fn note_unfinished(
        &mut self,
        group: GroupId,
        record: &GroupRecord,
        changes: Option<(&ChangedKeys, &RowEdits)>,
    ) {
        let overflowed = || changes?.1.get(HEAD_ROW).ok()??.open().ok()?;
        let may_be = match changes {
            Some((keys, _)) if keys.iter().all(|(key, _)| key != HEAD_ROW) => return,
            // What is beneath the mark may come back.
            _ if record.state.is_damaged => return,
            _ => record
                .get(HEAD_ROW)
                .or_else(overflowed)
                .map_or(record.may_overflow(HEAD_ROW), |head| is_unfinished(&head)),
        };
        match may_be {
            true => self.metadata.unfinished.insert(group),
            false => self.metadata.unfinished.remove(&group),
        };
    }
}

impl Store {
    /// The groups of a partition that may be unfinished.
    pub fn unfinished_groups(&self, partition: Partition) -> Vec<GroupId> {
        self.parts.memory(partition).metadata.unfinished.iter().copied().collect()
    }

    /// A view of a group if it is unfinished. Otherwise the group is taken off the list. It may wait for the disk.
    pub fn view_if_unfinished(&self, group: GroupId) -> Result<Option<View>> {
        // While the lock is held, no write can list the group anew.
        let (lock, view, ()) = GroupLock::acquire(&self.parts, group, Reach::Sweep, true, |_| Ok(()))?;
        let view = view.unless_damaged()?;
        if view.get(HEAD_ROW)?.is_some_and(|head| is_unfinished(&head)) {
            return Ok(Some(view));
        }
        self.parts.memory(lock.partition).metadata.unfinished.remove(&group);
        Ok(None)
    }
}
