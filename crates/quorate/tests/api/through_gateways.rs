//! Through a gateway, every commit applies at most once, and every answer about it is true.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use prost::Message;
use quorate_entity::pb;
use quorate_lab::{Fault, NodeInfo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::commits::{JAVA, insert, says_nothing_happened, without_id};
use crate::over_http::{field, post};
use crate::transactions::*;

/// A demo, and its gateways in the shape of nodes, since they are called alike.
pub async fn start() -> (Running, Vec<NodeInfo>) {
    let running = Running::start(|options| {
        (options.gateways, options.partitions, options.settings) = (true, Some(2), vec!["workers=2".into()]);
    })
    .await;
    let gateways = running.demo.gateways().await.unwrap().into_iter().zip(&running.nodes);
    let gateways = gateways
        .map(|(it, node)| NodeInfo { name: it.name(), endpoint: it.endpoint, ..node.clone() })
        .collect();
    (running, gateways)
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_tell_the_truth_through_a_gateway() {
    let (running, gateways) = start().await;
    let [one, other] = &[(); 2].map(|()| Client::plain(&gateways[0]));
    tokio::join!(
        resends_change_nothing(one, other),
        a_rolled_back_transaction_never_commits(one, other),
        reads_see_one_state(one, other),
        racing_ends_agree(one, other),
        mistakes_leave_it_open(one),
        a_commit_that_is_sent_twice_at_once_succeeds(one),
        a_commit_of_many_groups_has_its_results_in_order(one),
        a_read_may_begin_a_transaction(one),
    );
    // With a referral, each would take two slots.
    let before = slots_proposed(&running.nodes[0]).await;
    for _ in 0..10 {
        let transaction = &one.begin().await.unwrap();
        one.get(Some(transaction), "resent").await.unwrap();
        one.commit(Some(transaction), &[add("resent", 1)]).await.unwrap();
    }
    assert!(slots_proposed(&running.nodes[0]).await - before < 20);

    // A commit that its home knows to be doomed takes no slot.
    let doomed = &one.begin().await.unwrap();
    one.get(Some(doomed), "resent").await.unwrap();
    one.commit(None, &[add("resent", 1)]).await.unwrap();
    let before = slots_proposed(&running.nodes[0]).await;
    assert_eq!(code(one.commit(Some(doomed), &[add("resent", 1)]).await), Code::Aborted);
    assert_eq!(slots_proposed(&running.nodes[0]).await, before);
    one.rollback(doomed).await.unwrap();

    // A transaction that a node has begun can end at a gateway.
    let direct = &Client::plain(&running.nodes[1]).begin().await.unwrap();
    assert_eq!(one.get(Some(direct), "direct").await.unwrap(), 0);
    one.commit(Some(direct), &[add("direct", 1)]).await.unwrap();
    assert_eq!(code(one.rollback(direct).await), Code::Unknown);
}

async fn slots_proposed(node: &NodeInfo) -> u64 {
    quorate_lab::metric(&node.endpoint, "quorate_events_total{event=\"slot_proposed\"}")
        .await
        .unwrap()
        .unwrap()
}

async fn a_commit_of_many_groups_has_its_results_in_order(client: &Client) {
    let path = |place: i64| ["?", "wide/?", "other/?"][place as usize % 3];
    let mutations = Vec::from_iter((0..500).map(|place| add(path(place), place)));
    let results = client.commit(None, &mutations).await.unwrap().mutation_results;
    let sums =
        Vec::from_iter(results.iter().flat_map(|result| result.transform_results[0].value_type.clone()));
    assert_eq!(sums, Vec::from_iter((0..500).map(pb::value::ValueType::IntegerValue)));
    let keys = Vec::from_iter(results.into_iter().step_by(50).flat_map(|result| result.key));
    assert_eq!(client.lookup(keys).await.unwrap().found.len(), 10);

    client.commit(None, &[insert("taken")]).await.unwrap();
    let refusal = client.commit(None, &[insert("taken"), add("written", 1)]).await.unwrap_err();
    assert!(refusal.code() == Code::AlreadyExists && !says_nothing_happened(&refusal), "{refusal}");
    assert_eq!(
        code(client.commit(None, &[add("written", 1), insert("__bad__")]).await),
        Code::InvalidArgument
    );
    assert_eq!(client.get(None, "written").await.unwrap(), 1);
}

async fn a_read_may_begin_a_transaction(client: &Client) {
    let transaction = client.lookup_read_only(None, vec![key("begun")]).await.unwrap().transaction;
    client.commit(None, &[add("begun", 1)]).await.unwrap();
    assert_eq!(client.get(Some(&transaction), "begun").await.unwrap(), 0);
    assert_eq!(code(client.commit(Some(&transaction), &[add("begun", 1)]).await), Code::InvalidArgument);
    client.commit(Some(&transaction), &[]).await.unwrap();
}

/// Bugs 135 and 307. The node dies with commits in flight, of which some have applied.
#[tokio::test(flavor = "multi_thread")]
async fn commits_without_an_id_apply_once_and_do_not_fail_when_their_node_is_killed() {
    let (running, gateways) = start().await;
    let (client, is_over) = (&Client::plain(&gateways[0]), &AtomicBool::new(false));
    let write = async |user: usize| {
        let mut count = 0;
        while !is_over.load(Relaxed) {
            client
                .commit(None, &[add(&user.to_string(), 1), insert(&format!("{user}/{count}"))])
                .await
                .unwrap();
            count += 1;
        }
        assert_eq!(client.get(None, &user.to_string()).await.unwrap(), count);
    };
    let kill = async {
        for node in &running.nodes[..2] {
            sleep(Duration::from_secs(1)).await;
            running.demo.inject(Fault::Kill { node: node.name.clone() }).await.unwrap();
        }
        is_over.store(true, Relaxed);
    };
    tokio::join!(join_all((0..40).map(write)), kill);
}

/// Bugs 135 and 307. Go's client encodes an entity's properties in another order each time.
#[tokio::test(flavor = "multi_thread")]
async fn a_librarys_copy_of_a_commit_is_not_applied_after_a_crash_or_a_hang_up() {
    let (running, gateways) = start().await;
    let (gateway, client) = (&gateways[0], || Client::plain(&gateways[0]));
    let put = async |names: [&str; 2]| {
        let property =
            |name: &str| field(3, &[field(1, name.as_bytes()), field(2, &field(17, b"text"))].concat());
        let entity = [field(1, &key("?").encode_to_vec()), names.map(property).concat()].concat();
        code(
            post(
                gateway,
                "commit",
                "",
                &[without_id(vec![]).encode_to_vec(), field(6, &field(6, &entity))].concat(),
            )
            .await,
        )
    };
    for mutation in [add("unread", 1), add("unread", 1), insert("lock")] {
        client().commit(None, &[mutation]).await.unwrap();
    }
    assert_eq!(put(["from", "to"]).await, Code::Ok);
    running.demo.inject(Fault::Restart { node: gateway.name.clone() }).await.unwrap();
    for mutation in [add("unread", 1), insert("lock")] {
        assert_eq!(code(client().commit(None, &[mutation]).await), Code::DeadlineExceeded);
    }
    assert_eq!([put(["to", "from"]).await, put(["to", "cc"]).await], [Code::DeadlineExceeded, Code::Ok]);
    assert_eq!(client().get(None, "unread").await.unwrap(), 2);

    for node in &running.nodes[2..] {
        running.demo.inject(Fault::Pause { node: node.name.clone() }).await.unwrap();
    }
    let body = without_id(vec![add("javas", 1)]).encode_to_vec();
    timeout(Duration::from_millis(500), post(gateway, "commit", JAVA, &body)).await.unwrap_err();
    sleep(Duration::from_millis(500)).await;
    let refusal = post(gateway, "commit", JAVA, &body).await.unwrap_err();
    assert!(refusal.code() == Code::Unknown && refusal.message().contains("same mutations"), "{refusal}");
}

/// Sends Java's increment of this entity, and returns once the answer has arrived, unread.
async fn add_as_java(socket: &mut TcpStream, name: &str, connection: &str) {
    let body = without_id(vec![add(name, 1)]).encode_to_vec();
    let head = format!(
        "POST /v1/projects/demo:commit HTTP/1.1\r\nHost: localhost\r\nX-Goog-Api-Client: {JAVA}\r\n\
         Connection: {connection}\r\nContent-Type: application/x-protobuf\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    socket.peek(&mut [0]).await.unwrap();
}

/// Bug 1843.
#[tokio::test(flavor = "multi_thread")]
async fn javas_equal_commit_applies_if_and_only_if_the_last_answer_was_read() {
    let (_running, gateways) = start().await;
    let gateway = &gateways[0];
    Client::plain(gateway).commit(None, &[add("first", 1)]).await.unwrap();
    let count_after = async |(connection, reads): (&str, &[bool])| {
        let name = &format!("{connection} {reads:?}");
        let mut socket = TcpStream::connect(&gateway.endpoint).await.unwrap();
        for &is_read in reads {
            add_as_java(&mut socket, name, connection).await;
            assert!(!is_read || socket.read(&mut [0; 4096]).await.unwrap() > 0);
        }
        // A connection in a pool stays open.
        let _open = (connection == "pooled").then_some(socket);
        let again = post(gateway, "commit", JAVA, &without_id(vec![add(name, 1)]).encode_to_vec()).await;
        (code(again), Client::plain(gateway).get(None, name).await.unwrap())
    };
    let hung_up: [(_, &[_]); 3] =
        [("keep-alive", &[false]), ("close", &[false]), ("keep-alive", &[true, false])];
    assert_eq!(join_all(hung_up.map(&count_after)).await, [1, 1, 2].map(|count| (Code::Unknown, count)));
    let read: [(_, &[_]); 4] =
        [("keep-alive", &[true]), ("close", &[true]), ("pooled", &[true]), ("keep-alive", &[true, true])];
    assert_eq!(join_all(read.map(&count_after)).await, [2, 2, 2, 3].map(|count| (Code::Ok, count)));
}

/// Bug 1843. The gateway comes to the copy's connection before the one that was reset.
#[tokio::test(flavor = "multi_thread")]
async fn javas_copy_cannot_overtake_its_hang_up() {
    let (running, gateways) = start().await;
    let (gateway, node) = (&gateways[0], || gateways[0].name.clone());
    Client::plain(gateway).commit(None, &[add("first", 1)]).await.unwrap();
    let connect = async || TcpStream::connect(&gateway.endpoint).await.unwrap();
    let (mut first, mut second) = (connect().await, connect().await);
    add_as_java(&mut first, "unread", "keep-alive").await;
    running.demo.inject(Fault::Pause { node: node() }).await.unwrap();
    second.set_nodelay(true).unwrap();
    second.write_all(b"\r\n").await.unwrap();
    drop(first);
    let resume = running.demo.inject(Fault::Resume { node: node() });
    tokio::join!(add_as_java(&mut second, "unread", "keep-alive"), resume).1.unwrap();
    assert_eq!(Client::plain(gateway).get(None, "unread").await.unwrap(), 1);
}

/// Bug 305. Java's client runs a transaction again if its `Rollback` succeeds, or keeps getting `UNAVAILABLE`.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_settled_without_its_home_and_its_gateways_memory_but_not_without_the_list() {
    let (running, gateways) = start().await;
    let (client, gateway) = (|| Client::plain(&gateways[0]), || gateways[0].name.clone());
    let begin = async || {
        let transaction = client().begin().await.unwrap();
        client().get(Some(&transaction), "unread").await.unwrap();
        transaction
    };
    let ([committed, empty, open, homeless], mutations) =
        (&[begin().await, begin().await, begin().await, begin().await], &[add("unread", 1)]);
    let results = client().commit(Some(committed), mutations).await.unwrap();
    let no_results = client().commit(Some(empty), &[]).await.unwrap();
    let only_repeats_results = async |stranger: Client| {
        assert_eq!(stranger.commit(Some(committed), mutations).await.unwrap(), results);
        assert_eq!(code(stranger.commit(Some(committed), &[add("elsewhere", 1)]).await), Code::Unknown);
        assert_eq!(code(stranger.commit(Some(open), mutations).await), Code::Unknown);
        assert_eq!(code(stranger.rollback(committed).await), Code::Unknown);
        assert_eq!(code(stranger.get(Some(committed), "unread").await), Code::Unknown);
    };
    only_repeats_results(Client::plain(&gateways[1])).await;
    only_repeats_results(Client::plain(&running.nodes[0])).await;

    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    assert_eq!(code(client().commit(Some(homeless), mutations).await), Code::Aborted);
    running.demo.inject(Fault::Restart { node: gateway() }).await.unwrap();
    assert_eq!(code(client().rollback(committed).await), Code::Unknown);
    assert_eq!(client().commit(Some(committed), mutations).await.unwrap(), results);
    assert_eq!(client().commit(Some(empty), &[]).await.unwrap(), no_results);
    assert_eq!(code(client().commit(Some(open), &[add("elsewhere", 1)]).await), Code::Aborted);
    client().rollback(open).await.unwrap();

    running.demo.inject(Fault::Wipe { node: gateway() }).await.unwrap();
    running.demo.inject(Fault::Start { node: gateway() }).await.unwrap();
    only_repeats_results(client()).await;
    assert_eq!(
        [client().get(None, "unread").await.unwrap(), client().get(None, "elsewhere").await.unwrap()],
        [1, 0]
    );

    let [committed, open] = &[begin().await, begin().await];
    client().commit(Some(committed), mutations).await.unwrap();
    running.demo.inject(Fault::Restart { node: gateway() }).await.unwrap();
    for node in &running.nodes[1..] {
        running.demo.inject(Fault::Kill { node: node.name.clone() }).await.unwrap();
    }
    assert_eq!(
        [code(client().rollback(committed).await), code(client().rollback(open).await)],
        [Code::Unknown, Code::Ok]
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 4057:")]
async fn known_issue_4057_javas_equal_commit_applies_after_a_proxy_has_reset_an_idle_connection() {
    let (_running, gateways) = start().await;
    let gateway = &gateways[0];
    crate::expensive::patiently(async || Client::plain(gateway).commit(None, &[add("equal", 2)]).await)
        .await
        .unwrap();
    let mut socket = TcpStream::connect(&gateway.endpoint).await.unwrap();
    add_as_java(&mut socket, "equal", "keep-alive").await;
    assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
    rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
    drop(socket);
    let again = post(gateway, "commit", JAVA, &without_id(vec![add("equal", 1)]).encode_to_vec()).await;
    assert_ne!(code(again), Code::Unknown, "known issue 4057: it is taken for a copy");
}
