//! `quorate get`, `put`, `delete` and `query`.

pub mod diverged;
pub mod erase;
pub mod export;
pub mod feed;
pub mod groups;
mod heavy;
pub mod import;
pub mod log;
pub mod notation;
pub mod progress;
pub mod restore;
pub mod tree;
pub mod watch;
mod window;
mod writer;

use anyhow::{Context, Result, ensure};
use quorate_entity::pb;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::property_order::Direction;
use quorate_entity::pb::query_result_batch::MoreResultsType;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_gql::Statement;
use serde_json::json;

use crate::client::Target;
use notation::{filter, parse_filter, parse_key, parse_value, properties_to_json, show_key};

use crate::output::{say, show_name};

/// Print entities. Fails if one does not exist.
#[derive(clap::Args)]
pub struct Get {
    /// Such as User/ada/Message/42. Digits are an id; put them in double quotes for a name
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    common: Common,
}

/// Create or replace an entity.
#[derive(clap::Args)]
#[command(after_help = "Example: quorate put User/ada/Message subject=Hello size=512 'labels=[\"work\"]'")]
pub struct Put {
    /// Such as User/ada. End with a kind, as in User/ada/Message, to be given an id
    key: String,
    /// A value is JSON, or else a string. Also {"$time": "2027-01-01T09:00:00Z"}, {"$key": "User/bob"},
    /// {"$base64": "AAE="} and {"$point": [52.5, 13.4]}. One JSON object may give several properties
    #[arg(value_name = "NAME=VALUE")]
    properties: Vec<String>,
    #[command(flatten)]
    common: Common,
}

/// Delete entities. Their descendants stay, unless you add --recursive.
#[derive(clap::Args)]
pub struct Delete {
    /// Such as User/ada/Message/42
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<String>,
    /// Delete all their descendants too, and erase the group of each key that is a root. This takes many commits: if it is interrupted, run it again
    #[arg(long, short)]
    recursive: bool,
    #[command(flatten)]
    common: Common,
}

/// List the entities under a key or all those of a kind, or run a query in GQL.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  quorate query User/ada Message --where folder=inbox --order -time --limit 20\n  \
                  quorate query \"SELECT COUNT(*) FROM User WHERE plan = 'trial'\""
)]
pub struct Query {
    /// Such as User/ada, User for every user, or "SELECT * FROM User"
    #[arg(value_name = "KEY_KIND_OR_GQL")]
    ancestor: String,
    /// After a key: only entities of this kind
    kind: Option<String>,
    /// Such as folder=inbox or 'size>=1000'. May be repeated
    #[arg(long = "where", value_name = "FILTER")]
    filters: Vec<String>,
    /// A property to sort by, with a minus for descending. May be repeated
    #[arg(long, value_name = "[-]NAME", allow_hyphen_values = true)]
    order: Vec<String>,
    /// Stop after this many
    #[arg(long, value_parser = 0..=i64::from(i32::MAX))]
    limit: Option<i64>,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Freshness {
    /// Read the node's own copy, which may lag, and needs no majority
    #[arg(long)]
    snapshot: bool,
}

#[derive(clap::Args)]
struct Common {
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// The project that holds the entities
    #[arg(long, default_value = "demo", env = "DATASTORE_PROJECT_ID")]
    project: String,
    /// A database of that project. A key is in the unnamed one by default
    #[arg(long)]
    database: Option<String>,
    /// A namespace of that database. A key is in the unnamed one by default
    #[arg(long)]
    namespace: Option<String>,
    #[command(flatten)]
    target: Target,
}

impl Freshness {
    fn options(&self) -> Option<pb::ReadOptions> {
        let eventual = ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into());
        self.snapshot.then_some(pb::ReadOptions { consistency_type: Some(eventual) })
    }
}

impl Common {
    fn partition(&self) -> pb::PartitionId {
        pb::PartitionId {
            project_id: self.project.clone(),
            database_id: self.database.clone().unwrap_or_default(),
            namespace_id: self.namespace.clone().unwrap_or_default(),
        }
    }

