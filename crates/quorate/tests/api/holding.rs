//! What calls hold while they wait, and what they leave behind when their callers go.

use std::io::{Read, Write};
use std::time::Duration;

use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_lab::{Fault, NodeInfo};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::{ClientConnection, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::expensive::{blob, patiently, put};
use crate::hostile::{HTTP2_PREFACE, frame, grpc_head, waste_time, waste_time_in_bursts};
use crate::security::{Secure, trusting};

const LOOKUP: &str = "/google.datastore.v1.Datastore/Lookup";
const PATIENCE: Duration = Duration::from_secs(60);
const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;

/// A connection of HTTP/2 that makes lookups frame by frame.
pub struct Raw {
    requests: OwnedWriteHalf,
    /// The kind of each frame that has come, other than the node's own pings.
    pub frames: UnboundedReceiver<u8>,
    stream: u32,
}

impl Raw {
    pub async fn open(node: &NodeInfo) -> Raw {
        let (answers, requests) = TcpStream::connect(&node.endpoint).await.unwrap().into_split();
        let (mut answers, mut head, (sender, frames)) =
            (BufReader::new(answers), [0; 9], unbounded_channel());
        tokio::spawn(async move {
            while answers.read_exact(&mut head).await.is_ok() {
                let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
                _ = answers.read_exact(&mut vec![0; length as usize]).await;
                if head[3] != PING || head[4] == 1 {
                    _ = sender.send(head[3]);
                }
            }
        });
        let mut raw = Raw { requests, frames, stream: 1 };
        raw.send(&[HTTP2_PREFACE, &frame(4, 0, 0, &[])].concat()).await;
        raw
    }

    pub async fn send(&mut self, frames: &[u8]) {
        self.requests.write_all(frames).await.unwrap();
    }

    /// The frames of a new call. Without a request, it never gets its body.
    pub fn call(&mut self, request: Option<&pb::LookupRequest>) -> Vec<u8> {
        let head = [
            b"\x83\x86\x04",
            &[LOOKUP.len() as u8][..],
            LOOKUP.as_bytes(),
            b"\x0f\x10\x10application/grpc",
            b"\x00\x1fx-quorate-keeps-transaction-ids\x04true",
        ];
        self.stream += 2;
        let body = request.map(Message::encode_to_vec).map(|message| {
            frame(0, 1, self.stream, &[&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat())
        });
        [frame(HEADERS, 4, self.stream, &head.concat()), body.unwrap_or_default()].concat()
    }

    /// Waits until the node has read all that has been sent, and returns whether it has answered any call meanwhile.
    pub async fn settle(&mut self) -> bool {
        self.send(&frame(PING, 0, 0, &[0; 8])).await;
        let mut has_answered = false;
        loop {
            match self.frames.recv().await.expect("the node has hung up") {
                PING => return has_answered,
                kind => has_answered |= kind == HEADERS,
            }
        }
    }
}

pub fn lookup(paths: &[&str], how: Option<ConsistencyType>) -> pb::LookupRequest {
    let (keys, read_options) =
        (paths.iter().copied().map(key).collect(), pb::ReadOptions { consistency_type: how });
    pb::LookupRequest {
        project_id: "demo".into(),
        keys,
        read_options: Some(read_options),
        ..Default::default()
    }
}

/// A figure in kB from the kernel's account of the node, such as `VmRSS`, in MiB.
fn memory(node: &NodeInfo, name: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
    let figure = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    figure.trim_matches(|it: char| !it.is_ascii_digit()).parse::<usize>().unwrap() >> 10
}

pub async fn metric(node: &NodeInfo, series: &str) -> Option<u64> {
    quorate_lab::metric(&node.endpoint, series).await.unwrap()
}

/// One connection may hold 128 MiB. A call that waits for its body has the task and the stream of any waiting call.
#[tokio::test(flavor = "multi_thread")]
async fn waiting_calls_take_no_more_memory_than_their_connection_may_hold() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let node = &running.nodes[0];
    let (mut raw, mut calls) = (Raw::open(node).await, 0);
    let first = raw.call(Some(&lookup(&["a"], None)));
    raw.send(&first).await;
    while raw.frames.recv().await != Some(HEADERS) {}
    raw.settle().await;

    let before = memory(node, "VmRSS");
    while !raw.settle().await && calls < 65_000 {
        let thousand = Vec::from_iter((0..1000).flat_map(|_| raw.call(None)));
        raw.send(&thousand).await;
        calls += 1000;
    }
    let grown = memory(node, "VmRSS").saturating_sub(before);
    println!("{calls} calls take {grown} MiB");
    assert!(grown <= 128, "{calls} calls take {grown} MiB");
}

/// Each of many strangers sends this burst, and waits until the node has read it or hung up. A connection's
/// reserves for calls and for streams are 256 KiB together.
async fn check_strangers_fit_in_their_reserves(frames: impl Iterator<Item = u8>) {
    const CONNECTIONS: usize = 200;
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let node = &running.nodes[0];
    let burst = Vec::from_iter(frames.chain(frame(PING, 0, 0, &[0; 8])));
    let (before, mut kept) = (memory(node, "VmRSS"), Vec::new());
    for _ in 0..CONNECTIONS {
        let mut raw = Raw::open(node).await;
        _ = raw.requests.write_all(&burst).await;
        while raw.frames.recv().await.is_some_and(|kind| kind != PING) {}
        kept.push(raw);
    }
    let grown = memory(node, "VmRSS").saturating_sub(before);
    println!("{CONNECTIONS} strangers keep {grown} MiB");
    assert!(grown <= CONNECTIONS / 4, "{CONNECTIONS} strangers keep {grown} MiB");
}

/// Bug 877. Each head lacks a path, so that its stream is reset and the node never sees a call.
#[tokio::test(flavor = "multi_thread")]
async fn streams_that_never_become_calls_fit_in_their_connections_reserve() {
    let heads = (1..4096).step_by(2).flat_map(|stream| frame(HEADERS, 4, stream, b"\x83"));
    check_strangers_fit_in_their_reserves(heads).await;
}

/// Bug 877. The first head enters its path and content type in HPACK's table, so that the burst is less than one ration,
/// and is not taken for a flood.
#[tokio::test(flavor = "multi_thread")]
async fn bursts_of_health_checks_fit_in_their_connections_reserve() {
    let first = b"\x83\x86\x44\x1c/grpc.health.v1.Health/Check\x5f\x10application/grpc";
    let others = (3..1100).step_by(2).flat_map(|stream| frame(HEADERS, 5, stream, b"\x83\x86\xbf\xbe"));
    check_strangers_fit_in_their_reserves(frame(HEADERS, 5, 1, first).into_iter().chain(others)).await;
}

/// Bug 877. Only streams that nobody is charged for get a stranger's connection closed.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_connection_may_send_many_heads_before_its_first_body() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let mut raw = Raw::open(&running.nodes[0]).await;
    let heads = Vec::from_iter((0..400).flat_map(|_| raw.call(None)));
    raw.send(&heads).await;
    raw.settle().await;
    raw.settle().await;
}

