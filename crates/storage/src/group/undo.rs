//! What a group keeps so that any replica can execute its unconfirmed slots again.
//!
//! A replica that installs a peer's state has executed nothing, so its digest is no second opinion. Each apply therefore
//! leaves a *step* among the group's rows: its entries, and what the rows that it changes were before. Steps are rows like
//! any others, so they are part of every checkpoint and of every state that is sent, whatever the logs have trimmed.
//! They are deleted once their slots are confirmed. They are in no digest, since each replica cuts its own.
//!
//! The steps are a queue of numbered chunks, each of which begins with its step's last slot. One small row says where the
//! queue begins and ends, so nothing ever scans over the chunks that have been deleted.

use bytes::Bytes;
use quorate_entity::{Catalog, Changes, Corrupt, Overlay, Rows, UNDO_ROW, Window};
use quorate_protocol::{Confirmed, Digest, Effort, Entry, Head, Recheck, Slot};
use serde::{Deserialize, Serialize};

use super::apply::{execute_admitted, follow};
use super::record::GroupRecord;
use crate::engine::layout::{self, State};
use crate::{Result, View};

/// A chunk must fit in a page of a transfer.
const CHUNK_BYTES: usize = 512 << 10;
/// Confirmed steps that take no more than this wait for the group's next apply, which deletes them at no cost.
const MAX_IDLE_BYTES: u64 = 16 << 10;
/// A commit of a few kilobytes can delete 512 MiB. A step keeps no rows if they have more than this, so that it cannot
/// exhaust the memory, and it can then not be rechecked. That is known issue 670.
const MAX_STEP_BYTES: usize = 32 << 20;
const BROKEN: Corrupt = Corrupt("the record of a group's unconfirmed slots");

/// The numbers of the chunks that a group has, and their size.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Queue {
    first: u64,
    end: u64,
    bytes: u64,
}

/// One apply, and the state before it.
#[derive(Serialize, Deserialize)]
struct Step {
    head: Head,
    log_digest: u64,
    digest: Digest,
    entries: Vec<Entry>,
    /// The earlier value of each row that it changed, except for index rows, on which no execution depends.
    rows: Option<EarlierRows>,
}

type EarlierRows = Vec<(Bytes, Option<Bytes>)>;

impl Queue {
    fn decode(row: Option<Bytes>) -> Result<Queue> {
        row.map_or(Ok(Queue::default()), |row| postcard::from_bytes(&row).map_err(|_| BROKEN.into()))
    }

    /// Deletes the steps up to the slot `confirmed`.
    fn trim(&mut self, view: &View, confirmed: Slot, changes: &mut Changes) -> Result<()> {
        while self.first < self.end {
            // The chunks of a long queue are read in any case, since its numbers may have come from a peer.
            if confirmed < view.head().applied || self.end - self.first > 16 {
                let (last, chunk) = read_chunk(view, self.first)?;
                if last > confirmed {
                    return Ok(());
                }
                self.bytes = self.bytes.saturating_sub(chunk.len() as u64);
            }
            changes.insert(chunk_key(self.first), None);
            self.first += 1;
        }
        *self = Queue::default();
        Ok(())
    }
}

fn chunk_key(number: u64) -> Vec<u8> {
    [UNDO_ROW, &number.to_be_bytes()].concat()
}

/// The last slot of a chunk's step, and its part of that step.
fn read_chunk(view: &View, number: u64) -> Result<(Slot, Bytes)> {
    let row = view.get(&chunk_key(number))?.ok_or(BROKEN)?;
    let (last, rest) = row.split_first_chunk().ok_or(BROKEN)?;
    Ok((Slot(u64::from_be_bytes(*last)), row.slice_ref(rest)))
}

/// Adds the step of these entries to the `changes` that they make to `view`, and deletes the steps that are confirmed.
pub fn record(view: &View, entries: &[Entry], confirmed: Slot, changes: &mut Changes) -> Result<()> {
    let State { head, log_digest, digest, .. } = view.record().state;
    let last = Slot(head.applied.0 + entries.len() as u64);
    let rows = if last > confirmed { earlier_rows(view, changes)? } else { None };
    let old = view.get(UNDO_ROW)?;
    let mut queue = Queue::decode(old.clone())?;
    queue.trim(view, confirmed, changes)?;
    if last > confirmed {
        // A step that prevents rechecks must not outlast its confirmation either.
        queue.bytes += if rows.is_none() { MAX_IDLE_BYTES } else { 0 };
        let step = layout::encode(&Step { head, log_digest, digest, entries: entries.to_vec(), rows });
        for chunk in step.chunks(CHUNK_BYTES) {
            changes.insert(chunk_key(queue.end), Some([&last.0.to_be_bytes(), chunk].concat().into()));
            queue.end += 1;
        }
        queue.bytes += step.len() as u64;
    }
    if old.is_some() || queue.end > 0 {
        changes.insert(UNDO_ROW.to_vec(), (queue.end > 0).then(|| layout::encode(&queue).into()));
    }
    Ok(())
}

