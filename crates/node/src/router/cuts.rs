//! Which times this node asks to have closed. docs/protocol.md says what a closed time is.
//!
//! A read of several groups first reads each as it is. If those states share a [time](Period), they stand. Otherwise it makes a *cut*:
//! it reads the groups again at a time that covers all that it has seen. That time is closed, so no write can spoil the second round.

use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_entity::global::GlobalQuery;
use quorate_entity::{Heed, Period, Reply};
use quorate_protocol::version::Feature;
use quorate_txn::spanning::Checked;
use quorate_worker::{UNWRITTEN, boot_clock};

use super::Router;
use crate::Error;

/// Confirmed clocks differ by no more than this. A higher version comes from a majority of wrong clocks, and closing it would
/// move all later versions of a shard there.
const MAX_AHEAD_MICROS: u64 = 120_000_000;
/// A reply's `read_time` is to be no older than this, since its client may read other groups at that time.
pub const RECENT_MICROS: u64 = 20_000_000;
/// The times that are closed in the background are multiples of this, so that one write to each disk serves all regions.
const STEP_MICROS: u64 = RECENT_MICROS / 4;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A date may move floors far only once this node has gone by it for so long (bug 4823).
const TRUSTED_AFTER: Duration = Duration::from_secs(600);
/// For a shard's first floor this will do, as will the whole life of a younger cluster.
const FIRST_TRUSTED_AFTER: Duration = Duration::from_secs(30);
/// So often a query is tried, if its time cannot be closed.
const MAX_ATTEMPTS: usize = 4;

/// What a read of several groups does after its first round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cut {
    /// It has its answer.
    Needless,
    /// It reads at this time.
    At(u64),
    /// It has seen a version that is too far ahead to be closed.
    TooFarAhead,
}

impl Router {
    /// Whether replicas nearly always know of a recent time that is closed. One region has nobody to contradict a wrong date.
    pub fn keeps_times_closed(&self) -> bool {
        self.replicas().config.cluster.regions.len() > 1
    }

    /// No commit is sent this long after its stamp, so these closes change no version.
    pub(super) async fn keep_closing(self: Rc<Self>) {
        let (mut date_of_boot, mut steady_since) = (None, Instant::now());
        loop {
            if self.keeps_times_closed() && self.replicas().directory.map().allows(Feature::FloorReserve) {
                let version = self.replicas().directory.map().cluster_version;
                self.worker().set_date(self.clock.stamp_if_confirmed().await, version).await;
            }
            tokio::time::sleep(LOOK_EVERY).await;
            self.worker().note_floors().await;
            if self.keeps_times_closed()
                && let Some(now) = self.clock.stamp_if_confirmed().await
            {
                let booted = now.surely_passed().saturating_sub(boot_clock().0);
                if booted.abs_diff(*date_of_boot.get_or_insert(booted)) > MAX_AHEAD_MICROS {
                    (date_of_boot, steady_since) = (Some(booted), Instant::now());
                }
                let first = FIRST_TRUSTED_AFTER.min(Duration::from_micros(self.clock.wall.running_time()));
                let time = now.surely_passed().saturating_sub(RECENT_MICROS / 2);
                self.worker()
                    .keep_closed(
                        now,
                        RECENT_MICROS / 2 + time % STEP_MICROS,
                        [first, TRUSTED_AFTER].map(|it| steady_since.elapsed() >= it),
                    )
                    .await;
            }
        }
    }

    /// The time from which a `read_time`'s age counts. After a long stop the floors lag, and replies can name no later time.
    pub fn age_counts_from(&self, now: u64) -> u64 {
        let lags = |&floor: &u64| floor > UNWRITTEN && floor.saturating_add(MAX_AHEAD_MICROS) < now;
        Some(self.worker().lowest_floor()).filter(|it| self.keeps_times_closed() && lags(it)).unwrap_or(now)
    }

    /// Whether a client will soon be let read at this time. Only the clock counts, or clients could raise the floors without end.
    pub fn is_near(&self, time: u64) -> bool {
        self.clock.wall.confirmed().is_some_and(|now| time <= now + MAX_AHEAD_MICROS)
    }

    /// Whether a version may be closed. Where all shards are ahead already, that does no more harm.
    pub fn may_close(&self, version: u64) -> bool {
        self.clock
            .wall
            .confirmed()
            .is_some_and(|now| version <= now.max(self.worker().lowest_floor()) + MAX_AHEAD_MICROS)
    }

    /// Answers a query that has met a version [too far ahead](Cut::TooFarAhead), as a read-only transaction would.
    pub(super) async fn gather_until_unchanged(
        &self,
        query: GlobalQuery,
        deadline: Instant,
    ) -> Result<(Reply, Period), Error> {
        for _ in 0..MAX_ATTEMPTS {
            let (answer, watch) = self.gather_watched(query.clone(), None, deadline).await?;
            let checked = self.check_watch(&watch, Heed::Wait, None, deadline).await;
            self.drop_sessions(&watch.parts);
            if let Checked::Holds { .. } = checked? {
                return Ok(answer);
            }
        }
        let why = "the query's results keep changing, and wrong clocks have left a group with a version in the future. \
                   A query with a read_time or an ancestor is not held up by that";
        Err(Error::Unavailable { why: why.into(), sent: false })
    }

    /// The cut for a read whose states share this period.
    pub async fn cut_for(&self, period: Period, deadline: Instant) -> Result<Cut, Error> {
        if !period.is_empty() {
            return Ok(Cut::Needless);
        }
        self.clock.confirmed_stamp(deadline).await?;
        Ok(if self.may_close(period.from) { Cut::At(period.from) } else { Cut::TooFarAhead })
    }
}
