//! How other threads reach a worker: they send it closures.
//!
//! What one worker sends to another in a turn travels as one batch, so the two threads share one atomic operation
//! and at most one wake-up for all of it. Closures from one sender run in the order in which they were sent.

use std::any::Any;
use std::cell::{OnceCell, RefCell};
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::{spawn_local, unconstrained, yield_now};

use crate::signal::Signal;

type Letter = Box<dyn FnOnce() + Send>;

/// The receiving end of one worker's mailbox. Admission control bounds what can be in it.
pub struct Inbox(UnboundedReceiver<Vec<Letter>>);

/// The sending ends of all the workers' mailboxes.
#[derive(Clone)]
pub struct Mailboxes(Arc<[UnboundedSender<Vec<Letter>>]>);

/// What a worker's thread keeps for its mail.
struct Office {
    index: usize,
    /// For each worker, what is to be sent to it at the end of this turn.
    outgoing: RefCell<Vec<Vec<Letter>>>,
    has_outgoing: Signal,
    /// This worker's value of each [`PerWorker`].
    values: RefCell<Vec<Rc<dyn Any>>>,
}

thread_local! {
    static OFFICE: OnceCell<Office> = const { OnceCell::new() };
}

fn with_office<R>(act: impl FnOnce(&Office) -> R) -> R {
    OFFICE.with(|office| act(office.get().expect("this is a worker's thread")))
}

impl Office {
    fn post(&self, worker: usize, letter: Letter) {
        self.outgoing.borrow_mut()[worker].push(letter);
        self.has_outgoing.raise();
    }
}

impl Mailboxes {
    pub fn new(workers: usize) -> (Mailboxes, Vec<Inbox>) {
        let (mailboxes, inboxes): (Vec<_>, Vec<_>) = (0..workers).map(|_| unbounded_channel()).unzip();
        (Mailboxes(mailboxes.into()), inboxes.into_iter().map(Inbox).collect())
    }

    fn post(&self, worker: usize, letter: Letter) {
        OFFICE.with(|office| match office.get() {
            Some(office) => office.post(worker, letter),
            None => _ = self.0[worker].send(vec![letter]),
        });
    }

    /// Makes this thread the worker of that number, and runs its mail. It never returns.
    pub async fn serve(self, index: usize, Inbox(mut inbox): Inbox) {
        let outgoing = RefCell::new(self.0.iter().map(|_| Vec::new()).collect());
        let office = Office { index, outgoing, has_outgoing: Signal::default(), values: RefCell::default() };
        assert!(OFFICE.with(|cell| cell.set(office)).is_ok(), "a thread is one worker");
        spawn_local(self.send_at_end_of_turn());
        let mut batches = Vec::new();
        while inbox.recv_many(&mut batches, usize::MAX).await > 0 {
            batches.drain(..).flatten().for_each(|letter| letter());
            if !inbox.is_empty() {
                yield_now().await;
            }
        }
    }

    async fn send_at_end_of_turn(self) {
        loop {
            let raised =
                |cx: &mut Context| with_office(|it| std::pin::pin!(it.has_outgoing.raised()).poll(cx));
            std::future::poll_fn(raised).await;
            with_office(|office| {
                office.has_outgoing.lower();
                for (letters, mailbox) in office.outgoing.borrow_mut().iter_mut().zip(&*self.0) {
                    if !letters.is_empty() {
                        _ = mailbox.send(std::mem::replace(letters, Vec::with_capacity(letters.len())));
                    }
                }
            });
        }
    }
}

/// A value of which every worker has its own, and the means of using it from any thread.
/// There can be only one `PerWorker` of each type.
pub struct PerWorker<T> {
    mailboxes: Mailboxes,
    _values: PhantomData<fn() -> T>,
}

impl<T> Clone for PerWorker<T> {
    fn clone(&self) -> Self {
        PerWorker { mailboxes: self.mailboxes.clone(), _values: PhantomData }
    }
}

