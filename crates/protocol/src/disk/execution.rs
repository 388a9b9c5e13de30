//! Requests to execute entries, and their results.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;

use crate::rules::Rule;
use crate::{Confirmed, Digest, Entry, GroupId, Head, Slot};

/// A request to apply some released entries to a group's rows.
#[derive(Clone, Debug)]
pub struct Advance {
    /// The group whose log the entries are from.
    pub group: GroupId,
    /// The entries of the slots that follow the group's stored head, in order.
    pub entries: Vec<Entry>,
    /// The group's head once all the entries have been applied.
    pub head: Head,
    /// This copy is confirmed up to here. The disk keeps what a [`Recheck`] needs of all later slots.
    pub confirmed: Slot,
    /// What the first few of the entries were forecast to do. The disk need not execute those again, unless the rows have
    /// changed since.
    pub forecasts: Vec<Forecast>,
    /// The state after the entries, if the peer that has sent them knows that to be confirmed.
    pub attested: Option<Confirmed>,
}

impl Advance {
    /// How far the copy is confirmed once it has that digest after that slot. A replica that catches up then need not keep
    /// what would undo the slots, only to delete it a moment later.
    /// Script: confirm/catching_up_keeps_what_undoes_a_wrong_execution
    pub fn confirmed_with(&self, slot: Slot, digest: Digest) -> Slot {
        let holds =
            |it: &Confirmed| it.slot == slot && (it.digest == digest || Rule::AttestedDigestMatches.is_off());
        self.attested.filter(holds).map_or(self.confirmed, |it| it.slot)
    }
}

/// A request to execute some entries that may yet be chosen, and to change nothing.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// The group for whose log the entries have been proposed.
    pub group: GroupId,
    /// The last slot that the group has applied.
    pub after: Slot,
    /// The forecasts of the slots that follow that one, in order.
    pub earlier: Vec<Forecast>,
    /// The entries of the slots that follow those, in order.
    pub entries: Vec<Entry>,
}

/// What an entry will do to a copy, if it is chosen after the very entries that were executed before it.
#[derive(Clone, Debug)]
pub struct Forecast {
    /// The entry's slot.
    pub slot: Slot,
    /// The digest that the copy will have after that slot.
    pub digest: Digest,
    /// As in [`History::installed`](crate::History::installed), for the copy on which the entry was executed.
    pub installed: Slot,
    /// The rows and the outcomes, which only the [`Disk`](super::Disk) can interpret.
    pub result: Arc<dyn Any + Send + Sync>,
}

/// What came of executing again all the slots of a copy that were not confirmed when it was last written, here or
/// at the replica that it was taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recheck {
    /// The last slot that the copy had applied.
    pub slot: Slot,
    /// The copy's digest after that slot.
    pub digest: Digest,
    /// As in [`History::installed`](crate::History::installed).
    pub installed: Slot,
    /// The slots up to this one were left out, because they had been confirmed.
    pub skipped: Slot,
    /// Whether this execution has given the copy's digests.
    pub agrees: bool,
}

/// How long one apply may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// The apply may take milliseconds, because other groups wait for its thread. It may apply no entry at
    /// all.
    Quick,
    /// The apply may take as long as its first entry needs. It runs on a thread that ordinary writes never
    /// wait for.
    Long,
}

/// What came of an [`Advance`]: the first few of its entries have been applied, or all, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advanced {
    /// The group's head now.
    pub head: Head,
    /// The group's digest after the slot `head.applied`.
    pub digest: Digest,
    /// The group's digest before each of the entries that have been applied.
    pub digests_before: Vec<Digest>,
    /// The outcome of each transaction of the applied entries, in order. It is `None` for a transaction that
    /// was postponed, because its entry had done enough work or was not [admitted](Head::admits). That one has had
    /// no effect, and is decided if it comes up in the log again.
    pub outcomes: Vec<Option<Bytes>>,
    /// The group's rows are damaged, so the entries were logged and the head has moved, but nothing was
    /// executed. The digests and the outcomes mean nothing.
    pub is_damaged: bool,
    /// What the disk has done so that the slots can be undone.
    pub undo: Undo,
}

/// For which copies of its peers' states a disk has room. A repair is never held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RoomForCopies {
    /// For all.
    #[default]
    Any,
    /// For those of its own shards, but not for those of a shard that it is to take over.
    Own,
    /// For none.
    None,
}

/// What a disk has done so that the slots of an [`Advance`] can be undone until they are confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undo {
    /// It has kept about so many bytes. It need not count those of small steps.
    Kept(u64),
    /// It has applied nothing, for want of room. The first entry would lead to this digest, and needs no room if that is
    /// [attested](Advance::attested). Only a long apply ends so.
    NoRoom(Digest),
}
