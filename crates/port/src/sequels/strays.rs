//! A lookup that asks for a transaction's deferred keys outside that transaction.
//!
//! Ruby's library names the transaction in a lookup's first two requests, and in no later one. The commit would not check what those
//! have read, so they are refused. See journal/bugs/bug-5640-rubys-third-request-of-a-lookup-leaves-its-transaction.md.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message as _;
use quorate_call::errors::says_it_has_ended;
use quorate_call::options::named_transaction;
use quorate_call::prepare::contents_of;
use quorate_entity::pb;
use quorate_entity::pb::read_options::ConsistencyType;
use tonic::{Code, Status};

use super::deferred::{KEPT_FOR, KEYS_FIELD, OPTIONS_FIELD, hash_of_keys};
use crate::backend::{Backend, Call, PassOf};

/// Beyond this, the oldest are dropped.
const MAX_AWAITED: usize = 1024;

/// The lookups of transactions whose deferred keys have not been asked for in those transactions, with the oldest first.
static AWAITED: Mutex<VecDeque<Awaited>> = Mutex::new(VecDeque::new());

struct Awaited {
    since: Instant,
    /// A hash of the deferred keys.
    list: u64,
    transaction: Bytes,
    /// Whether the lookup has had two replies, so that its next request may leave the transaction.
    may_stray: bool,
}

/// A hash of the keys in a lookup or of the deferred ones in its reply, if there are any.
fn list_in(request: &[u8], message: &[u8]) -> Option<u64> {
    contents_of(message, KEYS_FIELD).next().map(|_| hash_of_keys((), request, message))
}

/// Takes note of the reply to a lookup in a transaction.
pub fn note(request: &[u8], reply: &[u8]) {
    let Some(transaction) = named_transaction(request) else { return };
    let (deferred, awaited) = (list_in(request, reply), &mut *AWAITED.lock());
    awaited.retain(|it| it.since.elapsed() < KEPT_FOR);
    let asked =
        awaited.iter().any(|it| it.transaction == transaction).then(|| list_in(request, request)).flatten();
    let earlier = awaited.iter().position(|it| Some(it.list) == asked && it.transaction == transaction);
    let may_stray = earlier.and_then(|place| awaited.remove(place)).is_some();
    if let Some(list) = deferred {
        awaited.drain(..(awaited.len() + 1).saturating_sub(MAX_AWAITED));
        let transaction = Bytes::copy_from_slice(transaction);
        awaited.push_back(Awaited { since: Instant::now(), list, transaction, may_stray });
    }
}

/// The transactions that a lookup may have left.
fn left_by(request: &[u8]) -> Vec<Bytes> {
    let awaited = AWAITED.lock();
    let may_stray = || awaited.iter().filter(|it| it.may_stray && it.since.elapsed() < KEPT_FOR);
    let has_no_options = || contents_of(request, OPTIONS_FIELD).all(<[u8]>::is_empty);
    let list =
        (may_stray().next().is_some() && has_no_options()).then(|| list_in(request, request)).flatten();
    may_stray().filter(|it| Some(it.list) == list).map(|it| it.transaction.clone()).collect()
}

/// Fails if this lookup asks for the very keys that a transaction which is still open has yet to read.
pub async fn refuse<B: Backend>(backend: &B, call: &Call<'_, PassOf<B>>) -> Result<(), Status> {
    for transaction in left_by(&call.request) {
        let consistency_type = Some(ConsistencyType::Transaction(transaction));
        let read_options = Some(pb::ReadOptions { consistency_type });
        let within = pb::LookupRequest { read_options, ..Default::default() }.encode_to_vec();
        let request = [&call.request, &within[..]].concat().into();
        match Box::pin(backend.call(Call { request, ..call.clone() })).await {
            Ok(_) => {
                return Err(Status::invalid_argument(
                    "this lookup asks for keys that were deferred in a transaction, but does not name that transaction, whose commit \
                     could then lose an update. Nothing was read. In a transaction, look up less than 8 MB at a time.",
                ));
            }
            // A caller that may not use the transaction is not the one that has left it.
            Err(why) if says_it_has_ended(&why) || why.code() == Code::PermissionDenied => {}
            Err(why) => return Err(why),
        }
    }
    Ok(())
}
