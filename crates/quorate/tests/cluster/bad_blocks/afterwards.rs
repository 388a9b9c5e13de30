//! A restart soon after a group is given up.

use std::process::Command;
use std::time::Duration;

use quorate_lab::Region::{UsCentral, UsEast};
use quorate_lab::{Fault, Region};
use tokio::time::sleep;

use super::{GIVE_UP, flip_in_table, keep_one_copy, sample, with_idle_groups};
use crate::client::{key, upsert};
use crate::open::{STRONG, ever, insist};
use crate::recovery::to_nodes;
use crate::rig::{BINARY, Rig, eventually};

async fn with_a_lost_group() -> Rig {
    let rig = with_idle_groups(1, 5000, |_| {}).await;
    let bytes = sample(&rig, 1).await;
    keep_one_copy(&rig, &bytes).await;
    flip_in_table(&rig, UsEast, &bytes);
    rig.mend().await;
    rig
}

/// Bug 5287. Only some runs kill the node in time for it to lose its mark of damage.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_crashed_during_a_give_up_needs_no_operator() {
    let rig = with_a_lost_group().await;
    let saved = rig.node(UsCentral).data.join("diverged");
    let mut command = Command::new(BINARY);
    let mut command = command.args(GIVE_UP.split(' ')).arg("--dir").arg(rig.demo.dir()).spawn().unwrap();
    let has_saved = || std::fs::read_dir(&saved).is_ok_and(|mut it| it.next().is_some());
    while !has_saved() && command.try_wait().unwrap().is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(30)).await;
    to_nodes(&rig, &[UsCentral], |node| Fault::Kill { node }).await;
    let is_given_up = tokio::task::block_in_place(|| command.wait()).unwrap().success();
    rig.mend().await;
    if !is_given_up {
        eventually("it is given up", async || rig.try_command(GIVE_UP).status.success()).await;
    }
    let part = || vec![key(&[("Idle", 1), ("Part", 1)])];
    assert!(insist(async || rig.client(UsCentral).lookup(STRONG, part()).await).await.is_empty());
    let stops_none = |region| rig.status(region).is_some_and(|it| it.stopped_groups.count == 0);
    eventually("all regions serve the same", async || {
        rig.verifies() && Region::ALL.into_iter().all(stops_none)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 5460:")]
async fn known_issue_5460_a_group_that_was_given_up_takes_writes_after_a_restart() {
    let is_refused = ever(async |_| {
        let rig = with_a_lost_group().await;
        sleep(Duration::from_secs(10)).await;
        eventually("it is given up", async || rig.try_command(GIVE_UP).status.success()).await;
        to_nodes(&rig, &Region::ALL, |node| Fault::Kill { node }).await;
        rig.mend().await;
        let client = rig.client(UsEast);
        insist(async || client.commit(None, vec![upsert(key(&[("Other", 1)]))]).await).await;
        let written = client.commit(None, vec![upsert(key(&[("Idle", 1)]))]).await;
        written.is_err_and(|it| it.message().contains("too old"))
    });
    assert!(!is_refused.await, "known issue 5460: a new write is too old");
}
