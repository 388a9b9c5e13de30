//! Finding a node that can answer: the seat's node in this region, or else the nearest other.
//!
//! Sending a request to several nodes is always safe, because the log applies a transaction once.
//! So a stale map, a dead node or a failover costs a hop, and the client sees none of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_protocol::{MAJORITY, NodeId, REGIONS, RegionId, RegionSet, Shard, Tenant};
use tokio::time::{sleep_until, timeout_at};

use crate::request::AttemptError;
use crate::spill::Plea;
use crate::{Error, Node};

/// Long enough for any failover, and short enough for a client to hear within five seconds.
const PATIENCE: Duration = Duration::from_millis(4500);
/// A node that shows signs of life, but has not answered by now, gets a rival.
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A large commit is slow by nature, and each rival puts another copy of it on every link and every disk.
const HEDGE_LARGE_AFTER: Duration = Duration::from_millis(2800);
/// One that shows none gets a rival sooner. We look this long after asking it, and then often.
const FIRST_LOOK: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// What the attempts at one request have come to.
struct Search<'a, T> {
    running: FuturesUnordered<BoxFuture<'a, (NodeId, Result<T, AttemptError>)>>,
    asked: BTreeSet<NodeId>,
    silent: RegionSet,
    stopped: RegionSet,
    /// An attempt that has ended may have had an effect.
    sent: bool,
    /// A node that refused because the project has had its share.
    over_share: Option<NodeId>,
}

