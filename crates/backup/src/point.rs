//! Reading a backup as of one time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use futures_util::future::try_join_all;
use quorate_entity::{Catalog, ProjectIndexes};
use quorate_protocol::{GroupId, Shard};
use serde::{Deserialize, Serialize};

use crate::bucket::block_on;
use crate::format::Piece;
use crate::increment::{self, Increment};
use crate::rebuild::{Flaw, Rebuild};
use crate::{Backup, Error, Location, Origin, Restored, Result, show_time};

/// A write gets its slot within seconds of its stamp. So an increment that is this much later than a time has all that was stamped by then.
const STAMP_TO_SLOT_MICROS: u64 = 30_000_000;
const BLOCKS_AT_ONCE: usize = 64;
/// The ids of the cluster's own groups begin so. No key hashes to such an id.
const OWN_GROUPS: &[u8] = b"quorate ";

/// What to read of a backup. It gives the same groups for ever, however the backup grows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Each group is read at its last version up to this time, or else as the increments leave it.
    pub time: Option<u64>,
    /// The last increment that counts, by shard. Other shards cannot be read.
    pub ends: BTreeMap<u16, u64>,
    /// A group ends before a transaction over several groups that has a later version, since another group may lack that.
    pub whole_until: u64,
}

/// All that a founder needs to begin with the contents of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seed {
    /// Where the backup is.
    pub location: Location,
    /// What is taken from it.
    pub origin: Origin,
    /// The indexes that the old cluster had declared.
    pub catalog: Catalog,
    /// Those of single projects.
    pub project_indexes: ProjectIndexes,
}

impl Origin {
    /// Whether both name one moment of one backup, which may have grown in between.
    pub fn is_same_moment(&self, other: &Origin) -> bool {
        let moment = |it: &Origin| (it.point.time, it.point.whole_until);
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

/// One shard's increments from a base on.
struct Stretch {
    increments: Vec<Increment>,
    survey: Survey,
}

/// Where a piece is: its increment's place in the stretch, its block, and its place in that.
type Place = (usize, u32, usize);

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
        if let Some(time) = time.filter(|&time| time > tally.time) {
            let (asked, end) = (show_time(time), show_time(tally.time));
            return Err(Error::Refused(format!(
                "the backup at {url} ends at {end}, which is before {asked}"
            )));
        }
        let ends = Mutex::new(BTreeMap::new());
        let wanted = (0..shards).filter(|&shard| only.is_none_or(|group| group.shard(shards).0 == shard));
        in_parallel(wanted.map(Shard), 16, |shard| {
            let listed = backup.bucket.list(&increment::folder(shard))?.into_keys().next_back();
            let end = listed.unwrap_or(0).max(tally.ends[usize::from(shard.0)]).max(1);
            ends.lock().expect("no thread panics").insert(shard.0, end);
            Ok(())
        })?;
        let whole_until = time.unwrap_or(if only.is_some() { u64::MAX } else { tally.time });
        Ok(Point { time, ends: ends.into_inner().expect("no thread panics"), whole_until })
    }

