//! A change to one group, in the form in which memory keeps it. Every part has a checksum, so it can wait for its turn.

use std::hash::{Hash, Hasher};

use bytes::Bytes;
use quorate_entity::Changes;

use super::record::GroupRecord;
use super::seal;
use super::undo::RecentSteps;
use crate::engine::layout;
use crate::memory::changed_rows::RowEdits;
use crate::{Result, View};

/// A change to one group, which becomes visible all at once.
#[derive(Default, Hash)]
pub struct GroupWrite {
    /// The new record. Only a write that stages rows leaves the record as it is.
    pub record: Option<GroupRecord>,
    /// For each of the group's two generations.
    pub rows: [RowEdits; 2],
    /// The rows that differ afterwards. If this is `None` and there is a new record, any row may.
    pub changes: Option<ChangedKeys>,
    /// The write brings what is beneath a mark of damage forward, and leaves the mark as it is.
    pub is_beneath_mark: bool,
}

impl GroupWrite {
    /// The write that makes these changes to the rows of a group that has this record. Both are to be made [twice](seal::twice).
    pub(super) fn revising(record: &GroupRecord, changes: &Changes) -> GroupWrite {
        let (revised, mut overflow) =
            record.revise(changes.iter().map(|(key, row)| (&key[..], row.as_deref())));
        overflow.sort_unstable_by_key(|&(key, _)| key);
        let mut write = GroupWrite {
            record: Some(revised),
            changes: Some(ChangedKeys::of(changes)),
            ..GroupWrite::default()
        };
        write.rows[record.state.generation.index()].extend(&overflow);
        write
    }

    /// The same write, after which the record has these steps.
    pub(super) fn with_steps(mut self, steps: RecentSteps) -> GroupWrite {
        self.set_steps(steps);
        self
    }

    /// The same in place.
    pub(super) fn set_steps(&mut self, steps: RecentSteps) {
        self.record.as_mut().expect("only a write with a record changes its steps").steps = steps;
    }

    /// The write that leaves the rows of this record as they are, with the checksum that they have.
    pub fn unchanged(record: &GroupRecord) -> GroupWrite {
        GroupWrite {
            record: Some(record.clone()),
            changes: Some(ChangedKeys::of(&Changes::new())),
            ..GroupWrite::default()
        }
    }

    /// The write for the changes that `change` makes of a view, if it has any to make. It is asked more than once.
    pub fn derived(
        view: &View,
        mut change: impl FnMut() -> Result<Option<Changes>>,
    ) -> Result<Option<GroupWrite>> {
        seal::twice(|| Ok(change()?.map(|changes| GroupWrite::revising(view.record(), &changes))))
    }

    /// The record after a write that [revises](GroupWrite::revising) one.
    pub(super) fn revised(&self) -> &GroupRecord {
        self.record.as_ref().expect("the write changes the record")
    }

    /// What such a write does to the overflow rows.
    pub(super) fn edits(&self) -> &RowEdits {
        &self.rows[self.revised().state.generation.index()]
    }

    /// The keys of the rows that such a write changes.
    pub(super) fn keys(&self) -> &ChangedKeys {
        self.changes.as_ref().expect("the write names its changes")
    }

    /// The value that such a write gives to one of the rows that it changes.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.revised().get(key) {
            None => self.edits().get(key)?.map_or(Ok(None), |row| row.open()),
            row => Ok(row),
        }
    }

    /// Adds the changes that such a write was made from. What is made of them may be used only if it [is sound](GroupWrite::is_sound) afterwards.
    pub(super) fn unpack(&self, changes: &mut Changes) -> Result<()> {
        for (key, _) in self.keys().iter() {
            changes.insert(key.to_vec(), self.get(key)?);
        }
        Ok(())
    }

    /// Checks all of it.
    pub(super) fn is_sound(&self) -> bool {
        self.record.iter().all(GroupRecord::is_sound)
            && self.rows.iter().all(RowEdits::is_sound)
            && self.changes.iter().all(ChangedKeys::is_sound)
    }
}

/// The keys of the rows that a write changes, in order.
pub struct ChangedKeys {
    /// Before each key are four bytes: twice its length, and one more if its row is put.
    packed: Vec<u8>,
    checksum: u64,
}

impl ChangedKeys {
    fn of(changes: &Changes) -> ChangedKeys {
        let mut packed = Vec::with_capacity(changes.keys().map(|key| 4 + key.len()).sum());
        for (key, row) in changes {
            packed.extend_from_slice(&(2 * key.len() as u32 + u32::from(row.is_some())).to_le_bytes());
            packed.extend_from_slice(key);
        }
        ChangedKeys { checksum: layout::chain(0, &packed), packed }
    }

    /// Each key, and whether its row is put. They are unchecked.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let mut rest = &self.packed[..];
        std::iter::from_fn(move || {
            let (header, after) = rest.split_first_chunk()?;
            let header = u32::from_le_bytes(*header) as usize;
            let (key, after) = after.split_at_checked(header / 2)?;
            rest = after;
            Some((key, header % 2 == 1))
        })
    }

    /// Whether they are still what they were.
    pub fn is_sound(&self) -> bool {
        self.checksum == layout::chain(0, &self.packed)
    }

    /// Whether no row changes.
    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.packed.len()
    }
}

impl Hash for ChangedKeys {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.checksum);
    }
}
