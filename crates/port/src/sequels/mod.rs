//! The client libraries ask for the rest of a long answer by themselves, and hand their programs all its replies as one. The port is
//! the one place that sees all those requests, so it supplies what they do not say of each other.

mod batches;
mod deferred;
mod strays;

use tonic::Status;

use crate::backend::{Backend, Call, PassOf};
use quorate_call::{Message, Method};

/// Has the backend answer a call.
pub async fn call<B: Backend>(backend: &B, mut call: Call<'_, PassOf<B>>) -> Result<Message, Status> {
    if call.method == Method::RunQuery && call.caller.library.habits().is_unexamined {
        return Box::pin(batches::call(backend, call)).await;
    }
    let may_stray = call.method == Method::Lookup && call.caller.library.habits().is_unexamined;
    let request = may_stray.then(|| call.request.clone());
    if may_stray {
        Box::pin(strays::refuse(backend, &call)).await?;
    }
    let lookup = (call.method == Method::Lookup)
        .then(|| deferred::Lookup::begin(call.caller.library, &mut call.request));
    let answer = backend.call(call).await;
    if let (Some(request), Ok(reply)) = (request, &answer) {
        strays::note(&request, reply.bytes());
    }
    match lookup {
        Some(lookup) => lookup.end(answer).await,
        None => answer,
    }
}
