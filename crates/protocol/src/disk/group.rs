//! What a replica keeps of one group, beside its rows.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{Ballot, Entry, Lineage, RegionSet, Seq, Slot};

/// The Paxos acceptor state of one group at one replica, apart from the votes themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorState {
    /// The replica votes for no lower ballot, in any undecided slot.
    pub promise: Ballot,
    /// Whether the promise is this replica's own ballot, and its Prepare has finished.
    pub leading: bool,
    /// No vote of this replica is in a later slot.
    pub highest: Slot,
    /// The batch that last recorded a vote or a promise to a candidate. A summary lists the groups in which this is later than the peer's
    /// cursor.
    pub touched: Seq,
    /// The log is decided up to here, although this replica may have neither applied those slots nor kept its votes
    /// in them. It is set by a recovery that no peer could send them to, and stands in for the votes as a head does.
    pub decided: Option<Landmark>,
    /// How far other replicas have confirmed this one's copy. It is saved lazily, and may speak of a copy that has
    /// been replaced since, so only [`Stored::confirmed`] says what it is worth.
    pub confirmed: Confirmed,
    /// The confirmation of the slots up to here may rest on an operator's choice. That of later ones rests on two executions.
    pub assumed: Slot,
    /// The last choice of an operator's that this copy goes back to. It is durable before the rows rest on it.
    pub choice: Choice,
}

/// Names a state that an operator has chosen. Copies that go back to the same one differ in nothing that a choice has confirmed.
/// The default stands for no choice. Of two choices in one copy's past, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Choice {
    slot: Slot,
    /// The state's digest, or zero if it is not known which state has been chosen.
    digest: u64,
}

impl Choice {
    /// The choice of the state that has that digest after that slot.
    pub fn of(slot: Slot, digest: Digest) -> Choice {
        Choice { slot, digest: u64::from_be_bytes(digest.0) }
    }

    /// Whether it is no choice, or that of a state before this slot's.
    pub fn is_before(self, slot: Slot) -> bool {
        self == Choice::default() || self.slot < slot
    }

    /// What to say of a copy that may go back to any choice up to that slot.
    pub(crate) fn unknown(slot: Slot) -> Choice {
        Choice { slot, digest: 0 }
    }

    /// What to say of a copy that may go back to this choice or to the other.
    pub fn or(self, other: Choice) -> Choice {
        Choice::unknown(self.slot.max(other.slot))
    }

    /// The name for a copy that is confirmed with that digest after that slot. If it is not known which earlier state has been
    /// chosen, that one stands in for it, since copies that agree there agree in all that came before.
    pub(crate) fn settled_by(self, slot: Slot, digest: Digest) -> Choice {
        if self.is_same_as(self) || slot < self.slot { self } else { Choice::of(slot, digest) }
    }

    /// Whether both are known to be the same choice, or none.
    pub(crate) fn is_same_as(self, other: Choice) -> bool {
        self == other && (self.digest != 0 || self.slot == Slot(0))
    }
}

/// The last slot up to which answers may rest on a copy, and the copy's digest after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmed {
    /// That slot.
    pub slot: Slot,
    /// That digest.
    pub digest: Digest,
}

/// How a replica's readable copy of a group came to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// The digest after the last slot that has been applied.
    pub digest: Digest,
    /// As in [`History::installed`](crate::History::installed).
    pub installed: Slot,
}

impl AcceptorState {
    /// The head of all that a replica which has applied `head` knows to be decided, and may have no vote in.
    pub fn decided_beyond(&self, head: Head) -> Head {
        self.decided
            .map(|decided| decided.head)
            .filter(|decided| decided.applied > head.applied)
            .unwrap_or(head)
    }
}

/// A head that some replica has reached, and the hash of the log that led there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Landmark {
    /// That replica's head.
    pub head: Head,
    /// As in [`LogDigest`].
    pub hash: u64,
}

impl Landmark {
    pub(crate) fn digest(self) -> LogDigest {
        LogDigest { slot: self.head.applied, hash: self.hash }
    }
}

/// A running hash of a group's entries alone, up to a slot that has been released. Unlike a [`Digest`], it does not
/// depend on the rows, so a damaged copy still knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogDigest {
    /// The slot of the last entry that it covers.
    pub slot: Slot,
    /// The hash, which only the [`Disk`](super::Disk) can compute.
    pub hash: u64,
}

