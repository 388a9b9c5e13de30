//! The real store on a file system that forgets, tears and reorders what has not been synced.
//!
//! A child process runs a workload on the store (`workload`, `replica`), while `tracer` records its
//! system calls, RocksDB's included. `disk` replays those up to any point, and makes the files that a
//! crash there could leave. A real store is opened on each such image, `state` reads all of it, and
//! `history` decides whether the contract of `Disk` allows that. Of the store's formats, the tests know only
//! the names of some files.
//!
//! `QUORATE_CRASH_ROUNDS=20` makes every test twenty times as long, and `QUORATE_CRASH_TRIAL=7` runs
//! only that trial. `docs/testing.md` says more.
#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod calls;
mod child;
mod disk;
mod history;
mod limits;
mod logs;
mod machine;
mod replica;
mod state;
mod tracer;
mod trials;
mod workload;

use std::time::Duration;

use fastrand::Rng;
use nix::errno::Errno;
use quorate_storage::{Error, Options};
use tempfile::TempDir;

use crate::disk::Effect;
use crate::machine::Machine;
use crate::tracer::{Event, Fault};
use crate::trials::reached;

/// Options with the store's usual limits.
fn roomy_options() -> Options {
    Options { shards: logs::SHARDS, partitions: logs::PARTITIONS, cache_bytes: 16 << 20 }
}

/// Options with limits so small that a short run passes each of them many times.
fn options(seed: u64) -> Options {
    Options { cache_bytes: [1 << 20, 0, 4 << 20, 1 << 20, 16 << 20][seed as usize % 5], ..roomy_options() }
}

#[test]
fn a_power_cut_at_any_step_leaves_a_prefix_with_all_that_was_synced() {
    let wanted = [
        "an apply of a vote",
        "an apply without a vote",
        "an apply after a vote that lost",
        "an entry served from the log",
        "an install of several pages",
        "a repair in place",
        "a forgotten shard",
        "an abandoned install",
        "a ruined old segment",
        "a crash while running: sync node/data/state/#.sst",
        "a crash while opening: sync node/data/state",
        "running: rename node/data/state/votes-#-#.old",
    ];
    trials::run(12, &wanted, |seed| {
        let (mut machine, mut random) = (Machine::new(seed), Rng::with_seed(seed));
        for steps in [25, 3, 12] {
            let run = machine.run(steps, Fault::None, &mut random);
            run.trace.steps.keys().for_each(|step| reached(step));
            let points = run.crash_points();
            run.killed_at(points.clone()).for_each(|killed| killed.check_power_cuts(1, &mut random));
            // The next run begins with what this one has left, so it also crashes while recovering from a crash.
            let late = if steps > 3 { points.len() * 3 / 4 } else { 0 };
            machine = run.killed(points[random.usize(late..points.len())]);
            if random.bool() {
                machine = machine.after_power_cut(Some(&mut random));
            }
        }
    });
}

/// The checks can fail: each of these syncs is needed, so a disk that ignores one must be found out.
#[test]
fn a_sync_that_does_nothing_is_noticed() {
    const NEEDED: [&str; 5] = ["/state/votes-#-#.log", "/state/#.sst", "/state/MANIFEST-#", "/state", ""];
    trials::run(NEEDED.len() as u64, &[], |trial| {
        let (ignored, mut random) = (NEEDED[trial as usize % NEEDED.len()], Rng::with_seed(trial));
        let mut run = Machine::new(0).run(25, Fault::None, &mut random);
        run.ignored_sync = Some(format!("sync {}{ignored}", child::DATA));
        let mut machines = run.killed_at(run.crash_points().into_iter().step_by(10).collect());
        let is_caught = |machine: Machine| machine.after_power_cut(None).check().is_err();
        assert!(machines.any(is_caught), "nothing went wrong without syncing {ignored}");
    });
}

/// What a restart finds in the page cache may never have been synced, and one crash's leftovers may lie
/// just where the next run writes. So this crashes again and again, and soon after each start.
#[test]
fn crashes_in_quick_succession_lose_nothing_that_a_start_has_shown() {
    let wanted = ["a crash while opening", "a crash while running"];
    trials::run(8, &wanted, |seed| {
        let (mut machine, mut random) = (Machine::new(seed), Rng::with_seed(!seed));
        for _ in 0..16 {
            let run = machine.run(random.usize(1..6), Fault::None, &mut random);
            let opened = run.trace.events.iter().position(|event| matches!(event, Event::Note(_))).unwrap();
            run.killed(opened + 1).check_power_cuts(0, &mut random);
            let points = run.crash_points();
            let running = points.partition_point(|&time| time < opened);
            let first = if random.u8(..4) == 0 { 0 } else { running };
            machine = run.killed(points[random.usize(first..points.len())]);
            machine.check_power_cuts(2, &mut random);
            if random.bool() {
                machine = machine.after_power_cut(Some(&mut random));
            }
        }
    });
}

