//! Disks that clients fill. `disks.rs` has those that fill although nothing is refused.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_lab::Region::{EuEast, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tonic::Code;

use crate::client::pb::mutation::Operation;
use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, pb, put_noise, upsert};
use crate::open::insist;
use crate::recovery::{kill, run};
use crate::rig::{Rig, eventually};

const GROUPS: i64 = 5;
const PART_BYTES: usize = 400_000;
/// Freeing a disk takes a checkpoint and a pass of the sweep in each region.
const PATIENCE: Duration = Duration::from_secs(300);

/// Five nodes, and a file system of 800 MB for each of these regions.
async fn with_small_disks(regions: &[Region]) -> Rig {
    let rig = Rig::start_with(|it| {
        (it.shards, it.gateways) = (Some(6), true);
        it.settings.push("cache_mib=64".into());
    })
    .await;
    for &region in regions {
        let (data, copy) = (&rig.node(region).data, &rig.demo.dir().join("copy"));
        kill(&rig, region).await;
        fs::rename(data, copy).unwrap();
        fs::create_dir(data).unwrap();
        run("mount", "-t tmpfs -o size=800m tmpfs", &[data]);
        run("cp", "-aT", &[copy, data]);
        fs::remove_dir_all(copy).unwrap();
        rig.mend().await;
    }
    rig
}

fn part_key(group: i64, part: i64) -> pb::Key {
    key(&[("Idle", group), ("Part", part)])
}

fn is_refused(error: &tonic::Status) -> bool {
    error.code() == Code::Unavailable && error.message().contains("the disk is nearly full at ")
}

/// What has become of one group's parts.
#[derive(Default)]
struct Parts {
    next: i64,
    present: BTreeSet<i64>,
    absent: BTreeSet<i64>,
}

impl Parts {
    /// Adds parts until one is refused for want of room.
    async fn fill(&mut self, client: &Client, group: i64) {
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < PATIENCE, "no commit is refused");
            self.next += 1;
            match client.commit(None, vec![put_noise(group, self.next, PART_BYTES)]).await {
                Ok(_) => _ = self.present.insert(self.next),
                Err(error) if is_refused(&error) => break,
                Err(_) => {}
            }
        }
        self.absent.insert(self.next);
    }

    /// Deletes every second part, and writes the group's root too, as a program that counts them would.
    async fn thin_out(&mut self, client: &Client, group: i64) {
        for parts in Vec::from_iter(self.present.iter().copied().step_by(2)).chunks(20) {
            let delete = |&part: &i64| pb::Mutation {
                operation: Some(Operation::Delete(part_key(group, part))),
                ..Default::default()
            };
            let deletes = Vec::from_iter(parts.iter().map(delete));
            let counted = [deletes.clone(), vec![upsert(key(&[("Idle", group)]))]].concat();
            eventually("parts are deleted", async || match client.commit(None, counted.clone()).await {
                Err(error) if is_refused(&error) => client.commit(None, deletes.clone()).await.is_ok(),
                result => result.is_ok(),
            })
            .await;
            self.present.retain(|part| !parts.contains(part));
            self.absent.extend(parts);
        }
    }

    async fn add_one(&mut self, client: &Client, group: i64) {
        let began = Instant::now();
        self.next += 1;
        while let Err(error) = client.commit(None, vec![put_noise(group, self.next, PART_BYTES)]).await {
            assert!(began.elapsed() < PATIENCE, "writes do not resume: {error}");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        self.present.insert(self.next);
    }

    async fn audit(&self, client: &Client, group: i64) {
        let all = Vec::from_iter(self.present.union(&self.absent).copied());
        for parts in all.chunks(8) {
            let (keys, mut found) = (Vec::from_iter(parts.iter().map(|&it| part_key(group, it))), Vec::new());
            eventually("parts are read", async || {
                let strong = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
                client.lookup(strong, keys.clone()).await.map(|entities| found = entities).is_ok()
            })
            .await;
            for (part, key) in parts.iter().zip(keys) {
                let is_found = found.iter().any(|it| it.key.as_ref().is_some_and(|it| it.path == key.path));
                assert_eq!(is_found, self.present.contains(part), "part {part} of group {group}");
            }
        }
    }
}

/// A transaction that has added data while there was room.
struct EarlyCommit {
    transaction: prost::bytes::Bytes,
    mutations: Vec<pb::Mutation>,
}

impl EarlyCommit {
    async fn make(client: &Client) -> EarlyCommit {
        let mutations = vec![put_noise(1, i64::MAX, PART_BYTES)];
        insist(async || {
            let transaction = client.begin().await?;
            client.commit(Some(transaction.clone()), mutations.clone()).await?;
            Ok(EarlyCommit { transaction, mutations: mutations.clone() })
        })
        .await
    }

    /// Bug 210. A refusal for want of room would say that nothing was written.
    async fn send_again(&self, client: &Client) {
        insist(async || {
            let answer = client.commit(Some(self.transaction.clone()), self.mutations.clone()).await;
            answer.inspect_err(|error| {
                assert!(!is_refused(error), "a commit that has applied is told: {error}")
            })
        })
        .await;
    }
}

/// Does something for each group at once.
async fn each(all: &mut [Parts], work: impl AsyncFn(&mut Parts, i64)) {
    join_all(all.iter_mut().zip(1..).map(|(parts, group)| work(parts, group))).await;
}

async fn fill_delete_and_resume(dark: Option<Region>) {
    let rig = with_small_disks(&Region::ALL).await;
    if let Some(region) = dark {
        rig.inject(Fault::Dark { region }).await;
    }
    let gateway = rig.demo.gateways().await.unwrap().into_iter().find(|it| it.region == UsEast).unwrap();
    let clients = [Client::new(&gateway.endpoint), rig.client(EuEast)];
    let client = |group: i64| &clients[group as usize % 2];
    let mut all = Vec::from_iter((0..GROUPS).map(|_| Parts::default()));

    let early = EarlyCommit::make(&clients[1]).await;
    each(&mut all, async |parts, group| parts.fill(client(group), group).await).await;
    early.send_again(&rig.client(UsEast)).await;
    let stored = all.iter().map(|it| it.present.len() * PART_BYTES).sum::<usize>();
    println!("{} MB were stored on each disk of 839 MB", stored / 1_000_000);
    assert!(stored > 350_000_000, "commits are refused on disks that are half empty");
    each(&mut all, async |parts, group| parts.audit(client(group), group).await).await;

    each(&mut all, async |parts, group| parts.thin_out(client(group), group).await).await;
    let deleted = Instant::now();
    // More than could be written without the room of what has been deleted.
    for _ in 0..40 {
        each(&mut all, async |parts, group| parts.add_one(client(group), group).await).await;
    }
    println!("80 MB more were stored {:?} after the deletes", deleted.elapsed());

    rig.mend().await;
    for client in [UsWest, UsEast].map(|region| rig.client(region)) {
        each(&mut all, async |parts, group| parts.audit(&client, group).await).await;
    }
    for node in &rig.nodes {
        assert!(
            !fs::read_to_string(&node.log).unwrap().contains("No space left"),
            "{} has run out",
            node.name
        );
        run("umount", "--lazy", &[&node.data]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts file systems: run it under `unshare --map-root-user --mount`"]
async fn clients_fill_every_disk_and_then_delete_and_write_again() {
    fill_delete_and_resume(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts file systems: run it under `unshare --map-root-user --mount`"]
async fn clients_fill_every_disk_beside_a_dark_region() {
    fill_delete_and_resume(Some(UsWest)).await;
}
