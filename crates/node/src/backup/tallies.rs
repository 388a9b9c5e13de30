//! Making a tally out of what the shards' rounds have reported, and choosing the time that they close.

use quorate_backup::{Appended, Garbage, MAX_SKEW_MICROS, Settings, Tally, TallyFile, show_time};
use quorate_protocol::Quorum;

use super::round::Progress;
use super::{Answer, Backups};

/// Versions run ahead of their stamps only by a microsecond for each commit of a burst.
const MAX_LEAD_OF_ONE_CLOCK: u64 = 100_000;

impl Backups {
    /// Whether this node stamps every write, and nothing checks its clock.
    pub(super) fn has_one_clock(&self) -> bool {
        self.node.config().cluster.quorum() == Quorum::ONE
    }

    /// The time that a majority of the clocks has reached. Closing a later one would give all writes the lead of one fast clock.
    pub(super) fn common_time(&self) -> u64 {
        self.node.stamp() - self.node.clock_lead()
    }

    /// Whether only a wrong date explains this time.
    pub(super) fn is_ahead(&self, time: u64) -> bool {
        time > self.last_plausible_time()
    }

    pub(super) fn last_plausible_time(&self) -> u64 {
        self.node.stamp() + if self.has_one_clock() { MAX_LEAD_OF_ONE_CLOCK } else { MAX_SKEW_MICROS }
    }

    /// As much of `goal` as may be closed now. Closing a version from a wrong date puts all later versions behind it. Several regions
    /// do that only if some round has closed that date already.
    pub(super) fn closable(&self, goal: u64, table: &[Progress]) -> u64 {
        match table.iter().map(|it| it.time).max() {
            _ if self.has_one_clock() => goal.min(self.common_time()).max(self.needs_closing(goal, table)),
            Some(time) if self.is_ahead(time) => goal,
            _ => goal.min(self.common_time()),
        }
    }

    /// What rounds must close to reach this goal. The times of bases and gaps come from the clock, so a single node does not close those.
    pub(super) fn needs_closing(&self, goal: u64, table: &[Progress]) -> u64 {
        let newest = table.iter().map(|it| it.newest.0).max().filter(|_| self.has_one_clock());
        newest.map_or(goal, |newest| goal.min(newest + MAX_LEAD_OF_ONE_CLOCK))
    }

    pub(super) async fn read_tally(&self, settings: &Settings, file: TallyFile) -> Answer<Tally> {
        let tally = self.with_backup(settings, move |backup, _| backup.sound_tallies(&[file])).await?;
        self.check_author(settings, tally).await
    }

    /// What both tallies say. If the clock has gone back since, the end is set back first, before any round saves a commit below it.
    pub(super) async fn present_tally(&self, settings: &Settings) -> Answer<Tally> {
        let latest = self.read_tally(settings, TallyFile::Latest).await?;
        let mut tally = latest.merged(self.read_tally(settings, TallyFile::Awaited).await?);
        let is_news = self.why_stranded(&tally).is_some_and(|why| Some(why) != tally.trouble);
        if is_news || self.is_ahead(tally.written) {
            (tally.written, tally.serial) = (self.node.stamp(), self.next_serial(settings).await?);
            tally.dating.asked = tally.written;
            tally.set_back(tally.written);
            if self.is_ahead(tally.end()) {
                tally.note_lead(tally.written);
            }
            tally.trouble = self.why_stranded(&tally);
            for file in TallyFile::BOTH {
                self.put_tally(settings, file, tally.clone()).await?;
            }
        }
        self.why_stranded(&tally).map_or(Ok(tally), Err)
    }

    /// An end cannot go back behind the first copy, or into a gap. If it is not closed, no round may add commits below it.
    fn why_stranded(&self, tally: &Tally) -> Option<String> {
        (self.is_ahead(tally.end()) && tally.end() > tally.dating.firm + MAX_LEAD_OF_ONE_CLOCK).then(|| {
            let end = tally.show(tally.end());
            format!("it waits until the clock shows {end}. Put the clock right, or if that date was wrong, start a backup at a new URL")
        })
    }

    async fn put_tally(&self, settings: &Settings, file: TallyFile, tally: Tally) -> Answer<()> {
        self.with_backup(settings, move |backup, id| {
            backup.check_id(id).and_then(|()| backup.put_tally(file, &tally))
        })
        .await
    }

