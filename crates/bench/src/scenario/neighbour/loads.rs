//! The neighbour's entities, and its requests, each of which is close to a limit in docs/limits.md.
//!
//! Half of the callers of a load crowd into two large groups, and the others spread over many small ones.

use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;

use crate::client::pb::commit_request::{Mode, TransactionSelector};
use crate::client::pb::read_options::ConsistencyType;
use crate::client::pb::value::ValueType;
use crate::client::request::{self, Operator, Query, blob, child, entity, indexed, integer};
use crate::client::{Method, frame, pb};

pub const PROJECT: &str = "neighbour";
const GROUPS: i64 = 62;
const LARGE_GROUPS: i64 = 2;
const DOCUMENTS_IN_A_LARGE_GROUP: i64 = 30;
/// Nearly all the indexed values that an entity may have.
const TAGS: i64 = 19_000;

/// One kind of expensive request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Load {
    Queries,
    Projections,
    WideLookups,
    Masks,
    Transforms,
    IndexRows,
    Transactions,
    LargeCommits,
    ManyGroups,
    AbandonedReads,
    AbandonedCommits,
    Everything,
}

impl Load {
    /// The last is a mixture of the others.
    pub const ALL: [Load; 12] = {
        use Load::*;
        [
            Queries,
            Projections,
            WideLookups,
            Masks,
            Transforms,
            IndexRows,
            Transactions,
            LargeCommits,
            ManyGroups,
            AbandonedReads,
            AbandonedCommits,
            Everything,
        ]
    };

    pub fn name(self) -> &'static str {
        match self {
            Load::Queries => "queries with 3,000 conditions",
            Load::Projections => "projections of large arrays",
            Load::WideLookups => "wide lookups",
            Load::Masks => "masks over large entities",
            Load::Transforms => "transforms of large entities",
            Load::IndexRows => "index rows written and deleted",
            Load::Transactions => "transactions with many queries",
            Load::LargeCommits => "commits of ten megabytes",
            Load::ManyGroups => "commits over many groups",
            Load::AbandonedReads => "abandoned reads",
            Load::AbandonedCommits => "abandoned commits",
            Load::Everything => "everything at once",
        }
    }
}

/// Makes a request that belongs to the transaction with this name.
type Naming = Rc<dyn Fn(&Bytes) -> Bytes>;

/// One call of a caller's script. Requests are framed beforehand, so that sending them costs little.
#[derive(Clone)]
pub enum Step {
    Call(Method, Bytes),
    /// The caller does not wait for the answer.
    HangUp(Method, Bytes),
    /// The request that begins a transaction.
    Begin(Bytes),
    InTransaction(Method, Naming),
}

/// The scripts that have been made, by load and group. Callers share them.
#[derive(Default)]
pub struct Requests(HashMap<(Load, i64), Vec<Step>>);

impl Requests {
    /// What one caller sends, over and over.
    pub fn script(&mut self, load: Load, caller: usize) -> Vec<Step> {
        let kinds = Load::ALL.len() - 1;
        let load = if load == Load::Everything { Load::ALL[caller % kinds] } else { load };
        // Each request of these takes megabytes of the client's own memory.
        let many = if matches!(load, Load::LargeCommits | Load::IndexRows) { 8 } else { GROUPS };
        let group = 1 + (caller / 2) as i64 % if caller.is_multiple_of(2) { LARGE_GROUPS } else { many };
        self.0.entry((load, group)).or_insert_with(|| script(load, group)).clone()
    }
}

fn script(load: Load, group: i64) -> Vec<Step> {
    let call = |(method, request)| Step::Call(method, request);
    let hang_up = |(method, request)| Step::HangUp(method, request);
    let increments = || commit(documents(group).map(|key| request::increment(key, &["count"])).collect());
    match load {
        Load::Queries => vec![call(run(dear_query(group), None))],
        Load::Projections => {
            let names = ["tags", "sides"].map(|name| Some(pb::PropertyReference { name: name.into() }));
            let projection = names.map(|property| pb::Projection { property }).into();
            vec![call(run(
                pb::Query { projection, offset: 9000, ..Query::new(root(group), "Document").build() },
                None,
            ))]
        }
        Load::WideLookups => {
            vec![call(wide_lookup()), call(lookup((1..=1000).map(|id| root(-id)).collect(), None))]
        }
        Load::Masks => {
            let paths = |last: &str| (0..999).map(|n| format!("absent.{n}")).chain([last.into()]).collect();
            let mask = |last| Some(pb::PropertyMask { paths: paths(last) });
            let masked = |key| pb::Mutation {
                property_mask: mask("note"),
                ..request::upsert(entity(key, [("note", integer(1))]))
            };
            vec![
                call(lookup(documents(group).collect(), mask("nulls"))),
                call(commit(documents(group).map(masked).collect())),
            ]
        }
        Load::Transforms => vec![call(increments())],
        Load::IndexRows => {
            // The demo declares an index on these two, which gets a row for each pair of values.
            let keys = || (1..=9).map(|id| child(root(group), "Message", id));
            let message = |key| {
                entity(key, [("folder", numbers(70)), ("time", numbers(70)), ("padding", noise(1_000_000))])
            };
            let writes = commit(keys().map(message).map(request::upsert).collect());
            vec![call(writes), call(commit(keys().map(request::delete).collect()))]
        }
        Load::Transactions => transaction(group, call(increments())),
        Load::LargeCommits => {
            let nulls = (1..=9).map(|id| entity(child(root(group), "Bulk", id), [("nulls", nulls(140_000))]));
            let tiny = (1..=99_000).map(|id| entity(child(root(group), "Tiny", id), []));
            let noise =
                (1..=10).map(|id| entity(child(root(group), "Bulk", id), [("noise", noise(1_000_000))]));
            let mut commits: [Vec<_>; 3] = [nulls.collect(), tiny.collect(), noise.collect()];
            commits.rotate_left(group as usize % 3);
            commits.map(|entities| call(commit(entities.into_iter().map(request::upsert).collect()))).into()
        }
        Load::ManyGroups => {
            let roots = (0..2000).map(|id| request::upsert(entity(root(10_000 * group + id), [])));
            vec![call(commit(roots.collect()))]
        }
        Load::AbandonedReads => vec![hang_up(run(dear_query(group), None)), hang_up(wide_lookup())],
        Load::AbandonedCommits => vec![hang_up(increments())],
        Load::Everything => unreachable!("each caller has been given one of the other loads"),
    }
}

