//! Marking groups as damaged.
//!
//! The mark is kept in the partition's metadata, and has a state that stands in for the group's record. The record
//! and the rows stay beneath it until a peer's state has arrived, so it can be [taken back](super::mend).

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use quorate_protocol::GroupId;

use super::{MAX_DAMAGED_GROUPS, rescue};
use crate::group::lock::GroupLock;
use crate::group::record::GroupRecord;
use crate::group::scan;
use crate::group::write::GroupWrite;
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
/// The mark is taken back if all of the group can be read again.
pub fn mark(parts: &Parts, group: GroupId, during: During) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    commit(parts, lock, record, during, false)
}

/// [`mark`], for a group whose rows may be wrong although they can be read. Only a peer's state ends this mark.
pub fn mark_for_good(parts: &Parts, group: GroupId, during: During) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    commit(parts, lock, record, during, true)
}

/// Makes a group's mark final, if it still has one.
pub(super) fn make_final(parts: &Parts, group: GroupId) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    if is_marked(parts, group) { commit(parts, lock, record, During::Service, true) } else { Ok(()) }
}

/// [`mark`] or [`mark_for_good`], unless this node has nothing of the group. A read can fail for a group that does not exist, and a
/// shard can be forgotten while its damage is being looked into. A mark would then stay for ever.
pub fn mark_if_present(parts: &Parts, group: GroupId, is_final: bool) -> Result<()> {
    let (lock, record) = GroupLock::acquire_record(parts, group)?;
    let is_staged = parts.memory_of(group).metadata.staged.contains_key(&group);
    let is_present = is_staged || first_within(parts, &(group..=group))?.is_some();
    if is_present { commit(parts, lock, record, During::Service, is_final) } else { Ok(()) }
}

fn commit(
    parts: &Parts,
    lock: GroupLock,
    mut record: GroupRecord,
    during: During,
    is_final: bool,
) -> Result<()> {
    let group = lock.group;
    if count(parts) >= MAX_DAMAGED_GROUPS {
        return Err(too_many(parts));
    }
    if !is_marked(parts, group) {
        tracing::warn!(%group, "this node's copy of a group is damaged, and will be replaced with a peer's");
        record.state.replaced = record.state.head.applied;
    }
    record.state.is_damaged = true;
    let (partition, write) = (lock.partition, GroupWrite { record: Some(record), ..GroupWrite::default() });
    let committed = lock.commit(write, (Class::Ordinary, Duration::ZERO), false, |memory, _| {
        if during == During::Service {
            parts.log.append(partition, &mut [Logged::Damaged(group, is_final)], |_, _| {});
        }
        memory.metadata.damaged.entry(group).or_default().is_final |= is_final;
        memory.metadata.staged.entry(group).and_modify(|staging| staging.is_spoiled = true);
        memory.windows.forget(|hot| *hot == group);
    });
    parts.exports.withdraw(group);
    parts.engine.findings.alarm.ring();
    match committed {
        // The group's shard has been forgotten, and the damage with it.
        Err(Error::Refused(_)) => Ok(()),
        committed => committed,
    }
}

/// Whether a group is marked.
pub fn is_marked(parts: &Parts, group: GroupId) -> bool {
    parts.memory_of(group).metadata.damaged.contains_key(&group)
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

/// Reads all of a group as a client would, and then from the disk itself. It marks the group if a part cannot be had.
pub(super) fn mark_if_unreadable(parts: &Parts, group: GroupId) -> Result<()> {
    if is_marked(parts, group) {
        return Ok(());
    }
    let read = View::new(parts, group, Reach::Sweep).and_then(|view| view.check_whole());
    match read.and_then(|()| rescue::secure(parts, group)) {
        Err(Error::GroupDamaged(_)) => mark_if_present(parts, group, false),
        read => read,
    }
}

/// The groups in the range that may have a record or rows, and that `is_wanted` selects.
pub(super) fn present_within(
    parts: &Parts,
    range: &RangeInclusive<GroupId>,
    is_wanted: impl Fn(GroupId) -> bool,
) -> Result<BTreeSet<GroupId>> {
    // A transfer may be about to give a group its first head, so the transfers must be looked at first.
    let mut groups = BTreeSet::new();
    for memory in parts.memories() {
        groups.extend(memory.metadata.staged.keys().filter(|group| range.contains(group)));
    }
    groups.retain(|&group| is_wanted(group));
    scan::scan(parts, *range.start(), *range.end(), &mut |group, _, _| {
        groups.extend(is_wanted(group).then_some(group));
        if groups.len() < MAX_DAMAGED_GROUPS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if groups.len() < MAX_DAMAGED_GROUPS { Ok(groups) } else { Err(too_many(parts)) }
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
