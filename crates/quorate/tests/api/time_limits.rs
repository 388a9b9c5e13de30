//! The time of a read or a `Rollback` counts from its arrival, whatever it waits for (bug 660).

use std::time::{Duration, Instant};

use prost::Message;
use quorate_entity::pb;
use quorate_lab::{DemoOptions, Fault, NodeInfo};
use tokio::time::sleep;
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::expensive::patiently;
use crate::holding::{HEADERS, Raw, lookup};
use crate::over_http::post;

const PATIENCE: Duration = Duration::from_secs(60);

/// How long a call takes whose node, which is the first, stands still for the first `seconds`.
async fn time_after_a_pause(running: &Running, seconds: u64, call: impl Future<Output = ()>) -> Duration {
    let node = || running.nodes[0].name.clone();
    running.demo.inject(Fault::Pause { node: node() }).await.unwrap();
    let began = Instant::now();
    let resume = async {
        sleep(Duration::from_secs(seconds)).await;
        running.demo.inject(Fault::Resume { node: node() }).await.unwrap();
    };
    tokio::join!(call, resume);
    began.elapsed()
}

/// A cluster whose first node no longer reads, and must wait. It hears a majority, but two of those cannot recover from
/// their reboots. A node that hears none would refuse at once.
async fn with_a_waiting_node() -> (Running, Client) {
    with_a_waiting_node_of(|_| {}).await
}

async fn with_a_waiting_node_of(adjust: impl FnOnce(&mut DemoOptions)) -> (Running, Client) {
    let running = Running::start(adjust).await;
    let client = Client::plain(&running.nodes[0]);
    let names = || running.nodes[1..].iter().map(|node| node.name.clone());
    let (offs, starts) =
        (names().map(|node| Fault::PowerOff { node }), names().map(|node| Fault::Start { node }));
    for fault in offs.chain(starts.take(2)) {
        running.demo.inject(fault).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    while client.get(None, "a").await.is_ok() {
        assert!(began.elapsed() < PATIENCE, "it went on reading without a majority");
    }
    (running, client)
}

async fn answer(raw: &mut Raw) {
    while raw.frames.recv().await.expect("the node has hung up") != HEADERS {}
}

/// The node goes on half a second before the reads' limit. With another second, they would still be waiting after 4.7 s.
/// The test then asks with pings whether the answer has come, so a stall delays that question as much as the answer.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_has_used_most_of_its_time_unseen_gets_no_more() {
    let (running, client) = with_a_waiting_node_of(|it| it.settings = vec!["workers=1".into()]).await;
    let (mut raw, mut witness) = (Raw::open(&running.nodes[0]).await, Raw::open(&running.nodes[0]).await);
    raw.settle().await;
    witness.settle().await;
    sleep(Duration::from_secs(1)).await;
    let unseen = async {
        let call = raw.call(Some(&lookup(&["a"], None)));
        raw.send(&call).await;
        let sent = Instant::now();
        // A ping behind the unread call would hide its age (known issue 660), so these take another connection.
        witness.settle().await;
        witness.settle().await;
        sleep(Duration::from_millis(4700).saturating_sub(sent.elapsed()).max(Duration::from_millis(200)))
            .await;
        // After a stall the node may answer a ping before it runs the calls that are due.
        assert!(raw.settle().await || raw.settle().await || raw.settle().await, "the read is still waiting");
    };
    let read = async { assert_eq!(code(client.get(None, "a").await), Code::Unavailable) };
    let took = time_after_a_pause(&running, 4, async { _ = tokio::join!(unseen, read) }).await;
    // A read has 4.5 s, and the rest is for a busy machine.
    assert!(took.as_millis() < 6000, "the reads took {took:?}");

    let too_late = async { assert_eq!(code(client.get(None, "a").await), Code::Unavailable) };
    time_after_a_pause(&running, 5, too_late).await;
}

