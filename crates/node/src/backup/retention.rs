//! Keeping the vote log until the backup has its entries.
//!
//! A backup that lags counts as a peer that is away. Every node reads the latest tally by itself, and lets its store trim only what was
//! logged before the time that the tally has reached. So a node that has just started, or cannot read the tally, keeps all that it has.
//! The store decides how much room that may take. `journal/storage/the-log-waits-for-the-backup.md` has the other designs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quorate_backup::Settings;
use quorate_cluster::ClusterMap;
use quorate_storage::Store;
use quorate_turn::chores;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Answer, Backups};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const READ_TALLY_EVERY: Duration = Duration::from_secs(10);
/// A write is acknowledged within this time of its votes, or else it is logged again when it is settled.
const VOTED_WITHIN_MICROS: u64 = 30_000_000;
const CHORE: &str = "reading how far the backup has come";

/// How far the log had been written at some times, oldest first. The age of a file would depend on this machine's date.
#[derive(Default)]
struct Marks(VecDeque<(u64, u64)>);

impl Marks {
    fn add(&mut self, time: u64, position: u64) {
        if self.0.back().is_none_or(|&(last_time, last)| position > last || time < last_time) {
            self.0.push_back((time, position));
        }
    }

    /// The position up to which a backup has the log if it has all that was acknowledged before this time, unless that is no news.
    fn pass(&mut self, saved_until: u64) -> Option<u64> {
        let last = self.0.iter().rposition(|&(time, _)| time + VOTED_WITHIN_MICROS <= saved_until)?;
        self.0.drain(..=last).next_back().map(|(_, position)| position)
    }
}

/// Has the store keep its whole log if the map has a backup, and otherwise nothing for one.
pub fn keep_log(store: &Store, map: &ClusterMap) {
    store.keep_log_for_backup(map.sections.contains_key(Settings::SECTION).then_some(0));
}

impl Backups {
    pub(super) async fn retain_log(self: Arc<Self>) {
        let (store, mut marks, mut reading) = (self.node.store(), Marks::default(), JoinSet::new());
        // Settings that this release cannot read still name a backup.
        let (mut followed, mut due) = (None, Instant::now());
        loop {
            let map = self.node.map();
            let settings = Settings::find(&map.sections).transpose();
            let id = settings.as_ref().map(|it| it.as_ref().ok().map(|it| it.id));
            if followed.replace(id) != Some(id) {
                (marks, reading, due) = (Marks::default(), JoinSet::new(), Instant::now());
                keep_log(store, &map);
                chores::note(CHORE, Answer::Ok(()));
            }
            if let Some(Ok(answer)) = reading.try_join_next()
                && let Some(position) = chores::note(CHORE, answer).and_then(|time| marks.pass(time))
            {
                store.keep_log_for_backup(Some(position));
            }
            if let Some(Ok(settings)) = settings.filter(|_| reading.is_empty() && due <= Instant::now()) {
                let (this, position) = (self.clone(), store.log_position());
                if let Some(time) = self.node.stamp_if_confirmed() {
                    marks.add(time, position);
                }
                reading.spawn(async move { this.saved_until(&settings).await });
                due = Instant::now() + READ_TALLY_EVERY;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The backup has every write that was acknowledged before this time. A time from a wrong date proves nothing, and counts as zero.
    async fn saved_until(&self, settings: &Settings) -> Answer<u64> {
        let time = self.recent_tally(settings).await?.saved_until();
        Ok(if self.is_ahead(time) { 0 } else { time })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_is_let_go_only_up_to_a_mark_that_the_backup_has_well_passed() {
        let (mut marks, second) = (Marks::default(), 1_000_000);
        // The node is idle at 110 s, and then has a wrong date for a moment.
        for (time, position) in [(100, 5), (110, 5), (120, 7), (9000, 8), (140, 8), (150, 9)] {
            marks.add(time * second, position);
        }
        let passed = [0, 129, 130, 149, 170, 170, 999].map(|time| marks.pass(time * second));
        assert_eq!(passed, [None, None, Some(5), None, Some(8), None, Some(9)]);
    }
}
