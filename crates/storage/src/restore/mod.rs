//! Putting back the stores that were set aside, with whatever of them can be read.
//!
//! They are merged into a new store, because a bad block that stayed would be found again. The result must tell the
//! truth about what it lacks, since recovery counts on it:
//!
//! - A group whose rows cannot be read becomes a damaged copy, with its head, its promise and its votes.
//! - If promises or votes may be missing, the shard's replica says that it has lost writes.

mod former;
mod groups;
mod source;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use quorate_protocol::{Partition, Quorum, ReplicaRecord, ReplicaStatus, Shard};
use source::Source;

use crate::engine::layout;
use crate::engine::tuning::Tuning;
use crate::folder::{Folder, check_store, kept_stores};
use crate::{Error, Options, Result, checkpoint, open, version};

/// The name under which a restored store says so to its node, through [`Store::local`](crate::Store::local).
pub const RESTORED: &str = "restored";
/// The name under which a node says whose store this is, in words. [`restore`] never mixes two that differ.
pub const IDENTITY: &str = "identity";

/// The name under which the only node of a cluster keeps a random name of its latest start.
pub const RUN: &str = "run";

/// What [`restore`] did.
#[derive(Debug, Default)]
pub struct Restored {
    /// The stores that were read, oldest first.
    pub sources: Vec<PathBuf>,
    /// The groups that were copied whole.
    pub groups: u64,
    /// What could not be read.
    pub losses: Vec<String>,
    /// The shards in which the result may lack promises or votes, and so counts as a lost disk.
    pub shards_with_lost_writes: usize,
    /// Where the store that was in use has been set aside, if there was one.
    pub displaced: Option<PathBuf>,
}

/// Replaces the store in `dir`, which must be closed, with what can be read of it, of all that are set aside beside
/// it, and of the one in `kept`, which may be one of those. None of them is deleted.
///
/// The result matches no freshness counter, so all its replicas recover before they vote.
pub fn restore(dir: &Path, kept: &Path, options: &Options) -> Result<Restored> {
    let folder = Folder(dir.to_owned());
    check_store(kept)?;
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
    let (stores, marked) = open_all(folder, kept, options, &mut restored)?;
    let built = folder.scratch("new")?;
    let parts = open::create(&built, &tuning, options)?;
    parts.raise_version(marked)?;
    for source in stores.iter().flatten() {
        parts.raise_version(source.version)?;
        for (mut new, old) in parts.memories().zip(source.parts.memories()) {
            let (new, old) = (&mut new.metadata, &old.metadata);
            new.stamp.seq = new.stamp.seq.max(old.stamp.seq);
            // The catalog and the progress of its indexes are left out, so that every group is looked at again.
            new.node_values
                .extend(old.node_values.clone().into_iter().filter(|it| it.0.starts_with(layout::LOCAL)));
        }
    }
    let mark = (layout::local_key(RESTORED).into(), Bytes::from_static(&[1]));
    let values =
        (layout::local_key(former::STORED_AS).into(), former::gather(stores.iter().flatten())?.into());
    parts.memory(Partition(0)).metadata.node_values.extend([mark, values]);
    for (shard, Chosen { mut replica, sources }) in choose_replicas(&stores) {
        // A salvage has parted the node's own stores from the one that was named.
        let is_left_out = |source: &Source| sources.iter().all(|it| it.is_in_order != source.is_in_order);
        if replica.table.quorum() == Quorum::ONE
            && replica.salvage.is_some()
            && stores.iter().flatten().any(is_left_out)
        {
            return Err(another_history());
        }
        replica.has_lost_writes |= !groups::merge_shard(&sources, shard, &replica, &parts, &mut restored)?;
        restored.shards_with_lost_writes += usize::from(replica.has_lost_writes);
        parts.memory(shard.partition(options.partitions)).metadata.replicas.insert(shard, replica);
    }
    checkpoint::take(&parts)?;
    Ok((built, restored))
}

fn another_history() -> Error {
    Error::Incompatible(
        "the store of --from and this folder have gone on apart, so the two cannot be merged. To go on with that \
         store, restore it into an empty folder".into(),
    )
}

