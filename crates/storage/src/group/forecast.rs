//! Executing entries before they are chosen, and keeping the results for the apply, which then only has to install them.
//!
//! A result is of use only for the rows that it was made from. Every change to those shows in the group's digest, in the slot at which
//! its copy was installed, or, if only an index has changed, in its head row. So an apply compares these three, and the catalog, and otherwise executes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Catalog, HEAD_ROW, Rows, Visit, Window};
use quorate_protocol::{Digest, Effort, Entry, Forecast, Outlook, Slot};
use smallvec::SmallVec;

use super::apply::MAX_INLINE_BYTES;
use super::execution::{Execution, later_format};
use super::packed::Packed;
use super::reading::{Fetched, Reading};
use super::record::GroupRecord;
use super::write::GroupWrite;
use crate::engine::layout::{self, Generation, State};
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
    pub packed: Box<Packed>,
    pub fetched: Fetched,
    pub work: Duration,
    base: Base,
    /// The write is for a group with this record. It has to be packed anew for one that has the same rows in other places.
    packed_for: (u64, Generation),
    /// Of the digests, since they wait far longer than they took. The write and the outcomes have their own.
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

fn checksum(Packed { digests_before, after, .. }: &Packed) -> u64 {
    let digests = digests_before.iter().copied().chain([(after.digest, after.log_digest)]);
    digests.fold(after.head.applied.0, |sum, (digest, of_log)| {
        layout::chain(sum, [digest.0, of_log.to_le_bytes()].as_flattened())
    })
}

fn packing_of(record: &GroupRecord) -> (u64, Generation) {
    (record.fingerprint(), record.state.generation)
}

fn kept(forecast: &Forecast) -> Option<&Mutex<Option<Foreseen>>> {
    forecast.result.downcast_ref::<Kept>().map(|kept| &kept.foreseen)
}

/// Lets `look` see what a forecast holds, in order to prefetch it.
pub fn peek(forecast: &Forecast, look: impl FnOnce(&Packed)) {
    if let Some(Some(Foreseen { packed, .. })) = kept(forecast).and_then(Mutex::try_lock).as_deref() {
        look(packed);
    }
}

/// [`Disk::forecast`](quorate_protocol::Disk::forecast). It takes no lock of the group's, since it changes nothing.
pub fn forecast(parts: &Parts, outlook: &Outlook, reach: Reach) -> Result<Vec<Forecast>> {
    let may_block = reach != Reach::Memory;
    if !may_block && outlook.entries.iter().map(Entry::size).sum::<usize>() > MAX_INLINE_BYTES {
        return Err(Error::WouldBlock);
    }
    let view = View::new(parts, outlook.group, reach);
    match view.as_ref().map_err(Error::clone).and_then(|view| foresee(parts, view, outlook, may_block)) {
        // The apply finds that out for itself, and marks the group.
        Err(Error::GroupDamaged(_)) => Ok(Vec::new()),
        forecasts => forecasts,
    }
}

