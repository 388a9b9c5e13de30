//! A group's record: its state and its busiest rows, in one value.
//!
//! RocksDB's cost goes by keys, and hardly by bytes. So the rows that nearly every write changes share a key
//! with the state, and so do all the small rows of a group that has few. Any other row is an *overflow row*,
//! with a key of its own. No row is in both places.
//!
//! The record also has the highest key of each kind among the overflow rows, its *ceiling*. Ids often rise with time, and nothing
//! is then looked up for a new entity.
//!
//! The rows have one checksum, which is made with the record and stays with it in memory and in the tables. A record
//! that has failed it is never given a good one, and neither is a revision of such a record.

use std::borrow::Cow;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use bytes::Bytes;
use quorate_entity::{RowChange, UNDO_ROW, is_busy, kind_of_row, shows_erasure};
use smallvec::SmallVec;

use super::undo::RecentSteps;
use crate::engine::layout::{self, State};
use crate::{Error, Result};

/// Of a key and its value. Every write to the group copies the record, so large rows overflow.
const MAX_ROW_BYTES: usize = 1024;
/// Beyond this, all but the busy rows overflow, for good.
const MAX_BYTES: usize = 3072;
/// Holds the key of every possible row.
pub const ALL_KEYS: Range<&[u8]> = &[]..&[0xff];

/// In a stored record, this and then the length of its [`RecentSteps`] may come before the pairs. No pair begins with so great a length.
const HAS_STEPS: [u8; 2] = [0xff; 2];

/// The key of the last pair, if the record has ceilings. Its value is pairs too, whose keys are the ceilings.
const CEILINGS: &[u8] = ALL_KEYS.end;
/// A group whose ceilings take more has none from then on, like one that was stored or installed without them.
const MAX_CEILINGS_BYTES: usize = 256;

type Row<'a> = (&'a [u8], &'a [u8]);

/// A group's state, and the rows that are stored with it. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct GroupRecord {
    pub state: State,
    /// Pairs, as [`put_pair`] writes them. The first is the two ends of [`GroupRecord::overflow`], and the others
    /// are the rows, in order. It is empty if the group has no rows.
    pairs: Bytes,
    /// Of `pairs`, as they were made.
    checksum: u64,
    /// They have checksums of their own.
    pub steps: RecentSteps,
}

impl GroupRecord {
    fn new(state: State, pairs: Bytes) -> GroupRecord {
        #[cfg(test)]
        crate::flips::before_checksum(b"record", &pairs);
        GroupRecord { state, checksum: checksum(&pairs), pairs, steps: RecentSteps::default() }
    }

    /// Whether its rows are still what they were when it was made. Whoever gives out any of them must ask this.
    pub fn is_sound(&self) -> bool {
        self.checksum == checksum(&self.pairs)
    }

    /// Prefetches its rows, all of which their check reads.
    pub fn prefetch(&self) {
        quorate_protocol::prefetch(&self.pairs[..]);
    }

    /// The record of a group that has no rows.
    pub fn empty(state: State) -> GroupRecord {
        GroupRecord::new(state, Bytes::new())
    }

    /// The record of a group that has only overflow rows.
    pub fn bare(state: State) -> GroupRecord {
        let mut pairs = Vec::new();
        put_pair(&mut pairs, (ALL_KEYS.start, ALL_KEYS.end));
        GroupRecord::new(state, pairs.into())
    }

    /// Reads what [`GroupRecord::encode`] wrote.
    pub fn decode(value: Bytes) -> Result<GroupRecord> {
        let broken = || Error::GroupDamaged("the group's record does not match its checksum".into());
        let (state, rest) = postcard::take_from_bytes(&value).map_err(|_| broken())?;
        let encoded_state = &value[..value.len() - rest.len()];
        let (pairs, checksums) = rest.split_last_chunk::<16>().ok_or_else(broken)?;
        let [of_state, of_pairs] = [0, 1].map(|n| u64::from_le_bytes(checksums.as_chunks().0[n]));
        if of_state != checksum(encoded_state) {
            return Err(broken());
        }
        let (steps, pairs) = match pairs.strip_prefix(&HAS_STEPS) {
            // Empty steps are never written. Whatever follows them could pass for steps once it is stored again.
            Some(rest) => postcard::take_from_bytes::<&[u8]>(rest)
                .ok()
                .filter(|(steps, _)| !steps.is_empty())
                .ok_or_else(broken)?,
            None => (&[][..], pairs),
        };
        // The rows outlive the steps, and must not keep their memory.
        let pairs = if steps.is_empty() { value.slice_ref(pairs) } else { Bytes::copy_from_slice(pairs) };
        Ok(GroupRecord { state, pairs, checksum: of_pairs, steps: RecentSteps(value.slice_ref(steps)) })
    }