/// Opens the stores, oldest first. One that cannot be opened at all is `None`. It also returns the highest version that any is marked with.
fn open_all(
    folder: &Folder,
    named: &Path,
    options: &Options,
    restored: &mut Restored,
) -> Result<(Vec<Option<Source>>, u32)> {
    let named = named.canonicalize().map_err(|error| Error::Io(format!("{}: {error}", named.display())))?;
    let is_named = |path: &Path| path.canonicalize().is_ok_and(|path| path == named);
    let mut paths = Vec::from_iter(kept_stores(&folder.0).into_iter().map(|kept| kept.path));
    let is_from_elsewhere = !paths.iter().any(|path| is_named(path));
    paths.extend(is_from_elsewhere.then(|| named.clone()));
    let kept_count = paths.len();
    paths.extend(folder.has_store()?.then(|| folder.state()));

    let marked =
        paths.iter().try_fold(0, |highest, path| version::by_marks(path).map(|it| it.max(highest)))?;
    let (mut opened, tuning) = (Vec::new(), Tuning::new(options));
    for (number, path) in paths.iter().enumerate() {
        opened.push(Source::open(path, &folder.scratch(&format!("old-{number}"))?, &tuning, options));
    }
    if let Some(Err(error)) =
        opened[..kept_count].last().filter(|_| opened[..kept_count].iter().all(Result::is_err))
    {
        return Err(error.clone());
    }
    // The result gets the newest identity. Another cluster's groups would then replace this cluster's in every
    // region, and another node's disk would be counted twice.
    let own = paths.iter().zip(&opened).rev().filter(|(path, _)| !(is_from_elsewhere && is_named(path)));
    let identity = own.filter_map(|(_, source)| source.as_ref().ok()?.identity()).next();

    let mut stores = Vec::new();
    for (path, source) in paths.iter().zip(opened) {
        match source.and_then(|source| check_identity(source, identity.as_deref())) {
            Ok(mut source) => {
                source.is_in_order = !(is_from_elsewhere && is_named(path));
                restored
                    .losses
                    .extend(source.gap.iter().map(|gap| format!("some writes in {}: {gap}", source.name)));
                restored.sources.push(path.clone());
                stores.push(Some(source));
            }
            Err(Error::Damaged(why)) => {
                restored.losses.push(format!("all of {}: {why}", path.display()));
                stores.push(None);
            }
            Err(Error::Incompatible(why)) if !is_named(path) && *path != folder.state() => {
                restored.losses.push(format!("all of {}, which is left out: {why}", path.display()));
            }
            Err(error) => return Err(error),
        }
    }
    Ok((stores, marked))
}

fn check_identity(source: Source, wanted: Option<&[u8]>) -> Result<Source> {
    match (source.identity(), wanted) {
        (Some(found), Some(wanted)) if found != wanted => Err(Error::Incompatible(format!(
            "that store belongs to {}, and this is {}. A store can be put back only at its own node",
            String::from_utf8_lossy(&found),
            String::from_utf8_lossy(wanted)
        ))),
        _ => Ok(source),
    }
}

/// The record that a replica gets, and the stores whose groups it gets.
struct Chosen<'a> {
    replica: ReplicaRecord,
    /// Oldest first.
    sources: Vec<&'a Source>,
}

/// For each shard, the record of the newest store that has had all of it.
fn choose_replicas(stores: &[Option<Source>]) -> BTreeMap<Shard, Chosen<'_>> {
    let mut replicas = BTreeMap::<Shard, Chosen>::new();
    for source in stores {
        let Some(source) = source else {
            // It may have recovered any shard, and voted in it.
            replicas.values_mut().for_each(|chosen| chosen.replica.has_lost_writes = true);
            continue;
        };
        for (shard, mut newer) in source.parts.memories().flat_map(|memory| memory.metadata.replicas.clone())
        {
            let is_blank = newer.status == ReplicaStatus::Recovering { blank: true };
            // A store from elsewhere may be older than one that cannot be read. Nor has a lone node a peer to say how old it is.
            let is_sole = newer.table.quorum() == Quorum::ONE && stores.len() == 1;
            let may_be_old = !source.is_in_order && (is_sole || stores.iter().any(Option::is_none));
            newer.has_lost_writes |= source.gap.is_some() || may_be_old;
            let chosen =
                replicas.entry(shard).or_insert(Chosen { replica: newer.clone(), sources: Vec::new() });
            let older = chosen.replica.clone();
            // A copy from before a salvage has another history, which the newer table would disguise.
            let salvages = |replica: &ReplicaRecord| replica.salvage.map(|salvage| salvage.number);
            // Version 12 drops a lone replica's salvage when it runs.
            let has_dropped_it =
                newer.table.quorum() == Quorum::ONE && source.is_in_order && newer.salvage != older.salvage;
            if salvages(&newer) > salvages(&older) || has_dropped_it {
                *chosen = Chosen { replica: newer.clone(), sources: Vec::new() };
            } else if newer.salvage == older.salvage && !is_blank {
                // Only a store that has recovered the shard since makes up for what an older one lacks.
                let has_recovered =
                    source.is_in_order && (newer.status == ReplicaStatus::Good || !source.is_restored());
                let has_lost_writes = newer.has_lost_writes || (older.has_lost_writes && !has_recovered);
                chosen.replica = ReplicaRecord { has_lost_writes, ..newer.clone() };
            } else if source.gap.is_some() {
                // The record that said that it had recovered may be among what is missing.
                chosen.replica.has_lost_writes = true;
            }
            chosen.sources.extend((newer.salvage == chosen.replica.salvage).then_some(source));
            chosen.replica.has_been_doubled = older.has_been_doubled || newer.has_been_doubled;
            // Peers may rely on an incarnation that any of the stores has recorded.
            chosen.replica.table = newer
                .table
                .quorum()
                .each(|region| older.table[region.index()].max(newer.table[region.index()]));
        }
    }
    for Chosen { replica, .. } in replicas.values_mut() {
        replica.cursors.fill(None);
        if replica.status == ReplicaStatus::Good {
            replica.status = ReplicaStatus::Recovering { blank: false };
        }
    }
    replicas
}
