//! A leader does not send a forwarded transaction back to the replica that it came from.
//!
//! It names the very copy instead, which waits there for its outcome. A replica that no longer has it asks for the whole entry.
//! Script: basics/a_forwarded_transaction_is_not_sent_back

use super::Group;
use crate::context::Cx;
use crate::report::Event;
use crate::{Ballot, Entry, Forwarded, GroupMessage, NodeId, RegionSet, Slot, Vote};

impl Group {
    /// The peer that has the only transaction of an entry, and how to name the entry to it.
    pub(super) fn forwarder_of(&self, entry: &Entry) -> Option<(NodeId, Forwarded)> {
        let ([txn], None, Some(origin)) = (&entry.txns[..], entry.lease_regions, entry.origin) else {
            return None;
        };
        let (peer, serial) = self.queue.source_of(txn)?;
        Some((peer, Forwarded { id: txn.id, serial, origin }))
    }

    pub(super) fn on_accept_forwarded(
        &mut self,
        cx: &mut Cx,
        peer: NodeId,
        slot: Slot,
        ballot: Ballot,
        decided: Slot,
        (named, floor): (Forwarded, u64),
    ) {
        let own = self.queue.copy(named.id, named.serial).filter(|txn| (cx.env.settings.is_intact)(txn));
        if let Some(txn) = own.cloned() {
            let entry = Entry { txns: [txn].into(), lease_regions: None, origin: Some(named.origin), floor };
            self.on_accept(cx, peer, Vote { slot, ballot, entry }, decided);
        } else {
            cx.env.count(Event::ForwardForgotten);
            cx.tell(peer, self.id, GroupMessage::AskAgain { slot, ballot });
        }
    }

    /// The peer may be a lease region, which must not be left without the request until that is next repeated.
    pub(super) fn on_ask_again(&mut self, cx: &mut Cx, peer: NodeId, slot: Slot, ballot: Ballot) {
        let is_own = self.is_leading(cx)
            && ballot == self.state.leader
            && self.learner.own_ballot(slot) == Some(ballot);
        if slot <= self.learner.released.applied {
            cx.tell(peer, self.id, GroupMessage::Decided { slot: self.learner.released.applied });
        } else if let Some(entry) = self.learner.entry(slot, ballot).filter(|_| is_own).cloned() {
            let asking = RegionSet::NONE.with(peer.region);
            self.vote(cx, Vote { slot, ballot, entry }, self.known_decided(), Some(asking));
        }
    }
}
