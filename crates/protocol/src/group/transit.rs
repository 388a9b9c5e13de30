//! Large entries on narrow links. One of them can take seconds, and each further copy takes the link from the first.

use std::time::Duration;

use super::Group;
use crate::context::Cx;
use crate::pressure::WORD_HOLDS_FOR;
use crate::report::Event;
use crate::{Entry, Instant, Lane, LinkState, NodeId, RegionSet};

/// A host that has large entries more often than this has wide links, and its peers would be slow to fetch them all.
const SPARE_EVERY: Duration = Duration::from_millis(250);

/// When there was last word that a large message about the group is on its way.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Transit {
    anywhere: Option<Instant>,
    to_here: Option<Instant>,
}

impl Transit {
    pub fn note(&mut self, now: Instant, is_to_here: bool) {
        self.anywhere = Some(now);
        self.to_here = if is_to_here { Some(now) } else { self.to_here };
    }
}

fn is_recent(word: Option<Instant>, cx: &Cx) -> bool {
    word.is_some_and(|at| cx.now().since(at) < cx.env.patience(WORD_HOLDS_FOR))
}

impl Group {
    /// Whether a large message is on its way between any two replicas.
    pub(super) fn is_in_transit(&self, cx: &Cx) -> bool {
        is_recent(self.transit.anywhere, cx)
    }

    /// Whether a fetch would bring either nothing, or a second copy of what is arriving.
    pub(super) fn awaits_transit(&self, cx: &Cx) -> bool {
        is_recent(self.transit.to_here, cx) || (self.is_in_transit(cx) && !self.is_outpaced())
    }

    /// The regions that a new entry is sent to. On busy links a large one goes only to those whose votes release it, which takes
    /// half the time. The others then fetch it from their nearest peers, and so spread its cost over several links.
    /// Script: health/on_busy_links_a_large_entry_goes_to_a_majority_first
    pub(super) fn first_asked(&self, cx: &mut Cx, entry: &Entry) -> RegionSet {
        let (quorum, links) = (cx.quorum(), &cx.env.links);
        let may_spare = match links.state {
            LinkState::Free => false,
            LinkState::Busy => links.next_sparing <= cx.now(),
            LinkState::Full => true,
        };
        if !may_spare || cx.env.lane_for(entry.size()) != Lane::Bulk {
            return quorum.all();
        }
        let mut peers: Vec<NodeId> = cx.replica.peers().filter(|&peer| cx.env.is_reachable(peer)).collect();
        let lags = |peer| {
            !cx.env.is_healthy(peer) || links.get(peer).is_none_or(|it| cx.now() < it.pressure.lags_until)
        };
        peers.sort_by_key(|&peer| (lags(peer), links.get(peer).and_then(|it| it.round_trip())));
        let mut asked = self.learner.released.lease_regions.with(cx.region());
        let sure = 1 + peers.extract_if(.., |peer| asked.contains(peer.region) && !lags(*peer)).count();
        let Some(nearest) = peers.get(..quorum.majority().saturating_sub(sure)) else { return quorum.all() };
        nearest.iter().for_each(|peer| asked = asked.with(peer.region));
        cx.env.links.next_sparing = cx.now() + SPARE_EVERY;
        cx.env.count(Event::LargeEntrySpared);
        asked
    }
}
