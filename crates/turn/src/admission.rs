//! Admission control, for tasks: it adds clocks, waiting and metrics to the rules of [`quorate_admission`].

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use quorate_admission::{
    Backlog, Class, Controller, Decision, Grant, Limit, Rejected, Request, Scope, Settings, WORK_PER_CALL,
};
use quorate_protocol::Tenant;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

static REFUSALS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Requests that admission control has refused, by the class and the limit that refused them.";
    let refusals = register_int_counter_vec!("quorate_refused_total", help, &["class", "limit"]);
    let refusals = refusals.expect("the name is used once");
    // A series that first appears with its first refusal has no rate, and would raise no alert.
    for limit in [Limit::Requests, Limit::Turn] {
        refusals.with_label_values(&[Class::Call.name(), limit.name()]);
    }
    refusals
});

/// Counts a refusal in the metrics, and returns it. [`Admission`] counts its own.
pub fn count_refusal(rejected: Rejected) -> Rejected {
    REFUSALS.with_label_values(&[rejected.class.name(), rejected.limit.name()]).inc();
    rejected
}

type Waiter = oneshot::Sender<Result<Permit, Rejected>>;

/// A [`Controller`] behind a lock, with the means of waking whoever looks after it. Each worker has one, whose lock
/// no other thread takes, and the node has one that all share.
pub struct ControllerCell {
    controller: Mutex<Controller<Waiter>>,
    /// Notified when the controller needs a new turn, or has a request waiting.
    pub needs_attention: Notify,
    /// Whether any project has a [`Backlog`], as last published. It spares ordinary commits the lock of the node's controller.
    has_backlogs: AtomicBool,
}

impl ControllerCell {
    pub fn new(settings: &Settings) -> Arc<ControllerCell> {
        LazyLock::force(&REFUSALS);
        Arc::new(ControllerCell {
            controller: Mutex::new(Controller::new(settings, Instant::now())),
            needs_attention: Notify::new(),
            has_backlogs: AtomicBool::new(false),
        })
    }

    /// Looks at the controller.
    pub fn look<R>(&self, look: impl FnOnce(&Controller<Waiter>) -> R) -> R {
        look(&self.controller.lock())
    }

    /// Acts on the controller, and answers the requests that have stopped waiting because of it.
    pub fn act<R>(self: &Arc<Self>, act: impl FnOnce(&mut Controller<Waiter>, Instant) -> R) -> R {
        let (result, mut decided) = {
            let mut controller = self.controller.lock();
            (act(&mut controller, Instant::now()), controller.take_decided())
        };
        while !decided.is_empty() {
            // Dropping the permit of a caller that has left would come back here, as deeply as the queue is long.
            let answer = |(waiter, answer): (Waiter, Result<Grant, Rejected>)| {
                let answer = answer.map(|grant| Permit { cell: self.clone(), grant: Some(grant) });
                waiter.send(answer).err()?.ok()?.grant.take()
            };
            let unwanted: Vec<Grant> = decided.into_iter().filter_map(answer).collect();
            let mut controller = self.controller.lock();
            unwanted.into_iter().for_each(|grant| controller.release(Instant::now(), grant));
            decided = controller.take_decided();
        }
        result
    }

    /// Lets the workers see whether any project's long applies are behind.
    pub fn publish_backlogs(&self) {
        self.has_backlogs.store(self.look(|it| it.backlogs(Instant::now()).next().is_some()), Relaxed);
    }

    /// Acts on one class, and wakes whoever looks after the controller if that class needs it.
    fn spend<R>(
        self: &Arc<Self>,
        class: Class,
        act: impl FnOnce(&mut Controller<Waiter>, Instant) -> R,
    ) -> R {
        let (result, needs_attention) = self.act(|controller, now| {
            (act(controller, now), controller.waiting(class) > 0 || controller.wants_turn(class))
        });
        if needs_attention {
            self.needs_attention.notify_one();
        }
        result
    }
}

/// What admitted work holds. Dropping it makes room for other work.
pub struct Permit {
    cell: Arc<ControllerCell>,
    grant: Option<Grant>,
}

impl Permit {
    /// Charges the work's project for `time` that the work has taken.
    pub fn charge(&self, time: Duration) {
        let grant = self.grant.as_ref().expect("a permit has its grant until it is dropped");
        let request = grant.costing(time.as_micros() as u64);
        self.cell.spend(request.class, |controller, now| controller.charge(now, request));
    }

