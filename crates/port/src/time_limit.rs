//! The one limit on the time of a read or a `Rollback`. It counts from the call's arrival, and so covers every wait: for
//! the node's start, for the connection's handshake and its turns, for the list of tokens, for admission and for other regions.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::Either;
use quorate_call::{Library, Method};
use quorate_route::WRITE_LIFE;
use tokio::task::unconstrained;
use tokio::time::{Sleep, sleep_until};
use tonic::Status;

use super::backend::Backend;

/// A read has as long as the router tries.
const READ_TIME: Duration = WRITE_LIFE;
/// Java's client stops waiting for a `Rollback` after 20 s, and may then run the transaction again.
const ROLLBACK_TIME: Duration = Duration::from_secs(17);
/// A call that may have used up its time unseen gets this long once its head has been read, unless it surely has.
const MIN_TIME: Duration = Duration::from_secs(1);
/// A call is stopped this long after its limit, so that whatever it waits for can first give its own account.
const GRACE: Duration = Duration::from_millis(100);
/// Most clients send their first calls only when the node has greeted them. Those arrive within this time.
const FIRST_CALLS_WITHIN: Duration = Duration::from_secs(1);

/// When a call must end, if its method has a limit.
#[derive(Clone, Copy)]
pub struct TimeLimit {
    end: Option<Instant>,
    /// The part of [`MIN_TIME`] that the call was denied because its head is surely old.
    withheld: Duration,
}

impl TimeLimit {
    pub const NONE: TimeLimit = TimeLimit { end: None, withheld: Duration::ZERO };

    /// For a call whose head is read now, and that has waited already for `at_least` and `at_most` so long.
    pub fn new(
        method: Method,
        library: impl Fn() -> Library,
        at_least: Duration,
        at_most: Duration,
    ) -> TimeLimit {
        let (time, at_most) = match method {
            _ if method.reads() => (READ_TIME, at_most),
            Method::Rollback if library().resends_when_late() => (ROLLBACK_TIME, at_most),
            // A late answer does the other libraries no harm.
            Method::Rollback => (ROLLBACK_TIME, at_least),
            _ => return TimeLimit::NONE,
        };
        let if_fresh = time.saturating_sub(at_most).max(MIN_TIME);
        let left = if_fresh.min(time.saturating_sub(at_least));
        TimeLimit { end: Some(Instant::now() + left), withheld: if_fresh - left }
    }

    pub fn end(self) -> Option<Instant> {
        self.end
    }

    /// The call has waited so long for its own client, which does not count. Its request is then younger than its head.
    pub fn excuse(&mut self, waited: Duration) {
        if let Some(end) = self.end.as_mut().filter(|_| !waited.is_zero()) {
            *end += waited + std::mem::take(&mut self.withheld);
        }
    }

    /// Ends a step of the call at the limit, whatever it is waiting for.
    pub fn bound<T>(
        self,
        backend: &impl Backend,
        step: impl Future<Output = Result<T, Status>>,
    ) -> impl Future<Output = Result<T, Status>> {
        let Some(end) = self.end else { return Either::Left(step) };
        let (timer, too_late) = (sleep_until((end + GRACE).into()), || Err(backend.out_of_time()));
        Either::Right(
            IS_LIFTED
                .scope(Cell::new(false), Bounded { step, timer })
                .map(move |answer| answer.unwrap_or_else(too_late)),
        )
    }
}

tokio::task_local! {
    static IS_LIFTED: Cell<bool>;
}

/// Gives the call that is being answered all the time until its deadline. A query without an ancestor needs that, because its
/// work grows with the data. It must end by itself if it finds no majority.
pub fn lift_time_limit() {
    _ = IS_LIFTED.try_with(|is_lifted| is_lifted.set(true));
}

pin_project_lite::pin_project! {
    /// A step that comes to nothing once its timer has run out, unless it has lifted its limit.
    struct Bounded<F> {
        #[pin]
        step: F,
        #[pin]
        timer: Sleep,
    }
}

