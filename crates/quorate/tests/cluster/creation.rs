//! Creating a cluster is an operator's act, and a node with an empty disk asks the cluster who it is.

use std::time::Duration;

use quorate_node::Progress;
use tonic::Code;

use crate::machines::{
    CLUSTER, Machine, SHARDS, all_become_ready, cluster, create, founders, newcomer, said,
};

const WAITING: &str = "quorate cluster create";

fn foundings(machine: &Machine) -> usize {
    machine.log().matches("founded this node's replicas").count()
}

async fn shards_held(desk: &Machine, name: &str) -> usize {
    let progress: Progress = serde_json::from_str(&desk.order("cluster list --json").await.unwrap()).unwrap();
    progress.nodes.iter().find(|node| node.name == name).unwrap().held
}

#[tokio::test]
async fn creation_needs_every_founder_and_their_agreement() {
    let mut nodes = founders();
    nodes[..4].iter_mut().for_each(Machine::start);
    for node in &nodes[..4] {
        node.complains(WAITING).await;
        assert!(quorate_lab::get(&node.endpoint(), "/livez").await.is_ok());
    }
    let status = nodes[0].client().count(1).await.unwrap_err();
    assert!(status.code() == Code::Unavailable && status.message().contains(WAITING), "{status}");
    assert_eq!(nodes[0].client().rollback("any".into()).await.unwrap_err().code(), Code::Unknown);
    assert!(nodes[1].create(0).await.unwrap_err().contains("eu-east-1"));

    nodes[4].founders.push(("eu-east-2".into(), "127.0.0.1:1".into()));
    nodes[4].start();
    assert!(nodes[1].create(60).await.unwrap_err().contains("different `founders`"));
    assert!(nodes.iter().all(|node| foundings(node) == 0));

    nodes[4].kill().await;
    nodes[4].founders.pop();
    nodes[4].start();
    assert!(nodes[1].create(60).await.unwrap().contains("Created"));
    all_become_ready(&nodes).await;
    assert!(nodes[2].create(0).await.unwrap().contains("already created"));
}

/// Each round kills the commands and the founders a little later, until one round has created the cluster.
#[tokio::test]
async fn creation_may_be_run_everywhere_at_once_and_be_interrupted() {
    let mut nodes = founders();
    for round in 0.. {
        nodes.iter_mut().for_each(Machine::start);
        for node in &nodes {
            node.complains("not ready").await;
        }
        if round == 0 {
            let refusal = nodes[0].client().count(1).await.unwrap_err();
            assert!(
                refusal.message().contains("not ready") && refusal.message().contains(" (call "),
                "{refusal}"
            );
        }
        let commands: Vec<_> = nodes.iter().map(|node| node.begin_create(60)).collect();
        tokio::time::sleep(Duration::from_millis(3 * round * round)).await;
        drop(commands);
        for node in &mut nodes {
            node.power_off().await;
        }
        if nodes[0].log().contains("created the cluster") {
            break;
        }
    }
    nodes.iter_mut().for_each(Machine::start);
    for command in nodes.iter().map(|node| node.begin_create(60)).collect::<Vec<_>>() {
        said(command.wait_with_output().await.unwrap()).unwrap();
    }
    all_become_ready(&nodes).await;
    nodes[0].client().mark(1, 1).await.unwrap();
    for node in &nodes {
        assert_eq!(node.count(1).await, 1);
    }
}

/// Fault 21. The two wiped founders and the one that is left would be a majority.
#[tokio::test]
async fn wiped_founders_never_found_their_replicas_again() {
    let mut nodes = cluster().await;
    for node in &mut nodes {
        node.kill().await;
    }
    for node in &mut nodes[..2] {
        node.wipe().await;
        node.start();
        node.complains(WAITING).await;
    }
    assert!(nodes[0].create(0).await.unwrap_err().contains("every founder must be running"));

    nodes[2].start();
    assert!(nodes[0].create(60).await.unwrap().contains("already created"));
    for node in &nodes[..2] {
        node.complains("is recovering").await;
    }
    assert!(nodes[0].client().mark(2, 1).await.is_err());

    nodes[3..].iter_mut().for_each(Machine::start);
    all_become_ready(&nodes).await;
    assert_eq!(nodes[0].count(1).await, 1);
    assert!(nodes.iter().all(|node| foundings(node) == 1));
}

/// The image has the disk's half of the ticket, and none of the votes that the founder has cast since.
#[tokio::test]
async fn an_image_from_before_creation_recovers_before_it_votes() {
    let mut nodes = founders();
    nodes[0].start();
    nodes[0].complains(WAITING).await;
    nodes[0].kill().await;
    let image = nodes[0].duplicate();
    create(&mut nodes).await;

    for index in [0, 3, 4] {
        nodes[index].power_off().await;
    }
    std::fs::remove_dir_all(nodes[0].data()).unwrap();
    std::fs::rename(image.data(), nodes[0].data()).unwrap();
    nodes[0].start();
    nodes[0].complains("is recovering").await;
    assert!(nodes[0].client().mark(2, 1).await.is_err());
    nodes[3..].iter_mut().for_each(Machine::start);
    assert_eq!(nodes[0].count(1).await, 1);
}

