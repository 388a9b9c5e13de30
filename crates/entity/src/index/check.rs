//! Comparing a group's indexes with its entities. Replicas cannot do that for each other, since each has its own.

use std::ops::ControlFlow;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{GroupIndex, State, row};
use crate::head::Head;
use crate::ordered::Edge;
use crate::rows::{try_scan, within};
use crate::{Changes, Rows, layout};

/// The numbers of the complete indexes whose rows are not those that the entities call for. It reads all of both.
pub fn wrong_indexes<R: Rows>(rows: &R) -> Result<Vec<u32>, R::Error> {
    let hash = |key: &[u8], value: &[u8]| xxh3_64_with_seed(value, xxh3_64(key));
    let (indexes, mut wrong) = (Head::load(rows)?.map(|head| head.indexes).unwrap_or_default(), Vec::new());
    for mut held in indexes.into_iter().filter(|held| held.state.ready().is_some()) {
        let profile = held.state.ready();
        // The two scans find the rows in different orders, which a sum does not depend on.
        let (mut wanted, mut found) = (0u64, 0u64);
        let (kind, prefix) = (layout::kind_prefix(&held.index.kind), layout::index_prefix(held.number));
        try_scan(rows, &(kind.clone()..Edge::LAST.under(&kind)), false, |key, entity| {
            for (key, value) in row::rows(&mut held, layout::split_entity_row(key)?.1, entity)?.into_changes()
            {
                wanted = wanted.wrapping_add(hash(&key, &value.unwrap_or_default()));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        try_scan(rows, &(prefix.clone()..Edge::LAST.under(&prefix)), false, |key, value| {
            found = found.wrapping_add(hash(key, value));
            Ok(ControlFlow::Continue(()))
        })?;
        wrong.extend((wanted != found || held.state.ready() != profile).then_some(held.number));
    }
    Ok(wrong)
}

/// Whether the index rows among the `changes` of an apply are those that its entities call for, and whether each index is `after`
/// it what it was `before`, but for a wider profile, unless it has been given up. Indexes that are known not to have changed may be
/// left out of `before`, from the end.
pub fn have_followed<R: Rows>(
    rows: &R,
    before: &[GroupIndex],
    after: Vec<GroupIndex>,
    changes: &Changes,
) -> Result<bool, R::Error> {
    let under = |prefix: &[u8]| within(changes, prefix..&Edge::LAST.under(prefix), false);
    let may_follow = |(old, new): (&GroupIndex, &GroupIndex)| match (old.state.kept(), new.state.kept()) {
        (Some((was_next, was)), Some((next, profile))) => {
            (old.number, &old.index, old.declared, was_next, was.with(profile))
                == (new.number, &new.index, new.declared, next, profile)
        }
        _ => old == new || old.number == new.number && new.state == State::DROPPED,
    };
    if !before.iter().zip(&after).all(may_follow) {
        return Ok(false);
    }
    for mut held in after.into_iter().filter(GroupIndex::is_kept_up) {
        let profile_of = |held: &GroupIndex| held.state.kept().map(|(_, profile)| profile);
        let profile = profile_of(&held);
        let mut wanted = Changes::new();
        for (key, entity) in under(&layout::kind_prefix(&held.index.kind)) {
            row::replace(&mut held, key, [rows.get(key)?.as_deref(), entity.as_deref()], &mut wanted)?;
        }
        for (key, value) in under(&layout::index_prefix(held.number)) {
            let is_right = match wanted.remove(key) {
                Some(wanted) => wanted == *value,
                // One transaction of the apply has made the row, and another has deleted it.
                None => value.is_none() && rows.get(key)?.is_none(),
            };
            if !is_right {
                return Ok(false);
            }
        }
        if !wanted.is_empty() || profile_of(&held) != profile {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Takes these indexes out of use. [`upkeep`](crate::upkeep) then deletes their rows, and builds the declared ones again.
/// Nothing else may write the group between taking `rows` and writing the changes.
pub fn drop_indexes<R: Rows>(rows: &R, numbers: &[u32]) -> Result<Option<Changes>, R::Error> {
    let Some(mut head) = Head::load(rows)? else { return Ok(None) };
    for held in head.indexes.iter_mut().filter(|held| numbers.contains(&held.number)) {
        held.state = State::DROPPED;
    }
    Ok(Some(Changes::from([(layout::HEAD.to_vec(), Some(head.encode()))])))
}
