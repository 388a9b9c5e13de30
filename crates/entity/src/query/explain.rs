//! Query explain: which indexes a query uses, and how much it has looked at, in Datastore's terms.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use prost_types::value::Kind;
use prost_types::{Struct, Value};
use serde::{Deserialize, Serialize};

use super::KEY_PROPERTY;
use super::listing::{BATCH, RESULTS};
use crate::index::Sort;
use crate::message::wire;
use crate::{Reply, pb};

/// The number of `explain_metrics` in both responses.
const EXPLAIN_METRICS: u32 = 9;
/// The number of `entity_result_type` in a batch.
const RESULT_TYPE: u32 = 1;

/// What a request's `explain_options` ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Explain {
    /// The plan, and no results.
    Plan,
    /// The results, the plan and the figures.
    Analysis,
}

impl From<pb::ExplainOptions> for Explain {
    fn from(options: pb::ExplainOptions) -> Explain {
        if options.analyze { Explain::Analysis } else { Explain::Plan }
    }
}

/// What searches have used and looked at.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// Each index's columns, and whether it lies within a group. The entities' own order counts as one that does not.
    indexes: BTreeSet<(Vec<Sort>, bool)>,
    /// The entities that have been read, and not only their copies in an index.
    pub entities: u64,
    /// The rows of indexes that have been looked at.
    pub index_entries: u64,
}

impl Figures {
    /// Notes that the entities are scanned in the order of their keys.
    pub fn note_scan(&mut self, descending: bool) {
        self.note_index(vec![Sort { property: KEY_PROPERTY.into(), descending }], false);
    }

    /// Notes that an index with these columns is used.
    pub fn note_index(&mut self, columns: Vec<Sort>, is_within_group: bool) {
        self.indexes.insert((columns, is_within_group));
    }

    /// Adds the counts of other searches, and their indexes too if `with_indexes`.
    pub fn add(&mut self, other: &Figures, with_indexes: bool) {
        (self.entities, self.index_entries) =
            (self.entities + other.entities, self.index_entries + other.index_entries);
        self.indexes.extend(other.indexes.iter().filter(|_| with_indexes).cloned());
    }

    /// A response that has only the plan.
    fn plan(&self) -> Bytes {
        self.after(&[], None)
    }

    /// The reply that its query's client has asked for. The duration is left to whoever knows it.
    pub fn explain(&self, explain: Option<Explain>, is_aggregation: bool, reply: Reply) -> Reply {
        match explain {
            Some(Explain::Plan) => Reply { body: self.plan(), ..Reply::default() },
            Some(Explain::Analysis) if !reply.body.is_empty() => {
                Reply { body: self.analysis(&reply.body, is_aggregation), ..reply }
            }
            _ => reply,
        }
    }

    fn analysis(&self, response: &[u8], is_aggregation: bool) -> Bytes {
        let listed = || {
            wire::delimited(response, BATCH).flat_map(|batch| wire::delimited(batch, RESULTS)).count() as u64
        };
        // Datastore counts a read for each result, or for each thousand index entries that it aggregates.
        let (results, reads) =
            if is_aggregation { (1, self.index_entries.div_ceil(1000)) } else { (listed(), listed()) };
        let is_whole = |field| matches!(field, (RESULT_TYPE, wire::Field::Number(it)) if it == pb::entity_result::ResultType::Full as u64);
        let has_entities =
            !is_aggregation && wire::delimited(response, BATCH).flat_map(wire::fields).any(is_whole);
        let entities = if has_entities { results } else { 0 };
        let count = |count: u64| Kind::StringValue(count.to_string());
        let billing_details = object([
            ("documents_billable", count(entities)),
            ("index_entries_billable", count(if is_aggregation { self.index_entries } else { 0 })),
            ("min_query_cost", count((reads == 0).into())),
            ("small_ops", count(if is_aggregation { 0 } else { results - entities })),
        ]);
        let debug_stats = object([
            // An entity that is returned has been read, if only from its copy.
            ("documents_scanned", count(self.entities.max(entities))),
            ("index_entries_scanned", count(self.index_entries)),
            ("billing_details", Kind::StructValue(billing_details)),
        ]);
        let (results_returned, read_operations) = (results as i64, reads.max(1) as i64);
        let stats = pb::ExecutionStats {
            results_returned,
            read_operations,
            debug_stats: Some(debug_stats),
            execution_duration: None,
        };
        self.after(response, Some(stats))
    }

    fn after(&self, response: &[u8], execution_stats: Option<pb::ExecutionStats>) -> Bytes {
        let describe = |(columns, is_within_group): &(Vec<Sort>, bool)| {
            let column = |Sort { property, descending }: &Sort| {
                let name = if property == KEY_PROPERTY { "__name__" } else { property };
                format!("{name} {}", if *descending { "DESC" } else { "ASC" })
            };
            let properties = format!("({})", Vec::from_iter(columns.iter().map(column)).join(", "));
            let scope = if *is_within_group { "Includes ancestors" } else { "Collection group" };
            object([
                ("properties", Kind::StringValue(properties)),
                ("query_scope", Kind::StringValue(scope.into())),
            ])
        };
        let plan_summary =
            Some(pb::PlanSummary { indexes_used: self.indexes.iter().map(describe).collect() });
        with_metrics(response, &pb::ExplainMetrics { plan_summary, execution_stats }).into()
    }
}

/// An encoded response to either sort of query, with these metrics merged into those that it has.
pub fn with_metrics(response: &[u8], metrics: &pb::ExplainMetrics) -> Vec<u8> {
    // Protobuf would merge a second field into the first, but Node's library keeps only the last.
    let (mut merged, mut out) = (metrics.clone(), Vec::with_capacity(response.len()));
    for (number, field) in wire::fields(response) {
        match (number, field) {
            (EXPLAIN_METRICS, wire::Field::Bytes(earlier)) => _ = merged.merge(earlier),
            (_, wire::Field::Bytes(content)) => wire::put_bytes(&mut out, number, &[content]),
            _ => {}
        }
    }
    wire::put_bytes(&mut out, EXPLAIN_METRICS, &[&merged.encode_to_vec()]);
    out
}

fn object<const N: usize>(fields: [(&str, Kind); N]) -> Struct {
    Struct {
        fields: fields.into_iter().map(|(name, kind)| (name.into(), Value { kind: Some(kind) })).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2040.
    #[test]
    fn further_metrics_join_the_field_that_a_response_has() {
        let batch =
            pb::QueryResultBatch { entity_results: vec![Default::default(); 3], ..Default::default() };
        let response = pb::RunQueryResponse { batch: Some(batch), ..Default::default() }.encode_to_vec();
        let stats = pb::ExecutionStats { execution_duration: Some(Default::default()), ..Default::default() };
        let further = pb::ExplainMetrics { plan_summary: None, execution_stats: Some(stats) };
        let response = with_metrics(&Figures::default().analysis(&response, false), &further);
        let last = pb::ExplainMetrics::decode(wire::delimited(&response, EXPLAIN_METRICS).last().unwrap());
        let stats = last.unwrap().execution_stats.unwrap();
        assert_eq!((stats.results_returned, stats.execution_duration.is_some()), (3, true));
    }
}
