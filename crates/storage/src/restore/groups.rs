//! Merging what several stores of one node have of a shard's groups.
//!
//! The stores followed the same logs, so a group gets the highest of their heads and promises, the latest vote in
//! each later slot, and the newest rows that can be read. If those rows are behind the head, they go beneath a mark
//! of damage, and the store [brings them forward](crate::damage) once it is opened, if any log still had the entries.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::ControlFlow;
use std::time::Duration;

use quorate_protocol::{AcceptorState, Entry, GroupId, Head, Quorum, ReplicaRecord, Shard, Slot, Stop};
use xxhash_rust::xxh3::Xxh3Default;

use super::Restored;
use super::source::Source;
use crate::damage::owner;
use crate::engine::layout::{self, Family, State};
use crate::group::lock::GroupLock;
use crate::group::record::{ALL_KEYS, GroupRecord};
use crate::group::write::GroupWrite;
use crate::group::{apply, load, scan, seal};
use crate::memory::metadata::LoggedVote;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::{Logged, Position};
use crate::{Error, Reach, Result, View, checkpoint};

/// Rows are copied in pieces of about this size, since a group may not fit in memory.
const PIECE_BYTES: u64 = 1 << 20;
/// How much of a damaged group's log is copied, at most.
const MAX_ENTRY_BYTES: usize = 256 << 20;
/// How often a range of groups that cannot be listed is halved, in search of parts that can.
const MAX_HALVINGS: u32 = 10;

/// What one store lists of one group.
#[derive(Clone, Copy)]
struct Listed<'a> {
    source: &'a Source,
    /// `None` if it cannot be read.
    acceptor_state: Option<AcceptorState>,
    head: Head,
}

/// Copies a shard's groups into `output`. Returns whether no promise, vote or head can have been left out.
pub(super) fn merge_shard(
    sources: &[&Source],
    shard: Shard,
    replica: &ReplicaRecord,
    output: &Parts,
    restored: &mut Restored,
) -> Result<bool> {
    let (first, last) = shard.bounds(output.format.shards);
    let (mut groups, mut is_complete) = (BTreeMap::<GroupId, Vec<Listed>>::new(), true);
    for &source in sources {
        let mut listed = BTreeMap::new();
        if let Err(error) = list(source, first, last, &mut listed) {
            restored.losses.push(format!(
                "some groups of shard {} in {}: {}",
                shard.0,
                source.name,
                error.cause()
            ));
            is_complete = false;
        }
        // A gap in the log explains these, and has been counted.
        for (group, error) in source.failed.range(first..=last).filter(|_| source.gap.is_none()) {
            restored.losses.push(format!("the newest writes of group {group}: {}", error.cause()));
            is_complete = false;
        }
        listed.into_iter().for_each(|(group, copy)| groups.entry(group).or_default().push(copy));
    }
    // A start moves the log into the tables. So a gap loses only writes of the last run, which no store of another run has.
    let is_own_run = |other: &&Source| sources.iter().any(|own| own.is_in_order && own.run() == other.run());
    let has_gap = sources.iter().any(|it| it.is_in_order && it.gap.is_some());
    let has_all = is_complete && (!replica.has_lost_writes || has_gap && !sources.iter().all(is_own_run));
    for (group, copies) in groups {
        if replica.table.quorum() == Quorum::ONE && may_have_forked(group, &copies, has_all) {
            return Err(super::another_history());
        }
        match merge_rows(group, &copies, output)? {
            None => restored.groups += 1,
            Some(error) => restored.losses.push(format!("the rows of group {group}: {}", error.cause())),
        }
        merge_votes(group, &copies, output);
    }
    Ok(is_complete)
}

