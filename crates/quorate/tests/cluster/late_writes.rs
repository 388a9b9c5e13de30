//! A write whose call has failed never comes back to undo a later one, wherever it has waited.

use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use prost::Message;
use quorate_lab::Region::{EuWest, UsEast};
use quorate_lab::{Fault, Region};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, pb, put_noise, upsert, write};
use crate::machines::{all_become_ready, cluster};
use crate::rig::{Rig, eventually};

/// The margin of the rule, in `docs/guarantees.md`.
const MARGIN: Duration = Duration::from_secs(5);

fn draft() -> pb::Key {
    key(&[("User", 1), ("Draft", 1)])
}

async fn insist(client: &Client, mutation: pb::Mutation) {
    eventually("a write succeeds", async || client.commit(None, vec![mutation.clone()]).await.is_ok()).await;
}

async fn delete_draft(rig: &Rig, region: Region) {
    let operation = Some(pb::mutation::Operation::Delete(draft()));
    insist(&rig.client(region), pb::Mutation { operation, ..Default::default() }).await;
}

async fn pause(rig: &Rig, region: Region) {
    rig.inject(Fault::Pause { node: rig.name(region) }).await;
    // The signal takes a moment to stop every thread.
    eventually("the node is silent", async || {
        let answer = quorate_lab::get(&rig.node(region).endpoint, "/livez");
        timeout(Duration::from_millis(500), answer).await.is_err()
    })
    .await;
}

async fn assert_draft_is_gone(client: &Client) {
    let current = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
    eventually("the draft is read", async || {
        let found = client.lookup(current.clone(), vec![draft()]).await;
        found.inspect(|found| assert!(found.is_empty(), "the failed write has come back")).is_ok()
    })
    .await;
}

/// The head and the body of a commit of the draft over HTTP/1.1.
fn http_commit(endpoint: &str, connection: &str) -> (String, Vec<u8>) {
    http_commit_of(endpoint, connection, upsert(draft()))
}

fn http_commit_of(endpoint: &str, connection: &str, mutation: pb::Mutation) -> (String, Vec<u8>) {
    let mode = pb::commit_request::Mode::NonTransactional.into();
    let body = pb::CommitRequest { mode, mutations: vec![mutation], ..Default::default() }.encode_to_vec();
    let head = format!(
        "POST /v1/projects/test:commit HTTP/1.1\r\nHost: {endpoint}\r\nConnection: {connection}\r\n\
         Content-Type: application/x-protobuf\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    (head, body)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waited_in_a_dark_link_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let home = rig.client(UsEast);
    insist(&home, upsert(key(&[("User", 1)]))).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    home.commit(None, vec![upsert(draft())]).await.unwrap_err();
    delete_draft(&rig, EuWest).await;
    rig.mend().await;
    for mark in 1..=10 {
        insist(&home, upsert(key(&[("User", 1), ("Mark", mark)]))).await;
        assert_draft_is_gone(&home).await;
    }
}

/// Bug 774. A cache in front of the store, such as ndb's, keeps what a read finds once a commit has failed. Only the leader
/// has voted for these commits, and it is away during the first reads.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_commit_that_a_later_read_has_missed_never_applies() {
    const TALLIES: std::ops::Range<i64> = 2..18;
    let mut nodes = cluster().await;
    let (leader, others) = nodes.split_first_mut().unwrap();
    for tally in TALLIES.chain(TALLIES) {
        eventually("a write succeeds", async || leader.client().mark(tally, 1).await.is_ok()).await;
    }
    others.iter().for_each(|node| node.signal(Signal::SIGSTOP));
    for node in &*others {
        eventually("every thread has stopped", async || node.is_stopped()).await;
    }
    let commit = |tally| {
        let client = leader.client();
        async move { client.mark(tally, 2).await.unwrap_err() }
    };
    JoinSet::from_iter(TALLIES.map(commit)).join_all().await;
    leader.signal(Signal::SIGSTOP);
    for node in &mut *others {
        node.kill().await;
    }
    others.iter_mut().for_each(|node| node.start());
    sleep(MARGIN).await;
    let (mut cached, mut present) = (Vec::new(), Vec::new());
    for tally in TALLIES {
        cached.push(others[0].count(tally).await);
    }
    leader.signal(Signal::SIGCONT);
    all_become_ready(&nodes).await;
    for tally in TALLIES {
        nodes[0].count(tally).await;
        insist(&nodes[0].client(), upsert(key(&[("Tally", tally), ("Other", 1)]))).await;
        present.push(nodes[1].count(tally).await);
    }
    drop(nodes);
    assert_eq!(cached, present, "failed commits applied after reads had missed them");
}

