//! Waiting for something that the next exchange with a majority will bring, such as a confirmed time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_admission::{Class, Request};
use quorate_protocol::{ReplicaStatus, Tenant};
use quorate_worker::{Driver, Workers};

use crate::reachability::Reachability;

/// A few round trips are enough if a majority is in reach.
const MAX_WAIT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// What decides whether a request may wait.
pub struct Stalls {
    pub workers: Workers,
    pub reachability: Arc<Reachability>,
}

impl Stalls {
    /// Waits up to two seconds for `look` to find something, unless the node knows that no majority is in reach.
    pub async fn wait_unless_cut_off<T>(&self, look: impl Fn() -> Option<T>, deadline: Instant) -> Option<T> {
        if let Some(found) = look() {
            return Some(found);
        }
        let wait = async {
            tokio::select! {
                biased;
                found = self.wait(&look, deadline) => found,
                true = self.is_cut_off() => look(),
            }
        };
        Box::pin(wait).await
    }

    /// The same in any case. Only so many requests may wait, so that a node that is cut off keeps room for snapshot reads.
    pub async fn wait<T>(&self, look: impl Fn() -> Option<T>, deadline: Instant) -> Option<T> {
        if let Some(found) = look() {
            return Some(found);
        }
        let wait = async {
            let _permit =
                self.workers.admission().admit(Request::new(Class::Stalled, Tenant::default())).await.ok()?;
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

    /// The links allow for a node's start, and hear of a majority's return seconds before gossip does. But a node
    /// without a replica in good standing may have no links, so there gossip must agree.
    async fn is_cut_off(&self) -> bool {
        let look = |driver: &Driver| {
            driver.look(|host, _| (host.cut_off_from().is_some(), host.has_replica(ReplicaStatus::Good)))
        };
        let (are_cut_off, are_good): (Vec<_>, Vec<_>) = self.workers.on_all(look).await.into_iter().unzip();
        !are_cut_off.contains(&false) && (are_good.contains(&true) || self.reachability.is_cut_off())
    }
}
