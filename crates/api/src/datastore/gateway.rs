//! A node's side of the calls that come from a gateway.
//!
//! Each is a client's own request, which is admitted and checked as any other, and a [`Step`] that says what to do with it.
//! The gateway knows where its transaction is settled, so no step needs a fence. It has only a client's rights, and
//! whatever it lies about can harm only the groups that its token may write.

use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message as _;
use quorate_admission::Priority;
use quorate_call::message::Message;
use quorate_call::order::{Answer, Errand, Order, misfit};
use quorate_call::prepare::Action;
use quorate_call::wire::{Stamps, Traced};
use quorate_call::{errors, invalid, message::splice};
use quorate_entity::{Outcome, Scope, group_of, pb};
use quorate_port::Caller;
use quorate_protocol::{GroupId, Instant, RegionId};
use quorate_route::{Error, WriteLife};
use quorate_txn::home::Writes;
use quorate_txn::{Fate, Issuer, Report, Step, Ticket};
use quorate_worker::uptime;
use tonic::Status;

use super::fence::Patience;
use super::home::Way;
use super::read::{Unannounced, Wanted};
use super::{Call, Datastore};
use crate::auth::Pass;
use crate::transaction::{Handle, TxnStatus, unguessable};

/// What a [`Request::Call`](quorate_call::wire::Request::Call) has brought.
pub struct GatewayCall {
    pub order: Order,
    /// The call does nothing once the boot clock shows this.
    pub expires: Instant,
    pub stamps: Stamps,
    pub origin: Option<RegionId>,
    pub traced: Option<Traced>,
}

impl Datastore {
    /// Answers a gateway's call.
    pub async fn serve_gateway(self: &Rc<Self>, call: GatewayCall, pass: Option<&Pass>) -> Answer {
        match self.other_owner(&call.order) {
            Some(owner) => self.pass_on(owner, call, pass).await,
            // Every call that is passed on would otherwise have room for this while it waits.
            None => Box::pin(self.serve_gateway_here(call, pass)).await,
        }
    }

    pub(super) async fn serve_gateway_here(
        self: &Rc<Self>,
        mut call: GatewayCall,
        pass: Option<&Pass>,
    ) -> Answer {
        let mut observed = crate::admin::top::observe_step(&call.order, call.traced.take());
        let answer = observed.trace().scope(self.take_step(call, pass)).await;
        Answer { spent: observed.end(answer.code()), ..answer }
    }

    async fn take_step(self: &Rc<Self>, call: GatewayCall, pass: Option<&Pass>) -> Answer {
        let GatewayCall { order, expires, stamps, origin, .. } = call;
        let Order { method, library, request, step, naming, is_provisional, needs, .. } = order;
        let opens_a_home = step == Step::Read(None);
        let is_provisional =
            pass.map_or(is_provisional, |pass| pass.grant.reads_provisionally(is_provisional));
        let new = || Ticket {
            partition: self.router.worker().first_partition(),
            secret: unguessable(),
            is_provisional,
        };
        let ticket = opens_a_home.then(new).or(step.ticket());
        let errand = (step != Step::Plain).then(|| {
            Arc::new(Errand { step, naming, ticket, fate: Mutex::default(), version: Mutex::default() })
        });
        // The caller notices a suspension of the machine from now on, and the boot clock has counted an earlier one.
        let caller = Caller::new(library, None).on_errand(errand.clone(), stamps, origin, needs);
        let deadline = match method.reads() {
            true => {
                std::time::Instant::now() + expires.since(uptime()).min(quorate_port::dispatch::MAX_CALL_TIME)
            }
            false => WriteLife::received(expires).deadline(),
        };
        let began = uptime();
        let result = self.call(method, caller, request, pass, Priority::Normal, deadline).await;
        let version = errand.as_ref().and_then(|errand| *errand.version.lock());
        let fate = match errand {
            Some(errand) => *errand.fate.lock(),
            None if method.writes() => Fate::Unknown,
            None => Fate::Nothing,
        };
        match result {
            Ok(reply) => {
                let source = method.reads().then(|| self.router.only_source_since(began)).flatten();
                Answer {
                    result: Ok(reply),
                    report: Report { fate, ticket },
                    source,
                    version,
                    refusal: None,
                    spent: None,
                }
            }
            Err(status) => Answer { report: Report { fate, ticket: None }, ..Answer::refusal(status) },
        }
    }
}

