//! A revoked token does no lasting harm, whatever disk a node has and however long a request is held.

use std::cell::OnceCell;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use prost::Message;
use quorate_api::admin::GroupLog;
use quorate_call::Hash;
use quorate_entity::pb;
use quorate_lab::{Fault, NodeInfo};
use rustls::{ClientConnection, StreamOwned};
use tonic::Code;
use ureq::tls::{RootCerts, TlsConfig};

use crate::calls::{add, code};
use crate::security::{Secure, trusting};
use crate::stolen_key::{open_store, root_token};

const ADMIN: &str = "--access admin --all-projects";
pub const NEW_ADMIN: &[u8] = br#"{"name":"heir","grant":{"access":"admin","projects":null}}"#;
const REVOKE: &str = "/admin/tokens/revoke";
const PATIENCE: Duration = Duration::from_secs(60);

/// A POST whose head has been sent, and whose body has not.
struct Held {
    stream: StreamOwned<ClientConnection, TcpStream>,
    body: Vec<u8>,
}

impl Held {
    fn open(secure: &Secure, node: usize, token: &str, path: &str, body: &[u8]) -> Held {
        let config = trusting(&secure.ca).with_no_client_auth();
        let tls = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        let socket = TcpStream::connect(&secure.running.nodes[node].endpoint).unwrap();
        let mut stream = StreamOwned::new(tls, socket);
        let kind = if path.starts_with("/admin") { "application/json" } else { quorate_port::PROTOBUF };
        let head = format!(
            "POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: {kind}\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        stream.write_all(head.as_bytes()).unwrap();
        Held { stream, body: body.to_vec() }
    }

    /// Sends the body, and returns the response's status.
    fn finish(mut self) -> u16 {
        // A node that has refused the head may have closed the connection already.
        _ = self.stream.write_all(&self.body);
        let mut line = [0; 12];
        self.stream.read_exact(&mut line).unwrap();
        str::from_utf8(&line[9..]).unwrap().parse().unwrap()
    }
}

fn post(secure: &Secure, node: usize, token: &str, path: &str, body: &[u8]) -> u16 {
    Held::open(secure, node, token, path, body).finish()
}

/// The same, at a node that may not be listening yet, or may not speak TLS yet.
pub fn try_post(secure: &Secure, node: usize, token: &str, path: &str, body: &[u8]) -> Option<u16> {
    let roots = RootCerts::new_with_certs(&[ureq::tls::Certificate::from_pem(&secure.ca).unwrap()]);
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent: ureq::Agent = config.tls_config(TlsConfig::builder().root_certs(roots).build()).build().into();
    let request = agent.post(format!("https://{}{path}", secure.running.nodes[node].endpoint));
    let request = request.header("authorization", format!("Bearer {token}")).content_type("application/json");
    Some(request.send(body).ok()?.status().as_u16())
}

/// The body of a request to revoke the token.
fn id_of(token: &str) -> Vec<u8> {
    format!("{:?}", Hash::of(token.as_bytes()).id()).into()
}

/// The code that a node has asked for, before it lets anybody vouch for its disk.
fn code_in_log(secure: &Secure, node: usize) -> Option<String> {
    let log = std::fs::read_to_string(&secure.running.nodes[node].log).unwrap();
    log.split_once("add --code ").and_then(|(_, rest)| Some(rest.get(..32)?.to_owned()))
}

/// To a node, a reboot is the loss of its freshness counter. Returns the counter's files, each with its content.
pub fn lose_counter(node: &NodeInfo) -> Vec<(PathBuf, Vec<u8>)> {
    let config = quorate_node::Config::load(&node.config).unwrap();
    let files = std::fs::read_dir(config.counter_dir).unwrap().map(Result::unwrap);
    let own = files.filter(|file| file.file_name().to_string_lossy().contains(&config.name));
    let counter: Vec<_> = own.map(|file| (file.path(), std::fs::read(file.path()).unwrap())).collect();
    counter.iter().for_each(|(path, _)| std::fs::remove_file(path).unwrap());
    counter
}

pub async fn until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "the condition never came to hold");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub async fn inject(secure: &Secure, fault: Fault) {
    secure.running.demo.inject(fault).await.unwrap();
}

/// Starts a node, and waits until its refusals no longer mean that it is still starting.
async fn start_serving(secure: &Secure, node: &NodeInfo) {
    let log = || std::fs::read_to_string(&node.log).unwrap();
    let logged = log().len();
    inject(secure, Fault::Start { node: node.name.clone() }).await;
    until(|| log()[logged..].contains("serving")).await;
}

/// Starts a new node, and lets it in.
pub async fn add_spare(secure: &Secure, region: quorate_lab::Region) -> quorate_lab::NodeInfo {
    let spare = secure.running.demo.add_node(region).await.unwrap();
    until(|| secure.running.try_command(&format!("cluster admit {}", spare.name)).status.success()).await;
    spare
}

