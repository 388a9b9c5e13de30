//! A single node has every copy of a commit come back to itself, so it recognizes them as a gateway does.

use std::sync::Arc;
use std::time::Instant;

use quorate_call::relay::{self, Examined, Intent};
use quorate_call::{Access, Order};
use quorate_node::WRITE_LIFE;
use quorate_port::{Call, Copies};
use quorate_txn::{Issuer, Terms};
use tonic::Status;

use crate::auth::Pass;

/// Fails if the call may be its library's copy of a commit without an id. Otherwise such a commit is listed.
pub async fn admit(copies: &Arc<Copies>, call: Call<'_, Pass>) -> Result<(), Status> {
    let Call { method, caller, request, pass, deadline, delivery, .. } = &call;
    if !caller.conduct.may_resend() || relay::needs_an_id(*method, request).ok() != Some(true) {
        return Ok(());
    }
    let project = quorate_call::project_of(*method, request);
    if pass.as_ref().is_some_and(|pass| pass.grant.check(Access::Write, project).is_err()) {
        return Ok(());
    }
    // The hash of its mutations is the same under any id.
    let issuer = Issuer::Gateway { list: [0; 8] };
    let terms = Terms { issuer, begun: 0, read_only: false, read_time: None, secret: [0; 16] };
    let order = Order::plain(*method, caller.library, request.clone());
    // The node gives its own account of an invalid request.
    let Ok(Examined { intent: Intent::Write { content, .. }, .. }) =
        relay::examine_order(&order, Some(terms)).await
    else {
        return Ok(());
    };
    copies.admit(content, caller, *delivery, [(Instant::now() + WRITE_LIFE).min(*deadline), *deadline]).await
}
