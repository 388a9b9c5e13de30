//! What a group keeps so that any replica can execute its unconfirmed slots again.
//!
//! A replica that installs a peer's state has executed nothing, so its digest is no second opinion. Each apply therefore
//! leaves a *step* among the group's rows: its entries, and what the rows that it changes were before. Steps are rows like
//! any others, so they are part of every checkpoint and of every state that is sent, whatever the logs have trimmed.
//! They are deleted once their slots are confirmed. They are in no digest, since each replica cuts its own.
//!
//! The newest steps lie in the group's record while they are small ([`RecentSteps`]), and are given rows only for whoever reads them.
//! The others are a queue of numbered chunks, each of which begins with its step's last slot. One small row says where the
//! queue begins and ends, so nothing ever scans over the chunks that have been deleted.
//!
//! A commit of a few kilobytes can delete 512 MiB. So each large entity has a chunk of its own, to which its step only refers,
//! and so have the smaller ones of a step that is full. If there are many, they are written *ahead* of the apply, in pieces that
//! pass through memory a checkpoint at a time. That is not logged, since executing the entry again writes whichever of them are missing.
//! If the disk has no [room](crate::room) for them, the entry is not applied until its slot is sure to be confirmed, and then needs no step.

pub mod earlier;
mod recent;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;
use quorate_entity::{Catalog, Changes, Corrupt, Overlay, Rows, UNDO_ROW, Visit, Window};
use quorate_protocol::{Confirmed, Digest, Effort, Entry, GroupId, Head, Recheck, Slot};
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

pub use self::recent::RecentSteps;
use super::execution::Execution;
use super::lock::GroupLock;
use super::reading::Reading;
use super::record::GroupRecord;
use super::write::{ChangedKeys, GroupWrite};
use crate::engine::layout::{self, State};
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::{Error, Reach, Result, View};

/// A chunk must fit in a page of a transfer.
const CHUNK_BYTES: usize = 512 << 10;
/// A larger entity gets a chunk of its own.
const MAX_INLINE_BYTES: usize = 4 << 10;
/// Once a step holds this much in entities, all but tiny ones get chunks of their own.
const FULL_STEP_BYTES: usize = 4 << 20;
const MAX_TINY_BYTES: usize = 128;
/// One write adds no more than about this much in such chunks.
const MAX_PIECE_BYTES: usize = 16 << 20;
/// Where room may be lacking, an apply adds no more than this without asking for it.
const MAX_UNASKED_BYTES: usize = 1 << 20;
/// One write deletes at most so many chunks, and reads about so many bytes of them, beyond twice what it adds.
const MAX_TRIMMED: u64 = 256;
const MAX_TRIMMED_BYTES: usize = 1 << 20;
const BROKEN: Corrupt = Corrupt("the record of a group's unconfirmed slots");

/// The numbers of the chunks that a group has. An empty queue is an empty row, which stays in the group's record, so that
/// no apply has to look for it elsewhere.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Queue {
    first: u64,
    end: u64,
    /// So many chunks at the end have been written ahead of their step.
    ahead: u64,
    /// The steps up to here are of no more use, and some of their chunks may be gone.
    confirmed: Slot,
    /// No chunk is of a later slot.
    last: Slot,
}

/// One apply, and the state before it.
#[derive(Serialize, Deserialize)]
struct Step {
    head: Head,
    log_digest: u64,
    digest: Digest,
    entries: Vec<Entry>,
    /// The earlier value of each row that it changed, except for index rows, on which no execution depends.
    rows: Vec<(Bytes, Earlier)>,
}

#[derive(Serialize, Deserialize)]
enum Earlier {
    Absent,
    Value(Bytes),
    InChunk(u64),
}

struct Chunk {
    /// The last slot of its step.
    last: Slot,
    /// Whether it holds one earlier value, and not a part of the step itself.
    is_value: bool,
    bytes: Bytes,
}

impl Chunk {
    fn key(number: u64) -> Vec<u8> {
        [UNDO_ROW, &number.to_be_bytes()].concat()
    }

    fn encode(last: Slot, is_value: bool, bytes: &[u8]) -> Bytes {
        [&last.0.to_be_bytes()[..], &[is_value.into()], bytes].concat().into()
    }

