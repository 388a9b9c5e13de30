//! Writing one shard's increments.
//!
//! A [`Chain`] knows how far the backup has each group: its *tip*. A [`Draft`] brings groups from their tips to the views
//! that it is given. It uses their entries if the log has them and they continue the tip, and otherwise an image.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use object_store::PutMode;
use quorate_entity::{Rows, is_replicated, shared_version, version_of, without_indexes};
use quorate_protocol::{Digest, Disk, Entry, GroupId, Shard, Slot};
use quorate_storage::{Reach, Store, View, log_digest_after};
use rustc_hash::FxHashMap;

use crate::backup::unless_damaged;
use crate::format::{Base, Chapter, Footnote, Index, Listing, Piece, Sweep};
use crate::garbage::Changes;
use crate::increment::{self, BLOCK_BYTES, Filling, Increment};
use crate::link::block_on;
use crate::stretch::{LATEST, Stretch};
use crate::{Backup, Error, Garbage, MAX_SKEW_MICROS, Result, TallyFile};

/// A file is made in memory, because only a single request can create it on condition that it is absent.
const MAX_FILE_BYTES: usize = 32 << 20;
/// Reading any group reads the index of each increment since a base. This many are a little over a week's, so that with the default
/// retention a shard is copied no more often than expiry needs. `journal/storage/a-backup-of-two-bases.md` has the other designs.
const MAX_LATER_FILES: u64 = 65_536;
/// Entries of up to this much are not worth a new base, however small the shard is.
const MIN_LATER_BYTES: u64 = 64 << 20;
/// A shard's files are listed this often in a retention period, in case a delete has failed or a late write has left one.
const COLLECTIONS_IN_A_PERIOD: u64 = 64;

/// What a writer knows of one shard's increments. After any error it must be dropped, and loaded again.
pub struct Chain {
    backup: Arc<Backup>,
    shard: Shard,
    /// The number of the last increment, or zero.
    end: u64,
    mark: u64,
    chapter: Chapter,
    tips: FxHashMap<GroupId, (Slot, Digest)>,
    newest: u64,
    /// The latest time of the increments that version 12 wrote, whose versions `newest` does not count.
    uncounted: u64,
    footnote: Footnote,
    changes: Changes,
    /// The running time of the last search for files to delete, with the first base then and whether that was old.
    collected: Option<(u64, (u64, bool))>,
    /// What that search has had to leave.
    uncollected: Option<Garbage>,
    /// The cluster's running time, as of the last [`Chain::tidy`].
    running: u64,
    /// Why the next increment will be a break.
    damage: Option<Error>,
    is_zstd: bool,
}

impl Chain {
    /// Reads the tallies, and the indexes since the last base. If one of those is damaged, or the chain ends before `least_end`
    /// or before a tally's end, it [has damage](Chain::damage).
    pub fn load(backup: Arc<Backup>, shard: Shard, least_end: u64) -> Result<Chain> {
        let tally = backup.sound_tallies(&TallyFile::BOTH)?;
        let sizes = backup.bucket.list(&increment::folder(shard))?;
        // A folder that has lost its mount is empty too, and must not be filled.
        backup.check_id(backup.label().id)?;
        let listed = sizes.last_key_value().map_or(0, |(&number, _)| number);
        let end = listed.max(least_end).max(tally.ends[usize::from(shard.0)]);
        let (chapter, tips, footnote, changes) = Default::default();
        let mut chain = Chain {
            backup,
            shard,
            end,
            mark: 0,
            chapter,
            tips,
            newest: 0,
            uncounted: 0,
            footnote,
            changes,
            collected: None,
            uncollected: None,
            running: 0,
            damage: None,
            is_zstd: false,
        };
        match (end > 0).then(|| chain.read_indexes(&sizes)) {
            Some(Ok(())) => {}
            Some(Err(error @ Error::Damaged { .. })) => chain.prepare_break(error, &sizes)?,
            Some(Err(error)) => return Err(error),
            None => chain.begin_sweep(true),
        }
        // A round without news writes no increment, so a tally may know a later time.
        chain.chapter.time = chain.chapter.time.max(tally.end());
        Ok(chain)
    }