    /// Reads the indexes of all the files that the point needs, and so finds those that are missing or cut short.
    pub fn survey(&self, backup: &Backup) -> Result<Survey> {
        self.sum_over_shards(16, |shard| Ok(self.stretch(backup, shard, false, &|_| false)?.survey))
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

    /// Hands each group of these ranges that has entities to `take`, on so many threads. The ranges must not overlap. `read` is told of each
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
        let shards = backup.label().shards;
        let mut wanted = BTreeMap::<Shard, Vec<_>>::new();
        for range in ranges {
            let touched = range.start().shard(shards).0..=range.end().shard(shards).0;
            touched.for_each(|shard| wanted.entry(Shard(shard)).or_default().push(range));
        }
        in_parallel(wanted.keys().copied(), threads, |shard| {
            let is_wanted = |group: GroupId| wanted[&shard].iter().any(|range| range.contains(&group));
            let stretch = self.stretch(backup, shard, false, &is_wanted)?;
            stretch.rebuild(backup, [self.time.unwrap_or(u64::MAX), self.whole_until], &is_wanted, take)?;
            read(wanted.len());
            Ok(())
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
        let verdict = self.stretch(backup, shard, true, &|_| true).and_then(|stretch| {
            stretch.rebuild(backup, [u64::MAX; 2], &|_| true, &|_| Ok(())).map(|()| stretch.survey)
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

    /// The increments from the last base that will do, or from the oldest, with the listings of the wanted groups.
    fn stretch(
        &self,
        backup: &Backup,
        shard: Shard,
        is_all: bool,
        is_wanted: &dyn Fn(GroupId) -> bool,
    ) -> Result<Stretch> {
        let (end, time) = (self.ends[&shard.0], self.time.unwrap_or(u64::MAX));
        let sizes = backup.bucket.list(&increment::folder(shard))?;
        let last = block_on(Increment::read(backup, shard, end, &sizes))?;
        let incomplete =
            || backup.bucket.damaged(&last.name, "is the last of its shard, whose first copy has not ended");
        let bases = &last.index.chapter.bases;
        let oldest = bases.first().ok_or_else(incomplete)?;
        let base = bases.iter().rfind(|base| base.time <= self.whole_until).ok_or_else(|| {
            let (url, begin, asked) =
                (&backup.bucket.url, show_time(oldest.time), show_time(self.whole_until));
            Error::Refused(format!("the backup at {url} begins at {begin}, which is after {asked}"))
        })?;
        let (first, mut increments) = (if is_all { oldest.first } else { base.first }, Vec::new());
        let (start, stop) = shard.bounds(backup.label().shards);
        let has_own_groups =
            start.0[..OWN_GROUPS.len()] <= *OWN_GROUPS && *OWN_GROUPS <= stop.0[..OWN_GROUPS.len()];
        Increment::read_each(backup, shard, first..=end, &sizes, |mut increment| {
            increment.index.listings.retain(|listing| is_wanted(listing.group));
            increment.index.listings.shrink_to_fit();
            let is_early = increment.index.chapter.time <= time.saturating_add(STAMP_TO_SLOT_MICROS);
            increments.push(increment);
            is_early || has_own_groups
        })?;
        let bytes = sizes.range(first..).take(increments.len()).map(|(_, size)| size).sum();
        Ok(Stretch {
            survey: Survey { files: increments.len() as u64, bytes, earliest: oldest.time },
            increments,
        })
    }
}

impl Stretch {
    /// Reads the blocks in the order of their least groups, so that it holds about one block of each increment at a time.
    fn rebuild(
        &self,
        backup: &Backup,
        times: [u64; 2],
        is_wanted: &dyn Fn(GroupId) -> bool,
        take: &dyn Fn(Vec<Restored>) -> Result<()>,
    ) -> Result<()> {
        let mut blocks = Vec::new();
        for (file, increment) in self.increments.iter().enumerate() {
            for listings in increment.index.listings.chunk_by(|a, b| a.block == b.block) {
                blocks.extend(listings.iter().map(|it| (it.group, file, it.block)).min());
            }
        }
        blocks.sort_unstable();
        let (mut waiting, mut rest) = (BTreeMap::<GroupId, Vec<(Place, Piece)>>::new(), &blocks[..]);
        while let Some(batch) = rest.split_off(..BLOCKS_AT_ONCE.min(rest.len())).filter(|it| !it.is_empty()) {
            let mut by_file = BTreeMap::<usize, Vec<u32>>::new();
            batch.iter().for_each(|&(_, file, block)| by_file.entry(file).or_default().push(block));
            let fetch = async |(&file, blocks): (&usize, &Vec<u32>)| {
                let increment: &Increment = &self.increments[file];
                let ranges = Vec::from_iter(blocks.iter().map(|&block| increment.range_of(block)));
                backup.bucket.get_ranges(&increment.name, &ranges).await
            };
            for ((&file, blocks), bytes) in
                by_file.iter().zip(block_on(try_join_all(by_file.iter().map(fetch)))?)
            {
                for (&block, bytes) in blocks.iter().zip(bytes) {
                    let pieces = self.increments[file].decode(backup, block, &bytes)?.into_iter().enumerate();
                    for (number, (group, piece)) in pieces.filter(|(_, (group, _))| is_wanted(*group)) {
                        waiting.entry(group).or_default().push(((file, block, number), piece));
                    }
                }
            }
            let later = rest.first().map(|(least, ..)| waiting.split_off(least)).unwrap_or_default();
            let complete = std::mem::replace(&mut waiting, later).into_iter();
            let groups = complete
                .filter_map(|(group, pieces)| self.rebuild_one(backup, group, pieces, times).transpose());
            take(groups.collect::<Result<_>>()?)?;
        }
        Ok(())
    }

    fn rebuild_one(
        &self,
        backup: &Backup,
        group: GroupId,
        mut pieces: Vec<(Place, Piece)>,
        times: [u64; 2],
    ) -> Result<Option<Restored>> {
        let explain = |file: usize, flaw| match flaw {
            Flaw::Wrong(problem) => backup.bucket.damaged(&self.increments[file].name, problem),
            Flaw::Gap(why) => Error::Refused(why),
        };
        pieces.sort_unstable_by_key(|(place, _)| *place);
        let first = pieces[0].0.0;
        let mut rebuild =
            Rebuild::new(group, if group.0.starts_with(OWN_GROUPS) { [u64::MAX; 2] } else { times });
        for ((file, ..), piece) in pieces {
            rebuild.add(piece).map_err(|flaw| explain(file, flaw))?;
        }
        rebuild.finish().map_err(|flaw| explain(first, flaw))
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
