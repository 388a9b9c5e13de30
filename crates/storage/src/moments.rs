//! Reads at an earlier time.
//!
//! RocksDB shows a whole state only at a checkpoint. So the store keeps the snapshots of some recent checkpoints, and brings a
//! group from one of those to the wanted time by executing its logged entries in memory. A write stores nothing for this.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_entity::{memory_of_change, version_of};

use crate::engine::reader::Tables;
use crate::group::view::Captured;
use crate::group::write::GroupWrite;
use crate::{Reach, Replay, Result, Store, View};

/// Each snapshot keeps one more version of every row that changes, and a longer interval more entries to execute.
const LEAST_INTERVAL: Duration = Duration::from_secs(60);
const ENTRY_BYTES_AT_ONCE: usize = 256 << 10;
/// The most memory that the rows of one earlier state may take.
const MAX_CHANGED_BYTES: usize = 64 << 20;

/// The snapshots that are kept, oldest first. The last is that of the latest checkpoint.
#[derive(Default)]
pub struct Moments {
    /// Each with the time of its checkpoint, and the log's position at it.
    kept: VecDeque<(Instant, u64, Arc<Tables>)>,
    period: Duration,
}

impl Moments {
    /// Adds a checkpoint's snapshot. The older ones go if it has `forgotten` a shard, so that its room is freed.
    pub fn note(&mut self, position: u64, tables: &Arc<Tables>, has_forgotten: bool) {
        let mut last_two = self.kept.iter().rev().map(|(taken, ..)| *taken);
        if last_two.next().zip(last_two.next()).is_some_and(|(last, before)| last - before < LEAST_INTERVAL) {
            self.kept.pop_back();
        }
        self.kept.retain(|_| !has_forgotten);
        self.kept.extend((!self.period.is_zero()).then(|| (Instant::now(), position, tables.clone())));
    }

    /// Drops the snapshots whose successors will do for the whole period, or for all of the log, which begins at `log_start`.
    pub fn expire(&mut self, log_start: u64) {
        while self
            .kept
            .get(1)
            .is_some_and(|(taken, cut, _)| taken.elapsed() > self.period || *cut <= log_start)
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
        moments.period = period;
        moments.note(0, &tables, true);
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
        let snapshots = Vec::from_iter(self.parts.moments.lock().kept.iter().rev().map(|it| it.2.clone()));
        let old = snapshots
            .into_iter()
            .filter_map(|tables| Captured::Cold(group, tables).into_view(Reach::Disk).ok());
        let mut old = old.filter_map(|view| view.unless_damaged().ok());
        let base = old.find(|view| is_early(view) == Ok(true)).unwrap_or_else(|| View::empty(group));

        let mut replay = Replay::new(base.clone(), base.milestone());
        'log: loop {
            let Some((entries, digest)) =
                self.entries_towards(&present, replay.position(), ENTRY_BYTES_AT_ONCE)
            else {
                return Ok(None);
            };
            for entry in &entries {
                if replay.advance(entry, time)?.is_break() {
                    break 'log;
                }
            }
            let bytes: usize = replay.changes().iter().map(|(key, row)| memory_of_change(key, row)).sum();
            if replay.position().1 != digest || bytes > MAX_CHANGED_BYTES || must_stop() {
                return Ok(None);
            }
        }
        let (head, changes) = (replay.milestone().head, replay.into_parts().1);
        let mut write = GroupWrite::derived(&base, || Ok(Some(changes.clone())))?.expect("there are changes");
        write.record.iter_mut().for_each(|record| record.state.head = head);
        Ok(Some(base.taken_back(&self.parts, write)))
    }
}
