//! Finding the increments of one shard that a time needs, and reading groups out of them.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use quorate_entity::Observer;
use quorate_protocol::{Digest, GroupId, Shard, Slot};
use quorate_storage::log_digest_after;
use rustc_hash::FxHashSet;

use crate::backup::unless_damaged;
use crate::format::{Base, Chapter, Listing, Piece};
use crate::increment::{self, Increment};
use crate::link::block_on;
use crate::rebuild::{Flaw, Rebuild, Span};
use crate::{Backup, Error, MAX_SKEW_MICROS, Restored, Result, Survey};

const BLOCKS_AT_ONCE: usize = 64;
/// The times that cut nothing off.
pub const LATEST: [u64; 2] = [u64::MAX; 2];

/// One shard's increments from a base on, with the listings of the wanted groups.
pub struct Stretch {
    increments: Vec<Increment>,
    /// A [`Point`](crate::Point)'s `time` and `whole_until`.
    times: [u64; 2],
    /// If no increment has closed the time, those from this place on have a write of it only if some node has had a wrong date. So they
    /// are read, but damage to them does not stop the restore. Otherwise one bad file would cost all the history before it.
    spare: usize,
    pub survey: Survey,
}

/// The last slot that the backup has of a group, and the digest after it.
type Tip = (Slot, Digest);
/// Where a piece is: its increment's place in the stretch, its block, and its place in that.
type Place = (usize, u32, usize);
/// A group's pieces. `None` stands for those of a spare block that is damaged.
type Pieces = Vec<(Place, Option<Piece>)>;

/// The files of a shard up to `end`.
struct Search<'a> {
    backup: &'a Backup,
    shard: Shard,
    end: u64,
    sizes: BTreeMap<u64, u64>,
}

impl Search<'_> {
    /// The bases that an increment lists. If `time` is before them, so are those from before a break whose writer could not read them.
    fn bases(&self, number: u64, time: u64) -> Result<Vec<Base>> {
        let read = |number| block_on(Increment::read(self.backup, self.shard, number, &self.sizes));
        let Chapter { bases, sweep, .. } = match read(number) {
            Err(damage @ Error::Damaged { .. }) => {
                // If the time needs this file too, reading the stretch will name it.
                let earlier =
                    self.last_readable(number - 1)?.map(|it| self.bases(it.number, time)).transpose()?;
                return earlier
                    .filter(|it| it.iter().any(|base| base.time <= time || time == 0))
                    .ok_or(damage);
            }
            increment => increment?.index.chapter,
        };
        let first = bases.first().copied().or(sweep.map(|it| it.base)).map_or(0, |base| base.first);
        if bases.iter().all(|base| base.time > time)
            && self.sizes.range(..first).next().is_some()
            && read(first)?.is_break()
        {
            return Ok([self.bases(first - 1, time)?, bases].concat());
        }
        Ok(bases)
    }

    /// The last increment up to `end` whose index is sound.
    fn last_readable(&self, end: u64) -> Result<Option<Increment>> {
        let read = |number| block_on(Increment::read(self.backup, self.shard, number, &self.sizes));
        self.sizes
            .range(..=end)
            .rev()
            .find_map(|(&number, _)| unless_damaged(read(number)).transpose())
            .transpose()
    }

    /// The first base after a break. The last increment need not list it, since a later break may have missed the one file that did.
    fn base_after(&self, number: u64) -> Result<Option<Base>> {
        let mut found = None;
        Increment::read_each(self.backup, self.shard, number..=self.end, &self.sizes, |increment| {
            found = increment.index.chapter.bases.last().copied().filter(|base| base.first >= number);
            found.is_none()
        })?;
        Ok(found)
    }

    /// An increment's time comes from one clock, so any later one may still have a write of an earlier version. Only a break ends the search,
    /// or an increment that has closed the time.
    fn stretch_from(
        &self,
        base: Base,
        times: [u64; 2],
        is_wanted: &dyn Fn(GroupId) -> bool,
    ) -> Result<Stretch> {
        let ([time, whole_until], mut increments, mut after_break) = (times, Vec::new(), None);
        let reading = Increment::read_each(
            self.backup,
            self.shard,
            base.first..=self.end,
            &self.sizes,
            |mut increment| {
                if increment.number > base.first && increment.is_break() && whole_until < u64::MAX {
                    after_break = Some(increment);
                    return false;
                }
                increment.index.listings.retain(|listing| is_wanted(listing.group));
                increment.index.listings.shrink_to_fit();
                let has_base = increment.index.chapter.bases.last().is_some_and(|it| it.first >= base.first);
                let is_closed = has_base && increment.footnote.closed >= time;
                increments.push(increment);
                !is_closed
            },
        );
        // A late time is from a wrong date if an earlier one follows it, or if the increments never pass it.
        let last = self.last_readable(self.end)?.map_or(0, |it| it.index.chapter.time);
        let late = time.saturating_add(MAX_SKEW_MICROS)..last;
        let first =
            increments.iter().rposition(|it| it.index.chapter.time < late.start).map_or(0, |it| it + 1);
        let is_late = increments.get(first).is_some_and(|it| late.contains(&it.index.chapter.time));
        let spare = if is_late && increments[first].footnote.closed == 0 { first + 1 } else { usize::MAX };
        pass_over_damage(reading, increments.len() >= spare)?;
        if let Some((next, last)) = after_break.as_ref().zip(increments.last()) {
            let complete = next.complete_before_break(last);
            if complete < whole_until {
                return match self.base_after(next.number)? {
                    Some(base) if base.time <= whole_until => self.stretch_from(base, times, is_wanted),
                    again => Err(Error::Refused(format!(
                        "the backup lacks the history of shard {} between {} and {}, since one of its files could not be read. \
                         Choose a --time outside that",
                        self.shard.0,
                        self.backup.show_version(complete),
                        again.map_or("the end of a new copy".into(), |base| self
                            .backup
                            .show_version(base.time))
                    ))),
                };
            }
        }
        let bytes = self.sizes.range(base.first..).take(increments.len()).map(|(_, size)| size).sum();
        let survey = Survey { files: increments.len() as u64, bytes, earliest: base.time };
        Ok(Stretch { increments, times, spare, survey })
    }
}

