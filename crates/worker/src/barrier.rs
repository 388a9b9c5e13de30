//! Passing a barrier in whole shards, as queries without an ancestor, their checks, surveys, backups and watches do.

use std::time::Duration;

use quorate_protocol::{Host, Shard};

use crate::Driver;

impl Driver {
    /// Ends when the replicas of these shards know of every slot that was chosen before this call, and returns the shards for
    /// which that has failed. It looks `every` so often, for as long as it `may_wait`.
    pub(crate) async fn pass_barriers(
        &self,
        shards: &[Shard],
        every: Duration,
        may_wait: impl Fn(&Host) -> bool,
    ) -> Vec<Shard> {
        let mut failed = Vec::new();
        let mut waiting =
            self.act(|host, now| Vec::from_iter(shards.iter().map(|&it| (it, host.begin_barrier(now, it)))));
        loop {
            self.look(|host, _| {
                let may_wait = may_wait(host);
                waiting.retain(|&(shard, barrier)| {
                    let has_passed = barrier.and_then(|it| host.has_passed(it)).filter(|&it| it || may_wait);
                    failed.extend(has_passed.is_none().then_some(shard));
                    has_passed == Some(false)
                });
            });
            if waiting.is_empty() {
                return failed;
            }
            tokio::time::sleep(every).await;
        }
    }
}
