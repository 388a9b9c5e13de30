//! How a cluster's versions stand to the time.
//!
//! A version is the time in microseconds plus an *offset*, which only rises. It is zero until the cluster is restored from a backup, or
//! its clocks are put right after a wrong date. Inside a node everything is in versions, also where it is called a time: stamps, floors,
//! closed times and the ends of backups. Only what a client or an operator sees is converted.
//! See journal/protocol/an-offset-for-versions.md.

use serde::{Deserialize, Serialize};

const MINUTE: u64 = 60_000_000;
const YEAR: u64 = 365 * 24 * 60 * MINUTE;
/// Confirmed clocks differ by no more than this.
const MAX_SKEW: u64 = 2 * MINUTE;
/// No commit has a version this closely before a step. Replies name such versions as times that have recently been closed.
const LEAD_IN: u64 = 5 * MINUTE;
/// An offset rises by at least this, so a version of the last hour is never a time that has come.
const MIN_RISE: u64 = 120 * MINUTE;
/// JavaScript cannot hold a higher version in a number, and Node's client then fails.
const MAX_VERSION: u64 = 1 << 53;
/// No step may leave less than this before [`MAX_VERSION`].
const MIN_ROOM: u64 = 50 * YEAR;

/// A rise of the offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Rise {
    /// The highest version that a commit under the offset before is known to have had, or could have.
    after: u64,
    /// The time from which the new offset holds.
    time: u64,
    offset: u64,
}

impl Rise {
    fn version(self) -> u64 {
        self.time + self.offset
    }
}

/// All rises of a cluster's offset, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets(Vec<Rise>);

impl Offsets {
    /// A `read_time` beyond this names a version exactly: the one that is this much lower. An export needs that, since two versions can
    /// have one time.
    pub const EXACT: u64 = MAX_VERSION;

    /// Whether every version is its own time.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The present offset.
    pub fn present(&self) -> u64 {
        self.0.last().map_or(0, |it| it.offset)
    }

    /// The version from which the present offset holds, or zero.
    pub fn risen_at(&self) -> u64 {
        self.0.last().map_or(0, |it| it.version())
    }

    /// The offsets as they were while this was the present one.
    #[must_use]
    pub fn up_to(&self, offset: u64) -> Offsets {
        Offsets(self.0.iter().copied().take_while(|it| it.offset <= offset).collect())
    }

    /// The lowest version that a time can safely stand for. A time from before the last rise can lack writes that a wrong date has put
    /// above it. And a time of that date comes again if the clocks make the same error twice, which a node may not know yet.
    pub fn first_since_rise(&self) -> u64 {
        self.0.last().map_or(0, |it| it.after + 1)
    }

    /// Whether this version is from before a rise that a wrong date has caused. A restore leaves no such doubt.
    pub fn precedes_a_correction(&self, version: u64) -> bool {
        let mut corrections = self.corrections().zip(&self.0);
        corrections.any(|((corrected, _), rise)| version <= rise.after && rise.after > corrected + MAX_SKEW)
    }

    /// Whether a node whose clock shows this `time` may have missed the correction that has led to the last rise.
    pub fn may_add_to_a_wrong_date(&self, time: u64) -> bool {
        self.0.last().is_some_and(|it| time > it.time + MAX_SKEW)
    }

    /// What a commit is stamped with while the clock shows `now`. A clock that is behind the last rise does not go back over it.
    pub fn stamp(&self, now: u64) -> u64 {
        self.0.last().map_or(now, |it| now.max(it.time + 1).saturating_add(it.offset))
    }

    fn rise_of(&self, version: u64) -> Rise {
        self.0.iter().copied().rfind(|it| it.version() <= version.saturating_add(LEAD_IN)).unwrap_or_default()
    }

    /// The time of a version, in microseconds since 1970.
    pub fn time_of(&self, version: u64) -> u64 {
        let rise = self.rise_of(version);
        version.max(rise.version()) - rise.offset
    }

    /// The true times of a period of versions. A period that leaps to a wrong date ends when the clocks were put right.
    pub fn times_of(&self, (first, last): (u64, u64)) -> (u64, u64) {
        let begin = self.time_of(first);
        let corrections = self.0.iter().filter(|it| it.version() > first && it.time >= begin);
        (begin, corrections.map(|it| it.time).fold(self.time_of(last), u64::min).max(begin))
    }