/// The node cannot tell this from a read that has come together with the ping, and gives it another second.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 660:")]
async fn known_issue_660_an_unseen_read_that_later_bytes_have_followed_gets_no_more_time() {
    let (running, _client) = with_a_waiting_node().await;
    let mut raw = Raw::open(&running.nodes[0]).await;
    raw.settle().await;
    let read = async {
        let call = raw.call(Some(&lookup(&["a"], None)));
        raw.send(&call).await;
        sleep(Duration::from_secs(3)).await;
        if !raw.settle().await {
            answer(&mut raw).await;
        }
    };
    let took = time_after_a_pause(&running, 4, read).await;
    assert!(took.as_millis() < 4700, "known issue 660: the read took {took:?}");
}

/// The read may be as old as the pause, for all that the node knows without asking its socket.
#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_read_at_a_node_that_was_paused_for_long_gets_its_second() {
    let (running, client) = with_a_waiting_node().await;
    let read = async {
        sleep(Duration::from_millis(4900)).await;
        let sent = Instant::now();
        assert_eq!(code(client.get(None, "a").await), Code::Unavailable);
        assert!(sent.elapsed().as_millis() >= 900, "the read was refused after {:?}", sent.elapsed());
    };
    time_after_a_pause(&running, 5, read).await;
}

/// Bug 834. Only the head has waited for the node.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_whose_body_comes_after_a_long_pause_of_its_node_gets_its_second() {
    let (running, _client) = with_a_waiting_node().await;
    let mut raw = Raw::open(&running.nodes[0]).await;
    raw.settle().await;
    let head_bytes = raw.call(None).len();
    let call = raw.call(Some(&lookup(&["a"], None)));
    let (head, body) = call.split_at(head_bytes);
    time_after_a_pause(&running, 5, raw.send(head)).await;
    sleep(Duration::from_secs(2)).await;
    let sent = Instant::now();
    raw.send(body).await;
    answer(&mut raw).await;
    assert!(sent.elapsed().as_millis() >= 900, "the read was refused after {:?}", sent.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_counts_the_time_for_which_its_body_lay_unread_but_not_the_time_until_it_came() {
    let (running, _client) = with_a_waiting_node().await;
    let mut raw = Raw::open(&running.nodes[0]).await;
    let head_bytes = raw.call(None).len();
    let call = raw.call(Some(&lookup(&["a"], None)));
    let (head, body) = call.split_at(head_bytes);
    let began = Instant::now();
    raw.send(head).await;
    raw.settle().await;
    sleep(Duration::from_secs(3)).await;
    let read = async {
        raw.send(body).await;
        answer(&mut raw).await;
    };
    let took = time_after_a_pause(&running, 3, read).await;
    // A read has 4.5 s, and the rest is for a busy machine.
    assert!(took.as_millis() < 6000, "the read took {took:?}");
    assert!(began.elapsed().as_millis() > 6500, "the read ended after {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_counts_its_wait_in_the_socket_and_for_its_connections_greeting() {
    let (running, client) = with_a_waiting_node().await;
    let node = &running.nodes[0];
    let in_socket = async { assert_eq!(code(client.get(None, "a").await), Code::Unavailable) };
    let after_greeting = async {
        let mut raw = Raw::open(node).await;
        raw.settle().await;
        let call = raw.call(Some(&lookup(&["a"], None)));
        raw.send(&call).await;
        answer(&mut raw).await;
    };
    let took = [
        time_after_a_pause(&running, 3, in_socket).await,
        time_after_a_pause(&running, 3, after_greeting).await,
    ];
    // A read has 4.5 s, and the rest is for a busy machine.
    assert!(took.iter().all(|took| took.as_millis() < 6000), "the reads took {took:?}");
}

/// A majority is in reach, but it decides nothing, since one of its disks is stalled.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_ends_before_javas_client_stops_waiting() {
    let running = Running::start(|_| {}).await;
    let ([client, home], name) = ([0, 4].map(|node| Client::plain(&running.nodes[node])), |node: usize| {
        running.nodes[node].name.clone()
    });
    let transaction = patiently(async || home.begin().await).await.unwrap();
    for fault in
        [Fault::Kill { node: name(3) }, Fault::Kill { node: name(4) }, Fault::Stall { node: name(2) }]
    {
        running.demo.inject(fault).await.unwrap();
    }
    let began = Instant::now();
    while client.commit(None, &[add("a", 1)]).await.is_ok() {
        assert!(began.elapsed() < PATIENCE, "the disk never stalled");
    }
    let rollback = async { assert_eq!(code(client.rollback(&transaction).await), Code::Unknown) };
    let took = time_after_a_pause(&running, 3, rollback).await;
    println!("the rollback took {took:?}");
    assert!(took.as_secs() < 19, "the rollback took {took:?}");
}

/// The node has room to ask only one group at a time, and each needs a majority's answer.
#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_defers_the_groups_that_it_has_no_time_for_only_if_its_caller_carries_a_note() {
    let settings = vec!["max_requests=4".into(), "readers=none".into()];
    let running = Running::start(|it| (it.settings, it.gateways) = (settings, true)).await;
    let (node, keys) = (&running.nodes[0], Vec::from_iter((0..48).map(|group| key(&group.to_string()))));
    running.demo.inject(Fault::Slow { region: node.region, ms: 200 }).await.unwrap();
    let gateway =
        NodeInfo { endpoint: running.demo.gateways().await.unwrap().remove(0).endpoint, ..node.clone() };
    let request = pb::LookupRequest { keys: keys.clone(), ..Default::default() }.encode_to_vec();
    let deferred = async |at, library| {
        let reply = patiently(async || post(at, "lookup", library, &request).await).await.unwrap();
        let reply = pb::LookupResponse::decode(reply).unwrap();
        assert!(!reply.missing.is_empty() && reply.missing.len() + reply.deferred.len() == keys.len());
        reply.deferred.len()
    };
    assert!(deferred(node, crate::commits::JAVA).await > 0);
    assert_eq!([deferred(node, crate::retries::RUBY).await, deferred(&gateway, "").await], [0; 2]);
}

