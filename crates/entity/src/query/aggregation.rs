//! Count, sum and average over a query's results.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use quorate_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::exact_sum::ExactSum;
use super::filter::checked_name;
use super::listing::Shape;
use super::search::Hit;
use super::{Detail, Extent, KEY_PROPERTY, Listing, Order, Query, Search, VERSION_PROPERTY};
use crate::error::{refuse, require};
use crate::indexed::each_indexed;
use crate::message::{Content, Partition};
use crate::ordered::Edge;
use crate::pb::aggregation_query::{QueryType, aggregation::Operator};
use crate::pb::query_result_batch::MoreResultsType;
use crate::pb::value::ValueType;
use crate::rows::continue_if;
use crate::stored::Stored;
use crate::value::{check_property_name, plain};
use crate::{Corrupt, Invalid, Meter, Scope, codec, pb};

const MAX_MEASURES: usize = 5;
/// What it costs to remember that an entity has counted. The rate keeps that memory under 16 MiB.
const WORK_TO_REMEMBER: usize = 4096;

/// A validated aggregation query.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregation {
    /// The query whose results are aggregated.
    pub over: Listing,
    /// What to work out, by the alias under which it is returned.
    measures: BTreeMap<String, Measure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Measure {
    Count { up_to: Option<usize> },
    Sum(String),
    Average(String),
}

