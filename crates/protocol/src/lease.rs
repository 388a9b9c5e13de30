//! Grants. A lease is a barrier taken in advance, and is never revoked: it is waited out.
//!
//! Three clocks are involved: the holder's, the grantor's and the learner's. Their rates must be
//! within 5% of each other, and the margins here are twice that.

use std::time::Duration;

use crate::{Grants, Instant, REGIONS, RegionId};

/// No node grants for longer, so this is what a node assumes of grants that it cannot remember.
pub const LONGEST_LEASE: Duration = Duration::from_secs(1);

const FIRST_PENALTY: Duration = Duration::from_secs(2);
const LAST_PENALTY: Duration = Duration::from_secs(32);
/// After this long with no wait-out, penalties start from the first again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);

/// A span on another node's clock has certainly passed once this much has on ours.
pub(crate) fn with_margin(span: Duration) -> Duration {
    span + span / 10
}

/// The grants on one link, in both directions.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lease {
    held_until: Instant,
    granted_until: Instant,
    /// A resignation does not cover these: they may have gone to another process.
    granted_in_earlier_sessions: Instant,
    shunned_until: Instant,
    penalty: Duration,
}

impl Lease {
    /// The holder counts from when it sent the ping, which is before the grantor answered.
    pub fn hold(&mut self, ping_sent: Instant, grant: Duration) {
        self.held_until = self.held_until.max(ping_sent + (grant - grant / 10));
    }

    pub fn is_held(&self, now: Instant) -> bool {
        now < self.held_until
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

    pub fn is_shunned(&self, now: Instant) -> bool {
        now < self.shunned_until
    }

    /// A write had to wait this peer out. Returns the penalty, unless it is being served already.
    pub fn shun(&mut self, now: Instant) -> Option<Duration> {
        if self.is_shunned(now) {
            return None;
        }
        let forgiven = now.since(self.shunned_until) > FORGIVEN_AFTER;
        self.penalty =
            if forgiven { FIRST_PENALTY } else { (self.penalty * 2).clamp(FIRST_PENALTY, LAST_PENALTY) };
        self.shunned_until = now + self.penalty;
        Some(self.penalty)
    }

    /// A penalty is served only while healthy, so a peer that flaps never gets its lease back.
    pub fn seen_unhealthy(&mut self, now: Instant) {
        if self.is_shunned(now) {
            self.shunned_until = now + self.penalty;
        }
    }

    pub fn can_be_forgotten(&self, now: Instant) -> bool {
        now.since(self.granted_until().max(self.shunned_until)) > FORGIVEN_AFTER
    }
}

impl Grants {
    pub const UNIT_MS: u64 = 5;

    pub(crate) fn new(now: Instant, until: impl Fn(RegionId) -> Instant) -> Grants {
        Grants(RegionId::ALL.map(|seat| {
            let units = (until(seat).since(now).as_micros() as u64).div_ceil(Self::UNIT_MS * 1000);
            u8::try_from(units).expect("no grant outlasts the longest lease")
        }))
    }

    /// When each has run out, on the clock of a learner that heard of them at `now`.
    pub(crate) fn expiries(self, now: Instant) -> [Instant; REGIONS] {
        self.0.map(|units| now + with_margin(Duration::from_millis(u64::from(units) * Self::UNIT_MS)))
    }
}
