//! Chosen entries become rows.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use quorate_entity::{Catalog, Window};
use quorate_protocol::{Advance, Advanced, Digest, Effort, Entry, GroupId, Head, Slot};

use super::execution::{Execution, later_format};
use super::lock::GroupLock;
use super::packed::{Packed, repack};
use super::reading::{Fetched, Reading};
use super::undo::{Excess, Undo};
use super::write::GroupWrite;
use super::{forecast, load, seal, undo};
use crate::damage::mark::{self, During};
use crate::engine::layout::State;
use crate::engine::reader::Reach;
use crate::memory::Memory;
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::vote_log::record::{Applied, Logged, Position};
use crate::{Error, Result, View, room};

/// Entries of more than this are not applied by a worker, whose other requests would wait for them.
pub(super) const MAX_INLINE_BYTES: usize = 32 << 10;
/// Nor does a worker add to a log that is this far behind.
const MAX_INLINE_WAITING_BYTES: u64 = 32 << 20;

/// Applies quick entries on a thread that must not block. It fails with [`Error::WouldBlock`], and changes nothing,
/// unless memory has all that they need.
pub fn apply_inline(parts: &Parts, advance: &Advance) -> Result<Advanced> {
    if advance.entries.iter().map(Entry::size).sum::<usize>() > MAX_INLINE_BYTES
        || !parts.usage.has_room(Class::Ordinary)
        || parts.log.waiting_bytes() > MAX_INLINE_WAITING_BYTES
        || parts.engine.check_writable().is_err()
    {
        return Err(Error::WouldBlock);
    }
    match decide(parts, advance, Effort::Quick, Reach::Memory)? {
        Attempt::Decided(decided) => Ok(decided.commit(parts, Class::Ordinary, true)?.0),
        Attempt::Deferred(..) => Err(Error::WouldBlock),
    }
}

/// Applies as much of each as the effort allows. If one of them cannot be decided, none is applied.
pub fn apply_all(
    parts: &Parts,
    advances: &[Advance],
    effort: Effort,
    is_in_use: bool,
) -> Result<Vec<Advanced>> {
    let class = if effort == Effort::Quick && is_in_use { Class::Ordinary } else { Class::Heavy };
    parts.usage.wait_for_room(class, &parts.engine)?;
    if advances.len() > 1 {
        load::prefetch(parts, advances.iter().map(|advance| advance.group), false);
    }
    let decide = |advance| decide_or_mark(parts, advance, effort, During::Service);
    let (mut all, mut has_logged_entries) = (Vec::with_capacity(advances.len()), false);
    for decided in advances.iter().map(decide).collect::<Result<Vec<_>>>()? {
        let (advanced, has_logged_entry) = match decided {
            Ok(decided) => decided.commit(parts, class, is_in_use)?,
            Err(unchanged) => (unchanged, false),
        };
        has_logged_entries |= has_logged_entry;
        all.push(advanced);
    }
    if has_logged_entries || parts.log.waiting_bytes() > MAX_INLINE_WAITING_BYTES {
        parts.sync_if_much_waits()?;
    }
    Ok(all)
}

