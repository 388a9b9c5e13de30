//! How much waits for the next checkpoint. This decides when one is due, and when applies must wait for it.
//!
//! A short entry can change a megabyte or take a second, so the size of the log bounds neither memory nor the time
//! that a restart takes. Bytes and work are therefore counted too.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::Result;
use crate::engine::Engine;
use crate::limits::Limits;
use crate::maintenance::Alarm;

/// While one checkpoint is being written, the changes for the next may grow to this percentage of their limit.
const OVERDRAFT_PERCENT: u64 = 150;
/// Changes have settled when one part in so many of their limit is left.
const SETTLED_PART: u64 = 4;
const SETTLING_STEP: Duration = Duration::from_millis(10);

/// Who makes a change. The two are counted apart, so that heavy work alone never makes ordinary writes wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Promises, and quick applies in groups that are in use.
    Ordinary,
    /// Long applies, catch-up, installs and index builds.
    Heavy,
}

/// The size and the cost of the changes since the last cut, over all partitions.
pub struct Usage {
    limits: Limits,
    /// By [`Class`].
    bytes: [AtomicU64; 2],
    work_micros: [AtomicU64; 2],
    /// The size of the changes that a checkpoint is writing.
    frozen_bytes: AtomicU64,
    /// The size of the changed rows that only views keep alive.
    pinned_bytes: AtomicU64,
    is_due: AtomicBool,
    /// See [`Usage::let_settle`].
    is_settling: AtomicBool,
    /// Wakes the thread that takes checkpoints.
    pub alarm: Alarm,
    waiting: Mutex<()>,
    room_made: Condvar,
}

impl Usage {
    pub fn new(limits: Limits) -> Usage {
        Usage {
            limits,
            bytes: Default::default(),
            work_micros: Default::default(),
            frozen_bytes: AtomicU64::default(),
            pinned_bytes: AtomicU64::default(),
            is_due: AtomicBool::default(),
            is_settling: AtomicBool::default(),
            alarm: Alarm::default(),
            waiting: Mutex::default(),
            room_made: Condvar::new(),
        }
    }

    /// Counts a change. The caller holds its partition's lock, so the change and its count fall on one side of a cut.
    pub fn add(&self, class: Class, bytes: i64, work: Duration) {
        // What a change frees may have been counted for the other class.
        let add = |sum: u64| Some(sum.saturating_add_signed(bytes));
        _ = self.bytes[class as usize].fetch_update(SeqCst, SeqCst, add);
        self.work_micros[class as usize].fetch_add(work.as_micros() as u64, SeqCst);
        if self.has_reached(100, &[Class::Ordinary, Class::Heavy]) {
            self.request_checkpoint();
        }
    }

    fn has_reached(&self, percent: u64, classes: &[Class]) -> bool {
        self.fullness(classes) >= percent as f64 / 100.0
    }

    /// How far the checkpoint that is under way is from being late, which it is when the next has gathered two thirds of its changes.
    pub fn slack(&self) -> f64 {
        if self.is_due() { 0.0 } else { 2.0 - 3.0 * self.fullness(&[Class::Ordinary, Class::Heavy]) }
    }

    /// The share that these changes have reached of the nearer of their two limits.
    fn fullness(&self, classes: &[Class]) -> f64 {
        let sum =
            |of: &[AtomicU64; 2]| classes.iter().map(|&class| of[class as usize].load(SeqCst)).sum::<u64>();
        let of_bytes = sum(&self.bytes) as f64 / self.limits.changed_bytes as f64;
        of_bytes.max(sum(&self.work_micros) as f64 / (self.limits.work.as_micros() as u64) as f64)
    }

    /// Has a checkpoint taken soon. It never blocks.
    pub fn request_checkpoint(&self) {
        if !self.is_due() && !self.is_due.swap(true, SeqCst) {
            self.alarm.ring();
        }
    }

    /// Whether a checkpoint has been requested since the last cut.
    pub fn is_due(&self) -> bool {
        self.is_due.load(SeqCst)
    }

