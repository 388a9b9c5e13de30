//! Sends the steps that the coordinator asks for, and tells it what has come of them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prost::Message as _;
use quorate_call::relay::HighestVersion;
use quorate_call::{Message, Method, Order, failed_harmlessly, wire};
use quorate_entity::{pb, tenant_of};
use quorate_port::{Caller, Delivery};
use quorate_protocol::GroupId;
use quorate_route::Error;
use quorate_transport::uptime;
use quorate_txn::{Ask, Coordinator, Ending, Exchange, Fate, Handle, Heard, Home, Next, Report, Step, To};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout_at;
use tonic::{Code, Status};

use super::{Answered, Limit, Nodes, TOO_SLOW};

/// A larger request is slow by nature, and each hedge of a commit puts another copy of it on every link and every disk.
pub const MAX_HEDGED_BYTES: usize = 64 << 10;
/// A step's time can run out so long before the client's. A node allows for clocks that run apart, and a pause shortens a write's life.
const DEADLINE_SLACK: Duration = Duration::from_millis(300);
/// A client is told this long before its deadline that it has passed, so that it still hears what the call has done.
const TIME_TO_ANSWER: Duration = Duration::from_millis(5);
/// A node takes large requests in at a limited rate. One that waited there would use up its life, and end in doubt. So each
/// project has only so many bytes of large commits on their way, and the others wait here.
const UPLOAD_BYTES: usize = 12 << 20;
static UPLOADS: [Semaphore; 64] = [const { Semaphore::const_new(UPLOAD_BYTES) }; 64];

/// One call of a client, and what sending its steps needs.
pub struct Call<'a, N> {
    pub coordinator: &'a Mutex<Coordinator>,
    pub highest: &'a HighestVersion,
    pub nodes: &'a N,
    pub caller: Caller,
    pub delivery: Option<&'a Delivery<'a>>,
    /// The project and the database.
    pub database: [&'a str; 2],
    /// When the client stops waiting.
    pub deadline: Instant,
    /// When the call must have its answer.
    pub end: Instant,
}

