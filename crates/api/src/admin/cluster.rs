//! `/admin/cluster` and `/admin/salvage`: who holds how many shards, and orders to change that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::{Extension, Json};
use http::StatusCode;
use quorate_node::{ClusterMap, Command, Damage, Error, LostShard, Member, Node, Progress};
use quorate_protocol::{MAJORITY, NodeId};

use super::Refusal;
use crate::auth::{Keeper, Pass};

const ORDER_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn progress(State(node): State<Arc<Node>>) -> Json<Progress> {
    Json(node.membership().progress())
}

pub async fn order(
    State(node): State<Arc<Node>>,
    caller: Option<Extension<Pass>>,
    Json(command): Json<Command>,
) -> Result<Json<Progress>, Refusal> {
    let before = node.map();
    let retiree = if let Command::Replace { node, .. } = &command { before.named(node) } else { None };
    let progress =
        node.membership().manage(command, Instant::now() + ORDER_TIMEOUT).await.map_err(refusal)?;
    if let Some((Extension(pass), retiree)) = caller.zip(retiree) {
        announce_retirement(&pass.keeper, retiree).await?;
    }
    Ok(Json(progress))
}

/// Succeeds when the retired node can no longer make a majority with nodes that take it for a member. Such a majority
/// would believe whatever it says about tokens.
async fn announce_retirement(keeper: &Arc<Keeper>, retiree: &Member) -> Result<(), Refusal> {
    let (spread, map) = (keeper.spread(Vec::new()).await, keeper.node.map());
    if !could_make_a_majority(&map, retiree.id, &spread.unconfirmed) {
        return Ok(());
    }
    let why = format!(
        "{} is retired, but too many of its peers have not heard of that: {}. Give the order again when they are \
         in reach.",
        retiree.name,
        spread.unconfirmed.join(", ")
    );
    Err((StatusCode::SERVICE_UNAVAILABLE, why))
}

/// Whether the silent nodes could confirm a list of tokens with the nodes of any shard. Their maps are old, and may give the
/// retired node shards that it has since handed over.
fn could_make_a_majority(map: &ClusterMap, retiree: NodeId, silent: &[String]) -> bool {
    let is_silent = |node| map.member(node).is_some_and(|it| silent.contains(&it.name));
    map.shards().any(|shard| {
        let unaware = retiree.region.others().filter(|&region| map.occupants(shard, region).any(is_silent));
        unaware.count() + 1 >= MAJORITY
    })
}

/// Says which shards need a salvage, and changes nothing.
pub async fn damage(State(node): State<Arc<Node>>) -> Json<Damage> {
    Json(node.membership().damage().await)
}

/// The body lists the shards in which the operator accepts a loss of writes.
pub async fn salvage(
    State(node): State<Arc<Node>>,
    Json(shards): Json<Vec<u16>>,
) -> Result<Json<Vec<LostShard>>, Refusal> {
    node.membership().salvage(&shards).await.map(Json).map_err(refusal)
}

fn refusal(error: Error) -> Refusal {
    match error {
        Error::Invalid(why) => (StatusCode::CONFLICT, format!("{why}. Nothing was changed.")),
        error => {
            let why = format!("{error}. The order may have been taken; giving it again is safe.");
            (StatusCode::SERVICE_UNAVAILABLE, why)
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::testing::{cluster, name};
    use quorate_protocol::RegionId;

    use super::*;

    #[test]
    fn a_retirement_is_incomplete_while_any_shard_has_too_many_nodes_that_have_not_heard() {
        // The second node of each region holds none of the shards of the first.
        let (map, retiree) = (cluster(2, 2), NodeId { region: RegionId::ALL[0], number: 0 });
        let silent = RegionId::ALL.map(|region| name(region, 1));
        assert!(could_make_a_majority(&map, retiree, &silent[2..]));
        assert!(could_make_a_majority(&map, retiree, &silent[3..]));
        assert!(!could_make_a_majority(&map, retiree, &silent[..2]));
    }
}
