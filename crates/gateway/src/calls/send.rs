//! Sends the steps that the coordinator asks for, and tells it what has come of them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prost::Message as _;
use quorate_api::{Caller, Delivery, Message, Method, Order, failed_harmlessly, wire};
use quorate_entity::{pb, tenant_of};
use quorate_route::Error;
use quorate_transport::uptime;
use quorate_txn::{Ask, Coordinator, Ending, Exchange, Fate, Handle, Heard, Home, Next, Report, Step, To};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout_at;
use tonic::{Code, Status};

use super::{Answered, Limit, Nodes};

/// A larger request is slow by nature, and each hedge of a commit puts another copy of it on every link and every disk.
const MAX_HEDGED_BYTES: usize = 64 << 10;
/// A node's deadline is a little earlier than the gateway's, since their clocks may run apart.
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
    pub nodes: &'a N,
    pub caller: Caller,
    pub delivery: Option<&'a Delivery>,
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
        let mut end = self.within(patience);
        let (mut exchange, mut fate, mut last) =
            (Exchange::new(handle, ask, uptime()), Fate::Nothing, Ok(Message::default()));
        let mut next = self.coordinator.lock().start(&mut exchange, uptime());
        loop {
            exchange.take_unwanted().into_iter().for_each(|home| self.release(handle, home));
            let (pause, to);
            (pause, to, order.step) = match next {
                Next::Send(pause, to, step) => (pause, to, step),
                Next::End(ending) => return (ending, fate, last),
            };
            // With no time for another step, the last one's failure says more than that the time is over.
            let mut heard = Heard { fate: Fate::Nothing, home: None, has_strays: false, is_passing: false };
            if last.is_ok() || Instant::now() + pause < end {
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
                let result;
                (heard, result) = self.send(to, order, end).await;
                let is_in_vain = heard.fate == Fate::Nothing && heard.is_passing && !heard.has_strays;
                if last.is_ok() || !is_in_vain || Instant::now() + TIME_TO_ANSWER < end {
                    last = result;
                }
            }
            if heard.fate == Fate::Deferred {
                end = self.within(patience);
            }
            (fate, next) = (heard.fate, self.coordinator.lock().hear(&mut exchange, heard, uptime()));
        }
    }

    /// The end of a wait of so long that begins now, unless the call ends sooner.
    pub fn within(&self, patience: Duration) -> Instant {
        self.end.min(Instant::now() + patience)
    }

    /// Waits until a large commit may be sent. If the call ends first, nothing is sent anyway.
    async fn await_room(&self, bytes: usize) -> Option<SemaphorePermit<'static>> {
        let room = &UPLOADS[tenant_of(self.database[0].as_bytes()).0 as usize % UPLOADS.len()];
        timeout_at(self.end.into(), room.acquire_many(bytes.min(UPLOAD_BYTES) as u32)).await.ok()?.ok()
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
        let (group, sent) = match to {
            To::Group(group) => (group, self.nodes.to_group(group, order, may_hedge, limit).await),
            To::Home(home) => {
                (Some(home.group), self.nodes.to_home(home.node, home.group, order, limit).await)
            }
        };
        let (heard, result) = match sent {
            Ok(Answered { node, answer, has_strays }) => {
                let Report { fate, ticket } = answer.report;
                let home = ticket.zip(group).map(|(ticket, group)| Home { node, group, ticket });
                let heard = Heard { fate, home, has_strays, is_passing: answer.may_differ_elsewhere() };
                (heard, answer.result.map_err(|(code, why)| Status::new(code.into(), why)))
            }
            Err(error) => {
                let is_home_lost = matches!((to, &error), (To::Home(_), Error::Unavailable { .. }));
                let fate = if is_home_lost { Fate::NoHome } else { Fate::Nothing };
                let (has_strays, is_passing) = (error.may_take_effect(), !matches!(error, Error::Invalid(_)));
                // A node that is still at work when the client's time is over may be perfectly well.
                let is_cut_short = has_strays && Instant::now() + TIME_TO_ANSWER >= self.deadline;
                let error = if is_cut_short { Error::Deadline { sent: true } } else { error };
                (Heard { fate, home: None, has_strays, is_passing }, Err(failed_harmlessly(error)))
            }
        };
        // Only the client's own deadline makes a call fail with that code, after which most libraries do not try again.
        if let Some(why) = result.as_ref().err().filter(|why| why.code() == Code::DeadlineExceeded) {
            let left = self.deadline.saturating_duration_since(Instant::now());
            if left > DEADLINE_SLACK {
                return (heard, Err(Status::unavailable(why.message())));
            }
            Box::pin(tokio::time::sleep(left.saturating_sub(TIME_TO_ANSWER))).await;
        }
        (heard, result)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use quorate_api::Library;
    use quorate_protocol::{GroupId, NodeId};

    use super::*;
    use crate::calls::Calls;
    use crate::list::ListFile;

    /// Nodes that never answer. The first step is sent, and fails at `first_fails`. No other is sent before the `deadline`.
    struct Silent {
        first_fails: Cell<Option<Instant>>,
        deadline: Instant,
    }

    impl Nodes for Silent {
        async fn to_group(
            &self,
            _: Option<GroupId>,
            _: &Order,
            _: bool,
            _: Limit,
        ) -> Result<Answered, Error> {
            let first_fails = self.first_fails.take();
            tokio::time::sleep_until(first_fails.unwrap_or(self.deadline).into()).await;
            let sent = first_fails.is_some();
            Err(Error::Unavailable { why: if sent { "the first step" } else { "a later step" }.into(), sent })
        }

        async fn to_home(&self, _: NodeId, _: GroupId, _: &Order, _: Limit) -> Result<Answered, Error> {
            unreachable!("a commit outside a transaction has no home")
        }

        fn tell(&self, _: NodeId, _: GroupId, _: Order) {}

        async fn running_time(&self, _: Instant) -> Result<u64, Status> {
            Ok(1)
        }
    }

    /// The message for a commit whose first step fails this long before its deadline of 200 ms.
    async fn failure_with(left: Duration) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        let calls = Arc::new(Calls::new(Box::new(ListFile::open(file.path()).unwrap()), false));
        let id_type = Some(pb::key::path_element::IdType::Id(1));
        let key = pb::Key {
            path: vec![pb::key::PathElement { kind: "User".into(), id_type }],
            ..Default::default()
        };
        let request = pb::CommitRequest {
            project_id: "mail".into(),
            mode: pb::commit_request::Mode::NonTransactional.into(),
            mutations: vec![pb::Mutation {
                operation: Some(pb::mutation::Operation::Delete(key)),
                ..Default::default()
            }],
            ..Default::default()
        };
        let deadline = Instant::now() + Duration::from_millis(200);
        let nodes = Silent { first_fails: Cell::new(Some(deadline - left)), deadline };
        let (caller, request) = (Caller::new(Library::None, None), request.encode_to_vec().into());
        let answer = calls.call(&nodes, Method::Commit, caller, None, request, deadline).await;
        answer.err().unwrap().message().into()
    }

    #[tokio::test]
    async fn a_step_that_had_no_time_does_not_hide_the_failure_before_it() {
        let told = failure_with(Duration::from_millis(200)).await;
        assert!(!told.contains("a later step") && told.contains("may still commit"), "{told}");
    }

    #[tokio::test]
    async fn a_copy_that_is_given_up_just_before_the_deadline_names_the_deadline() {
        let told = failure_with(TIME_TO_ANSWER).await;
        assert!(told.contains("deadline passed"), "{told}");
    }
}
