//! Measuring how busy an event loop is, and for how long it is kept from its work.
//!
//! A timer that fires late shows every cause alike: a full core, a container's quota, a pause, and a long turn.

use std::time::{Duration, Instant};

use quorate_trace::{delays, ledger};

use crate::cpu::thread_time;

/// A shorter delay than this can go unnoticed. Each pulse wakes an idle thread, which costs about 10 µs.
const EVERY: Duration = Duration::from_millis(20);

/// Takes this thread's pulse, for as long as it runs.
pub async fn keep() {
    let mut used = thread_time();
    loop {
        let before = std::mem::replace(&mut used, thread_time());
        ledger::note_pulse(used.saturating_sub(before), delays::note_pulse(Instant::now(), EVERY));
        tokio::time::sleep(EVERY).await;
    }
}
