//! The client libraries ask for the rest of a long answer by themselves, and hand their programs all its replies as one. The port is
//! the one place that sees all those requests, so it supplies what they do not say of each other.

mod batches;
mod deferred;
mod strays;

use futures_util::FutureExt;
use quorate_call::{Message, Method};
use tonic::Status;

use crate::backend::{Backend, Call, PassOf};

/// Has the backend answer a call. Every waiting call holds this future, and an `async fn` would keep a second copy of the call in it.
pub fn call<'a, B: Backend>(
    backend: &'a B,
    call: Call<'a, PassOf<B>>,
) -> impl Future<Output = Result<Message, Status>> {
    match call.method {
        Method::RunQuery | Method::Lookup if call.caller.library.habits().is_unexamined => {
            Box::pin(read_of_unexamined_library(backend, call)).left_future()
        }
        _ => with_notes(backend, call).right_future(),
    }
}

async fn read_of_unexamined_library<B: Backend>(
    backend: &B,
    call: Call<'_, PassOf<B>>,
) -> Result<Message, Status> {
    if call.method == Method::RunQuery {
        return batches::call(backend, call).await;
    }
    strays::refuse(backend, &call).await?;
    let request = call.request.clone();
    with_notes(backend, call).await.inspect(|reply| strays::note(&request, reply.bytes()))
}

fn with_notes<'a, B: Backend>(
    backend: &'a B,
    mut call: Call<'a, PassOf<B>>,
) -> impl Future<Output = Result<Message, Status>> {
    let lookup = (call.method == Method::Lookup)
        .then(|| deferred::Lookup::begin(call.caller.library, &mut call.request));
    backend.call(call).then(async |answer| match lookup {
        Some(lookup) => lookup.end(answer).await,
        None => answer,
    })
}
