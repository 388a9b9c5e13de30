//! One call's account of its time.
//!
//! The trace is current on a thread while its call is polled, so no function has to hand it on. A call that never waits
//! reads the clock only at its beginning and its end.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use compact_str::CompactString;
use parking_lot::Mutex;

use crate::waits::micros;
use crate::{Spent, Tag, Wait, delays};

/// A larger request is not kept, since its call may want to free it early.
const MAX_KEPT_REQUEST: usize = 64 << 10;

thread_local! {
    static CURRENT: RefCell<Option<Trace>> = const { RefCell::new(None) };
}

/// The account of one call. All its clones are the same, and any thread may use them.
#[derive(Clone)]
pub struct Trace(Arc<(Tag, Mutex<Account>)>);

struct Account {
    /// How many waits of each kind are in progress.
    open: [u32; Wait::ALL.len()],
    /// What the time counts for while there is none.
    own: Wait,
    /// The time up to here is in `spent`.
    settled: Instant,
    spent: Spent,
    /// What nodes have said of a gateway's steps.
    of_nodes: Spent,
    /// For how long a gateway's thread was late while steps were on their way, in microseconds.
    late: u64,
    node: Option<CompactString>,
    request: Bytes,
    request_bytes: usize,
}

/// What is known of a call at its end.
pub struct Ended {
    /// Where its time went.
    pub spent: Spent,
    /// The node that has answered a gateway's last step.
    pub node: Option<CompactString>,
    /// Its request. It is empty if that was large, or has never arrived.
    pub request: Bytes,
    /// The size of its request.
    pub request_bytes: usize,
}

impl Account {
    fn settle(&mut self, now: Instant) {
        let wait = Wait::ALL.into_iter().find(|&it| self.open[it as usize] > 0).unwrap_or(self.own);
        self.spent.add(wait, micros(now - self.settled));
        self.settled = now.max(self.settled);
    }

    fn end(&mut self, now: Instant) -> Spent {
        self.settle(now);
        let mut spent = self.spent;
        if self.of_nodes != Spent::default() {
            spent.explain(Wait::Transit, &self.of_nodes);
        }
        // An answer that no node accounts for may have lain in the gateway's own socket.
        spent.shift(Wait::Transit, Wait::Gateway, self.late);
        spent
    }
}

impl Trace {
    /// For a call that begins now, and has spent so much `before`. Its time counts for `own` while it waits for nothing else.
    pub fn begin(tag: Tag, own: Wait, before: Spent) -> Trace {
        let (open, of_nodes, late, node, request, request_bytes) = Default::default();
        let settled = Instant::now();
        let account =
            Account { open, own, settled, spent: before, of_nodes, late, node, request, request_bytes };
        Trace(Arc::new((tag, Mutex::new(account))))
    }

    /// What names the call.
    pub fn tag(&self) -> Tag {
        self.0.0
    }

    /// Makes this the current trace whenever `work` is polled.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        Scoped { trace: Some(self.clone()), work }
    }

    /// Keeps the encoded request, by which the call is described if it turns out to be slow.
    pub fn note_request(&self, request: &Bytes) {
        let mut account = self.0.1.lock();
        account.request_bytes = request.len();
        if request.len() <= MAX_KEPT_REQUEST {
            account.request = request.clone();
        }
    }

    /// Takes in what a node has said of a gateway's step.
    pub fn note_answer(&self, node: &str, spent: Option<Spent>) {
        let mut account = self.0.1.lock();
        spent.into_iter().for_each(|spent| account.of_nodes += spent);
        account.node = Some(node.into());
    }

    /// Closes the account.
    pub fn end(&self) -> Ended {
        let account = &mut *self.0.1.lock();
        let (spent, request) = (account.end(Instant::now()), std::mem::take(&mut account.request));
        Ended { spent, node: account.node.take(), request, request_bytes: account.request_bytes }
    }
}

/// Acts on the trace of the call that this thread is working on, if there is one.
pub fn with_current<T>(act: impl FnOnce(&Trace) -> T) -> Option<T> {
    CURRENT.with_borrow(|trace| trace.as_ref().map(act))
}

/// Returns what lets work in another task, or on another thread, count for the current call.
pub fn inherit<F: Future>() -> impl FnOnce(F) -> Scoped<F> + Send {
    let trace = with_current(Trace::clone);
    |work| Scoped { trace, work }
}

