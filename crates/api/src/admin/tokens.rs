//! `/admin/tokens`: makes, lists and revokes tokens.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use http::StatusCode;
use serde::{Deserialize, Serialize};

use super::{Refusal, bad_request};
use crate::access::{Grant, Hash, Keeper, Spread, Token};

/// Revoked ones count too: they are kept, so that a node that was away cannot bring them back.
const MOST_TOKENS: usize = 10_000;
const MOST_BYTES: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct NewToken {
    pub name: String,
    pub grant: Grant,
}

#[derive(Serialize, Deserialize)]
pub struct ListedToken {
    pub id: String,
    pub name: String,
    #[serde(flatten)]
    pub grant: Grant,
    pub revoked: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ChangedToken {
    pub id: String,
    /// The secret, shown only when it is made.
    pub token: Option<String>,
    #[serde(flatten)]
    pub spread: Spread,
}

type Reply<T> = Result<Json<T>, Refusal>;
type Keeping = State<Option<Arc<Keeper>>>;

pub fn routes<S>(keeper: Option<Arc<Keeper>>) -> Router<S> {
    Router::new()
        .route("/admin/tokens", get(list).post(create))
        .route("/admin/tokens/revoke", post(revoke))
        .with_state(keeper)
}

fn required(State(keeper): Keeping) -> Result<Arc<Keeper>, Refusal> {
    keeper.ok_or_else(|| {
        bad_request("this node takes no tokens. Give its configuration a [clients] table, or run `quorate demo --secure`")
    })
}

async fn list(keeping: Keeping) -> Reply<Vec<ListedToken>> {
    let list = |Token { hash, name, grant, revoked }| ListedToken {
        id: hash.id(),
        name,
        grant: Grant::clone(&grant),
        revoked,
    };
    Ok(Json(required(keeping)?.tokens().into_iter().map(list).collect()))
}

async fn create(keeping: Keeping, Json(NewToken { name, grant }): Json<NewToken>) -> Reply<ChangedToken> {
    let keeper = required(keeping)?;
    if grant.projects.iter().flatten().chain([&name]).map(|word| word.len() + 1).sum::<usize>() > MOST_BYTES {
        return Err(bad_request("a token's name and projects may take 1,024 bytes together"));
    }
    if keeper.tokens().len() >= MOST_TOKENS {
        return Err(bad_request("a cluster can make 10,000 tokens, and this one has"));
    }
    let (secret, hash) = Hash::draw();
    publish(&keeper, Token { hash, name, grant: grant.into(), revoked: false }, Some(secret)).await
}

async fn revoke(keeping: Keeping, Json(id): Json<String>) -> Reply<ChangedToken> {
    let keeper = required(keeping)?;
    let token = keeper.tokens().into_iter().find(|token| token.hash.id() == id);
    let token = token.ok_or_else(|| bad_request("no token has that id. `quorate token list` shows them"))?;
    publish(&keeper, Token { revoked: true, ..token }, None).await
}

async fn publish(keeper: &Arc<Keeper>, token: Token, secret: Option<String>) -> Reply<ChangedToken> {
    let id = token.hash.id();
    tracing::info!(id, revoked = token.revoked, "changing a token");
    match keeper.publish(token).await {
        Ok(spread) => Ok(Json(ChangedToken { id, token: secret, spread })),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("cannot store the change: {error}"))),
    }
}