pub async fn heal(secure: &Secure) {
    inject(secure, Fault::Heal).await;
    secure.running.demo.ready(PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_request_does_not_outlive_its_token() {
    let secure = &Secure::start().await;
    let leaked = &secure.token(ADMIN);
    let mode = pb::commit_request::Mode::NonTransactional.into();
    let commit = pb::CommitRequest { mode, mutations: vec![add("forged", 1)], ..Default::default() };
    let held = [
        ("/admin/tokens", NEW_ADMIN),
        ("/admin/cluster", br#""rebalance""#),
        ("/v1/projects/mail:commit", &commit.encode_to_vec()),
    ]
    .map(|(path, body)| Held::open(secure, 1, leaked, path, body));
    secure.running.command(&format!("token revoke {leaked}"));
    assert_eq!(held.map(Held::finish), [401; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_revocation_serves_no_data_until_it_knows() {
    let secure = &Secure::start().await;
    let (leaked, bystander, away) = (&secure.token(ADMIN), &secure.token(ADMIN), &secure.running.nodes[4]);
    let entitled = &secure.token("--access read --project mail --reads-without-majority");
    inject(secure, Fault::Dark { region: away.region }).await;
    assert!(secure.running.command(&format!("token revoke {leaked} --json")).contains(&away.name));

    let lookup = |consistency: pb::read_options::ReadConsistency| {
        let consistency_type = Some(pb::read_options::ConsistencyType::ReadConsistency(consistency.into()));
        let read_options = Some(pb::ReadOptions { consistency_type });
        pb::LookupRequest { read_options, keys: vec![crate::calls::key("a")], ..Default::default() }
            .encode_to_vec()
    };
    let snapshot = lookup(pb::read_options::ReadConsistency::Eventual);
    let read = |token, request| post(secure, 4, token, "/v1/projects/mail:lookup", request);
    assert_eq!([leaked, bystander, entitled].map(|token| read(token, &snapshot)), [503, 503, 200]);
    let current = lookup(pb::read_options::ReadConsistency::Strong);
    assert_eq!(read(entitled, &current), 503);
    let works = |line| secure.running.try_command(&format!("{line} --via {} --token {leaked}", away.name));
    assert_eq!(["log User/ada", "status"].map(|line| works(line).status.code()), [Some(1), Some(3)]);
    assert_eq!(post(secure, 4, leaked, "/admin/tokens", NEW_ADMIN), 503);
    assert_eq!(post(secure, 4, leaked, "/admin/vouch", b""), 503);
    let victim = format!("{:?}", Hash::of(bystander.as_bytes()).id());
    assert_eq!(post(secure, 4, leaked, "/admin/tokens/revoke", victim.as_bytes()), 200);

    inject(secure, Fault::Heal).await;
    assert_ne!(code(secure.client(4, "mail", Some(leaked)).commit(None, &[add("a", 1)]).await), Code::Ok);
    heal(secure).await;
    for node in 0..secure.running.nodes.len() {
        assert_eq!(post(secure, node, leaked, "/admin/tokens", NEW_ADMIN), 401);
        assert_eq!(secure.client(node, "mail", Some(bystander)).get(None, "a").await.unwrap(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_an_empty_nor_an_old_disk_nor_a_configuration_brings_a_root_token_in() {
    let secure = &Secure::start().await;
    let node = &secure.running.nodes[0];
    let name = || node.name.clone();
    let root = std::fs::read_to_string(secure.running.dir.path().join("root.token")).unwrap();
    let (root, operator, old) = (root.trim(), &secure.token(ADMIN), node.data.with_extension("old"));
    inject(secure, Fault::Kill { node: name() }).await;
    assert!(Command::new("cp").arg("-a").args([&node.data, &old]).status().unwrap().success());
    inject(secure, Fault::Start { node: name() }).await;
    heal(secure).await;
    secure.client(0, "mail", Some(root)).commit(None, &[add("a", 1)]).await.unwrap();
    secure.running.command(&format!("token revoke {root}"));

    // The old disk lists the root token as good, and the node has nobody to ask.
    inject(secure, Fault::Kill { node: name() }).await;
    std::fs::remove_dir_all(&node.data).unwrap();
    std::fs::rename(old, &node.data).unwrap();
    inject(secure, Fault::Dark { region: node.region }).await;
    inject(secure, Fault::Start { node: name() }).await;
    assert_eq!(secure.status("GET", "/admin/tokens", Some(root), None), 503);
    heal(secure).await;

    inject(secure, Fault::Wipe { node: name() }).await;
    inject(secure, Fault::Start { node: name() }).await;
    assert_ne!(post(secure, 0, root, "/admin/tokens", NEW_ADMIN), 200);
    heal(secure).await;

    let [(other_root, other_hash), (recovery, recovery_hash)] = [Hash::draw(), Hash::draw()];
    let lines = format!("{}\"\nrecovery_token_hash = \"{}", other_hash.to_hex(), recovery_hash.to_hex());
    let config = std::fs::read_to_string(&node.config).unwrap();
    inject(secure, Fault::Wipe { node: name() }).await;
    std::fs::write(&node.config, config.replace(&Hash::of(root.as_bytes()).to_hex(), &lines)).unwrap();
    inject(secure, Fault::Start { node: name() }).await;
    heal(secure).await;
    let status = |token| secure.status("GET", "/admin/tokens", Some(token), None);
    assert_eq!([root, &other_root, &recovery, operator].map(status), [401, 401, 200, 200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_learns_of_a_revocation_although_its_neighbours_in_the_map_are_switched_off() {
    let secure = &Secure::start().await;
    let (running, away) = (&secure.running, &secure.running.nodes[1]);
    // These come to stand 1, 2, 3, 4 and 8 places after `away`.
    for region in [away.region, away.region, away.region, away.region, running.nodes[4].region] {
        let spare = add_spare(secure, region).await;
        running.demo.ready(PATIENCE).await.unwrap();
        inject(secure, Fault::Kill { node: spare.name }).await;
    }
    let leaked = &secure.token(ADMIN);
    inject(secure, Fault::Kill { node: away.name.clone() }).await;
    running.command(&format!("token revoke {leaked}"));
    inject(secure, Fault::Start { node: away.name.clone() }).await;
    let client = secure.client(1, "mail", Some(leaked));
    let refused = async {
        loop {
            match code(client.begin().await) {
                Code::Unauthenticated => break,
                code => assert_ne!(code, Code::Ok),
            }
        }
    };
    tokio::time::timeout(PATIENCE, refused).await.expect("the revocation never arrived");
}

/// Nothing is committed between the copy and the revocation, so the two disks differ only in their tokens.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_lacks_only_a_revocation_is_known_to_be_old() {
    let secure = &Secure::start().await;
    let (leaked, node) = (&secure.token(ADMIN), &secure.running.nodes[0]);
    let (name, old) = (|| node.name.clone(), node.data.with_extension("old"));
    let copy = || {
        _ = std::fs::remove_dir_all(&old);
        Command::new("cp").arg("-a").args([&node.data, &old]).status().unwrap().success()
    };
    // A new cluster writes for a moment, and RocksDB may delete a file while it is being copied.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!((0..5).any(|_| copy()));
    secure.running.command(&format!("token revoke {leaked}"));

    inject(secure, Fault::Kill { node: name() }).await;
    std::fs::remove_dir_all(&node.data).unwrap();
    std::fs::rename(old, &node.data).unwrap();
    inject(secure, Fault::Dark { region: node.region }).await;
    inject(secure, Fault::Start { node: name() }).await;
    // A node that trusts its disk begins to answer once it has failed to reach the others.
    for _ in 0..4 {
        assert_eq!(secure.status("GET", "/admin/tokens", Some(leaked), None), 503);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Revokes the token at the first three nodes. Then only the last three run, and the third has been wiped.
async fn leave_three_that_missed_the_revocation(secure: &Secure, leaked: &str) {
    let nodes = &secure.running.nodes;
    for node in &nodes[3..] {
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
    secure.running.command(&format!("token revoke {leaked}"));
    for node in &nodes[..2] {
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
    inject(secure, Fault::Wipe { node: nodes[2].name.clone() }).await;
    for node in &nodes[2..] {
        inject(secure, Fault::Start { node: node.name.clone() }).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_and_two_that_missed_a_revocation_are_no_majority_for_the_token() {
    let secure = &Secure::start().await;
    let (leaked, bystander, nodes) = (&secure.token(ADMIN), &secure.token(ADMIN), &secure.running.nodes);
    leave_three_that_missed_the_revocation(secure, leaked).await;
    // The wiped node gets as far as the empty body once it has compared its book with the other two.
    until(|| try_post(secure, 2, bystander, "/admin/vouch", b"") == Some(400)).await;
    assert_eq!(post(secure, 2, leaked, "/admin/tokens", NEW_ADMIN), 503);
    assert_eq!(post(secure, 2, leaked, REVOKE, &id_of(bystander)), 503);
    assert!(
        !secure
            .running
            .try_command(&format!("token list --via {} --token {leaked}", nodes[2].name))
            .status
            .success()
    );

    for node in &nodes[..2] {
        inject(secure, Fault::Start { node: node.name.clone() }).await;
    }
    heal(secure).await;
    assert_eq!(
        [leaked, bystander].map(|token| post(secure, 2, token, "/admin/tokens", NEW_ADMIN)),
        [401, 200]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn vouching_among_nodes_that_missed_a_revocation_takes_a_code_from_the_log() {
    let secure = &Secure::start().await;
    let (leaked, operator, nodes) = (&secure.token(ADMIN), &secure.token(ADMIN), &secure.running.nodes);
    leave_three_that_missed_the_revocation(secure, leaked).await;
    let name = format!("{:?}", nodes[2].name);
    let vouch =
        |token, query: &str| try_post(secure, 2, token, &format!("/admin/vouch{query}"), name.as_bytes());
    until(|| ![None, Some(503)].contains(&vouch(leaked, ""))).await;
    assert_eq!(["", "?code=", "?code=0"].map(|query| vouch(leaked, query)), [Some(428); 3]);

    let code = || code_in_log(secure, 2);
    until(|| code().is_some()).await;
    // With the code, the request gets as far as the node's own evidence that this disk is not the one it had.
    assert_eq!(vouch(operator, &format!("?code={}", code().unwrap())), Some(409));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_with_the_code_from_the_log_can_vouch_for_a_rebooted_node() {
    let secure = &Secure::start().await;
    let (operator, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    for node in &nodes[2..] {
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
    lose_counter(&nodes[2]);
    inject(secure, Fault::Start { node: nodes[2].name.clone() }).await;

    let vouch = format!("vouch {}", nodes[2].name);
    until(|| {
        let refusal = secure.running.try_command(&vouch);
        assert!(!refusal.status.success(), "the node took a token alone");
        String::from_utf8_lossy(&refusal.stderr).contains("--code")
    })
    .await;
    until(|| code_in_log(secure, 2).is_some()).await;
    let code = code_in_log(secure, 2).unwrap();
    assert!(secure.running.command(&format!("{vouch} --code {code}")).contains("back in good standing"));
    until(|| try_post(secure, 2, operator, "/admin/tokens", NEW_ADMIN) == Some(200)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_provisional_revocation_at_a_node_without_shards_reaches_the_others() {
    let secure = &mut Secure::start().await;
    let (leaked, operator) = (&secure.token(ADMIN), &secure.token(ADMIN));
    let neighbour = secure.running.nodes[4].clone();
    let spare = add_spare(secure, neighbour.region).await;
    secure.running.nodes.push(spare);
    heal(secure).await;
    inject(secure, Fault::Kill { node: neighbour.name }).await;
    inject(secure, Fault::Dark { region: neighbour.region }).await;
    assert_eq!(post(secure, 5, operator, REVOKE, &id_of(leaked)), 200);
    // The calls that were sent into the dark are lost with the process.
    let spare = || secure.running.nodes[5].name.clone();
    inject(secure, Fault::Kill { node: spare() }).await;
    inject(secure, Fault::Heal).await;
    inject(secure, Fault::Start { node: spare() }).await;
    until(|| secure.status("GET", "/admin/cluster", Some(leaked), None) == 401).await;
}

/// A limit on the size of its files stands in for a full disk.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_shards_restarts_itself_if_its_disk_was_too_full_for_a_token() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let secure = &mut Secure::start().await;
    let spare = add_spare(secure, secure.running.nodes[4].region).await;
    let pid = Pid::from_raw(spare.pid.unwrap() as i32);
    secure.running.nodes.push(spare);
    heal(secure).await;
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    let token = &secure.token(ADMIN);
    assert_ne!(try_post(secure, 5, token, "/admin/tokens", NEW_ADMIN), Some(200));
    limit(None);
    until(|| try_post(secure, 5, token, "/admin/tokens", NEW_ADMIN) == Some(200)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_token_that_was_handed_out_is_listed_although_its_node_was_cut_off_meanwhile() {
    let secure = &Secure::start().await;
    let (leaked, region, made) = (&secure.token(ADMIN), secure.running.nodes[4].region, AtomicUsize::new(0));
    let listed = || secure.running.command("token list --json").matches("\"heir\"").count();
    // The makers are out of step, so that the darkness finds some between the comparison and the spreading.
    let make = |turn: u32| {
        std::thread::sleep(Duration::from_millis(23) * turn);
        while post(secure, 4, leaked, "/admin/tokens", NEW_ADMIN) == 200 {
            made.fetch_add(1, Relaxed);
        }
    };
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        (0..16).for_each(|turn| drop(scope.spawn(move || make(turn))));
        scope.spawn(|| {
            runtime.block_on(until(|| made.load(Relaxed) > 32));
            runtime.block_on(inject(secure, Fault::Dark { region }));
        });
    });
    assert!(listed() >= made.load(Relaxed));
}

/// The home hears only from the node that passes the commit on, and so cannot tell whether the token is still good.
#[tokio::test(flavor = "multi_thread")]
async fn the_home_of_a_transaction_checks_the_token_of_a_commit_that_is_passed_to_it() {
    let secure = &Secure::start().await;
    let (token, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    let transaction = secure.client(0, "mail", Some(token)).begin().await.unwrap();
    for other in &nodes[2..] {
        inject(secure, Fault::Cut { a: nodes[0].region, b: other.region, one_way: false }).await;
    }
    tokio::time::sleep(Duration::from_millis(5500)).await;
    let client = secure.client(1, "mail", Some(token));
    let refusal = client.commit(Some(&transaction), &[add("a", 1)]).await.unwrap_err();
    assert_eq!(client.get(None, "a").await.unwrap(), 0, "{refusal}");
}

/// With two disks lost, all five regions must answer. One of them has only the heir of a retired node.
#[tokio::test(flavor = "multi_thread")]
async fn an_heir_answers_for_the_tokens_of_a_retired_node_so_that_a_salvage_can_be_ordered() {
    let secure = &Secure::start().await;
    let (operator, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    let heir = add_spare(secure, nodes[4].region).await;
    heal(secure).await;
    inject(secure, Fault::Kill { node: nodes[4].name.clone() }).await;
    let order = format!(r#"{{"replace":{{"node":{:?},"with":{:?}}}}}"#, nodes[4].name, heir.name);
    until(|| try_post(secure, 0, operator, "/admin/cluster", order.as_bytes()) == Some(200)).await;
    let lost = [&heir.name, &nodes[3].name, &nodes[2].name];
    for node in lost {
        inject(secure, Fault::Wipe { node: node.clone() }).await;
    }
    for node in lost {
        inject(secure, Fault::Start { node: node.clone() }).await;
    }
    until(|| try_post(secure, 0, operator, "/admin/tokens", NEW_ADMIN) == Some(200)).await;

    // Bug 711.
    let id = Hash::of(operator.as_bytes()).id();
    let revoke = || secure.running.command(&format!("token revoke {id} --json"));
    until(|| serde_json::from_str::<serde_json::Value>(&revoke()).unwrap()["provisional"] == false).await;
}

/// A node sends a commit without an id again for ten seconds, while its outcome is in doubt.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_in_doubt_is_not_sent_again_after_its_token_is_revoked() {
    let secure = &Secure::start().await;
    let (leaked, admin) = (&secure.token(ADMIN), &secure.token(ADMIN));
    let thief = secure.client(0, "mail", Some(leaked));
    thief.commit(None, &[add("a", 1)]).await.unwrap();
    inject(secure, Fault::Dark { region: secure.running.nodes[0].region }).await;
    let commit = tokio::spawn(async move {
        let began = Instant::now();
        (code(thief.commit(None, &[add("a", 1)]).await), began.elapsed())
    });
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(post(secure, 0, admin, REVOKE, &id_of(leaked)), 200);
    let (code, took) = commit.await.unwrap();
    assert!(code != Code::Ok && took < Duration::from_secs(10), "it got {code:?} after {took:?}");
}

pub async fn with_few_shards() -> Secure {
    Secure::start_with(|options| (options.shards, options.partitions) = (Some(2), Some(1))).await
}

fn is_confirmed(secure: &Secure, node: usize, operator: &str) -> bool {
    try_post(secure, node, operator, "/admin/tokens", NEW_ADMIN) == Some(200)
}

/// Kills the last node, and stops the fourth and then the first in order, so that the first bids farewell. Each of the
/// first three is then needed for the majority.
async fn bid_farewell(secure: &Secure, operator: &str) {
    use rustix::process::{Pid, Signal, kill_process, test_kill_process};

    let nodes = &secure.running.nodes;
    inject(secure, Fault::Kill { node: nodes[4].name.clone() }).await;
    until(|| (0..4).all(|node| is_confirmed(secure, node, operator))).await;
    for node in [3, 0] {
        let pid = Pid::from_raw(nodes[node].pid.unwrap() as i32).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        until(|| test_kill_process(pid).is_err()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orderly_restart_and_reboot_beside_two_lost_regions_leave_the_tokens_confirmed() {
    for is_rebooted in [false, true] {
        let secure = &with_few_shards().await;
        let (operator, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
        bid_farewell(secure, operator).await;
        if is_rebooted {
            lose_counter(&nodes[0]);
        }
        inject(secure, Fault::Start { node: nodes[0].name.clone() }).await;
        until(|| (0..3).all(|node| is_confirmed(secure, node, operator))).await;
    }
}

/// Bug 562. The node is rebooted twice and then restarted, all before its network is up.
#[tokio::test(flavor = "multi_thread")]
async fn the_witnesses_of_an_orderly_stop_bear_out_the_tokens_after_several_starts() {
    let secure = &with_few_shards().await;
    let (operator, node) = (&secure.token(ADMIN), &secure.running.nodes[0]);
    bid_farewell(secure, operator).await;
    inject(secure, Fault::Dark { region: node.region }).await;
    for _ in 0..2 {
        lose_counter(node);
        start_serving(secure, node).await;
        until(|| try_post(secure, 0, operator, REVOKE, &id_of(operator)) == Some(503)).await;
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
    inject(secure, Fault::Start { node: node.name.clone() }).await;
    inject(secure, Fault::Heal).await;
    until(|| (0..3).all(|node| is_confirmed(secure, node, operator))).await;
}

/// Bug 573. Putting the old list back stands for a kill just before the start's first save of it.
#[tokio::test(flavor = "multi_thread")]
async fn a_kill_early_in_the_start_after_an_orderly_stop_leaves_the_tokens_confirmed() {
    let secure = &with_few_shards().await;
    let (operator, node) = (&secure.token(ADMIN), &secure.running.nodes[0]);
    bid_farewell(secure, operator).await;
    let list = open_store(node).local("tokens").unwrap().unwrap();
    inject(secure, Fault::Dark { region: node.region }).await;
    lose_counter(node);
    start_serving(secure, node).await;
    until(|| try_post(secure, 0, operator, REVOKE, &id_of(operator)) == Some(503)).await;
    inject(secure, Fault::Kill { node: node.name.clone() }).await;
    let unconfirmed_list = open_store(node).local("tokens").unwrap().unwrap();

    // The second time stands for a kill when the replicas have stored that the witnesses have answered, and the list has not.
    for list in [list, unconfirmed_list] {
        open_store(node).set_local("tokens", &list).unwrap();
        inject(secure, Fault::Start { node: node.name.clone() }).await;
        inject(secure, Fault::Heal).await;
        let began = Instant::now();
        while !is_confirmed(secure, 0, operator) {
            assert!(began.elapsed().as_secs() < 15, "the list was never confirmed");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
}

/// Bug 611. The group has a write that cannot be decided, since one of the three nodes that run has a stalled disk. That node still
/// confirms lists of tokens. Reads are sent all along, so some are waiting whenever the list is confirmed again.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_for_the_list_of_tokens_ends_in_its_time() {
    let secure = &with_few_shards().await;
    let (operator, name) = (&secure.token(ADMIN), |node: usize| secure.running.nodes[node].name.clone());
    tokens_are_confirmed(secure, operator).await;
    let client = Arc::new(secure.client(0, "mail", Some(operator)));
    for node in [3, 4] {
        inject(secure, Fault::Kill { node: name(node) }).await;
    }
    // The first node must lead the group, or else nobody would vote for the next write.
    let began = Instant::now();
    while client.commit(None, &[add("a", 1)]).await.is_err() {
        assert!(began.elapsed() < PATIENCE, "three regions never committed");
    }
    inject(secure, Fault::Stall { node: name(2) }).await;
    // A stall takes a moment to begin.
    while client.commit(None, &[add("a", 1)]).await.is_ok() {
        assert!(began.elapsed() < 2 * PATIENCE, "the disk never stalled");
    }
    inject(secure, Fault::Pause { node: name(1) }).await;

    let mut reads = tokio::task::JoinSet::new();
    for tick in 0..80 {
        // The list has been unconfirmed for three seconds by now.
        if tick == 40 {
            inject(secure, Fault::Resume { node: name(1) }).await;
        }
        let client = client.clone();
        reads.spawn(async move {
            let began = Instant::now();
            let answer = client.get(None, "a").await;
            (code(answer) == Code::Unavailable).then(|| began.elapsed())
        });
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let longest = reads.join_all().await.into_iter().flatten().max().expect("no read was refused");
    // A read has 4.5 s, and the rest is for a busy machine.
    assert!(longest.as_millis() < 5500, "a read was refused only after {longest:?}");
}

/// Bug 581. Clients give up after `UNAUTHENTICATED`, and the node's list counts as confirmed for five seconds more.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_just_been_cut_off_does_not_call_a_new_token_unknown() {
    let secure = &with_few_shards().await;
    let operator = &secure.token(ADMIN);
    until(|| is_confirmed(secure, 4, operator)).await;
    inject(secure, Fault::Dark { region: secure.running.nodes[4].region }).await;
    assert_eq!(post(secure, 4, &secure.token(ADMIN), "/admin/tokens", NEW_ADMIN), 503);
}

/// Makes a token. One whose secret was never shown has no client that could be turned away.
async fn token_unless_discarded(secure: &Secure) -> Option<String> {
    let made = OnceCell::new();
    until(|| {
        let output = secure.running.try_command(&format!("token create {ADMIN}"));
        let is_discarded = String::from_utf8_lossy(&output.stderr).contains("its secret was discarded");
        (output.status.success() || is_discarded) && made.set(output).is_ok()
    })
    .await;
    let output = made.get().filter(|output| output.status.success())?;
    Some(str::from_utf8(&output.stdout).unwrap().trim().to_owned())
}

/// Bug 574. Each half of the nodes holds one shard, and so confirms its own lists. The halves never run together, which
/// to them is the same as a partition through every region.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_cut_off_with_a_shard_of_their_own_do_not_call_a_new_token_unknown() {
    let secure = &Secure::start_with(|it| {
        (it.shards, it.partitions, it.nodes_per_region) = (Some(2), Some(1), Some(2))
    })
    .await;
    let nodes = &secure.running.nodes;
    let log: GroupLog = serde_json::from_str(&secure.running.command("log --json Counter/a")).unwrap();
    let (near, far): (Vec<_>, Vec<_>) =
        (0..nodes.len()).partition(|&node| log.replicas.iter().any(|it| it.node == nodes[node].name));
    for &node in &far {
        inject(secure, Fault::Kill { node: nodes[node].name.clone() }).await;
    }
    let Some(token) = token_unless_discarded(secure).await else { return };

    for &node in &near {
        inject(secure, Fault::Kill { node: nodes[node].name.clone() }).await;
    }
    for &node in &far {
        start_serving(secure, &nodes[node]).await;
    }
    let root = &root_token(secure);
    until(|| try_post(secure, far[0], root, "/admin/cluster", b"") == Some(400)).await;
    assert_ne!(post(secure, far[0], &token, "/admin/cluster", b""), 401);
}

/// Bug 620. In one shard, the third node that stores the token is a copy that has not recovered. The original then
/// returns, and makes a majority with the two that have missed the token.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_has_not_recovered_makes_no_majority_for_a_new_token() {
    let secure = &Secure::start_with(|it| {
        (it.shards, it.partitions, it.nodes_per_region) = (Some(2), Some(1), Some(2))
    })
    .await;
    let (nodes, root) = (&secure.running.nodes, &root_token(secure));
    let log: GroupLog = serde_json::from_str(&secure.running.command("log --json Counter/a")).unwrap();
    let (near, far): (Vec<_>, Vec<_>) =
        (0..nodes.len()).partition(|&node| log.replicas.iter().any(|it| it.node == nodes[node].name));
    let kill = |node: usize| inject(secure, Fault::Kill { node: nodes[node].name.clone() });
    let takes_orders = |node: usize| try_post(secure, node, root, "/admin/cluster", b"") == Some(400);
    for &node in &far[2..] {
        until(|| takes_orders(node)).await;
        kill(node).await;
    }
    let copied = &nodes[far[2]];
    let original = copied.data.with_extension("original");
    assert!(Command::new("cp").arg("-a").args([&copied.data, &original]).status().unwrap().success());
    let counter = lose_counter(copied);
    start_serving(secure, copied).await;
    for &node in &far[..3] {
        until(|| takes_orders(node)).await;
    }
    let Some(token) = token_unless_discarded(secure).await else { return };

    for &node in near.iter().chain(&far[..3]) {
        kill(node).await;
    }
    std::fs::remove_dir_all(&copied.data).unwrap();
    std::fs::rename(original, &copied.data).unwrap();
    counter.into_iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
    for &node in &far[2..] {
        start_serving(secure, &nodes[node]).await;
    }
    until(|| takes_orders(far[3])).await;
    assert_ne!(post(secure, far[3], &token, "/admin/cluster", b""), 401);
}

/// Bug 575. The nodes that confirmed the last one's list have forgotten that they did.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_token_is_not_called_unknown_after_the_other_nodes_have_restarted() {
    let secure = &with_few_shards().await;
    let (operator, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    until(|| is_confirmed(secure, 4, operator)).await;
    inject(secure, Fault::Dark { region: nodes[4].region }).await;
    for node in &nodes[..4] {
        inject(secure, Fault::Kill { node: node.name.clone() }).await;
    }
    for node in &nodes[..4] {
        inject(secure, Fault::Start { node: node.name.clone() }).await;
    }
    let token = OnceCell::new();
    until(|| {
        let output = secure.running.try_command(&format!("token create {ADMIN}"));
        output.status.success() && token.set(String::from_utf8(output.stdout).unwrap()).is_ok()
    })
    .await;
    assert_eq!(post(secure, 4, token.get().unwrap().trim(), "/admin/tokens", NEW_ADMIN), 503);
}

/// Bug 582. Every peer brings the news of every token, and the node's disk can store only a few things a second.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_slow_disk_is_confirmed_while_tokens_keep_changing() {
    let secure = &with_few_shards().await;
    let (operator, slow) = (&secure.token(ADMIN), &secure.running.nodes[4]);
    let [source, library] =
        ["slow_syncs.c", "slow_syncs.so"].map(|name| secure.running.dir.path().join(name));
    std::fs::write(&source, include_str!("slow_syncs.c")).unwrap();
    let mut compiler = Command::new("cc");
    assert!(compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    inject(secure, Fault::Kill { node: slow.name.clone() }).await;
    let mut node = tokio::process::Command::new(crate::BINARY);
    node.args(["node", "--config"]).arg(&slow.config).env("LD_PRELOAD", library).kill_on_drop(true);
    let _node = node.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    until(|| is_confirmed(secure, 4, operator)).await;

    let (began, is_served) = (Instant::now(), &AtomicBool::new(false));
    let goes_on = || !is_served.load(Relaxed) && began.elapsed() < PATIENCE;
    std::thread::scope(|scope| {
        for maker in 0..12 {
            scope.spawn(move || {
                std::thread::sleep(Duration::from_millis(200) * maker as u32);
                while goes_on() {
                    is_confirmed(secure, maker % 4, operator);
                }
            });
        }
        // By then a confirmation from before the changes has run out.
        std::thread::sleep(Duration::from_secs(10));
        while goes_on() {
            is_served.store(is_confirmed(secure, 4, operator) && goes_on(), Relaxed);
        }
    });
    assert!(is_served.load(Relaxed), "the node stayed unconfirmed for as long as tokens changed");
}

/// Bug 568. The copy answers under the original's name, so the command takes that node for told.
#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_node_that_is_cut_off_refuses_a_revoked_token() {
    let secure = &with_few_shards().await;
    let (leaked, node) = (&secure.token(ADMIN), &secure.running.nodes[0]);
    let (name, original) = (|| node.name.clone(), node.data.with_extension("original"));
    inject(secure, Fault::Kill { node: name() }).await;
    assert!(Command::new("cp").arg("-a").args([&node.data, &original]).status().unwrap().success());
    let counter = lose_counter(node);
    inject(secure, Fault::Start { node: name() }).await;
    heal(secure).await;
    let revoke = || secure.running.command(&format!("token revoke {leaked} --json"));
    until(|| serde_json::from_str::<serde_json::Value>(&revoke()).unwrap()["stored_at"] == 5).await;

    inject(secure, Fault::Kill { node: name() }).await;
    std::fs::remove_dir_all(&node.data).unwrap();
    std::fs::rename(original, &node.data).unwrap();
    counter.into_iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
    inject(secure, Fault::Dark { region: node.region }).await;
    start_serving(secure, node).await;
    until(|| try_post(secure, 0, leaked, "/admin/tokens", NEW_ADMIN).is_some()).await;
    assert_ne!(post(secure, 0, leaked, "/admin/tokens", NEW_ADMIN), 200);
    let status = secure.status("GET", "/admin/cluster", Some(leaked), None);
    assert_ne!(status, 200, "a node that the command did not name has served the token");
}

/// Stops a node in an orderly way, and takes its freshness counter away.
async fn shut_down(secure: &Secure, node: usize) {
    use rustix::process::{Pid, Signal, kill_process, test_kill_process};

    let node = &secure.running.nodes[node];
    let pid = Pid::from_raw(node.pid.unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    until(|| test_kill_process(pid).is_err()).await;
    lose_counter(node);
}

async fn tokens_are_confirmed(secure: &Secure, operator: &str) {
    let began = Instant::now();
    for node in 0..4 {
        while secure.client(node, "mail", Some(operator)).commit(None, &[add("a", 1)]).await.is_err() {
            assert!(began.elapsed() < PATIENCE, "node {node} never took the token");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Bug 511. The first node's replicas recover at once, so the second leaves no farewell. But a node that starts beside a
/// dark region waits for two seconds before it serves, and by then the second is gone.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_reboot_before_the_first_node_is_ready_leaves_the_tokens_confirmed() {
    let secure = &with_few_shards().await;
    let operator = &secure.token(ADMIN);
    inject(secure, Fault::Dark { region: secure.running.nodes[4].region }).await;
    tokens_are_confirmed(secure, operator).await;
    let start = |node: usize| inject(secure, Fault::Start { node: secure.running.nodes[node].name.clone() });
    shut_down(secure, 0).await;
    start(0).await;
    tokio::time::sleep(Duration::from_millis(400)).await;
    shut_down(secure, 1).await;
    start(1).await;
    tokens_are_confirmed(secure, operator).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_whose_replicas_recover_early_does_not_bring_a_revoked_token_back() {
    recover_early_from_before_a_revocation(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_copy_has_stored_a_revocation_does_not_bring_the_token_back() {
    recover_early_from_before_a_revocation(true).await
}

/// Beside a dark region a node waits for two seconds before it serves, and its replicas can recover meanwhile. If it
/// `is_displaced`, a copy has served in its place, and its own freshness counter knows nothing of that.
async fn recover_early_from_before_a_revocation(is_displaced: bool) {
    let secure = &with_few_shards().await;
    let (leaked, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    let (name, old) = (|node: usize| nodes[node].name.clone(), nodes[0].data.with_extension("old"));
    inject(secure, Fault::Kill { node: name(0) }).await;
    assert!(Command::new("cp").arg("-a").args([&nodes[0].data, &old]).status().unwrap().success());
    let counter = if is_displaced { lose_counter(&nodes[0]) } else { Vec::new() };
    inject(secure, Fault::Start { node: name(0) }).await;
    heal(secure).await;
    for node in [1, 2] {
        inject(secure, Fault::Kill { node: name(node) }).await;
    }
    let revoke = || secure.running.command(&format!("token revoke {leaked} --json"));
    until(|| serde_json::from_str::<serde_json::Value>(&revoke()).unwrap()["provisional"] == false).await;

    inject(secure, Fault::Kill { node: name(0) }).await;
    std::fs::remove_dir_all(&nodes[0].data).unwrap();
    std::fs::rename(old, &nodes[0].data).unwrap();
    counter.into_iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
    inject(secure, Fault::Dark { region: nodes[4].region }).await;
    for node in [1, 2] {
        inject(secure, Fault::Cut { a: nodes[node].region, b: nodes[3].region, one_way: false }).await;
        inject(secure, Fault::Start { node: name(node) }).await;
    }
    until(|| {
        [1, 2].into_iter().all(|node| try_post(secure, node, leaked, "/admin/tokens", NEW_ADMIN).is_some())
    })
    .await;
    let log = || std::fs::read_to_string(&nodes[0].log).unwrap();
    let logged = log().len();
    inject(secure, Fault::Start { node: name(0) }).await;
    // The only node in reach that knows of the revocation helps with the recovery, and is gone before the wait ends.
    // The token must be refused whenever that happens, so a slow machine cannot fail the test.
    until(|| log()[logged..].contains(&format!("link up peer={:?}", name(3)))).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    inject(secure, Fault::Dark { region: nodes[3].region }).await;
    until(|| log()[logged..].contains("serving")).await;
    assert_ne!(post(secure, 0, leaked, "/admin/tokens", NEW_ADMIN), 200);
}

/// Bug 571. The original's freshness counter proves nothing against it, and the two nodes in its reach have missed the
/// revocation. They do know that its copy has served, and it asks about tokens as soon as they tell it so.
#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_node_makes_no_majority_with_two_that_missed_a_revocation() {
    let secure = &with_few_shards().await;
    let (leaked, nodes) = (&secure.token(ADMIN), &secure.running.nodes);
    let name = |node: usize| nodes[node].name.clone();
    let copy = |from: &PathBuf, to: &PathBuf| {
        _ = std::fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    // Only a node whose list is confirmed gets as far as reading an order, and then finds that this is none.
    let is_honoured = |node| try_post(secure, node, leaked, "/admin/cluster", b"") == Some(400);
    until(|| is_honoured(0)).await;
    let original = &nodes[0].data.with_extension("original");
    inject(secure, Fault::Kill { node: name(0) }).await;
    copy(&nodes[0].data, original);
    let counter = lose_counter(&nodes[0]);
    inject(secure, Fault::Start { node: name(0) }).await;
    heal(secure).await;
    for node in [1, 2] {
        inject(secure, Fault::Kill { node: name(node) }).await;
    }
    let revoke = || secure.running.command(&format!("token revoke {leaked} --json"));
    until(|| serde_json::from_str::<serde_json::Value>(&revoke()).unwrap()["provisional"] == false).await;
    for node in [0, 3, 4] {
        inject(secure, Fault::Kill { node: name(node) }).await;
    }
    for node in [1, 2] {
        inject(secure, Fault::Start { node: name(node) }).await;
    }

    for _ in 0..3 {
        copy(original, &nodes[0].data);
        counter.iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
        inject(secure, Fault::Start { node: name(0) }).await;
        until(|| try_post(secure, 0, leaked, "/admin/cluster", b"").is_some()).await;
        assert_eq!([0, 1, 2].map(is_honoured), [false; 3]);
        inject(secure, Fault::Kill { node: name(0) }).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 3122:")]
async fn known_issue_3122_a_cut_off_node_serves_snapshot_reads_to_any_good_token() {
    let secure = &Secure::start().await;
    let client = secure.client(4, "mail", Some(&secure.token("--access read --project mail")));
    let root = crate::expensive::value(pb::value::ValueType::KeyValue(crate::calls::key("a")));
    let filter = Some(crate::expensive::filter("__key__", pb::property_filter::Operator::HasAncestor, root));
    let query = pb::Query { filter, ..Default::default() };
    let read = async || client.run_with(pb::read_options::ReadConsistency::Eventual, query.clone()).await;
    crate::expensive::patiently(&read).await.unwrap();
    inject(secure, Fault::Dark { region: secure.running.nodes[4].region }).await;
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    assert_ne!(code(read().await), Code::Unavailable, "known issue 3122: it is refused");
}
