//! Noting in the map when writes have been [taken back](quorate_cluster::Breaks).

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::SYSTEM_GROUP;
use quorate_protocol::GroupId;
use quorate_worker::Driver;

use super::Membership;
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(10);

impl Membership {
    /// Notes that an operator is choosing a copy of this group, so that the clients who follow it begin anew.
    pub async fn note_choice(&self, group: GroupId) -> Result<(), Error> {
        if group == SYSTEM_GROUP {
            return Ok(());
        }
        let deadline = Instant::now() + TIMEOUT;
        let now = self.node.clock.confirmed_stamp(deadline).await?.version();
        self.change_map(deadline, |map| map.note_choice(group, now)).await
    }

    pub(super) async fn keep_noting_salvages(self: Arc<Self>) {
        while !self.node.workers.failure().has_happened() {
            quorate_turn::chores::note("noting a salvage in the map", self.note_salvages().await);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn note_salvages(&self) -> Result<(), Error> {
        let map = self.map();
        let own = move |driver: &Driver| {
            let salvage =
                |shard| driver.look(|host, _| host.replica(shard)).filter(|it| it.is_confirmed)?.salvage;
            Vec::from_iter(
                map.shards().filter(|&it| driver.covers(it)).filter_map(|it| Some((it, salvage(it)?))),
            )
        };
        let mut salvages = self.node.workers.on_all(own).await.concat();
        let breaks = self.map().breaks().unwrap_or_default();
        salvages.retain(|&(shard, salvage)| breaks.lack(shard, salvage));
        if salvages.is_empty() {
            return Ok(());
        }
        let deadline = Instant::now() + TIMEOUT;
        let now = self.node.clock.confirmed_stamp(deadline).await?.version();
        self.change_map(deadline, |map| map.note_salvages(&salvages, now)).await
    }
}
