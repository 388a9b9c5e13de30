//! Nodes that fall silent, return or are retired. Only an operator may write a disk off, and not the last copy.

use std::time::Duration;

use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_node::Role;

use crate::client::pb::read_options::ReadConsistency;
use crate::load::Load;
use crate::membership::share;
use crate::operator::SHARDS;
use crate::recovery::run;
use crate::rig::{Rig, eventually};

/// Enough groups that both nodes of a region hold some.
pub const TALLIES: std::ops::RangeInclusive<i64> = 101..=116;

impl Rig {
    /// Adds one mark to each of the tallies, through us-east's first node.
    pub async fn mark_tallies(&self, mark: i64) {
        let client = self.client(UsEast);
        for tally in TALLIES {
            // The count is read first, because a commit that failed may have been applied all the same.
            let is_marked = async || match client.count(tally).await {
                Ok(count) => count >= mark || client.mark(tally, mark).await.is_ok(),
                Err(_) => false,
            };
            eventually("the mark is written", is_marked).await;
        }
    }

    /// Asserts that a current read of every tally in that region gives `count`.
    pub async fn assert_tallies(&self, region: Region, count: i64) {
        let client = self.client(region);
        for tally in TALLIES {
            eventually("the tally can be read", async || client.count(tally).await.is_ok()).await;
            assert_eq!(client.count(tally).await.unwrap(), count, "tally {tally} in {region}");
        }
    }

    pub async fn to_named(&self, names: &[&str], fault: fn(String) -> Fault) {
        for name in names {
            self.inject(fault(name.to_string())).await;
        }
    }

    async fn becomes_absent(&self, name: &str) {
        eventually("it is absent", async || share(&self.cluster("list"), name).0 == Role::Absent).await;
    }
}

/// The regions' second nodes share shards, and the map is with the first nodes, so it can be changed throughout.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_silence_nor_an_order_writes_off_the_last_copy() {
    let rig = Rig::with_two_nodes_a_region(&["rebuild_after_s=5"]).await;
    rig.mark_tallies(1).await;
    let old = rig.nodes.iter().find(|node| node.name == "us-east-2").unwrap();
    let backup = rig.demo.dir().join("backup");
    rig.to_named(&["us-east-2"], |node| Fault::Kill { node }).await;
    run("cp", "-a", &[&old.data, &backup]);
    rig.mend().await;

    // Only America has the second marks. Then its disks are old, empty and switched off.
    for region in [EuWest, EuEast] {
        rig.inject(Fault::Dark { region }).await;
    }
    rig.mark_tallies(2).await;
    rig.to_named(&["us-east-2", "us-west-2"], |node| Fault::Kill { node }).await;
    rig.to_named(&["us-central-2"], |node| Fault::Wipe { node }).await;
    run("rm", "-r", &[&old.data]);
    run("mv", "-T", &[&backup, &old.data]);
    rig.inject(Fault::Heal).await;
    rig.to_named(&["us-east-2", "us-central-2"], |node| Fault::Start { node }).await;

    rig.becomes_absent("us-west-2").await;
    let heir_waits = async || {
        let waiting_for = rig.status(UsWest).map(|status| status.waiting_for).unwrap_or_default();
        waiting_for.keys().any(|what| what.contains("three other replicas in good standing"))
    };
    eventually("the rebuild waits for a majority", heir_waits).await;
    assert!(rig.refusal("replace us-west-2").contains("last copy"));
    assert!(rig.refusal("salvage --accept-data-loss").contains("nothing to salvage"));
    assert_eq!(share(&rig.cluster("list"), "us-west-2"), (Role::Absent, (SHARDS / 2).into()));

    rig.mend().await;
    rig.settles().await;
    rig.assert_tallies(EuEast, 2).await;
}

