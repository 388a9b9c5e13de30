//! Making whole shards current for one query, and having the states confirmed on which its answer rests.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quorate_entity::global::GlobalQuery;
use quorate_entity::{Heed, Holder};
use quorate_protocol::{
    Answer, Footprint, Freshness, GroupId, Host, IfAlone, Partition, ReadStamp, ReplicaStatus, Shard, Slot,
};
use quorate_storage::Reach;
use quorate_txn::spanning::{Logs, settle};
use tokio::time::{sleep, timeout, timeout_at};

use crate::{Driver, Worker};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Each wait for other regions ends after this time, so that another region can be asked.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A census takes up to three round trips, and would take another region no fewer.
const MAX_WAIT_FOR_CENSUS: Duration = Duration::from_millis(4200);
/// A slot that is not applied by then may have lost its proposer, so its group is read, which finishes it.
const READ_AFTER: Duration = Duration::from_millis(400);
/// That read gets only this long. A minority may be without a chosen entry for seconds, and the query needs time to ask a third region.
const MAX_READ: Duration = Duration::from_millis(600);
/// A node that has not applied the end of a settled transaction by then leaves the query to another region.
const APPLIED_WITHIN: Duration = Duration::from_millis(200);
/// A query need not know of proposals that were made less than this long before it, as a read of one group need not.
const GRACE: Duration = Duration::from_secs(2);
/// So many of a partition's groups are read or confirmed at once. If more need a read, another region is quicker.
const GROUPS_AT_ONCE: usize = 256;

/// Some shards of one partition, each with how often it has been deleted, and how often groups have been stopped there.
/// While those stay the same, no copy has been replaced.
#[derive(Clone)]
pub struct Held {
    shards: BTreeMap<Shard, u32>,
    stops: u32,
}

pub fn deletions(held: &BTreeMap<Partition, Held>) -> BTreeMap<Shard, u32> {
    held.values().flat_map(|held| held.shards.clone()).collect()
}

/// How replicas come to know of the slots that a query needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Knowledge {
    /// It may lag, and so needs none.
    Needless,
    /// They have closed its time.
    Closed,
    /// They pass a barrier.
    Barrier,
}

/// The shards that are declined, unless there are none.
pub type Declining<T> = Result<T, Vec<Shard>>;

fn unless_any(declined: impl IntoIterator<Item = Shard>) -> Declining<()> {
    let declined = BTreeSet::from_iter(declined);
    if declined.is_empty() { Ok(()) } else { Err(declined.into_iter().collect()) }
}

impl Worker {
    /// Ends when this node's own copies have none of these intents. That a transaction has been settled does not prove that,
    /// since another region may have answered. Later intents do not count, so they cannot starve the query.
    pub(super) async fn outlast(&self, intents: Vec<(GroupId, Holder)>, logs: &impl Logs) -> Declining<()> {
        let overdue = self.outwait_all(intents, Heed::Wait).await.into_iter();
        let freeing = overdue.map(async |(group, holder)| {
            // Somebody else may have settled it, even if this fails.
            _ = settle(logs, holder, group).await;
            let release = timeout(APPLIED_WITHIN, self.await_release(group, holder, Heed::Wait)).await;
            (release != Ok(Ok(()))).then(|| group.shard(self.options().protocol.shards))
        });
        unless_any(join_all(freeing).await.into_iter().flatten())
    }

    /// This takes no round trip, so a shard that has moved costs its query none.
    pub(super) async fn hold_all(
        &self,
        shards: &[Shard],
        may_lag: bool,
    ) -> Declining<BTreeMap<Partition, Held>> {
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        shards
            .iter()
            .for_each(|&it| asked.entry(it.partition(self.options().partitions)).or_default().push(it));
        self.on_partitions(asked, move |_, driver, shards| async move { hold(&driver, shards, may_lag) })
            .await
    }

    pub(super) async fn all_lag_at_most(
        &self,
        held: &BTreeMap<Partition, Held>,
        lag: Option<Duration>,
    ) -> bool {
        let Some(lag) = lag else { return true };
        let looks = self.on_partitions(held.clone(), move |_, driver, held| async move {
            let lags_more = |&shard: &Shard| {
                !driver.look(|host, _| host.shard_lags_at_most(crate::boot_clock(), shard, lag))
            };
            unless_any(held.shards.into_keys().filter(lags_more))
        });
        looks.await.is_ok()
    }

    /// Closes a time in all these shards.
    pub(super) async fn close_all(&self, held: &BTreeMap<Partition, Held>, time: u64) -> Declining<()> {
        let closing = self.on_partitions(held.clone(), move |_, driver, held| async move {
            let shards = Vec::from_iter(held.shards.into_keys());
            unless_any(close(&driver, &shards, time).await)
        });
        closing.await.map(drop)
    }

