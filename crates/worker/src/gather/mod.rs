//! A node's part of a query without an ancestor, for some of its shards.
//!
//! 1. Each partition passes one barrier, and waits for the slots and intents that it then knows of and that write the query's kind.
//! 2. The node takes a snapshot of that kind, and searches it in the background (`search.rs`), led by indexes (`indexes.rs`).
//! 3. It waits until all states are confirmed on which the answer rests, also those that have no results.
//! 4. If more batches may follow, it keeps the snapshot, by which the next batch tells what has changed (`sessions.rs`).
//!
//! For each group that is a current read behind a barrier. A shard with a group for which it cannot be one is *declined*.

mod allowance;
mod guard;
mod indexes;
mod search;
mod sessions;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quorate_admission::{Class, Limit, Rejected, Request};
use quorate_entity::global::{GlobalQuery, Part};
use quorate_entity::{Heed, Holder};
use quorate_protocol::{
    Answer, Freshness, GroupId, IfAlone, Partition, ReadStamp, ReplicaStatus, Shard, Slot, Tenant,
};
use quorate_storage::Reach;
use quorate_txn::spanning::{Logs, settle};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout, timeout_at};

use crate::{AttemptError, Driver, Worker};
use allowance::Allowance;
use indexes::Indexes;
use search::{Ending, Search};
use sessions::{Session, Sessions};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Each wait for other regions ends after this time, so that another region can be asked.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A slot that is not applied by then may have lost its proposer, so its group is read, which finishes it.
const READ_AFTER: Duration = Duration::from_millis(400);
/// That read gets only this long. A minority may be without a chosen entry for seconds, and the query needs time to ask a third region.
const MAX_READ: Duration = Duration::from_millis(600);
/// A node that has not applied the end of a settled transaction by then leaves the query to another region.
const APPLIED_WITHIN: Duration = Duration::from_millis(200);
/// So many of a partition's groups are read or confirmed at once. If more need a read, another region is quicker.
const GROUPS_AT_ONCE: usize = 256;

/// Asks a node for its part of a query.
#[derive(Clone, Serialize, Deserialize)]
pub struct GatherRequest {
    /// The query.
    pub query: Arc<GlobalQuery>,
    /// Whose groups it is to cover.
    pub shards: Shards,
    /// It needs no barrier.
    pub may_lag: bool,
    /// It does after all, unless the node knows that it has every slot that was chosen longer ago.
    pub max_lag: Option<Duration>,
    /// About how many bytes the part may have.
    pub room: usize,
    /// It is a transaction's, so the node is to keep a guard.
    pub is_guarded: bool,
    /// This only keeps its place on the wire. It must be false, or a node of `729cc945` would look at no intents.
    pub reserved: bool,
}

/// The shards of a [`GatherRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Shards {
    /// These.
    Named(Vec<Shard>),
    /// Those of the last batch's session with this number, whose states the part must fit.
    OfSession(u64),
    /// Those of the guard with this number, in the states that it has kept.
    OfGuard(u64),
}

/// A node's answer to a [`GatherRequest`].
#[derive(Serialize, Deserialize)]
pub enum Gathering {
    /// It has covered all the shards.
    Done {
        /// What their groups have of the answer.
        part: Part,
        /// The shards.
        shards: Vec<Shard>,
        /// The number of the session that it has kept, which is to be dropped unless the query goes on.
        session: Option<u64>,
        /// The number of the guard that it has kept, which is dropped as a session is.
        guard: Option<u64>,
    },
    /// It cannot cover these shards now, or no longer has the session.
    Declined(Vec<Shard>),
    /// It no longer has some group's state at the query's time.
    Forgotten,
    /// A group has changed on both sides of the cursor.
    Broken,
    /// It has waited in vain for the intents of these transactions in these groups. Only a node of `729cc945` leaves it to the
    /// asker to settle them.
    Locked(Vec<(GroupId, Holder)>),
}

/// What a node keeps for queries without an ancestor.
#[derive(Default)]
pub(crate) struct Gatherer {
    indexes: Indexes,
    sessions: Sessions,
    guards: Sessions,
}

/// Drops what has not been used for long, or takes too much memory.
pub(crate) fn expire(shared: &crate::shared::Shared, now: Instant) {
    shared.gatherer.sessions.expire(now);
    shared.gatherer.guards.expire(now);
    let unused = shared.gatherer.indexes.expire(now);
    if !unused.is_empty() {
        shared.pools.expensive.spawn(move || drop(unused));
    }
}

