//! Writing one shard's increments.
//!
//! A [`Chain`] knows how far the backup has each group: its *tip*. A [`Draft`] brings groups from their tips to the views
//! that it is given. It uses their entries if the log has them and they continue the tip, and otherwise an image.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use object_store::PutMode;
use quorate_entity::{Rows, is_replicated, version_of, without_indexes};
use quorate_protocol::{Digest, GroupId, Shard, Slot};
use quorate_storage::{Reach, Store, View};
use rustc_hash::FxHashMap;

use crate::bucket::block_on;
use crate::format::{Base, Chapter, Index, Listing, Piece, Sweep};
use crate::increment::{self, BLOCK_BYTES, Filling, Increment};
use crate::{Backup, Error, Result, TallyFile};

/// A file is made in memory, because only a single request can create it on condition that it is absent.
const MAX_FILE_BYTES: usize = 32 << 20;
/// Reading any group reads the index of each increment since a base. This many are about a day's.
const MAX_LATER_FILES: u64 = 8192;
/// Entries of up to this much are not worth a new base, however small the shard is.
const MIN_LATER_BYTES: u64 = 64 << 20;

/// What a writer knows of one shard's increments. After any error it must be dropped, and loaded again.
pub struct Chain {
    backup: Arc<Backup>,
    shard: Shard,
    /// The number of the last increment, or zero.
    end: u64,
    chapter: Chapter,
    tips: FxHashMap<GroupId, (Slot, Digest)>,
}

impl Chain {
    /// Reads the indexes since the last base. If one of those files is damaged, or the chain ends before `least_end`, a
    /// sweep begins afresh after them.
    pub fn load(backup: Arc<Backup>, shard: Shard, least_end: u64) -> Result<Chain> {
        let sizes = backup.bucket.list(&increment::folder(shard))?;
        // A folder that has lost its mount is empty too, and must not be filled.
        backup.check_id(backup.label().id)?;
        let end = sizes.last_key_value().map_or(0, |(&number, _)| number).max(least_end);
        let mut chain = Chain { backup, shard, end, chapter: Chapter::default(), tips: FxHashMap::default() };
        let mut read = || {
            chain.chapter = block_on(Increment::read(&chain.backup, shard, end, &sizes))?.index.chapter;
            let Chapter { bases, sweep, .. } = &chain.chapter;
            let afresh = sweep.filter(|sweep| sweep.is_first).map(|sweep| sweep.base);
            let first = afresh.or(bases.last().copied()).map_or(1, |base| base.first);
            Increment::read_each(&chain.backup, shard, first..=end, &sizes, |increment| {
                note_tips(&mut chain.tips, &increment.index.listings);
                true
            })
        };
        match (end > 0).then(&mut read) {
            Some(Ok(())) => return Ok(chain),
            Some(Err(error @ Error::Damaged { .. })) => tracing::error!(%error, "copying this shard afresh"),
            Some(Err(error)) => return Err(error),
            None => {}
        }
        chain.tips.clear();
        chain.begin_sweep(true);
        Ok(chain)
    }

    fn begin_sweep(&mut self, is_first: bool) {
        let (base, next) = (
            Base { first: self.end + 1, ..Base::default() },
            self.shard.bounds(self.backup.label().shards).0,
        );
        self.chapter.sweep = Some(Sweep { base, next, is_first });
    }

    /// Whether another writer has added an increment since this one last did.
    pub fn has_been_continued(&self) -> Result<bool> {
        self.backup.bucket.exists(&increment::name(self.shard, self.end + 1))
    }

    /// The number of the last increment.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Every write that was acknowledged before this time is in the increments.
    pub fn time(&self) -> u64 {
        self.chapter.time
    }

    /// The earliest time that can be read, unless a first sweep is still under way.
    pub fn earliest(&self) -> Option<u64> {
        self.chapter
            .bases
            .first()
            .filter(|_| self.chapter.sweep.is_none_or(|it| !it.is_first))
            .map(|it| it.time)
    }

    /// The highest version of an image that stands in for entries.
    pub fn gap_end(&self) -> u64 {
        self.chapter.gap_end
    }

    /// Where the sweep goes on, if one is under way.
    pub fn sweep(&self) -> Option<GroupId> {
        self.chapter.sweep.map(|sweep| sweep.next)
    }

