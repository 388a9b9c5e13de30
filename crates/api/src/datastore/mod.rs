//! How a node executes each Datastore method, whichever protocol carried it.

mod batches;
mod commit;
mod continued;
mod cut;
mod deferred;
mod erasure;
mod feed;
mod fence;
mod forward;
mod gateway;
mod given_up;
mod global;
mod home;
mod ids;
mod indexes;
mod kept_reads;
mod lifecycle;
mod lookup;
mod ordering;
mod passed;
mod read;
mod read_time;
mod repeats;
mod reservations;
mod retry;
mod scan;
mod spanning;
mod statistics;
mod warm;
mod watch;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use quorate_admission::{Class, Priority, Rejected, Request, TASK_BYTES};
use quorate_call::envelope::Envelope;
use quorate_call::manner::Manner;
use quorate_call::message::Message;
use quorate_call::prepare::{Action, Prepared, prepare};
use quorate_call::{Library, MAX_INLINE_WEIGHT, Method, Part, errors, failed_harmlessly, in_progress};
use quorate_entity::weight::Weighed;
use quorate_entity::{pb, tenant_of};
use quorate_node::{Node, Router};
use quorate_port::Caller;
use quorate_protocol::Tenant;
use quorate_txn::Issuer;
use quorate_worker::{PerWorker, Permit, in_own_task, uptime};
use tokio::sync::{Semaphore, SemaphorePermit};
use tonic::{Code, Status};

use crate::auth::{Access, Keeper, Pass};
use crate::metrics::Stopwatch;
use crate::transaction::{Handle, Table};
pub(crate) use gateway::GatewayCall;
pub(crate) use ids::restart_of_counter;
use read::Wanted;
pub(crate) use spanning::Kept;

/// A prepared request of up to this size is within its call's [`TASK_BYTES`].
const SLIGHT_BYTES: usize = 2 << 10;
/// A reply of up to this size is bounded by the number of requests in progress.
const ORDINARY_BYTES: usize = 16 << 10;
/// A call that holds more than this is counted by the whole node. It may need more than one worker's part of the
/// memory, and must not push that worker's ordinary calls out.
const LARGE_CALL_BYTES: usize = 256 << 10;
/// So many small calls of `Rollback` may be in progress at a worker without admission. A refusal would keep its
/// client from running the transaction again. Most of them only free memory. The others wait for a log, which takes
/// many cancellations in one entry, so the more there are at once, the less each costs.
const RESERVED_ROLLBACKS: usize = 2048;
/// Each holds [`TASK_BYTES`], so a worker gets only its part of this many, but an eighth at least.
const RESERVED_ROLLBACKS_OF_NODE: usize = 8192;
const MAX_ROLLBACK_BYTES: usize = 1 << 10;
/// A request to a log that leaves its client in doubt is sent again after this pause, if it has found no room.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(100);
/// A transaction's call that has moved to its home has left its permit behind. It may do this many parts at once.
const PARTS_WITHOUT_PERMIT: usize = 64;

/// Time for a refusal to reach a client before it gives up by itself.
const DELIVERY: Duration = Duration::from_millis(30);
const EXPIRE_EVERY: Duration = Duration::from_secs(1);

static OPEN_TRANSACTIONS: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "The transactions that were open at each worker, up to a second ago.";
    register_int_gauge_vec!("quorate_open_transactions", help, &["worker"]).expect("the name is used once")
});

/// One worker's part of the Datastore service.
pub struct Datastore {
    node: Arc<Node>,
    router: Rc<Router>,
    workers: PerWorker<Datastore>,
    transactions: RefCell<Table>,
    ids: ids::Stock,
    places_for_rollbacks: Semaphore,
    /// Judges the tokens of calls that other nodes pass on, if this node takes tokens.
    keeper: Option<Arc<Keeper>>,
    given_up: Arc<given_up::GivenUp>,
    commits: in_progress::CommitsInProgress,
    kept_reads: RefCell<kept_reads::KeptReads>,
}

