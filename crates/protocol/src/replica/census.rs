//! Closing a time for a whole shard, whose groups cannot be fenced one by one.
//!
//! A barred region, or a replaced disk, may hold a vote that no close has heard of. A later campaign must be able to tell
//! that from a chosen one, whichever majority it has. So a majority takes a [`Census`]: each closes the time for itself,
//! and saves which of the slots that it has heard of by then are still open. `group/barred.rs` has the campaign's part.
//! Script: times/a_closed_time_gains_no_write_when_the_majority_changes

use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{Census, GroupId, GroupMessage, Instant, Lane, Message, NodeId, Seq, ShardMessage, Slot};

/// The slots that are not applied after this long are left open.
const APPLIED_WITHIN: Duration = Duration::from_millis(200);
/// A replica that would have to leave more open takes no census until it has caught up.
const MOST_OPEN: usize = 1024;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Regions that went dark before a close began are known to be silent after this long.
const SILENT_BY: Duration = Duration::from_millis(1500);
/// A census for which nobody has asked for this long is given up.
const WANTED_FOR: Duration = Duration::from_secs(5);

/// How far a group in memory has got.
pub(crate) enum Progress {
    Loading,
    Busy { applied: Slot, heard: Slot },
    Idle,
}

/// What has been done about censuses since the replica came into good standing.
#[derive(Clone, Debug, Default)]
pub(super) struct Counting {
    /// The last that it has taken, and the batch that saves it.
    taken: (Census, Seq),
    taking: Option<Taking>,
    /// The highest time that it has been asked for, and when it was last asked.
    wanted: (u64, Instant),
    /// What it has asked its peers for, when, and in which epoch.
    asked: (u64, Instant, u64),
}

#[derive(Clone, Debug)]
struct Taking {
    time: u64,
    since: Instant,
    /// Once the time is closed: the last slot that each group had heard of, or `None` until it has been loaded.
    goals: Option<Vec<(GroupId, Option<Slot>)>>,
}

impl Replica {
    /// Does what is due to close `time` in all groups, for somebody who has waited since `began`, and returns whether it is.
    pub fn close(&mut self, env: &mut Env, time: u64, began: Instant) -> bool {
        self.try_to_close(env, time, began, true)
    }

    /// The same if nobody waits. A bare majority takes no census for that, since all shards' would fill a narrow link that
    /// every write needs.
    pub fn close_idly(&mut self, env: &mut Env, time: u64, began: Instant) -> bool {
        let may_count = env.now.since(began) > SILENT_BY && !self.needs_all_that_it_hears(env);
        self.try_to_close(env, time, began, may_count)
    }

    fn try_to_close(&mut self, env: &mut Env, time: u64, began: Instant, may_count: bool) -> bool {
        if time <= self.closing.closed {
            return true;
        }
        let is_barred = self.close_to_count(env, time, began);
        if Rule::ShardsCloseByCensus.is_off() {
            self.closing.closed = self.closing.closed_to_count;
            return is_barred;
        }
        let proved = self.told_by_all(env).max(self.counted_by_a_majority(env));
        self.closing.closed = self.closing.closed.max(proved.min(self.closing.closed_to_count));
        if may_count && time > self.closing.closed && (is_barred || self.is_barring(env, time)) {
            self.ask_for_census(env, time);
        }
        time <= self.closing.closed
    }

    fn counted_by_a_majority(&self, env: &Env) -> u64 {
        let (own, saved_in) = &self.counting.taken;
        let mut times = env.quorum().each(|region| match &self.streams[region.index()] {
            _ if region == env.me.region && *saved_in <= env.writer.synced() => own.time,
            stream if stream.is_gapless() => stream.census,
            _ => 0,
        });
        times.sort_unstable();
        times[env.quorum().spare()]
    }

    fn ask_for_census(&mut self, env: &mut Env, time: u64) {
        let (asked, at, epoch) = self.counting.asked;
        if time > asked || env.now.since(at) > ASK_AGAIN_AFTER || epoch != self.epoch {
            self.counting.asked = (time, env.now, self.epoch);
            self.want_census(env, time);
            self.peers().for_each(|peer| self.tell(env, peer, ShardMessage::AskCensus { time }));
        }
    }

    pub(super) fn on_ask_census(&mut self, env: &mut Env, peer: NodeId, time: u64) {
        if self.peer(peer.region) == Some(peer) {
            self.want_census(env, time);
            if time <= self.counting.taken.0.time {
                self.tell_of_census(env, peer);
            }
        }
    }

    fn want_census(&mut self, env: &Env, time: u64) {
        let Counting { taken, taking, wanted, .. } = &mut self.counting;
        if time > taken.0.time {
            *wanted = (time.max(wanted.0), env.now);
            taking.get_or_insert(Taking { time, since: env.now, goals: None });
        }
    }