/// Bugs 876 and 877. Each client makes a good call and then has over 1,024 streams reset, so 600 fill the budget.
#[tokio::test(flavor = "multi_thread")]
async fn the_malformed_streams_of_clients_get_their_connections_retired() {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let (node, mut clients) = (&running.nodes[0], Vec::<Raw>::new());
    patiently(async || Client::plain(node).get(None, "a").await).await.unwrap();
    let request = lookup(&["a"], Some(ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into())));
    let heads = (5..2205).step_by(2).flat_map(|stream| frame(HEADERS, 4, stream, b"\x83"));
    let burst = Vec::from_iter(heads.chain(frame(PING, 0, 0, &[0; 8])));
    let is_retired =
        |raw: &mut Raw| std::iter::from_fn(|| raw.frames.try_recv().ok()).any(|it| it == GO_AWAY);
    while !clients.iter_mut().any(is_retired) {
        assert!(clients.len() < 1500, "no client has been retired");
        if clients.len() > 600 {
            // The node adds up the streams once a second.
            sleep(Duration::from_millis(50)).await;
        }
        let mut raw = Raw::open(node).await;
        let call = raw.call(Some(&request));
        raw.send(&call).await;
        while raw.frames.recv().await.is_some_and(|kind| kind != HEADERS) {}
        _ = raw.requests.write_all(&burst).await;
        while raw.frames.recv().await.is_some_and(|kind| kind != PING) {}
        clients.push(raw);
    }
    println!("{} clients take {} MiB", clients.len(), memory(node, "VmRSS"));
}