    /// Keeps the old proposals of absent regions from applying after a query has missed them. A query cannot name its groups,
    /// and so cannot fence them one by one. It closes the present time instead, which a confirmed clock must give as `now`,
    /// or a later time if a fast clock may have raised their floors beyond that.
    pub(super) async fn bar_the_absent(
        &self,
        held: &BTreeMap<Partition, Held>,
        now: Option<quorate_entity::Stamp>,
    ) -> Declining<()> {
        let barring = self.on_partitions(held.clone(), move |_, driver, held| async move {
            let began = crate::boot_clock();
            let is_in_doubt =
                |&shard: &Shard| driver.look(|host, _| host.may_miss_proposals(began, shard, GRACE));
            let shards = Vec::from_iter(held.shards.into_keys().filter(is_in_doubt));
            let Some(now) = now.map(|it| it.surely_passed()) else { return unless_any(shards) };
            let lately = now.saturating_sub(GRACE.as_micros() as u64);
            let mut to_close = BTreeMap::<_, Vec<_>>::new();
            for (shard, bound) in
                driver.bounds_on_floors(&shards, began - GRACE, LOOK_EVERY, may_wait()).await?
            {
                let above_floors = bound.saturating_add(1);
                if driver.closed(&[shard]) < lately.max(above_floors) {
                    to_close.entry(now.max(above_floors)).or_default().push(shard);
                }
            }
            let closes = to_close.iter().map(|(&time, shards)| close(&driver, shards, time));
            unless_any(join_all(closes).await.into_iter().flatten())
        });
        barring.await.map(drop)
    }

    /// A time that all these shards have closed. If a query of this footprint `may_lag`, it is 0 unless they have applied all that they know of.
    pub(super) async fn closed_in_all(
        &self,
        held: &BTreeMap<Partition, Held>,
        footprint: Footprint,
        may_lag: bool,
    ) -> u64 {
        let times = self.on_partitions(held.clone(), move |worker, driver, held| async move {
            let shards = Vec::from_iter(held.shards.into_keys());
            shards.iter().for_each(|&it| worker.note_read(it));
            let lags = || {
                driver.look(|host, _| host.lagging(&shards, &footprint, 0).is_none_or(|it| !it.is_empty()))
            };
            Ok(if may_lag && lags() { 0 } else { driver.closed(&shards) })
        });
        times.await.ok().and_then(|times| times.into_values().min()).unwrap_or(0)
    }

    pub(super) async fn make_all_current(
        &self,
        held: &BTreeMap<Partition, Held>,
        query: &Arc<GlobalQuery>,
        knowledge: Knowledge,
    ) -> Declining<()> {
        let shared = query.clone();
        let current = self.on_partitions(held.clone(), move |worker, driver, held| async move {
            worker.make_current(&driver, &held, &shared, knowledge).await
        });
        current.await.map(drop)
    }

    pub(super) async fn confirm_in_all(
        &self,
        held: BTreeMap<Partition, Held>,
        states: &[(GroupId, Slot)],
    ) -> Declining<()> {
        let mut doubts =
            BTreeMap::from_iter(held.into_iter().map(|(partition, held)| (partition, (held, Vec::new()))));
        for &(group, slot) in states {
            doubts
                .entry(self.options().partition_of(group))
                .and_modify(|(_, states)| states.push((group, slot)));
        }
        let confirming = self.on_partitions(doubts, |worker, driver, (held, states)| async move {
            worker.confirm_all(&driver, &held, states).await
        });
        confirming.await.map(drop)
    }

    /// Takes a step at the owner of each partition, all at once.
    async fn on_partitions<
        I: Clone + Send + 'static,
        T: Send + 'static,
        F: Future<Output = Declining<T>> + 'static,
    >(
        &self,
        inputs: BTreeMap<Partition, I>,
        step: impl FnOnce(Rc<Worker>, Rc<Driver>, I) -> F + Clone + Send + 'static,
    ) -> Declining<BTreeMap<Partition, T>> {
        let calls = inputs.into_iter().map(|(partition, input)| {
            let step = step.clone();
            self.shared.owners.call(partition, move |worker| async move {
                let driver = worker.driver(partition).clone();
                step(worker, driver, input).await.map(|done| (partition, done))
            })
        });
        let results = join_all(calls).await;
        unless_any(results.iter().filter_map(|result| result.as_ref().err()).flatten().copied())?;
        results.into_iter().collect()
    }