    fn read_chapter(&mut self, number: u64, sizes: &BTreeMap<u64, u64>) -> Result<()> {
        let increment = block_on(Increment::read(&self.backup, self.shard, number, sizes))?;
        (self.chapter, self.newest) = (increment.index.chapter, increment.newest.unwrap_or(0));
        (self.footnote, self.mark) = (increment.footnote, increment.mark);
        // The rows of an image that was interrupted belong to no state, so no later entry shows that they are out of date.
        let is_interrupted = increment.index.listings.last().is_some_and(|it| it.tip.is_none());
        match increment.changes {
            Some(changes) => self.changes = changes,
            // Its index does not tell the entries that were saved during a sweep from the images.
            None => self.note_change(),
        }
        if is_interrupted {
            self.note_change();
        }
        Ok(())
    }

    fn note_change(&mut self) {
        let Chapter { bases, sweep, .. } = &self.chapter;
        self.changes.note(sweep.map(|it| it.base).or(bases.last().copied()).map_or(1, |base| base.first));
    }

    fn read_indexes(&mut self, sizes: &BTreeMap<u64, u64>) -> Result<()> {
        self.read_chapter(self.end, sizes)?;
        let Chapter { bases, sweep, .. } = &self.chapter;
        let afresh = sweep.filter(|sweep| sweep.is_first).map(|sweep| sweep.base);
        let first = afresh.or(bases.last().copied()).map_or(1, |base| base.first);
        Increment::read_each(&self.backup, self.shard, first..=self.end, sizes, |increment| {
            note_tips(&mut self.tips, &increment.index.listings);
            match increment.newest {
                Some(newest) => self.newest = self.newest.max(newest),
                None => self.uncounted = self.uncounted.max(increment.index.chapter.time),
            }
            true
        })
    }

    /// The bases of the newest file that can be read stay listed, since the others may come back.
    fn prepare_break(&mut self, damage: Error, sizes: &BTreeMap<u64, u64>) -> Result<()> {
        for &number in sizes.keys().rev() {
            if unless_damaged(self.read_chapter(number, sizes))?.is_some() {
                break;
            }
        }
        (self.chapter.id, self.mark, self.damage) = (0, 0, Some(damage));
        self.tips.clear();
        self.begin_sweep(true);
        Ok(())
    }

    /// Says whether the cluster's version lets further increments be compressed with zstd.
    pub fn set_zstd(&mut self, is_allowed: bool) {
        self.is_zstd = is_allowed;
    }

    /// Why the chain cannot be continued. A draft then makes a break, which leaves a gap until its sweep has ended.
    pub fn damage(&self) -> Option<&Error> {
        self.damage.as_ref()
    }

