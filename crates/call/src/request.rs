//! Datastore's eight methods, and what their requests have in common.

use std::mem::take;

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::commit_request::TransactionSelector;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::scan::ScanGroupsRequest;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::indexes::{self, IndexCall};

/// The number of `project_id`, in every request of `Datastore`.
pub const PROJECT_FIELD: u32 = 8;
/// That of `database_id`.
pub const DATABASE_FIELD: u32 = 9;
/// The number of `mutations` in a commit.
pub const MUTATIONS_FIELD: u32 = 6;

/// A method of the service `google.datastore.v1.Datastore`. Each variant has the name of its method.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "Datastore's API describes them")]
pub enum Method {
    Lookup,
    RunQuery,
    RunAggregationQuery,
    BeginTransaction,
    Commit,
    Rollback,
    AllocateIds,
    ReserveIds,
    /// This one is our own, in the service `quorate.v1.Quorate`.
    ScanGroups,
    /// This one and the rest are in the service `google.datastore.admin.v1.DatastoreAdmin`.
    CreateIndex,
    DeleteIndex,
    GetIndex,
    ListIndexes,
}

impl Method {
    /// The method with this name, in gRPC's spelling or in HTTP's.
    pub fn named(name: &str) -> Result<Method, Status> {
        Ok(match name {
            "Lookup" | "lookup" => Method::Lookup,
            "RunQuery" | "runQuery" => Method::RunQuery,
            "RunAggregationQuery" | "runAggregationQuery" => Method::RunAggregationQuery,
            "BeginTransaction" | "beginTransaction" => Method::BeginTransaction,
            "Commit" | "commit" => Method::Commit,
            "Rollback" | "rollback" => Method::Rollback,
            "AllocateIds" | "allocateIds" => Method::AllocateIds,
            "ReserveIds" | "reserveIds" => Method::ReserveIds,
            "ScanGroups" | "scanGroups" => Method::ScanGroups,
            "CreateIndex" => Method::CreateIndex,
            "DeleteIndex" => Method::DeleteIndex,
            "GetIndex" => Method::GetIndex,
            "ListIndexes" => Method::ListIndexes,
            "ExportEntities" | "export" | "ImportEntities" | "import" => {
                return Err(Status::unimplemented("use `quorate export` and `quorate import` instead."));
            }
            _ => return Err(Status::unimplemented("that is not a method of google.datastore.v1.Datastore.")),
        })
    }

    /// The number of `project_id` in its request.
    pub fn project_field(self) -> u32 {
        match self {
            Method::CreateIndex | Method::DeleteIndex | Method::GetIndex | Method::ListIndexes => {
                indexes::PROJECT_FIELD
            }
            _ => PROJECT_FIELD,
        }
    }

    /// Whether the method writes entities.
    pub fn writes(self) -> bool {
        self == Method::Commit
    }

    /// Whether the method reads entities.
    pub fn reads(self) -> bool {
        matches!(self, Method::Lookup | Method::RunQuery | Method::RunAggregationQuery | Method::ScanGroups)
    }

    /// The number of the field that holds the bulk of a request: a lookup's keys, a query, or a commit's mutations.
    pub fn bulk_field(self) -> Option<u32> {
        match self {
            Method::Lookup | Method::RunQuery => Some(3),
            Method::Commit => Some(MUTATIONS_FIELD),
            _ => None,
        }
    }

    /// The error that the caller of this method gets for a failure, wherever that has arisen.
    ///
    /// After a commit has failed, Java's client and ndb call `Rollback`, and take its error for the commit's. Java's
    /// runs the transaction again after `UNAVAILABLE`, and ndb after any code that it takes for lasting. Both leave the
    /// outcome open only after `UNKNOWN`. A bad id or a bad token keeps its code, since it would fail a second run too.
    pub fn failure(self, failure: Status) -> Status {
        match (self, failure.code()) {
            (_, Code::Unknown | Code::InvalidArgument | Code::Unauthenticated | Code::PermissionDenied) => {
                failure
            }
            (Method::Rollback, _) if !crate::errors::are_reads_unconfirmed(&failure) => {
                Status::unknown(format!(
                    "the transaction was not rolled back, and if its commit has been sent, that may apply. The cause: {}",
                    failure.message()
                ))
            }
            _ => failure,
        }
    }

    /// The refusal of bytes that are not a request of this method.
    pub fn malformed(self, why: impl std::fmt::Display) -> Status {
        Status::invalid_argument(format!("this is not a {self:?} request: {why}."))
    }
}

