//! Answering a read from a view of its group, on the cheapest thread that it will not hold up.
//!
//! Nobody knows beforehand what a read will take. So it starts on the worker with a small budget, and whenever it
//! runs out it starts again, on the same view, with a larger budget and a lower priority:
//!
//! | Where | Work | For |
//! |---|---|---|
//! | The worker | about 0.25 ms, from memory | nearly all reads |
//! | The pool for cold reads | the same, from the disk | cold groups |
//! | The pool for expensive work, as a medium read | about 8 ms | large entities, and full batches |
//! | The same, as a long read | about 2 s | scans of large groups |
//!
//! A read that ends within its budget is evaluated once more as a check, which takes as long again. A long read
//! has another thread for that (`long_read`).

use std::future::{Ready, ready};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{Either, LocalBoxFuture};
use quorate_admission::{Class, Limit, Rejected, Request};
use quorate_entity::{Meter, Read, Reply, Signal, Stopped, Unanswered, read_metered};
use quorate_protocol::Tenant;
use quorate_storage::{Error, Reach, Store, View};

use crate::long_read::read_at_length;
use crate::{AttemptError, Permit, ReadRequest, Worker, costs};

/// The most work that a read may do on a thread that others are waiting for, in about nanoseconds.
pub(crate) const SHORT: u64 = 256 << 10;
/// Up to this much work is free of charge.
pub(crate) const ORDINARY: u64 = 96 << 10;
/// A read may have fetched one large entity before it finds that it is too long.
const MAX_OVERRUN: u64 = 1 << 20;
/// The work that a medium read may do. It is enough for a full reply.
const MEDIUM: u64 = 8 << 20;
/// A long query returns a partial batch after this time, if it can. With its second evaluation, that is about when another
/// region would be asked as well.
const HURRY_AFTER: Duration = Duration::from_millis(500);
/// What sending one byte of a reply costs the workers, in nanoseconds.
pub(crate) const NANOS_PER_REPLY_BYTE: u64 = 2;
/// A larger reply is counted by its bytes. The memory of smaller ones is bounded by the number of requests in
/// progress.
pub const LARGE_REPLY: usize = 16 << 10;

/// One try at a read, which can be sent to another thread.
struct Attempt {
    store: Arc<Store>,
    request: Arc<ReadRequest>,
    /// `None` if even taking a view needs the disk.
    view: Option<View>,
}

impl Attempt {
    fn run(self, meter: &Meter) -> Result<(Result<Reply, Unanswered>, View), Error> {
        self.run_by(|view, read| read_metered(view, view.head().applied, read, meter))
    }

    fn run_by<T>(self, read: impl FnOnce(&View, &Read) -> Result<T, Error>) -> Result<(T, View), Error> {
        let take_view = || self.store.view(self.request.group, Reach::Disk);
        let view = self.view.map_or_else(take_view, Ok)?.reaching(Reach::Disk);
        Ok((read(&view, &self.request.read)?, view.reaching(Reach::Memory)))
    }
}

/// What a long read should do once it has `taken` so much of its `time`.
fn pace(taken: Duration, time: Duration) -> Signal {
    if taken >= time {
        Signal::Abandon
    } else if taken >= HURRY_AFTER.min(time / 3) {
        Signal::Hurry
    } else {
        Signal::Proceed
    }
}

/// A reply, and the view that it came from.
type Evaluated = Result<(Reply, View), AttemptError>;

/// A read that is either done, or goes on elsewhere. The rest is boxed, so that the future of an ordinary read stays small.
type Evaluation<'a> = Either<Ready<Evaluated>, LocalBoxFuture<'a, Evaluated>>;

