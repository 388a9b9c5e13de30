//! What the protocol keeps on disk, and what it needs of a disk.
//!
//! There are two ways in. [`Batch`]es are written in order and synced. [`Disk::advance`] and
//! [`Disk::install`] are visible when they return, and need no sync of their own. All of them are
//! atomic, and a crash may lose only a suffix of them, in the order in which they became visible.

mod batch;
mod census;
mod execution;
mod group;
mod replica;

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, GroupId, History, Slot};
pub use batch::*;
pub use census::Census;
pub use execution::*;
pub use group::*;
pub use replica::*;

/// A part of a group's state. All pages of one transfer show the same moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    /// The head of the state that is being transferred.
    pub head: Head,
    /// The `next` of the page before it; `None` on the first.
    pub from: Option<Bytes>,
    /// What to ask for next; `None` on the last. No two transfers share one.
    pub next: Option<Bytes>,
    /// Some of the group's rows, in an encoding that only the [`Disk`] understands.
    pub rows: Bytes,
}

/// The blocking side of storage, for [`Job`](crate::Job)s. Calls may run side by side, but never
/// two of `advance`, `forecast` and `install` for one group.
///
/// Rows that cannot be read are not an error of any of these calls. The disk marks their group as *damaged*
/// until the last page of another state is installed. A damaged group keeps its acceptor state, its votes and
/// its log, and its head goes on moving, but it has no digests and cannot be exported.
pub trait Disk {
    /// A failure of the disk. The protocol never sees one: the caller of [`Job::run`](crate::Job::run) deals
    /// with it.
    type Error;

    /// Reads one group, as of one moment. Returns the default if nothing is stored.
    fn load(&self, group: GroupId) -> Result<Stored, Self::Error>;

    /// Says that these groups are about to be loaded, so that a disk can read them together.
    fn prefetch(&self, _groups: &mut dyn Iterator<Item = GroupId>) {}

    /// The same for groups that are only catching up, here or at a peer. Returns those that were not in memory.
    fn read_ahead(&self, _groups: &mut dyn Iterator<Item = GroupId>) -> Vec<GroupId> {
        Vec::new()
    }

    /// Says that catching up is done with these groups. Millions of them must not push out what clients use.
    fn let_go(&self, _groups: &mut dyn Iterator<Item = GroupId>) {}

    /// Visits, in order, every group from `first` to `last` that has an acceptor state or a head.
    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;

    /// Applies as many of the entries as the effort allows, and logs them.
    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced, Self::Error>;

    /// Does a quick [`Disk::advance`] for each of several different groups, perhaps in one write. Groups that
    /// are not in use are only catching up, and are not worth caching.
    fn advance_in_bulk(&self, advances: &[Advance], _in_use: bool) -> Result<Vec<Advanced>, Self::Error> {
        advances.iter().map(|advance| self.advance(advance, Effort::Quick)).collect()
    }

    /// Executes as many of the first entries as a quick apply would, and changes nothing. That is none if the group is damaged,
    /// or if the earlier forecasts do not continue its state.
    fn forecast(&self, _: &Outlook) -> Result<Vec<Forecast>, Self::Error> {
        Ok(Vec::new())
    }

    /// The group's digest after that slot, unless the slot has not been applied or has been trimmed.
    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>, Self::Error>;

    /// The group's recent digests, as of one moment.
    fn history(&self, group: GroupId) -> Result<History, Self::Error>;

    /// Executes the group's unconfirmed slots again, from the state before them, and changes nothing. A state that is
    /// exported carries all that this needs, whatever has been trimmed. It is `None` if the group is damaged, or if a
    /// slot has a spoiled transaction that this replica has not executed itself (known issue 670).
    fn recheck(&self, _group: GroupId) -> Result<Option<Recheck>, Self::Error> {
        Ok(None)
    }

    /// Saves the group's entities durably where an operator can read them, and nothing deletes them.
    fn keep_aside(&self, group: GroupId) -> Result<(), Self::Error>;

    /// An applied entry, unless it has been trimmed. The log may be trimmed at any time, except for that of a
    /// group which is known to be damaged.
    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>, Self::Error>;

    /// Visits the applied entries of these slots in order, until one has been trimmed. It gives what
    /// [`Disk::entry`] gives, but a disk may find each slot more cheaply than that. These entries are for peers, so it also stops at
    /// one whose bytes may have changed here.
    fn entries(
        &self,
        group: GroupId,
        slots: RangeInclusive<Slot>,
        visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<(), Self::Error> {
        for slot in (slots.start().0..=slots.end().0).map(Slot) {
            if self.entry(group, slot)?.is_none_or(|entry| visit(entry).is_break()) {
                break;
            }
        }
        Ok(())
    }

    /// Visits in order the entries after that slot which the state carries for a [`Recheck`], whatever has been trimmed. It
    /// returns false if it has come to one that it cannot read, or whose bytes may have changed here. Otherwise there are none only
    /// if the state has been confirmed beyond that slot, or ends there.
    fn unconfirmed_entries(
        &self,
        _group: GroupId,
        _after: Slot,
        _visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<bool, Self::Error> {
        Ok(true)
    }

    /// The hash of the group's log up to `slot`, with the entries `later` added to it. It is `None` if that slot has
    /// not been applied, or if the one after it has been trimmed. A disk whose rows are never damaged needs none.
    fn log_digest(&self, _group: GroupId, _slot: Slot, _later: &[Entry]) -> Result<Option<u64>, Self::Error> {
        Ok(None)
    }

    /// Returns a page of the group's state, of about a megabyte at most: the first page of a new transfer, or
    /// the one that `from` names. It is `None` if that transfer has expired or `from` is garbage.
    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>, Self::Error>;

    /// Whether the group's state is so large that a replica with an older copy should fetch only what differs.
    fn is_large(&self, _group: GroupId) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// Describes this disk's rows from where the page `from` of a peer's transfer begins, in a small part of their size.
    fn outline(&self, _group: GroupId, _from: Option<&Bytes>) -> Result<Bytes, Self::Error> {
        Ok(Bytes::new())
    }

    /// [`Disk::export`], but it returns a *patch*: a page without the rows that a peer's outline has. It cannot be installed.
    fn export_patch(
        &self,
        _group: GroupId,
        _from: Option<&Bytes>,
        _outline: &[u8],
    ) -> Result<Option<Page>, Self::Error> {
        Ok(None)
    }

    /// Makes the page that a patch for that outline stands for. It is `None` if the patch is garbage, or if this disk
    /// no longer has the rows that were left out.
    fn complete(&self, _group: GroupId, _outline: &[u8], _patch: &Page) -> Result<Option<Page>, Self::Error> {
        Ok(None)
    }

    /// Stages a page. A first page discards what was staged before, and a last page replaces the group's rows
    /// and head, atomically for anybody who reads them. The acceptor state and the votes stay as they are.
    fn install(&self, group: GroupId, page: &Page) -> Result<(), Self::Error>;

    /// [`Disk::install`] for several different groups. It may take one write for all.
    fn install_in_bulk(&self, pages: &[(GroupId, &Page)]) -> Result<(), Self::Error> {
        pages.iter().try_for_each(|&(group, page)| self.install(group, page))
    }
}
