//! Decoding and checking a request: all of a call's work that needs nothing but the request.
//! It can take a second, so a heavy request is prepared on a thread of the node's pool.
//!
//! The bulk of a request, which is a lookup's keys, a query or a commit's mutations, is not decoded here. The
//! entity crate checks it in its encoded form.

use bytes::Bytes;
use prost::Message;
use quorate_entity::global::GlobalQuery;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::pb::run_aggregation_query_request;
use quorate_entity::weight::{Data, MAX_DECODED_BYTES, SURELY_LIGHT_BYTES, Weighed};
use quorate_entity::{Habits, Invalid, Mutation, ParseError, Read, Scope, pb};
use quorate_protocol::{GroupId, TxnId};
use quorate_txn::{Handle, spanning};
use smallvec::SmallVec;
use tonic::Status;

use super::envelope::{Part, next_field};
use super::errors::invalid;
use super::manner::Manner;
use super::options::named_transaction;
use super::order::Naming;
use super::request::{Method, Request};
use super::results::Results;
use super::scan::{Feed, Scan};
use super::writes::{Writes, check_mode, check_reply_size, groups_beyond};
use super::{errors, ids};
use crate::token::{Access, Grant, unguessable};

/// The number of a field of our own between a client's port and a node, which ties the replies of one read together. In a lookup and
/// its reply it holds the states that have been shown, and in a query a [`Rest`](quorate_entity::Rest).
pub const NOTE_FIELD: u32 = 2000;

/// A valid request that its caller may make.
pub struct Prepared {
    /// The project and the database.
    pub database: [String; 2],
    /// The transaction that the request names.
    pub handle: Option<Handle>,
    /// What the request asks for.
    pub action: Action,
    /// About how many bytes the action holds.
    pub size: usize,
    /// As [`Request::is_snapshot_read`] says.
    pub is_snapshot_read: bool,
    /// As [`Request::asks_to_begin`] says.
    pub asks_to_begin: bool,
    /// Its reply is to say how long it has taken.
    pub is_timed: bool,
    /// What its port has put in the [`NOTE_FIELD`].
    pub notes: Vec<Bytes>,
    /// How its port wants it read, if it is a lookup.
    pub manner: Manner,
}

/// What a request asks for.
pub enum Action {
    /// One read for each group.
    Read(Vec<(GroupId, Read)>, Option<pb::ReadOptions>),
    /// A query without an ancestor.
    Global(Box<GlobalQuery>, Option<pb::ReadOptions>),
    /// Reads or changes the project's indexes.
    Index(Box<super::indexes::IndexCall>),
    /// Lists groups.
    Scan(Box<Scan>),
    /// Lists changes.
    Feed(Box<Feed>),
    /// Begins a transaction.
    Begin(pb::TransactionOptions),
    /// Commits mutations, and ends the transaction if the request names one.
    Commit(Writes),
    /// Ends the transaction that the request names, without writing.
    Rollback,
    /// Completes these keys with new ids.
    AllocateIds(Vec<pb::Key>),
    /// Keeps the ids of these keys from being allocated.
    ReserveIds(Vec<pb::Key>),
}

/// The encoded keys of a lookup, the query of a `RunQuery`, or the mutations of a commit.
pub type Bulk<'a> = SmallVec<[&'a [u8]; 4]>;

/// What a request's meaning depends on, beside its bytes.
#[derive(Clone, Copy, Default)]
pub struct Sender<'a> {
    /// With none, the caller may do anything.
    pub grant: Option<&'a Grant>,
    pub habits: Habits,
    /// The id that a gateway has given to the request.
    pub naming: Option<&'a Naming>,
    /// The right that a gateway's step needs.
    pub access_of_step: Option<Access>,
    /// It is Quorate's own command line, which must be able to put back any entity that a cluster has held.
    pub is_command: bool,
}

