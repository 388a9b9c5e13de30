//! Queries without an ancestor: what they find, how fresh that is, and what their batches have in common.

mod checks;
mod declared;
mod freshness;
mod late_writes;
mod neighbours;

use std::collections::BTreeMap;

use fastrand::Rng;
use futures_util::future::join_all;
use pb::query_result_batch::MoreResultsType::NotFinished;
use pb::value::ValueType::KeyValue;
use prost::Message;
use quorate_entity::{describe, pb};
use quorate_lab::Fault;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Result};

use crate::build::{self, Op, array, delete, embedded, filler, filter, int, text, upsert, value};
use crate::rig::{Rig, eventually};
use crate::{generate, naive};

/// A client, and the options of its reads.
#[derive(Clone)]
struct Mail(pb::datastore_client::DatastoreClient<Channel>, Option<pb::ReadOptions>);

impl Mail {
    fn at(endpoint: &str) -> Mail {
        let channel = Endpoint::new(format!("http://{endpoint}")).unwrap().connect_lazy();
        Mail(pb::datastore_client::DatastoreClient::new(channel), None)
    }

    fn as_of(&self, version: i64) -> Mail {
        let time = pb::read_options::ConsistencyType::ReadTime(quorate_entity::timestamp(version as u64));
        Mail(self.0.clone(), Some(pb::ReadOptions { consistency_type: Some(time) }))
    }

    /// A client whose calls belong to a new transaction.
    async fn begin(&self) -> Mail {
        let begin = pb::BeginTransactionRequest { project_id: "mail".into(), ..Default::default() };
        let transaction = self.0.clone().begin_transaction(begin).await.unwrap().into_inner().transaction;
        let consistency_type = Some(pb::read_options::ConsistencyType::Transaction(transaction));
        Mail(self.0.clone(), Some(pb::ReadOptions { consistency_type }))
    }

    /// Commits its transaction, or else one that has only these mutations.
    async fn commit(&self, mutations: Vec<pb::Mutation>) -> Result<()> {
        use pb::commit_request::TransactionSelector::{SingleUseTransaction, Transaction};
        let transaction_selector = Some(match self.1.clone().and_then(|it| it.consistency_type) {
            Some(pb::read_options::ConsistencyType::Transaction(id)) => Transaction(id),
            _ => SingleUseTransaction(Default::default()),
        });
        let (project_id, mode) = ("mail".into(), pb::commit_request::Mode::Transactional.into());
        let request =
            pb::CommitRequest { project_id, mode, transaction_selector, mutations, ..Default::default() };
        self.0.clone().commit(request).await.map(drop)
    }

    /// Returns the highest version.
    async fn write(&self, mutations: impl IntoIterator<Item = pb::Mutation>) -> i64 {
        let mut results = Vec::new();
        for mutations in Vec::from_iter(mutations).chunks(500) {
            let (mode, mutations) = (pb::commit_request::Mode::NonTransactional.into(), mutations.to_vec());
            let request =
                pb::CommitRequest { project_id: "mail".into(), mode, mutations, ..Default::default() };
            results.extend(self.0.clone().commit(request).await.unwrap().into_inner().mutation_results);
        }
        results.iter().map(|result| result.version).max().unwrap()
    }

    async fn ask(&self, query: &pb::Query, request: pb::RunQueryRequest) -> Result<pb::QueryResultBatch> {
        let query_type = Some(pb::run_query_request::QueryType::Query(query.clone()));
        let request = pb::RunQueryRequest {
            project_id: "mail".into(),
            query_type,
            read_options: self.1.clone().or(request.read_options),
            ..request
        };
        Ok(self.0.clone().run_query(crate::client::keeping_ids(request)).await?.into_inner().batch.unwrap())
    }

    /// Reads one batch, and makes the query that for the rest. Returns whether there is any.
    async fn advance(&self, query: &mut pb::Query, results: &mut Vec<pb::EntityResult>) -> Result<bool> {
        let mut batch = self.ask(query, Default::default()).await?;
        query.offset -= batch.skipped_results;
        query.limit = query.limit.map(|limit| limit - batch.entity_results.len() as i32);
        query.start_cursor = batch.end_cursor.clone();
        results.append(&mut batch.entity_results);
        Ok(batch.more_results() == NotFinished)
    }

