//! Waiting for something that the next exchange with a majority will bring, such as a confirmed time.

use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_protocol::Tenant;
use quorate_worker::Admission;

/// A few round trips are enough if a majority is in reach.
const MAX_WAIT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Waits up to two seconds for `look` to find something. Only so many requests may wait, so that a node that is
/// cut off keeps room for snapshot reads.
pub async fn wait_briefly_for<T>(
    admission: &Admission,
    look: impl Fn() -> Option<T>,
    deadline: Instant,
) -> Option<T> {
    if let Some(found) = look() {
        return Some(found);
    }
    let wait = async {
        let _permit = admission.admit(Request::new(Class::Stalled, Tenant::default())).await.ok()?;
        let give_up = deadline.min(Instant::now() + MAX_WAIT);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let found = look();
            if found.is_some() || Instant::now() >= give_up {
                return found;
            }
        }
    };
    Box::pin(wait).await
}
