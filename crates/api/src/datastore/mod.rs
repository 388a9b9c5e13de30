//! What each Datastore method means, whichever protocol carried it.

mod commit;
mod errors;
mod fence;
mod forward;
mod ids;
mod lifecycle;
mod lookup;
mod prepare;
mod read;
mod request;
mod survey;

use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use bytes::Bytes;
use futures_util::{Stream, stream};
use parking_lot::Mutex;
use quorate_entity::{pb, tenant_of};
use quorate_node::{Caller, Node, Permit, uptime};
use quorate_protocol::Tenant;
use tonic::Status;

use crate::access::{Access, Pass};
use crate::metrics::Stopwatch;
use crate::port::Message;
use crate::transaction::{Handle, Table};
pub use errors::invalid;
use prepare::{Action, Prepared, prepare};
pub use request::{Method, PROJECT_FIELD};
use survey::{Envelope, Part};

/// A request that weighs more than this is prepared away from the threads that serve sockets. It is about 0.25 ms.
const MAX_INLINE_WEIGHT: usize = 256 << 10;
/// A prepared request of up to this size is bounded by the number of requests in progress.
const ORDINARY_BYTES: usize = 16 << 10;
/// A call that has many groups starts this many, and then lets other calls have the thread.
const GROUPS_PER_SLICE: usize = 8;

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
    tenant: Tenant,
    /// The transaction that the request names.
    handle: Option<Handle>,
    /// The caller's token. Without one, the caller may do anything.
    pass: Option<&'a Pass>,
    began: Instant,
    /// Its place among the requests in progress.
    permit: Mutex<Permit>,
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
        watch.stop(self.take_turn(method, bytes, pass, caller, deadline).await)
    }

    async fn take_turn(
        &self,
        method: Method,
        bytes: Bytes,
        pass: Option<&Pass>,
        caller: Caller,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let Envelope { project, ends_a_transaction } = Envelope::of(method, &bytes)?;
        // Nobody may use the share of a project that is not theirs.
        pass.map_or(Ok(()), |pass| pass.grant.check(Access::Read, Some(project)))?;
        let tenant = tenant_of(project.as_bytes());
        // Under overload most calls only wait and are refused, so they are not even decoded before their turn.
        let answer = match self.node.await_turn(tenant, &bytes, method.reads(), caller, deadline).await {
            true => Box::pin(self.admit(tenant, method, bytes.clone(), pass, deadline)).await,
            false => Err(errors::overloaded()),
        };
        let is_refused = answer.as_ref().is_err_and(|status| status.code() == tonic::Code::Unavailable);
        if is_refused && !ends_a_transaction {
            self.node.note_refusal(&bytes, deadline);
        }
        answer
    }

    async fn admit(
        &self,
        tenant: Tenant,
        method: Method,
        bytes: Bytes,
        pass: Option<&Pass>,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let mut permit = self.node.admit(tenant, bytes.len()).map_err(errors::failed_harmlessly)?;
        let prepared = if Part::Request(method).outweighs(&bytes, MAX_INLINE_WEIGHT) {
            let (request, grant) = (bytes.clone(), pass.map(|pass| pass.grant.clone()));
            let step = move || prepare(method, &request, grant.as_deref());
            Box::pin(self.node.prepare(tenant, bytes.len(), deadline, step))
                .await
                .map_err(errors::failed_harmlessly)?
        } else {
            prepare(method, &bytes, pass.map(|pass| &*pass.grant))
        };
        let Prepared { database, handle, action, size, is_snapshot_read } = prepared?;
        if size > ORDINARY_BYTES && !permit.grow(size) {
            return Err(errors::overloaded());
        }
        let database = database.each_ref().map(String::as_str);
        // The body may have taken minutes to arrive, and the call may have waited for its turn since.
        match pass {
            Some(pass) if is_snapshot_read => pass.confirm_if_possible(deadline).await?,
            Some(pass) => pass.confirm(deadline).await?,
            None => {}
        }
        let call = Call {
            node: &self.node,
            transactions: &self.transactions,
            ids: &self.ids,
            database,
            tenant,
            handle,
            pass,
            began: Instant::now(),
            permit: Mutex::new(permit),
            deadline,
        };
        let forwarded = match call.distant_home() {
            Some(home) => Box::pin(call.forward(home, method, bytes)).await,
            None => None,
        };
        let reply = match forwarded {
            Some(answer) => answer?,
            None => call.answer(action).await?,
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

    async fn answer(&self, action: Action) -> Result<Message, Status> {
        match action {
            Action::Read(reads, options) => self.read(reads, options).await,
            Action::Begin(options) => {
                let (_, transaction) = self.begin(options).await?;
                Ok(Message::of(&pb::BeginTransactionResponse { transaction }))
            }
            // Boxed, so that a read's task is no larger than it needs to be.
            Action::Commit(writes) => Ok(Message::of(&Box::pin(self.commit(writes)).await?)),
            Action::Rollback => Ok(Message::of(&Box::pin(self.rollback()).await?)),
            Action::AllocateIds(keys) => Ok(Message::of(&Box::pin(self.allocate_ids(keys)).await?)),
            Action::ReserveIds => Ok(Message::of(&pb::ReserveIdsResponse {})),
        }
    }
}

/// The groups of a call, with a pause after every few, so that starting all of them does not hold up the thread.
fn in_slices<T>(groups: impl IntoIterator<Item = T>) -> impl Stream<Item = T> + Unpin {
    let (mut groups, mut started) = (groups.into_iter(), 0);
    stream::poll_fn(move |cx| {
        started += 1;
        if started % (GROUPS_PER_SLICE + 1) == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(groups.next())
    })
}
