//! Rolling upgrades, to a version that stands in for the next release's.

use std::fs;
use std::os::unix::fs::symlink;

use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_protocol::version::supported;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::client::Client;
use crate::operator::SHARDS;
use crate::recovery::{kill, run, to_nodes};
use crate::rig::{BINARY, Rig, eventually};

/// A demo in which each node can be given either release.
struct Releases {
    rig: Rig,
    dir: TempDir,
    old: u32,
}

impl Releases {
    async fn start(gateways: bool) -> Releases {
        let dir = TempDir::new().unwrap();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/either_release.sh");
        symlink(script, dir.path().join("either")).and(symlink(BINARY, dir.path().join("quorate"))).unwrap();
        let rig = Rig::start_with(|options| {
            let installed = |region: Region| {
                (format!("{region}-1"), "INSTALLED".into(), dir.path().join(region.name()).into())
            };
            (options.shards, options.gateways) = (Some(SHARDS.into()), gateways);
            (options.binary, options.environment) =
                (Some(dir.path().join("either")), Region::ALL.map(installed).into());
        });
        Releases { rig: rig.await, dir, old: *supported().end() }
    }

    fn install(&self, region: Region, is_new: bool) {
        let installed = self.dir.path().join(region.name());
        if is_new { fs::write(installed, "") } else { fs::remove_file(installed) }.unwrap();
    }

    /// Restarts one node after another with that release. The one in us-west crashes, and the others stop in order.
    async fn roll(&self, regions: &[Region], is_new: bool) {
        for &region in regions {
            self.install(region, is_new);
            let pid = async || self.rig.demo.nodes().await.unwrap()[region.index()].pid;
            let signal = if region == UsWest { Signal::KILL } else { Signal::TERM };
            kill_process(Pid::from_raw(pid().await.unwrap() as i32).unwrap(), signal).unwrap();
            eventually("it has stopped", async || pid().await.is_none()).await;
            self.rig.mend().await;
        }
    }

    /// Waits until the nodes and their stores are at that version.
    async fn are_at(&self, regions: &[Region], version: u32) {
        for &region in regions {
            let versions = || self.rig.status(region).map(|it| [it.versions.cluster, it.versions.store]);
            eventually(&format!("{region} is at {version}"), async || versions() == Some([version; 2])).await;
        }
    }
}

/// Counts through a gateway until `ended` is closed, and returns how far. No call may fail.
async fn count(client: Client, tally: i64, ended: watch::Receiver<()>) -> (i64, i64) {
    let mut marks = 0;
    while ended.has_changed().is_ok() {
        marks += 1;
        assert_eq!(client.mark(tally, marks).await.unwrap(), marks);
        assert_eq!(client.count(tally).await.unwrap(), marks);
    }
    (tally, marks)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_upgraded_rolled_back_upgraded_and_finalised_and_no_call_fails() {
    let releases = Releases::start(true).await;
    let (Releases { rig, old, .. }, (end, ended)) = (&releases, watch::channel(()));
    rig.mark_tallies(1).await;
    let gateways = (1..).zip(rig.demo.gateways().await.unwrap());
    let load = JoinSet::from_iter(
        gateways.map(|(tally, it)| count(Client::new(&it.endpoint), tally, ended.clone())),
    );
    assert!(rig.command("cluster upgrade").contains(&format!("already at version {old}")));

    releases.roll(&[UsEast, UsCentral, UsWest], true).await;
    assert!(rig.refusal("upgrade").contains(&format!("lacks version {}: eu-west-1, eu-east-1.", old + 1)));
    releases.roll(&[EuWest, EuEast], true).await;
    rig.inject(Fault::Dark { region: EuEast }).await;
    assert!(rig.refusal("upgrade").contains("do not answer: eu-east-1."));
    rig.mend().await;
    releases.are_at(&Region::ALL, *old).await;
    releases.roll(&Region::ALL, false).await;

    releases.roll(&Region::ALL, true).await;
    assert!(rig.command("status").contains("quorate cluster upgrade"));
    assert!(rig.command("cluster upgrade").contains(&format!("from version {old} to {}", old + 1)));
    releases.are_at(&Region::ALL, old + 1).await;
    drop(end);
    for (tally, marks) in load.join_all().await {
        assert!(marks > 10);
        assert_eq!(rig.client(UsWest).marks(tally, marks).await.unwrap(), (marks, (1..=marks).collect()));
    }
    eventually("verify passes", async || rig.verifies()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_the_old_release_nor_an_old_store_nor_a_salvage_takes_an_upgrade_back() {
    let releases = Releases::start(false).await;
    let (rig, new) = (&releases.rig, releases.old + 1);
    let (node, old_store) = (rig.node(EuWest), &rig.demo.dir().join("old store"));
    rig.mark_tallies(1).await;
    kill(rig, EuWest).await;
    run("cp", "-a", &[&node.data.join("state"), old_store]);
    rig.mend().await;
    releases.roll(&Region::ALL, true).await;
    rig.command("cluster upgrade");
    releases.are_at(&Region::ALL, new).await;

    let quorate = |line: &str| {
        let mut command = std::process::Command::new(BINARY);
        command.args(line.split(' ')).arg(&node.config);
        command
    };
    let is_refused = || {
        let said = crate::exports::failure(quorate("node --config").output().unwrap());
        assert!(said.contains(&format!("was left as it is: it has format {new}")), "{said}");
    };
    kill(rig, EuWest).await;
    is_refused();

    rig.inject(Fault::Wipe { node: node.name.clone() }).await;
    releases.install(EuWest, false);
    rig.inject(Fault::Start { node: node.name.clone() }).await;
    let says_why = async || {
        quorate_lab::get(&node.endpoint, "/readyz")
            .await
            .is_err_and(|it| format!("{it:#}").contains("no version in common"))
    };
    eventually("its peers refuse it", says_why).await;

    // The only copy of the map that is left is from before the upgrade.
    releases.install(EuWest, true);
    rig.inject(Fault::Restart { node: node.name.clone() }).await;
    releases.are_at(&[EuWest], new).await;
    to_nodes(rig, &Region::ALL, |node| Fault::Kill { node }).await;
    for file in fs::read_dir(node.data.join("state")).unwrap() {
        fs::write(file.unwrap().path(), "").unwrap();
    }
    let mut restore = quorate("restore-store --config");
    assert!(
        restore
            .arg("--from")
            .arg(old_store)
            .env(quorate_protocol::version::TRIAL_VARIABLE, "1")
            .status()
            .unwrap()
            .success()
    );
    is_refused();
    rig.inject(Fault::Start { node: node.name.clone() }).await;
    rig.lose_disks(&[UsEast, UsCentral, UsWest, EuEast], SHARDS).await;
    rig.salvage().await;
    releases.are_at(&Region::ALL, new).await;
}

/// Bug 5233.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_knows_of_an_upgrade_once_it_has_returned() {
    let releases = Releases::start(false).await;
    let (rig, old) = (&releases.rig, releases.old);
    Region::ALL.into_iter().for_each(|region| releases.install(region, true));
    to_nodes(rig, &Region::ALL, |node| Fault::Kill { node }).await;
    rig.mend().await;
    let plan = rig.command("cluster upgrade --dry-run");
    assert!(plan.contains(&format!("can go from version {old} to {}", old + 1)), "{plan}");
    releases.are_at(&Region::ALL, old).await;

    rig.inject(Fault::Slow { region: EuEast, ms: 700 }).await;
    // Writes then no longer wait for that region.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    rig.command("cluster upgrade --via us-east");
    assert_eq!(rig.status(EuEast).unwrap().versions.cluster, old + 1);
}
