//! A backup's *garbage* is what clients have deleted or overwritten, and some file still has.
//!
//! It is found from what is stored. Each increment says since when its bases have been out of date, and a listing shows which files
//! no base needs. So no crash, failed request or change of writer leaves any for good.

use serde::{Deserialize, Serialize};

use crate::Settings;

/// The time of a change that a writer has noted without knowing the running time. The next one that knows it takes its own.
const UNDATED: u64 = u64::MAX;
/// A change takes a few rounds to be saved, copied over and deleted.
const ROUNDS_MICROS: u64 = 60_000_000;

/// For each base in whose lifetime a change has been saved, its [`first`](crate::format::Base::first) and the cluster's running time at
/// the earliest such change. A base's lifetime begins with its sweep. This is [`Appended`](crate::Appended) to an index, after its footnote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes(Vec<(u64, u64)>);

impl Changes {
    /// Notes a change, which outdates the base that begins with this increment, and all earlier ones.
    pub fn note(&mut self, base: u64) {
        if !self.outdate(base) {
            self.0.push((base, UNDATED));
        }
    }

    pub fn outdate(&self, base: u64) -> bool {
        self.0.last().is_some_and(|&(last, _)| last >= base)
    }

    /// No change is later than this running time.
    pub fn date(&mut self, now: u64) {
        self.0.iter_mut().for_each(|(_, time)| *time = now.min(*time));
    }

    /// Forgets the bases before this one. While their files are there, the oldest change still counts.
    pub fn drop_before(&mut self, base: u64, are_files_gone: bool) {
        let dropped = self.0.partition_point(|&(first, _)| first < base);
        self.0.drain(usize::from(!are_files_gone).min(dropped)..dropped);
    }

    pub fn oldest(&self) -> Option<u64> {
        self.0.first().map(|&(_, time)| time)
    }
}

/// The oldest garbage that a shard or a whole backup may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// The cluster's running time at which it has become garbage.
    pub since: u64,
    /// Why files that have expired could not be deleted.
    pub obstacle: Option<String>,
}

impl Garbage {
    /// The oldest of all these, with any obstacle that one of them has.
    pub fn oldest<'a>(all: impl Iterator<Item = &'a Garbage> + Clone) -> Option<Garbage> {
        let since = all.clone().map(|it| it.since).min()?;
        Some(Garbage { since, obstacle: all.filter_map(|it| it.obstacle.clone()).next() })
    }

    /// Fails if it has outlasted the promise at this running time. That is two retention periods, and a tenth of one for the copying.
    /// After a pause or a change of the retention, a backup needs one period to catch up, so its `uptime` counts too.
    pub fn check(&self, settings: &Settings, running: u64, uptime: u64) -> Result<(), String> {
        let (retention, age) =
            (settings.retention_s.saturating_mul(1_000_000), running.saturating_sub(self.since));
        let last_period = retention.saturating_add(retention / 10 + ROUNDS_MICROS);
        if age <= retention.saturating_add(last_period) || (uptime <= last_period && self.obstacle.is_none())
        {
            return Ok(());
        }
        let why = self
            .obstacle
            .as_deref()
            .unwrap_or("its new copies are late. See whether it lags, or raise its --pace");
        Err(format!(
            "the backup may still have what was deleted {} s ago, which is over twice its retention: {why}",
            age / 1_000_000
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Location;

    #[test]
    fn garbage_is_overdue_soon_after_two_retention_periods() {
        let (day, location) = (86_400_000_000, Location::new("file:///backup", None).unwrap());
        let (id, owner, started, pace, fingerprint) = Default::default();
        let settings = Settings { location, id, owner, started, retention_s: 7 * 86_400, pace, fingerprint };
        let is_overdue = |obstacle: Option<&str>, age: u64, uptime: u64| {
            let garbage = Garbage { since: day, obstacle: obstacle.map(Into::into) };
            garbage.check(&settings, (1 + age) * day, uptime * day).is_err()
        };
        assert!(!is_overdue(None, 14, 99) && !is_overdue(Some("denied"), 14, 99) && is_overdue(None, 15, 99));
        assert!(!is_overdue(None, 30, 7) && is_overdue(None, 30, 8) && is_overdue(Some("denied"), 30, 0));
    }
}
