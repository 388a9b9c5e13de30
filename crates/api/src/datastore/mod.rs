//! What each Datastore method means, whichever protocol carried it.

mod commit;
mod errors;
mod fence;
mod forward;
mod ids;
mod lifecycle;
mod read;
mod request;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Scope, pb};
use quorate_node::{Caller, Node, uptime};
use tonic::Status;

use crate::access::{Access, Pass};
use crate::metrics::Stopwatch;
use crate::port::Message;
use crate::transaction::{Handle, Table};
pub use errors::invalid;
use request::Request;
pub use request::{Method, PROJECT_FIELD};

pub struct Datastore {
    node: Arc<Node>,
    transactions: Mutex<Table>,
    ids: ids::Stock,
}

/// One call, and what all methods need to know of it.
struct Call<'a> {
    node: &'a Node,
    transactions: &'a Mutex<Table>,
    ids: &'a ids::Stock,
    /// The project and the database.
    database: [&'a str; 2],
    scope: Scope<'a>,
    /// The transaction that the request names.
    handle: Option<Handle>,
    /// The caller's token. Without one, the caller may do anything.
    pass: Option<&'a Pass>,
    began: Instant,
    deadline: Instant,
}

impl Datastore {
    pub fn start(node: Arc<Node>) -> Arc<Datastore> {
        let datastore =
            Arc::new(Datastore { node, transactions: Mutex::default(), ids: ids::Stock::default() });
        forward::listen(&datastore);
        datastore
    }

    /// Call it every second.
    pub fn expire_transactions(&self) {
        let pins = self.transactions.lock().expire(uptime());
        pins.into_iter().for_each(|pin| self.node.unpin(pin));
    }

    /// With no `pass`, the caller may do anything.
    pub async fn call(
        &self,
        method: Method,
        bytes: Bytes,
        pass: Option<&Pass>,
        caller: Caller,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let watch = Stopwatch::start(method);
        // Under overload most calls only wait and are refused, so they are not even decoded before their turn.
        let answer = watch.stop(match self.node.await_turn(&bytes, method.reads(), caller, deadline).await {
            true => Box::pin(self.admit(method, bytes.clone(), pass, deadline)).await,
            false => Err(errors::overloaded()),
        });
        let is_refused = answer.as_ref().is_err_and(|status| status.code() == tonic::Code::Unavailable);
        if is_refused && !method.ends_a_transaction(&bytes) {
            self.node.note_refusal(&bytes, deadline);
        }
        answer
    }

    async fn admit(
        &self,
        method: Method,
        bytes: Bytes,
        pass: Option<&Pass>,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let _permit = self.node.admit(bytes.len()).map_err(errors::failed_harmlessly)?;
        let (request, [project, database]) = Request::decode(method, bytes.clone())?;
        let check = |access| pass.map_or(Ok(()), |pass| pass.grant.check(access, Some(&project)));
        check(request.needs())?;
        let database = [project.as_str(), database.as_str()];
        let scope = Scope::new(database[0], database[1]).map_err(invalid)?;
        let handle = request.transaction().map(|bytes| Handle::parse(database, bytes)).transpose()?;
        if handle.is_some_and(|handle| !handle.read_only) {
            check(Access::Write)?;
        }
        // The body may have taken minutes to arrive, and the call may have waited for its turn since.
        match pass {
            Some(pass) if request.is_snapshot_read() => pass.confirm_if_possible(deadline).await?,
            Some(pass) => pass.confirm(deadline).await?,
            None => {}
        }
        let call = Call {
            node: &self.node,
            transactions: &self.transactions,
            ids: &self.ids,
            database,
            scope,
            handle,
            pass,
            began: Instant::now(),
            deadline,
        };
        let forwarded = match call.distant_home() {
            Some(home) => Box::pin(call.forward(home, method, bytes)).await,
            None => None,
        };
        let reply = match forwarded {
            Some(answer) => answer?,
            None => call.answer(request).await?,
        };
        // A read may have waited for seconds, and what it found may be newer than a revocation.
        pass.filter(|_| method.reads()).map_or(Ok(()), Pass::recheck)?;
        Ok(reply)
    }
}

impl Call<'_> {
    /// The time to stamp a transaction with. It is the last step before anything is sent to a log, so it
    /// also checks the caller's token again.
    async fn stamp(&self) -> Result<u64, Status> {
        let stamp = self.node.confirmed_stamp(self.deadline).await.map_err(errors::failed_harmlessly)?;
        if let Some(pass) = self.pass {
            pass.confirm(self.deadline).await?;
        }
        Ok(stamp)
    }

    async fn answer(&self, request: Request) -> Result<Message, Status> {
        let (reads, options) = match request {
            Request::Lookup(request) => self.plan_lookup(request)?,
            Request::RunQuery(request) => self.plan_query(request)?,
            Request::RunAggregationQuery(request) => self.plan_aggregation(request)?,
            Request::BeginTransaction(request) => {
                let (_, transaction) = self.begin(request.transaction_options.unwrap_or_default()).await?;
                return Ok(Message::of(&pb::BeginTransactionResponse { transaction }));
            }
            // Boxed, so that a read's task is no larger than it needs to be.
            Request::Commit(request) => return Ok(Message::of(&Box::pin(self.commit(request)).await?)),
            Request::Rollback(_) => return Ok(Message::of(&Box::pin(self.rollback()).await?)),
            Request::AllocateIds(request) => {
                return Ok(Message::of(&Box::pin(self.allocate_ids(request)).await?));
            }
            Request::ReserveIds(request) => return Ok(Message::of(&self.reserve_ids(request)?)),
        };
        self.read(reads, options).await
    }
}
