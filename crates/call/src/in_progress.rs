//! A second commit of a transaction asks the log with a cancellation, which could overtake the first. So it lets that end.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::TxnId;

/// A first commit that takes longer may be stuck, and its client wants a decision.
const MAX_WAIT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The transactions whose commits are being answered.
#[derive(Default)]
pub struct CommitsInProgress(Mutex<BTreeSet<[u8; 16]>>);

/// One of them, until this is dropped.
pub struct InProgress<'a>(&'a CommitsInProgress, TxnId);

impl CommitsInProgress {
    /// Waits until no other commit of this transaction is in progress, but for no more than half of the time until the `deadline`.
    pub async fn begin(&self, id: TxnId, deadline: Instant) -> Option<InProgress<'_>> {
        let end = Instant::now() + MAX_WAIT.min(deadline.saturating_duration_since(Instant::now()) / 2);
        while !self.0.lock().insert(id.0) {
            if Instant::now() + LOOK_EVERY > end {
                return None;
            }
            Box::pin(tokio::time::sleep(LOOK_EVERY)).await;
        }
        Some(InProgress(self, id))
    }
}

impl Drop for InProgress<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1.0);
    }
}