    async fn results(&self, query: &pb::Query) -> Result<Vec<pb::EntityResult>> {
        let (mut query, mut results) = (query.clone(), Vec::new());
        while self.advance(&mut query, &mut results).await? {}
        Ok(results)
    }

    async fn keys(&self, query: &pb::Query) -> Vec<String> {
        names(&self.results(query).await.unwrap())
    }

    async fn aggregate(&self, query: pb::AggregationQuery) -> Vec<pb::Value> {
        let query_type = Some(pb::run_aggregation_query_request::QueryType::AggregationQuery(query));
        let request = pb::RunAggregationQueryRequest {
            project_id: "mail".into(),
            query_type,
            read_options: self.1.clone(),
            ..Default::default()
        };
        let mut batch =
            self.0.clone().run_aggregation_query(request).await.unwrap().into_inner().batch.unwrap();
        batch.aggregation_results.remove(0).aggregate_properties.into_values().collect()
    }
}

fn name(entity: &pb::Entity) -> String {
    describe(entity.key.as_ref().unwrap())
}

fn names(results: &[pb::EntityResult]) -> Vec<String> {
    results.iter().map(|result| name(result.entity.as_ref().unwrap())).collect()
}

fn parts(filter: &mut pb::Filter) -> &mut Vec<pb::Filter> {
    let Some(pb::filter::FilterType::CompositeFilter(all)) = &mut filter.filter_type else {
        panic!("not composite")
    };
    &mut all.filters
}

/// Takes the ancestor out of a query, where it is the last filter.
fn without_ancestor(mut query: pb::Query) -> pb::Query {
    parts(query.filter.as_mut().unwrap()).pop();
    query.filter.take_if(|all| parts(all).is_empty());
    query
}

fn all(kind: &str, filters: Vec<pb::Filter>, order: &[&str]) -> pb::Query {
    without_ancestor(build::query("K/1", kind, filters, order))
}

/// Moves a key to a random group. Some roots begin with others, and some groups are far larger than the rest.
fn scatter(rng: &mut Rng, key: &mut pb::Key) {
    let root = match rng.u8(..3) {
        0 => rng.choice(["K/r", "K/r\0", "K/root", "K/-1", "K/256", "J/1", "KK/r"]).unwrap().into(),
        _ => format!("K/{}", rng.u8(1..60)),
    };
    key.path[0] = build::key(&root).path.remove(0);
    key.path.truncate(if rng.u8(..6) == 0 { 1 } else { usize::MAX });
}

fn scatter_operands(rng: &mut Rng, filter: &mut pb::Filter) {
    let Some(pb::filter::FilterType::PropertyFilter(test)) = &mut filter.filter_type else {
        return parts(filter).iter_mut().for_each(|inner| scatter_operands(rng, inner));
    };
    match test.value.as_mut().and_then(|it| it.value_type.as_mut()) {
        Some(KeyValue(key)) if test.property.as_ref().unwrap().name == "__key__" => scatter(rng, key),
        _ => {}
    }
}

