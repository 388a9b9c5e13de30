//! The steps of a transaction at its home, which are the same for both ways in.
//!
//! [`Table::begin`] opens it, under its id or a [`Ticket`](crate::Ticket)'s key. Each read is [aimed](Table::aim), made,
//! and then [observed](Table::observe) before anybody sees it. [`Table::seal`] closes it for its one [`commit`].

mod commit;

pub use commit::{Home, Writes, commit};
use quorate_entity::ReadSet;
use quorate_protocol::{GroupId, Instant, TxnId};

use crate::{Handle, Open, Table, TxnStatus};

/// How far ahead of a node's running time a gateway's commit may say that it has begun, in microseconds. That time
/// falls back by up to 20 s if all nodes crash, and outcomes are kept 30 s longer than is promised.
const MAX_LEAD: u64 = 25_000_000;

impl<H: Default> Table<H> {
    /// Lets a transaction read a group, if it is open. It notes which group was read first.
    pub fn aim(&mut self, key: TxnId, group: GroupId, now: Instant) -> Option<&mut Open<H>> {
        let open = self.touch(key, now)?;
        open.group.get_or_insert(group);
        Some(open)
    }

    /// Closes a transaction for its commit, if it is open. It then takes no more reads, and no other commit.
    pub fn seal(&mut self, key: TxnId) -> Option<Open<H>> {
        self.close(key, TxnStatus::Sent)
    }
}

impl<H> Open<H> {
    /// Whether the transaction stays in one group if it uses this one.
    pub fn stays_in(&self, group: GroupId) -> bool {
        !self.spans && self.group.is_none_or(|first| first == group)
    }

    /// Whether the log of this group can check all that the transaction has read, so that a commit there needs no lock.
    pub fn can_be_checked_in(&self, group: GroupId) -> bool {
        self.stays_in(group) && self.reads.claimed_versions.is_empty()
    }

    /// Whether a commit without mutations needs no check, because a read beyond its first group has checked all the others.
    pub fn is_checked(&self) -> bool {
        self.spans && self.reads.groups.iter().all(|seen| seen.slot.is_some())
    }

    /// Takes out what the log must check of a transaction that takes no locks.
    pub fn take_observed(&mut self) -> ReadSet {
        self.group
            .filter(|_| !self.is_checked())
            .map(|group| self.reads.take_observed(group))
            .unwrap_or_default()
    }
}

impl Handle {
    /// Whether its commit must be refused at this `running_time`, because it would make its group forget others' outcomes early.
    pub fn is_from_the_future(self, running_time: u64) -> bool {
        self.begun > running_time.saturating_add(MAX_LEAD)
    }
}
