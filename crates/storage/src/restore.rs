//! Putting back a store that was set aside, with whatever of it can be read.
//!
//! Its readable groups are copied into a new store, because a bad block that stayed would be found again.
//! Each group is then as it once was on this node, or absent. That is all that recovery needs of an old
//! disk, since it compares every group with its peers' before the node votes.

use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use quorate_protocol::{AcceptorState, GroupId, Partition, ReplicaRecord, ReplicaStatus, Shard};
use rocksdb::{DB, WriteBatch};

use crate::engine::layout::{self, Family};
use crate::engine::tuning::Tuning;
use crate::engine::{Engine, Purpose, manifest};
use crate::folder::{Folder, VERDICT};
use crate::group::record::ALL_KEYS;
use crate::group::{scan, seal};
use crate::memory::metadata::LoggedVote;
use crate::parts::Parts;
use crate::vote_log::record::Position;
use crate::vote_log::recover::{self, BadBlocks};
use crate::vote_log::segments::SegmentLog;
use crate::{Error, Options, Reach, Result, View, checkpoint, open, replay};

/// The name under which a restored store says so to its node, through [`Store::local`](crate::Store::local).
pub const RESTORED: &str = "restored";
/// The name under which a node says whose store this is, in words. [`restore`] never mixes two that differ.
pub const IDENTITY: &str = "identity";
const BATCH_BYTES: usize = 1 << 20;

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
/// The result matches no freshness counter, so all its replicas recover before they vote.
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
    let (tuning, mut restored) = (Tuning::new(options), Restored::default());
    let mut sources =
        vec![Source::open(kept, &folder.scratch("old")?, &tuning, options, &mut restored.losses)?];
    if folder.has_store()? {
        let copy = folder.scratch("present")?;
        match Source::open(&folder.state(), &copy, &tuning, options, &mut restored.losses) {
            Ok(present) => {
                check_same_identity(&sources[0], &present)?;
                sources.push(present);
            }
            Err(Error::Damaged(why)) => restored.losses.push(format!("the store that was in use: {why}")),
            Err(error) => return Err(error),
        }
    }

    let built = folder.scratch("new")?;
    let parts = open::create(&built, &tuning, options)?;
    for source in &sources {
        for (mut new, old) in parts.memories().zip(source.parts.memories()) {
            let (new, old) = (&mut new.metadata, &old.metadata);
            new.stamp.seq = new.stamp.seq.max(old.stamp.seq);
            // The catalog and the progress of its indexes are left out, so that every group is looked at again.
            new.node_values
                .extend(old.node_values.clone().into_iter().filter(|it| it.0.starts_with(layout::LOCAL)));
        }
    }
    let mark = (layout::local_key(RESTORED).into(), Bytes::from_static(&[1]));
    parts.memory(Partition(0)).metadata.node_values.extend([mark]);
    let mut output = Output { parts: &parts, batch: WriteBatch::default() };
    for (shard, (source, replica)) in choose_replicas(&sources) {
        parts.memory(shard.partition(options.partitions)).metadata.replicas.insert(shard, replica);
        source.copy_shard(shard, &mut output, &mut restored)?;
    }
    output.write()?;
    checkpoint::take(&parts)?;
    Ok((built, restored))
}

/// The result gets the present store's identity. Another cluster's groups would then replace this
/// cluster's in every region, and another node's disk would be counted twice.
fn check_same_identity(kept: &Source, present: &Source) -> Result<()> {
    let identity = |source: &Source| source.parts.node_value(&layout::local_key(IDENTITY));
    match (identity(kept), identity(present)) {
        (Some(kept), Some(present)) if kept != present => Err(Error::Incompatible(format!(
            "that store belongs to {}, and this is {}. A store can be put back only at its own node",
            String::from_utf8_lossy(&kept),
            String::from_utf8_lossy(&present)
        ))),
        _ => Ok(()),
    }
}

/// For each shard, the newest store that has had all of it, and the record that the replica gets.
fn choose_replicas(sources: &[Source]) -> BTreeMap<Shard, (&Source, ReplicaRecord)> {
    let mut replicas = BTreeMap::<Shard, (&Source, ReplicaRecord)>::new();
    for source in sources {
        for (shard, newer) in source.parts.memories().flat_map(|memory| memory.metadata.replicas.clone()) {
            let chosen = replicas.entry(shard).or_insert((source, newer.clone()));
            let table = std::array::from_fn(|region| chosen.1.table[region].max(newer.table[region]));
            // A copy from before a salvage has another history, which the newer table would disguise.
            let salvages = |replica: &ReplicaRecord| replica.salvage.map(|salvage| salvage.number);
            if newer.status != (ReplicaStatus::Recovering { blank: true })
                || salvages(&newer) > salvages(&chosen.1)
            {
                *chosen = (source, newer);
            }
            // Peers may rely on an incarnation that either store has recorded.
            chosen.1.table = table;
        }
    }
    for (_, replica) in replicas.values_mut() {
        replica.cursors = Default::default();
        if replica.status == ReplicaStatus::Good {
            replica.status = ReplicaStatus::Recovering { blank: false };
        }
    }
    replicas
}