/// A decoded request of each [`Method`]. The [bulk](Method::bulk_field) has been taken out of those that have one.
pub enum Request {
    Lookup(pb::LookupRequest),
    RunQuery(pb::RunQueryRequest),
    RunAggregationQuery(pb::RunAggregationQueryRequest),
    BeginTransaction(pb::BeginTransactionRequest),
    Commit(pb::CommitRequest),
    Rollback(pb::RollbackRequest),
    AllocateIds(pb::AllocateIdsRequest),
    ReserveIds(pb::ReserveIdsRequest),
    ScanGroups(ScanGroupsRequest),
    Index(Box<IndexCall>),
}

impl Request {
    /// Decodes a request, and returns the project and the database that it names with it.
    pub fn decode(method: Method, bytes: &[u8]) -> Result<(Request, [String; 2]), Status> {
        macro_rules! decode {
            ($($name:ident: $kind:ident),*) => {
                match method {
                    $(Method::$name => {
                        let mut request = pb::$kind::decode(bytes).map_err(|error| method.malformed(error))?;
                        let database = [take(&mut request.project_id), take(&mut request.database_id)];
                        Ok((Request::$name(request), database))
                    })*
                    Method::CreateIndex | Method::DeleteIndex | Method::GetIndex | Method::ListIndexes => {
                        let (call, project) = IndexCall::decode(method, bytes)?;
                        Ok((Request::Index(Box::new(call)), [project, String::new()]))
                    }
                    Method::ScanGroups => {
                        let request = ScanGroupsRequest::decode(bytes).map_err(|error| method.malformed(error))?;
                        let database = [request.project_id.clone(), request.database_id.clone()];
                        Ok((Request::ScanGroups(request), database))
                    }
                }
            };
        }
        decode!(
            Lookup: LookupRequest,
            RunQuery: RunQueryRequest,
            RunAggregationQuery: RunAggregationQueryRequest,
            BeginTransaction: BeginTransactionRequest,
            Commit: CommitRequest,
            Rollback: RollbackRequest,
            AllocateIds: AllocateIdsRequest,
            ReserveIds: ReserveIdsRequest
        )
    }

    /// Decodes a lookup or a query and encodes it again, which gives the usual encoding of the same request.
    #[cold]
    pub fn encode_again(method: Method, bytes: &[u8]) -> Result<Vec<u8>, Status> {
        let encoded = match method {
            Method::Lookup => pb::LookupRequest::decode(bytes).map(|request| request.encode_to_vec()),
            _ => pb::RunQueryRequest::decode(bytes).map(|request| request.encode_to_vec()),
        };
        encoded.map_err(|error| method.malformed(error))
    }

    /// The transaction that it belongs to, if an earlier call began one.
    pub fn transaction(&self) -> Option<&Bytes> {
        match self {
            Request::Rollback(request) => Some(&request.transaction),
            Request::Commit(pb::CommitRequest {
                transaction_selector: Some(TransactionSelector::Transaction(bytes)),
                ..
            }) => Some(bytes),
            _ => match self.consistency()? {
                ConsistencyType::Transaction(bytes) => Some(bytes),
                _ => None,
            },
        }
    }

    /// Whether it is a read with `new_transaction`. Its client then counts on getting an id, even if the read names one too.
    pub fn asks_to_begin(&self) -> bool {
        matches!(self.consistency(), Some(ConsistencyType::NewTransaction(_)))
    }

    /// Makes a read that would begin a transaction a part of the one with this id.
    pub fn stay_in(&mut self, id: &[u8]) {
        if let Request::Lookup(pb::LookupRequest { read_options: Some(options), .. })
        | Request::RunQuery(pb::RunQueryRequest { read_options: Some(options), .. })
        | Request::RunAggregationQuery(pb::RunAggregationQueryRequest {
            read_options: Some(options),
            ..
        }) = self
            && let Some(consistency @ ConsistencyType::NewTransaction(_)) = &mut options.consistency_type
        {
            *consistency = ConsistencyType::Transaction(Bytes::copy_from_slice(id));
        }
    }

    /// Whether it is an `EVENTUAL` read, the only kind of call that must work without a majority.
    pub fn is_snapshot_read(&self) -> bool {
        self.consistency() == Some(&ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()))
    }

    fn consistency(&self) -> Option<&ConsistencyType> {
        match self {
            Request::Lookup(pb::LookupRequest { read_options, .. })
            | Request::RunQuery(pb::RunQueryRequest { read_options, .. })
            | Request::RunAggregationQuery(pb::RunAggregationQueryRequest { read_options, .. }) => {
                read_options.as_ref()?.consistency_type.as_ref()
            }
            _ => None,
        }
    }
}
