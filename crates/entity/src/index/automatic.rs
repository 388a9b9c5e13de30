//! Automatic indexes: those that a group gets because a query had to scan many rows without them.
//!
//! Any reader can cause one, so a group has only a few, their definitions are short, and they can be replaced.

use super::{GroupIndex, Index, State};
use crate::head::Head;
use crate::{Changes, Rows, layout};

/// How many automatic indexes a group may have, beyond those that are declared.
const MAX_AUTOMATIC: usize = 8;
/// The longest definition of such an index. Every write to the group rewrites the head that holds it.
const MAX_AUTOMATIC_BYTES: usize = 256;

/// What a long scan asks of its group's indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexRequest {
    /// This index would have served the scan. Pass it to [`upkeep`](crate::upkeep).
    Build(Index),
    /// An index would have served the scan, but the group has as many as it may. See [`make_room`].
    MakeRoom,
}

/// Whether a group that has the indexes `held` may get `index` as an automatic one.
pub fn has_room_for(held: &[GroupIndex], index: &Index) -> bool {
    matches!(wish_for(held, index.clone()), Some(IndexRequest::Build(_)))
}

/// What a group with these indexes should do to get `index`, if it may have it and does not yet.
pub fn wish_for(held: &[GroupIndex], index: Index) -> Option<IndexRequest> {
    let columns = index.columns.iter().map(|sort| 16 + sort.property.len());
    let is_short = index.kind.len() + columns.sum::<usize>() <= MAX_AUTOMATIC_BYTES;
    match held.iter().find(|held| held.index == index) {
        Some(same) => same.is_outdated().then_some(IndexRequest::Build(index)),
        None => {
            is_short.then(|| if is_full(held) { IndexRequest::MakeRoom } else { IndexRequest::Build(index) })
        }
    }
}

fn is_full(held: &[GroupIndex]) -> bool {
    held.iter().filter(|held| !held.declared).count() >= MAX_AUTOMATIC
}

/// Marks the oldest automatic index of a group that has no place left, for [`upkeep`](crate::upkeep) to drop.
/// If it is still in use, a later scan asks for it again. Callers must do this seldom, or a reader could keep
/// the group building indexes. Nothing else may write the group between taking `rows` and writing the changes.
pub fn make_room<R: Rows>(rows: &R) -> Result<Option<Changes>, R::Error> {
    let Some(mut head) = Head::load(rows)?.filter(|head| is_full(&head.indexes)) else { return Ok(None) };
    if let Some(oldest) = head.indexes.iter_mut().find(|held| !held.declared) {
        oldest.state = State::DROPPED;
    }
    Ok(Some(Changes::from([(layout::HEAD.to_vec(), Some(head.encode()))])))
}
