//! Doing the work in this node's [due lists](quorate_entity::due): deleting expired entities, and having groups forget old deletions.
//!
//! Every replica has its own lists. The regions take turns by the shard in going first, and each later one finds the work done. Work
//! that is done twice does no harm, and work that fails is found again, since its group stays in the list.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use prometheus::{IntCounterVec, register_int_counter_vec};
use quorate_cluster::{Clocks, ClusterMap, Expiry, Present, SYSTEM_GROUP};
use quorate_entity::due::{Finding, List, Look, Policies};
use quorate_entity::{Commit, Outcome, ReadSet};
use quorate_protocol::version::Feature;
use quorate_protocol::{GroupId, Shard, TxnId};
use quorate_storage::{Due, Store};
use quorate_turn::chores;
use quorate_worker::{CommitRequest, Worker};

use super::Membership;
use crate::{Error, Router};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Deletions have days to spare, so a node leaves them alone for this long after its start.
const FIRST_TIDY_AFTER: Duration = Duration::from_secs(600);
/// With this variable in its environment, a node does not wait for that.
const TEST_VARIABLE: &str = "QUORATE_TEST_TIDY_AT_ONCE";
/// A round takes so many entries from the lists, and works on so many groups at a time.
const ENTRIES_AT_ONCE: usize = 2048;
const GROUPS_AT_ONCE: usize = 64;
/// One step forgets only a few outcomes, so a group gets up to so many in a round.
const TIDIES_AT_ONCE: usize = 32;
/// A group that has work is looked at again after so many seconds.
const RETRY_SECONDS: u64 = 5;
/// A delete gets its slot no later than this after the current read of its policy has begun. That read is repeated after a second.
pub(super) const MANDATE_LASTS: Duration = Duration::from_secs(5);
const MANDATE_RENEWED_AFTER: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
const SECOND: u64 = 1_000_000;

static DONE: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "The deletes of expired entities, and the steps that forget old deletions, which this node has had decided.";
    register_int_counter_vec!("quorate_due_work_total", help, &["kind"]).expect("the name is used once")
});

/// The policies as a current read has shown them, and when that began.
type Mandate = tokio::sync::Mutex<Option<(Instant, Arc<Expiry>)>>;

/// What one round looks for in the lists.
struct Round {
    /// Each with this region's rank there, the lowest first.
    shards: Vec<(u64, Shard)>,
    /// Each with its time.
    lists: Vec<(List, u64)>,
    policies: Policies,
    /// The cluster's running time.
    running: u64,
}

impl Round {
    fn may_find_any(&self, store: &Store) -> bool {
        let has_any = |&(list, now): &(List, u64)| {
            self.shards.iter().any(|it| store.may_have_due(it.1, list, now / SECOND))
        };
        self.lists.iter().any(has_any)
    }

    /// Reviews the first entries that are due. Returns the groups that have work, and whether more entries may be due.
    fn review(&self, store: &Store) -> quorate_storage::Result<(Vec<(List, GroupId)>, bool)> {
        let (mut work, mut left) = (Vec::new(), ENTRIES_AT_ONCE);
        for &(list, now) in &self.lists {
            for &(rank, shard) in &self.shards {
                if left == 0 || !store.may_have_due(shard, list, now / SECOND) {
                    continue;
                }
                if list == List::Deletions {
                    store.list_old_groups(shard)?;
                }
                let mut seen = BTreeSet::new();
                for due in store.due(shard, list, now / SECOND, left)? {
                    let look = Look { group: due.group, now, rank };
                    let has_work = store.review(due, now / SECOND + RETRY_SECONDS, |view| match list {
                        List::Expiry => look.for_expiry(view, &self.policies),
                        List::Deletions => {
                            Ok(look.for_deletions(view)?.or(look.for_outcomes(view, self.running)?))
                        }
                    })?;
                    work.extend((has_work && seen.insert(due.group)).then_some((list, due.group)));
                    left -= 1;
                }
            }
        }
        Ok((work, left == 0))
    }
}

fn unavailable(why: impl ToString) -> Error {
    Error::Unavailable { why: why.to_string(), sent: false }
}

async fn in_background<T: Send + 'static>(
    work: impl FnOnce() -> quorate_storage::Result<T> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(unavailable)?.map_err(unavailable)
}

