//! The one account of the disk's room.
//!
//! Clients are refused once the disk's **reserve** is all that is left. But a store also grows by its own work, such as building an
//! index, or copying what a commit deletes. Such work asks here first, and waits if there is no room for its [`Purpose`]. Work that
//! frees room never asks. `journal/storage/one-account-of-room.md` has the reasons.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::GroupId;
use quorate_turn::chores;

use crate::Result;
use crate::maintenance::LEAST_LOG_BYTES;
use crate::parts::Parts;

/// Whatever it has been told, a store keeps this much in reserve, or one in so many parts of a small disk.
const LEAST_RESERVE_BYTES: u64 = 128 << 20;
const LEAST_RESERVE_PART: u64 = 8;
/// No entry replaces more than this, by the limits on what its transactions may read.
const MAX_UNDO_BYTES: u64 = 1 << 30;
/// An entry that has waited this long for its confirmation may use the reserve.
const UNDO_WAITS_FOR: Duration = Duration::from_secs(10);
/// One that waits is offered more often than this.
const OFFERED_WITHIN: Duration = Duration::from_secs(20);

/// The bytes of a file system. One that does not say has a size of zero.
#[derive(Clone, Copy)]
pub struct DiskSpace {
    /// All of them.
    pub size: u64,
    /// Those that files take.
    pub used: u64,
    /// Those that a node may still use.
    pub free: u64,
}

impl DiskSpace {
    /// Those of the file system that has this folder.
    pub fn of(folder: &Path) -> io::Result<DiskSpace> {
        let found = rustix::fs::statvfs(folder)?;
        let blocks = [found.f_blocks, found.f_blocks.saturating_sub(found.f_bfree), found.f_bavail];
        let [size, used, free] = blocks.map(|blocks| blocks.saturating_mul(found.f_frsize));
        Ok(DiskSpace { size, used, free })
    }
}

/// What some work needs room for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It can wait, so it stops before it would have any client refused.
    Growing,
    /// Something that frees room depends on it, so it may use half of the reserve.
    KeepingUp,
}

#[derive(Default)]
pub struct Account {
    /// As in [`Store::set_reserve`](crate::Store::set_reserve).
    reserve: AtomicU64,
    /// The sum of all [`Reservation`]s.
    reserved: Mutex<u64>,
    /// The groups whose next entries have found no room for their undo rows, with the first and the last time.
    waiting: Mutex<HashMap<GroupId, [Instant; 2]>>,
}

/// Room that no other work is given while this is held.
pub struct Reservation<'a> {
    account: &'a Account,
    bytes: u64,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        *self.account.reserved.lock() -= self.bytes;
    }
}

impl Account {
    pub fn reserve(&self) -> u64 {
        self.reserve.load(SeqCst)
    }

    pub fn set_reserve(&self, bytes: u64) {
        self.reserve.store(bytes, SeqCst);
    }
}

/// The part of the log that gives way as the data grows.
pub fn spare_log_bytes(parts: &Parts) -> u64 {
    parts.log.segments.bytes().saturating_sub(LEAST_LOG_BYTES + parts.replayed_bytes.load(SeqCst))
}

/// What a purpose may take of the `free` bytes, beside a `log` that would give way. The limits are those at which a node says that its
/// disk is no longer short of room, and that it is full.
fn allowance(purpose: Purpose, free: u64, log: u64, reserve: u64) -> u64 {
    match purpose {
        Purpose::Growing => {
            (free + log).saturating_sub(reserve + reserve / 5).min(free.saturating_sub(reserve / 5 * 3))
        }
        Purpose::KeepingUp => free.saturating_sub(reserve / 2),
    }
}

/// What a purpose may take, if nothing is reserved. The changes in memory count as written.
fn available(parts: &Parts, purpose: Purpose) -> u64 {
    let folder = &parts.engine.folder;
    let disk = DiskSpace::of(&folder.state()).ok().filter(|disk| disk.size > 0 && !folder.is_nowhere());
    let Some(DiskSpace { size, free, .. }) = disk else { return u64::MAX };
    let reserve = parts.room.reserve().max(LEAST_RESERVE_BYTES.min(size / LEAST_RESERVE_PART));
    allowance(purpose, free.saturating_sub(parts.usage.bytes()), spare_log_bytes(parts), reserve)
}

/// Whether work that goes in small steps may take the next.
pub fn has_room(parts: &Parts, purpose: Purpose) -> bool {
    available(parts, purpose) > *parts.room.reserved.lock()
}

/// Reserves room for work that is of no use unless all of it is done.
pub fn reserve(parts: &Parts, purpose: Purpose, bytes: u64) -> Option<Reservation<'_>> {
    let (available, mut reserved) = (available(parts, purpose), parts.room.reserved.lock());
    (reserved.saturating_add(bytes) <= available).then(|| {
        *reserved += bytes;
        Reservation { account: &parts.room, bytes }
    })
}

/// Reserves room for the [undo rows](crate::group::undo) of a group's next entry. To `count` their bytes takes long, and is
/// left out on a disk that has room for any entry's.
pub fn reserve_for_undo(
    parts: &Parts,
    group: GroupId,
    count: impl FnOnce() -> Result<u64>,
) -> Result<Option<Reservation<'_>>> {
    if let Some(reservation) = reserve(parts, Purpose::Growing, MAX_UNDO_BYTES) {
        return Ok(Some(reservation));
    }
    let bytes = count()?;
    let (waiting, now) = (&parts.room.waiting, Instant::now());
    let since = waiting.lock().remove(&group).map_or(now, |[first, _]| first);
    let purpose = if now - since < UNDO_WAITS_FOR { Purpose::Growing } else { Purpose::KeepingUp };
    let reservation = reserve(parts, purpose, bytes);
    waiting.lock().extend(reservation.is_none().then_some((group, [since, now])));
    Ok(reservation)
}

/// Notes that a group's entry has been applied, and so waits no longer.
pub fn note_applied(parts: &Parts, group: GroupId) {
    parts.room.waiting.lock().remove(&group);
}

/// Has `quorate status` name a group whose entry has waited for long.
pub fn report_waits(parts: &Parts) {
    let mut waiting = parts.room.waiting.lock();
    waiting.retain(|_, [_, last]| last.elapsed() < OFFERED_WITHIN);
    let stuck = waiting.iter().find(|(_, [first, last])| *last - *first >= UNDO_WAITS_FOR);
    let why = stuck.map(|(group, _)| {
        format!("a commit of group {group} waits for other regions to confirm it, or for more free space")
    });
    chores::note("applying a large delete", why.map_or(Ok(()), Err));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_stops_before_clients_are_refused_and_keeping_up_before_the_disk_is_full() {
        let both = |free, log| [Purpose::Growing, Purpose::KeepingUp].map(|it| allowance(it, free, log, 100));
        assert_eq!([both(300, 0), both(120, 0), both(50, 0)], [[180, 250], [0, 70], [0, 0]]);
        assert_eq!([both(100, 30), both(100, 500)], [[10, 50], [40, 50]]);
    }
}
