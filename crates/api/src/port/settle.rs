//! Spares the runtime the wake-ups that a task gives itself.
//!
//! A connection wakes its own task with every answer that it queues. Tokio takes that for a task that
//! yields, and rouses a sleeping thread to come and steal it, which costs more than the answer did.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;

/// After this many polls in a row, other tasks get their turn.
const MOST_POLLS: usize = 4;
/// And after this long, since a busy connection would otherwise keep pings and votes waiting.
const LONGEST: Duration = Duration::from_micros(300);

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct Relay {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) & POLLING == 0 {
            self.task.wake();
        }
    }
}

/// Runs `future`. If it is woken while it is being polled, it is polled again on the spot.
pub fn settle<F: Future>(future: F) -> impl Future<Output = F::Output> {
    settle_within(LONGEST, future)
}

async fn settle_within<F: Future>(longest: Duration, future: F) -> F::Output {
    let (mut future, relay) = (pin!(future), Arc::new(Relay::default()));
    let waker = Waker::from(relay.clone());
    poll_fn(|cx| {
        relay.task.register(cx.waker());
        let began = Instant::now();
        for _ in (0..MOST_POLLS).take_while(|&polls| polls == 0 || began.elapsed() < longest) {
            relay.state.swap(POLLING, AcqRel);
            let polled = future.as_mut().poll(&mut Context::from_waker(&waker));
            if polled.is_ready() || relay.state.swap(0, AcqRel) & WOKEN == 0 {
                return polled;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn only_wake_ups_from_outside_or_without_end_reach_the_runtime() {
        for (own_wake_ups, passed_on) in [(MOST_POLLS - 1, 0), (usize::MAX, 1)] {
            let (count, kept) = (Arc::new(Count(0.into())), AtomicWaker::new());
            let mut left = 0..own_wake_ups;
            let future = pin!(settle_within(
                Duration::MAX,
                poll_fn(|cx| {
                    kept.register(cx.waker());
                    left.next().inspect(|_| cx.waker().wake_by_ref());
                    Poll::<()>::Pending
                })
            ));
            assert!(future.poll(&mut Context::from_waker(&count.clone().into())).is_pending());
            assert_eq!(count.0.load(Relaxed), passed_on);
            kept.wake();
            assert_eq!(count.0.load(Relaxed), passed_on + 1);
        }
    }
}
