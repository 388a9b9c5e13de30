//! Reads at this node's own replicas.
//!
//! The worker that owns the group asks the protocol when the applied state will do, takes a view of it, and answers
//! from that. Nobody knows beforehand what a read will take. So it starts on the worker with a small budget, and
//! whenever it runs out it starts again, on the same view, with a larger budget and a lower priority:
//!
//! | Where | Work | For |
//! |---|---|---|
//! | The worker | about 0.25 ms, from memory | nearly all reads |
//! | The pool for cold reads | the same, from the disk | cold groups |
//! | The pool for expensive work, as a medium read | about 8 ms | large entities, and full batches |
//! | The same, as a long read | about 2 s | scans of large groups |

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_admission::{Class, Limit, Rejected, Request};
use quorate_entity::{Meter, Reply, Signal, Stopped, Unanswered, read_metered};
use quorate_protocol::{Answer, Footprint, Freshness, GroupId, ReplicaStatus, Tenant};
use quorate_storage::{Error, Reach, Store, View};

use crate::{
    AttemptError, Consistency, Driver, Permit, ReadRequest, ReadResult, SnapshotId, SnapshotUse, Worker,
};

/// The most work on a thread that others are waiting for, in about nanoseconds.
const SHORT: u64 = 256 << 10;
/// Up to this much work is free of charge. A project that is in debt gets no more than this on such a thread.
const ORDINARY: u64 = 96 << 10;
/// A read may have fetched one large entity before it finds that it is too long.
const MAX_OVERRUN: u64 = 1 << 20;
/// Enough for a full reply.
const MEDIUM: u64 = 8 << 20;
/// A long query returns a partial batch after this time, if it can, so that no other region is asked as well.
const HURRY_AFTER: Duration = Duration::from_millis(500);
/// An expensive read that has no thread by then is refused, in time for its client to hear why.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// What sending one byte of a reply costs the workers, in nanoseconds.
const NANOS_PER_REPLY_BYTE: u64 = 2;
/// The memory of smaller replies is bounded by the number of requests in progress.
const LARGE_REPLY: usize = 16 << 10;

/// One try at a read, which can be sent to another thread.
struct Attempt {
    store: Arc<Store>,
    request: Arc<ReadRequest>,
    /// `None` if even taking a view needs the disk.
    view: Option<View>,
}

impl Attempt {
    fn run(self, meter: &Meter) -> Result<(Result<Reply, Unanswered>, View), Error> {
        let take_view = || self.store.view(self.request.group, Reach::Disk);
        let view = self.view.map_or_else(take_view, Ok)?.reaching(Reach::Disk);
        Ok((
            read_metered(&view, view.head().applied, &self.request.read, meter)?,
            view.reaching(Reach::Memory),
        ))
    }
}

impl Worker {
    /// Reads at this node's replica, on whichever worker owns the group. It may be dropped at any time.
    pub async fn read(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let owner = self.options().owner_of(self.options().partition_of(request.group));
        if owner == self.index() {
            return self.read_own_group(request, deadline).await;
        }
        let request = request.clone();
        let read = move |worker: std::rc::Rc<Worker>| async move {
            let handoff = Request::new(Class::Handoff, request.read.tenant()).costing(1).by(deadline);
            drop(worker.admission().admit(handoff).await?);
            worker.read_own_group(&request, deadline).await
        };
        self.workers.call(owner, read).await
    }

    /// Lets a snapshot of this node's go before it expires.
    pub fn drop_snapshot(&self, snapshot: SnapshotId) {
        match self.options().owner_of(snapshot.partition) {
            owner if owner == self.index() => self.snapshots.borrow_mut().remove(snapshot.number),
            owner => self.workers.post(owner, move |worker| worker.drop_snapshot(snapshot)),
        }
    }

    async fn read_own_group(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let (&ReadRequest { group, consistency, snapshot, ref read }, admission) =
            (&**request, self.admission());
        let (tenant, partition) = (read.tenant(), self.options().partition_of(group));
        self.meters.borrow_mut().has_read = true;
        if admission.debt(Class::HeavyRead, tenant).is_some() {
            admission.admit(Request::new(Class::HeavyRead, tenant).by(deadline)).await?;
        }
        if let SnapshotUse::Reuse(id) = snapshot {
            let view =
                self.snapshots.borrow_mut().view(id.number, group).ok_or(AttemptError::SnapshotLost)?;
            return Ok((self.evaluate(request, Ok(view), deadline).await?.0, Some(id)));
        }
        self.check_in_service()?;
        if consistency == Consistency::ForUpdate {
            // A refused commit wastes its transaction, so the transaction waits for its commit's admission here.
            admission.admit(Request::new(Class::Commit, tenant).costing(crate::commit::FIXED_COST)).await?;
        }
        let freshness = match consistency {
            Consistency::Current => Some(Freshness::Current),
            Consistency::ForUpdate if self.options().optimistic_reads => Some(Freshness::Optimistic),
            Consistency::ForUpdate => Some(Freshness::ForUpdate),
            Consistency::Snapshot => None,
        };
        let driver = self.driver(partition);
        let deletions = driver.deletions();
        let answer = match freshness {
            Some(freshness) => {
                // Later reads may look at anything in a kept snapshot, so it may skip no write in flight.
                let reads =
                    if snapshot == SnapshotUse::Keep { Footprint::Everything } else { read.footprint() };
                driver.ask(None, |host, now, ticket| host.read(now, ticket, group, freshness, reads)).await
            }
            None if self.holds_data(driver, group) => Answer::Readable,
            None => Answer::Elsewhere,
        };
        if answer != Answer::Readable {
            return Err(self.explain(group, answer));
        }
        let (reply, view) =
            self.evaluate(request, self.shared.store.view(group, Reach::Memory), deadline).await?;
        if driver.deletions() != deletions {
            return Err(AttemptError::Elsewhere);
        }
        let kept = (snapshot == SnapshotUse::Keep).then(|| SnapshotId {
            node: self.options().me,
            partition,
            number: self.snapshots.borrow_mut().keep(view, tenant),
            is_optimistic: freshness == Some(Freshness::Optimistic),
        });
        Ok((reply, kept))
    }

