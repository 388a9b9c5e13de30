//! A connection runs beside other clients only while it pays for its time with good calls.
//!
//! There are too many ways to waste a server's time to know them all: handshakes, pings, resets, headers
//! and bodies without end. So we only measure the time since the last good call, and a connection that
//! has taken too much goes on in a slow lane until its next. journal/hostile-connections.md has the measurements.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quorate_node::{Crew, Sideline};

/// More than a handshake takes, or a busy connection's turn.
const MAX_DEBT: Duration = Duration::from_millis(4);
/// One part in so many of a connection's life is free, which pays for health checks and keep-alives.
const FREE: u32 = 1000;

/// Apart, so that an attack of one kind does not starve the honest connections that resemble another.
pub struct Lanes {
    /// Until their first good call, or until they have taken too long over it.
    pub newcomers: Sideline,
    strangers: Sideline,
    /// Clients that are in debt, as one is while it sends megabytes, or whose last call was a bad one.
    debtors: Sideline,
}

#[derive(Default)]
pub struct Credit {
    debt_nanos: AtomicU64,
    is_client: AtomicBool,
    /// Its last call was a good one, so its next are taken to be.
    is_trusted: AtomicBool,
    has_just_paid: AtomicBool,
}

impl Lanes {
    pub fn start() -> io::Result<Arc<Lanes>> {
        Ok(Arc::new(Lanes {
            newcomers: Sideline::start("quorate-new", 0.5)?,
            strangers: Sideline::start("quorate-strange", 0.25)?,
            debtors: Sideline::start("quorate-debt", 0.25)?,
        }))
    }

    /// Runs a connection, each turn where its credit says. Dropping the result ends it.
    pub fn run<F>(
        self: &Arc<Self>,
        crew: &Arc<Crew>,
        credit: Arc<Credit>,
        talk: F,
    ) -> impl Future<Output = ()> + use<F>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (lanes, account, mut talk, mut last) =
            (self.clone(), credit.clone(), Box::pin(talk), Instant::now());
        let timed = poll_fn(move |cx| {
            let began = Instant::now();
            let progress = talk.poll_unpin(cx);
            account.end_turn(began - std::mem::replace(&mut last, began), || began.elapsed());
            progress
        });
        crew.spawn_wandering(timed, move || lanes.of(&credit).cloned())
    }

    fn of(&self, credit: &Credit) -> Option<&Sideline> {
        match credit.is_client.load(Relaxed) {
            true if credit.is_good() => None,
            true => Some(&self.debtors),
            false if credit.is_in_debt() => Some(&self.strangers),
            false => Some(&self.newcomers),
        }
    }
}

impl Credit {
    /// Whether it runs on the crew, and not in a slow lane.
    pub fn is_good(&self) -> bool {
        self.is_trusted.load(Relaxed) && !self.is_in_debt()
    }

    /// Whether its next turn will be on the crew too.
    pub fn will_stay_good(&self) -> bool {
        self.is_trusted.load(Relaxed) && self.has_just_paid.load(Relaxed)
    }

    /// A whole request has arrived. It pays now if it can, since an overloaded node answers late.
    pub fn note_call(&self) {
        if self.is_trusted.load(Relaxed) {
            self.has_just_paid.store(true, Relaxed);
        }
    }

    pub fn note_success(&self) {
        for flag in [&self.is_client, &self.is_trusted, &self.has_just_paid] {
            flag.store(true, Relaxed);
        }
    }

    /// A call that could never have succeeded, or whose answer will not be read.
    pub fn note_bad_call(&self) {
        self.is_trusted.store(false, Relaxed);
    }

    fn debt(&self) -> Duration {
        Duration::from_nanos(self.debt_nanos.load(Relaxed))
    }

    fn is_in_debt(&self) -> bool {
        self.debt() > MAX_DEBT
    }

    fn end_turn(&self, since_last: Duration, took: impl FnOnce() -> Duration) {
        let debt = match self.has_just_paid.swap(false, Relaxed) {
            true => Duration::ZERO,
            false => self.debt().saturating_sub(since_last / FREE) + took(),
        };
        self.debt_nanos.store(debt.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_good_after_a_long_turn(credit: &Credit) -> bool {
        credit.end_turn(Duration::ZERO, || 2 * MAX_DEBT);
        credit.is_good()
    }

    #[test]
    fn only_good_calls_pay_for_time() {
        let credit = Credit::default();
        credit.note_call();
        assert!(!is_good_after_a_long_turn(&credit));
        credit.note_success();
        assert!(is_good_after_a_long_turn(&credit));
        assert!(!is_good_after_a_long_turn(&credit));
        credit.note_call();
        assert!(is_good_after_a_long_turn(&credit));
        credit.note_bad_call();
        credit.note_call();
        assert!(!is_good_after_a_long_turn(&credit));
    }

    #[test]
    fn a_quiet_connection_never_runs_into_debt() {
        let credit = Credit::default();
        (0..1000).for_each(|_| credit.end_turn(Duration::from_secs(1), || MAX_DEBT / 10));
        assert!(!credit.is_in_debt());
    }
}
