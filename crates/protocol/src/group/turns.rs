//! Turns for distant regions. Where transactions really conflict, the leader's own region wins nearly
//! every time, since its reads are the freshest. So a region that keeps losing asks for a turn with its
//! next read, and the leader holds the others' transactions back for as long as that one needs.
//! It is only a courtesy: the log still decides.

use std::time::Duration;

use super::Group;
use crate::context::Cx;
use crate::report::Event;
use crate::{GroupMessage, Instant, NodeId, RegionId, RegionSet};

/// A turn lasts a round trip and this much more. That is time for the slots in flight to be released, and for
/// the client to go from its read to its commit.
const SLACK: Duration = Duration::from_millis(60);
const LONGEST_TURN: Duration = Duration::from_millis(300);
/// Turns take at most one part in this many of a group's time.
const SHARE: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Turns {
    /// This replica's recent transactions, and how many of them met a conflict.
    tries: u8,
    losses: u8,
    /// At the leader: whose turn it is, until when, and when the next may begin.
    region: RegionId,
    until: Instant,
    next: Instant,
    served: RegionSet,
}

impl Turns {
    pub fn note_try(&mut self) {
        if self.tries >= 8 {
            (self.tries, self.losses) = (self.tries / 2, self.losses / 2);
        }
        self.tries += 1;
    }

    pub fn note_loss(&mut self) {
        self.losses = self.tries.min(self.losses + 1);
    }

    /// The only region whose transactions may be proposed now, if it is some region's turn.
    pub fn current(&self, now: Instant) -> Option<RegionId> {
        (now < self.until).then_some(self.region)
    }
}

impl Group {
    /// Asks the leader for a turn if this region keeps losing, and returns the leader if it was asked. The
    /// read must then wait for the leader's next pong, which arrives behind everything that was proposed
    /// before the turn.
    pub(super) fn ask_for_turn(&mut self, cx: &mut Cx) -> Option<NodeId> {
        let Turns { tries, losses, .. } = self.state.turns;
        let leader =
            cx.healthy_peer(self.state.leader.region).filter(|_| losses >= 2 && 2 * losses >= tries)?;
        (self.state.turns.tries, self.state.turns.losses) = (0, 0);
        cx.tell(leader, self.id, GroupMessage::Turn);
        Some(leader)
    }

    pub(super) fn on_turn(&mut self, cx: &mut Cx, peer: NodeId) {
        let Some(round_trip) = cx.env.links.round_trip(cx.now(), peer.region) else { return };
        let (now, is_leading, turns) = (cx.now(), self.is_leading(cx), &mut self.state.turns);
        // Near regions ask most often, so one that has had its turn lets the others go first.
        if now.since(turns.next) > LONGEST_TURN {
            turns.served = RegionSet::NONE;
        }
        if is_leading && turns.next <= now && !turns.served.contains(peer.region) {
            cx.env.count(Event::Turn);
            let span = (round_trip + SLACK).min(LONGEST_TURN);
            (turns.region, turns.until, turns.next) = (peer.region, now + span, now + span * SHARE);
            turns.served = turns.served.with(peer.region);
        }
    }
}
