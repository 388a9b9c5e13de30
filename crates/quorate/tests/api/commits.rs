//! What a commit is told must not make a client apply it twice, or take it for failed when it has applied.

use std::time::{Duration, Instant};

use prost::Message;
use quorate_entity::pb;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::mutation::Operation;
use quorate_lab::{Fault, NodeInfo};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::Running;
use crate::calls::{Client, add, code, key};
use crate::expensive::patiently;
use crate::hostile::{HTTP2_PREFACE, frame, grpc_head};
use crate::over_http::{field, post, post_part};
use crate::repeats::start_allowing_repeats;

const COMMIT: &str = "/google.datastore.v1.Datastore/Commit";
// The kinds of HTTP/2's frames.
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

pub fn insert(path: &str) -> pb::Mutation {
    let entity = pb::Entity { key: Some(key(path)), ..Default::default() };
    pb::Mutation { operation: Some(Operation::Insert(entity)), ..Default::default() }
}

fn deletes(root: &str, count: usize) -> Vec<pb::Mutation> {
    let delete = |number| Some(Operation::Delete(key(&format!("{root}/{number}"))));
    (0..count).map(|number| pb::Mutation { operation: delete(number), ..Default::default() }).collect()
}

pub fn says_nothing_happened(refusal: &Status) -> bool {
    ["Nothing was written", "This call did nothing"].iter().any(|words| refusal.message().contains(words))
}

/// Go's and Java's clients would send it again after `UNAVAILABLE`, and the copy would be another commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_without_an_id_waits_for_its_outcome_and_is_then_not_told_to_come_again() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    client.commit(None, &[add("mailbox", 1)]).await.unwrap();
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();
    let (began, one, several) = (Instant::now(), [insert("mailbox/?")], [insert("a/?"), insert("b/?")]);
    let (one, several) = tokio::join!(client.commit(None, &one), client.commit(None, &several));
    assert_eq!([code(one), code(several)], [Code::DeadlineExceeded; 2]);
    assert!(began.elapsed() > Duration::from_secs(8), "it gave up after {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_in_doubt_outlasts_its_nodes_knowing_that_it_is_cut_off() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    client.commit(None, &[add("mailbox", 1)]).await.unwrap();
    running.demo.inject(Fault::Dark { region: running.nodes[0].region }).await.unwrap();
    let heal = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        running.demo.inject(Fault::Heal).await.unwrap();
    };
    let mutations = [insert("mailbox/?")];
    tokio::join!(client.commit(None, &mutations), heal).0.unwrap();
}

pub const JAVA: &str = "gl-java/17.0.15 gccl/2.37.0 gax/2.76.0";

pub fn without_id(mutations: Vec<pb::Mutation>) -> pb::CommitRequest {
    let mode = pb::commit_request::Mode::NonTransactional.into();
    pb::CommitRequest { project_id: "demo".into(), mode, mutations, ..Default::default() }
}

/// Bug 1520. Java's client sends a commit again after `DEADLINE_EXCEEDED`, whether that is ours or its own.
#[tokio::test(flavor = "multi_thread")]
async fn javas_commit_in_doubt_gets_unknown_before_its_deadline() {
    let running = start_allowing_repeats().await;
    let (node, commit) = (&running.nodes[0], without_id(vec![insert("mailbox/?")]));
    Client::plain(node).commit(None, &[add("mailbox", 1)]).await.unwrap();
    running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    let channel =
        tonic::transport::Endpoint::try_from(format!("http://{}", node.endpoint)).unwrap().connect_lazy();
    let (mut stub, body) = (pb::datastore_client::DatastoreClient::new(channel), commit.encode_to_vec());
    let mut request = tonic::Request::new(commit);
    request.metadata_mut().insert("x-goog-api-client", JAVA.parse().unwrap());
    request.set_timeout(Duration::from_secs(4));
    let (over_grpc, over_http) = tokio::join!(stub.commit(request), post(node, "commit", JAVA, &body));
    assert_eq!([code(over_grpc), code(over_http)], [Code::Unknown; 2]);
}