impl<F: Future> Future for Bounded<F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let this = self.project();
        match this.step.poll(cx) {
            Poll::Pending if !IS_LIFTED.with(Cell::get) => {
                pin!(unconstrained(this.timer)).poll(cx).map(|()| None)
            }
            answer => answer.map(Some),
        }
    }
}

/// How long a connection has waited to be greeted. Its first calls have waited as long, at their client.
#[derive(Default)]
pub struct Greeting(Cell<Option<[Instant; 2]>>);

impl Greeting {
    /// The connection's first bytes may have arrived when it was `opened`, and its handshakes are over now.
    pub fn note(&self, opened: Instant) {
        self.0.set(Some([opened, Instant::now()]));
    }

    /// How long a call has waited in all, whose head is read now, and may have lain `in_socket` for so long.
    pub fn wait_of_call(&self, in_socket: Option<Duration>) -> Duration {
        let in_socket = in_socket.unwrap_or_default();
        match self.0.get() {
            Some([opened, greeted]) if greeted.elapsed() < FIRST_CALLS_WITHIN + in_socket => {
                (greeted - opened + in_socket).min(opened.elapsed())
            }
            _ => in_socket,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_extra_second_never_outlasts_the_limit_that_is_certain() {
        for (at_least, at_most, left) in [(0, 0, 4500), (0, 9000, 1000), (4000, 4000, 500), (5000, 9000, 0)] {
            let [at_least, at_most, left] = [at_least, at_most, left].map(Duration::from_millis);
            let before = Instant::now();
            let end = TimeLimit::new(Method::Lookup, || Library::None, at_least, at_most).end().unwrap();
            assert!((before + left..=Instant::now() + left).contains(&end), "{at_least:?} to {at_most:?}");
        }
    }

    /// Bug 4004.
    #[test]
    fn only_javas_rollback_is_charged_for_a_pause_that_it_may_not_have_waited_through() {
        let seconds = |library| {
            let before = Instant::now();
            let limit = TimeLimit::new(Method::Rollback, || library, Duration::ZERO, Duration::from_secs(20));
            (limit.end().unwrap() - before).as_secs()
        };
        assert!(seconds(Library::Go) >= 17 && seconds(Library::Java) < 17);
    }

    #[test]
    #[should_panic(expected = "known issue 4004:")]
    fn known_issue_4004_javas_new_rollback_has_its_whole_time_after_a_pause() {
        let before = Instant::now();
        let limit =
            TimeLimit::new(Method::Rollback, || Library::Java, Duration::ZERO, Duration::from_secs(20));
        assert!(limit.end() >= Some(before + ROLLBACK_TIME), "known issue 4004: it has a second");
    }

    #[tokio::test]
    async fn only_a_step_that_lifts_its_limit_outlasts_it() {
        for lifts in [false, true] {
            let step = async {
                lifts.then(lift_time_limit);
                tokio::time::sleep(Duration::from_millis(5)).await;
                tokio::task::yield_now().await;
            };
            let bounded = Bounded { step, timer: sleep_until(Instant::now().into()) };
            assert_eq!(IS_LIFTED.scope(Cell::new(false), bounded).await.is_some(), lifts);
        }
    }

    #[test]
    fn only_the_first_calls_have_waited_for_the_greeting_and_no_wait_counts_twice() {
        let wait = |opened, greeted, in_socket| {
            let times = [opened, greeted].map(|ago| Instant::now() - Duration::from_secs(ago));
            Greeting(Cell::new(Some(times))).wait_of_call(Some(Duration::from_secs(in_socket))).as_secs()
        };
        assert_eq!([wait(3, 0, 0), wait(5, 2, 2), wait(3, 0, 3), wait(5, 2, 0)], [3, 5, 3, 0]);
    }
}
