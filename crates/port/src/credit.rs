//! A connection gets as much of its worker's time as other clients only while it pays for that with good calls.
//!
//! There are too many ways to waste a server's time to know them all: handshakes, pings, resets, headers and bodies
//! without end. So only the time since the last good call is measured, and a connection that has taken too much goes
//! on in an admission class with a small part of each turn until its next. `journal/network/hostile-connections.md` has the measurements.

use std::cell::Cell;
use std::time::Duration;

use quorate_admission::{Class, Priority};
use quorate_protocol::Tenant;

/// The time that a connection may take without a good call. It is more than a handshake takes, or a busy connection's
/// round.
const MAX_DEBT: Duration = Duration::from_millis(4);
/// One part in so many of a connection's life is free, which pays for health checks and keep-alives.
const FREE: u32 = 1000;

/// The kinds of stranger: those that have yet to make a good call, those that have taken too long over that, and clients that have
/// made a bad call or have taken much time since their last good one.
pub(crate) const NEWCOMERS: Tenant = Tenant(1);
pub(crate) const TIME_WASTERS: Tenant = Tenant(2);
const DEBTORS: Tenant = Tenant(3);

/// What one connection has taken, and how its calls have gone.
#[derive(Default)]
pub struct Credit {
    debt: Cell<Duration>,
    /// It has made a good call.
    is_client: Cell<bool>,
    /// Its last call was a good one, so its next are taken to be.
    is_trusted: Cell<bool>,
    has_just_paid: Cell<bool>,
    last_round: Cell<Duration>,
    /// The project of its last call.
    project: Cell<Tenant>,
}

impl Credit {
    /// The admission class of its next round.
    pub fn class(&self) -> Class {
        if self.is_client.get() && self.is_good() { Class::Connection } else { Class::Stranger }
    }

    /// The project in whose queue it waits for a round. Good connections take turns by project, or one project's thousands would
    /// keep another's waiting for seconds (bug 841). Each kind of stranger counts as a project, so that a flood of one kind does
    /// not starve the honest connections that resemble another.
    pub fn queues_as(&self) -> Tenant {
        match self.is_client.get() {
            true if self.is_good() => self.project.get(),
            true => DEBTORS,
            false if self.is_in_debt() => TIME_WASTERS,
            false => NEWCOMERS,
        }
    }

    /// The priority of its next round. One that has taken long without ever making a good call gets the least of a busy worker.
    pub fn priority(&self) -> Priority {
        if !self.is_client.get() && self.is_in_debt() { Priority::Bulk } else { Priority::Normal }
    }

    /// Whether its calls are good, and pay for its time.
    pub fn is_good(&self) -> bool {
        self.is_trusted.get() && !self.is_in_debt()
    }

    /// A whole request has arrived. It pays now if it can, since an overloaded node answers late.
    pub fn note_call(&self, project: Tenant) {
        self.project.set(project);
        if self.is_trusted.get() {
            self.has_just_paid.set(true);
        }
    }

    /// Takes note of a call that has succeeded.
    pub fn note_success(&self) {
        for flag in [&self.is_client, &self.is_trusted, &self.has_just_paid] {
            flag.set(true);
        }
    }

    /// Takes note of a call that could never have succeeded, or whose answer will not be read.
    pub fn note_bad_call(&self) {
        self.is_trusted.set(false);
    }

    /// The time that its last round took.
    pub fn last_round(&self) -> Duration {
        self.last_round.get()
    }

    fn is_in_debt(&self) -> bool {
        self.debt.get() > MAX_DEBT
    }

    /// Counts a round that `took` so long, and began `since_last` after the one before it.
    pub fn end_round(&self, since_last: Duration, took: Duration) {
        self.last_round.set(took);
        self.debt.set(match self.has_just_paid.take() {
            true => Duration::ZERO,
            false => self.debt.get().saturating_sub(since_last / FREE) + took,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_good_after_a_long_round(credit: &Credit) -> bool {
        credit.end_round(Duration::ZERO, 2 * MAX_DEBT);
        credit.is_good()
    }

    #[test]
    fn only_good_calls_pay_for_time() {
        let credit = Credit::default();
        credit.note_call(Tenant::default());
        assert!(!is_good_after_a_long_round(&credit));
        credit.note_success();
        assert!(is_good_after_a_long_round(&credit));
        assert!(!is_good_after_a_long_round(&credit));
        credit.note_call(Tenant::default());
        assert!(is_good_after_a_long_round(&credit));
        credit.note_bad_call();
        credit.note_call(Tenant::default());
        assert!(!is_good_after_a_long_round(&credit));
    }

    /// Bug 841.
    #[test]
    fn only_a_good_connection_waits_in_the_queue_of_its_project() {
        let credit = Credit::default();
        credit.note_call(Tenant(7));
        assert_eq!(credit.queues_as(), NEWCOMERS);
        credit.note_success();
        assert_eq!(credit.queues_as(), Tenant(7));
        credit.note_bad_call();
        assert_eq!(credit.queues_as(), DEBTORS);
    }

    #[test]
    fn a_quiet_connection_never_runs_into_debt() {
        let credit = Credit::default();
        (0..1000).for_each(|_| credit.end_round(Duration::from_secs(1), MAX_DEBT / 10));
        assert!(!credit.is_in_debt());
    }
}