/// Bug 1011. The node has no majority, so a call with an unknown token waits.
#[tokio::test(flavor = "multi_thread")]
async fn bodies_in_tiny_frames_take_little_memory_while_their_tokens_are_judged() {
    let secure = Secure::start_with(|options| options.settings = vec!["workers=1".into()]).await;
    let node = &secure.running.nodes[0];
    secure.running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    while code(secure.client(0, "demo", Some("x")).get(None, "a").await) == Code::Unauthenticated {
        sleep(Duration::from_millis(200)).await;
    }
    let mut config = trusting(&secure.ca).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];

    let head = frame(HEADERS, 4, 1, &[&grpc_head(LOOKUP)[..], b"\x0f\x08\x08Bearer x"].concat());
    let (body, ping) = (frame(DATA, 0, 1, &[0]).repeat(10_000), frame(PING, 0, 0, b"answered"));
    let burst = [HTTP2_PREFACE, &frame(4, 0, 0, &[]), &head, &body, &ping].concat();
    let send = |_| {
        let tls = ClientConnection::new(config.clone().into(), "127.0.0.1".try_into().unwrap()).unwrap();
        let mut socket = StreamOwned::new(tls, std::net::TcpStream::connect(&node.endpoint).unwrap());
        socket.write_all(&burst).and_then(|()| socket.flush()).unwrap();
        let (mut said, mut byte) = (Vec::new(), [0]);
        while !said.ends_with(b"answered") {
            socket.read_exact(&mut byte).unwrap();
            said.extend(byte);
        }
        socket
    };
    let before = memory(node, "VmRSS");
    let _kept = Vec::from_iter((0..25).map(send));
    let grown = memory(node, "VmRSS").saturating_sub(before);
    println!("the bodies take {grown} MiB");
    assert!(grown <= 24, "250,000 bytes of bodies take {grown} MiB");
}

