//! A transaction's query that may be a later batch of one which began elsewhere.
//!
//! Python's client asks for each batch in whichever transaction is open at that moment. The batch must show that transaction's
//! state, and still fit the earlier ones. The rule is that of [`batches`](super::batches), but the earlier state's snapshot may
//! have ended with its transaction, so that state is read from the history.

use bytes::Bytes;
use prost::Message;
use quorate_entity::Read;
use quorate_node::Error;
use quorate_protocol::GroupId;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse};
use tonic::Status;

use super::{Call, errors};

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
            let request =
                self.stamped(ReadRequest::new(group, Consistency::At(version), SnapshotUse::None, read));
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
            // This replaces the cursor, so that the next batch is compared with the same state.
            let batch = Batch { end_cursor: then.end_cursor, ..Batch::default() };
            return Ok([&body[..], &Response { batch }.encode_to_vec()].concat().into());
        }
        let fits = read_at(own.version, read.in_one_state()).await?.is_some_and(|it| !it.is_other_state);
        fits.then_some(body).ok_or_else(errors::query_outlived_its_state)
    }
}