/// Bug 733. One group at a time, a sixteenth of them would take longer than a read may.
#[tokio::test(flavor = "multi_thread")]
async fn the_widest_lookup_gets_on_with_room_for_one_group_at_a_time() {
    let running =
        Running::start(|it| it.settings = vec!["max_requests=4".into(), "readers=none".into()]).await;
    let (node, keys) = (&running.nodes[0], Vec::from_iter((0..1000).map(|group| key(&group.to_string()))));
    running.demo.inject(Fault::Slow { region: node.region, ms: 50 }).await.unwrap();
    let client = Client::plain(node);
    let reply = patiently(async || client.lookup(keys.clone()).await).await.unwrap();
    assert_eq!(reply.missing.len() + reply.deferred.len(), keys.len());
}

/// Bug 733. The first two commits take all the room for groups. One group at a time, each of the others would take over
/// a minute.
#[tokio::test(flavor = "multi_thread")]
async fn a_wide_commit_takes_the_room_that_others_have_left() {
    let running =
        Running::start(|it| it.settings = vec!["max_requests=192".into(), "workers=1".into()]).await;
    let (node, client) = (&running.nodes[0], &Client::plain(&running.nodes[0]));
    running.demo.inject(Fault::Slow { region: node.region, ms: 500 }).await.unwrap();
    let commit = async |number| {
        let mutations = Vec::from_iter((0..128).map(|group| add(&format!("{number}-{group}"), 1)));
        patiently(async || client.commit(None, &mutations).await).await.unwrap();
    };
    let all = async { tokio::join!(commit(0), commit(1), commit(2), commit(3), commit(4)) };
    tokio::time::timeout(PATIENCE, all).await.expect("a commit has stayed narrow");
}