/// Checks a query's results, those between two of its cursors, and its totals. Returns whether it has any.
async fn check(mail: &Mail, entities: &BTreeMap<String, pb::Entity>, query: pb::Query, mut rng: Rng) -> bool {
    let no_filter = build::join(pb::composite_filter::Operator::And, Vec::new());
    let with_filter = pb::Query { filter: query.filter.clone().or(Some(no_filter)), ..query.clone() };
    let all = naive::evaluate(entities.values(), &with_filter);
    let compare = async |query: pb::Query, all: &[(&pb::Entity, pb::Entity)]| {
        let (results, expected) = (mail.results(&query).await.unwrap(), naive::window(&query, all));
        assert_eq!(names(&results), Vec::from_iter(expected.iter().map(|it| name(it.0))), "{query:?}");
        for (found, (_, shown)) in results.iter().zip(expected) {
            let is_projection = !query.projection.is_empty();
            assert!(
                naive::same(found.entity.as_ref().unwrap(), shown, is_projection),
                "{found:?}: {query:?}"
            );
        }
        results
    };
    compare(query.clone(), &all).await;
    let results = compare(pb::Query { offset: 0, limit: None, ..query.clone() }, &all).await;
    if !all.is_empty() {
        let (from, to) = (rng.usize(..all.len()), rng.usize(..all.len()));
        let (start_cursor, end_cursor) = (results[from].cursor.clone(), results[to].cursor.clone());
        compare(
            pb::Query { start_cursor, end_cursor, ..query.clone() },
            all.get(from + 1..=to).unwrap_or_default(),
        )
        .await;
    }
    let (found, mut totals) = (naive::window(&query, &all), build::aggregation(query.clone(), "a"));
    let mut expected = vec![int(found.len() as i64)];
    if rng.bool() && naive::projected(&query).is_empty() {
        expected.push(naive::sum(&Vec::from_iter(found.iter().flat_map(|it| naive::values(it.0, "a")))));
    }
    totals.aggregations.truncate(expected.len());
    let encoded = |values: &[pb::Value]| Vec::from_iter(values.iter().map(Message::encode_to_vec));
    assert_eq!(encoded(&mail.aggregate(totals).await), encoded(&expected), "{expected:?}: {query:?}");
    !all.is_empty()
}

async fn three_nodes() -> Rig {
    Rig::start_with(|options| {
        (options.regions, options.nodes_per_region, options.shards) = (Some(3), Some(3), Some(12))
    })
    .await
}

/// `QUORATE_SEEDS=200` runs more rounds than the default.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_queries_match_the_naive_evaluator_while_entities_change() {
    let (rig, mut entities, mut with_results) = (three_nodes().await, BTreeMap::new(), 0);
    let nodes = Vec::from_iter(rig.nodes.iter().map(|node| Mail::at(&node.endpoint)));
    let mut elsewhere = build::entity("K/1", &[("a", int(1))]);
    elsewhere.key.as_mut().unwrap().partition_id.as_mut().unwrap().namespace_id = "other".into();
    nodes[0].write([build::mutation(pb::mutation::Operation::Upsert(elsewhere))]).await;
    let rounds = std::env::var("QUORATE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    let mut history = Vec::new();
    for round in 0..rounds {
        let (rng, mut writes) = (&mut Rng::with_seed(round), BTreeMap::new());
        for _ in 0..if round == 0 { 500 } else { 40 } {
            let mut entity =
                if round % 2 == 1 { generate::awkward_entity(rng) } else { generate::entity(rng) };
            scatter(rng, entity.key.as_mut().unwrap());
            let doomed = rng.choice(entities.keys()).filter(|_| round > 0).cloned();
            if let Some(old) = doomed.and_then(|doomed| entities.remove(&doomed)) {
                writes.insert(name(&old), pb::mutation::Operation::Delete(old.key.unwrap()));
            }
            writes.insert(name(&entity), pb::mutation::Operation::Upsert(entity.clone()));
            entities.insert(name(&entity), entity);
        }
        history.push((nodes[0].write(writes.into_values().map(build::mutation)).await, entities.clone()));
        let checks = (0..80).map(|turn| {
            let mut query =
                without_ancestor(if turn % 4 == 0 { generate::search(rng) } else { generate::query(rng) });
            query.filter.iter_mut().for_each(|filter| scatter_operands(rng, filter));
            let (node, (version, earlier), rng) =
                (&nodes[turn % nodes.len()], rng.choice(&history).unwrap(), rng.fork());
            let (node, entities) =
                if turn < 60 { (node.clone(), &entities) } else { (node.as_of(*version), earlier) };
            async move { check(&node, entities, query, rng).await }
        });
        with_results += join_all(checks).await.into_iter().map(u64::from).sum::<u64>();
    }
    assert!(with_results > 20 * rounds, "{with_results}");
}