    fn read(view: &View, number: u64) -> Result<Chunk> {
        let row = view.get(&Chunk::key(number))?.ok_or(BROKEN)?;
        let Some((last, [is_value, rest @ ..])) = row.split_first_chunk() else { return Err(BROKEN.into()) };
        Ok(Chunk {
            last: Slot(u64::from_be_bytes(*last)),
            is_value: *is_value != 0,
            bytes: row.slice_ref(rest),
        })
    }

    /// The first of these numbers from which on all chunks pass the test. It halves, since a step can have 512 MiB of values.
    fn find(view: &View, mut numbers: Range<u64>, passes: impl Fn(&Chunk) -> bool) -> Result<u64> {
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            let is_past = passes(&Chunk::read(view, middle)?);
            numbers = if is_past { numbers.start..middle } else { middle + 1..numbers.end };
        }
        Ok(numbers.start)
    }
}

impl Queue {
    fn read(view: &View) -> Result<Queue> {
        Queue::decode(view.get(UNDO_ROW)?)
    }

    fn decode(row: Option<Bytes>) -> Result<Queue> {
        let Some(row) = row.filter(|row| !row.is_empty()) else { return Ok(Queue::default()) };
        let is_sane = |it: &Queue| it.first.saturating_add(it.ahead) <= it.end && it.end < u64::MAX / 2;
        Ok(postcard::from_bytes(&row).ok().filter(is_sane).ok_or(BROKEN)?)
    }

    fn is_empty(&self) -> bool {
        self.first == self.end
    }

    fn write(&self, changes: &mut Changes) {
        let row = if self.is_empty() { Vec::new() } else { layout::encode(self) };
        changes.insert(UNDO_ROW.to_vec(), Some(row.into()));
    }

    /// Deletes chunks of the steps up to the slot `confirmed`, for a write that adds about so many bytes. A replica that catches
    /// up has any number of them. Returns whether some may be left.
    fn trim(&mut self, view: &View, confirmed: Slot, added: usize, changes: &mut Changes) -> Result<bool> {
        self.confirmed = self.confirmed.max(confirmed);
        let mut bytes = MAX_TRIMMED_BYTES + 2 * added;
        let limit = self.first + MAX_TRIMMED + (2 * added / MAX_TINY_BYTES) as u64;
        while !self.is_empty() {
            if self.first == limit || bytes == 0 {
                // The queue's numbers may have come from a peer, and nobody must go on deleting what is not there.
                return Chunk::read(view, self.first).map(|_| true);
            }
            if self.confirmed < self.last {
                let chunk = Chunk::read(view, self.first)?;
                if chunk.last > self.confirmed {
                    return Ok(false);
                }
                bytes = bytes.saturating_sub(chunk.bytes.len());
            }
            changes.insert(Chunk::key(self.first), None);
            self.first += 1;
            self.ahead = self.ahead.min(self.end - self.first);
        }
        *self = Queue::default();
        Ok(false)
    }

    /// Adds the chunks of a step.
    fn push(&mut self, last: Slot, step: &[u8], changes: &mut Changes) {
        for part in step.chunks(CHUNK_BYTES) {
            changes.insert(Chunk::key(self.end), Some(Chunk::encode(last, false, part)));
            self.end += 1;
        }
        self.last = last;
    }

    /// Gives chunks to the steps of a record. Nothing has been written ahead while it has any. Returns their size.
    fn take_over(&mut self, mut steps: RecentSteps, changes: &mut Changes) -> Result<usize> {
        let bytes = steps.0.len();
        while let Some((last, step)) = steps.pop()? {
            self.push(last, &step, changes);
        }
        Ok(bytes)
    }

    /// Reads the newest step, whose last slot is `last`, and moves the end before it. It is `None` if no step is left.
    fn pop_step(&mut self, view: &View, last: Slot) -> Result<Option<Step>> {
        let mut parts = Vec::new();
        while !self.is_empty()
            && let chunk = Chunk::read(view, self.end - 1)?
            && (chunk.is_value || chunk.last == last)
        {
            parts.extend((!chunk.is_value).then_some(chunk.bytes));
            self.end -= 1;
        }
        if parts.is_empty() && self.is_empty() {
            return Ok(None);
        }
        parts.reverse();
        Ok(Some(postcard::from_bytes(&parts.concat()).map_err(|_| BROKEN)?))
    }