/// A lone node goes on from any copy of its folder, so a store from elsewhere may be of another history. It may be ahead
/// only if the node's own have lost writes, and its log shows that it went on from what they have left.
fn may_have_forked(group: GroupId, copies: &[Listed], has_all: bool) -> bool {
    let [own, other] = [true, false].map(|is_own| {
        copies.iter().filter(|it| it.source.is_in_order == is_own).max_by_key(|it| it.head.applied)
    });
    let [ours, theirs] = [own, other].map(|copy| copy.map_or(Slot(0), |it| it.head.applied));
    let digest = |copy: Option<&Listed>| {
        let parts = &copy.filter(|_| ours.min(theirs) > Slot(0))?.source.parts;
        parts.history(group, load::state(parts, group, Reach::Sweep).ok()?).log_digest(ours.min(theirs))
    };
    // After a crash, a store has its last write only as a vote.
    let reach = |it: &Listed| it.acceptor_state.unwrap_or_default().highest.max(it.head.applied);
    let has_more = other.map_or(Slot(0), reach) > own.map_or(Slot(0), reach);
    match (digest(own), digest(other)) {
        (Some(own), Some(other)) if own != other => true,
        (own, other) => (has_more && has_all) || (theirs > ours && own.is_some() && other.is_none()),
    }
}

/// Lists as many of the groups from `first` to `last` as can be read. It fails if that may not be all.
fn list<'a>(
    source: &'a Source,
    first: GroupId,
    last: GroupId,
    listed: &mut BTreeMap<GroupId, Listed<'a>>,
) -> Result<()> {
    let scanned = search(first, last, MAX_HALVINGS, &mut |first, last| {
        scan::scan(&source.parts, first, last, &mut |group, acceptor_state, head| {
            listed.insert(group, Listed { source, acceptor_state: Some(acceptor_state), head });
            ControlFlow::Continue(())
        })
    });
    let memory = source.parts.memory_of(first);
    // The record of a group's promise may have been in a gap of the log, and its votes not.
    let mut others = BTreeSet::from_iter(memory.metadata.votes.keys().copied());
    let tables = memory.tables.clone();
    if scanned.is_err() {
        // One bad block among the heads can span all groups, and each of them has its head in its record too.
        others.extend(memory.metadata.damaged.keys());
        others
            .extend(memory.change_sets().flat_map(|set| set.shards.values()).flat_map(|it| it.groups.keys()));
    }
    drop(memory);
    let reader = tables.within(Reach::Sweep);
    if scanned.is_err() {
        let _has_failed_anyway = search(first, last, MAX_HALVINGS, &mut |first, last| {
            reader.each(Family::Records, layout::group_span(first, last), |key, _| {
                others.insert(GroupId(layout::field(key, 0)?));
                Ok(())
            })
        });
    }
    for &group in others.range(first..=last) {
        listed.entry(group).or_insert_with(|| {
            let in_memory = source.parts.memory_of(group).acceptor_state(group);
            let acceptor_state = in_memory.or_else(|| reader.acceptor_state(group).ok());
            let head = load::state(&source.parts, group, Reach::Sweep).unwrap_or_default().head;
            Listed { source, acceptor_state, head }
        });
    }
    scanned
}

/// Has `scan` go through the groups from `first` to `last`, and if that fails, through ever smaller parts of them.
fn search(
    first: GroupId,
    last: GroupId,
    halvings: u32,
    scan: &mut dyn FnMut(GroupId, GroupId) -> Result<()>,
) -> Result<()> {
    let scanned = scan(first, last);
    // An unreadable sector can take the disk seconds each time, so it is not searched as closely.
    let cost = if matches!(&scanned, Err(error) if error.cause().starts_with("Corruption")) { 1 } else { 3 };
    if scanned.is_ok() || halvings < cost {
        return scanned;
    }
    let middle = u128::from_be_bytes(first.0).midpoint(u128::from_be_bytes(last.0));
    let halves = [(first, GroupId(middle.to_be_bytes())), (GroupId((middle + 1).to_be_bytes()), last)];
    let [lower, upper] = halves.map(|(first, last)| search(first, last, halvings - cost, scan));
    lower.and(upper)
}

