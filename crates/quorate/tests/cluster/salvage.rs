//! `quorate cluster salvage`, after three or more of a shard's disks have been lost.

use quorate_api::admin::NodeStatus;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_node::{Damage, Role};

use crate::load::Load;
use crate::membership::share;
use crate::operator::SHARDS;
use crate::recovery::{run, to_nodes};
use crate::rig::{Rig, eventually};

const AMERICA: [Region; 3] = [UsEast, UsCentral, UsWest];

impl Rig {
    fn damage(&self) -> Damage {
        serde_json::from_str(&self.command("cluster salvage --json --via eu-east")).unwrap()
    }

    /// Wipes and starts these regions' first nodes, and waits until that many shards refuse to recover.
    pub async fn lose_disks(&self, regions: &[Region], shards: u16) {
        to_nodes(self, regions, |node| Fault::Wipe { node }).await;
        self.inject(Fault::Heal).await;
        to_nodes(self, regions, |node| Fault::Start { node }).await;
        // Their peers hear from them before their clients do. The commands go to these nodes too.
        for &region in regions.iter().chain(&[EuEast]) {
            self.await_start(region).await;
        }
        eventually("the shards are lost", async || self.damage().lost.len() == usize::from(shards)).await;
    }

    pub async fn salvage(&self) {
        self.command("cluster salvage --accept-data-loss --via eu-east");
        self.mend().await;
        eventually("verify passes", async || self.verifies()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_come_back_from_the_copies_that_are_left_and_only_when_asked() {
    let rig = Rig::with_few_shards().await;
    assert!(rig.refusal("salvage --accept-data-loss").contains("nothing to salvage"));
    rig.mark_tallies(1).await;
    // Of the two copies that will be left, only one has the second marks, and neither has the third.
    rig.inject(Fault::Dark { region: EuEast }).await;
    rig.mark_tallies(2).await;
    rig.assert_tallies(EuWest, 2).await;
    rig.inject(Fault::Dark { region: EuWest }).await;
    rig.mark_tallies(3).await;
    // What the links hold up must be lost with the disks.
    to_nodes(&rig, &[EuWest, EuEast], |node| Fault::Kill { node }).await;
    to_nodes(&rig, &AMERICA, |node| Fault::Kill { node }).await;
    let (data, lost_disk) = (&rig.node(UsWest).data, &rig.demo.dir().join("lost disk"));
    run("cp", "-a", &[data, lost_disk]);
    to_nodes(&rig, &[EuWest, EuEast], |node| Fault::Start { node }).await;
    rig.lose_disks(&[UsEast, UsCentral, UsWest], SHARDS).await;

    let said = rig.command("cluster salvage --via eu-east");
    assert!(said.contains("Lost: shards 0-7") && said.contains("remain on eu-west-1, eu-east-1"), "{said}");
    assert_eq!(rig.damage().lost.len(), usize::from(SHARDS));
    rig.salvage().await;
    for region in Region::ALL {
        rig.assert_tallies(region, 2).await;
    }
    assert!(rig.refusal("salvage --accept-data-loss").contains("nothing to salvage"));

    // A lost disk that turns up has other entries in the slots that have been used again.
    rig.mark_tallies(3).await;
    to_nodes(&rig, &[UsWest], |node| Fault::Kill { node }).await;
    run("rm", "-r", &[data]);
    run("mv", "-T", &[lost_disk, data]);
    to_nodes(&rig, &[UsWest], |node| Fault::Start { node }).await;
    let stays_out = |status: NodeStatus| {
        status.superseded_replicas == usize::from(SHARDS)
            && status.not_ready.is_some_and(|why| why.contains("from before a salvage"))
    };
    eventually("it says why it stays out", async || rig.status(UsWest).is_some_and(stays_out)).await;

    // A later loss needs a consent of its own.
    rig.assert_tallies(EuEast, 3).await;
    rig.lose_disks(&[UsEast, UsCentral, UsWest, EuWest], SHARDS).await;
    rig.salvage().await;
    rig.assert_tallies(UsEast, 3).await;
    Load::start(&rig).await.finish(&rig).await;
}

/// The copies that are left have a map from before a node was retired. The nodes' own copies are newer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_of_the_maps_shard_undoes_no_order() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    rig.mark_tallies(1).await;
    rig.cluster("drain us-west-2");
    rig.settles().await;
    rig.to_named(&["eu-west-1", "eu-east-1"], |node| Fault::Kill { node }).await;
    rig.cluster("replace us-west-2");
    let has_heard = async || rig.command("cluster list --via us-east-2").contains("retired");
    eventually("another node has the new map", has_heard).await;
    rig.to_named(&["us-west-2"], |node| Fault::Kill { node }).await;
    to_nodes(&rig, &AMERICA, |node| Fault::Kill { node }).await;
    rig.to_named(&["eu-west-1", "eu-east-1"], |node| Fault::Start { node }).await;
    rig.lose_disks(&AMERICA, SHARDS / 2).await;

    assert!(rig.damage().lost.iter().any(|lost| lost.holds_the_map));
    rig.command("cluster salvage --accept-data-loss --via eu-east");
    let progress = rig.cluster("drain eu-east-2");
    assert_eq!(share(&progress, "us-west-2").0, Role::Retired);
    assert_eq!(share(&rig.settles().await, "eu-east-1"), (Role::Active, SHARDS.into()));
    rig.assert_tallies(UsWest, 1).await;
}