/// Some shards of one partition, each with how often it has been deleted, and how often groups have been stopped there.
/// While those stay the same, no copy has been replaced.
#[derive(Clone)]
struct Held {
    shards: BTreeMap<Shard, u32>,
    stops: u32,
}

fn deletions(held: &BTreeMap<Partition, Held>) -> BTreeMap<Shard, u32> {
    held.values().flat_map(|held| held.shards.clone()).collect()
}

/// The shards that are declined, unless there are none.
type Declining<T> = Result<T, Vec<Shard>>;

fn unless_any(declined: impl IntoIterator<Item = Shard>) -> Declining<()> {
    let declined = BTreeSet::from_iter(declined);
    if declined.is_empty() { Ok(()) } else { Err(declined.into_iter().collect()) }
}

impl Worker {
    /// Gathers this node's part of a query. It may be dropped at any time. Transactions that hold it up are settled in `logs`.
    pub async fn gather(
        &self,
        request: &GatherRequest,
        logs: &impl Logs,
        deadline: Instant,
    ) -> Result<Gathering, AttemptError> {
        self.check_in_service()?;
        Ok(self.try_gather(request, logs, deadline).await?.unwrap_or_else(Gathering::Declined))
    }

    /// Lets a session go before it expires.
    pub fn drop_session(&self, number: u64) {
        self.shared.gatherer.sessions.remove(number);
        self.shared.gatherer.guards.remove(number);
    }

    async fn try_gather(
        &self,
        request: &GatherRequest,
        logs: &impl Logs,
        deadline: Instant,
    ) -> Result<Declining<Gathering>, AttemptError> {
        macro_rules! or_decline {
            ($result:expr) => {
                match $result {
                    Ok(value) => value,
                    Err(shards) => return Ok(Err(shards)),
                }
            };
        }
        let (&GatherRequest { ref query, may_lag, room, .. }, gatherer) = (request, &self.shared.gatherer);
        let (shards, earlier, frozen) = match request.shards {
            Shards::Named(ref shards) => (shards.clone(), None, None),
            Shards::OfSession(number) => {
                let session = or_decline!(gatherer.sessions.resume(number, query).ok_or_else(Vec::new));
                (session.shards.keys().copied().collect(), Some(session), None)
            }
            Shards::OfGuard(number) => {
                let session = or_decline!(gatherer.untouched(number, query).ok_or_else(Vec::new));
                (session.shards.keys().copied().collect(), None, Some(session))
            }
        };
        let held = or_decline!(self.hold_all(&shards, may_lag).await);
        let deletions = deletions(&held);
        if earlier.iter().chain(&frozen).any(|earlier| earlier.shards != deletions) {
            return Ok(Err(shards));
        }
        let may_lag = frozen.is_some() || (may_lag && self.all_lag_at_most(&held, request.max_lag).await);
        or_decline!(self.make_all_current(&held, query, may_lag).await);
        if !may_lag {
            let intents = self.intents_for(query, &deletions, Heed::Wait).await?;
            or_decline!(self.outlast(intents, logs).await);
        }

        let before = if let Shards::OfSession(number) = request.shards { Some(number) } else { None };
        let begin = || Session::begin(&self.shared.store, query, deletions, before);
        let session = frozen.map_or_else(begin, Arc::unwrap_or_clone);
        let search =
            Arc::new(Search { shared: self.shared.clone(), query: query.clone(), room, session, earlier });
        let searched = search.clone();
        let found = match self
            .read_in_background(query.tenant(), deadline, move |it| searched.run(it))
            .await?
        {
            Ok(found) => found,
            Err(Ending::Breaking) => return Ok(Ok(Gathering::Broken)),
            Err(Ending::Forgotten) => return Ok(Ok(Gathering::Forgotten)),
            Err(Ending::Damaged(group)) => return Ok(Err(vec![group.shard(self.options().protocol.shards)])),
            Err(Ending::Failed(error)) => return self.or_fail(Err(error)),
            Err(Ending::Overrun | Ending::Abandoned) => return Ok(Err(shards)),
        };
        or_decline!(self.confirm_in_all(held, &found.unconfirmed).await);
        found.receipts.into_iter().for_each(indexes::Receipt::note_confirmed);
        let session =
            query.is_batch().then(|| gatherer.sessions.keep(search.session.carrying(found.carried)));
        let guard = request.is_guarded.then(|| gatherer.guards.keep(search.session.guarding(query)));
        Ok(Ok(Gathering::Done { part: found.part, shards, session, guard }))
    }

