//! An operator's order to keep one replica's copy of a group.
//!
//! The chosen replica tells its peers, and each confirms once its own stop is durable. Orders are numbered, so if two
//! cross, the same one wins everywhere. Numbers are kept only in memory, since they only have to outlast the messages.

use std::time::Duration;

use super::history::Accounts;
use super::{Fork, Stop};
use crate::context::Env;
use crate::replica::Replica;
use crate::writer::AfterSync;
use crate::{GroupId, Instant, Lane, Message, NodeId, RegionId, RegionSet, Slot};

/// No message is on its way for so long.
const REMEMBER_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    number: u64,
    chosen: RegionId,
    heard: Instant,
    /// If this replica is the chosen one: the peers that have stopped the group durably.
    confirmed: RegionSet,
}

impl Order {
    pub fn is_recent(&self, now: Instant) -> bool {
        now.since(self.heard) < REMEMBER_FOR
    }
}

impl Env {
    /// Serves the group from this replica's copy, and tells the peers to take it. Returns the order's number.
    pub fn give_order(&mut self, replica: &Replica, group: GroupId, time: u64) -> u64 {
        let number =
            self.disputes.orders.get(&group).map_or(0, |last| last.number.saturating_add(1)).max(time);
        self.note_order(group, number, self.me.region);
        self.set_stop(group, None);
        for peer in replica.peers() {
            self.writer.after_sync(AfterSync::Send(Lane::Stream, peer, Message::Overrule { group, number }));
        }
        number
    }

    /// Script: divergence/the_later_of_two_orders_wins_everywhere
    pub fn on_order(&mut self, replica: &Replica, group: GroupId, peer: NodeId, number: u64) {
        let last = self.disputes.orders.get(&group);
        if last.is_some_and(|last| (last.number, last.chosen) > (number, peer.region)) {
            return;
        }
        self.note_order(group, number, peer.region);
        self.set_stop(group, Some(Stop::Overruled(peer.region, replica.incarnation(peer.region))));
        // Its answers may be from before the order.
        self.disputes.open.entry(group).and_modify(|dispute| dispute.round = None);
        self.writer.after_sync(AfterSync::Send(Lane::Stream, peer, Message::Overruled { group, number }));
    }

    /// Whether an operator has lately chosen this replica's copy.
    pub(super) fn has_given_order(&self, group: GroupId) -> bool {
        self.disputes.orders.get(&group).is_some_and(|order| order.chosen == self.me.region)
    }

    fn note_order(&mut self, group: GroupId, number: u64, chosen: RegionId) {
        let order = Order { number, chosen, heard: self.now, confirmed: RegionSet::NONE };
        self.disputes.orders.insert(group, order);
    }

    pub fn on_order_confirmed(&mut self, group: GroupId, peer: NodeId, number: u64) {
        if let Some(order) = self.disputes.orders.get_mut(&group).filter(|order| order.number == number) {
            order.confirmed = order.confirmed.with(peer.region);
        }
    }

    /// The peers that have confirmed an order of this replica's, unless a later one has taken its place.
    pub fn confirmations(&self, group: GroupId, number: u64) -> Option<RegionSet> {
        let order = self.disputes.orders.get(&group)?;
        ((order.number, order.chosen) == (number, self.me.region)).then_some(order.confirmed)
    }
}

/// The ruling that takes the place of an order which can no longer be carried out. A replica follows a chosen one that
/// has been overruled in its turn. If the chosen copy is lost, the order lapses, and the copies are compared anew.
/// Script: divergence/an_order_lapses_if_the_chosen_copy_is_lost
pub(super) fn revise(
    replica: &Replica,
    me: RegionId,
    ruling: Option<Stop>,
    accounts: &Accounts,
) -> Option<Stop> {
    let Some(Stop::Overruled(chosen, incarnation)) = ruling else { return None };
    let is_lost = match accounts.0[chosen.index()].as_ref()?.stop? {
        later @ Stop::Overruled(region, _) if region != me => return Some(later),
        Stop::Overruled(..) => true,
        // A peer that has taken the copy in time can give it back.
        Stop::Damaged | Stop::Unrepeatable(_) => accounts.sound() == RegionSet::NONE,
        Stop::Undecided(_) | Stop::Outvoted(..) => replica.incarnation(chosen) != incarnation,
    };
    let differed = accounts.0[me.index()].as_ref()?.history.applied;
    is_lost.then_some(Stop::Undecided(Fork { agreed: Slot(0), differed }))
}
