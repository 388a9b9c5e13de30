//! Keeping the vote log supplied with segments, and within its limits of age and space.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::process::Resource;

use super::{Maintenance, Rest, space};
use crate::damage::mark;
use crate::vote_log::frame::BLOCK;
use crate::vote_log::segments::Segment;
use crate::{DiskSpace, Result};

/// How long entries are kept while every peer is up to date, unless erasure must be quicker.
const KEPT_FOR: Duration = Duration::from_secs(60 * 60);
/// How long they are kept for a peer or a backup that is not. The log holds what clients have deleted, so it must end at some time.
pub const KEPT_IF_NEEDED_FOR: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// After a start, the protocol has this long to say that what an earlier run has kept is still needed.
const UNDECIDED_FOR: Duration = Duration::from_secs(60);
/// A day's log is deleted this much in a round, since votes' syncs wait while the disk frees it.
const MAX_TRIMMED_BYTES: u64 = 256 << 20;
/// A segment that has expired waits for this part of its age to be recycled, before it is deleted instead.
const RECYCLED_WITHIN_PART: u32 = 12;
/// Entries that no read at an earlier time needs may take this much, or an eighth of the tables. They serve peers that were away briefly.
pub const LEAST_LOG_BYTES: u64 = 32 << 20;
/// For peers that are fetching a large state, the log may grow by this much, or by an eighth of the tables.
const MIN_TRANSFER_BYTES: u64 = 512 << 20;
/// The segments that are spared for damaged groups may be a whole log, and this much more.
const SPARED_MARGIN_BYTES: u64 = 1 << 30;
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// Frames this large are limited by the disk's bandwidth, of which writing zeros first would take half.
const LARGE_FRAME_BYTES: u64 = 256 << 10;

impl Maintenance {
    /// The space that the whole log may take, if its oldest entries are part of the history for reads at an earlier time or not.
    pub(super) fn log_bytes(&self, is_history: bool) -> u64 {
        let wanted = if is_history { u64::MAX } else { self.space.sizes.tables / 8 };
        let replayed = self.parts.replayed_bytes.load(SeqCst);
        let kept = wanted.min(self.room_for_log.saturating_sub(replayed)).max(LEAST_LOG_BYTES);
        kept.min(self.parts.limits.history_bytes) + replayed
    }

    /// The time within which deleted data is to leave the log, if there is one. The history for reads outranks a shorter one.
    pub(super) fn erasure_period(&self) -> Option<Duration> {
        let period = *self.parts.erase_within.lock();
        (!self.parts.engine.folder.is_nowhere()).then(|| period.max(self.parts.moments.lock().period()))
    }

    /// The age at which a segment expires if nobody needs it.
    fn kept_for(&self) -> Duration {
        let wanted = self.erasure_period().map_or(KEPT_FOR, |period| KEPT_FOR.min(period / 4));
        wanted.max(self.parts.moments.lock().period())
    }

    /// If the log has a segment that should have gone by now, a sentence that says what it is kept for.
    pub(super) fn what_holds_erasure_up(&self) -> Option<String> {
        let (parts, period) = (&self.parts, self.erasure_period()?);
        let limit = (period / 2).max(2 * parts.moments.lock().period());
        let oldest = parts.log.segments.oldest().filter(|it| it.age() > limit)?;
        let needer = if oldest.end > parts.backup_needs_log_from.lock().unwrap_or(u64::MAX) {
            "the backup, which lags"
        } else if self.bytes_for_peers() == u64::MAX {
            "a peer that is away or behind"
        } else if mark::count(parts) > 0 {
            "damaged groups"
        } else {
            return None;
        };
        Some(format!(
            "deleted data is not erased in time, because the last {} s of the log are kept for {needer}",
            oldest.age().as_secs()
        ))
    }

    /// The space that the log may take whatever its age and the size of the data, because a peer is going to ask for it.
    fn bytes_for_peers(&self) -> u64 {
        let Maintenance { parts, opened, .. } = self;
        let wanted = parts.partitions.iter().map(|partition| match *partition.is_log_needed.lock() {
            Some(true) => u64::MAX,
            None if opened.elapsed() < UNDECIDED_FOR => self.first_log_bytes + parts.limits.replayed_bytes,
            _ => 0,
        });
        wanted.fold(0, u64::max)
    }

    /// Notes the size of the disk, and the most that the log may take, be it for reads at an earlier time, for peers or for the backup.
    pub(super) fn measure_disk(&mut self) -> Result<()> {
        let parts = &self.parts;
        if parts.engine.folder.is_nowhere() {
            self.room_for_log = 0;
            return Ok(());
        }
        let DiskSpace { size, used, free } = DiskSpace::of(&parts.engine.folder.state())?;
        // Each segment is an open file.
        let files = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8;
        let room = space::room_for_log(parts.log.segments.bytes(), used, free);
        self.room_for_log = room.min(files.saturating_mul(MAX_SEGMENT_BYTES));
        self.free_bytes = free;
        // Some file systems do not say.
        self.disk_bytes = Some(size).filter(|&bytes| bytes > 0).unwrap_or(u64::MAX);
        if self.disk_bytes < u64::MAX {
            let lent = || self.deleter.lock().held() + parts.engine.unlisted_bytes();
            // RocksDB would never delete the unfinished blob file of a compaction that gives up (bug 5841).
            let left = parts
                .engine
                .is_packed()
                .then(|| space::left_by_compactions(free, lent, self.space.sizes.unmerged));
            parts.engine.pacer.headroom.leave_free(parts.engine.folder.state(), left);
        }
        Ok(())
    }

