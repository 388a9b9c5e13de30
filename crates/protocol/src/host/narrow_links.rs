//! What a host and its caller tell each other of links that are full. Only the caller sees bytes move.

use std::time::Duration;

use super::Host;
use crate::group::Input;
use crate::pressure::{LinkLoad, LinkState, WORD_HOLDS_FOR};
use crate::{GroupId, Instant, Message, NodeId, RegionId};

/// A large message is late after this long, and two round trips.
const LATE_AFTER: Duration = Duration::from_secs(1);

impl Host {
    /// The state of the links to other regions.
    pub fn link_load(&self, now: Instant) -> LinkLoad {
        self.env.link_load(now)
    }

    /// Says what admission control has made of the [load](Host::link_load).
    pub fn set_link_state(&mut self, state: LinkState) {
        self.env.links.state = state;
    }

    /// Reports that a large message about the group has been on its way to `peer` for so long, and that the link is
    /// moving. It should be repeated five times a second. No replica then takes the wait for a loss.
    /// Script: health/nothing_is_sent_again_while_a_large_entry_crawls
    pub fn note_sending(&mut self, now: Instant, peer: NodeId, group: GroupId, age: Duration) {
        self.begin(now);
        let round_trip = self.env.links.get(peer).and_then(|link| link.round_trip()).unwrap_or_default();
        let is_late = age > LATE_AFTER + 2 * round_trip;
        let replica = self.replicas.get(group.shard(self.env.settings.shards));
        for listener in replica.into_iter().flat_map(|replica| replica.peers()) {
            self.env.send(listener, Message::Sending { group, to: peer.region, is_late });
        }
        self.note_transit(Some(peer).filter(|_| is_late), group, false);
        self.finish();
    }

    /// Reports that a part of a large message has arrived from `peer`.
    pub fn note_receiving(&mut self, now: Instant, peer: NodeId) {
        self.env.links.all.get_mut(peer).into_iter().for_each(|link| link.pressure.received = Some(now));
    }

    pub(super) fn on_sending(&mut self, peer: NodeId, group: GroupId, to: RegionId, is_late: bool) {
        let is_to_here = to == self.env.me.region;
        self.note_transit(Some(peer).filter(|_| is_late && is_to_here), group, is_to_here);
    }

    fn note_transit(&mut self, late: Option<NodeId>, group: GroupId, is_to_here: bool) {
        if let Some(link) = late.and_then(|peer| self.env.links.all.get_mut(peer)) {
            link.pressure.lags_until = self.env.now + WORD_HOLDS_FOR;
        }
        if self.groups.is_busy(group) {
            self.enter(group, Input::Sending { is_to_here });
        }
    }
}