/// Decodes and checks a request.
pub fn prepare(method: Method, bytes: &Bytes, sender: Sender) -> Result<Prepared, Status> {
    // A commit is weighed one mutation at a time, since all of them together may take a gigabyte.
    if method != Method::Commit {
        check_weight(Part::Request(method), bytes)?;
    }
    let named = method.reads().then(|| named_transaction(bytes)).flatten();
    let mut prepared = match prepare_encoded(method, bytes, named, sender) {
        // The bytes may be malformed, or valid but in an unusual encoding. Only decoding them can tell.
        Err(_) if matches!(method, Method::Lookup | Method::RunQuery) => {
            prepare_encoded(method, &Request::encode_again(method, bytes)?, named, sender)
        }
        prepared => prepared,
    }?;
    if matches!(method, Method::Lookup | Method::RunQuery) {
        prepared.notes = contents_of(bytes, NOTE_FIELD).map(|note| bytes.slice_ref(note)).collect();
    }
    if method == Method::Lookup {
        prepared.manner = Manner::of(bytes);
    }
    Ok(prepared)
}

/// The content of each field of a message that has this number, up to where the message is malformed.
pub fn contents_of(mut message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || next_field(&mut message))
        .filter_map(move |(found, content)| content.filter(|_| found == number))
}

fn prepare_encoded(
    method: Method,
    bytes: &[u8],
    named: Option<&[u8]>,
    Sender { grant, habits, naming, access_of_step, is_command }: Sender,
) -> Result<Prepared, Status> {
    let (mut others, mut bulk) = (SmallVec::new(), Bulk::new());
    let others = match method.bulk_field() {
        Some(number) => {
            set_apart(bytes, number, &mut bulk, &mut others)
                .ok_or_else(|| method.malformed("it is not valid protobuf"))?;
            &others[..]
        }
        None => bytes,
    };
    if method == Method::Commit {
        check_weight(Part::Request(method), others)?;
    }
    let (mut request, database) = Request::decode(method, others)?;
    let asks_to_begin = request.asks_to_begin();
    named.into_iter().for_each(|id| request.stay_in(id));
    let check = |access| grant.map_or(Ok(()), |grant| grant.check(access, Some(&database[0])));
    // A commit of nothing is how a reader's transaction ends.
    let writes = (method == Method::Commit && !bulk.is_empty())
        || matches!(method, Method::AllocateIds | Method::ReserveIds);
    check(match method {
        Method::CreateIndex | Method::DeleteIndex => Access::Admin,
        _ if writes => Access::Write,
        _ => Access::Read,
    })?;
    let scope = Scope::new(&database[0], &database[1]).map_err(invalid)?;
    let names = database.each_ref().map(String::as_str);
    let handle = match request.transaction() {
        Some(name) => Some(Handle::parse(names, name).map_err(errors::bad_handle)?),
        None => naming.map(|naming| Handle::new(names, naming.terms)),
    };
    // Any call in a read-write transaction may put a cancellation in a log, unless a gateway says what it is to do.
    access_of_step.or(handle.filter(|it| !it.read_only).map(|_| Access::Write)).map_or(Ok(()), check)?;
    let is_snapshot_read = request.is_snapshot_read();
    let is_timed = matches!(
        request,
        Request::RunQuery(pb::RunQueryRequest {
            explain_options: Some(pb::ExplainOptions { analyze: true }),
            ..
        }) | Request::RunAggregationQuery(pb::RunAggregationQueryRequest {
            explain_options: Some(pb::ExplainOptions { analyze: true }),
            ..
        })
    );
    let mut action = match request {
        Request::Lookup(request) => {
            let reads = Read::parse_lookups(scope, &bulk, request.property_mask).map_err(invalid)?;
            Action::Read(reads, request.read_options)
        }
        Request::RunQuery(request) => query(scope, request, &bulk, habits)?,
        Request::RunAggregationQuery(request) => aggregation(scope, request, others)?,
        Request::ScanGroups(request) => match &request.feed {
            Some(feed) => Action::Feed(Box::new(Feed::new(&request, feed).map_err(invalid)?)),
            None => Action::Scan(Box::new(Scan::new(scope, request).map_err(invalid)?)),
        },
        Request::BeginTransaction(request) => Action::Begin(request.transaction_options.unwrap_or_default()),
        Request::Commit(request) => {
            super::retry::refuse_in_single_use(names, &request)?;
            let may_put_back = is_command && check(Access::Admin).is_ok();
            Action::Commit(commit(scope, handle, naming, &request, &bulk, may_put_back)?)
        }
        Request::Index(call) => Action::Index(call),
        Request::Rollback(_) => Action::Rollback,
        Request::AllocateIds(request) => Action::AllocateIds(writable(scope, request.keys, false)?),
        Request::ReserveIds(request) => Action::ReserveIds(writable(scope, request.keys, true)?),
    };
    if is_snapshot_read && let Action::Read(reads, _) = &mut action {
        *reads = std::mem::take(reads).into_iter().map(|(group, read)| (group, read.lagging())).collect();
    }
    Ok(Prepared {
        database,
        handle,
        size: action.size(),
        action,
        is_snapshot_read,
        asks_to_begin,
        is_timed,
        notes: Vec::new(),
        manner: Manner::default(),
    })
}

