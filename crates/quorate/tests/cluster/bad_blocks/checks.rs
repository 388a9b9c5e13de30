//! `quorate verify` reads the disks themselves.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use quorate_api::admin::Verdict;
use quorate_lab::Region::{EuWest, UsEast};
use tempfile::TempDir;

use super::{GROUPS, find, preload_c, read_part, sample, with_idle_groups};
use crate::rig::{Rig, eventually, metric};

fn verdict(rig: &Rig) -> Verdict {
    serde_json::from_slice(&rig.try_command("verify --json").stdout).unwrap()
}

/// Bugs 6001 and 6005, whose surveys are the same.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_finds_a_bad_sector_that_the_kernel_and_the_store_have_cached() {
    let scratch = TempDir::new().unwrap();
    let link = scratch.path().join("bad");
    let variables = [("BAD_FILE", &*link), ("KERNEL_HAS_IT", Path::new("yes"))];
    let text = include_str!("../bad_sector.c");
    let rig = with_idle_groups(1, 5000, |it| preload_c(it, UsEast, scratch.path(), text, &variables)).await;
    for group in 1..=GROUPS {
        eventually("it is read", async || read_part(&rig, UsEast, group).await.is_some()).await;
    }
    eventually("verify passes", async || rig.verifies()).await;
    fs::hard_link(find(&rig, UsEast, &sample(&rig, 1).await).0, &link).unwrap();
    assert!(verdict(&rig).damaged > 0);
    eventually("the disk has everything again", async || rig.verifies() && verdict(&rig).damaged == 0).await;
    eventually("the bad table has gone", async || link.metadata().unwrap().nlink() == 1).await;
    assert_eq!(
        metric(rig.node(UsEast), "quorate_groups_damaged_total ").await,
        0,
        "the cached copy was not used"
    );
}

/// Bug 3852. Nothing is being written, so only the survey meets the hang. Its thread wakes every second, and so seems to run.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_leaves_out_an_idle_node_whose_reads_hang() {
    let scratch = TempDir::new().unwrap();
    let (switch, text) = (scratch.path().join("hang"), include_str!("../hung_reads.c"));
    let variables = [("HANG_READS", &*switch)];
    let rig = with_idle_groups(1, 5000, |it| preload_c(it, EuWest, scratch.path(), text, &variables)).await;
    eventually("verify passes", async || rig.verifies()).await;
    fs::write(&switch, "").unwrap();
    let Verdict { absent, same, behind, .. } = verdict(&rig);
    fs::remove_file(&switch).unwrap();
    assert_eq!(Vec::from_iter(absent.into_keys()), [rig.name(EuWest)]);
    assert!(same >= GROUPS as u64 && behind == 0);
}