impl Node {
    /// `attempt` is given a node to ask, and the time after which nobody waits for its answer.
    pub(crate) async fn route<T: Send, F: Future<Output = Result<T, AttemptError>> + Send>(
        &self,
        tenant: Tenant,
        shard: Shard,
        is_large: bool,
        deadline: Instant,
        attempt: impl Fn(NodeId, Plea, Instant) -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        if began >= deadline {
            return Err(Error::Deadline { sent: false });
        }
        let give_up = deadline.min(began + PATIENCE);
        let first = self.directory.first_choice(shard, self.id);
        let mut opening = std::pin::pin!(attempt(first, Plea::Plain, give_up));
        let hedge_after = if is_large { HEDGE_LARGE_AFTER } else { HEDGE_AFTER };
        let (hedge, mut look) = (give_up.min(began + hedge_after), began + FIRST_LOOK);
        let miss = loop {
            match timeout_at(look.min(hedge).into(), &mut opening).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(AttemptError::Overloaded)) => {
                    return Box::pin(self.spill(shard, first, give_up, attempt)).await;
                }
                Ok(Err(miss)) => break Some(miss),
                Err(_) if look >= hedge || self.calls.is_quiet(first) => break None,
                Err(_) => look = Instant::now() + LOOK_EVERY,
            }
        };

        let mut search = Search {
            running: FuturesUnordered::new(),
            asked: BTreeSet::new(),
            silent: RegionSet::NONE,
            stopped: RegionSet::NONE,
            sent: false,
            over_share: None,
        };
        match miss {
            Some(miss) => self.note(&mut search, first, miss)?,
            None => search.add(first, opening),
        }
        let mut untried = self.candidates(shard);
        untried.retain(|&node| node != first);
        let mut stalled = None;
        while Instant::now() < give_up {
            // Requests that cannot succeed must leave room for those that can, such as snapshot reads.
            if stalled.is_none() && began.elapsed() >= HEDGE_AFTER {
                stalled = Some(self.stalled.admit(tenant, 0).ok_or_else(|| self.unavailable(&search))?);
            }
            let mut wait = hedge_after;
            match untried.pop() {
                // When nodes are slow because they are busy, rivals only make them slower.
                Some(node) if self.pacer.is_engaged() && !search.running.is_empty() => untried.push(node),
                Some(node) if search.asked.contains(&node) => continue,
                Some(node) => search.add(node, attempt(node, Plea::Plain, give_up)),
                None => (untried, wait) = (self.candidates(shard), PAUSE_BETWEEN_ROUNDS),
            }
            tokio::select! {
                Some((node, result)) = search.running.next() => match result {
                    Ok(answer) => return Ok(answer),
                    Err(miss) => self.note(&mut search, node, miss)?,
                },
                () = sleep_until(give_up.min(Instant::now() + wait).into()) => {}
            }
        }
        Err(if give_up < deadline {
            self.unavailable(&search)
        } else {
            Error::Deadline { sent: search.may_take_effect() }
        })
    }

    /// The nodes that may hold the shard, with the best last.
    pub(crate) fn candidates(&self, shard: Shard) -> Vec<NodeId> {
        let map = self.directory.map();
        let mut seats = RegionId::ALL;
        seats.sort_by_cached_key(|&seat| self.distance(seat));
        let mut nodes: Vec<NodeId> = seats.into_iter().flat_map(|seat| map.occupants(shard, seat)).collect();
        nodes.reverse();
        nodes
    }

    /// A refusal ends the search: asking every region in turn would only spread the overload.
    fn note<T>(&self, search: &mut Search<T>, node: NodeId, miss: AttemptError) -> Result<(), Error> {
        search.asked.remove(&node);
        search.sent |= miss.may_take_effect();
        match miss {
            AttemptError::Overloaded | AttemptError::Shed if search.running.is_empty() => {
                return Err(self.overloaded(node, search.sent));
            }
            AttemptError::TooMuchWork => return Err(Error::too_much_work()),
            AttemptError::OverShare if search.running.is_empty() => {
                return Err(self.over_share(node, search.sent));
            }
            AttemptError::OverShare => search.over_share = Some(node),
            AttemptError::Elsewhere
            | AttemptError::Overloaded
            | AttemptError::Shed
            | AttemptError::PinLost => {}
            AttemptError::Stopped => {
                search.stopped = search.stopped.with(node.region);
                if search.stopped.count() >= MAJORITY {
                    let why = "this group is stopped, because its replicas differ and no majority of them agrees: \
                               an operator must look at `quorate status`";
                    return Err(Error::Unavailable { why: why.into(), sent: search.may_take_effect() });
                }
            }
            AttemptError::Unreachable { .. } => search.silent = search.silent.with(node.region),
            AttemptError::Undecided { silent } => {
                search.silent = search.silent.iter().chain(silent.iter()).collect()
            }
        }
        Ok(())
    }

    pub(crate) fn overloaded(&self, node: NodeId, sent: bool) -> Error {
        let why =
            format!("{} has too many requests in progress, or this group has", self.directory.name(node));
        Error::Overloaded { why, sent }
    }

    pub(crate) fn over_share(&self, node: NodeId, sent: bool) -> Error {
        let why = format!(
            "this project has reached the limit of its share of {} for large or expensive requests",
            self.directory.name(node)
        );
        Error::Overloaded { why, sent }
    }

    fn unavailable<T>(&self, search: &Search<T>) -> Error {
        if let Some(node) = search.over_share {
            return self.over_share(node, search.may_take_effect());
        }
        let silent = RegionId::ALL
            .into_iter()
            .filter(|&seat| search.silent.contains(seat) || self.distance(seat) == Duration::MAX);
        let silent: Vec<&str> =
            silent.map(|seat| self.config.cluster.regions[seat.index()].as_str()).collect();
        let why = match silent.len() {
            0 => "no region could serve this group in time: `quorate status` shows what they wait for"
                .to_owned(),
            count => {
                format!(
                    "only {} of {REGIONS} regions answered (silent: {})",
                    REGIONS - count,
                    silent.join(", ")
                )
            }
        };
        Error::Unavailable { why, sent: search.may_take_effect() }
    }
}

impl<'a, T> Search<'a, T> {
    fn add(&mut self, node: NodeId, attempt: impl Future<Output = Result<T, AttemptError>> + Send + 'a) {
        self.asked.insert(node);
        self.running.push(attempt.map(move |result| (node, result)).boxed());
    }

    fn may_take_effect(&self) -> bool {
        self.sent || !self.running.is_empty()
    }
}
