//! What each Datastore call means at a gateway. [`quorate_txn`] takes every decision, and this adds clocks and sockets.

mod nodes;
mod retry;
mod send;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_call::relay::{self, Effect, Examined, Intent, Part};
use quorate_call::{Message, Method, Naming, Order, project_of};
use quorate_entity::{pb, tenant_of};
use quorate_port::{Caller, Copies, Delivery, Suspects};
use quorate_route::WRITE_LIFE;
use quorate_transport::{micros_since_1970, uptime};
use quorate_txn::{Ask, Coordinator, Handle, PATIENCE, Terms, To};
use tonic::Status;

use crate::list::List;
pub use nodes::{Answered, Limit, Nodes, TOO_SLOW};
use send::Call;
pub use send::MAX_HEDGED_BYTES;

/// How many groups of one commit are in progress at once. Each is a call of its own at its node.
pub(crate) const PARTS_AT_ONCE: usize = 256;
/// A commit of more groups than this gives way to other calls.
const WIDE_ABOVE: usize = 16;

/// The state that all of a gateway's calls share.
pub struct Calls {
    coordinator: Mutex<Coordinator>,
    pub copies: Arc<Copies>,
    pub list: List,
    commits: relay::CommitsInProgress,
    highest: relay::HighestVersion,
    reads_provisionally: bool,
    started: quorate_protocol::Instant,
}

impl Calls {
    /// For a process that has just taken over this list.
    pub fn new(list: List, reads_provisionally: bool) -> Calls {
        let copies = Copies::new(list.clone(), Suspects::Recent);
        let coordinator = Mutex::new(Coordinator::new(Box::new(list.clone())));
        #[cfg(feature = "sabotage")]
        coordinator.lock().switch_off(std::env::var("QUORATE_SABOTAGE").ok().and_then(|name| {
            tracing::warn!("the safety rule {name} is switched off, so this cluster gives wrong answers");
            quorate_txn::Rule::ALL.into_iter().find(|rule| format!("{rule:?}") == name)
        }));
        Calls {
            coordinator,
            copies,
            list,
            commits: Default::default(),
            highest: Default::default(),
            reads_provisionally,
            started: uptime(),
        }
    }

    /// Call it several times a second. It ends old transactions, and notices pauses of the process.
    pub fn tick(&self) {
        self.coordinator.lock().expire(uptime());
        self.list.lock().put_back_if_deleted();
        self.copies.tick();
    }

    /// Answers a client's call. It may be dropped at any time.
    pub async fn call(
        self: &Arc<Self>,
        nodes: &impl Nodes,
        method: Method,
        caller: Caller,
        delivery: Option<&Delivery<'_>>,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let (library, needs_an_id) = (caller.library, relay::needs_an_id(method, &request)?);
        let end = caller.end_of_call(if needs_an_id { library.end_without_id(deadline) } else { deadline });
        let mut order =
            Order { is_provisional: self.reads_provisionally, ..Order::plain(method, library, request) };
        let mut terms = None;
        if needs_an_id {
            match self.draw_terms(nodes, false, end).await {
                Ok(drawn) => terms = Some(drawn),
                Err(why) => return Err(Box::pin(self.unless_a_copy(&order, &caller, why)).await),
            }
        }
        let Examined {
            database,
            mut handle,
            begins,
            previous,
            asks_to_begin,
            takes_locks,
            intent,
            is_global,
            sight,
        } = relay::examine_order(&order, terms).await?;
        if asks_to_begin {
            // A library that loses the id does so before any gateway could see it.
            library.may_begin_with(method, caller.conduct)?;
        }
        (order.takes_locks, order.sight) = (takes_locks, sight);
        let (end, patience) =
            if is_global { (deadline, deadline - Instant::now()) } else { (end, WRITE_LIFE) };
        is_global.then(quorate_port::time_limit::lift_time_limit);
        let database = database.each_ref().map(String::as_str);
        order.project = tenant_of(database[0].as_bytes());
        let call = Call {
            coordinator: &self.coordinator,
            highest: &self.highest,
            nodes,
            caller,
            delivery,
            database,
            deadline,
            end,
        };
        if let Some((read_only, read_time)) = begins {
            let mut terms = Terms { read_time, ..self.draw_terms(nodes, read_only, end).await? };
            if read_time.is_some() {
                terms.begun = nodes.present_running_time(end).await?;
            }
            if !previous.is_empty()
                && let Some(previous) =
                    relay::Previous::of(&previous, database, terms.begun, call.caller.library)?
            {
                Box::pin(self.settle(&call, previous)).await?;
            }
            let begun = *handle.insert(Handle::new(database, terms));
            self.coordinator.lock().begin(begun, tenant_of(database[0].as_bytes()), uptime());
            order.naming = Some(Naming { terms, places: Vec::new() });
        }
        let begun = begins.and(handle).map(|handle| handle.to_bytes(database));
        // A client that can ask again hears within five seconds.
        let soon = call.within(patience);
        if matches!(intent, Intent::ReadNothing | Intent::Commit(None))
            && handle.is_some_and(|it| self.coordinator.lock().is_homeless(it.id, uptime()))
        {
            Box::pin(call.check_rights(soon)).await?;
        }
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
            (_, Intent::Other) => {
                let (heard, result) = call.send(To::Group(None), &order, soon).await;
                return result.map_err(|why| relay::conclude_other(method, heard.has_strays, why));
            }
            (None, _) => return Err(method.malformed("it names no transaction")),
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
        let _in_progress = if method.writes() { self.commits.begin(handle.id, end).await } else { None };
        let (ending, _, last) = Box::pin(call.exchange(handle, ask, &mut order, patience)).await;
        let reply = relay::conclude(method, ending, last)?;
        Ok(if begun.is_some() { relay::splice(reply.bytes(), begun.as_ref()) } else { reply })
    }