/// One call, and what all methods need to know of it.
struct Call<'a> {
    node: &'a Node,
    router: &'a Rc<Router>,
    transactions: &'a RefCell<Table>,
    /// The worker's part of the service, for work that outlives the call.
    datastore: &'a Rc<Datastore>,
    method: Method,
    /// The project and the database.
    database: [&'a str; 2],
    tenant: Tenant,
    /// The transaction that the request names.
    handle: Option<Handle>,
    /// As in [`Prepared::notes`].
    notes: Vec<Bytes>,
    manner: Manner,
    caller: Caller,
    /// The caller's token. Without one, the caller may do anything.
    pass: Option<&'a Pass>,
    /// Its place among the calls in progress, unless that is with the worker that has its connection.
    permit: Option<RefCell<Permit>>,
    /// The versions of those of its commits that were stamped before the last rise, each with the offsets that held then.
    outdated: RefCell<Vec<(u64, quorate_entity::Offsets)>>,
    began: Instant,
    deadline: Instant,
}

/// A call as it came from its client.
struct Incoming {
    method: Method,
    caller: Caller,
    bytes: Bytes,
    tenant: Tenant,
    deadline: Instant,
}

impl Datastore {
    /// Gives each of the node's workers its part.
    pub fn start_all(node: &Arc<Node>, keeper: Option<Arc<Keeper>>) -> PerWorker<Datastore> {
        let (shared, given_up) = (node.clone(), Arc::default());
        node.routers().derive(move |router, workers| {
            let (node, ids) = (shared.clone(), ids::Stock::default());
            let memory = node.config().memory();
            let transactions =
                RefCell::new(Table::with_limits(workers.workers(), |limit| memory.part_of(limit)));
            let places = RESERVED_ROLLBACKS.min(RESERVED_ROLLBACKS_OF_NODE / workers.workers().min(8));
            let (keeper, places_for_rollbacks) = (keeper.clone(), Semaphore::new(places));
            let room_for_reads = (node.config().kept_reads_mib() << 20) / workers.workers();
            let datastore = Rc::new(Datastore {
                node,
                router,
                workers,
                transactions,
                ids,
                places_for_rollbacks,
                keeper,
                given_up: Arc::clone(&given_up),
                commits: Default::default(),
                kept_reads: kept_reads::KeptReads::new(room_for_reads, uptime()).into(),
            });
            tokio::task::spawn_local(datastore.clone().keep_expiring());
            datastore
        })
    }

    /// The router of this worker.
    pub fn router(&self) -> &Router {
        &self.router
    }

    async fn keep_expiring(self: Rc<Self>) {
        loop {
            tokio::time::sleep(EXPIRE_EVERY).await;
            self.kept_reads.borrow_mut().expire(uptime());
            let held = self.transactions.borrow_mut().expire(uptime());
            held.into_iter()
                .filter_map(|it| it.snapshot)
                .for_each(|snapshot| self.router.drop_snapshot(snapshot));
            let worker = self.router.worker().index().to_string();
            OPEN_TRANSACTIONS
                .with_label_values(&[worker])
                .set(self.transactions.borrow().count_open() as i64);
        }
    }

