//! `quorate gateway`: its port, its settings, and how it finds healthy nodes.

mod like_a_node;
mod lost_answers;
mod relay;
mod single_node;

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use quorate_lab::{Credentials, Fault, GatewayInfo, Region, get};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tonic::Code;

use crate::client::{Client, key, pb, put_noise};
use crate::rig::{BINARY, PATIENCE, Rig, eventually};
pub use relay::Relay;

/// `quorate gateway`, in this folder, on a free port unless the flags name one.
pub fn command(dir: &Path, flags: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(["gateway", "--list", "list"]).args(flags.split(' '));
    command.args((!flags.contains("--listen")).then_some("--listen=127.0.0.1:0"));
    command.stderr(Stdio::piped()).kill_on_drop(true);
    command
}

/// Starts a gateway, and returns its address with it.
pub async fn start(dir: &Path, flags: &str) -> (Child, String) {
    spawn(&mut command(dir, flags)).await
}

pub async fn spawn(command: &mut Command) -> (Child, String) {
    let mut child = command.spawn().unwrap();
    let first = BufReader::new(child.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    (child, first.split_once("address=").expect(&first).1.to_owned())
}

/// The same, once it has found its cluster.
pub async fn start_ready(dir: &Path, flags: &str) -> (Child, String) {
    let (child, endpoint) = start(dir, flags).await;
    eventually("the gateway is ready", async || get(&endpoint, "/readyz").await.is_ok()).await;
    (child, endpoint)
}

pub async fn assert_refused(dir: &Path, flags: &str, advice: &str) {
    let output = tokio::time::timeout(PATIENCE, command(dir, flags).output()).await.expect(flags).unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains(advice), "{flags}: {said}");
}

/// Nothing listens on its port, and nothing else can take that.
pub fn closed_port() -> tokio::net::TcpSocket {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

async fn post(endpoint: &str, path: &str, headers: &str, body: &str) -> String {
    let (mut socket, mut answer) = (tokio::net::TcpStream::connect(endpoint).await.unwrap(), String::new());
    let request =
        format!("POST {path} HTTP/1.0\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

async fn metric(endpoint: &str, name: &str, node: &str) -> u64 {
    let series = format!("quorate_gateway_{name}{{node=\"{node}\"}}");
    quorate_lab::metric(endpoint, &series).await.unwrap().unwrap_or(0)
}

#[tokio::test]
async fn a_demos_gateways_serve_while_their_region_is_dark_and_across_their_own_restarts() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let listed = || -> Vec<GatewayInfo> {
        let listing = std::fs::read(rig.demo.dir().join("cluster.json")).unwrap();
        serde_json::from_value(
            serde_json::from_slice::<serde_json::Value>(&listing).unwrap()["gateways"].take(),
        )
        .unwrap()
    };
    let (gateways, added) = (listed(), rig.demo.add_node(Region::UsWest).await.unwrap());
    let endpoints = rig.nodes.iter().map(|it| &it.endpoint).chain(gateways.iter().map(|it| &it.endpoint));
    let ports = Vec::from_iter(endpoints.chain([&added.endpoint]).map(|it| it[10..].parse::<u16>().unwrap()));
    assert_eq!(ports, Vec::from_iter(ports[0]..ports[0] + 11));

    let (gateway, client) = (&gateways[0], Client::new(&gateways[0].endpoint));
    assert_eq!(client.mark(1, 1).await.unwrap(), 1);
    rig.inject(Fault::Dark { region: gateway.region }).await;
    let is_avoided = async || metric(&gateway.endpoint, "node_healthy", "us-east-1").await == 0;
    eventually("the dark node is avoided", is_avoided).await;
    let began = std::time::Instant::now();
    client.count_as(pb::read_options::ReadConsistency::Eventual, 1).await.unwrap();
    assert!(began.elapsed() >= gateway.region.round_trip(Region::UsCentral), "the WAN was skipped");
    assert_eq!(client.mark(1, 2).await.unwrap(), 2);

    // The demo holds the socket, so a call that comes while there is no process waits for the next.
    rig.inject(Fault::Wipe { node: gateway.name() }).await;
    assert_eq!(listed()[0].pid, None);
    let client = Client::new(&gateway.endpoint);
    let (count, ()) = tokio::join!(client.count(1), rig.inject(Fault::Start { node: gateway.name() }));
    assert_eq!(count.unwrap(), 2);

    rig.inject(Fault::Throttle { node: gateway.name(), percent: 50 }).await;
    assert_eq!(client.count(1).await.unwrap(), 2);

    let pid = listed()[0].pid.unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), nix::sys::signal::SIGKILL).unwrap();
    eventually("the demo starts it again", async || listed()[0].pid.is_some_and(|next| next != pid)).await;
}

