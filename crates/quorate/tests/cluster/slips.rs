//! The mistakes in `check/coverage.tsv` that no other test shows.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::machines::{Machine, SHARDS, all_become_ready, cluster, founders, newcomer, said};
use crate::recovery::run;
use crate::rig::{BINARY, eventually};

fn files_in(folder: &Path) -> BTreeSet<std::ffi::OsString> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name()).collect()
}

async fn is_refused(node: &mut Machine, words: &str) {
    let before = node.log().len();
    node.start();
    eventually(&format!("its log says {words:?}"), async || node.log()[before..].contains(words)).await;
    node.kill().await;
}

/// With two regions off, the node comes back only if the refusals have left its counter alone (bug 260).
#[tokio::test]
async fn a_start_with_another_folder_or_shape_is_refused_and_changes_nothing() {
    let mut nodes = cluster().await;
    let mut second = newcomer("us-east-2", &nodes);
    std::os::unix::fs::symlink(nodes[0].data(), second.data()).unwrap();
    is_refused(&mut second, "another process is using").await;

    for index in [0, 3, 4] {
        nodes[index].kill().await;
    }
    is_refused(&mut second, "belongs to node us-east-1").await;
    let right = nodes[0].shape;
    for wrong in [(SHARDS, 4), (2 * SHARDS, right.1)] {
        nodes[0].shape = wrong;
        is_refused(&mut nodes[0], "the number cannot change").await;
    }
    nodes[0].shape = right;
    nodes[0].start();
    assert_eq!(nodes[0].count(1).await, 1);
}

/// Bug 773.
#[tokio::test]
async fn a_start_with_another_nodes_folder_leaves_its_files_as_they_are() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let (mut second, state) = (newcomer("us-east-2", &nodes), nodes[0].data().join("state"));
    std::os::unix::fs::symlink(nodes[0].data(), second.data()).unwrap();
    let segments = || {
        let names = files_in(&state).into_iter();
        Vec::from_iter(names.filter(|name| name.to_string_lossy().starts_with("votes-0")))
    };
    let before = segments();
    is_refused(&mut second, "belongs to node us-east-1").await;
    let after = segments();
    nodes[0].start();
    assert_eq!(nodes[0].count(1).await, 1);
    drop((nodes, second));
    assert_eq!(before, after, "the refused start has changed the store's files");
}

/// Bug 852. A link that leads to itself can never be opened, like a file whose inode is damaged.
#[tokio::test]
async fn a_node_starts_although_its_stores_label_cannot_be_opened() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let label = nodes[0].data().join("state/LABEL");
    fs::remove_file(&label).unwrap();
    std::os::unix::fs::symlink(&label, &label).unwrap();
    nodes[0].start();
    nodes[0].becomes_ready().await;
    assert_eq!(nodes[0].count(1).await, 1);
}

/// Bug 770. In `docs/operations.md`, `data` is a link to the disk, so the two settings name one folder in two ways.
#[tokio::test]
async fn a_counter_inside_the_data_folder_is_refused_under_any_name() {
    let (mut node, disk) = (founders().remove(0), TempDir::new().unwrap());
    std::os::unix::fs::symlink(disk.path(), node.data()).unwrap();
    for inside in
        [disk.path().into(), disk.path().join("not/made/yet"), "memory/../data".into(), "new/../data".into()]
    {
        node.settings = format!("durable_counter_dir = {inside:?}");
        is_refused(&mut node, "`durable_counter_dir` is inside `data`").await;
    }
    node.settings.clear();
    fs::remove_dir(node.memory()).unwrap();
    std::os::unix::fs::symlink(disk.path(), node.memory()).unwrap();
    is_refused(&mut node, "`counter_dir` is inside `data`").await;
    assert!(files_in(disk.path()).is_empty());
}

/// Bug 776.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts a file system: run it under `unshare --map-root-user --mount`"]
async fn a_counter_is_refused_inside_a_second_mount_of_the_data_folder() {
    let (mut node, second) = (founders().remove(0), TempDir::new().unwrap());
    fs::create_dir(node.data()).unwrap();
    run("mount", "--bind", &[&node.data(), second.path()]);
    node.settings = format!("durable_counter_dir = {:?}", second.path().join("counter"));
    is_refused(&mut node, "`durable_counter_dir` is inside `data`").await;
    run("umount", "--lazy", &[second.path()]);
}

/// Bug 771. No supervisor starts the process again here.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_outwaits_a_disk_whose_syncs_fail() {
    let (mut nodes, dir) = (cluster().await, TempDir::new().unwrap());
    let (library, switch) = (dir.path().join("failing_syncs.so"), dir.path().join("switch"));
    let source = dir.path().join("failing_syncs.c");
    fs::write(&source, include_str!("failing_syncs.c")).unwrap();
    run("cc", "-shared -fPIC -o", &[&library, &source]);
    nodes[0].kill().await;
    fs::write(&switch, "").unwrap();
    nodes[0].start_with(&[("LD_PRELOAD", &library), ("FAIL_SYNCS", &switch)]);
    nodes[0].complains("it will start when the disk works").await;
    assert_eq!(nodes[1].count(1).await, 1);
    fs::remove_file(&switch).unwrap();
    assert_eq!(nodes[0].count(1).await, 1);
}