/// The client never tells the node that it has given up. One commit waits on a connection that the node has had for a
/// while, and another on one that it has not accepted yet. The body of a third ends only when the node is awake again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waited_at_a_paused_node_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let (endpoint, node) = (&rig.node(UsEast).endpoint, rig.name(UsEast));
    let (head, body) = http_commit(endpoint, "close");
    let mut old = TcpStream::connect(endpoint).await.unwrap();
    old.write_all(format!("GET /livez HTTP/1.1\r\nHost: {endpoint}\r\n\r\n").as_bytes()).await.unwrap();
    old.read_u8().await.unwrap();

    pause(&rig, UsEast).await;
    let mut sockets = [old, TcpStream::connect(endpoint).await.unwrap()];
    for socket in &mut sockets {
        socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    }
    let mut slow = TcpStream::connect(endpoint).await.unwrap();
    slow.write_all(head.as_bytes()).await.unwrap();
    sleep(MARGIN).await;
    delete_draft(&rig, EuWest).await;
    rig.inject(Fault::Resume { node }).await;
    for socket in &mut sockets {
        // A node that was paused for long may also close the connection.
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
    insist(&rig.client(UsEast), upsert(key(&[("User", 1)]))).await;
    _ = slow.write_all(&body).await;
    _ = slow.read_to_end(&mut Vec::new()).await;
    assert_draft_is_gone(&rig.client(EuWest)).await;
    insist(&rig.client(UsEast), upsert(draft())).await;
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const MAX_FRAME: usize = 16 << 10;

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

fn grpc_call(stream: u32, method: &str, request: impl Message) -> Vec<u8> {
    let path = format!("/google.datastore.v1.Datastore/{method}");
    let fields =
        [(":method", "POST"), (":scheme", "http"), (":path", &path), ("content-type", "application/grpc")];
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let head = fields.map(|(name, value)| [vec![0], text(name), text(value)].concat()).concat();
    let body = [&[0][..], &(request.encoded_len() as u32).to_be_bytes(), &request.encode_to_vec()].concat();
    let mut pieces = body.chunks(MAX_FRAME);
    let last = frame(DATA, END_STREAM, stream, pieces.next_back().unwrap());
    let others = pieces.flat_map(|piece| frame(DATA, 0, stream, piece)).collect();
    [frame(HEADERS, END_HEADERS, stream, &head), others, last].concat()
}

fn grpc_commit(stream: u32, mutation: pb::Mutation) -> Vec<u8> {
    let (project_id, mode) = ("test".into(), pb::commit_request::Mode::NonTransactional.into());
    let request = pb::CommitRequest { project_id, mode, mutations: vec![mutation], ..Default::default() };
    grpc_call(stream, "Commit", request)
}

/// Reads up to the end of the answer to a call, and returns whether that had a message. Pings are answered.
async fn succeeds(socket: &mut TcpStream, stream: u32) -> std::io::Result<bool> {
    let mut has_message = false;
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await?;
        let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        socket.read_exact(&mut body).await?;
        match (head[3], head[5..] == stream.to_be_bytes()) {
            (PING, _) => socket.write_all(&frame(PING, ACK, 0, &body)).await?,
            (DATA, true) => has_message = true,
            (HEADERS, true) if head[4] & END_STREAM != 0 => return Ok(has_message),
            _ => {}
        }
    }
}

