//! The rows of an index, and how a write changes them.

use bytes::Bytes;

use super::{Held, Index, State};
use crate::stored::Stored;
use crate::write::{Budget, Interrupt, Work};
use crate::{Changes, Corrupt, layout, ordered};

/// An entity up to this size is copied into its index row, so that a listing is one scan.
const MAX_COVERED_BYTES: usize = 1000;
/// Arrays multiply: an entity has a row for each combination of its values. Their keys may take
/// this many times its own size, which keeps the cost of a write in proportion to the request.
const MAX_GROWTH: usize = 32;
/// Padding makes an entity large at no cost to its writer, so its keys have an absolute limit too.
const MAX_KEY_BYTES: usize = 256 << 10;
/// What a row takes in memory and in a write, beside its key and its value.
const ROW_OVERHEAD_BYTES: usize = 128;
const WORK_PER_ROW_BYTE: Work = 4;
/// For finding a column's values in one byte of an entity.
const WORK_PER_ENTITY_BYTE: Work = 2;

/// The value of an index row.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Row<'a> {
    /// The entity has no other row in this index.
    pub only: bool,
    /// The entity's path takes this much of the end of the row's key.
    pub path_length: usize,
    /// A copy of the entity's row.
    pub covered: Option<&'a [u8]>,
}

impl<'a> Row<'a> {
    pub fn parse(value: &'a [u8]) -> Result<Row<'a>, Corrupt> {
        postcard::from_bytes(value).map_err(|_| Corrupt("an index row"))
    }

    fn encode(&self) -> Bytes {
        // Serde would write the copy byte by byte. Its length, then its bytes, are the same thing.
        let copy = self.covered.unwrap_or_default();
        let start = (self.only, self.path_length, self.covered.map(<[u8]>::len));
        let mut value =
            postcard::to_io(&start, Vec::with_capacity(copy.len() + 8)).expect("a vector takes any value");
        value.extend_from_slice(copy);
        value.into()
    }
}

/// Whether a write of the entity in `row` concerns any index.
pub fn follows(indexes: &[Held], row: &[u8]) -> bool {
    indexes.iter().any(|held| held.follows(row))
}

impl Held {
    fn follows(&self, row: &[u8]) -> bool {
        matches!(self.state, State::Building { .. } | State::Ready)
            && row.starts_with(&layout::kind_prefix(&self.index.kind))
    }
}

/// Brings the indexes in step with a write of the entity in `row`, given its value before and after.
/// An index that would take more than the budget allows is dropped, to be built again in the background.
pub fn revise<E: From<Corrupt>>(
    indexes: &mut [Held],
    row: &[u8],
    [before, after]: [Option<&[u8]>; 2],
    changes: &mut Changes,
    budget: &mut Budget,
) -> Result<(), Interrupt<E>> {
    let (_, path) = layout::split_entity_row(row)?;
    let bytes = [before, after].into_iter().flatten().map(<[u8]>::len).sum::<usize>();
    for held in indexes.iter_mut().filter(|held| held.follows(row)) {
        let mut rows = Vec::new();
        let columns = held.index.columns.len() - 1;
        let can_look = budget.index((bytes * columns) as Work * WORK_PER_ENTITY_BYTE)?;
        if let Some(before) = before.filter(|_| can_look) {
            rows.extend(keys(held, path, before)?.into_iter().flatten().map(|key| (key, None)));
        }
        if let Some(after) = after.filter(|_| can_look) {
            add(held, path, after, &mut rows)?;
        }
        let size = |(key, value): &(Vec<u8>, Option<Bytes>)| {
            (ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len)) as Work
        };
        if can_look && budget.index(rows.iter().map(size).sum::<Work>() * WORK_PER_ROW_BYTE)? {
            changes.extend(rows);
        } else if held.follows(row) {
            held.state = State::Clearing { next: Vec::new(), unfit: false };
        }
    }
    Ok(())
}

/// Puts an entity's rows, or gives the index up if they are too many.
pub(super) fn add(
    held: &mut Held,
    path: &[u8],
    entity: &[u8],
    changes: &mut impl Extend<(Vec<u8>, Option<Bytes>)>,
) -> Result<(), Corrupt> {
    let Some(keys) = keys(held, path, entity)? else {
        held.state = State::Clearing { next: Vec::new(), unfit: true };
        return Ok(());
    };
    let only = keys.len() == 1;
    let covered = (only && entity.len() <= MAX_COVERED_BYTES).then_some(entity);
    let value = Row { only, path_length: path.len(), covered }.encode();
    changes.extend(keys.into_iter().map(|key| (key, Some(value.clone()))));
    Ok(())
}

/// The keys of an entity's rows, unless they are too many.
fn keys(held: &Held, path: &[u8], entity: &[u8]) -> Result<Option<Vec<Vec<u8>>>, Corrupt> {
    let Index { depth, columns, .. } = &held.index;
    let (Some(lineage), Some((by_key, by_values))) = (layout::lineage_at(path, *depth), columns.split_last())
    else {
        return Ok(Some(Vec::new()));
    };
    let stored = Stored::parse(entity)?;
    let mut keys = vec![layout::index_prefix(held.number)];
    keys[0].extend_from_slice(lineage);
    for sort in by_values {
        let values = stored.ordered(&sort.property)?;
        let bytes = |parts: &[Vec<u8>]| parts.iter().map(Vec::len).sum::<usize>();
        let grown = (bytes(&keys) + keys.len() * path.len()) * values.len() + keys.len() * bytes(&values);
        if grown > MAX_KEY_BYTES.min(MAX_GROWTH * entity.len()) {
            return Ok(None);
        }
        if values.len() != 1 {
            keys = keys.into_iter().flat_map(|key| std::iter::repeat_n(key, values.len())).collect();
        }
        for (key, value) in keys.iter_mut().zip(values.iter().cycle()) {
            ordered::directed(key, value, sort.descending);
        }
    }
    keys.iter_mut().for_each(|key| ordered::directed(key, path, by_key.descending));
    Ok(Some(keys))
}
