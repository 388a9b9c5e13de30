//! Lets a majority know how high the floors of a node's entries can be, even once it is out of reach.
//!
//! A node tells its peers of a *ceiling*, which it keeps a little ahead of the date and of all its floors. It proposes only while
//! enough peers for a majority have had a ceiling that its floor does not exceed. So whatever it has proposed is below a time that
//! its peers can name, and closing that time fences all its groups at once (`replica/absence.rs`). The date only makes it
//! unlikely that a write has to wait. Script: late/a_leader_proposes_nothing_above_its_ceiling

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Env;
use crate::rules::Rule;
use crate::{Lane, Message, NodeId};

/// A ceiling is this far ahead, besides the time that its word needs. Times that are closed without a reserve stay below it.
const LEAD: Duration = Duration::from_millis(750);
/// It rises in steps of at least this.
const STEP: Duration = Duration::from_millis(250);
/// No write survives a longer round trip.
const LONGEST_DELAY: Duration = Duration::from_secs(4);
/// With so many ceilings unanswered, the next takes the place of the last.
const MOST_ON_THEIR_WAY: usize = 32;

/// The ceilings of one session, in both directions.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ceilings {
    /// The last of this node's that has been sent.
    sent: Option<u64>,
    /// Those that may not have arrived, each with the first round of pings that follows it.
    on_their_way: VecDeque<(u64, u64)>,
    /// The last that has arrived.
    arrived: Option<u64>,
    /// The peer's.
    pub theirs: Option<u64>,
    /// Whether a ping of the peer's has been answered.
    pub has_answered: bool,
}

impl Ceilings {
    pub fn on_pong(&mut self, round: u64) {
        while let Some((_, ceiling)) = self.on_their_way.pop_front_if(|(first, _)| *first <= round) {
            self.arrived = Some(ceiling);
        }
    }

    /// The highest floor with which the peer may propose on the strength of this session. One that names no ceiling obeys none.
    pub fn allowed(&self) -> u64 {
        self.theirs.unwrap_or(if self.has_answered { unbounded() } else { 0 })
    }
}

/// Stands for the ceiling of a peer that names none. Script: late/a_leader_without_a_ceiling_is_fenced_group_by_group
pub(crate) fn unbounded() -> u64 {
    if Rule::NoCeilingIsNoBound.is_off() { 0 } else { u64::MAX }
}

impl Env {
    /// A time that has surely passed. It is 0 if none is known, and `None` in a cluster below version 14.
    pub fn date(&self) -> Option<u64> {
        let (date, told_at) = self.date?;
        Some(if date == 0 { 0 } else { date.saturating_add(self.now.since(told_at).as_micros() as u64) })
    }

    /// Takes note of the floor of one of this node's replicas.
    pub fn note_floor(&mut self, floor: u64) {
        self.links.highest_floor = self.links.highest_floor.max(floor);
        if self.links.ceiling.is_some_and(|ceiling| ceiling < floor) {
            self.links.ping_now();
        }
    }

    /// Raises the ceiling if that is due, and tells it on every link. Without a majority it stands still, so that it can be closed.
    pub fn tell_ceiling(&mut self) {
        let (Some(date), floor) = (self.date(), self.links.highest_floor) else { return };
        let ahead = |delay: Duration| {
            date.max(floor).saturating_add((LEAD + delay.min(LONGEST_DELAY)).as_micros() as u64)
        };
        let wanted = self.delay_of_majority().map_or(floor, ahead);
        let is_enough = |&old: &u64| floor <= old && wanted < old.saturating_add(STEP.as_micros() as u64);
        let ceiling = self.links.ceiling.filter(is_enough).unwrap_or(wanted);
        let round = self.links.next_round;
        self.links.ceiling = Some(ceiling);
        for (peer, link) in self.links.all.iter_mut().filter(|(_, link)| link.since.is_some()) {
            if link.ceilings.sent.replace(ceiling) != Some(ceiling) {
                link.ceilings.on_their_way.truncate(MOST_ON_THEIR_WAY - 1);
                link.ceilings.on_their_way.push_back((round, ceiling));
                self.out.messages.push((peer, Lane::Stream, Message::Ceiling(ceiling)));
            }
        }
    }

    /// Whether a replica with these peers may propose an entry with that floor.
    pub fn is_below_ceiling(&self, peers: impl Iterator<Item = NodeId>, floor: u64) -> bool {
        let has_it =
            |&peer: &NodeId| self.links.get(peer).is_some_and(|it| it.ceilings.arrived >= Some(floor));
        let needed = self.quorum().spare();
        self.links.ceiling.is_none()
            || peers.filter(has_it).take(needed).count() == needed
            || Rule::EntriesStayBelowTheCeiling.is_off()
    }
}