    /// The time of a version, unless a later correction has shown that to be a wrong date.
    pub fn true_time_of(&self, version: u64) -> Option<u64> {
        let time = self.time_of(version);
        self.0.iter().all(|it| it.version() <= version || it.time >= time).then_some(time)
    }

    /// Each version that has this time, the latest first. There are several once the clocks have gone back over it.
    pub fn versions_at(&self, time: u64) -> impl Iterator<Item = u64> {
        (0..=self.0.len()).rev().filter_map(move |next| {
            let rise = next.checked_sub(1).map_or_else(Rise::default, |it| self.0[it]);
            let version = time.saturating_add(rise.offset);
            (time >= rise.time && self.0.get(next).is_none_or(|it| version <= it.after)).then_some(version)
        })
    }

    /// The number itself, if it can be a version under the present offset.
    pub fn as_version(&self, number: u64) -> Option<u64> {
        self.0.last().filter(|it| number >= it.version()).map(|_| number)
    }

    /// The version that a client means by a `read_time`, at a node whose stamps are at `present`. A time that is yet to come can
    /// only be that of a write under a wrong date, or a version that is given in place of its time.
    pub fn version_at(&self, time: u64, present: u64) -> u64 {
        if time > Offsets::EXACT {
            return time - Offsets::EXACT;
        }
        let is_reached = |&version: &u64| version <= present.saturating_add(MAX_SKEW);
        self.versions_at(time)
            .chain(self.as_version(time))
            .find(is_reached)
            .unwrap_or(time.saturating_add(self.present()))
    }

    /// The same for a read that began when the stamps, had they always had the present offset, were at `began`. A rise since then can
    /// give its time a later meaning, which it must not follow.
    pub fn version_since(&self, time: u64, began: u64, present: u64) -> u64 {
        match self.0.split_last().filter(|(last, _)| last.version() > began) {
            Some((last, earlier)) => {
                let earlier = Offsets(earlier.into()).version_at(time, last.after);
                if earlier <= last.after { earlier } else { self.version_at(time, present) }
            }
            None => self.version_at(time, present),
        }
    }

    /// The `read_time` that shows the state at this version again, unless that time has come to mean a later state.
    pub fn read_time_of(&self, version: u64, present: u64) -> Option<u64> {
        let time = self.time_of(version);
        let is_its_own = || self.rise_of(self.version_at(time, present)) == self.rise_of(version);
        (self.0.last().is_none_or(|it| version >= it.version()) || is_its_own()).then_some(time)
    }

    /// The moment of each rise as a version: under the offset before, and under its own.
    pub fn corrections(&self) -> impl Iterator<Item = (u64, u64)> {
        let before = [0].into_iter().chain(self.0.iter().map(|it| it.offset));
        self.0.iter().zip(before).map(|(rise, offset)| (rise.time + offset, rise.version()))
    }

    /// Makes all stamps from the time `now` on higher than those of any node that agreed with the stamp `highest`.
    /// It fails if versions would grow too large.
    pub fn rise_above(&mut self, highest: u64, now: u64) -> Result<(), String> {
        let after = highest.max(self.stamp(now)).saturating_add(MAX_SKEW);
        self.add(Rise {
            after,
            time: now,
            offset: (after.saturating_add(LEAD_IN) - now).max(self.present() + MIN_RISE),
        })
    }

    /// The offsets of a cluster that is restored, at the time `now`, to the `version` of one that has these.
    ///
    /// Its versions are between one and two years ahead of its original's, so that a follower's version tells which of them made it.
    /// `chance` keeps two restores of one backup apart. If versions would grow too large, it only goes on from its original's offset.
    #[must_use]
    pub fn after_restore(&self, version: u64, now: u64, chance: u64) -> Offsets {
        let time = self.time_of(version).min(now);
        let offset = self.present().max(version.saturating_sub(time)).saturating_add(YEAR + chance % YEAR);
        let mut kept =
            Offsets(self.0.iter().copied().filter(|it| it.version() <= version + LEAD_IN).collect());
        let rise = Rise { after: version.saturating_add(MAX_SKEW), time, offset };
        let has_room = now.saturating_add(offset) <= MAX_VERSION - MIN_ROOM;
        if has_room && kept.add(rise).is_ok() { kept } else { self.clone() }
    }