    /// An empty group is a committed prefix too, but hardly what a user of a blank replica expects.
    fn holds_data(&self, driver: &Driver, group: GroupId) -> bool {
        let shard = group.shard(self.options().protocol.shards);
        let (status, stop) = driver.look(|host, _| (host.status(shard), host.stop(group)));
        !self.shared.failure.has_happened()
            && stop.is_none()
            && matches!(status, Some(ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false }))
    }

    /// Answers a read from a view. It stops at the deadline, or when it is dropped.
    async fn evaluate(
        &self,
        request: &Arc<ReadRequest>,
        view: Result<View, Error>,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let (tenant, admission) = (request.read.tenant(), self.admission());
        let short = if admission.debt(Class::MediumRead, tenant).is_some() { ORDINARY } else { SHORT };
        let from_memory = match view {
            Err(Error::WouldBlock) => Err(None),
            view => {
                let view = self.or_fail(view)?;
                match read_metered(&view, view.head().applied, &request.read, &Meter::allowing(short)) {
                    Err(Error::WouldBlock) => Err(Some(view)),
                    result => Ok((self.or_fail(result)?, view)),
                }
            }
        };
        let (result, view) = match from_memory {
            Ok(done) => done,
            Err(view) => {
                let attempt = self.attempt(request, view);
                self.or_fail(self.shared.pools.reads.run(move || attempt.run(&Meter::allowing(short))).await)?
            }
        };
        let work =
            result.as_ref().map_or_else(|unanswered| unanswered.work.min(MAX_OVERRUN), |reply| reply.work);
        if work > ORDINARY {
            admission.charge(Class::HeavyRead, tenant, Duration::from_nanos(work));
        }
        let (mut reply, view, class) = match result {
            Ok(reply) => (reply, view, Class::HeavyRead),
            Err(_) => {
                let (reply, view) = Box::pin(self.evaluate_at_length(request, view, deadline)).await?;
                (reply, view, Class::MediumRead)
            }
        };
        if let Some(wish) = reply.wish.take() {
            self.shared.store.grant(request.group, wish);
        }
        if reply.work > ORDINARY {
            admission.charge(
                class,
                tenant,
                Duration::from_nanos(reply.body.len() as u64 * NANOS_PER_REPLY_BYTE),
            );
        }
        Ok((Reply { body: self.count_reply(tenant, reply.body).await?, ..reply }, view))
    }

    /// For a read that is too long for a thread that others are waiting for.
    async fn evaluate_at_length(
        &self,
        request: &Arc<ReadRequest>,
        view: View,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let attempt = || self.attempt(request, Some(view.clone()));
        if request.group == quorate_cluster::SYSTEM_GROUP {
            // The cluster's map never waits behind clients' expensive reads.
            let attempt = attempt();
            let done =
                self.shared.pools.long_jobs.run(move || attempt.run(&Meter::allowing(Meter::MAX_WORK)));
            let (result, view) = self.or_fail(done.await)?;
            return Ok((result.map_err(|_| AttemptError::Elsewhere)?, view));
        }
        let (mut wish, start_by) = (None, deadline.min(Instant::now() + MAX_WAIT));
        for (class, budget) in [(Class::MediumRead, MEDIUM), (Class::LongRead, Meter::MAX_WORK)] {
            let attempt = attempt();
            let asked = Request::new(class, request.read.tenant()).holding(request.read.size()).by(start_by);
            let done = self.run_in_background(asked, move |is_abandoned| {
                let hurry = Instant::now() + HURRY_AFTER;
                attempt.run(&Meter::new(budget, &|| match is_abandoned() || Instant::now() >= deadline {
                    true => Signal::Abandon,
                    false if budget > MEDIUM && Instant::now() >= hurry => Signal::Hurry,
                    false => Signal::Proceed,
                }))
            });
            match self.or_fail(done.await?)? {
                (Ok(reply), view) => return Ok((reply, view)),
                (Err(Unanswered { why: Stopped::Abandoned, .. }), _) => {
                    return Err(Rejected::new(class, Limit::Quota).into());
                }
                (Err(unanswered), _) => wish = unanswered.wish,
            }
        }
        wish.into_iter().for_each(|wish| self.shared.store.grant(request.group, wish));
        Err(AttemptError::TooMuchWork)
    }

    /// Counts a large reply's memory for as long as the result lives.
    pub async fn count_reply(&self, tenant: Tenant, body: Bytes) -> Result<Bytes, Rejected> {
        struct Counted {
            body: Bytes,
            _permit: Permit,
        }

        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }

        if body.len() <= LARGE_REPLY {
            return Ok(body);
        }
        let _permit = self.admission().admit(Request::new(Class::Reply, tenant).holding(body.len())).await?;
        Ok(Bytes::from_owner(Counted { _permit, body }))
    }

    fn attempt(&self, request: &Arc<ReadRequest>, view: Option<View>) -> Attempt {
        Attempt { store: self.shared.store.clone(), request: request.clone(), view }
    }

    fn or_fail<T>(&self, result: Result<T, Error>) -> Result<T, AttemptError> {
        result.map_err(|error| {
            self.shared.failure.report(error);
            AttemptError::Elsewhere
        })
    }
}
