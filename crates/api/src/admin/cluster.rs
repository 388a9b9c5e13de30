//! `/admin/cluster`, `/admin/upgrade` and `/admin/salvage`: who holds how many shards, and orders to change that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::{Extension, Json};
use http::StatusCode;
use quorate_node::{Command, Damage, Error, LostShard, Member, Node, Progress, Upgrade};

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
    // A retired node stops at once, so it could neither answer nor see to it that its peers have heard.
    if let Some(me) = retiree.filter(|retiree| retiree.id == node.id()) {
        let why = format!("{} cannot retire itself, so give the order to another node", me.name);
        return Err(refusal(Error::refusal(why)));
    }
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
    if !keeper.awareness().could_be_deceived(&map, retiree.id, &spread.unconfirmed) {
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

pub async fn upgrade(State(node): State<Arc<Node>>) -> Result<Json<Upgrade>, Refusal> {
    node.membership().upgrade(Instant::now() + ORDER_TIMEOUT).await.map(Json).map_err(refusal)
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