/// Executes an entry again, whose `record` is in the log `at` that position. `entry` is given unless a vote holds it.
/// Returns the entry if the group is not left as it was the first time.
pub fn replay(parts: &Parts, record: Applied, at: Position, entry: Option<Entry>) -> Result<Option<Entry>> {
    let Applied { group, slot, .. } = record;
    let voted = || {
        let memory = parts.memory_of(group);
        let logged = memory.metadata.vote(group, slot).filter(|logged| logged.position == record.entry);
        logged.map(|logged| logged.vote.entry.clone())
    };
    let missing =
        || Error::Damaged(format!("the vote log lacks the entry of slot {} of group {group}", slot.0));
    let entries = vec![entry.or_else(voted).ok_or_else(missing)?];
    // What was confirmed of the first execution says nothing of a copy that has turned out otherwise.
    let state = || load::state(parts, group, Reach::Disk);
    let is_same_copy =
        record.confirmed > Slot(0) && state().is_ok_and(|it| it.digest == record.digest_before);
    let confirmed = if is_same_copy { record.confirmed } else { Slot(0) };
    let advance = Advance {
        group,
        entries,
        head: Head { applied: slot, ..Head::default() },
        confirmed,
        forecasts: Vec::new(),
        attested: None,
    };
    let decided =
        decide_or_mark(parts, &advance, Effort::Long, During::Replay).map_err(|error| match error {
            Error::Refused(why) => {
                Error::Damaged(format!("the vote log does not continue the tables: {why}"))
            }
            other => other,
        })?;
    let decided = decided.expect("a replay does not ask for room");
    assert_eq!(decided.entries.len(), 1, "a long apply gets through its first entry");
    let mut differs = false;
    decided.finish(parts, Class::Heavy, true, |_, state| {
        (state.pointers, state.last_entry) = (record.earlier.after(slot, at), record.entry);
        differs = !state.is_damaged && record.digest.is_some_and(|first| first != state.digest);
        if differs {
            // The log's digests are those of a copy that is gone.
            state.installed = slot;
        }
    })?;
    Ok(differs.then(|| advance.entries[0].clone()))
}

/// What some entries do to a group, which stays locked until that is committed.
struct Decided<'a> {
    lock: GroupLock<'a>,
    /// Those that have been executed.
    entries: &'a [Entry],
    confirmed: Slot,
    /// The record in its write has the new state, but for the pointers into the log.
    packed: Box<Packed>,
    window: Window,
    work: Duration,
}

/// What came of executing some entries.
enum Attempt<'a> {
    Decided(Decided<'a>),
    /// The first of them replaces so much that the earlier rows need room of their own, and are written ahead.
    Deferred(GroupLock<'a>, Box<Deferred>),
}

struct Deferred {
    excess: Excess,
    /// The group before the entry, and its digest after it.
    view: View,
    digest: Digest,
}

/// The inner error is the answer for an entry that has to wait for room, or for its confirmation.
fn decide_or_mark<'a>(
    parts: &'a Parts,
    advance: &'a Advance,
    effort: Effort,
    during: During,
) -> Result<std::result::Result<Decided<'a>, Advanced>> {
    mark::surviving(parts, advance.group, during, || {
        let mut written_ahead = 0;
        loop {
            match decide(parts, advance, effort, Reach::Disk)? {
                Attempt::Decided(mut decided) => {
                    decided.packed.undo_bytes += written_ahead;
                    if effort == Effort::Long {
                        room::note_applied(parts, advance.group);
                    }
                    return Ok(Ok(decided));
                }
                Attempt::Deferred(lock, deferred) => {
                    drop(lock);
                    let Deferred { excess, view, digest } = *deferred;
                    let before = view.record().state;
                    let reserved = room::reserve_for_undo(parts, advance.group, || excess.bytes(&view))?;
                    drop(view);
                    if reserved.is_none() && during == During::Service {
                        return Ok(Err(Advanced {
                            head: before.head,
                            digest: before.digest,
                            digests_before: Vec::new(),
                            outcomes: Vec::new(),
                            is_damaged: false,
                            undo: quorate_protocol::Undo::NoRoom(digest),
                        }));
                    }
                    written_ahead += write_ahead(parts, advance.group, excess, during)?;
                }
            }
        }
    })
}

/// It holds no lock while it waits for a checkpoint, which may need the group's. A replay has no checkpoints, but lacks only
/// the pieces that were in memory together. Returns how many bytes it has written.
fn write_ahead(parts: &Parts, group: GroupId, mut excess: Excess, during: During) -> Result<u64> {
    let mut bytes = 0;
    loop {
        if during == During::Service {
            parts.usage.wait_for_room(Class::Heavy, &parts.engine)?;
        }
        let (lock, view, ()) = GroupLock::acquire(parts, group, Reach::Sweep, true, |_| Ok(()))?;
        let Some(write) = excess.next_write(&view)? else { return Ok(bytes) };
        bytes += write.edits().bytes();
        let work = lock.held_for();
        lock.commit(write, (Class::Heavy, work), false, |_, _| {})?;
    }
}