    /// The groups that it has anything of.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.tips.keys().copied()
    }

    /// Whether it has the group at this slot and digest, or leaves the group to its first sweep.
    pub fn has(&self, group: GroupId, state: (Slot, Digest)) -> bool {
        self.awaits_sweep(group) || self.tips.get(&group).copied().unwrap_or_default() == state
    }

    /// Whether the group is left to a first sweep, which has yet to reach it.
    pub fn awaits_sweep(&self, group: GroupId) -> bool {
        self.chapter.sweep.is_some_and(|it| it.is_first && group >= it.next)
            && !self.tips.contains_key(&group)
    }

    /// Begins a sweep if one is due, and deletes the increments that only times before `horizon` need. The backup's end stays
    /// readable, however far another shard holds it back.
    pub fn tidy(&mut self, horizon: u64) -> Result<()> {
        let Chapter { bases, sweep, later_bytes, .. } = &self.chapter;
        if let (None, Some(last)) = (sweep, bases.last()) {
            let is_long = *later_bytes > last.bytes.max(MIN_LATER_BYTES)
                || (self.end - last.first).saturating_sub(last.bytes >> 20) > MAX_LATER_FILES;
            // What has been deleted or overwritten leaves the backup only with its base.
            if is_long || (last.time < horizon && *later_bytes > 0) {
                self.begin_sweep(false);
            }
        }
        let before = |time: u64| self.chapter.bases.iter().rposition(|base| base.time <= time).unwrap_or(0);
        if before(horizon) > 0
            && let Ok(tally) = self.backup.tally_in(TallyFile::Latest)
            && let expired @ 1.. = before(horizon.min(tally.time))
        {
            // Readers go by the last increment's list, so that must lose the bases before their files go.
            self.chapter.bases.drain(..expired);
            self.put(self.next_file())?;
            let (bucket, folder) = (&self.backup.bucket, increment::folder(self.shard));
            let old =
                bucket.list(&folder)?.into_keys().filter(|&number| number < self.chapter.bases[0].first);
            bucket.delete(&folder, old.map(|number| increment::name(self.shard, number)))?;
        }
        Ok(())
    }

    /// Begins a round. The backup is known to have every write that was acknowledged before `covered`.
    pub fn draft(&mut self, covered: u64) -> Draft<'_> {
        self.chapter.time = self.chapter.time.max(covered);
        let has_news = self.chapter.sweep.is_some_and(|sweep| sweep.base.first > self.end);
        Draft { file: self.next_file(), chain: self, has_news, whole_until: u64::MAX, bytes: 0 }
    }

    fn next_file(&self) -> Filling {
        Filling::new(self.backup.seal(&increment::name(self.shard, self.end + 1)))
    }

    fn put(&mut self, file: Filling) -> Result<()> {
        let mut index =
            Index { chapter: self.chapter.clone(), previous: self.chapter.id, ..Index::default() };
        let parts = file.finish(&mut index);
        self.backup.bucket.put(&increment::name(self.shard, self.end + 1), parts, PutMode::Create)?;
        // A rival may have gone on for so long that its file of this number has expired. Then so has the one before.
        let is_afresh = self.chapter.sweep.is_some_and(|it| it.is_first && it.base.first > self.end);
        let is_first_base = self.chapter.bases.last().is_some_and(|base| base.first > self.end);
        let before = increment::name(self.shard, self.end);
        if !is_afresh && !is_first_base && !self.backup.bucket.exists(&before)? {
            return Err(self.backup.bucket.damaged(&before, "is missing"));
        }
        (self.end, self.chapter) = (self.end + 1, index.chapter);
        Ok(())
    }
}

fn note_tips(tips: &mut FxHashMap<GroupId, (Slot, Digest)>, listings: &[Listing]) {
    tips.extend(listings.iter().filter_map(|listing| Some((listing.group, listing.tip?))));
}

/// What may be done to bring a group into the backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Saving {
    /// If the log lacks its entries, an image stands in for them. The times in between can then not be read.
    pub may_leave_gap: bool,
    /// It is the group's turn in the sweep, so it gets an image in any case.
    pub is_swept: bool,
}

/// One round's increments, while they are written. It must be [finished](Draft::finish), or else its chain dropped.
pub struct Draft<'a> {
    chain: &'a mut Chain,
    file: Filling,
    /// The chapter has changed in more than its time.
    has_news: bool,
    /// Every intent that has been seen commits at a higher version, if at all.
    whole_until: u64,
    bytes: usize,
}

