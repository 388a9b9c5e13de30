//! The client libraries ask for the rest of a long answer by themselves, and hand their programs all its replies as one. The port is
//! the one place that sees all those requests, so it supplies what they do not say of each other.

mod batches;
mod deferred;

use tonic::Status;

use crate::backend::{Backend, Call, PassOf};
use quorate_call::{Message, Method};

/// Has the backend answer a call.
pub async fn call<B: Backend>(backend: &B, mut call: Call<'_, PassOf<B>>) -> Result<Message, Status> {
    if call.method == Method::RunQuery && call.caller.library.habits().is_unexamined {
        return Box::pin(batches::call(backend, call)).await;
    }
    let lookup = (call.method == Method::Lookup)
        .then(|| deferred::Lookup::begin(call.caller.library, &mut call.request));
    let answer = backend.call(call).await;
    match lookup {
        Some(lookup) => lookup.end(answer).await,
        None => answer,
    }
}