fn decide<'a>(parts: &'a Parts, advance: &'a Advance, effort: Effort, reach: Reach) -> Result<Attempt<'a>> {
    let (group, may_block) = (advance.group, reach != Reach::Memory);
    let (lock, view, catalog) =
        GroupLock::acquire(parts, group, reach, may_block, |memory| Ok(memory.catalog.clone()))?;
    let before = &view.record().state;
    if before.head.applied.0.checked_add(advance.entries.len() as u64) != Some(advance.head.applied.0) {
        return Err(Error::Refused(format!(
            "{} entries do not lead from slot {} of group {group} to slot {}",
            advance.entries.len(),
            before.head.applied.0,
            advance.head.applied.0
        )));
    }
    let forecasts = &advance.forecasts[..advance.forecasts.len().min(advance.entries.len())];
    if !before.is_damaged
        && let Some(foreseen) = forecast::take(forecasts, &view, &catalog)?
    {
        let rows = Reading::new(&view, foreseen.fetched);
        let Ok(packed) = add_step(parts, &rows, advance, foreseen.packed, Effort::Quick)? else {
            unreachable!("a quick apply has no excess")
        };
        return Ok(Attempt::Decided(Decided::new(lock, advance, packed, Window::default(), foreseen.work)));
    }
    let window = parts.memory_of(group).windows.take(group, before.digest, may_block)?;
    execute(lock, &view, advance, effort, &catalog, window)
}

/// Executes the next of the entries that a damaged group has passed over, on the `view` of what is beneath its mark.
pub fn make_up_for(lock: GroupLock<'_>, view: &View, catalog: &Catalog, entry: Entry) -> Result<()> {
    let head = view.head().after(&entry);
    let advance = Advance {
        group: lock.group,
        entries: vec![entry],
        head,
        confirmed: Slot(0),
        forecasts: Vec::new(),
        attested: None,
    };
    let Decided { lock, packed, work, .. } =
        match execute(lock, view, &advance, Effort::Long, catalog, Window::default())? {
            Attempt::Decided(decided) => decided,
            // The caller comes back for the next piece.
            Attempt::Deferred(lock, mut deferred) => {
                let write = deferred.excess.next_write(view)?.unwrap_or_default();
                let write = GroupWrite { is_beneath_mark: true, ..write };
                return lock.commit(write, (Class::Heavy, Duration::ZERO), false, |_, _| {});
            }
        };
    lock.commit(
        GroupWrite { is_beneath_mark: true, ..packed.write },
        (Class::Heavy, work),
        false,
        |_, record| {
            // The log's records of these slots have no digests, as if the state had been installed.
            let state = &mut record.expect("an apply changes the record").state;
            (state.installed, state.pointers, state.last_entry) =
                (head.applied, <_>::default(), <_>::default());
        },
    )
}

fn execute<'a>(
    lock: GroupLock<'a>,
    view: &View,
    advance: &'a Advance,
    effort: Effort,
    catalog: &Catalog,
    mut window: Window,
) -> Result<Attempt<'a>> {
    if let Some(format) = later_format(&advance.entries) {
        return Err(Error::UnknownFormat(format!("its log has a transaction of format {format}")));
    }
    let (before, mut offered) = (view.record().state, &advance.entries[..]);
    let rows = Reading::new(view, Fetched::default());
    loop {
        let execution = match before.is_damaged {
            true => Execution::passing_over(offered, before),
            false => Execution::of(offered, (&rows, before), catalog, effort, &mut window)?,
        };
        let (count, digest) = (execution.count(), execution.after.digest);
        match add_step(lock.parts, &rows, advance, Packed::of(execution, &rows, view.record())?, effort)? {
            Ok(packed) => {
                return Ok(Attempt::Decided(Decided::new(lock, advance, packed, window, Duration::ZERO)));
            }
            Err(excess) if count == 1 => {
                return Ok(Attempt::Deferred(
                    lock,
                    Box::new(Deferred { excess, view: view.clone(), digest }),
                ));
            }
            Err(_) => (offered, window) = (&offered[..count / 2], Window::default()),
        }
    }
}

