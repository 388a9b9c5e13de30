//! The backup's key and the store's credentials, which the nodes have for themselves.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex};

use quorate_lab::Fault;

use super::Desk;
use super::faults::URL;
use super::store::{Fate, Store};
use crate::released::{start_without, take_turn};
use crate::rig::{Rig, eventually};

fn holds(path: &Path, secret: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(mut entries) => entries.any(|it| holds(&it.unwrap().path(), secret)),
        Err(_) => std::fs::read(path).unwrap_or_default().windows(secret.len()).any(|it| it == secret),
    }
}

/// The key and the secret access key of a desk, as a node would store them.
fn secrets_of(desk: &Desk) -> [Vec<u8>; 2] {
    let file = std::fs::read(desk.path().join("key")).unwrap();
    [quorate_backup::Location::new(URL, Some(&file)).unwrap().key.unwrap().into(), b"made-up".into()]
}

/// From now on the store serves only this access key. Returns the others that it is shown.
fn admit_only(store: &Store, name: &'static str) -> Arc<Mutex<BTreeSet<String>>> {
    let refused = Arc::<Mutex<BTreeSet<_>>>::default();
    let note = refused.clone();
    store.decide_by(move |request| {
        match request.headers["authorization"].split(['=', '/']).nth(1).unwrap() {
            shown if shown == name => Fate::Served,
            shown => (note.lock().unwrap().insert(shown.into()), Fate::Status(403)).1,
        }
    });
    refused
}

/// Bugs 5343 and 6403.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_nodes_use_secrets_of_their_own_and_store_none() {
    let (desk, store) = Desk::with_store();
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(4))).await;
    let dir = rig.demo.dir().display();
    let start = format!(
        "export AWS_ACCESS_KEY_ID=operator; quorate backup start --to {URL} --key-file key --dir {dir}"
    );
    desk.refuses(&start, "these lack some: us-east-1, us-central-1, us-west-1");
    desk.refuses(
        &format!("openssl rand -hex 32 > {dir}/backup.key; {start}"),
        "backup.key: it has another key",
    );
    desk.refuses(&format!("cp key {dir}/backup.key; {start}"), "backup.env or in the node's environment");
    assert!(store.files.lock().unwrap().is_empty());

    let (at, refused) = (desk.equip(&rig), admit_only(&store, "made-up"));
    // A silent node keeps no backup from starting.
    rig.inject(Fault::Kill { node: rig.nodes[2].name.clone() }).await;
    assert!(desk.run(&start).contains("(encrypted") && refused.lock().unwrap().is_empty());
    rig.mend().await;

    desk.run(&format!("sed -i '/KEY_ID/s/made-up/rotated/' {dir}/backup.env"));
    admit_only(&store, "rotated");
    desk.run(&format!("quorate put User/ada {at} && quorate backup wait {at} && quorate backup stop {at}"));
    store.decide_by(|_| Fate::Served);
    desk.refuses(&format!("quorate backup verify --from {URL}"), "says that it is encrypted");
    assert!(desk.restored(&format!("{URL} --key-file key")).contains("ada"));
    for (node, secret) in rig.nodes.iter().flat_map(|node| secrets_of(&desk).map(|it| (node, it))) {
        assert!(!holds(&node.data, &secret), "{}", node.name);
    }
}

#[test]
fn a_single_node_says_how_to_give_it_the_key() {
    let desk = Desk::new();
    let (start, server) =
        (format!("quorate backup start --to {} --key-file key", desk.url()), desk.serve(""));
    desk.refuses(&start, "Restart `quorate serve` with --key-file");
    drop(server);
    let server = desk.serve("--key-file key");
    desk.run(&start);
    drop(server);
    let _server = desk.serve("");
    desk.refuses("quorate backup status", "Restart `quorate serve` with --key-file");
    assert!(!holds(&desk.path().join("quorate-data"), &secrets_of(&desk)[0]));
}

