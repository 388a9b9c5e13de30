//! Disks that fail in several regions at once. `recovery.rs` has those that fail one at a time.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quorate_lab::Region::{UsCentral, UsEast, UsWest};
use quorate_lab::{Fault, Region};
use tokio::task::{JoinSet, block_in_place};

use crate::client::put_noise;
use crate::load::Load;
use crate::recovery::{
    cut_power, ends_whole, kill, preload, restart_into_tables, run, to_nodes, was_found_damaged,
};
use crate::rig::{BINARY, Rig, eventually, metric};

/// Each region has a bad bit in another entity. Three damaged stores are more than recovery allows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_damaged_stores_are_kept_until_one_is_put_back_and_all_have_recovered() {
    const DAMAGED: [Region; 3] = [UsEast, UsCentral, UsWest];
    let rig = Rig::with_few_shards().await;
    preload(&rig, (1..=30).map(|group| (group, 1, 20_000))).await;
    restart_into_tables(&rig, &DAMAGED).await;
    let load = Load::start(&rig).await;
    to_nodes(&rig, &DAMAGED, |node| Fault::Kill { node }).await;
    for region in DAMAGED {
        let files =
            fs::read_dir(rig.node(region).data.join("state")).unwrap().map(|file| file.unwrap().path());
        let tables = files.filter(|file| file.extension() == Some("sst".as_ref()));
        let largest = tables.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&largest).unwrap();
        let at = bytes.len() * (1 + region.index()) / 4;
        bytes[at] ^= 1;
        fs::write(largest, bytes).unwrap();
        // As a read would have left it. Otherwise one node might recover before the next finds its damage.
        fs::write(rig.node(region).data.join("state/DAMAGED"), "a bad bit").unwrap();
    }
    to_nodes(&rig, &DAMAGED, |node| Fault::Start { node }).await;
    load.no_writes().await;
    load.no_writes().await;
    for region in DAMAGED {
        assert_eq!(metric(rig.node(region), "quorate_kept_stores").await, 1);
    }

    let restore = || {
        let mut command = Command::new(BINARY);
        block_in_place(|| command.args(["restore-store", "--config"]).arg(&rig.node(UsEast).config).output())
    };
    assert!(!restore().unwrap().status.success(), "the store of a running node was replaced");
    to_nodes(&rig, &[UsEast, UsWest], |node| Fault::Kill { node }).await;
    let mut of_another_node = Command::new(BINARY);
    of_another_node.args(["restore-store", "--config"]).arg(&rig.node(UsEast).config);
    of_another_node.arg("--from").arg(rig.node(UsWest).data.join("damaged"));
    let refusal = String::from_utf8(block_in_place(|| of_another_node.output()).unwrap().stderr).unwrap();
    assert!(refusal.contains(&format!("belongs to node {}", rig.name(UsWest))), "{refusal}");
    // The new store may have fetched the unreadable group meanwhile, and the restore would then lack nothing.
    fs::remove_dir_all(rig.node(UsEast).data.join("state")).unwrap();
    let said = String::from_utf8(restore().unwrap().stdout).unwrap();
    assert!(said.contains("could not be read"), "{said}");
    to_nodes(&rig, &[UsEast], |node| Fault::Start { node }).await;
    let vouch = || String::from_utf8(rig.try_command(&format!("vouch {}", rig.name(UsEast))).stderr).unwrap();
    eventually("nobody can vouch for it", async || vouch().contains("known to be incomplete")).await;
    load.no_writes().await;

    ends_whole(&rig, load).await;
    for region in DAMAGED {
        let is_deleted = async || metric(rig.node(region), "quorate_kept_stores").await == 0;
        eventually("the kept stores are deleted", is_deleted).await;
    }
}

/// Every node is inside a sync, and a part of what it has written since the last one never arrives.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_tears_a_write_in_every_region() {
    let rig = Rig::with_few_shards().await;
    let load = Load::start(&rig).await;
    to_nodes(&rig, &Region::ALL, |node| Fault::Stall { node }).await;
    load.no_writes().await;
    for region in Region::ALL {
        cut_power(&rig, region).await;
        let files =
            fs::read_dir(rig.node(region).data.join("state")).unwrap().map(|file| file.unwrap().path());
        let mut logs = Vec::from_iter(files.filter(|file| file.extension() == Some("log".as_ref())));
        logs.sort();
        // Segments are filled with zeros beforehand, and this test writes too little for one to be recycled.
        let written = |log: std::path::PathBuf| {
            let bytes = fs::read(&log).unwrap();
            bytes.iter().rposition(|&byte| byte != 0).map(|last| (log, bytes, last + 1))
        };
        let (log, mut bytes, end) = logs.into_iter().rev().find_map(written).unwrap();
        // The write that is being synced is at least this long.
        bytes[end - 24..end - 8].iter_mut().for_each(|byte| *byte = !*byte);
        fs::write(log, bytes).unwrap();
    }
    ends_whole(&rig, load).await;
    assert!(!Region::ALL.iter().any(|&region| was_found_damaged(&rig, region)));
}

