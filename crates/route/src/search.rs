//! Finding a node that can answer: the one that holds the shard in this region, or else the nearest other.
//!
//! Sending a request to several nodes is always safe, because the log applies a transaction once. So a stale map,
//! a dead node or a failover costs a hop, and the client sees none of them. A node that is merely slow is *hedged*:
//! another is asked as well. What an overloaded node refuses may *overflow* to the nearest other region, once.
//! Hedges and further rounds have a [budget](crate::RetryBudget).

use std::collections::BTreeSet;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use prometheus::{IntCounter, register_int_counter};
use quorate_admission::{Limit, Rejected};
use quorate_protocol::{NodeId, Quorum, RegionId, RegionSet, Shard, Tenant};
use tokio::time::{sleep_until, timeout_at};

use crate::{AttemptError, Error, Router, Vantage};

/// Long enough for any failover, and short enough for a client to hear within five seconds.
pub const ROUTE_TIMEOUT: Duration = Duration::from_millis(4500);
/// Why a group is unavailable that no replica will serve by itself.
pub const STOPPED: &str = "this group is stopped, because its replicas differ and no majority of them agrees, or all its \
                           copies are damaged: an operator must look at `quorate status`";
/// A node that shows signs of life, but has not answered by now, is hedged.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A large commit is slow by nature, and each hedge puts another copy of it on every link and every disk.
const HEDGE_LARGE_AFTER: Duration = Duration::from_millis(2800);
/// One that shows none is hedged sooner. The router looks this long after asking it, and then often.
const FIRST_LOOK: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
/// When all regions are overloaded, a second refusal must not add much to the cost of the first. So after
/// one, nothing overflows for this long. See `journal/speed/the-slowest-of-sixty.md`.
const NO_OVERFLOW_FOR: Duration = Duration::from_millis(500);
/// The links count as full for this long after a node has said so.
const LINKS_FULL_FOR: Duration = Duration::from_secs(1);

pub static OVERFLOWED: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Requests that another region served, because this one's node was overloaded.";
    register_int_counter!("quorate_overflowed_total", help).expect("the name is used once")
});

/// What is the same for all attempts at one request.
#[derive(Clone, Copy)]
struct Plan {
    tenant: Tenant,
    shard: Shard,
    first: NodeId,
    began: Instant,
    hedge_after: Duration,
    /// When the router stops trying, and when its caller stops waiting.
    give_up: Instant,
    deadline: Instant,
}

/// What the attempts at one request have come to.
struct Search<'a, T> {
    running: FuturesUnordered<LocalBoxFuture<'a, (NodeId, Result<T, AttemptError>)>>,
    asked: BTreeSet<NodeId>,
    /// The nodes whose attempts have failed.
    failed: BTreeSet<NodeId>,
    /// The node of each attempt that the budget has paid for.
    paid: Vec<NodeId>,
    silent: RegionSet,
    stopped: RegionSet,
    /// The regions that lack the state at a read's time.
    forgetful: RegionSet,
    /// An attempt that has ended may have had an effect.
    sent: bool,
    /// A refusal that would hold in any region, and the node that gave it.
    refusal: Option<(NodeId, Rejected)>,
}

