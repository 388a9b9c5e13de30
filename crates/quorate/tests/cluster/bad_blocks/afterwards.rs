//! The known issues of a restart soon after a group is given up.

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 5287:")]
#[ignore = "it meets the race in only half of its runs"]
async fn known_issue_5286_and_5287_a_node_that_has_missed_a_give_up_stops_no_group() {
    let stops = ever(async |_| {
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
        for _ in (0..40).filter(|_| is_given_up) {
            _ = rig.client(UsCentral).lookup(STRONG, vec![key(&[("Idle", 1), ("Part", 1)])]).await;
            if rig.status(UsEast).is_some_and(|it| it.stopped_groups.count > 0) {
                return true;
            }
            sleep(Duration::from_millis(100)).await;
        }
        false
    });
    assert!(!stops.await, "known issue 5287: the group has stopped");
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
