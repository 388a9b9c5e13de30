//! Noticing that this node has used a wrong date, so that the cluster's [offset](quorate_entity::Offsets) can rise above it.
//!
//! A clock that goes back has either been put right or gone wrong. It has been put right if it lands among the times that the node's
//! stamps have *leapt* over. Only then does the offset rise. Otherwise times that are in use would get a second meaning.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_storage::Store;
use serde::{Deserialize, Serialize};

use crate::disk;

const STORED_AS: &str = "dates";
/// Confirmed clocks differ by no more than this, and a version that is only so far ahead is closed like any other.
const MAX_SKEW: u64 = 120_000_000;
/// A stamp that is this far above the stored one is stored before it is used.
const MAX_UNSAVED: u64 = 60_000_000;
const MAX_LEAPS: usize = 16;
/// A disk that is slower than this holds up no commit.
const MAX_WAIT_FOR_DISK: Duration = Duration::from_secs(1);

/// What a node stores of the stamps that it has used.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Stamps {
    highest: u64,
    /// The offset that the leaps were made under.
    offset: u64,
    /// The longest periods that the stamps have passed over.
    leaps: Vec<(u64, u64)>,
}

impl Stamps {
    fn note(&mut self, stamp: u64, offset: u64) {
        if std::mem::replace(&mut self.offset, offset) != offset {
            self.leaps.clear();
        }
        if self.highest > 0 && stamp > self.highest.saturating_add(MAX_SKEW) {
            self.leaps.push((self.highest, stamp));
            self.leaps.sort_unstable_by_key(|&(from, to)| std::cmp::Reverse(to - from));
            self.leaps.truncate(MAX_LEAPS);
        }
        self.highest = self.highest.max(stamp);
    }

    /// Whether a clock that gives this stamp has been put right. A rise that another node has asked for may have been too small.
    fn have_been_ahead_of(&self, stamp: u64, offset: u64) -> bool {
        let before_rises = stamp.saturating_sub(offset.saturating_sub(self.offset));
        stamp.saturating_add(MAX_SKEW) < self.highest
            && self
                .leaps
                .iter()
                .any(|&(from, to)| (from.saturating_sub(MAX_SKEW)..to).contains(&before_rises))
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
        let stamps: Stamps = store.local_value(STORED_AS)?.unwrap_or_default();
        let (saved, (saving, ahead_since)) = (stamps.highest.into(), Default::default());
        Ok(Dates { store, saved, stamps: Mutex::new(stamps), saving, ahead_since })
    }

    /// Whether any stamp has been stored.
    pub fn is_empty(&self) -> bool {
        self.saved.load(SeqCst) == 0
    }

    /// Whether this stamp is so near the stored one that nothing needs to be done about it.
    pub fn is_usual(&self, stamp: u64) -> bool {
        let saved = self.saved.load(SeqCst);
        (saved.saturating_sub(MAX_SKEW)..=saved.saturating_add(MAX_UNSAVED)).contains(&stamp)
    }

    /// Stores a stamp that is about to be used, unless the stored one will still cover it after this `lead`, in microseconds.
    pub async fn save(&self, stamp: u64, offset: u64, lead: u64) {
        let is_due = || stamp.saturating_add(lead) > self.saved.load(SeqCst).saturating_add(MAX_UNSAVED);
        let saving = async {
            let _turn = self.saving.lock().await;
            if !is_due() {
                return;
            }
            let (store, mut stamps) = (self.store.clone(), self.stamps.lock().clone());
            stamps.note(stamp, offset);
            let bytes = postcard::to_stdvec(&stamps).expect("a vector grows");
            *self.stamps.lock() = stamps;
            let stored = disk::on_storing_thread(move || store.set_local(STORED_AS, &bytes)).await;
            quorate_turn::chores::note("saving the date", stored);
            self.saved.fetch_max(stamp, SeqCst);
        };
        if is_due() && tokio::time::timeout(MAX_WAIT_FOR_DISK, saving).await.is_err() {
            self.saved.fetch_max(stamp, SeqCst);
        }
    }

    /// If the clock that gives this stamp has been put right, the highest stamp that the node may have used, and for how long it has known.
    pub fn lead_over(&self, stamp: u64, offset: u64) -> Option<(u64, Duration)> {
        let (stamps, mut since) = (self.stamps.lock(), self.ahead_since.lock());
        *since = stamps.have_been_ahead_of(stamp, offset).then(|| since.unwrap_or_else(Instant::now));
        since.map(|since| (stamps.highest.saturating_add(MAX_UNSAVED), since.elapsed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000;

    fn used(hours: &[u64]) -> Stamps {
        let mut stamps = Stamps::default();
        for minute in hours.iter().flat_map(|hour| hour * 60..=hour * 60 + 60) {
            stamps.note(minute * HOUR / 60, 0);
        }
        stamps
    }

    #[test]
    fn only_a_clock_that_lands_in_a_leap_has_been_put_right() {
        let stamps = used(&[100, 101, 150]);
        let verdicts = [50, 101, 103, 149, 151, 200].map(|hour| stamps.have_been_ahead_of(hour * HOUR, 0));
        assert_eq!(verdicts, [false, false, true, true, false, false]);
    }

    #[test]
    fn a_rise_settles_a_leap_only_if_it_passes_the_highest_stamp() {
        let mut stamps = used(&[100, 150, 151, 152]);
        assert!(stamps.have_been_ahead_of(152 * HOUR, 50 * HOUR));
        assert!(!stamps.have_been_ahead_of(153 * HOUR, 51 * HOUR));
        stamps.note(153 * HOUR, 51 * HOUR);
        assert!(!stamps.have_been_ahead_of(140 * HOUR, 51 * HOUR));
    }

    #[test]
    fn a_node_that_hears_of_a_rise_while_its_date_is_still_wrong_asks_for_another() {
        let mut stamps = used(&[100, 150]);
        stamps.note(201 * HOUR, 50 * HOUR);
        assert!(stamps.have_been_ahead_of(152 * HOUR, 50 * HOUR));
    }

    #[test]
    fn many_pauses_do_not_push_out_a_wrong_date() {
        let hours = Vec::from_iter([100].into_iter().chain((500..600).step_by(2)));
        assert!(used(&hours).have_been_ahead_of(202 * HOUR, 0));
    }
}
