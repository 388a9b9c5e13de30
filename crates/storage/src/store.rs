//! The face of this crate.

use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use quorate_entity::{Catalog, Index, IndexRequest, Read, Reply};
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Batch, Digest, Disk, Effort, Entry, Forecast, GroupId, Head, History,
    Outlook, Page, Partition, Recheck, Saved, Slot, Stamp, Stored,
};
use serde::de::DeserializeOwned;

use crate::damage::{DamageReport, scrubber};
use crate::engine::layout;
use crate::engine::tuning::Tuning;
use crate::folder::Folder;
use crate::group::{apply, batch, forecast, load, scan, undo};
use crate::maintenance::{Background, indexer};
use crate::memory::budget::CacheBudget;
use crate::memory::listings;
use crate::parts::Parts;
use crate::transfer::{install, patch};
use crate::{Cached, Error, Options, Reach, Result, Sizes, View, checkpoint, diverged, open};

/// One node's data. The folder may stay locked until this and all its [`View`]s are dropped.
pub struct Store {
    background: Background,
    pub(crate) parts: Arc<Parts>,
    cache: Arc<CacheBudget>,
}

/// See [`Store::is_confirmed`].
pub(crate) fn is_confirmed(parts: &Parts, view: &View) -> Result<bool> {
    let (group, state) = (view.group(), view.record().state);
    let memory = parts.memory_of(group);
    let (known, tables) = (memory.acceptor_state(group), memory.tables.clone());
    drop(memory);
    let confirmed = known.map_or_else(|| tables.within(Reach::Sweep).acceptor_state(group), Ok)?.confirmed;
    Ok(state.head.applied == Slot(0)
        || (confirmed.slot, confirmed.digest) == (state.head.applied, state.digest))
}

impl Store {
    /// Opens the store in `dir`, or makes an empty one, and returns what each partition has saved. After
    /// [`Error::Damaged`], call [`set_aside`](crate::set_aside) and open it again. A store in [`NOWHERE`](crate::NOWHERE) is
    /// always new, and has no files.
    pub fn open(dir: &Path, options: &Options) -> Result<(Store, Vec<Saved>)> {
        let tuning = Tuning::new(options);
        let (parts, saved) = open::open(&Folder(dir.to_owned()), &tuning, options)?;
        let parts = Arc::new(parts);
        let cache = Arc::new(CacheBudget::new(options.cache_bytes, tuning.cache));
        let background = Background::start(&parts, cache.clone(), options.cache_bytes)?;
        Ok((Store { background, parts, cache }, saved))
    }

    /// Makes a partition's next batch visible, and leaves it for [`Store::sync`]. It never waits for the disk.
    pub fn append(&self, partition: Partition, batch: Batch) {
        batch::append(&self.parts, partition, batch);
    }

    /// Makes the batches that have been appended durable, with all that was visible before them, and returns the
    /// new stamp of each partition that had any. Only one thread may call it at a time. Once any write has
    /// failed, or a read has found the whole store damaged, it always fails.
    pub fn sync(&self) -> Result<Vec<(Partition, Stamp)>> {
        // The stamps are taken first, so the sync covers their batches.
        let partitions = (0..).map(Partition).zip(&self.parts.partitions);
        let stamps = partitions.filter_map(|(id, it)| Some((id, it.unsynced_stamp.lock().take()?))).collect();
        self.parts.sync().map(|()| stamps)
    }

    /// Fails once the store takes no more writes, whichever thread has met the failure. It never waits for the disk.
    pub fn check_writable(&self) -> Result<()> {
        self.parts.engine.check_writable()
    }

    /// Takes a checkpoint now, and waits until it is durable. The store does that by itself when it needs to.
    pub fn checkpoint(&self) -> Result<()> {
        checkpoint::take(&self.parts)
    }

    /// Waits for the checkpoint that is under way, if one is.
    pub fn await_checkpoint(&self) {
        drop(self.parts.checkpointing.lock());
    }

    /// The newest [version](quorate_protocol::version) of which the store may hold anything.
    pub fn version(&self) -> u32 {
        self.parts.version.load(SeqCst)
    }

    /// Lets the store hold what `version` has added. Once this has returned, no release that lacks that version opens it.
    pub fn raise_version(&self, version: u32) -> Result<()> {
        if version <= self.version() {
            return Ok(());
        }
        self.parts.raise_version(crate::version::on_opening(version)?)?;
        self.checkpoint()
    }