impl Stretch {
    /// The increments up to `end` from the last base that will do for these times, or without any from the oldest.
    pub fn find(
        backup: &Backup,
        shard: Shard,
        end: u64,
        times: Option<[u64; 2]>,
        is_wanted: &dyn Fn(GroupId) -> bool,
    ) -> Result<Stretch> {
        let search = Search { backup, shard, end, sizes: backup.bucket.list(&increment::folder(shard))? };
        let wanted = times.map(|[_, whole_until]| whole_until);
        let bases = search.bases(end, wanted.unwrap_or(0))?;
        let oldest = bases.first().ok_or_else(|| {
            let problem = "is the last of its shard, whose first copy has not ended";
            backup.bucket.damaged(&increment::name(shard, end), problem)
        })?;
        let base = wanted.map_or(Ok(oldest), |time| {
            bases.iter().rfind(|base| base.time <= time).ok_or_else(|| {
                let (url, begin, asked) =
                    (&backup.bucket.url, backup.show_version(oldest.time), backup.show_version(time));
                Error::Refused(format!("the backup at {url} begins at {begin}, which is after {asked}"))
            })
        })?;
        let stretch = search.stretch_from(*base, times.unwrap_or(LATEST), is_wanted)?;
        Ok(Stretch { survey: Survey { earliest: oldest.time, ..stretch.survey }, ..stretch })
    }

    /// The number of the last increment that is not spare.
    pub fn last_needed(&self) -> u64 {
        self.increments[self.spare.min(self.increments.len()) - 1].number
    }

    /// Hands the groups to `take`, some at a time.
    pub fn rebuild(&self, backup: &Backup, take: &dyn Fn(Vec<Restored>) -> Result<()>) -> Result<()> {
        self.read_pieces(backup, &mut |complete| {
            let groups = complete.into_iter().map(|(group, pieces)| {
                let first = pieces.iter().map(|((file, ..), _)| *file).min().unwrap_or(0);
                self.rebuild_one(backup, group, pieces)?
                    .finish()
                    .map_err(|it| self.explain(backup, first, it))
            });
            take(groups.filter_map(Result::transpose).collect::<Result<_>>()?)
        })
    }

    /// For a stretch of one group, the last slot that its state has whole.
    pub fn last_slot(&self, backup: &Backup) -> Result<quorate_protocol::Slot> {
        let mut last = Default::default();
        self.read_pieces(backup, &mut |complete| {
            for (group, pieces) in complete {
                last = self.rebuild_one(backup, group, pieces)?.last_slot();
            }
            Ok(())
        })?;
        Ok(last)
    }

    /// Each group's tip, with the hash of its log up to there. It executes nothing, and holds only a few blocks at a time.
    pub fn log_digests(&self, backup: &Backup) -> Result<BTreeMap<GroupId, (Tip, u64)>> {
        // A listing without a tip stands only for the rows of an image.
        let blocks = self.increments.iter().flat_map(|increment| {
            let blocks = increment.index.listings.chunk_by(|a, b| a.block == b.block);
            blocks.filter(|all| all.iter().any(|it| it.tip.is_some())).map(move |all| (increment, all))
        });
        let fetch = async |(increment, listings): (&Increment, &[Listing])| {
            let block = listings[0].block;
            let bytes = backup.bucket.get_ranges(&increment.name, &[increment.range_of(block)]).await?;
            let mut pieces = increment.decode(backup, block, &bytes[0])?;
            pieces.retain(|(group, _)| listings.iter().any(|it| it.group == *group));
            Ok::<_, Error>(pieces)
        };
        let (mut blocks, mut logs) =
            (stream::iter(blocks).map(fetch).buffered(BLOCKS_AT_ONCE), BTreeMap::new());
        while let Some(pieces) = block_on(blocks.next()).transpose()? {
            for (group, piece) in pieces {
                let log = match piece {
                    Piece::ImageStart | Piece::ImageRows(_) => continue,
                    Piece::ImageEnd { milestone: it, .. } => {
                        Some(((it.head.applied, it.digest), it.log_digest))
                    }
                    Piece::Run { first, entries, digest } => {
                        // After a break, a log can begin again.
                        let before = logs.remove(&group).filter(|_| first != Slot(1));
                        let ((slot, _), hash): (Tip, u64) = before.unwrap_or_default();
                        let tip = (Slot(slot.0 + entries.len() as u64), digest);
                        (slot.next() == first).then(|| (tip, log_digest_after(hash, &entries)))
                    }
                };
                logs.extend(log.map(|log| (group, log)));
            }
        }
        Ok(logs)
    }

