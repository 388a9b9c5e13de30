//! The client libraries ask for the rest of a long answer by themselves, and hand their programs all its replies as one. The port is
//! the one place that sees all those requests, so it supplies what they do not say of each other.

mod batches;
mod carried;
mod deferred;
mod notes;
mod saved;
mod strays;
mod variants;
mod whole;

use futures_util::FutureExt;
use quorate_call::options::named_transaction;
use quorate_call::prepare::contents_of;
use quorate_call::request::{DATABASE_FIELD, PROJECT_FIELD};
use quorate_call::{Library, Message, Method};
use tonic::Status;

use crate::backend::{Backend, Call, PassOf};
pub use deferred::keep_notes_with;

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
            if !call.caller.conduct.returns_keys_whole
                && contents_of(&call.request, deferred::KEYS_FIELD).nth(1).is_some() =>
        {
            Box::pin(look_up_whole(backend, call)).right_future().left_future()
        }
        _ => with_notes(backend, call).right_future(),
    }
}

/// Whether the port must follow this call from batch to batch.
pub fn follows_batches(method: Method, library: Library) -> bool {
    method == Method::RunQuery && library.habits().is_unexamined
}

/// Gives a lookup the notes of the one whose keys it asks for. What this returns must see the answer.
pub fn begin_lookup<P>(call: &mut Call<P>) -> Result<Option<deferred::Lookup>, Status> {
    (call.method == Method::Lookup)
        .then(|| deferred::Lookup::begin(call.caller.library, call.caller.conduct, &mut call.request))
        .transpose()
}

fn with_notes<'a, B: Backend>(
    backend: &'a B,
    mut call: Call<'a, PassOf<B>>,
) -> impl Future<Output = Result<Message, Status>> {
    match begin_lookup(&mut call) {
        Ok(lookup) => backend
            .call(call)
            .map(|answer| match lookup {
                Some(lookup) => lookup.end(answer),
                None => answer,
            })
            .left_future(),
        Err(refusal) => std::future::ready(Err(refusal)).right_future(),
    }
}

/// Answers a lookup of several keys whose caller carries no note.
async fn look_up_whole<B: Backend>(backend: &B, mut call: Call<'_, PassOf<B>>) -> Result<Message, Status> {
    let lookup = deferred::Lookup::begin(call.caller.library, call.caller.conduct, &mut call.request)?;
    let request = call.request.clone();
    lookup.end(match call.caller.conduct.leaves_long_lookups && named_transaction(&request).is_some() {
        true => strays::call(backend, &mut call).await,
        false => whole::call(backend, &mut call, &request).await,
    })
}

/// The project and the database that an encoded request names.
fn database_of(request: &[u8]) -> [&str; 2] {
    [PROJECT_FIELD, DATABASE_FIELD].map(|field| {
        contents_of(request, field).last().and_then(|it| str::from_utf8(it).ok()).unwrap_or_default()
    })
}
