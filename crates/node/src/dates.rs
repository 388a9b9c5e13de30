//! Noticing that this node has used a wrong date, so that the cluster's [offset](quorate_entity::Offsets) can rise above it.
//!
//! A clock that goes back has either been put right or gone wrong. It has been put right if it lands among the times that it has *leapt* over,
//! and no earlier than it would be without that leap. Only then does the offset rise. Otherwise times that are in use would get a second meaning.
//!
//! A stop of the cluster looks like a leap too. But a node that was running has *witnessed* a leap, and knows that no such time has passed.
//! That one is undone whenever the clock comes back to where it would be without it, even among times that have been used.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::{Horizon, Stamp};
use quorate_protocol::version::Feature;
use quorate_storage::Store;
use serde::{Deserialize, Serialize};

use crate::disk;

const STORED_AS: &str = "dates";
const WITNESSED_AS: &str = "witnessed leaps";
/// Confirmed clocks differ by no more than this, and a version that is only so far ahead is closed like any other.
const MAX_SKEW: u64 = 120_000_000;
/// A stamp that is this far above the stored one is stored before it is used.
const MAX_UNSAVED: u64 = 60_000_000;
const MAX_LEAPS: usize = 16;
/// A disk that is slower than this holds up no commit.
const MAX_WAIT_FOR_DISK: Duration = Duration::from_secs(1);

/// What a node's clocks show at one moment.
#[derive(Clone, Copy)]
pub struct Date {
    pub time: u64,
    pub offset: u64,
    /// The [stamp](quorate_entity::Offsets::stamp) for that time.
    pub stamp: u64,
    /// The cluster's running time, which no wall clock moves.
    pub running: u64,
    /// The boot clock.
    pub uptime: u64,
}

/// A time that a node has used, and the running time at that moment.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Used {
    time: u64,
    running: u64,
}

impl Used {
    /// If that time was right, the true one is at least this once the running time is `running`. Clocks differ in their speed.
    fn at_least(self, running: u64) -> u64 {
        self.time.saturating_add(running.saturating_sub(self.running) / 1000 * 999)
    }

    /// The time that follows from that one, if the cluster has never stopped.
    fn at(self, running: u64) -> u64 {
        self.time.saturating_add(running.saturating_sub(self.running))
    }
}

/// What a node stores of the stamps that it has used.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Stamps {
    highest: u64,
    last: Used,
    /// The clock's longest leaps: from where each began, and to which time it led.
    leaps: Vec<(Used, u64)>,
    /// From where the leaps began that the node has witnessed, and that have not been undone. They are stored apart.
    #[serde(skip)]
    witnessed: Vec<Used>,
    /// When the machine was booted, by the last date that this process has noted, or else by the first that it has seen.
    #[serde(skip)]
    booted: Option<u64>,
}

impl Stamps {
    fn note(&mut self, Date { time, stamp, running, uptime, .. }: Date) {
        let booted = time.saturating_sub(uptime);
        let has_jumped = self.booted.replace(booted).is_some_and(|it| booted > it.saturating_add(MAX_SKEW));
        if self.highest > 0 && time > self.last.at_least(running).saturating_add(MAX_SKEW) {
            self.leaps.push((self.last, time));
            if has_jumped {
                self.witnessed.truncate(MAX_LEAPS - 1);
                self.witnessed.push(self.last);
            }
        }
        self.witnessed.retain(|from| time > from.at(running).saturating_add(MAX_SKEW));
        // After a rise, the times from here on are in use again.
        self.leaps.iter_mut().for_each(|(_, to)| *to = time.min(*to));
        self.leaps.sort_by_key(|&(from, to)| std::cmp::Reverse(to.saturating_sub(from.at_least(running))));
        self.leaps.truncate(MAX_LEAPS);
        (self.highest, self.last) = (self.highest.max(stamp), Used { time, running });
    }

    /// Whether a clock that shows this date has been put right. A rise that another node has asked for may have been too small.
    fn have_been_ahead_of(&self, Date { time, offset, running, .. }: Date) -> bool {
        time.saturating_add(offset).saturating_add(MAX_SKEW) < self.highest
            && self.is_within_a_leap(time, running)
    }