/// Runs dear queries that find nothing at once, then has `change` rewrite what they cover, and then commits.
fn transaction(group: i64, change: Step) -> Vec<Step> {
    let begin = pb::BeginTransactionRequest { project_id: PROJECT.into(), ..Default::default() };
    // The filter on the key spares the read its scan, but every replica must try each changed entity.
    let nowhere = value(ValueType::KeyValue(child(root(group), "Document", -1)));
    let query = dear_filters(group, 97).filter("__key__", Operator::Equal, nowhere).build();
    let query: Naming = Rc::new(move |name| run(query.clone(), Some(name.clone())).1);
    let end: Naming = Rc::new(move |name| {
        frame(&pb::CommitRequest {
            project_id: PROJECT.into(),
            mode: Mode::Transactional.into(),
            transaction_selector: Some(TransactionSelector::Transaction(name.clone())),
            mutations: vec![request::upsert(entity(child(root(group), "Note", 1), []))],
            ..Default::default()
        })
    });
    let queries = std::iter::repeat_n(Step::InTransaction(Method::RunQuery, query), 20);
    [Step::Begin(frame(&begin))]
        .into_iter()
        .chain(queries)
        .chain([change, Step::InTransaction(Method::Commit, end)])
        .collect()
}

/// The commits that write every group's documents.
pub fn preload() -> impl Iterator<Item = Bytes> {
    let document = |key| {
        let properties = [
            ("tags", numbers(TAGS)),
            ("sides", numbers(900)),
            ("nulls", nulls(60_000)),
            ("padding", noise(400_000)),
        ];
        commit(vec![request::upsert(entity(key, properties))]).1
    };
    (1..=GROUPS).flat_map(documents).map(document)
}

/// Thirty clauses of a hundred conditions.
fn dear_query(group: i64) -> pb::Query {
    dear_filters(group, 98).build()
}

fn dear_filters(group: i64, inequalities: i64) -> Query {
    let any_of = Query::new(root(group), "Document").filter("sides", Operator::In, numbers(30));
    (0..inequalities).fold(any_of, |query, n| query.filter("tags", Operator::GreaterThan, integer(TAGS - n)))
}

fn wide_lookup() -> (Method, Bytes) {
    lookup((0..16).flat_map(|_| 1..=GROUPS).map(|group| child(root(group), "Document", 1)).collect(), None)
}

fn root(group: i64) -> pb::Key {
    pb::Key { partition_id: None, ..request::root("", "Group", group) }
}

fn documents(group: i64) -> impl Iterator<Item = pb::Key> {
    let count = if group <= LARGE_GROUPS { DOCUMENTS_IN_A_LARGE_GROUP } else { 1 };
    (1..=count).map(move |id| child(root(group), "Document", id))
}

fn value(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

fn numbers(count: i64) -> pb::Value {
    value(ValueType::ArrayValue(pb::ArrayValue { values: (0..count).map(integer).map(indexed).collect() }))
}

/// The most values for their bytes.
fn nulls(count: usize) -> pb::Value {
    let null = pb::Value { exclude_from_indexes: true, ..value(ValueType::NullValue(0)) };
    value(ValueType::ArrayValue(pb::ArrayValue { values: vec![null; count] }))
}

/// Bytes that do not compress.
fn noise(length: usize) -> pb::Value {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    blob(bytes.into())
}

fn run(query: pb::Query, transaction: Option<Bytes>) -> (Method, Bytes) {
    let request = pb::RunQueryRequest {
        project_id: PROJECT.into(),
        query_type: Some(pb::run_query_request::QueryType::Query(query)),
        read_options: Some(pb::ReadOptions {
            consistency_type: transaction.map(ConsistencyType::Transaction),
        }),
        ..Default::default()
    };
    (Method::RunQuery, frame(&request))
}

fn lookup(keys: Vec<pb::Key>, property_mask: Option<pb::PropertyMask>) -> (Method, Bytes) {
    (
        Method::Lookup,
        frame(&pb::LookupRequest { project_id: PROJECT.into(), keys, property_mask, ..Default::default() }),
    )
}

fn commit(mutations: Vec<pb::Mutation>) -> (Method, Bytes) {
    let mode = Mode::NonTransactional.into();
    (
        Method::Commit,
        frame(&pb::CommitRequest { project_id: PROJECT.into(), mode, mutations, ..Default::default() }),
    )
}
