//! How a backup's end moves.
//!
//! The end is a version: every commit up to it is saved. It usually follows the clock. If the clock then goes back, so does the end,
//! as far as no commit has used the times in between. Otherwise it stays ahead, and goes on with the versions.

use crate::Tally;

/// Rounds move the end by much less than this.
const MIN_LEAP_MICROS: u64 = 30_000_000;
const MAX_LEAPS: usize = 16;

/// Puts periods in order, and joins those that overlap.
fn join(periods: &mut Vec<(u64, u64)>, more: impl IntoIterator<Item = (u64, u64)>, earliest: Option<u64>) {
    periods.extend(more);
    periods.retain(|&(begin, end)| begin < end && Some(end) > earliest);
    periods.sort_unstable();
    periods.dedup_by(|later, it| (later.0 < it.1).then(|| it.1 = it.1.max(later.1)).is_some());
}

impl Tally {
    /// Whether every shard has a base, and has got as far as the last of those, so that a cluster can be restored.
    pub fn is_whole(&self) -> bool {
        self.earliest.is_some_and(|earliest| earliest <= self.end())
    }

    /// The last time that can be restored.
    pub fn end(&self) -> u64 {
        self.exceptions.reached.unwrap_or(self.time)
    }

    /// Names the last [`Tally::set_back`], until the end has made up for it.
    pub fn setback(&self) -> Option<u64> {
        self.exceptions.reached.and(Some(self.time))
    }

    /// The periods that cannot be restored, with these.
    pub fn gaps_with(&self, more: impl IntoIterator<Item = (u64, u64)>) -> Vec<(u64, u64)> {
        let mut gaps = [&self.exceptions.gaps[..], &self.dating.undated].concat();
        join(&mut gaps, more, self.earliest);
        gaps
    }

    /// By the keeper's clock, the backup has what was acknowledged before this time.
    pub fn saved_until(&self) -> u64 {
        if self.end() > self.written && self.dating.asked > 0 { self.dating.asked } else { self.end() }
    }

    /// The time of a version, in RFC 3339.
    pub fn show(&self, version: u64) -> String {
        crate::show_time(self.offsets.time_of(version))
    }

    /// The version that an operator means by a time. If the clocks have shown that twice, it is the later one, unless only the earlier
    /// one is known to have passed while the backup ran. A time that is yet to come may be a version.
    pub fn version_at(&self, time: u64) -> u64 {
        let crate::Dating { leaps, undated, .. } = &self.dating;
        let has_passed = |&version: &u64| {
            (self.earliest.unwrap_or(0)..=self.end()).contains(&version)
                && !leaps.iter().chain(undated).any(|&(begin, end)| begin < version && version < end)
        };
        let versions = || self.offsets.versions_at(time);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let given =
            self.offsets.as_version(time).filter(|&it| now + crate::MAX_SKEW_MICROS < it && it <= self.end());
        versions().find(has_passed).or(given).or(versions().next()).unwrap_or(time)
    }

    /// Takes the cluster's offsets. A leap that a rise has cut short was that of a wrong date.
    pub fn date_by(&mut self, offsets: quorate_entity::Offsets) {
        for (cut, risen) in offsets.corrections() {
            let leap = self.dating.leaps.iter().find(|&&(begin, end)| (begin..end).contains(&cut));
            join(&mut self.dating.undated, leap.map(|&(begin, end)| (begin, end.min(risen))), self.earliest);
        }
        self.offsets = offsets;
    }

    /// Moves the end on.
    pub fn reach(&mut self, end: u64) {
        let (before, end) = (self.end(), end.max(self.end()));
        let leaps = &mut self.dating.leaps;
        leaps.extend((before > 0 && end - before > MIN_LEAP_MICROS).then_some((before, end)));
        leaps.drain(..leaps.len().saturating_sub(MAX_LEAPS));
        (self.time, self.exceptions.reached) = (self.time.max(end), (end < self.time).then_some(end));
    }

    /// Gives up the times that are not closed, since the clock has gone back to `now`, and new commits can get them.
    pub fn set_back(&mut self, now: u64) {
        // Version 12 did not say how far it could go back.
        let firm =
            if self.dating.firm == 0 { now.saturating_sub(crate::MAX_SKEW_MICROS) } else { self.dating.firm };
        let last_gap = self.exceptions.gaps.last().map(|&(_, end)| end);
        let end = last_gap.into_iter().chain(self.earliest).fold(firm, u64::max);
        if end < self.end() {
            // The higher time lets this tally prevail over all from before.
            (self.time, self.exceptions.reached) = (self.time + 1, Some(end));
            self.dating.leaps.retain(|&(begin, _)| begin < end);
            self.dating.leaps.iter_mut().for_each(|leap| leap.1 = leap.1.min(end));
        }
    }

    /// Notes that the versions are ahead of the clock, which shows `now`. If the end has leapt over that time, a restore to it would lack
    /// writes that were acknowledged before it. The times that the end has really passed stay restorable, since this clock may be the wrong one.
    pub fn note_lead(&mut self, now: u64) {
        let leap = self.dating.leaps.iter().copied().find(|&(begin, end)| (begin..end).contains(&now));
        join(&mut self.dating.undated, leap, self.earliest);
    }

    /// All that two tallies of one backup say.
    #[must_use]
    pub fn merged(self, other: Tally) -> Tally {
        let (older, mut newer) = if self.written <= other.written { (self, other) } else { (other, self) };
        if (older.time, older.end()) > (newer.time, newer.end()) {
            (newer.time, newer.exceptions.reached) = (older.time, older.exceptions.reached);
            newer.dating.leaps = older.dating.leaps;
        }
        newer.earliest = newer.earliest.max(older.earliest);
        newer.dating.firm = newer.dating.firm.max(older.dating.firm);
        join(&mut newer.exceptions.gaps, older.exceptions.gaps, newer.earliest);
        join(&mut newer.dating.undated, older.dating.undated, newer.earliest);
        newer.ends.iter_mut().zip(older.ends).for_each(|(end, other)| *end = other.max(*end));
        newer
    }

    /// The same for a tally that is known to follow the other, whatever the clocks have shown.
    #[must_use]
    pub fn after(self, earlier: Tally) -> Tally {
        Tally { written: 0, ..earlier }.merged(self)
    }
}
