//! A cluster of copies, and the live nodes that must keep it out.

use super::*;
use crate::client::{Client, key, upsert};
use crate::gateways::{self, Relay};

/// Bug 270. One live node has got an empty disk, and another has moved, since the snapshots were started.
#[tokio::test]
async fn a_cluster_of_snapshots_stays_apart_from_live_nodes_that_were_wiped_or_have_moved() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        for (index, is_wiped) in [(1, true), (2, false)] {
            all_become_ready(&nodes).await;
            if is_wiped {
                nodes[index].wipe().await;
            } else {
                nodes[index].kill().await;
                nodes[index].host = new_host();
                list_as_founders(&mut nodes);
            }
            nodes[index].start();
        }
        all_become_ready(&nodes).await;
        nodes[0].kill().await;
        for index in [1, 2] {
            copies[0].seeds = vec![nodes[index].peer()];
            copies[0].start();
            copies[0].complains(FORKED).await;
            copies[0].kill().await;
        }
        nodes[0].start();
        all_become_ready(&nodes).await;
        assert_eq!(nodes[0].count(1).await, 1);
    })
    .await
}

/// Makes each of these nodes call all the members, which is the only way in which it learns their places.
async fn call_everybody(nodes: &[Machine]) {
    for node in nodes {
        let all_answer = async || node.status_table().await.is_some_and(|said| !said.contains("silent"));
        eventually("all nodes answer", all_answer).await;
    }
}

/// Bug 712. Three machines lend themselves to a fork's disks one after another, so only one live disk is ever away.
#[tokio::test]
async fn a_node_keeps_out_a_fork_whose_disks_have_visited_three_live_machines() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        call_everybody(&nodes).await;
        kill(&mut nodes).await;
        start(&mut copies);
        all_become_ready(&copies).await;
        let shelf = |node: &Machine| node.data().with_file_name("own disk");
        let take_back = |node: &Machine| {
            std::fs::remove_dir_all(node.data())
                .and_then(|()| std::fs::rename(shelf(node), node.data()))
                .unwrap()
        };
        for index in 0..3 {
            copies[index].kill().await;
            nodes[index].power_off().await;
            std::fs::rename(nodes[index].data(), shelf(&nodes[index])).unwrap();
            std::fs::rename(copy(&copies[index]).data(), nodes[index].data()).unwrap();
            nodes[index].founders.splice(3.., copies[0].founders[3..].to_vec());
            nodes[index].start();
            // The fork's last two nodes call it there.
            for copy in &copies[3..] {
                let has_answered = async || {
                    let said = copy.status_table().await.unwrap_or_default();
                    said.lines().any(|line| line.contains(&nodes[index].name) && !line.contains("silent"))
                };
                eventually("the visitor answers", has_answered).await;
            }
            if index < 2 {
                nodes[index].becomes_ready().await;
                nodes[index].power_off().await;
                take_back(&nodes[index]);
            }
        }
        // The node meets the fork's last two nodes first. The third is there in time to make their majority.
        nodes[2].kill().await;
        let before = nodes[0].log().len();
        nodes[0].start();
        let has_met = async || {
            let is_linked =
                |copy: &Machine| nodes[0].log()[before..].contains(&format!("link up peer={:?}", copy.name));
            copies[3..].iter().all(is_linked)
                || nodes[0].readiness().await.is_err_and(|why| why.contains(FORKED))
        };
        eventually("the node has met the fork", has_met).await;
        nodes[2].start();
        let has_stayed_out = stays_out(&nodes[0]).await;
        let answer = nodes[0].client().count(1).await;
        assert!(has_stayed_out && answer.is_err(), "it has joined the fork, and answers {answer:?}");

        kill(&mut copies).await;
        nodes[2].power_off().await;
        take_back(&nodes[2]);
        nodes[0].kill().await;
        list_as_founders(&mut nodes);
        start(&mut nodes);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

