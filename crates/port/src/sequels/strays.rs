//! A lookup whose later requests would stray from its transaction.
//!
//! Ruby's library names the transaction in a lookup's first two requests, and in no later one. The commit would not check what those
//! have read, and they may go to any node or gateway. So such a lookup is refused at its first request.
//! See journal/bugs/bug-5640-rubys-third-request-of-a-lookup-leaves-its-transaction.md.

use quorate_call::prepare::contents_of;
use quorate_call::{Message, next_field};
use quorate_entity::put_bytes;
use tonic::Status;

use super::deferred::KEYS_FIELD;
use super::whole;
use crate::backend::{Backend, Call, PassOf};

/// Answers a lookup in a transaction, unless one more request would not finish it. That depends only on sizes, so the client's own
/// request fares as the trial has.
pub async fn call<B: Backend>(backend: &B, call: &mut Call<'_, PassOf<B>>) -> Result<Message, Status> {
    let defers = |reply: &Message| contents_of(reply.bytes(), KEYS_FIELD).next().is_some();
    let request = call.request.clone();
    let first = whole::call(backend, call, &request).await?;
    if defers(&first) && defers(&whole::call(backend, call, &sequel(&request, first.bytes())).await?) {
        return Err(Status::invalid_argument(
            "this lookup takes three replies, and Ruby's library would ask for the third outside the transaction, whose commit \
                 could then lose an update. In a transaction, look up less than 8 MB at a time.",
        ));
    }
    Ok(first)
}

/// The request for the keys that a reply has deferred.
fn sequel(mut request: &[u8], reply: &[u8]) -> Vec<u8> {
    let mut sequel = Vec::new();
    while let Some((number, content)) = next_field(&mut request) {
        if let Some(content) = content.filter(|_| number != KEYS_FIELD) {
            put_bytes(&mut sequel, number, &[content]);
        }
    }
    contents_of(reply, KEYS_FIELD).for_each(|key| put_bytes(&mut sequel, KEYS_FIELD, &[key]));
    sequel
}
