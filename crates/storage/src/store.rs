//! The face of this crate.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Catalog, Index, Wish};
use quorate_protocol::{
    AcceptorState, Advance, Advanced, Batch, Digest, Disk, Effort, Entry, GroupId, Head, History, Page,
    Partition, Saved, Slot, Stamp, Stored,
};
use rocksdb::WriteBatch;

use crate::apply::Applier;
use crate::background::{Background, Parts};
use crate::folder::Folder;
use crate::indexer::Indexer;
use crate::layout::{self, Family};
use crate::log::Log;
use crate::shredder::Shredder;
use crate::tuning::Tuning;
use crate::{Cached, Error, Options, Reach, Result, Sizes, View, diverged, groups, open, write};

/// One node's data. The folder stays locked until this and all its [`View`]s are dropped.
pub struct Store {
    _background: Background,
    parts: Arc<Parts>,
    /// The batches that wait for the next sync.
    appended: Mutex<Vec<(Partition, Batch)>>,
}

impl Store {
    /// Opens the store in `dir`, or makes an empty one, and returns what each partition has saved. After [`Error::Damaged`], call
    /// [`set_aside`](crate::set_aside) and open it again.
    pub fn open(dir: &Path, options: &Options) -> Result<(Store, Vec<Saved>)> {
        let folder = Folder(dir.to_owned());
        let tuning = Tuning::new(options);
        let (engine, saved) = open::open(&folder, &tuning, layout::Format::of(options))?;
        let parts = Arc::new(Parts {
            log: Log::open(&folder.log())?,
            indexer: Indexer::load(&engine)?,
            engine: Arc::new(engine),
            shredder: Shredder::new(folder.state()).into(),
            space: Default::default(),
            blocks: tuning.cache,
            cache_bytes: options.cache_bytes,
            transfers: Default::default(),
            windows: Default::default(),
            forgotten: Default::default(),
        });
        let _background = Background::start(&parts)?;
        Ok((Store { _background, parts, appended: Mutex::default() }, saved))
    }

    /// Queues a partition's next batch for [`Store::sync`]. It never blocks.
    pub fn append(&self, partition: Partition, batch: Batch) {
        self.appended.lock().push((partition, batch));
    }

    /// Makes the batches that have been appended durable, with all that was visible before them, and returns the
    /// new stamp of each partition that had any. Only one thread may call it at a time. Once any write has
    /// failed, or any read has found damage, it always fails.
    pub fn sync(&self) -> Result<Vec<(Partition, Stamp)>> {
        let Parts { engine, transfers, forgotten, .. } = &*self.parts;
        let batches = std::mem::take(&mut *self.appended.lock());
        for shard in write::commit(engine, &batches)? {
            transfers.forget(|group| group.shard(engine.shards) == shard);
            forgotten.lock().insert(shard);
        }
        engine.sync()?;
        Ok(write::last_stamps(&batches))
    }