    /// Replaces the contents of `out` with the record's value in RocksDB.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.clear();
        let mut state = [0; 2 * size_of::<State>()];
        out.extend_from_slice(postcard::to_slice(&self.state, &mut state).expect("a state is small"));
        let of_state = checksum(out);
        if !self.steps.is_empty() {
            out.extend_from_slice(&HAS_STEPS);
            out.extend_from_slice(&layout::encode(&self.steps.0));
        }
        out.extend_from_slice(&self.pairs);
        out.extend_from_slice([of_state, self.checksum].map(u64::to_le_bytes).as_flattened());
    }

    /// [`GroupRecord::encode`], into a new buffer.
    #[cfg(test)]
    pub fn encoded(&self) -> Vec<u8> {
        let mut value = Vec::new();
        self.encode(&mut value);
        value
    }

    /// The bytes that it takes, beside its state.
    pub fn size(&self) -> usize {
        self.pairs.len() + self.steps.0.len()
    }

    /// Whether both are clones of one record, which has rows. Every change makes a new one, and a record that is
    /// still held cannot have given its memory to another.
    pub fn is_same_version(&self, other: &GroupRecord) -> bool {
        !self.pairs.is_empty() && self.pairs.as_ptr() == other.pairs.as_ptr() && self.state == other.state
    }

    /// Stands for its rows, and for what it knows of the others.
    pub fn fingerprint(&self) -> u64 {
        self.checksum
    }

    fn pairs(&self) -> impl Iterator<Item = Row<'_>> {
        pairs(&self.pairs)
    }

    /// The rows that it holds, in order.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.pairs().skip(1).take_while(|&(key, _)| key != CEILINGS)
    }

    /// One of those rows.
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.peek(key).map(|value| self.pairs.slice_ref(value))
    }

    /// The same, where it lies.
    pub fn peek(&self, key: &[u8]) -> Option<&[u8]> {
        // Most keys differ in their first bytes, and then no function is called to compare them.
        self.rows().find(|&(own, _)| own.first() == key.first() && own == key).map(|(_, value)| value)
    }

    /// A span that holds the key of every overflow row. It is empty if the group never had one.
    pub fn overflow(&self) -> Range<&[u8]> {
        let (start, end) = self.pairs().next().unwrap_or_default();
        start..end
    }

    /// The ceilings, if they are known.
    fn ceilings(&self) -> Option<impl Iterator<Item = &[u8]>> {
        let stored = self.pairs().skip(1).find(|&(key, _)| key == CEILINGS).map(|(_, value)| value);
        Some(pairs(stored.or(self.overflow().is_empty().then_some(&[]))?).map(|(key, _)| key))
    }

    /// Whether some overflow row of the kind that this key begins with may have it, or a higher one.
    fn is_under_ceiling(&self, key: &[u8]) -> bool {
        let (Some(kind), Some(mut ceilings)) = (kind_of_row(key), self.ceilings()) else { return true };
        ceilings.any(|ceiling| ceiling.starts_with(kind) && key <= ceiling)
    }

    /// Whether an overflow row may have this key.
    pub fn may_overflow(&self, key: &[u8]) -> bool {
        // A record that has ceilings has seen all its rows written, and gives them up if this one overflows.
        let is_kept = key == UNDO_ROW && self.ceilings().is_some();
        self.overflow().contains(&key) && self.is_under_ceiling(key) && !is_kept
    }

    /// Whether a part of [`GroupRecord::overflow`] may hold any row.
    pub fn may_overflow_in(&self, range: &Range<&[u8]>) -> bool {
        kind_of_row(range.start) != kind_of_row(range.end) || self.is_under_ceiling(range.start)
    }

    /// The ceilings as they are stored once these rows have been written, unless they are not known.
    fn raised<'a>(&'a self, written: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
        let mut ceilings = SmallVec::<[_; 8]>::from_iter(self.ceilings()?.map(|key| (key, &[][..])));
        for key in written {
            if key == UNDO_ROW {
                return None;
            }
            let Some(kind) = kind_of_row(key) else { continue };
            match ceilings.iter_mut().find(|(ceiling, _)| ceiling.starts_with(kind)) {
                Some((ceiling, _)) => *ceiling = key.max(ceiling),
                None => ceilings.push((key, &[])),
            }
            if size(&ceilings) > MAX_CEILINGS_BYTES {
                return None;
            }
        }
        let mut stored = Vec::with_capacity(size(&ceilings));
        ceilings.into_iter().for_each(|pair| put_pair(&mut stored, pair));
        Some(stored)
    }

    /// Returns the record that has these changes, and what must change among the overflow rows at the same time.
    pub fn revise<'a>(
        &'a self,
        changes: impl Iterator<Item = RowChange<'a>>,
    ) -> (GroupRecord, Vec<RowChange<'a>>) {
        let (mut rows, mut passed, overflow) = (Vec::with_capacity(16), Vec::new(), self.overflow());
        rows.extend(self.rows());
        let mut is_erased = false;
        for (key, value) in changes {
            is_erased |= shows_erasure((key, value));
            let place = rows.binary_search_by_key(&key, |&(own, _)| own);
            let may_overflow = place.is_err() && overflow.contains(&key);
            // To move in from the overflow rows costs a deletion, which only a busy row earns back.
            let fits = |value: &&[u8]| key.len() + value.len() <= MAX_ROW_BYTES;
            let kept = value.filter(fits).filter(|_| !may_overflow || is_busy(key));
            match (place, kept) {
                (Ok(place), Some(value)) => rows[place].1 = value,
                (Ok(place), None) => drop(rows.remove(place)),
                (Err(place), Some(value)) => rows.insert(place, (key, value)),
                (Err(_), None) => {}
            }
            let left = value.filter(|_| kept.is_none());
            if left.is_some() || may_overflow {
                passed.push((key, left));
            }
        }
        let borrowed = |span: Range<&'a [u8]>| Cow::Borrowed(span.start)..Cow::Borrowed(span.end);
        let written = passed.iter().filter(|(_, value)| value.is_some());
        let mut overflow = written.fold(borrowed(overflow), |span, (key, _)| widened(span, key));
        if size(&rows) + overflow.start.len() + overflow.end.len() > MAX_BYTES {
            passed.extend(rows.extract_if(.., |(key, _)| !is_busy(key)).map(|(key, row)| (key, Some(row))));
            overflow = borrowed(ALL_KEYS);
        }
        let written = passed.iter().filter(|(_, value)| value.is_some()).map(|&(key, _)| key);
        // The span and the ceilings are made of keys, which an erased group must not keep (bug 5840).
        if is_erased && !overflow.is_empty() {
            overflow = borrowed(ALL_KEYS);
        }
        let ceilings = (!overflow.is_empty() && !is_erased).then(|| self.raised(written)).flatten();
        let mut rows: Vec<Row> = rows;
        rows.extend(ceilings.as_deref().map(|ceilings| (CEILINGS, ceilings)));
        let ends = (&overflow.start[..], &overflow.end[..]);
        let mut pairs = Vec::with_capacity(size(&[ends]) + size(&rows));
        put_pair(&mut pairs, ends);
        rows.into_iter().for_each(|row| put_pair(&mut pairs, row));
        // Only a check that comes after the copy speaks for the copy.
        let revised = GroupRecord::new(self.state, pairs.into());
        if !self.is_sound() {
            return (self.clone(), Vec::new());
        }
        (GroupRecord { steps: self.steps.clone(), ..revised }, passed)
    }
}

