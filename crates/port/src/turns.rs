//! Runs a connection on its worker, one admitted round at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_turn::attention::Awake;
use quorate_turn::cpu::thread_time;
use tokio::task::{unconstrained, yield_now};

use super::backend::Backend;
use super::dispatch::Dispatcher;
use crate::metrics;

/// A connection whose last round took longer is heavy, however few calls it has in progress.
const LIGHT_ROUND: Duration = Duration::from_micros(500);

/// Each time that `conversation` has something to do, this waits until admission control gives the connection's
/// class some of the worker's time, and then charges the time that was taken. `first_round` is dropped when
/// the first round begins. It returns `None` if the machine has been suspended.
pub async fn run<T>(
    dispatcher: &Dispatcher<impl Backend>,
    first_round: impl Sized,
    conversation: impl Future<Output = T>,
) -> Option<T> {
    let (admission, credit) = (dispatcher.backend.admission(), &dispatcher.credit);
    // The calls of a connection would otherwise share one of Tokio's budgets, and be polled in vain once it is spent.
    let (mut conversation, mut first_round) = (pin!(unconstrained(conversation)), Some(first_round));
    let (mut last_began, awake) = (Instant::now(), Awake::from_now());
    loop {
        dispatcher.arrivals.begin_round();
        let Some(admission) = admission else {
            first_round.take();
            if awake.was_interrupted() {
                return None;
            }
            if let Poll::Ready(end) = poll_fn(|cx| Poll::Ready(conversation.as_mut().poll(cx))).await {
                return Some(end);
            }
            woken().await;
            if dispatcher.is_behind.get() {
                // The answers that have come go before more calls are begun. Otherwise they would back up until they expire (bug 6100).
                yield_now().await;
            }
            continue;
        };
        let is_light = dispatcher.connection.is_light() && credit.last_round() <= LIGHT_ROUND;
        let class = match credit.class() {
            Class::Connection if is_light => Class::Connection,
            Class::Connection => Class::HeavyConnection,
            slow => {
                // Whatever has arrived for good clients and for the protocol goes first.
                yield_now().await;
                slow
            }
        };
        let permit = admission.admit(Request::new(class, credit.queues_as()).with(credit.priority())).await;
        first_round.take();
        // What was sent while the machine was suspended arrives only afterwards, and would look new.
        if awake.was_interrupted() {
            return None;
        }
        let began = Instant::now();
        let (round, took) = poll_fn(|cx| Poll::Ready(timed(|| conversation.as_mut().poll(cx)))).await;
        permit.iter().for_each(|permit| permit.charge(took));
        if let Poll::Ready(end) = round {
            metrics::flush();
            return Some(end);
        }
        credit.end_round(began - std::mem::replace(&mut last_began, began), took);
        drop(permit);
        metrics::flush();
        woken().await;
    }
}

/// Runs a round, and returns its processor time. A busy machine may take the worker off its core for many times what a
/// connection may owe, and that must neither put an honest connection in a slower class nor use up its class's share.
fn timed<T>(round: impl FnOnce() -> T) -> (T, Duration) {
    let began = thread_time();
    (round(), thread_time().saturating_sub(began))
}

/// Ends when the task is next woken, by whatever it has registered with.
async fn woken() {
    let mut has_slept = false;
    poll_fn(|_| if std::mem::replace(&mut has_slept, true) { Poll::Ready(()) } else { Poll::Pending }).await
}

#[cfg(test)]
mod tests {
    use quorate_protocol::Tenant;

    use super::*;
    use crate::credit::{Credit, NEWCOMERS, TIME_WASTERS};

    fn queue_after(first_round: impl FnOnce()) -> Tenant {
        let credit = Credit::default();
        credit.end_round(Duration::ZERO, timed(first_round).1);
        credit.queues_as()
    }

    /// Bug 965.
    #[test]
    fn a_client_stays_good_although_its_worker_was_off_the_core_during_its_round() {
        let credit = Credit::default();
        credit.note_success();
        credit.end_round(Duration::ZERO, Duration::ZERO);
        credit.end_round(Duration::ZERO, timed(|| std::thread::sleep(Duration::from_millis(50))).1);
        assert_eq!(credit.class(), Class::Connection);
    }

    #[test]
    fn a_newcomer_pays_for_its_work_and_not_for_the_time_that_its_worker_was_off_the_core() {
        let long = Duration::from_millis(50);
        assert_eq!(queue_after(|| std::thread::sleep(long)), NEWCOMERS);
        let until = thread_time() + long;
        assert_eq!(queue_after(|| while thread_time() < until {}), TIME_WASTERS);
    }
}
