//! Raising the [offset](quorate_entity::Offsets) in the map once the clocks have been put right.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::Quorum;
use quorate_protocol::version::Feature;

use super::Membership;
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(10);
/// The other nodes get this long to follow the clocks. One that hears of a rise first adds that to the wrong date, and so needs another.
const SETTLE_FOR: Duration = Duration::from_millis(1500);
/// Dates are stored so many microseconds before a commit would have to wait for that.
const SAVE_AHEAD: u64 = 20_000_000;

impl Membership {
    pub(super) async fn keep_versions_rising(self: Arc<Self>) {
        while !self.node.workers.failure().has_happened() {
            quorate_turn::chores::note("raising versions above a wrong date", self.absorb_wrong_date().await);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn absorb_wrong_date(&self) -> Result<(), Error> {
        let (clock, is_alone) = (&self.node.clock, self.node.config.cluster.quorum() == Quorum::ONE);
        let Some(date) = clock.wall.confirmed_date() else { return Ok(()) };
        if !self.map().allows(Feature::VersionOffsets) {
            return Ok(());
        }
        // Several regions close times in the background, and so use every date.
        if !is_alone || clock.dates.is_empty() {
            clock.dates.save(date, SAVE_AHEAD).await;
        }
        let lead = clock.dates.lead_over(date);
        let Some((highest, _)) = lead.filter(|&(_, known_for)| is_alone || known_for >= SETTLE_FOR) else {
            return Ok(());
        };
        let raise = |map: &mut quorate_cluster::ClusterMap| {
            let mut offsets = map.offsets();
            let now = clock.wall.date_under(&offsets);
            if clock.dates.lead_over(now).is_some() {
                offsets.rise_above(highest, now.time)?;
                map.set_offsets(&offsets);
            }
            Ok(())
        };
        // A date that is too far ahead is refused here, and so costs no read of the map.
        raise(&mut self.map().as_ref().clone()).map_err(Error::refusal)?;
        self.change_map(Instant::now() + TIMEOUT, raise).await?;
        let ahead_s = highest.saturating_sub(date.stamp) / 1_000_000;
        tracing::warn!(ahead_s, "the clocks have been put right, and versions go on above the wrong date");
        Ok(())
    }
}
