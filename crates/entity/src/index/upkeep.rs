//! Building and dropping a group's indexes, in steps short enough for writes to go on between them.

use super::{Catalog, GroupIndex, Index, State, has_room_for, row};
use crate::head::{Head, HeadSummary};
use crate::ordered::Edge;
use crate::rows::{continue_if, memory_of_change, try_scan};
use crate::short_bytes::ShortBytes;
use crate::{Changes, Rows, layout};

/// One step looks at about this many rows, and at about this many bytes of entities.
const STEP_ROWS: usize = 256;
const STEP_BYTES: usize = 1 << 20;

/// Takes one step towards the group having the catalog's indexes and `wanted`, and no rows of dropped ones.
/// Returns `None` if nothing is left to do. Nothing else may write the group between taking `rows` and
/// writing the changes.
pub fn upkeep<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    wanted: Option<&Index>,
) -> Result<Option<Changes>, R::Error> {
    let Some(mut head) = Head::load(rows)? else { return Ok(None) };
    let before = head.encode();
    enlist(&mut head.indexes, catalog, wanted);

    let mut changes = Changes::new();
    for place in 0..head.indexes.len() {
        let held = &mut head.indexes[place];
        match &held.state {
            State::Ready | State::Unfit => continue,
            State::Building { next } => build(rows, next[..].into(), held, &mut changes)?,
            &State::Clearing { ref next, unfit } => match clear(rows, held.number, next, &mut changes)? {
                Some(next) => held.state = State::Clearing { next, unfit },
                None if unfit => held.state = State::Unfit,
                None => drop(head.indexes.remove(place)),
            },
        }
        break;
    }
    let after = head.encode();
    Ok((after != before).then(|| {
        changes.insert(layout::HEAD.to_vec(), Some(after));
        changes
    }))
}

/// The changes that give another state of a group the complete indexes that it has `now`. That state has the index rows of `now`
/// so far, and differs only in the rows `changed`. If the changes would take more memory than there is `room`, it gets no index.
pub fn carry_indexes<'a, R: Rows>(
    now: &R,
    other: &impl Rows<Error = R::Error>,
    changed: impl Iterator<Item = &'a Vec<u8>>,
    mut room: usize,
) -> Result<Changes, R::Error> {
    let mut changes = Changes::new();
    let Some(mut head) = Head::load(other)? else { return Ok(changes) };
    head.indexes = HeadSummary::load(now)?.indexes;
    head.indexes.retain(|held| held.state == State::Ready);
    'rows: for key in changed {
        if row::follows(&head.indexes, key) {
            let (from, to) = (now.get(key)?, other.get(key)?);
            for held in head.indexes.iter_mut().filter(|held| held.follows(key)) {
                let mut more = Changes::new();
                row::replace(held, key, [from.as_deref(), to.as_deref()], &mut more)?;
                let bytes: usize = more.iter().map(|(key, row)| memory_of_change(key, row)).sum();
                if bytes > room {
                    (head.indexes, changes) = Default::default();
                    break 'rows;
                }
                room -= bytes;
                changes.extend(more);
            }
        }
    }
    changes.insert(layout::HEAD.to_vec(), Some(head.encode()));
    Ok(changes)
}

/// Marks the indexes that are to be dropped, and adds those that are to be built.
fn enlist(indexes: &mut Vec<GroupIndex>, catalog: &Catalog, wanted: Option<&Index>) {
    for held in indexes.iter_mut() {
        let declared = catalog.indexes.contains(&held.index);
        if held.declared && !declared {
            held.state = State::Clearing { next: Vec::new(), unfit: false };
        }
        held.declared = declared;
    }
    for (index, declared) in
        catalog.indexes.iter().map(|index| (index, true)).chain(wanted.map(|index| (index, false)))
    {
        let is_new = indexes.iter().all(|held| held.index != *index);
        if is_new && (declared || has_room_for(indexes, index)) {
            let number = (0..u32::MAX).find(|&number| indexes.iter().all(|held| held.number != number));
            let state = State::Building { next: Vec::new() };
            indexes.extend(number.map(|number| GroupIndex { number, index: index.clone(), declared, state }));
        }
    }
}

/// Adds the rows of some entities to an index, beginning with the entity whose row is `from`.
fn build<R: Rows>(
    rows: &R,
    from: ShortBytes,
    held: &mut GroupIndex,
    changes: &mut Changes,
) -> Result<(), R::Error> {
    let kind = layout::kind_prefix(&held.index.kind);
    let (mut seen, mut bytes) = (0, 0);
    held.state = State::Ready;
    try_scan(rows, &(from.max(kind.clone())..Edge::LAST.under(&kind)), false, |key, entity| {
        if seen == STEP_ROWS || bytes >= STEP_BYTES || changes.len() >= 4 * STEP_ROWS {
            held.state = State::Building { next: key.to_vec() };
        } else {
            changes.extend(row::rows(held, layout::split_entity_row(key)?.1, entity)?.into_changes());
            (seen, bytes) = (seen + 1, bytes + entity.len());
        }
        Ok(continue_if(held.state == State::Ready))
    })
}

/// Deletes some rows of an index, beginning at `from`. Returns the key of the next, if any are left.
fn clear<R: Rows>(
    rows: &R,
    number: u32,
    from: &[u8],
    changes: &mut Changes,
) -> Result<Option<Vec<u8>>, R::Error> {
    let prefix = layout::index_prefix(number);
    let mut next = None;
    try_scan(rows, &(from.max(&prefix).into()..Edge::LAST.under(&prefix)), false, |key, _| {
        if changes.len() == STEP_ROWS {
            next = Some(key.to_vec());
        } else {
            changes.insert(key.to_vec(), None);
        }
        Ok(continue_if(next.is_none()))
    })?;
    Ok(next)
}
