//! What reads and commits cost, for `quorate top`. The replica that does the work counts it, so nothing counts twice.
//!
//! Work in the background is measured. The rest is estimated, since each reading of a thread's clock is a system call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_entity::{Outline, Read, Reply};
use quorate_protocol::{GroupId, Tenant};
use quorate_trace::ledger::{self, Tally};
use quorate_trace::{Spent, Tag, Trace, Wait};

use crate::cpu::thread_time;
use crate::shared::Shared;
use crate::{Options, ReadRequest, Worker};

/// What a node spends on any read, beside the work that its meter counts.
const NANOS_PER_READ: u64 = 15_000;
/// What all replicas together spend on any commit, beside its bytes.
const NANOS_PER_COMMIT: u64 = 400_000;
/// The same for each of its bytes: sending, logging, flushing and compacting it.
const NANOS_PER_BYTE: u64 = 200;

fn note(options: &Options, tenant: Tenant, group: GroupId, shape: Outline, tally: Tally) {
    ledger::note_cost(tenant, Some((group, group.shard(options.protocol.shards))), shape, tally);
}

/// Counts a read, with what the worker has spent on its `reply` if it has one.
pub fn note_read(options: &Options, group: GroupId, read: &Read, reply: Option<&Reply>) {
    let of_reply = |it: &Reply| {
        // It is evaluated twice. A dearer one was evaluated in the background, and has been measured there.
        2 * it.work.min(crate::evaluate::SHORT) + crate::evaluate::NANOS_PER_REPLY_BYTE * it.body.len() as u64
    };
    let tally = Tally { reads: 1, writes: 0, nanos: NANOS_PER_READ + reply.map_or(0, of_reply) };
    note(options, read.tenant(), group, read.outline(), tally);
}

/// The time that background threads spend on a read. They count it themselves, since its caller may have left.
pub struct Bill {
    shared: Arc<Shared>,
    request: Arc<ReadRequest>,
    opened: Duration,
}

impl Bill {
    pub fn of(worker: &Worker, request: &Arc<ReadRequest>) -> Bill {
        Bill { shared: worker.shared.clone(), request: request.clone(), opened: Duration::ZERO }
    }

    /// Call it on the thread that does the work.
    pub fn open(self) -> Bill {
        Bill { opened: thread_time(), ..self }
    }

    /// Another thread has worked for so long `beside` this one.
    pub fn close(self, beside: Duration) {
        let ReadRequest { group, read, .. } = &*self.request;
        let nanos = (thread_time().saturating_sub(self.opened) + beside).as_nanos() as u64;
        note(
            &self.shared.options,
            read.tenant(),
            *group,
            read.outline(),
            Tally { nanos, ..Tally::default() },
        );
    }
}

/// Counts a commit of so many bytes.
pub fn note_commit(options: &Options, tenant: Tenant, group: GroupId, bytes: usize) {
    let tally = Tally { reads: 0, writes: 1, nanos: NANOS_PER_COMMIT + NANOS_PER_BYTE * bytes as u64 };
    note(options, tenant, group, Outline::named("commit"), tally);
}

/// Counts the time that this replica has spent on an expensive entry.
pub fn note_long_apply(options: &Options, tenant: Tenant, group: GroupId, took: Duration) {
    let tally = Tally { nanos: took.as_nanos() as u64, ..Tally::default() };
    note(options, tenant, group, Outline::named("commit"), tally);
}

/// Does a short read that needs the disk on this thread, and counts how long that took.
pub fn time_cold_read<T>(read: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), read());
    ledger::note_cold_read(began.elapsed());
    result
}

/// Counts a read of many groups, by the time for which background threads work on it.
pub fn of_search<T>(
    tenant: Tenant,
    shape: Outline<'_>,
    search: impl Future<Output = T>,
) -> impl Future<Output = T> {
    /// It counts also a search whose caller has left.
    struct Search<'a>(Trace, Tenant, Outline<'a>);

    impl Drop for Search<'_> {
        fn drop(&mut self) {
            let spent = self.0.end().spent;
            let nanos = NANOS_PER_READ + 1000 * spent[Wait::Work];
            ledger::note_cost(self.1, None, &self.2, Tally { reads: 1, writes: 0, nanos });
        }
    }

    let search = Box::pin(search);
    async move {
        let _work = quorate_trace::wait(Wait::Work);
        let counted = Search(Trace::begin(Tag::new(None), Wait::Other, Spent::default()), tenant, shape);
        counted.0.scope(search).await
    }
}
