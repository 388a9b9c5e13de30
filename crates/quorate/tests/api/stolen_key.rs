//! What a thief can do with a node's files, and the remedy in docs/security.md.

use std::fs;
use std::path::Path;
use std::process::Command;

use quorate_api::Hash;
use quorate_api::admin::ListedToken;
use quorate_lab::{Fault, NodeInfo};
use quorate_storage::{Options, Store};

use crate::BINARY;
use crate::revocation::{NEW_ADMIN, heal, inject, try_post, until};
use crate::security::Secure;

async fn kill(secure: &Secure, node: &NodeInfo) {
    inject(secure, Fault::Kill { node: node.name.clone() }).await;
}

async fn start(secure: &Secure, node: &NodeInfo) {
    inject(secure, Fault::Start { node: node.name.clone() }).await;
}

fn open_store(node: &NodeInfo) -> Store {
    let cluster = quorate_node::Config::load(&node.config).unwrap().cluster;
    let options = Options { shards: cluster.shards, partitions: cluster.partitions, cache_bytes: 8 << 20 };
    Store::open(&node.data, &options).unwrap().0
}

fn root_token(secure: &Secure) -> String {
    fs::read_to_string(secure.running.dir.path().join("root.token")).unwrap().trim().into()
}

/// Repeats a request to make a token until the node can tell whether to honour it, and returns the status.
async fn verdict(secure: &Secure, node: usize, token: &str) -> u16 {
    let status = std::cell::Cell::new(None);
    until(|| {
        status.set(try_post(secure, node, token, "/admin/tokens", NEW_ADMIN));
        ![None, Some(503)].contains(&status.get())
    })
    .await;
    status.get().unwrap()
}

async fn succeeds(secure: &Secure, line: &str) {
    until(|| secure.running.try_command(line).status.success()).await;
}

fn certify(secure: &Secure, dir: &Path, flags: &[&str]) {
    let cluster = quorate_node::Config::load(&secure.running.nodes[0].config).unwrap().cluster.id;
    let mut command = Command::new(BINARY);
    command.args(["cert", "--cluster", &cluster, "--host", "127.0.0.1", "--host", "localhost", "--dir"]);
    assert!(command.arg(dir).args(flags).output().unwrap().status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_nodes_files_plant_no_token_through_a_node_that_missed_the_retirement() {
    // The thief needs a list of tokens whose secret it knows, and takes that from a cluster of its own.
    let (thiefs_token, thiefs_list) = {
        let private = Secure::start().await;
        kill(&private, &private.running.nodes[0]).await;
        (root_token(&private), open_store(&private.running.nodes[0]).local("tokens").unwrap().unwrap())
    };
    let secure = &Secure::start().await;
    let (america, [missed, stolen]) = secure.running.nodes.split_last_chunk().unwrap();
    let heir = &secure.running.demo.add_node(stolen.region).await.unwrap();
    heal(secure).await;
    let cut_from_america = async |node: &NodeInfo| {
        for other in america {
            inject(secure, Fault::Cut { a: node.region, b: other.region, one_way: false }).await;
        }
    };
    kill(secure, missed).await;
    kill(secure, stolen).await;
    succeeds(secure, &format!("cluster replace {} --with {}", stolen.name, heir.name)).await;

    kill(secure, heir).await;
    open_store(stolen).set_local("tokens", &thiefs_list).unwrap();
    for node in [missed, stolen] {
        cut_from_america(node).await;
    }
    start(secure, missed).await;
    start(secure, stolen).await;
    until(|| hears_of(secure, &thiefs_token)).await;

    kill(secure, stolen).await;
    inject(secure, Fault::Heal).await;
    start(secure, heir).await;
    let operator = &root_token(secure);
    for node in (0..4).rev() {
        assert_eq!(verdict(secure, node, operator).await, 200);
        assert_eq!(verdict(secure, node, &thiefs_token).await, 401);
    }
}

/// Whether the fourth node lists the token.
fn hears_of(secure: &Secure, token: &str) -> bool {
    let listed = secure.running.try_command(&format!("token list --via {}", secure.running.nodes[3].name));
    String::from_utf8_lossy(&listed.stdout).contains(&Hash::of(token.as_bytes()).id())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_revoked_although_another_has_the_same_id() {
    let secure = &Secure::start().await;
    let (node, (secret, hash)) = (&secure.running.nodes[4], Hash::draw());
    let config = fs::read_to_string(&node.config).unwrap();
    let listed =
        || serde_json::from_str::<Vec<ListedToken>>(&secure.running.command("token list --json")).unwrap();
    for planted in [hash.to_hex(), format!("{:0<64}", hash.id())] {
        kill(secure, node).await;
        let line = format!("recovery_token_hash = {planted:?}\nroot_token_hash");
        fs::write(&node.config, config.replace("root_token_hash", &line)).unwrap();
        start(secure, node).await;
        heal(secure).await;
    }
    until(|| listed().iter().filter(|token| token.id.starts_with(&hash.id())).count() == 2).await;
    assert_eq!(verdict(secure, 0, &secret).await, 200);
    secure.running.command(&format!("token revoke {}", hash.id()));
    assert_eq!(verdict(secure, 0, &secret).await, 401);
}

/// The steps are those of "If a key was stolen". One node is away throughout, and a client is served after each step.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_authority_serves_clients_throughout_and_names_the_node_that_was_away() {
    let secure = &Secure::start().await;
    let (running, (away, present)) = (&secure.running, secure.running.nodes.split_last().unwrap());
    let (certs, new) = (running.dir.path().join("certs"), running.dir.path().join("new"));
    let every_node_serves = async || {
        for node in present {
            succeeds(secure, &format!("token create --access read --all-projects --via {}", node.name)).await;
        }
    };
    kill(secure, away).await;

    // In a demo, the nodes and the command line share one file of authorities.
    let mut flags = vec!["--new-authority"];
    flags.extend(running.nodes.iter().map(|node| node.name.as_str()));
    certify(secure, &new, &flags);
    let trust = |authorities: &[&[u8]]| {
        fs::write(certs.join("draft"), authorities.concat()).unwrap();
        fs::rename(certs.join("draft"), certs.join("ca.pem")).unwrap();
    };
    let new_authority = fs::read(new.join("ca.pem")).unwrap();
    trust(&[&secure.ca, &new_authority]);
    fs::copy(new.join("ca.key"), certs.join("ca.key")).unwrap();
    for node in present {
        kill(secure, node).await;
        for file in ["pem", "key"].map(|kind| format!("{}.{kind}", node.name)) {
            fs::copy(new.join(&file), certs.join(&file)).unwrap();
        }
        start(secure, node).await;
        every_node_serves().await;
    }
    trust(&[&new_authority]);
    every_node_serves().await;

    let listed = running.try_command("token list");
    assert!(
        String::from_utf8_lossy(&listed.stderr).contains(&away.name),
        "the list hides that it is incomplete"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_expires_soon_shows_in_the_status() {
    let secure = &Secure::start().await;
    assert!(!secure.running.command("status").contains("certificate"));
    let name = &secure.running.nodes[0].name;
    certify(secure, &secure.running.dir.path().join("certs"), &[name, "--days", "30"]);
    until(|| secure.running.command("status").contains(&format!("{name}.pem expires within 30 days"))).await;
}