    /// Ends when this node's own copies have none of these intents. That a transaction has been settled does not prove that,
    /// since another region may have answered. Later intents do not count, so they cannot starve the query.
    async fn outlast(&self, intents: Vec<(GroupId, Holder)>, logs: &impl Logs) -> Declining<()> {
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
    async fn hold_all(&self, shards: &[Shard], may_lag: bool) -> Declining<BTreeMap<Partition, Held>> {
        let mut asked = BTreeMap::<_, Vec<_>>::new();
        shards
            .iter()
            .for_each(|&it| asked.entry(it.partition(self.options().partitions)).or_default().push(it));
        self.on_partitions(asked, move |_, driver, shards| async move { hold(&driver, shards, may_lag) })
            .await
    }

    async fn all_lag_at_most(&self, held: &BTreeMap<Partition, Held>, lag: Option<Duration>) -> bool {
        let Some(lag) = lag else { return true };
        let looks = self.on_partitions(held.clone(), move |_, driver, held| async move {
            let lags_more = |&shard: &Shard| {
                !driver.look(|host, _| host.shard_lags_at_most(crate::boot_clock(), shard, lag))
            };
            unless_any(held.shards.into_keys().filter(lags_more))
        });
        looks.await.is_ok()
    }

    async fn make_all_current(
        &self,
        held: &BTreeMap<Partition, Held>,
        query: &Arc<GlobalQuery>,
        may_lag: bool,
    ) -> Declining<()> {
        let shared = query.clone();
        let current = self.on_partitions(held.clone(), move |worker, driver, held| async move {
            worker.make_current(&driver, &held, &shared, may_lag).await
        });
        current.await.map(drop)
    }

    async fn confirm_in_all(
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

    /// Does a project's `work` in the background: as a medium read, and if that is too short, again as a long one. The work is
    /// given a function that says when it is to end as [`Ending::Abandoned`].
    async fn read_in_background<T: Send + 'static>(
        &self,
        tenant: Tenant,
        deadline: Instant,
        work: impl Fn(&dyn Fn() -> bool) -> Result<T, Ending> + Send + Sync + 'static,
    ) -> Result<Result<T, Ending>, AttemptError> {
        let work = Arc::new(work);
        for class in [Class::MediumRead, Class::LongRead] {
            let (asked, work) = (Request::new(class, tenant).by(deadline), work.clone());
            let working = self.run_in_background(asked, move |is_abandoned| {
                let medium = (class == Class::MediumRead).then(|| Allowance::begin(Instant::now()));
                let is_over = |now| medium.as_ref().map_or(now >= deadline, |it| it.is_used_up(now));
                work(&|| is_abandoned() || is_over(Instant::now()))
            });
            match working.await? {
                Err(Ending::Abandoned) => {}
                result => return Ok(result),
            }
        }
        Err(Rejected::new(Class::LongRead, Limit::Quota).into())
    }

    /// Ends when the disk has every write to the query's kind in these shards that was acknowledged before this call.
    async fn make_current(
        &self,
        driver: &Driver,
        held: &Held,
        query: &Arc<GlobalQuery>,
        may_lag: bool,
    ) -> Declining<()> {
        let (shards, footprint) = (Vec::from_iter(held.shards.keys().copied()), query.footprint());
        let mut lagging = if may_lag {
            driver.look(|host, _| host.unserved(&shards).collect())
        } else {
            if !is_off("QueriesPassABarrier") {
                pass_barrier(driver, &shards).await?;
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
            let is_foreign = move |group| query.rules_out(&store.view(group, Reach::Disk)?, group);
            let sift =
                move || lagging.into_iter().filter(|&it| !matches!(is_foreign(it), Ok(true))).collect();
            lagging = self.shared.pools.reads.run(sift).await;
        }
        self.await_all(
            MAX_READ,
            lagging.into_iter().map(|group| {
                let footprint = footprint.clone();
                let read = move |host: &mut quorate_protocol::Host, now, ticket| {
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

async fn pass_barrier(driver: &Driver, shards: &[Shard]) -> Declining<()> {
    let end = Instant::now() + MAX_WAIT;
    let barriers =
        driver.act(|host, now| Vec::from_iter(shards.iter().map(|&it| (it, host.begin_barrier(now, it)))));
    loop {
        let states = barriers.iter().map(|&(shard, it)| (shard, driver.look(|host, _| host.has_passed(it?))));
        let waiting = Vec::from_iter(states.filter(|(_, has_passed)| *has_passed != Some(true)));
        let is_late = Instant::now() >= end;
        unless_any(waiting.iter().filter(|(_, state)| is_late || state.is_none()).map(|(shard, _)| *shard))?;
        if waiting.is_empty() {
            return Ok(());
        }
        sleep(LOOK_EVERY).await;
    }
}
