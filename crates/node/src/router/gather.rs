//! A query without an ancestor: [one part](quorate_worker::GatherRequest) from each node of this region, so that every shard
//! is covered exactly once. What a node declines is asked of the shard's next replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{LocalBoxFuture, join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_admission::{Class, Request};
use quorate_entity::global::{Cutoff, GlobalQuery, Part, Straddle, Unmerged};
use quorate_entity::{Heed, Period, Reply};
use quorate_protocol::version::Feature;
use quorate_protocol::{NodeId, RegionSet, Shard};
use quorate_route::{LagLimit, ROUTE_TIMEOUT, Settler, Vantage};
use quorate_txn::spanning::{Checked, Doubt, Watch, settle};
use quorate_worker::{AttemptError, Covered, GatherRequest, Gathering, Permit, Shards, uptime};
use tokio::time::{sleep, timeout_at};

use super::bookmark::{Bookmark, Sessions};
use super::{Cut, Router};
use crate::Error;
use crate::peer_rpc::WorkerRequest;

/// The bytes of results that the nodes of a region may send together for one batch, and for a query that needs all at once.
const BATCH_BYTES: usize = 8 << 20;
const WHOLE_BYTES: usize = 32 << 20;
const MIN_ROOM: usize = 64 << 10;
/// A part of up to this size is bounded by the number of calls in progress, as an ordinary reply is.
const UNCOUNTED_BYTES: usize = 16 << 10;
/// Parts of more than this are merged in the background.
const MAX_INLINE_BYTES: usize = 128 << 10;
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
/// No further node is asked once failures have gone on for this long. That leaves one attempt time to fail too.
const MAX_FAILING: Duration = ROUTE_TIMEOUT.saturating_sub(Duration::from_millis(1600));

/// The parts so far. Their sessions end with it, unless they are taken out.
struct Gather<'a> {
    router: &'a Router,
    query: Arc<GlobalQuery>,
    may_lag: bool,
    /// The caller's own limit on that.
    max_lag: Option<LagLimit>,
    bytes: usize,
    deadline: Instant,
    missing: BTreeSet<Shard>,
    parts: Vec<Part>,
    /// The times at which all those are true.
    period: Period,
    /// The transactions that have changed results since the batch before.
    straddle: Straddle,
    /// These count the memory of the large parts.
    permits: Vec<Permit>,
    sessions: Sessions,
    /// The guards that nodes keep, if it is a transaction's.
    guards: Option<Sessions>,
}

impl Drop for Gather<'_> {
    fn drop(&mut self) {
        self.router.drop_sessions(&self.sessions);
        self.guards.iter().for_each(|guards| self.router.drop_sessions(guards));
    }
}

impl Router {
    /// Answers a query without an ancestor. Unless it may `lag`, which can have a limit, the answer reflects every write that was acknowledged before
    /// this call. It fails with [`Error::SnapshotLost`] if it cannot show the same state of each group as its earlier batches,
    /// or would show a transaction of which they lack a part.
    pub async fn gather(
        &self,
        query: GlobalQuery,
        lag: (bool, Option<LagLimit>),
        deadline: Instant,
    ) -> Result<(Reply, Period), Error> {
        let gathering = timeout_at(deadline.into(), self.gather_batch(query, lag, None, deadline));
        gathering.await.unwrap_or(Err(Error::Deadline { sent: false }))
    }

    /// The same for a transaction, which must [drop](Router::drop_sessions) the parts of the watch. If the snapshot of an `earlier`
    /// watch can answer, it does. Otherwise this fails with [`Error::SnapshotLost`].
    pub async fn gather_watched(
        &self,
        query: GlobalQuery,
        earlier: Option<Watch>,
        deadline: Instant,
    ) -> Result<((Reply, Period), Watch), Error> {
        let mut watch =
            earlier.unwrap_or(Watch { parts: Vec::new(), scope: query.scope(), cutoff: Cutoff::default() });
        let gathering =
            timeout_at(deadline.into(), self.gather_batch(query, (false, None), Some(&mut watch), deadline));
        Ok((gathering.await.unwrap_or(Err(Error::Deadline { sent: false }))?, watch))
    }