impl<N: Nodes> Call<'_, N> {
    /// Takes steps until the coordinator has an ending, and also returns what came of the last. They take `patience` at most,
    /// beside the time for which a large commit waits for its turn.
    pub async fn exchange(
        &self,
        handle: Handle,
        ask: Ask,
        order: &mut Order,
        patience: Duration,
    ) -> (Ending, Fate, Result<Message, Status>) {
        let _room = match order.method.writes() && order.size() > wire::LARGE {
            true => Box::pin(self.await_room(order.size())).await,
            false => None,
        };
        order.needs.above_version = order.method.writes().then(|| self.highest.get()).flatten();
        order.is_provisional &= !handle.read_only;
        (order.project, order.may_commit) = (tenant_of(self.database[0].as_bytes()), !handle.read_only);
        let mut end = self.within(patience);
        let (mut exchange, mut fate, mut last) =
            (Exchange::new(handle, ask, uptime()), Fate::Nothing, Ok(Message::default()));
        let mut issuer = self.coordinator.lock().issuer();
        let mut next = self.coordinator.lock().start(&mut exchange, uptime());
        loop {
            exchange.take_unwanted().into_iter().for_each(|home| self.release(handle, home));
            let (pause, to);
            (pause, to, order.step) = match next {
                Next::Send(pause, to, step) => (pause, to, step),
                Next::End(ending) => return (ending, fate, last),
            };
            if order.method == Method::Rollback && matches!(order.step, Step::Check(_)) {
                (order.method, order.request) = (Method::Commit, self.commit_of_nothing(handle).into());
            }
            // With no time for another step, the last one's failure says more than that the time is over.
            let mut heard = Heard { fate: Fate::Nothing, home: None, has_strays: false, is_passing: false };
            if last.is_ok() || self.nodes.now() + pause < end {
                if !pause.is_zero() {
                    self.nodes.sleep(pause).await;
                }
                (heard, last) = self.send(to, order, end).await;
            }
            if heard.fate == Fate::Deferred {
                end = self.within(patience);
            }
            let coordinator = &mut *self.coordinator.lock();
            // A step can have waited for a gateway that has just started to find its cluster. If that is not the one for which the
            // list was kept, the step has asked the wrong log.
            if std::mem::replace(&mut issuer, coordinator.issuer()) != issuer {
                next = coordinator.start(&mut exchange, uptime());
                continue;
            }
            (fate, next) = (heard.fate, coordinator.hear(&mut exchange, heard, uptime()));
        }
    }

    /// The end of a wait of so long that begins now, unless the call ends sooner.
    pub fn within(&self, patience: Duration) -> Instant {
        self.end.min(self.nodes.now() + patience)
    }

    /// Waits until a large commit may be sent. If the call ends first, nothing is sent anyway.
    async fn await_room(&self, bytes: usize) -> Option<SemaphorePermit<'static>> {
        let room = &UPLOADS[tenant_of(self.database[0].as_bytes()).0 as usize % UPLOADS.len()];
        timeout_at(self.end.into(), room.acquire_many(bytes.min(UPLOAD_BYTES) as u32)).await.ok()?.ok()
    }

    /// Waits until one group of a wide commit has its turn. A commit that ran out of time would be left half done, so after a
    /// quarter of what is left the group is sent anyway.
    pub async fn await_place(&self, group: GroupId) -> impl Sized {
        let last = self.within(self.end.saturating_duration_since(self.nodes.now()) / 4);
        timeout_at(last.into(), self.nodes.pace_wide(tenant_of(self.database[0].as_bytes()), group)).await
    }

    /// Fails unless the gateway's token has a right to the project. Only nodes know that, so one is sent a lookup of no keys.
    pub async fn check_rights(&self, end: Instant) -> Result<(), Status> {
        let [project_id, database_id] = self.database.map(String::from);
        let request = pb::LookupRequest { project_id, database_id, ..Default::default() }.encode_to_vec();
        let order = Order::plain(Method::Lookup, self.caller.library, request.into());
        self.send(To::Group(None), &order, end).await.1.map(drop)
    }

    fn commit_of_nothing(&self, handle: Handle) -> Vec<u8> {
        let [project_id, database_id] = self.database.map(String::from);
        let selector = pb::commit_request::TransactionSelector::Transaction(handle.to_bytes(self.database));
        pb::CommitRequest {
            project_id,
            database_id,
            transaction_selector: Some(selector),
            ..Default::default()
        }
        .encode_to_vec()
    }

    fn release(&self, handle: Handle, home: Home) {
        let ([project_id, database_id], transaction) =
            (self.database.map(String::from), handle.to_bytes(self.database));
        let request = pb::RollbackRequest { project_id, database_id, transaction }.encode_to_vec();
        let order = Order::plain(Method::Rollback, self.caller.library, request.into());
        self.nodes.tell(home.node, home.group, Order { step: Step::Release(home.ticket), ..order });
    }

    /// Sends one step, and returns what the coordinator must know of it, and what the client could be told.
    pub async fn send(&self, to: To, order: &Order, end: Instant) -> (Heard, Result<Message, Status>) {
        let limit = match order.method.writes() && !matches!(order.step, Step::Settle(_)) {
            true => Limit::Write(self.caller.begin_write(end).await),
            false => Limit::Read(end),
        };
        // A second copy of a plain commit would cancel the first.
        let may_hedge = (order.method.reads() || order.step != Step::Plain)
            && order.size() <= MAX_HEDGED_BYTES
            && !order.takes_locks;
        let on_its_way = quorate_trace::wait(quorate_trace::Wait::Transit);
        let (group, sent) = match to {
            To::Group(group) => (group, self.nodes.to_group(group, order, may_hedge, limit).await),
            To::Home(home) => {
                (Some(home.group), self.nodes.to_home(home.node, home.group, order, limit).await)
            }
        };
        drop(on_its_way);
        // A step whose time has run out, here or at a node, is put down to the client's deadline if that is near. Nothing else
        // makes a call fail with that code, after which most libraries do not try again.
        let left = || self.deadline.saturating_duration_since(self.nodes.now());
        let is_early = || left() > DEADLINE_SLACK;
        let (heard, result) = match sent {
            Ok(Answered { node, answer, has_strays }) => {
                let Report { fate, ticket } = answer.report;
                answer.version.inspect(|&version| self.highest.note(version, uptime()));
                let home = ticket.zip(group).map(|(ticket, group)| Home { node, group, ticket });
                let heard = Heard { fate, home, has_strays, is_passing: answer.may_differ_elsewhere() };
                let result = answer.into_result().map_err(|why| match why.code() {
                    Code::DeadlineExceeded if is_early() => Status::unavailable(why.message()),
                    _ => why,
                });
                (heard, result)
            }
            Err(error) => {
                let error = match error {
                    Error::Deadline { sent } if is_early() => {
                        Error::Unavailable { why: TOO_SLOW.into(), sent }
                    }
                    error => error,
                };
                let is_home_lost = matches!((to, &error), (To::Home(_), Error::Unavailable { .. }));
                let fate = if is_home_lost { Fate::NoHome } else { Fate::Nothing };
                let (has_strays, is_passing) = (error.may_take_effect(), !matches!(error, Error::Invalid(_)));
                (Heard { fate, home: None, has_strays, is_passing }, Err(failed_harmlessly(error)))
            }
        };
        // A library that would send the commit again at its deadline must hear well before.
        let must_be_early = order.step == Step::Part && self.caller.library.resends_when_late();
        if !must_be_early && result.as_ref().is_err_and(|why| why.code() == Code::DeadlineExceeded) {
            Box::pin(self.nodes.sleep(left().saturating_sub(TIME_TO_ANSWER))).await;
        }
        (heard, result)
    }
}