/// Only changes up to a query's last result conflict with it (bug 2630). `QUORATE_SEEDS=200` runs more rounds than the default.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_transaction_commits_whose_random_query_with_a_limit_has_another_answer() {
    let (rig, mut keys, mut counts) = (three_nodes().await, Vec::new(), [0; 2]);
    let mail = &Mail::at(&rig.nodes[0].endpoint);
    let answer = async |mail: &Mail, turn: usize, query: &pb::Query| match turn % 4 {
        0 => mail
            .aggregate(build::aggregation(query.clone(), "a"))
            .await
            .iter()
            .map(Message::encode_to_vec)
            .collect(),
        _ => Vec::from_iter(
            mail.results(query).await.unwrap().into_iter().map(|it| it.entity.unwrap().encode_to_vec()),
        ),
    };
    let rounds = std::env::var("QUORATE_SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    for round in 0..rounds {
        let (rng, mut writes) = (&mut Rng::with_seed(round), BTreeMap::new());
        let asking = (0..80).map(|turn| {
            let mut query =
                pb::Query { limit: Some(rng.i32(0..6)), ..without_ancestor(generate::query(rng)) };
            query.filter.iter_mut().for_each(|filter| scatter_operands(rng, filter));
            async move {
                let transaction = mail.begin().await;
                let seen = answer(&transaction, turn, &query).await;
                (turn, query, transaction, seen)
            }
        });
        let asked = join_all(asking).await;
        for _ in 0..if round == 0 { 60 } else { 2 } {
            let mut entity = generate::entity(rng);
            scatter(rng, entity.key.as_mut().unwrap());
            if round > 0 {
                let old: pb::Key = keys.swap_remove(rng.usize(..keys.len()));
                entity.key = entity.key.filter(|_| rng.bool()).or(Some(old.clone()));
                writes.insert(describe(&old), pb::mutation::Operation::Delete(old));
            }
            keys.extend(entity.key.clone());
            writes.insert(name(&entity), pb::mutation::Operation::Upsert(entity));
        }
        mail.write(writes.into_values().map(build::mutation)).await;
        let ending = asked.into_iter().map(async |(turn, query, transaction, seen)| {
            let has_changed = answer(mail, turn, &query).await != seen;
            let refusal = transaction.commit(vec![delete(&format!("Absent/{}", turn + 1))]).await.err();
            assert!(
                refusal.as_ref().map_or(!has_changed, |why| why.code() == Code::Aborted),
                "{refusal:?}: {query:?}"
            );
            [has_changed, refusal.is_none() && turn % 4 != 0 && query.limit == Some(seen.len().max(1) as i32)]
        });
        for [has_changed, was_full_and_committed] in join_all(ending).await {
            counts = [counts[0] + u64::from(has_changed), counts[1] + u64::from(was_full_and_committed)];
        }
    }
    assert!(counts.iter().all(|&count| count > 2 * rounds), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_batches_of_a_query_show_one_state_of_each_group_or_fail() {
    let rig = three_nodes().await;
    let [first, second] = [0, 1].map(|node| Mail::at(&rig.nodes[node].endpoint));
    let put = |path: &str, rank| upsert(path, &[("rank", int(rank))]);
    let original = || (1..=2500).map(|rank| put(&format!("G/{}/K/{rank}", 1 + rank / 10), rank));
    first.write(original().chain([put("G/wide/K/low", 0), put("G/wide/K/high", 9000)])).await;
    let by_rank = all("K", Vec::new(), &["rank"]);
    let interrupted = async |query: &pb::Query, meanwhile: Vec<Vec<pb::Mutation>>| {
        let (mut query, mut results) = (query.clone(), Vec::new());
        for writes in meanwhile {
            assert!(first.advance(&mut query, &mut results).await.map_err(|why| why.code())?);
            first.write(writes).await;
            // A batch whose reply is lost is asked for again.
            _ = second.ask(&query, Default::default()).await;
        }
        second.results(&query).await.map(|rest| [results, rest].concat()).map_err(|why| why.code())
    };
    let ranks = |results: &[pb::EntityResult]| {
        let wide = results.iter().filter_map(|it| it.entity.as_ref()).filter(|it| name(it).contains("wide"));
        Vec::from_iter(wide.map(|it| it.properties["rank"].clone()))
    };
    let (low, high) = (|rank| put("G/wide/K/low", rank), |rank| put("G/wide/K/high", rank));
    // A change on one side of the cursor does no harm, and what lies ahead is current.
    let results =
        interrupted(&by_rank, vec![vec![high(9001), put("G/1/K/1", 2)], vec![low(1)]]).await.unwrap();
    assert_eq!((results.len(), ranks(&results)), (2502, vec![int(0), int(9001)]));
    for meanwhile in [
        vec![vec![low(0), high(9002)]],
        vec![vec![low(1)], vec![high(9003)]],
        vec![vec![put("G/1/K/1", 5000)]],
        vec![vec![put("G/240/K/2399", 5)]],
    ] {
        assert_eq!(interrupted(&by_rank, meanwhile).await.map(drop), Err(Code::Aborted));
    }
    let by_key = all("K", Vec::new(), &[]);
    assert_eq!(interrupted(&by_key, vec![original().collect()]).await.map(drop), Err(Code::Aborted));
    assert_eq!(interrupted(&by_key, vec![original().take(1000).collect()]).await.unwrap().len(), 2502);

    // Without the nodes' sessions, a query goes on only if its results so far are unchanged.
    let mut rest = by_rank.clone();
    first.advance(&mut rest, &mut Vec::new()).await.unwrap();
    assert_eq!(first.results(&rest).await.unwrap().len(), 1502);
    first.write([high(9004)]).await;
    assert_eq!(ranks(&second.results(&rest).await.unwrap()), [int(9004)]);
    first.write([low(2), high(9005)]).await;
    assert_eq!(second.results(&rest).await.unwrap_err().code(), Code::Aborted);
    assert_eq!(second.results(&pb::Query { limit: Some(5), ..rest }).await.unwrap().len(), 5);

    // At a read_time, nothing that is written meanwhile matters.
    let (past, mut rest, mut results) =
        (first.as_of(first.write([low(3)]).await), by_rank.clone(), Vec::new());
    past.advance(&mut rest, &mut results).await.unwrap();
    first.write([delete("G/wide/K/low"), delete("G/wide/K/high")]).await;
    results.extend(past.results(&rest).await.unwrap());
    assert_eq!((results.len(), ranks(&results)), (2502, vec![int(3), int(9005)]));

    // Results that do not fit in one reply come in several.
    for ids in [1..=6, 7..=12] {
        first
            .write(
                ids.map(|id| upsert(&format!("Large/{id}"), &[("body", filler(900_000)), ("rank", int(id))])),
            )
            .await;
    }
    // Only what is projected counts (bug 2635).
    let projection = vec![pb::Projection { property: Some(build::property("rank")) }];
    let mut only_ranks = pb::Query { projection, ..all("Large", Vec::new(), &[]) };
    assert!(!second.advance(&mut only_ranks, &mut Vec::new()).await.unwrap());
    assert_eq!(
        second.keys(&all("Large", Vec::new(), &[])).await,
        Vec::from_iter((1..=12).map(|id| format!("Large/{id}")))
    );
}

/// Bug 3109.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_with_an_end_cursor_fills_its_reply_from_one_node() {
    let rig = three_nodes().await;
    let (mail, all) = (Mail::at(&rig.nodes[0].endpoint), all("K", Vec::new(), &[]));
    for id in 1..=4 {
        mail.write([upsert(&format!("G/1/K/{id}"), &[("body", filler(900_000))])]).await;
    }
    let end_cursor = mail.results(&all).await.unwrap().pop().unwrap().cursor;
    let batch = mail.ask(&pb::Query { end_cursor, ..all }, Default::default()).await.unwrap();
    assert_eq!((batch.entity_results.len(), batch.more_results() == NotFinished), (4, false));
}