pin_project_lite::pin_project! {
    pub struct Scoped<F> {
        trace: Option<Trace>,
        #[pin]
        work: F,
    }
}

impl<F: Future> Future for Scoped<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let outer = CURRENT.replace(this.trace.take());
        let polled = this.work.poll(cx);
        *this.trace = CURRENT.replace(outer);
        polled
    }
}

/// A wait of the current call, which lasts until this is dropped.
#[must_use = "the wait ends when this is dropped"]
pub struct Waiting {
    trace: Option<Trace>,
    wait: Wait,
    /// The [delay](delays) that may explain the wait, as it was at its beginning.
    delay: Option<u64>,
}

/// Begins a wait of the current call, if there is one.
pub fn wait(wait: Wait) -> Waiting {
    let (trace, mut delay) = (with_current(Trace::clone), None);
    if let Some(trace) = &trace {
        let (now, mut account) = (Instant::now(), trace.0.1.lock());
        account.settle(now);
        account.open[wait as usize] += 1;
        delay = (wait == Wait::Transit).then(|| delays::of_thread(now));
    }
    Waiting { trace, wait, delay }
}

/// Begins a wait for the protocol. It counts for the disk as far as this node's syncs are late meanwhile.
pub fn wait_for_consensus() -> Waiting {
    let mut waiting = wait(Wait::Consensus);
    waiting.delay = waiting.trace.as_ref().map(|_| delays::of_disk());
    waiting
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Some(trace) = &self.trace else { return };
        let (now, account) = (Instant::now(), &mut *trace.0.1.lock());
        account.settle(now);
        account.open[self.wait as usize] -= 1;
        match (self.wait, self.delay) {
            (_, None) => {}
            (Wait::Transit, Some(before)) => account.late += delays::of_thread(now).saturating_sub(before),
            (wait, Some(before)) => {
                let late = delays::of_disk().saturating_sub(before);
                account.spent.shift(wait, Wait::Disk, late);
            }
        }
    }
}

impl Ended {
    /// How long the call took.
    pub fn took(&self) -> Duration {
        Duration::from_micros(self.spent.total())
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    fn trace(own: Wait) -> Trace {
        Trace::begin(Tag::new(None), own, Spent::default())
    }

    /// The account of a call that has these waits open for so many milliseconds, one set after the other.
    fn account(own: Wait, spans: &[(&[Wait], u64)], then: impl FnOnce(&mut Account)) -> String {
        let trace = trace(own);
        let account = &mut *trace.0.1.lock();
        for (waits, ms) in spans {
            account.open = Wait::ALL.map(|it| waits.contains(&it).into());
            account.settle(account.settled + Duration::from_millis(*ms));
        }
        then(account);
        account.end(account.settled).to_string()
    }

    #[test]
    fn waits_that_overlap_count_once_and_for_their_cause() {
        use Wait::*;
        let spans: [(&[Wait], u64); 4] =
            [(&[], 5), (&[Consensus, Lock], 70), (&[Consensus], 20), (&[Queue], 1)];
        assert_eq!(account(Other, &spans, |_| ()), "lock 70 ms, consensus 20 ms, other 5.0 ms");
    }

    #[test]
    fn a_gateway_is_blamed_only_for_what_its_nodes_do_not_explain() {
        let told = |of_node, late: u64| {
            account(Wait::Gateway, &[(&[Wait::Transit], 100)], |account| {
                account.of_nodes = Spent::on(Wait::Disk, Duration::from_millis(of_node));
                account.late = late * 1000;
            })
        };
        assert_eq!(told(60, 30), "disk 60 ms, gateway 30 ms, transit 10 ms");
        assert_eq!(told(60, 90), "disk 60 ms, gateway 40 ms");
        assert_eq!(told(400, 90), "disk 100 ms", "its steps have run side by side");
    }

    #[test]
    fn a_trace_is_current_only_in_its_own_work_on_whichever_thread() {
        fn run<T>(work: impl Future<Output = T>) -> Poll<T> {
            std::pin::pin!(work).poll(&mut Context::from_waker(Waker::noop()))
        }
        let (trace, current) = (trace(Wait::Other), || async { with_current(Trace::tag) });
        let Poll::Ready(carry) = run(trace.scope(async { inherit() })) else { unreachable!() };
        assert_eq!(run(current()), Poll::Ready(None));
        let seen = std::thread::spawn(move || run(carry(current()))).join().unwrap();
        assert_eq!(seen, Poll::Ready(Some(trace.tag())));
    }
}
