//! Building and dropping a group's indexes, in steps short enough for writes to go on between them.

use std::ops::ControlFlow;

use super::{Catalog, GroupIndex, Index, Profile, State, has_room_for, needs_upkeep, row};
use crate::head::{Head, HeadSummary};
use crate::ordered::Edge;
use crate::rows::{continue_if, memory_of_change, try_scan};
use crate::short_bytes::ShortBytes;
use crate::stored::Stored;
use crate::{Changes, Corrupt, Rows, layout, root_of};

/// One step looks at about this many rows, and at about this many bytes of entities.
const STEP_ROWS: usize = 256;
const STEP_BYTES: usize = 1 << 20;

/// Takes one step towards the group having the catalog's indexes for its kinds and `wanted`, and no rows of dropped ones.
/// Returns `None` if nothing is left to do. Nothing else may write the group between taking `rows` and
/// writing the changes.
pub fn upkeep<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    wanted: Option<&Index>,
) -> Result<Option<Changes>, R::Error> {
    upkeep_within(rows, catalog, wanted, |_| true, |_| false)
}

/// The same, but it builds only the indexes that it `may_build`, and writes nothing for the sake of the others. Of those that must
/// `give_way`, it deletes what has been built. Deleting comes first, since it makes room.
pub fn upkeep_within<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    wanted: Option<&Index>,
    may_build: impl Fn(&Index) -> bool,
    give_way: impl Fn(&Index) -> bool,
) -> Result<Option<Changes>, R::Error> {
    let Some(mut head) = Head::load(rows)? else { return Ok(None) };
    let before = head.encode();
    enlist(rows, &mut head.indexes, catalog, wanted)?;
    let is_begun = |held: &GroupIndex| held.state.kept().is_some_and(|(next, _)| next != Some(&[]));
    for held in head.indexes.iter_mut().filter(|held| is_begun(held) && give_way(&held.index)) {
        held.state = State::DROPPED;
    }

    let mut changes = Changes::new();
    let is_next = |held: &GroupIndex| held.state.ready().is_none() && may_build(&held.index);
    let dropped = head.indexes.iter().position(GroupIndex::is_dropped);
    match dropped.or_else(|| head.indexes.iter().position(is_next)) {
        Some(place) => {
            let held = &mut head.indexes[place];
            if let State::Clearing { next, .. } = &held.state {
                match clear(rows, held.number, next, &mut changes)? {
                    Some(next) => held.state = State::Clearing { next, unfit: false },
                    None => drop(head.indexes.remove(place)),
                }
            } else if let Some((Some(next), profile)) = held.state.kept() {
                build(rows, next.into(), profile, held, &mut changes)?;
            }
        }
        None if needs_upkeep(&head.indexes) => return Ok(None),
        None => {}
    }
    let after = head.encode();
    Ok((after != before).then(|| {
        changes.insert(layout::HEAD.to_vec(), Some(after));
        changes
    }))
}

/// Whether [`upkeep`] has yet to build or to delete any index that `matters`. It makes no rows to find that out.
pub fn awaits_upkeep<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    matters: impl Fn(&Index) -> bool,
) -> Result<bool, R::Error> {
    let mut indexes = HeadSummary::load(rows)?.indexes;
    enlist(rows, &mut indexes, catalog, None)?;
    Ok(indexes.iter().any(|held| held.state.ready().is_none() && matters(&held.index)))
}

/// Whether the group with this value in its head's row may have rows of an index that writes no longer maintain.
pub fn has_dropped_index(head: &[u8]) -> Result<bool, Corrupt> {
    Ok(HeadSummary::decode(head)?.indexes.iter().any(GroupIndex::is_dropped))
}