    /// Gives the chunk with this number an earlier value, unless that has been written ahead. Returns the bytes that it has added.
    fn keep_value(
        &mut self,
        view: &View,
        number: u64,
        value: (Slot, &[u8]),
        changes: &mut Changes,
    ) -> Result<usize> {
        let chunk = Chunk::encode(value.0, true, value.1);
        if number == self.end {
            (self.end, self.ahead) = (self.end + 1, self.ahead + 1);
        } else if view.get(&Chunk::key(number))?.as_ref() == Some(&chunk) {
            return Ok(0);
        }
        self.last = self.last.max(value.0);
        changes.insert(Chunk::key(number), Some(chunk));
        Ok(value.1.len())
    }
}

/// The bytes of the entities that a step holds itself.
#[derive(Clone, Default)]
struct Inline(usize);

impl Inline {
    /// Whether the next of the step's earlier values gets a chunk of its own.
    fn needs_chunk(&mut self, key: &[u8], value: &[u8]) -> bool {
        let bytes = if quorate_entity::is_entity(key) { value.len() } else { 0 };
        let fits = bytes <= if self.0 < FULL_STEP_BYTES { MAX_INLINE_BYTES } else { MAX_TINY_BYTES };
        self.0 += if fits { bytes } else { 0 };
        !fits
    }
}

/// The rows that the next entry changes, whose earlier values are too much for one write.
#[derive(Clone)]
pub struct Excess {
    /// Of the state that has those values.
    digest: Digest,
    keys: std::vec::IntoIter<Vec<u8>>,
    /// How many chunks the keys before these have taken.
    chunks: u64,
    inline: Inline,
}

impl Excess {
    /// About how much is left to write of the values that a view has. It reads them all.
    pub fn bytes(&self, view: &View) -> Result<u64> {
        let (mut inline, mut ahead, mut bytes) = (self.inline.clone(), Queue::read(view)?.ahead, 0);
        for key in self.keys.as_slice() {
            let Some(value) = view.get(key)? else { continue };
            match ahead > 0 && inline.needs_chunk(key, &value) {
                true => ahead -= 1,
                false => bytes += value.len() as u64,
            }
        }
        Ok(bytes)
    }

    /// The write of some more of the values. There is none once that is done, or if the state is another by now.
    pub fn next_write(&mut self, view: &View) -> Result<Option<GroupWrite>> {
        let start = self.clone();
        let write = GroupWrite::derived(view, || {
            *self = start.clone();
            self.next_piece(view)
        })?;
        Ok(write.map(|write| write.with_steps(RecentSteps::default())))
    }

    fn next_piece(&mut self, view: &View) -> Result<Option<Changes>> {
        let State { head, digest, is_damaged, .. } = view.record().state;
        if digest != self.digest || is_damaged {
            return Ok(None);
        }
        let (mut queue, mut changes, mut bytes) = (Queue::read(view)?, Changes::new(), 0);
        queue.take_over(view.record().steps.clone(), &mut changes)?;
        while bytes < MAX_PIECE_BYTES
            && self.chunks <= queue.ahead
            && let Some(key) = self.keys.next()
        {
            if let Some(value) = view.get(&key)?.filter(|value| self.inline.needs_chunk(&key, value)) {
                let number = queue.end - queue.ahead + self.chunks;
                bytes += queue.keep_value(view, number, (head.applied.next(), &value), &mut changes)?;
                self.chunks += 1;
            }
        }
        queue.write(&mut changes);
        Ok((bytes > 0).then_some(changes))
    }
}

/// What an apply does to the steps of its group.
pub enum Undo {
    /// It makes these changes to the undo rows, and leaves these steps in the record.
    Kept(Changes, RecentSteps),
    /// It must not be made yet. A quick apply reads too little for that.
    Deferred(Excess),
}

