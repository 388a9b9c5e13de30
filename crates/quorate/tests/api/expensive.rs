//! Expensive reads and requests are bounded, and delay neither other projects nor the node's own work.

use quorate_entity::pb;
use quorate_entity::pb::filter::FilterType;
use quorate_entity::pb::property_filter::Operator;
use quorate_entity::pb::value::ValueType;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::security::Secure;

pub fn value(content: ValueType) -> pb::Value {
    pb::Value { value_type: Some(content), ..Default::default() }
}

fn array(values: impl Iterator<Item = pb::Value>) -> pb::Value {
    value(ValueType::ArrayValue(pb::ArrayValue { values: values.collect() }))
}

fn numbers(count: i64) -> pb::Value {
    array((0..count).map(ValueType::IntegerValue).map(value))
}

pub fn blob(length: usize) -> pb::Value {
    pb::Value { exclude_from_indexes: true, ..value(ValueType::BlobValue(vec![7; length].into())) }
}

pub fn put(path: &str, property: pb::Value) -> pb::Mutation {
    let entity = pb::Entity { key: Some(key(path)), properties: [("a".into(), property)].into() };
    pb::Mutation { operation: Some(pb::mutation::Operation::Upsert(entity)), ..Default::default() }
}

pub fn filter(name: &str, operator: Operator, value: pb::Value) -> pb::Filter {
    let property = Some(pb::PropertyReference { name: name.into() });
    let filter = pb::PropertyFilter { property, op: operator.into(), value: Some(value) };
    pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }
}

/// Writes a group that takes more than the budget to sort, and returns the query that sorts it.
async fn endless_query(client: &Client) -> pb::Query {
    for batch in 0..10 {
        let entities: Vec<_> = (0..50).map(|n| put(&format!("large/{batch}-{n}"), numbers(20_000))).collect();
        // On a busy machine, a million values can take longer to apply than a node waits for a commit.
        patiently(async || client.commit(None, &entities).await).await.unwrap();
    }
    let above = (0..98).map(|n| filter("a", Operator::GreaterThan, value(ValueType::IntegerValue(n))));
    let ancestor = filter("__key__", Operator::HasAncestor, value(ValueType::KeyValue(key("large"))));
    let filters = above.chain([ancestor, filter("a", Operator::In, numbers(30))]).collect();
    let all = pb::CompositeFilter { op: pb::composite_filter::Operator::And.into(), filters };
    let kind = vec![pb::KindExpression { name: "Counter".into() }];
    pb::Query {
        kind,
        filter: Some(pb::Filter { filter_type: Some(FilterType::CompositeFilter(all)) }),
        ..Default::default()
    }
}

