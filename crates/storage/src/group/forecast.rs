//! Executing entries before they are chosen, and keeping the results for the apply, so that each entry is executed once.
//!
//! A result is of use only for the rows that it was made from. Every change to those shows in the group's digest, in the slot at which
//! its copy was installed, or, if only an index has changed, in its head row. So an apply compares these three, and the catalog, and otherwise executes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Catalog, Changes, HEAD_ROW, Rows, Visit, Window, memory_of_change, scan_changed};
use quorate_protocol::{Digest, Effort, Entry, Forecast, Outlook, Slot};
use smallvec::SmallVec;

use super::apply::MAX_INLINE_BYTES;
use super::execution::{Execution, later_format};
use super::reading::{Fetched, Reading};
use crate::engine::layout::{self, State};
use crate::parts::Parts;
use crate::{Error, Reach, Result, View};

/// One call executes no further entry after this long, and one apply installs no further result once they have taken this long.
const MAX_WORK: Duration = Duration::from_millis(2);

/// The memory that one partition's results take. Without a majority, the protocol holds them for long.
#[derive(Default)]
pub struct Held(Arc<AtomicU64>);

/// What a [`Forecast`] holds.
struct Kept {
    /// The apply takes it.
    foreseen: Mutex<Option<Foreseen>>,
    bytes: u64,
    held: Arc<AtomicU64>,
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.held.fetch_sub(self.bytes, Relaxed);
    }
}

/// An execution that waits for its apply.
pub struct Foreseen {
    pub execution: Execution,
    pub fetched: Fetched,
    pub work: Duration,
    base: Base,
    /// Of the execution, since it waits far longer than it took.
    checksum: u64,
}

/// Names the rows before an execution.
#[derive(PartialEq)]
struct Base {
    digest: Digest,
    installed: Slot,
    head_row: Option<Bytes>,
    /// An execution gives a group the catalog's indexes for the kinds that it begins to have.
    catalog: Arc<Catalog>,
}

impl Base {
    fn of(rows: &impl Rows<Error = Error>, state: &State, catalog: &Arc<Catalog>) -> Result<Base> {
        let (head_row, catalog) = (rows.get(HEAD_ROW)?, catalog.clone());
        Ok(Base { digest: state.digest, installed: state.installed, head_row, catalog })
    }
}

fn checksum(Execution { applied, digests_before, after }: &Execution) -> u64 {
    let words = |sum: u64, words: [u64; 2]| layout::chain(sum, words.map(u64::to_le_bytes).as_flattened());
    let digests = digests_before.iter().copied().chain([(after.digest, after.log_digest)]);
    let sum = digests.fold(0, |sum, (digest, of_log)| words(sum, [u64::from_le_bytes(digest.0), of_log]));
    let sum = words(sum, [after.head.applied.0, applied.digested]);
    applied.changes.iter().fold(sum, |sum, (key, value)| {
        let sum = layout::chain(sum, key);
        value.as_ref().map_or(sum, |value| layout::chain(sum, value))
    })
}

fn kept(forecast: &Forecast) -> Option<&Mutex<Option<Foreseen>>> {
    forecast.result.downcast_ref::<Kept>().map(|kept| &kept.foreseen)
}

/// [`Disk::forecast`](quorate_protocol::Disk::forecast). It takes no lock of the group's, since it changes nothing.
pub fn forecast(parts: &Parts, outlook: &Outlook, reach: Reach) -> Result<Vec<Forecast>> {
    let may_block = reach != Reach::Memory;
    if !may_block && outlook.entries.iter().map(Entry::size).sum::<usize>() > MAX_INLINE_BYTES {
        return Err(Error::WouldBlock);
    }
    match View::new(parts, outlook.group, reach).and_then(|view| foresee(parts, &view, outlook, may_block)) {
        // The apply finds that out for itself, and marks the group.
        Err(Error::GroupDamaged(_)) => Ok(Vec::new()),
        forecasts => forecasts,
    }
}

