//! Reading what the protocol keeps about one group.

use std::sync::Arc;

use quorate_protocol::{AcceptorState, Digest, GroupId, Provenance, Slot, Stored};

use super::record::GroupRecord;
use crate::engine::layout::{self, Family, State};
use crate::engine::reader::{Reach, Tables};
use crate::memory::Memory;
use crate::parts::Parts;
use crate::{Error, Result};

/// The group as of one moment. Its head is taken from its record, which a read or an apply will need next.
pub fn load(parts: &Parts, group: GroupId, reach: Reach) -> Result<Stored> {
    let mut read: Option<(Arc<Tables>, AcceptorState, Option<GroupRecord>, State)> = None;
    loop {
        let mut memory = parts.memory_of(group);
        let mut acceptor_state = memory.acceptor_state(group);
        let mut state = memory.with_record(group, |record| record.state);
        // What was read is good until a checkpoint has replaced the tables. Memory has whatever changed meanwhile.
        if let Some((tables, old_acceptor, record, old_state)) =
            read.as_ref().filter(|it| Arc::ptr_eq(&it.0, &memory.tables))
        {
            (acceptor_state, state) = (acceptor_state.or(Some(*old_acceptor)), state.or(Some(*old_state)));
            if reach != Reach::Sweep {
                memory.offer(tables, group, record.as_ref(), acceptor_state);
            }
        }
        if let (Some(pledge), Some(State { head, digest, installed, is_damaged, .. })) =
            (acceptor_state, state)
        {
            let provenance = (!is_damaged).then_some(Provenance { digest, installed });
            let votes = memory.metadata.votes.get(&group).into_iter().flatten().map(|logged| &logged.vote);
            let votes = votes.filter(|vote| head.applied < vote.slot && vote.slot <= pledge.highest);
            return Ok(Stored { acceptor: pledge, head, votes: votes.cloned().collect(), provenance });
        }
        let tables = memory.tables.clone();
        drop(memory);
        let reader = tables.within(reach);
        // The record is the less likely to be cached, so a worker that must give up finds that out first.
        let record = state.is_none().then(|| reader.record_or_head(group)).transpose()?;
        let acceptor_state = acceptor_state.map_or_else(|| reader.acceptor_state(group), Ok)?;
        let state = state.or(record.as_ref().map(|record| record.state)).unwrap_or_default();
        // What stands in for an unreadable record must not be cached as if it were the group's own.
        let record = record.filter(|record| !record.state.is_damaged);
        read = Some((tables, acceptor_state, record, state));
    }
}

/// Reads those of the groups that are not in memory together, and caches them. Failures are left for later reads.
pub fn prefetch(parts: &Parts, groups: impl Iterator<Item = GroupId>, with_acceptor_states: bool) {
    prefetch_within(parts, groups, with_acceptor_states, Reach::Disk);
}

/// [`prefetch`], which returns the groups that it has had to read.
pub fn prefetch_within(
    parts: &Parts,
    groups: impl Iterator<Item = GroupId>,
    with_acceptor_states: bool,
    reach: Reach,
) -> Vec<GroupId> {
    let is_cold = |memory: &Memory, group| memory.with_record(group, |_| ()).is_none();
    let (mut cold, mut tables) = (Vec::new(), None);
    for group in groups {
        let memory = parts.memory_of(group);
        if is_cold(&memory, group) {
            tables.get_or_insert_with(|| memory.tables.clone());
            cold.push(group);
        }
    }
    let Some(tables) = tables.filter(|_| cold.len() > 1) else { return Vec::new() };
    let reader = tables.within(reach);
    let records = reader.get_many(Family::Records, &Vec::from_iter(cold.iter().map(|group| group.0)));
    let keys =
        Vec::from_iter(cold.iter().filter(|_| with_acceptor_states).map(|&it| layout::acceptor_key(it)));
    let mut states =
        if keys.is_empty() { Vec::new() } else { reader.get_many(Family::Groups, &keys) }.into_iter();
    for (&group, record) in cold.iter().zip(records) {
        let state = states.next().and_then(Result::ok);
        let state =
            state.and_then(|it| it.map_or(Ok(AcceptorState::default()), |it| postcard::from_bytes(&it)).ok());
        if let Ok(record) = record.and_then(|it| it.map_or(Ok(GroupRecord::default()), GroupRecord::decode)) {
            parts.memory_of(group).offer(&tables, group, Some(&record), state);
        }
    }
    cold
}

/// A group's state. What has to be read for it is not cached.
pub fn state(parts: &Parts, group: GroupId, reach: Reach) -> Result<State> {
    let memory = parts.memory_of(group);
    if let Some(state) = memory.with_record(group, |record| record.state) {
        return Ok(state);
    }
    let tables = memory.tables.clone();
    drop(memory);
    Ok(tables.within(reach).record_or_head(group)?.state)
}

/// The group's digest after a slot, unless that has not been applied or has been trimmed.
pub fn digest(parts: &Parts, group: GroupId, slot: Slot, reach: Reach) -> Result<Option<Digest>> {
    if let Some(cached) = parts.memory_of(group).cache.peek(&group) {
        let State { head, is_damaged, .. } = cached.record.state;
        let Some(back) = head.applied.0.checked_sub(slot.0).filter(|_| !is_damaged) else { return Ok(None) };
        if let Some(digest) = cached.digest_before(back as usize) {
            return Ok(Some(digest));
        }
    }
    let state = state(parts, group, reach)?;
    if reach == Reach::Memory && slot < state.head.applied {
        return Err(Error::WouldBlock);
    }
    Ok(parts.history(group, state).digests(slot).next())
}