/// The machine has not been rebooted, so its freshness counter knows of the votes that the image lacks.
#[tokio::test]
async fn vouching_is_refused_for_an_image_from_before_creation_on_its_running_machine() {
    let mut nodes = founders();
    nodes[0].start();
    nodes[0].complains(WAITING).await;
    nodes[0].kill().await;
    let image = nodes[0].duplicate();
    create(&mut nodes).await;

    for index in [0, 3, 4] {
        nodes[index].kill().await;
    }
    std::fs::remove_dir_all(nodes[0].data()).unwrap();
    std::fs::rename(image.data(), nodes[0].data()).unwrap();
    for _ in 0..2 {
        nodes[0].start();
        nodes[0].complains("is recovering").await;
        let said = nodes[0].order("vouch us-east-1").await;
        assert!(said.as_ref().is_err_and(|why| why.contains("freshness counter")), "{said:?}");
        nodes[0].kill().await;
    }
}

/// Fault 25, and what becomes of a disk from the first creation.
#[tokio::test]
async fn a_second_creation_from_the_same_files_works_and_never_mixes_with_the_first() {
    let mut nodes = cluster().await;
    let first = nodes[0].client().allocate_id().await.unwrap();
    for node in &mut nodes {
        node.kill().await;
    }
    let mut leftover = nodes[4].duplicate();
    // The freshness counters stay in memory.
    nodes.iter().for_each(|node| std::fs::remove_dir_all(node.data()).unwrap());
    create(&mut nodes).await;
    assert_ne!(nodes[0].client().allocate_id().await.unwrap(), first, "bug 1350");

    nodes[4].kill().await;
    leftover.host = nodes[4].host;
    leftover.start();
    leftover.complains("different clusters").await;
    assert!(leftover.client().count(1).await.is_err());
}

/// Faults 19 and 23.
#[tokio::test]
async fn an_empty_node_takes_nothing_from_its_own_list_of_founders() {
    let mut nodes = cluster().await;
    let mut successor = Machine::new("us-east-2");
    successor.founders = nodes[0].founders.clone();
    successor.founders[0] = (successor.name.clone(), successor.peer());
    successor.start();
    successor.becomes_ready().await;
    assert_eq!(shards_held(&successor, "us-east-2").await, 0);
    assert!(successor.create(0).await.unwrap().contains("already created"));

    successor.order("cluster add us-east-2 --at-once 4").await.unwrap();
    successor.order("cluster drain us-east-1 --at-once 4").await.unwrap();
    nodes[0].wipe().await;
    successor.wipe().await;
    successor.start();
    successor.becomes_ready().await;
    assert_eq!(shards_held(&successor, "us-east-2").await, SHARDS);

    // With two other regions off, a read succeeds only if the successor really has its replicas.
    for node in &mut nodes[1..3] {
        node.kill().await;
    }
    assert_eq!(successor.count(1).await, 1);
}

#[tokio::test]
async fn with_tls_only_a_certificate_of_the_cluster_can_create_it_or_join_it() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let certify = |machine: &mut Machine, authority: &std::path::Path| {
        let files = quorate_node::issue_certificate(authority, CLUSTER, &machine.name, &[], 1).unwrap();
        let ca = ours.path().join("ca.pem");
        machine.settings = format!("tls = {{ ca = {ca:?}, cert = {:?}, key = {:?} }}", files.cert, files.key);
    };
    [&ours, &theirs].iter().for_each(|dir| quorate_node::create_authority(dir.path(), CLUSTER).unwrap());
    let mut nodes = founders();
    for node in &mut nodes {
        certify(node, ours.path());
        node.start();
        node.complains(WAITING).await;
    }
    let mut stranger = Machine::new("us-east-1");
    stranger.founders = nodes[0].founders.clone();
    assert!(stranger.create(0).await.is_err());
    certify(&mut stranger, theirs.path());
    assert!(stranger.create(0).await.is_err());
    assert!(nodes[3].create(60).await.unwrap().contains("Created"));
    all_become_ready(&nodes).await;

    // A certificate is valid for its name in any case, so that must not make a new member.
    let mut twin = newcomer("US-EAST-1", &nodes);
    twin.settings = nodes[0].settings.clone();
    twin.start();
    twin.complains("only in case").await;
}

#[tokio::test]
async fn idle_connections_do_not_fail_the_liveness_of_a_node_that_waits() {
    let mut machine = crate::machines::founders().remove(0);
    machine.start();
    let is_alive = async || quorate_lab::get(&machine.endpoint(), "/livez").await.is_ok();
    crate::rig::eventually("the node listens", is_alive).await;
    let _idle: Vec<_> = (0..300).map(|_| std::net::TcpStream::connect(machine.endpoint()).unwrap()).collect();
    assert!(is_alive().await);
}

/// Bug 2662.
#[tokio::test]
async fn no_founder_asks_for_a_creation_once_the_command_has_returned() {
    let mut nodes = founders();
    nodes.iter_mut().for_each(Machine::start);
    for node in &nodes {
        node.complains(WAITING).await;
    }
    nodes[0].create(60).await.unwrap();
    for answer in futures_util::future::join_all(nodes.iter().map(Machine::readiness)).await {
        assert!(!answer.as_ref().is_err_and(|why| why.contains(WAITING)), "{answer:?}");
    }
}