impl GroupIndex {
    fn is_dropped(&self) -> bool {
        matches!(self.state, State::Clearing { .. })
    }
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
    head.indexes.retain(|held| held.state.ready().is_some());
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
fn enlist<R: Rows>(
    rows: &R,
    indexes: &mut Vec<GroupIndex>,
    catalog: &Catalog,
    wanted: Option<&Index>,
) -> Result<(), R::Error> {
    let root = if catalog.of_projects.is_empty() { None } else { root_of(rows)? };
    if root.is_none() && !catalog.of_projects.is_empty() {
        // Nothing tells an empty group's project. While it keeps any index of a kind, `enlist_kind` would give it no other.
        let kept = indexes.iter_mut().filter(|held| !held.is_dropped());
        kept.for_each(|held| held.state = State::DROPPED);
        return Ok(());
    }
    let catalog = catalog.of_project(&root.and_then(|root| root.partition_id).unwrap_or_default().project_id);
    for held in indexes.iter_mut() {
        let declared = catalog.contains(&held.index);
        if held.declared && !declared {
            held.state = State::DROPPED;
        } else if held.state == State::Unfit || wanted == Some(&held.index) && held.is_outdated() {
            held.state = State::UNBUILT;
        }
        held.declared = declared;
    }
    if let Some(index) = wanted.filter(|index| has_room_for(indexes, index)) {
        add(indexes, index, catalog.contains(index), State::UNBUILT);
    }
    // The catalog is in the order of the rows, so one look at the rows rules out all kinds before the next entity's.
    let mut next_entity = Some(ShortBytes::new());
    for index in catalog.iter() {
        if indexes.iter().all(|held| held.index.kind != index.kind) {
            let kind = layout::kind_prefix(&index.kind);
            if next_entity.as_ref().is_some_and(|row| *row < kind) {
                next_entity = first_row(rows, kind.clone(), &[layout::ENTITY])?;
            }
            if !next_entity.as_ref().is_some_and(|row| row.starts_with(&kind)) {
                continue;
            }
        }
        add(indexes, index, true, State::UNBUILT);
    }
    Ok(())
}

/// Gives a group the declared indexes for the kind of an `entity` that is about to be written to `row`, unless it has an
/// index of that kind. Every write rewrites the head, so that lists no index of a kind which the group has never had.
/// The `rows` are those before the apply, and `is_new` says that they have no entities.
pub fn enlist_kind<R: Rows>(
    rows: &R,
    indexes: &mut Vec<GroupIndex>,
    catalog: &Catalog,
    [row, entity]: [&[u8]; 2],
    is_new: bool,
) -> Result<(), R::Error> {
    if (catalog.indexes.is_empty() && catalog.of_projects.is_empty())
        || indexes.iter().any(|held| layout::is_of_kind(row, held.index.kind.as_bytes()))
    {
        return Ok(());
    }
    let key = Stored::parse(entity)?.key()?;
    let kind = String::from_utf8_lossy(key.path.last().map_or(&[][..], |last| last.kind));
    let project = String::from_utf8_lossy(key.partition.unwrap_or_default().project);
    let mut declared = catalog.of_kind(&project, &kind).peekable();
    if declared.peek().is_some() {
        let prefix = layout::kind_prefix(&*kind);
        let is_first = is_new || first_row(rows, prefix.clone(), &prefix)?.is_none();
        // If the catalog has only just changed, `upkeep` must build them. It does so for any that are dropped.
        let state =
            || if is_first { State::Kept { next: None, profile: Profile::EMPTY } } else { State::DROPPED };
        declared.for_each(|index| add(indexes, index, true, state()));
    }
    Ok(())
}

/// The first key that begins with `prefix`, and is not before `from`.
fn first_row<R: Rows>(rows: &R, from: ShortBytes, prefix: &[u8]) -> Result<Option<ShortBytes>, R::Error> {
    let mut first = None;
    try_scan(rows, &(from..Edge::LAST.under(prefix)), false, |key, _| {
        first = Some(key.into());
        Ok(ControlFlow::Break(()))
    })?;
    Ok(first)
}

/// Adds an index under a free number, unless the group has it.
fn add(indexes: &mut Vec<GroupIndex>, index: &Index, declared: bool, state: State) {
    if indexes.iter().all(|held| held.index != *index) {
        let number =
            (indexes.len() as u32..u32::MAX).find(|&number| indexes.iter().all(|held| held.number != number));
        indexes.extend(number.map(|number| GroupIndex { number, index: index.clone(), declared, state }));
    }
}

/// Adds the rows of some entities to an index, beginning with the entity whose row is `from`.
fn build<R: Rows>(
    rows: &R,
    from: ShortBytes,
    profile: Profile,
    held: &mut GroupIndex,
    changes: &mut Changes,
) -> Result<(), R::Error> {
    let kind = layout::kind_prefix(&held.index.kind);
    let (mut seen, mut bytes) = (0, 0);
    held.state = State::Kept { next: None, profile };
    try_scan(rows, &(from.max(kind.clone())..Edge::LAST.under(&kind)), false, |key, entity| {
        if let State::Kept { next, .. } = &mut held.state
            && (seen == STEP_ROWS || bytes >= STEP_BYTES || changes.len() >= 4 * STEP_ROWS)
        {
            *next = Some(key.to_vec());
            return Ok(ControlFlow::Break(()));
        }
        changes.extend(row::rows(held, layout::split_entity_row(key)?.1, entity)?.into_changes());
        (seen, bytes) = (seen + 1, bytes + entity.len());
        Ok(ControlFlow::Continue(()))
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