impl Membership {
    pub(super) async fn keep_doing_what_is_due(self: Arc<Self>) {
        let is_hurried = std::env::var_os(TEST_VARIABLE).is_some();
        let tidies_from = Instant::now() + if is_hurried { Duration::ZERO } else { FIRST_TIDY_AFTER };
        while !self.node.workers.failure().has_happened() {
            let round = self.do_what_is_due(Instant::now() >= tidies_from).await;
            if chores::note("deleting what has expired", round) != Some(true) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }

    /// One round. Returns whether more may be due.
    async fn do_what_is_due(&self, may_tidy: bool) -> Result<bool, Error> {
        let (map, store) = (self.map(), self.node.store.clone());
        let Some(clocks) =
            self.node.clock.showing().filter(|_| map.allows(Feature::Expiry) && !self.is_cut_off())
        else {
            return Ok(false);
        };
        let round = self.plan_round(&map, clocks, may_tidy).await?;
        if !round.may_find_any(&store) {
            return Ok(false);
        }
        let (work, has_more) = in_background(move || round.review(&store)).await?;
        let (mandate, count) = (&Mandate::default(), work.len());
        let working = stream::iter(work).map(|(list, group)| async move {
            match list {
                List::Expiry => self.expire(group, mandate).await,
                List::Deletions => self.tidy(group).await.map(|()| false),
            }
        });
        let endings: Vec<Result<bool, Error>> = working.buffer_unordered(GROUPS_AT_ONCE).collect().await;
        let has_more = has_more || endings.iter().any(|it| matches!(it, Ok(true)));
        let mut failures = Vec::from_iter(endings.into_iter().filter_map(Result::err));
        // Single groups that cannot be written have their own reports.
        if failures.len() == count && count > 1 { Err(failures.remove(0)) } else { Ok(has_more) }
    }

    async fn plan_round(&self, map: &ClusterMap, clocks: Clocks, may_tidy: bool) -> Result<Round, Error> {
        let (me, regions) = (self.node.id, map.quorum().count());
        let Present { policies, time, overdue, .. } = self.present_of(&map.expiry(), clocks);
        // Nodes wait for different times, so that one does it.
        let patience = (me.region.index() as u64 * 10 + u64::from(me.number % 10)) * SECOND;
        if overdue.is_some_and(|it| it >= patience) {
            let renew = |map: &mut ClusterMap| {
                if let Some(Present { expiry, overdue: Some(_), .. }) = self.present(&map.expiry()) {
                    map.set_expiry(&expiry);
                }
                Ok(())
            };
            self.change_map(Instant::now() + TIMEOUT, renew).await?;
        }
        // A group's deletions are forgotten by the slowest clock, so that fast ones make no device begin again.
        let slowest = clocks.slowest.min(clocks.date);
        let tidying = may_tidy.then(|| (List::Deletions, map.offsets().stamp(slowest)));
        // Without a policy, the entries that are left lead to nothing, and only have to go.
        let expiring = time.or(may_tidy.then_some(slowest)).map(|time| (List::Expiry, time));
        let lists = Vec::from_iter(expiring.into_iter().chain(tidying));
        let own = map
            .shards()
            .filter(|&shard| !lists.is_empty() && map.place(shard, me.region).holder == me.number);
        let mut shards =
            Vec::from_iter(own.map(|it| (((me.region.index() + usize::from(it.0)) % regions) as u64, it)));
        shards.sort_unstable();
        Ok(Round { shards, lists, running: self.node.clock.wall.running_time(), policies })
    }

    /// A salvage of the map's shard pauses the policies once the map has noted it. Until then, there are none.
    async fn current_expiry(&self, deadline: Instant) -> Result<Expiry, Error> {
        let (map, shard) = (self.current_map(deadline).await?, self.shard_of(SYSTEM_GROUP));
        let salvage = self.last_salvage(shard, deadline).await?;
        let is_unnoted = salvage.is_some_and(|salvage| map.breaks().is_none_or(|it| it.lack(shard, salvage)));
        Ok(if is_unnoted { Expiry::default() } else { map.expiry() })
    }

    /// The current policies, and until when they may be acted on.
    async fn mandate(&self, mandate: &Mandate) -> Result<(Arc<Expiry>, Instant), Error> {
        let mut known = mandate.lock().await;
        if known.as_ref().is_none_or(|(began, _)| began.elapsed() > MANDATE_RENEWED_AFTER) {
            let began = Instant::now();
            // A failure counts as no policy, so that the round's other groups do not each wait for another.
            let read = self.current_expiry(began + TIMEOUT).await;
            let began = if read.is_ok() { began } else { Instant::now() };
            *known = Some((began, Arc::new(read.as_ref().ok().cloned().unwrap_or_default())));
            read?;
        }
        let (began, expiry) = known.clone().expect("it has been read");
        Ok((expiry, began + MANDATE_LASTS))
    }

    /// Deletes a group's first expired entities, as a confirmed state shows them. Their base versions spare those that have been written since.
    /// Returns whether it has entered the group again for the next round, because more may have expired.
    async fn expire(&self, group: GroupId, mandate: &Mandate) -> Result<bool, Error> {
        let (workers, deadline) = (&self.node.workers, Instant::now() + TIMEOUT);
        let confirm =
            move |worker: Rc<Worker>| async move { worker.confirmed_view(group, false, deadline).await };
        let confirming = workers.owners().call(workers.options().partition_of(group), confirm);
        let view = tokio::time::timeout_at(deadline.into(), confirming).await.map_err(unavailable)?;
        let view = view.map_err(|why| unavailable(format!("group {group} cannot be read: {why:?}")))?;
        let (expiry, _) = self.mandate(mandate).await?;
        let Some(Present { policies: found_by, time: Some(now), .. }) = self.present(&expiry) else {
            return Ok(false);
        };
        let look = Look { group, now, rank: 0 };
        let view = view.reaching(quorate_storage::Reach::Sweep);
        let expired = in_background(move || look.expired(&view, &found_by)).await?;
        let is_full = expired.is_full();
        for deletes in expired.commits {
            let ((current, deadline), count) = (self.mandate(mandate).await?, deletes.len());
            if current.policies != expiry.policies {
                return Ok(false);
            }
            let commit = |id, begun, now| Commit::new(id, begun, now, ReadSet::default(), deletes);
            if !matches!(self.send(group, commit, deadline).await?, Outcome::Committed(_)) {
                return Ok(false);
            }
            DONE.with_label_values(&["expiry"]).inc_by(count as u64);
        }
        if is_full {
            // The groups that have been due for longer come first.
            self.node.store.enter_due(Due { list: List::Expiry, second: now / SECOND, group });
        }
        Ok(is_full)
    }

    async fn tidy(&self, group: GroupId) -> Result<(), Error> {
        let Some(clocks) = self.node.clock.showing() else { return Ok(()) };
        let stamp = self.map().offsets().stamp(clocks.slowest);
        for _ in 0..TIDIES_AT_ONCE {
            let tidy = |id, begun, now| Commit::tidy(id, begun, stamp.min(now));
            self.send(group, tidy, Instant::now() + TIMEOUT).await?;
            DONE.with_label_values(&["tidy"]).inc();
            let (store, running) = (self.node.store.clone(), self.node.clock.wall.running_time());
            let look = Look { group, now: stamp, rank: 0 };
            let find = move || look.for_outcomes(&store.view(group, quorate_storage::Reach::Sweep)?, running);
            if in_background(find).await? != Finding::Work {
                break;
            }
        }
        Ok(())
    }

    /// Has the commit decided that `make` makes of an id and its two stamps.
    async fn send(
        &self,
        group: GroupId,
        make: impl FnOnce(TxnId, u64, u64) -> Commit,
        deadline: Instant,
    ) -> Result<Outcome, Error> {
        let (clock, routers) = (&self.node.clock, &self.node.routers);
        let now = clock.stamp_to_use(deadline).await?.version();
        let commit = make(TxnId(rand::random()), clock.wall.running_time(), now);
        let send = move |router: Rc<Router>| async move {
            let commit = commit.in_format(router.format_of_writes()).dated_by(&router.offsets());
            let txn = commit
                .into_checked_txn(group)
                .ok_or_else(|| unavailable("a commit has changed in memory"))?;
            router
                .commit(
                    CommitRequest { origin: None, group, txn, is_prepaid: false, max_result_bytes: 0 },
                    deadline,
                )
                .await
        };
        routers.call(usize::from(group.0[15]) % self.node.workers.active(), send).await
    }
}
