//! A transaction's query that may be a later batch of one which began elsewhere.
//!
//! Python and ndb ask for each batch in whichever transaction is open at that moment. The batch must show that transaction's
//! state, and still fit the earlier ones. The rule is that of [`batches`](super::batches), but the earlier state's snapshot may
//! have ended with its transaction, so that state is read from the history.

use bytes::Bytes;
use quorate_call::errors;
use quorate_call::message::{HEADER, Message};
use quorate_entity::{Batch, Read, Rest};
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_protocol::version::Feature;
use quorate_worker::{ReadRequest, SnapshotUse};
use tonic::Status;

use super::Call;
use super::read_time::{BATCH_FIELD, find_field};

const END_CURSOR_FIELD: u32 = 4;

fn batch_of(body: &Bytes) -> Result<Batch, Status> {
    Batch::of(body.clone()).ok_or_else(|| Status::unavailable(errors::BAD_MEMORY))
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
    /// If the client's port has noted the whole of a query's request, puts the [`Rest`] of that in the cursor of an unfinished batch.
    pub(super) fn with_rest(&self, reply: Message) -> Result<Message, Status> {
        let whole = self.notes.last().and_then(|note| postcard::from_bytes::<Rest>(note).ok());
        let Some(whole) = whole.filter(|_| self.node.map().allows(Feature::LongerCursors)) else {
            return Ok(reply);
        };
        let body = Bytes::from(reply.into_framed()).slice(HEADER..);
        let batch = batch_of(&body)?;
        if !batch.is_unfinished() {
            return Ok(Message::copied(&body));
        }
        let limit = whole.limit.map(|limit| limit.saturating_sub(batch.results.len() as i32));
        let rest = Rest { limit, offset: whole.offset.saturating_sub(batch.skipped), ..whole };
        let body = with_cursor(&body, &rest.before(&batch.end_cursor));
        Ok(Message::copied(&body.ok_or_else(|| Status::unavailable(errors::BAD_MEMORY))?))
    }

    /// Returns a transaction's answer to `read`, if that and the query's earlier batches are all true of one state.
    pub(super) async fn tie_to_earlier_batches(
        &self,
        (group, read): (GroupId, Read),
        body: Bytes,
    ) -> Result<Bytes, Status> {
        let (own, earlier) = (batch_of(&body)?, read.continuation().map_or(0, |it| it.version));
        // A query that is only explained has no batch.
        if own.version == earlier || own.version == 0 {
            return Ok(body);
        }
        let read_at = async |version, read| {
            let request = self.stamped(ReadRequest::new(group, self.as_of(version), SnapshotUse::None, read));
            match self.router.read(request, self.deadline).await {
                Err(Error::NoHistory | Error::Invalid(_)) => Ok(None),
                answer => answer.map(|(reply, _)| Some(reply)).map_err(errors::failed_harmlessly),
            }
        };
        // A client may have made the cursor up, and no time may be read that the group has not reached.
        if earlier < own.version
            && let Some(reply) = read_at(earlier, read.clone()).await?
            && let then = batch_of(&reply.body)?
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