    /// Whether the sweep after a break is under way.
    fn is_broken(&self) -> bool {
        self.chapter.sweep.is_some_and(|it| it.is_first && it.base.first > 1)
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

    /// Tells the last increment from any other that has been written under its name, as in a copy of the folder. It is zero if unknown.
    pub fn mark(&self) -> u64 {
        self.mark
    }

    /// Its oldest garbage, as of the last [`Chain::tidy`].
    pub fn garbage(&self) -> Option<Garbage> {
        // An index is written before the files go that it has let expire, so only a listing tells whether those still count.
        self.collected?;
        let changed =
            self.changes.oldest().map(|since| Garbage { since: since.min(self.running), obstacle: None });
        Garbage::oldest(changed.iter().chain(&self.uncollected))
    }

    /// Every write that was acknowledged before this time is in the increments.
    pub fn time(&self) -> u64 {
        self.chapter.time
    }

    /// Forgets that it has passed this time, after [`Tally::set_back`](crate::Tally::set_back).
    pub fn set_back(&mut self, time: u64) {
        self.chapter.time = self.chapter.time.min(time);
    }

    /// The earliest time that can be read, unless a first sweep is still under way.
    pub fn earliest(&self) -> Option<u64> {
        self.chapter
            .bases
            .first()
            .filter(|_| self.chapter.sweep.is_none_or(|it| !it.is_first))
            .map(|it| it.time)
    }

    /// The highest version that has been saved, which a restore must reach to have all of it.
    pub fn newest(&self) -> u64 {
        self.newest
    }

    /// The time at which the last gap has ended.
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

    /// Whether version 12 may have saved later versions than this. [`Chain::newest`] counts those once their groups are saved again.
    pub fn may_hide_versions_after(&self, time: u64) -> bool {
        self.uncounted > time
    }

    /// How far it has the group.
    pub fn last_slot(&self, group: GroupId) -> Slot {
        self.tips.get(&group).map_or(Slot(0), |&(slot, _)| slot)
    }

    /// The slots of a view that come after those that it has.
    pub fn slots_up_to(&self, view: &View) -> RangeInclusive<Slot> {
        self.last_slot(view.group()).next()..=view.head().applied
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
    ///
    /// `running` is the same period in the cluster's running time. No date can shorten that, so a base must be old by both.
    pub fn tidy(&mut self, horizon: u64, running: Range<u64>) -> Result<()> {
        self.running = running.end;
        self.changes.date(running.end);
        let Chapter { bases, sweep, later_bytes, .. } = &self.chapter;
        if let (None, Some(last)) = (sweep, bases.last()) {
            let is_long = *later_bytes > last.bytes.max(MIN_LATER_BYTES)
                || (self.end - last.first).saturating_sub(last.bytes >> 20) > MAX_LATER_FILES;
            // What has been deleted or overwritten leaves the backup only with its base.
            if is_long || (last.time < horizon && (*later_bytes > 0 || self.changes.outdate(last.first))) {
                self.begin_sweep(false);
            }
        }
        if self.damage.is_some() {
            return Ok(());
        }
        let young = self.footnote.ages.iter().copied().find(|&(_, ended)| ended > running.start);
        let is_old =
            |base: &Base, time| base.time <= time && young.is_none_or(|(first, _)| base.first < first);
        let before = |time: u64| self.chapter.bases.iter().rposition(|base| is_old(base, time)).unwrap_or(0);
        if before(horizon) > 0
            && let Ok(tally) = self.backup.tally_in(TallyFile::Latest)
            && let expired @ 1.. = before(horizon.min(tally.end()))
        {
            // Readers go by the last increment's list, so that must lose the bases before their files go.
            self.chapter.bases.drain(..expired);
            self.footnote.ages.retain(|&(first, _)| first >= self.chapter.bases[0].first);
            self.changes.drop_before(self.chapter.bases[0].first, false);
            self.put(self.next_file())?;
        }
        let first = self.chapter.bases.first().copied().unwrap_or_default();
        let (state, pause) =
            ((first.first, is_old(&first, horizon)), (running.end - running.start) / COLLECTIONS_IN_A_PERIOD);
        if self.collected.is_none_or(|(time, then)| then != state || running.end.abs_diff(time) > pause) {
            self.collect(first, state.1)?;
            self.collected = Some((running.end, state));
        }
        Ok(())
    }

    /// Deletes the files before the first base, and unfinished ones. A store that forbids deleting must still get the new writes, so
    /// that is only reported.
    fn collect(&mut self, first: Base, is_old: bool) -> Result<()> {
        let (bucket, folder) = (&self.backup.bucket, increment::folder(self.shard));
        let obstacle = |since, error: Error| Garbage { since, obstacle: Some(error.to_string()) };
        let since = self.uncollected.as_ref().map_or(self.running, |it| it.since);
        let mut left = bucket.delete_unfinished(&folder, self.end)?.err().map(|it| obstacle(since, it));
        let mut earlier = if first.first > 1 { bucket.list(&folder)? } else { BTreeMap::new() };
        earlier.retain(|&number, _| number < first.first);
        // Until the base is old, a reader may need them, if its writer could not read them.
        if !earlier.is_empty()
            && is_old
            && first.time <= self.backup.sound_tallies(&[TallyFile::Latest])?.end()
        {
            let replaced = self.footnote.ages.iter().find(|it| it.0 == first.first).map_or(since, |it| it.1);
            match bucket.delete(&folder, earlier.keys().map(|&number| increment::name(self.shard, number))) {
                Ok(()) => earlier.clear(),
                Err(error) => left = Some(obstacle(replaced, error)),
            }
        }
        self.changes.drop_before(first.first, earlier.is_empty() && left.is_none());
        self.uncollected = left;
        Ok(())
    }

    /// Begins the round of this `time`. The backup is known to have every write that was acknowledged before `covered`.
    pub fn draft(&mut self, covered: u64, time: u64) -> Result<Draft<'_>> {
        self.chapter.time = self.chapter.time.max(covered);
        if let Some(error) = self.damage.take() {
            tracing::error!(%error, "copying this shard afresh");
            // The break has no pieces, so its time tells readers how far the increments before it are complete.
            self.put(self.next_file())?;
        }
        let has_news = self.chapter.sweep.is_some_and(|sweep| sweep.base.first > self.end);
        Ok(Draft { file: self.next_file(), chain: self, time, has_news, whole_until: u64::MAX, bytes: 0 })
    }

    fn next_file(&self) -> Filling {
        Filling::new(self.backup.seal(&increment::name(self.shard, self.end + 1)), self.is_zstd)
    }

    fn put(&mut self, file: Filling) -> Result<()> {
        let mut index =
            Index { chapter: self.chapter.clone(), previous: self.chapter.id, ..Index::default() };
        if self.running > 0 {
            self.changes.date(self.running);
        }
        let parts = file.finish(&mut index, self.newest, &self.footnote, &self.changes);
        let mark = increment::mark_of(&parts[0]);
        // Nothing would ever delete a file beneath a lost mount.
        if self.backup.bucket.is_folder() {
            self.backup.check_id(self.backup.label().id)?;
        }
        self.backup.bucket.put(&increment::name(self.shard, self.end + 1), parts, PutMode::Create)?;
        self.check_in_place()?;
        (self.end, self.mark, self.chapter) = (self.end + 1, mark, index.chapter);
        Ok(())
    }

    /// Fails unless a new increment lies beside the one that it continues, or else beside the label. The folder may have lost its mount.
    /// Or a rival may have gone on for so long that its file of that number has expired, and then so has the one before.
    fn check_in_place(&self) -> Result<()> {
        let (bucket, before) = (&self.backup.bucket, increment::name(self.shard, self.end));
        match self.chapter.id {
            0 => self.backup.check_id(self.backup.label().id),
            _ => bucket.exists(&before)?.then_some(()).ok_or_else(|| bucket.damaged(&before, "is missing")),
        }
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

impl Saving {
    /// Only by its entries.
    pub const ENTRIES: Saving = Saving { may_leave_gap: false, is_swept: false };
}

/// One round's increments, while they are written. It must be [finished](Draft::finish), or else its chain dropped.
pub struct Draft<'a> {
    chain: &'a mut Chain,
    file: Filling,
    /// When the round has begun.
    time: u64,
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
        if state == Default::default() && tip.is_none() {
            return Ok(true);
        }
        // A group that nobody has written has no history to lose. Its slots are saved so that its first write has a tip to continue.
        let has_history = version.is_some() || tip.is_some();
        self.note_versions(version);
        let mut tip = if self.chain.awaits_sweep(group) { state } else { tip.unwrap_or_default() };
        while tip != state
            && let Some((entries, digest)) = store.entries_towards(view, tip, BLOCK_BYTES)
        {
            tip = self.add_run(group, entries, digest)?;
        }
        let (is_gap, chapter) = (tip != state && has_history, &mut self.chain.chapter);
        if is_gap {
            if !how.may_leave_gap {
                return Ok(false);
            }
            // After a salvage, an image's version does not say since when the group has been like that.
            chapter.gap_end = chapter.gap_end.max(version.unwrap_or(0)).max(self.time).max(chapter.time + 1);
        }
        if let Some(sweep) = self.chain.chapter.sweep.as_mut().filter(|_| how.is_swept) {
            sweep.base.time = sweep.base.time.max(version.unwrap_or(0));
        }
        if is_gap {
            self.chain.note_change();
        }
        if tip != state || how.is_swept {
            self.add_image(&view.reaching(Reach::Sweep))?;
            let gap_after = if is_gap { self.chain.chapter.time.max(1) } else { 0 };
            self.add(group, &Piece::ImageEnd { milestone, gap_after }, Some(state))?;
        }
        Ok(true)
    }

    /// Brings groups to views that [`Draft::save`] has refused, by entries of which it is not known whether they were chosen. It takes
    /// them only if they lead from the backup's hash of the group's log to the view's. That needs no state, so the group's size does not
    /// matter. Returns the other views.
    pub fn save_found(
        &mut self,
        store: &Store,
        mut views: Vec<View>,
        found: impl Fn(GroupId, Slot) -> Option<Entry>,
    ) -> Result<Vec<View>> {
        let way_to = |view: &View| {
            let (group, (first, last)) = (view.group(), self.chain.slots_up_to(view).into_inner());
            let entries: Option<Vec<_>> = (first.0..=last.0).map(|slot| found(group, Slot(slot))).collect();
            // A state that an operator has chosen, or has given up, need not be the one to which its entries lead.
            let choice = store.load(group).ok()?.acceptor.choice;
            let follows_its_log = choice.is_before(self.chain.last_slot(group));
            Some((group, (entries.filter(|it| follows_its_log && !it.is_empty())?, view.milestone())))
        };
        let ways = BTreeMap::from_iter(views.iter().filter_map(way_to));
        if ways.is_empty() {
            return Ok(views);
        }
        if self.file.listings.iter().any(|it| ways.contains_key(&it.group)) {
            self.count_file();
            self.put()?;
        }
        let (backup, shard, end) = (self.chain.backup.clone(), self.chain.shard, self.chain.end);
        let stretch = Stretch::find(&backup, shard, end, Some(LATEST), &|group| ways.contains_key(&group));
        let logs = unless_damaged(stretch.and_then(|it| it.log_digests(&backup)))?.unwrap_or_default();
        for (group, (entries, goal)) in ways {
            let (tip, log_digest) = logs.get(&group).copied().unwrap_or_default();
            if self.chain.has(group, tip) && log_digest_after(log_digest, &entries) == goal.log_digest {
                self.add_run(group, entries, goal.digest)?;
            }
        }
        views.retain(|view| !self.chain.has(view.group(), (view.head().applied, view.milestone().digest)));
        Ok(views)
    }

    /// Returns the new tip.
    fn add_run(&mut self, group: GroupId, entries: Vec<Entry>, digest: Digest) -> Result<(Slot, Digest)> {
        self.chain.note_change();
        let last = self.chain.last_slot(group);
        let tip = (Slot(last.0 + entries.len() as u64), digest);
        self.note_versions(entries.iter().flat_map(|entry| entry.txns.iter()).filter_map(shared_version));
        self.add(group, &Piece::Run { first: last.next(), entries, digest }, Some(tip)).map(|()| tip)
    }

    fn note_versions(&mut self, versions: impl IntoIterator<Item = u64>) {
        self.chain.newest = versions.into_iter().fold(self.chain.newest, u64::max);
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
        let next = Filling::new(self.chain.backup.seal(&name), self.chain.is_zstd);
        self.chain.put(std::mem::replace(&mut self.file, next))
    }

    /// Says that the sweep has saved every group before `next`, or with `None` all.
    pub fn swept_to(&mut self, next: Option<GroupId>) {
        self.count_file();
        let (is_broken, chapter) = (self.chain.is_broken(), &mut self.chain.chapter);
        let sweep = chapter.sweep.take().expect("a sweep is under way");
        self.has_news |= next != Some(sweep.next);
        match next {
            Some(next) => chapter.sweep = Some(Sweep { next, ..sweep }),
            None => {
                let time = sweep.base.time.max(self.time).max(chapter.gap_end);
                if is_broken {
                    chapter.gap_end = time;
                }
                chapter.bases.push(Base { time, ..sweep.base });
                chapter.later_bytes = 0;
                self.chain.footnote.ages.push((sweep.base.first, self.chain.running));
            }
        }
    }

    /// Up to when a complete round has brought the shard. Nothing else moves a shard's time on.
    fn complete_until(&self) -> u64 {
        // The old bases are still listed, and lack what has happened to the groups that the sweep has yet to reach.
        let is_broken = self.chain.is_broken();
        // A restore to this time would lack an acknowledged write, whose version is from a wrong date.
        if is_broken || self.chain.newest > self.time + MAX_SKEW_MICROS {
            0
        } else {
            self.time.min(self.whole_until)
        }
    }

    /// Writes the last increment, if there is anything to write. If the round is complete, every write that was acknowledged
    /// before its time has been saved, and so has every group that had an intent then. The time `closed` was closed before it took its views.
    pub fn finish(mut self, is_complete: bool, closed: u64) -> Result<()> {
        if is_complete {
            self.chain.footnote.closed = closed.min(self.complete_until());
            self.chain.chapter.time = self.chain.chapter.time.max(self.complete_until());
        }
        self.count_file();
        if self.has_news || !self.file.listings.is_empty() { self.put() } else { Ok(()) }
    }
}
