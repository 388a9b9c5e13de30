//! A transaction's query that may be a later batch of one which began elsewhere.
//!
//! Python and ndb ask for each batch in whichever transaction is open at that moment. The batch must show that transaction's
//! state, and still fit the earlier ones. The rule is that of [`batches`](super::batches), but the earlier state's snapshot may
//! have ended with its transaction, so that state is read from the history.

use bytes::Bytes;
use prost::Message;
use quorate_call::errors;
use quorate_entity::Read;
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse};
use tonic::Status;

use super::Call;
use super::read_time::{BATCH_FIELD, find_field};

const END_CURSOR_FIELD: u32 = 4;

/// What is compared of a `RunQueryResponse`.
#[derive(Message)]
struct Response {
    #[prost(message, required, tag = "1")]
    batch: Batch,
}

#[derive(Message)]
struct Batch {
    #[prost(bytes = "bytes", repeated, tag = "2")]
    results: Vec<Bytes>,
    #[prost(bytes = "bytes", tag = "4")]
    end_cursor: Bytes,
    #[prost(int32, tag = "5")]
    more_results: i32,
    #[prost(int32, tag = "6")]
    skipped: i32,
    #[prost(uint64, tag = "7")]
    version: u64,
}

impl Batch {
    fn of(body: &Bytes) -> Result<Batch, Status> {
        Ok(Response::decode(body.clone()).map_err(|_| Status::unavailable(errors::BAD_MEMORY))?.batch)
    }

    /// Skipped results cannot be compared.
    fn shows_the_same_as(&self, other: &Batch) -> bool {
        (&self.results, self.more_results, self.skipped, 0)
            == (&other.results, other.more_results, 0, other.skipped)
    }
}

/// A response with another `end_cursor`. Protobuf would merge a second batch into the first, but Node's library keeps only the last.
fn with_cursor(response: &[u8], cursor: &[u8]) -> Option<Bytes> {
    let replace = |message: &[u8], field, content: &[u8]| {
        let (length_at, old) = find_field(message, field)?;
        let mut length = Vec::new();
        prost::encoding::encode_varint(content.len() as u64, &mut length);
        Some([&message[..length_at], &length, content, &message[old.end..]].concat())
    };
    let batch = replace(&response[find_field(response, BATCH_FIELD)?.1], END_CURSOR_FIELD, cursor)?;
    replace(response, BATCH_FIELD, &batch).map(Bytes::from)
}

impl Call<'_> {
    /// Returns a transaction's answer to `read`, if that and the query's earlier batches are all true of one state.
    pub(super) async fn tie_to_earlier_batches(
        &self,
        (group, read): (GroupId, Read),
        body: Bytes,
    ) -> Result<Bytes, Status> {
        let (own, earlier) = (Batch::of(&body)?, read.continuation().map_or(0, |it| it.version));
        // A query that is only explained has no batch.
        if own.version == earlier || own.version == 0 {
            return Ok(body);
        }
        let read_at = async |version, read| {
            let how = if self.router.may_close(version) { Consistency::At } else { Consistency::Reached };
            let request = self.stamped(ReadRequest::new(group, how(version), SnapshotUse::None, read));
            match self.router.read(request, self.deadline).await {
                Err(Error::NoHistory | Error::Invalid(_)) => Ok(None),
                answer => answer.map(|(reply, _)| Some(reply)).map_err(errors::failed_harmlessly),
            }
        };
        // A client may have made the cursor up, and no time may be read that the group has not reached.
        if earlier < own.version
            && let Some(reply) = read_at(earlier, read.clone()).await?
            && let then = Batch::of(&reply.body)?
            && then.shows_the_same_as(&own)
        {
            // So the next batch is compared with the same state.
            return (read.common_cursor(&then.end_cursor, &own.end_cursor))
                .and_then(|cursor| with_cursor(&body, &cursor))
                .ok_or_else(|| Status::unavailable(errors::BAD_MEMORY));
        }
        let fits = read_at(own.version, read.in_one_state()).await?.is_some_and(|it| !it.is_other_state);
        fits.then_some(body).ok_or_else(errors::query_outlived_its_state)
    }
}
