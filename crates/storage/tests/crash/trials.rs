//! Runs a test's trials side by side, each in a process of its own.
//!
//! Stores in one process would share RocksDB's few background threads, and opening many of them at once
//! is slow there. So a test starts its own binary again for each trial, with [`TRIAL`] set. Each trial gets
//! one core, which halves its cost: tracing, and starting and ending threads, are slow across cores.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;

/// The environment variable that makes a test run only the trial with that number, in this process.
const TRIAL: &str = "QUORATE_CRASH_TRIAL";
/// The environment variable that multiplies the number of trials.
const ROUNDS: &str = "QUORATE_CRASH_ROUNDS";
const REACHED: &str = "reached: ";

/// The cores that this process may use, which all its tests share. A trial holds the lock of its core.
static CORES: LazyLock<Vec<Mutex<CpuSet>>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(THIS_THREAD).unwrap();
    let only = |core| {
        let mut set = CpuSet::new();
        set.set(core).unwrap();
        Mutex::new(set)
    };
    (0..CpuSet::count()).filter(|&core| allowed.is_set(core).unwrap()).map(only).collect()
});
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Says that a trial has got to a situation, so that its test can prove that it did.
pub fn reached(situation: &str) {
    println!("{REACHED}{situation}");
}

/// Ends the process unless the result is dropped within five minutes, so that a store which hangs fails its test.
pub fn watchdog() -> Sender<()> {
    let (alive, dropped) = channel();
    thread::spawn(move || {
        if dropped.recv_timeout(Duration::from_secs(300)) == Err(RecvTimeoutError::Timeout) {
            eprintln!("the store hangs");
            std::process::abort();
        }
    });
    alive
}

/// Runs so many trials in each round, and gives each its number. After a failure no further one begins.
/// Each of the `wanted` texts must be part of a situation that some trial has [`reached`].
pub fn run(each_round: u64, wanted: &[&str], trial: impl Fn(u64)) {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    if let Some(number) = setting(TRIAL) {
        return trial(number);
    }
    let test = thread::current().name().unwrap().to_owned();
    let numbers = Mutex::new(0..each_round * setting(ROUNDS).unwrap_or(1));
    let (counts, has_failed) = (Mutex::new(BTreeMap::<String, usize>::new()), AtomicBool::new(false));
    let work = |core: &Mutex<CpuSet>| {
        // A core that another test is using is waited for only while this test has trials left.
        while !numbers.lock().is_empty() && !has_failed.load(SeqCst) {
            let Some(core) = core.try_lock_for(Duration::from_millis(100)) else { continue };
            let Some(number) = numbers.lock().next() else { break };
            sched_setaffinity(THIS_THREAD, &core).unwrap();
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args([&test, "--exact", "--nocapture"]).env(TRIAL, number.to_string());
            let output = command.output().unwrap();
            for line in String::from_utf8_lossy(&output.stdout).lines() {
                if let Some((_, situation)) = line.split_once(REACHED) {
                    *counts.lock().entry(situation.to_owned()).or_default() += 1;
                }
            }
            if !output.status.success() {
                has_failed.store(true, SeqCst);
                println!("{TRIAL}={number} has failed: {}", String::from_utf8_lossy(&output.stderr));
            }
        }
    };
    thread::scope(|scope| CORES.iter().for_each(|core| drop(scope.spawn(|| work(core)))));
    assert!(!has_failed.into_inner(), "a trial has failed");

    let counts = counts.into_inner();
    counts.iter().for_each(|(situation, count)| println!("{count:>7} {situation}"));
    for wanted in wanted {
        assert!(counts.keys().any(|situation| situation.contains(wanted)), "no trial got to {wanted}");
    }
}