/// Asks again while the node says that it is too busy, or could not learn an outcome in time.
pub async fn patiently<T>(call: impl AsyncFn() -> Result<T, Status>) -> Result<T, Status> {
    for _ in 0..20 {
        match call().await {
            Err(status) if matches!(status.code(), Code::Unavailable | Code::DeadlineExceeded) => {}
            answer => return answer,
        }
    }
    call().await
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_queries_hold_up_neither_a_revocation_nor_another_project() {
    let secure = Secure::start().await;
    let (leaked, honest) =
        (secure.token("--access write --project mail"), secure.token("--access write --project other"));
    let (tenant, other) = (secure.client(0, "mail", Some(&leaked)), secure.client(0, "other", Some(&honest)));
    let query = endless_query(&tenant).await;
    other.commit(None, &[put("large", blob(1_000_000))]).await.unwrap();

    let mut flood = JoinSet::new();
    for _ in 0..100 {
        let (tenant, query) = (tenant.clone(), query.clone());
        flood.spawn(async move { while code(tenant.run(query.clone()).await) != Code::Unauthenticated {} });
    }
    for _ in 0..10 {
        other.commit(None, &[add("served", 1)]).await.unwrap();
        assert_eq!(other.lookup(vec![key("large")]).await.unwrap().found.len(), 1);
    }
    secure.running.command(&format!("token revoke {leaked}"));
    flood.join_all().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_of_many_groups_fills_its_reply_and_defers_the_rest() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let size = |n: usize| [100, 100, 3000, 40_000][n % 4] + if n.is_multiple_of(50) { 900_000 } else { 0 };
    for batch in 0..6 {
        let entities = (100 * batch..100 * (batch + 1)).map(|n| put(&n.to_string(), blob(size(n))));
        client.commit(None, &entities.collect::<Vec<_>>()).await.unwrap();
    }
    let keys =
        |numbers: &mut dyn Iterator<Item = usize>| numbers.map(|n| key(&n.to_string())).collect::<Vec<_>>();

    let fitting = client.lookup(keys(&mut (0..1000).filter(|&n| size(n) < 10_000 || n < 60))).await.unwrap();
    assert!(fitting.deferred.is_empty() && !fitting.missing.is_empty());

    // The client refuses a reply of 4 MiB, and all of them together have 17.
    let (mut left, mut found, mut rounds) = (keys(&mut (0..600)), Vec::new(), 0);
    while !left.is_empty() {
        let response = client.lookup(left).await.unwrap();
        found.extend(
            response
                .found
                .into_iter()
                .map(|result| quorate_entity::describe(&result.entity.unwrap().key.unwrap())),
        );
        (left, rounds) = (response.deferred, rounds + 1);
    }
    found.sort();
    assert!(found.len() == 600 && found.windows(2).all(|pair| pair[0] != pair[1]));
    assert!(rounds <= 8, "{rounds} rounds");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_exceeds_a_limit_on_work_or_memory_is_refused_by_name() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let query = endless_query(&client).await;
    let refusal = patiently(async || client.run(query.clone()).await).await.unwrap_err();
    assert!(
        refusal.code() == Code::InvalidArgument && refusal.message().contains("limit on the work"),
        "{refusal}"
    );

    let tiny = pb::Entity { key: None, properties: [("a".into(), blob(0))].into() };
    let nested = array(std::iter::repeat_n(value(ValueType::EntityValue(tiny)), 60_000));
    let refusal = client.commit(None, &[put("nested", nested)]).await.unwrap_err();
    assert!(
        refusal.code() == Code::InvalidArgument && refusal.message().contains("once decoded"),
        "{refusal}"
    );
}

/// The most memory that a process has had so far, in MiB.
pub fn peak_memory(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    peak.trim().parse::<u64>().unwrap() >> 10
}

/// If each group answered in full, each of these lookups would hold 288 MB, to send a reply of 3 MB.
#[tokio::test(flavor = "multi_thread")]
async fn small_lookups_of_many_large_groups_take_little_more_memory_than_their_replies() {
    let running = Running::start(|_| {}).await;
    let (client, node) = (Client::plain(&running.nodes[0]), running.nodes[0].pid.unwrap());
    let groups: Vec<_> = (0..96).map(|n| n.to_string()).collect();
    for batch in groups.chunks(8) {
        let entities: Vec<_> = batch.iter().map(|group| put(group, blob(1_000_000))).collect();
        patiently(async || client.commit(None, &entities).await).await.unwrap();
    }

    let keys: Vec<_> = groups.iter().flat_map(|group| [key(group), key(group), key(group)]).collect();
    let before = peak_memory(node);
    let mut callers = JoinSet::new();
    for _ in 0..16 {
        let (client, keys) = (client.clone(), keys.clone());
        let lookup = async move || client.lookup(keys.clone()).await.map(|reply| reply.found.len());
        callers.spawn(patiently(lookup));
    }
    assert!(callers.join_all().await.into_iter().all(|found| found.unwrap() > 0));
    let growth = peak_memory(node) - before;
    println!("the node's peak memory grew by {growth} MiB");
    assert!(growth < 500, "the node's peak memory grew by {growth} MiB");
}

/// These keys take 34 MB once they are decoded, which is more than one of eight workers has for its calls.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_call_may_use_the_whole_nodes_memory_while_its_worker_serves_others() {
    let running = Running::start(|options| {
        (options.partitions, options.settings) = (Some(8), vec!["workers=8".into()]);
    })
    .await;
    let (client, mut neighbours) = (Client::plain(&running.nodes[0]), JoinSet::new());
    client.commit(None, &[add("first", 1)]).await.unwrap();
    for number in 0..8 {
        let client = client.clone();
        neighbours.spawn(async move {
            loop {
                if let Err(refusal) = client.commit(None, &[add(&number.to_string(), 1)]).await {
                    return refusal;
                }
            }
        });
    }
    assert_eq!(client.allocate(vec![key("?"); 71_000]).await.unwrap().len(), 71_000);
    assert!(neighbours.try_join_next().is_none(), "a small commit was refused meanwhile");
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_never_allocate_the_same_id() {
    let running = Running::start(|options| options.settings = vec!["workers=2".into()]).await;
    // Connections that are open together go to different workers.
    let clients = [(); 4].map(|()| Client::plain(&running.nodes[0]));
    let mut ids = std::collections::BTreeSet::new();
    for client in clients.iter().chain(&clients) {
        ids.extend(client.allocate(vec![key("?"); 10]).await.unwrap().iter().map(quorate_entity::describe));
    }
    assert_eq!(ids.len(), 80);
}
