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
use quorate_protocol::{GroupId, RoomForCopies};
use quorate_turn::chores;

use crate::maintenance::LEAST_LOG_BYTES;
use crate::parts::Parts;
use crate::{Result, Store};

/// Whatever it has been told, a store keeps this much in reserve, or one in so many parts of a small disk.
const LEAST_RESERVE_BYTES: u64 = 128 << 20;
const LEAST_RESERVE_PART: u64 = 8;
/// No entry replaces more than this, by the limits on what its transactions may read.
const MAX_UNDO_BYTES: u64 = 1 << 30;
/// An entry that has waited this long for its confirmation may use the reserve.
const UNDO_WAITS_FOR: Duration = Duration::from_secs(10);
/// One that waits is offered more often than this.
const OFFERED_WITHIN: Duration = Duration::from_secs(20);
/// A copy that waits says so more often than this.
const COPIES_ASK_WITHIN: Duration = Duration::from_secs(5);
/// In this time a store that is short of room takes a checkpoint, and lets its snapshots go.
const DELETING_TURN: Duration = Duration::from_secs(20);
/// Copies wait no longer than this for the sweep, which clients may keep busy. A peer keeps a transfer for two minutes.
const LONGEST_PAUSE: Duration = Duration::from_secs(90);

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
    /// The replica falls behind without it, so it may use half of the reserve.
    KeepingUp,
    /// Something that frees room depends on it, so it may use most of the reserve.
    Freeing,
}

#[derive(Default)]
pub struct Account {
    /// As in [`Store::set_reserve`](crate::Store::set_reserve).
    reserve: AtomicU64,
    /// The sum of all [`Reservation`]s.
    reserved: Mutex<u64>,
    /// The groups whose next entries have found no room for their undo rows, with the first and the last time.
    waiting: Mutex<HashMap<GroupId, [Instant; 2]>>,
    /// When the present turn of [`may_delete_rows`] began, and what was free then.
    deleting: Mutex<Option<(Instant, u64)>>,
    /// What states have lately taken beside the ones that they replace, and when that last grew.
    second_copies: Mutex<Option<(u64, Instant)>>,
    /// As last measured, and when a copy has last waited for more.
    copies: Mutex<(RoomForCopies, Option<Instant>)>,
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
        Purpose::Freeing => free.saturating_sub(reserve / 8),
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

/// Whether the disk is short of room, or is about to be.
pub fn is_tight(parts: &Parts) -> bool {
    parts.is_short_of_room.load(SeqCst) || !has_room(parts, Purpose::Growing)
}

/// Whether more of an index's rows may be deleted now, or written for expiry. A deletion takes room until compaction has brought it to its row. So on a full
/// disk they come in turns, each of which uses up at most a quarter of what is left. The next begins once the sweep has dropped them.
pub fn may_delete_rows(parts: &Parts) -> bool {
    let Ok(disk) = DiskSpace::of(&parts.engine.folder.state()) else { return true };
    let (free, mut turn) = (disk.free.saturating_sub(parts.usage.bytes()), parts.room.deleting.lock());
    let is_swept = !parts.sweep.is_late.load(SeqCst);
    turn.take_if(|(began, before)| (is_swept && began.elapsed() > DELETING_TURN) || free > *before);
    let (_, before) = *turn.get_or_insert((Instant::now(), free));
    free >= before - before / 4
}

/// Reserves room for work that is of no use unless all of it is done.
pub fn reserve(parts: &Parts, purpose: Purpose, bytes: u64) -> Option<Reservation<'_>> {
    let (available, mut reserved) = (available(parts, purpose), parts.room.reserved.lock());
    (reserved.saturating_add(bytes) <= available).then(|| {
        *reserved += bytes;
        Reservation { account: &parts.room, bytes }
    })
}

/// Whether the disk has room for the undo rows of any entry, however much that replaces.
pub fn has_room_for_any_undo(parts: &Parts) -> bool {
    reserve(parts, Purpose::Growing, MAX_UNDO_BYTES).is_some()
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

/// Notes that a page has taken so much beside a group's present state.
pub fn note_second_copy(parts: &Parts, bytes: u64) {
    let mut second = parts.room.second_copies.lock();
    *second = Some((second.map_or(0, |(before, _)| before) + bytes, Instant::now()));
}

/// Measures the room for peers' states. A shard that the node is to take over can wait, but its own must keep up.
///
/// Compaction needs room to drop the states that have been replaced. So copies also pause whenever they have used up a quarter of theirs.
pub fn measure_for_copies(parts: &Parts) -> RoomForCopies {
    let (is_swept, mut second) = (!parts.sweep.is_late.load(SeqCst), parts.room.second_copies.lock());
    second.take_if(|(_, at)| at.elapsed() > if is_swept { DELETING_TURN } else { LONGEST_PAUSE });
    let garbage = second.map_or(0, |(bytes, _)| bytes);
    drop(second);
    let room = match () {
        _ if available(parts, Purpose::KeepingUp) / 3 < garbage => RoomForCopies::None,
        _ if has_room(parts, Purpose::Growing) => RoomForCopies::Any,
        _ if has_room(parts, Purpose::KeepingUp) => RoomForCopies::Own,
        _ => RoomForCopies::None,
    };
    parts.room.copies.lock().0 = room;
    room
}

impl Store {
    /// For which copies of peers' states the disk has room. It never waits for the disk.
    pub fn room_for_copies(&self) -> RoomForCopies {
        self.parts.room.copies.lock().0
    }

    /// Says that a copy waits for more than that. It never waits for the disk.
    pub fn note_waiting_copy(&self) {
        self.parts.room.copies.lock().1 = Some(Instant::now());
    }
}

/// Has `quorate status` say what waits for room.
pub fn report_waits(parts: &Parts) {
    let is_copy_waiting = parts.room.copies.lock().1.is_some_and(|at| at.elapsed() < COPIES_ASK_WITHIN);
    let why = "the disk has no room for them, so they wait. Delete data, grow the disk, or add nodes";
    chores::note("copying groups from other regions", if is_copy_waiting { Err(why) } else { Ok(()) });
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
    fn copies_pause_once_the_states_that_they_replace_take_a_quarter_of_their_room() {
        let (_dir, parts) = &crate::open::for_test(1);
        note_second_copy(parts, 1000);
        assert_eq!(measure_for_copies(parts), RoomForCopies::Any);
        note_second_copy(parts, 1 << 60);
        assert_eq!(measure_for_copies(parts), RoomForCopies::None);
    }

    #[test]
    #[should_panic(expected = "known issue 11002:")]
    fn known_issue_11002_a_full_disk_takes_a_small_state_that_would_free_it() {
        let (dir, parts) = &crate::open::for_test(1);
        // Others may use the same disk, so this is well between the limits for keeping up and for freeing.
        parts.room.set_reserve(DiskSpace::of(dir.path()).unwrap().free * 4);
        assert_ne!(measure_for_copies(parts), RoomForCopies::None, "known issue 11002: it asks for no state");
    }

    #[test]
    fn growing_stops_before_clients_are_refused_and_keeping_up_before_the_disk_is_full() {
        let both = |free, log| [Purpose::Growing, Purpose::KeepingUp].map(|it| allowance(it, free, log, 100));
        assert_eq!([both(300, 0), both(120, 0), both(50, 0)], [[180, 250], [0, 70], [0, 0]]);
        assert_eq!([both(100, 30), both(100, 500)], [[10, 50], [40, 50]]);
    }
}
