//! Reads at an earlier time.
//!
//! RocksDB shows a whole state only at a checkpoint. So the store keeps the snapshots of some recent checkpoints, and brings a
//! group from one of those to the wanted time by executing its logged entries in memory. A write stores nothing for this.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use quorate_entity::{Observer, memory_of_change, version_of};
use quorate_protocol::{Entry, Slot};

use crate::engine::reader::Tables;
use crate::group::view::Captured;
use crate::group::write::GroupWrite;
use crate::memory::change_set::GroupChanges;
use crate::memory::changed_rows::ChangedRows;
use crate::{Reach, Replay, Result, Store, View};

/// Each snapshot makes compaction keep, and copy again and again, one more version of every record and row that changes. So there are
/// only a few, unless some group would have more than this many entries to execute between two.
const MAX_SLOTS_BETWEEN: u64 = 4096;
/// A read of several groups may need the states of a moment ago.
const SHORT_PERIOD: Duration = Duration::from_secs(10);
/// Snapshots divide the period, and the log, into at least so many parts.
const PARTS: u32 = 3;
/// They divide the period into at most so many. The oldest keeps what was deleted during one part more than the period.
const MAX_PARTS: u32 = 60;
const ENTRY_BYTES_AT_ONCE: usize = 256 << 10;
/// The most memory that the rows of one earlier state may take.
const MAX_CHANGED_BYTES: usize = 64 << 20;

/// How many slots a group's changes count as. Large rows add to that, so that those between two snapshots fit in memory.
pub fn slots_in(changes: &GroupChanges) -> u64 {
    let bytes: u64 = changes.rows.iter().map(ChangedRows::bytes).sum();
    changes.slots.max(bytes * 2 * MAX_SLOTS_BETWEEN / MAX_CHANGED_BYTES as u64)
}

/// When a checkpoint was taken, by three measures.
#[derive(Clone, Copy)]
struct Moment {
    time: Instant,
    /// In the log.
    position: u64,
    /// No group has gained more slots than this between the store's opening and the checkpoint.
    slots: u64,
}

/// The snapshots that are kept, oldest first. The last is that of the latest checkpoint.
pub struct Moments<Snapshot = Arc<Tables>> {
    kept: VecDeque<(Moment, Snapshot)>,
    period: Duration,
    /// How much the log may take.
    log_bytes: u64,
    /// Snapshots keep what has been deleted, so a disk that is nearly full gets by with [`SHORT_PERIOD`].
    pub is_short_of_room: bool,
}

impl<Snapshot> Moments<Snapshot> {
    /// Keeps what is needed to go back for that long.
    pub fn new(period: Duration) -> Moments<Snapshot> {
        Moments { kept: VecDeque::new(), period, log_bytes: 0, is_short_of_room: false }
    }

    /// How far back it goes.
    pub fn period(&self) -> Duration {
        if self.is_short_of_room { self.period.min(SHORT_PERIOD) } else { self.period }
    }

    /// Adds the snapshot of a checkpoint, which has taken no group more than so many `slots` forward.
    pub fn note(&mut self, time: Instant, position: u64, slots: u64, snapshot: Snapshot) {
        let mut newest_first = self.kept.iter().rev().map(|(moment, _)| *moment);
        let (last, before) = (newest_first.next(), newest_first.next());
        let now = Moment { time, position, slots: slots + last.map_or(0, |last| last.slots) };
        if let Some((last, before)) = last.zip(before) {
            let would_leave_gap = now.time - before.time > self.period() / PARTS
                || now.position - before.position > self.log_bytes / u64::from(PARTS)
                || now.slots - before.slots > MAX_SLOTS_BETWEEN;
            let is_too_soon = last.time - before.time < self.period() / MAX_PARTS;
            if is_too_soon || !would_leave_gap {
                self.kept.pop_back();
            }
        }
        self.kept.extend((!self.period.is_zero()).then_some((now, snapshot)));
    }

