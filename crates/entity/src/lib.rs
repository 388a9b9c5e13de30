//! Keys, values, indexes, queries and conflicts, with no I/O.
#![allow(unused)]

mod error;
mod rows;

use bytes::Bytes;
pub use error::{Corrupt, Invalid};
pub use googleapis_tonic_google_datastore_v1::google::datastore::v1 as pb;
use quorate_protocol::{Entry, Footprint, GroupId, Slot, Txn, TxnId};
pub use rows::{Changes, MemoryRows, Rows, Visit};
use serde::{Deserialize, Serialize};

/// The project and database that a request names. Its keys must agree, or leave them out.
#[derive(Clone, Copy, Debug)]
pub struct Scope<'a> {
    project: &'a str,
    database: &'a str,
}
impl<'a> Scope<'a> {
    pub fn new(project: &'a str, database: &'a str) -> Result<Scope<'a>, Invalid> {
        todo!()
    }
    /// Checks a key for AllocateIds (`complete` false) or ReserveIds, and fills in its partition.
    pub fn check_writable(self, key: &mut pb::Key, complete: bool) -> Result<(), Invalid> {
        todo!()
    }
}
/// The group of a key whose partition is filled in.
pub fn group_of(key: &pb::Key) -> Result<GroupId, Invalid> {
    todo!()
}
/// `User/ada/Event/42`
pub fn describe(key: &pb::Key) -> String {
    todo!()
}
/// Microseconds since 1970 as a protobuf timestamp.
pub fn timestamp(micros: u64) -> prost_types::Timestamp {
    todo!()
}

/// A validated lookup, query or aggregation within one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {}
impl Read {
    /// One read for each group that the keys name.
    pub fn lookups(
        scope: Scope,
        keys: Vec<pb::Key>,
        mask: Option<pb::PropertyMask>,
    ) -> Result<Vec<(GroupId, Read)>, Invalid> {
        todo!()
    }
    pub fn query(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::Query,
        mask: Option<pb::PropertyMask>,
    ) -> Result<(GroupId, Read), Invalid> {
        todo!()
    }
    pub fn aggregation(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        query: pb::AggregationQuery,
    ) -> Result<(GroupId, Read), Invalid> {
        todo!()
    }
    /// Asks for [`Reply::observed`], as a read-write transaction needs.
    #[must_use]
    pub fn observing(self) -> Read {
        todo!()
    }
    pub fn footprint(&self) -> Footprint {
        todo!()
    }
    /// For a lookup, a `LookupResponse` that defers all of its keys.
    pub fn deferred(&self) -> Bytes {
        todo!()
    }
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// An encoded `LookupResponse`, `RunQueryResponse` or `RunAggregationQueryResponse` of at most about 3 MiB,
    /// with no `transaction` or `read_time`. Protobuf merges messages that are joined end to end.
    pub body: Bytes,
    /// Empty unless asked for.
    pub observed: Observed,
    /// The scan was long, and this index would have served it: pass it to [`upkeep`].
    #[serde(skip)]
    pub wanted: Option<Index>,
}
/// Answers from `rows`, which show the log up to `applied`. Whatever can be refused was refused when `read` was made.
pub fn read<R: Rows>(rows: &R, applied: Slot, read: &Read) -> Result<Reply, R::Error> {
    todo!()
}

/// What a transaction has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observed {}
impl Observed {
    /// Adds a later read of the same transaction. Fails if it has read too much.
    pub fn merge(&mut self, later: Observed) -> Result<(), Invalid> {
        todo!()
    }
    /// About how many bytes it holds.
    pub fn size(&self) -> usize {
        todo!()
    }
}

/// A validated mutation with a complete key.
#[derive(Clone, Debug)]
pub struct Mutation {
    pub group: GroupId,
    /// The key, if it was completed with an id from `allocate`.
    pub allocated: Option<pb::Key>,
}
impl Mutation {
    pub fn new(
        scope: Scope,
        mutation: pb::Mutation,
        allocate: impl FnOnce() -> i64,
    ) -> Result<Mutation, Invalid> {
        todo!()
    }
    /// Datastore's rules for several mutations of one entity in one request.
    pub fn check_repeats(mutations: &[Mutation], transactional: bool) -> Result<(), Invalid> {
        todo!()
    }
}
/// A transaction as the log holds it. Stamps are microseconds since 1970.
#[derive(Clone, Debug)]
pub struct Commit {}
impl Commit {
    /// Every copy of one `id`, and its cancellation, must have the same `begun`. Update times follow `now`.
    pub fn new(id: TxnId, begun: u64, now: u64, observed: Observed, mutations: Vec<Mutation>) -> Commit {
        todo!()
    }
    pub fn cancel(id: TxnId, begun: u64) -> Commit {
        todo!()
    }
    pub fn into_txn(self) -> Txn {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Committed),
    /// `why` is a clause: "another transaction changed User/ada after this one read it".
    Aborted {
        why: String,
    },
    AlreadyExists {
        key: String,
    },
    NotFound {
        key: String,
    },
    /// A precondition failed whose strategy was `FAIL`.
    Conflict {
        key: String,
    },
    Invalid(Invalid),
    /// It never committed, and never will.
    Cancelled,
    /// It is older than the outcomes that the group keeps. This copy had no effect; an earlier one may have.
    Forgotten,
}
impl Outcome {
    pub fn decode(bytes: &[u8]) -> Result<Outcome, Corrupt> {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    /// Also the commit's time, in microseconds since 1970.
    pub version: u64,
}
impl Committed {
    /// One for each mutation, without `key`.
    pub fn results(&self) -> Vec<pb::MutationResult> {
        todo!()
    }
}
#[derive(Debug)]
pub struct Applied {
    pub changes: Changes,
    /// One for each transaction, in order.
    pub outcomes: Vec<Bytes>,
    /// As [`Reply::wanted`].
    pub wanted: Option<Index>,
}
/// Applies the entries of slots `first` and on.
pub fn apply<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    first: Slot,
    entries: &[Entry],
) -> Result<Applied, R::Error> {
    todo!()
}
/// The part of a row that is the same on all replicas, if any.
pub fn replicated_part<'a>(key: &[u8], value: &'a [u8]) -> Option<&'a [u8]> {
    todo!()
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Index {}
/// The declared indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub indexes: std::collections::BTreeSet<Index>,
}
impl Catalog {
    pub fn from_yaml(text: &str) -> Result<Catalog, Invalid> {
        todo!()
    }
    pub fn to_yaml(&self) -> String {
        todo!()
    }
}
/// One bounded step towards a group having the catalog's indexes and `wanted`, and no dropped ones. `None`: nothing is left to do.
/// Nothing else may write the group between taking `rows` and writing the changes.
pub fn upkeep<R: Rows>(
    rows: &R,
    catalog: &Catalog,
    wanted: Option<&Index>,
) -> Result<Option<Changes>, R::Error> {
    todo!()
}
