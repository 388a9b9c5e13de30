//! Trying a query on one entity, with no plan and no index, as every replica does at a commit.
//!
//! The work that the matcher counts depends only on the query and the entity. Here it decides outcomes,
//! so the matcher's costs in `meter.rs` are part of the log's format.

use std::ops::ControlFlow;

use super::matcher::Matcher;
use super::{Clause, KEY_PROPERTY, Query, Test};
use crate::stored::Stored;
use crate::write::{Budget, Changed, Interrupt, NameId, Window, Work};
use crate::{Corrupt, Meter, Rows, layout};

const WORK_PER_CONDITION: Work = 128;
/// A meter counts in smaller units than a budget.
pub const UNITS_PER_WORK: u64 = 4;

const WORK_PER_RANGE: Work = 2;

/// The least and the greatest of some values, each cut to its first 16 bytes. Cutting keeps their order,
/// but may make different values equal, so a range can only rule an entity out.
#[derive(Clone, Copy, Debug)]
pub struct ValueRange {
    least: u128,
    greatest: u128,
}

impl ValueRange {
    /// The range of one value, in its ordered encoding.
    pub fn of(value: &[u8]) -> ValueRange {
        let (mut prefix, length) = ([0; 16], value.len().min(16));
        prefix[..length].copy_from_slice(&value[..length]);
        ValueRange { least: u128::from_be_bytes(prefix), greatest: u128::from_be_bytes(prefix) }
    }

    /// The range that covers both this one and `other`.
    #[must_use]
    pub fn with(self, other: Option<ValueRange>) -> ValueRange {
        let other = other.unwrap_or(self);
        ValueRange { least: self.least.min(other.least), greatest: self.greatest.max(other.greatest) }
    }
}

/// To satisfy a clause, an entity needs a value of this property that is not below `at_least`, and one that
/// is not above `at_most`.
struct RequiredRange<'q> {
    property: (NameId, &'q str),
    at_least: u128,
    at_most: u128,
}

/// A query that is ready to be tried on many entities.
pub struct Probe<'q> {
    query: &'q Query,
    matcher: Matcher<'q>,
    kind: Option<NameId>,
    /// For each clause, the ranges that an entity must reach to satisfy it.
    demands: Vec<Vec<RequiredRange<'q>>>,
}

impl<'q> Probe<'q> {
    /// The work that [`Probe::new`] takes for this query.
    pub fn work_to_make(query: &Query) -> Work {
        query.properties().map(|property| WORK_PER_CONDITION + property.len() as Work).sum()
    }

    /// Prepares a query for being tried on the entities of `window`.
    pub fn new(query: &'q Query, window: &mut Window) -> Probe<'q> {
        let demands = query.clauses.iter().map(|clause| demands(clause, window)).collect();
        let kind = query.kind.as_deref().map(|kind| window.name(&layout::kind_prefix(kind)));
        Probe { query, matcher: Matcher::new(query), kind, demands }
    }

    /// Whether a changed entity is of the query's kind, and under its ancestor.
    pub fn covers<E>(&self, changed: &Changed, budget: &mut Budget) -> Result<bool, Interrupt<E>> {
        budget.compare(WORK_PER_RANGE + self.query.lineage.len() as Work / 16)?;
        Ok(self.is_of_kind(changed) && changed.path().starts_with(&self.query.lineage))
    }

    fn is_of_kind(&self, changed: &Changed) -> bool {
        self.kind.is_none_or(|kind| kind == changed.kind())
    }

    /// The places of those changed entities that their kinds and the ranges of their values do not rule out.
    pub fn candidates<R: Rows>(
        &self,
        rows: &R,
        changed: &mut [Changed],
        budget: &mut Budget,
    ) -> Result<Vec<usize>, Interrupt<R::Error>> {
        let mut candidates = Vec::new();
        'entities: for (place, changed) in changed.iter_mut().enumerate() {
            if !self.is_of_kind(changed) {
                continue;
            }
            for demands in &self.demands {
                if meets(demands, rows, changed, budget)? {
                    candidates.push(place);
                    continue 'entities;
                }
            }
        }
        Ok(candidates)
    }

    /// The most work that [`Probe::candidates`] does for one entity, beside finding its ranges.
    pub fn work_to_rule_out(&self) -> Work {
        WORK_PER_RANGE * (1 + self.demands.iter().map(|demands| demands.len() as Work).sum::<Work>())
    }

    /// Whether an entity that the query covers is a result, between the query's cursors.
    pub fn finds<E: From<Corrupt>>(
        &mut self,
        path: &[u8],
        entity: Stored,
        budget: &mut Budget,
    ) -> Result<bool, Interrupt<E>> {
        let meter = Meter::allowing(budget.left_to_compare() * UNITS_PER_WORK);
        let mut found = false;
        self.matcher.positions(path, entity, &meter, &mut |_| {
            found = true;
            ControlFlow::Break(())
        })?;
        // A meter that has stopped has counted more than was left, so this then fails.
        budget.compare(meter.spent().div_ceil(UNITS_PER_WORK))?;
        Ok(found)
    }
}

#[inline]
fn meets<R: Rows>(
    demands: &[RequiredRange],
    rows: &R,
    changed: &mut Changed,
    budget: &mut Budget,
) -> Result<bool, Interrupt<R::Error>> {
    for demand in demands {
        let range = changed.range(rows, demand.property, budget)?;
        if !range.is_some_and(|range| range.greatest >= demand.at_least && range.least <= demand.at_most) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A clause's conditions are sorted by their properties.
fn demands<'q>(clause: &'q Clause, window: &mut Window) -> Vec<RequiredRange<'q>> {
    let by_property = clause.chunk_by(|a, b| a.property == b.property);
    let mut demands = Vec::new();
    for conditions in by_property.filter(|conditions| conditions[0].property != KEY_PROPERTY) {
        let name = conditions[0].property.as_str();
        let mut demand =
            RequiredRange { property: (window.name(name.as_bytes()), name), at_least: 0, at_most: u128::MAX };
        for condition in conditions {
            let value = ValueRange::of(&condition.value).least;
            if matches!(condition.test, Test::Equal | Test::Above | Test::AtLeast) {
                demand.at_least = demand.at_least.max(value);
            }
            if matches!(condition.test, Test::Equal | Test::Below | Test::AtMost) {
                demand.at_most = demand.at_most.min(value);
            }
        }
        demands.push(demand);
    }
    demands
}
