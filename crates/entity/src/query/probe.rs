//! Trying a query on one entity, with no plan and no index, as every replica does at a commit.
//!
//! The work that the matcher counts depends only on the query and the entity. Here it decides outcomes,
//! so the matcher's costs in `meter.rs` are part of the log's format.

use std::ops::ControlFlow;

use super::Query;
use super::matcher::Matcher;
use crate::stored::Stored;
use crate::write::{Budget, Interrupt, Work};
use crate::{Corrupt, Meter, layout};

const WORK_PER_CONDITION: Work = 32;
/// A meter counts in smaller units than a budget.
const UNITS_PER_WORK: u64 = 4;

/// A query that is ready to be tried on many entities.
pub struct Probe<'q> {
    query: &'q Query,
    matcher: Matcher<'q>,
    kind: Option<Vec<u8>>,
}

impl<'q> Probe<'q> {
    pub fn work_to_make(query: &Query) -> Work {
        query.properties().map(|property| WORK_PER_CONDITION + property.len() as Work).sum()
    }

    /// The work of [`Probe::covers`], and of looking for that row among a query's results.
    pub fn work_to_place(row: &[u8]) -> Work {
        16 + row.len() as Work / 8
    }

    pub fn new(query: &'q Query) -> Probe<'q> {
        let kind = query.kind.as_deref().map(layout::kind_prefix);
        Probe { query, matcher: Matcher::new(query), kind }
    }

    /// Whether the entity with that kind prefix and path is of the query's kind, and under its ancestor.
    pub fn covers(&self, kind: &[u8], path: &[u8]) -> bool {
        self.kind.as_ref().is_none_or(|own| own == kind) && path.starts_with(&self.query.lineage)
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
