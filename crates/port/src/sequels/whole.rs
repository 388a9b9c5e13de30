//! A lookup whose caller carries no note. It defers keys only if they do not fit, however slow its node is.
//!
//! It first has the usual time of a read, so that its caller hears of an outage as soon as any other. If its node is getting on with it
//! but cannot finish, it is read again with all the time until its deadline.

use quorate_call::Message;
use quorate_call::manner::{Manner, is_out_of_time};
use quorate_call::options::named_transaction;
use quorate_call::prepare::{contents_of, set_apart};
use quorate_entity::{Reply, put_bytes};
use tonic::Status;

use super::deferred::KEYS_FIELD;
use crate::backend::{Backend, Call, PassOf};
use crate::time_limit::lift_time_limit;

/// Such a reply has room for another entity of the largest size.
const SURELY_NOT_FULL: usize = Reply::MAX_BYTES - (1 << 20) - (64 << 10);

/// Has the backend answer a `request` on behalf of this call, whose caller is left with the time limit that now holds.
pub async fn call<B: Backend>(
    backend: &B,
    call: &mut Call<'_, PassOf<B>>,
    request: &[u8],
) -> Result<Message, Status> {
    let mut reply = in_its_own_time(backend, call, request).await?;
    // A group also defers keys for their work, but only in a transaction, whose replies all show one state and so can be joined.
    while reply.bytes().len() < SURELY_NOT_FULL && defers(&reply) && named_transaction(request).is_some() {
        let rest = Box::pin(in_its_own_time(backend, call, &sequel(request, reply.bytes()))).await?;
        let joined = Message::copied(&[&without_keys(reply.bytes()), rest.bytes()].concat());
        if joined.bytes().len() > Reply::MAX_BYTES {
            break;
        }
        reply = joined;
    }
    Ok(reply)
}

async fn in_its_own_time<B: Backend>(
    backend: &B,
    call: &mut Call<'_, PassOf<B>>,
    request: &[u8],
) -> Result<Message, Status> {
    loop {
        let (is_patient, mut request) = (!call.caller.has_time_limit(), request.to_vec());
        Manner { defers_only_for_size: true, is_patient, ..Manner::default() }.put(&mut request);
        match backend.call(Call { request: request.into(), ..call.clone() }).await {
            Err(why) if !is_patient && is_out_of_time(&why) => {
                lift_time_limit();
                call.caller = call.caller.clone().answered_by(None);
            }
            answer => return answer,
        }
    }
}

pub fn defers(reply: &Message) -> bool {
    contents_of(reply.bytes(), KEYS_FIELD).next().is_some()
}

/// A lookup without its keys, or a reply without its deferred ones. A node has checked or made it.
fn without_keys(message: &[u8]) -> Vec<u8> {
    let mut others = Default::default();
    set_apart(message, KEYS_FIELD, &mut Default::default(), &mut others);
    others.into_vec()
}

/// The request for the keys that a reply has deferred.
pub fn sequel(request: &[u8], reply: &[u8]) -> Vec<u8> {
    let mut sequel = without_keys(request);
    contents_of(reply, KEYS_FIELD).for_each(|key| put_bytes(&mut sequel, KEYS_FIELD, &[key]));
    sequel
}
