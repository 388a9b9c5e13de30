//! What a thief can do with a node's files, and the remedy in docs/security.md.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quorate_api::admin::ListedToken;
use quorate_call::Hash;
use quorate_lab::{Fault, NodeInfo};
use quorate_storage::{Options, Store};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConnection, StreamOwned};
use tonic::Code;

use crate::BINARY;
use crate::calls::add;
use crate::revocation::{NEW_ADMIN, add_spare, heal, inject, lose_counter, try_post, until, with_few_shards};
use crate::security::{Secure, trusting};

async fn kill(secure: &Secure, node: &NodeInfo) {
    inject(secure, Fault::Kill { node: node.name.clone() }).await;
}

async fn start(secure: &Secure, node: &NodeInfo) {
    inject(secure, Fault::Start { node: node.name.clone() }).await;
}

pub fn open_store(node: &NodeInfo) -> Store {
    let cluster = quorate_node::Config::load(&node.config).unwrap().cluster;
    let options = Options { shards: cluster.shards, partitions: cluster.partitions, cache_bytes: 8 << 20 };
    Store::open(&node.data, &options).unwrap().0
}

pub fn root_token(secure: &Secure) -> String {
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

/// A thief needs a stored list of tokens whose secret it knows, and takes that from a cluster of its own.
async fn forge_list() -> (String, Vec<u8>) {
    let private = with_few_shards().await;
    kill(&private, &private.running.nodes[0]).await;
    (root_token(&private), open_store(&private.running.nodes[0]).local("tokens").unwrap().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_nodes_files_plant_no_token_through_a_node_that_missed_the_retirement() {
    let (thiefs_token, thiefs_list) = forge_list().await;
    let secure = &Secure::start().await;
    let (america, [missed, stolen]) = secure.running.nodes.split_last_chunk().unwrap();
    let heir = &add_spare(secure, stolen.region).await;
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

/// Bug 560. The files of two retired nodes make a majority with one node that has missed both retirements.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_retirement_is_incomplete_while_a_node_has_missed_both() {
    let secure = &with_few_shards().await;
    let [.., missed, first, second] = &secure.running.nodes[..] else { unreachable!() };
    let mut orders = Vec::new();
    for stolen in [first, second] {
        let heir = add_spare(secure, stolen.region).await;
        orders.push(format!("cluster replace {} --with {}", stolen.name, heir.name));
    }
    heal(secure).await;
    kill(secure, missed).await;
    kill(secure, first).await;
    succeeds(secure, &orders[0]).await;
    kill(secure, second).await;
    until(|| {
        let output = secure.running.try_command(&orders[1]);
        assert!(!output.status.success(), "the retirement was called complete");
        String::from_utf8_lossy(&output.stderr).contains(&format!("have not heard of that: {}", missed.name))
    })
    .await;
    start(secure, missed).await;
    succeeds(secure, &orders[1]).await;
}

/// The files are those of one moment, as from a backup, so the three nodes take each other for members. The token
/// must never reach the true cluster. Only the last assertion, about the wiped node while it is deceived, is expected to fail.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue 570:")]
async fn known_issue_570_three_retired_nodes_files_plant_no_token_through_a_wiped_node() {
    let (thiefs_token, thiefs_list) = forge_list().await;
    let secure = &with_few_shards().await;
    let ([honest, wiped], stolen) = secure.running.nodes.split_first_chunk().unwrap();
    let (backup, mut counters, mut heirs) =
        (|node: &NodeInfo| node.data.with_extension("backup"), vec![], vec![]);
    for node in stolen {
        heirs.push(add_spare(secure, node.region).await);
    }
    heal(secure).await;
    for node in stolen {
        kill(secure, node).await;
    }
    for node in stolen {
        assert!(Command::new("cp").arg("-a").args([&node.data, &backup(node)]).status().unwrap().success());
        let counter = lose_counter(node);
        counter.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
        counters.extend(counter);
        start(secure, node).await;
    }
    heal(secure).await;
    for (node, heir) in stolen.iter().zip(&heirs) {
        kill(secure, node).await;
        succeeds(secure, &format!("cluster replace {} --with {}", node.name, heir.name)).await;
    }

    for node in heirs.iter().chain([honest]) {
        kill(secure, node).await;
    }
    inject(secure, Fault::Wipe { node: wiped.name.clone() }).await;
    counters.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    for node in stolen {
        fs::remove_dir_all(&node.data).unwrap();
        fs::rename(backup(node), &node.data).unwrap();
        open_store(node).set_local("tokens", &thiefs_list).unwrap();
        start(secure, node).await;
    }
    start(secure, wiped).await;
    let is_honoured_meanwhile = verdict(secure, 1, &thiefs_token).await == 200;

    for node in stolen.iter().chain([wiped]) {
        kill(secure, node).await;
    }
    for node in heirs.iter().chain([honest, wiped]) {
        start(secure, node).await;
    }
    for node in [1, 0] {
        assert_eq!(verdict(secure, node, &root_token(secure)).await, 200);
        assert_eq!(
            verdict(secure, node, &thiefs_token).await,
            401,
            "the thief's token is in the true cluster"
        );
    }
    assert!(!is_honoured_meanwhile, "known issue 570: a member has honoured the thief's token");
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

/// Bug 4101. A renewed certificate arrives without its key.
#[tokio::test(flavor = "multi_thread")]
async fn a_failed_renewal_does_not_end_the_warning_of_expiry() {
    let secure = &with_few_shards().await;
    let (name, certs) = (&secure.running.nodes[0].name, secure.running.dir.path().join("certs"));
    let (renewed, expires) = (certs.with_extension("new"), format!("{name}.pem expires within 30 days"));
    certify(secure, &certs, &[name, "--days", "30"]);
    until(|| secure.running.command("status").contains(&expires)).await;
    assert!(std::process::Command::new("cp").arg("-r").args([&certs, &renewed]).status().unwrap().success());
    certify(secure, &renewed, &[name]);
    fs::copy(renewed.join(format!("{name}.pem")), certs.join(format!("{name}.pem"))).unwrap();
    let status = secure.running.command("status");
    assert!(status.contains(&expires) && status.contains("could not restart"), "{status}");
}

/// Bug 4106.
#[test]
fn no_error_quotes_a_private_key_that_was_saved_on_one_line() {
    let dir = tempfile::tempdir().unwrap();
    let run = |line: &str| {
        let output =
            std::process::Command::new(crate::BINARY).args(line.split(' ')).current_dir(&dir).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    run("cluster init --secure --out c a=127.0.0.1");
    let [key, cert] = ["key", "pem"].map(|kind| dir.path().join("c/certs/a-1").with_extension(kind));
    let one_line = fs::read_to_string(&key).unwrap().trim().replace('\n', " ");
    for file in [key, cert] {
        fs::write(file, &one_line).unwrap();
        let said = run("node --config c/a-1.toml");
        assert!(said.contains("lines of their own") && !said.contains("80, 82, 73"), "{said}");
    }
}

/// Whether a node's peer port lets the holder of a certificate through the TLS handshake.
fn accepts(node: &NodeInfo, authorities: &[u8], [cert, key]: &[Vec<u8>; 2]) -> bool {
    let (cert, key) = (CertificateDer::from_pem_slice(cert), PrivateKeyDer::from_pem_slice(key));
    let config = trusting(authorities).with_client_auth_cert(vec![cert.unwrap()], key.unwrap()).unwrap();
    let tls = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(&node.peer).unwrap());
    // In TLS 1.3 a caller hears of a refusal only when it reads. A node that accepts it hangs up on these words instead.
    _ = stream.write_all(&[0xff; 64]);
    let error = stream.read_to_end(&mut Vec::new()).err();
    match error.as_ref().and_then(|error| error.get_ref()?.downcast_ref::<rustls::Error>()) {
        Some(rustls::Error::AlertReceived(_)) => false,
        Some(error) => panic!("the handshake has failed at the caller: {error}"),
        None => true,
    }
}

/// All six steps of "If a key was stolen", with a node that is down until the last.
#[tokio::test(flavor = "multi_thread")]
async fn after_the_remedy_for_a_stolen_key_no_node_accepts_the_thiefs_token_or_certificate() {
    let secure = &mut with_few_shards().await;
    let heir = add_spare(secure, secure.running.nodes[4].region).await;
    secure.running.nodes.push(heir);
    heal(secure).await;
    let (nodes, dir) = (secure.running.nodes.clone(), secure.running.dir.path().to_owned());
    let (certs, new) = (dir.join("certs"), dir.join("new"));
    let ([missed, stolen, heir], present) = ([&nodes[3], &nodes[4], &nodes[5]], [0, 1, 2, 5]);
    let files = |node: &NodeInfo| ["pem", "key"].map(|kind| format!("{}.{kind}", node.name));
    let credentials = |node| files(node).map(|file| fs::read(certs.join(file)).unwrap());

    // The thief has the node's files, and as a member it brings in a token of its own.
    let (thiefs_certificate, (thiefs_token, hash)) = (credentials(stolen), Hash::draw());
    kill(secure, stolen).await;
    let line = format!("recovery_token_hash = {:?}\nroot_token_hash", hash.to_hex());
    let config = fs::read_to_string(&stolen.config).unwrap().replace("root_token_hash", &line);
    fs::write(&stolen.config, config).unwrap();
    start(secure, stolen).await;
    heal(secure).await;
    until(|| try_post(secure, 3, &thiefs_token, "/admin/tokens", NEW_ADMIN) == Some(200)).await;
    assert!(accepts(missed, &secure.ca, &thiefs_certificate));
    kill(secure, missed).await;

    // A client writes at each running node after every step. It repeats only what a node has refused as unavailable.
    let operator = &root_token(secure);
    let serve = async |secure: &Secure, running: &[usize]| {
        for &node in running {
            let (client, began) = (secure.client(node, "mail", Some(operator)), Instant::now());
            while let Err(error) = client.commit(None, &[add("a", 1)]).await {
                let may_pass = [Code::Unavailable, Code::DeadlineExceeded].contains(&error.code());
                assert!(may_pass && began.elapsed().as_secs() < 60, "node {node}: {error:?}");
                assert!(!format!("{error:?}").contains("InvalidCertificate"), "node {node}: {error:?}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    };
    let restart_in_turn = async |secure: &Secure, meanwhile: &dyn Fn(&NodeInfo)| {
        for node in present {
            kill(secure, &nodes[node]).await;
            meanwhile(&nodes[node]);
            serve(secure, &Vec::from_iter(present.into_iter().filter(|&other| other != node))).await;
            start(secure, &nodes[node]).await;
            serve(secure, &[node]).await;
        }
    };
    let renew = |node: &NodeInfo| {
        files(node).iter().for_each(|file| _ = fs::copy(new.join(file), certs.join(file)).unwrap())
    };
    // In a demo, the nodes and the command line share one file of authorities.
    let trust = |secure: &mut Secure, authorities: &[u8]| {
        fs::write(certs.join("draft"), authorities).unwrap();
        fs::rename(certs.join("draft"), certs.join("ca.pem")).unwrap();
        secure.ca = authorities.into();
    };

    // Step 1.
    kill(secure, stolen).await;
    succeeds(secure, &format!("cluster replace {} --with {}", stolen.name, heir.name)).await;
    serve(secure, &present).await;
    // Step 2.
    let others = nodes.iter().filter(|node| *node != stolen).map(|node| node.name.as_str());
    certify(secure, &new, &Vec::from_iter(["--new-authority"].into_iter().chain(others)));
    fs::copy(new.join("ca.key"), certs.join("ca.key")).unwrap();
    let new_authority = &fs::read(new.join("ca.pem")).unwrap();
    // Step 3.
    let both = &[&secure.ca[..], new_authority].concat();
    trust(secure, both);
    serve(secure, &present).await;
    // Step 4.
    restart_in_turn(secure, &renew).await;
    renew(missed);
    // Step 5.
    trust(secure, new_authority);
    restart_in_turn(secure, &|_| {}).await;
    // Step 6.
    let listed = secure.running.try_command("token list --json");
    assert!(String::from_utf8_lossy(&listed.stderr).contains(&missed.name));
    let unknown = serde_json::from_slice::<Vec<ListedToken>>(&listed.stdout).unwrap();
    for token in unknown.iter().filter(|token| token.name != "root") {
        until(|| {
            let said = secure.running.command(&format!("token revoke {} --json", token.id));
            serde_json::from_str::<serde_json::Value>(&said).unwrap()["provisional"] == false
        })
        .await;
    }
    // Even while it knows nothing of the retirement, the node that was down refuses the certificate.
    inject(secure, Fault::Wipe { node: missed.name.clone() }).await;
    inject(secure, Fault::Dark { region: missed.region }).await;
    start(secure, missed).await;
    until(|| TcpStream::connect(&missed.peer).is_ok()).await;
    assert!(!accepts(missed, both, &thiefs_certificate));
    inject(secure, Fault::Heal).await;

    for node in [0, 1, 2, 3, 5] {
        serve(secure, &[node]).await;
        assert_eq!(verdict(secure, node, &thiefs_token).await, 401);
        assert!(accepts(&nodes[node], both, &credentials(heir)));
        assert!(!accepts(&nodes[node], both, &thiefs_certificate));
    }
}

/// Bug 1356.
#[tokio::test(flavor = "multi_thread")]
async fn tokens_certificates_and_keys_that_were_saved_on_windows_work() {
    let secure = &with_few_shards().await;
    let (node, certs) = (&secure.running.nodes[0], secure.running.dir.path().join("certs"));
    let from_a_shell = |token| format!("\u{feff}{token}\r");
    let [root, other] = [root_token(secure), secure.token("--access read --all-projects")].map(from_a_shell);
    kill(secure, node).await;
    for path in fs::read_dir(&certs).unwrap().map(|it| it.unwrap().path()).chain([node.config.clone()]) {
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    start(secure, node).await;
    heal(secure).await;
    certify(secure, &certs, &["balancer", "--clients-only"]);
    let mut revoke = Command::new(BINARY);
    revoke.args(["token", "revoke", &other, "--endpoint", &node.endpoint]);
    let output = revoke.env("QUORATE_TOKEN", root).env("QUORATE_CA", certs.join("ca.pem")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