impl Hash for GroupRecord {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut state = [0; 2 * size_of::<State>()];
        hasher.write(postcard::to_slice(&self.state, &mut state).expect("a state is small"));
        (self.checksum, &self.steps).hash(hasher);
    }
}

/// That of nothing is zero, so the default record is sound.
fn checksum(bytes: &[u8]) -> u64 {
    if bytes.is_empty() { 0 } else { layout::chain(0, bytes) }
}

/// Extends a span of keys to hold one more.
fn widened<'a>(span: Range<Cow<'a, [u8]>>, key: &'a [u8]) -> Range<Cow<'a, [u8]>> {
    let start = if span.is_empty() || key < &span.start[..] { key.into() } else { span.start };
    start..if key >= &span.end[..] { [key, &[0]].concat().into() } else { span.end }
}

fn size(rows: &[Row]) -> usize {
    rows.iter().map(|(key, value)| 4 + key.len() + value.len()).sum()
}

fn put_pair(out: &mut Vec<u8>, (key, value): Row) {
    for part in [key, value] {
        out.extend(u16::try_from(part.len()).expect("a record holds only small things").to_le_bytes());
        out.extend_from_slice(part);
    }
}

fn pairs(mut rest: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || take_pair(&mut rest))
}

fn take_pair<'a>(rest: &mut &'a [u8]) -> Option<Row<'a>> {
    let mut take = || {
        let (length, after) = rest.split_first_chunk()?;
        let (part, after) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
        *rest = after;
        Some(part)
    };
    Some((take()?, take()?))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Bug 3076.
    #[test]
    fn a_damaged_record_that_is_revised_and_stored_stays_readable_and_damaged() {
        let (mut rng, mut decoded) = (fastrand::Rng::with_seed(0), 0);
        let change = || [(&b"a"[..], Some(&b"row"[..]))].into_iter();
        let sound = GroupRecord::default().revise(change()).0;
        for _ in 0..20_000 {
            let mut value = sound.encoded();
            let start = value.len() - 16 - sound.size();
            value[start..start + 6].fill_with(|| rng.choice([0, 2, 0xff, 0xff]).unwrap());
            let Ok(damaged) = GroupRecord::decode(value.into()) else { continue };
            let again = GroupRecord::decode(damaged.revise(change()).0.encoded().into()).unwrap();
            assert!(!again.is_sound() && again.pairs == damaged.pairs);
            decoded += 1;
        }
        assert!(decoded > 10_000);
    }

    #[test]
    fn every_row_is_in_exactly_one_place_where_a_reader_will_look() {
        let mut rng = fastrand::Rng::with_seed(0);
        let keys: Vec<Vec<u8>> =
            (b'a'..=b'm').map(|byte| vec![byte]).chain([vec![b'c', 0], vec![b'k'; 5000]]).collect();
        let entity = |kind, id: &[u8]| [&[b'e', kind, 0, 1], id].concat();
        let entities = (0..12).map(|id| entity(b'A' + id % 3, &[id])).chain([entity(b'A', &[5; 300])]);
        let keys = Vec::from_iter(keys.into_iter().chain(entities).chain([UNDO_ROW.to_vec()]));
        assert_eq!(keys.iter().filter_map(|key| kind_of_row(key)).count(), 13);
        let mut spared = 0;
        for _ in 0..2000 {
            let (mut record, mut overflow, mut all) =
                (GroupRecord::default(), BTreeMap::new(), BTreeMap::new());
            for turn in 0..12 {
                let value = vec![turn; rng.choice([0, 10, 10, 600, 1023, 1024]).unwrap()];
                let change = |_| (&rng.choice(&keys).unwrap()[..], (rng.u8(..4) > 0).then_some(&value[..]));
                let changes: BTreeMap<_, _> = (0..3).map(change).collect();
                let (revised, passed) = record.revise(changes.clone().into_iter());
                for (rows, changes) in [(&mut overflow, passed), (&mut all, Vec::from_iter(changes))] {
                    for (key, value) in changes {
                        rows.remove(key);
                        rows.extend(value.map(|value| (key.to_vec(), value.to_vec())));
                    }
                }
                record = GroupRecord::decode(revised.encoded().into()).unwrap();

                assert!(record.size() <= MAX_BYTES + MAX_CEILINGS_BYTES + 9 && record.rows().is_sorted());
                assert!(overflow.keys().all(|key| record.may_overflow(key)));
                spared += keys
                    .iter()
                    .filter(|key| record.overflow().contains(&&key[..]) && !record.may_overflow(key))
                    .count();
                let range = &rng.choice(&keys).unwrap()[..]..&rng.choice(&keys).unwrap()[..];
                assert!(
                    record.may_overflow_in(&range) || !overflow.keys().any(|key| range.contains(&&key[..]))
                );
                let mut found = Vec::from_iter(overflow.clone());
                found.extend(record.rows().map(|(key, value)| (key.to_vec(), value.to_vec())));
                found.sort();
                assert_eq!(found, Vec::from_iter(all.clone()));
            }
        }
        assert!(spared > 10_000, "{spared}");
    }
}