impl Action {
    fn size(&self) -> usize {
        match self {
            // A lookup's groups share their mask, but each sends a copy to its node.
            Action::Read(reads, _) => reads.iter().map(|(_, read)| read.size()).sum(),
            Action::Global(query, _) => query.size(),
            Action::Scan(scan) => scan.read.size(),
            Action::Feed(feed) => feed.selection.size() + feed.position.len(),
            Action::Commit(writes) => writes.mutations.iter().map(Mutation::size).sum(),
            Action::AllocateIds(keys) | Action::ReserveIds(keys) => {
                keys.iter().map(|key| 400 + 64 * key.path.len() + key.encoded_len()).sum()
            }
            Action::Begin(_) | Action::Rollback | Action::Index(_) => 0,
        }
    }
}

/// Adds the content of each field of `request` that has this number to `bulk`, and copies its other fields to
/// `others`. Returns `None` if the request is malformed.
pub fn set_apart<'a>(
    mut request: &'a [u8],
    number: u32,
    bulk: &mut Bulk<'a>,
    others: &mut SmallVec<[u8; 128]>,
) -> Option<()> {
    while !request.is_empty() {
        let before = request;
        match next_field(&mut request)? {
            (found, Some(content)) if found == number => bulk.push(content),
            _ => others.extend_from_slice(&before[..before.len() - request.len()]),
        }
    }
    Some(())
}

fn check_weight(part: Part, message: &[u8]) -> Result<(), Status> {
    // A short message that is malformed gets a better error from its decoder.
    if message.len() > SURELY_LIGHT_BYTES && part.outweighs(message, MAX_DECODED_BYTES) {
        return Err(Status::invalid_argument(format!(
            "a mutation or a request is malformed, or exceeds the limit of {} MiB once decoded, which is about \
             400,000 values or 30,000 embedded entities or keys. Nothing was written. Split it up.",
            MAX_DECODED_BYTES >> 20
        )));
    }
    Ok(())
}

/// Whether this upserts an entity with a property that cannot be split among mutations. Before version 14, masks and transforms could
/// make one. The bound is above the weight of any entity that can be stored.
fn is_overgrown(mutation: &[u8]) -> bool {
    const UPSERT_FIELD: u32 = 6;
    const PROPERTIES_FIELD: u32 = 3;
    let mut properties = contents_of(mutation, UPSERT_FIELD).flat_map(|it| contents_of(it, PROPERTIES_FIELD));
    properties.any(|it| Data::Property.outweighs(it, MAX_DECODED_BYTES / 2))
        && !Part::Mutation.outweighs(mutation, 8 * MAX_DECODED_BYTES)
}

