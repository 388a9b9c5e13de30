//! What each Datastore call means at a gateway. [`quorate_txn`] takes every decision, and this adds clocks and sockets.

mod nodes;
mod send;
#[cfg(test)]
mod tests;
mod unread;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_api::relay::{self, Examined, Intent, Part};
use quorate_api::{Caller, Delivery, Message, Method, Naming, Order};
use quorate_entity::{pb, tenant_of};
use quorate_route::WRITE_LIFE;
use quorate_transport::{micros_since_1970, uptime};
use quorate_txn::{Ask, CommitList, Coordinator, Echoes, Fate, Handle, PATIENCE, Terms, To};
use tonic::Status;

pub use nodes::{Answered, Limit, Nodes, TOO_SLOW};
use send::Call;
use unread::{AllUnread, Unread};

/// How many groups of one commit are in progress at once. Each is a call of its own at its node.
const PARTS_AT_ONCE: usize = 256;

/// The state that all of a gateway's calls share.
pub struct Calls {
    coordinator: Mutex<Coordinator>,
    /// It is locked before the coordinator.
    echoes: Mutex<Echoes>,
    unread: Mutex<AllUnread>,
    reads_provisionally: bool,
}

impl Calls {
    /// For a process that has just taken over this list.
    pub fn new(list: Box<dyn CommitList + Send>, reads_provisionally: bool) -> Calls {
        let echoes = Mutex::new(Echoes::inherit(&*list, uptime()));
        let coordinator = Mutex::new(Coordinator::new(list));
        #[cfg(feature = "sabotage")]
        coordinator.lock().switch_off(std::env::var("QUORATE_SABOTAGE").ok().and_then(|name| {
            tracing::warn!("the safety rule {name} is switched off, so this cluster gives wrong answers");
            quorate_txn::Rule::ALL.into_iter().find(|rule| format!("{rule:?}") == name)
        }));
        Calls { coordinator, echoes, unread: Mutex::default(), reads_provisionally }
    }

    /// Call it several times a second. It ends old transactions, and notices pauses of the process.
    pub fn tick(&self) {
        self.coordinator.lock().expire(uptime());
        // A commit that depends on this write makes it again, and fails if that does.
        _ = self.echoes.lock().tick(self.coordinator.lock().list(), uptime());
    }

    /// Call it when the last answer has left a gateway that is stopping.
    pub fn note_orderly_stop(&self) {
        if self.unread.lock().is_empty() {
            _ = self.echoes.lock().stop_in_order(self.coordinator.lock().list(), uptime());
        }
    }

    /// Answers a client's call. It may be dropped at any time.
    pub async fn call(
        self: &Arc<Self>,
        nodes: &impl Nodes,
        method: Method,
        caller: Caller,
        delivery: Option<&Delivery>,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let (library, needs_an_id) = (caller.library, relay::needs_an_id(method, &request)?);
        let end = caller.end_of_call(if needs_an_id { library.end_without_id(deadline) } else { deadline });
        let terms = if needs_an_id { Some(self.draw_terms(nodes, false, end).await?) } else { None };
        let mut order =
            Order { is_provisional: self.reads_provisionally, ..Order::plain(method, library, request) };
        let Examined { database, mut handle, begins, takes_locks, intent, is_global } =
            examine(&order, terms).await?;
        order.takes_locks = takes_locks;
        let (end, patience) =
            if is_global { (deadline, deadline - Instant::now()) } else { (end, WRITE_LIFE) };
        is_global.then(relay::lift_time_limit);
        let database = database.each_ref().map(String::as_str);
        if let Some((read_only, read_time)) = begins {
            let terms = Terms { read_time, ..self.draw_terms(nodes, read_only, end).await? };
            let begun = *handle.insert(Handle::new(database, terms));
            self.coordinator.lock().begin(begun, tenant_of(database[0].as_bytes()), uptime());
            order.naming = Some(Naming { terms, places: Vec::new() });
        }
        let begun = begins.and(handle).map(|handle| handle.to_bytes(database));
        let call = Call { coordinator: &self.coordinator, nodes, caller, delivery, database, deadline, end };
        // A client that can ask again hears within five seconds.
        let soon = call.within(patience);
        let (handle, ask, patience) = match (handle, intent) {
            (_, Intent::Begin) => {
                return Ok(Message::of(&pb::BeginTransactionResponse {
                    transaction: begun.unwrap_or_default(),
                }));
            }
            (_, Intent::ReadNothing) => return Ok(relay::splice(&[], begun.as_ref())),
            (None, Intent::Read(group, others)) => {
                order.also_reads = others;
                return call.send(To::Group(Some(group)), &order, soon).await.1;
            }
            (None, _) | (_, Intent::Other) => {
                return call.send(To::Group(None), &order, soon).await.1;
            }
            (Some(handle), Intent::Write { content, parts }) => {
                return Box::pin(self.write(&call, handle, content, parts, takes_locks)).await;
            }
            (Some(handle), Intent::Read(group, others)) => {
                let reads = [group].into_iter().chain(others);
                order.also_reads = self.coordinator.lock().groups_to_check(handle.id, reads, uptime());
                (handle, Ask::Read(group), patience)
            }
            (Some(handle), Intent::Commit(Some(primary))) => {
                order.also_reads =
                    self.coordinator.lock().groups_to_check(handle.id, [].into_iter(), uptime());
                (handle, Ask::Commit(primary), WRITE_LIFE)
            }
            (Some(handle), Intent::Commit(None)) => {
                (handle, Ask::CommitNothing(micros_since_1970()), WRITE_LIFE)
            }
            (Some(handle), Intent::Rollback) => (handle, Ask::Rollback, PATIENCE),
        };
        let (ending, _, last) = Box::pin(call.exchange(handle, ask, &mut order, patience)).await;
        let reply = relay::conclude(method, ending, last)?;
        Ok(if begun.is_some() { relay::splice(reply.bytes(), begun.as_ref()) } else { reply })
    }

