//! What a member accepts of a node that is none, and should not.

use std::fs;

use quorate_lab::Fault;
use quorate_lab::Region::UsWest;

use super::{ever, insist, three_regions};
use crate::client::Client;
use crate::client::pb::read_options::ReadConsistency::Eventual;
use crate::rig::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 3060:")]
async fn known_issue_3060_a_retired_key_reads_nothing_at_a_node_that_has_missed_the_retirement() {
    let rig = three_regions(|options| (options.secure, options.regions) = (true, Some(5))).await;
    let order =
        async |line: String| eventually(&line, async || rig.try_command(&line).status.success()).await;
    let stolen = rig.demo.add_node(UsWest).await.unwrap();
    rig.inject(Fault::Kill { node: stolen.name.clone() }).await;
    let mut config: toml::Table = fs::read_to_string(&stolen.config).unwrap().parse().unwrap();
    config.remove("clients");
    fs::write(&stolen.config, config.to_string()).unwrap();
    rig.inject(Fault::Start { node: stolen.name.clone() }).await;
    order(format!("cluster admit {}", stolen.name)).await;
    rig.mend().await;
    let thief = Client::new(&stolen.endpoint);
    insist(async || thief.mark(1, 1).await).await;

    let region = [rig.name(UsWest), stolen.name.clone()];
    for node in region.clone() {
        rig.inject(Fault::Kill { node }).await;
    }
    order(format!("cluster replace {}", stolen.name)).await;
    rig.inject(Fault::Dark { region: UsWest }).await;
    for node in region {
        rig.inject(Fault::Start { node }).await;
    }
    let has_read = ever(async |_| {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        thief.count_as(Eventual, 1).await.is_ok()
    })
    .await;
    drop(rig);
    assert!(!has_read, "known issue 3060: a retired node without shards has read its neighbour's");
}