    /// Ends when the disk has every write to the query's kind in these shards that was acknowledged before this call.
    async fn make_current(
        &self,
        driver: &Driver,
        held: &Held,
        query: &Arc<GlobalQuery>,
        knowledge: Knowledge,
    ) -> Declining<()> {
        let (shards, footprint) = (Vec::from_iter(held.shards.keys().copied()), query.footprint());
        let mut lagging = if knowledge == Knowledge::Needless {
            driver.look(|host, _| host.unserved(&shards).collect())
        } else {
            if knowledge == Knowledge::Barrier && !is_off("QueriesPassABarrier") {
                unless_any(driver.pass_barriers(&shards, LOOK_EVERY, may_wait()).await)?;
            }
            let began = Instant::now();
            let lagging = driver.look(|host, _| host.lagging(&shards, &footprint, GROUPS_AT_ONCE));
            let Some(mut lagging) = is_off("QueriesAwaitLaggingGroups").then(BTreeMap::new).or(lagging)
            else {
                return Err(shards);
            };
            loop {
                // A new group has no rows that could rule it out, and its first apply may wait for its project's share (bug 2281).
                driver.look(|host, _| lagging.retain(|&group, _| !host.is_foreign(group, query.tenant())));
                if !lagging.values().any(|lag| lag.is_under_way()) || began.elapsed() >= READ_AFTER {
                    break;
                }
                sleep(LOOK_EVERY).await;
                driver.look(|host, _| lagging.retain(|&group, lag| host.still_lags(group, &footprint, lag)));
            }
            Vec::from_iter(lagging.into_keys())
        };
        if lagging.len() > GROUPS_AT_ONCE {
            return Err(shards);
        }
        if !lagging.is_empty() {
            let (store, query) = (self.shared.store.clone(), query.clone());
            let is_foreign = move |group| {
                let by_rows = store.view(group, Reach::Disk).and_then(|view| {
                    Ok(query.rules_out(&view, group)? || store.is_foreign(group, query.realm()))
                });
                store.unless_foreign(group, query.realm(), by_rows)
            };
            let sift = move || {
                lagging.into_iter().filter(|&it| !matches!(is_foreign(it), Ok(None | Some(true)))).collect()
            };
            lagging = self.shared.pools.reads.run(sift).await;
        }
        self.await_all(
            MAX_READ,
            lagging.into_iter().map(|group| {
                let footprint = footprint.clone();
                let read = move |host: &mut Host, now, ticket| {
                    host.read(now, ticket, group, Freshness::Survey, footprint, ReadStamp::BARRIER)
                };
                (group, driver.ask(None, read))
            }),
        )
        .await
    }

    async fn confirm_all(&self, driver: &Driver, held: &Held, states: Vec<(GroupId, Slot)>) -> Declining<()> {
        let has_doubts = !states.is_empty();
        self.await_all(
            MAX_WAIT,
            states.into_iter().map(|(group, slot)| {
                (
                    group,
                    driver.ask(None, move |host, now, ticket| {
                        host.confirm(now, ticket, group, slot, IfAlone::Wait)
                    }),
                )
            }),
        )
        .await?;
        // A confirmation could be that of a copy which has replaced the one that was read, and a deleted shard looks empty.
        let has_stopped = has_doubts && driver.all_stops() != held.stops;
        let is_replaced =
            |&(&shard, &deletions): &(&Shard, &u32)| has_stopped || driver.deletions_of(shard) != deletions;
        unless_any(held.shards.iter().filter(is_replaced).map(|(&shard, _)| shard))
    }

    /// Asks the protocol about groups, and declines the shard of each that is not readable in time.
    async fn await_all(
        &self,
        patience: Duration,
        questions: impl Iterator<Item = (GroupId, impl Future<Output = Answer>)>,
    ) -> Declining<()> {
        let (end, shards) = (Instant::now() + patience, self.options().protocol.shards);
        let answers = stream::iter(questions).map(|(group, answer)| async move {
            (timeout_at(end.into(), answer).await != Ok(Answer::Readable)).then(|| group.shard(shards))
        });
        unless_any(answers.buffer_unordered(GROUPS_AT_ONCE).collect::<Vec<_>>().await.into_iter().flatten())
    }
}

/// Returns the shards in which that time could not be closed.
async fn close(driver: &Driver, shards: &[Shard], time: u64) -> Vec<Shard> {
    let (may_wait, end) = (may_wait(), Instant::now() + MAX_WAIT_FOR_CENSUS);
    let awaits_census = |host: &Host| {
        Instant::now() < end
            && host.cut_off_from().is_none()
            && shards.iter().all(|&it| host.lacks_only_a_census(it, time))
    };
    driver.close(shards, time, LOOK_EVERY, |host| may_wait(host) || awaits_census(host)).await
}

/// Says for how long a wait for other regions that begins now may go on.
fn may_wait() -> impl Fn(&Host) -> bool {
    let end = Instant::now() + MAX_WAIT;
    move |host| Instant::now() < end && host.cut_off_from().is_none()
}

/// Whether a test build has been told to break this rule (`make test-planted-bugs`).
fn is_off(rule: &str) -> bool {
    cfg!(feature = "sabotage") && std::env::var("QUORATE_SABOTAGE").is_ok_and(|name| name == rule)
}

/// Declines the shards that this node cannot answer for.
fn hold(driver: &Driver, shards: Vec<Shard>, may_lag: bool) -> Declining<Held> {
    let serves = |&shard: &Shard| {
        driver.look(|host, _| {
            if may_lag { host.status(shard) == Some(ReplicaStatus::Good) } else { host.can_pass(shard) }
        })
    };
    unless_any(shards.iter().copied().filter(|shard| !serves(shard)))?;
    let shards = shards.into_iter().map(|shard| (shard, driver.deletions_of(shard))).collect();
    Ok(Held { shards, stops: driver.all_stops() })
}