impl<T: 'static> PerWorker<T> {
    /// A handle whose values have yet to be [installed](PerWorker::install).
    pub(crate) fn vacant(mailboxes: Mailboxes) -> PerWorker<T> {
        PerWorker { mailboxes, _values: PhantomData }
    }

    /// Has a worker make its value. Whatever the same thread sends that worker afterwards finds it there.
    pub(crate) fn install(&self, worker: usize, make: impl FnOnce() -> Rc<T> + Send + 'static) {
        let install = move || {
            let value = make();
            with_office(|office| office.values.borrow_mut().push(value));
        };
        self.mailboxes.post(worker, Box::new(install));
    }

    /// Has every worker make another value from this one.
    pub fn derive<U: 'static>(
        &self,
        make: impl Fn(Rc<T>, PerWorker<U>) -> Rc<U> + Clone + Send + 'static,
    ) -> PerWorker<U> {
        let derived = PerWorker::vacant(self.mailboxes.clone());
        for worker in 0..self.workers() {
            let (make, handle) = (make.clone(), derived.clone());
            derived.install(worker, move || make(Self::own(), handle));
        }
        derived
    }

    /// How many workers there are.
    pub fn workers(&self) -> usize {
        self.mailboxes.0.len()
    }

    pub(crate) fn own() -> Rc<T> {
        Self::try_own().expect("a value is installed before it is used")
    }

    /// This thread's value, if it is a worker.
    pub(crate) fn try_own() -> Option<Rc<T>> {
        let find = |office: &Office| office.values.borrow().iter().find(|value| value.is::<T>()).cloned();
        OFFICE.with(|office| office.get().and_then(find))?.downcast().ok()
    }

    /// Has a worker do something with its value, and does not wait.
    pub fn post(&self, worker: usize, act: impl FnOnce(Rc<T>) + Send + 'static) {
        self.mailboxes.post(worker, Box::new(move || act(Self::own())));
    }

    /// Has a worker run a future, and returns its result. Dropping the returned future ends the worker's too.
    /// One that need not wait for anything costs no task.
    pub fn call<R, F, S>(&self, worker: usize, start: S) -> impl Future<Output = R> + Send + use<T, R, F, S>
    where
        S: FnOnce(Rc<T>) -> F + Send + 'static,
        F: Future<Output = R> + 'static,
        R: Send + 'static,
    {
        let (mut sender, result) = oneshot::channel();
        let caller = OFFICE.with(|office| office.get().map(|office| office.index));
        // A worker is answered by mail, so that it wakes its own tasks.
        let answer = move |sender: oneshot::Sender<R>, result| match caller {
            Some(caller) => {
                with_office(|office| office.post(caller, Box::new(move || _ = sender.send(result))))
            }
            None => _ = sender.send(result),
        };
        let for_the_same_call = quorate_trace::inherit();
        self.post(worker, move |value| {
            let mut work = Box::pin(unconstrained(for_the_same_call(start(value))));
            match work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => answer(sender, result),
                Poll::Pending => drop(spawn_local(async move {
                    tokio::select! {
                        biased;
                        result = work => answer(sender, result),
                        () = sender.closed() => {}
                    }
                })),
            }
        });
        async { result.await.expect("workers last as long as the process") }
    }

    /// [`PerWorker::call`], of all workers at once. The results are in the order of the workers.
    pub async fn call_all<R, F>(&self, start: impl FnOnce(Rc<T>) -> F + Clone + Send + 'static) -> Vec<R>
    where
        F: Future<Output = R> + 'static,
        R: Send + 'static,
    {
        let calls: Vec<_> = (0..self.workers()).map(|worker| self.call(worker, start.clone())).collect();
        let mut results = Vec::with_capacity(calls.len());
        for call in calls {
            results.push(call.await);
        }
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop;

    fn numbered(workers: usize) -> PerWorker<usize> {
        let each = PerWorker::vacant(event_loop::start(workers).unwrap());
        (0..workers).for_each(|worker| each.install(worker, move || Rc::new(worker)));
        each
    }

    #[tokio::test]
    async fn workers_call_each_other_whether_or_not_the_answer_has_to_wait() {
        let each = numbered(3);
        let others = each.clone();
        let ask_all = move |own: Rc<usize>| async move {
            let own = *own;
            let ask = move |other: Rc<usize>| async move {
                if *other != own {
                    yield_now().await;
                }
                10 * own + *other
            };
            others.call_all(ask).await
        };
        assert_eq!(each.call_all(ask_all).await, [[0, 1, 2], [10, 11, 12], [20, 21, 22]]);
    }

    #[tokio::test]
    async fn a_task_that_never_rests_leaves_time_for_mail_timers_and_other_tasks() {
        let each = numbered(1);
        let _restless = each.call(0, |_| {
            std::future::poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            })
        });
        for _ in 0..3 {
            each.call(0, |_| tokio::time::sleep(std::time::Duration::from_millis(1))).await;
        }
    }

    #[tokio::test]
    async fn work_ends_when_its_caller_leaves() {
        let (is_running, mut has_ended) = unbounded_channel::<()>();
        drop(numbered(1).call(0, |_| async move {
            let _is_running = is_running;
            std::future::pending::<()>().await
        }));
        assert_eq!(has_ended.recv().await, None);
    }
}