/// Bug 5110.
#[tokio::test]
async fn a_gateway_that_cannot_read_its_token_says_so_in_its_metrics() {
    let rig = crate::open::three_regions(|options| options.secure = true).await;
    let flags = format!("--nodes {} --ca certs/ca.pem --token-file root.token", rig.nodes[0].endpoint);
    let (_gateway, endpoint) = start(rig.demo.dir(), &flags).await;
    eventually("it has read its token", async || Client::new(&endpoint).count(1).await.is_ok()).await;
    let [file, aside] = ["root.token", "aside"].map(|name| rig.demo.dir().join(name));
    for (from, to, count) in [(&file, &aside, 1), (&aside, &file, 0)] {
        std::fs::rename(from, to).unwrap();
        let failing = async || quorate_lab::metric(&endpoint, "quorate_failing_background_tasks").await;
        eventually("the metric follows", async || failing().await.unwrap() == Some(count)).await;
    }
}

#[tokio::test]
async fn a_gateway_finds_all_nodes_from_one_and_leaves_a_paused_one_until_it_is_back() {
    let rig = Rig::start_with(|options| options.secure = true).await;
    let (seed, home) = (&rig.node(Region::EuEast).endpoint, rig.name(Region::UsEast));
    let flags = format!("--nodes {seed} --region us-east --ca certs/ca.pem --token-file root.token");
    let (_gateway, endpoint) = start(rig.demo.dir(), &flags).await;
    let client = Client::new(&endpoint);
    let goes_home = async || {
        let before = metric(&endpoint, "sent_total", &home).await;
        assert_eq!(client.count(1).await.unwrap(), 1);
        metric(&endpoint, "sent_total", &home).await > before
    };
    client.mark(1, 1).await.unwrap();
    eventually("calls go to the gateway's own region", goes_home).await;

    client.commit(None, (1..=3).map(|part| put_noise(1, part, 1_000_000)).collect()).await.unwrap();
    let strong = pb::read_options::ConsistencyType::ReadConsistency(1);
    let keys = (1..=3).map(|part| key(&[("Idle", 1), ("Part", part)])).collect();
    assert_eq!(client.lookup(strong, keys).await.unwrap().len(), 3);

    rig.inject(Fault::Kill { node: rig.name(Region::EuEast) }).await;
    rig.inject(Fault::Pause { node: home.clone() }).await;
    eventually("calls go elsewhere", async || !goes_home().await).await;
    rig.inject(Fault::Resume { node: home.clone() }).await;
    eventually("calls come back", goes_home).await;
}

