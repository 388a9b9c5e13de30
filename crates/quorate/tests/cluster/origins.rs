//! A copied folder counts as a lost disk, and the very folder does not, wherever it is.

use quorate_lab::{Demo, DemoOptions};

use crate::copies::{
    FORKED, LOST, cluster_and_spare, ends_up_saying, kill, mark, no_data_has_crossed, power_off, salvage,
    start,
};
use crate::machines::{Machine, cluster, copy_folder, list_as_founders};
use crate::rig::BINARY;

const WAY_ON: &str = "`quorate cluster salvage --accept-data-loss`";

/// Bugs 262 and 463.
#[tokio::test]
async fn three_copies_serve_nothing_and_leave_their_originals_unharmed() {
    let mut nodes = cluster().await;
    kill(&mut nodes[..3]).await;
    let copies = Vec::from_iter(nodes[..3].iter().map(Machine::duplicate));
    let originals = Vec::from_iter(nodes.splice(..3, copies));
    list_as_founders(&mut nodes);
    // The second start has the counters that the first has made.
    for _ in 0..2 {
        start(&mut nodes[..3]);
        assert!(ends_up_saying(&nodes[0], LOST).await, "the copies serve");
        nodes[0].complains(WAY_ON).await;
        kill(&mut nodes[..3]).await;
    }
    nodes.splice(..3, originals);
    start(&mut nodes[..3]);
    no_data_has_crossed(&nodes).await;
}

#[tokio::test]
async fn volumes_that_are_attached_to_other_machines_need_no_operator() {
    let mut old = cluster().await;
    power_off(&mut old).await;
    let mut new = Vec::from_iter(old.iter().map(|machine| Machine::new(&machine.name)));
    old.iter().zip(&new).for_each(|(from, to)| std::fs::rename(from.data(), to.data()).unwrap());
    list_as_founders(&mut new);
    start(&mut new);
    no_data_has_crossed(&new).await;
}

/// Bugs 463 and 514. The volumes move, and then show names of another kind, before their images are started.
#[tokio::test]
async fn images_of_named_volumes_serve_nothing_but_the_volumes_may_move() {
    let mut nodes = cluster().await;
    for name in ["naa.1", "naa.1", "eui.2"] {
        power_off(&mut nodes).await;
        for node in &mut nodes {
            let old = std::mem::replace(node, Machine::new(&node.name));
            std::fs::rename(old.data(), node.data()).unwrap();
            node.name_volume(name);
        }
        list_as_founders(&mut nodes);
        start(&mut nodes);
        for node in &nodes {
            assert!(!ends_up_saying(node, LOST).await, "a volume that has moved counts as lost");
        }
    }
    kill(&mut nodes).await;
    let mut images = Vec::from_iter(nodes.iter().map(Machine::image));
    images.iter().for_each(|image| image.name_volume("eui.3"));
    list_as_founders(&mut images);
    start(&mut images);
    assert!(ends_up_saying(&images[0], LOST).await, "the images serve");
}

#[tokio::test]
#[should_panic(expected = "known issue 3117:")]
async fn known_issue_3117_a_cluster_serves_after_its_volumes_have_got_new_names() {
    let mut nodes = cluster().await;
    kill(&mut nodes).await;
    nodes.iter().for_each(|node| node.name_volume("naa.1"));
    start(&mut nodes);
    for node in &nodes {
        assert!(!ends_up_saying(node, LOST).await);
    }
    power_off(&mut nodes).await;
    nodes.iter().for_each(|node| node.name_volume("naa.2"));
    start(&mut nodes);
    assert!(!ends_up_saying(&nodes[0], LOST).await, "known issue 3117: they count as images");
}

/// Only three of the disks have the last write. The spare is not copied.
#[tokio::test]
async fn a_whole_cluster_that_was_copied_goes_on_with_everything_and_takes_in_no_original() {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    kill(&mut nodes[3..]).await;
    assert_eq!(nodes[0].client().mark(1, 2).await.unwrap(), 2);
    kill(&mut nodes).await;
    let mut copies = Vec::from_iter(nodes.iter().map(Machine::duplicate));
    list_as_founders(&mut copies);
    start(&mut copies);
    copies[4].complains(WAY_ON).await;
    salvage(&copies[4]).await;
    assert_eq!(copies[4].count(1).await, 2);
    mark(&copies[4], 3).await;

    spare.seeds = vec![copies[1].peer()];
    spare.start();
    assert!(ends_up_saying(&spare, FORKED).await, "an original has joined the copies");
    spare.wipe().await;
    spare.start();
    assert_eq!(spare.count(1).await, copies[4].count(1).await);
}

/// The demo takes tokens, so this also shows that a cluster of copies accepts its operator's.
#[tokio::test]
async fn a_copied_demo_names_the_flag_that_lets_it_go_on() {
    let dir = tempfile::tempdir().unwrap();
    let options = |name: &str, salvage| DemoOptions {
        binary: Some(BINARY.into()),
        shards: Some(4),
        secure: true,
        salvage,
        ..DemoOptions::new(dir.path().join(name))
    };
    drop(Demo::start(options("original", false)).await.unwrap());
    copy_folder(&dir.path().join("original"), &dir.path().join("copy"));
    std::fs::remove_dir_all(dir.path().join("original")).unwrap();
    let refusal = Demo::start(options("copy", false)).await.err().expect("the copy serves");
    assert!(refusal.to_string().contains("copy --salvage`"), "{refusal}");
    for salvage in [true, false] {
        drop(Demo::start(options("copy", salvage)).await.unwrap());
    }
}
