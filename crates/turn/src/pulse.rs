//! Measuring how busy an event loop is, and for how long it is kept from its work.
//!
//! A timer that fires late shows every cause alike: a full core, a container's quota, a pause, and a long turn.

use std::time::{Duration, Instant};

use quorate_trace::{delays, ledger};

use crate::cpu::thread_time;

/// A shorter delay than this can go unnoticed.
const EVERY: Duration = Duration::from_millis(20);
/// A thread that has worked for less than a hundredth of the time is woken less often. This is not 100 ms, which is the
/// period of containers' quotas, since every pulse would then come just as the thread is let go.
const IDLE_EVERY: Duration = Duration::from_millis(70);

/// Takes this thread's pulse, for as long as it runs.
pub async fn keep() {
    let (mut used, mut interval) = (thread_time(), EVERY);
    loop {
        let before = std::mem::replace(&mut used, thread_time());
        let worked = used.saturating_sub(before);
        interval = if 100 * worked < interval { IDLE_EVERY } else { EVERY };
        ledger::note_pulse(worked, delays::note_pulse(Instant::now(), interval));
        tokio::time::sleep(interval).await;
    }
}