    /// Admits a call, and answers it. With no `pass`, the caller may do anything.
    pub async fn call(
        self: &Rc<Self>,
        method: Method,
        caller: Caller,
        bytes: Bytes,
        pass: Option<&Pass>,
        priority: Priority,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let watch = match caller.stamps {
            Some(_) => Stopwatch::start_for_copy(method.into()),
            None => Stopwatch::start(method.into()),
        };
        let admission = self.router.worker().admission();
        let mut may_return = None;
        let answer = async {
            let Envelope { project, ends_a_transaction } = Envelope::of(method, &bytes)?;
            // Nobody may use the turns of a project that is not theirs.
            pass.map_or(Ok(()), |pass| pass.grant.check(Access::Read, Some(project)))?;
            let tenant = tenant_of(project.as_bytes());
            quorate_trace::ledger::note_project(tenant, project);
            // Under overload many calls only wait and are refused, so none is decoded before it is admitted.
            let holds = TASK_BYTES + bytes.len().min(LARGE_CALL_BYTES) + room_to_prepare(&bytes);
            let request = Request::new(Class::Call, tenant).holding(holds).costing(1);
            let request = request.with(if ends_a_transaction { Priority::Prepaid } else { priority });
            let is_rollback = method == Method::Rollback && bytes.len() <= MAX_ROLLBACK_BYTES;
            // A read keeps its client's deadline, since only that makes it fail with `DEADLINE_EXCEEDED`.
            let end = caller.end_of_call(deadline);
            let (library, has_no_id) =
                (caller.library, method.writes() && !ends_a_transaction && caller.errand().is_none());
            let caller = caller.waiting_until(deadline);
            let end = if has_no_id { library.end_without_id(end) } else { end };
            let deadline = if method.reads() { deadline } else { end };
            // A plain read is cheap, and its bytes do not tell its retry from another client's new read.
            let leads_to_a_commit = !ends_a_transaction && (method.writes() || caller.errand().is_some());
            if leads_to_a_commit && bytes.len() <= LARGE_CALL_BYTES {
                may_return = Some((tenant, bytes.clone()));
                if admission.is_retry(tenant, &bytes) {
                    let retry = Request::new(Class::Commit, tenant).passing().with(Priority::Retry).by(end);
                    Box::pin(admission.admit(retry)).await.map_err(|why| refusal(&self.router, why))?;
                }
            }
            let reserved = is_rollback.then(|| self.places_for_rollbacks.try_acquire().ok()).flatten();
            let (_reserved, permit) = match reserved {
                Some(_) => (reserved, None),
                None => match admission.admit(request.by(end)).await {
                    Ok(permit) => (None, Some(permit)),
                    Err(why) if is_rollback => {
                        let place = Box::pin(self.await_place_for_rollback(end - DELIVERY)).await;
                        (Some(place.ok_or_else(|| refusal(&self.router, why))?), None)
                    }
                    Err(why) => return Err(refusal(&self.router, why)),
                },
            };
            self.node.check_open().map_err(failed_harmlessly)?;
            let serving =
                Box::pin(self.serve(Incoming { method, caller, bytes, tenant, deadline }, pass, permit));
            if !has_no_id {
                return serving.await;
            }
            // After a broken connection, its client would send it again, and the copy would be another commit.
            tokio::select! {
                biased;
                answer = serving => answer,
                () = self.node.end_of_drain() => Err(errors::stopped_in_doubt(library)),
            }
        };
        let answer = answer.await;
        if let Some((tenant, bytes)) = may_return
            && answer.as_ref().is_err_and(|why| why.code() == Code::Unavailable)
        {
            admission.note_refused(tenant, &bytes);
        }
        watch.stop(answer)
    }

    /// What waits here is small, and is charged to its connection.
    async fn await_place_for_rollback(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        tokio::time::timeout_at(deadline.into(), self.places_for_rollbacks.acquire()).await.ok()?.ok()
    }

    /// Returns a call's prepared request, and the permit that counts its memory if it is large.
    async fn decode(
        &self,
        call: &Incoming,
        pass: Option<&Pass>,
    ) -> Result<(Prepared, Option<Permit>), Status> {
        let &Incoming { method, ref bytes, tenant, deadline, .. } = call;
        if !Part::Request(method).outweighs(bytes, MAX_INLINE_WEIGHT) {
            let prepared = prepare(method, bytes, call.caller.sender(pass.map(|pass| &*pass.grant)))?;
            return count_if_large(&self.router, tenant, bytes.len(), prepared).await;
        }
        let (router, bytes) = (self.router.clone(), bytes.clone());
        let (caller, grant) = (call.caller.clone(), pass.map(|pass| pass.grant.clone()));
        Box::pin(in_own_task(async move {
            let (worker, arrived) = (router.worker(), bytes.len());
            let request = Request::new(Class::Background, tenant).holding(arrived).by(deadline);
            let step = worker.run_in_background(request, move |_| {
                prepare(method, &bytes, caller.sender(grant.as_deref()))
            });
            let prepared = step.await.map_err(|why| refusal(&router, why))??;
            count_if_large(&router, tenant, arrived, prepared).await
        }))
        .await
    }