impl<R: Vantage> Router<R> {
    /// `attempt` is given a node to ask, whether this is overflow, and the time after which nobody waits for its answer.
    pub async fn route<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        tenant: Tenant,
        shard: Shard,
        is_large: bool,
        deadline: Instant,
        attempt: impl Fn(NodeId, bool, Instant) -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        if began >= deadline {
            return Err(Error::Deadline { sent: false });
        }
        let (first, give_up) = (self.replicas.first_choice(shard), deadline.min(began + ROUTE_TIMEOUT));
        let hedge_after = if is_large { HEDGE_LARGE_AFTER } else { HEDGE_AFTER };
        let plan = Plan { tenant, shard, first, began, hedge_after, give_up, deadline };
        let mut opening = pin!(attempt(first, false, give_up));
        let (hedge, mut look) = (give_up.min(began + hedge_after), began + FIRST_LOOK);
        let failure = loop {
            match timeout_at(look.min(hedge).into(), &mut opening).await {
                Ok(Ok(answer)) => {
                    self.budget.note_answer();
                    return Ok(answer);
                }
                Ok(Err(AttemptError::Refused(rejected))) if rejected.is_local() => {
                    return Box::pin(self.overflow(plan, rejected, attempt)).await;
                }
                Ok(Err(error)) => break Some(error),
                Err(_) if look >= hedge || self.replicas.is_quiet(first) => break None,
                Err(_) => look = Instant::now() + LOOK_EVERY,
            }
        };
        Box::pin(self.search(plan, failure.ok_or(opening), attempt)).await
    }

    /// Goes on after the first choice has failed, or while its attempt is still running.
    async fn search<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        Plan { tenant, shard, first, began, hedge_after, give_up, deadline }: Plan,
        opening: Result<AttemptError, Pin<&mut F>>,
        attempt: impl Fn(NodeId, bool, Instant) -> F,
    ) -> Result<T, Error> {
        let mut search = Search::new();
        match opening {
            Ok(error) => self.note(&mut search, first, error)?,
            Err(running) => search.add(first, running),
        }
        let (mut untried, mut stalled) = (self.candidates(shard), None);
        untried.retain(|&node| node != first);
        while Instant::now() < give_up {
            // Requests that cannot succeed must leave room for those that can, such as snapshot reads.
            if stalled.is_none() && began.elapsed() >= HEDGE_AFTER {
                stalled = Some(self.replicas.admit_stalled(tenant).await.map_err(|rejected| {
                    search.refusal = Some((self.floors.me, rejected));
                    self.unavailable(&search)
                })?);
            }
            let mut wait = hedge_after;
            match untried.pop() {
                Some(node) if search.asked.contains(&node) => continue,
                Some(node) if self.may_ask(&mut search, node) => {
                    search.add(node, attempt(node, false, give_up))
                }
                Some(_) if search.running.is_empty() => continue,
                Some(node) => {
                    untried.push(node);
                    wait = PAUSE_BETWEEN_ROUNDS;
                }
                None => (untried, wait) = (self.candidates(shard), PAUSE_BETWEEN_ROUNDS),
            }
            tokio::select! {
                Some((node, result)) = search.running.next() => match result {
                    Ok(answer) => {
                        self.budget.note_answer();
                        self.budget.refund(if search.paid.contains(&node) { search.paid.len() } else { 0 });
                        return Ok(answer);
                    }
                    Err(error) => self.note(&mut search, node, error)?,
                },
                () = sleep_until(give_up.min(Instant::now() + wait).into()) => {}
            }
        }
        // A busy node may itself have cut the deadline short, and its client must still hear that there is no majority.
        Err(
            if give_up < deadline
                || self.quorum().count() - self.silent(&search).len() < self.quorum().majority()
            {
                self.unavailable(&search)
            } else {
                Error::Deadline { sent: search.may_take_effect() }
            },
        )
    }

    /// Whether one more node may be asked now. Each node's first turn after a failure is free, unless it is abroad, and the
    /// links or the cores are full. A call that one full node has passed on would otherwise go to each of the others.
    fn may_ask<T>(&self, search: &mut Search<T>, node: NodeId) -> bool {
        let (is_hedge, is_abroad) = (!search.running.is_empty(), node.region != self.replicas.region());
        let was_refused = self.links_refused.get().is_some_and(|at| at.elapsed() < LINKS_FULL_FOR);
        let is_way_full = is_abroad && (was_refused || self.replicas.are_links_full());
        // When nodes or links are slow because they are busy, hedges only make them slower.
        if is_hedge && (is_way_full || self.replicas.is_overloaded()) {
            return false;
        }
        if is_hedge
            || is_way_full
            || (is_abroad && (search.failed.contains(&node) || self.replicas.are_cores_short()))
        {
            if !self.budget.try_spend(Instant::now()) {
                return false;
            }
            search.paid.push(node);
        }
        true
    }

    /// The first choice has refused the request, and done nothing. Of many machines, some are always slow, and
    /// without this the slowest would set the rate at which a whole cluster begins to fail its clients.
    async fn overflow<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        Plan { shard, first, give_up, .. }: Plan,
        rejected: Rejected,
        attempt: impl Fn(NodeId, bool, Instant) -> F,
    ) -> Result<T, Error> {
        let may_overflow = self.replicas.do_others_have_room()
            && self.overflow_refused.get().is_none_or(|refused| refused.elapsed() >= NO_OVERFLOW_FOR);
        let nearest = || self.candidates(shard).into_iter().rfind(|node| node.region != first.region);
        let Some(neighbour) = may_overflow.then(nearest).flatten() else {
            return Err(self.refusal_by(first, rejected, false));
        };
        let sent = match timeout_at(give_up.into(), attempt(neighbour, true, give_up)).await {
            Ok(Ok(answer)) => {
                OVERFLOWED.inc();
                return Ok(answer);
            }
            Ok(Err(error)) => error.may_take_effect(),
            Err(_) => true,
        };
        self.overflow_refused.set(Some(Instant::now()));
        Err(self.refusal_by(first, rejected, sent))
    }

    fn quorum(&self) -> Quorum {
        self.replicas.directory().map().quorum()
    }

    /// The nodes that may hold the shard, with the best last.
    pub fn candidates(&self, shard: Shard) -> Vec<NodeId> {
        let (map, mut regions) = (self.replicas.directory().map(), self.quorum().each(|region| region));
        regions.sort_by_cached_key(|&region| self.replicas.round_trip(region).unwrap_or(Duration::MAX));
        let mut nodes: Vec<NodeId> =
            regions.into_iter().flat_map(|region| map.occupants(shard, region)).collect();
        nodes.reverse();
        nodes
    }

    /// A refusal ends the search, since asking every region in turn would only spread the overload.
    fn note<T>(&self, search: &mut Search<T>, node: NodeId, error: AttemptError) -> Result<(), Error> {
        search.asked.remove(&node);
        search.sent |= error.may_take_effect();
        match error {
            AttemptError::Unreachable { sent: false } => {
                self.budget.refund(search.paid.extract_if(.., |paid| *paid == node).count())
            }
            _ => _ = search.failed.insert(node),
        }
        if let AttemptError::Refused(Rejected { limit: Limit::Links, .. }) = error {
            self.links_refused.set(Some(Instant::now()));
        }
        match error {
            AttemptError::Refused(rejected) if search.running.is_empty() => {
                return Err(self.refusal_by(node, rejected, search.sent));
            }
            AttemptError::Refused(rejected) if !rejected.is_local() => {
                search.refusal = Some((node, rejected))
            }
            AttemptError::Refused(_) | AttemptError::Elsewhere | AttemptError::SnapshotLost => {}
            AttemptError::TooMuchWork => return Err(Error::too_much_work()),
            AttemptError::Locked(holder) => return Err(Error::Locked(holder)),
            AttemptError::NoHistory => {
                search.forgetful = search.forgetful.with(node.region);
                if search.forgetful.count() == self.quorum().count() {
                    return Err(Error::NoHistory);
                }
            }
            AttemptError::Stopped | AttemptError::OneStopped(_) => {
                search.stopped = search.stopped.with(node.region);
                if search.stopped.count() >= self.quorum().majority() {
                    return Err(Error::Unavailable { why: STOPPED.into(), sent: search.may_take_effect() });
                }
            }
            AttemptError::Unreachable { .. } => search.silent = search.silent.with(node.region),
            AttemptError::Undecided { silent } | AttemptError::CutOff { silent } => {
                search.silent = search.silent.iter().chain(silent.iter()).collect()
            }
        }
        // A sender that is cut off too has nobody else to ask. What may have taken effect is worth the wait.
        let is_cut_off = matches!(error, AttemptError::CutOff { .. }) && self.replicas.lacks_a_majority();
        if is_cut_off && !search.may_take_effect() {
            return Err(self.unavailable(search));
        }
        Ok(())
    }

    /// The names of the regions that have not answered.
    fn silent<T>(&self, search: &Search<T>) -> Vec<&str> {
        let is_silent =
            |&region: &RegionId| search.silent.contains(region) || self.replicas.round_trip(region).is_none();
        let name = |region: RegionId| self.replicas.region_name(region);
        self.quorum().regions().filter(is_silent).map(name).collect()
    }

    /// The error for a call that is stopped at its limit, wherever it was waiting.
    pub fn out_of_time(&self) -> Error {
        self.unavailable(&Search::<()>::new())
    }

    fn unavailable<T>(&self, search: &Search<T>) -> Error {
        let silent = self.silent(search);
        match search.refusal {
            Some((node, rejected)) if self.quorum().count() - silent.len() >= self.quorum().majority() => {
                self.refusal_by(node, rejected, search.may_take_effect())
            }
            _ => Error::Unavailable {
                why: why_unserved(self.quorum(), &silent),
                sent: search.may_take_effect(),
            },
        }
    }
}

