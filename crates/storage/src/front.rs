//! A group's front: its state and its busiest rows, in one value.
//!
//! RocksDB's cost goes by keys, and hardly by bytes. So the rows that nearly every write changes
//! share a key with the state, and so do all the small rows of a group that has few. A row is either
//! in the front or behind it, under a key of its own, and never both.

use std::ops::Range;

use bytes::Bytes;
use quorate_entity::{RowChange, is_busy};

use crate::layout::{self, State};
use crate::{Error, Result};

/// Of a key and its value. Every write to the group copies the front, so large rows stay behind it.
const MAX_ROW_BYTES: usize = 1024;
/// Beyond this, all but the busy rows move behind, for good.
const MAX_BYTES: usize = 3072;
pub const ALL_KEYS: Range<&[u8]> = &[]..&[0xff];

type Row<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Debug, Default)]
pub struct Front {
    pub state: State,
    /// Holds the key of every row that is behind. What lies outside it needs no look there.
    behind: Range<Bytes>,
    /// In order, each as [`put_pair`] writes it.
    rows: Bytes,
}

impl Front {
    /// Of a group that has no rows.
    pub fn empty(state: State) -> Front {
        Front { state, ..Front::default() }
    }

    /// Of a group whose rows are all behind.
    pub fn bare(state: State) -> Front {
        Front { state, behind: ALL_KEYS.start.into()..ALL_KEYS.end.into(), rows: Bytes::new() }
    }

    pub fn decode(value: Bytes) -> Result<Front> {
        let unreadable = || Error::Unreadable("a group's front is cut short".into());
        let (state, mut rest) = postcard::take_from_bytes(&value)?;
        let (start, end) = take_pair(&mut rest).ok_or_else(unreadable)?;
        let rows = value.slice_ref(rest);
        while !rest.is_empty() {
            take_pair(&mut rest).ok_or_else(unreadable)?;
        }
        Ok(Front { state, behind: value.slice_ref(start)..value.slice_ref(end), rows })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut value = layout::encode_with_room(&self.state, self.size());
        put_pair(&mut value, (&self.behind.start, &self.behind.end));
        value.extend_from_slice(&self.rows);
        value
    }

    /// The bytes that it takes, beside its state.
    pub fn size(&self) -> usize {
        size(&[(&self.behind.start, &self.behind.end)]) + self.rows.len()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let mut rest = &self.rows[..];
        std::iter::from_fn(move || take_pair(&mut rest))
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.rows().find(|&(own, _)| own == key).map(|(_, value)| self.rows.slice_ref(value))
    }

    /// The keys that may be behind. It is empty if no row ever was.
    pub fn behind(&self) -> Range<&[u8]> {
        &self.behind.start[..]..&self.behind.end[..]
    }

    /// Returns the front that has these changes, and what must change behind it in the same write.
    pub fn revise<'a>(&'a self, changes: impl Iterator<Item = RowChange<'a>>) -> (Front, Vec<RowChange<'a>>) {
        let (mut rows, mut passed) = (self.rows().collect::<Vec<_>>(), Vec::new());
        for (key, value) in changes {
            let place = rows.binary_search_by_key(&key, |&(own, _)| own);
            let may_be_behind = place.is_err() && self.behind().contains(&key);
            // To move in from behind costs a deletion, which only a busy row earns back.
            let fits = |value: &&[u8]| key.len() + value.len() <= MAX_ROW_BYTES;
            let kept = value.filter(fits).filter(|_| !may_be_behind || is_busy(key));
            match (place, kept) {
                (Ok(place), Some(value)) => rows[place].1 = value,
                (Ok(place), None) => drop(rows.remove(place)),
                (Err(place), Some(value)) => rows.insert(place, (key, value)),
                (Err(_), None) => {}
            }
            let left = value.filter(|_| kept.is_none());
            if left.is_some() || may_be_behind {
                passed.push((key, left));
            }
        }
        let written = passed.iter().filter(|(_, value)| value.is_some());
        let mut behind = written.fold(self.behind.clone(), |span, (key, _)| widened(span, key));
        if size(&rows) + behind.start.len() + behind.end.len() > MAX_BYTES {
            passed.extend(rows.extract_if(.., |(key, _)| !is_busy(key)).map(|(key, row)| (key, Some(row))));
            behind = Front::bare(self.state).behind;
        }
        let mut packed = Vec::with_capacity(size(&rows));
        rows.into_iter().for_each(|row| put_pair(&mut packed, row));
        (Front { state: self.state, behind, rows: packed.into() }, passed)
    }
}

fn widened(mut span: Range<Bytes>, key: &[u8]) -> Range<Bytes> {
    if span.is_empty() || key < &span.start[..] {
        span.start = Bytes::copy_from_slice(key);
    }
    if key >= &span.end[..] {
        span.end = [key, &[0]].concat().into();
    }
    span
}

fn size(rows: &[Row]) -> usize {
    rows.iter().map(|(key, value)| 4 + key.len() + value.len()).sum()
}

fn put_pair(out: &mut Vec<u8>, (key, value): Row) {
    for part in [key, value] {
        out.extend(u16::try_from(part.len()).expect("a front holds only small things").to_le_bytes());
        out.extend_from_slice(part);
    }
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

    #[test]
    fn every_row_is_in_exactly_one_place_where_a_reader_will_look() {
        let mut rng = fastrand::Rng::with_seed(0);
        let keys: Vec<Vec<u8>> =
            (b'a'..=b'm').map(|byte| vec![byte]).chain([vec![b'c', 0], vec![b'k'; 5000]]).collect();
        for _ in 0..2000 {
            let (mut front, mut behind, mut all) = (Front::default(), BTreeMap::new(), BTreeMap::new());
            for turn in 0..12 {
                let value = vec![turn; rng.choice([0, 10, 10, 600, 1023, 1024]).unwrap()];
                let change = |_| (&rng.choice(&keys).unwrap()[..], (rng.u8(..4) > 0).then_some(&value[..]));
                let changes: BTreeMap<_, _> = (0..3).map(change).collect();
                let (revised, passed) = front.revise(changes.clone().into_iter());
                for (rows, changes) in [(&mut behind, passed), (&mut all, Vec::from_iter(changes))] {
                    for (key, value) in changes {
                        rows.remove(key);
                        rows.extend(value.map(|value| (key.to_vec(), value.to_vec())));
                    }
                }
                front = Front::decode(revised.encode().into()).unwrap();

                assert!(front.rows.len() <= MAX_BYTES && front.rows().is_sorted());
                assert!(behind.keys().all(|key| front.behind().contains(&&key[..])));
                let mut found = Vec::from_iter(behind.clone());
                found.extend(front.rows().map(|(key, value)| (key.to_vec(), value.to_vec())));
                found.sort();
                assert_eq!(found, Vec::from_iter(all.clone()));
            }
        }
    }
}
