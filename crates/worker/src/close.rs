//! Closing a time in this node's replicas. They then know of every slot that can give a version up to that time, other than by an intent.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_entity::Stamp;
use quorate_protocol::{Answer, Footprint, Freshness, GroupId, Host, Partition, ReadStamp, Shard};

use crate::{AttemptError, Driver, Worker};

const LOOK_EVERY: Duration = Duration::from_millis(2);
/// Nobody waits for a close in the background, and the next follows soon.
const LOOK_IDLY_EVERY: Duration = Duration::from_millis(100);
const MAX_IDLE_WAIT: Duration = Duration::from_secs(3);
/// Floors never fall. So a jump of the date by more than this moves none, unless its shard is in use.
const MAX_UNASKED_RISE_MICROS: u64 = 120_000_000;
/// A read at the version of a group that was never written leaves this floor, which is as good as none.
pub const UNWRITTEN: u64 = 1;

impl Driver {
    /// The latest time that all these shards are known to have closed.
    pub(crate) fn closed(&self, shards: &[Shard]) -> u64 {
        self.look(|host, _| shards.iter().map(|&shard| host.closed_until(shard)).min().unwrap_or(0))
    }
}

impl Worker {
    /// Closes a time for a read of a group of this worker's, which must then have [`Freshness::Closed`].
    pub(crate) async fn close_for(
        &self,
        group: GroupId,
        time: u64,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        let (options, may_wait) =
            (self.options(), |host: &Host| Instant::now() < deadline && host.cut_off_from().is_none());
        let (shard, driver) =
            (group.shard(options.protocol.shards), self.driver(options.partition_of(group)));
        let is_closed = driver.close_to_fence(shard, time, LOOK_EVERY, may_wait).await;
        self.check_majority(group)?;
        is_closed.then_some(()).ok_or(AttemptError::Elsewhere)
    }

    /// The same, and it waits until the group has all writes up to that time which bear on these `reads`.
    pub(crate) async fn close_and_apply(
        &self,
        group: GroupId,
        time: u64,
        reads: Footprint,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        self.close_for(group, time, deadline).await?;
        let reading = self.driver(self.options().partition_of(group)).ask(None, |host, now, ticket| {
            host.read(now, ticket, group, Freshness::Closed(time), reads, ReadStamp::NONE)
        });
        match reading.await {
            Answer::Readable => Ok(()),
            refusal => Err(self.explain(group, refusal)),
        }
    }

    /// A time below which none of this node's shards gives a version any more, as of [`Worker::note_floors`].
    pub fn lowest_floor(&self) -> u64 {
        self.shared.lowest_floor.load(Relaxed)
    }

    /// Brings that up to date.
    pub async fn note_floors(&self) {
        let (partitions, shards) = (self.options().partitions, self.options().protocol.shards);
        let lowest = move |host: &Host| {
            (0..shards).map(Shard).filter(|&it| host.can_pass(it)).map(|it| host.floor(it)).min()
        };
        let ask = |partition| {
            self.shared.owners.ask(Partition(partition), move |driver| driver.look(|host, _| lowest(host)))
        };
        let floors = join_all((0..partitions).map(ask)).await;
        self.shared.lowest_floor.store(floors.into_iter().flatten().min().unwrap_or(0), Relaxed);
    }

    /// [Tells](Host::set_date) every partition of the date, if it is confirmed, and of the cluster's version.
    pub async fn set_date(&self, date: Option<Stamp>, version: u32) {
        let (now, date) = (crate::boot_clock(), date.map_or(0, Stamp::surely_passed));
        let tell = |partition| {
            self.shared.owners.ask(Partition(partition), move |driver| {
                driver.act(|host, _| {
                    host.set_date(now, date);
                    host.set_version(version)
                })
            })
        };
        join_all((0..self.options().partitions).map(tell)).await;
    }

    /// Closes the time of `age` microseconds ago in all of this node's shards, so that a reply can have a recent time without a wait.
    /// A shard whose floor is far behind only stays closed up to that, unless it is being read, and the date `is_trusted`.
    /// One that has no floor gets its first if the date `may_begin` that.
    ///
    /// No stamp falls below a rise of the offset again, so floors follow a rise whatever the date is, once it has that age.
    pub async fn keep_closed(&self, now: Stamp, age: u64, [may_begin, is_trusted]: [bool; 2]) {
        let time = now.surely_passed().saturating_sub(age);
        let risen_at = if now.risen_at() <= time { now.risen_at() } else { 0 };
        let close = move |partition| {
            self.shared.owners.call(partition, move |worker| async move {
                let (options, driver) = (worker.options(), worker.driver(partition));
                let is_due = |&shard: &Shard| {
                    let floor = driver.look(|host, _| host.floor(shard));
                    let was_read = worker.shared.was_read[usize::from(shard.0)].swap(false, Relaxed);
                    (was_read && is_trusted)
                        || (floor <= UNWRITTEN && may_begin)
                        || time <= floor.saturating_add(MAX_UNASKED_RISE_MICROS)
                };
                let shards = (0..options.protocol.shards)
                    .map(Shard)
                    .filter(|it| it.partition(options.partitions) == partition);
                let (due, behind): (Vec<_>, Vec<_>) = shards.partition(is_due);
                let is_below_rise = |&shard: &Shard| {
                    (UNWRITTEN + 1..risen_at).contains(&driver.look(|host, _| host.floor(shard)))
                };
                let (below_rise, behind): (Vec<_>, Vec<_>) = behind.into_iter().partition(is_below_rise);
                let floor = driver.look(|host, _| behind.iter().map(|&it| host.floor(it)).min().unwrap_or(0));
                let end = Instant::now() + MAX_IDLE_WAIT;
                for (shards, time) in [(due, time), (below_rise, risen_at), (behind, floor)] {
                    driver.close_idly(&shards, time, LOOK_IDLY_EVERY, |_| Instant::now() < end).await;
                }
            })
        };
        join_all((0..self.options().partitions).map(Partition).map(close)).await;
    }

    /// Lets [`Worker::keep_closed`] know that a shard is in use.
    pub(crate) fn note_read(&self, shard: Shard) {
        let was_read = &self.shared.was_read[usize::from(shard.0)];
        if !was_read.load(Relaxed) {
            was_read.store(true, Relaxed);
        }
    }

    /// A closed time, up to which a read that begins now will find every entry of this group applied. It is 0 if there is none.
    pub(crate) fn closed_for(&self, group: GroupId, freshness: Option<Freshness>) -> u64 {
        let options = self.options();
        let shard = group.shard(options.protocol.shards);
        self.note_read(shard);
        self.driver(options.partition_of(group)).look(|host, _| match freshness {
            None | Some(Freshness::Provisional) => host.applied_until(group),
            Some(Freshness::Closed(time)) => host.closed_until(shard).max(time),
            Some(_) => host.closed_until(shard),
        })
    }
}