fn commit(
    scope: Scope,
    handle: Option<Handle>,
    naming: Option<&Naming>,
    request: &pb::CommitRequest,
    encoded: &[&[u8]],
    may_put_back: bool,
) -> Result<Writes, Status> {
    let transactional = check_mode(request, handle, !encoded.is_empty())?;
    let id = handle.map_or_else(|| TxnId(unguessable()), |handle| handle.id);
    let mut all_are_light = Ok(());
    let light = encoded.iter().copied().take_while(|mutation| {
        (may_put_back && is_overgrown(mutation))
            || check_weight(Part::Mutation, mutation).map_err(|why| all_are_light = Err(why)).is_ok()
    });
    let first_place = |place: usize| {
        naming.and_then(|it| it.places.get(place)).map_or(place, |&it| u32::from_be_bytes(it) as usize)
    };
    let mutations =
        Mutation::parse_commit(scope, light, transactional, |place| ids::derive(id, first_place(place)));
    all_are_light?;
    match mutations {
        Ok(mutations) => {
            check_reply_size(&mutations)?;
            if transactional && let Some(groups) = groups_beyond(spanning::MAX_GROUPS, &mutations) {
                spanning::check_width(groups).map_err(invalid)?;
            }
            Ok(Writes { id, transactional, results: Results::expecting(&mutations), mutations })
        }
        Err(ParseError::Malformed(error)) => Err(Method::Commit.malformed(error)),
        Err(ParseError::Invalid(why)) => Err(invalid(why)),
    }
}

/// `queries` are the fields that were set apart, so `request` itself can hold only a query in GQL.
fn query(
    scope: Scope,
    request: pb::RunQueryRequest,
    queries: &[&[u8]],
    habits: Habits,
) -> Result<Action, Status> {
    let query = match queries {
        _ if request.query_type.is_some() => return Err(errors::gql()),
        [query] => query,
        // Several queries are merged into one when the request is decoded and encoded again.
        _ => return Err(Status::invalid_argument("the request has no query.")),
    };
    let (partition, mask) = (request.partition_id.as_ref(), request.property_mask);
    let is_current = match request.read_options.as_ref().and_then(|it| it.consistency_type.as_ref()) {
        Some(&ConsistencyType::ReadConsistency(how)) => how != i32::from(ReadConsistency::Eventual),
        other => other.is_none(),
    };
    let read = Read::parse_query(scope, partition, query, mask.clone(), Habits { is_current, ..habits });
    action_of_query(
        read,
        || GlobalQuery::parse_query(scope, partition, query, mask, habits),
        request.read_options,
        request.explain_options,
    )
}

/// A global query is decoded again from the `encoded` request, so that no other has to be copied.
fn aggregation(
    scope: Scope,
    request: pb::RunAggregationQueryRequest,
    encoded: &[u8],
) -> Result<Action, Status> {
    let query = match request.query_type {
        Some(run_aggregation_query_request::QueryType::AggregationQuery(query)) => query,
        Some(run_aggregation_query_request::QueryType::GqlQuery(_)) => return Err(errors::gql()),
        None => return Err(Status::invalid_argument("the request has no aggregation query.")),
    };
    let partition = request.partition_id.as_ref();
    let read = Read::aggregation(scope, partition, query);
    let again = || match pb::RunAggregationQueryRequest::decode(encoded).map(|request| request.query_type) {
        Ok(Some(run_aggregation_query_request::QueryType::AggregationQuery(query))) => query,
        _ => unreachable!("these bytes have been decoded before"),
    };
    action_of_query(
        read,
        || GlobalQuery::aggregation(scope, partition, again()),
        request.read_options,
        request.explain_options,
    )
}

fn writable(scope: Scope, mut keys: Vec<pb::Key>, complete: bool) -> Result<Vec<pb::Key>, Status> {
    keys.iter_mut().try_for_each(|key| scope.check_writable(key, complete)).map_err(invalid)?;
    Ok(keys)
}