    /// Counts more bytes that the work has come to hold, and returns whether they fit.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let grant = self.grant.as_mut().expect("a permit has its grant until it is dropped");
        self.cell.controller.lock().grow(grant, bytes).is_ok()
    }

    /// For work that has `parts`. Returns how many of them it may do at once.
    pub fn widen(&mut self, parts: usize) -> usize {
        let grant = self.grant.as_mut().expect("a permit has its grant until it is dropped");
        self.cell.controller.lock().widen(grant, parts)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(grant) = self.grant.take() {
            self.cell.act(|controller, now| controller.release(now, grant));
        }
    }
}

/// Admission control as one worker sees it: its own classes, and those of the whole node.
#[derive(Clone)]
pub struct Admission {
    pub own: Arc<ControllerCell>,
    pub node: Arc<ControllerCell>,
}

impl Admission {
    fn cell(&self, class: Class) -> &Arc<ControllerCell> {
        if class.scope() == Scope::Worker { &self.own } else { &self.node }
    }

    /// The one call by which work asks to start. It ends when the work may start, or is refused.
    pub async fn admit(&self, request: Request) -> Result<Permit, Rejected> {
        let (cell, mut answer) = (self.cell(request.class), None);
        let decision = cell.spend(request.class, |controller, now| {
            controller.admit(now, request, || {
                let (waiter, receiver) = oneshot::channel();
                answer = Some(receiver);
                waiter
            })
        });
        match (decision, answer) {
            (Decision::Admitted(grant), _) => Ok(Permit { cell: cell.clone(), grant: Some(grant) }),
            (Decision::Rejected(rejected), _) => Err(count_refusal(rejected)),
            (Decision::Queued, answer) => {
                let _queued = quorate_trace::wait(quorate_trace::Wait::Queue);
                let answer = answer.expect("a queued request has a waiter").await;
                answer.expect("every waiter is answered").map_err(count_refusal)
            }
        }
    }

    /// Takes note that a call has failed in a way that may bring it back, if that may be because work is being shed.
    pub fn note_refused(&self, tenant: Tenant, call: &[u8]) {
        self.own.controller.lock().note_refused(Instant::now(), || xxh3_64_with_seed(call, tenant.0));
    }

    /// Whether a call with these bytes has just been refused, and has not come back since.
    pub fn is_retry(&self, tenant: Tenant, call: &[u8]) -> bool {
        self.own.controller.lock().is_retry(|| xxh3_64_with_seed(call, tenant.0))
    }

    /// A permit, if the work may start at once. Not getting one is no refusal.
    pub fn try_admit(&self, request: Request) -> Option<Permit> {
        let cell = self.cell(request.class);
        cell.act(|controller, now| controller.try_admit(now, request))
            .map(|grant| Permit { cell: cell.clone(), grant: Some(grant) })
    }

    /// Charges a project for this worker's `time` beyond what an ordinary call takes. While calls wait for their turns, others go first.
    pub fn charge_work(&self, tenant: Tenant, time: Duration) {
        for class in [Class::Call, Class::Forwarded] {
            let request = Request::new(class, tenant).costing(time.div_duration_f64(WORK_PER_CALL) as u64);
            self.own.spend(class, |controller, now| controller.charge(now, request));
        }
    }

    /// How far the project's long applies are behind.
    pub fn backlog(&self, tenant: Tenant) -> Backlog {
        let find = || self.node.look(|it| it.backlogs(Instant::now()).find(|(behind, _)| *behind == tenant));
        self.node
            .has_backlogs
            .load(Relaxed)
            .then(find)
            .flatten()
            .map_or(Backlog::None, |(_, backlog)| backlog)
    }

    /// Whether this worker is keeping clients' calls waiting, or is holding commits back.
    pub fn is_overloaded(&self) -> bool {
        self.own.look(Controller::is_overloaded)
    }

    /// Whether this worker is holding commits back, small or large, because its links to a majority are full.
    pub fn are_links_full(&self) -> bool {
        self.own.look(Controller::are_links_full)
    }

    /// How many requests of that class are in progress, and how many are waiting.
    pub fn counts(&self, class: Class) -> (usize, usize) {
        self.cell(class).look(|controller| (controller.in_progress(class), controller.waiting(class)))
    }
}

/// Runs `work` in a task of its own on this worker. Dropping the returned future ends it.
///
/// A client's call runs in its connection's task, which can wait for seconds if the connection is in one of the slow
/// classes. Work that takes a permit of the whole node must not keep it meanwhile, so it goes through here.
pub async fn in_own_task<T: 'static>(work: impl Future<Output = T> + 'static) -> T {
    AbortOnDropHandle::new(spawn_local(quorate_trace::inherit()(work)))
        .await
        .expect("only its handle can end the task")
}