/// Gives a group its head and its rows. Returns why it is damaged, if it will stay so.
fn merge_rows(group: GroupId, copies: &[Listed], output: &Parts) -> Result<Option<Error>> {
    let mut newest_first = Vec::from_iter(copies.iter().rev());
    newest_first.sort_by_key(|copy| std::cmp::Reverse(copy.head.applied));
    let (mut best, mut failure) = (None::<(&Source, View)>, None);
    for copy in &newest_first {
        // It is read twice, because a group may not fit in memory, and half of one must not be copied.
        if best.as_ref().is_none_or(|(_, best)| best.head().applied < copy.head.applied) {
            match read_whole(copy.source, group) {
                Ok(view) if best.as_ref().is_some_and(|(_, it)| view.head().applied <= it.head().applied) => {
                }
                Ok(view) => best = Some((copy.source, view)),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
    }
    let newest = newest_first[0];
    let of_rows = best.as_ref().map_or(newest.source, |(source, _)| source);
    let stop = of_rows.parts.memory_of(group).metadata.stopped.get(&group).copied();
    // The new store has none of the digests by which a verdict on these rows could be checked again.
    let stop =
        stop.map(|stop| if let Stop::Outvoted(slot, _) = stop { Stop::Unrepeatable(slot) } else { stop });
    output.memory_of(group).metadata.stopped.extend(stop.map(|stop| (group, stop)));
    let sound = best.map(|(_, view)| copy_rows(&view, output).map(|()| view.record().state)).transpose()?;
    if sound.is_some_and(|sound| sound.head.applied >= newest.head.applied) {
        return Ok(None);
    }

    let state = load::state(&newest.source.parts, group, Reach::Sweep).unwrap_or_default();
    let generation = sound.unwrap_or(state).generation;
    let reached = sound.map_or(Slot(0), |sound| sound.head.applied);
    let entries = logged_entries(group, copies, reached, newest.head.applied);
    let can_mend = sound.is_some() && entries.len() as u64 == newest.head.applied.since(reached);
    let mut state = State { head: newest.head, generation, is_damaged: true, ..state };
    apply::log_passed_entries(output, group, &mut state, entries);
    let realm = copies.iter().find_map(|copy| owner::stored(&copy.source.parts, group));
    output.memory_of(group).active.touch(group.shard(output.format.shards), group).realm = realm;
    write(output, group, GroupWrite { record: Some(GroupRecord::empty(state)), ..GroupWrite::default() })?;
    output.memory_of(group).metadata.damaged.entry(group).or_default().is_final = sound.is_none();
    let stale = || Error::GroupDamaged("they lack its newest entries".into());
    Ok((!can_mend).then(|| failure.unwrap_or_else(stale)))
}

/// A group's rows, or those beneath its mark, if they can be trusted and all of them can be read.
fn read_whole(source: &Source, group: GroupId) -> Result<View> {
    let memory = source.parts.memory_of(group);
    if memory.metadata.damaged.get(&group).is_some_and(|damage| damage.is_final) {
        return Err(Error::GroupDamaged("some of them were in a bad block".into()));
    }
    let captured = memory.capture_beneath_mark(group);
    drop(memory);
    let view = captured.into_view(Reach::Sweep)?;
    view.check_whole()?;
    Ok(view)
}

fn copy_rows(view: &View, output: &Parts) -> Result<()> {
    let (group, mut record) = (view.group(), view.record().clone());
    let (generation, mut piece, mut bytes, mut written) =
        (record.state.generation.index(), GroupWrite::default(), 0, Ok(()));
    view.scan_overflow(ALL_KEYS, false, &mut |row, value| {
        piece.rows[generation].extend(&[(row, Some(value))]);
        bytes += (row.len() + value.len()) as u64;
        if bytes > PIECE_BYTES {
            (written, bytes) = (write(output, group, std::mem::take(&mut piece)), 0);
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    // The new store has a log of its own, which has none of the group's history.
    (record.state.pointers, record.state.last_entry) = Default::default();
    write(output, group, GroupWrite { record: Some(record), ..piece })?;
    // Each row has been given a new seal, which says nothing of a bit that had flipped on the way.
    let captured = output.memory_of(group).capture_beneath_mark(group);
    let copy = captured.into_view(Reach::Sweep)?;
    if hash_overflow(&copy)? == hash_overflow(view)? { Ok(()) } else { Err(seal::broken()) }
}

fn hash_overflow(view: &View) -> Result<u64> {
    let mut hasher = Xxh3Default::new();
    view.scan_overflow(ALL_KEYS, false, &mut |row, value| {
        (row, value).hash(&mut hasher);
        ControlFlow::Continue(())
    })?;
    Ok(hasher.finish())
}

/// Nothing in the new store counts until it is complete, so its changes are not logged.
fn write(output: &Parts, group: GroupId, write: GroupWrite) -> Result<()> {
    let (lock, _) = GroupLock::acquire_record(output, group)?;
    lock.commit(write, (Class::Heavy, Duration::ZERO), false, |_, _| {})?;
    if output.usage.is_due() { checkpoint::take(output) } else { Ok(()) }
}

/// The entries of the slots that end with `last`, in order: as many after `reached` as the logs have without a gap.
/// Each comes with the digest of the log before it.
fn logged_entries(group: GroupId, copies: &[Listed], reached: Slot, last: Slot) -> Vec<(Entry, u64)> {
    let history = |parts| Some(Parts::history(parts, group, load::state(parts, group, Reach::Sweep).ok()?));
    let (histories, mut bytes) =
        (Vec::from_iter(copies.iter().filter_map(|copy| history(&copy.source.parts))), 0);
    let find = |slot: Slot| {
        histories
            .iter()
            .find_map(|history| Some((history.entry(slot)?, history.log_digest(Slot(slot.0 - 1))?)))
    };
    let entries = (reached.next().0..=last.0).rev().map(Slot).map_while(find);
    let mut entries = Vec::from_iter(entries.take_while(|(entry, _)| {
        bytes += entry.size();
        bytes < MAX_ENTRY_BYTES
    }));
    entries.reverse();
    entries
}

fn merge_votes(group: GroupId, copies: &[Listed], output: &Parts) {
    let applied = copies.iter().map(|copy| copy.head.applied).max().unwrap_or_default();
    let (mut merged, mut new) = (AcceptorState::default(), output.memory_of(group));
    for Listed { source, acceptor_state: read, .. } in copies {
        let acceptor_state = read.unwrap_or_default();
        merged.promise = merged.promise.max(acceptor_state.promise);
        merged.highest = merged.highest.max(acceptor_state.highest);
        merged.touched = merged.touched.max(acceptor_state.touched);
        let decided = [merged.decided, acceptor_state.decided].into_iter().flatten();
        merged.decided = decided.max_by_key(|decided| decided.head.applied);
        let old = source.parts.memory_of(group);
        for LoggedVote { vote, position } in old.metadata.votes.get(&group).into_iter().flatten() {
            let is_latest =
                new.metadata.vote(group, vote.slot).is_none_or(|it| it.vote.ballot <= vote.ballot);
            if vote.slot > applied && is_latest {
                new.metadata
                    .add_vote(group, LoggedVote { position: Position::default(), vote: vote.clone() });
                // The acceptor state that went with a vote may have been in a gap, or in a bad block.
                if read.is_none() || position.0 >= source.gap_begins {
                    (merged.promise, merged.highest) =
                        (merged.promise.max(vote.ballot), merged.highest.max(vote.slot));
                }
            }
        }
    }
    // The rows may be those of any of the stores, so the name must be true of all.
    let choices = copies.iter().filter_map(|copy| Some(copy.acceptor_state?.choice));
    merged.choice = choices.reduce(|a, b| if a == b { a } else { a.or(b) }).unwrap_or_default();
    new.perform(&Logged::AcceptorState(group, merged), Position::default());
}