    /// Reads the blocks in the order of their least groups, so that it holds about one block of each increment at a time.
    pub fn read_pieces(
        &self,
        backup: &Backup,
        take: &mut dyn FnMut(BTreeMap<GroupId, Pieces>) -> Result<()>,
    ) -> Result<()> {
        let mut blocks = Vec::new();
        for (file, increment) in self.increments.iter().enumerate() {
            for listings in increment.index.listings.chunk_by(|a, b| a.block == b.block) {
                blocks.extend(listings.iter().map(|it| (it.group, file, it.block)).min());
            }
        }
        blocks.sort_unstable();
        let (mut waiting, mut rest) = (BTreeMap::<GroupId, Pieces>::new(), &blocks[..]);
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
                    self.sort_out(backup, (file, block), &bytes, &mut waiting)?;
                }
            }
            let later = rest.first().map(|(least, ..)| waiting.split_off(least)).unwrap_or_default();
            take(std::mem::replace(&mut waiting, later))?;
        }
        Ok(())
    }

    /// Adds a block's pieces to those of the wanted groups.
    fn sort_out(
        &self,
        backup: &Backup,
        (file, block): (usize, u32),
        bytes: &[u8],
        waiting: &mut BTreeMap<GroupId, Pieces>,
    ) -> Result<()> {
        let increment = &self.increments[file];
        let listings: &[Listing] = &increment.index.listings;
        let from_block = listings[listings.partition_point(|it| it.block < block)..].iter();
        let wanted = FxHashSet::from_iter(from_block.take_while(|it| it.block == block).map(|it| it.group));
        let mut add =
            |group, number, piece| waiting.entry(group).or_default().push(((file, block, number), piece));
        match pass_over_damage(increment.decode(backup, block, bytes), file >= self.spare)? {
            Some(pieces) => (pieces.into_iter().enumerate())
                .filter(|(_, (group, _))| wanted.contains(group))
                .for_each(|(number, (group, piece))| add(group, number, Some(piece))),
            None => wanted.into_iter().for_each(|group| add(group, 0, None)),
        }
        Ok(())
    }

    fn span_of(&self, file: usize) -> Span {
        let chapter = |file: usize| &self.increments[file].index.chapter;
        let after = file.checked_sub(1).map_or(0, |before| chapter(before).time);
        Span { after, until: chapter(file).gap_end.max(chapter(file).time) }
    }

    fn explain(&self, backup: &Backup, file: usize, flaw: Flaw) -> Error {
        match flaw {
            Flaw::Wrong(problem) => backup.bucket.damaged(&self.increments[file].name, problem),
            Flaw::Gap(group, gap) => {
                let [before, after] = gap.map(|it| backup.show_version(it));
                Error::Refused(format!(
                    "the backup lacks the history of group {group} between {before} and {after}. Choose a --time outside that"
                ))
            }
        }
    }

    fn rebuild_one(&self, backup: &Backup, group: GroupId, pieces: Pieces) -> Result<Rebuild> {
        self.feed(backup, Rebuild::new(group, self.times), pieces, &mut |_, _| {})
    }

    /// Shows the `observer` each row that its groups have had, up to its last increment.
    pub fn replay(&self, backup: &Backup, observer: &mut Observer) -> Result<()> {
        self.read_pieces(backup, &mut |complete| {
            complete.into_iter().try_for_each(|(group, pieces)| {
                self.feed(backup, Rebuild::new(group, LATEST), pieces, observer).map(drop)
            })
        })
    }

    fn feed(
        &self,
        backup: &Backup,
        mut rebuild: Rebuild,
        mut pieces: Pieces,
        observer: &mut Observer,
    ) -> Result<Rebuild> {
        pieces.sort_unstable_by_key(|(place, _)| *place);
        for (file, piece) in pieces.into_iter().map_while(|((file, ..), piece)| Some((file, piece?))) {
            rebuild
                .add(piece, self.span_of(file), observer)
                .map_err(|flaw| self.explain(backup, file, flaw))?;
        }
        Ok(rebuild)
    }
}

fn pass_over_damage<T>(read: Result<T>, is_spare: bool) -> Result<Option<T>> {
    match read {
        Err(error @ Error::Damaged { .. }) if is_spare => {
            tracing::warn!(%error, "restoring without a file of a much later time");
            Ok(None)
        }
        read => read.map(Some),
    }
}