    /// Has every shard covered once.
    async fn collect(
        &self,
        query: GlobalQuery,
        (may_lag, max_lag): (bool, Option<LagLimit>),
        watch: Option<&Watch>,
        deadline: Instant,
    ) -> Result<Gather<'_>, Error> {
        let shards = self.replicas().config.cluster.shards;
        let begin = |query: GlobalQuery, bytes| {
            let (missing, parts, sessions) = ((0..shards).map(Shard).collect(), Vec::new(), Vec::new());
            Gather {
                router: self,
                query: Arc::new(query),
                may_lag,
                max_lag,
                bytes,
                deadline,
                missing,
                parts,
                period: Period::ALWAYS,
                straddle: Straddle::default(),
                permits: Vec::new(),
                sessions,
                guards: watch.is_some().then(Vec::new),
            }
        };
        let mut earlier = Bookmark::before(&query);
        if let Some(Bookmark { sessions, .. }) = &mut earlier {
            sessions.truncate(shards.into());
            sessions.retain(|&(node, _)| self.replicas().directory.member(node).is_some());
        }
        let bytes = if query.is_batch() { BATCH_BYTES } else { WHOLE_BYTES };
        let mut gather = begin(query, bytes);
        if let Some(frozen) = watch.map(|watch| &watch.parts).filter(|guards| !guards.is_empty()) {
            gather.resume(frozen, Shards::OfGuard).await?;
            gather.missing.is_empty().then_some(()).ok_or(Error::SnapshotLost)?;
        } else if let Some(earlier) = &earlier {
            gather.resume(&earlier.sessions, Shards::OfSession).await?;
            let mut is_lost = match gather.query.only_group_astride() {
                Some(group) => gather.missing.contains(&group.shard(shards)),
                None => !gather.missing.is_empty(),
            };
            // No other group can mix two states, but any can have part of a transaction. So the sessions are made again from the history.
            if let Some(time) = earlier.time.filter(|&time| gather.query.time() != Some(time))
                && !is_lost
                && !gather.missing.is_empty()
                && self.replicas().directory.map().allows(Feature::ReadsOfMarksAndSharedCommits)
            {
                let mut past = begin(GlobalQuery::clone(&gather.query).at(time), MIN_ROOM);
                (past.missing, past.guards) = (gather.missing.clone(), None);
                if self.clock.wall.confirmed().is_some_and(|now| time <= now) {
                    match Box::pin(past.cover_the_rest()).await {
                        Ok(()) => gather.resume(&past.sessions, Shards::OfSession).await?,
                        Err(Error::NoHistory) => {}
                        Err(error) => return Err(error),
                    }
                }
                is_lost = !gather.missing.is_empty();
            }
            if is_lost {
                gather = begin(gather.query.rereading(), WHOLE_BYTES);
            }
        }
        gather.cover_the_rest().await?;
        // One node may have most of the results.
        while earlier.is_none()
            && watch.is_none_or(|watch| watch.parts.is_empty())
            && gather.query.needs_more_room(&gather.parts)
            && gather.bytes < BATCH_BYTES * gather.parts.len()
            && gather.parts.iter().map(Part::size).sum::<usize>() < BATCH_BYTES * 3 / 4
        {
            gather = begin(GlobalQuery::clone(&gather.query), 4 * gather.bytes);
            gather.cover_the_rest().await?;
        }
        Ok(gather)
    }

    /// New guards replace those of the `watch`, which answer if there are any. Without one, the answer is that of [one time](Cut).
    async fn gather_batch(
        &self,
        query: GlobalQuery,
        lag: (bool, Option<LagLimit>),
        watch: Option<&mut Watch>,
        deadline: Instant,
    ) -> Result<(Reply, Period), Error> {
        let mut gather = self.collect(query.clone(), lag, watch.as_deref(), deadline).await?;
        if watch.is_none()
            && query.time().is_none()
            && let cut @ (Cut::At(_) | Cut::TooFarAhead) = self.cut_for(gather.period, deadline).await?
        {
            drop(gather);
            let Cut::At(time) = cut else {
                return Box::pin(self.gather_until_unchanged(query, deadline)).await;
            };
            gather =
                Box::pin(self.collect(query.at(time), lag, None, deadline)).await.map_err(Error::of_a_cut)?;
        }
        if gather.straddle.is_torn() {
            return Err(Error::SnapshotLost);
        }
        let period = gather.query.time().map_or(gather.period, |time| Period { from: time, until: time });
        let (query, parts) = (gather.query.clone(), std::mem::take(&mut gather.parts));
        let size: usize = parts.iter().map(Part::size).sum();
        let note = Bookmark::note(&query, period, &gather.sessions);
        let merge = move || query.answer(&parts, &note);
        let reply = if size <= MAX_INLINE_BYTES {
            merge()
        } else {
            self.worker().continue_in_background(merge).await
        };
        match reply {
            Ok((Reply { is_other_state: true, .. }, _)) => Err(Error::SnapshotLost),
            Ok((reply, cutoff)) => {
                gather.sessions.retain(|_| reply.unfinished.is_none());
                if let Some(watch) = watch {
                    (watch.parts, watch.cutoff) = (gather.guards.take().unwrap_or_default(), cutoff);
                }
                Ok((reply, period))
            }
            Err(Unmerged::TooLarge) => Err(Error::refusal(format!(
                "the query needs more than {} MiB of results at once. Nothing was read. Narrow it with filters, or take \
                 the offset, the limit and the distinct properties out of its aggregation",
                WHOLE_BYTES >> 20
            ))),
            Err(Unmerged::Damaged) => Err(Error::Unavailable {
                why: "a result has changed in the memory of a node".into(),
                sent: false,
            }),
        }
    }

    /// Checks that a query without an ancestor has had the same answer since it was watched. If it is `closing` a time, all
    /// shards close that first.
    pub async fn check_watch(
        &self,
        watch: &Watch,
        heed: Heed,
        closing: Option<u64>,
        deadline: Instant,
    ) -> Result<Checked, Error> {
        let (peers, give_up) = (self.replicas(), deadline.min(Instant::now() + ROUTE_TIMEOUT));
        let check_once = async |&(node, number): &(NodeId, u64)| {
            let answer = match node == peers.me {
                true => peers.worker.check_guard(number, heed, &watch.cutoff, closing, give_up).await,
                false => {
                    let question = match closing {
                        Some(time) => {
                            WorkerRequest::CloseAndCheckGuard(number, heed, watch.cutoff.clone(), time)
                        }
                        None => WorkerRequest::CheckGuard(number, heed, watch.cutoff.clone()),
                    };
                    question.ask(&peers.client, node, give_up).await
                }
            };
            match answer {
                Err(AttemptError::Refused(why)) => Err(self.refusal_by(node, why, false)),
                Err(AttemptError::SnapshotLost) => Ok(Checked::Unknown(Doubt::Forgotten)),
                // No other node has watched those shards.
                answer => Ok(answer.unwrap_or(Checked::Unknown(Doubt::Unserved))),
            }
        };
        let check = async |part| match check_once(part).await? {
            Checked::Blocked(group, holder) if heed == Heed::Wait => {
                settle(&Settler(self, give_up), holder, group).await?;
                check_once(part).await
            }
            checked => Ok(checked),
        };
        let answers = try_join_all(watch.parts.iter().map(check)).await?;
        Ok(answers.into_iter().fold(Checked::query_holds(0), Checked::and))
    }

    /// The logs, for a query with this deadline to settle the transactions that hold it up.
    pub(super) fn settler(&self, deadline: Instant) -> Settler<'_, super::Peers> {
        Settler(&self.routes, deadline.min(Instant::now() + ROUTE_TIMEOUT))
    }

    /// Lets sessions or guards go before they expire.
    pub fn drop_sessions(&self, sessions: &Sessions) {
        for &(node, number) in sessions {
            match node == self.replicas().me {
                true => self.worker().drop_session(number),
                false => self.replicas().client.tell(node, &WorkerRequest::DropSession(number)),
            }
        }
    }
}