    /// Decodes an admitted call, and has it answered on the right worker.
    async fn serve(
        self: &Rc<Self>,
        call: Incoming,
        pass: Option<&Pass>,
        mut permit: Option<Permit>,
    ) -> Result<Message, Status> {
        let (&Incoming { method, ref bytes, tenant, deadline, .. }, worker) = (&call, self.router.worker());
        let mut room = room_to_prepare(bytes);
        let (prepared, _large_call) = loop {
            let (prepared, large_call) = self.decode(&call, pass).await?;
            let counted = permit.as_mut().filter(|_| large_call.is_none() && prepared.size > SLIGHT_BYTES);
            if counted.is_none_or(|permit| permit.try_grow(prepared.size.saturating_sub(room))) {
                break (prepared, large_call);
            }
            // Calls that wait take all memory that comes free. So it waits again for all that it needs, and holds none meanwhile.
            room = prepared.size;
            drop((prepared, permit.take()));
            let again = Request::new(Class::Call, tenant).holding(TASK_BYTES + bytes.len() + room).costing(1);
            let again =
                worker.admission().admit(again.with(Priority::Prepaid).by(call.caller.end_of_call(deadline)));
            permit = Some(Box::pin(again).await.map_err(|why| refusal(&self.router, why))?);
        };
        // The body may have taken minutes to arrive, and the call may have waited to be admitted since.
        let is_snapshot_read = prepared.is_snapshot_read;
        match pass {
            Some(pass) if method.reads() => pass.confirm_for_read(is_snapshot_read, deadline).await?,
            Some(pass) => pass.confirm(deadline).await?,
            None => {}
        }
        if let Action::Global(..) = prepared.action {
            quorate_port::time_limit::lift_time_limit();
        }
        let partition = match prepared.handle.map(|handle| handle.issuer) {
            Some(Issuer::Node { partition, .. }) => Some(partition),
            _ => call.caller.errand().and_then(|errand| errand.ticket).map(|ticket| ticket.partition),
        };
        let reply = match partition.map(|partition| worker.options().worker_named(partition)) {
            Some(keeper) if keeper != worker.index() => {
                let pass = pass.cloned();
                let execute = move |datastore: Rc<Datastore>| async move {
                    let reply = datastore.execute(call, prepared, pass.as_ref(), None).await?;
                    let permit =
                        if method.reads() { datastore.hold_reply(tenant, &reply).await? } else { None };
                    Ok::<_, Status>((reply, permit))
                };
                self.workers.call(keeper, execute).await?.0
            }
            _ => self.execute(call, prepared, pass, permit).await?,
        };
        pass.filter(|_| method.reads()).map_or(Ok(()), |pass| pass.recheck_for_result(is_snapshot_read))?;
        Ok(reply)
    }

    /// Counts a read's reply that goes to another worker. It may wait for seconds until its connection's task runs, and charges it to that.
    async fn hold_reply(&self, tenant: Tenant, reply: &Message) -> Result<Option<Permit>, Status> {
        let (router, bytes) = (&self.router, reply.bytes().len());
        if bytes <= ORDINARY_BYTES {
            return Ok(None);
        }
        let permit = router.worker().admission().admit(Request::new(Class::Reply, tenant).holding(bytes));
        permit.await.map(Some).map_err(|why| refusal(router, why))
    }

    /// Answers a call, or passes it to the node that holds its transaction.
    async fn execute(
        self: &Rc<Self>,
        Incoming { method, caller, bytes, tenant, deadline }: Incoming,
        Prepared { database, handle, action, size, asks_to_begin, is_timed, notes, manner, .. }: Prepared,
        pass: Option<&Pass>,
        permit: Option<Permit>,
    ) -> Result<Message, Status> {
        if asks_to_begin {
            caller.library.may_begin_with(method, caller.conduct)?;
        }
        let database = database.each_ref().map(String::as_str);
        let (Datastore { node, router, transactions, .. }, permit) = (&**self, permit.map(RefCell::new));
        let call = Call {
            began: Instant::now(),
            method,
            node,
            router,
            transactions,
            datastore: self,
            database,
            tenant,
            handle,
            notes,
            manner,
            caller,
            pass,
            permit,
            outdated: RefCell::default(),
            deadline,
        };
        if let Some(home) = call.distant_home()
            && let Some(answer) = Box::pin(call.forward(home, method, bytes)).await
        {
            return answer;
        }
        let began = is_timed.then(Instant::now);
        let reply = match call.caller.errand() {
            Some(errand) => Box::pin(call.run_errand(errand, action, size)).await,
            None => Box::pin(call.answer(action, size)).await,
        }?;
        let reply = if method == Method::RunQuery { call.with_rest(reply)? } else { reply };
        Ok(if let Some(began) = began { read::timed(&reply, began.elapsed()) } else { reply })
    }

    /// A call that has no transaction, no token and no permit.
    fn own_call<'a>(
        self: &'a Rc<Self>,
        database: [&'a str; 2],
        tenant: Tenant,
        deadline: Instant,
    ) -> Call<'a> {
        let Datastore { node, router, transactions, .. } = &**self;
        let (handle, caller, pass, permit) = (None, Caller::new(Library::None, None), None, None);
        Call {
            began: Instant::now(),
            method: Method::Commit,
            node,
            router,
            transactions,
            datastore: self,
            database,
            tenant,
            handle,
            notes: Vec::new(),
            manner: Manner::default(),
            caller,
            pass,
            permit,
            outdated: RefCell::default(),
            deadline,
        }
    }
}

