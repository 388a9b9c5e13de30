//! Runs a connection on its worker, one admitted round at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_protocol::Tenant;
use quorate_worker::attention::Awake;
use quorate_worker::{Admission, thread_time};
use tokio::task::{unconstrained, yield_now};

use super::dispatch::Dispatcher;
use crate::metrics;

/// A connection whose last round took longer is heavy, however few calls it has in progress.
const LIGHT_ROUND: Duration = Duration::from_micros(500);

/// Each time that `conversation` has something to do, this waits until admission control gives the connection's
/// class some of the worker's time, and then charges the time that was taken. `first_round` is dropped when
/// the first round begins.
pub async fn run(dispatcher: &Dispatcher, first_round: impl Sized, conversation: impl Future<Output = ()>) {
    let (admission, credit): (&Admission, _) = (dispatcher.admission(), &dispatcher.credit);
    // The calls of a connection would otherwise share one of Tokio's budgets, and be polled in vain once it is spent.
    let (mut conversation, mut first_round) = (pin!(unconstrained(conversation)), Some(first_round));
    let (mut last_began, awake) = (Instant::now(), Awake::from_now());
    loop {
        dispatcher.arrivals.begin_round();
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
        let permit = admission.admit(Request::new(class, Tenant::default())).await;
        first_round.take();
        // What was sent while the machine was suspended arrives only afterwards, and would look new.
        if awake.was_interrupted() {
            return;
        }
        let began = Instant::now();
        let (round, took) = poll_fn(|cx| Poll::Ready(timed(class, || conversation.as_mut().poll(cx)))).await;
        if round.is_ready() {
            admission.charge(class, Tenant::default(), took);
            return metrics::flush();
        }
        credit.end_round(began - std::mem::replace(&mut last_began, began), took);
        admission.charge(class, Tenant::default(), took);
        drop(permit);
        metrics::flush();
        woken().await;
    }
}

/// Runs a round, and returns the time that it is charged. In the slow classes that is processor time. A busy machine may
/// take the worker off its core for many times what a connection may owe, and that must neither make an honest newcomer
/// a stranger nor use up its class's quota. Good connections pay with every call, and are spared the dearer clock.
fn timed<T>(class: Class, round: impl FnOnce() -> T) -> (T, Duration) {
    if matches!(class, Class::Connection | Class::HeavyConnection) {
        let began = Instant::now();
        return (round(), began.elapsed());
    }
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
    use super::*;
    use crate::server::credit::Credit;

    fn class_after(first_round: impl FnOnce()) -> Class {
        let credit = Credit::default();
        credit.end_round(Duration::ZERO, timed(credit.class(), first_round).1);
        credit.class()
    }

    #[test]
    fn a_newcomer_pays_for_its_work_and_not_for_the_time_that_its_worker_was_off_the_core() {
        let long = Duration::from_millis(50);
        assert_eq!(class_after(|| std::thread::sleep(long)), Class::NewConnection);
        let until = thread_time() + long;
        assert_eq!(class_after(|| while thread_time() < until {}), Class::Stranger);
    }
}
