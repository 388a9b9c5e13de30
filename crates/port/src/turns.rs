//! Runs a connection on its worker, one admitted round at a time.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_protocol::Tenant;
use quorate_route::WRITE_LIFE;
use quorate_transport::uptime;
use quorate_turn::attention::{Awake, UNNOTICED};
use quorate_turn::cpu::thread_time;
use tokio::task::{unconstrained, yield_now};

use super::backend::Backend;
use super::dispatch::Dispatcher;
use crate::metrics;

/// A connection whose last round took longer is heavy, however few calls it has in progress.
const LIGHT_ROUND: Duration = Duration::from_micros(500);

/// The connections that have piled up while a node started need no quota for their handshakes, for so long as their
/// first reads may take. The node has no other clients to protect yet, and the quota would keep them waiting for seconds.
#[derive(Clone, Copy)]
pub struct HeadStart(Option<quorate_protocol::Instant>);

impl HeadStart {
    /// For a connection that may have waited since it was `queued`, at a node that has been `serving` since then.
    pub fn new(queued: quorate_protocol::Instant, serving: quorate_protocol::Instant) -> HeadStart {
        HeadStart((serving.since(queued) >= UNNOTICED).then(|| serving + WRITE_LIFE))
    }

    /// The class that admits a round of a connection whose own is `class`.
    fn promote(self, class: Class) -> Class {
        let applies = class == Class::NewConnection && self.0.is_some_and(|end| uptime() < end);
        if applies { Class::HeavyConnection } else { class }
    }
}

/// Each time that `conversation` has something to do, this waits until admission control gives the connection's
/// class some of the worker's time, and then charges the time that was taken. `first_round` is dropped when
/// the first round begins. It returns `None` if the machine has been suspended.
pub async fn run<T>(
    dispatcher: &Dispatcher<impl Backend>,
    head_start: HeadStart,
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
        let admitted_as = head_start.promote(class);
        let permit = admission.admit(Request::new(admitted_as, credit.queues_as())).await;
        first_round.take();
        // What was sent while the machine was suspended arrives only afterwards, and would look new.
        if awake.was_interrupted() {
            return None;
        }
        let began = Instant::now();
        let (round, took) = poll_fn(|cx| Poll::Ready(timed(|| conversation.as_mut().poll(cx)))).await;
        if let Poll::Ready(end) = round {
            admission.charge(admitted_as, Tenant::default(), took);
            metrics::flush();
            return Some(end);
        }
        credit.end_round(began - std::mem::replace(&mut last_began, began), took);
        admission.charge(admitted_as, Tenant::default(), took);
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
    use super::*;
    use crate::credit::Credit;

    fn class_after(first_round: impl FnOnce()) -> Class {
        let credit = Credit::default();
        credit.end_round(Duration::ZERO, timed(first_round).1);
        credit.class()
    }

    /// Bug 660.
    #[test]
    fn only_newcomers_that_waited_for_the_start_are_spared_the_quota_and_not_for_long() {
        let ago = |seconds: u64| quorate_protocol::Instant(uptime().0 - seconds * 1_000_000);
        let promote = |queued, serving, class| HeadStart::new(ago(queued), ago(serving)).promote(class);
        assert_eq!(promote(2, 0, Class::NewConnection), Class::HeavyConnection);
        assert_eq!(promote(2, 0, Class::Stranger), Class::Stranger);
        assert_eq!(promote(0, 1, Class::NewConnection), Class::NewConnection);
        assert_eq!(promote(7, 5, Class::NewConnection), Class::NewConnection);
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
        assert_eq!(class_after(|| std::thread::sleep(long)), Class::NewConnection);
        let until = thread_time() + long;
        assert_eq!(class_after(|| while thread_time() < until {}), Class::Stranger);
    }
}