/// A start that is killed leaves its work unsynced, and the next start may find nothing left to do.
#[test]
fn a_start_makes_durable_whatever_a_killed_start_has_left() {
    const SHARES: usize = 4;
    trials::run(SHARES as u64, &["a crash while opening"], |trial| {
        let (new, mut random) = (Machine::new(trial), Rng::with_seed(trial));
        let run = new.run(8, Fault::None, &mut random);
        let used = run.killed(run.trace.events.len() * 9 / 10);
        for machine in [new, used] {
            let start = machine.run(0, Fault::None, &mut random);
            let points = start.crash_points().into_iter().skip(trial as usize % SHARES).step_by(SHARES);
            for killed in start.killed_at(points.collect()) {
                killed.run(1, Fault::None, &mut random).ended().check_power_cuts(0, &mut random);
            }
        }
    });
}

#[test]
fn a_full_disk_at_any_step_acknowledges_nothing_that_it_did_not_save() {
    fail_each_step(Errno::ENOSPC, |step| !step.contains(": delete"));
}

#[test]
fn a_sync_that_fails_at_any_step_acknowledges_nothing_that_it_did_not_save() {
    fail_each_step(Errno::EIO, |step| step.contains(": sync") || step.contains("running: write"));
}

/// Finds the kinds of step that a store takes when it is created, when it recovers and when it runs. Then it
/// makes one step of each kind fail, and restarts the store without a reboot. It must never count as damaged.
fn fail_each_step(error: Errno, is_wanted: fn(&str) -> bool) {
    const STEPS: usize = 30;
    /// The kinds of step are shared out among so many trials.
    const SHARES: u64 = 12;
    trials::run(SHARES, &["a failure while opening: sync", "a failure while running: sync"], |trial| {
        let (new, mut random) = (Machine::new(trial), Rng::with_seed(trial));
        let creation = new.run(STEPS, Fault::None, &mut random);
        let used = creation.killed(creation.trace.events.len() * 9 / 10);
        let recovery = used.run(STEPS, Fault::None, &mut random);
        for (machine, run) in [(new, creation), (used, recovery)] {
            for (step, &count) in run.trace.steps.iter().filter(|(step, _)| is_wanted(step)) {
                // There are many kinds of step in opening a store, and few in running one.
                let is_running = step.starts_with("running");
                let shares = if is_running { SHARES / 3 } else { SHARES };
                if xxhash_rust::xxh3::xxh3_64(step.as_bytes()) % shares == trial % shares {
                    let skipped = random.usize(..if is_running { count.div_ceil(2) } else { count });
                    let stays_full = error == Errno::ENOSPC && random.u8(..3) > 0;
                    let fault = Fault::Failure { step: step.clone(), skipped, error, stays_full };
                    fail_one_step(&machine, if is_running { STEPS } else { 2 }, fault, &mut random);
                }
            }
        }
    });
}

fn fail_one_step(machine: &Machine, steps: usize, fault: Fault, random: &mut Rng) {
    let run = machine.run(steps, fault.clone(), random);
    let (Some(struck), Fault::Failure { step, stays_full, .. }) = (run.trace.fault_at, fault) else { return };
    reached(&format!("a failure while {step}"));
    let points = run.crash_points().into_iter().filter(|&time| time >= struck);
    run.killed_at(points.take(2).collect()).for_each(|killed| killed.check_power_cuts(0, random));
    let mut machine = run.ended();
    machine.check_power_cuts(1, random);
    if stays_full && random.bool() {
        machine = machine.run(2, Fault::FullDisk, random).ended();
    }
    let run = machine.run(4, Fault::None, random);
    assert!(run.has_opened());
    run.ended().check_power_cuts(1, random);
}

