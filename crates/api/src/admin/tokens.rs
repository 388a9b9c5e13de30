//! `/admin/tokens`: makes, lists and revokes tokens.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use http::StatusCode;
use quorate_node::Node;
use serde::{Deserialize, Serialize};

use super::asking::{Refusal, bad_request};
use crate::auth::{self, Book, Grant, Hash, LEASE, Pass, REVOKE, Spread, Token};

/// The header in which the list of tokens names the nodes that did not answer. Those may know of further tokens.
pub const SILENT_NODES: &str = "quorate-silent-nodes";

const MAX_LIVE_TOKENS: usize = 10_000;
/// Revoked ones count too: a small record of each is kept, so that a node that was away cannot bring it back.
const MAX_TOKENS: usize = 100_000;
const MAX_BYTES: usize = 1024;

/// A request to make a token.
#[derive(Serialize, Deserialize)]
pub struct NewToken {
    /// What people call it. It need not be unique.
    pub name: String,
    /// What it may do.
    pub grant: Grant,
}

/// One line of the list of tokens.
#[derive(Serialize, Deserialize)]
pub struct ListedToken {
    /// The beginning of its hash, by which it is revoked, or all of its hash if another token's begins alike.
    pub id: String,
    /// What people call it.
    pub name: String,
    /// What it may do.
    #[serde(flatten)]
    pub grant: Grant,
    /// The id of the token that it was made with.
    pub made_by: Option<String>,
    /// Whether it is refused, provisionally or for good.
    pub revoked: bool,
}

/// The answer to a request that has made or revoked a token.
#[derive(Serialize, Deserialize)]
pub struct ChangedToken {
    /// The token's id.
    pub id: String,
    /// The secret, shown only when it is made.
    pub token: Option<String>,
    /// Whether this is a revocation that was made without a majority. It becomes final when it reaches
    /// one, unless the token that asked for it has been revoked there.
    pub provisional: bool,
    /// Which nodes have the change.
    #[serde(flatten)]
    pub spread: Spread,
}

type Reply<T> = Result<Json<T>, Refusal>;
type Caller = Option<Extension<Pass>>;

/// Why the book was left as it was.
struct Unchanged(Refusal);

impl From<io::Error> for Unchanged {
    fn from(error: io::Error) -> Unchanged {
        Unchanged((StatusCode::INTERNAL_SERVER_ERROR, format!("cannot store the change: {error}")))
    }
}

pub fn routes() -> Router<Arc<Node>> {
    Router::new().route("/admin/tokens", get(list).post(create)).route(REVOKE, post(revoke))
}

fn required(caller: Caller) -> Result<Pass, Refusal> {
    caller.map(|Extension(pass)| pass).ok_or_else(|| {
        bad_request("this node takes no tokens. Give its configuration a [clients] table, or run `quorate demo --secure`")
    })
}

async fn list(caller: Caller) -> Result<impl IntoResponse, Refusal> {
    let Pass { keeper, .. } = required(caller)?;
    // Whoever has just revoked a token elsewhere must see all that were made with it.
    let Spread { unconfirmed, .. } = keeper.spread(Vec::new()).await;
    let unproven = keeper.unproven();
    let mut book = keeper.read(Book::clone);
    book.merge(unproven);
    let mut ids = BTreeMap::<String, usize>::new();
    book.tokens().for_each(|token| *ids.entry(token.hash.id()).or_default() += 1);
    let list = |token: &Token| ListedToken {
        id: if ids[&token.hash.id()] == 1 { token.hash.id() } else { token.hash.to_hex() },
        name: token.name.clone(),
        grant: Grant::clone(&token.grant),
        made_by: token.made_by.map(Hash::id),
        revoked: book.grant(token.hash).is_none(),
    };
    Ok(([(SILENT_NODES, unconfirmed.join(", "))], Json(book.tokens().map(list).collect::<Vec<_>>())))
}