    async fn draw_terms(&self, nodes: &impl Nodes, read_only: bool, end: Instant) -> Result<Terms, Status> {
        let begun = nodes.running_time(end.min(Instant::now() + WRITE_LIFE)).await?;
        Ok(Terms {
            issuer: self.coordinator.lock().issuer(),
            begun,
            read_only,
            read_time: None,
            secret: rand::random(),
        })
    }

    /// Commits mutations to which the client gave no id, under the one of this `handle`.
    async fn write(
        self: &Arc<Self>,
        call: &Call<'_, impl Nodes>,
        handle: Handle,
        content: [u8; 16],
        parts: Vec<Part>,
        takes_locks: bool,
    ) -> Result<Message, Status> {
        let (library, is_one_of_several, replies) =
            (call.caller.library, parts.len() > 1, RefCell::new(Vec::new()));
        let resends = library.resends_when_late();
        if resends && !Unread::await_verdicts(self, content, call.end).await {
            return Err(relay::may_be_an_echo(library));
        }
        let admitted = self.echoes.lock().admit(self.coordinator.lock().list(), content, resends, uptime());
        if !admitted.map_err(relay::unlisted)? {
            return Err(relay::may_be_an_echo(library));
        }
        let (hang_up, deadline) = (call.delivery.map(Delivery::hang_up), call.deadline);
        let has_left = move || hang_up.as_ref().map_or_else(|| Instant::now() >= deadline, |it| it());
        let unread = Unread::begin(self, content, resends, has_left);
        let commit = async |Part { group, request, places }| {
            let naming = Some(Naming { terms: *handle, places });
            let mut order = Order { naming, takes_locks, ..Order::plain(Method::Commit, library, request) };
            let ask = Ask::Part { group, is_one_of_several };
            let (ending, fate, last) = call.exchange(handle, ask, &mut order, PATIENCE).await;
            let reply = relay::conclude_part(
                library,
                ending,
                matches!(fate, Fate::Committed | Fate::Forgotten),
                last,
            )?;
            replies.borrow_mut().extend(order.naming.map(|naming| (naming.places, reply)));
            Ok(())
        };
        let result = relay::commit_parts(library, parts, || PARTS_AT_ONCE, async || Ok(()), commit).await;
        let may_have_written = result.as_ref().err().is_none_or(|why| why.code() == library.code_for_doubt());
        match call.delivery {
            Some(delivery) if resends && may_have_written => delivery.when_read(|| unread.forget()),
            None if Instant::now() >= deadline => drop(unread),
            _ => unread.forget(),
        }
        result.and_then(|()| relay::join(library, replies.take()))
    }
}

async fn examine(order: &Order, terms: Option<Terms>) -> Result<Examined, Status> {
    let (method, library, request) = (order.method, order.library, order.request.clone());
    if !relay::is_heavy(method, &request) {
        return relay::examine(method, &request, library, terms);
    }
    relay::off_thread(move || relay::examine(method, &request, library, terms)).await?
}