    fn add(&mut self, rise: Rise) -> Result<(), String> {
        if rise.time.saturating_add(rise.offset) > MAX_VERSION - MIN_ROOM {
            return Err(
                "versions cannot be raised above that date, since clients could no longer hold them".into()
            );
        }
        self.0.push(rise);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 57 * YEAR;
    const DAY: u64 = YEAR / 365;

    /// The clocks showed a date that was two days ahead, and were put right at `NOW`.
    fn corrected() -> Offsets {
        let mut offsets = Offsets::default();
        offsets.rise_above(NOW + 2 * DAY, NOW).unwrap();
        offsets
    }

    #[test]
    fn a_version_of_a_wrong_date_has_no_true_time() {
        let mut offsets = Offsets::default();
        offsets.rise_above(NOW + YEAR, NOW).unwrap();
        let versions = [NOW - 1, NOW + YEAR, offsets.stamp(NOW + 5)];
        assert_eq!(versions.map(|it| offsets.true_time_of(it)), [Some(NOW - 1), None, Some(NOW + 5)]);
    }

    #[test]
    fn without_a_rise_a_version_is_its_time() {
        let none = Offsets::default();
        assert_eq!(none.version_at(Offsets::EXACT + NOW, NOW), NOW);
        for it in [0, 1, NOW, NOW + YEAR, Offsets::EXACT] {
            assert_eq!([none.stamp(it), none.time_of(it), none.version_at(it, NOW)], [it; 3]);
            assert_eq!((none.read_time_of(it, NOW), none.times_of((0, it))), (Some(it), (0, it)));
        }
    }

    #[test]
    fn after_a_wrong_date_versions_go_on_rising_and_every_time_stays_as_it_was() {
        let (offsets, wrong) = (corrected(), NOW + 2 * DAY);
        assert!([NOW, NOW - DAY].iter().all(|&clock| offsets.stamp(clock) > wrong + MAX_SKEW));
        let present = offsets.stamp(NOW + MINUTE);
        for (version, time) in [(NOW - DAY, NOW - DAY), (wrong, wrong), (present, NOW + MINUTE)] {
            assert_eq!(offsets.read_time_of(version, present), Some(time));
            assert_eq!(offsets.version_at(time, present), version);
        }
        assert_eq!(offsets.read_time_of(offsets.stamp(NOW) - MINUTE, present), Some(NOW));
        assert_eq!(offsets.version_at(present, present), present);
        assert_eq!(offsets.times_of((NOW - MINUTE, wrong)), (NOW - MINUTE, NOW));
    }

    #[test]
    fn once_the_wrong_date_has_come_it_means_the_true_one() {
        let (offsets, wrong) = (corrected(), NOW + 2 * DAY);
        let present = offsets.stamp(wrong + MINUTE);
        assert_eq!(offsets.version_at(wrong, present), offsets.stamp(wrong));
        assert_eq!(offsets.read_time_of(wrong, present), None);
        assert_eq!(offsets.version_at(wrong + Offsets::EXACT, present), wrong);
    }

    #[test]
    fn a_restored_cluster_is_a_year_ahead_of_its_original_wherever_that_is_cut() {
        let (original, now) = (corrected(), NOW + DAY);
        for version in [NOW - DAY, NOW + 2 * DAY, original.stamp(NOW + MINUTE)] {
            let restored = original.after_restore(version, now, 5 * YEAR);
            let present = restored.stamp(now + 1);
            assert!(present > original.stamp(now + YEAR - 1) && present > version + YEAR);
            assert_eq!(restored.time_of(present), now + 1);
            assert_eq!(restored.time_of(version), original.time_of(version));
            assert!(restored.version_at(now + 9 * DAY, present) > present);
        }
    }

    #[test]
    fn only_a_correction_leaves_earlier_times_without_their_writes() {
        let (offsets, restored) = (corrected(), Offsets::default().after_restore(NOW, NOW + DAY, 0));
        assert!([NOW - MINUTE, NOW + 2 * DAY].iter().all(|&it| offsets.precedes_a_correction(it)));
        assert!(!offsets.precedes_a_correction(offsets.stamp(NOW)));
        assert!(!restored.precedes_a_correction(NOW - MINUTE));
    }

    #[test]
    fn versions_never_outgrow_the_numbers_of_javascript() {
        assert!(Offsets::default().rise_above(NOW + 200 * YEAR, NOW).is_err());
        assert!(Offsets::default().rise_above(u64::MAX, NOW).is_err());
        let last = (0..300).fold(Offsets::default(), |it, _| it.after_restore(it.stamp(NOW), NOW, YEAR / 2));
        assert!((100 * YEAR..MAX_VERSION - NOW - MIN_ROOM).contains(&last.present()));
    }
}
