//! The node's boot clock.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use quorate_protocol::Instant;

/// The clock that leases and the deadlines of writes depend on. Unlike [`std::time::Instant`], it goes on while the
/// machine is suspended.
pub fn uptime() -> Instant {
    // This goes through the C library, as the other clocks do, so a test can preload one that stops them all.
    let time = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock");
    Instant(Duration::from(time).as_micros() as u64)
}