/// Each rebuild is held up until all three nodes are back, and a fourth region then lets all go on at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absent_nodes_that_are_added_again_do_not_stop_their_shards() {
    let rig = Rig::with_two_nodes_a_region(&["rebuild_after_s=3"]).await;
    rig.mark_tallies(1).await;
    let names = ["us-east-2", "us-central-2", "us-west-2"];
    rig.to_named(&names, |node| Fault::Kill { node }).await;
    for name in names {
        rig.becomes_absent(name).await;
    }
    let claims = || rig.cluster("list").nodes.iter().map(|node| node.incoming).sum::<usize>();
    eventually("the shards are claimed", async || claims() >= (SHARDS / 2).into()).await;
    // Each node looks for something to claim once a second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(claims(), usize::from(SHARDS / 2), "a shard has more than one rebuild at a time");

    rig.inject(Fault::Dark { region: EuEast }).await;
    rig.to_named(&names, |node| Fault::Start { node }).await;
    let add = format!("cluster add {} --no-wait", names.join(" "));
    eventually("they are added", async || rig.try_command(&add).status.success()).await;
    rig.mend().await;
    let load = Load::start(&rig).await;
    assert_eq!(share(&rig.settles().await, "us-west-2"), (Role::Active, (SHARDS / 2).into()));
    rig.assert_tallies(EuEast, 1).await;
    load.finish(&rig).await;
}

/// When it returns, no node that it remembers can tell it that it has been superseded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_missed_the_moves_of_all_its_peers_copies_its_shards_again() {
    let rig = Rig::with_two_nodes_a_region(&["rebuild_after_s=3"]).await;
    rig.mark_tallies(1).await;
    rig.to_named(&["us-west-2"], |node| Fault::Kill { node }).await;
    rig.becomes_absent("us-west-2").await;
    let peers = [UsEast, UsCentral, EuWest, EuEast].map(|region| format!("{region}-2"));
    rig.cluster(&format!("drain {}", peers.join(" ")));
    rig.settles().await;
    rig.mark_tallies(2).await;

    rig.to_named(&["us-west-2"], |node| Fault::Start { node }).await;
    let add = "cluster add us-west-2 --no-wait";
    eventually("it is added", async || rig.try_command(add).status.success()).await;
    rig.cluster("drain us-west-1");
    assert_eq!(share(&rig.settles().await, "us-west-2"), (Role::Active, SHARDS.into()));
    let client = rig.client(UsWest);
    for tally in TALLIES {
        assert_eq!(client.count_as(ReadConsistency::Eventual, tally).await.unwrap(), 2);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebuild_passes_to_another_node_when_its_target_falls_silent() {
    let rig = Rig::with_two_nodes_a_region(&["rebuild_after_s=3"]).await;
    rig.mark_tallies(1).await;
    // The move cannot begin without eu-east, so its target still has its claims when it is killed.
    rig.inject(Fault::Dark { region: EuEast }).await;
    rig.cluster("add --new 1 --region us-west --no-wait");
    let has_claims = |node: &quorate_node::Share| node.name == "us-west-3" && node.incoming > 0;
    eventually("it claims shards", async || rig.cluster("list").nodes.iter().any(has_claims)).await;
    rig.to_named(&["us-west-3", "us-west-2"], |node| Fault::Kill { node }).await;
    rig.inject(Fault::Heal).await;

    let is_alone = async || share(&rig.cluster("list"), "us-west-1") == (Role::Active, SHARDS.into());
    eventually("the last node has every shard", is_alone).await;
    rig.settles().await;
    rig.assert_tallies(UsWest, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drained_node_can_be_retired_and_a_retired_one_is_never_given_shards() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    rig.cluster("drain eu-east-2");
    assert_eq!(share(&rig.cluster("replace eu-east-2"), "eu-east-2"), (Role::Retired, 0));

    for order in ["add eu-east-2", "replace eu-east-1 --with eu-east-2"] {
        let refusal = rig.refusal(order);
        assert!(refusal.contains("retired") && refusal.contains("409"), "{refusal}");
    }
    for order in ["drain eu-east-2", "replace eu-east-2"] {
        assert_eq!(share(&rig.cluster(order), "eu-east-2"), (Role::Retired, 0));
    }
}
