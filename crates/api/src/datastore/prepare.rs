//! Decoding and checking a request: all of a call's work that needs nothing but the request.
//! It can take a second, so a heavy request is prepared on a thread of the node's pool.

use bytes::Bytes;
use prost::Message;
use quorate_entity::pb::{run_aggregation_query_request, run_query_request};
use quorate_entity::{Mutation, Read, Scope, pb};
use quorate_protocol::{GroupId, TxnId};
use tonic::Status;

use super::commit::{Writes, check_mode};
use super::request::{Method, Request};
use super::survey::{MUTATIONS_FIELD, Part, next_field};
use super::{errors, ids, invalid};
use crate::access::{Access, Grant};
use crate::transaction::{Handle, unguessable};

/// The most memory that decoding one mutation, or any other request, may take.
const MAX_DECODED_BYTES: usize = 64 << 20;

/// A valid request that its caller may make.
pub struct Prepared {
    /// The project and the database.
    pub database: [String; 2],
    /// The transaction that the request names.
    pub handle: Option<Handle>,
    pub action: Action,
    /// About how many bytes the action holds.
    pub size: usize,
    /// As [`Request::is_snapshot_read`] says.
    pub is_snapshot_read: bool,
}

/// What a request asks for.
pub enum Action {
    /// One read for each group.
    Read(Vec<(GroupId, Read)>, Option<pb::ReadOptions>),
    Begin(pb::TransactionOptions),
    Commit(Writes),
    Rollback,
    AllocateIds(Vec<pb::Key>),
    /// There is nothing to record: ids from elsewhere are out of the counter's way, and random ones are checked.
    ReserveIds,
}

/// With no `grant`, the caller may do anything.
pub fn prepare(method: Method, bytes: &Bytes, grant: Option<&Grant>) -> Result<Prepared, Status> {
    let (bytes, mutations) =
        if method == Method::Commit { set_mutations_apart(bytes)? } else { (bytes.clone(), Vec::new()) };
    check_weight(Part::Request(method), &bytes)?;
    let (request, database) = Request::decode(method, bytes)?;
    let check = |access| grant.map_or(Ok(()), |grant| grant.check(access, Some(&database[0])));
    // A commit of nothing is how a reader's transaction ends.
    let writes = !mutations.is_empty() || matches!(method, Method::AllocateIds | Method::ReserveIds);
    check(if writes { Access::Write } else { Access::Read })?;
    let scope = Scope::new(&database[0], &database[1]).map_err(invalid)?;
    let handle =
        request.transaction().map(|name| Handle::parse([&database[0], &database[1]], name)).transpose()?;
    if handle.is_some_and(|handle| !handle.read_only) {
        check(Access::Write)?;
    }
    let is_snapshot_read = request.is_snapshot_read();
    let action = match request {
        Request::Lookup(request) => {
            let reads = Read::lookups(scope, request.keys, request.property_mask).map_err(invalid)?;
            Action::Read(reads, request.read_options)
        }
        Request::RunQuery(request) => query(scope, request)?,
        Request::RunAggregationQuery(request) => aggregation(scope, request)?,
        Request::BeginTransaction(request) => Action::Begin(request.transaction_options.unwrap_or_default()),
        Request::Commit(request) => Action::Commit(commit(scope, handle, &request, mutations)?),
        Request::Rollback(_) => Action::Rollback,
        Request::AllocateIds(request) => Action::AllocateIds(writable(scope, request.keys, false)?),
        Request::ReserveIds(request) => writable(scope, request.keys, true).map(|_| Action::ReserveIds)?,
    };
    Ok(Prepared { database, handle, size: action.size(), action, is_snapshot_read })
}

impl Action {
    fn size(&self) -> usize {
        match self {
            // A lookup's groups share their mask, but each sends a copy to its node.
            Action::Read(reads, _) => reads.iter().map(|(_, read)| read.size()).sum(),
            Action::Commit(writes) => writes.mutations.iter().map(Mutation::size).sum(),
            Action::AllocateIds(keys) => {
                keys.iter().map(|key| 400 + 64 * key.path.len() + key.encoded_len()).sum()
            }
            Action::Begin(_) | Action::Rollback | Action::ReserveIds => 0,
        }
    }
}