/// The error of a call that this node has refused before it did anything.
fn refusal(router: &Router, rejected: Rejected) -> Status {
    failed_harmlessly(router.refusal(rejected))
}

/// What a call is admitted with for its prepared request, which is usually a little larger than the encoded one. While calls wait
/// for memory they take all that comes free, so a call that needs more after its admission must wait again, and is decoded twice.
fn room_to_prepare(request: &[u8]) -> usize {
    let is_counted_by_worker = (SLIGHT_BYTES..LARGE_CALL_BYTES / 2).contains(&request.len());
    if is_counted_by_worker { request.len() + SLIGHT_BYTES / 2 } else { 0 }
}

/// If a request that `arrived` as so many bytes is large, takes the permit that counts its memory.
async fn count_if_large(
    router: &Router,
    tenant: Tenant,
    arrived: usize,
    prepared: Prepared,
) -> Result<(Prepared, Option<Permit>), Status> {
    if arrived + prepared.size <= LARGE_CALL_BYTES {
        return Ok((prepared, None));
    }
    let request = Request::new(Class::LargeCall, tenant).holding(arrived + prepared.size);
    let permit = Box::pin(router.worker().admission().admit(request)).await;
    Ok((prepared, Some(permit.map_err(|why| refusal(router, why))?)))
}

impl Call<'_> {
    /// The time to stamp a transaction with. It is the last step before anything is sent to a log, so it
    /// also checks the caller's token again.
    async fn stamp(&self) -> Result<quorate_entity::Stamp, Status> {
        let stamp = self.node.stamp_to_use(self.deadline).await.map_err(failed_harmlessly)?;
        if let Some(pass) = self.pass {
            pass.confirm(self.deadline).await?;
        }
        Ok(self.after_earlier_commits(stamp))
    }

    fn refusal(&self, rejected: Rejected) -> Status {
        refusal(self.router, rejected)
    }

    /// For a call that has so many parts, such as groups. Returns how many of them it may do at once.
    fn widen(&self, parts: usize) -> usize {
        self.permit
            .as_ref()
            .map_or(parts.clamp(1, PARTS_WITHOUT_PERMIT), |permit| permit.borrow_mut().widen(parts))
    }

    /// Does a step whose work grows with the request's `size`: on the spot, unless that would hold up the worker.
    async fn in_proportion<T: Send + 'static>(
        &self,
        size: usize,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if size <= MAX_INLINE_WEIGHT {
            step()
        } else {
            self.router.worker().continue_in_background(step).await
        }
    }

    async fn answer(&self, action: Action, size: usize) -> Result<Message, Status> {
        if let Action::Commit(writes) = &action {
            self.refuse_if_repeatable(writes)?;
        }
        match action {
            Action::Read(reads, options) => self.read(Wanted::Groups(reads), options).await,
            Action::Begin(options) => {
                let (_, transaction) = self.begin(options).await?;
                Ok(Message::of(&pb::BeginTransactionResponse { transaction }))
            }
            // Boxed, so that no call's task has room for another method.
            Action::Commit(writes) if self.handle.is_some() => {
                let _in_progress = self.datastore.commits.begin(writes.id, self.deadline).await;
                Box::pin(self.commit(writes, size)).await
            }
            Action::Commit(writes) => Box::pin(self.commit_unless_a_copy(writes, size)).await,
            Action::Global(query, options) => match query.of_statistics() {
                Some(database) => Box::pin(self.query_statistics(*query, database, options)).await,
                None => Box::pin(self.read(Wanted::Query(query), options)).await,
            },
            Action::Index(call) => Box::pin(self.manage_indexes(*call)).await,
            Action::Scan(scan) => Box::pin(self.scan(*scan)).await,
            Action::Feed(feed) => Box::pin(self.feed(*feed)).await,
            Action::Rollback => Ok(Message::of(&Box::pin(self.rollback()).await?)),
            Action::AllocateIds(keys) => Box::pin(self.allocate_ids(keys, size)).await,
            Action::ReserveIds(keys) => Box::pin(self.reserve_ids(keys, size)).await,
        }
    }
}