    /// Answers a [plain read](quorate_call::plain) of this group, which its node checks. It may be dropped at any time.
    pub async fn read_plainly<P>(
        &self,
        nodes: &impl Nodes,
        read: &quorate_port::Call<'static, P>,
        group: quorate_protocol::GroupId,
    ) -> Result<Message, Status> {
        let project = tenant_of(project_of(read.method, &read.request).unwrap_or_default().as_bytes());
        let order = Order { project, ..Order::plain(read.method, read.caller.library, read.request.clone()) };
        let (deadline, end) = (read.deadline, read.caller.end_of_call(read.deadline));
        // Only transactions need the database's name.
        let (Calls { coordinator, highest, .. }, database) = (self, [""; 2]);
        let call = Call {
            coordinator,
            highest,
            nodes,
            caller: read.caller.clone(),
            delivery: None,
            database,
            deadline,
            end,
        };
        call.send(To::Group(Some(group)), &order, call.within(WRITE_LIFE)).await.1
    }

    async fn draw_terms(&self, nodes: &impl Nodes, read_only: bool, end: Instant) -> Result<Terms, Status> {
        let begun = nodes.running_time(end.min(Instant::now() + WRITE_LIFE)).await?;
        Ok(self.terms_at(begun, read_only))
    }

    fn terms_at(&self, begun: u64, read_only: bool) -> Terms {
        let issuer = self.coordinator.lock().issuer();
        Terms { issuer, begun, read_only, read_time: None, secret: rand::random() }
    }

    /// The error of a commit that can be given no id. A copy must not hear this `denial`, which its library would pass on as
    /// the outcome of all its attempts.
    async fn unless_a_copy(&self, order: &Order, caller: &Caller, denial: Status) -> Status {
        // The hash of its mutations is the same under any id.
        match relay::examine_order(order, Some(self.terms_at(0, false))).await.map(|it| it.intent) {
            Ok(Intent::Write { content, .. }) if self.copies.expects(content, caller) => {
                relay::may_be_an_echo(order.library)
            }
            _ => denial,
        }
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
        let (library, count, replies) = (call.caller.library, parts.len(), RefCell::new(Vec::new()));
        self.copies
            .admit(content, &call.caller, call.delivery, [call.within(WRITE_LIFE), call.deadline])
            .await?;
        let commit = async |Part { group, request, places }| {
            let _place =
                if count > WIDE_ABOVE { Some(Box::pin(call.await_place(group)).await) } else { None };
            let naming = Some(Naming { terms: *handle, places });
            let mut order = Order { naming, takes_locks, ..Order::plain(Method::Commit, library, request) };
            let ask = Ask::Part { group, is_one_of_several: count > 1 };
            let (ending, fate, last) = call.exchange(handle, ask, &mut order, PATIENCE).await;
            let reply = relay::conclude_part(ending, fate, last)?;
            replies.borrow_mut().extend(order.naming.map(|naming| (naming.places, reply)));
            Ok(())
        };
        let result = relay::commit_parts(parts, || PARTS_AT_ONCE, commit).await;
        if result.as_ref().is_err_and(|failure| failure.effect() == Effect::None) {
            call.delivery.inspect(|delivery| delivery.waive_receipt());
        }
        result.map_err(|failure| failure.into_status(library))?;
        relay::join(library, replies.take())
    }
}
