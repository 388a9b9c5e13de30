//! Reading a backup as of one time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use quorate_entity::{Catalog, Offsets, ProjectIndexes};
use quorate_protocol::{GroupId, Shard};
use serde::{Deserialize, Serialize};

use crate::increment::{self, Increment};
use crate::link::block_on;
use crate::stretch::{LATEST, Stretch};
use crate::{Backup, Error, Location, Origin, Restored, Result, show_time};

/// The ids of the cluster's own groups begin so. No key hashes to such an id.
const OWN_GROUPS: &[u8] = b"quorate ";
/// A shard is read in one more slice for each so many of its files, which are about two days'. Each slice reads the indexes again.
const FILES_FOR_A_SLICE: u64 = 16_384;
const MAX_SLICES: u64 = 16;

/// What to read of a backup. It gives the same groups for ever, however the backup grows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Each group is read at its last version up to this one, or else as the increments leave it.
    pub time: Option<u64>,
    /// The last increment that counts, by shard. Other shards cannot be read.
    pub ends: BTreeMap<u16, u64>,
    /// A group ends before a transaction over several groups that has a later version, since another group may lack that.
    pub whole_until: u64,
}

/// All that a founder needs to begin with the contents of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seed {
    /// Where the backup is. Only releases before version 14 have put its secrets here.
    pub location: Location,
    /// What is taken from it.
    pub origin: Origin,
    /// The indexes that the old cluster had declared.
    pub catalog: Catalog,
    /// Those of single projects.
    pub project_indexes: ProjectIndexes,
    /// The old cluster's offsets.
    #[serde(default)]
    pub offsets: Offsets,
    /// Its policies for expiry.
    #[serde(default)]
    pub policies: quorate_entity::due::Policies,
}

impl Origin {
    /// Whether both name one moment of one backup, which may have grown in between. Its latest state counts as one moment.
    pub fn is_same_moment(&self, other: &Origin) -> bool {
        let moment = |it: &Origin| it.point.time.map(|time| (time, it.point.whole_until));
        self.label == other.label && moment(self) == moment(other)
    }
}

impl std::fmt::Debug for Seed {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.location.url)
    }
}

/// What the indexes say of a point.
#[derive(Clone, Copy, Default)]
pub struct Survey {
    /// How many increments reading it takes.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// The earliest time that the backup has.
    pub earliest: u64,
}

impl Point {
    /// The point at `time`, or else the latest, for all groups or for one.
    pub fn choose(backup: &Backup, time: Option<u64>, only: Option<GroupId>) -> Result<Point> {
        let (tally, shards, url) = (backup.tally()?, backup.label().shards, &backup.bucket.url);
        if !tally.is_whole() && only.is_none() {
            let why = format!(
                "the backup is incomplete: its file {url}/latest says that the first copy of all groups has not ended"
            );
            return Err(Error::Refused(why));
        }
        let time = time.map(|time| tally.version_at(time));
        if let Some(time) = time.filter(|&time| time > tally.end()) {
            let (asked, end) = (tally.show(time), tally.show(tally.end()));
            return Err(Error::Refused(format!(
                "the backup at {url} ends at {end}, which is before {asked}"
            )));
        }
        let has_time = |&&(begin, end): &&(u64, u64)| time.is_some_and(|time| begin < time && time < end);
        if let Some(&period) = tally.dating.undated.iter().find(has_time) {
            let (begin, end) = tally.offsets.times_of(period);
            let (begin, end) = (show_time(begin), show_time(end));
            return Err(Error::Refused(format!(
                "the backup at {url} lacks the history between {begin} and {end}, since a wrong date gave the writes of that \
                 period later update times. Choose a --time outside that, such as an entity's update time"
            )));
        }
        let ends = Mutex::new(BTreeMap::new());
        let wanted = (0..shards).filter(|&shard| only.is_none_or(|group| group.shard(shards).0 == shard));
        in_parallel(wanted.map(Shard), 16, |shard| {
            let listed = backup.bucket.list(&increment::folder(shard))?.into_keys().next_back();
            let mut end = listed.unwrap_or(0).max(tally.ends[usize::from(shard.0)]).max(1);
            let (first, last) = shard.bounds(shards);
            if let Some(time) = time.filter(|_| only.is_none() && may_have_own(&(first..=last))) {
                end = sound_end(backup, shard, end, time)?;
            }
            ends.lock().expect("no thread panics").insert(shard.0, end);
            Ok(())
        })?;
        let whole_until = time.unwrap_or(if only.is_some() { u64::MAX } else { tally.end() });
        Ok(Point { time, ends: ends.into_inner().expect("no thread panics"), whole_until })
    }