/// Fails if a client would send the commit again, although it may have applied.
fn assert_is_not_invited_again(answer: Result<pb::CommitResponse, Status>) {
    let refusal = answer.unwrap_err();
    assert!(refusal.code() == Code::DeadlineExceeded || says_nothing_happened(&refusal), "{refusal}");
}

/// Bug 870. Forty calls take more than their connection's reserve, and other clients' uploads make memory short.
#[tokio::test(flavor = "multi_thread")]
async fn a_connection_is_not_closed_for_the_time_that_its_commits_take() {
    let running = Running::start(|_| {}).await;
    let (node, mut commits) = (&running.nodes[0], JoinSet::new());
    let client = Client::plain(node);
    client.commit(None, &[add("mailbox", 1)]).await.unwrap();
    running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    for client in vec![client; 40] {
        commits.spawn(async move { client.commit(None, &[insert("mailbox/?")]).await });
    }
    sleep(Duration::from_secs(3)).await;
    let head = "POST /v1/projects/other:commit HTTP/1.1\r\nHost: node\r\n\
                Content-Type: application/x-protobuf\r\nContent-Length: 10000000\r\n\r\n";
    let (unfinished, mut uploads) = ([head.as_bytes(), &vec![0; 9_000_000]].concat(), Vec::new());
    for _ in 0..9 {
        let mut socket = TcpStream::connect(&node.endpoint).await.unwrap();
        _ = socket.write_all(&unfinished).await;
        uploads.push(socket);
    }
    commits.join_all().await.into_iter().for_each(assert_is_not_invited_again);
}

/// Opens a connection with these settings, and sends a commit on that stream, and other frames behind it.
async fn send_commit(node: &NodeInfo, settings: &[u8], stream: u32, behind: &[u8]) -> TcpStream {
    let (mode, mutations) = (pb::commit_request::Mode::NonTransactional.into(), vec![insert("mailbox/?")]);
    let commit = pb::CommitRequest { project_id: "demo".into(), mode, mutations, ..Default::default() };
    let body = [&[0][..], &(commit.encoded_len() as u32).to_be_bytes(), &commit.encode_to_vec()].concat();
    let call = [frame(HEADERS, 4, stream, &grpc_head(COMMIT)), frame(DATA, 1, stream, &body)].concat();
    let mut socket = TcpStream::connect(&node.endpoint).await.unwrap();
    socket
        .write_all(&[HTTP2_PREFACE, &frame(SETTINGS, 0, 0, settings), &call, behind].concat())
        .await
        .unwrap();
    socket
}

/// Reads a frame, and returns its kind and its stream.
async fn next_frame(socket: &mut TcpStream) -> (u8, u32) {
    let [a, b, c, kind] = socket.read_u32().await.expect("the node keeps the connection open").to_be_bytes();
    let (_flags, stream) = (socket.read_u8().await.unwrap(), socket.read_u32().await.unwrap());
    socket.read_exact(&mut vec![0; u32::from_be_bytes([0, a, b, c]) as usize]).await.unwrap();
    (kind, stream)
}

/// Reads until frames of all these kinds have come on these streams.
async fn await_frames(socket: &mut TcpStream, mut awaited: Vec<(u8, u32)>) {
    while !awaited.is_empty() {
        let next = next_frame(socket).await;
        awaited.retain(|&it| it != next);
    }
}

/// Fails unless a connection outlives a commit on that stream, and the frames behind it.
async fn assert_commit_is_answered(node: &NodeInfo, stream: u32, behind: &[u8]) {
    let mut socket = send_commit(node, &[], stream, &[behind, &frame(PING, 0, 0, &[0; 8])].concat()).await;
    await_frames(&mut socket, vec![(HEADERS, stream), (PING, 0)]).await;
}

/// Bug 872. A program that cancels many calls at once sends each one's cancellation right behind it.
#[tokio::test(flavor = "multi_thread")]
async fn cancelled_calls_do_not_break_the_connection_of_a_commit() {
    let running = Running::start(|_| {}).await;
    let cancelled =
        |id| [frame(HEADERS, 4, id, &grpc_head(COMMIT)), frame(RESET, 0, id, &[0, 0, 0, 8])].concat();
    let calls = Vec::from_iter((3..400).step_by(2).flat_map(cancelled));
    assert_commit_is_answered(&running.nodes[0], 1, &calls).await;
}