impl Call<'_> {
    /// The client's region: its gateway's, or else this node's.
    pub(super) fn origin(&self) -> Option<RegionId> {
        self.caller.origin.or(Some(self.node.id().region))
    }

    pub(super) async fn run_errand(
        &self,
        errand: &Errand,
        action: Action,
        size: usize,
    ) -> Result<Message, Status> {
        // A transaction that a node has begun commits only through its fence.
        let handle =
            self.handle.filter(|it| matches!(it.issuer, Issuer::Gateway { .. })).ok_or_else(misfit)?;
        match (&errand.step, action) {
            (Step::Read(shown), Action::Read(reads, _)) => {
                return self.read_at_home(errand, handle, shown.is_none(), Wanted::Groups(reads)).await;
            }
            (Step::Read(shown), Action::Global(query, _)) => {
                return self.read_at_home(errand, handle, shown.is_none(), Wanted::Query(query)).await;
            }
            (Step::Commit { .. } | Step::Check(_) | Step::Part | Step::Settle(_), Action::Commit(writes)) => {
                return self.commit(writes, size).await;
            }
            (Step::Settle(root), Action::Rollback) => {
                if Box::pin(self.settle_at(errand, handle, root, 0)).await? == Outcome::Forgotten {
                    return Err(errors::forgotten());
                }
            }
            (Step::Release(_), Action::Rollback) => drop(self.close(handle, TxnStatus::RolledBack)),
            _ => return Err(misfit()),
        }
        Ok(Message::of(&pb::RollbackResponse {}))
    }

    async fn read_at_home(
        &self,
        errand: &Errand,
        handle: Handle,
        is_first: bool,
        reads: Wanted,
    ) -> Result<Message, Status> {
        let unannounced = is_first.then(|| {
            let is_provisional = !handle.read_only && errand.ticket.is_some_and(|it| it.is_provisional);
            self.transactions.borrow_mut().begin(self.key(handle), self.tenant, uptime()).is_provisional =
                is_provisional;
            Unannounced(self, handle)
        });
        let body = self.read_within(handle, reads, errand.naming.is_none()).await;
        if !self.is_open(handle) {
            *errand.fate.lock() = Fate::NoHome;
        }
        let body = body?;
        std::mem::forget(unannounced);
        Ok(splice(&body, None))
    }

    /// Whether the step of a commit, if it has one, puts the mutations in a log.
    pub(super) fn errand_sends_mutations(&self) -> Option<bool> {
        self.caller.errand().map(|errand| !matches!(errand.step, Step::Settle(_)))
    }

    /// Takes the step of a commit whose mutations hold about `size` bytes.
    pub(super) async fn commit_on_errand(
        &self,
        errand: &Errand,
        handle: Handle,
        writes: Writes,
        size: usize,
    ) -> Result<Outcome, Status> {
        match (&errand.step, writes.first_group()) {
            (Step::Settle(root), _) => return self.settle_at(errand, handle, root, size).await,
            (Step::Commit { primary, .. }, Some(group)) if self.group_of(primary)? == group => {}
            (Step::Part, Some(_)) | (Step::Check(_), None) => {}
            _ => return Err(misfit()),
        }
        if let Writes::Across(_) = writes {
            self.check_beginning(handle)?;
        }
        let open = errand.ticket.and_then(|_| self.seal(handle));
        if errand.ticket.is_some() && open.is_none() {
            *errand.fate.lock() = Fate::NoHome;
            return Err(errors::not_open());
        }
        self.commit_transaction(Way::Gateway(handle), open, writes, size).await
    }

    /// Refuses a commit that would make its groups forget others' outcomes early.
    pub(super) fn check_beginning(&self, handle: Handle) -> Result<(), Status> {
        match handle.is_from_the_future(self.node.running_time()) {
            true => Err(errors::failed_harmlessly(Error::Unavailable {
                why: errors::NOT_BEGUN.into(),
                sent: false,
            })),
            false => Ok(()),
        }
    }

    pub(super) async fn settle_at(
        &self,
        errand: &Errand,
        handle: Handle,
        root: &[u8],
        results: usize,
    ) -> Result<Outcome, Status> {
        let group = self.group_of(root)?;
        *errand.fate.lock() = Fate::Unknown;
        let outcome = self.cancel_listed(handle, group, results, Patience::Brief).await?;
        *errand.fate.lock() = Fate::of(&outcome);
        Ok(outcome)
    }

    /// The group of an encoded key, which must be one of the request's own project and database.
    pub(super) fn group_of(&self, root: &[u8]) -> Result<GroupId, Status> {
        const MAX_ROOT_BYTES: usize = 8 << 10;
        let mut key = (root.len() <= MAX_ROOT_BYTES)
            .then(|| pb::Key::decode(root).ok())
            .flatten()
            .ok_or_else(misfit)?;
        let scope = Scope::new(self.database[0], self.database[1]).map_err(invalid)?;
        scope.check_writable(&mut key, true).and_then(|()| group_of(&key)).map_err(invalid)
    }
}
