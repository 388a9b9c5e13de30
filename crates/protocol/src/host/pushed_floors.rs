//! While the present is being closed, floors follow the date, and are told unasked with the pings.
//!
//! A write takes longer than a floor needs to arrive, so its time is usually closed when it is acknowledged. One number serves all of a
//! link's shards, and one saved *limit* all of a disk's. A cluster that closes only past times sends and saves nothing for this.
//! Script: times/floors_are_pushed_while_the_present_is_being_closed

use std::time::Duration;

use super::Host;
use crate::replica::{FREE_LEAD, MAX_GAP};
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{Instant, Lane, Message, NodeId, Record, Seq};

/// A close of a time that is this near to the date would have gained from pushed floors.
const RECENT: Duration = Duration::from_secs(1);
/// They are wanted for this long after such a close.
const WANTED_FOR: Duration = Duration::from_secs(10);
/// A peer that wants them says so with every ping, and they go on for this long after its last word.
const ASKED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Pushing {
    wanted_until: Instant,
    asked_until: Instant,
    next: Instant,
    /// No floor is pushed beyond this durable time, and a restart raises every floor to it.
    limit: u64,
    /// A higher limit, and the batch that saves it.
    saving: Option<(Seq, u64)>,
}

impl Host {
    /// Takes note that somebody waits for a close of that time.
    pub(super) fn note_close(&mut self, now: Instant, time: u64) {
        if self.env.date().is_some_and(|date| Duration::from_micros(date.abs_diff(time)) < RECENT) {
            self.pushing.wanted_until = now + WANTED_FOR;
        }
    }

    pub(super) fn push_floors(&mut self) {
        let (now, Pushing { wanted_until, asked_until, next, .. }) = (self.env.now, &mut self.pushing);
        if now < *next || now >= *wanted_until.max(asked_until) {
            return;
        }
        let (every, is_wanted) = (self.env.settings.ping_every, now < self.pushing.wanted_until);
        self.pushing.next = now.rounded_down(every) + every;
        // A process that has yet to hear of the upgrade takes no part.
        let Some(date) = self.env.date() else { return };
        self.follow_date(date);
        self.env.count(Event::FloorPushed);
        let word = Message::Floor { floor: self.env.pushed_floor, is_wanted };
        let links = self.env.links.all.iter().filter(|(_, link)| !link.is_held_back(now));
        for peer in Vec::from_iter(links.map(|(peer, _)| peer)) {
            // Script: times/a_pushed_floor_follows_the_votes
            if Rule::PushedFloorFollowsVotes.is_off() {
                self.env.send(peer, word.clone());
            } else {
                self.env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, word.clone()));
            }
        }
    }

    fn follow_date(&mut self, date: u64) {
        let Host { env, replicas, pushing, .. } = self;
        let lowest = replicas.values().filter(|it| it.is_good()).map(|it| it.floor(env.me.region)).min();
        if lowest.is_none_or(|floor| Duration::from_micros(date.saturating_sub(floor)) >= MAX_GAP) {
            return;
        }
        if let Some((_, limit)) = pushing.saving.take_if(|(seq, _)| *seq <= env.writer.synced()) {
            pushing.limit = limit;
        }
        // A floor that a restart takes from the limit is then one that needs no reserve.
        let lead = FREE_LEAD.as_micros() as u64;
        if pushing.saving.is_none() && date > 0 && pushing.limit < date.saturating_add(lead / 2) {
            pushing.saving = Some((env.writer.open(), date.saturating_add(lead)));
            env.writer.write(env.now, Record::FloorLimit(date.saturating_add(lead)));
        }
        env.pushed_floor = env.pushed_floor.max(date.min(pushing.limit));
        env.note_floor(env.pushed_floor);
        replicas.values_mut().for_each(|replica| replica.take_pushed_floor(env));
    }

    pub(super) fn on_pushed_floor(&mut self, peer: NodeId, floor: u64, is_wanted: bool) {
        self.env.links.all.get_mut(peer).into_iter().for_each(|link| link.floor = floor.max(link.floor));
        if is_wanted {
            self.pushing.asked_until = self.env.now + ASKED_FOR;
        }
        let waiting = self.replicas.values().filter(|it| !it.in_doubt.is_empty()).map(|it| it.shard);
        Vec::from_iter(waiting).into_iter().for_each(|shard| self.wake_reads_in_doubt(shard));
    }
}

impl Pushing {
    pub fn resuming(limit: u64) -> Pushing {
        Pushing { limit, ..Pushing::default() }
    }
}