    /// Returns what is wrong with some shard.
    pub(super) async fn write_tally(
        &self,
        settings: &Settings,
        file: TallyFile,
        before: Tally,
        table: &[Progress],
    ) -> Answer<Option<String>> {
        let afresh = || {
            let shard = before.earliest.and(table.iter().position(|it| it.earliest.is_none()))?;
            Some(format!("shard {shard} is being copied afresh, since one of its files could not be read"))
        };
        let far = Some(highest_in(table)).filter(|&it| it > self.closable(it, table) + MAX_SKEW_MICROS);
        let trouble = table
            .iter()
            .find_map(|it| it.trouble.clone())
            .or_else(afresh)
            .or(far.map(|it| self.far_version(it)));
        let mut tally = Tally {
            earliest: table.iter().try_fold(0, |latest, it| Some(it.earliest?.max(latest))),
            ends: table.iter().map(|it| it.end).collect(),
            catalog: self.node.map().catalog.clone(),
            project_indexes: self.node.map().project_indexes(),
            policies: self.node.map().expiry().policies,
            garbage: Garbage::oldest(table.iter().flat_map(|it| &it.garbage.0)),
            written: self.node.stamp(),
            author: self.node.config().name.clone(),
            trouble: trouble.clone(),
            serial: self.next_serial(settings).await?,
            ..before.clone()
        };
        // The clock has gone back since some of these rounds, so the next reader must see that.
        tally.written = table.iter().map(|it| it.asked).fold(tally.written, u64::max);
        if let Some(gap_end) = table.iter().map(|it| it.gap_end).max().filter(|&end| end > before.end()) {
            let both = self.with_backup(settings, |backup, _| backup.sound_tallies(&TallyFile::BOTH)).await?;
            tally.exceptions.gaps.extend(both.exceptions.gaps.iter().chain([&(both.end(), gap_end)]));
        }
        if let Some(end) = end_of(table) {
            let least = |of: fn(&Progress) -> u64| table.iter().map(of).min().unwrap_or(0);
            (tally.dating.firm, tally.dating.asked) =
                (least(|it| it.firm.0), least(|it| it.asked).max(before.dating.asked));
            tally.reach(end);
        }
        if self.is_ahead(tally.end()) && !self.is_ahead(tally.written) {
            tally.note_lead(tally.written);
        }
        tally.date_by(self.node.map().offsets());
        self.put_tally(settings, file, tally.after(before)).await.map(|()| trouble)
    }

    pub(super) fn far_version(&self, version: u64) -> String {
        format!(
            "a wrong date has left an update time or a gap at {}, and the backup's end waits for that",
            show_time(self.node.map().offsets().time_of(version))
        )
    }
}

/// The end must reach this time to take in all that the shards have saved.
pub fn highest_in(table: &[Progress]) -> u64 {
    table.iter().map(|it| it.gap_end.max(it.earliest.unwrap_or(0)).max(it.newest.0)).max().unwrap_or(0)
}

/// The time that all shards have reached, unless that is within a gap. The image after it may have one part of a transaction that
/// other groups lack.
fn end_of(table: &[Progress]) -> Option<u64> {
    table.iter().map(|it| it.time).min().filter(|&time| table.iter().all(|it| it.gap_end <= time))
}

/// The time that some shard must yet reach for the end to be restorable: that of the last base or of the last gap's end, or `newest`.
pub fn next_goal(table: &[Progress], newest: u64) -> Option<u64> {
    let last = table.iter().map(|it| it.gap_end.max(it.earliest.unwrap_or(0)).max(newest)).max();
    last.filter(|&last| table.iter().any(|it| it.time < last))
}

/// What a tally says of each shard.
pub fn table_of(tally: &Tally) -> Vec<Progress> {
    let of_shard = |&end| Progress {
        end,
        time: tally.end(),
        is_set_back: tally.setback().is_some(),
        earliest: tally.earliest,
        garbage: Appended(tally.garbage.clone()),
        ..Progress::default()
    };
    tally.ends.iter().map(of_shard).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2222.
    #[test]
    fn the_end_waits_until_every_shard_has_passed_a_gap() {
        let shard = |time, gap_end| Progress { time, gap_end, earliest: Some(10), ..Progress::default() };
        for (table, end, goal) in [
            ([shard(60, 0), shard(49, 0)], Some(49), None),
            ([shard(60, 50), shard(49, 0)], None, Some(50)),
            ([shard(49, 50), shard(60, 0)], None, Some(50)),
            ([shard(60, 50), shard(50, 0)], Some(50), None),
            ([shard(60, 50), shard(70, 65)], None, Some(65)),
        ] {
            assert_eq!((end_of(&table), next_goal(&table, 0)), (end, goal));
        }
    }
}
