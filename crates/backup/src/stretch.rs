//! Finding the increments of one shard that a time needs, and reading groups out of them.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use quorate_protocol::{GroupId, Shard};
use rustc_hash::FxHashSet;

use crate::format::{Base, Chapter, Listing, Piece};
use crate::increment::{self, Increment};
use crate::link::block_on;
use crate::rebuild::{Flaw, Rebuild, Span};
use crate::{Backup, Error, MAX_SKEW_MICROS, Restored, Result, Survey, show_time};

const BLOCKS_AT_ONCE: usize = 64;
/// The times that cut nothing off.
pub const LATEST: [u64; 2] = [u64::MAX; 2];

/// One shard's increments from a base on, with the listings of the wanted groups.
pub struct Stretch {
    increments: Vec<Increment>,
    /// A [`Point`](crate::Point)'s `time` and `whole_until`.
    times: [u64; 2],
    /// The increments from this place on have a write of that time only if some node has had a wrong date. So they are read,
    /// but damage to them does not stop the restore. Otherwise one bad file would cost all the history before it.
    spare: usize,
    pub survey: Survey,
}

/// Where a piece is: its increment's place in the stretch, its block, and its place in that.
type Place = (usize, u32, usize);
/// A group's pieces. `None` stands for those of a spare block that is damaged.
type Pieces = Vec<(Place, Option<Piece>)>;

/// The bases that the increment `end` lists. If `time` is before them, so are those from before a break whose writer could not read them.
fn find_bases(
    backup: &Backup,
    shard: Shard,
    end: u64,
    time: u64,
    sizes: &BTreeMap<u64, u64>,
) -> Result<Vec<Base>> {
    let read = |number| block_on(Increment::read(backup, shard, number, sizes));
    let Chapter { bases, sweep, .. } = read(end)?.index.chapter;
    let first = bases.first().copied().or(sweep.map(|it| it.base)).map_or(0, |base| base.first);
    if bases.iter().all(|base| base.time > time)
        && let Some((&before, _)) = sizes.range(..first).next_back()
        && read(first)?.is_break()
    {
        return Ok([find_bases(backup, shard, before, time, sizes)?, bases].concat());
    }
    Ok(bases)
}

impl Stretch {
    /// The increments up to `end` from the last base that will do for these times, or without any from the oldest.
    ///
    /// An increment's time comes from one clock, so any later one may still have a write of an earlier version. Only a break ends the search.
    pub fn find(
        backup: &Backup,
        shard: Shard,
        end: u64,
        times: Option<[u64; 2]>,
        is_wanted: &dyn Fn(GroupId) -> bool,
    ) -> Result<Stretch> {
        let ([time, whole_until], url) = (times.unwrap_or(LATEST), &backup.bucket.url);
        let sizes = backup.bucket.list(&increment::folder(shard))?;
        let bases = find_bases(backup, shard, end, times.map_or(0, |_| whole_until), &sizes)?;
        let oldest = bases.first().ok_or_else(|| {
            let problem = "is the last of its shard, whose first copy has not ended";
            backup.bucket.damaged(&increment::name(shard, end), problem)
        })?;
        let base = bases.iter().rfind(|base| base.time <= whole_until).ok_or_else(|| {
            let (begin, asked) = (show_time(oldest.time), show_time(whole_until));
            Error::Refused(format!("the backup at {url} begins at {begin}, which is after {asked}"))
        })?;
        let first = if times.is_some() { base.first } else { oldest.first };
        let (mut increments, mut after_break) = (Vec::new(), None);
        let reading = Increment::read_each(backup, shard, first..=end, &sizes, |mut increment| {
            if increment.number > first && increment.is_break() && whole_until < u64::MAX {
                after_break = Some(increment);
                return false;
            }
            increment.index.listings.retain(|listing| is_wanted(listing.group));
            increment.index.listings.shrink_to_fit();
            increments.push(increment);
            true
        });
        let is_late = |it: &Increment| it.index.chapter.time > time.saturating_add(MAX_SKEW_MICROS);
        let spare = increments.iter().position(is_late).map_or(usize::MAX, |late| late + 1);
        pass_over_damage(reading, increments.len() >= spare)?;
        if let Some((next, last)) = after_break.as_ref().zip(increments.last()) {
            // Version 12 let the time run on in a break.
            let complete = if next.newest.is_some() { next } else { last }.index.chapter.time;
            if complete < whole_until {
                let again = bases.iter().find(|base| base.first >= next.number);
                let again = again.map_or("the end of a new copy".into(), |base| show_time(base.time));
                return Err(Error::Refused(format!(
                    "the backup lacks the history of shard {} between {} and {again}, since one of its files could not be read. \
                     Choose a --time outside that",
                    shard.0,
                    show_time(complete)
                )));
            }
        }
        let bytes = sizes.range(first..).take(increments.len()).map(|(_, size)| size).sum();
        let survey = Survey { files: increments.len() as u64, bytes, earliest: oldest.time };
        Ok(Stretch { increments, times: [time, whole_until], spare, survey })
    }

    /// Reads the blocks in the order of their least groups, so that it holds about one block of each increment at a time.
    pub fn rebuild(&self, backup: &Backup, take: &dyn Fn(Vec<Restored>) -> Result<()>) -> Result<()> {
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
            let complete = std::mem::replace(&mut waiting, later).into_iter();
            let groups =
                complete.filter_map(|(group, pieces)| self.rebuild_one(backup, group, pieces).transpose());
            take(groups.collect::<Result<_>>()?)?;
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

    fn rebuild_one(&self, backup: &Backup, group: GroupId, mut pieces: Pieces) -> Result<Option<Restored>> {
        let explain = |file: usize, flaw| match flaw {
            Flaw::Wrong(problem) => backup.bucket.damaged(&self.increments[file].name, problem),
            Flaw::Gap(why) => Error::Refused(why),
        };
        pieces.sort_unstable_by_key(|(place, _)| *place);
        let first = pieces[0].0.0;
        let mut rebuild = Rebuild::new(group, self.times);
        for (file, piece) in pieces.into_iter().map_while(|((file, ..), piece)| Some((file, piece?))) {
            rebuild.add(piece, self.span_of(file)).map_err(|flaw| explain(file, flaw))?;
        }
        rebuild.finish().map_err(|flaw| explain(first, flaw))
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
