//! The node's boot clock.

use quorate_protocol::Instant;
use rustix::time::{ClockId, clock_gettime};

/// The clock that leases and the deadlines of writes depend on. Unlike [`std::time::Instant`], it goes on while the
/// machine is suspended.
pub fn uptime() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