/// A commit without its mutations, and its encoded mutations. They are decoded one at a time, since all of
/// them together could take a gigabyte.
fn set_mutations_apart(commit: &Bytes) -> Result<(Bytes, Vec<Bytes>), Status> {
    let (mut others, mut mutations, mut rest) = (Vec::new(), Vec::new(), &commit[..]);
    while !rest.is_empty() {
        let before = rest;
        match next_field(&mut rest).ok_or_else(|| Method::Commit.malformed("it is not valid protobuf"))? {
            (MUTATIONS_FIELD, Some(mutation)) => mutations.push(commit.slice_ref(mutation)),
            _ => others.extend_from_slice(&before[..before.len() - rest.len()]),
        }
    }
    Ok((others.into(), mutations))
}

fn check_weight(part: Part, message: &[u8]) -> Result<(), Status> {
    // No byte weighs as much as 8 KiB, which spares ordinary requests a second survey.
    if message.len() > MAX_DECODED_BYTES >> 13 && part.outweighs(message, MAX_DECODED_BYTES) {
        return Err(Status::invalid_argument(format!(
            "a mutation or a request is malformed, or exceeds the limit of {} MiB once decoded, which is about \
             400,000 values or 30,000 embedded entities or keys. Nothing was written. Split it up.",
            MAX_DECODED_BYTES >> 20
        )));
    }
    Ok(())
}

fn commit(
    scope: Scope,
    handle: Option<Handle>,
    request: &pb::CommitRequest,
    encoded: Vec<Bytes>,
) -> Result<Writes, Status> {
    let transactional = check_mode(request, handle, !encoded.is_empty())?;
    let id = handle.map_or_else(|| TxnId(unguessable()), |handle| handle.id);
    let decode = |mutation: Bytes| {
        check_weight(Part::Mutation, &mutation)?;
        pb::Mutation::decode(mutation).map_err(|error| Method::Commit.malformed(error))
    };
    let mut all_decoded = Ok(());
    let decoded =
        encoded.into_iter().map_while(|mutation| decode(mutation).map_err(|why| all_decoded = Err(why)).ok());
    let mutations = Mutation::of_commit(scope, decoded, transactional, |place| ids::derive(id, place));
    all_decoded?;
    Ok(Writes { id, transactional, mutations: mutations.map_err(invalid)? })
}

fn query(scope: Scope, request: pb::RunQueryRequest) -> Result<Action, Status> {
    let query = match request.query_type {
        _ if request.explain_options.is_some() => return Err(errors::explain()),
        Some(run_query_request::QueryType::Query(query)) => query,
        Some(run_query_request::QueryType::GqlQuery(_)) => return Err(errors::gql()),
        None => return Err(Status::invalid_argument("the request has no query.")),
    };
    let read = Read::query(scope, request.partition_id.as_ref(), query, request.property_mask);
    Ok(Action::Read(vec![read.map_err(invalid)?], request.read_options))
}

fn aggregation(scope: Scope, request: pb::RunAggregationQueryRequest) -> Result<Action, Status> {
    let query = match request.query_type {
        _ if request.explain_options.is_some() => return Err(errors::explain()),
        Some(run_aggregation_query_request::QueryType::AggregationQuery(query)) => query,
        Some(run_aggregation_query_request::QueryType::GqlQuery(_)) => return Err(errors::gql()),
        None => return Err(Status::invalid_argument("the request has no aggregation query.")),
    };
    let read = Read::aggregation(scope, request.partition_id.as_ref(), query);
    Ok(Action::Read(vec![read.map_err(invalid)?], request.read_options))
}

fn writable(scope: Scope, mut keys: Vec<pb::Key>, complete: bool) -> Result<Vec<pb::Key>, Status> {
    keys.iter_mut().try_for_each(|key| scope.check_writable(key, complete)).map_err(invalid)?;
    Ok(keys)
}
