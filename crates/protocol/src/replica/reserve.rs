//! Lets a majority know how high an absent region's floor can be.
//!
//! A query without an ancestor keeps the old proposals of an absent region out of the log by closing a time above their floors.
//! Those are usually in the past, so the present time will do. But a node whose clock is fast closes times that have not come,
//! and its request may reach only regions that then go dark. So before a replica asks to close a time that is ahead of the date,
//! a majority must have saved a *reserve* of at least that time. Whoever asks a majority then learns of it.
//! Script: times/a_query_bars_a_floor_that_only_absent_regions_have

use std::time::Duration;

use super::Replica;
use crate::context::Env;
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{Instant, Lane, Message, NodeId, Seq, ShardMessage};

/// A time that is no further beyond the date needs no reserve. Sound clocks differ by this much.
pub(crate) const FREE_LEAD: Duration = Duration::from_millis(500);
/// A link loses nothing while it is up, so a request is repeated only after this long, or when a peer has come or gone.
const REPEAT_AFTER: Duration = Duration::from_secs(4);

/// A replica's own reserve, and what it has asked about those of its peers.
#[derive(Clone, Debug, Default)]
pub(super) struct Reserving {
    /// It only rises.
    pub reserve: u64,
    /// The batch that makes it durable.
    saved_in: Seq,
    /// The time that the peers were last asked to reserve, when that was, and in which epoch.
    asked: Option<(u64, Instant, u64)>,
    /// The highest [`Bound`] of a majority, when that was last found out.
    of_majority: Option<Bound>,
}

/// The higher of a replica's reserve and its floor.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bound {
    time: u64,
    /// It was read after this replica's clock showed this.
    as_of: Instant,
}

impl Reserving {
    pub fn resuming(reserve: u64) -> Reserving {
        Reserving { reserve, ..Reserving::default() }
    }
}

impl Replica {
    /// Does what is due to have `time` reserved, and returns whether the peers may be asked to close it.
    pub(super) fn reserve(&mut self, env: &mut Env, time: u64) -> bool {
        let Some(date) = env.date() else { return true };
        let free_until = date.saturating_add(FREE_LEAD.as_micros() as u64);
        if time <= free_until || Rule::EarlyTimesAreReserved.is_off() {
            return true;
        }
        self.raise_reserve(env, time);
        let is_saved = self.reserving.saved_in <= env.writer.synced();
        if is_saved && self.peers_bounds().filter(|it| it.time >= time).count() >= env.quorum().spare() {
            return true;
        }
        self.ask_to_reserve(env, time, Instant::default());
        false
    }

    /// A time that no region's floor had passed at `since`, unless by following the date. It is `None` until a majority has answered.
    pub fn bound_on_floors(&mut self, env: &mut Env, since: Instant) -> Option<u64> {
        if env.date.is_none() {
            return Some(0);
        }
        if self.reserving.of_majority.is_none_or(|it| it.as_of < since) {
            let answers = Vec::from_iter(self.peers_bounds().filter(|it| it.as_of >= since));
            if answers.len() < env.quorum().spare() {
                self.ask_to_reserve(env, 0, since);
                return None;
            }
            self.reserving.of_majority = Some(Bound {
                time: answers.iter().map(|it| it.time).fold(self.own_bound(env), u64::max),
                as_of: answers.iter().map(|it| it.as_of).fold(env.now, Instant::min),
            });
        }
        self.reserving.of_majority.map(|it| it.time)
    }

    fn own_bound(&self, env: &Env) -> u64 {
        self.reserving.reserve.max(self.floor(env.me.region))
    }

    fn peers_bounds(&self) -> impl Iterator<Item = Bound> + '_ {
        self.streams.iter().filter_map(|stream| stream.bound)
    }

    /// Asks the peers, unless they have been asked for as much since then.
    fn ask_to_reserve(&mut self, env: &mut Env, time: u64, since: Instant) {
        let is_asked = self.reserving.asked.is_some_and(|(asked, at, epoch)| {
            asked >= time && at >= since && epoch == self.epoch && env.now.since(at) <= REPEAT_AFTER
        });
        if !is_asked {
            env.count(Event::ReserveAsked);
            self.reserving.asked = Some((time, env.now, self.epoch));
            self.peers().for_each(|peer| self.tell(env, peer, ShardMessage::Reserve { time, sent: env.now }));
        }
    }

    fn raise_reserve(&mut self, env: &mut Env, time: u64) {
        if time > self.reserving.reserve {
            (self.reserving.reserve, self.reserving.saved_in) = (time, env.writer.open());
            self.save(env);
        }
    }

    pub(super) fn on_reserve(&mut self, env: &mut Env, peer: NodeId, time: u64, sent: Instant) {
        if self.peer(peer.region) == Some(peer) {
            self.raise_reserve(env, time);
            self.tell_bound(env, peer, sent);
        }
    }

    fn tell_bound(&self, env: &mut Env, peer: NodeId, sent: Instant) {
        let answer = ShardMessage::Reserved { time: self.own_bound(env), sent };
        env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, Message::Shard(self.shard, answer)));
    }

    /// A replica that recovers takes its peers' reserves, since its predecessor may have been counted for any of them.
    /// Script: times/a_reserve_outlasts_a_lost_disk
    pub(super) fn bequeath_reserve(&self, env: &mut Env, peer: NodeId) {
        if self.reserving.reserve > 0 && !Rule::RecoveryCopiesReserves.is_off() {
            self.tell_bound(env, peer, Instant::default());
        }
    }

    pub(super) fn on_reserved(&mut self, env: &mut Env, peer: NodeId, time: u64, sent: Instant) {
        // An answer from the future is one to a question from before a reboot.
        if self.peer(peer.region) == Some(peer) && sent <= env.now {
            let bound = self.streams[peer.region.index()].bound.get_or_insert_default();
            *bound = Bound { time: time.max(bound.time), as_of: sent.max(bound.as_of) };
        } else if self.recovery.is_some() {
            self.raise_reserve(env, time);
        }
    }
}
