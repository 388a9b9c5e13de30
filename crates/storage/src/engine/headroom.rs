//! Keeps the last of the disk for the writes that must not fail, which are those of the log and of the checkpoints.
//!
//! Much of a nearly full disk is only lent. A compaction's new tables lie beside the old ones until it ends, and deleted files are
//! [freed gently](crate::maintenance::deleter). So a write that must not fail first makes a [`Claim`], and waits until what is lent
//! has made room for it. A compaction looks at the disk before each of its own writes, and gives up rather than touch what is claimed.
//! Neither side relies on an earlier measurement, or on how fast the other is. `journal/storage/claims-on-the-last-room.md` has the reasons.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Engine;
use crate::DiskSpace;
use crate::maintenance::deleter::PacedDeleter;

/// This much stays free beside all claims. It is for RocksDB's manifest, and for the writes that compactions have been allowed already.
const UNCLAIMED_BYTES: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A compaction gives its room back within seconds, even on starved cores. What is still lent after this long is held by a reader.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What one store's compactions must leave of its disk.
#[derive(Default)]
pub struct Headroom {
    /// Says what is free on that disk. Until there is one, nothing gives up and nothing waits.
    gauge: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    /// The sum of all [`Claim`]s.
    claimed: AtomicU64,
    /// What compactions leave in any case, so that a claim seldom has to wait. If it is `None`, they never give up.
    left: Mutex<Option<u64>>,
    deleter: OnceLock<Weak<Mutex<PacedDeleter>>>,
}

/// Room that no compaction takes while this is held.
#[must_use]
pub struct Claim {
    headroom: Arc<Headroom>,
    bytes: u64,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.headroom.claimed.fetch_sub(self.bytes, SeqCst);
    }
}

impl Headroom {
    /// Has compactions leave so many bytes free on that folder's disk, and all that is claimed. With `None` they always go on.
    pub fn leave_free(&self, folder: PathBuf, bytes: Option<u64>) {
        self.gauge.get_or_init(|| Box::new(move || DiskSpace::of(&folder).map_or(u64::MAX, |it| it.free)));
        *self.left.lock() = bytes;
    }

    /// Names what holds the deleted files. They are freed at once for whoever lacks room.
    pub fn take_back_from(&self, deleter: &Arc<Mutex<PacedDeleter>>) {
        self.deleter.get_or_init(|| Arc::downgrade(deleter));
    }

    /// Whether a compaction must give up instead of making its next write.
    pub fn stops_compactions(&self) -> bool {
        let left = *self.left.lock();
        left.is_some_and(|left| !self.has_free(left.max(self.claimed.load(SeqCst) + 2 * UNCLAIMED_BYTES)))
    }

    fn has_free(&self, bytes: u64) -> bool {
        let is_free = || self.gauge.get().is_none_or(|free| free() >= bytes);
        is_free()
            || self.deleter.get().and_then(Weak::upgrade).is_some_and(|deleter| {
                deleter.lock().free_all();
                is_free()
            })
    }
}

impl Engine {
    /// Claims room for a write that must not fail, and waits until that is free. If nothing is lent that could come back, it
    /// returns all the same, and the write finds out whether the disk is really full.
    pub fn claim(&self, bytes: u64) -> Claim {
        let (headroom, began) = (&self.pacer.headroom, Instant::now());
        headroom.claimed.fetch_add(bytes, SeqCst);
        let claim = Claim { headroom: headroom.clone(), bytes };
        let is_met = || headroom.has_free(headroom.claimed.load(SeqCst) + UNCLAIMED_BYTES);
        while !is_met() && began.elapsed() < LONGEST_WAIT && self.check_writable().is_ok() {
            if self.unlisted_bytes() == 0 {
                // The last of them may have been deleted only just now.
                is_met();
                break;
            }
            self.delete_abandoned_tables();
            std::thread::sleep(LOOK_EVERY);
        }
        claim
    }

    /// RocksDB looks only once for the tables of a compaction that has given up, and leaves them for hours if an older job is still
    /// running then. This has it look again.
    pub fn delete_abandoned_tables(&self) {
        let _ = self.db.disable_file_deletions().and_then(|()| self.db.enable_file_deletions());
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::engine::Blobs;
    use crate::engine::layout::Family;
    use crate::parts::Parts;
    use crate::{Error, checkpoint};

    const MIB: u64 = 1 << 20;

    fn noise(bytes: u64) -> Vec<u8> {
        let mut noise = vec![0; bytes as usize];
        fastrand::Rng::with_seed(bytes).fill(&mut noise);
        noise
    }

    /// Pretends that the store has a disk of its own, on which so much is `free` now. Returns what tells whether the store has outgrown it.
    fn give_disk(parts: &Parts, free: u64) -> impl Fn() -> bool + use<> {
        let (folder, headroom) = (parts.engine.folder.clone(), &parts.engine.pacer.headroom);
        let deleter = Arc::new(Mutex::new(PacedDeleter::new(folder.state())));
        headroom.take_back_from(&deleter);
        // It holds the files that it has seen.
        assert_eq!(deleter.lock().held(), 0);
        let (measured, size) = (folder.clone(), folder.bytes() + free);
        let used = Arc::new(move || deleter.lock().held() + measured.bytes());
        let gauged = used.clone();
        assert!(headroom.gauge.set(Box::new(move || size.saturating_sub(gauged()))).is_ok());
        headroom.leave_free(folder.state(), Some(0));
        move || used() > size
    }

    /// The room may be taken by the table of a compaction that has given up, or by one that a compaction has replaced.
    #[test]
    fn the_log_and_a_checkpoint_take_back_the_room_that_is_lent() {
        for (is_deleted, is_logged) in [(false, false), (false, true), (true, false), (true, true)] {
            let (_dir, parts) = crate::open::for_test(1);
            let (state, write) = (parts.engine.folder.state(), || {
                parts.set_node_values([(b"large".to_vec(), noise(8 * MIB))]).unwrap();
            });
            if !is_logged {
                write();
                parts.sync().unwrap();
            }
            fs::write(state.join("000002.sst"), noise(40 * MIB)).unwrap();
            let has_outgrown = give_disk(&parts, 6 * MIB);
            if is_deleted {
                fs::remove_file(state.join("000002.sst")).unwrap();
            }
            if is_logged {
                write();
                parts.sync().unwrap();
            } else {
                checkpoint::take(&parts).unwrap();
            }
            assert!(!has_outgrown(), "deleted: {is_deleted}, logged: {is_logged}");
        }
    }

    /// What compactions leave in any case was measured earlier, and may be next to nothing.
    #[test]
    fn a_compaction_gives_up_rather_than_touch_what_is_claimed() {
        let (_dir, parts) = crate::open::for_test(1);
        let engine = &parts.engine;
        engine.db.put_cf(engine.family(Family::Rows), [1; 20], noise(MIB)).unwrap();
        checkpoint::take(&parts).unwrap();
        let (_, claim) = (give_disk(&parts, 50 * MIB), engine.claim(44 * MIB));
        let failure = engine.compact(Family::Rows, &[0], &[2], Blobs::AsUsual).unwrap_err();
        assert!(
            matches!(&failure, Error::Io(why) if why.starts_with(quorate_bad_blocks::GAVE_UP)),
            "{failure}"
        );
        drop(claim);
        engine.compact(Family::Rows, &[0], &[2], Blobs::AsUsual).unwrap();
    }
}