async fn with_copies_and_images(test: impl AsyncFn(Copier)) {
    tokio::join!(test(Machine::duplicate), test(Machine::image));
}

/// A live cluster whose tally is 1, and snapshots of it that have counted to 8 apart from it. The snapshots are stopped.
/// `in_the_fork` are further nodes that join them.
async fn live_nodes_and_a_fork(nodes: &mut [Machine], copy: Copier, in_the_fork: &[&str]) -> Vec<Machine> {
    kill(nodes).await;
    let mut copies = Vec::from_iter(nodes.iter().map(copy));
    list_as_founders(&mut copies);
    start(&mut copies);
    if ends_up_saying(&copies[0], LOST).await {
        salvage(&copies[0]).await;
    }
    all_become_ready(&copies).await;
    for name in in_the_fork {
        let added = add(name, &copies).await;
        copies.push(added);
    }
    for number in 2..9 {
        mark(&copies[0], number).await;
    }
    kill(&mut copies).await;
    start(nodes);
    all_become_ready(nodes).await;
    copies
}

/// Starts a node of a fork, and waits until the live node has refused it, or has taken it for a member.
async fn is_refused_as_a_fork(stranger: &mut Machine, live: &Machine) -> bool {
    let before = live.log().len();
    stranger.seeds = vec![live.peer()];
    stranger.start();
    let signs = [format!("address={:?}", stranger.peer()), format!("link up peer={:?}", stranger.name)];
    let is_taken = || signs.iter().any(|words| live.log()[before..].contains(words));
    let is_refused = async || stranger.readiness().await.is_err_and(|why| why.contains(FORKED));
    eventually("the two have met", async || is_refused().await || is_taken()).await;
    !is_taken()
}

/// Bug 464. The new node has all of its region's shards, and meets the copy once beside its peers and once alone.
#[tokio::test]
async fn a_node_that_joined_after_the_snapshots_keeps_their_cluster_out() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        let added = add("us-east-2", &nodes).await;
        added.order("cluster drain us-east-1").await.unwrap();
        for off in [1..2, 0..5] {
            kill(&mut nodes[off]).await;
            assert!(is_refused_as_a_fork(&mut copies[1], &added).await);
            copies[1].kill().await;
        }
        start(&mut nodes);
        nodes.push(added);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bugs 464 and 510. One stranger has joined the fork, and the other is a disk of the fork on its original's machine.
#[tokio::test]
async fn a_fork_gets_in_neither_through_a_node_of_its_own_nor_at_a_live_address() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &["us-east-2"]).await;
        kill(&mut nodes[2..]).await;
        nodes[0].kill().await;
        // It does not know the live node's address, so the live node must find it.
        copies[5].start();
        nodes[1].kill().await;
        nodes[1].seeds = vec![copies[5].peer()];
        nodes[1].start();
        nodes[1].complains(FORKED).await;
        copies[5].kill().await;

        let own_disk = nodes[0].duplicate();
        nodes[0].power_off().await;
        nodes[0].put_back(&copies[0]).await;
        start(&mut nodes[2..]);
        let (stranger, live) = nodes.split_first_mut().unwrap();
        stranger.start();
        assert!(ends_up_saying(stranger, FORKED).await);
        assert_eq!(live[0].count(1).await, 1);

        stranger.power_off().await;
        stranger.put_back(&own_disk).await;
        stranger.start();
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 853. The fork is salvaged from a copy of one disk, so its map is far ahead of the live one. A node that has joined
/// it calls live nodes that are not ready, first beside a peer and then alone.
#[tokio::test]
async fn a_node_that_is_not_ready_takes_no_map_from_a_caller_that_has_joined_a_fork() {
    let mut nodes = cluster().await;
    assert_eq!(nodes[4].count(1).await, 1);
    kill(&mut nodes).await;
    let mut copies = Vec::from_iter(nodes[..4].iter().map(|node| Machine::new(&node.name)));
    copies.push(nodes[4].duplicate());
    list_as_founders(&mut copies);
    start(&mut copies);
    salvage(&copies[4]).await;
    let mut stranger = add("us-east-2", &copies).await;
    assert!(has_passed_the_lost_maps(&stranger).await);
    stranger.kill().await;
    kill(&mut copies).await;

    for running in [1..3, 4..5] {
        start(&mut nodes[running.clone()]);
        assert!(is_refused_as_a_fork(&mut stranger, &nodes[running.start]).await);
        tokio::time::sleep(Duration::from_secs(2)).await;
        stranger.kill().await;
        kill(&mut nodes[running]).await;
    }
    start(&mut nodes);
    no_data_has_crossed(&nodes).await;
    for node in &nodes {
        assert!(!node.order("cluster list").await.unwrap().contains(&stranger.name));
    }
}