    /// Where the entries after the oldest snapshot begin, which may be older than the period. The log always has those after the latest.
    pub fn log_needed_from(&self) -> u64 {
        self.kept.front().filter(|_| self.kept.len() > 1).map_or(u64::MAX, |(oldest, _)| oldest.position)
    }

    /// Drops all snapshots, so that the room of a forgotten shard is freed.
    pub fn clear(&mut self) {
        self.kept.clear();
    }

    /// Drops the snapshots whose successors will do for the whole period, or for all of the log, which begins at `log_start`
    /// and may take `log_bytes`.
    pub fn expire(&mut self, now: Instant, log_start: u64, log_bytes: u64) {
        self.log_bytes = log_bytes;
        while self
            .kept
            .get(1)
            .is_some_and(|(it, _)| now - it.time > self.period() || it.position <= log_start)
        {
            self.kept.pop_front();
        }
    }
}

impl Store {
    /// From now on, keeps what [`Store::view_at`] needs for this long, as far as the log has room for the entries.
    pub fn keep_history(&self, period: Duration) {
        let tables = self.parts.memories().next().expect("there is a partition").tables.clone();
        let mut moments = self.parts.moments.lock();
        *moments = Moments::new(period);
        moments.note(Instant::now(), self.parts.last_cut.load(SeqCst), 0, tables);
    }

    /// The group of a view as it was at its last version up to `time`, unless this store can no longer tell, or `must_stop` says so.
    /// Digests prove that the result lies on the way to that view, so it is confirmed if the view is.
    pub fn view_at(&self, present: &View, time: u64, must_stop: &dyn Fn() -> bool) -> Result<Option<View>> {
        let (present, group) = (present.reaching(Reach::Disk), present.group());
        let is_early =
            |view: &View| version_of(view).map(|version| version.is_none_or(|version| version <= time));
        if is_early(&present)? {
            return Ok(Some(present));
        }
        let snapshots = Vec::from_iter(self.parts.moments.lock().kept.iter().rev().map(|it| it.1.clone()));
        let old = snapshots
            .into_iter()
            .filter_map(|tables| Captured::Cold(group, tables).into_view(Reach::Disk).ok());
        let mut old = old.filter_map(|view| view.unless_damaged().ok());
        let base = old.find(|view| is_early(view) == Ok(true)).unwrap_or_else(|| View::empty(group));

        let recent = self.parts.bases.lock().exchange(&present, Instant::now());
        let is_nearer =
            |view: &View| view.head().applied > base.head().applied && present.may_go_back_to(view);
        if let Some(nearer) = recent.into_iter().find(|view| is_nearer(view) && is_early(view) == Ok(true))
            && let Ok(Some(past)) = self.advance_to(time, [&nearer, &present], must_stop)
        {
            return Ok(Some(past));
        }
        self.advance_to(time, [&base, &present], must_stop)
    }

    fn advance_to(
        &self,
        time: u64,
        [base, present]: [&View; 2],
        must_stop: &dyn Fn() -> bool,
    ) -> Result<Option<View>> {
        let Some(replay) =
            self.replay([base, present], must_stop, |replay, entry| replay.advance(entry, time))?
        else {
            return Ok(None);
        };
        let (head, changes) = (replay.milestone().head, replay.into_parts().1);
        let mut write = GroupWrite::derived(base, || Ok(Some(changes.clone())))?.expect("there are changes");
        write.record.iter_mut().for_each(|record| record.state.head = head);
        Ok(Some(base.taken_back(&self.parts, write)))
    }

