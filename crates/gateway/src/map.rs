//! The map by which an application can send each user to one of its machines, whose gateway then calls only a few nodes.
//!
//! It is only advice, since any gateway serves any user. See journal/speed/packets-at-400-machines.md.

use axum::Json;
use axum::extract::Query;
use axum::response::{IntoResponse, Response};
use http::Uri;
use quorate_call::invalid;
use quorate_call::wire::{Chart, ChartedRegion};
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::{Scope, pb};
use serde::{Deserialize, Serialize};
use tonic::Status;

/// The answer at `/map`.
#[derive(Serialize)]
struct Map<'a> {
    version: u64,
    region: &'a str,
    /// For each shard, its place when all are sorted by their node. Equal runs of places have equally many shards, and few nodes.
    places: Vec<usize>,
}

/// The question at `/shard`: the root of a group.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Root {
    project: String,
    #[serde(default)]
    database: String,
    #[serde(default)]
    namespace: String,
    kind: String,
    name: Option<String>,
    id: Option<i64>,
}

pub fn map(chart: &Chart, region: &ChartedRegion) -> Response {
    Json(Map { version: chart.version, region: &region.name, places: places(&region.holders) })
        .into_response()
}

fn places(holders: &[u16]) -> Vec<usize> {
    let (mut shards, mut places) = (Vec::from_iter(0..holders.len()), vec![0; holders.len()]);
    shards.sort_by_key(|&shard| holders[shard]);
    shards.into_iter().enumerate().for_each(|(place, shard)| places[shard] = place);
    places
}

/// The number of the shard that has the group which a request names. It never changes.
pub fn shard(chart: &Chart, uri: &Uri) -> Result<Response, Status> {
    let usage = |why: &str| {
        Status::invalid_argument(format!(
            "{why}. Name a group's root, as in /shard?project=mail&kind=User&name=ada. It may have an id instead of a name, and a \
             database and a namespace."
        ))
    };
    let Query(root) = Query::<Root>::try_from_uri(uri).map_err(|why| usage(&why.body_text()))?;
    let id = match (root.name, root.id) {
        (Some(name), None) => IdType::Name(name),
        (None, Some(id)) => IdType::Id(id),
        _ => return Err(usage("A root has either a name or an id")),
    };
    let mut key = pb::Key {
        partition_id: Some(pb::PartitionId { namespace_id: root.namespace, ..Default::default() }),
        path: vec![PathElement { kind: root.kind, id_type: Some(id) }],
    };
    Scope::new(&root.project, &root.database)
        .and_then(|it| it.check_writable(&mut key, true))
        .map_err(invalid)?;
    Ok(Json(quorate_entity::group_of(&key).map_err(invalid)?.shard(chart.shards).0).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_runs_of_places_have_few_nodes_however_the_shards_are_dealt() {
        let holders = Vec::from_iter((0..800_u16).map(|shard| shard * 7 % 80));
        let places = places(&holders);
        for gateway in 0..75 {
            let own = holders.iter().zip(&places).filter(|(_, place)| *place * 75 / 800 == gateway);
            let nodes = Vec::from_iter(own.map(|(&holder, _)| holder));
            assert!((10..=11).contains(&nodes.len()));
            assert!(std::collections::BTreeSet::from_iter(nodes).len() <= 2);
        }
    }
}