    /// The store as far as it is in memory, for threads that must not block.
    pub fn cached(&self) -> Cached<'_> {
        Cached(&self.parts)
    }

    /// A snapshot of a group as it is now.
    pub fn view(&self, group: GroupId, reach: Reach) -> Result<View> {
        View::new(&self.parts, group, reach)
    }

    /// The view as a peer gets it: with rows for all that it keeps of its unconfirmed slots.
    pub fn with_undo_rows(&self, view: &View) -> Result<View> {
        undo::with_rows(&self.parts, view)
    }

    /// The newest state of a view's group that is known to be confirmed: by the group's rows, or because it is no later than the
    /// slot `confirmed`. It reads all that the later slots have replaced. It is `None` if a client may have seen a later state here,
    /// or if what those slots have replaced is too much to hold in memory.
    pub fn last_confirmed(&self, view: &View, confirmed: Slot) -> Result<Option<View>> {
        undo::earlier::last_confirmed(
            &self.parts,
            &self.with_undo_rows(&view.reaching(Reach::Disk))?,
            confirmed,
        )
    }

    /// The answer that a query would get from the group as it is now, if the store has kept it, and the group's head. It never blocks.
    /// It stands in for a view and a read of it, and so for nothing that has to happen before a view is taken.
    pub fn cached_listing(&self, group: GroupId, read: &Read) -> Option<(Reply, quorate_protocol::Head)> {
        listings::find(&self.parts, group, read)
    }

    /// A number that changes when a group's rows are replaced, or a wrong index is dropped. Neither need change its digest, so
    /// whoever keeps an answer must read this before the view, and compare it before each use. It never blocks.
    pub fn replacements(&self, group: GroupId) -> u32 {
        self.parts.replacements(group).load(SeqCst)
    }

    /// Lets the store keep the answer that a read got from a view, if that is a query's and is still current.
    /// It never blocks.
    pub fn offer_listing(&self, view: &View, read: &Read, reply: &Reply) {
        listings::offer(&self.parts, view, read, reply);
    }

    /// Begins to watch the rows whose keys have this prefix, in the groups of a realm or in all. That ends when the result is dropped.
    pub fn watch(
        &self,
        prefix: &[u8],
        realm: Option<quorate_entity::global::Realm>,
        keeps: crate::Keeps,
    ) -> Arc<crate::Watch> {
        crate::Watch::begin(&self.parts, prefix, realm, keeps)
    }

    /// Whether this disk knows that the very state in a view has been confirmed.
    pub fn is_confirmed(&self, view: &View) -> Result<bool> {
        is_confirmed(&self.parts, view)
    }

    /// [`Disk::load`], with a choice of reach.
    pub fn load_within(&self, group: GroupId, reach: Reach) -> Result<Stored> {
        load::load(&self.parts, group, reach)
    }

    /// Makes one step of a search for entries to which no history leads.
    pub fn search_log(&self, search: &crate::LogSearch) -> crate::Finds {
        self.parts.log.search(search)
    }

    /// The group's entries that are still logged, from `last` downwards.
    pub fn logged(&self, group: GroupId, last: Slot) -> Result<impl Iterator<Item = (Slot, Entry)>> {
        Ok(self.parts.history(group, load::state(&self.parts, group, Reach::Disk)?).entries(last))
    }

    /// The declared indexes.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.parts.indexer.catalog()
    }

    /// Keeps the catalog, and brings all groups in line with it in the background. Cheap if unchanged.
    pub fn set_catalog(&self, catalog: Catalog) -> Result<()> {
        self.parts.indexer.set_catalog(&self.parts, catalog)
    }

    /// How much of that work is done, from 0 to 1. `None` once all of it is.
    pub fn index_progress(&self) -> Option<f64> {
        self.parts.indexer.progress()
    }

    /// Whether that work is done for one of the catalog's indexes.
    pub fn is_built(&self, index: &Index) -> bool {
        self.parts.indexer.is_built(index)
    }

    /// Compares a group's indexes with its entities, and returns whether they match. Those that do not are taken out of use,
    /// and built again.
    pub fn check_indexes(&self, view: &View) -> Result<bool> {
        indexer::check(&self.parts, view)
    }

    /// Whether the protocol has saved a reason not to serve the group. It never waits for the disk.
    pub fn is_stopped(&self, group: GroupId) -> bool {
        self.parts.memory_of(group).metadata.stopped.contains_key(&group)
    }

    /// Asks for an index that a long scan would have liked. Never blocks.
    pub fn want_index(&self, group: GroupId, index: Index) {
        self.parts.indexer.want(&self.parts, group, Some(index));
    }

    /// Does what a long scan has asked for, in the background. Never blocks.
    pub fn grant(&self, group: GroupId, wish: IndexRequest) {
        match wish {
            IndexRequest::Build(index) => self.want_index(group, index),
            IndexRequest::MakeRoom => self.parts.indexer.want_room(&self.parts, group),
        }
    }

    /// Applies all the entries, which lead to `head`, however long that takes. Returns their outcomes. They count
    /// as confirmed, so this is for a store that is filled by hand.
    pub fn apply(&self, group: GroupId, mut entries: &[Entry], head: Head) -> Result<Vec<Option<Bytes>>> {
        let mut outcomes = Vec::new();
        while !entries.is_empty() {
            let advance = Advance {
                group,
                entries: entries.to_vec(),
                head,
                confirmed: head.applied,
                forecasts: Vec::new(),
                attested: None,
            };
            let advanced = self.advance(&advance, Effort::Long)?;
            entries = &entries[entries.len() - head.applied.since(advanced.head.applied) as usize..];
            outcomes.extend(advanced.outcomes);
        }
        Ok(outcomes)
    }

    /// Something that the node keeps for itself. It never waits for the disk.
    pub fn local(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.parts.node_value(&layout::local_key(name)).map(Vec::from))
    }

    /// The same, decoded from postcard. A value that does not decode is an error, and never counts as absent.
    pub fn local_value<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let unknown = |_| Error::UnknownFormat(format!("this release cannot read its value {name:?}"));
        self.local(name)?.map(|bytes| postcard::from_bytes(&bytes).map_err(unknown)).transpose()
    }

    /// Sets such a thing. It is durable when this returns.
    pub fn set_local(&self, name: &str, value: &[u8]) -> Result<()> {
        self.parts.set_node_values([(layout::local_key(name), value.to_vec())])?;
        self.parts.sync()
    }

    /// The groups of a partition that are marked as damaged, in order. The caller passes each to
    /// [`Host::damaged`](quorate_protocol::Host::damaged), again and again. It never waits for the disk.
    pub fn damaged_groups(&self, partition: Partition) -> Vec<GroupId> {
        self.parts.memory(partition).metadata.damaged.keys().copied().collect()
    }

    /// Says whether a peer of that partition is away or behind. While any is, the log is kept for as long as the disk has room.
    /// It never blocks.
    pub fn set_log_needed(&self, partition: Partition, is_needed: bool) {
        *self.parts.partitions[partition.index()].is_log_needed.lock() = Some(is_needed);
    }

    /// Says that commits are refused once less than this is free. Whatever else grows the store then leaves more than that.
    pub fn set_reserve(&self, bytes: u64) {
        self.parts.room.set_reserve(bytes);
    }

    /// Says whether the disk is nearly full. The store then keeps earlier states only for moments, and hurries to free what is deleted.
    /// It never blocks.
    pub fn set_short_of_room(&self, is_short: bool) {
        if self.parts.is_short_of_room.swap(is_short, SeqCst) != is_short {
            self.parts.maintenance.ring();
            self.parts.sweep.alarm.ring();
        }
    }

    /// Says whether the cluster's version lets pages be compressed with zstd. The store's own is raised before its peers' are.
    pub fn set_sends_zstd(&self, is_allowed: bool) {
        self.parts.sends_zstd.store(is_allowed, SeqCst);
    }

    /// Has every file read and checked once in each `period`, from where the last run left off. Until this is called,
    /// or with a period of zero, the store finds only the damage that reads and compactions run into.
    pub fn scrub_every(&self, period: Duration) {
        scrubber::set_period(&self.parts, period);
    }

    /// Has deleted and overwritten data leave the files within `period` of the moment when no view shows it any more. Until
    /// this is called, that is a week.
    pub fn erase_within(&self, period: Duration) {
        *self.parts.erase_within.lock() = period;
        self.parts.sweep.alarm.ring();
        self.parts.maintenance.ring();
    }

    /// What it knows about its bad blocks.
    pub fn damage(&self) -> DamageReport {
        scrubber::report(&self.parts)
    }

    /// What all its files take. It looks at each, so it may block.
    pub fn folder_bytes(&self) -> u64 {
        let deleted = self.background.deleter.lock().held();
        deleted + self.parts.engine.folder.bytes()
    }

    /// The part of that which comes back by itself: the new tables of unfinished compactions, and the files that are being deleted.
    pub fn passing_bytes(&self) -> u64 {
        let deleted = self.background.deleter.lock().held();
        deleted + self.parts.engine.unlisted_bytes()
    }

    /// What its parts take, on disk and in memory.
    pub fn sizes(&self) -> Sizes {
        Sizes {
            log: self.parts.log.segments.bytes(),
            cache: self.cache.used(&self.parts),
            changes: self.parts.usage.bytes(),
            ..self.parts.engine.sizes()
        }
    }

    /// Changes the size of the cache. A large one shrinks only by a step, so call it again and again.
    pub fn resize_cache(&self, bytes: usize) {
        self.cache.resize(&self.parts, bytes);
    }
}

