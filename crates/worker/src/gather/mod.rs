//! A node's part of a query without an ancestor, for some of its shards.
//!
//! 1. Each partition passes one barrier, or closes the query's time, and waits for the slots and intents that it then knows of and that write the query's kind (`current.rs`).
//! 2. The node takes a snapshot of that kind, and searches it in the background (`search.rs`), led by indexes on the disk (`declared.rs`) or in memory (`indexes.rs`), and the roster (`roster.rs`).
//! 3. It waits until all states are confirmed on which the answer rests, also those that have no results.
//! 4. If more batches may follow, it keeps the snapshot, by which the next batch tells what has changed (`sessions.rs`).
//!
//! For each group that is a current read behind a barrier. A shard with a group for which it cannot be one is *declined*.

mod allowance;
mod changes;
mod current;
mod declared;
mod guard;
mod indexes;
mod roster;
mod search;
mod sessions;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Priority, Request};
use quorate_entity::Stamp;
use quorate_entity::global::{GlobalQuery, Part, Straddle};
use quorate_entity::{Heed, Period};
use quorate_protocol::version::Retired;
use quorate_protocol::{Shard, Tenant};
use quorate_txn::spanning::Logs;
use serde::{Deserialize, Serialize};

use crate::{AttemptError, Worker};
use allowance::Allowance;
pub use changes::{Changes, ChangesRequest};
use current::{Declining, Knowledge, deletions};
use indexes::Indexes;
use roster::Roster;
use search::{Ending, Found, Search};
use sessions::{Session, Sessions};

/// The log has an entry from its vote on, which is usually less than this long before it is applied.
const VOTED_WITHIN: Duration = Duration::from_secs(10);
/// A search adds so many groups to the roster by itself.
const FEW_UNLISTED: usize = 64;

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
    /// This only keeps its place on the wire, and is false.
    pub reserved: bool,
}

/// The shards of a [`GatherRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Shards {
    /// These.
    Named(Vec<Shard>),
    /// Those of the last batch's session with this number, whose states the part must fit.
    OfSession(u64),
    /// Those of the guard with this number, in the states that it has kept. These must fit the earlier batches too.
    OfGuard(u64),
}

/// What a node has found in all the shards that it was asked for.
#[derive(Serialize, Deserialize)]
pub struct Covered {
    /// What their groups have of the answer.
    pub part: Part,
    /// The shards.
    pub shards: Vec<Shard>,
    /// The number of the session that it has kept, which is to be dropped unless the query goes on.
    pub session: Option<u64>,
    /// The number of the guard that it has kept, which is dropped as a session is.
    pub guard: Option<u64>,
}

/// A node's answer to a [`GatherRequest`].
#[derive(Serialize, Deserialize)]
pub enum Gathering {
    /// It was a part without its times.
    Undated(Retired),
    /// It cannot cover these shards now, or no longer has the session.
    Declined(Vec<Shard>),
    /// It was [`Gathering::ForgottenIn`] without the shards.
    Forgotten(Retired),
    /// A group has changed on both sides of the cursor.
    Broken,
    /// It left it to the asker to settle some transactions.
    Locked(Retired),
    /// It has covered all the shards, and its part is true at these times.
    Done(Covered, Period),
    /// It no longer has the state at the query's time of some groups in these shards.
    ForgottenIn(Vec<Shard>),
    /// From version 14 on, this stands for [`Gathering::Done`] in a later batch. It adds the transactions since the batch before.
    Continued(Covered, Period, Straddle),
}

/// What a node keeps for queries without an ancestor, and for feeds.
pub(crate) struct Gatherer {
    roster: Roster,
    indexes: Indexes,
    sessions: Sessions,
    guards: Sessions,
    ledger: changes::Ledger,
}

impl Gatherer {
    pub(crate) fn new(memory: quorate_admission::Memory) -> Gatherer {
        let (roster, sessions, guards, ledger) = Default::default();
        Gatherer { roster, indexes: Indexes::new(memory), sessions, guards, ledger }
    }
}

/// Drops what has not been used for long, or takes too much memory.
pub(crate) fn expire(shared: &crate::shared::Shared, now: Instant) {
    shared.gatherer.sessions.expire(now);
    shared.gatherer.guards.expire(now);
    let guarded = shared.gatherer.guards.greatest_age(now);
    shared.store.keep_log_to_retrace(guarded.map_or(Duration::ZERO, |age| age + VOTED_WITHIN));
    let unused = (shared.gatherer.indexes.expire(now), shared.gatherer.roster.expire(now));
    let ledger = shared.gatherer.ledger.expire(now);
    if !unused.0.is_empty() || unused.1.is_some() || ledger.is_some() {
        shared.pools.expensive.spawn(move || drop((unused, ledger)));
    }
}