#[tokio::test]
async fn a_wrong_token_or_authority_is_explained_and_a_token_can_be_replaced() {
    let rig = Rig::start_with(|options| options.secure = true).await;
    let (dir, nodes) = (rig.demo.dir(), format!("--nodes {}", rig.nodes[0].endpoint));
    let run = async |line: &str| {
        let output = Command::new(BINARY).current_dir(dir).args(line.split(' ')).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    run("cert --new-authority node --cluster other --dir other").await;
    std::fs::write(dir.join("no.token"), "").unwrap();
    for (flags, advice) in [
        ("--region us-east", "needs TLS and a token"),
        ("--token-file root.token", "never sent without TLS"),
        ("--ca certs/ca.pem --token quorate_0", "unknown or revoked"),
        ("--ca certs/ca.pem --token-file no.token", "no.token is empty"),
        ("--ca other/ca.pem --token-file root.token", "certificate is not trusted"),
        ("--ca root.token --token-file root.token", "holds no certificate"),
        ("--ca certs/ca.pem --token-file root.token --region mars", "Give --region one of us-east"),
    ] {
        assert_refused(dir, &format!("{nodes} {flags}"), advice).await;
    }

    let created: serde_json::Value =
        serde_json::from_slice(&run("token create app --access write --project test --dir . --json").await)
            .unwrap();
    std::fs::write(dir.join("token"), created["token"].as_str().unwrap()).unwrap();
    let (_gateway, endpoint) = start(dir, &format!("{nodes} --ca certs/ca.pem --token-file token")).await;
    let client = Client::new(&endpoint);
    client.mark(1, 1).await.unwrap();
    run(&format!("token revoke {} --dir .", created["id"].as_str().unwrap())).await;
    assert_eq!(client.count(1).await.unwrap_err().code(), Code::Unauthenticated);
    eventually("the gateway is not ready", async || get(&endpoint, "/readyz").await.is_err()).await;
    std::fs::write(dir.join("token"), Credentials::of_demo(dir).unwrap().token).unwrap();
    eventually("the new token is used", async || client.count(1).await.is_ok_and(|count| count == 1)).await;
}

#[tokio::test]
async fn a_gateway_without_nodes_or_with_a_bad_address_or_list_says_what_to_do() {
    let folder = tempfile::tempdir().unwrap();
    let closed = closed_port();
    let (dir, nodes) = (folder.path(), format!("--nodes {}", closed.local_addr().unwrap()));
    assert_refused(dir, &format!("{nodes} --listen 0.0.0.0:0"), "not a loopback address").await;

    let (mut gateway, endpoint) = start(dir, &nodes).await;
    assert_refused(dir, &nodes, "locked by another gateway").await;
    let client = Client::new(&endpoint);
    for failure in <[_; 2]>::from(tokio::join!(client.count(1), client.mark(1, 1))).map(Result::unwrap_err) {
        assert!(failure.code() == Code::Unavailable && failure.message().contains("--nodes"), "{failure}");
    }
    assert!(get(&endpoint, "/readyz").await.unwrap_err().to_string().contains("no node is in reach"));

    gateway.kill().await.unwrap();
    std::fs::write(dir.join("list"), "somebody's notes").unwrap();
    assert_refused(dir, &nodes, "is damaged, or is not a commit list").await;
    assert_eq!(std::fs::read(dir.join("list")).unwrap(), b"somebody's notes");
}

#[tokio::test]
async fn a_gateway_passes_on_what_it_does_not_know_but_nothing_of_web_pages_or_operators() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let (gateway, node) = (&rig.demo.gateways().await.unwrap()[0].endpoint, &rig.nodes[0].endpoint);
    let (path, json) = ("/v1/projects/test:laterMethod", "Host: localhost\r\nContent-Type: application/json");
    // The two differ only in the 16 digits of their calls' ids.
    let body = |answer: String| {
        let (words, rest) = answer.split_once("\r\n\r\n").unwrap().1.split_once(" (call ").unwrap();
        format!("{words}{}", &rest[16..])
    };
    assert_eq!(body(post(gateway, path, json, "{}").await), body(post(node, path, json, "{}").await));

    let channel = tonic::transport::Endpoint::new(format!("http://{gateway}")).unwrap().connect_lazy();
    let (mut grpc, later) = (tonic::client::Grpc::new(channel), "/later.Service/Method".try_into().unwrap());
    grpc.ready().await.unwrap();
    let refusal = grpc
        .unary::<(), (), _>(tonic::Request::new(()), later, tonic_prost::ProstCodec::default())
        .await
        .unwrap_err();
    assert_eq!(refusal.code(), Code::Unimplemented, "{refusal}");

    let status = async |path, headers: &str| post(gateway, path, headers, "").await[9..12].to_owned();
    let (begin, protobuf) = ("/v1/projects/test:beginTransaction", "Content-Type: application/x-protobuf");
    assert_eq!(
        status(begin, &format!("{protobuf}\r\nOrigin: http://{gateway}\r\nHost: {gateway}")).await,
        "403"
    );
    assert_eq!(status(begin, &format!("{protobuf}\r\nHost: rebound.example")).await, "403");
    assert_eq!(status(begin, "Host: localhost\r\nContent-Type: text/plain").await, "400");
    assert_eq!(status("/admin/tokens", json).await, "404");
    // Bug 3459.
    let page = "Content-Type: application/json\r\nHost: printer\r\nOrigin: http://printer";
    assert_eq!(status("/v1/projects/test:watch", page).await, "403");
}