    /// Reads the indexes of all the files that the point needs, and so finds those that are missing or cut short.
    pub fn survey(&self, backup: &Backup) -> Result<Survey> {
        self.sum_over_shards(16, |shard| Ok(self.stretches(backup, shard, &[])?[0].survey))
    }

    /// As [`Backup::gaps_in`], for all of its shards.
    pub fn gaps(&self, backup: &Backup) -> Result<Vec<(u64, u64)>> {
        let all = Mutex::new(Vec::new());
        in_parallel(self.ends.keys().copied().map(Shard), 16, |shard| {
            backup.gaps_in(shard).map(|gaps| all.lock().expect("no thread panics").extend(gaps))
        })?;
        Ok(all.into_inner().expect("no thread panics"))
    }

    fn sum_over_shards(
        &self,
        threads: usize,
        survey: impl Fn(Shard) -> Result<Survey> + Sync,
    ) -> Result<Survey> {
        let all = Mutex::new(Survey::default());
        in_parallel(self.ends.keys().copied().map(Shard), threads, |shard| {
            let one = survey(shard)?;
            let mut all = all.lock().expect("no thread panics");
            (all.files, all.bytes, all.earliest) =
                (all.files + one.files, all.bytes + one.bytes, all.earliest.max(one.earliest));
            Ok(())
        })?;
        Ok(all.into_inner().expect("no thread panics"))
    }

    /// Hands each group of these ranges that has been written to `take`, on so many threads. The ranges must not overlap. `read` is told of each
    /// shard of the backup that has been read, and how many there are to read.
    ///
    /// The cluster's own groups are read at their latest, since an id stays reserved whatever becomes of its entity.
    pub fn read(
        &self,
        backup: &Backup,
        ranges: &[RangeInclusive<GroupId>],
        threads: usize,
        take: &(dyn Fn(Vec<Restored>) -> Result<()> + Sync),
        read: &(dyn Fn(usize) + Sync),
    ) -> Result<()> {
        self.resume(backup, ranges, threads, take, &|_| false, &|_, all| {
            read(all);
            Ok(())
        })
    }

    /// The same, but it leaves out the backup's shards that are `finished`. `finish` is told of each other one once all its groups
    /// have been taken, and of how many shards there are to read, with the finished ones.
    pub fn resume(
        &self,
        backup: &Backup,
        ranges: &[RangeInclusive<GroupId>],
        threads: usize,
        take: &(dyn Fn(Vec<Restored>) -> Result<()> + Sync),
        finished: &(dyn Fn(Shard) -> bool + Sync),
        finish: &(dyn Fn(Shard, usize) -> Result<()> + Sync),
    ) -> Result<()> {
        let shards = backup.label().shards;
        let mut wanted = BTreeMap::<Shard, Vec<_>>::new();
        for range in ranges {
            let touched = range.start().shard(shards).0..=range.end().shard(shards).0;
            touched.for_each(|shard| wanted.entry(Shard(shard)).or_default().push(range));
        }
        in_parallel(wanted.keys().copied().filter(|&shard| !finished(shard)), threads, |shard| {
            for slice in self.slices(backup, shard)? {
                let within = wanted[&shard]
                    .iter()
                    .map(|it| *it.start().max(slice.start())..=*it.end().min(slice.end()));
                let within = Vec::from_iter(within.filter(|it| !it.is_empty()));
                if !within.is_empty() {
                    self.stretches(backup, shard, &within)?
                        .iter()
                        .try_for_each(|it| it.rebuild(backup, take))?;
                }
            }
            finish(shard, wanted.len())
        })
    }

    /// Reads every file that is kept, and executes all their entries. It calls `read` for each shard, and returns what it has read.
    pub fn verify(&self, backup: &Backup, threads: usize, read: &(dyn Fn(usize) + Sync)) -> Result<Survey> {
        self.sum_over_shards(threads, |shard| {
            self.verify_shard(backup, shard).inspect(|_| read(self.ends.len()))
        })
    }

    /// A running backup deletes the files that expire. If it has meanwhile, the shard is verified as it is by then.
    fn verify_shard(&self, backup: &Backup, shard: Shard) -> Result<Survey> {
        let verdict = self.slices(backup, shard)?.into_iter().try_fold(Survey::default(), |_, slice| {
            let all =
                Stretch::find(backup, shard, self.ends[&shard.0], None, &|group| slice.contains(&group))?;
            // The backup's end must not lie behind a break.
            self.stretches(backup, shard, &[])?;
            all.rebuild(backup, &|_| Ok(())).map(|()| all.survey)
        });
        let first_kept = |point: &Point| {
            let sizes = backup.bucket.list(&increment::folder(shard)).ok()?;
            let last = block_on(Increment::read(backup, shard, point.ends[&shard.0], &sizes)).ok()?;
            Some(last.index.chapter.bases.first()?.first)
        };
        if verdict.is_err()
            && let Ok(later) = Point::choose(backup, None, Some(shard.bounds(backup.label().shards).0))
            && later.ends[&shard.0] > self.ends[&shard.0]
            && first_kept(&later) > first_kept(self)
        {
            return later.verify_shard(backup, shard);
        }
        verdict
    }

