//! The second look at a group: what the files have of it, and writing anew what only a cache still has.
//!
//! A group with a bad block may go on being served from RocksDB's cache or the kernel's. That copy has passed its
//! checksums, and it may be the last one in any region. So it is given to the next checkpoint, which leaves the bad
//! block as garbage. The rows keep their values, and so nothing of this is logged.

use std::ops::ControlFlow;
use std::time::Duration;

use quorate_bad_blocks::DiskCheck;
use quorate_protocol::{GroupId, Slot};

use crate::engine::layout::Family;
use crate::group::lock::GroupLock;
use crate::group::record::ALL_KEYS;
use crate::group::seal;
use crate::group::write::GroupWrite;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::{Error, Reach, Result, View};

/// A failed scan does not name its row, so about this much of what follows the last good row is written anew.
const BYTES_PER_STEP: usize = 256 << 10;

/// Calls `read`, whose views must have the reach [`Reach::Sweep`], and gives it nothing from any cache. Changes that no
/// checkpoint has taken yet still come from memory, because the tables never had them.
pub fn check_disk<T>(check: &DiskCheck, read: impl FnOnce() -> T) -> T {
    check.run(Family::Rows as u32, read)
}

/// Sees to it that no part of a group is only in a cache. Of a marked group, this concerns what is beneath the mark.
/// It fails with [`Error::GroupDamaged`] if neither the files nor a cache have some part.
pub(super) fn secure(parts: &Parts, group: GroupId) -> Result<()> {
    let (mut from, mut is_rescued) = (Some(ALL_KEYS.start.to_vec()), false);
    while let Some(start) = from {
        let Some(unread) = check_disk(&DiskCheck::default(), || first_unread(parts, group, start))? else {
            break;
        };
        if !parts.usage.has_room(Class::Heavy) {
            return Err(Error::GroupDamaged("only a cache has it, and memory has no room for it".into()));
        }
        from = write_anew(parts, group, Some(&unread))?;
        is_rescued = true;
        parts.usage.request_checkpoint();
    }
    if is_rescued {
        tracing::warn!(%group, "a group has a bad block, and has been written anew from a cache");
    }
    Ok(())
}

/// Reads a group's record, and its other rows from `start` on. If that fails, it returns where the unread rows begin.
fn first_unread(parts: &Parts, group: GroupId, start: Vec<u8>) -> Result<Option<Vec<u8>>> {
    let (captured, mut unread) = (parts.memory_of(group).capture_beneath_mark(group), start.clone());
    let read = captured.into_view(Reach::Sweep).and_then(|view| {
        view.check_record()?;
        view.scan_overflow(&start[..]..ALL_KEYS.end, false, &mut |key, _| {
            unread = [key, &[0]].concat();
            ControlFlow::Continue(())
        })
    });
    match read {
        Err(Error::GroupDamaged(_)) => Ok(Some(unread)),
        read => read.map(|()| None),
    }
}

/// Has the next checkpoint write a group's record anew, and some of its other rows if there is a `start`. They may come from
/// memory, a cache or a newer table. Returns where the rest of the rows begins, if there is a rest.
pub(super) fn write_anew(parts: &Parts, group: GroupId, start: Option<&[u8]>) -> Result<Option<Vec<u8>>> {
    let (lock, view, beneath) = GroupLock::acquire(parts, group, Reach::Sweep, true, |memory| {
        Ok(memory.metadata.damaged.contains_key(&group).then(|| memory.capture_beneath_mark(group)))
    })?;
    let is_beneath_mark = beneath.is_some();
    let view = beneath.map_or(Ok(view), |beneath| beneath.into_view(Reach::Sweep))?;
    // A lookup can fail on a block that lacks the group, and a group that has applied nothing needs no record.
    if start.is_some() && view.head().applied == Slot(0) {
        return Ok(None);
    }
    let (write, rest) = seal::twice(|| {
        let mut write = GroupWrite { is_beneath_mark, ..GroupWrite::unchanged(view.record()) };
        let rest = start.map(|start| copy_rows(&view, start, &mut write)).transpose()?;
        Ok((write, rest.flatten()))
    })?;
    match lock.commit(write, (Class::Ordinary, Duration::ZERO), false, |_, _| {}) {
        // The group's shard has been forgotten.
        Err(Error::Refused(_)) => Ok(None),
        committed => committed.map(|()| rest),
    }
}

fn copy_rows(view: &View, start: &[u8], write: &mut GroupWrite) -> Result<Option<Vec<u8>>> {
    let (edits, mut bytes, mut rest) = (&mut write.rows[view.record().state.generation.index()], 0, None);
    view.check_record()?;
    view.scan_overflow(start..ALL_KEYS.end, false, &mut |key, value| {
        edits.extend(&[(key, Some(value))]);
        bytes += key.len() + value.len();
        rest = (bytes >= BYTES_PER_STEP).then(|| [key, &[0]].concat());
        if rest.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(rest)
}