/// Live nodes and a fork that has no copy of the last of them, and so knows that one as it is.
async fn a_fork_that_lacks_a_spare(copy: Copier) -> (Vec<Machine>, Vec<Machine>) {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    let copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
    spare.start();
    spare.becomes_ready().await;
    nodes.push(spare);
    (nodes, copies)
}

/// Bug 464.
#[tokio::test]
async fn a_node_that_was_not_copied_keeps_a_fork_out() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
        nodes[1].kill().await;
        assert!(is_refused_as_a_fork(&mut copies[1], &nodes[5]).await);
        copies[1].kill().await;
        nodes[1].start();
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 514.
#[tokio::test]
async fn a_node_that_was_not_copied_keeps_a_fork_out_while_it_is_alone() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
        kill(&mut nodes[..5]).await;
        assert!(is_refused_as_a_fork(&mut copies[1], &nodes[5]).await);
        copies[1].kill().await;
        start(&mut nodes[..5]);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 514. This is the history that looks the same to the node.
#[tokio::test]
async fn a_node_that_has_missed_moves_in_every_region_returns_once_its_file_has_a_new_address() {
    let (mut nodes, mut spare) = cluster_and_spare().await;
    power_off(&mut nodes).await;
    nodes.iter_mut().for_each(|node| node.host = new_host());
    list_as_founders(&mut nodes);
    start(&mut nodes);
    all_become_ready(&nodes).await;
    kill(&mut nodes).await;
    spare.start();
    assert!(is_refused_as_a_fork(&mut nodes[1], &spare).await);
    spare.complains(FORKED).await;
    nodes[1].kill().await;
    start(&mut nodes);
    spare.seeds = vec![nodes[0].peer()];
    spare.write_config();
    spare.becomes_ready().await;
    assert_eq!(spare.count(1).await, 1);
}

/// Returns what a node that was not copied reads while it is alone, and its own file names a fork.
async fn read_beside_a_fork(copy: Copier) -> Option<i64> {
    let (mut nodes, mut copies) = a_fork_that_lacks_a_spare(copy).await;
    kill(&mut nodes).await;
    start(&mut copies);
    all_become_ready(&copies).await;
    nodes[5].seeds = vec![copies[1].peer()];
    nodes[5].start();
    if stays_out(&nodes[5]).await {
        nodes[5].client().count(1).await.ok()
    } else {
        Some(nodes[5].count(1).await)
    }
}

/// Bug 514.
#[tokio::test]
async fn a_lone_node_keeps_out_a_fork_that_its_own_file_names() {
    assert_eq!(read_beside_a_fork(Machine::duplicate).await, None);
}

#[tokio::test]
#[should_panic(expected = "known issue 514:")]
async fn known_issue_514_a_lone_node_keeps_out_images_that_its_own_file_names() {
    assert_eq!(read_beside_a_fork(Machine::image).await, None, "known issue 514: it serves the images' data");
}

