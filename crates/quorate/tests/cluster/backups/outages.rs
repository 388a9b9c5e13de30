//! A store that is away for longer than the nodes would keep their logs by themselves.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use quorate_backup::show_time;
use quorate_entity::pb;
use quorate_lab::{Fault, NodeInfo};

use super::Desk;
use super::faults::{URL, micros_now};
use super::store::Fate;
use crate::client::{Client, key, upsert};
use crate::rig::{Rig, eventually};

const USERS: i64 = 24;

/// The files of a node's vote log, oldest first.
fn segments(node: &NodeInfo) -> Vec<PathBuf> {
    let files = fs::read_dir(node.data.join("state")).unwrap().map(|it| it.unwrap().path());
    let mut files =
        Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "old" || it == "log")));
    files.sort();
    files.iter().map(|it| it.with_extension("")).collect()
}

/// Writes many times what the logs would keep, and makes their files an hour old.
async fn churn(rig: &Rig) {
    let client = Client::new(&rig.nodes[0].endpoint);
    for _ in 0..8 {
        let overwrite = async |user| {
            let body = pb::value::ValueType::BlobValue(
                std::iter::repeat_with(|| fastrand::u8(..)).take(100_000).collect(),
            );
            let body = pb::Value { value_type: Some(body), exclude_from_indexes: true, meaning: 0 };
            let draft = pb::Entity {
                key: Some(key(&[("User", user), ("Draft", 1)])),
                properties: [("body".into(), body)].into(),
            };
            let write = pb::Mutation {
                operation: Some(pb::mutation::Operation::Upsert(draft)),
                ..Default::default()
            };
            eventually("it commits", async || client.commit(None, vec![write.clone()]).await.is_ok()).await;
        };
        join_all((1..=USERS).map(overwrite)).await;
        let long_ago = SystemTime::now() - Duration::from_secs(3600);
        for file in rig.nodes.iter().flat_map(segments) {
            _ = fs::File::open(file.with_extension("old")).and_then(|it| it.set_modified(long_ago));
        }
    }
}

/// Bug 6004. Only one node of each region holds the first shard, and so takes part in keeping the backup.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_keeps_its_log_until_the_backup_has_it_across_restarts_and_moves() {
    let (mut desk, store) = Desk::with_store();
    let rig = Rig::start_with(|it| {
        (it.regions, it.nodes_per_region, it.shards) = (Some(3), Some(2), Some(6));
        it.settings.push("cache_mib=2".into());
    })
    .await;
    let (at, client) = (desk.equip(&rig), Client::new(&rig.nodes[0].endpoint));
    desk.run(&format!("quorate backup start --to {URL} {at} && quorate backup wait {at}"));
    store.decide_by(|_| Fate::Status(403));
    for user in 1..=USERS {
        client.commit(None, vec![upsert(key(&[("User", user)]))]).await.unwrap();
    }
    let moment = micros_now();
    churn(&rig).await;
    let oldest = Vec::from_iter(rig.nodes.iter().map(|node| segments(node).remove(0)));
    for node in &rig.nodes {
        rig.inject(Fault::Kill { node: node.name.clone() }).await;
    }
    rig.mend().await;
    let add = |region| desk.run(&format!("quorate cluster add --new 1 --region {region} {at}"));
    std::thread::scope(|scope| rig.nodes[..3].iter().for_each(|it| _ = scope.spawn(|| add(it.region))));
    churn(&rig).await;

    store.decide_by(|_| Fate::Served);
    let said = desk.run(&format!("quorate backup wait {at} && quorate backup verify {at}"));
    assert!(!said.contains("gap"), "{said}");
    desk.variables.push(("FLAGS", "--project test".into()));
    assert_eq!(desk.restored(&format!("{URL} --time {}", show_time(moment))).lines().count(), USERS as usize);
    for (node, oldest) in rig.nodes.iter().zip(oldest) {
        eventually("each node hears that it may trim its log", async || !segments(node).contains(&oldest))
            .await;
    }
}
