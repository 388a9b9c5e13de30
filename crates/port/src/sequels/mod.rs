//! The client libraries ask for the rest of a long answer by themselves, and hand their programs all its replies as one. The port is
//! the one place that sees all those requests, so it supplies what they do not say of each other.

mod batches;
mod deferred;
mod strays;

use futures_util::FutureExt;
use quorate_call::options::named_transaction;
use quorate_call::{Library, Message, Method};
use tonic::Status;

use crate::backend::{Backend, Call, PassOf};

/// Has the backend answer a call. Every waiting call holds this future, and an `async fn` would keep a second copy of the call in it.
pub fn call<'a, B: Backend>(
    backend: &'a B,
    call: Call<'a, PassOf<B>>,
) -> impl Future<Output = Result<Message, Status>> {
    match call.method {
        _ if follows_batches(call.method, call.caller.library) => {
            Box::pin(batches::call(backend, call)).left_future().left_future()
        }
        Method::Lookup
            if call.caller.conduct.leaves_long_lookups && named_transaction(&call.request).is_some() =>
        {
            Box::pin(strays::call(backend, call)).right_future().left_future()
        }
        _ => with_notes(backend, call).right_future(),
    }
}

/// Whether the port must follow this call from batch to batch.
pub fn follows_batches(method: Method, library: Library) -> bool {
    method == Method::RunQuery && library.habits().is_unexamined
}

/// Gives a lookup the notes of the one whose keys it asks for. What this returns must see the answer.
pub fn begin_lookup<P>(call: &mut Call<P>) -> Option<deferred::Lookup> {
    (call.method == Method::Lookup)
        .then(|| deferred::Lookup::begin(call.caller.library, call.caller.conduct, &mut call.request))
}

fn with_notes<'a, B: Backend>(
    backend: &'a B,
    mut call: Call<'a, PassOf<B>>,
) -> impl Future<Output = Result<Message, Status>> {
    let lookup = begin_lookup(&mut call);
    backend.call(call).then(async |answer| match lookup {
        Some(lookup) => lookup.end(answer).await,
        None => answer,
    })
}
