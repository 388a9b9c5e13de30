//! An operator's changes to the policies by which entities expire. `due.rs` carries those out.

use std::time::{Duration, Instant};

pub use quorate_cluster::ExpiryChange;
use quorate_cluster::{Clocks, ClusterMap, Expiry, Obstacle, Present};
use quorate_entity::due::Policies;
use quorate_protocol::version::Feature;
use serde::{Deserialize, Serialize};

use super::Membership;
use super::due::MANDATE_LASTS;
use crate::Error;

/// A node that has just started gets this long to hear the last regions' clocks.
const WAIT_FOR_CLOCKS: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const NOT_CONFIRMED: &str = "the time is not confirmed";

/// The policies, and how expiry stands to the date.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExpiryStatus {
    /// Those of all projects.
    pub policies: Policies,
    /// The cluster's date, in microseconds since 1970.
    pub date: u64,
    /// The time by which entities expire.
    pub time: Option<u64>,
}

impl Membership {
    /// The policies, by a current read.
    pub async fn expiry(&self, deadline: Instant) -> Result<ExpiryStatus, Error> {
        let (stored, clocks) = (self.current_map(deadline).await?.expiry(), self.clocks(deadline).await?);
        let Present { policies, time, .. } = self.present_of(&stored, clocks);
        Ok(ExpiryStatus { time, date: clocks.date, policies })
    }

    /// The section as it stands while the clocks show this.
    pub(super) fn present_of(&self, stored: &Expiry, clocks: Clocks) -> Present {
        self.node.clock.reckoning.lock().present(stored, clocks)
    }

    /// The same with the clocks as they are now, if the time is confirmed.
    pub(super) fn present(&self, stored: &Expiry) -> Option<Present> {
        self.node.clock.showing().map(|clocks| self.present_of(stored, clocks))
    }

    /// Changes the policies. Once this has returned, no further delete is proposed under a policy that it has ended.
    pub async fn change_expiry(&self, change: &ExpiryChange, deadline: Instant) -> Result<(), Error> {
        let may_take_anchor = match *change {
            ExpiryChange::Set { heard_clocks_suffice, .. } => {
                !heard_clocks_suffice && self.map().expiry().anchor.is_none()
            }
            ExpiryChange::Resume { heard_clocks_suffice, .. } => !heard_clocks_suffice,
            _ => false,
        };
        let patience = Instant::now() + WAIT_FOR_CLOCKS;
        while !self.clocks(deadline).await?.are_all_heard && may_take_anchor && Instant::now() < patience {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let change_map = |map: &mut ClusterMap| {
            if !map.allows(Feature::Expiry) {
                return Err("expiry needs version 14. Give `quorate cluster upgrade` first".into());
            }
            let clocks = self.node.clock.showing().ok_or(NOT_CONFIRMED)?;
            let changed = change.apply(self.present_of(&map.expiry(), clocks), clocks);
            map.set_expiry(&changed.map_err(|obstacle| self.explain(obstacle, clocks.date))?);
            if matches!(change, ExpiryChange::Set { .. }) { map.check_catalog() } else { Ok(()) }
        };
        self.change_map(deadline, change_map).await?;
        if matches!(change, ExpiryChange::Remove { .. } | ExpiryChange::Pause { .. }) {
            tokio::time::sleep(MANDATE_LASTS).await;
        }
        Ok(())
    }

    fn explain(&self, obstacle: Obstacle, date: u64) -> String {
        let advice = match obstacle {
            Obstacle::Invalid(why) => return why,
            Obstacle::OddClock => "Put the wrong clocks right first",
            Obstacle::DarkRegion => {
                "Wait for all regions, or check the date of those in reach, and add --heard-clocks-suffice"
            }
        };
        let shown = self.node.clock.wall.shown_by_regions(self.node.id.region);
        let describe = |(name, shown): (&String, &Option<u64>)| match shown
            .map(|it| (it as i64 - date as i64) / 1_000_000)
        {
            None => Some(format!("{name} is out of reach")),
            Some(-5..=5) => None,
            Some(lead @ 0..) => Some(format!("the clock of {name} is {lead} s ahead of the cluster's date")),
            Some(lead) => Some(format!("the clock of {name} is {} s behind the cluster's date", -lead)),
        };
        let odd =
            Vec::from_iter(self.node.config.cluster.regions.iter().zip(shown.iter()).filter_map(describe));
        format!(
            "expiry takes its time only from clocks of all regions that agree, but {}. {advice}",
            odd.join(", and ")
        )
    }

    async fn clocks(&self, deadline: Instant) -> Result<Clocks, Error> {
        self.node.clock.confirmed_stamp(deadline).await?;
        self.node.clock.showing().ok_or_else(|| Error::Unavailable { why: NOT_CONFIRMED.into(), sent: false })
    }
}