/// Bug 1011. Each call says that it has 10 MB, so the first ones use up the quota for uploads, and the others wait.
#[tokio::test(flavor = "multi_thread")]
async fn bodies_in_tiny_frames_take_little_memory_while_they_wait_for_admission() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let node = &running.nodes[0];
    patiently(async || Client::plain(node).get(None, "a").await).await.unwrap();
    let mut raw = Raw::open(node).await;
    let first = raw.call(Some(&lookup(&["a"], None)));
    raw.send(&first).await;
    while raw.frames.recv().await.expect("the node has hung up") != HEADERS {}

    let (before, beginning) = (memory(node, "VmRSS"), [&[0][..], &10_000_000u32.to_be_bytes()].concat());
    let begin = |_| [raw.call(None), frame(DATA, 0, raw.stream, &beginning)].concat();
    let calls = Vec::from_iter((0..8).flat_map(begin));
    raw.send(&calls).await;
    let bytes = Vec::from_iter((0..8).flat_map(|call| frame(DATA, 0, raw.stream - 2 * call, &[0])));
    raw.send(&bytes.repeat(50_000)).await;
    raw.settle().await;
    let grown = memory(node, "VmRSS").saturating_sub(before);
    println!("the bodies take {grown} MiB");
    assert!(grown <= 24, "400,000 bytes of bodies take {grown} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_read_ends_the_transaction_that_it_has_begun() {
    const CALLS: u64 = 50;
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let node = &running.nodes[0];
    let open = async || metric(node, "quorate_open_transactions{worker=\"0\"}").await;
    // These reads wait for seconds, and then succeed.
    running.demo.inject(Fault::Slow { region: node.region, ms: 3000 }).await.unwrap();
    let (mut raw, request) =
        (Raw::open(node).await, lookup(&["a"], Some(ConsistencyType::NewTransaction(Default::default()))));
    let calls = Vec::from_iter((0..CALLS).flat_map(|_| raw.call(Some(&request))));
    raw.send(&calls).await;
    raw.settle().await;
    while open().await.unwrap_or(0) == 0 && !raw.settle().await {
        sleep(Duration::from_millis(20)).await;
    }
    drop(raw);

    // One that is left idle would be ended after 60 s.
    let ended = async {
        while open().await != Some(0) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE / 2, ended).await.expect("the transactions are still open");
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_that_get_no_time_do_not_keep_their_workers_ids() {
    let running = Running::start(|options| options.settings = vec!["workers=1".into()]).await;
    let (node, keys) = (&running.nodes[0], vec![key("?")]);
    let client = Client::plain(node);
    client.commit(None, &[add("a", 1)]).await.unwrap();
    // Their calls queue up while the first block is being fetched.
    running.demo.inject(Fault::Slow { region: node.region, ms: 3000 }).await.unwrap();
    let request =
        pb::AllocateIdsRequest { project_id: "hostile".into(), keys: keys.clone(), ..Default::default() };
    let _attack =
        waste_time(&node.endpoint, "/google.datastore.v1.Datastore/AllocateIds", |_| request.encode_to_vec());
    sleep(Duration::from_secs(3)).await;
    running.demo.inject(Fault::Heal).await.unwrap();
    // The first block may take a while. It then lasts for the whole test, so no call has anything to wait for.
    patiently(async || client.allocate(keys.clone()).await).await.unwrap();
    for _ in 0..10 {
        sleep(Duration::from_millis(300)).await;
        client.allocate(keys.clone()).await.unwrap();
    }
}

/// Half of the connections are at another worker than the one that has the transaction.
#[tokio::test(flavor = "multi_thread")]
async fn replies_that_wait_for_connections_that_get_no_time_are_counted() {
    let running =
        Running::start(|it| (it.partitions, it.settings) = (Some(2), vec!["workers=2".into()])).await;
    let (node, paths) = (&running.nodes[0], ["a/1", "a/2", "a/3"]);
    let client = Client::plain(node);
    for path in paths {
        patiently(async || client.commit(None, &[put(path, blob(1_000_000))]).await).await.unwrap();
    }
    let begun = patiently(async || client.lookup_read_only(None, vec![key("a")]).await).await.unwrap();
    let request = lookup(&paths, Some(ConsistencyType::Transaction(begun.transaction))).encode_to_vec();

    let before = memory(node, "VmRSS");
    let _attack = Vec::from_iter((0..4).map(|_| waste_time(&node.endpoint, LOOKUP, |_| request.clone())));
    sleep(Duration::from_secs(6)).await;
    // Unsent replies, those that wait to be passed on, the connections, and the reading threads.
    let allowed = 256 + 384 + 100 + 12 * 12;
    let grown = memory(node, "VmHWM").saturating_sub(before);
    println!("the node has grown by {grown} MiB");
    assert!(grown <= allowed, "the node has grown by {grown} MiB");
}

/// Bug 840. One thread makes the rows of each commit, and another frees them after their checkpoint.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_do_not_keep_the_memory_of_large_commits() {
    let running = Running::start(|it| it.settings = vec!["workers=1".into(), "cache_mib=16".into()]).await;
    let client = Client::plain(&running.nodes[0]);
    let before = Vec::from_iter(running.nodes.iter().map(|node| memory(node, "VmRSS")));
    let noise = || {
        let bytes = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(100_000));
        pb::Value { value_type: Some(pb::value::ValueType::BlobValue(bytes.into())), ..blob(0) }
    };
    let rows = Vec::from_iter((1..=40).map(|row| put(&format!("a/{row}"), noise())));
    for _ in 0..60 {
        patiently(async || client.commit(None, &rows).await).await.unwrap();
    }
    let peaks = running.nodes.iter().map(|node| memory(node, "VmHWM"));
    let mut grown = Vec::from_iter(peaks.zip(before).map(|(peak, before)| peak - before));
    grown.sort();
    println!("the nodes have grown by {grown:?} MiB");
    assert!(grown[2] <= 250, "the nodes have grown by {grown:?} MiB");
}

/// The node reads nothing itself, since the transactions have begun at the other four.
#[tokio::test(flavor = "multi_thread")]
async fn replies_from_other_nodes_are_counted_while_they_wait() {
    let running = Running::start(|it| it.settings = vec!["workers=1".into()]).await;
    let (node, paths, mut requests) = (&running.nodes[1], ["a/1", "a/2", "a/3"], Vec::new());
    let client = Client::plain(&running.nodes[0]);
    for path in paths {
        patiently(async || client.commit(None, &[put(path, blob(1_000_000))]).await).await.unwrap();
    }
    for home in [0, 2, 3, 4].map(|index| Client::plain(&running.nodes[index])) {
        let begun = patiently(async || home.lookup_read_only(None, vec![key("a")]).await).await.unwrap();
        requests.push(lookup(&paths, Some(ConsistencyType::Transaction(begun.transaction))).encode_to_vec());
    }

    let before = memory(node, "VmRSS");
    let attack = |_| waste_time_in_bursts(&node.endpoint, LOOKUP, 50, |number| requests[number % 4].clone());
    let _attack = Vec::from_iter((0..4).map(attack));
    sleep(Duration::from_secs(12)).await;
    // Unsent replies, those that wait to be passed on, and the connections.
    let grown = memory(node, "VmHWM").saturating_sub(before);
    println!("the node has grown by {grown} MiB");
    assert!(grown <= 256 + 384 + 100, "the node has grown by {grown} MiB");
}