impl Aggregation {
    /// Checks an aggregation query, and returns its ancestor's group with it.
    pub fn parse(
        scope: Scope,
        partition: Option<Partition>,
        extent: Extent,
        request: pb::AggregationQuery,
    ) -> Result<(GroupId, Aggregation), Invalid> {
        let Some(QueryType::NestedQuery(mut query)) = request.query_type else {
            refuse!("an aggregation has no query")
        };
        let measures = Measure::parse_all(request.aggregations)?;
        // Datastore sums a property from its index, so a query that asks for no order is cut in that one.
        // Entities that lack the property then drop out, which any other aggregation would notice.
        let is_cut = query.limit.is_some() || query.offset != 0;
        let is_placed = !(query.order.is_empty()
            && query.distinct_on.is_empty()
            && query.start_cursor.is_empty()
            && query.end_cursor.is_empty());
        let properties: BTreeSet<_> = measures.values().map(Measure::property).collect();
        let is_projection = query
            .projection
            .iter()
            .any(|one| one.property.as_ref().is_some_and(|it| it.name != KEY_PROPERTY));
        if is_cut
            && !is_placed
            && !is_projection
            && !query.kind.is_empty()
            && let [Some(name)] = Vec::from_iter(properties)[..]
        {
            query
                .projection
                .push(pb::Projection { property: Some(pb::PropertyReference { name: name.into() }) });
        }
        let (group, mut over) = Listing::parse(scope, partition, extent, &query.encode_to_vec(), None)?;
        over.continuation = None;
        if !is_projection {
            // The projection that was added above only sets the order, and each entity still counts once.
            over.shape = Shape::Whole(None);
            over.query.columns.iter_mut().for_each(|column| column.spread = false);
        }
        let needed = measures.values().try_fold(0, |most: usize, measure| match measure {
            Measure::Count { up_to } => up_to.map(|up_to| up_to.max(most)),
            _ => None,
        });
        over.limit = over.limit.into_iter().chain(needed).min();
        Ok((group, Aggregation { over, measures }))
    }

    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        let names =
            self.measures.iter().map(|(alias, measure)| alias.len() + measure.property().map_or(0, str::len));
        self.over.size() + names.sum::<usize>()
    }

    /// Adds one result to the totals. A result of a projection has one value of each projected property. Any other
    /// property counts with all its values, but once for each entity, and `met` has the entities that have counted.
    fn add(
        &self,
        hit: &Hit,
        totals: &mut [Total],
        met: &mut BTreeSet<u128>,
        meter: &Meter,
    ) -> Result<(), Corrupt> {
        let names = self.over.shape.projected();
        let mut is_first = (!self.over.query.is_spread()).then_some(true);
        for (measure, total) in self.measures.values().zip(totals) {
            let Some(property) = measure.property() else {
                total.count += 1;
                continue;
            };
            if names.iter().any(|name| name == property) {
                total.add(&self.over.project(names, hit, meter)?.encode_to_vec(), property, meter)?;
                continue;
            }
            let stored = Stored::parse(hit.row)?;
            let key = stored.encoded_key()?;
            if *is_first.get_or_insert_with(|| {
                meter.note(WORK_TO_REMEMBER + key.len());
                met.insert(u128::from_le_bytes(codec::strong_hash(key)))
            }) {
                total.add(stored.entity, property, meter)?;
            }
        }
        Ok(())
    }

    /// The properties that it sums or averages.
    pub(super) fn properties(&self) -> Vec<&str> {
        self.measures.values().filter_map(Measure::property).collect()
    }

    /// How much it needs of each result, given its [properties](Aggregation::properties).
    pub(super) fn detail<'a>(&self, names: &'a [&'a str]) -> Detail<'a> {
        match names {
            [] => Detail::Places,
            [name, ..] if self.measures.values().all(|it| it.property() == Some(name)) => {
                Detail::ValuesOfOnly(name)
            }
            _ => Detail::Values(names),
        }
    }

    /// Returns an encoded `RunAggregationQueryResponse`, and the edge at which it stopped early, if it did.
    pub fn run<'a, S: Search<'a>>(&self, searcher: &mut S) -> Result<(Bytes, Option<Edge>), S::Error> {
        let mut totals = self.no_totals();
        let stopped = self.add_all(searcher, &self.over.query, self.over.offset, &mut totals)?;
        Ok((self.response(totals), stopped))
    }

    fn no_totals(&self) -> Vec<Total> {
        vec![Total::default(); self.measures.len()]
    }

    /// Adds the results of a query after the first `offset`, and returns the edge at which it stopped early, if it did.
    fn add_all<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        query: &Query,
        offset: usize,
        totals: &mut [Total],
    ) -> Result<Option<Edge>, S::Error> {
        let (needs, names) = (self.over.needs(), self.properties());
        let order = if offset == 0 && self.over.limit.is_none() { Order::Any } else { Order::Kept };
        let mut stopped = (needs == 0).then(|| query.start.clone());
        let (mut seen, mut met, meter) = (0, BTreeSet::new(), searcher.meter());
        if needs > 0 {
            searcher.each(query, order, self.detail(&names), needs, &mut |hit| {
                seen += 1;
                if seen > offset {
                    self.add(&hit, totals, &mut met, meter)?;
                }
                stopped = (seen == needs).then(|| Edge::past(hit.identity));
                Ok(continue_if(stopped.is_none()))
            })?;
        }
        Ok(stopped)
    }

    fn response(&self, totals: Vec<Total>) -> Bytes {
        let results = self.measures.iter().zip(totals);
        let results = results.map(|((alias, measure), total)| (alias.clone(), plain(total.result(measure))));
        let batch = pb::AggregationResultBatch {
            aggregation_results: vec![pb::AggregationResult { aggregate_properties: results.collect() }],
            more_results: MoreResultsType::NoMoreResults.into(),
            read_time: None,
        };
        pb::RunAggregationQueryResponse { batch: Some(batch), ..Default::default() }.encode_to_vec().into()
    }

    /// Whether its answer over many groups follows from their totals. An offset and a limit cut a count in any order alike.
    pub(super) fn is_additive(&self) -> bool {
        let is_whole = self.over.offset == 0 && self.over.limit.is_none();
        self.over.query.distinct == 0 && (is_whole || self.properties().is_empty())
    }

    /// Adds one group's results, which are those of `query`, to the totals of an additive aggregation.
    pub(super) fn add_group<'a, S: Search<'a>>(
        &self,
        searcher: &mut S,
        query: &Query,
        totals: &mut Vec<Total>,
    ) -> Result<(), S::Error> {
        totals.resize(self.measures.len(), Total::default());
        self.add_all(searcher, query, 0, totals).map(drop)
    }

    /// Whether such totals have reached its limit.
    pub(super) fn has_enough(&self, totals: &[Total]) -> bool {
        totals.first().is_some_and(|total| total.count >= self.over.needs())
    }

    /// An encoded response for several such totals together.
    pub(super) fn add_up<'a>(&self, parts: impl Iterator<Item = &'a [Total]>) -> Bytes {
        let mut totals = self.no_totals();
        for part in parts {
            for (total, theirs) in totals.iter_mut().zip(part) {
                total.count += theirs.count;
                total.integers += theirs.integers;
                theirs.doubles.iter().for_each(|sum| total.doubles.get_or_insert_default().add_sum(sum));
            }
        }
        for total in &mut totals {
            total.count = total.count.min(self.over.needs()).saturating_sub(self.over.offset);
        }
        self.response(totals)
    }
}