/// Bug 3856.
#[tokio::test]
async fn transactions_begin_elsewhere_once_a_node_has_given_notice() {
    let (mut nodes, dir) = (crate::machines::founders(), tempfile::tempdir().unwrap());
    nodes[0].settings = "stop_notice_s = 600".into();
    crate::machines::create(&mut nodes).await;
    let flags = format!("--nodes {} --region {}", nodes[0].endpoint(), nodes[0].regions[0]);
    let (_gateway, endpoint) = start_ready(dir.path(), &flags).await;
    let health = async || metric(&endpoint, "node_healthy", &nodes[0].name).await;
    eventually("the gateway uses the node", async || health().await == 1).await;
    nodes[0].signal(nix::sys::signal::SIGTERM);
    nodes[0].complains("stopping").await;
    eventually("the gateway avoids the node", async || health().await == 0).await;

    let client = Client::new(&endpoint);
    let (transaction, key) = (client.begin().await.unwrap(), key(&[("Late", 1)]));
    client
        .lookup(pb::read_options::ConsistencyType::Transaction(transaction.clone()), vec![key.clone()])
        .await
        .unwrap();
    nodes[0].stop().await;
    client.commit(Some(transaction), vec![crate::client::upsert(key)]).await.unwrap();
}

/// Reads these tallies in one lookup, until each of these nodes has answered its part under a lease.
pub async fn read_until_leased(
    client: &Client,
    tallies: std::ops::Range<i64>,
    nodes: &[&quorate_lab::NodeInfo],
) {
    for node in nodes {
        let lease_reads =
            async || crate::rig::metric(node, r#"quorate_events_total{event="lease_read"}"#).await;
        let is_leased = async || {
            let (before, keys) =
                (lease_reads().await, tallies.clone().map(|it| key(&[("Tally", it)])).collect());
            client.lookup(pb::read_options::ConsistencyType::ReadConsistency(1), keys).await.unwrap();
            lease_reads().await > before
        };
        eventually("a stamped read uses a lease", is_leased).await;
    }
}

#[tokio::test]
async fn a_lookup_over_the_groups_of_several_nodes_uses_the_leases_of_all() {
    let rig = Rig::start_with(|it| (it.gateways, it.nodes_per_region) = (true, Some(2))).await;
    let client = Client::new(&rig.demo.gateways().await.unwrap()[0].endpoint);
    futures_util::future::try_join_all((1..20).map(|tally| client.mark(tally, 1))).await.unwrap();
    read_until_leased(&client, 1..20, &[&rig.nodes[0], &rig.nodes[5]]).await;
}

/// Bug 1400. The node wakes with what looks like a good lease, and hears no peer. The gateway can reach no other node.
#[tokio::test]
async fn a_node_whose_clocks_stood_still_gives_no_stale_read_through_a_gateway() {
    let ((rig, _scratch), closed) =
        (crate::late_writes::start_with_pausing_clocks(true).await, closed_port());
    let (node, no_way) = (rig.node(Region::UsEast), closed.local_addr().unwrap());
    let (_gateway, endpoint) =
        start(rig.demo.dir(), &format!("--nodes {} --region us-east --wan-proxy {no_way}", node.endpoint))
            .await;
    let client = Client::new(&endpoint);
    client.mark(1, 1).await.unwrap();
    read_until_leased(&client, 1..2, &[node]).await;

    rig.inject(Fault::Pause { node: node.name.clone() }).await;
    rig.inject(Fault::Dark { region: node.region }).await;
    let elsewhere = rig.client(Region::UsWest);
    let (count, ()) = tokio::join!(elsewhere.mark(1, 2), tokio::time::sleep(Duration::from_millis(4200)));
    assert_eq!(count.unwrap(), 2);
    let read_after = async |millis| {
        tokio::time::sleep(Duration::from_millis(millis)).await;
        client.count(1).await
    };
    let wake = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        rig.inject(Fault::Resume { node: node.name.clone() }).await;
        tokio::time::sleep(Duration::from_millis(700)).await;
        rig.inject(Fault::Heal).await;
    };
    let (counts, ()) = tokio::join!(futures_util::future::join_all([0, 150, 300].map(read_after)), wake);
    assert!(counts.iter().flatten().all(|&count| count == 2), "{counts:?}");
    eventually("the node serves again", async || client.count(1).await.is_ok_and(|count| count == 2)).await;
}