    /// The ranges in which a shard is read, one after another. A reader holds what all increments list of its range.
    fn slices(&self, backup: &Backup, shard: Shard) -> Result<Vec<RangeInclusive<GroupId>>> {
        let files = match self.ends[&shard.0] {
            ..=FILES_FOR_A_SLICE => 0,
            _ => backup.bucket.list(&increment::folder(shard))?.len() as u64,
        };
        Ok(slices(
            shard.bounds(backup.label().shards),
            files.div_ceil(FILES_FOR_A_SLICE).clamp(1, MAX_SLICES),
        ))
    }

    /// What gives the groups of a shard in these ranges.
    fn stretches(
        &self,
        backup: &Backup,
        shard: Shard,
        ranges: &[RangeInclusive<GroupId>],
    ) -> Result<Vec<Stretch>> {
        let (first, last) = shard.bounds(backup.label().shards);
        let own =
            (may_have_own(&(first..=last)) && ranges.iter().any(may_have_own)).then_some((true, LATEST));
        let find = |(are_own, times)| {
            let is_wanted = |group| is_own(group) == are_own && ranges.iter().any(|it| it.contains(&group));
            Stretch::find(backup, shard, self.ends[&shard.0], Some(times), &is_wanted)
        };
        [(false, [self.time.unwrap_or(u64::MAX), self.whole_until])]
            .into_iter()
            .chain(own)
            .map(find)
            .collect()
    }
}

/// So many ranges of about one size, which together are that from `first` to `last`.
fn slices((first, last): (GroupId, GroupId), count: u64) -> Vec<RangeInclusive<GroupId>> {
    let ([first, last], count) = ([first, last].map(|id| u128::from_be_bytes(id.0)), u128::from(count));
    let (step, id) = ((last - first) / count, |number: u128| GroupId(number.to_be_bytes()));
    let end = |slice| if slice + 1 == count { last } else { first + (slice + 1) * step - 1 };
    (0..count).map(|slice| id(first + slice * step)..=id(end(slice))).collect()
}

fn is_own(group: GroupId) -> bool {
    group.0.starts_with(OWN_GROUPS)
}

fn may_have_own(range: &RangeInclusive<GroupId>) -> bool {
    (&range.start().0[..OWN_GROUPS.len()]..=&range.end().0[..OWN_GROUPS.len()]).contains(&OWN_GROUPS)
}

/// The cluster's own groups are read up to `end`, unless a file is damaged that `time` does not need. The point settles that,
/// so that all founders make the same groups.
fn sound_end(backup: &Backup, shard: Shard, end: u64, time: u64) -> Result<u64> {
    let own = Stretch::find(backup, shard, end, Some(LATEST), &is_own);
    match own.and_then(|own| own.rebuild(backup, &|_| Ok(()))) {
        Err(error @ Error::Damaged { .. }) => {
            let needed = Stretch::find(backup, shard, end, Some([time; 2]), &|_| false)?.last_needed();
            tracing::warn!(%error, "restoring without the ids that were reserved after that time");
            Ok(needed)
        }
        read => read.map(|()| end),
    }
}

/// Does some work for each shard, and takes no further ones after an error.
fn in_parallel(
    shards: impl Iterator<Item = Shard> + Send,
    threads: usize,
    work: impl Fn(Shard) -> Result<()> + Sync,
) -> Result<()> {
    let shared = Mutex::new((shards, Ok(())));
    let lock = || shared.lock().expect("no thread panics");
    let next = || Some(lock()).filter(|shared| shared.1.is_ok())?.0.next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                if let Err(error) = std::iter::from_fn(next).try_for_each(&work) {
                    lock().1 = Err(error);
                }
            });
        }
    });
    shared.into_inner().expect("no thread panics").1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_their_shard_and_do_not_overlap() {
        for (bounds, count) in [(Shard(0).bounds(1), 1), (Shard(0).bounds(1), 16), (Shard(6).bounds(7), 3)] {
            let (all, number) = (slices(bounds, count), |id: &GroupId| u128::from_be_bytes(id.0));
            assert_eq!(
                (all.len() as u64, *all[0].start(), *all[all.len() - 1].end()),
                (count, bounds.0, bounds.1)
            );
            assert!(all.windows(2).all(|pair| number(pair[0].end()) + 1 == number(pair[1].start())));
        }
    }
}
