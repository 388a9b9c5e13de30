//! A lookup whose later requests would stray from its transaction.
//!
//! Ruby's library names the transaction in a lookup's first two requests, and in no later one. The commit would not check what those
//! have read, and they may go to any node or gateway. So such a lookup is refused at its first request.
//! See journal/bugs/bug-5640-rubys-third-request-of-a-lookup-leaves-its-transaction.md.

use quorate_call::Message;
use tonic::Status;

use super::whole::{self, defers, sequel};
use crate::backend::{Backend, Call, PassOf};

/// Answers a lookup in a transaction, unless one more request would not finish it. That depends only on sizes, so the client's own
/// request fares as the trial has.
pub async fn call<B: Backend>(backend: &B, call: &mut Call<'_, PassOf<B>>) -> Result<Message, Status> {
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