/// Bug 2635. The group has more than one node's share of the memory for a query.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregation_needs_no_room_for_what_it_does_not_look_at() {
    let rig = three_nodes().await;
    let mail = Mail::at(&rig.nodes[0].endpoint);
    for id in 1..=14 {
        mail.write([upsert(&format!("G/1/K/{id}"), &[("body", filler(1_000_000)), ("a", int(id))])]).await;
    }
    let mut totals = build::aggregation(
        pb::Query { distinct_on: vec![build::property("a")], ..all("K", Vec::new(), &[]) },
        "a",
    );
    assert_eq!(mail.aggregate(totals.clone()).await[..2], [int(14), int(105)]);
    totals.aggregations.truncate(1);
    assert_eq!(mail.aggregate(totals).await, [int(14)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metadata_lists_the_namespaces_kinds_and_indexed_properties() {
    let rig = three_nodes().await;
    let mail = Mail::at(&rig.nodes[0].endpoint);
    let mut elsewhere = build::entity("Other/1", &[]);
    elsewhere.key.as_mut().unwrap().partition_id.as_mut().unwrap().namespace_id = "shop".into();
    let address = embedded(&[("city", text("Oslo"))]);
    mail.write([
        upsert("User/1", &[("age", int(1)), ("address", address), ("photo", filler(9))]),
        upsert("User/2", &[("age", array([text("old"), build::null()]))]),
        upsert("User/2/Message/1", &[("read", build::double(0.5))]),
        upsert("Gone/1", &[]),
        build::mutation(pb::mutation::Operation::Upsert(elsewhere)),
    ])
    .await;
    mail.write([delete("Gone/1")]).await;
    let of = |kind| all(kind, Vec::new(), &[]);
    assert_eq!(mail.keys(&of("__namespace__")).await, ["__namespace__/1", "__namespace__/shop"]);
    assert_eq!(mail.keys(&of("__kind__")).await, ["__kind__/Message", "__kind__/User"]);
    for kind in ["__namespace__", "__kind__", "__property__"] {
        assert!(mail.keys(&pb::Query { limit: Some(0), ..of(kind) }).await.is_empty(), "bug 4233");
    }
    let partition_id = Some(pb::PartitionId { namespace_id: "shop".into(), ..Default::default() });
    let in_shop = mail.ask(&of("__kind__"), pb::RunQueryRequest { partition_id, ..Default::default() }).await;
    assert_eq!(names(&in_shop.unwrap().entity_results), ["__kind__/Other"]);
    let later = filter("__key__", Op::GreaterThan, value(KeyValue(build::key("__kind__/Message"))));
    assert_eq!(mail.keys(&all("__kind__", vec![later], &[])).await, ["__kind__/User"]);
    assert_eq!(mail.aggregate(build::aggregation(of("__property__"), "a")).await[0], int(3));
    let of_users =
        mail.results(&build::query("__kind__/User", "__property__", Vec::new(), &[])).await.unwrap();
    assert_eq!(
        names(&of_users),
        ["__kind__/User/__property__/address.city", "__kind__/User/__property__/age"]
    );
    let representations = &of_users[1].entity.as_ref().unwrap().properties["property_representation"];
    assert_eq!(*representations, array(["INT64", "NULL", "STRING"].map(text)));

    let consistency_type = Some(pb::read_options::ConsistencyType::NewTransaction(Default::default()));
    let inside = pb::RunQueryRequest {
        read_options: Some(pb::ReadOptions { consistency_type }),
        ..Default::default()
    };
    mail.ask(&of("User"), inside).await.unwrap();
    let listed = rig.command("query User --where age=1 --project mail");
    assert!(listed.contains("User/1") && !listed.contains("User/2"), "{listed}");
    assert!(rig.command("query User/2/Message --project mail").starts_with("User/2/Message/1"));
    assert!(rig.command("query __kind__ --project mail").contains("__kind__/Message"));

    // Bug 2639.
    mail.write((0..1500).map(|number| upsert(&format!("User/1/Kind{number}/1"), &[]))).await;
    let mut kinds = Vec::new();
    assert!(!mail.advance(&mut of("__kind__"), &mut kinds).await.unwrap());
    assert_eq!(kinds.len(), 1502);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn explain_names_the_projects_own_index_and_counts_what_was_read() {
    let rig = three_nodes().await;
    let mail = Mail::at(&rig.nodes[0].endpoint);
    mail.write((1..=400).map(|id| upsert(&format!("G/{}/K/{id}", 1 + id / 4), &[("rank", int(id))]))).await;
    let explain = async |query: &pb::Query, analyze| {
        let request = pb::RunQueryRequest {
            project_id: "mail".into(),
            query_type: Some(pb::run_query_request::QueryType::Query(query.clone())),
            explain_options: Some(pb::ExplainOptions { analyze }),
            ..Default::default()
        };
        let reply = mail.0.clone().run_query(request).await.unwrap().into_inner();
        let metrics = reply.explain_metrics.unwrap();
        assert_eq!((reply.batch.is_some(), metrics.execution_stats.is_some()), (analyze, analyze));
        let text = |value: &prost_types::Value| match &value.kind {
            Some(prost_types::value::Kind::StringValue(text)) => text.clone(),
            other => panic!("{other:?}"),
        };
        let figures = metrics.execution_stats.map(|stats| {
            assert!(stats.execution_duration.is_some_and(|it| it.nanos > 0));
            (
                stats.results_returned,
                text(&stats.debug_stats.unwrap().fields["documents_scanned"]).parse::<u32>().unwrap(),
            )
        });
        (
            Vec::from_iter(
                metrics.plan_summary.unwrap().indexes_used.iter().map(|it| text(&it.fields["properties"])),
            ),
            figures,
        )
    };
    let in_group = pb::Query { limit: Some(1), ..build::query("G/2", "K", Vec::new(), &["-rank"]) };
    assert_eq!(explain(&in_group, false).await, (vec!["(__name__ ASC)".into()], None));
    for _ in 0..2 {
        assert_eq!(explain(&in_group, true).await, (vec!["(__name__ ASC)".into()], Some((1, 4))));
    }
    let file = rig.save("index.yaml", "indexes: [{kind: K, properties: [{name: rank, direction: desc}]}]");
    rig.command(&format!("index apply --wait {file} --project other"));
    assert_eq!(explain(&in_group, false).await.0, ["(__name__ ASC)"]);
    rig.command(&format!("index apply --wait {file} --project mail"));
    assert!(!rig.command("index list").contains("K(rank desc)"));
    let by_rank = vec![String::from("(rank DESC, __name__ ASC)")];
    assert_eq!(explain(&in_group, true).await, (by_rank, Some((1, 1))));
    mail.write([upsert("G/new/K/1", &[("rank", int(500))])]).await;
    let in_new_group = build::query("G/new", "K", Vec::new(), &["-rank"]);
    assert_eq!(explain(&in_new_group, false).await.0, ["(rank DESC, __name__ ASC)"]);
    rig.command(&format!("index drop {file} --project mail"));
    eventually("the index is dropped", async || explain(&in_group, false).await.0 == ["(__name__ ASC)"])
        .await;
    let global = pb::Query { limit: Some(2), ..all("K", Vec::new(), &["rank"]) };
    assert_eq!(explain(&global, false).await, (vec!["(rank ASC, __name__ ASC)".into()], None));
    // Each of three nodes searches one group.
    assert!(matches!(explain(&global, true).await.1, Some((2, 9..=12))));

    // No group is searched for a value that the query excludes (bug 2634).
    let state = |id: usize| text(["d", "done\0", "open", "done"][id.min(3)]);
    mail.write((0..200).map(|id| upsert(&format!("Task/t{id}"), &[("state", state(id))]))).await;
    for order in ["state", "-state"] {
        let undone = all("Task", vec![filter("state", Op::NotEqual, text("done"))], &[order]);
        assert_eq!(explain(&undone, true).await.1, Some((3, 3)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_sees_every_acknowledged_write_in_a_region_that_lags_or_whose_shards_move() {
    let rig = Rig::start_with(|options| {
        (options.shards, options.gateways) = (Some(12), true);
        options.settings.push("catch_up_window=0".into());
    })
    .await;
    let [writer, dark, slow, moving] =
        [UsWest, EuEast, EuWest, UsEast].map(|it| Mail::at(&rig.node(it).endpoint));
    let user = |id: i64| upsert(&format!("User/{id}"), &[("joined", int(id))]);
    let newest = pb::Query { limit: Some(2), ..all("User", Vec::new(), &["-joined"]) };
    let expect = |id: i64| [id, id - 1].map(|id| format!("User/{id}"));
    writer.write((1..=10).map(user)).await;
    assert_eq!(
        join_all([&dark, &slow, &moving].map(|it| it.keys(&newest))).await,
        [(); 3].map(|()| expect(10))
    );
    rig.inject(Fault::Dark { region: EuEast }).await;
    writer.write((11..=101).map(user)).await;
    writer.write([delete("User/101")]).await;
    assert_eq!(dark.results(&newest).await.unwrap_err().code(), Code::Unavailable);
    let eventual = pb::read_options::ConsistencyType::ReadConsistency(
        pb::read_options::ReadConsistency::Eventual.into(),
    );
    let read_options = Some(pb::ReadOptions { consistency_type: Some(eventual) });
    let lagging = dark.ask(&newest, pb::RunQueryRequest { read_options, ..Default::default() }).await;
    assert_eq!(names(&lagging.unwrap().entity_results), expect(10));
    rig.mend().await;
    assert_eq!(dark.keys(&newest).await, expect(100));

    // This region hears of a write only well after it has been acknowledged.
    rig.inject(Fault::Slow { region: EuWest, ms: 400 }).await;
    for id in 101..=103 {
        writer.write([user(id)]).await;
        assert_eq!(slow.keys(&newest).await, expect(id));
    }
    rig.mend().await;
    // This one hears of each vote in time, but gets no entry from the leader.
    rig.inject(Fault::Cut { a: UsWest, b: EuWest, one_way: false }).await;
    for id in 104..=106 {
        writer.write([user(id)]).await;
        assert_eq!(slow.keys(&newest).await, expect(id));
    }
    rig.mend().await;
    rig.command("cluster add --new 1 --region us-east --no-wait");
    rig.command("cluster drain us-east-1 --no-wait --at-once 2");
    let mut id = 106;
    eventually("the shards have moved", async || {
        id += 1;
        writer.write([user(id)]).await;
        let progress: quorate_node::Progress =
            serde_json::from_str(&rig.command("cluster list --json")).unwrap();
        assert_eq!(moving.keys(&newest).await, expect(id));
        assert_eq!(moving.aggregate(build::aggregation(all("User", Vec::new(), &[]), "a")).await[0], int(id));
        progress.moves_left == 0
    })
    .await;
    let listing = std::fs::read(rig.demo.dir().join("cluster.json")).unwrap();
    let listing: serde_json::Value = serde_json::from_slice(&listing).unwrap();
    let gateway = listing["gateways"][0]["endpoint"].as_str().unwrap();
    assert_eq!(Mail::at(gateway).keys(&newest).await, expect(id));
}

/// Bug 2482. Each region lacks the earlier state of more groups than the last, so they name different shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_at_a_time_that_every_region_has_forgotten_is_told_so() {
    let rig = Rig::start_with(|options| options.shards = Some(16)).await;
    let put = |group: u32| upsert(&format!("G/{}/K/1", 100 - group), &[]);
    let time = Mail::at(&rig.node(UsEast).endpoint).write([put(1)]).await;
    for (region, groups) in quorate_lab::Region::ALL.into_iter().zip([1, 2, 4, 16, 64]) {
        Mail::at(&rig.node(region).endpoint).write((1..=groups).map(put)).await;
        for _ in 0..2 {
            rig.inject(Fault::Kill { node: rig.name(region) }).await;
            rig.delete_old_log(region);
            rig.mend().await;
        }
    }
    let past = Mail::at(&rig.node(UsEast).endpoint).as_of(time);
    assert_eq!(past.results(&all("K", Vec::new(), &[])).await.unwrap_err().code(), Code::FailedPrecondition);
}