impl Draft<'_> {
    /// The chain, as it will be with what has been saved so far.
    pub fn chain(&self) -> &Chain {
        self.chain
    }

    /// How much has been saved, before compression.
    pub fn bytes(&self) -> usize {
        self.bytes + self.file.bytes
    }

    /// Brings a group to a view, which must be confirmed, and no older than any that the chain has been given. Returns
    /// false if that would leave a gap, and may not.
    pub fn save(&mut self, store: &Store, view: &View, how: Saving) -> Result<bool> {
        let (group, milestone) = (view.group(), view.milestone());
        let (state, tip) = ((milestone.head.applied, milestone.digest), self.chain.tips.get(&group).copied());
        let version = version_of(view)?;
        if let Some(intent) = quorate_entity::Intent::of(view)? {
            self.whole_until = self.whole_until.min(intent.version - 1);
        }
        // The groups of referrals are busy, and never have anything to restore.
        if version.is_none() && tip.is_none() {
            return Ok(true);
        }
        let mut tip = if self.chain.awaits_sweep(group) { state } else { tip.unwrap_or_default() };
        while tip != state
            && let Some((entries, digest)) = store.entries_towards(view, tip, BLOCK_BYTES)
        {
            let first = tip.0.next();
            tip = (Slot(tip.0.0 + entries.len() as u64), digest);
            self.add(group, &Piece::Run { first, entries, digest }, Some(tip))?;
        }
        if tip != state {
            if !how.may_leave_gap {
                return Ok(false);
            }
            self.chain.chapter.gap_end = self.chain.chapter.gap_end.max(version.unwrap_or(0));
        }
        if let Some(sweep) = self.chain.chapter.sweep.as_mut().filter(|_| how.is_swept) {
            sweep.base.time = sweep.base.time.max(version.unwrap_or(0));
        }
        if tip != state || how.is_swept {
            self.add_image(&view.reaching(Reach::Sweep))?;
            let gap_after = if tip == state { 0 } else { self.chain.chapter.time.max(1) };
            self.add(group, &Piece::ImageEnd { milestone, gap_after }, Some(state))?;
        }
        Ok(true)
    }

    fn add_image(&mut self, view: &View) -> Result<()> {
        self.add(view.group(), &Piece::ImageStart, None)?;
        let mut from = Some(Vec::new());
        while let Some(start) = from.take() {
            let (mut rows, mut bytes) = (Vec::new(), 0);
            view.scan(&start[..]..&[0xff][..], false, &mut |key, value| {
                if bytes >= BLOCK_BYTES {
                    from = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                if is_replicated(key) {
                    bytes += key.len() + value.len();
                    rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
                }
                ControlFlow::Continue(())
            })?;
            for (key, value) in &mut rows {
                *value = without_indexes(key, std::mem::take(value)).map_err(quorate_storage::Error::from)?;
            }
            self.add(view.group(), &Piece::ImageRows(rows), None)?;
        }
        Ok(())
    }

    fn add(&mut self, group: GroupId, piece: &Piece, tip: Option<(Slot, Digest)>) -> Result<()> {
        self.file.add(group, piece, tip);
        self.chain.tips.extend(tip.map(|tip| (group, tip)));
        if self.file.bytes >= MAX_FILE_BYTES {
            self.count_file();
            self.put()?;
        }
        Ok(())
    }

    fn count_file(&mut self) {
        let chapter = &mut self.chain.chapter;
        *chapter.sweep.as_mut().map_or(&mut chapter.later_bytes, |it| &mut it.base.bytes) +=
            self.file.bytes as u64;
        self.bytes += std::mem::take(&mut self.file.bytes);
    }

    fn put(&mut self) -> Result<()> {
        let name = increment::name(self.chain.shard, self.chain.end + 2);
        self.chain.put(std::mem::replace(&mut self.file, Filling::new(self.chain.backup.seal(&name))))
    }

    /// Says that the sweep has saved every group before `next`, or with `None` all. `time` is the round's.
    pub fn swept_to(&mut self, next: Option<GroupId>, time: u64) {
        self.count_file();
        let chapter = &mut self.chain.chapter;
        let sweep = chapter.sweep.take().expect("a sweep is under way");
        self.has_news |= next != Some(sweep.next);
        match next {
            Some(next) => chapter.sweep = Some(Sweep { next, ..sweep }),
            None => {
                chapter.bases.push(Base { time: sweep.base.time.max(time), ..sweep.base });
                chapter.later_bytes = 0;
            }
        }
    }

    /// Writes the last increment, if there is anything to write. If the round is complete, every write that was acknowledged
    /// before `time` has been saved, and so has every group that had an intent then.
    pub fn finish(mut self, time: Option<u64>) -> Result<()> {
        self.chain.chapter.time = self.chain.chapter.time.max(time.unwrap_or(0).min(self.whole_until));
        self.count_file();
        if self.has_news || !self.file.listings.is_empty() { self.put() } else { Ok(()) }
    }
}
