//! The rows of an index, and how a write changes them.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{GroupIndex, Index, Profile, State, excerpt, global};
use crate::due::{expiry_row, is_for_expiry};
use crate::indexed::each_value;
use crate::message::wire::{put_varint, take_bytes, take_varint, varint_size};
use crate::query::VERSION_PROPERTY;
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::write::{Budget, Interrupt, Work};
use crate::{Changes, Corrupt, Meter, layout, ordered};

/// An entity up to this size is copied into its index row, so that a listing is one scan.
const MAX_COVERED_BYTES: usize = 1000;
/// A larger one's excerpt is copied instead, if it has at most this size, and all its copies take at most a quarter of the entity's.
const MAX_EXCERPT_BYTES: usize = 4096;
/// An entity with arrays has a row for each combination of its values. The keys of those rows may take this
/// many times the entity's size, which keeps the cost of a write in proportion to the request.
const MAX_GROWTH: usize = 32;
/// A writer can pad an entity at no cost, so its rows have absolute limits too. They admit as many as Datastore does.
const MAX_ROWS: usize = 20_000;
const MAX_KEY_BYTES: usize = 4 << 20;
/// One key may hold two of the longest values that can be indexed, and a long path. The store's tables repeat long
/// keys in their own indexes, and a small entity must not fill those.
const MAX_BYTES_PER_KEY: usize = 4096;
/// What a row takes in memory and in a write, beside its key and its value.
const ROW_OVERHEAD_BYTES: usize = 128;
const WORK_PER_ROW_BYTE: Work = 4;
/// The work of finding one column's values, for each byte of an entity.
const WORK_PER_ENTITY_BYTE: Work = 2;

// The flags with which the value of an index row begins.
const ONLY: u8 = 1;
const COVERED: u8 = 2;
const EXCERPT: u8 = 4;

/// The value of an index row.
pub struct Row<'a> {
    /// The entity has no other row in this index.
    pub only: bool,
    /// The entity's path takes this much of the end of the row's key.
    pub path_length: usize,
    /// A copy of the entity's row, if that is small and the entity has only this row in the index, or else of its excerpt.
    pub covered: Option<&'a [u8]>,
    /// The copy is an [excerpt].
    pub is_excerpt: bool,
}

impl<'a> Row<'a> {
    /// Decodes the value of an index row.
    #[inline]
    pub fn parse(mut value: &'a [u8]) -> Result<Row<'a>, Corrupt> {
        let mut parse = || {
            let flags = value.split_off_first().filter(|&&flags| flags <= ONLY | COVERED | EXCERPT)?;
            let path_length = take_varint(&mut value)?.try_into().ok()?;
            let covered = if flags & COVERED == 0 { None } else { Some(take_bytes(&mut value)?) };
            Some(Row { only: flags & ONLY != 0, path_length, covered, is_excerpt: flags & EXCERPT != 0 })
        };
        parse().ok_or(Corrupt("an index row"))
    }

    fn encode(&self) -> Bytes {
        let size = |number: usize| varint_size(number as u64);
        let copy_size = self.covered.map_or(0, |copy| size(copy.len()) + copy.len());
        let mut value = Vec::with_capacity(1 + size(self.path_length) + copy_size);
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        value.push(
            flag(self.only, ONLY) | flag(self.covered.is_some(), COVERED) | flag(self.is_excerpt, EXCERPT),
        );
        put_varint(&mut value, self.path_length as u64);
        if let Some(copy) = self.covered {
            put_varint(&mut value, copy.len() as u64);
            value.extend_from_slice(copy);
        }
        value.into()
    }
}

/// Some keys or values. An entity without arrays has one of each.
type Several = SmallVec<[ShortBytes; 1]>;

/// The rows that one entity has in one index. They all have the same value.
#[derive(Default)]
pub(super) struct EntityRows {
    keys: Several,
    value: Bytes,
}

impl EntityRows {
    /// The changes that put the rows.
    pub fn into_changes(self) -> impl Iterator<Item = (Vec<u8>, Option<Bytes>)> {
        let values = std::iter::repeat_n(Some(self.value), self.keys.len());
        self.keys.into_iter().map(|key| key.to_vec()).zip(values)
    }
}

/// Whether any of the indexes must follow a write of the entity whose row has this key.
pub fn follows(indexes: &[GroupIndex], row: &[u8]) -> bool {
    indexes.iter().any(|held| held.follows(row))
}

impl GroupIndex {
    /// Whether writes maintain it.
    pub(crate) fn is_kept_up(&self) -> bool {
        self.state.kept().is_some()
    }

