//! Moves and lost disks, after which no holder's log reaches back to the backup's tips.

use super::Desk;
use super::faults::URL;
use super::store::Fate;
use crate::client::{Client, key, upsert};
use crate::rig::{Rig, eventually};

/// Bug 3502. The store takes no increment until one region has lost its disk, and the other two have moved their shards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_entries_that_only_former_holders_have_leave_no_gap() {
    let (desk, store) = Desk::with_store();
    let rig = Rig::start_with(|it| (it.regions, it.shards) = (Some(3), Some(4))).await;
    let at = format!("--dir {}", rig.demo.dir().display());
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    store.decide_by(|it| {
        if it.method == "PUT" && it.target.contains("shards") { Fate::Status(403) } else { Fate::Served }
    });
    let client = Client::new(&rig.nodes[0].endpoint);
    let writing = tokio::spawn(async move {
        loop {
            futures_util::future::join_all(
                (1..=20).map(|id| client.commit(None, vec![upsert(key(&[("Account", id)]))])),
            )
            .await;
        }
    });
    for node in &rig.nodes[..2] {
        desk.run(&format!("quorate cluster add --new 1 --region {} {at}", node.region));
    }
    writing.abort();
    rig.inject(quorate_lab::Fault::Wipe { node: rig.nodes[2].name.clone() }).await;
    rig.mend().await;
    store.decide_by(|_| Fate::Served);
    desk.run(&format!("quorate backup wait {at}"));
    let said = desk.run(&format!("quorate backup verify {at}"));
    assert!(!said.contains("gap"), "{said}");
    let status = || desk.run(&format!("quorate status --json {at}")).replace(' ', "");
    eventually("the old copies are deleted", async || {
        status().matches(r#""superseded_replicas":0"#).count() == 5
    })
    .await;
}