impl Disk for Store {
    type Error = Error;

    fn load(&self, group: GroupId) -> Result<Stored> {
        self.load_within(group, Reach::Disk)
    }

    fn prefetch(&self, groups: &mut dyn Iterator<Item = GroupId>) {
        load::prefetch(&self.parts, groups, true);
    }

    fn read_ahead(&self, groups: &mut dyn Iterator<Item = GroupId>) -> Vec<GroupId> {
        load::prefetch_within(&self.parts, groups, true, Reach::Sweep)
    }

    fn let_go(&self, groups: &mut dyn Iterator<Item = GroupId>) {
        groups.for_each(|group| drop(self.parts.memory_of(group).cache.remove(&group)));
    }

    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<()> {
        scan::scan(&self.parts, first, last, visit)
    }

    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced> {
        Ok(apply::apply_all(&self.parts, std::slice::from_ref(advance), effort, true)?.remove(0))
    }

    fn advance_in_bulk(&self, advances: &[Advance], in_use: bool) -> Result<Vec<Advanced>> {
        apply::apply_all(&self.parts, advances, Effort::Quick, in_use)
    }

    fn forecast(&self, outlook: &Outlook) -> Result<Vec<Forecast>> {
        forecast::forecast(&self.parts, outlook, Reach::Disk)
    }

    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>> {
        load::digest(&self.parts, group, slot, Reach::Sweep)
    }