/// Bug 772.
#[test]
fn cert_writes_nothing_if_it_refuses_any_of_its_names() {
    let dir = TempDir::new().unwrap();
    let cert = |words: &str| {
        let mut command = Command::new(BINARY);
        said(
            command
                .args(["cert", "--cluster", "ours", "--dir"])
                .arg(dir.path())
                .args(words.split(' '))
                .output()
                .unwrap(),
        )
    };
    let is_refused = |words: &str| {
        let contents =
            || Vec::from_iter(files_in(dir.path()).iter().map(|it| fs::read(dir.path().join(it)).unwrap()));
        let before = contents();
        cert(words).unwrap_err();
        assert!(before == contents(), "`cert {words}` was refused, and has written files");
    };
    for words in [
        "--new-authority a b_c",
        "--new-authority ca",
        "--new-authority a --host b.ours.quorate",
        "--new-authority a --host é",
    ] {
        is_refused(words);
    }
    cert("--new-authority a").unwrap();
    for words in ["a b_c", "b ca", "--clients-only --host db.example balancer a"] {
        is_refused(words);
    }
}

#[tokio::test]
async fn a_damaged_store_that_is_restored_without_need_or_deleted_early_does_no_harm() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    fs::write(nodes[0].data().join("state/DAMAGED"), "a bad bit").unwrap();
    assert_eq!(nodes[1].count(1).await, 1);
    assert_eq!(nodes[1].client().mark(1, 2).await.unwrap(), 2);
    for node in &mut nodes[3..] {
        node.kill().await;
    }
    let (waits, kept) = ("2 answer, 2 in good standing", nodes[0].data().join("damaged"));
    nodes[0].start();
    nodes[0].complains(waits).await;
    nodes[0].kill().await;
    nodes[0].restore_store(&kept).await.unwrap();
    nodes[0].start();
    nodes[0].complains(waits).await;

    fs::remove_dir_all(kept).unwrap();
    nodes[3..].iter_mut().for_each(Machine::start);
    all_become_ready(&nodes).await;
    assert_eq!(nodes[0].count(1).await, 2);
}

#[tokio::test]
async fn a_spare_that_is_switched_off_stays_a_member_until_it_is_retired() {
    let nodes = cluster().await;
    let mut spare = newcomer("us-east-2", &nodes);
    spare.start();
    spare.becomes_ready().await;
    spare.kill().await;
    let is_listed = async || nodes[0].order("status").await.unwrap_or_else(|said| said).contains("us-east-2");
    eventually("it is listed", is_listed).await;
    assert!(nodes[0].order("cluster replace us-east-2").await.unwrap().contains("retired"));
}

/// Bug 2500.
#[tokio::test]
async fn a_node_leaves_its_own_retirement_to_another() {
    let nodes = cluster().await;
    let mut spare = newcomer("us-east-2", &nodes);
    spare.start();
    spare.becomes_ready().await;
    let said = spare.order("cluster replace us-east-2").await.unwrap_err();
    assert!(said.contains("give the order to another node"), "{said}");
    assert!(!spare.order("cluster list").await.unwrap().contains("retired"));
    assert!(nodes[0].order("cluster replace us-east-2").await.unwrap().contains("retired"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts a file system: run it under `unshare --map-root-user --mount`"]
async fn a_node_waits_while_its_counter_dir_is_full() {
    let mut nodes = cluster().await;
    nodes[0].kill().await;
    let (memory, ballast) = (nodes[0].memory(), nodes[0].memory().join("ballast"));
    run("mount", "-t tmpfs -o size=64k tmpfs", &[&memory]);
    let fill = || fs::write(&ballast, [1; 128 << 10]).unwrap_err();
    fill();
    nodes[0].start();
    nodes[0].complains("us-east-1.counter").await;
    fs::remove_file(&ballast).unwrap();
    nodes[0].becomes_ready().await;

    fill();
    for node in &mut nodes[3..] {
        node.kill().await;
    }
    eventually("a write succeeds", async || nodes[0].client().mark(1, 2).await.is_ok()).await;
    run("umount", "--lazy", &[&memory]);
}

/// Bug 3075.
#[test]
fn new_node_refuses_another_spelling_of_a_taken_host() {
    let folder = tempfile::TempDir::new().unwrap();
    let run = |line| crate::serve::quorate(folder.path(), line);
    run("cluster init --secure a=127.0.0.1 b=127.0.0.2 c=127.0.0.3").unwrap();
    run("cluster new-node a=127.0.0.1").unwrap_err();
    run("cluster new-node a=localhost").expect_err("two nodes have one address");
    run("cluster new-node a=LocalHost:9091:8081").expect_err("two nodes have one port for clients");
    run("cluster new-node a=localhost:9091:8091").unwrap();
}
