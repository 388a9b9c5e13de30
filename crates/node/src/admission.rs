//! Bounding the work in progress. What does not fit is refused at once, if that is cheap.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

pub struct Gate {
    most_requests: usize,
    most_bytes: usize,
    requests: AtomicUsize,
    bytes: AtomicUsize,
}

/// One admitted request. Dropping it makes room for another.
pub struct Permit {
    gate: Arc<Gate>,
    bytes: usize,
}

impl Gate {
    pub fn new(most_requests: usize, most_bytes: usize) -> Arc<Gate> {
        Arc::new(Gate { most_requests, most_bytes, requests: 0.into(), bytes: 0.into() })
    }

    /// A request of any size fits while no bytes are held, so that none is refused for ever.
    pub fn admit(self: &Arc<Self>, bytes: usize) -> Option<Permit> {
        let permit = Permit { gate: self.clone(), bytes };
        let requests = self.requests.fetch_add(1, Relaxed);
        let held = self.bytes.fetch_add(bytes, Relaxed);
        (requests < self.most_requests && (held == 0 || held + bytes <= self.most_bytes)).then_some(permit)
    }

    pub fn in_progress(&self) -> usize {
        self.requests.load(Relaxed)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.gate.requests.fetch_sub(1, Relaxed);
        self.gate.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// For bytes that are in memory already, and dear to send again. They wait for room, in order.
pub struct WaitingGate {
    most_bytes: u32,
    patience: Duration,
    room: Semaphore,
}

impl WaitingGate {
    pub fn new(most_bytes: u32, patience: Duration) -> WaitingGate {
        WaitingGate { most_bytes, patience, room: Semaphore::new(most_bytes as usize) }
    }

    pub fn is_full(&self) -> bool {
        self.room.available_permits() == 0
    }

    /// A request that is larger than the gate has it to itself.
    pub async fn admit(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        let room = self.room.acquire_many(bytes.min(self.most_bytes as usize) as u32);
        tokio::time::timeout(self.patience, room).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn what_does_not_fit_waits_for_room() {
        let gate = WaitingGate::new(100, Duration::from_secs(3600));
        let (first, mut oversized) = (gate.admit(60).await, Box::pin(gate.admit(1000)));
        assert!((&mut oversized).now_or_never().is_none());
        drop(first);
        assert!(oversized.await.is_some());
    }

    #[test]
    fn both_limits_hold_and_a_refusal_leaves_nothing_behind() {
        let gate = Gate::new(2, 100);
        let first = gate.admit(60).unwrap();
        assert!(gate.admit(60).is_none());
        let second = gate.admit(40).unwrap();
        assert!(gate.admit(0).is_none());
        drop((first, second));
        assert!(gate.admit(1000).is_some());
        assert_eq!(gate.in_progress(), 0);
    }
}