    /// Whether changes wait for [`Usage::let_settle`].
    pub fn is_settling(&self) -> bool {
        self.is_settling.load(SeqCst)
    }

    /// If the changes have reached their limit, keeps further ones back until most of them have gone, or for `patience`.
    ///
    /// Bug 5880. A delete keeps the [earlier values](crate::group::undo) until its slot is confirmed. A checkpoint that came before
    /// that would write them all again, so deleting would fill the disk.
    pub fn let_settle(&self, patience: Duration) {
        let (began, bytes) = (Instant::now(), || self.bytes.iter().map(|it| it.load(SeqCst)).sum::<u64>());
        if bytes() >= self.limits.changed_bytes {
            self.is_settling.store(true, SeqCst);
            while bytes() > self.limits.changed_bytes / SETTLED_PART && began.elapsed() < patience {
                std::thread::sleep(SETTLING_STEP);
            }
        }
    }

    /// Whether one more change may be made.
    pub fn has_room(&self, class: Class) -> bool {
        let counted = &[Class::Ordinary, Class::Heavy][..=class as usize];
        !self.is_settling()
            && !self.has_reached(OVERDRAFT_PERCENT, counted)
            && self.pinned_bytes.load(SeqCst) < 2 * self.limits.pinned_bytes
    }

    /// Waits until one more change may be made, or the store has failed.
    pub fn wait_for_room(&self, class: Class, engine: &Engine) -> Result<()> {
        while engine.check_writable().map(|()| !self.has_room(class))? {
            let mut waiting = self.waiting.lock();
            if !self.has_room(class) {
                self.room_made.wait_for(&mut waiting, Duration::from_millis(100));
            }
        }
        Ok(())
    }

    /// Starts counting anew, and returns the size of the changes so far. The caller holds every partition's lock.
    pub fn note_cut(&self) -> u64 {
        let bytes = self.bytes.iter().map(|bytes| bytes.swap(0, SeqCst)).sum();
        self.frozen_bytes.store(bytes, SeqCst);
        self.work_micros.iter().for_each(|work| work.store(0, SeqCst));
        self.is_due.store(false, SeqCst);
        self.is_settling.store(false, SeqCst);
        self.wake_waiting();
        bytes
    }

    /// Notes that the changes before the last cut have left memory.
    pub fn note_written(&self) {
        self.frozen_bytes.store(0, SeqCst);
    }

    /// Notes how many bytes of changed rows only views keep alive.
    pub fn note_pinned(&self, bytes: u64) {
        self.pinned_bytes.store(bytes, SeqCst);
        self.wake_waiting();
    }

    fn wake_waiting(&self) {
        let _waiting = self.waiting.lock();
        self.room_made.notify_all();
    }

    /// About how much memory all changes take.
    pub fn bytes(&self) -> u64 {
        self.bytes
            .iter()
            .chain([&self.frozen_bytes, &self.pinned_bytes])
            .map(|bytes| bytes.load(SeqCst))
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    /// Bug 5880.
    #[test]
    fn changes_wait_from_when_a_burst_begins_to_settle_until_the_cut() {
        let limits = Limits::new(&Options { shards: 1, partitions: 1, cache_bytes: 64 << 20 });
        let (usage, burst) = (Usage::new(limits), limits.changed_bytes as i64);
        usage.add(Class::Ordinary, burst - 1, Duration::ZERO);
        usage.let_settle(Duration::MAX);
        assert!(usage.has_room(Class::Ordinary));

        usage.add(Class::Ordinary, 1, Duration::ZERO);
        std::thread::scope(|scope| {
            scope.spawn(|| usage.let_settle(Duration::MAX));
            while !usage.is_settling() {
                std::thread::yield_now();
            }
            usage.add(Class::Ordinary, 100 - burst, Duration::ZERO);
        });
        assert!(!usage.has_room(Class::Ordinary));
        assert_eq!(usage.note_cut(), 100);
        assert!(usage.has_room(Class::Ordinary));
    }
}
