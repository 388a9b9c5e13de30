//! Raising the [offset](quorate_entity::Offsets) in the map once the clocks have been put right.
//!
//! The map first gives notice, and a node that has that stamps no commit. The rise follows once every node has it, or has lost
//! [the right to stamp](crate::informed) without it. So no commit is stamped under the old offset after the rise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_cluster::ClusterMap;
use quorate_protocol::Quorum;
use quorate_protocol::version::Feature;
use quorate_worker::boot_clock;

use super::Membership;
use super::gossip::News;
use crate::Error;
use crate::informed::LONGEST_IGNORANCE;
use crate::peer_rpc::ControlRequest;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(10);
/// The other nodes get this long to follow the clocks. One that hears of a rise first adds that to the wrong date, and so needs another.
const SETTLE_FOR: Duration = Duration::from_millis(1500);
/// The nodes that can be reached have a notice by then, and from then on pass it to whoever compares maps with them.
const SPREAD_WITHIN: Duration = Duration::from_secs(1);
const LAPSES_AFTER: Duration = LONGEST_IGNORANCE.saturating_add(SPREAD_WITHIN);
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
        let Some(date) = clock.date() else { return Ok(()) };
        if !self.map().allows(Feature::VersionOffsets) {
            return Ok(());
        }
        // Several regions close times in the background, and so use every date.
        if !is_alone || clock.dates.is_empty() {
            clock.dates.save(date, SAVE_AHEAD).await;
        }
        let Some((highest, known_for)) = clock.dates.lead_over(date) else { return Ok(()) };
        // A date that is too far ahead is refused here, and so costs no read of the map.
        self.map().offsets().rise_above(highest, date.time).map_err(Error::refusal)?;
        let mut notice = None;
        if !is_alone {
            let settled = tokio::time::sleep(SETTLE_FOR.saturating_sub(known_for));
            if self.map().allows(Feature::NoticeOfRise) {
                let Some(given) = self.stop_all_stamps().await? else { return Ok(()) };
                notice = Some(given);
            }
            settled.await;
        }
        let has_risen = AtomicBool::new(false);
        let raise = |map: &mut ClusterMap| {
            let mut offsets = map.offsets();
            let now = clock.wall.date_under(&offsets);
            let is_its_turn = map.notice_of_rise(now.running) == notice;
            let lead = clock.dates.lead_over(now).filter(|_| is_its_turn);
            has_risen.store(lead.is_some(), Relaxed);
            if let Some((highest, _)) = lead {
                offsets.rise_above(highest, now.time)?;
                map.set_offsets(&offsets);
            }
            if is_its_turn {
                map.set_notice_of_rise(None);
            }
            Ok(())
        };
        self.change_map(Instant::now() + TIMEOUT, raise).await?;
        if has_risen.into_inner() {
            let ahead_s = highest.saturating_sub(date.stamp) / 1_000_000;
            tracing::warn!(
                ahead_s,
                "the clocks have been put right, and versions go on above the wrong date"
            );
        }
        Ok(())
    }

    /// Has the map give notice of a rise, and returns that once no node can stamp a commit without having seen it. It returns `None`
    /// if the notice is not needed, or has ended meanwhile.
    async fn stop_all_stamps(&self) -> Result<Option<u64>, Error> {
        let clock = &self.node.clock;
        let (own, in_force) =
            (clock.wall.running_time(), || self.map().notice_of_rise(clock.wall.running_time()));
        let give = |map: &mut ClusterMap| {
            let now = clock.wall.date_under(&map.offsets());
            if map.notice_of_rise(now.running).is_none() && clock.dates.lead_over(now).is_some() {
                map.set_notice_of_rise(Some(own));
            }
            Ok(())
        };
        if in_force().is_none() {
            self.change_map(Instant::now() + TIMEOUT, give).await?;
        }
        let (map, lapsed) = (self.map(), Instant::now() + LAPSES_AFTER);
        let Some(notice) = in_force() else { return Ok(None) };
        // The others only stand by, or a thousand nodes would each call all the rest.
        if notice == own && self.tell_everyone(&map, lapsed).await {
            return Ok(Some(notice));
        }
        // A node that was cut off meanwhile may be the only one that has the notice.
        let has_lapsed =
            || Instant::now() >= lapsed && clock.informed.has_been_for(LAPSES_AFTER, boot_clock());
        while in_force() == Some(notice) && !has_lapsed() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(in_force().filter(|&it| it == notice))
    }

    /// Returns whether every node has shown by the deadline that it has this map, or a later one.
    async fn tell_everyone(&self, map: &ClusterMap, deadline: Instant) -> bool {
        let encoded = &map.encode();
        let tell = async |node| {
            while Instant::now() < deadline {
                _ = self.ask::<()>(node, ControlRequest::AdoptMap(encoded.clone()), deadline).await;
                let news = self.ask::<News>(node, ControlRequest::News, deadline).await;
                if news.is_ok_and(|news| news.map_version >= map.full_version()) {
                    return true;
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            false
        };
        let others = map.members().map(|it| it.id).filter(|&it| it != self.node.id && !map.is_gone(it));
        !join_all(Vec::from_iter(others).into_iter().map(tell)).await.contains(&false)
    }
}