/// Most of these commits never reach the node's machine while it is paused, because its socket is full. Nor would a
/// cancellation of the first, which the node has begun already.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_that_waited_behind_the_full_socket_of_a_paused_node_do_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let (endpoint, node) = (&rig.node(UsEast).endpoint, rig.name(UsEast));
    let (user, mut streams) = (upsert(key(&[("User", 1)])), (1..).step_by(2));
    insist(&rig.client(UsEast), user.clone()).await;
    let mut socket = TcpStream::connect(endpoint).await.unwrap();
    let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat();
    socket.write_all(&preface).await.unwrap();
    for stream in &mut streams {
        socket.write_all(&grpc_commit(stream, user.clone())).await.unwrap();
        if succeeds(&mut socket, stream).await.unwrap() {
            break;
        }
    }

    rig.inject(Fault::Dark { region: UsEast }).await;
    let begun = streams.next().unwrap();
    socket.write_all(&grpc_commit(begun, upsert(draft()))).await.unwrap();
    // Either order is right. This only makes it likely that the node reads the commit before its pause.
    sleep(Duration::from_millis(200)).await;
    pause(&rig, UsEast).await;
    // Frames of an unknown kind are ignored. They make the backlog long, with few calls to answer.
    let (mut backlog, mut last) = (Vec::new(), 0);
    for stream in streams.take(2000) {
        backlog.extend([grpc_commit(stream, upsert(draft())), frame(0x7f, 0, 0, &[0; 1000])].concat());
        last = stream;
    }
    _ = timeout(Duration::from_millis(500), socket.write_all(&backlog)).await;
    sleep(MARGIN).await;
    delete_draft(&rig, EuWest).await;
    rig.inject(Fault::Heal).await;
    rig.inject(Fault::Resume { node }).await;
    for stream in [begun, last] {
        _ = timeout(MARGIN, succeeds(&mut socket, stream)).await;
    }
    insist(&rig.client(UsEast), user).await;
    assert_draft_is_gone(&rig.client(EuWest)).await;
}

/// Deletes the draft once the margin has passed, lets the node's commits through, and looks whether the draft is back.
async fn assert_no_commit_comes_late(rig: &Rig, meanwhile: impl AsyncFnOnce()) {
    sleep(MARGIN).await;
    assert_no_commit_undoes_a_deletion(rig, meanwhile).await;
}

async fn assert_no_commit_undoes_a_deletion(rig: &Rig, meanwhile: impl AsyncFnOnce()) {
    delete_draft(rig, EuWest).await;
    rig.inject(Fault::Heal).await;
    meanwhile().await;
    for mark in 1..=5 {
        insist(&rig.client(UsEast), upsert(key(&[("User", 1), ("Mark", mark)]))).await;
    }
    assert_draft_is_gone(&rig.client(EuWest)).await;
}

/// A node listens before it opens its store, which can take any time. A pause stands in for that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_waited_for_a_node_to_start_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let (endpoint, node) = (&rig.node(UsEast).endpoint, rig.name(UsEast));
    rig.inject(Fault::Kill { node: node.clone() }).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    rig.inject(Fault::Start { node: node.clone() }).await;
    pause(&rig, UsEast).await;
    let ((head, body), mut socket) =
        (http_commit(endpoint, "close"), TcpStream::connect(endpoint).await.unwrap());
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    assert_no_commit_comes_late(&rig, async || {
        rig.inject(Fault::Resume { node }).await;
        _ = socket.read_to_end(&mut Vec::new()).await;
    })
    .await;
}

/// A node that has a further request in hand does not read on, and so does not see that the connection has ended.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_whose_end_lies_behind_a_pipelined_request_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let endpoint = &rig.node(UsEast).endpoint;
    let (head, body) = http_commit(endpoint, "keep-alive");
    let commit = [head.as_bytes(), &body].concat();
    insist(&rig.client(UsEast), upsert(key(&[("User", 1)]))).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    for first in [commit.clone(), commit.repeat(2)] {
        let mut socket = TcpStream::connect(endpoint).await.unwrap();
        socket.write_all(&first).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        _ = socket.write_all(&commit).await;
    }
    assert_no_commit_comes_late(&rig, async || {}).await;
}