/// Adds the step of the entries that make these `changes` to the `rows`, and deletes steps that are confirmed. `is_cramped`
/// says whether the disk may lack room for an entry's earlier values.
pub fn record(
    rows: &Reading,
    entries: &[Entry],
    confirmed: Slot,
    effort: Effort,
    changes: &ChangedKeys,
    is_cramped: &dyn Fn() -> bool,
) -> Result<Undo> {
    let (view, mut own) = (rows.view, Changes::new());
    let State { head, log_digest, digest, .. } = view.record().state;
    let (last, row) = (Slot(head.applied.0 + entries.len() as u64), rows.get(UNDO_ROW)?);
    // A row that stays as it is need not be written, unless it has yet to move into the record.
    let is_settled = !may_have_chunks(view.record());
    let (mut queue, mut steps) = (Queue::decode(row)?, view.record().steps.after(confirmed)?);
    // A queue that runs empty begins at zero again, so that a group's chunks replace the deletions of its earlier ones.
    let is_behind = queue.trim(view, confirmed, 0, &mut own)?;
    let keys = || replicated(changes);
    if last <= confirmed {
        // The entries need no step.
    } else if queue.ahead == 0
        && let Some(more) = with_step(&steps, rows, view.record().state, entries, changes)?
    {
        steps = more;
    } else {
        let (mut stored, stored_end) = (queue, queue.end);
        let spilled = queue.take_over(std::mem::take(&mut steps), &mut own)?;
        let (mut values, mut number, mut added) = (Vec::new(), queue.end - queue.ahead, 0);
        let mut inline = Inline::default();
        for (key, is_put) in keys() {
            let value = match earlier_value(rows, key, is_put)? {
                Some(value) if inline.needs_chunk(key, &value) => {
                    added += queue.keep_value(view, number, (last, &value), &mut own)?;
                    number += 1;
                    Earlier::InChunk(number - 1)
                }
                value => value.map_or(Earlier::Absent, Earlier::Value),
            };
            if effort == Effort::Long
                && (added > MAX_PIECE_BYTES || (added > MAX_UNASKED_BYTES && is_cramped()))
            {
                let keys = Vec::from_iter(keys().map(|(key, _)| key.to_vec())).into_iter();
                return Ok(Undo::Deferred(Excess { digest, keys, chunks: 0, inline: Inline::default() }));
            }
            values.push((Plain(key), value));
        }
        let step = layout::encode(&(head, log_digest, digest, entries, values));
        queue.push(last, &step, &mut own);
        // A group that is never quiet must not add more than it deletes.
        if is_behind {
            stored.trim(view, confirmed, spilled + added + step.len(), &mut own)?;
            queue.first = if stored.is_empty() { stored_end } else { stored.first };
        }
    }
    queue.ahead = 0;
    if !is_settled || !queue.is_empty() {
        queue.write(&mut own);
    }
    Ok(Undo::Kept(own, steps))
}

fn replicated(changes: &ChangedKeys) -> impl Iterator<Item = (&[u8], bool)> {
    changes.iter().filter(|(key, _)| quorate_entity::is_replicated(key))
}

fn earlier_value(rows: &impl Rows<Error = Error>, key: &[u8], is_put: bool) -> Result<Option<Bytes>> {
    if is_put && quorate_entity::is_never_replaced(key) { Ok(None) } else { rows.get(key) }
}

/// The `steps` and that of the entries which make these `changes` to the `rows` of a state, unless that is too much for a record.
fn with_step(
    steps: &RecentSteps,
    rows: &impl Rows<Error = Error>,
    State { head, log_digest, digest, .. }: State,
    entries: &[Entry],
    changes: &ChangedKeys,
) -> Result<Option<RecentSteps>> {
    let (mut values, mut bytes) = (SmallVec::<[_; 8]>::new(), 0);
    for (key, is_put) in replicated(changes) {
        let value = earlier_value(rows, key, is_put)?;
        bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        if !steps.has_room_for(bytes) {
            return Ok(None);
        }
        values.push((Plain(key), value.map_or(Earlier::Absent, Earlier::Value)));
    }
    // This is how a `Step` is encoded.
    Ok(steps
        .with(Slot(head.applied.0 + entries.len() as u64), &(head, log_digest, digest, entries, &values[..])))
}

