//! *Global* queries, which have no ancestor, and so may have results in every group of a namespace.
//!
//! A global query is a [`Query`] whose paths begin with their roots. Each group is searched by itself, from one state, with
//! the ordinary query that the global one comes to there (`within.rs`). A node [collects](Collector) the first results of its
//! groups, and the node that was called merges those parts (`merge.rs`). A [`GlobalIndex`] only says which groups to search.

mod bearing;
mod collect;
mod index;
mod merge;
mod metadata;
mod realm;
mod statistics;
mod straddle;
mod within;

pub use bearing::{Bearing, Cutoff};
pub use collect::{Collector, Part, Step};
use compact_str::CompactString;
pub use index::{GlobalIndex, IndexRange};
pub use merge::Unmerged;
pub(super) use metadata::Metadata;
use quorate_protocol::{Footprint, GroupId, Tenant};
pub use realm::Realm;
use serde::{Deserialize, Serialize};
pub(super) use statistics::is_statistic;
pub use statistics::{Size, Sizes};
pub use straddle::{Side, Straddle};
pub use within::Change;

use super::parse::Extent;
use super::{Aggregation, Explain, Habits, Listing, Outline, Query};
use crate::mask::Mask;
use crate::message::{Key, Partition};
use crate::short_bytes::ShortBytes;
use crate::{Invalid, Reply, Scope, codec, layout, ordered, pb};

/// A validated query or aggregation that has no ancestor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GlobalQuery {
    namespace: Namespace,
    tenant: Tenant,
    asked: Asked,
    /// The results of the earlier batches are gathered again, to be compared with what those have shown.
    rereads: bool,
    /// Its `read_time`, in microseconds.
    time: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Asked {
    Listing(Listing),
    Aggregation(Aggregation),
}

/// The ids of a project, of a database and of a namespace.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Namespace([CompactString; 3]);

impl Namespace {
    fn of(scope: Scope, partition: Option<Partition>) -> Result<Namespace, Invalid> {
        let partition = scope.own_partition(partition.unwrap_or_default())?;
        Ok(Namespace(partition.parts().map(CompactString::from_utf8_lossy)))
    }

    fn partition(&self) -> Partition<'_> {
        let [project, database, namespace] = self.0.each_ref().map(|id| id.as_bytes());
        Partition { project, database, namespace }
    }

    /// The group whose root is this encoded element.
    fn group(&self, root: &[u8]) -> GroupId {
        let mut name = ShortBytes::new();
        ordered::partition(&mut name, &Key { partition: Some(self.partition()), ..Key::default() });
        name.append(root);
        GroupId(codec::strong_hash(&name))
    }
}

impl GlobalQuery {
    /// The [prefix](GlobalQuery::row_prefix) of one that has no kind.
    pub const ANY_ROW_PREFIX: &[u8] = &[layout::ENTITY];

    /// Checks an encoded query, as [`Read::parse_query`](crate::Read::parse_query) does for one with an ancestor.
    pub fn parse_query(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: &[u8],
        mask: Option<pb::PropertyMask>,
        habits: Habits,
    ) -> Result<GlobalQuery, Invalid> {
        let partition = partition.map(Partition::from);
        let (_, listing) = Listing::parse(scope, partition, Extent::Namespace, query, Mask::parse(mask)?)?;
        GlobalQuery::of(scope, partition, Asked::Listing(listing.continued(habits)))
    }

    /// Checks an aggregation query.
    pub fn aggregation(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::AggregationQuery,
    ) -> Result<GlobalQuery, Invalid> {
        let partition = partition.map(Partition::from);
        let (_, aggregation) = Aggregation::parse(scope, partition, Extent::Namespace, query)?;
        GlobalQuery::of(scope, partition, Asked::Aggregation(aggregation))
    }

    fn of(scope: Scope, partition: Option<Partition>, asked: Asked) -> Result<GlobalQuery, Invalid> {
        let namespace = Namespace::of(scope, partition)?;
        Ok(GlobalQuery { namespace, tenant: scope.tenant(), asked, rereads: false, time: None })
    }