#[tokio::test]
async fn a_node_answers_or_ignores_any_request_of_a_gateway_and_goes_on() {
    use quorate_call::wire::{Head, Preface, Reply, Request, VERSION};

    let (rig, mut random) = (Rig::start().await, fastrand::Rng::with_seed(1));
    let mut socket = tokio::net::TcpStream::connect(&rig.nodes[0].endpoint).await.unwrap();
    let preface =
        Preface { version: VERSION, is_encrypted: false, partition: quorate_protocol::Partition(u16::MAX) };
    socket.write_all(&preface.encode()).await.unwrap();
    let mut connection = quorate_transport::frame::Connection::over(socket);
    connection.inbox.trust();
    connection
        .send(&(
            Head::of(1),
            Request::Hello(None),
            quorate_protocol::ClockName(!quorate_transport::clock_name().0),
        ))
        .await
        .unwrap();
    for batch in 1..=50 {
        for _ in 0..200 {
            // Small numbers make most of the bytes a variant, a length or a region that exists, or nearly does.
            let request: [u8; 24] =
                std::array::from_fn(|_| if random.bool() { random.u8(..2) } else { random.u8(..10) });
            connection.send(&(Head::of(random.u64(..100)), request)).await.unwrap();
        }
        connection.send(&(Head::of(100 + batch), Request::Ping)).await.unwrap();
        while connection.inbox.next::<(u64, Reply)>().await.unwrap().0 != 100 + batch {}
    }
    assert_eq!(rig.client(Region::UsEast).mark(1, 1).await.unwrap(), 1);
}

/// Bug 1842. The cluster's running time falls back to what its nodes have stored, which they do every 20 s.
#[tokio::test]
async fn a_gateways_transaction_commits_after_all_nodes_have_crashed() {
    let rig = Rig::start_with(|options| options.gateways = true).await;
    let client = Client::new(&rig.demo.gateways().await.unwrap()[0].endpoint);
    tokio::time::sleep(Duration::from_secs(15)).await;
    let transaction = client.begin().await.unwrap();
    for node in &rig.nodes {
        rig.inject(Fault::Kill { node: node.name.clone() }).await;
    }
    rig.mend().await;
    eventually("the gateway commits again", async || client.mark(1, 1).await.is_ok()).await;
    client.commit(Some(transaction), vec![crate::client::upsert(key(&[("Late", 1)]))]).await.unwrap();
}