fn foresee(parts: &Parts, view: &View, outlook: &Outlook, may_block: bool) -> Result<Vec<Forecast>> {
    let (group, mut state) = (outlook.group, view.record().state);
    let guards = SmallVec::<[_; 2]>::from_iter(outlook.earlier.iter().map_while(kept).map(Mutex::lock));
    let mut earlier = SmallVec::<[&GroupWrite; 2]>::new();
    for Foreseen { packed, base, packed_for, .. } in guards.iter().map_while(|it| it.as_ref()) {
        // An apply of several results may have left rows in other places than the next write expects them.
        let packing = packing_of(earlier.last().map_or(view.record(), |write| write.revised()));
        if (base.digest, base.installed, *packed_for) != (state.digest, state.installed, packing) {
            break;
        }
        earlier.push(&packed.write);
        state = packed.after;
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
        let writes = earlier.iter().copied().chain(made.iter().map(|it| &it.packed.write));
        let rows = Ahead { parts, base: &reading, writes: writes.collect() };
        let (base, packed_for) = (Base::of(&rows, &state, &catalog)?, packing_of(rows.record()));
        let execution = Execution::of(entry, (&rows, state), &catalog, Effort::Quick, &mut window)?;
        if execution.count() == 0 {
            break;
        }
        let packed = Packed::of(execution, &rows, rows.record())?;
        drop(rows);
        reading.check()?;
        let (checksum, work) = (checksum(&packed), began.elapsed() - spent);
        #[cfg(test)]
        packed.write.revised().rows().for_each(|(_, row)| crate::flips::before_checksum(b"forecast", row));
        (state, spent) = (packed.after, spent + work);
        made.push(Foreseen { packed, fetched: reading.into_fetched(), work, base, packed_for, checksum });
        room = room.saturating_sub(made[made.len() - 1].bytes());
    }
    if Window::is_worth_keeping(&window) {
        let displaced = parts.memory_of(group).windows.keep(group, state.digest, window);
        drop(displaced);
    }
    let wrap = |foreseen: Foreseen| {
        let (State { head, digest, installed, .. }, bytes) = (foreseen.packed.after, foreseen.bytes());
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
    let base = Base::of(&Reading::new(view, Fetched::default()), &state, catalog)?;
    let Some(mut all) = first.lock().take().filter(|it| it.base == base && it.is_sound()) else {
        return Ok(None);
    };
    let (mut later, mut head_row) = (Vec::new(), base.head_row);
    for next in forecasts[1..].iter().map_while(kept) {
        let Packed { write, after, .. } = later.last().unwrap_or(&*all.packed);
        head_row = write.get(HEAD_ROW)?.or(head_row);
        let continues = |next: &mut Foreseen| {
            all.work + next.work < MAX_WORK
                && (next.base.digest, next.base.installed) == (after.digest, after.installed)
                && (&next.base.head_row, &next.base.catalog) == (&head_row, catalog)
                && next.is_sound()
        };
        let Some(next) = next.lock().take_if(continues) else { break };
        later.push(*next.packed);
        all.fetched.append(next.fetched);
        all.work += next.work;
    }
    if !later.is_empty() || all.packed_for != packing_of(view.record()) {
        all.packed.join(later, view.record())?;
        view.check_record()?;
    }
    // The rest of the state says where this copy is kept, and that may have changed.
    let State { head, log_digest, digest, .. } = all.packed.after;
    all.packed.after = State { head, log_digest, digest, ..state };
    Ok(Some(all))
}

impl Foreseen {
    fn is_sound(&self) -> bool {
        self.checksum == checksum(&self.packed) && self.packed.write.is_sound()
    }

    fn bytes(&self) -> u64 {
        let Packed { write, outcomes, .. } = &*self.packed;
        let outcomes: usize = outcomes.iter().flatten().map(Bytes::len).sum();
        let own = size_of::<Kept>() + size_of::<Packed>() + self.fetched.bytes + outcomes;
        (own + write.revised().size() + write.keys().bytes()) as u64 + write.edits().bytes()
    }
}

/// A group's rows after some writes, the oldest first.
struct Ahead<'a> {
    parts: &'a Parts,
    base: &'a Reading<'a>,
    writes: SmallVec<[&'a GroupWrite; 2]>,
}

impl Ahead<'_> {
    fn record(&self) -> &GroupRecord {
        self.writes.last().map_or(self.base.view.record(), |write| write.revised())
    }
}

impl Rows for Ahead<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        if self.writes.is_empty() {
            return self.base.get(key);
        }
        if let Some(row) = self.record().get(key) {
            return Ok(Some(row));
        }
        match self.writes.iter().rev().find_map(|write| write.edits().get(key).transpose()) {
            Some(row) => row?.open(),
            // It has left the record, and has not overflowed.
            None if self.base.view.record().get(key).is_some() => Ok(None),
            None => self.base.get(key),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        let view =
            self.writes.iter().fold(self.base.view.clone(), |view, write| view.after(self.parts, write));
        view.scan(range, reverse, visit)
    }
}