/// Borrowed bytes, which are encoded as [`Bytes`] are.
struct Plain<'a>(&'a [u8]);

impl Serialize for Plain<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// The view with all its steps in chunks, as the functions below need them, and as peers get them.
pub fn with_rows(parts: &Parts, view: &View) -> Result<View> {
    assert!(!view.is_only_for_reading, "the view has let go of its steps");
    if view.record().steps.is_empty() {
        return Ok(view.clone());
    }
    let write = GroupWrite::derived(view, || {
        let (mut queue, mut changes) = (Queue::read(view)?, Changes::new());
        queue.take_over(view.record().steps.clone(), &mut changes).inspect_err(|_| report(parts, view))?;
        queue.write(&mut changes);
        Ok(Some(changes))
    })?;
    Ok(view.after(parts, &write.expect("there are changes").with_steps(RecentSteps::default())))
}

fn report(parts: &Parts, view: &View) {
    parts.engine.findings.report_read(view.group(), "");
}

/// Whether this very state is the confirmed one, and may have steps. A state of several pages arrives with no rows in its record.
pub fn may_be_cleared(record: &GroupRecord, confirmed: Confirmed) -> bool {
    let State { head, digest, is_damaged, .. } = record.state;
    confirmed == Confirmed { slot: head.applied, digest } && !is_damaged && may_have_steps(record)
}

pub fn may_have_steps(record: &GroupRecord) -> bool {
    !record.steps.is_empty() || may_have_chunks(record)
}

/// Whether a group keeps any earlier values.
pub fn has_steps(view: &View) -> Result<bool> {
    Ok(!view.record().steps.is_empty() || may_have_chunks(view.record()) && !Queue::read(view)?.is_empty())
}

pub(super) fn may_have_chunks(record: &GroupRecord) -> bool {
    record.peek(UNDO_ROW).map_or_else(|| record.may_overflow(UNDO_ROW), |queue| !queue.is_empty())
}

/// Deletes some of a group's steps, if its state is the confirmed one. Returns whether more may be left. It never waits for the
/// group's lock. Nothing is logged, since a replay does the same when it comes to the confirmation.
pub fn clear(parts: &Parts, group: GroupId, confirmed: Confirmed, reach: Reach) -> Result<bool> {
    let (lock, view, ()) = GroupLock::acquire(parts, group, reach, false, |_| Ok(()))?;
    if !may_be_cleared(view.record(), confirmed) {
        return Ok(false);
    }
    let mut is_left = false;
    let trim = || {
        let (mut queue, mut changes) = (Queue::read(&view)?, Changes::new());
        is_left = queue.trim(&view, confirmed.slot, 0, &mut changes)?;
        let has_trimmed = !changes.is_empty();
        queue.write(&mut changes);
        Ok(has_trimmed.then_some(changes))
    };
    let write = if may_have_chunks(view.record()) { GroupWrite::derived(&view, trim)? } else { None };
    let has_steps = !view.record().steps.is_empty();
    if let Some(write) = write.or_else(|| has_steps.then(|| GroupWrite::unchanged(view.record()))) {
        let write = write.with_steps(RecentSteps::default());
        let class = if reach == Reach::Memory { Class::Ordinary } else { Class::Heavy };
        lock.commit(write, (class, Duration::ZERO), false, |_, _| {})?;
    }
    Ok(is_left)
}

/// Visits the entries of the slots that follow `after`, unless the first of those is confirmed. It returns false at one that fails
/// its checksum. A step has an entry as it was executed, and peers that executed the same flipped bit would confirm the mistake.
pub fn visit_entries(
    view: &View,
    mut after: Slot,
    visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
) -> Result<bool> {
    let Queue { first, end, confirmed, .. } = Queue::read(view)?;
    if after < confirmed {
        return Ok(true);
    }
    let mut number = Chunk::find(view, first..end, |chunk| chunk.last > after)?;
    let mut parts = Vec::new();
    while number < end {
        let Chunk { last, is_value, bytes } = Chunk::read(view, number)?;
        number += 1;
        if is_value {
            number = Chunk::find(view, number..end, |chunk| !chunk.is_value || chunk.last > last)?;
            continue;
        }
        parts.push(bytes);
        if number < end && Chunk::read(view, number)?.last == last {
            continue;
        }
        let step: Step = postcard::from_bytes(&std::mem::take(&mut parts).concat()).map_err(|_| BROKEN)?;
        let Some(known) = after.0.checked_sub(step.head.applied.0) else { break };
        for entry in step.entries.into_iter().skip(known as usize) {
            after = after.next();
            if !quorate_entity::is_sealed(&entry) {
                return Ok(false);
            }
            if visit(entry).is_break() {
                return Ok(true);
            }
        }
    }
    Ok(true)
}

