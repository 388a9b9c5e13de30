//! The later batches of a query, for a library that may get its requests for them wrong.
//!
//! Ruby's leaves out the transaction and the offset, and PHP's sends its whole offset again. So the cursor of an unfinished batch gets the
//! [`Rest`] of its request, and a request that passes for the next one is completed from that.

use bytes::Bytes;
use prost::Message as _;
use quorate_call::errors::was_ended_by_its_client;
use quorate_call::message::{HEADER, Message};
use quorate_call::options::named_transaction;
use quorate_call::prepare::NOTE_FIELD;
use quorate_entity::pb::read_options::ConsistencyType;
use quorate_entity::{Batch, Rest, pb, put_bytes};
use quorate_txn::{Handle, LIFETIME};
use tonic::{Code, Status};

use crate::backend::{Backend, Call, PassOf};

/// The fields of a `RunQueryRequest` that change from batch to batch. Protobuf merges messages that are joined end to end, so one of
/// these after a request replaces those that it has.
#[derive(prost::Message)]
struct Paging {
    #[prost(message, optional, tag = "1")]
    options: Option<pb::ReadOptions>,
    #[prost(message, optional, tag = "3")]
    query: Option<Bounds>,
}

#[derive(prost::Message)]
struct Bounds {
    #[prost(bytes = "bytes", tag = "7")]
    start_cursor: Bytes,
    #[prost(int32, optional, tag = "10")]
    offset: Option<i32>,
    #[prost(message, optional, tag = "12")]
    limit: Option<i32>,
}

/// What a request asks for, and the transaction that it has left, if it has. It is `None` for a malformed one, which the backend refuses.
fn examine(request: &Bytes) -> Option<(Rest, Option<Vec<u8>>)> {
    let Paging { options, query } = Paging::decode(request.clone()).ok()?;
    let Bounds { start_cursor, offset, limit } = query?;
    let (sent_offset, transaction) =
        (offset.unwrap_or(0), named_transaction(request).unwrap_or_default().into());
    let mut asked = Rest { limit, offset: sent_offset, sent_offset, transaction };
    // A program that asks for its next page sends its full limit again, and one with a new offset has a new query.
    let is_next =
        |rest: &Rest| rest.limit == limit && [rest.offset, rest.sent_offset, 0].contains(&sent_offset);
    let Some(rest) = Rest::split(&start_cursor).ok()?.0.filter(is_next) else { return Some((asked, None)) };
    asked.offset = rest.offset;
    let has_no_options = options.is_none_or(|it| it.consistency_type.is_none());
    Some((asked, Some(rest.transaction).filter(|it| has_no_options && !it.is_empty())))
}

/// The request that really asks for this. If its next could go wrong, it has a note, by which the node makes the batch's cursor.
fn completed(request: &Bytes, asked: &Rest) -> Bytes {
    if asked.transaction.is_empty() && (asked.offset, asked.sent_offset) == (0, 0) {
        return request.clone();
    }
    let within = ConsistencyType::Transaction(asked.transaction.clone().into());
    let correction = Paging {
        options: (!asked.transaction.is_empty())
            .then_some(pb::ReadOptions { consistency_type: Some(within) }),
        query: (asked.offset != asked.sent_offset)
            .then(|| Bounds { offset: Some(asked.offset), ..Bounds::default() }),
    };
    let mut request = [request, &correction.encode_to_vec()[..]].concat();
    put_bytes(&mut request, NOTE_FIELD, &[&postcard::to_stdvec(asked).expect("a vector grows")]);
    request.into()
}

/// Whether a read in this transaction has failed so because its cursor has outlived it. A transaction that has merely been lost may still
/// be its program's, which must not be shown another state.
async fn is_over(backend: &impl Backend, failure: &Status, request: &[u8], transaction: &[u8]) -> bool {
    match failure.code() {
        _ if was_ended_by_its_client(failure) => true,
        // This caller, or this port, cannot have begun it.
        Code::PermissionDenied | Code::Unknown => true,
        Code::Aborted => {
            let begun = Handle::parse(super::database_of(request), transaction).map(|handle| handle.begun);
            begun
                .ok()
                .zip(backend.running_time().await)
                .is_some_and(|(begun, now)| now.abs_diff(begun) > LIFETIME)
        }
        _ => false,
    }
}

/// A request that has left a transaction which is still open is either that one's next batch, or a new query that must be current. So it
/// is read in the transaction, whose commit then checks it, and is answered only if a current read bears that out.
pub async fn call<B: Backend>(backend: &B, call: Call<'_, PassOf<B>>) -> Result<Message, Status> {
    let Some((asked, left)) = examine(&call.request) else { return backend.call(call).await };
    let ask = async |asked: &Rest| {
        backend.call(Call { request: completed(&call.request, asked), ..call.clone() }).await
    };
    let Some(transaction) = left else { return ask(&asked).await };
    let within = match ask(&Rest { transaction: transaction.clone(), ..asked.clone() }).await {
        Err(why) if is_over(backend, &why, &call.request, &transaction).await => return ask(&asked).await,
        answer => answer?,
    };
    let [within, current] =
        [within, ask(&asked).await?].map(|it| Bytes::from(it.into_framed()).slice(HEADER..));
    match Batch::of(within.clone()).zip(Batch::of(current)) {
        Some((own, current)) if own.is_borne_out_by(&current) => Ok(Message::copied(&within)),
        _ => Err(Status::aborted(
            "contention: this request for a query's next batch does not name the transaction in which the query began, and the results \
             have changed since that has read. Run the transaction again. To avoid this, read in pages of at most 1,000 results.",
        )),
    }
}