/// Bug 548. A call is charged to its connection, and once it is admitted, to `max_request_mib` as well.
#[tokio::test(flavor = "multi_thread")]
async fn admitted_calls_take_no_more_memory_than_they_are_charged() {
    // The first limit admits a third of the calls, and so tests the count. The second admits all, and tests the charge.
    for max_request_mib in [32, 256] {
        check_memory_of_calls(max_request_mib).await;
    }
}

async fn check_memory_of_calls(max_request_mib: usize) {
    const CALLS: usize = 6000;
    let settings = vec!["workers=1".into(), format!("max_request_mib={max_request_mib}")];
    let running = Running::start(|it| it.settings = settings).await;
    let node = &running.nodes[0];
    let client = Client::plain(node);
    let transaction = patiently(async || client.begin().await).await.unwrap();
    let request = lookup(&["a"], Some(ConsistencyType::Transaction(transaction)));
    let mut raw = Raw::open(node).await;
    let first = raw.call(Some(&lookup(&["a"], None)));
    raw.send(&first).await;
    while raw.frames.recv().await != Some(HEADERS) {}
    // A transaction's reads wait for 4.5 s, whether or not there is a majority.
    running.demo.inject(Fault::Slow { region: node.region, ms: 3000 }).await.unwrap();

    let before = memory(node, "VmRSS");
    let calls = Vec::from_iter((0..CALLS).flat_map(|_| raw.call(Some(&request))));
    raw.send(&calls).await;
    raw.settle().await;
    sleep(Duration::from_secs(4)).await;
    let grown = memory(node, "VmHWM").saturating_sub(before);
    // One project gets three quarters of the limit.
    let admitted = (CALLS * (12 << 10)).min((max_request_mib << 20) / 4 * 3);
    let charged = (CALLS * ((5 << 10) + request.encoded_len()) + admitted) >> 20;
    println!("the calls take {grown} MiB of {charged}");
    assert!(grown <= charged, "the calls take {grown} MiB, and are charged {charged}");
}

/// Sends 70 commits at once to a worker whose memory holds about half of them. Returns how many it refuses for that.
async fn refused_for_memory(mutations: impl Fn(usize) -> Vec<pb::Mutation>) -> usize {
    let running =
        Running::start(|it| it.settings = vec!["workers=1".into(), "max_request_mib=1".into()]).await;
    let client = Client::plain(&running.nodes[0]);
    let commit = async |number: usize| client.commit(None, &mutations(number)).await;
    patiently(async || commit(0).await).await.unwrap();
    let answers = futures_util::future::join_all((1..=70).map(commit)).await;
    let is_for_memory = |why: &tonic::Status| why.message().contains("call/bytes");
    answers.into_iter().filter_map(Result::err).filter(is_for_memory).count()
}

/// Bug 7070.
#[tokio::test(flavor = "multi_thread")]
async fn commits_of_a_few_kilobytes_wait_for_memory_like_smaller_ones() {
    assert_eq!(refused_for_memory(|number| vec![put(&format!("n{number}"), blob(4000))]).await, 0);
}

/// Bug 11703.
#[tokio::test(flavor = "multi_thread")]
async fn so_do_commits_that_are_much_larger_once_they_are_decoded() {
    let tiny = |number| (0..40).map(|it| put(&format!("n{number}/{it}"), blob(1))).collect();
    assert_eq!(refused_for_memory(tiny).await, 0);
}

/// Bug 730. No call here names its project in a header, and the raw connections leave no room for their replies.
#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_count_against_the_project_that_their_requests_name() {
    let running = Running::start(|_| {}).await;
    let node = &running.nodes[0];
    let client = Client::plain(node);
    patiently(async || client.commit(None, &[put("a", blob(1_000_000))]).await).await.unwrap();
    let mut hoarders = [Raw::open(node).await, Raw::open(node).await];
    for _ in 0..104 {
        for raw in &mut hoarders {
            let call = raw.call(Some(&lookup(&["a"], None)));
            raw.send(&call).await;
            while raw.frames.recv().await.expect("the node has hung up") != HEADERS {}
        }
    }
    let other = Client::to(&format!("http://{}", node.endpoint).parse().unwrap(), "other", None);
    patiently(async || other.get(None, "a").await).await.unwrap();
    if let Err(refusal) = other.commit(None, &["b/1", "b/2"].map(|path| put(path, blob(1_000_000)))).await {
        assert!(!refusal.message().contains("connection/bytes"), "{refusal}");
    }
}
