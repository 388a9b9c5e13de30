//! Transactions over several groups. docs/protocol.md has the argument for them.
//!
//! | File | What it does |
//! |---|---|
//! | `read.rs` | Shows a transaction only reads that were all true at one instant |
//! | `plan.rs` | Makes the busiest group the primary, and says which others are locked |
//! | `commit.rs` | Locks those, checks the rest of what it has read, and has the primary decide |
//! | `patience.rs` | Aborts either of those if rivals hold it up for too long |
//! | `settle.rs` | Passes the primary's decision on to the other participants. Anybody may do that at any time |
//!
//! These functions are state machines that the compiler writes. They need no runtime, and reach the world only through the
//! traits below, so the simulator runs the very code that nodes do.

#![allow(async_fn_in_trait, reason = "no future leaves its thread")]

mod commit;
mod patience;
mod plan;
mod read;
mod settle;

pub use commit::{Committer, Failure};
pub(crate) use commit::{Error, commit};
pub use plan::Plan;
use quorate_entity::{Basis, Heed, Holder, Invalid, Outcome};
use quorate_protocol::{Footprint, GroupId, NodeId, Slot, Txn};
pub use read::read;
pub use settle::{finish, settle, settle_listed};

/// The most groups that one transaction may read and write.
pub const MAX_GROUPS: usize = 500;

/// Fails if a transaction may not use so many groups.
pub fn check_width(groups: usize) -> Result<(), Invalid> {
    if groups <= MAX_GROUPS {
        return Ok(());
    }
    Err(Invalid::Argument(format!(
        "the transaction would use {groups} entity groups, and the most is {MAX_GROUPS}. Nothing was written. Split it up."
    )))
}

/// The groups' logs.
pub trait Logs {
    /// Why something has got no answer.
    type Error;

    /// Has a group's log take a transaction, and returns its confirmed outcome. After an error it may still take it.
    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Self::Error>;
}

/// The groups' current states.
pub trait States {
    /// Why something has got no answer.
    type Error;

    /// Checks a claim by a current read.
    async fn check(&self, claim: &Claim, heed: Heed) -> Result<Checked, Self::Error>;

    /// Ends when a call that rivals still hold up must give up, so that there is time to make that final.
    async fn end_of_patience(&self);
}

/// Says that something which a transaction has read has not changed since, not even for a while.
#[derive(Clone, Debug)]
pub enum Claim {
    /// These things in this group.
    Group(GroupId, Footprint, Basis),
    /// This version of this group, which a query of `__entity_group__` has shown.
    Version(GroupId, u64),
    /// The results of a query without an ancestor.
    Query(Watch),
}

impl Claim {
    /// Takes note that it still held after this slot. Returns its group, if that is news.
    fn renew(&mut self, slot: Slot) -> Option<GroupId> {
        let Claim::Group(group, _, basis) = self else { return None };
        if matches!(*basis, Basis::Slot(since) if since >= slot) {
            return None;
        }
        *basis = Basis::Slot(slot);
        Some(*group)
    }
}

/// What nodes keep in order to notice every change that bears on a query without an ancestor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watch {
    /// Each node that has answered for some shards, with the number under which it keeps that.
    pub parts: Vec<(NodeId, u64)>,
    /// The query's [scope](quorate_entity::global::GlobalQuery::scope).
    pub scope: u64,
    /// No node can tell this from its own part.
    pub cutoff: quorate_entity::global::Cutoff,
}

/// What has come of a [`Claim`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Checked {
    /// It holds.
    Holds {
        /// For a group, the last slot of the state that was checked.
        slot: Slot,
        /// No lower than the version of anything that has been read.
        version: u64,
    },
    /// It does not.
    Changed,
    /// That transaction's intent in this group may change it.
    Blocked(GroupId, Holder),
    /// Nobody can tell any more. No node sends this, since the asker makes it of an error.
    Unknown(Doubt),
}

/// Why the one node that could check a part of a query without an ancestor cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Doubt {
    /// It has not kept enough.
    Forgotten,
    /// It cannot answer for those shards now.
    Unserved,
}

impl std::fmt::Display for Doubt {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let why = match self {
            Doubt::Forgotten => {
                "has restarted, or has had too many writes or open transactions to keep track of"
            }
            Doubt::Unserved => "is out of reach or behind, or one of its shards has moved",
        };
        write!(
            f,
            "its query without an ancestor can no longer be checked, because a node that answered it {why}"
        )
    }
}

impl Checked {
    /// The claim of a query without an ancestor holds, and its answer rests on no higher version than this.
    pub fn query_holds(version: u64) -> Checked {
        Checked::Holds { slot: Slot(0), version }
    }

    /// What has come of two parts of such a claim together.
    #[must_use]
    pub fn and(self, other: Checked) -> Checked {
        match (self, other) {
            (Checked::Holds { version: ours, .. }, Checked::Holds { version, .. }) => {
                Checked::query_holds(version.max(ours))
            }
            (Checked::Holds { .. }, failure) | (failure, _) => failure,
        }
    }
}
