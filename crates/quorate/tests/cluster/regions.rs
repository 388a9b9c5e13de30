//! Clusters of three and of seven regions.

use quorate_lab::{Fault, Region};

use crate::rig::{Rig, eventually};
use crate::serve::quorate;

/// A minority of the regions loses its disks and recovers. One region more stops all writes.
async fn survives_only_a_minority(count: usize) -> Rig {
    let rig = Rig::start_with(|options| (options.regions, options.shards) = (Some(count), Some(8))).await;
    let (lost, left) = Region::SEVEN[..count].split_at(count / 2);
    assert_eq!(rig.nodes.len(), count);
    assert_eq!(rig.client(lost[0]).mark(1, 1).await.unwrap(), 1);
    for &region in lost {
        rig.inject(Fault::Wipe { node: rig.name(region) }).await;
    }
    let client = rig.client(left[0]);
    eventually("a bare majority commits", async || client.mark(2, 1).await.is_ok()).await;
    eventually("it reads", async || client.count(1).await.inspect(|&it| assert_eq!(it, 1)).is_ok()).await;

    rig.inject(Fault::Dark { region: left[left.len() - 1] }).await;
    client.mark(3, 1).await.unwrap_err();
    rig.mend().await;
    assert!(rig.client(lost[0]).count(2).await.unwrap() >= 1);
    quorate(rig.demo.dir(), "bench mail --dir . --writes 40 --users 200 --warm-up 0 --seconds 1 --threads 1")
        .unwrap();
    quorate(rig.demo.dir(), "verify --dir .").unwrap();
    rig
}

#[tokio::test]
async fn three_regions_survive_the_loss_of_one() {
    let rig = survives_only_a_minority(3).await;
    for command in ["fault --dir . dark eu-west", "demo add-node --dir . eu-west"] {
        assert!(quorate(rig.demo.dir(), command).unwrap_err().contains("this demo has no eu-west"));
    }
    quorate(rig.demo.dir(), "cluster add --dir . --new 1 --at-once 4").unwrap();
    assert_eq!(rig.demo.nodes().await.unwrap().len(), 6);
    assert_eq!(rig.client(Region::UsWest).count(1).await.unwrap(), 1);
}

#[tokio::test]
async fn seven_regions_survive_the_loss_of_three() {
    survives_only_a_minority(7).await;
}

#[test]
fn other_numbers_of_regions_are_refused_with_advice() {
    let folder = tempfile::tempdir().unwrap();
    for (command, advice) in [
        ("demo --regions 4", "Use 3, 5 or 7"),
        ("demo --regions 1", "`quorate serve`"),
        ("cluster init a=127.0.0.1 b=127.0.0.2 c=127.0.0.3 d=127.0.0.4", "Use 3 regions or 5"),
        ("cluster init a=127.0.0.1 a=127.0.0.2", "one region has only one node"),
    ] {
        let complaint = quorate(folder.path(), command).unwrap_err();
        assert!(complaint.contains(advice), "{command}: {complaint}");
    }
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
}
