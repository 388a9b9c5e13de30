//! Having the states of quiet groups confirmed, although no client waits for that. Until then, the store keeps what they have deleted.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use quorate_worker::Worker;

use super::Membership;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const GROUPS_AT_ONCE: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(5);

impl Membership {
    pub(super) async fn keep_confirming_quiet_groups(self: Arc<Self>) {
        let workers = &self.node.workers;
        while !workers.failure().has_happened() {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.is_cut_off() {
                continue;
            }
            // After a failure the store names the group again, and in the end reports it.
            let confirm = |group| async move {
                let deadline = Instant::now() + TIMEOUT;
                let ask = move |worker: Rc<Worker>| async move {
                    drop(worker.confirmed_view(group, false, deadline).await)
                };
                let asking = workers.owners().call(workers.options().partition_of(group), ask);
                _ = tokio::time::timeout_at(deadline.into(), asking).await;
            };
            let groups = self.node.store.take_unconfirmed_groups();
            stream::iter(groups).for_each_concurrent(GROUPS_AT_ONCE, confirm).await;
        }
    }
}
