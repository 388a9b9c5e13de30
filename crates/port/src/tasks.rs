//! The calls in progress on one connection, which all run in its task.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Wake, Waker};

use foldhash::HashMap;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

/// Nobody is charged for the places of calls that have ended. So there are only as many as calls in progress, within these bounds.
const SPARE_PLACES: [usize; 2] = [4, 256];

/// Futures by their numbers. A new one takes the place of the last that has ended, which is still in the processor's cache.
pub struct Tasks<F> {
    running: HashMap<u64, Place<F>>,
    spare: Vec<Place<F>>,
    woken: Arc<Woken>,
}

struct Place<F> {
    future: Pin<Box<Option<F>>>,
    bell: Arc<Bell>,
    /// It rings the `bell`.
    waker: Waker,
}

#[derive(Default)]
struct Woken {
    numbers: Mutex<VecDeque<u64>>,
    task: AtomicWaker,
}

struct Bell {
    number: AtomicU64,
    has_rung: AtomicBool,
    woken: Arc<Woken>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, SeqCst) {
            self.woken.numbers.lock().push_back(self.number.load(SeqCst));
            self.woken.task.wake();
        }
    }
}

impl<F: Future<Output = ()>> Place<F> {
    /// Returns whether its future has ended.
    fn poll(&mut self) -> bool {
        self.bell.has_rung.store(false, SeqCst);
        let cx = &mut Context::from_waker(&self.waker);
        self.future.as_mut().as_pin_mut().is_none_or(|future| future.poll(cx).is_ready())
    }
}

impl<F> Default for Tasks<F> {
    fn default() -> Self {
        Tasks { running: HashMap::default(), spare: Vec::new(), woken: Arc::default() }
    }
}

impl<F: Future<Output = ()>> Tasks<F> {
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    pub fn len(&self) -> usize {
        self.running.len()
    }

    /// Makes a future, and runs it as far as it can go now. Another with that number is dropped.
    pub fn start(&mut self, number: u64, future: impl FnOnce() -> F) {
        let mut place = self.spare.pop().unwrap_or_else(|| {
            let bell = Arc::new(Bell { number: 0.into(), has_rung: false.into(), woken: self.woken.clone() });
            Place { future: Box::pin(None), waker: bell.clone().into(), bell }
        });
        place.bell.number.store(number, SeqCst);
        place.future.set(Some(future()));
        let free = if place.poll() { Some(place) } else { self.running.insert(number, place) };
        free.into_iter().for_each(|place| self.keep(place));
    }

    pub fn wake(&self, number: u64) {
        self.running.get(&number).inspect(|place| place.waker.wake_by_ref());
    }

    pub fn cancel(&mut self, number: u64) {
        self.running.remove(&number).into_iter().for_each(|place| self.keep(place));
    }

    /// Drops so many of them, or all that are left.
    pub fn cancel_some(&mut self, most: usize) {
        self.running.extract_if(|_, _| true).take(most).for_each(drop);
    }

    fn keep(&mut self, mut place: Place<F>) {
        place.future.set(None);
        self.spare.truncate(self.len().clamp(SPARE_PLACES[0], SPARE_PLACES[1]) - 1);
        self.spare.push(place);
    }

    /// Polls those that have been woken, once each, until `most_ending` have ended. The task is woken when there is more to do.
    pub fn poll(&mut self, cx: &Context<'_>, most_ending: usize) {
        self.woken.task.register(cx.waker());
        let (due, fewest) = (self.woken.numbers.lock().len(), self.len().saturating_sub(most_ending));
        for _ in 0..due {
            if self.len() < fewest {
                return cx.waker().wake_by_ref();
            }
            let number = self.woken.numbers.lock().pop_front().expect("only this takes any");
            if self.running.get_mut(&number).is_some_and(Place::poll) {
                self.cancel(number);
            }
        }
        if self.running.capacity() > 8 * self.len().max(32) {
            self.running.shrink_to(2 * self.len());
            self.woken.numbers.lock().shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::sync::Notify;

    use super::*;

    #[test]
    fn woken_calls_end_a_few_in_each_round_and_a_cancelled_one_never_does() {
        let (signal, sum, cx) = (&Notify::new(), &Cell::new(0), Context::from_waker(Waker::noop()));
        let mut tasks = Tasks::default();
        for number in 1..=100 {
            tasks.start(number, || async move {
                signal.notified().await;
                sum.set(sum.get() + number);
            });
        }
        signal.notify_waiters();
        tasks.cancel(50);
        tasks.poll(&cx, 10);
        assert!((88..90).contains(&tasks.len()));
        tasks.poll(&cx, usize::MAX);
        assert_eq!((tasks.len(), sum.get(), tasks.spare.len()), (0, 5000, SPARE_PLACES[0]));
    }
}