/// Adds to the ballast in a folder, until its file system has only `room` bytes left.
fn fill(folder: &Path, room: u64) {
    let ballast = fs::File::options().create(true).append(true).open(folder.join("ballast")).unwrap();
    loop {
        let space = rustix::fs::statvfs(folder).unwrap();
        let bytes = (space.f_bavail * space.f_frsize).saturating_sub(room);
        let (end, flags) = (ballast.metadata().unwrap().len(), rustix::fs::FallocateFlags::empty());
        // It fails if the node has taken some of the space meanwhile.
        if bytes == 0 || rustix::fs::fallocate(&ballast, flags, end, bytes).is_ok() {
            return;
        }
    }
}

/// How often a node has stopped voting for want of room.
fn times_full(rig: &Rig, region: Region) -> usize {
    let log = fs::read_to_string(&rig.node(region).log).unwrap();
    log.lines().filter(|line| line.contains("out of service") && line.contains("No space left")).count()
}

/// `QUORATE_FULL_DISK_ROUNDS` sets how often. It prints how soon service is back, and does not judge that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "mounts file systems: run it under `unshare --map-root-user --mount`"]
async fn a_disk_fills_in_every_region_at_once() {
    let rounds: u64 = std::env::var("QUORATE_FULL_DISK_ROUNDS").map_or(2, |rounds| rounds.parse().unwrap());
    // With a reserve, the nodes would refuse the writes that are to use up the last byte.
    let rig = Rig::start_with(|it| {
        it.shards = Some(crate::operator::SHARDS.into());
        it.settings.push("disk_reserve_percent=0".into());
    })
    .await;
    for region in Region::ALL {
        let (data, copy) = (&rig.node(region).data, &rig.demo.dir().join("copy"));
        kill(&rig, region).await;
        fs::rename(data, copy).unwrap();
        fs::create_dir(data).unwrap();
        run("mount", "-t tmpfs -o size=600m tmpfs", &[data]);
        run("cp", "-aT", &[copy, data]);
        fs::remove_dir_all(copy).unwrap();
    }
    rig.mend().await;
    let mut load = Load::start(&rig).await;

    for round in 0..rounds {
        let before = Region::ALL.map(|region| times_full(&rig, region));
        let mut writers = JoinSet::new();
        for (group, region) in (1..).zip(Region::ALL.repeat(2)) {
            let client = rig.client(region);
            writers.spawn(async move {
                loop {
                    let _ = client.commit(None, vec![put_noise(group, 1, 900_000)]).await;
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            });
        }
        // The room shrinks from a size that varies, so that the last byte goes to the log, a flush or a compaction.
        let mut room = (10 + round * 17 % 50) << 20;
        eventually("every disk has filled", async || {
            room -= room.min(256 << 10);
            block_in_place(|| Region::ALL.iter().for_each(|&region| fill(&rig.node(region).data, room)));
            // Once no majority is left, the last nodes may have nothing to write, and so never notice.
            let stopped = Region::ALL.iter().filter(|&&it| times_full(&rig, it) > before[it.index()]).count();
            room == 0 && 2 * stopped > Region::ALL.len()
        })
        .await;
        if round % 2 == 1 {
            // A node that is started on a full disk must wait too, and not exit.
            kill(&rig, UsEast).await;
            block_in_place(|| fill(&rig.node(UsEast).data, 0));
            rig.inject(Fault::Start { node: rig.name(UsEast) }).await;
            let says_why = async || {
                let answer = quorate_lab::get(&rig.node(UsEast).endpoint, "/readyz").await;
                answer.is_err_and(|refusal| refusal.to_string().contains("its disk is full"))
            };
            eventually("it says that it waits for room", says_why).await;
        }
        tokio::time::sleep(Duration::from_millis(1500 * (round % 3))).await;
        writers.abort_all();

        Region::ALL.iter().for_each(|&it| fs::remove_file(rig.node(it).data.join("ballast")).unwrap());
        let room_was_made = Instant::now();
        load.progress_in(&Region::ALL).await;
        println!(
            "round {round}: every region wrote and read every group {:?} later",
            room_was_made.elapsed()
        );
        rig.demo.ready(crate::rig::PATIENCE).await.unwrap();
        load.audit(&rig, &Region::ALL).await;
        assert!(!Region::ALL.iter().any(|&region| was_found_damaged(&rig, region)), "round {round}");
    }
    ends_whole(&rig, load).await;
    Region::ALL.iter().for_each(|&region| run("umount", "--lazy", &[&rig.node(region).data]));
}