    /// Makes it explain itself.
    #[must_use]
    pub fn explaining(mut self, explain: Explain) -> GlobalQuery {
        self.listing_mut().explain = Some(explain);
        self
    }

    /// Makes it show each group at its last version up to this time.
    #[must_use]
    pub fn at(self, time: u64) -> GlobalQuery {
        GlobalQuery { time: Some(time), ..self }
    }

    /// The time of [`GlobalQuery::at`].
    pub fn time(&self) -> Option<u64> {
        self.time
    }

    /// The answer, if it asks only for its plan.
    pub fn plan(&self) -> Option<Reply> {
        let explain = self.listing().explain.filter(|&it| it == Explain::Plan);
        explain.map(|_| Collector::new(self, 0).finish().figures.explain(explain, false, Reply::default()))
    }

    fn listing(&self) -> &Listing {
        match &self.asked {
            Asked::Listing(listing) => listing,
            Asked::Aggregation(aggregation) => &aggregation.over,
        }
    }

    fn listing_mut(&mut self) -> &mut Listing {
        match &mut self.asked {
            Asked::Listing(listing) => listing,
            Asked::Aggregation(aggregation) => &mut aggregation.over,
        }
    }

    fn query(&self) -> &Query {
        &self.listing().query
    }

    fn metadata(&self) -> Option<Metadata> {
        Metadata::named(self.query().kind.as_deref()?)
    }

    /// The kind of the stored entities that it looks at, unless it looks at all.
    fn stored_kind(&self) -> Option<&str> {
        self.query().kind.as_deref().filter(|_| self.metadata().is_none())
    }

    /// Its shape.
    pub fn outline(&self) -> Outline<'_> {
        match &self.asked {
            Asked::Listing(listing) => Outline::of("query without an ancestor", &listing.query),
            Asked::Aggregation(it) => Outline::of("aggregation without an ancestor", &it.over.query),
        }
    }

    /// The project that asks.
    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        match &self.asked {
            Asked::Listing(listing) => listing.size(),
            Asked::Aggregation(aggregation) => aggregation.size(),
        }
    }

    /// What the keys of all the rows that it looks at begin with.
    pub fn row_prefix(&self) -> Vec<u8> {
        row_prefix(self.stored_kind()).to_vec()
    }

    /// As [`Read::footprint`](crate::Read::footprint).
    pub fn footprint(&self) -> Footprint {
        self.stored_kind().map_or(Footprint::Everything, |kind| {
            Footprint::of([layout::footprint(&layout::kind_prefix(kind))])
        })
    }

    /// Whether it is one batch of stored entities, which more may follow.
    pub fn is_batch(&self) -> bool {
        matches!(self.asked, Asked::Listing(_)) && self.metadata().is_none()
    }

    /// What all batches of one query have in common, and those of no other. Each may have its own time.
    pub fn identity(&self) -> [u8; 16] {
        codec::with_encoded(&(&self.namespace, self.listing().fingerprint), codec::strong_hash)
    }

    /// If it asks for the rest after an unfinished batch, what [`GlobalQuery::answer`] has put in that batch's cursor.
    /// A client can forge it.
    pub fn note(&self) -> Option<&[u8]> {
        self.listing().continuation.as_ref().filter(|_| self.is_batch()).map(|_| &self.listing().trailer[..])
    }

    /// Whether its client keeps the cursors of unfinished batches from its program.
    pub fn hides_cursors(&self) -> bool {
        !self.listing().has_open_cursors
    }

    /// The same query, for when nobody knows any more which states its earlier batches have shown. It is answered only if
    /// their results are unchanged.
    #[must_use]
    pub fn rereading(&self) -> GlobalQuery {
        GlobalQuery { rereads: true, ..self.clone() }
    }
}

fn row_prefix(kind: Option<&str>) -> ShortBytes {
    kind.map_or(GlobalQuery::ANY_ROW_PREFIX.into(), layout::kind_prefix)
}