    /// Whether store format 11 has left it in a state from which building it again would make it serve more.
    pub(super) fn is_outdated(&self) -> bool {
        self.state == State::Unfit || self.state.ready().is_some_and(|profile| !profile.has_excerpts)
    }

    /// Whether store format 11 has built it with a column of versions. No entity had a value of that, and so none got a row.
    pub fn lacks_versions(&self) -> bool {
        self.is_outdated() && self.index.columns.iter().any(|sort| sort.property == VERSION_PROPERTY)
    }

    pub(super) fn follows(&self, row: &[u8]) -> bool {
        self.is_kept_up() && layout::is_of_kind(row, self.index.kind.as_bytes())
    }
}

/// Brings the indexes in step with a write of the entity in `row`, given its value before and after.
/// An index that would take more than the budget allows is dropped, to be built again in the background.
pub fn revise<E: From<Corrupt>>(
    indexes: &mut [GroupIndex],
    row: &[u8],
    [before, after]: [Option<&[u8]>; 2],
    changes: &mut Changes,
    budget: &mut Budget,
) -> Result<(), Interrupt<E>> {
    let (_, path) = layout::split_entity_row(row)?;
    let bytes = [before, after].into_iter().flatten().map(<[u8]>::len).sum::<usize>();
    for held in indexes.iter_mut().filter(|held| held.follows(row)) {
        let columns = held.index.columns.len().saturating_sub(1);
        let can_look = budget.index((bytes * columns) as Work * WORK_PER_ENTITY_BYTE)?;
        let (mut old, mut new) = (Several::new(), EntityRows::default());
        if let Some(before) = before.filter(|_| can_look) {
            old = keys(held, path, before)?.0;
        }
        if let Some(after) = after.filter(|_| can_look) {
            new = rows(held, path, after)?;
        }
        let keys = old.iter().chain(&new.keys).map(|key| ROW_OVERHEAD_BYTES + key.len()).sum::<usize>();
        if can_look && budget.index((keys + new.keys.len() * new.value.len()) as Work * WORK_PER_ROW_BYTE)? {
            if old != new.keys {
                changes.extend(old.iter().map(|key| (key.to_vec(), None)));
            }
            changes.extend(new.into_changes());
        } else {
            held.state = State::DROPPED;
        }
    }
    Ok(())
}

/// Adds to `changes` what becomes of one index if the entity in `row` changes from one value to another. It has no budget.
pub(super) fn replace(
    held: &mut GroupIndex,
    row: &[u8],
    [before, after]: [Option<&[u8]>; 2],
    changes: &mut Changes,
) -> Result<(), Corrupt> {
    let (_, path) = layout::split_entity_row(row)?;
    if let Some(before) = before {
        changes.extend(keys(held, path, before)?.0.iter().map(|key| (key.to_vec(), None)));
    }
    if let Some(after) = after {
        changes.extend(rows(held, path, after)?.into_changes());
    }
    Ok(())
}

/// The rows of an entity in one index, whose profile takes note of it.
pub(super) fn rows(held: &mut GroupIndex, path: &[u8], entity: &[u8]) -> Result<EntityRows, Corrupt> {
    let (keys, profile) = keys(held, path, entity)?;
    held.state.note(profile);
    let only = keys.len() == 1;
    if is_for_expiry(&held.index) || held.index.is_global() {
        let value = Row { only, path_length: 0, covered: None, is_excerpt: false }.encode();
        return Ok(EntityRows { keys, value });
    }
    let mut excerpt = None;
    if entity.len() > MAX_COVERED_BYTES
        && !keys.is_empty()
        && held.state.kept().is_some_and(|(_, profile)| profile.has_excerpts)
    {
        let room = MAX_EXCERPT_BYTES.min(entity.len() / 4 / keys.len());
        excerpt = Some(excerpt::of(entity)?).filter(|excerpt| excerpt.len() <= room);
    }
    let covered = (only && entity.len() <= MAX_COVERED_BYTES).then_some(entity).or(excerpt.as_deref());
    let value = Row { only, path_length: path.len(), covered, is_excerpt: excerpt.is_some() }.encode();
    Ok(EntityRows { keys, value })
}

/// The keys of an entity's rows, and the profile of an index that has only this entity.
fn keys(held: &GroupIndex, path: &[u8], entity: &[u8]) -> Result<(Several, Profile), Corrupt> {
    if is_for_expiry(&held.index) {
        return Ok((Several::from_iter(expiry_row(held, path, entity)?), Profile::EMPTY));
    }
    let frame = || global::frame(&held.index, &Stored::parse(entity)?.key()?, path);
    let frame = held.index.is_global().then(frame).transpose()?;
    let outsized = || {
        let key = match &frame {
            Some([front, _, end]) => {
                ShortBytes::join(&[&layout::index_prefix(held.number), front, &[global::OUTSIZED], end])
            }
            None => ShortBytes::join(&[&layout::outsized_prefix(held.number), path]),
        };
        Ok((Several::from_buf([key]), Profile { has_outsized: true, ..Profile::EMPTY }))
    };
    let mut profile = Profile::EMPTY;
    let Index { depth, columns, .. } = &held.index;
    let lineage = frame.as_ref().map_or_else(|| layout::lineage_at(path, *depth), |[front, ..]| Some(front));
    let (Some(lineage), Some((by_key, by_values))) = (lineage, columns.split_last()) else {
        return Ok((Several::new(), profile));
    };
    let (stored, meter) = (Stored::parse(entity)?, Meter::allowing(u64::MAX));
    let (mut keys, mut values) = (Several::from_buf([layout::index_prefix(held.number)]), Several::new());
    keys[0].append(lineage);
    for (column, sort) in by_values.iter().enumerate() {
        values.clear();
        each_value(stored, &[&sort.property], &meter, &mut |found| {
            if let Some(value) = ordered::value(found.content) {
                values.push(value);
            }
        })?;
        if values.len() > 1 {
            values.sort_unstable();
            values.dedup();
        }
        let bytes = |parts: &[ShortBytes]| parts.iter().map(|part| part.len()).sum::<usize>();
        let grown = (bytes(&keys) + keys.len() * path.len()) * values.len() + keys.len() * bytes(&values);
        if grown > MAX_KEY_BYTES.min(MAX_GROWTH * entity.len()) || keys.len() * values.len() > MAX_ROWS {
            return outsized();
        }
        if values.len() != 1 {
            *if values.is_empty() { &mut profile.gaps } else { &mut profile.arrays } |= Profile::bit(column);
            keys = keys.into_iter().flat_map(|key| std::iter::repeat_n(key, values.len())).collect();
        }
        for (key, value) in keys.iter_mut().zip(values.iter().cycle()) {
            ordered::directed(key, value, sort.descending);
        }
    }
    keys.iter_mut().for_each(|key| match &frame {
        Some([_, root, end]) => [root, end].into_iter().for_each(|part| key.append(part)),
        None => ordered::directed(key, path, by_key.descending),
    });
    if keys.iter().all(|key| key.len() <= MAX_BYTES_PER_KEY) { Ok((keys, profile)) } else { outsized() }
}
