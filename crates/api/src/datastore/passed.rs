//! A gateway's call that has come on the link of another worker than its own, as most of a busy gateway's do.
//!
//! It goes to its owner unparsed, and is served there as if it had come on that worker's link. So a read can be warm, a transaction
//! has its home beside its group, and a worker that carries several gateways' calls does little for each.
//! `journal/speed/calls-go-to-their-owners-unparsed.md` has the trials.

use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_call::{Answer, Order, plain, project_of, wire};
use quorate_entity::tenant_of;
use quorate_port::dispatch::MAX_CALL_TIME;
use quorate_protocol::Tenant;
use quorate_txn::Step;
use quorate_worker::{Permit, uptime};
use tonic::Status;

use super::{Datastore, GatewayCall, refusal};
use crate::auth::{Access, Pass};
use crate::metrics::note_warm_read;

/// What an owner gives back.
struct Served {
    answer: Answer,
    /// How long it has taken, if it was a warm read.
    warm_in: Option<Duration>,
    _memory: Option<Permit>,
}

impl Datastore {
    /// The worker that has the order's transaction, or else the group that it reads, if that is quick to tell and is not this one.
    pub(super) fn other_owner(&self, order: &Order) -> Option<usize> {
        let (workers, worker) = (self.node.workers(), self.router.worker());
        let has_all_groups = workers.active() == 1 && worker.index() == 0;
        let owner = match (&order.step, order.step.ticket()) {
            _ if order.size() > wire::LARGE => return None,
            (_, Some(ticket)) => worker.options().worker_named(ticket.partition),
            _ if has_all_groups || !order.method.reads() => return None,
            (step, None) => {
                let target =
                    if *step == Step::Plain { plain::target_of } else { plain::target_with_any_options };
                workers.owners().of(worker.options().partition_of(target(order.method, &order.request)?.1))
            }
        };
        (owner != worker.index()).then_some(owner)
    }

    /// Has that `owner` answer the call.
    pub(super) async fn pass_on(&self, owner: usize, call: GatewayCall, pass: Option<&Pass>) -> Answer {
        let pass = pass.cloned();
        let serve =
            move |datastore: Rc<Datastore>| async move { datastore.take_over(call, pass.as_ref()).await };
        match self.workers.call(owner, serve).await {
            Ok(Served { answer, warm_in, .. }) => {
                warm_in.into_iter().for_each(note_warm_read);
                answer
            }
            Err(why) => Answer::refusal(why),
        }
    }

    /// Only a read fails here, since a refusal says that nothing was done.
    async fn take_over(self: &Rc<Self>, call: GatewayCall, pass: Option<&Pass>) -> Result<Served, Status> {
        let GatewayCall { order, expires, stamps, .. } = &call;
        let (reader, mut warm) = (reader_of(order, pass), None);
        if let Some(tenant) = reader.filter(|_| order.step == Step::Plain) {
            let deadline = Instant::now() + expires.since(uptime()).min(MAX_CALL_TIME);
            let turn = Request::new(Class::Forwarded, tenant).passing().costing(1).by(deadline);
            drop(
                self.router
                    .worker()
                    .admission()
                    .admit(turn)
                    .await
                    .map_err(|why| refusal(&self.router, why))?,
            );
            warm = (uptime() < *expires).then(|| self.read_warm(order, pass, stamps)).flatten();
        }
        let (answer, warm_in) = match warm {
            Some((_, reply, took)) => (Answer::warm(reply), Some(took)),
            None => {
                let answer = Box::pin(self.serve_gateway_here(call, pass)).await;
                // This worker may have no connection, whose rounds would do that.
                quorate_port::metrics::flush();
                (answer, None)
            }
        };
        let _memory = match (reader, &answer.result) {
            (Some(tenant), Ok(reply)) => self.hold_reply(tenant, reply).await?,
            _ => None,
        };
        Ok(Served { answer, warm_in, _memory })
    }
}

/// The project of a read, if its caller may use that project's turns.
fn reader_of(order: &Order, pass: Option<&Pass>) -> Option<Tenant> {
    let project = order.method.reads().then(|| project_of(order.method, &order.request))??;
    pass.is_none_or(|pass| pass.grant.check(Access::Read, Some(project)).is_ok())
        .then(|| tenant_of(project.as_bytes()))
}
