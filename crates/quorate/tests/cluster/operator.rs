//! `quorate status`, `verify`, `log` and `index`, under load.

use std::process::{Command, Output};

use quorate_api::admin::{ClusterStatus, GroupLog, NodeStatus, Verdict};
use quorate_lab::Region::{EuEast, EuWest};
use quorate_lab::{Fault, Region};
use quorate_protocol::{Disk, GroupId};
use quorate_storage::{Options, Store};

use crate::load::Load;
use crate::recovery::preload;
use crate::rig::{BINARY, Rig, eventually};

pub const SHARDS: u16 = 8;

impl Rig {
    pub async fn with_few_shards() -> Rig {
        Rig::start_with(|options| options.shards = Some(SHARDS.into())).await
    }

    pub fn try_command(&self, line: &str) -> Output {
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).arg("--dir").arg(self.demo.dir());
        tokio::task::block_in_place(|| command.output()).unwrap()
    }

    /// What a command that must succeed prints.
    pub fn command(&self, line: &str) -> String {
        let output = self.try_command(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// What a region's node says of itself.
    pub fn status(&self, region: Region) -> Option<NodeStatus> {
        let output = self.try_command(&format!("status --json --via {region}"));
        let mut cluster: ClusterStatus = serde_json::from_slice(&output.stdout).ok()?;
        cluster.regions.remove(region.index()).nodes.remove(0).status
    }

    /// Whether `verify` passes. A replica may be absent or behind, but none may ever differ.
    pub fn verifies(&self) -> bool {
        let output = self.try_command("verify --json");
        let Ok(verdict) = serde_json::from_slice::<Verdict>(&output.stdout) else { return false };
        assert_eq!(verdict.different, 0, "{verdict:#?}");
        assert!(verdict.same >= 10 || !output.status.success(), "{verdict:#?}");
        output.status.success()
    }

    /// Returns her group, once it is on eu-west's disk.
    async fn give_ada_a_motto(&self) -> String {
        self.command("put User/ada motto=original");
        eventually("verify passes", async || self.try_command("verify").status.success()).await;
        // Applied entries become durable with the next vote.
        self.command("put User/bob --via eu-west");
        serde_json::from_str::<GroupLog>(&self.command("log User/ada --json")).unwrap().group
    }

    /// Changes the first byte of ada's motto at a node that is down. That is done through the store,
    /// so every checksum on the disk stays valid.
    fn spoil_motto(&self, region: Region, group: &str, byte: u8) {
        let group = GroupId(u128::from_str_radix(group, 16).unwrap().to_be_bytes());
        let (store, _) = Store::open(
            &self.node(region).data,
            &Options { shards: SHARDS, partitions: crate::rig::PARTITIONS, cache_bytes: 0 },
        )
        .unwrap();
        let page = quorate_storage::rewrite_page(&store.export(group, None).unwrap().unwrap(), |_, row| {
            if let Some(motto) = row.windows(8).position(|bytes| bytes == b"original") {
                row[motto] = byte;
            }
        });
        store.install(group, &page.unwrap()).unwrap();
        store.sync().unwrap();
    }

    /// Waits until `verify` says that this region stands alone in ada's group.
    async fn verify_names(&self, region: Region, group: &str) {
        let alone = format!("against {}", self.name(region));
        eventually("verify names the group", async || {
            let output = self.try_command("verify");
            assert!(!output.status.success());
            let parts = ["DIFFERS", group, "User/ada", "the rows differ", &alone];
            String::from_utf8_lossy(&output.stdout)
                .lines()
                .any(|line| parts.iter().all(|part| line.contains(part)))
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_names_a_planted_difference_and_a_replica_that_it_could_not_ask() {
    let rig = Rig::with_few_shards().await;
    let mut load = Load::start(&rig).await;
    rig.command("put User/ada motto=original");
    let log: GroupLog = serde_json::from_str(&rig.command("log User/ada --json")).unwrap();
    assert_eq!(log.replicas.len(), 5);

    rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
    let output = rig.try_command("verify");
    assert!(
        !output.status.success()
            && String::from_utf8_lossy(&output.stdout).contains("eu-west-1 was left out")
    );
    rig.mend().await;
    // Applied entries become durable with the next vote.
    eventually("verify passes", async || rig.verifies()).await;
    load.progress_in(&Region::ALL).await;

    rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
    rig.spoil_motto(EuWest, &log.group, b'O');
    rig.mend().await;
    rig.verify_names(EuWest, &log.group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_catch_up_off_verify_fetches_stale_groups_and_still_names_a_difference() {
    const MISSED: usize = 200;
    let rig = Rig::start_with(|options| {
        options.shards = Some(SHARDS.into());
        options.settings.push("catch_up_window=0".into());
    })
    .await;
    let group = rig.give_ada_a_motto().await;

    rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
    rig.spoil_motto(EuWest, &group, b'O');
    rig.command("put User/ada/Note/1 text=missed");
    preload(&rig, (1..MISSED as i64).map(|group| (group, 1, 10))).await;
    rig.mend().await;
    let is_stale = |status: NodeStatus| status.stale_groups >= MISSED;
    eventually("eu-west knows what it has missed", async || rig.status(EuWest).is_some_and(is_stale)).await;

    let verdict: Verdict = serde_json::from_slice(&rig.try_command("verify --json").stdout).unwrap();
    assert!(verdict.behind == 0 && verdict.absent.is_empty(), "{verdict:#?}");
    assert!(verdict.different == 1 && verdict.same >= MISSED as u64 - 1, "{verdict:#?}");
    rig.verify_names(EuWest, &group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_garbage_from_its_nearest_peer_and_recovers_from_another() {
    let rig = Rig::with_few_shards().await;
    let group = rig.give_ada_a_motto().await;
    rig.inject(Fault::Kill { node: rig.name(EuWest) }).await;
    // No text begins with this byte.
    rig.spoil_motto(EuWest, &group, 0xff);
    rig.mend().await;

    rig.inject(Fault::Wipe { node: rig.name(EuEast) }).await;
    rig.mend().await;
    let log = std::fs::read_to_string(&rig.node(EuEast).log).unwrap();
    assert!(log.contains("refused a peer's copy") && !log.contains("out of service"), "{log}");
    rig.verify_names(EuWest, &group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_is_built_everywhere_and_dropped() {
    let rig = Rig::with_few_shards().await;
    let load = Load::start(&rig).await;
    let file = rig.demo.dir().join("tallies.yaml");
    let yaml = "indexes: [{kind: Tally, ancestor: yes, properties: [{name: count}]}]";
    std::fs::write(&file, yaml).unwrap();
    rig.command(&format!("index apply {} --wait", file.display()));
    let built = |status: NodeStatus| status.indexes.get("Tally(count)") == Some(&1.0);
    eventually("it is built in eu-east", async || rig.status(EuEast).is_some_and(built)).await;
    assert!(rig.command("index list --yaml --via eu-east").contains("Tally"));
    eventually("verify passes", async || rig.verifies()).await;

    assert!(!rig.try_command("index drop Tally(size)").status.success());
    assert!(!rig.command("index drop Tally(count)").contains("Tally"));
    load.finish(&rig).await;
}
