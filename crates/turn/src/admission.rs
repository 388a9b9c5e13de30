//! Admission control, for tasks: it adds clocks, waiting and metrics to the rules of [`quorate_admission`].

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use quorate_admission::{
    Class, Controller, Decision, Grant, Limit, Priority, Rejected, Request, Scope, Settings, project_mark,
};
use quorate_protocol::Tenant;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A worker tells the node that a project is using it at most this often.
const NOTE_PROJECTS_EVERY: Duration = Duration::from_millis(250);
/// A long apply that waits for its share looks this often whether a peer has gone ahead.
const LOOK_AT_PEERS_EVERY: Duration = Duration::from_millis(100);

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
    /// [`Controller::marks`] of each class. Only those of the node's controller are kept up to date.
    marks: Vec<AtomicU64>,
}

impl ControllerCell {
    pub fn new(settings: &Settings) -> Arc<ControllerCell> {
        LazyLock::force(&REFUSALS);
        Arc::new(ControllerCell {
            controller: Mutex::new(Controller::new(settings, Instant::now())),
            needs_attention: Notify::new(),
            marks: Class::ALL.iter().map(|_| AtomicU64::new(0)).collect(),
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

    /// Lets the workers see which projects may be in debt or behind. Returns whether any may.
    pub fn publish_marks(&self) -> bool {
        let (controller, now) = (self.controller.lock(), Instant::now());
        let publish = |any, (&class, published): (&Class, &AtomicU64)| {
            let marks = controller.marks(now, class);
            if published.load(Relaxed) != marks {
                published.store(marks, Relaxed);
            }
            any | marks
        };
        Class::ALL.iter().zip(&self.marks).fold(0, publish) != 0
    }
}

/// What admitted work holds. Dropping it makes room for other work.
pub struct Permit {
    cell: Arc<ControllerCell>,
    grant: Option<Grant>,
}

impl Permit {
    /// Counts more bytes that the work has come to hold, if they fit.
    pub fn grow(&mut self, bytes: usize) -> Result<(), Rejected> {
        let grant = self.grant.as_mut().expect("a permit has its grant until it is dropped");
        self.cell.controller.lock().grow(grant, bytes).map_err(count_refusal)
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
        let decision = self.spend(request.class, request.tenant, |controller, now| {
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

    /// Takes note that a call has failed in a way that brings it back, if that may be because work is being shed.
    pub fn note_refused(&self, tenant: Tenant, call: &[u8], was_retry: bool) {
        self.own
            .controller
            .lock()
            .note_refused(Instant::now(), was_retry, || xxh3_64_with_seed(call, tenant.0));
    }

    /// The retry's priority, if a call with these bytes has just been refused, and has not come back since.
    pub fn as_retry(&self, tenant: Tenant, call: &[u8]) -> Option<Priority> {
        self.own.controller.lock().as_retry(|| xxh3_64_with_seed(call, tenant.0))
    }

    /// Counts a cost that was not known when the work was admitted.
    pub fn charge(&self, class: Class, tenant: Tenant, time: Duration) {
        self.spend(class, tenant, |controller, now| {
            controller.charge(now, class, tenant, time.as_micros() as u64)
        });
    }

    /// Waits for a thread for a long job, and for its project's share. The second wait ends once the replica `is_outpaced`.
    /// Each node has neighbours of its own, so a group goes at the pace of the replica that holds it back least (bug 1250).
    pub async fn admit_long_job(
        &self,
        tenant: Tenant,
        bytes: usize,
        is_outpaced: impl Fn() -> bool,
    ) -> Result<Permit, Rejected> {
        let admit = |tenant| self.admit(Request::new(Class::LongApply, tenant).holding(bytes));
        let outpaced = async {
            while !is_outpaced() {
                tokio::time::sleep(LOOK_AT_PEERS_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = outpaced => admit(Tenant::default()).await,
            permit = admit(tenant) => permit,
        }
    }

    /// Counts the time that a long apply took.
    pub fn charge_long_apply(&self, tenant: Tenant, took: Duration) {
        self.spend(Class::LongApply, tenant, |controller, now| {
            controller.charge_long_apply(now, tenant, took)
        });
    }

    fn spend<R>(
        &self,
        class: Class,
        tenant: Tenant,
        act: impl FnOnce(&mut Controller<Waiter>, Instant) -> R,
    ) -> R {
        let cell = self.cell(class);
        let (result, needs_attention) = cell.act(|controller, now| {
            let result = act(controller, now);
            let is_marked = class.scope() == Scope::Node && controller.debt(now, class, tenant).is_some();
            if is_marked {
                cell.marks[class as usize].fetch_or(project_mark(tenant), Relaxed);
            }
            (result, is_marked || controller.waiting(class) > 0 || controller.wants_turn(class))
        });
        if needs_attention {
            cell.needs_attention.notify_one();
        }
        result
    }

    /// Whether the project may have an account or a backlog in one of the node's classes. It takes no lock.
    fn is_marked(&self, class: Class, tenant: Tenant) -> bool {
        self.node.marks[class as usize].load(Relaxed) & project_mark(tenant) != 0
    }

    /// How long the project would wait for its quota in one of the node's classes, if at all.
    pub fn debt(&self, class: Class, tenant: Tenant) -> Option<Duration> {
        self.is_marked(class, tenant).then(|| self.node.look(|it| it.debt(Instant::now(), class, tenant)))?
    }

    /// Whether the project has a backlog in one of the node's classes.
    pub fn is_behind(&self, class: Class, tenant: Tenant) -> bool {
        self.is_marked(class, tenant) && self.node.look(|it| it.is_behind(Instant::now(), class, tenant))
    }

    /// Whether that backlog is very large.
    pub fn is_far_behind(&self, class: Class, tenant: Tenant) -> bool {
        self.is_marked(class, tenant) && self.node.look(|it| it.is_far_behind(Instant::now(), class, tenant))
    }

    /// Takes a cost off the project's account in one of the node's classes.
    pub fn refund(&self, class: Class, tenant: Tenant, cost: u64) {
        if self.is_marked(class, tenant) {
            self.node.controller.lock().refund(class, tenant, cost);
        }
    }

    /// Takes note that a project is using the node. Shares apply only while several are.
    pub fn note_project(&self, tenant: Tenant) {
        if tenant != Tenant::default()
            && self.own.controller.lock().note_project(Instant::now(), tenant, NOTE_PROJECTS_EVERY)
        {
            self.node.act(|controller, now| controller.note_project(now, tenant, Duration::ZERO));
        }
    }

    /// Whether this worker is keeping clients' calls waiting, or is holding commits back.
    pub fn is_overloaded(&self) -> bool {
        self.own.look(Controller::is_overloaded)
    }

    /// Whether calls that this worker has refused once are waiting for room.
    pub fn do_retries_wait(&self) -> bool {
        self.own.look(Controller::do_retries_wait)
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Bug 1250.
    #[tokio::test]
    async fn a_long_apply_waits_for_its_share_only_until_a_peer_has_gone_ahead() {
        let [own, node] = [(); 2].map(|()| ControllerCell::new(&Settings::default()));
        let (admission, importer, looks) = (Admission { own, node }, Tenant(1), Cell::new(0));
        [importer, Tenant(2)].into_iter().for_each(|tenant| admission.note_project(tenant));
        admission.charge_long_apply(importer, Duration::from_secs(3600));
        let admitting = admission.admit_long_job(importer, 0, || looks.replace(looks.get() + 1) == 2);
        assert!(tokio::time::timeout(Duration::from_secs(30), admitting).await.unwrap().is_ok());
        assert_eq!(looks.get(), 3, "it did not wait for its share");
    }
}
