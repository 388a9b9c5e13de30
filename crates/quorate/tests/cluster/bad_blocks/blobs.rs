//! Bad bits among the large values of a cluster that has not been upgraded, which lie in blob files.

use std::fs;

use quorate_lab::{Fault, Region};

use super::{GROUPS, THREE, overwrite, read_part, repaired, sample};
use crate::open::insist;
use crate::recovery::{preload, to_nodes, was_found_damaged};
use crate::released::{start_with_settings, take_turn};
use crate::rig::{Rig, eventually};

/// The blob files of a region's first node.
fn blob_files(rig: &Rig, region: Region) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(rig.node(region).data.join("state")).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension() == Some("blob".as_ref())).collect()
}

/// Returns whether any blob file has these bytes.
fn flip_in_blob(rig: &Rig, region: Region, bytes: &[u8]) -> bool {
    let place = |file| Some((fs::read(&file).ok()?.windows(bytes.len()).position(|it| it == bytes)?, file));
    let places =
        Vec::from_iter(blob_files(rig, region).into_iter().filter_map(place).map(|(at, file)| (file, at)));
    overwrite(&places, bytes[0] ^ 1);
    !places.is_empty()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_blobs_in_three_regions_are_repaired_before_an_upgrade_and_during_the_conversion() {
    let _turn = take_turn(13).await;
    // A conversion cannot get past a bad blob that is still part of the history.
    let rig = start_with_settings(13, &["root.token", "root.hash"], &["history_s=10"]).await;
    rig.command("diverged keep Stopped/1 --project mail --region us-central");
    eventually("the fixture's stopped group is repaired", async || {
        rig.try_command("verify").status.success()
    })
    .await;
    preload(&rig, (1..=GROUPS).map(|group| (group, 1, 5000))).await;
    // An apply becomes durable with its node's next vote, and one region's groups are spread over two nodes.
    for part in 2..=3 {
        eventually("every node has applied it", async || rig.verifies()).await;
        preload(&rig, (1..=GROUPS).map(|group| (group, part, 10))).await;
    }
    to_nodes(&rig, &Region::ALL, |node| Fault::Kill { node }).await;
    rig.mend().await;
    let mut expected = Vec::new();
    for group in 1..=GROUPS {
        expected.push((group, sample(&rig, group).await, read_part(&rig, Region::EuEast, group).await));
    }

    for (is_upgraded, spoiled) in [false, true].into_iter().zip(expected.chunks(GROUPS as usize / 2)) {
        to_nodes(&rig, &THREE, |node| Fault::Kill { node }).await;
        // One region has two nodes, and its first has only some of the groups.
        let flip = |region| spoiled.iter().filter(|it| flip_in_blob(&rig, region, &it.1)).count() as u64;
        let counts = THREE.map(flip);
        assert!(!counts.contains(&0), "{counts:?}");
        rig.mend().await;
        if is_upgraded {
            rig.command("cluster upgrade");
        }
        for (region, count) in THREE.into_iter().zip(counts) {
            if is_upgraded {
                // Nobody reads these groups, so it is the conversion that finds them.
                eventually("the store is converted", async || blob_files(&rig, region).is_empty()).await;
            }
            for (group, _, entity) in spoiled {
                let found = insist(async || {
                    read_part(&rig, region, *group).await.ok_or(tonic::Status::unavailable(""))
                })
                .await;
                assert!(Some(found) == *entity, "{region}, {group}");
            }
            eventually("they are repaired", async || rig.verifies() && repaired(&rig, region).await >= count)
                .await;
        }
    }
    assert!(!Region::ALL.iter().any(|&region| was_found_damaged(&rig, region)));
}