    /// Whether a clock that shows this time has undone a leap.
    fn is_within_a_leap(&self, time: u64, running: u64) -> bool {
        let undoes =
            |&(from, to): &(Used, u64)| (from.at_least(running).saturating_sub(MAX_SKEW)..to).contains(&time);
        let is_back = |from: &Used| time.abs_diff(from.at(running)) < MAX_SKEW;
        self.leaps.iter().any(undoes) || self.witnessed.iter().any(is_back)
    }
}

/// The dates that a node has used.
pub struct Dates {
    store: Arc<Store>,
    /// [`Stamps::highest`] as it is on the disk, which commits read without a lock.
    saved: AtomicU64,
    stamps: Mutex<Stamps>,
    saving: tokio::sync::Mutex<()>,
    ahead_since: Mutex<Option<Instant>>,
}

impl Dates {
    pub fn load(store: Arc<Store>) -> quorate_storage::Result<Dates> {
        let mut stamps: Stamps = store.local_value(STORED_AS)?.unwrap_or_default();
        stamps.witnessed = store.local_value(WITNESSED_AS)?.unwrap_or_default();
        let (saved, (saving, ahead_since)) = (stamps.highest.into(), Default::default());
        Ok(Dates { store, saved, stamps: Mutex::new(stamps), saving, ahead_since })
    }

    /// Whether any stamp has been stored.
    pub fn is_empty(&self) -> bool {
        self.saved.load(SeqCst) == 0
    }

    /// The highest stamp that may be used without storing another.
    pub fn horizon(&self) -> Horizon {
        Horizon(self.highest().saturating_add(MAX_UNSAVED))
    }

    /// The highest stamp that has been stored.
    fn highest(&self) -> u64 {
        self.saved.load(SeqCst)
    }

    /// Whether this stamp is so far below that one that the clocks may have been put right.
    pub fn is_behind(&self, stamp: Stamp) -> bool {
        stamp.version() < self.highest().saturating_sub(MAX_SKEW)
    }

    /// Whether some clock that shows this time, at this running time, has undone a leap of the date.
    pub fn is_within_a_leap(&self, time: u64, running: u64) -> bool {
        self.stamps.lock().is_within_a_leap(time, running)
    }

    /// Stores a stamp that is about to be used, unless the stored one will still cover it after this `lead`, in microseconds.
    pub async fn save(&self, date: Date, lead: u64) {
        let stamp = date.stamp;
        let is_due = || stamp.saturating_add(lead) > self.saved.load(SeqCst).saturating_add(MAX_UNSAVED);
        let saving = async {
            let _turn = self.saving.lock().await;
            if !is_due() {
                return;
            }
            let (store, mut stamps) = (self.store.clone(), self.stamps.lock().clone());
            stamps.note(date);
            let bytes = postcard::to_stdvec(&stamps).expect("a vector grows");
            let witnessed = postcard::to_stdvec(&stamps.witnessed).expect("a vector grows");
            *self.stamps.lock() = stamps;
            let stored = disk::on_storing_thread(move || {
                if Feature::WitnessedLeaps.is_allowed_at(store.version())
                    && store.local(WITNESSED_AS)?.is_none_or(|it| it != witnessed)
                {
                    store.set_local(WITNESSED_AS, &witnessed)?;
                }
                store.set_local(STORED_AS, &bytes)
            })
            .await;
            quorate_turn::chores::note("saving the date", stored);
            self.saved.fetch_max(stamp, SeqCst);
        };
        if is_due() && tokio::time::timeout(MAX_WAIT_FOR_DISK, saving).await.is_err() {
            self.saved.fetch_max(stamp, SeqCst);
        }
    }

