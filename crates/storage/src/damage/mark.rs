//! Marking groups as damaged.
//!
//! The mark is a flag in the group's record. Setting it writes a new record, which hides the old one even if that
//! is what cannot be read. The rows stay where they are until a peer's state has arrived.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use quorate_protocol::GroupId;

use super::MAX_DAMAGED_GROUPS;
use crate::group::lock::{GroupLock, GroupWrite};
use crate::group::record::{ALL_KEYS, GroupRecord};
use crate::group::scan;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::Logged;
use crate::{Error, Reach, Result, View};

/// When a group is marked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum During {
    /// The store is open. The mark is logged, so that a restart does not execute the entries that follow it.
    Service,
    /// The log is being replayed, and takes no records. The checkpoint that ends the replay saves the mark.
    Replay,
}

/// Marks a group as damaged, and spoils whatever has been staged for it, which may have been in the same block.
pub fn mark(parts: &Parts, group: GroupId, during: During) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    commit(parts, lock, record, during)
}

/// [`mark`], unless this node has nothing of the group. A read can fail for a group that does not exist, and a
/// shard can be forgotten while its damage is being looked into. A mark would then stay for ever.
pub fn mark_if_present(parts: &Parts, group: GroupId) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    let is_staged = parts.memory_of(group).metadata.staged.contains_key(&group);
    let is_present = is_staged || first_within(parts, &(group..=group))?.is_some();
    if is_present { commit(parts, lock, record, During::Service) } else { Ok(()) }
}

fn commit(parts: &Parts, lock: GroupLock, mut record: GroupRecord, during: During) -> Result<()> {
    let group = lock.group;
    if count(parts) >= MAX_DAMAGED_GROUPS {
        return Err(too_many(parts));
    }
    if !std::mem::replace(&mut record.state.is_damaged, true) {
        tracing::warn!(%group, "this node's copy of a group is damaged, and will be replaced with a peer's");
    }
    let (partition, write) = (lock.partition, GroupWrite { record: Some(record), ..GroupWrite::default() });
    let committed = lock.commit(write, (Class::Ordinary, Duration::ZERO), false, |memory, _| {
        if during == During::Service {
            parts.log.append(partition, &mut [Logged::Damaged(group)], |_, _| {});
        }
        memory.metadata.staged.entry(group).and_modify(|staging| staging.is_spoiled = true);
        memory.windows.forget(|hot| *hot == group);
        memory.cache.remove(&group);
    });
    parts.exports.withdraw(group);
    match committed {
        // The group's shard has been forgotten, and the damage with it.
        Err(Error::Refused(_)) => Ok(()),
        committed => committed,
    }
}

/// Makes an `attempt` to change a group. If two in a row find the group damaged, it marks the group and makes a
/// third, which then reads none of its rows.
pub fn surviving<T>(
    parts: &Parts,
    group: GroupId,
    during: During,
    attempt: impl Fn() -> Result<T>,
) -> Result<T> {
    for _ in 0..2 {
        match attempt() {
            Err(Error::GroupDamaged(_)) => {}
            result => return result,
        }
    }
    mark(parts, group, during).and_then(|()| attempt())
}

/// Reads all of a group, and marks it if that fails.
pub(super) fn mark_if_unreadable(parts: &Parts, group: GroupId) -> Result<()> {
    if parts.memory_of(group).metadata.damaged.contains(&group) {
        return Ok(());
    }
    let read = View::new(parts, group, Reach::Sweep)
        .and_then(|view| view.scan_overflow(ALL_KEYS, false, &mut |_, _| ControlFlow::Continue(())));
    match read {
        Err(Error::GroupDamaged(_)) => mark_if_present(parts, group),
        read => read,
    }
}

/// Marks every group in the range that may have a record or rows, whether or not it can be read now.
pub(super) fn mark_all(parts: &Parts, range: &RangeInclusive<GroupId>) -> Result<usize> {
    // A transfer may be about to give a group its first head, so the transfers must be looked at first.
    let mut groups = BTreeSet::new();
    for memory in parts.memories() {
        groups.extend(memory.metadata.staged.keys().filter(|group| range.contains(group)));
    }
    scan::scan(parts, *range.start(), *range.end(), &mut |group, _, _| {
        groups.insert(group);
        if groups.len() < MAX_DAMAGED_GROUPS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if groups.len() >= MAX_DAMAGED_GROUPS {
        return Err(too_many(parts));
    }
    groups.iter().try_for_each(|&group| mark_if_present(parts, group)).map(|()| groups.len())
}

/// The first group in the range that has an acceptor state or a head.
pub(super) fn first_within(parts: &Parts, range: &RangeInclusive<GroupId>) -> Result<Option<GroupId>> {
    let mut first = None;
    scan::scan(parts, *range.start(), *range.end(), &mut |group, _, _| {
        first = Some(group);
        ControlFlow::Break(())
    })?;
    Ok(first)
}

/// How many groups are marked.
pub fn count(parts: &Parts) -> usize {
    parts.memories().map(|memory| memory.metadata.damaged.len()).sum()
}

fn too_many(parts: &Parts) -> Error {
    parts
        .engine
        .failed(Error::Damaged(format!("bad blocks have damaged {MAX_DAMAGED_GROUPS} groups or more")))
}
