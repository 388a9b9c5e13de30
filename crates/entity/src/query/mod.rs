//! Queries. One without an ancestor comes to an ancestor query in each group: see `global`.
//!
//! Every result has a **position**: its sort values and its key, encoded so that positions sort as
//! bytes. `matcher` alone says which positions an entity has. Indexes only suggest where to look,
//! which is why a query has the same results with any of them or none.

mod aggregation;
mod batch;
mod cursor;
mod exact_sum;
mod explain;
mod filter;
pub mod global;
mod history;
mod intersection;
mod listing;
mod matcher;
mod merged;
mod outline;
mod parse;
mod patch;
mod plan;
mod probe;
mod request;
mod search;
mod sequel;
mod top_results;

pub use aggregation::Aggregation;
pub use batch::Batch;
use compact_str::CompactString;
pub use cursor::{Continuation, CursorNote, Habits, Rest};
pub use explain::{Explain, Figures, with_metrics};
pub use history::History;
pub use listing::Listing;
pub use outline::Outline;
pub use parse::Extent;
pub use probe::{Probe, UNITS_PER_WORK, ValueRange};
pub use search::{Detail, Order, Search, Searcher};
pub use sequel::{Overlap, Sequel};
use serde::{Deserialize, Serialize};

use crate::index::Sort;
use crate::ordered::Edge;
use crate::short_bytes::ShortBytes;

/// The name by which a query refers to an entity's key.
pub const KEY_PROPERTY: &str = "__key__";
/// The name by which it refers to an entity's version.
pub const VERSION_PROPERTY: &str = "__version__";

/// Which entities are the results of a query, and in which order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    /// The kind of the results. Without one, they may be of any kind.
    pub kind: Option<CompactString>,
    /// What the paths of the ancestor and of its descendants begin with.
    lineage: ShortBytes,
    /// How many levels the ancestor is below the root.
    depth: u8,
    /// An entity must satisfy one of these.
    clauses: Vec<Clause>,
    /// What a position is made of. One of them is the key.
    columns: Vec<Column>,
    /// Among results that agree in this many columns, only the first counts. Zero keeps them all.
    distinct: usize,
    /// The results lie between these two edges, which come from the cursors.
    start: Edge,
    end: Edge,
}

/// Conditions that must all hold.
type Clause = Vec<Condition>;

/// A comparison of one property with a value in its ordered encoding.
///
/// If a property has several values, each equality may be met by any of them, but one value must meet all of
/// the clause's inequalities on that property.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Condition {
    property: CompactString,
    test: Test,
    value: ShortBytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Test {
    Equal,
    NotEqual,
    Below,
    AtMost,
    Above,
    AtLeast,
}

/// One of the values that a position is made of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Column {
    sort: Sort,
    /// An array gives a result for each of its values, as in a projection. Otherwise only its first value counts.
    spread: bool,
}

impl Condition {
    fn admits(&self, value: &[u8]) -> bool {
        let order = value.cmp(&self.value[..]);
        match self.test {
            Test::Equal => order.is_eq(),
            Test::NotEqual => order.is_ne(),
            Test::Below => order.is_lt(),
            Test::AtMost => order.is_le(),
            Test::Above => order.is_gt(),
            Test::AtLeast => order.is_ge(),
        }
    }
}

fn conditions_on<'a>(
    clause: &'a [Condition],
    property: &'a str,
) -> impl Iterator<Item = &'a Condition> + Clone {
    clause.iter().filter(move |condition| condition.property == property)
}

fn has_inequality(clause: &[Condition], property: &str) -> bool {
    conditions_on(clause, property).any(|condition| condition.test != Test::Equal)
}

impl Query {
    /// The query for all entities that decided the results of a run, which may have `stopped` early at an edge.
    /// It includes results that were not distinct, since one of those takes the place of a first that is deleted.
    pub fn read_up_to(&self, stopped: Option<Edge>) -> Query {
        let mut query = Query { distinct: 0, ..self.clone() };
        query.end = stopped.unwrap_or(query.end);
        query
    }

    /// Gives it the meaning that it has in a transaction of format 4, where no entity has a [`VERSION_PROPERTY`]. The name that
    /// replaces that is reserved too, and is as long, so it takes the same work.
    pub fn ignore_versions(&mut self) {
        let filtered = self.clauses.iter_mut().flatten().map(|condition| &mut condition.property);
        for name in filtered.chain(self.columns.iter_mut().map(|column| &mut column.sort.property)) {
            if *name == VERSION_PROPERTY {
                *name = "__versiom__".into();
            }
        }
    }

    /// About how many bytes it holds. Planning it, or preparing to match it, takes a few units of work for each.
    pub fn size(&self) -> usize {
        let conditions = self.clauses.iter().flatten().map(|on| 64 + on.property.len() + on.value.len());
        let columns = self.columns.iter().map(|column| 32 + column.sort.property.len());
        conditions.chain(columns).sum::<usize>()
            + self.lineage.len()
            + self.start.at.len()
            + self.end.at.len()
    }

    fn is_spread(&self) -> bool {
        self.columns.iter().any(|column| column.spread)
    }
}