/// Why a search has failed. The silent regions are to blame only if the others are no majority.
fn why_unserved(quorum: Quorum, silent: &[&str]) -> String {
    const TOO_SLOW: &str =
        "no region could serve this group in time: `quorate status` shows what they wait for";
    let count = quorum.count() - silent.len();
    let answered = format!("{count} of {} regions answered (silent: {})", quorum.count(), silent.join(", "));
    match count {
        _ if silent.is_empty() => TOO_SLOW.into(),
        _ if count >= quorum.majority() => format!("{answered}, which is a majority, but {TOO_SLOW}"),
        _ => format!("only {answered}"),
    }
}

impl<'a, T> Search<'a, T> {
    fn new() -> Self {
        let (running, asked, failed, paid, silent, stopped, forgetful, sent, refusal) = Default::default();
        Search { running, asked, failed, paid, silent, stopped, forgetful, sent, refusal }
    }

    fn add(&mut self, node: NodeId, attempt: impl Future<Output = Result<T, AttemptError>> + 'a) {
        self.asked.insert(node);
        self.running.push(attempt.map(move |result| (node, result)).boxed_local());
    }

    fn may_take_effect(&self) -> bool {
        self.sent || !self.running.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_blames_the_silent_regions_only_if_the_others_are_no_majority() {
        let regions = ["a", "b", "c", "d"];
        for silent in 0..=regions.len() {
            let why = why_unserved(Quorum::FIVE, &regions[..silent]);
            assert_eq!(why.starts_with("only"), silent > 2, "{why}");
            assert_eq!(why.contains("in time"), silent <= 2, "{why}");
        }
    }
}