impl Measure {
    fn parse_all(
        aggregations: Vec<pb::aggregation_query::Aggregation>,
    ) -> Result<BTreeMap<String, Measure>, Invalid> {
        require!(!aggregations.is_empty(), "an aggregation query must have an aggregation");
        require!(
            aggregations.len() <= MAX_MEASURES,
            "The maximum number of aggregations allowed in an aggregation query is {MAX_MEASURES}. Received: {}",
            aggregations.len()
        );
        let mut measures = BTreeMap::new();
        let mut unnamed = 0;
        for pb::aggregation_query::Aggregation { mut alias, operator } in aggregations {
            if alias.is_empty() {
                unnamed += 1;
                alias = format!("property_{unnamed}");
            }
            check_property_name(alias.as_bytes())?;
            let measure = Measure::parse(operator)?;
            if let Some(name @ (KEY_PROPERTY | VERSION_PROPERTY)) = measure.property() {
                refuse!("Aggregations are not supported for the property: {name}");
            }
            require!(measures.insert(alias, measure).is_none(), "two aggregations have the same alias");
        }
        Ok(measures)
    }

    fn property(&self) -> Option<&str> {
        match self {
            Measure::Count { .. } => None,
            Measure::Sum(property) | Measure::Average(property) => Some(property),
        }
    }

    fn parse(operator: Option<Operator>) -> Result<Measure, Invalid> {
        let name_of = |property: Option<pb::PropertyReference>| {
            checked_name(&property.unwrap_or_default().name).map(str::to_owned)
        };
        Ok(match operator {
            Some(Operator::Count(count)) => match count.up_to.map(usize::try_from).transpose() {
                Ok(up_to) => Measure::Count { up_to },
                Err(_) => refuse!("a count's bound cannot be negative"),
            },
            Some(Operator::Sum(sum)) => Measure::Sum(name_of(sum.property)?),
            Some(Operator::Avg(average)) => Measure::Average(name_of(average.property)?),
            None => refuse!("an aggregation must be a count, a sum or an average"),
        })
    }
}

/// One aggregation so far. Its sums are exact, so they do not depend on the order of the results.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Total {
    count: usize,
    integers: i128,
    doubles: Option<ExactSum>,
}

impl Total {
    /// Whether nothing has been added to it.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Adds the numbers that an encoded `Entity` has in a property.
    fn add(&mut self, entity: &[u8], property: &str, meter: &Meter) -> Result<(), Corrupt> {
        each_indexed(entity, &[property], meter, &mut |found| {
            match found.content {
                Content::Integer(integer) => self.integers += i128::from(integer),
                Content::Double(double) => self.doubles.get_or_insert_default().add(double),
                _ => return,
            }
            self.count += 1;
        })
    }

    fn result(self, measure: &Measure) -> ValueType {
        let count = self.count;
        match (measure, i64::try_from(self.integers), &self.doubles) {
            (Measure::Count { up_to }, ..) => {
                ValueType::IntegerValue(count.min(up_to.unwrap_or(usize::MAX)) as i64)
            }
            (Measure::Sum(_), Ok(whole), None) => ValueType::IntegerValue(whole),
            (Measure::Sum(_), ..) => ValueType::DoubleValue(self.rounded()),
            (Measure::Average(_), ..) if count == 0 => ValueType::NullValue(0),
            (Measure::Average(_), ..) => ValueType::DoubleValue(self.rounded() / count as f64),
        }
    }

    /// The double that is nearest to the sum of the integers and the doubles.
    fn rounded(self) -> f64 {
        let mut sum = self.doubles.unwrap_or_default();
        sum.add_integer(self.integers);
        sum.rounded()
    }
}