impl Worker {
    /// Gathers this node's part of a query. It may be dropped at any time. Transactions that hold it up are settled in `logs`.
    pub async fn gather(
        &self,
        request: &GatherRequest,
        logs: &impl Logs,
        now: Option<Stamp>,
        deadline: Instant,
    ) -> Result<Gathering, AttemptError> {
        self.check_in_service()?;
        let (query, gathering) = (&request.query, self.try_gather(request, logs, now, deadline));
        Ok(crate::costs::of_search(query.tenant(), query.outline(), gathering)
            .await?
            .unwrap_or_else(Gathering::Declined))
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
        now: Option<Stamp>,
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
                let earlier =
                    query.note().map(|note| gatherer.sessions.resume_own(note, query).ok_or_else(Vec::new));
                (session.shards.keys().copied().collect(), or_decline!(earlier.transpose()), Some(session))
            }
        };
        let held = or_decline!(self.hold_all(&shards, may_lag).await);
        let deletions = deletions(&held);
        if earlier.iter().chain(&frozen).any(|earlier| earlier.shards != deletions) {
            return Ok(Err(shards));
        }
        let may_lag = frozen.is_some() || (may_lag && self.all_lag_at_most(&held, request.max_lag).await);
        let closing = query.time();
        let knowledge = match closing {
            Some(time) => or_decline!(self.close_all(&held, time).await.map(|()| Knowledge::Closed)),
            None if may_lag => Knowledge::Needless,
            None => Knowledge::Barrier,
        };
        if knowledge == Knowledge::Barrier {
            or_decline!(self.bar_the_absent(&held, now).await);
        }
        let mut until = match closing {
            Some(time) => time,
            None if frozen.is_some() => 0,
            None => self.closed_in_all(&held, query.footprint(), may_lag).await,
        };
        or_decline!(self.make_all_current(&held, query, knowledge).await);
        if knowledge != Knowledge::Needless {
            let intents = self.intents_for(query, &deletions, Heed::Wait, query.time()).await?;
            or_decline!(self.outlast(intents, logs).await);
        } else if until > 0 && !self.intents_for(query, &deletions, Heed::Wait, Some(until)).await?.is_empty()
        {
            until = 0;
        }

        let (shared, most_unread) = (self.shared.clone(), Some(FEW_UNLISTED));
        let search =
            Search { shared, query: query.clone(), room, shards: deletions, frozen, most_unread, earlier };
        let (found, searched) = match self.search(search, deadline).await? {
            Ok(found) => found,
            Err(Ending::Breaking) => return Ok(Ok(Gathering::Broken)),
            Err(Ending::Forgotten(shards)) => return Ok(Ok(Gathering::ForgottenIn(shards))),
            Err(Ending::Damaged(group)) => return Ok(Err(vec![group.shard(self.options().protocol.shards)])),
            Err(Ending::Failed(error)) => return self.or_fail(Err(error)),
            Err(Ending::Overrun | Ending::Abandoned | Ending::Unlisted) => return Ok(Err(shards)),
        };
        // From here on, only the tables have the snapshot, which bound what all snapshots hold.
        let before = if let Shards::OfSession(number) = request.shards { Some(number) } else { None };
        let session = query
            .is_batch()
            .then(|| gatherer.sessions.keep(searched.carrying(found.carried, found.rewound, before)));
        let guard = request.is_guarded.then(|| gatherer.guards.keep(searched.guarding(query, found.version)));
        drop(searched);
        let confirmed = self.confirm_in_all(held, &found.unconfirmed).await;
        or_decline!(
            confirmed.inspect_err(|_| session.into_iter().chain(guard).for_each(|it| self.drop_session(it)))
        );
        found.receipts.into_iter().for_each(indexes::Receipt::note_confirmed);
        let (covered, period) =
            (Covered { part: found.part, shards, session, guard }, Period { from: found.version, until });
        Ok(Ok(match found.straddle {
            Some(straddle) => Gathering::Continued(covered, period, straddle),
            None => Gathering::Done(covered, period),
        }))
    }

    /// Runs a search. If that needs much work of the roster, the node does that first, and charges no project.
    async fn search(
        &self,
        search: Search,
        deadline: Instant,
    ) -> Result<Result<(Found, Session), Ending>, AttemptError> {
        let run = |search: Search| {
            self.read_in_background(search.query.tenant(), deadline, move |it| search.run(it))
        };
        match run(search.clone()).await? {
            Err(Ending::Unlisted) => {}
            result => return Ok(result),
        }
        let (search, turn) =
            (Search { most_unread: None, ..search }, self.shared.gatherer.roster.turn.lock().await);
        let asked = search.clone();
        let listing = self.read_in_background(Tenant::default(), deadline, move |is_over| {
            let (inquiry, realm) = (asked.inquiry(is_over), asked.query.realm());
            asked.shards.keys().try_for_each(|&shard| inquiry.groups(shard, realm, false).map(drop))
        });
        if let Err(ending) = listing.await? {
            return Ok(Err(ending));
        }
        drop(turn);
        run(search).await
    }

    /// Does a project's `work` in the background: as a medium read, which goes on as a long one if it must. If no thread for
    /// that is free, it waits for one and begins again. The work is
    /// given a function that says when it is to end as [`Ending::Abandoned`].
    async fn read_in_background<T: Send + 'static>(
        &self,
        tenant: Tenant,
        deadline: Instant,
        work: impl Fn(&dyn Fn() -> bool) -> Result<T, Ending> + Send + Sync + 'static,
    ) -> Result<Result<T, Ending>, AttemptError> {
        let work = Arc::new(work);
        for class in [Class::Background, Class::LongRead] {
            // These may wait for a minute, so they queue apart from the project's reads of one group, which have seconds.
            let (asked, work) = (Request::new(class, tenant).with(Priority::Bulk).by(deadline), work.clone());
            let (admission, as_long) =
                (self.admission().clone(), Request { class: Class::LongRead, ..asked });
            let working = self.run_with_permit(asked, move |is_abandoned, permit| {
                let medium =
                    RefCell::new((class == Class::Background).then(|| Allowance::begin(Instant::now())));
                let has_lost_its_thread = Cell::new(false);
                let is_over = |now| {
                    if medium.borrow_mut().take_if(|it| it.is_used_up(now)).is_some() {
                        has_lost_its_thread
                            .set(admission.try_admit(as_long).map(|it| permit.replace(it)).is_none());
                    }
                    has_lost_its_thread.get() || (now >= deadline && medium.borrow().is_none())
                };
                work(&|| is_abandoned() || is_over(Instant::now()))
            });
            match working.await? {
                Err(Ending::Abandoned) => {}
                result => return Ok(result),
            }
        }
        Ok(Err(Ending::Abandoned))
    }
}
