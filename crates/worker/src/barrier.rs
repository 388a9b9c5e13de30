//! Passing a barrier, or closing a time, in whole shards, as queries without an ancestor, their checks, surveys, backups and watches do.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::{Host, Instant, Shard};

use crate::Driver;

impl Driver {
    /// Ends when the replicas of these shards know of every slot that was chosen before this call, and returns the shards for
    /// which that has failed. It looks `every` so often, for as long as it `may_wait`.
    pub(crate) async fn pass_barriers(
        &self,
        shards: &[Shard],
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> Vec<Shard> {
        let begun =
            self.act(|host, now| Vec::from_iter(shards.iter().map(|&it| (it, host.begin_barrier(now, it)))));
        self.await_shards(begun, every, may_wait, |_, barrier| self.look(|host, _| host.has_passed(barrier?)))
            .await
    }

    /// The same for [closing](Host::close) a time, which the cluster's version must allow.
    pub async fn close(
        &self,
        shards: &[Shard],
        time: u64,
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> Vec<Shard> {
        let begun = Vec::from_iter(shards.iter().map(|&it| (it, crate::boot_clock())));
        let is_closed = |shard, began| self.act(|host, now| host.close(now, shard, time, began));
        self.await_shards(begun, every, may_wait, is_closed).await
    }

    /// The same if nobody waits for it.
    pub async fn close_idly(
        &self,
        shards: &[Shard],
        time: u64,
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> Vec<Shard> {
        let begun = Vec::from_iter(shards.iter().map(|&it| (it, crate::boot_clock())));
        let is_closed = |shard, began| self.act(|host, now| host.close_idly(now, shard, time, began));
        self.await_shards(begun, every, may_wait, is_closed).await
    }

    /// The same for [one group](Host::close_to_fence) of a shard. It returns whether the time is closed.
    pub(crate) async fn close_to_fence(
        &self,
        shard: Shard,
        time: u64,
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> bool {
        let is_closed = |shard, began| self.act(|host, now| host.close_to_fence(now, shard, time, began));
        self.await_shards(vec![(shard, crate::boot_clock())], every, may_wait, is_closed).await.is_empty()
    }

    /// For each shard, a [bound](Host::bound_on_floors) on its replicas' floors at `since`, unless some shards give none.
    pub(crate) async fn bounds_on_floors(
        &self,
        shards: &[Shard],
        since: Instant,
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> Result<BTreeMap<Shard, u64>, Vec<Shard>> {
        let bounds = RefCell::new(BTreeMap::new());
        let is_known = |shard, ()| {
            let bound = self.act(|host, now| host.bound_on_floors(now, shard, since))?;
            bounds.borrow_mut().extend(bound.map(|bound| (shard, bound)));
            Some(bound.is_some())
        };
        let failed =
            self.await_shards(shards.iter().map(|&it| (it, ())).collect(), every, may_wait, is_known).await;
        if failed.is_empty() { Ok(bounds.into_inner()) } else { Err(failed) }
    }

    async fn await_shards<T: Copy>(
        &self,
        mut waiting: Vec<(Shard, T)>,
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
        is_done: impl Fn(Shard, T) -> Option<bool>,
    ) -> Vec<Shard> {
        let mut failed = Vec::new();
        loop {
            let may_wait = self.look(|host, _| may_wait(host));
            waiting.retain(|&(shard, begun)| {
                let is_done = is_done(shard, begun).filter(|&it| it || may_wait);
                failed.extend(is_done.is_none().then_some(shard));
                is_done == Some(false)
            });
            if waiting.is_empty() {
                return failed;
            }
            tokio::time::sleep(every).await;
        }
    }
}
