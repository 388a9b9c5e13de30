//! Putting back a store that was set aside, with whatever of it can be read.
//!
//! Its readable groups are copied into a new store, because a bad block that stayed would be found again.
//! Each group is then as it once was on this node, or absent. That is all that recovery needs of an old
//! disk, since it compares every group with its peers' before the node votes.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use quorate_protocol::{GroupId, Partition, ReplicaRecord, ReplicaStatus, Shard, Stamp};
use rocksdb::{DB, ReadOptions, WriteBatch};

use crate::engine::Engine;
use crate::folder::{Folder, VERDICT};
use crate::layout::{self, Family, GROUP_LEN};
use crate::tuning::Tuning;
use crate::{Error, Options, Result, open, wal};

/// The name under which a restored store says so to its node, through [`Store::local`](crate::Store::local).
pub const RESTORED: &str = "restored";
/// The name under which a node says whose store this is, in words. [`restore`] never mixes two that differ.
pub const IDENTITY: &str = "identity";
const BATCH_BYTES: usize = 1 << 20;
const CHECKPOINT_BYTES: u64 = 64 << 20;

/// What [`restore`] did.
#[derive(Debug, Default)]
pub struct Restored {
    /// The groups that were copied whole.
    pub groups: u64,
    /// What could not be read, and was left out.
    pub losses: Vec<String>,
    /// Where the store that was in use has been set aside, if there was one.
    pub displaced: Option<PathBuf>,
}

/// Replaces the store in `dir`, which must be closed, with what can be read of the one in `kept`. Shards
/// that the present store has already recovered are taken from that instead. Neither is deleted.
///
/// The result matches no freshness counter, so all its seats recover before they vote.
pub fn restore(dir: &Path, kept: &Path, options: &Options) -> Result<Restored> {
    let folder = Folder(dir.to_owned());
    let _lock = folder.lock()?;
    folder.clear_scratch()?;
    let restored = build(&folder, kept, options).and_then(|(built, mut restored)| {
        restored.displaced = folder.has_store()?.then(|| folder.set_aside()).transpose()?;
        folder.adopt(&built)?;
        Ok(restored)
    });
    restored.inspect_err(|_| drop(folder.clear_scratch()))
}

fn build(folder: &Folder, kept: &Path, options: &Options) -> Result<(Folder, Restored)> {
    let (tuning, format, mut restored) =
        (Tuning::new(options), layout::Format::of(options), Restored::default());
    let old = Source::open(kept, &folder.scratch("old")?, &tuning, format, &mut restored.losses)?;
    let mut sources = vec![old];
    if folder.has_store()? {
        match Source::open(
            &folder.state(),
            &folder.scratch("present")?,
            &tuning,
            format,
            &mut restored.losses,
        ) {
            Ok(present) => {
                check_same_identity(&sources[0], &present)?;
                sources.push(present);
            }
            Err(Error::Damaged(why)) => restored.losses.push(format!("the store that was in use: {why}")),
            Err(error) => return Err(error),
        }
    }

    let built = folder.scratch("new")?;
    let engine = open::create(&built, &tuning, format)?;
    let mut output = Output { engine: &engine, batch: WriteBatch::default() };
    for source in &sources {
        // The catalog and the progress of its indexes are left out, so that every group is looked at again.
        for (key, value) in source.meta(layout::meta_span(layout::LOCAL))? {
            output.put(Family::Meta, &key, &value)?;
        }
    }
    for key in Partition::all(format.partitions).map(layout::stamp_key) {
        let mut stamp = Stamp::default();
        for source in &sources {
            let found: Option<Stamp> =
                source.db.get(&key)?.map(|it| postcard::from_bytes(&it)).transpose()?;
            stamp.seq = stamp.seq.max(found.unwrap_or_default().seq);
        }
        output.put(Family::Meta, &key, &layout::encode(&stamp))?;
    }
    output.put(Family::Meta, &layout::local_key(RESTORED), &[1])?;
    for (shard, (source, seat)) in choose_seats(&sources)? {
        output.put(Family::Meta, &layout::seat_key(shard), &layout::encode(&seat))?;
        source.copy_shard(shard, &mut output, &mut restored)?;
    }
    output.commit()?;
    engine.checkpoint()?;
    Ok((built, restored))
}

/// The result gets the present store's identity. Another cluster's groups would then replace this
/// cluster's in every region, and another node's disk would be counted twice.
fn check_same_identity(kept: &Source, present: &Source) -> Result<()> {
    let identity = |source: &Source| source.db.get(layout::local_key(IDENTITY));
    match (identity(kept)?, identity(present)?) {
        (Some(kept), Some(present)) if kept != present => Err(Error::Incompatible(format!(
            "that store belongs to {}, and this is {}. A store can be put back only at its own node",
            String::from_utf8_lossy(&kept),
            String::from_utf8_lossy(&present)
        ))),
        _ => Ok(()),
    }
}

/// For each shard, the newest store that has had all of it, and the record that the seat gets.
fn choose_seats(sources: &[Source]) -> Result<BTreeMap<Shard, (&Source, ReplicaRecord)>> {
    let mut seats = BTreeMap::<Shard, (&Source, ReplicaRecord)>::new();
    for source in sources {
        for (key, value) in source.meta(layout::meta_span(layout::SEAT))? {
            let shard = Shard(u16::from_be_bytes(layout::field(&key, layout::SEAT.len())?));
            let newer: ReplicaRecord = postcard::from_bytes(&value)?;
            let chosen = seats.entry(shard).or_insert((source, newer.clone()));
            let table = std::array::from_fn(|seat| chosen.1.table[seat].max(newer.table[seat]));
            // A copy from before a salvage has another history, which the newer table would disguise.
            let salvages = |seat: &ReplicaRecord| seat.salvage.map(|salvage| salvage.number);
            if newer.status != (ReplicaStatus::Recovering { blank: true })
                || salvages(&newer) > salvages(&chosen.1)
            {
                *chosen = (source, newer);
            }
            // Peers may rely on an incarnation that either store has recorded.
            chosen.1.table = table;
        }
    }
    for (_, seat) in seats.values_mut() {
        seat.cursors = Default::default();
        if seat.status == ReplicaStatus::Good {
            seat.status = ReplicaStatus::Recovering { blank: false };
        }
    }
    Ok(seats)
}

