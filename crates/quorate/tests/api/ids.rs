//! An id that has been reserved or allocated is never allocated again.

use std::collections::BTreeSet;

use quorate_entity::pb::{self, key::path_element::IdType};

use crate::Running;
use crate::calls::{Client, key};
use crate::expensive::patiently;

async fn allocate(client: &Client, count: usize) -> Vec<i64> {
    let keys = patiently(async || client.allocate(vec![key("ada/?"); count]).await).await.unwrap();
    let id = |key: pb::Key| match key.path[1].id_type {
        Some(IdType::Id(id)) => id,
        _ => panic!("the key has no id"),
    };
    keys.into_iter().map(id).collect()
}

/// Bug 1201.
#[tokio::test(flavor = "multi_thread")]
async fn reserved_ids_are_passed_over_also_in_a_block_that_a_node_holds() {
    let running = Running::start(|options| options.partitions = Some(1)).await;
    let [holder, importer, newcomer] = [0, 3, 4].map(|node| Client::plain(&running.nodes[node]));
    let first = allocate(&holder, 1).await[0];
    let (in_a_run, here_and_there) = (first + 1..first + 3000, (first + 3000..first + 20_000).step_by(7));
    let in_later_blocks = (1..=8).flat_map(|block| [0, 63, 64].map(|place| first + (block << 20) + place));
    let elsewhere = [-5, 7, 1 << 52, i64::MAX];
    let mut used =
        BTreeSet::from_iter(in_a_run.chain(here_and_there).chain(in_later_blocks).chain(elsewhere));
    let keys = Vec::from_iter(used.iter().map(|&id| {
        let mut key = key("ada/?");
        key.path[1].id_type = Some(IdType::Id(id));
        key
    }));
    patiently(async || importer.reserve(keys.clone()).await).await.unwrap();

    used.insert(first);
    for (client, count) in [(&holder, 1), (&holder, 2000), (&newcomer, 100)] {
        let ids = allocate(client, count).await;
        assert_eq!(ids.len(), count);
        ids.into_iter().for_each(|id| assert!(used.insert(id), "{id} has been reserved or allocated"));
    }
}
