//! Deleted data leaves a backup, and no node claims a file that the backup lacks.

use std::fs;

use quorate_lab::Region::UsEast;

use super::Desk;
use super::faults::URL;
use super::store::Fate;
use crate::rig::{Rig, eventually};

/// Whether any file of a backup has this text, in a block's entries or images, or as it is.
fn is_in(files: impl IntoIterator<Item = Vec<u8>>, marker: &str) -> bool {
    let has = |bytes: &[u8]| bytes.windows(marker.len()).any(|it| it == marker.as_bytes());
    let has_block = |rest: &[u8]| {
        let frame = quorate_storage::zstd::is_frame(rest).then_some(rest).into_iter();
        let mut blocks = frame.flat_map(|rest| {
            (1..=rest.len()).find_map(|end| quorate_storage::zstd::decompress(&rest[..end], 1 << 20))
        });
        blocks.any(|block| has(&block))
    };
    files.into_iter().any(|file| has(&file) || (0..file.len()).any(|start| has_block(&file[start..])))
}

/// Bugs 9253 and 9356.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_the_store_refuses_deletes_status_says_so_and_afterwards_an_erased_user_leaves() {
    let (desk, store) = Desk::with_store();
    let _server = desk.serve("");
    let has_ada = || is_in(store.files.lock().unwrap().values().cloned(), "lovelace");
    desk.run("quorate put User/lovelace/Contact/lovelace name=lovelace && quorate put User/bob");
    desk.run(&format!("quorate backup start --to {URL} --retention 1s && quorate backup wait"));
    assert!(has_ada());
    store.decide_by(|request| if request.method == "POST" { Fate::Status(403) } else { Fate::Served });
    desk.run("quorate erase User/lovelace");
    let after_a_round = || {
        desk.run("quorate backup wait");
        desk.status("")
    };
    eventually("status names the refusal", async || after_a_round()["undeleted"].is_string()).await;
    assert!(has_ada() && desk.status("")["oldest_deleted_seconds"].is_u64());

    store.decide_by(|_| Fate::Served);
    eventually("no garbage is left", async || after_a_round()["oldest_deleted_seconds"].is_null()).await;
    assert!(!has_ada());
    assert!(desk.restored(URL).contains("bob"));
}

/// Bug 10851.
#[test]
fn erasures_are_listed_although_the_backup_does_not_get_on() {
    let (desk, store) = Desk::with_store();
    let _server = desk.serve("");
    desk.run(&format!("quorate put User/ada && quorate backup start --to {URL} && quorate backup wait"));
    let before = super::now();
    desk.run("quorate erase User/ada && quorate backup wait");
    store.decide_by(|it| if it.method == "PUT" { Fate::Status(403) } else { Fate::Served });
    desk.refuses(
        &format!("quorate backup erasures --from {URL} --since {before} > list"),
        "may lack erasures",
    );
    desk.run("grep User/ada list");
}

/// Bug 9251. One node's store is a copy of the real one, as an old folder beneath a lost mount is.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_node_writes_to_a_copy_of_the_backup_does_not_count() {
    let ((desk, store), (other, copy)) = (Desk::with_store(), Desk::with_store());
    let credentials = other.path().join("backup.env");
    let install = |of: &Desk| {
        let lines = String::from_iter(of.variables.iter().map(|(name, value)| format!("{name}={value}\n")));
        fs::write(other.path().join("draft"), lines).unwrap();
        fs::rename(other.path().join("draft"), &credentials).unwrap();
    };
    install(&desk);
    let rig = Rig::start_with(|options| {
        options.shards = Some(10);
        let file = credentials.clone().into();
        options.environment.push(("eu-west-1".into(), "QUORATE_BACKUP_CREDENTIALS_FILE".into(), file));
    })
    .await;
    desk.equip(&rig);
    let at = format!("--endpoint {}", rig.node(UsEast).endpoint);
    let write = |id| {
        let line = |user| {
            format!(
                r#"{{"key":{{"path":[{{"kind":"User","id":"{user}"}},{{"kind":"Message","id":"{id}"}}]}}}}"#
            )
        };
        fs::write(desk.path().join("lines"), Vec::from_iter((1..=100).map(line)).join("\n")).unwrap();
        desk.run(&format!("quorate import lines {at}"));
    };
    write(1);
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    *copy.files.lock().unwrap() = store.files.lock().unwrap().clone();
    install(&other);
    write(2);
    desk.run(&format!("quorate backup wait {at}"));
    assert_eq!(desk.restored(URL).lines().count(), 200);
}