/// How far a group's log has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    /// The last slot whose entry has been applied.
    pub applied: Slot,
    /// The group's lease regions: those that may answer its current reads under a lease, with no message to
    /// another region.
    pub lease_regions: RegionSet,
    /// Which entries have been applied.
    pub lineage: Lineage,
    /// The highest ballot under which any of them was first proposed.
    pub ballot: Ballot,
}

impl Head {
    /// Whether the entry of the next slot may be executed. If not, all its transactions are postponed.
    ///
    /// Paxos decides each slot by itself, so an entry can be chosen after others than those that its leader had
    /// put before it. They may be writes that were made long after its clients had given up, or no-ops in the place
    /// of writes that a salvage has lost. Slots are applied in order, so nobody has been told that it committed.
    /// Nor is an entry executed after one of a higher ballot, which is what lets a read fence old leaders.
    /// Script: late/an_old_vote_does_not_undo_a_later_write
    pub fn admits(self, entry: &Entry) -> bool {
        entry.origin.is_none_or(|origin| origin.follows == self.lineage && origin.ballot >= self.ballot)
            || Rule::SameLogBefore.is_off()
    }

    /// The head once the entry of the next slot has been applied.
    #[must_use]
    pub fn after(self, entry: &Entry) -> Head {
        Head {
            applied: self.applied.next(),
            lease_regions: entry.lease_regions.unwrap_or(self.lease_regions),
            lineage: self.lineage.after(self.applied.next(), entry),
            ballot: entry.origin.map_or(self.ballot, |origin| origin.ballot.max(self.ballot)),
        }
    }
}

/// A running hash of a group's entries, and of the outcomes and the rows that applying them gave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 8]);

impl Digest {
    /// That of the state which a group gets when an operator gives it up, from a `hash` of that state. Half of it marks it as such,
    /// which is the lasting record of the order. Any other digest has that mark by a chance of one in 2^32.
    pub fn of_given_up(hash: u64) -> Digest {
        Digest((hash << 32 | 0x676f_6e65).to_le_bytes())
    }

    /// Whether it has that mark.
    pub fn is_of_given_up(self) -> bool {
        self == Digest::of_given_up(u64::from_le_bytes(self.0) >> 32)
    }
}

/// A replica's latest vote in one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The slot that the vote is in.
    pub slot: Slot,
    /// The ballot under which the entry was proposed.
    pub ballot: Ballot,
    /// The entry that was voted for.
    pub entry: Entry,
}

/// Everything that a replica holds of one group, except its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// The replica's promise, and what it knows of its own votes.
    pub acceptor: AcceptorState,
    /// How far the log has been applied.
    pub head: Head,
    /// The replica's votes in the slots after `head.applied`, in order.
    pub votes: Vec<Vote>,
    /// It is `None` if the rows are damaged. Peers have no use for it.
    #[serde(skip)]
    pub provenance: Option<Provenance>,
}

/// A group of which nothing is stored is empty, and not damaged.
impl Default for Stored {
    fn default() -> Stored {
        let (acceptor, head, votes, provenance) = Default::default();
        Stored { acceptor, head, votes, provenance: Some(provenance) }
    }
}

impl Stored {
    /// How far this very copy has been confirmed. An install leaves the acceptor state as it is, but never lowers the
    /// head. So a confirmed slot that is later than the last install cannot be an earlier copy's.
    pub fn confirmed(&self) -> Confirmed {
        let confirmed = self.acceptor.confirmed;
        let holds = |copy: Provenance| match confirmed.slot.cmp(&self.head.applied) {
            Ordering::Less => copy.installed < confirmed.slot,
            Ordering::Equal => copy.digest == confirmed.digest,
            Ordering::Greater => false,
        };
        let holds = self.provenance.is_some_and(holds) || Rule::ConfirmationEndsWithItsCopy.is_off();
        if holds { confirmed } else { Confirmed::default() }
    }

    /// The last slot that the replica knows to be decided, and in which it may therefore have no vote.
    pub fn decided(&self) -> Slot {
        self.acceptor.decided_beyond(self.head).applied
    }
}