    fn history(&self, group: GroupId) -> Result<History> {
        let state = load::state(&self.parts, group, Reach::Disk)?;
        let digests = self.parts.history(group, state).digests(state.head.applied);
        let digests = digests.take(History::MAX_DIGESTS).collect();
        Ok(History { applied: state.head.applied, installed: state.installed, digests })
    }

    fn recheck(&self, group: GroupId) -> Result<Option<Recheck>> {
        match self.view(group, Reach::Sweep).and_then(|view| undo::recheck(&self.with_undo_rows(&view)?)) {
            Err(Error::GroupDamaged(_)) => Ok(None),
            recheck => recheck,
        }
    }

    fn keep_aside(&self, group: GroupId) -> Result<()> {
        self.parts.exports.withdraw(group);
        diverged::keep_aside(&self.parts.engine.folder, self.view(group, Reach::Sweep))
    }

    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>> {
        Ok(self.parts.history(group, load::state(&self.parts, group, Reach::Disk)?).entry(slot))
    }

    fn entries(
        &self,
        group: GroupId,
        slots: RangeInclusive<Slot>,
        visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<()> {
        // The log too may have an entry as it was executed, and not as it was chosen.
        let mut visit = |entry| match quorate_entity::is_sealed(&entry) {
            true => visit(entry),
            false => ControlFlow::Break(()),
        };
        self.parts
            .history(group, load::state(&self.parts, group, Reach::Disk)?)
            .visit_entries(slots, &mut visit);
        Ok(())
    }

    fn unconfirmed_entries(
        &self,
        group: GroupId,
        after: Slot,
        visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<bool> {
        let view = self.view(group, Reach::Sweep).and_then(|view| self.with_undo_rows(&view));
        match view.and_then(|view| undo::visit_entries(&view, after, visit)) {
            Err(Error::GroupDamaged(_)) => Ok(false),
            visited => visited,
        }
    }

    fn log_digest(&self, group: GroupId, slot: Slot, later: &[Entry]) -> Result<Option<u64>> {
        let history = self.parts.history(group, load::state(&self.parts, group, Reach::Disk)?);
        Ok(history.log_digest(slot).map(|digest| later.iter().fold(digest, layout::chain_entry)))
    }

    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>> {
        unless_damaged(self.parts.exports.page(&self.parts, group, from, None))
    }

    fn is_large(&self, group: GroupId) -> Result<bool> {
        unless_damaged(self.view(group, Reach::Sweep).and_then(|view| patch::is_large(&view)))
    }

    fn outline(&self, group: GroupId, from: Option<&Bytes>) -> Result<Bytes> {
        unless_damaged(self.view(group, Reach::Sweep).and_then(|view| patch::outline(&view, from)))
    }

    fn export_patch(&self, group: GroupId, from: Option<&Bytes>, outline: &[u8]) -> Result<Option<Page>> {
        unless_damaged(self.parts.exports.page(&self.parts, group, from, Some(outline)))
    }

    fn complete(&self, group: GroupId, outline: &[u8], patch: &Page) -> Result<Option<Page>> {
        unless_damaged(self.view(group, Reach::Sweep).and_then(|view| patch::complete(&view, outline, patch)))
    }

    fn install(&self, group: GroupId, page: &Page) -> Result<()> {
        self.install_in_bulk(&[(group, page)])
    }

    fn install_in_bulk(&self, pages: &[(GroupId, &Page)]) -> Result<()> {
        install::install(&self.parts, pages)
    }
}

/// A damaged group has nothing to give, which is no error.
fn unless_damaged<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(Error::GroupDamaged(_)) => Ok(T::default()),
        result => result,
    }
}
