//! What a gateway adds to a call for the operator's sake. No node knows where gateways are, so each sends its figures along
//! with a call now and then, and `quorate top` finds them at whichever node has had that.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quorate_call::wire::Traced;
use quorate_protocol::Instant;
use quorate_trace::{Trace, ledger};

const REPORT_EVERY: Duration = Duration::from_secs(1);

static NAME: OnceLock<String> = OnceLock::new();
static NEXT_REPORT: AtomicU64 = AtomicU64::new(0);

/// Names this process after its region if it is given one, its machine, and its port.
pub fn name_gateway(region: Option<&str>, address: SocketAddr) {
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let region = region.map(|it| format!("{it}/")).unwrap_or_default();
    _ = NAME.set(format!("{region}{}:{}", host.trim(), address.port()));
}

/// What goes with a copy of the current call that leaves `now`.
pub fn of_current_call(now: Instant) -> Option<Traced> {
    let tag = quorate_trace::with_current(Trace::tag)?;
    let later = |due| (now.0 >= due).then(|| (now + REPORT_EVERY).0);
    let name = NAME.get().filter(|_| NEXT_REPORT.fetch_update(Relaxed, Relaxed, later).is_ok());
    Some(Traced { tag, report: name.map(|name| Box::new((name.clone(), ledger::vitals()))) })
}