/// Until the upgrade the map has the secrets, since nodes of the release before have no others.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_takes_the_secrets_out_of_the_map_once_every_node_has_its_own() {
    let ((desk, store), _turn) = (Desk::with_store(), take_turn(13).await);
    let rig = start_without(13, &[]).await;
    let dir = rig.demo.dir().display();
    let (at, upgrade) = (format!("--dir {dir}"), format!("quorate cluster upgrade --dir {dir}"));
    desk.run(&format!("quorate diverged keep Stopped/1 --project mail --region us-central {at}"));
    desk.run(&format!("quorate backup start --to {URL} --key-file key {at}"));
    // Bug 4110. The map takes no credentials that cannot write.
    store.decide_by(|it| match it.method == "PUT" && it.headers["authorization"].contains("=reader/") {
        true => Fate::Status(403),
        false => Fate::Served,
    });
    let start =
        format!("export AWS_ACCESS_KEY_ID=reader; quorate backup start --to {URL} --key-file key {at}");
    desk.refuses(&start, "the backup was not started");
    desk.run(&format!("quorate put User/sooner {at} && quorate backup wait {at}"));

    desk.refuses(&upgrade, &format!("the backup's key is not in {dir}/backup.key"));
    desk.refuses(&format!("cp key {dir}/backup.key; {upgrade}"), "there are no credentials");
    desk.equip(&rig);
    desk.run(&format!("sed -i '/KEY_ID/s/made-up/own/' {dir}/backup.env"));
    admit_only(&store, "made-up");
    desk.refuses(&upgrade, "403");
    desk.run(&format!("quorate backup wait {at}"));

    store.decide_by(|_| Fate::Served);
    assert!(desk.run(&format!("{upgrade} 2>&1")).contains("revoke those credentials"));
    admit_only(&store, "own");
    desk.run(&format!("quorate put User/later {at} && quorate backup wait {at}"));
    assert!(desk.run(&format!("quorate backup status {at}")).contains("(encrypted"));
    store.decide_by(|_| Fate::Served);
    assert!(desk.restored(&format!("{URL} --key-file key")).contains("later"));

    // A node that is filled from its peers now gets neither secret.
    let node = &rig.nodes[5];
    rig.inject(Fault::Wipe { node: node.name.clone() }).await;
    rig.mend().await;
    eventually("the backup goes on", async || desk.try_run(&format!("quorate backup wait {at}")).is_ok())
        .await;
    assert!(secrets_of(&desk).iter().all(|secret| !holds(&node.data, secret)));
}

/// The store refuses writes without a checksum, as a bucket with Object Lock does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_key_changes_without_a_new_copy_and_the_former_one_opens_no_later_file() {
    let (desk, store) = Desk::with_store();
    store.decide_by(|request| {
        match request.method != "PUT" || request.headers.contains_key("x-amz-checksum-sha256") {
            true => Fate::Served,
            false => Fate::Status(400),
        }
    });
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(4))).await;
    let (at, dir) = (desk.equip(&rig), rig.demo.dir().display());
    desk.run(&format!("quorate put User/ada {at} && quorate backup start --to {URL} --key-file key {at}"));
    let mut earlier = store.files.lock().unwrap().clone();
    earlier.retain(|name, _| name.contains("shards/"));

    for (key, user) in [("second", "bob"), ("third", "carol")] {
        let change = format!("quorate backup change-key --key-file {key} {at}");
        desk.refuses(&format!("openssl rand -hex 32 > {key}; {change}"), "backup.key.new");
        desk.run(&format!("cp {key} {dir}/backup.key.new && {change} && {change}"));
        desk.run(&format!("mv {dir}/backup.key.new {dir}/backup.key && quorate put User/{user} {at} && quorate backup wait {at}"));
    }
    desk.refuses(
        &format!("cp key {dir}/backup.key.new; quorate backup change-key --key-file key {at}"),
        "has had that key",
    );
    let status = desk.run(&format!("quorate backup status --json {at} && quorate backup stop {at}"));
    assert!(status.contains(r#""gaps":[]"#), "{status}");
    assert!(
        !earlier.is_empty()
            && earlier.iter().all(|(name, file)| store.files.lock().unwrap().get(name) == Some(file))
    );

    for former in ["key", "second"] {
        desk.refuses(
            &format!("quorate backup verify --from {URL} --key-file {former}"),
            "key has been changed",
        );
    }
    desk.run(&format!("quorate backup verify --from {URL} --key-file third"));
    let restored = desk.restored(&format!("{URL} --key-file third"));
    assert!(["ada", "bob", "carol"].iter().all(|user| restored.contains(user)), "{restored}");
}