    /// If the clock that shows this date has been put right, the highest stamp that the node may have used, and for how long it has known.
    pub fn lead_over(&self, date: Date) -> Option<(u64, Duration)> {
        let (mut stamps, mut since) = (self.stamps.lock(), self.ahead_since.lock());
        stamps.booted.get_or_insert(date.time.saturating_sub(date.uptime));
        *since = stamps.have_been_ahead_of(date).then(|| since.unwrap_or_else(Instant::now));
        since.map(|since| (stamps.highest.saturating_add(MAX_UNSAVED), since.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: u64 = 60_000_000;
    const HOUR: u64 = 60 * MINUTE;

    #[derive(Default)]
    struct Node {
        stamps: Stamps,
        offset: u64,
        running: u64,
    }

    impl Node {
        /// It has run for an hour from each of these hours.
        fn after(hours: &[u64]) -> Node {
            let mut node = Node::default();
            hours.iter().for_each(|&hour| node.run_from(hour));
            node
        }

        fn date(&self, time: u64) -> Date {
            let (offset, running) = (self.offset, self.running);
            Date { time, offset, stamp: time + offset, running, uptime: running }
        }

        /// It is started at this hour.
        fn run_from(&mut self, hour: u64) {
            self.stamps.booted = None;
            self.go_on_from(hour);
        }

        fn go_on_from(&mut self, hour: u64) {
            for minute in 0..60 {
                self.stamps.note(self.date(hour * HOUR + minute * MINUTE));
                self.running += MINUTE;
            }
        }

        fn is_put_right_at(&self, hour: u64) -> bool {
            self.stamps.have_been_ahead_of(self.date(hour * HOUR))
        }
    }

    #[test]
    fn only_a_clock_that_lands_in_a_leap_has_been_put_right() {
        let node = Node::after(&[100, 101, 150]);
        let verdicts = [50, 101, 103, 149, 151, 200].map(|hour| node.is_put_right_at(hour));
        assert_eq!(verdicts, [false, false, true, true, false, false]);
    }

    /// Bug 5940.
    #[test]
    fn a_clock_that_lands_before_what_the_running_time_proves_is_slow() {
        let mut idle = Node::after(&[100]);
        idle.running += 9 * HOUR;
        idle.run_from(110);
        assert!((100..112).all(|hour| !idle.is_put_right_at(hour)));
        let stopped = Node::after(&[100, 104, 105, 106, 107]);
        assert!((100..109).all(|hour| !stopped.is_put_right_at(hour)));
    }

    #[test]
    fn a_rise_settles_a_leap_only_if_it_passes_the_highest_stamp() {
        let mut node = Node::after(&[100, 150, 151, 152]);
        node.offset = 48 * HOUR;
        assert!(node.is_put_right_at(104));
        node.offset = 51 * HOUR;
        assert!(!node.is_put_right_at(104));
        (104..109).for_each(|hour| node.run_from(hour));
        assert!((90..110).all(|hour| !node.is_put_right_at(hour)));
    }

    #[test]
    fn a_node_that_hears_of_a_rise_while_its_date_is_still_wrong_asks_for_another() {
        let mut node = Node::after(&[100, 150]);
        node.offset = 50 * HOUR;
        node.run_from(151);
        assert!(node.is_put_right_at(103));
    }

    #[test]
    fn a_date_can_be_put_right_in_two_steps() {
        let mut node = Node::after(&[100, 150]);
        node.offset = 32 * HOUR;
        node.run_from(120);
        assert!(node.is_put_right_at(103));
    }

    #[test]
    fn many_pauses_do_not_push_out_a_wrong_date() {
        let hours = Vec::from_iter([100].into_iter().chain((500..600).step_by(2)));
        assert!(Node::after(&hours).is_put_right_at(202));
    }

    /// Bug 5941.
    #[test]
    fn a_witnessed_leap_is_undone_however_long_it_has_lasted_but_only_by_its_own_length() {
        let mut node = Node::after(&[100]);
        (103..110).for_each(|hour| node.go_on_from(hour));
        node.run_from(110);
        assert_eq!(Vec::from_iter((90..120).filter(|&hour| node.is_put_right_at(hour))), [109]);
        node.offset = 3 * HOUR;
        (109..112).for_each(|hour| node.go_on_from(hour));
        assert!((90..120).all(|hour| !node.is_put_right_at(hour)));
    }

    #[test]
    #[should_panic(expected = "known issue 5940:")]
    fn known_issue_5940_a_clock_that_lands_in_a_long_stop_is_slow() {
        assert!(
            !Node::after(&[100, 110]).is_put_right_at(105),
            "known issue 5940: it passes for a correction"
        );
    }

    #[test]
    #[should_panic(expected = "known issue 5941:")]
    fn known_issue_5941_a_date_that_came_with_a_restart_and_has_outlasted_its_error_is_absorbed() {
        assert!(Node::after(&[100, 103, 104, 105]).is_put_right_at(104), "known issue 5941: no rise");
    }
}