fn foresee(parts: &Parts, view: &View, outlook: &Outlook, may_block: bool) -> Result<Vec<Forecast>> {
    let (group, mut state) = (outlook.group, view.record().state);
    let guards = SmallVec::<[_; 2]>::from_iter(outlook.earlier.iter().map_while(kept).map(Mutex::lock));
    let mut earlier = SmallVec::<[&Changes; 2]>::new();
    for Foreseen { execution, base, .. } in guards.iter().map_while(|it| it.as_ref()) {
        if (base.digest, base.installed) != (state.digest, state.installed) {
            break;
        }
        earlier.push(&execution.applied.changes);
        state = execution.after;
    }
    if state.head.applied.0 != outlook.after.0 + outlook.earlier.len() as u64 {
        return Ok(Vec::new());
    }
    let (catalog, mut window) = {
        let mut memory = parts.memory_of(group);
        (memory.catalog.clone(), memory.windows.take(group, state.digest, may_block)?)
    };

    let held = &parts.partitions[parts.partition_of(group).index()].forecasts.0;
    let (mut made, began) = (SmallVec::<[Foreseen; 1]>::new(), Instant::now());
    let (mut spent, mut room) =
        (Duration::ZERO, parts.limits.forecast_bytes.saturating_sub(held.load(Relaxed)));
    for entry in outlook.entries.chunks(1) {
        if spent > MAX_WORK || room == 0 || later_format(entry).is_some() {
            break;
        }
        let reading = Reading::new(view, Fetched::default());
        let changes = earlier.iter().copied().chain(made.iter().map(|it| &it.execution.applied.changes));
        let rows = Changed { base: &reading, changes: changes.collect() };
        let base = Base::of(&rows, &state, &catalog)?;
        let execution = Execution::of(entry, (&rows, state), &catalog, Effort::Quick, &mut window)?;
        drop(rows);
        reading.check()?;
        if execution.count() == 0 {
            break;
        }
        let (checksum, work) = (checksum(&execution), began.elapsed() - spent);
        #[cfg(test)]
        execution
            .applied
            .changes
            .values()
            .flatten()
            .for_each(|row| crate::flips::before_checksum(b"forecast", row));
        (state, spent) = (execution.after, spent + work);
        made.push(Foreseen { execution, fetched: reading.into_fetched(), work, base, checksum });
        room = room.saturating_sub(made[made.len() - 1].bytes());
    }
    if Window::is_worth_keeping(&window) {
        let displaced = parts.memory_of(group).windows.keep(group, state.digest, window);
        drop(displaced);
    }
    let wrap = |foreseen: Foreseen| {
        let (State { head, digest, installed, .. }, bytes) = (foreseen.execution.after, foreseen.bytes());
        held.fetch_add(bytes, Relaxed);
        let result = Arc::new(Kept { foreseen: Mutex::new(Some(foreseen)), bytes, held: held.clone() });
        Forecast { slot: head.applied, digest, installed, result }
    };
    Ok(made.into_iter().map(wrap).collect())
}

/// Takes the first results that continue the group as `view` has it, and joins them. There is none if it has to be executed.
pub fn take(forecasts: &[Forecast], view: &View, catalog: &Arc<Catalog>) -> Result<Option<Foreseen>> {
    let Some(first) = forecasts.first().and_then(kept) else { return Ok(None) };
    let state = view.record().state;
    let is_sound = |it: &Foreseen| it.checksum == checksum(&it.execution);
    let base = Base::of(&Reading::new(view, Fetched::default()), &state, catalog)?;
    let Some(mut all) = first.lock().take().filter(|it| it.base == base && is_sound(it)) else {
        return Ok(None);
    };
    for next in forecasts[1..].iter().map_while(kept) {
        let continues = |next: &mut Foreseen| {
            let Execution { applied, after, .. } = &all.execution;
            all.work + next.work < MAX_WORK
                && (next.base.digest, next.base.installed) == (after.digest, after.installed)
                && &next.base.head_row == applied.changes.get(HEAD_ROW).unwrap_or(&base.head_row)
                && next.base.catalog == *catalog
                && is_sound(next)
        };
        let Some(next) = next.lock().take_if(continues) else { break };
        all.execution.append(next.execution);
        all.fetched.append(next.fetched);
        all.work += next.work;
    }
    // The rest of the state says where this copy is kept, and that may have changed.
    let State { head, log_digest, digest, .. } = all.execution.after;
    all.execution.after = State { head, log_digest, digest, ..state };
    Ok(Some(all))
}

impl Foreseen {
    fn bytes(&self) -> u64 {
        let applied = &self.execution.applied;
        let changes = applied.changes.iter().map(|(key, row)| memory_of_change(key, row));
        let outcomes = applied.outcomes.iter().flatten().map(Bytes::len);
        (size_of::<Kept>() + self.fetched.bytes + changes.chain(outcomes).sum::<usize>()) as u64
    }
}

/// A group's rows after some changes, the oldest first.
struct Changed<'a> {
    base: &'a Reading<'a>,
    changes: SmallVec<[&'a Changes; 2]>,
}

impl Rows for Changed<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let changed = self.changes.iter().rev().find_map(|changes| changes.get(key));
        changed.map_or_else(|| self.base.get(key), |row| Ok(row.clone()))
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        let all = self.changes.iter().flat_map(|it| it.range(range.start.to_vec()..range.end.to_vec()));
        let mut newest = std::collections::BTreeMap::new();
        newest.extend(all.map(|(key, row)| (&key[..], row.as_deref())));
        let mut newest = newest.into_iter();
        let ordered = std::iter::from_fn(|| if reverse { newest.next_back() } else { newest.next() });
        scan_changed(ordered, reverse, None, visit, |visit| self.base.scan(range, reverse, visit))
    }
}