    /// The census says nothing of its open slots, so whoever counts it must wait for those.
    /// Script: times/a_census_leaves_open_what_it_has_not_applied
    fn tell_of_census(&self, env: &mut Env, peer: NodeId) {
        let Census { time, ref open } = self.counting.taken.0;
        let open =
            open.iter().map(|&(group, slot, _)| Message::Group(group, GroupMessage::Unsynced { slot }));
        for message in open.chain([Message::Shard(self.shard, ShardMessage::CensusTaken { time })]) {
            env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, message));
        }
    }

    pub(super) fn on_census_taken(&mut self, peer: NodeId, time: u64) {
        if self.peer(peer.region) == Some(peer) {
            self.streams[peer.region.index()].census = time;
        }
    }

    pub fn is_taking_census(&self) -> bool {
        self.counting.taking.is_some()
    }

    /// `in_memory` lists the shard's groups in which something is under way.
    pub fn advance_census(
        &mut self,
        env: &mut Env,
        in_memory: impl Iterator<Item = GroupId>,
        progress: impl Fn(GroupId) -> Progress,
    ) {
        let Some(mut taking) = self.counting.taking.take() else { return };
        if env.now.since(self.counting.wanted.1) > WANTED_FOR {
            return self.counting.wanted.0 = 0;
        }
        if self.marks.len() > MOST_OPEN / 2 {
            // Clients wait for this, even if an operator has turned catch-up off (bug 5131).
            self.least_window = self.least_window.max(env.settings.demand_window).max(1);
        }
        if taking.goals.is_none()
            && self.close_to_count(env, taking.time, taking.since)
            && self.marks.len() <= MOST_OPEN
        {
            let marked = self.marks.iter().map(|(group, slot)| (group, Some(slot)));
            let goals = Some(in_memory.map(|group| (group, None)).chain(marked).collect());
            taking = Taking { time: self.closing.closed_to_count, since: env.now, goals };
        }
        for goals in &mut taking.goals.iter_mut() {
            goals.retain_mut(|(group, goal)| match progress(*group) {
                Progress::Busy { applied, heard } => *goal.get_or_insert(heard) > applied,
                Progress::Loading => true,
                Progress::Idle => goal.is_some() && self.marks.contains(*group),
            });
        }
        let Some((taken, kept)) = self.conclude(env, &taking, progress) else {
            return self.counting.taking = Some(taking);
        };
        env.count(Event::CensusTaken);
        let next = Taking { time: self.counting.wanted.0, since: env.now, goals: None };
        self.counting.taking = Some(next).filter(|it| it.time > taken.time);
        (self.census, self.counting.taken) = (kept, (taken, env.writer.open()));
        self.save(env);
        self.peers().for_each(|peer| self.tell_of_census(env, peer));
    }

    /// The census, if it is ready, and its union with the earlier ones.
    fn conclude(
        &self,
        env: &Env,
        taking: &Taking,
        progress: impl Fn(GroupId) -> Progress,
    ) -> Option<(Census, Census)> {
        let most = if env.now.since(taking.since) > APPLIED_WITHIN { MOST_OPEN } else { 0 };
        let goals = taking.goals.as_ref().filter(|goals| goals.len() <= most)?;
        let goals = goals.iter().filter(|_| !Rule::CensusLeavesSlotsOpen.is_off());
        let mut open: Vec<_> = goals.map(|&(group, slot)| Some((group, slot?, 0))).collect::<Option<_>>()?;
        open.sort_unstable();
        let taken = Census { time: taking.time, open };
        let mut kept = self.census.union(&taken);
        kept.open.retain(|it| !matches!(progress(it.0), Progress::Busy { applied, .. } if applied >= it.1));
        (kept.open.len() <= MOST_OPEN).then_some((taken, kept))
    }

    /// A replica that recovers takes its peers' censuses, since its predecessor may have been counted for any of them.
    /// Script: times/a_census_outlasts_a_lost_disk
    pub(super) fn bequeath_census(&self, env: &mut Env, peer: NodeId) {
        if !self.census.is_unused() && !Rule::RecoveryCopiesCensus.is_off() {
            let message = Message::Shard(self.shard, ShardMessage::Census(Box::new(self.census.clone())));
            env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, message));
        }
    }

    /// The replica must have copied all that was decided at the takers. It also sets the bars on which their censuses
    /// may rest, since a salvage can have lost those.
    pub(super) fn inherit_census(&mut self, env: &mut Env, census: &Census) {
        self.census = self.census.union(census);
        if !self.census.is_unused() {
            let bars = env
                .quorum()
                .regions()
                .fold(Default::default(), |all: crate::Floors, it| all.with(it, self.census.time));
            self.raise_floors(env, bars);
        }
    }
}