/// The client sends a commit after `before`, asks for more than the sockets hold, and reads none of it. So the node does not
/// read the cancellation that follows. The connection has first proved itself by a write to the group of that `user`.
async fn cancel_on_a_clogged_connection(
    rig: &Rig,
    user: i64,
    mutation: pb::Mutation,
    before: impl AsyncFnOnce(),
) -> TcpStream {
    let noise = put_noise(1, 1, 900_000);
    let Some(pb::mutation::Operation::Upsert(large)) = noise.operation.clone() else { unreachable!() };
    insist(&rig.client(UsEast), noise).await;
    let mut socket = TcpStream::connect(&rig.node(UsEast).endpoint).await.unwrap();
    let window = (1u32 << 30).to_be_bytes();
    let windows =
        [frame(SETTINGS, 0, 0, &[&[0, 4][..], &window].concat()), frame(WINDOW_UPDATE, 0, 0, &window)];
    socket.write_all(&[&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &windows.concat()].concat()).await.unwrap();
    let mut streams = (1..).step_by(2);
    for stream in &mut streams {
        socket.write_all(&grpc_commit(stream, upsert(key(&[("User", user)])))).await.unwrap();
        if succeeds(&mut socket, stream).await.unwrap() {
            break;
        }
    }

    // Only now does the node's own window apply, which a large commit needs.
    socket.write_all(&frame(SETTINGS, ACK, 0, &[])).await.unwrap();
    before().await;
    let commit = streams.next().unwrap();
    let consistency_type = Some(ConsistencyType::ReadConsistency(ReadConsistency::Eventual.into()));
    let lookup = pb::LookupRequest {
        project_id: "test".into(),
        read_options: Some(pb::ReadOptions { consistency_type }),
        keys: Vec::from_iter(large.key),
        ..Default::default()
    };
    let lookups = streams.take(20).flat_map(|stream| grpc_call(stream, "Lookup", lookup.clone()));
    socket.write_all(&[grpc_commit(commit, mutation), lookups.collect()].concat()).await.unwrap();
    sleep(Duration::from_millis(500)).await;
    socket.write_all(&frame(RESET, 0, commit, &8u32.to_be_bytes())).await.unwrap();
    socket
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_was_cancelled_on_a_clogged_connection_does_not_undo_a_later_write() {
    let rig = Rig::start().await;
    let go_dark = async || rig.inject(Fault::Dark { region: UsEast }).await;
    let _socket = cancel_on_a_clogged_connection(&rig, 1, upsert(draft()), go_dark).await;
    assert_no_commit_comes_late(&rig, async || {}).await;
}

/// Bug 1040. Other large commits, which a narrow link holds up, keep this one waiting for room for three seconds. Every order of
/// events is right. The times only make it likely that it gets its room late, and just after its region has gone dark.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_commit_that_was_cancelled_while_it_waited_for_room_does_not_undo_a_later_write() {
    let rig = Rig::start_with(|options| options.settings = vec!["workers=1".into()]).await;
    let mut others = Vec::new();
    let endpoint = &rig.node(UsEast).endpoint;
    let large = |key, size| {
        let Some(pb::mutation::Operation::Upsert(noise)) = put_noise(1, 1, size).operation else {
            unreachable!()
        };
        write(pb::Entity { key: Some(key), ..noise })
    };
    let parts = Vec::from_iter((1..=16).map(|part| large(key(&[("User", 1), ("Part", part)]), 900_000)));
    // All these commits wait on their way to a leader in another region.
    for _ in 0..3 {
        insist(&rig.client(EuWest), upsert(key(&[("User", 1)]))).await;
    }
    let take_the_room = async || {
        for part in parts {
            let mut socket = TcpStream::connect(endpoint).await.unwrap();
            let (head, body) = http_commit_of(endpoint, "close", part);
            let (last, most) = body.split_last().unwrap();
            _ = socket.write_all(&[head.as_bytes(), most].concat()).await;
            others.push((socket, *last));
        }
        // The node reads large requests slowly, and these are to begin together.
        sleep(Duration::from_secs(4)).await;
        rig.inject(Fault::Bandwidth { region: UsEast, mbit: 1.0 }).await;
        for (socket, last) in &mut others {
            _ = socket.write_u8(*last).await;
        }
        sleep(Duration::from_millis(700)).await;
    };
    let _socket = cancel_on_a_clogged_connection(&rig, 2, large(draft(), 100_000), take_the_room).await;
    let margin = sleep(MARGIN);
    sleep(Duration::from_millis(2500)).await;
    rig.inject(Fault::Dark { region: UsEast }).await;
    drop(others);
    margin.await;
    assert_no_commit_undoes_a_deletion(&rig, async || {}).await;
}

