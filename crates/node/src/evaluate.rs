//! Answering a read from the store, on the cheapest thread that it will not hold up.
//!
//! Nobody knows beforehand what a read will take. So it starts with a small budget on the thread that received
//! it, and whenever it runs out it starts again, on the same view, with a larger budget and a lower priority:
//!
//! | Where | Work | For |
//! |---|---|---|
//! | The thread that received it | about 0.25 ms, from memory | nearly all reads |
//! | The porters | the same, from the disk | cold groups |
//! | The pool for medium reads | about 8 ms | large entities, and full batches |
//! | The pool for long reads | about 2 s | scans of large groups |

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_entity::{Meter, Read, Reply, Signal, Stopped, Unanswered, read_metered};
use quorate_protocol::{GroupId, Tenant};
use quorate_storage::{Error, Reach, Store, View};
use tokio::time::timeout_at;

use crate::request::AttemptError;
use crate::{Node, SYSTEM_GROUP};

/// The most work on a thread that others are waiting for.
const SHORT: u64 = 256 << 10;
/// Up to this much work is free of charge. A project that is in debt gets no more than this on such a thread.
const ORDINARY: u64 = 96 << 10;
/// A read may have fetched one large entity before it finds that it is too long.
const MAX_OVERRUN: u64 = 1 << 20;
/// Enough for a full reply.
const MEDIUM: u64 = 8 << 20;
/// A long query returns a partial batch after this time, if it can, so that no other region is asked as well.
const HURRY_AFTER: Duration = Duration::from_millis(500);
/// More than the pool's threads can overdraw between them.
const DEEP_DEBT: Duration = Duration::from_millis(500);
/// A read that has no thread by then is refused, in time for its client to hear why.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// What sending one byte of a reply costs on other threads, in nanoseconds.
const NANOS_PER_REPLY_BYTE: u64 = 2;

/// One try at a read, which can be sent to another thread.
struct Attempt {
    store: Arc<Store>,
    group: GroupId,
    /// `None` if even taking a view needs the disk.
    view: Option<View>,
    read: Read,
}

impl Attempt {
    fn run(self, meter: &Meter) -> Result<(Result<Reply, Unanswered>, View), Error> {
        let view =
            self.view.map_or_else(|| self.store.view(self.group, Reach::Disk), Ok)?.reaching(Reach::Disk);
        Ok((read_metered(&view, view.head().applied, &self.read, meter)?, view.reaching(Reach::Memory)))
    }
}

impl Node {
    /// Even a read that is cut short may have fetched a large entity, so a flood of them adds to a project's debt
    /// without ever reaching a pool. While that debt is deep, all of the project's reads wait.
    pub(crate) async fn wait_out_flood(&self, tenant: Tenant, deadline: Instant) -> Result<(), AttemptError> {
        let debts = &self.pools.medium_reads.debts;
        if debts.delay(tenant).is_none_or(|delay| delay <= DEEP_DEBT) {
            return Ok(());
        }
        let settled = Box::pin(timeout_at(deadline.into(), debts.settled_but_for(tenant, DEEP_DEBT)));
        settled.await.map_err(|_| AttemptError::OverShare)
    }

    /// Stops at the deadline, or when it is dropped.
    pub(crate) async fn evaluate(
        &self,
        group: GroupId,
        view: Result<View, Error>,
        read: &Read,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let (tenant, debts) = (read.tenant(), &self.pools.medium_reads.debts);
        let short = if debts.delay(tenant).is_some() { ORDINARY } else { SHORT };
        let inline = match view {
            Err(Error::WouldBlock) => Err(None),
            view => {
                let view = self.or_halt(view)?;
                match read_metered(&view, view.head().applied, read, &Meter::allowing(short)) {
                    Err(Error::WouldBlock) => Err(Some(view)),
                    result => Ok((self.or_halt(result)?, view)),
                }
            }
        };
        let (result, view) = match inline {
            Ok(done) => done,
            Err(cold) => {
                let attempt = self.attempt(group, cold, read);
                self.or_halt(self.porters.run(move || attempt.run(&Meter::allowing(short))).await)?
            }
        };
        let work =
            result.as_ref().map_or_else(|unanswered| unanswered.work.min(MAX_OVERRUN), |reply| reply.work);
        if work > ORDINARY {
            debts.charge(tenant, Duration::from_nanos(work));
        }
        let (mut reply, view) = match result {
            Ok(reply) => (reply, view),
            Err(_) => Box::pin(self.evaluate_aside(group, view, read, deadline)).await?,
        };
        if let Some(wish) = reply.wish.take() {
            self.store.grant(group, wish);
        }
        if reply.work > ORDINARY {
            debts.charge(tenant, Duration::from_nanos(reply.body.len() as u64 * NANOS_PER_REPLY_BYTE));
        }
        Ok((reply, view))
    }

    /// For a read that is too long for a thread that others are waiting for.
    async fn evaluate_aside(
        &self,
        group: GroupId,
        view: View,
        read: &Read,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let attempt = || self.attempt(group, Some(view.clone()), read);
        if group == SYSTEM_GROUP {
            // The cluster's map never waits behind clients.
            let attempt = attempt();
            let done = tokio::task::spawn_blocking(move || attempt.run(&Meter::allowing(Meter::MAX_WORK)));
            let (result, view) = self.or_halt(done.await.map_err(|_| AttemptError::Elsewhere)?)?;
            return Ok((result.map_err(|_| AttemptError::Elsewhere)?, view));
        }
        let (mut wish, start_by) = (None, deadline.min(Instant::now() + LONGEST_WAIT));
        for (pool, most) in [(&self.pools.medium_reads, MEDIUM), (&self.pools.long_reads, Meter::MAX_WORK)] {
            let attempt = attempt();
            let done = pool.run(read.tenant(), read.size(), start_by, move |is_abandoned| {
                let hurry = Instant::now() + HURRY_AFTER;
                attempt.run(&Meter::new(most, &|| match is_abandoned() || Instant::now() >= deadline {
                    true => Signal::Abandon,
                    false if most > MEDIUM && Instant::now() >= hurry => Signal::Hurry,
                    false => Signal::Proceed,
                }))
            });
            match self.or_halt(done.await.ok_or(AttemptError::OverShare)?)? {
                (Ok(reply), view) => return Ok((reply, view)),
                (Err(Unanswered { why: Stopped::Abandoned, .. }), _) => return Err(AttemptError::OverShare),
                (Err(unanswered), _) => wish = unanswered.wish,
            }
        }
        if let Some(wish) = wish {
            self.store.grant(group, wish);
        }
        Err(AttemptError::TooMuchWork)
    }

    fn attempt(&self, group: GroupId, view: Option<View>, read: &Read) -> Attempt {
        Attempt { store: self.store.clone(), group, view, read: read.clone() }
    }

    fn or_halt<T>(&self, result: Result<T, Error>) -> Result<T, AttemptError> {
        result.map_err(|error| {
            self.driver.halt(error);
            AttemptError::Elsewhere
        })
    }
}