    /// The store as far as it is in memory, for threads that must not block.
    pub fn cached(&self) -> Cached<'_> {
        Cached(self)
    }

    pub fn view(&self, group: GroupId, reach: Reach) -> Result<View> {
        View::new(&self.parts.engine, group, reach)
    }

    /// [`Disk::load`], with a choice of reach.
    pub fn load_within(&self, group: GroupId, reach: Reach) -> Result<Stored> {
        groups::load(&self.parts.engine, group, reach)
    }

    /// The group's entries that are still logged, from `last` downwards.
    pub fn logged(&self, group: GroupId, last: Slot) -> Result<impl Iterator<Item = (Slot, Entry)>> {
        let front = self.parts.engine.front(group, Reach::Disk)?;
        Ok(self.parts.log.newest(group, front.state, last))
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.parts.indexer.catalog()
    }

    /// Keeps the catalog, and brings all groups in line with it in the background. Cheap if unchanged.
    pub fn set_catalog(&self, catalog: Catalog) -> Result<()> {
        self.parts.indexer.set_catalog(&self.parts.engine, catalog)
    }

    /// How much of that work is done, from 0 to 1. `None` once all of it is.
    pub fn index_progress(&self) -> Option<f64> {
        self.parts.indexer.progress()
    }

    /// Whether that work is done for one of the catalog's indexes.
    pub fn is_built(&self, index: &Index) -> bool {
        self.parts.indexer.is_built(index)
    }

    /// Asks for an index that a long scan would have liked. Never blocks.
    pub fn want_index(&self, group: GroupId, index: Index) {
        self.parts.indexer.want(group, Some(index));
    }

    /// Does what a long scan has asked for, in the background. Never blocks.
    pub fn grant(&self, group: GroupId, wish: Wish) {
        match wish {
            Wish::Build(index) => self.want_index(group, index),
            Wish::MakeRoom => self.parts.indexer.want_room(group),
        }
    }

    /// Applies all the entries, which lead to `head`, however long that takes. Returns their outcomes.
    pub fn apply(&self, group: GroupId, mut entries: &[Entry], head: Head) -> Result<Vec<Option<Bytes>>> {
        let mut outcomes = Vec::new();
        while !entries.is_empty() {
            let advanced = self.advance(&Advance { group, entries: entries.to_vec(), head }, Effort::Long)?;
            entries = &entries[entries.len() - head.applied.since(advanced.head.applied) as usize..];
            outcomes.extend(advanced.outcomes);
        }
        Ok(outcomes)
    }

    fn applier(&self) -> Applier<'_> {
        let Parts { engine, log, indexer, windows, .. } = &*self.parts;
        Applier { engine, log, indexer, windows }
    }

    /// Something that the node keeps for itself.
    pub fn local(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.parts.engine.latest(Reach::Disk).get(Family::Meta, &layout::local_key(name), <[u8]>::to_vec)
    }

    /// Durable when it returns.
    pub fn set_local(&self, name: &str, value: &[u8]) -> Result<()> {
        let engine = &self.parts.engine;
        let mut batch = WriteBatch::default();
        batch.put_cf(engine.family(Family::Meta), layout::local_key(name), value);
        engine.commit(batch)?;
        engine.sync()
    }

    /// What all its files take. It looks at each, so it may block.
    pub fn folder_bytes(&self) -> u64 {
        let deleted = self.parts.shredder.lock().held();
        deleted + self.parts.engine.folder.bytes()
    }

    pub fn sizes(&self) -> Sizes {
        Sizes {
            log: self.parts.log.tape.bytes(),
            cache: self.parts.blocks.get_usage() as u64 + self.parts.engine.fronts.bytes(),
            ..self.parts.engine.sizes()
        }
    }
}

impl Disk for Store {
    type Error = Error;

    fn load(&self, group: GroupId) -> Result<Stored> {
        self.load_within(group, Reach::Disk)
    }

    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<()> {
        groups::scan(&self.parts.engine, first, last, visit)
    }

    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced> {
        match effort {
            Effort::Quick => Ok(self.advance_in_bulk(std::slice::from_ref(advance), true)?.remove(0)),
            Effort::Long => self.applier().apply_at_length(advance),
        }
    }

    fn advance_in_bulk(&self, advances: &[Advance], in_use: bool) -> Result<Vec<Advanced>> {
        self.applier().apply_quickly(advances, in_use)
    }

    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>> {
        let state = self.parts.engine.front(group, Reach::Sweep)?.state;
        Ok(self.parts.log.digests(group, state, slot).next())
    }

    fn history(&self, group: GroupId) -> Result<History> {
        let state = self.parts.engine.front(group, Reach::Disk)?.state;
        let digests = self.parts.log.digests(group, state, state.head.applied);
        let digests = digests.take(History::MAX_DIGESTS).collect();
        Ok(History { applied: state.head.applied, installed: state.installed, digests })
    }

    fn keep_aside(&self, group: GroupId) -> Result<()> {
        self.parts.transfers.withdraw(group);
        self.parts.windows.forget(group);
        diverged::keep_aside(&self.parts.engine, group)
    }

    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>> {
        Ok(self.logged(group, slot)?.next().filter(|(found, _)| *found == slot).map(|(_, entry)| entry))
    }

    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>> {
        self.parts.transfers.export(&self.parts.engine, group, from)
    }

    fn install(&self, group: GroupId, page: &Page) -> Result<()> {
        self.install_in_bulk(&[(group, page)])
    }

    fn install_in_bulk(&self, pages: &[(GroupId, &Page)]) -> Result<()> {
        self.parts.transfers.install(&self.parts.engine, pages)
    }
}
