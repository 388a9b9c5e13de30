//! The host's calls for transactions that take turns. See `group/turns.rs`.

use super::Host;
use crate::context::Cx;
use crate::group::Input;
use crate::{Entry, Footprint, GroupId, Instant, Slot, Ticket, Turn, Txn, TxnId};

impl Host {
    /// Reports that a conflict has aborted a transaction with these `writes`. Only the caller can tell that from the outcome.
    pub fn note_conflict(&mut self, now: Instant, group: GroupId, writes: &Footprint) {
        self.begin(now);
        if let Footprint::Only(entities) = writes
            && let Some(replica) = self.replicas.get_mut(group.shard(self.env.settings.shards))
        {
            Cx { env: &mut self.env, replica }.note_contention(group, entities);
        }
        self.finish();
    }

    /// Whether any of the group's entities has had conflicts lately.
    pub fn has_contention(&self, now: Instant, group: GroupId) -> bool {
        self.env.contention.has_any(now, group)
    }

    /// The entity for which a transaction should [take a turn](Host::take_turn) before it `reads` these for update, if any.
    pub fn contended(&self, now: Instant, group: GroupId, reads: &Footprint) -> Option<u32> {
        self.env.contention.first(now, group, reads)
    }

    /// Asks when a transaction had best read. Exactly one [`Answer`](crate::Answer) comes back with `ticket`. It says
    /// nothing about freshness, so the caller asks [`Host::read`] as well. The turn ends with the transaction's commit.
    pub fn take_turn(&mut self, now: Instant, ticket: Ticket, group: GroupId, turn: Turn) {
        self.request(now, ticket, group, Input::TakeTurn(ticket, turn));
    }

    /// The entries that this replica has voted for after that slot, up to the last that could change what a transaction `reads`.
    /// They may never be chosen. It is `None` if one of them is unknown.
    pub fn proposed(&self, group: GroupId, after: Slot, reads: &Footprint) -> Option<Vec<Entry>> {
        self.groups
            .get_busy(group)
            .map_or(Some(Vec::new()), |it| it.proposed(self.env.me.region, after, reads))
    }

    /// The turn of a transaction that is the present link of its region's chain, and the writes before it that have no slot yet,
    /// in order. If it takes that turn again, it is answered once all writes before it have been applied.
    pub fn link_of(&self, group: GroupId, txn: TxnId) -> Option<(Turn, Vec<Txn>)> {
        self.groups.get_busy(group)?.link_of(txn)
    }

    /// Gives up a turn, or the wait for it, because the transaction will send no commit.
    pub fn leave_turn(&mut self, now: Instant, group: GroupId, turn: Turn) {
        self.begin(now);
        if self.replicas.get(group.shard(self.env.settings.shards)).is_some_and(|it| it.is_good()) {
            self.enter(group, Input::LeaveTurn(turn));
        }
        self.finish();
    }
}