/// The action for a query that has been checked as one `in_group`. If that is not supported, it may be `global`.
fn action_of_query(
    in_group: Result<(GroupId, Read), Invalid>,
    global: impl FnOnce() -> Result<GlobalQuery, Invalid>,
    options: Option<pb::ReadOptions>,
    explain: Option<pb::ExplainOptions>,
) -> Result<Action, Status> {
    match in_group {
        Ok((group, read)) => {
            let read = explain.into_iter().fold(read, |read, explain| read.explaining(explain.into()));
            return Ok(Action::Read(vec![(group, read)], options));
        }
        Err(Invalid::Unsupported(_)) => {}
        Err(why) => return Err(invalid(why)),
    }
    let query = explain
        .into_iter()
        .fold(global().map_err(invalid)?, |query, explain| query.explaining(explain.into()));
    Ok(Action::Global(Box::new(query), options))
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::pb::run_query_request::QueryType;

    use super::*;

    /// A field that no message of the API has.
    const UNKNOWN_FIELD: [u8; 3] = [0xa0, 0x06, 0x01];

    fn key() -> pb::Key {
        pb::Key {
            partition_id: None,
            path: vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }],
        }
    }

    /// A request of the project `mail` with these contents in its fields of this number.
    fn request(number: u32, contents: &[&[u8]]) -> Vec<u8> {
        let mut request =
            pb::LookupRequest { project_id: "mail".into(), ..Default::default() }.encode_to_vec();
        contents
            .iter()
            .for_each(|content| prost::encoding::bytes::encode(number, &content.to_vec(), &mut request));
        request
    }

    fn reads(method: Method, request: Vec<u8>) -> Result<Vec<(GroupId, Read)>, String> {
        match prepare(method, &request.into(), Sender::default())
            .map_err(|status| status.message().to_owned())?
            .action
        {
            Action::Read(reads, _) => Ok(reads),
            _ => unreachable!("the request is a read"),
        }
    }

    #[test]
    fn a_readers_gateway_may_release_a_transaction_but_not_settle_it() {
        use quorate_txn::{Issuer, Step, Terms, Ticket};
        let terms = Terms {
            issuer: Issuer::Gateway { list: [0; 8] },
            begun: 1,
            read_only: true,
            read_time: None,
            secret: [0; 16],
        };
        let rollback = request(1, &[&Handle::new(["mail", ""], terms).to_bytes(["mail", ""])]).into();
        let grant = Some(&Grant { access: Access::Read, ..Grant::EVERYTHING });
        let refusal = |step| {
            let access_of_step = Some(crate::order::access_for(&step));
            prepare(Method::Rollback, &rollback, Sender { grant, access_of_step, ..Sender::default() })
                .err()
                .map(|it| it.code())
        };
        assert_eq!(
            refusal(Step::Release(Ticket {
                partition: Default::default(),
                secret: [0; 16],
                is_provisional: false
            })),
            None
        );
        assert_eq!(refusal(Step::Settle(Bytes::new())), Some(tonic::Code::PermissionDenied));
    }

    #[test]
    fn a_lookup_with_an_unknown_field_is_served_and_a_malformed_one_is_refused_as_such() {
        let key = key().encode_to_vec();
        let plain = reads(Method::Lookup, request(3, &[&key])).unwrap();
        assert_eq!(reads(Method::Lookup, request(3, &[&[&key[..], &UNKNOWN_FIELD].concat()])), Ok(plain));
        // The first key is invalid, but that the second is malformed comes first.
        let refusal = reads(Method::Lookup, request(3, &[&[], &key[..3]])).unwrap_err();
        assert!(refusal.starts_with("this is not a Lookup request: failed to decode"), "{refusal}");
    }

    #[test]
    fn a_query_that_comes_in_two_parts_is_merged_and_replaces_an_earlier_one_in_gql() {
        let filter = pb::PropertyFilter {
            property: Some(pb::PropertyReference { name: "__key__".into() }),
            op: pb::property_filter::Operator::HasAncestor.into(),
            value: Some(pb::Value {
                value_type: Some(pb::value::ValueType::KeyValue(key())),
                ..Default::default()
            }),
        };
        let filter = Some(pb::Filter { filter_type: Some(pb::filter::FilterType::PropertyFilter(filter)) });
        let first = pb::Query { filter, ..Default::default() }.encode_to_vec();
        let second = pb::Query { limit: Some(3), ..Default::default() }.encode_to_vec();
        let whole = request(3, &[&[&first[..], &second].concat()]);
        let expected = reads(Method::RunQuery, whole.clone());
        assert!(expected.is_ok());
        assert_eq!(reads(Method::RunQuery, request(3, &[&first, &second])), expected);

        let query_type = Some(QueryType::GqlQuery(pb::GqlQuery::default()));
        let gql = pb::RunQueryRequest { query_type, ..Default::default() }.encode_to_vec();
        assert_eq!(reads(Method::RunQuery, [&gql[..], &whole].concat()), expected);
        assert_eq!(reads(Method::RunQuery, [whole, gql].concat()), Err(errors::gql().message().into()));
    }
}