/// Adds the step of an execution on these `rows`, unless it is confirmed, and deletes the steps that are. Some earlier values may
/// have to be written first.
fn add_step(
    parts: &Parts,
    rows: &Reading,
    advance: &Advance,
    mut packed: Box<Packed>,
    effort: Effort,
) -> Result<std::result::Result<Box<Packed>, Excess>> {
    let (record, keys) = (rows.view.record(), packed.write.keys());
    let (entries, mut excess) = (&advance.entries[..packed.digests_before.len()], None);
    if record.state.is_damaged || entries.is_empty() {
        return Ok(Ok(packed));
    }
    let confirmed = advance.confirmed_with(packed.after.head.applied, packed.after.digest);
    if packed.after.head.applied <= confirmed && !undo::may_have_chunks(record) {
        return Ok(Ok(packed));
    }
    let (mut undo_bytes, is_cramped) = (0, LazyCell::new(|| !room::has_room_for_any_undo(parts)));
    let made =
        seal::twice(|| match undo::record(rows, entries, confirmed, effort, keys, &|| *is_cramped)? {
            Undo::Kept(own, steps) if own.is_empty() => Ok(Some((None, steps))),
            Undo::Kept(own, steps) => {
                undo_bytes = own.values().flatten().map(|chunk| chunk.len() as u64).sum();
                Ok(Some((Some(repack(record, &[&packed.write], own)?), steps)))
            }
            Undo::Deferred(found) => {
                excess = Some(found);
                Ok(None)
            }
        })?;
    rows.check()?;
    let Some((write, steps)) = made.filter(|_| keys.is_sound()) else {
        return excess.map(Err).ok_or_else(seal::broken);
    };
    if let Some(write) = write {
        packed.write = write;
    }
    packed.write.set_steps(steps);
    packed.undo_bytes = undo_bytes;
    Ok(Ok(packed))
}

/// Begins the log of a damaged group that is being restored with the entries of the slots that end at its head.
/// Each comes with the digest of the log before it.
pub fn log_passed_entries(parts: &Parts, group: GroupId, state: &mut State, entries: Vec<(Entry, u64)>) {
    (state.pointers, state.last_entry) = Default::default();
    let (partition, first) = (parts.partition_of(group), state.head.applied.next().0 - entries.len() as u64);
    for (slot, (entry, log_digest_before)) in (first..).map(Slot).zip(entries) {
        parts.log.append(partition, &mut [Logged::Entry(group, slot, entry)], |_, at| state.last_entry = at);
        let (entry, earlier) = (state.last_entry, state.pointers);
        let applied = Applied {
            group,
            slot,
            entry,
            digest_before: Digest::default(),
            digest: None,
            log_digest_before,
            confirmed: Slot(0),
            earlier,
        };
        parts.log.append(partition, &mut [Logged::Applied(applied)], |_, at| {
            state.pointers = earlier.after(slot, at)
        });
    }
}