    /// Takes the oldest segment out of the log if that is too old, or if the log exceeds its limit by over `slack` bytes.
    fn take_oldest(&self, slack: i64, most_age: Duration) -> Result<Option<PathBuf>> {
        let moments = self.parts.moments.lock();
        let (for_reads, history) = (moments.log_needed_from(), moments.period());
        drop(moments);
        let limit = |oldest: &Segment| {
            self.log_bytes(oldest.end > for_reads || oldest.age() < history).saturating_add_signed(slack)
        };
        // Damage is usually repaired long before the log is full, and its entries then need not be looked for.
        let is_full =
            self.parts.log.segments.oldest().is_some_and(|it| self.parts.log.segments.bytes() > limit(&it));
        let spared = if is_full { self.spared.lock().segments(&self.parts)? } else { BTreeSet::new() };
        let spared = (&spared, self.log_bytes(true) + SPARED_MARGIN_BYTES);
        let needed_from = self.parts.exports.needed_from().unwrap_or(u64::MAX);
        // A damaged group's log is all that this node can give a peer that is behind. And after a long power cut, the
        // peers need entries that are old by then, for groups whose damage may not have been found yet.
        let is_sound = || mark::count(&self.parts) == 0 && self.parts.mended.lock().is_empty();
        let may_expire = || self.opened.elapsed() > most_age && is_sound();
        let (for_peers, room) = (self.bytes_for_peers(), self.room_for_log);
        let for_backup = self.parts.backup_needs_log_from.lock().unwrap_or(u64::MAX);
        let least_age_s = self.parts.retraced_log_age_s.load(SeqCst);
        Ok(self.parts.log.segments.take_oldest(spared, |oldest, total_bytes| {
            let is_awaited = total_bytes < for_peers || oldest.end > for_backup;
            if is_awaited && total_bytes < room && oldest.age() < KEPT_IF_NEEDED_FOR {
                return false;
            }
            // If the log has filled only just now, the segments that must be spared have not been looked for.
            let total_bytes = if is_full { total_bytes } else { 0 };
            let (most_bytes, for_transfers) = (limit(oldest), self.log_bytes(false).max(MIN_TRANSFER_BYTES));
            match oldest.end > needed_from || oldest.age().as_secs() < least_age_s {
                true => total_bytes > most_bytes + for_transfers.min(room),
                false => {
                    total_bytes > most_bytes
                        || (oldest.end <= for_reads && oldest.age() > most_age && may_expire())
                }
            }
        }))
    }

    /// Adds a segment if the log will soon need one: the oldest, if that is due to go, and otherwise a new one.
    pub(super) fn prepare_segment(&mut self) -> Result<Rest> {
        let parts = self.parts.clone();
        let log = &parts.log;
        if !log.is_short_of_room() || parts.engine.folder.is_nowhere() {
            return Ok(Rest::until_woken(Duration::ZERO));
        }
        // Segments grow with what has been written, so that a store which is little used stays small.
        let least = parts.limits.min_segment_bytes;
        let most = (self.log_bytes(false).max(log.segments.bytes()) / 8).clamp(least, MAX_SEGMENT_BYTES);
        log.set_segment_bytes(((log.synced() - self.first_position) / 2).clamp(least, most));
        let size = log.segment_bytes();

        while let Some(path) = self.take_oldest(-size.cast_signed(), self.kept_for())? {
            // A file that has another name too may be part of a backup.
            let length = fs::metadata(&path).ok().filter(|it| it.nlink() == 1).map_or(0, |it| it.len());
            if length >= size / 2 {
                parts.engine.write(|| Ok(log.segments.extend_with(&path, length - length % BLOCK)?))?;
                return Ok(Rest::exactly(Duration::ZERO));
            }
            self.deleter.lock().delete(path)?;
        }
        if log.usual_frame_bytes() > LARGE_FRAME_BYTES {
            return Ok(Rest::until_woken(Duration::ZERO));
        }
        let claim = parts.engine.claim(size);
        let spare = log.segments.fill_spare(size)?;
        drop(claim);
        parts.engine.write(|| Ok(log.segments.extend_with(&spare, size)?))?;
        Ok(Rest::exactly(Duration::ZERO))
    }

    /// Deletes the old segments that are not going to be recycled. Returns whether more may be left.
    pub(super) fn trim_log(&mut self) -> Result<bool> {
        let (slack, kept_for) = (self.parts.log.segment_bytes().cast_signed(), self.kept_for());
        let least_kept = self.parts.log.segments.bytes().saturating_sub(MAX_TRIMMED_BYTES);
        while let Some(path) = self.take_oldest(slack, kept_for + kept_for / RECYCLED_WITHIN_PART)? {
            self.deleter.lock().delete(path)?;
            if self.parts.log.segments.bytes() <= least_kept {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