/// What the rows that are about to change are now, unless that is too much to keep.
fn earlier_rows(view: &View, changes: &Changes) -> Result<Option<EarlierRows>> {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for key in changes.keys().filter(|key| quorate_entity::is_replicated(key)) {
        let value = view.get(key)?;
        bytes += value.as_ref().map_or(0, Bytes::len);
        if bytes > MAX_STEP_BYTES {
            return Ok(None);
        }
        rows.push((Bytes::copy_from_slice(key), value));
    }
    Ok(Some(rows))
}

/// Whether this very state is the confirmed one, and has steps that are too large to wait for the next apply.
pub fn is_worth_clearing(record: &GroupRecord, confirmed: Confirmed) -> bool {
    let State { head, digest, is_damaged, .. } = record.state;
    confirmed == Confirmed { slot: head.applied, digest }
        && !is_damaged
        && Queue::decode(record.get(UNDO_ROW)).is_ok_and(|queue| queue.bytes > MAX_IDLE_BYTES)
}

/// The changes that delete all of a group's steps, if that is still worth doing.
pub fn clear(view: &View, confirmed: Confirmed) -> Result<Option<Changes>> {
    if !is_worth_clearing(view.record(), confirmed) {
        return Ok(None);
    }
    let mut changes = Changes::new();
    record(view, &[], confirmed.slot, &mut changes)?;
    Ok(Some(changes))
}

/// Takes the steps back, the newest first, and executes each again. Nothing is written. It is `None` if a step has not
/// kept its rows, or has a spoiled transaction.
pub fn recheck(view: &View) -> Result<Option<Recheck>> {
    let State { head, digest, installed, .. } = view.record().state;
    let Queue { first, mut end, .. } = Queue::decode(view.get(UNDO_ROW)?)?;
    let (mut earlier, mut expected, mut agrees) = (Overlay::new(view), (head.applied, digest), true);
    while agrees && first < end {
        let mut chunks = Vec::new();
        while first < end
            && let (last, chunk) = read_chunk(view, end - 1)?
            && last == expected.0
        {
            chunks.push(chunk);
            end -= 1;
        }
        chunks.reverse();
        let step: Step = postcard::from_bytes(&chunks.concat()).map_err(|_| BROKEN)?;
        // A transaction that fails its checksum may have changed only at the replica that made this step, and any execution
        // of these bytes would repeat that mistake.
        let mut txns = step.entries.iter().flat_map(|entry| entry.txns.iter());
        let is_sound = txns.all(|txn| quorate_entity::unseal(txn).is_some());
        let Some(rows) = step.rows.as_ref().filter(|_| is_sound) else { return Ok(None) };
        for (key, value) in rows {
            // The group's indexes may have been built or dropped since, and their rows are not taken back.
            let value = value.clone().map(|value| quorate_entity::without_indexes(key, value)).transpose()?;
            earlier.changes.insert(key.to_vec(), value);
        }
        agrees = repeat(&earlier, &step)? == expected;
        expected = (step.head.applied, step.digest);
    }
    Ok(Some(Recheck { slot: head.applied, digest, installed, agrees }))
}

/// Executes a step on the rows before it. Returns its last slot, and the digest after that.
fn repeat(before: &Overlay<'_, View>, step: &Step) -> Result<(Slot, Digest)> {
    let &Step { head, log_digest, digest, .. } = step;
    let mut state = State { head, log_digest, digest, ..State::default() };
    let (mut rows, mut rest) = (Overlay::new(before), &step.entries[..]);
    let (catalog, mut window) = (Catalog::default(), Window::default());
    while !rest.is_empty() {
        let first = state.head.applied.next();
        let applied = execute_admitted(state.head, rest, |entries| {
            quorate_entity::apply(&rows, &catalog, first, entries, Effort::Long, &mut window)
        })?;
        rest.iter().zip(&applied.effects).for_each(|(entry, &effects)| follow(&mut state, entry, effects));
        rest = &rest[applied.effects.len()..];
        rows.changes.extend(applied.changes);
    }
    Ok((state.head.applied, state.digest))
}
