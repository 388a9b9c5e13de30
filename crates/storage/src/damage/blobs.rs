//! Bad blocks in blob files, which hold the large values of the `rows` family until a store has been packed.
//!
//! A blob hides nothing, and a read of a bad one always fails, so nothing has to be written off. The groups near
//! the damage are read, and those that fail are marked. Their repair leaves the bad blobs as garbage.
//!
//! Until compaction has dropped the last reference to such a blob, garbage collection may try to move it, and
//! fail. Collection is then turned off, which unblocks compaction at once. It is turned on again when the bad
//! blobs have been found, their groups repaired, and the references to them compacted away.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use quorate_bad_blocks::{BlobDamage, Gap, blob_files};
use quorate_protocol::GroupId;

use super::{groups_between, mark};
use crate::engine::layout::{self, Family};
use crate::engine::{Blobs, settings};
use crate::parts::Parts;
use crate::{Result, checkpoint};

/// A snapshot can keep a reference alive, and collection then fails again. It is not tried more often than this.
const MIN_PAUSE: Duration = Duration::from_secs(5);
/// If collection fails this often although every file looks sound, then one is sound but is not the right file.
const MAX_VAIN_SEARCHES: u32 = 3;

/// Whether a compaction has failed because it could not read a blob. RocksDB tells only by its message.
pub(super) fn is_unreadable_blob(failure: &str) -> bool {
    let failure = failure.to_lowercase();
    let is_corrupt = failure.starts_with("corruption")
        && (failure.contains("blob") || failure.contains("column family id mismatch"));
    is_corrupt || (failure.contains("while pread") && failure.contains(".blob"))
}

/// The bad blob files of one store, and what is left to do about them.
#[derive(Default)]
pub(super) struct BadBlobs {
    /// For each bad file, the groups whose blobs it may have lost.
    files: BTreeMap<u64, Vec<RangeInclusive<GroupId>>>,
    /// The groups that have yet to be read.
    unread: VecDeque<RangeInclusive<GroupId>>,
    /// Since when garbage collection has been off.
    paused: Option<Instant>,
    /// How many searches in a row have found no bad file.
    vain_searches: u32,
}

impl BadBlobs {
    /// Notes what the scrubber has found in a file.
    pub fn found(&mut self, file: u64, damage: &BlobDamage) {
        let gaps = damage.gaps.iter().map(|gap| groups_between(gap.after.as_deref(), gap.before.as_deref()));
        let mut ranges = Vec::from_iter(gaps);
        let mut stranded =
            Vec::from_iter(damage.stranded.iter().map(|key| groups_between(Some(key), Some(key))));
        stranded.dedup();
        self.unread.extend(ranges.iter().chain(&stranded).cloned());
        ranges
            .extend(stranded.first().zip(stranded.last()).map(|(first, last)| *first.start()..=*last.end()));
        self.files.insert(file, ranges);
    }

    /// Reads the next group that may have a bad blob. Returns whether there was one to look for.
    pub fn read_next(&mut self, parts: &Parts) -> Result<bool> {
        let Some(range) = self.unread.pop_front() else { return Ok(false) };
        if let Some(group) = mark::first_within(parts, &range)? {
            if group < *range.end() {
                let next = GroupId((u128::from_be_bytes(group.0) + 1).to_be_bytes());
                self.unread.push_front(next..=*range.end());
            }
            mark::mark_if_unreadable(parts, group)?;
        }
        Ok(true)
    }

    /// Turns garbage collection off. Returns the files to search, oldest first.
    pub fn pause_collection(&mut self, parts: &Parts) -> Result<Vec<u64>> {
        if self.paused.is_some() {
            return Ok(Vec::new());
        }
        parts.change_settings(&settings::collecting_blobs(false))?;
        self.paused = Some(Instant::now());
        parts.sweep.has_bad_blob.store(true, Relaxed);
        tracing::error!(
            "a compaction has met a bad blob; the space of deleted values waits until it is repaired"
        );
        let mut files = blob_files(&parts.engine.db);
        files.sort_unstable();
        Ok(files)
    }

    /// Whether garbage collection is off.
    pub fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    /// Turns garbage collection on again, if it can be. The caller has searched the files that it was given.
    pub fn resume_collection(&mut self, parts: &Parts) -> Result<()> {
        if !self.unread.is_empty() || self.paused.is_none_or(|since| since.elapsed() < MIN_PAUSE) {
            return Ok(());
        }
        let live = blob_files(&parts.engine.db);
        self.files.retain(|file, _| live.contains(file));
        self.vain_searches = if self.files.is_empty() { self.vain_searches + 1 } else { 0 };
        if let Some(&file) = live.iter().min().filter(|_| self.vain_searches >= MAX_VAIN_SEARCHES) {
            // All groups are then suspect, as if the oldest file were one gap.
            self.found(file, &BlobDamage { gaps: vec![Gap::default()], stranded: Vec::new() });
            return Ok(());
        }
        let ranges = || self.files.values().flatten();
        let is_near_bad_blob = |group: &GroupId| ranges().any(|range| range.contains(group));
        if parts.memories().any(|memory| memory.metadata.damaged.keys().any(is_near_bad_blob)) {
            return Ok(());
        }
        // The deletions that the repairs have made must be in the tables, and then meet the references.
        checkpoint::take_despite_backlog(parts)?;
        for range in ranges() {
            let span = layout::group_span(*range.start(), *range.end());
            // If a bad table fails this, collection meets the blob again, and all this is repeated.
            _ = parts.engine.compact(Family::Rows, &span.start, &span.end, Blobs::AsUsual);
        }
        parts.change_settings(&settings::collecting_blobs(true))?;
        self.paused = None;
        parts.sweep.has_bad_blob.store(false, Relaxed);
        parts.sweep.alarm.ring();
        Ok(())
    }
}