    /// The id of a group, given either that or any of its keys.
    fn group_id(&self, group: &str) -> Result<String> {
        if group.len() == 32 && group.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Ok(group.into());
        }
        Ok(quorate_entity::group_of(&parse_key(group, &self.partition())?)?.to_string())
    }

    fn keys(&self, texts: &[String]) -> Result<Vec<pb::Key>> {
        texts.iter().map(|text| parse_key(text, &self.partition())).collect()
    }

    fn print(&self, found: pb::EntityResult) -> Result<()> {
        let entity = found.entity.unwrap_or_default();
        let (key, properties) =
            (entity.key.as_ref().map(show_key).unwrap_or_default(), properties_to_json(&entity));
        if self.json {
            return say!("{}", json!({ "key": key, "version": found.version, "properties": properties }));
        }
        say!("{key}")?;
        let width = properties.keys().map(|name| name.chars().count()).max().unwrap_or(0);
        properties.iter().try_for_each(|(name, value)| say!("  {:width$}  {value}", show_name(name)))
    }

    /// Applies the operations, each to the key beside it, and says that they were `done`.
    fn commit(&self, operations: Vec<(pb::Key, Operation)>, done: &str) -> Result<()> {
        let mutate =
            |(key, operation)| (key, pb::Mutation { operation: Some(operation), ..Default::default() });
        let (keys, mutations): (Vec<pb::Key>, _) = operations.into_iter().map(mutate).unzip();
        let request = pb::CommitRequest {
            database_id: self.partition().database_id,
            mode: pb::commit_request::Mode::NonTransactional.into(),
            mutations,
            ..Default::default()
        };
        let response: pb::CommitResponse =
            self.target.connect()?.datastore(&self.project, "commit", &request)?;
        for (key, result) in keys.into_iter().zip(response.mutation_results) {
            let key = show_key(&result.key.unwrap_or(key));
            let line = if self.json {
                json!({ "key": key, "version": result.version }).to_string()
            } else {
                format!("{done} {key}")
            };
            say!("{line}")?;
        }
        Ok(())
    }
}

pub fn get(Get { keys, freshness, common }: Get) -> Result<()> {
    let client = common.target.connect()?;
    let mut request = pb::LookupRequest {
        database_id: common.partition().database_id,
        read_options: freshness.options(),
        keys: common.keys(&keys)?,
        ..Default::default()
    };
    let mut missing = Vec::new();
    while !request.keys.is_empty() {
        let response: pb::LookupResponse = client.datastore(&common.project, "lookup", &request)?;
        response.found.into_iter().try_for_each(|found| common.print(found))?;
        missing
            .extend(response.missing.into_iter().filter_map(|result| Some(show_key(&result.entity?.key?))));
        request.keys = response.deferred;
    }
    ensure!(missing.is_empty(), "there is no {} in project {}", missing.join(" or "), common.project);
    Ok(())
}

pub fn put(Put { key, properties, common }: Put) -> Result<()> {
    let partition = common.partition();
    let key = parse_key(&key, &partition)?;
    let mut entity = pb::Entity { key: Some(key.clone()), ..Default::default() };
    for text in &properties {
        if let Some(pb::value::ValueType::EntityValue(several)) = parse_value(text, &partition)?.value_type {
            entity.properties.extend(several.properties);
            continue;
        }
        let (name, value) = text.split_once('=').with_context(|| format!("{text:?} is not NAME=VALUE"))?;
        entity.properties.insert(name.to_owned(), parse_value(value, &partition)?);
    }
    common.commit(vec![(key, Operation::Upsert(entity))], "saved")
}

pub fn delete(Delete { keys, recursive, common }: Delete) -> Result<()> {
    if recursive {
        return tree::delete(&common.keys(&keys)?, &common);
    }
    let operations = common.keys(&keys)?.into_iter().map(|key| (key.clone(), Operation::Delete(key)));
    common.commit(operations.collect(), "deleted")
}

