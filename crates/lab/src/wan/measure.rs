//! The figures in `journal/testing/wan-emulator.md`: `cargo test --release -p quorate-lab -- --ignored --nocapture`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;

use super::intake;
use super::tests::Rig;
use crate::Region::{UsCentral, UsEast};

const PROBES: usize = 300;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement, not a test"]
async fn accuracy_and_cost() {
    crate::sys::raise_file_limit();
    for (connections, bytes, every_ms) in [(0, 1, 1), (100, 200, 1), (8, 16_000, 1), (2000, 200, 50)] {
        let rig = Arc::new(Rig::new().await);
        let _load = load(&rig, connections, bytes, Duration::from_millis(every_ms)).await;
        let (start, traffic, cpu) = (Instant::now(), rig.wan.traffic().total(), emulator_cpu());
        let late = lateness(&rig).await;
        let seconds = start.elapsed().as_secs_f64();
        let rate = (rig.wan.traffic().total() - traffic) as f64 / seconds;
        let (messages, mbit, cores) = (rate / bytes as f64, rate / 125e3, (emulator_cpu() - cpu) / seconds);
        let [least, p50, p99] = [0, 50, 99].map(|percent| late[PROBES * percent / 100].as_micros());
        println!("{connections} connections, {messages:.0} messages/s, {mbit:.0} Mbit/s: {cores:.2} cores");
        println!("  one way, late by {least} us at least, {p50} at p50, {p99} at p99");
    }
}

async fn load(rig: &Arc<Rig>, connections: usize, bytes: usize, every: Duration) -> JoinSet<()> {
    let target = rig.listener.local_addr().unwrap();
    let dials = (0..connections).map(|_| rig.clone()).map(|rig| async move { rig.dial(target).await.0 });
    let mut tasks = JoinSet::new();
    for mut client in dials.collect::<JoinSet<_>>().join_all().await {
        let (mut server, _) = rig.listener.accept().await.unwrap();
        tasks.spawn(async move { drop(tokio::io::copy(&mut server, &mut tokio::io::sink()).await) });
        tasks.spawn(async move {
            let mut ticks = tokio::time::interval(every);
            while client.write_all(&vec![0; bytes]).await.is_ok() {
                ticks.tick().await;
            }
        });
    }
    tasks
}

/// From the write until the receiver's kernel has the byte, less the delay that was asked for. Sorted.
async fn lateness(rig: &Rig) -> Vec<Duration> {
    let (mut client, server) = rig.connect().await;
    intake::ask_for_timestamps(&server);
    let mut late = Vec::new();
    for _ in 0..PROBES {
        let sent = Instant::now();
        client.write_u8(1).await.unwrap();
        late.push(intake::read(&server, 2).await.1 - sent - UsEast.round_trip(UsCentral) / 2);
    }
    late.sort();
    late
}

/// In seconds.
fn emulator_cpu() -> f64 {
    let read =
        |thread: &std::path::Path, file| std::fs::read_to_string(thread.join(file)).unwrap_or_default();
    let ours =
        crate::sys::threads(std::process::id()).filter(|thread| read(thread, "comm") == "quorate-wan\n");
    ours.filter_map(|thread| read(&thread, "schedstat").split(' ').next()?.parse::<f64>().ok()).sum::<f64>()
        / 1e9
}
