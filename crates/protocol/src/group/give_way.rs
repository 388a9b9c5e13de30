//! Putting a repair off while the group cannot be written without this replica's vote.
//!
//! A repair holds the group's new entries back, and the replica stops voting once it holds too many. That does no harm
//! while three others vote. Otherwise the leader asks again and again, and the replica then goes back to following the log.

use std::time::Duration;

use super::Group;
use super::copy::EXECUTIONS;
use crate::context::Cx;
use crate::{Instant, RegionSet, Slot};

/// A repair may keep a group from being written for this long.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(4);
/// Each region waits this much longer than the one before it, so that only as many repairs are put off as need be.
const STAGGER: Duration = Duration::from_millis(1500);
/// A leader that has not asked for this long has its majority.
const ASKS_WITHIN: Duration = Duration::from_secs(4);
/// A repair begins again once the group has had no new slot for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);

/// A time during which slots have waited for this replica's vote. A few may have got through all the same, because a replica
/// that takes the lead always votes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    /// When a leader first asked for a vote that had been declined, and when one last did.
    first: Instant,
    last: Instant,
}

impl Wanted {
    /// Takes note that a vote which had been declined has been asked for again.
    pub fn note(wanted: &mut Option<Wanted>, now: Instant) {
        let first = wanted.filter(|wanted| wanted.is_current(now)).map_or(now, |wanted| wanted.first);
        *wanted = Some(Wanted { first, last: now });
    }

    pub fn is_current(self, now: Instant) -> bool {
        now.since(self.last) < ASKS_WITHIN
    }
}

/// How things stand with a group whose repair has been put off.
#[derive(Clone, Copy, Debug)]
pub(super) struct GivenWay {
    /// The replicas in reach and the sound ones at that time, added up. With more, this one may be spared.
    helpers: usize,
    /// The highest slot that has been heard of, and since when.
    heard: (Slot, Instant),
}

impl Group {
    /// The replicas that this one is to take a state from now, in place of its own.
    /// Scripts: damage/a_repair_gives_way_to_a_group_that_needs_its_vote, damage/one_of_three_repairs_gives_way
    pub(super) fn repair_sources(&mut self, cx: &Cx) -> RegionSet {
        let sources = cx.env.disputes.sources(self.id);
        if sources == RegionSet::NONE {
            self.given_way = None;
            return sources;
        }
        let (helpers, heard) = (cx.reachable().count() + sources.count(), self.learner.heard);
        let patience = GIVE_WAY_AFTER + STAGGER * cx.region().index() as u32;
        // A repair whose sources are all too far behind must not keep this copy from the head either. An operator can choose
        // only a copy that is there. Script: damage/a_repair_in_vain_does_not_hold_entries_back_for_ever
        let is_in_vain = self.catch_up.is_repair_in_vain(cx) && heard > self.applied();
        // With only one sound copy no write can be confirmed, so the group needs this repair more than the vote.
        // Test: repairs_from_the_only_sound_copy_do_not_give_way
        let do_votes_help = sources.count() >= EXECUTIONS;
        let is_wanted = self.learner.wanted.take_if(|it| it.last.since(it.first) >= patience).is_some();
        if is_in_vain || (is_wanted && do_votes_help) {
            self.given_way = Some(GivenWay { helpers, heard: (heard, cx.now()) });
        }
        if let Some(given_way) = self.given_way.as_mut().filter(|it| it.heard.0 < heard && do_votes_help) {
            given_way.heard = (heard, cx.now());
        }
        self.given_way.take_if(|it| helpers > it.helpers || cx.now().since(it.heard.1) > CALM_AFTER);
        if self.given_way.is_some() { RegionSet::NONE } else { sources }
    }
}
