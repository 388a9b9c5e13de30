//! The steps of a transaction at its home, which are the same for both ways in.
//!
//! [`Table::begin`] opens it, under its id or a [`Ticket`](crate::Ticket)'s key. Each read is [aimed](Table::aim), made,
//! and then [observed](Table::observe) before anybody sees it. [`Table::seal`] closes it for its one commit.

use quorate_entity::{Commit, Mutation, ReadSet};
use quorate_protocol::{GroupId, Instant, TxnId};

use crate::{Handle, Open, Table, TxnStatus};

/// How far ahead of a node's running time a gateway's commit may say that it has begun, in microseconds. That time
/// falls back by up to 20 s if all nodes crash, and outcomes are kept 30 s longer than is promised.
const MAX_LEAD: u64 = 25_000_000;

/// Why a transaction cannot take a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It has ended, or was never open here.
    NotOpen,
    /// The step is in another group than the transaction has read. It stays open.
    SeveralGroups,
}

impl<H: Default> Table<H> {
    /// Lets a transaction read a group. The first read fixes which one that is.
    pub fn aim(&mut self, key: TxnId, group: GroupId, now: Instant) -> Result<&mut Open<H>, Refusal> {
        let open = self.touch(key, now).ok_or(Refusal::NotOpen)?;
        if *open.group.get_or_insert(group) == group { Ok(open) } else { Err(Refusal::SeveralGroups) }
    }

    /// Closes a transaction for a commit that has `written` this group. It then takes no more reads, and no other commit.
    pub fn seal(&mut self, key: TxnId, written: Option<GroupId>, now: Instant) -> Result<Open<H>, Refusal> {
        if let Some(group) = written {
            self.aim(key, group, now)?;
        }
        self.close(key, TxnStatus::Sent).ok_or(Refusal::NotOpen)
    }
}

impl Handle {
    /// The transaction's commit, with the stamp `now`. Every copy has the same id and beginning, whichever node makes it.
    pub fn commit(self, now: u64, observed: ReadSet, mutations: Vec<Mutation>) -> Commit {
        // Reads of one current state need no check, unless something is written because of them.
        let observed =
            if mutations.is_empty() && !observed.is_provisional() { ReadSet::default() } else { observed };
        Commit::new(self.id, self.begun, now, observed, mutations)
    }

    /// Whether its commit must be refused at this `running_time`, because it would make its group forget others' outcomes early.
    pub fn is_from_the_future(self, running_time: u64) -> bool {
        self.begun > running_time.saturating_add(MAX_LEAD)
    }
}
