//! `/admin/cluster`, `/admin/upgrade` and `/admin/salvage`: who holds how many shards, and orders to change that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::{Extension, Json};
use http::StatusCode;
use quorate_node::{Command, Damage, Error, LostShard, Member, Node, Progress, Upgrade};
use serde::{Deserialize, Serialize};

use super::asking::Refusal;
use crate::auth::{Book, Keeper, Pass};

const ORDER_TIMEOUT: Duration = Duration::from_secs(60);

/// The nodes of a cluster.
#[derive(Serialize, Deserialize)]
pub struct NodeList {
    /// Their shares.
    #[serde(flatten)]
    pub progress: Progress,
    /// The names of those that wait for an operator to let them in.
    #[serde(default)]
    pub waiting: Vec<String>,
    /// The weights that are not the usual one, by the nodes' names.
    #[serde(default)]
    pub weights: BTreeMap<String, u16>,
    /// The shards that are pinned to each node.
    #[serde(default)]
    pub pinned: BTreeMap<String, Vec<u16>>,
}

fn list(node: &Node, progress: Progress) -> Json<NodeList> {
    let map = node.map();
    let (waiting, preferences) =
        (map.applicants().into_iter().map(|it| it.name).collect(), map.preferences());
    let weights = map.members().map(|it| (it.name.clone(), preferences.weight(it.id)));
    let pinned = map
        .members()
        .map(|it| (it.name.clone(), Vec::from_iter(preferences.pinned_at(it.id).map(|it| it.0))));
    Json(NodeList {
        progress,
        waiting,
        weights: weights.filter(|it| it.1 != quorate_node::USUAL_WEIGHT).collect(),
        pinned: pinned.filter(|it| !it.1.is_empty()).collect(),
    })
}

pub async fn progress(State(node): State<Arc<Node>>) -> Json<NodeList> {
    list(&node, node.membership().progress())
}

pub async fn order(
    State(node): State<Arc<Node>>,
    caller: Option<Extension<Pass>>,
    Json(command): Json<Command>,
) -> Result<Json<NodeList>, Refusal> {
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
    Ok(list(&node, progress))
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

/// Says what an upgrade would do, and changes nothing.
pub async fn plan_upgrade(State(node): State<Arc<Node>>) -> Result<Json<Upgrade>, Refusal> {
    node.membership().plan_upgrade(Instant::now() + ORDER_TIMEOUT).await.map(Json).map_err(refusal)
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
    caller: Option<Extension<Pass>>,
    Query(Consent { keep_tokens, code }): Query<Consent>,
    Json(mut shards): Json<Vec<u16>>,
) -> Result<Json<Vec<LostShard>>, Refusal> {
    if let Some(Extension(pass)) = caller {
        let (doubtful, damage) = (pool_revocations(&pass).await, node.membership().damage().await);
        // A loss that shows only after this look must not get past the checks below.
        shards.retain(|&shard| damage.lost.iter().any(|lost| lost.shard == shard));
        let is_total = is_total(&node, &damage);
        if is_total && !keep_tokens && !doubtful.is_empty() {
            let why = format!(
                "only the lost disks may have known that one of these tokens was revoked, and it would work again: {}. Revoke \
                 those that must not, and then add --keep-tokens. Nothing was salvaged.",
                doubtful.join(", ")
            );
            return Err((StatusCode::CONFLICT, why));
        }
        if is_total && !pass.has_code(code.as_deref(), "salvage the cluster") {
            let why = format!(
                "every shard is lost, so {0} cannot tell whether your token has been revoked. Nothing was salvaged. It has just \
                 written a code to its log: repeat the command at {0} with --code",
                node.config().name
            );
            return Err((StatusCode::PRECONDITION_REQUIRED, why));
        }
    }
    node.membership().salvage(&shards).await.map(Json).map_err(refusal)
}

/// A revocation is final only once a majority of every shard has it, so any shard that is left still has it.
pub async fn may_have_lost_revocations(node: &Node) -> bool {
    is_total(node, &node.membership().damage().await)
}

fn is_total(node: &Node, damage: &Damage) -> bool {
    !damage.lost.is_empty() && damage.lost.len() + damage.waiting.len() >= node.map().shards().count()
}

#[derive(Deserialize)]
pub struct Consent {
    #[serde(default)]
    keep_tokens: bool,
    /// What [`Pass::has_code`] asks for.
    code: Option<String>,
}

/// Gives every node the revocations that any has, since the nodes of a salvaged shard confirm each other's books. Returns the
/// tokens that are still good, but for the caller's.
async fn pool_revocations(Pass { keeper, hash, .. }: &Pass) -> Vec<String> {
    keeper.spread(Vec::new()).await;
    let mut book = keeper.read(Book::clone);
    keeper.spread(book.tokens().filter(|it| book.grant(it.hash).is_none()).cloned().collect()).await;
    book.merge(keeper.unproven());
    let good = book.tokens().filter(|it| it.hash != *hash && book.grant(it.hash).is_some());
    good.map(|it| format!("{} ({})", it.hash.id(), it.name)).collect()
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
