//! A view of the encoded reply to a query, which leaves its results encoded.

use bytes::Bytes;
use prost::Message;

use crate::pb::query_result_batch::MoreResultsType;

#[derive(Message)]
struct Response {
    #[prost(message, required, tag = "1")]
    batch: Batch,
}

/// Some fields of a `QueryResultBatch`.
#[derive(Message)]
pub struct Batch {
    /// Each is an encoded `EntityResult`.
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub results: Vec<Bytes>,
    /// Where it has ended.
    #[prost(bytes = "bytes", tag = "4")]
    pub end_cursor: Bytes,
    #[prost(int32, tag = "5")]
    more_results: i32,
    /// How many results it has skipped.
    #[prost(int32, tag = "6")]
    pub skipped: i32,
    /// The version of its group.
    #[prost(uint64, tag = "7")]
    pub version: u64,
}

impl Batch {
    /// The batch of an encoded `RunQueryResponse`, unless that is malformed.
    pub fn of(response: Bytes) -> Option<Batch> {
        Some(Response::decode(response).ok()?.batch)
    }

    /// Whether its client will ask for more.
    pub fn is_unfinished(&self) -> bool {
        self.more_results == i32::from(MoreResultsType::NotFinished)
    }

    /// Whether two answers to one request are the same. Skipped results cannot be compared.
    pub fn shows_the_same_as(&self, other: &Batch) -> bool {
        (&self.results, self.more_results, self.skipped, 0)
            == (&other.results, other.more_results, 0, other.skipped)
    }

    /// Whether another answer to the same request, which may take more results at once, has all that this one returns.
    pub fn is_borne_out_by(&self, other: &Batch) -> bool {
        match self.is_unfinished() {
            true => other.results.starts_with(&self.results),
            false => other.results == self.results && !other.is_unfinished(),
        }
    }
}