impl<'a> Decided<'a> {
    /// `foreseen` is the work that was done before the group was locked.
    fn new(
        lock: GroupLock<'a>,
        advance: &'a Advance,
        mut packed: Box<Packed>,
        window: Window,
        foreseen: Duration,
    ) -> Decided<'a> {
        let Packed { write, digests_before, after, .. } = &mut *packed;
        write.record.iter_mut().for_each(|record| record.state = *after);
        Decided {
            work: lock.held_for() + foreseen,
            lock,
            entries: &advance.entries[..digests_before.len()],
            confirmed: advance.confirmed_with(after.head.applied, after.digest),
            packed,
            window,
        }
    }

    /// Logs the entries and makes their changes visible. Also returns whether any entry's bytes had to be logged.
    fn commit(self, parts: &Parts, class: Class, is_in_use: bool) -> Result<(Advanced, bool)> {
        let (partition, group, entries) = (self.lock.partition, self.lock.group, self.entries);
        let first = Slot(self.packed.after.head.applied.next().0 - entries.len() as u64);
        let digests_before = self.packed.digests_before.clone();
        let (mut records, confirmed) = (Vec::with_capacity(2 * entries.len()), self.confirmed);
        let advanced = self.finish(parts, class, is_in_use, |memory, state| {
            for (index, (slot, entry)) in (first.0..).map(Slot).zip(entries).enumerate() {
                let (digest_before, log_digest_before) = digests_before[index];
                let digest = digests_before.get(index + 1).map_or(state.digest, |&(digest, _)| digest);
                // This node may have voted for another entry than the one that was chosen. And a restored store
                // has votes that its log never had.
                let vote = memory.metadata.vote(group, slot).filter(|it| it.position != Position::default());
                let vote = vote.filter(|logged| is_same(&logged.vote.entry, entry));
                records.extend(vote.is_none().then(|| Logged::Entry(group, slot, entry.clone())));
                let entry = vote.map(|logged| logged.position).unwrap_or_default();
                records.push(Logged::Applied(Applied {
                    group,
                    slot,
                    entry,
                    digest_before,
                    digest: (!state.is_damaged).then_some(digest),
                    log_digest_before,
                    confirmed,
                    earlier: state.pointers,
                }));
            }
            parts.log.append(partition, &mut records, |record, at| match record {
                Logged::Applied(applied) => {
                    if applied.entry == Position::default() {
                        applied.entry = state.last_entry;
                    }
                    applied.earlier = state.pointers;
                    (state.pointers, state.last_entry) =
                        (state.pointers.after(applied.slot, at), applied.entry);
                }
                _ => state.last_entry = at,
            });
        })?;
        Ok((advanced, records.len() > entries.len()))
    }

    /// Makes the changes visible. `point` runs under the partition's lock, and sets the new state's pointers.
    fn finish(
        self,
        parts: &Parts,
        class: Class,
        is_in_use: bool,
        point: impl FnOnce(&mut Memory, &mut State),
    ) -> Result<Advanced> {
        let Decided { lock, entries, packed, window, work, .. } = self;
        let Packed {
            write,
            outcomes,
            needs_upkeep,
            digests_before,
            after: State { head, digest, is_damaged, .. },
            undo_bytes,
        } = *packed;
        let (group, mut displaced) = (lock.group, None);
        let window = Some(window).filter(Window::is_worth_keeping);
        if digests_before.is_empty() {
            displaced = window.and_then(|window| parts.memory_of(group).windows.keep(group, digest, window));
        } else {
            lock.commit(write, (class, work), is_in_use, |memory, record| {
                let state = &mut record.expect("an apply changes the record").state;
                point(memory, state);
                let changes = memory.active.touch(memory.shard_of(group), group);
                changes.slots += digests_before.len() as u64;
                changes.note_project(entries);
                displaced = window.and_then(|window| memory.windows.keep(group, digest, window));
                if let Some(mut cached) = memory.cache.peek_mut(&group) {
                    cached.note_digests(digests_before.iter().map(|&(digest, _)| digest));
                }
            })?;
        }
        drop(displaced);
        if needs_upkeep {
            parts.indexer.want(parts, group, None);
            parts.memory_of(group).note_unbuilt_index(group);
        }
        let digests_before = digests_before.into_iter().map(|(digest, _)| digest).collect();
        let undo = quorate_protocol::Undo::Kept(undo_bytes);
        Ok(Advanced { head, digest, digests_before, outcomes, is_damaged, undo })
    }
}

/// A vote and the chosen entry nearly always share their transactions, which saves comparing them.
fn is_same(one: &Entry, other: &Entry) -> bool {
    (one.lease_regions, one.origin, one.floor) == (other.lease_regions, other.origin, other.floor)
        && (Arc::ptr_eq(&one.txns, &other.txns) || one.txns == other.txns)
}
