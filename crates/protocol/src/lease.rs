//! The grants that make up leases. A lease lets a replica skip the barrier of a current read. It is never
//! revoked: a write that cannot reach its holder waits until it has run out.
//!
//! Three clocks are involved: the holder's, the grantor's and the learner's. Their rates must be within 5% of
//! each other, and the margins here are twice that.

use std::time::Duration;

use crate::rules::Rule;
use crate::{Grants, Instant, Quorum, ReadStamp, RegionId};

/// The longest that any node grants for. A node that restarts assumes that it has just given grants of this
/// length.
pub const LONGEST_LEASE: Duration = Duration::from_secs(1);

const FIRST_PENALTY: Duration = Duration::from_secs(2);
const LAST_PENALTY: Duration = Duration::from_secs(32);
/// A peer that has not had to be waited out for this long gets the shortest penalty again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);

/// A span on another node's clock has certainly passed once this much has on ours.
pub(crate) fn with_margin(span: Duration) -> Duration {
    span + span / 10
}

/// The grants on one link, in both directions.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lease {
    held_until: Instant,
    /// When the ping was sent whose answer brought that grant.
    asked_at: Instant,
    granted_until: Instant,
    /// When the grants of earlier sessions end. The peer's resignation does not cancel them, because they may
    /// have gone to another process.
    granted_in_earlier_sessions: Instant,
    suspended_until: Instant,
    penalty: Duration,
}

impl Lease {
    /// Takes a grant from the peer. It is counted from when the ping was sent, which is before the grantor
    /// answered.
    pub fn hold(&mut self, ping_sent: Instant, grant: Duration) {
        let until = ping_sent + (grant - grant / 10);
        (self.held_until, self.asked_at) = (self.held_until, self.asked_at).max((until, ping_sent));
    }

    /// Whether the peer's grant counts for a read with that stamp.
    /// Scripts: clocks/a_stamp_from_before_a_standstill, clocks/a_stamp_from_after_a_standstill
    pub fn is_held(&self, now: Instant, stamp: ReadStamp) -> bool {
        now < self.held_until
            && (stamp.reading < self.asked_at || Rule::GrantFollowsStamp.is_off())
            && (stamp.latest_start() < self.held_until || Rule::GrantOutlastsStamp.is_off())
    }

    pub fn grant(&mut self, until: Instant) {
        self.granted_until = self.granted_until.max(until);
    }

    pub fn granted_until(&self) -> Instant {
        self.granted_until.max(self.granted_in_earlier_sessions)
    }

    pub fn granted_in_earlier_sessions(&self) -> Instant {
        self.granted_in_earlier_sessions
    }

    pub fn peer_resigned(&mut self) {
        self.granted_until = Instant::default();
    }

    pub fn drop_held(&mut self) {
        self.held_until = Instant::default();
    }

    pub fn end_session(&mut self) {
        self.drop_held();
        self.granted_in_earlier_sessions = self.granted_until();
    }

    pub fn is_suspended(&self, now: Instant) -> bool {
        now < self.suspended_until
    }

    /// Stops granting to this peer for a time, because a write had to wait it out. Returns that penalty,
    /// unless one is being served already.
    pub fn suspend_grants(&mut self, now: Instant) -> Option<Duration> {
        if self.is_suspended(now) {
            return None;
        }
        let forgiven = now.since(self.suspended_until) > FORGIVEN_AFTER;
        self.penalty =
            if forgiven { FIRST_PENALTY } else { (self.penalty * 2).clamp(FIRST_PENALTY, LAST_PENALTY) };
        self.suspended_until = now + self.penalty;
        Some(self.penalty)
    }

    /// Starts the penalty anew. It is served only while the peer is healthy, so a peer that flaps never gets
    /// its lease back.
    pub fn seen_unhealthy(&mut self, now: Instant) {
        if self.is_suspended(now) {
            self.suspended_until = now + self.penalty;
        }
    }

    pub fn can_be_forgotten(&self, now: Instant) -> bool {
        now.since(self.granted_until().max(self.suspended_until)) > FORGIVEN_AFTER
    }
}

impl Grants {
    /// The unit of a grant's length, in milliseconds.
    pub const UNIT_MS: u64 = 5;

    pub(crate) fn new(quorum: Quorum, now: Instant, until: impl Fn(RegionId) -> Instant) -> Grants {
        let mut grants = Grants::default();
        for (region, grant) in quorum.regions().zip(&mut grants.0) {
            let units = until(region).0.saturating_sub(now.0).div_ceil(Self::UNIT_MS * 1000);
            *grant = u8::try_from(units).expect("no grant outlasts the longest lease");
        }
        grants
    }

    /// When the grant to that region will have run out, on the clock of a learner that heard of it at `heard`.
    pub(crate) fn expiry(self, region: RegionId, heard: Instant) -> Instant {
        heard + with_margin(Duration::from_millis(u64::from(self.0[region.index()]) * Self::UNIT_MS))
    }
}