/// A group's rows with some steps taken back.
struct Before<'a> {
    view: &'a View,
    rows: Overlay<'a, View>,
    /// The rows whose values are in chunks of their own. They are empty in `rows`, and are read only when they are needed.
    in_chunks: BTreeMap<Vec<u8>, u64>,
}

impl Before<'_> {
    fn take_back(&mut self, key: &[u8], earlier: &Earlier) -> Result<()> {
        self.in_chunks.remove(key);
        let value = match earlier {
            Earlier::Absent => None,
            // The group's indexes may have been built or dropped since, and their rows are not taken back.
            Earlier::Value(value) => Some(quorate_entity::without_indexes(key, value.clone())?),
            &Earlier::InChunk(number) => {
                self.in_chunks.insert(key.to_vec(), number);
                Some(Bytes::new())
            }
        };
        self.rows.changes.insert(key.to_vec(), value);
        Ok(())
    }
}

impl Rows for Before<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.in_chunks.get(key) {
            Some(&number) => Ok(Some(Chunk::read(self.view, number)?.bytes)),
            None => self.rows.get(key),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        let mut result = Ok(());
        self.rows.scan(range, reverse, &mut |key, value| {
            match self.in_chunks.get(key).map(|&number| Chunk::read(self.view, number)) {
                None => return visit(key, value),
                Some(Ok(chunk)) => return visit(key, &chunk.bytes),
                Some(Err(error)) => result = Err(error),
            }
            ControlFlow::Break(())
        })?;
        result
    }
}

/// Takes the steps back, the newest first, and executes each again. Nothing is written. It is `None` if another replica has executed
/// an entry that fails its checksum.
pub fn recheck(view: &View) -> Result<Option<Recheck>> {
    let State { head, digest, installed, .. } = view.record().state;
    let mut queue = Queue::read(view)?;
    let mut before = Before { view, rows: Overlay::new(view), in_chunks: BTreeMap::new() };
    let (mut expected, mut agrees) = ((head.applied, digest), true);
    while agrees && expected.0 > queue.confirmed {
        let Some(step) = queue.pop_step(view, expected.0)? else { break };
        // A transaction that fails its checksum may have changed only at the replica that made this step, and any execution
        // of these bytes would repeat that mistake.
        let mut slots = (step.head.applied.next().0..).map(Slot).zip(&step.entries);
        if !slots.all(|(slot, entry)| slot > installed || quorate_entity::is_sealed(entry)) {
            return Ok(None);
        }
        step.rows.iter().try_for_each(|(key, earlier)| before.take_back(key, earlier))?;
        agrees = repeat(&before, &step)? == expected;
        expected = (step.head.applied, step.digest);
    }
    Ok(Some(Recheck { slot: head.applied, digest, installed, skipped: expected.0, agrees }))
}

/// Executes a step on the rows before it. Returns its last slot, and the digest after that.
fn repeat(before: &Before, step: &Step) -> Result<(Slot, Digest)> {
    let &Step { head, log_digest, digest, .. } = step;
    let mut state = State { head, log_digest, digest, ..State::default() };
    let (mut rows, mut rest) = (Overlay::new(before), &step.entries[..]);
    let (catalog, mut window) = (Catalog::default(), Window::default());
    while !rest.is_empty() {
        let execution = Execution::of(rest, (&rows, state), &catalog, Effort::Long, &mut window)?;
        (rest, state) = (&rest[execution.count()..], execution.after);
        rows.changes.extend(execution.applied.changes);
    }
    Ok((state.head.applied, state.digest))
}