/// Bug 872. The body of a call that was refused at its head may arrive when the node has forgotten its stream.
#[tokio::test(flavor = "multi_thread")]
async fn late_bodies_do_not_break_the_connection_of_a_commit() {
    let running = Running::start(|_| {}).await;
    let bodies = Vec::from_iter((1..2400).step_by(2).flat_map(|id| frame(DATA, 1, id, &[0; 5])));
    assert_commit_is_answered(&running.nodes[0], 2401, &bodies).await;
}

/// Bug 874. Calls of an unknown method count as those with a revoked token do.
#[tokio::test(flavor = "multi_thread")]
async fn bad_calls_do_not_break_the_connection_of_a_commit() {
    let running = Running::start(|_| {}).await;
    let node = &running.nodes[0];
    Client::plain(node).commit(None, &[insert("mailbox/?")]).await.unwrap();
    running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    let mut socket = send_commit(node, &[], 1, &[]).await;
    for streams in [3..300, 301..302] {
        let (last, call) = (streams.end - 1, |id| frame(HEADERS, 5, id, &grpc_head("/unknown")));
        socket.write_all(&Vec::from_iter(streams.step_by(2).flat_map(call))).await.unwrap();
        await_frames(&mut socket, vec![(HEADERS, last)]).await;
    }
    await_frames(&mut socket, vec![(HEADERS, 1)]).await;
}

/// Bug 875. The client never widens its connection's window, and cancels each read whose reply waits for that.
/// It ignores the `GOAWAY`, so its next calls look like those that cross it, which must be served (bug 879).
#[tokio::test(flavor = "multi_thread")]
async fn abandoned_replies_retire_their_connection_without_breaking_its_commit() {
    let running = Running::start(|_| {}).await;
    let lookup =
        pb::LookupRequest { project_id: "demo".into(), keys: vec![key("mailbox/a")], ..Default::default() };
    let body = [&[0][..], &(lookup.encoded_len() as u32).to_be_bytes(), &lookup.encode_to_vec()].concat();
    let head = grpc_head("/google.datastore.v1.Datastore/Lookup");
    let call = |id| [frame(HEADERS, 4, id, &head), frame(DATA, 1, id, &body)].concat();
    // The commit's answer waits for its stream's window, which starts empty.
    let mut socket = send_commit(&running.nodes[0], &[0, 4, 0, 0, 0, 0], 1, &[]).await;
    socket.set_nodelay(true).unwrap();
    await_frames(&mut socket, vec![(HEADERS, 1)]).await;
    let widen = |id| frame(WINDOW_UPDATE, 0, id, &1000u32.to_be_bytes());
    let (mut first, mut is_told, mut is_refused) = (3, false, false);
    // The node retires the connection after the cancellations of one batch, and at the latest says so during the next.
    let (mut cancelled_at, mut told_at_stream) = ([Instant::now(); 2], 0);
    while !is_refused {
        assert!(first < 40_000, "the connection still takes calls, and keeps a stream for each");
        let streams = (first..first + 400).step_by(2);
        let calls = Vec::from_iter(streams.clone().flat_map(|id| [call(id), widen(id)].concat()));
        socket.write_all(&calls).await.unwrap();
        let mut unanswered = Vec::from_iter(streams.clone());
        while !unanswered.is_empty() {
            let (kind, stream) = next_frame(&mut socket).await;
            is_told |= kind == GO_AWAY;
            if kind == GO_AWAY {
                told_at_stream = first;
            }
            is_refused |= kind == RESET && is_told && unanswered.contains(&stream);
            unanswered.retain(|&id| id != stream);
        }
        let cancellations = Vec::from_iter(streams.flat_map(|id| frame(RESET, 0, id, &[0, 0, 0, 8])));
        if !is_told {
            cancelled_at = [cancelled_at[1], Instant::now()];
        }
        socket.write_all(&cancellations).await.unwrap();
        first += 400;
    }
    let has_had_its_grace = first - told_at_stream > 8000 || cancelled_at[0].elapsed().as_secs() >= 2;
    assert!(has_had_its_grace, "a call that may have crossed the GOAWAY is refused");
    socket.write_all(&[widen(0), widen(1)].concat()).await.unwrap();
    await_frames(&mut socket, vec![(DATA, 1)]).await;
}