impl<'a> Gather<'a> {
    /// Asks one of so many nodes.
    fn ask(
        &self,
        node: NodeId,
        shards: Shards,
        nodes: usize,
    ) -> LocalBoxFuture<'a, Result<Gathering, AttemptError>> {
        let (peers, deadline, room) =
            (self.router.replicas(), self.deadline, MIN_ROOM.max(self.bytes / nodes));
        let max_lag = match &shards {
            Shards::Named(shards) if self.may_lag => self
                .router
                .floors
                .max_lag_of_all(self.query.tenant(), shards, node, uptime())
                .into_iter()
                .chain(shards.iter().filter_map(|&it| Some(self.max_lag?.at(node, it, &peers.directory))))
                .min(),
            _ => None,
        };
        let request = GatherRequest {
            max_lag,
            query: self.query.clone(),
            shards,
            may_lag: self.may_lag,
            room,
            is_guarded: self.guards.is_some(),
            reserved: false,
        };
        let logs = self.router.settler(deadline);
        let clock = &self.router.clock;
        async move {
            match node == peers.me {
                true => {
                    peers.worker.gather(&request, &logs, clock.stamp_if_confirmed().await, deadline).await
                }
                false => WorkerRequest::Gather(request).ask(&peers.client, node, deadline).await,
            }
        }
        .boxed_local()
    }

    /// Takes a node's part, unless another has some of its shards, as the sessions in a forged cursor could.
    async fn take(
        &mut self,
        node: NodeId,
        Covered { part, ref shards, session, guard }: Covered,
        period: Period,
    ) -> Result<(), Error> {
        self.guards.iter_mut().for_each(|guards| guards.extend(guard.map(|number| (node, number))));
        if shards.iter().all(|shard| self.missing.contains(shard)) {
            shards.iter().for_each(|shard| _ = self.missing.remove(shard));
            self.sessions.extend(session.map(|number| (node, number)));
            if part.size() > UNCOUNTED_BYTES {
                let request = Request::new(Class::Reply, self.query.tenant()).holding(part.size());
                let permit = self.router.worker().admission().admit(request).await;
                self.permits.push(permit.map_err(|why| self.router.refusal(why))?);
            }
            if self.may_lag {
                self.router.floors.note_all_shown(self.query.tenant(), shards, node, uptime());
                shards.iter().for_each(|&shard| self.router.note_source(shard, node));
            }
            self.period = self.period.and(period);
            self.parts.push(part);
        }
        Ok(())
    }

    /// Asks the nodes that have served the last batch.
    async fn resume(&mut self, earlier: &Sessions, shards_of: fn(u64) -> Shards) -> Result<(), Error> {
        let asked = earlier.iter().map(|&(node, number)| self.ask(node, shards_of(number), earlier.len()));
        let mut result = Ok(());
        for (&(node, _), answer) in earlier.iter().zip(join_all(asked).await) {
            match answer {
                Ok(Gathering::Done(covered, period)) => {
                    result = result.and(self.take(node, covered, period).await)
                }
                Ok(Gathering::Continued(covered, period, straddle)) => {
                    self.straddle.merge(straddle);
                    result = result.and(self.take(node, covered, period).await)
                }
                Ok(Gathering::Broken) => result = Err(Error::SnapshotLost),
                Err(AttemptError::Refused(why)) => result = Err(self.router.refusal_by(node, why, false)),
                Ok(Gathering::Declined(_) | Gathering::ForgottenIn(_)) | Err(_) => {}
            }
        }
        result
    }

    async fn cover_the_rest(&mut self) -> Result<(), Error> {
        let (router, mut began) = (self.router, Instant::now());
        // For each shard that has been declined, the nodes that have not yet done so, with the best last.
        let mut untried = BTreeMap::<Shard, Vec<NodeId>>::new();
        let (mut unasked, mut running) =
            (Vec::from_iter(self.missing.iter().copied()), FuturesUnordered::new());
        let (mut nodes, mut pause, mut silent) = (1, Duration::ZERO, BTreeSet::new());
        let mut forgetful = BTreeMap::<Shard, RegionSet>::new();
        loop {
            let mut wave = BTreeMap::<NodeId, Vec<Shard>>::new();
            for shard in unasked.drain(..) {
                let next = untried.get(&shard).and_then(|nodes| nodes.last().copied());
                wave.entry(next.unwrap_or_else(|| router.replicas().first_choice(shard)))
                    .or_default()
                    .push(shard);
            }
            nodes = nodes.max(wave.len());
            for (node, shards) in wave {
                let asking = self.ask(node, Shards::Named(shards.clone()), nodes);
                running.push(async move {
                    if !pause.is_zero() {
                        sleep(pause).await;
                    }
                    (node, shards, asking.await)
                });
            }
            let Some((node, shards, answer)) = running.next().await else { return Ok(()) };
            let declined = match answer {
                Ok(Gathering::Done(covered, period)) => {
                    self.take(node, covered, period).await?;
                    continue;
                }
                Ok(Gathering::ForgottenIn(forgotten)) if !forgotten.is_empty() => {
                    for &shard in &forgotten {
                        let regions = forgetful.entry(shard).or_default();
                        // This is no failure, since it brings an answer nearer.
                        if !regions.contains(node.region) {
                            (*regions, began) = (regions.with(node.region), Instant::now());
                        }
                        if regions.count() == router.replicas().directory.map().quorum().count() {
                            return Err(Error::NoHistory);
                        }
                    }
                    forgotten
                }
                Ok(Gathering::Declined(declined)) if !declined.is_empty() => declined,
                Err(AttemptError::Refused(why)) => return Err(router.refusal_by(node, why, false)),
                Err(AttemptError::Unreachable { .. }) => {
                    silent.insert(node);
                    shards.clone()
                }
                _ => shards.clone(),
            };
            if began.elapsed() >= MAX_FAILING || (!self.may_lag && router.replicas().lacks_a_majority()) {
                return Err(router.out_of_time());
            }
            pause = Duration::ZERO;
            for shard in declined {
                let nodes = untried.entry(shard).or_insert_with(|| router.candidates(shard));
                nodes.retain(|other| *other != node && !silent.contains(other));
                if nodes.is_empty() {
                    (*nodes, pause) = (router.candidates(shard), PAUSE_BETWEEN_ROUNDS);
                }
            }
            unasked = shards;
        }
    }
}