/// A folder with the library that leaves long pauses out of the clocks, and its path.
pub fn build_pausing_clocks(stops_boot_clock: bool) -> (tempfile::TempDir, std::path::PathBuf) {
    let flag = format!("-DSTOPS_BOOT_CLOCK={}", u8::from(stops_boot_clock));
    let scratch = tempfile::tempdir().unwrap();
    let (source, library) = (scratch.path().join("suspend.c"), scratch.path().join("suspend.so"));
    std::fs::write(&source, include_str!("suspend.c")).unwrap();
    let compiled =
        Command::new("cc").args([&flag, "-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(compiled.unwrap().success());
    (scratch, library)
}

/// A cluster in which the monotonic clock of us-east leaves out long pauses, and the folder of the library that does that.
pub async fn start_with_pausing_clocks(stops_boot_clock: bool) -> (Rig, tempfile::TempDir) {
    start_regions_with_pausing_clocks(stops_boot_clock, 1, false).await
}

/// Each region has so many nodes. The first of us-east leaves its pauses out of its clocks, or all do if that region `is_one_machine`.
pub async fn start_regions_with_pausing_clocks(
    stops_boot_clock: bool,
    nodes: u16,
    is_one_machine: bool,
) -> (Rig, tempfile::TempDir) {
    let (scratch, library) = build_pausing_clocks(stops_boot_clock);
    let rig = Rig::start_with(|options| {
        for name in (1..=if is_one_machine { nodes } else { 1 }).map(|number| format!("{UsEast}-{number}")) {
            options.environment.push((name.clone(), "LD_PRELOAD".into(), library.clone().into()));
            options.environment.extend(is_one_machine.then(|| (name, "OWN_MACHINE".into(), "1".into())));
        }
        options.nodes_per_region = Some(nodes);
    })
    .await;
    (rig, scratch)
}

/// Darkens us-east and pauses its node. Returns a commit of the draft, a connection on which that has begun, and an idle one.
async fn pause_during_a_commit(rig: &Rig) -> (Vec<u8>, TcpStream, TcpStream) {
    let endpoint = &rig.node(UsEast).endpoint;
    let (head, body) = http_commit(endpoint, "close");
    let commit = [head.as_bytes(), &body].concat();
    insist(&rig.client(UsEast), upsert(key(&[("User", 1)]))).await;
    let mut idle = TcpStream::connect(endpoint).await.unwrap();
    idle.write_all(format!("GET /livez HTTP/1.1\r\nHost: {endpoint}\r\n\r\n").as_bytes()).await.unwrap();
    idle.read_u8().await.unwrap();

    rig.inject(Fault::Dark { region: UsEast }).await;
    let mut begun = TcpStream::connect(endpoint).await.unwrap();
    begun.write_all(&commit).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    pause(rig, UsEast).await;
    (commit, begun, idle)
}

/// A suspended machine receives nothing, so the node never hears that the client of its commit has given up. And what
/// was sent to it meanwhile arrives only afterwards, when TCP sends it again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_from_before_a_machine_woke_up_do_not_undo_a_later_write() {
    let (rig, _scratch) = start_with_pausing_clocks(false).await;
    let node = rig.name(UsEast);
    let (commit, mut begun, mut idle) = pause_during_a_commit(&rig).await;
    assert_no_commit_comes_late(&rig, async || {
        rig.inject(Fault::Resume { node }).await;
        _ = begun.read_to_end(&mut Vec::new()).await;
        _ = idle.write_all(&commit).await;
        _ = idle.read_to_end(&mut Vec::new()).await;
    })
    .await;
}

/// Bug 1400. No clock of the node counts its pause, and it runs for a moment before it hears a peer. One commit has begun
/// before the pause. Another waits in its socket, and a third on a connection that has not been accepted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_from_before_a_standstill_of_all_clocks_do_not_undo_a_later_write() {
    let (rig, _scratch) = start_with_pausing_clocks(true).await;
    let (endpoint, node) = (&rig.node(UsEast).endpoint, rig.name(UsEast));
    let (commit, begun, mut idle) = pause_during_a_commit(&rig).await;
    let mut unaccepted = TcpStream::connect(endpoint).await.unwrap();
    for socket in [&mut idle, &mut unaccepted] {
        socket.write_all(&commit).await.unwrap();
    }
    // By then even a node that is patient with a commit has given it up.
    sleep(2 * MARGIN).await;
    delete_draft(&rig, EuWest).await;
    rig.inject(Fault::Resume { node }).await;
    quorate_lab::get(endpoint, "/livez").await.unwrap();
    rig.inject(Fault::Heal).await;
    for mut socket in [begun, idle, unaccepted] {
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
    insist(&rig.client(UsEast), upsert(key(&[("User", 1), ("Mark", 1)]))).await;
    assert_draft_is_gone(&rig.client(UsEast)).await;
    let warns = |region| std::fs::read_to_string(&rig.node(region).log).unwrap().contains("has stood still");
    assert_eq!([UsEast, EuWest].map(warns), [true, false]);
}
