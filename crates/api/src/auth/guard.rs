//! How the client port's guard asks this node about tokens.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use http::request::Parts;
use http::{Request, Response};
use quorate_call::{Grant, Hash};
use quorate_node::Node;
use quorate_port::dispatch::MAX_CALL_TIME;
use tonic::Status;

use super::keeper::Keeper;
use super::pass::Pass;
use crate::console;

/// The path at which an operator vouches for a node's disk.
pub const VOUCH: &str = "/admin/vouch";
/// The path at which a token is revoked. It is the only change that needs no majority.
pub const REVOKE: &str = "/admin/tokens/revoke";

/// How a connection's requests are checked.
pub type Guard = quorate_port::guard::Guard<Keeper>;

impl quorate_port::guard::Keeper for Keeper {
    type Pass = Pass;

    async fn pass(self: &Arc<Self>, hash: Hash) -> Result<Pass, Status> {
        Pass::of(self, hash).await
    }

    async fn pass_for_route(self: &Arc<Self>, hash: Hash, path: &str) -> Result<Pass, Status> {
        if path == VOUCH { Pass::for_vouching(self, hash).await } else { Pass::of(self, hash).await }
    }
}

impl quorate_port::guard::Pass for Pass {
    fn grant(&self) -> &Grant {
        &self.grant
    }
}

/// Whether the node is ready and can judge tokens; otherwise why not.
pub async fn readiness(guard: &Guard, node: &Node) -> Result<(), String> {
    node.membership().readiness().await?;
    match guard {
        Guard::Tokens(keeper) if !keeper.is_confirmed() => {
            Err("no majority of the regions has confirmed this node's list of tokens".into())
        }
        _ => Ok(()),
    }
}

/// Has a request that is no Datastore call answered, if its token is still good.
pub async fn guard_route<F: Future<Output = Result<Response<Body>, Status>>>(
    request: Request<Body>,
    pass: Option<Pass>,
    answer: impl FnOnce(Request<Body>) -> F,
) -> Result<Response<Body>, Status> {
    let Some(pass) = pass else { return answer(request).await };
    let (mut head, body) = request.into_parts();
    let (needs_majority, deadline) = (needs_majority(&head), Instant::now() + MAX_CALL_TIME);
    match needs_majority {
        true => pass.confirm(deadline).await?,
        false if head.uri.path() == VOUCH => pass.confirm_for_vouching(deadline).await?,
        false => pass.confirm_unless_cut_off(deadline).await?,
    }
    head.extensions.insert(pass.clone());
    tokio::select! {
        response = answer(Request::from_parts(head, body)) => response,
        // An order may wait a minute for a majority, and must not outlive its token meanwhile.
        why = pass.lapsed(), if needs_majority => Err(why),
    }
}

/// Whether such a request needs a confirmed list of tokens, as all do that are not named here. The exceptions show
/// no data, and are wanted most when there is no majority: the cluster's health, and the means to revoke a token.
fn needs_majority(head: &Parts) -> bool {
    match head.uri.path() {
        REVOKE | VOUCH => false,
        "/metrics" | "/admin/status" | "/admin/tokens" => !head.method.is_safe(),
        path => !console::is_file(path),
    }
}