pub fn query(args: &Query) -> Result<()> {
    let mut query = match args.statement()? {
        Statement::Query(query) => query,
        Statement::Aggregation(query) => return aggregate(args, query),
    };
    let (common, client) = (&args.common, args.common.target.connect()?);
    loop {
        let request = pb::RunQueryRequest {
            database_id: common.partition().database_id,
            partition_id: Some(common.partition()),
            read_options: args.freshness.options(),
            query_type: Some(pb::run_query_request::QueryType::Query(query.clone())),
            ..Default::default()
        };
        let response: pb::RunQueryResponse = client.datastore(&common.project, "runQuery", &request)?;
        let batch = response.batch.unwrap_or_default();
        let unfinished = batch.more_results() == MoreResultsType::NotFinished;
        query.limit = query.limit.map(|limit| limit - batch.entity_results.len() as i32);
        query.offset -= batch.skipped_results;
        query.start_cursor = batch.end_cursor;
        batch.entity_results.into_iter().try_for_each(|found| common.print(found))?;
        if !unfinished {
            return Ok(());
        }
    }
}

fn aggregate(Query { freshness, common, .. }: &Query, query: pb::AggregationQuery) -> Result<()> {
    let request = pb::RunAggregationQueryRequest {
        database_id: common.partition().database_id,
        partition_id: Some(common.partition()),
        read_options: freshness.options(),
        query_type: Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(query)),
        ..Default::default()
    };
    let response: pb::RunAggregationQueryResponse =
        common.target.connect()?.datastore(&common.project, "runAggregationQuery", &request)?;
    let results = response.batch.unwrap_or_default().aggregation_results;
    let properties = results.into_iter().flat_map(|it| it.aggregate_properties).collect();
    let totals = properties_to_json(&pb::Entity { key: None, properties });
    if common.json {
        return say!("{}", json!(totals));
    }
    totals.iter().try_for_each(|(name, value)| say!("{}  {value}", show_name(name)))
}

impl Query {
    fn statement(&self) -> Result<Statement> {
        let text = self.ancestor.trim_start_matches('\u{feff}').trim_start();
        let first = text.split_once(|it: char| it.is_whitespace() || it == '*').unwrap_or_default().0;
        if !["SELECT", "AGGREGATE"].iter().any(|word| first.eq_ignore_ascii_case(word)) {
            return self.build().map(Statement::Query);
        }
        ensure!(
            self.kind.is_none() && self.filters.is_empty() && self.order.is_empty() && self.limit.is_none(),
            "put the kind, --where, --order and --limit into the GQL"
        );
        let gql = pb::GqlQuery { query_string: text.into(), allow_literals: true, ..Default::default() };
        Ok(quorate_gql::parse(&gql, &self.common.partition())?)
    }

    fn build(&self) -> Result<pb::Query> {
        let partition = self.common.partition();
        let (mut filters, mut kind) = (Vec::new(), self.kind.clone());
        let mut key = parse_key(&self.ancestor, &partition)?;
        if let Some(last) = key.path.pop_if(|last| last.id_type.is_none()) {
            ensure!(
                kind.replace(last.kind).is_none(),
                "{:?} needs an id or a name, as in User/ada",
                self.ancestor
            );
        }
        if !key.path.is_empty() {
            let ancestor =
                pb::Value { value_type: Some(pb::value::ValueType::KeyValue(key)), ..Default::default() };
            filters.push(filter("__key__", pb::property_filter::Operator::HasAncestor, ancestor));
        }
        for text in &self.filters {
            filters.push(parse_filter(text, &partition)?);
        }
        let all = pb::CompositeFilter { op: pb::composite_filter::Operator::And.into(), filters };
        let order = self.order.iter().map(|name| {
            let (name, direction) = name
                .strip_prefix('-')
                .map_or((name.as_str(), Direction::Ascending), |name| (name, Direction::Descending));
            pb::PropertyOrder {
                property: Some(pb::PropertyReference { name: name.into() }),
                direction: direction.into(),
            }
        });
        Ok(pb::Query {
            kind: kind.into_iter().map(|name| pb::KindExpression { name }).collect(),
            filter: (!all.filters.is_empty())
                .then_some(pb::Filter { filter_type: Some(pb::filter::FilterType::CompositeFilter(all)) }),
            order: order.collect(),
            limit: self.limit.map(|limit| limit as i32),
            ..Default::default()
        })
    }
}
