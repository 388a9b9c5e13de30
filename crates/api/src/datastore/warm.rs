//! A gateway's read that needs to wait for nothing, as one function from the request's bytes to the reply's.
//!
//! It gives either the answer or nothing. Whatever must wait or fail is left to the general way, which words all errors.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_call::envelope::Part;
use quorate_call::message::{HEADER, Message};
use quorate_call::prepare::{Action, Sender, prepare};
use quorate_call::wire::Stamps;
use quorate_call::{Method, Order, project_of};
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::weight::Weighed;
use quorate_entity::{Period, Read, tenant_of};
use quorate_protocol::{GroupId, ReadStamp, Tenant};
use quorate_txn::Step;
use quorate_worker::Consistency;

use super::read::join;
use super::{Datastore, SLIGHT_BYTES, read_time};
use crate::auth::{Access, Pass};

/// A heavier request is decoded only once it has been admitted.
const MAX_WEIGHT: usize = 64 << 10;

impl Datastore {
    /// The project, the encoded reply and the time that it has taken, if the order is a warm read of one of this worker's groups. It waits for no
    /// admission, so the caller must limit and charge the time that it spends here.
    pub fn read_warm(
        &self,
        order: &Order,
        pass: Option<&Pass>,
        stamps: &Stamps,
    ) -> Option<(Tenant, Message, Duration)> {
        let &Order { method, library, ref request, .. } = order;
        (order.step == Step::Plain && method.reads() && request.len() <= SLIGHT_BYTES).then_some(())?;
        let (began, project, worker) = (Instant::now(), project_of(method, request)?, self.router.worker());
        let (tenant, grant) = (tenant_of(project.as_bytes()), pass.map(|pass| &*pass.grant));
        grant.map_or(Ok(()), |grant| grant.check(Access::Read, Some(project))).ok()?;
        self.node.check_open().ok()?;
        let stamp = stamps.iter().find(|(node, _)| *node == self.node.id()).map(|(_, stamp)| *stamp);
        let stamp = stamp.filter(|it| *it != ReadStamp::BARRIER)?;

        let parse = || {
            self.other_owner(order).is_none().then_some(())?;
            current_read(method, request, Sender { grant, habits: library.habits(), ..Sender::default() })
        };
        let message = self.kept_reads.borrow_mut().answer((method, library), request, parse, |kept| {
            let reply = worker.read_warm(kept.group, &kept.read, stamp, &mut kept.last)?;
            let (size, replies) = (reply.body.len() + read_time::MAX_BYTES, std::slice::from_ref(reply));
            let time = read_time::version_within(self, Period::of(replies), Consistency::Current, began, 0);
            let time = time.and_then(|it| read_time::read_time_of(self, it));
            join(replies, size, |out| read_time::put(method, time, out, HEADER)).ok()
        })?;
        pass.map_or(Ok(()), |pass| pass.recheck_for_result(false)).ok()?;
        self.router.note_answer();
        quorate_trace::ledger::note_project(tenant, project);
        Some((tenant, message, began.elapsed()))
    }
}

/// The request as a read of one group, if it is a current one outside a transaction, and continues no other.
fn current_read(method: Method, request: &Bytes, sender: Sender) -> Option<(GroupId, Read)> {
    (!Part::Request(method).outweighs(request, MAX_WEIGHT)).then_some(())?;
    let prepared = prepare(method, request, sender).ok()?;
    let (Action::Read(mut reads, options), None) = (prepared.action, prepared.handle) else { return None };
    let strong = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
    let is_current = options.and_then(|it| it.consistency_type).is_none_or(|it| it == strong);
    let is_plain = is_current && !prepared.is_timed && prepared.notes.is_empty();
    reads.pop().filter(|(_, read)| is_plain && reads.is_empty() && read.continuation().is_none())
}