/// The new store. Nothing in it counts until it is complete, so groups go straight into its tables.
struct Output<'a> {
    parts: &'a Parts,
    batch: WriteBatch,
}

impl Output<'_> {
    fn put(&mut self, family: Family, key: &[u8], value: &[u8]) -> Result<()> {
        self.batch.put_cf(self.parts.engine.family(family), key, value);
        if self.batch.size_in_bytes() > BATCH_BYTES { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        Ok(self.parts.engine.db.write_without_wal(std::mem::take(&mut self.batch))?)
    }
}

/// A disposable copy of a store, opened with no checks that can be done without.
struct Source {
    parts: Parts,
    /// The groups whose part of the log could not be replayed.
    failed: BTreeMap<GroupId, Error>,
}

impl Source {
    fn open(
        from: &Path,
        copy: &Folder,
        tuning: &Tuning,
        options: &Options,
        losses: &mut Vec<String>,
    ) -> Result<Source> {
        let state = copy.state();
        for file in fs::read_dir(from)? {
            let file = file?;
            let (path, target) = (file.path(), state.join(file.file_name()));
            if let Some(bytes) = manifest::is_manifest(&path).then(|| fs::read(&path).ok()).flatten() {
                fs::write(&target, manifest::readable_part(&bytes))?;
                continue;
            }
            // RocksDB may write over `LOG`, the file with its own messages.
            if file.file_name() != VERDICT && file.file_name() != "LOG" && path.is_file() {
                // RocksDB never changes a file that it has finished, and the copy's log is only read.
                fs::hard_link(&path, &target).or_else(|_| fs::copy(&path, &target).map(drop))?;
            }
        }
        let open = |extra: &str| -> Result<DB> {
            let settings =
                tuning.state()?.get_options_from_string(format!("paranoid_checks=false;{extra}"))?;
            let db = DB::open_cf_descriptors(&settings, &state, open::families(tuning, false));
            db.map_err(|error| copy.diagnose(error.into()))
        };
        // The second way finds the newest checkpoint whose files are all there, if there is one.
        let db = open("").or_else(|error| open("best_efforts_recovery=true").map_err(|_| error))?;
        let cut = open::read_cut(&db, layout::Format::of(options))?;
        let engine = Engine::new(db, copy, tuning, Purpose::Salvage, None);
        let parts = Parts::load(engine, SegmentLog::open(&state)?, cut.salt, options)?;
        let replay::Replayed { ending, failed, .. } = replay::replay(&parts, cut, BadBlocks::Skip)?;
        if let Some(gap) = ending.gap.or(recover::check_beginning(&parts.log.segments, cut).err()) {
            losses.push(format!("the newest writes: {}", gap.cause()));
        }
        Ok(Source { parts, failed })
    }

    fn copy_shard(&self, shard: Shard, output: &mut Output<'_>, restored: &mut Restored) -> Result<()> {
        let ((first, last), mut copied) = (shard.bounds(self.parts.format.shards), Ok(()));
        let listed = scan::scan(&self.parts, first, last, &mut |group, acceptor_state, _| {
            // It is read twice, because a group may not fit in memory, and half of one must not be copied.
            match self.read_whole(group) {
                Ok(view) => {
                    copied = self.copy_group(&view, acceptor_state, output);
                    restored.groups += 1;
                }
                Err(error) => restored.losses.push(format!("group {group}: {}", error.cause())),
            }
            if copied.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        if let Err(error) = listed {
            restored.losses.push(format!("the remaining groups of shard {}: {}", shard.0, error.cause()));
        }
        copied
    }

    fn read_whole(&self, group: GroupId) -> Result<View> {
        self.failed.get(&group).cloned().map_or(Ok(()), Err)?;
        let view = View::new(&self.parts, group, Reach::Sweep)?;
        view.scan_overflow(ALL_KEYS, false, &mut |_, _| ControlFlow::Continue(()))?;
        Ok(view)
    }

    fn copy_group(&self, view: &View, acceptor_state: AcceptorState, output: &mut Output<'_>) -> Result<()> {
        let (group, mut record, mut written) = (view.group(), view.record().clone(), Ok(()));
        view.scan_overflow(ALL_KEYS, false, &mut |row, value| {
            let key = layout::row_key(group, record.state.generation, row);
            written = output.put(Family::Rows, &key, &seal::sealed(row, value));
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        written?;
        // The new store has a log of its own, which has none of the group's history.
        (record.state.pointers, record.state.last_entry) = Default::default();
        output.put(Family::Records, &group.0, &record.encoded())?;
        output.put(Family::Groups, &layout::acceptor_key(group), &layout::encode(&acceptor_state))?;
        output.put(Family::Groups, &layout::head_key(group), &layout::encode(&record.state))?;

        let (old, mut new) = (self.parts.memory_of(group), output.parts.memory_of(group));
        new.metadata.stopped.extend(old.metadata.stopped.get(&group).map(|stop| (group, *stop)));
        for logged in old.metadata.votes.get(&group).into_iter().flatten() {
            new.metadata
                .add_vote(group, LoggedVote { position: Position::default(), vote: logged.vote.clone() });
        }
        Ok(())
    }
}