    /// Tells the `observer` of every write by which a group has come from an `earlier` state to its state after the slot `last`.
    /// It is false unless digests prove that those were all, and that they lie on the way to the `present` state.
    pub fn retrace(
        &self,
        [earlier, present]: [&View; 2],
        last: Slot,
        must_stop: &dyn Fn() -> bool,
        observer: &mut Observer,
    ) -> Result<bool> {
        let replay = self.replay([earlier, present], must_stop, |replay, entry| {
            _ = replay.advance_observed(entry, u64::MAX, observer)?;
            let goes_on = replay.position().0 < last && !must_stop();
            Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        let logged = self.parts.history(present.group(), present.record().state).digests(last).next();
        Ok(replay.zip(logged).is_some_and(|(replay, digest)| replay.position() == (last, digest)))
    }

    /// Has `advance` execute the logged entries that lead from `base` towards `present`, until it breaks. There is no result if the
    /// log lacks any of them, if their changes take too much memory, or if `must_stop` says so.
    fn replay(
        &self,
        [base, present]: [&View; 2],
        must_stop: &dyn Fn() -> bool,
        mut advance: impl FnMut(&mut Replay<View>, &Entry) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Replay<View>>> {
        let mut replay = Replay::new(base.clone(), base.milestone());
        while let Some((entries, digest)) =
            self.entries_towards(present, replay.position(), ENTRY_BYTES_AT_ONCE)
        {
            for entry in &entries {
                if advance(&mut replay, entry)?.is_break() {
                    return Ok(Some(replay));
                }
            }
            let bytes: usize = replay.changes().iter().map(|(key, row)| memory_of_change(key, row)).sum();
            if replay.position().1 != digest || bytes > MAX_CHANGED_BYTES || must_stop() {
                break;
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::changed_rows::RowEdits;

    /// The ages in minutes of what is kept after three hours, in which a byte is logged each second.
    fn ages(log_bytes: u64, slots_a_second: u64) -> Vec<u64> {
        let (began, mut moments) = (Instant::now(), Moments::new(Duration::from_secs(3600)));
        for second in (0..=10_800).step_by(10) {
            let now = began + Duration::from_secs(second);
            moments.note(now, second, 10 * slots_a_second, second);
            moments.expire(now, second.saturating_sub(log_bytes), log_bytes);
        }
        moments.kept.iter().map(|(_, second)| (10_800 - second) / 60).collect()
    }

    /// Bug 2481. A byte is logged each second, and expires after an hour.
    #[test]
    fn the_log_is_kept_from_a_snapshot_that_is_as_old_as_the_period() {
        let (began, mut moments, mut log_start) =
            (Instant::now(), Moments::new(Duration::from_secs(3600)), 0);
        for second in (0..=10_800u64).step_by(10) {
            let (now, hour_ago) = (began + Duration::from_secs(second), second.saturating_sub(3600));
            moments.note(now, second, 10, second);
            log_start = moments.log_needed_from().clamp(log_start, hour_ago);
            moments.expire(now, log_start, 1 << 40);
            assert!(moments.kept.iter().any(|(_, taken)| (log_start..=hour_ago).contains(taken)), "{second}");
            assert!((second - log_start) / 60 <= 80);
        }
    }

    #[test]
    fn a_short_history_keeps_what_is_deleted_for_little_longer() {
        let (began, mut moments) = (Instant::now(), Moments::new(Duration::from_secs(12)));
        for second in 0..200 {
            let now = began + Duration::from_secs(second);
            moments.note(now, second, 1, second);
            moments.expire(now, 0, 1 << 40);
            assert!((second.min(12)..=17).contains(&(second - moments.kept[0].1)), "{second}");
        }
    }

    #[test]
    fn one_slot_is_enough_for_a_snapshot_if_two_such_would_not_fit_in_memory() {
        let (mut edits, mut changes) = (RowEdits::default(), GroupChanges { slots: 1, ..Default::default() });
        assert_eq!(slots_in(&changes), 1);
        edits.extend(&[(b"body", Some(&vec![0; MAX_CHANGED_BYTES / 5 * 3]))]);
        changes.rows[0] = changes.rows[0].after(&edits);
        assert!(slots_in(&changes) > MAX_SLOTS_BETWEEN);
    }

    #[test]
    fn few_snapshots_cover_the_period_or_the_log_unless_a_group_is_hot() {
        assert_eq!(ages(1 << 40, 1), [80, 60, 40, 20, 0]);
        assert_eq!(ages(540, 1), [9, 6, 3, 0]);
        assert_eq!(ages(1 << 40, 80), Vec::from_iter((0..=61).rev()));
    }
}