/// The new store.
struct Output<'a> {
    engine: &'a Engine,
    batch: WriteBatch,
}

impl Output<'_> {
    fn put(&mut self, family: Family, key: &[u8], value: &[u8]) -> Result<()> {
        self.batch.put_cf(self.engine.family(family), key, value);
        if self.batch.size_in_bytes() > BATCH_BYTES { self.commit() } else { Ok(()) }
    }

    fn commit(&mut self) -> Result<()> {
        self.engine.commit(std::mem::take(&mut self.batch))?;
        self.engine.checkpoint_beyond(CHECKPOINT_BYTES)
    }
}

/// A disposable copy of a store, opened with no checks that can be done without.
struct Source {
    db: DB,
    shards: u16,
}

impl Source {
    fn open(
        from: &Path,
        copy: &Folder,
        tuning: &Tuning,
        format: layout::Format,
        losses: &mut Vec<String>,
    ) -> Result<Source> {
        let state = copy.state();
        for file in fs::read_dir(from)? {
            let file = file?;
            let (path, target) = (file.path(), state.join(file.file_name()));
            // RocksDB may write over `LOG`, the file with its own messages.
            if file.file_name() != VERDICT && file.file_name() != "LOG" && path.is_file() {
                // RocksDB never changes a file that it has finished, so the two stores can share them.
                fs::hard_link(&path, &target).or_else(|_| fs::copy(&path, &target).map(drop))?;
            }
        }
        let open = |extra: &str| -> Result<DB> {
            let options =
                tuning.state()?.get_options_from_string(format!("paranoid_checks=false;{extra}"))?;
            let db = DB::open_cf_descriptors(&options, &state, open::families(tuning, false));
            db.map_err(|error| copy.diagnose(error.into()))
        };
        // The second way finds the newest checkpoint whose files are all there, if there is one.
        let db = open("").or_else(|error| open("best_efforts_recovery=true").map_err(|_| error))?;
        let checkpoint = open::read_checkpoint(&db, format)?;
        let read = |path: &Path| Ok(read_around_bad_blocks(path)?);
        let apply = |commit: &[u8]| Ok(db.write_without_wal(WriteBatch::from_data(commit))?);
        let gap = wal::replay(&state, checkpoint, read, apply)?.gap;
        if let Some(Error::Damaged(why)) = gap.or(wal::check_beginning(&state, checkpoint).err()) {
            losses.push(format!("the newest writes: {why}"));
        }
        Ok(Source { db, shards: format.shards })
    }

    fn meta(&self, span: Range<Vec<u8>>) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut rows = Vec::new();
        self.scan(Family::Meta, &span, |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(rows)
    }

    fn scan(
        &self,
        family: Family,
        span: &Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(span.end.as_slice());
        let handle = self.db.cf_handle(family.name()).expect("every family is opened with the database");
        let mut cursor = self.db.raw_iterator_cf_opt(handle, options);
        cursor.seek(&span.start);
        while let Some((key, value)) = cursor.item() {
            if visit(key, value)?.is_break() {
                return Ok(());
            }
            cursor.next();
        }
        Ok(cursor.status()?)
    }

    fn copy_shard(&self, shard: Shard, output: &mut Output<'_>, restored: &mut Restored) -> Result<()> {
        let (first, last) = shard.bounds(self.shards);
        let mut rest = layout::group_span(first, last);
        loop {
            let mut next = None;
            let listed = self.scan(Family::Groups, &rest, |key, _| {
                next = Some(GroupId(layout::field::<GROUP_LEN>(key, 0)?));
                Ok(ControlFlow::Break(()))
            });
            if let Err(error) = listed {
                restored.losses.push(format!("the remaining groups of shard {}: {}", shard.0, error.cause()));
            }
            let Some(group) = next else { return Ok(()) };
            let span = layout::group_span(group, group);
            // It is read twice, because a group may not fit in memory, and half of one must not be copied.
            match self.each_row(&span, |_, _, _| Ok(())) {
                Ok(()) => {
                    self.each_row(&span, |family, key, value| output.put(family, key, value))?;
                    for key in [layout::staged_key(group), layout::stopped_key(group)] {
                        self.db.get(&key)?.map_or(Ok(()), |value| output.put(Family::Meta, &key, &value))?;
                    }
                    restored.groups += 1;
                }
                Err(error) => restored.losses.push(format!("group {group}: {}", error.cause())),
            }
            rest.start = span.end;
        }
    }

    fn each_row(
        &self,
        span: &Range<Vec<u8>>,
        mut visit: impl FnMut(Family, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        Family::KEYED_BY_GROUP.into_iter().try_for_each(|family| {
            self.scan(family, span, |key, value| visit(family, key, value).map(ControlFlow::Continue))
        })
    }
}

/// Reads a file, with zeros for each block that the disk cannot give back.
fn read_around_bad_blocks(path: &Path) -> std::io::Result<Vec<u8>> {
    use std::os::unix::fs::FileExt;
    const BLOCK: usize = 4096;
    let file = fs::File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (index, block) in bytes.chunks_mut(BLOCK).enumerate() {
        let _ = file.read_exact_at(block, (index * BLOCK) as u64);
    }
    Ok(bytes)
}