/// Five nodes that run, and three more members in three regions that are off.
async fn cluster_and_three_spares() -> (Vec<Machine>, Vec<Machine>) {
    let nodes = cluster().await;
    let mut spares = Vec::from(["us-east-2", "us-central-2", "us-west-2"].map(|name| newcomer(name, &nodes)));
    for spare in &mut spares {
        spare.start();
        spare.becomes_ready().await;
    }
    for node in nodes.iter().chain(&spares) {
        let knows = async || node.order("cluster list").await.is_ok_and(|said| said.contains("us-west-2"));
        eventually("every node knows the spares", knows).await;
    }
    kill(&mut spares).await;
    (nodes, spares)
}

/// Bug 576.
#[tokio::test]
async fn uncopied_nodes_of_three_regions_keep_a_fork_out() {
    with_copies_and_images(async |copy| {
        let (mut nodes, mut spares) = cluster_and_three_spares().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        start(&mut spares);
        all_become_ready(&spares).await;
        kill(&mut nodes).await;
        // This connects the first spare to the other two, for half a minute.
        let is_answered = |said: String| {
            said.lines().filter(|line| line.contains("-2 ") && line.contains("no shards")).count() == 3
        };
        eventually("the spares are connected", async || {
            spares[0].status_table().await.is_some_and(is_answered)
        })
        .await;
        let is_refused = is_refused_as_a_fork(&mut copies[1], &spares[0]).await;
        assert!(is_refused, "it takes the copy for the member");
        copies[1].kill().await;
        start(&mut nodes);
        nodes.append(&mut spares);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// Bug 576. The nodes with the shards never dial a spare, while the spares dial each other.
#[tokio::test]
async fn spares_of_all_regions_move_one_after_another_and_are_not_taken_for_a_fork() {
    let mut nodes = cluster().await;
    let mut spares =
        Vec::from_iter(nodes.iter().map(|node| newcomer(&node.name.replace("-1", "-2"), &nodes)));
    for spare in &mut spares {
        spare.start();
        spare.becomes_ready().await;
    }
    let dial_each_other = async |spares: &[Machine]| {
        for spare in spares {
            let all_answer = async || {
                let (Ok(said) | Err(said)) = spare.order("status").await;
                said.lines().filter(|line| line.contains("no shards")).count() == 5
            };
            eventually("the spares answer", all_answer).await;
        }
    };
    dial_each_other(&spares).await;
    // This node misses the moves, and can only hear of them from the others. It knows where the spares were.
    call_everybody(&nodes[4..]).await;
    nodes[4].kill().await;
    for index in 0..spares.len() {
        spares[index].power_off().await;
        spares[index].host = new_host();
        spares[index].start();
        spares[index].becomes_ready().await;
        dial_each_other(&spares).await;
    }
    nodes[4].start();
    eventually("all nodes answer a spare", async || spares[4].order("verify").await.is_ok()).await;

    kill(&mut spares).await;
    kill(&mut nodes).await;
    start(&mut nodes);
    all_become_ready(&nodes).await;
    for spare in &mut spares {
        spare.start();
        assert_eq!(spare.count(1).await, 1);
        spare.becomes_ready().await;
    }
}

/// Bug 517. The first node is given the `founders` of a fork while its peers and its own copy are off.
#[tokio::test]
async fn a_node_keeps_out_a_fork_that_its_founders_name() {
    with_copies_and_images(async |copy| {
        let mut nodes = cluster().await;
        let mut copies = live_nodes_and_a_fork(&mut nodes, copy, &[]).await;
        kill(&mut nodes).await;
        start(&mut copies[1..]);
        all_become_ready(&copies[1..]).await;
        nodes[0].founders.splice(1.., copies[0].founders[1..].to_vec());
        nodes[0].start();
        assert!(stays_out(&nodes[0]).await, "it has joined the fork");
        assert!(nodes[0].client().count(1).await.is_err(), "it answers a current read");

        kill(&mut copies).await;
        start(&mut nodes[1..]);
        no_data_has_crossed(&nodes).await;
    })
    .await
}

/// A live cluster and a salvaged copy, which both run, and two relays to the first.
async fn live_nodes_beside_a_fork() -> ([Vec<Machine>; 2], [std::sync::Arc<Relay>; 2]) {
    let mut nodes = cluster().await;
    let mut copies = live_nodes_and_a_fork(&mut nodes, Machine::duplicate, &[]).await;
    start(&mut copies);
    all_become_ready(&copies).await;
    let relays = [Relay::to(&nodes[0].endpoint()).await, Relay::to(&nodes[1].endpoint()).await];
    ([nodes, copies], relays)
}

/// Bug 3456. The gateway can reach only the one address.
#[tokio::test]
async fn a_gateway_keeps_out_a_fork_at_a_live_nodes_address() {
    let (([nodes, copies], [relay, _]), dir) =
        (live_nodes_beside_a_fork().await, tempfile::tempdir().unwrap());
    let no_way = gateways::closed_port();
    let (region, no_way) = (nodes[0].regions[0], no_way.local_addr().unwrap());
    let flags = format!("--nodes {} --region {region} --wan-proxy {no_way}", relay.endpoint);
    let (_gateway, endpoint) = gateways::start_ready(dir.path(), &flags).await;
    let client = Client::new(&endpoint);
    assert_eq!(client.count(1).await.unwrap(), 1);
    relay.lead_to(&copies[0].endpoint());
    relay.cut().await;
    let refusal = client.count(1).await.unwrap_err();
    assert!(refusal.message().contains("salvaged copy"), "{refusal}");
    relay.lead_to(&nodes[0].endpoint());
    eventually("the gateway is back", async || client.count(1).await.is_ok_and(|count| count == 1)).await;
}

/// Bug 3454.
#[tokio::test]
async fn a_gateway_changes_its_cluster_only_if_its_seeds_do_and_then_denies_no_earlier_commit() {
    let (([_nodes, copies], [ours, other]), dir) =
        (live_nodes_beside_a_fork().await, tempfile::tempdir().unwrap());
    let (dir, both) = (dir.path(), format!("--nodes {},{}", ours.endpoint, other.endpoint));
    other.lead_to(&copies[1].endpoint());
    gateways::assert_refused(dir, &both, "do not all belong to one cluster").await;

    let (mut gateway, endpoint) = gateways::start_ready(dir, &format!("--nodes {}", ours.endpoint)).await;
    let (transaction, mutations) =
        (Client::new(&endpoint).begin().await.unwrap(), vec![upsert(key(&[("Paid", 1)]))]);
    let commit = async |endpoint: &str| {
        Client::new(endpoint).commit(Some(transaction.clone()), mutations.clone()).await
    };
    let results = commit(&endpoint).await.unwrap();
    // The call waits for the gateway to choose, and the other cluster answers first.
    let mut commit_after_a_restart = async |flags: &str| {
        gateway.kill().await.unwrap();
        ours.pass_answers(false);
        let endpoint;
        (gateway, endpoint) = gateways::start(dir, flags).await;
        let release = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            ours.pass_answers(true);
        };
        (tokio::join!(commit(&endpoint), release).0, Client::new(&endpoint).count(1).await.ok())
    };
    let (told, count) = commit_after_a_restart(&both).await;
    assert_eq!((told.unwrap(), count), (results, Some(1)));
    ours.lead_to(&copies[0].endpoint());
    // Bug 4175.
    let (told, count) = commit_after_a_restart(&both).await;
    assert_eq!((told.unwrap_err().code(), count), (tonic::Code::Unavailable, None));
    let (told, count) = commit_after_a_restart(&format!("--nodes {}", ours.endpoint)).await;
    assert_eq!((told.unwrap_err().code(), count), (tonic::Code::Unknown, Some(8)));
}
