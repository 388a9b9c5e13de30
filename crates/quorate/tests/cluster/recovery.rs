//! Lost, old, damaged and full disks, under load. After each, nothing acknowledged is missing, no
//! answer was wrong, and `quorate verify` finds the five replicas the same.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quorate_api::admin::NodeStatus;
use quorate_lab::Region::{EuEast, EuWest, UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use tokio::task::{JoinSet, block_in_place};

use crate::client::pb::read_options::{ConsistencyType, ReadConsistency};
use crate::client::{key, put_noise, upsert};
use crate::load::Load;
use crate::rig::{PATIENCE, Rig, eventually, metric};

const AMERICA: [Region; 3] = [UsEast, UsCentral, UsWest];
const EUROPE: [Region; 2] = [EuWest, EuEast];

/// Writes each part of each idle group, in that size.
pub async fn preload(rig: &Rig, parts: impl Iterator<Item = (i64, i64, usize)>) {
    let client = rig.client(UsEast);
    let mut puts = JoinSet::new();
    for (group, part, size) in parts {
        let (client, put) = (client.clone(), put_noise(group, part, size));
        puts.spawn(async move { while client.commit(None, vec![put.clone()]).await.is_err() {} });
    }
    tokio::time::timeout(crate::rig::PATIENCE, puts.join_all()).await.unwrap();
}

/// Restarts nodes in such a way that all which has been written is in their tables afterwards. A restart saves only
/// the applies that were durable, and an apply becomes so with its node's next sync. A commit does not prove that a
/// particular node has synced, because any three can decide it.
pub async fn restart_into_tables(rig: &Rig, regions: &[Region]) {
    const SPARE_GROUP: i64 = 1_000_000;
    eventually("every node has applied it", async || rig.verifies()).await;
    for &region in regions {
        let syncs = async || metric(rig.node(region), "quorate_disk_sync_seconds_count ").await;
        // The first sync to end may have begun before the applies.
        let enough = syncs().await + 2;
        eventually("the node has synced since", async || {
            _ = rig.client(region).commit(None, vec![put_noise(SPARE_GROUP, 1, 1)]).await;
            syncs().await >= enough
        })
        .await;
    }
    to_nodes(rig, regions, |node| Fault::Kill { node }).await;
    rig.mend().await;
}

/// Beside the load's busy groups there are idle ones, of which one takes several pages to transfer.
async fn under_load() -> (Rig, Load) {
    let rig = Rig::with_few_shards().await;
    preload(&rig, (1..=5).map(|part| (1, part, 500_000)).chain((2..=100).map(|group| (group, 1, 2000))))
        .await;
    let load = Load::start(&rig).await;
    (rig, load)
}

pub async fn ends_whole(rig: &Rig, load: Load) {
    rig.mend().await;
    eventually("verify passes", async || rig.verifies()).await;
    load.finish(rig).await;
}

pub async fn to_nodes(rig: &Rig, regions: &[Region], fault: fn(String) -> Fault) {
    for &region in regions {
        rig.inject(fault(rig.name(region))).await;
    }
}

pub async fn kill(rig: &Rig, region: Region) {
    to_nodes(rig, &[region], |node| Fault::Kill { node }).await;
}

/// As far as a node can tell: it loses its freshness counter.
pub async fn cut_power(rig: &Rig, region: Region) {
    kill(rig, region).await;
    let config = quorate_node::Config::load(&rig.node(region).config).unwrap();
    for file in fs::read_dir(config.counter_dir).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().contains(&config.name) {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

async fn darken(rig: &Rig, regions: &[Region]) {
    for &region in regions {
        rig.inject(Fault::Dark { region }).await;
    }
}

/// Starts us-east, which must not take part in any write, and must say what it waits for.
async fn comes_back_and_waits(rig: &Rig, load: &Load) {
    to_nodes(rig, &[UsEast], |node| Fault::Start { node }).await;
    let waits = |status: NodeStatus| status.good_replicas == 0 && !status.waiting_for.is_empty();
    eventually("it says what it waits for", async || rig.status(UsEast).is_some_and(waits)).await;
    load.no_writes().await;
}

/// A damaged store is deleted once its node has recovered, so only the node's log tells for certain.
pub fn was_found_damaged(rig: &Rig, region: Region) -> bool {
    fs::read_to_string(&rig.node(region).log).unwrap().contains("the store is damaged. It is kept")
}

pub fn run(program: &str, flags: &str, paths: &[&Path]) {
    let status = block_in_place(|| Command::new(program).args(flags.split(' ')).args(paths).status());
    assert!(status.unwrap().success(), "{program} {flags} {paths:?} failed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_regions_are_wiped_and_then_two_others() {
    let (rig, mut load) = under_load().await;
    for (wiped, rest) in [(EUROPE, AMERICA), ([UsEast, UsCentral], [UsWest, EuWest, EuEast])] {
        to_nodes(&rig, &wiped, |node| Fault::Wipe { node }).await;
        load.progress_in(&rest).await;
        rig.mend().await;
    }
    ends_whole(&rig, load).await;
}

/// The second time, us-east forgets writes that only America saw. If it then made a majority with
/// Europe, those writes would vanish.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_returns_with_an_older_folder_with_and_without_its_witnesses() {
    let (rig, mut load) = under_load().await;
    let (data, copy) = (&rig.node(UsEast).data, &rig.demo.dir().join("copy"));
    let go_back = async || {
        kill(&rig, UsEast).await;
        fs::remove_dir_all(data).unwrap();
        run("cp", "-a", &[copy, data]);
    };
    to_nodes(&rig, &[UsEast], |node| Fault::Pause { node }).await;
    run("cp", "-a", &[data, copy]);
    to_nodes(&rig, &[UsEast], |node| Fault::Resume { node }).await;
    load.progress_in(&Region::ALL).await;
    go_back().await;
    rig.mend().await;

    darken(&rig, &EUROPE).await;
    load.progress_in(&AMERICA).await;
    go_back().await;
    let witnesses = [UsCentral, UsWest];
    to_nodes(&rig, &witnesses, |node| Fault::Pause { node }).await;
    rig.inject(Fault::Heal).await;
    darken(&rig, &witnesses).await;
    to_nodes(&rig, &witnesses, |node| Fault::Resume { node }).await;
    comes_back_and_waits(&rig, &load).await;
    ends_whole(&rig, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebooted_node_with_too_few_peers_waits_until_an_operator_vouches_for_it() {
    let (rig, mut load) = under_load().await;
    darken(&rig, &EUROPE).await;
    cut_power(&rig, UsEast).await;
    comes_back_and_waits(&rig, &load).await;

    assert!(rig.command(&format!("vouch {}", rig.name(UsEast))).contains("back in good standing"));
    load.progress_in(&AMERICA).await;
    ends_whole(&rig, load).await;
}

/// A group's undecided votes travel in one message, in recovery and in every campaign.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_power_fails_everywhere_while_80_mb_wait_in_one_group() {
    let rig = Rig::with_few_shards().await;
    let largest: Vec<_> = (1..=10).map(|part| put_noise(1, part, 1_000_000)).collect();
    let first = async || rig.client(UsEast).commit(None, vec![put_noise(1, 1, 1)]).await.is_ok();
    eventually("us-east leads the group", first).await;
    to_nodes(&rig, &[UsWest, EuWest, EuEast], |node| Fault::Stall { node }).await;
    let mut commits = JoinSet::new();
    for region in [UsEast, UsCentral].repeat(4) {
        let (client, mutations) = (rig.client(region), largest.clone());
        commits.spawn(async move { client.commit(None, mutations).await.unwrap_err() });
    }
    let refusals = commits.join_all().await;
    assert!(refusals.iter().any(|refusal| refusal.message().contains("too many requests")), "{refusals:?}");
    for region in Region::ALL {
        cut_power(&rig, region).await;
    }
    rig.mend().await;
    eventually("the group can be written", first).await;
    eventually("verify passes", async || rig.try_command("verify").status.success()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bytes_are_flipped_in_a_log_and_in_tables() {
    let (rig, load) = under_load().await;
    for (region, extension, only_rows) in
        [(UsCentral, "log", false), (UsWest, "sst", false), (EuWest, "sst", true)]
    {
        kill(&rig, region).await;
        if extension != "log" {
            // A restart moves what the log holds into tables.
            rig.mend().await;
            kill(&rig, region).await;
        }
        let data = &rig.node(region).data;
        let files = fs::read_dir(data.join("state")).unwrap().map(|file| file.unwrap().path());
        for file in files.filter(|file| file.extension() == Some(extension.as_ref())) {
            let mut bytes = fs::read(&file).unwrap();
            let spoiled =
                if only_rows { crate::decay::data_bytes(&file).unwrap_or(0) as usize } else { bytes.len() };
            bytes[..spoiled].iter_mut().skip(100).step_by(20_000).for_each(|byte| *byte ^= 4);
            fs::write(file, bytes).unwrap();
        }
        to_nodes(&rig, &[region], |node| Fault::Start { node }).await;
        eventually("the damage is found", async || {
            rig.verifies();
            let repaired = || metric(rig.node(region), "quorate_damaged_groups_repaired_total ");
            if only_rows {
                rig.status(region).is_some() && repaired().await > 0
            } else {
                was_found_damaged(&rig, region)
            }
        })
        .await;
        assert!(!only_rows || !was_found_damaged(&rig, region), "bad rows have cost the whole store");
        rig.mend().await;
    }
    ends_whole(&rig, load).await;
}

/// us-east can save nothing. The others carry on, and once a majority would need it, writes stop.
async fn outlasts_a_full_disk(rig: &Rig, mut load: Load, make_room: impl FnOnce()) {
    load.progress_in(&Region::ALL[1..]).await;
    let unready = async || quorate_lab::get(&rig.node(UsEast).endpoint, "/readyz").await.is_err();
    eventually("it finds its disk full", unready).await;
    darken(rig, &EUROPE).await;
    load.no_writes().await;
    make_room();
    load.progress_in(&AMERICA).await;
    assert!(!was_found_damaged(rig, UsEast), "a full disk was taken for a damaged one");
    ends_whole(rig, load).await;
}

/// A limit on the size of the process's files stands in for a full disk, because it needs no root.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_file_can_grow() {
    let (rig, load) = under_load().await;
    let pid = Pid::from_raw(rig.node(UsEast).pid.unwrap() as i32);
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).map(drop).unwrap();
    limit(Some(0));
    outlasts_a_full_disk(&rig, load, || limit(None)).await;
}

/// Bug 1061. Clients send a commit again if its connection breaks, so such a commit must have had no effect.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_answers_its_commits_before_it_restarts_itself() {
    let rig = Rig::with_few_shards().await;
    rig.inject(Fault::Slow { region: UsEast, ms: 200 }).await;
    let (client, mut commits) = (rig.client(UsEast), JoinSet::new());
    let mut send_one = || {
        let (client, key) = (client.clone(), key(&[("Letter", commits.len() as i64 + 1)]));
        commits.spawn(async move { (key.clone(), client.commit(None, vec![upsert(key)]).await) });
    };
    let pid = Pid::from_raw(rig.node(UsEast).pid.unwrap() as i32);
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).map(drop).unwrap();
    limit(Some(0));
    eventually("it finds its disk full", async || {
        send_one();
        let readiness = quorate_lab::get(&rig.node(UsEast).endpoint, "/readyz").await;
        readiness.is_err_and(|why| why.to_string().contains("File too large"))
    })
    .await;
    limit(None);
    eventually("it restarts", async || {
        send_one();
        fs::read_to_string(&rig.node(UsEast).log).unwrap().contains("restarting")
    })
    .await;

    // Only an error that the client has made itself has a source.
    let ended = commits.join_all().await.into_iter();
    for (key, _) in ended.filter(|(_, result)| result.as_ref().is_err_and(|it| it.source().is_some())) {
        eventually("it is looked up", async || {
            let how = ConsistencyType::ReadConsistency(ReadConsistency::Strong.into());
            let found = rig.client(UsWest).lookup(how, vec![key.clone()]).await;
            found.map(|found| assert_eq!(found, [], "its client would apply it twice")).is_ok()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_told_to_stop_does_not_restart_itself() {
    let (rig, _load) = under_load().await;
    let node = rig.node(UsEast);
    let pid = Pid::from_raw(node.pid.unwrap() as i32);
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    eventually("it has stopped voting", async || quorate_lab::get(&node.endpoint, "/readyz").await.is_err())
        .await;

    // The node wakes to find both the signal and room on its disk, for which it is then due to look.
    kill_process(pid.unwrap(), Signal::STOP).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    limit(None);
    [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| kill_process(pid.unwrap(), signal).unwrap());
    eventually("it has ended", async || rig.demo.nodes().await.unwrap()[UsEast.index()].pid.is_none()).await;
}

/// A write to a connection that its client has closed raises SIGPIPE, and may come at any moment.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_broken_pipe_does_not_end_a_node_that_restarts_itself() {
    let (rig, _load) = under_load().await;
    let node = rig.node(UsEast);
    let pid = Pid::from_raw(node.pid.unwrap() as i32);
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    eventually("it has stopped voting", async || quorate_lab::get(&node.endpoint, "/readyz").await.is_err())
        .await;

    let starts = || fs::read_to_string(&node.log).unwrap().matches(" serving ").count();
    let (before, deadline) = (starts(), Instant::now() + PATIENCE);
    limit(None);
    block_in_place(|| {
        while starts() == before {
            assert!(Instant::now() < deadline, "the node has not restarted itself");
            kill_process(pid.unwrap(), Signal::PIPE).expect("the node has ended");
            std::thread::sleep(Duration::from_micros(100));
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts a file system: run it under `unshare --map-root-user --mount`"]
async fn a_disk_fills() {
    let (rig, mut load) = under_load().await;
    let data = &rig.node(UsEast).data;
    to_nodes(&rig, &[UsEast], |node| Fault::Wipe { node }).await;
    run("mount", "-t tmpfs -o size=200m tmpfs", &[data]);
    rig.mend().await;
    load.progress_in(&Region::ALL).await;

    let mut ballast = fs::File::create(data.join("ballast")).unwrap();
    let full = block_in_place(|| std::io::copy(&mut std::io::repeat(0), &mut ballast)).unwrap_err();
    assert_eq!(full.kind(), std::io::ErrorKind::StorageFull);
    outlasts_a_full_disk(&rig, load, || ballast.set_len(0).unwrap()).await;
    run("umount", "--lazy", &[data]);
}
