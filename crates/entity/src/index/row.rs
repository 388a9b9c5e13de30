//! The rows of an index, and how a write changes them.

use bytes::Bytes;

use super::{Held, Index, State};
use crate::stored::Stored;
use crate::{Changes, Corrupt, layout, ordered};

/// An entity up to this size is copied into its index row, so that a listing is one scan.
const MOST_COVERED_BYTES: usize = 1000;
/// Arrays multiply: an entity has a row for each combination of its values. Their keys may take
/// this many times its own size, which keeps the cost of a write in proportion to the request.
const MOST_GROWTH: usize = 32;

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

/// Brings the indexes in step with a write of the entity in `row`.
pub fn revise(
    indexes: &mut [Held],
    row: &[u8],
    before: Option<&[u8]>,
    after: Option<&[u8]>,
    changes: &mut Changes,
) -> Result<(), Corrupt> {
    let (_, path) = layout::split_entity_row(row)?;
    for held in indexes.iter_mut().filter(|held| held.follows(row)) {
        if let Some(before) = before {
            changes.extend(keys(held, path, before)?.into_iter().flatten().map(|key| (key, None)));
        }
        if let Some(after) = after {
            add(held, path, after, changes)?;
        }
    }
    Ok(())
}

/// Puts an entity's rows, or gives the index up if they are too many.
pub(super) fn add(held: &mut Held, path: &[u8], entity: &[u8], changes: &mut Changes) -> Result<(), Corrupt> {
    let Some(keys) = keys(held, path, entity)? else {
        held.state = State::Clearing { next: Vec::new(), unfit: true };
        return Ok(());
    };
    let only = keys.len() == 1;
    let covered = (only && entity.len() <= MOST_COVERED_BYTES).then_some(entity);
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
        if grown > MOST_GROWTH * entity.len() {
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