/// Bug 871.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_answers_the_commits_without_an_id_that_it_cannot_finish() {
    let running = Running::start(|_| {}).await;
    let (node, client) = (&running.nodes[0], Client::plain(&running.nodes[0]));
    client.commit(None, &[add("mailbox", 1)]).await.unwrap();
    running.demo.inject(Fault::Dark { region: node.region }).await.unwrap();
    let commit = tokio::spawn(async move { client.commit(None, &[insert("mailbox/?")]).await });
    sleep(Duration::from_millis(500)).await;
    kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert_is_not_invited_again(commit.await.unwrap());
}

/// Bug 873. The client is slow: it has no room for the commit's answer until the node has closed its port.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_waits_for_a_slow_client_to_take_the_answer_to_its_commit() {
    let running = Running::start(|_| {}).await;
    let (node, no_window) = (&running.nodes[0], [0, 4, 0, 0, 0, 0]);
    Client::plain(node).commit(None, &[insert("mailbox/?")]).await.unwrap();
    let mut socket = send_commit(node, &no_window, 1, &[]).await;
    await_frames(&mut socket, vec![(HEADERS, 1)]).await;
    kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    while TcpStream::connect(&node.endpoint).await.is_ok() {
        sleep(Duration::from_millis(50)).await;
    }
    sleep(Duration::from_millis(500)).await;
    socket.write_all(&frame(WINDOW_UPDATE, 0, 1, &1000u32.to_be_bytes())).await.unwrap();
    await_frames(&mut socket, vec![(DATA, 1)]).await;
}

/// Bug 3094. Java's time-out ends while its node waits for a majority. The node is paused, so it finds the copy together with the hang-up.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_javas_copy_of_a_commit_that_it_had_not_answered() {
    let running = start_allowing_repeats().await;
    let (node, body) = (&running.nodes[0], without_id(vec![add("unread", 1)]).encode_to_vec());
    let (client, send) = (Client::plain(node), || post(node, "commit", JAVA, &body));
    for _ in 0..2 {
        patiently(async || send().await).await.unwrap();
    }
    let before = client.get(None, "unread").await.unwrap();
    let inject = async |fault| running.demo.inject(fault).await.unwrap();
    for other in &running.nodes[1..] {
        inject(Fault::Pause { node: other.name.clone() }).await;
    }
    let stop = async {
        sleep(Duration::from_secs(1)).await;
        inject(Fault::Pause { node: node.name.clone() }).await;
    };
    // A node that knows itself to be cut off refuses the first, and the second is then no copy.
    tokio::select! { () = stop => {}, told = send() => assert!(says_nothing_happened(&told.unwrap_err())) }
    let resume = async {
        for node in running.nodes.iter().rev() {
            inject(Fault::Resume { node: node.name.clone() }).await;
        }
    };
    let (copy, ()) = tokio::join!(patiently(async || send().await), resume);
    assert!(matches!(code(copy), Code::Unknown | Code::Ok));
    // The copy is refused from memory, perhaps before the node has heard its peers again.
    let resumed = Instant::now();
    while code(client.get(None, "unread").await) == Code::Unavailable {
        assert!(resumed.elapsed() < Duration::from_secs(30), "the node has not found its majority again");
        sleep(Duration::from_millis(100)).await;
    }
    assert!(patiently(async || client.get(None, "unread").await).await.unwrap() <= before + 1);
}

