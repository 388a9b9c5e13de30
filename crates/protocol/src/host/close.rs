//! Closing a time in a whole shard, for whatever cuts its groups at one version. See `replica/floors.rs`.

use super::Host;
use crate::context::Env;
use crate::group::Input;
use crate::replica::Replica;
use crate::{Footprint, GroupId, Instant, Lag, Shard};

impl Host {
    /// Does what is due to close `time`, and returns whether it is closed, or `None` if it cannot be at this replica.
    /// The caller has waited since `began`, and asks again until it is.
    ///
    /// Once it is, this replica has heard of every slot that can give a version of at most `time`, other than by an intent.
    /// It is no barrier, since it says nothing of later versions.
    pub fn close(&mut self, now: Instant, shard: Shard, time: u64, began: Instant) -> Option<bool> {
        self.note_close(now, time);
        self.pursue_close(now, shard, |replica, env| replica.close(env, time, began))
    }

    /// The same for a read of one group with [`Freshness::Closed`](crate::Freshness::Closed). That waits for the group's
    /// leader or fences it, and so needs only a majority here.
    pub fn close_to_fence(&mut self, now: Instant, shard: Shard, time: u64, began: Instant) -> Option<bool> {
        self.note_close(now, time);
        self.pursue_close(now, shard, |replica, env| replica.close_to_fence(env, time, began))
    }

    /// A [close](Host::close) for which nobody waits.
    pub fn close_idly(&mut self, now: Instant, shard: Shard, time: u64, began: Instant) -> Option<bool> {
        self.pursue_close(now, shard, |replica, env| replica.close_idly(env, time, began))
    }

    /// Tells the host of a time that has surely passed, which is 0 if none is known. A later time is closed only once it has
    /// been reserved (`replica/reserve.rs`). A host that is never told sends nothing about reserves.
    pub fn set_date(&mut self, now: Instant, date: u64) {
        self.env.date = Some((date, now));
    }

    /// Does what is due to learn a time that no replica's floor had passed at `since`, unless by following the date.
    /// The caller asks again until it gets that time, or `None` if it cannot at this replica.
    pub fn bound_on_floors(&mut self, now: Instant, shard: Shard, since: Instant) -> Option<Option<u64>> {
        self.pursue_close(now, shard, |replica, env| replica.bound_on_floors(env, since))
    }

    fn pursue_close<T>(
        &mut self,
        now: Instant,
        shard: Shard,
        step: impl FnOnce(&mut Replica, &mut Env) -> T,
    ) -> Option<T> {
        self.begin(now);
        self.can_pass(shard).then_some(())?;
        let replica = self.replicas.get_mut(shard)?;
        let outcome = step(replica, &mut self.env);
        self.taking_census.extend(replica.is_taking_census().then_some(shard));
        self.finish();
        Some(outcome)
    }

    /// Takes the next step of [fencing](Replica::fence_absent) the shard's absent leaders, and returns whether an attempt has ended.
    pub(super) fn advance_fence(&mut self, shard: Shard) -> bool {
        let Some(replica) = self.replicas.get_mut(shard) else { return false };
        let has_ended = replica.advance_absences(&mut self.env);
        self.fencing.extend(replica.is_fencing().then_some(shard));
        self.taking_census.extend(replica.is_taking_census().then_some(shard));
        has_ended
    }

    pub(super) fn advance_fences(&mut self) {
        for shard in std::mem::take(&mut self.fencing) {
            if self.advance_fence(shard) {
                self.wake_reads_in_doubt(shard);
            }
        }
    }

    /// Lets the reads look again that wait for word of a shard's proposals.
    pub(super) fn wake_reads_in_doubt(&mut self, shard: Shard) {
        let waiting = self.replicas.get_mut(shard).map(|replica| std::mem::take(&mut replica.in_doubt));
        for group in waiting.into_iter().flatten() {
            if self.groups.is_busy(group) {
                self.enter(group, Input::Poll);
            }
        }
    }

    pub(super) fn advance_censuses(&mut self) {
        let Host { env, replicas, groups, taking_census, .. } = self;
        let shards = env.settings.shards;
        taking_census.retain(|&shard| {
            let Some(replica) = replicas.get_mut(shard) else { return false };
            let in_memory =
                groups.heard().map(|(group, _)| group).filter(|group| group.shard(shards) == shard);
            replica.advance_census(env, in_memory, |group| groups.progress(group));
            replica.is_taking_census()
        });
    }

    /// The highest time that [`Host::close`] has found closed, since the replica came into good standing.
    pub fn closed_until(&self, shard: Shard) -> u64 {
        self.replicas.get(shard).map_or(0, |replica| replica.closed_until())
    }

    /// Whether [`Host::close`] lacks no more than a census for that time.
    pub fn lacks_only_a_census(&self, shard: Shard, time: u64) -> bool {
        self.replicas.get(shard).is_some_and(|replica| replica.closed_to_count_until() >= time)
    }

    /// The [closed time](Host::closed_until), if the group's copy on this disk has every entry below it, and otherwise 0.
    pub fn applied_until(&self, id: GroupId) -> u64 {
        let (closed, mut lag) = (self.closed_until(id.shard(self.env.settings.shards)), Lag::Loading);
        let has_all = !self.still_lags(id, &Footprint::Everything, &mut lag)
            || (matches!(lag, Lag::Until(_))
                && self.groups.busy(id).is_some_and(|it| it.has_all_below(closed)));
        if has_all { closed } else { 0 }
    }

    /// The entries that this replica proposes give only higher versions than this. It never falls.
    pub fn floor(&self, shard: Shard) -> u64 {
        self.replicas.get(shard).map_or(0, |replica| replica.floor(self.env.me.region))
    }
}