/// Only damage to the very last write may pass for a tear. The node's freshness counter notices that.
#[test]
fn a_flipped_bit_in_any_write_is_damage_or_harmless_and_never_a_shorter_history() {
    let wanted = ["a harmless flip", "a flip that is reported"];
    trials::run(6, &wanted, |seed| {
        let mut random = Rng::with_seed(seed);
        let run = Machine::failing(seed).run(30, Fault::None, &mut random);
        let writes = run.trace.events.iter().enumerate().filter_map(|(time, event)| match event {
            Event::Call(_, Effect::Write { file, offset, bytes, .. }) => {
                Some((time, *file, *offset, bytes.len()))
            }
            _ => None,
        });
        let writes = Vec::from_iter(writes);
        for _ in 0..60 {
            // A write that is a little older than the crash is one that a restart still needs.
            let place = random.usize(writes.len() / 4..writes.len());
            let (time, ..) = writes[(place + random.usize(1..30)).min(writes.len() - 1)];
            let (_, file, offset, length) = writes[place];
            let within = if random.bool() { length.min(64) } else { length };
            let offset = offset + random.usize(..within);
            let Some(machine) = run.killed(time).with_flipped_bit(file, offset, &mut random) else {
                continue;
            };
            match machine.open().and_then(|state| machine.allowed.without_the_last_sync().check(&state)) {
                Ok(()) => reached("a harmless flip"),
                Err(error) if is_damage(&error) => reached("a flip that is reported"),
                Err(error) => machine.fail(&format!("a flip at {offset} of file {file}"), error),
            }
        }
    });
}

/// Leaving a bad block out of a table brings back the older rows that it hid, so no crash may come between that
/// and the marks that say which groups are damaged.
#[test]
fn a_power_cut_while_a_bad_block_is_given_up_never_brings_old_rows_back() {
    let wanted =
        ["a bad block in a table", "a bad blob", "a repair of a damaged group", "a bad file deleted"];
    trials::run(6, &wanted, |trial| {
        let (extension, mut random) = (if trial % 3 == 2 { "blob" } else { "sst" }, Rng::with_seed(trial));
        let used = Machine::failing(trial).run(40, Fault::None, &mut random).ended();
        let sound = used.run(0, Fault::None, &mut random).ended().after_power_cut(None);
        let mut files = sound.disk.paths();
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == extension));
        // The cut leaves nothing of a file that a compaction had only begun.
        files.retain(|&(_, file)| sound.disk.contents(file).is_some_and(|bytes| !bytes.is_empty()));
        assert!(!files.is_empty(), "the workload has left no {extension} file");
        // Most flips are harmless, or cost the whole store.
        let spoil = |_| {
            let (_, file) = files[random.usize(..files.len())];
            let offset = random.usize(..sound.disk.contents(file)?.len());
            let spoiled = sound.with_flipped_bit(file, offset, &mut random)?;
            spoiled.open().is_ok_and(|state| state.has_damage).then_some((spoiled, file))
        };
        let Some((mut machine, file)) = (0..100).find_map(spoil) else { return };
        reached(if extension == "sst" { "a bad block in a table" } else { "a bad blob" });
        for steps in [12, 20] {
            let run = machine.run(steps, Fault::None, &mut random);
            let points = run.crash_points();
            for killed in run.killed_at(points.clone()) {
                killed.check_power_cuts(usize::from(random.bool()), &mut random);
            }
            if run.ended().disk.paths().iter().all(|&(_, inode)| inode != file) {
                reached("a bad file deleted");
            }
            machine = run.killed(points[random.usize(..points.len())]).after_power_cut(Some(&mut random));
        }
    });
}

fn is_damage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Damaged(_)))
}

/// Without the tracer, the same workload is fast enough for readers to race with checkpoints.
#[test]
fn views_and_exports_show_one_moment_across_checkpoints() {
    for seed in 0..2 {
        let home = scratch_folder();
        let plan = workload::Plan {
            seed,
            has_bad_block: false,
            run: seed,
            steps: 1000,
            pause: Duration::from_micros(20),
        };
        workload::run(&home.path().join(child::DATA), &home.path().join("peers"), &plan, &child::Notes(None));
    }
}

/// A temporary folder, in memory if there is room. The model decides what is durable, so real syncs only take time.
fn scratch_folder() -> TempDir {
    let memory = nix::sys::statvfs::statvfs("/dev/shm");
    let has_room = memory.is_ok_and(|it| it.blocks_available() * it.block_size() > 4 << 30);
    let parent = if has_room { "/dev/shm".into() } else { std::env::temp_dir() };
    tempfile::Builder::new().prefix("quorate-crash-").tempdir_in(parent.canonicalize().unwrap()).unwrap()
}