impl Worker {
    /// Answers a read from a view. What is left pending stops at the deadline, or when it is dropped.
    pub(crate) fn evaluate<'a>(
        &'a self,
        request: &'a Arc<ReadRequest>,
        view: Result<View, Error>,
        deadline: Instant,
    ) -> Result<Evaluation<'a>, AttemptError> {
        let from_memory = match view {
            Err(Error::WouldBlock) => Err(None),
            view => {
                let view = self.or_fail(view)?;
                match read_metered(&view, view.head().applied, &request.read, &Meter::allowing(SHORT)) {
                    Ok(Ok(reply))
                        if reply.work <= ORDINARY
                            && reply.body.len() <= LARGE_REPLY
                            && reply.wish.is_none() =>
                    {
                        self.shared.store.offer_listing(&view, &request.read, &reply);
                        return Ok(Either::Left(ready(Ok((reply, view)))));
                    }
                    Err(Error::WouldBlock) => Err(Some(view)),
                    result => Ok((self.or_fail(result)?, view)),
                }
            }
        };
        Ok(Either::Right(Box::pin(self.go_on(request, from_memory, deadline))))
    }

    /// For a read that is cold, long or large. `from_memory` is what has come of it so far, or if that needed the
    /// disk, its view if it has one.
    async fn go_on(
        &self,
        request: &Arc<ReadRequest>,
        from_memory: Result<(Result<Reply, Unanswered>, View), Option<View>>,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let (tenant, admission) = (request.read.tenant(), self.admission());
        let (result, view) = match from_memory {
            Ok(done) => done,
            Err(view) => {
                let attempt = self.attempt(request, view);
                let read = move || costs::time_cold_read(|| attempt.run(&Meter::allowing(SHORT)));
                let _waiting = quorate_trace::wait(quorate_trace::Wait::Disk);
                self.or_fail(self.shared.pools.reads.run(read).await)?
            }
        };
        let work =
            result.as_ref().map_or_else(|unanswered| unanswered.work.min(MAX_OVERRUN), |reply| reply.work);
        if work > ORDINARY {
            let evaluations = if result.is_ok() { 2 } else { 1 };
            admission.charge_work(tenant, Duration::from_nanos(evaluations * work));
        }
        if let Ok(reply) = result {
            return self.account_for(request, reply, view).await;
        }
        // This runs apart from the caller's task, for the reason that `in_own_task` gives.
        let request = request.clone();
        let at_length = move |worker: Rc<Worker>| async move {
            let (reply, view) = worker.evaluate_at_length(&request, view, deadline).await?;
            worker.account_for(&request, reply, view).await
        };
        self.workers.call(self.index(), at_length).await
    }

    /// Tells the store of a finished read, charges its project for sending the reply, and counts the
    /// reply's memory.
    async fn account_for(
        &self,
        request: &ReadRequest,
        mut reply: Reply,
        view: View,
    ) -> Result<(Reply, View), AttemptError> {
        let (tenant, admission) = (request.read.tenant(), self.admission());
        self.shared.store.offer_listing(&view, &request.read, &reply);
        if let Some(wish) = reply.wish.take() {
            self.shared.store.grant(request.group, wish);
        }
        if reply.work > ORDINARY {
            admission
                .charge_work(tenant, Duration::from_nanos(reply.body.len() as u64 * NANOS_PER_REPLY_BYTE));
        }
        reply.body = self.count_reply(tenant, reply.body).await?;
        Ok((reply, view))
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
        let (mut wish, end) = (None, deadline.min(Instant::now() + quorate_route::ROUTE_TIMEOUT));
        for class in [Class::Background, Class::LongRead] {
            let attempt = attempt();
            let bill = costs::Bill::of(self, request);
            let asked = Request::new(class, request.read.tenant()).holding(request.read.size()).by(end);
            let done = self.run_with_permit(asked, move |is_abandoned, permit| {
                let bill = bill.open();
                let began = Instant::now();
                let time = deadline.saturating_duration_since(began);
                let owner = || match pace(began.elapsed(), time) {
                    _ if is_abandoned() => Signal::Abandon,
                    Signal::Hurry if class == Class::Background => Signal::Proceed,
                    signal => signal,
                };
                let mut beside = Duration::ZERO;
                let done = match class {
                    Class::Background => attempt.run(&Meter::new(MEDIUM, &owner)),
                    _ => attempt.run_by(|view, read| read_at_length(view, read, &owner, &mut beside)),
                };
                bill.close(beside);
                permit.borrow().charge(beside);
                done
            });
            match self.or_fail(done.await?)? {
                (Ok(reply), view) => return Ok((reply, view)),
                (Err(Unanswered { why: Stopped::Abandoned, .. }), _) => {
                    return Err(Rejected::new(class, Limit::Turn).into());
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
        // The allocator keeps memory for the thread that took it. If replies waited in what the pools' threads had
        // taken, each of those would come to keep as much as all may hold together.
        Ok(Bytes::from_owner(Counted { _permit, body: Bytes::copy_from_slice(&body) }))
    }

    fn attempt(&self, request: &Arc<ReadRequest>, view: Option<View>) -> Attempt {
        Attempt { store: self.shared.store.clone(), request: request.clone(), view }
    }

    pub(crate) fn or_fail<T>(&self, result: Result<T, Error>) -> Result<T, AttemptError> {
        result.map_err(|error| {
            // The store sees to a damaged group by itself, and all other groups are still served.
            if !matches!(error, Error::GroupDamaged(_)) {
                self.shared.failure.report(error);
            }
            AttemptError::Elsewhere
        })
    }
}
