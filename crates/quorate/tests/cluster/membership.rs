//! Nodes come and go under load. Afterwards nothing acknowledged is missing, no answer was wrong,
//! and each node holds what the map says and nothing more.

use std::collections::BTreeMap;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorate_api::admin::ClusterStatus;
use quorate_lab::Region::{EuEast, EuWest, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use quorate_node::{Config, Progress, Role};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{Client, key, put_noise};
use crate::load::Load;
use crate::operator::SHARDS;
use crate::recovery::cut_power;
use crate::rig::{BINARY, Rig, eventually};

impl Rig {
    pub async fn with_two_nodes_a_region(settings: &[&str]) -> Rig {
        Rig::start_with(|options| {
            options.shards = Some(SHARDS.into());
            options.nodes_per_region = Some(2);
            options.settings.extend(settings.iter().map(ToString::to_string));
        })
        .await
    }

    pub fn cluster(&self, words: &str) -> Progress {
        serde_json::from_str(&self.command(&format!("cluster {words} --json --at-once {SHARDS}"))).unwrap()
    }

    pub fn refusal(&self, words: &str) -> String {
        let output = self.try_command(&format!("cluster {words}"));
        assert!(!output.status.success(), "{words} was not refused");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Waits until every move has ended, and every node that answers has only the replicas it should.
    pub async fn settles(&self) -> Progress {
        eventually("the replicas match the map", async || {
            let listed = self.try_command("cluster list --json");
            let complaint = String::from_utf8_lossy(&listed.stderr);
            // A node whose start takes a few seconds says so. Any other failure ends the test.
            if complaint.contains("not ready: it is starting") {
                return false;
            }
            assert!(listed.status.success(), "cluster list: {complaint}");
            let progress: Progress = serde_json::from_slice(&listed.stdout).unwrap();
            let held: BTreeMap<_, _> = progress.nodes.iter().map(|node| (&node.name, node.held)).collect();
            let Ok(status) =
                serde_json::from_slice::<ClusterStatus>(&self.try_command("status --json").stdout)
            else {
                return false;
            };
            let mut nodes = status.regions.iter().flat_map(|region| &region.nodes);
            progress.moves_left == 0
                && nodes.all(|node| {
                    node.status.as_ref().is_none_or(|it| {
                        (it.good_replicas, it.recovering_replicas + it.superseded_replicas)
                            == (held[&node.name], 0)
                    })
                })
        })
        .await;
        eventually("verify passes", async || self.verifies()).await;
        self.cluster("list")
    }
}

pub fn share(progress: &Progress, name: &str) -> (Role, usize) {
    progress.nodes.iter().find(|node| node.name == name).map(|node| (node.role, node.held)).unwrap()
}

/// The first nodes, which the clients call, end up with no shards, and only pass requests on.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_region_grows_and_shrinks_at_once_although_nodes_die_meanwhile() {
    let rig = Rig::with_few_shards().await;
    let mut load = Load::start(&rig).await;
    assert!(rig.refusal("drain us-east-1").contains("no other active node"));
    assert!(rig.refusal("add us-east-2").contains("has joined"));

    assert!(rig.cluster("add --new 1 --no-wait").moves_left > 0);
    rig.inject(Fault::Kill { node: "us-west-2".into() }).await;
    rig.inject(Fault::Wipe { node: "eu-west-2".into() }).await;
    load.progress_in(&Region::ALL).await;
    rig.mend().await;
    let grown = rig.settles().await;
    assert!(grown.nodes.iter().all(|node| node.held == usize::from(SHARDS / 2)), "{grown:#?}");

    let first_nodes = Region::ALL.map(|region| rig.name(region)).join(" ");
    rig.cluster(&format!("drain {first_nodes}"));
    assert_eq!(share(&rig.settles().await, "eu-east-1"), (Role::Spare, 0));
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_node_is_rebuilt_by_itself_and_does_no_harm_when_it_wakes() {
    let rig = Rig::with_two_nodes_a_region(&["rebuild_after_s=5"]).await;
    let mut load = Load::start(&rig).await;
    assert!(rig.refusal("replace us-west-2").contains("still running"));

    rig.inject(Fault::Pause { node: "us-west-2".into() }).await;
    load.progress_in(&Region::ALL).await;
    eventually("it is drained", async || share(&rig.cluster("list"), "us-west-2") == (Role::Absent, 0)).await;
    load.progress_in(&Region::ALL).await;

    // It wakes believing that it holds its replicas and their leases, and is asked at once.
    let zombie = rig.nodes.iter().find(|node| node.name == "us-west-2").unwrap();
    let count = rig.client(UsEast).count(UsWest.index() as i64 + 1).await.unwrap();
    rig.inject(Fault::Resume { node: zombie.name.clone() }).await;
    let answer = crate::client::Client::new(&zombie.endpoint).count(UsWest.index() as i64 + 1).await;
    assert!(answer.is_err() || answer.unwrap() >= count);

    rig.cluster("add us-west-2");
    assert_eq!(share(&rig.settles().await, "us-west-2"), (Role::Active, (SHARDS / 2).into()));
    load.finish(&rig).await;
}

const GROUPS: i64 = 120;

/// Each node fetches so slowly that a wiped one alone would need half a minute.
async fn slow_to_refill() -> Rig {
    let rig = Rig::start_with(|it| {
        (it.regions, it.nodes_per_region, it.shards, it.partitions) = (Some(3), Some(6), Some(30), Some(1));
        it.settings =
            ["workers=1", "cache_mib=16", "rebuild_after_s=8", "catch_up_mbit=1"].map(Into::into).into();
    })
    .await;
    let client = Client::new(&rig.nodes[1].endpoint);
    let part = |group| put_noise(group, 1, 200_000);
    for group in 1..=GROUPS {
        eventually("it commits", async || client.commit(None, vec![part(group)]).await.is_ok()).await;
    }
    rig.cluster("rebalance");
    rig
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_slow_to_refill_is_rebuilt_by_its_region_and_takes_its_share_again() {
    let rig = slow_to_refill().await;
    let wiped = &rig.nodes[0];
    rig.inject(Fault::Wipe { node: wiped.name.clone() }).await;
    rig.inject(Fault::Start { node: wiped.name.clone() }).await;
    let has_logged = |words: &str| std::fs::read_to_string(&wiped.log).unwrap().contains(words);
    eventually("it leaves its shards to its region", async || has_logged("its region rebuilds its shards"))
        .await;
    eventually("they have all their copies", async || has_logged("have all their copies again")).await;
    for shards in 1..=5 {
        eventually("its shards return", async || share(&rig.cluster("list"), &wiped.name).1 >= shards).await;
    }
    assert_eq!(share(&rig.settles().await, &wiped.name), (Role::Active, 5));
    let client = Client::new(&wiped.endpoint);
    for group in 1..=GROUPS {
        let strong = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
        assert_eq!(client.lookup(strong, vec![key(&[("Idle", group), ("Part", 1)])]).await.unwrap().len(), 1);
    }
    eventually("all copies are equal", async || rig.try_command("verify").status.success()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 10002:")]
async fn known_issue_10002_a_node_returns_although_it_loses_its_disk_again_while_its_region_rebuilds_it() {
    let rig = slow_to_refill().await;
    let wiped = rig.nodes.last().unwrap();
    let role = || share(&rig.cluster("list"), &wiped.name).0;
    let times = |words| std::fs::read_to_string(&wiped.log).unwrap().matches(words).count();
    let (times_left, times_returned) =
        (|| times("its region rebuilds its shards"), || times("have all their copies again"));
    // It begins again if the rebuild has ended before the second loss. Only the log knows at once, since maps spread by gossip.
    for attempt in 0.. {
        assert!(attempt < 3, "the node has never lost its disk while it was absent");
        rig.settles().await;
        rig.inject(Fault::Wipe { node: wiped.name.clone() }).await;
        rig.inject(Fault::Start { node: wiped.name.clone() }).await;
        eventually("it leaves its shards to its region", async || times_left() > attempt).await;
        rig.inject(Fault::Wipe { node: wiped.name.clone() }).await;
        let is_absent = times_returned() < times_left();
        rig.inject(Fault::Start { node: wiped.name.clone() }).await;
        if is_absent {
            break;
        }
    }
    eventually("the rebuild has ended", async || {
        let progress = rig.cluster("list");
        let is_rebuilt = share(&progress, &wiped.name) == (Role::Absent, 0) && progress.moves_left == 0;
        is_rebuilt || times_returned() == times_left()
    })
    .await;
    // A node looks every second whether it can return.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    let role = role();
    // A rig that is dropped by a panic keeps its data.
    drop(rig);
    assert_eq!(role, Role::Active, "known issue 10002: the node stays absent");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_region_whose_only_node_is_lost_gets_a_new_one() {
    let rig = Rig::with_two_nodes_a_region(&[]).await;
    let load = Load::start(&rig).await;
    rig.cluster("drain eu-east-1");
    rig.inject(Fault::Wipe { node: "eu-east-2".into() }).await;
    assert!(rig.refusal("replace eu-east-2").contains("no other active node"));
    assert!(rig.refusal("replace eu-east-2 --with us-east-1").contains("its own region"));

    rig.cluster("replace eu-east-2 --with eu-east-1");
    assert_eq!(share(&rig.settles().await, "eu-east-1"), (Role::Active, SHARDS.into()));
    load.finish(&rig).await;
}

/// The rebooted replicas need the heirs in the map's shard, the heirs need each other, and the map needs all.
async fn the_others_reboot_before_heirs_have_their_replicas(bereaved: &[Region]) {
    let mut rig = Rig::with_two_nodes_a_region(&[]).await;
    // A retired node serves nobody, so the clients in those regions use the heirs from the start.
    bereaved.iter().for_each(|region| rig.nodes.swap(region.index(), region.index() + Region::ALL.len()));
    let load = Load::start(&rig).await;
    let heir = |region: &Region| format!("{region}-2");
    for region in bereaved {
        rig.inject(Fault::Wipe { node: format!("{region}-1") }).await;
        rig.inject(Fault::Kill { node: heir(region) }).await;
        rig.cluster(&format!("replace {region}-1 --no-wait"));
    }
    let others = Region::ALL.into_iter().filter(|region| !bereaved.contains(region));
    for region in others.clone() {
        cut_power(&rig, region).await;
    }
    for node in others.map(|region| rig.name(region)).chain(bereaved.iter().map(heir)) {
        rig.inject(Fault::Start { node }).await;
    }
    let progress = rig.settles().await;
    for region in bereaved {
        assert_eq!(share(&progress, &heir(region)), (Role::Active, SHARDS.into()));
    }
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_other_regions_reboot_before_an_heir_has_its_replicas() {
    the_others_reboot_before_heirs_have_their_replicas(&[EuEast]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_other_regions_reboot_before_two_heirs_have_their_replicas() {
    the_others_reboot_before_heirs_have_their_replicas(&[EuWest, EuEast]).await;
}

/// A node cannot join while its region is dark, although it listens.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn add_waits_for_a_new_node_to_join() {
    let rig = Rig::with_few_shards().await;
    rig.inject(Fault::Dark { region: EuEast }).await;
    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(["cluster", "add", "--new", "1", "--region", "eu-east", "--no-wait", "--dir"])
        .arg(rig.demo.dir());
    let mut add = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(add.stderr.take().unwrap()).lines();
    assert_eq!(said.next_line().await.unwrap().unwrap(), "started eu-east-2");
    // An order given now would be refused, and that would end the command.
    assert!(rig.refusal("add eu-east-2").contains("has joined"));

    rig.inject(Fault::Heal).await;
    assert!(add.wait().await.unwrap().success(), "{:?}", said.next_line().await);
    assert_eq!(share(&rig.cluster("rebalance"), "eu-east-2"), (Role::Active, (SHARDS / 2).into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_added_node_joins_again_when_its_regions_founder_is_gone() {
    let rig = Rig::with_few_shards().await;
    rig.cluster("add --new 1 --region eu-east");
    rig.inject(Fault::Kill { node: "eu-east-1".into() }).await;
    rig.cluster("replace eu-east-1");

    rig.inject(Fault::Wipe { node: "eu-east-2".into() }).await;
    rig.inject(Fault::Start { node: "eu-east-2".into() }).await;
    let added = rig.demo.nodes().await.unwrap().pop().unwrap();
    eventually("it is ready", async || quorate_lab::get(&added.endpoint, "/readyz").await.is_ok()).await;
    assert_eq!(share(&rig.cluster("list"), &added.name), (Role::Active, SHARDS.into()));
}

/// With neither disk nor counter, only the other founders know that it has run before.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn create_does_not_let_a_wiped_and_rebooted_node_vote() {
    let rig = Rig::with_few_shards().await;
    let mut load = Load::start(&rig).await;
    for region in [EuWest, EuEast] {
        rig.inject(Fault::Dark { region }).await;
    }
    rig.inject(Fault::Wipe { node: rig.name(UsEast) }).await;
    let config = Config::load(&rig.node(UsEast).config).unwrap();
    let counter = format!("quorate-{}-{}.counter", config.cluster.id, config.name);
    std::fs::remove_file(config.counter_dir.join(counter)).unwrap();

    let mut command = tokio::process::Command::new(BINARY);
    command.args(["node", "--create", "--config"]).arg(&rig.node(UsEast).config);
    let _node = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    eventually("it serves", async || quorate_lab::get(&rig.node(UsEast).endpoint, "/livez").await.is_ok())
        .await;
    load.no_writes().await;

    rig.inject(Fault::Heal).await;
    load.progress_in(&Region::ALL).await;
    eventually("verify passes", async || rig.verifies()).await;
    load.finish(&rig).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_loses_nothing() {
    let rig = Rig::with_few_shards().await;
    let mut load = Load::start(&rig).await;
    for node in &rig.nodes {
        kill(Pid::from_raw(node.pid.unwrap() as i32), Signal::SIGTERM).unwrap();
        let has_ended = async || rig.demo.nodes().await.unwrap()[node.region.index()].pid.is_none();
        eventually("it has ended", has_ended).await;
        assert!(std::fs::read_to_string(&node.log).unwrap().contains("stopping"));
        rig.mend().await;
        load.progress_in(&Region::ALL).await;
    }
    load.finish(&rig).await;
}