async fn create(
    State(node): State<Arc<Node>>,
    caller: Caller,
    Json(NewToken { name, grant }): Json<NewToken>,
) -> Reply<ChangedToken> {
    let pass = required(caller)?;
    if grant.projects.iter().flatten().chain([&name]).map(|word| word.len() + 1).sum::<usize>() > MAX_BYTES {
        return Err(bad_request("a token's name and projects may take 1,024 bytes together"));
    }
    // The maker may have been revoked, and the operator who salvages must see a list that no longer grows.
    let has_shard = node.map().shards().any(|shard| node.map().holders(shard).contains(&node.id()));
    let is_one_left = has_shard && node.membership().readiness().await.is_ok();
    if !is_one_left && super::cluster::may_have_lost_revocations(&node).await {
        let why = "every shard is lost, and so may a revocation be. No token can be made until `quorate cluster salvage`";
        return Err((StatusCode::SERVICE_UNAVAILABLE, why.into()));
    }
    // A new token outlives its maker, so the lease is not enough: a majority is asked now.
    if !pass.keeper.compare().await {
        return Err((StatusCode::SERVICE_UNAVAILABLE, auth::unconfirmed().message().into()));
    }
    let (secret, hash) = Hash::draw();
    let token = Token::new(hash, &name, grant, Some(pass.hash));
    let spread = publish(&pass, move |book| {
        if book.tokens().filter(|token| !token.revoked).count() >= MAX_LIVE_TOKENS {
            return Err(bad_request("a cluster can have 10,000 tokens. None was made. Revoke some first"));
        }
        if book.tokens().len() >= MAX_TOKENS {
            return Err(bad_request("a cluster can make 100,000 tokens in its life, and this one has"));
        }
        Ok(vec![token])
    });
    let spread = spread.await?;
    // Whoever revokes the maker must be able to find this token, so one that no majority knows is never usable.
    // Any shard's majority can confirm a list, and the nodes of one that lacks the token would call it unknown.
    if !spread.lets_a_secret_be_shown(&pass.keeper.node.map()) {
        let why = format!(
            "the majority of some shard was out of reach or recovering while token {} was being made, so its secret was discarded. \
             It may be listed, but nobody can use it. Make another when every shard has a majority",
            hash.id()
        );
        return Err((StatusCode::SERVICE_UNAVAILABLE, why));
    }
    // Until its lease ends, a node that has not heard would call the token unknown, and its clients would give up.
    tokio::time::sleep(spread.lease_left.mul_f64(1.1)).await;
    Ok(Json(ChangedToken { id: hash.id(), token: Some(secret), provisional: false, spread }))
}

async fn revoke(caller: Caller, Json(id): Json<String>) -> Reply<ChangedToken> {
    let pass = required(caller)?;
    // This node's book may lack a token that the list has shown, because only some other node knows it.
    if !pass.keeper.read(|book| book.tokens().any(|token| token.hash.has_id(&id))) {
        pass.keeper.spread(Vec::new()).await;
    }
    let (provisional, author, wanted) = (!pass.keeper.compare().await, pass.hash, id.clone());
    let (unproven, keeper) = (pass.keeper.unproven(), pass.keeper.clone());
    let spread = publish(&pass, move |book| {
        let tokens = keeper.revocations(&wanted, provisional.then_some(author));
        if tokens.is_empty() && book.tokens().chain(&unproven).any(|token| token.hash.has_id(&wanted)) {
            // A suspension holds the whole record, and would bring the token into the book if it lapsed.
            return Err((StatusCode::SERVICE_UNAVAILABLE, auth::unconfirmed().message().into()));
        }
        if tokens.is_empty() {
            return Err(bad_request("no token has that id. `quorate token list` shows them"));
        }
        Ok(tokens)
    });
    let spread = spread.await?;
    // The majority may also have gone out of reach just now. The operator must then ask again all the same.
    let provisional = provisional || !spread.has_reached_majorities(&pass.keeper.node.map());
    if !provisional && !spread.unconfirmed.is_empty() {
        // By then the silent nodes' leases have run out, even if their clocks are a little slow.
        tokio::time::sleep(LEASE.mul_f64(1.1)).await;
    }
    Ok(Json(ChangedToken { id: id[..Hash::ID_DIGITS].into(), token: None, provisional, spread }))
}

/// Stores one change here, and then wherever it can. The caller's token is checked in the same step, so
/// no change follows that token's revocation at this node.
async fn publish(
    pass: &Pass,
    change: impl FnOnce(&Book) -> Result<Vec<Token>, Refusal> + Send + 'static,
) -> Result<Spread, Refusal> {
    let author = pass.hash;
    let checked = pass.keeper.change(move |book| {
        let revoked = || (StatusCode::UNAUTHORIZED, auth::unauthenticated().message().into());
        let tokens = book.grant(author).ok_or_else(revoked).and_then(|_| change(book)).map_err(Unchanged)?;
        for token in &tokens {
            tracing::info!(
                id = token.hash.id(),
                by = author.id(),
                revoked = token.revoked,
                "changing a token"
            );
        }
        Ok(tokens)
    });
    let tokens = checked.await.map_err(|Unchanged(refusal)| refusal)?;
    Ok(pass.keeper.spread(tokens).await)
}