/// A client sends a commit again when its connection breaks, and nothing tells the copy from a new commit.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 135:")]
async fn known_issue_135_a_commit_without_an_id_whose_answer_is_lost_applies_twice() {
    let running = Running::start(|_| {}).await;
    for _connection in 0..2 {
        Client::plain(&running.nodes[0]).commit(None, &[add("unread", 1)]).await.unwrap();
    }
    let count = Client::plain(&running.nodes[0]).get(None, "unread").await.unwrap();
    assert_eq!(count, 1, "known issue 135: the copy has applied too");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 307:")]
async fn known_issue_307_an_insert_whose_answer_is_lost_meets_its_own_first_copy() {
    let running = Running::start(|_| {}).await;
    Client::plain(&running.nodes[0]).commit(None, &[insert("lock")]).await.unwrap();
    let copy = Client::plain(&running.nodes[0]).commit(None, &[insert("lock")]).await;
    assert_ne!(
        code(copy),
        Code::AlreadyExists,
        "known issue 307: it is told that somebody else has the lock"
    );
}

/// Java's client runs a transaction again if its `Rollback` keeps getting `UNAVAILABLE`, as a dead node makes it.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 305:")]
async fn known_issue_305_rollback_at_a_dead_node_invites_a_second_run() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let transaction = &client.begin().await.unwrap();
    client.commit(Some(transaction), &[add("unread", 1)]).await.unwrap();
    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    let answer = Client::plain(&running.nodes[0]).rollback(transaction).await;
    assert_ne!(code(answer), Code::Unavailable, "known issue 305: the client would apply it twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_has_written_some_of_its_groups_does_not_say_that_nothing_was_written() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    client.commit(None, &[insert("taken")]).await.unwrap();
    let refusal = client.commit(None, &[insert("taken"), add("written", 1)]).await.unwrap_err();
    assert!(refusal.code() == Code::AlreadyExists && !says_nothing_happened(&refusal), "{refusal}");
    assert_eq!(client.get(None, "written").await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_refused_if_its_client_would_reject_the_reply() {
    let running = Running::start(|_| {}).await;
    let (client, root) = (Client::plain(&running.nodes[0]), "x".repeat(1000));
    let mut mutations = vec![insert(&format!("{root}/?")); 4200];
    mutations.push(add(&root, 1));
    let refusal = client.commit(None, &mutations).await.unwrap_err();
    assert!(refusal.code() == Code::InvalidArgument && refusal.message().contains("4 MiB"), "{refusal}");
    assert_eq!(client.get(None, &root).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_whose_body_stops_arriving_may_be_sent_again() {
    let running = Running::start(|_| {}).await;
    assert_eq!(code(post_part(&running.nodes[0], "commit", "", &[0; 10], 20).await), Code::Unavailable);
}

/// Go's client encodes an entity's properties in another order each time.
#[tokio::test(flavor = "multi_thread")]
async fn only_the_same_mutations_are_a_copy_of_a_commit_however_they_are_encoded() {
    let running = Running::start(|_| {}).await;
    let client = Client::plain(&running.nodes[0]);
    let transaction = client.begin().await.unwrap();
    let commit = async |node: usize, names: [&str; 2]| {
        let property =
            |name: &str| field(3, &[field(1, name.as_bytes()), field(2, &field(17, b"text"))].concat());
        let entity = [field(1, &key("letter").encode_to_vec()), names.map(property).concat()].concat();
        let request = [field(1, &transaction), field(6, &field(6, &entity))].concat();
        post(&running.nodes[node], "commit", "", &request).await
    };
    let first = commit(0, ["from", "to"]).await.unwrap();
    let ask = async |node| {
        assert_eq!(commit(node, ["to", "from"]).await.unwrap(), first);
        let refusal = commit(node, ["from", "cc"]).await.unwrap_err();
        assert!(refusal.code() == Code::InvalidArgument && !says_nothing_happened(&refusal), "{refusal}");
    };
    tokio::join!(ask(0), ask(1));
    running.demo.inject(Fault::Kill { node: running.nodes[0].name.clone() }).await.unwrap();
    ask(2).await;
}

/// The home's answers are lost, and the node that was called is flooded with large commits, so it may refuse any further step.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_may_have_reached_its_home_is_not_refused_as_a_new_call() {
    let running = Running::start(|options| options.partitions = Some(1)).await;
    let (home, other) = (Client::plain(&running.nodes[0]), Client::plain(&running.nodes[3]));
    let (a, b) = (running.nodes[0].region, running.nodes[3].region);
    for (mailbox, floods) in [("calm", 0), ("flooded", 120)] {
        let counter = &format!("{mailbox}/count");
        let mutations = [deletes(mailbox, 6000), vec![add(counter, 1)]].concat();
        let transaction = &patiently(async || home.begin().await).await.unwrap();
        running.demo.inject(Fault::Cut { a, b, one_way: true }).await.unwrap();
        let mut flood = JoinSet::new();
        for (other, batch) in std::iter::repeat_n((other.clone(), deletes("archive", 3000)), floods) {
            flood.spawn(async move { while other.commit(None, &batch).await.is_ok() {} });
        }
        let answer = other.commit(Some(transaction), &mutations).await;
        flood.shutdown().await;
        running.demo.inject(Fault::Heal).await.unwrap();
        let count = patiently(async || home.get(None, counter).await).await.unwrap();
        match answer {
            Ok(_) => assert_eq!(count, 1),
            Err(refusal) => assert!(count == 0 || !says_nothing_happened(&refusal), "{refusal}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_calls_waste_no_blocks_of_ids() {
    let running = Running::start(|options| options.partitions = Some(1)).await;
    let [before, hasty, after] = [0, 1, 2].map(|node| Client::plain(&running.nodes[node]));
    let block =
        async |client: &Client| match client.allocate(vec![key("?")]).await.unwrap()[0].path[0].id_type {
            Some(IdType::Id(id)) => id >> 20,
            _ => panic!("the key has no id"),
        };
    let first = block(&before).await;
    hasty.get(None, "connected").await.unwrap();
    for _ in 0..100 {
        _ = timeout(Duration::from_millis(15), hasty.allocate(vec![key("?")])).await;
    }
    let used = (block(&after).await - first).rem_euclid(1 << 31);
    assert!(used <= 10, "{used} blocks were used");
}

/// The first answer is ignored, as by a client that has timed out.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3094:")]
async fn known_issue_3094_javas_copy_does_not_apply_at_another_node() {
    let running = start_allowing_repeats().await;
    let body = without_id(vec![add("unread", 1)]).encode_to_vec();
    for node in &running.nodes[..2] {
        _ = patiently(async || post(node, "commit", JAVA, &body).await).await;
    }
    let count = patiently(async || Client::plain(&running.nodes[0]).get(None, "unread").await).await.unwrap();
    assert_eq!(count, 1, "known issue 3094: the copy has applied too");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3059:")]
async fn known_issue_3059_a_commit_that_a_proxy_has_held_undoes_no_later_write() {
    let running = Running::start(|_| {}).await;
    let (node, proxy) = (&running.nodes[0], tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let by_proxy = NodeInfo { endpoint: proxy.local_addr().unwrap().to_string(), ..node.clone() };
    let (body, client) = (without_id(deletes("held", 1)).encode_to_vec(), Client::plain(node));
    let holding = async {
        let (mut near, mut held) = (proxy.accept().await.unwrap().0, Vec::new());
        while !held.ends_with(&body) {
            near.read_buf(&mut held).await.unwrap();
        }
        held
    };
    let held =
        tokio::select! { held = holding => held, _ = post(&by_proxy, "commit", "", &body) => unreachable!() };
    // Promise 15 allows for five seconds after the client has given up.
    sleep(Duration::from_millis(5500)).await;
    patiently(async || client.commit(None, &[add("held/0", 1)]).await).await.unwrap();
    let mut far = TcpStream::connect(&node.endpoint).await.unwrap();
    far.write_all(&held).await.unwrap();
    far.read_to_end(&mut Vec::new()).await.unwrap();
    let count = patiently(async || client.get(None, "held/0").await).await.unwrap();
    assert_ne!(count, 0, "known issue 3059: the earlier delete has applied last");
}
