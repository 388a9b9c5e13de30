//! Opening the data folder, whatever has become of it, and looking after the damaged stores in it.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quorate_protocol::{ReplicaStatus, Saved};
use quorate_storage::{Error, KeptStore, Options, RESTORED, Restored, Store};
use tokio::task::{block_in_place, spawn_blocking};

use crate::{Config, Node, Waiting};

/// Opening a store writes what its log holds into tables, and a node that comes back only to fill
/// the disk again at once would disturb the others each time.
const ROOM: u64 = 32 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node must have been in good standing for this many looks in a row before a kept store is deleted.
const LOOKS_BEFORE_DELETING: u32 = 10;

fn options(config: &Config) -> Options {
    Options { shards: config.cluster.shards, partitions: 1, cache_bytes: config.cache_mib << 20 }
}

/// Opens the store. A damaged one is kept, counts as a lost disk, and is replaced by an empty one.
pub async fn open(config: &Config) -> Result<(Store, Saved), Error> {
    let open = || {
        block_in_place(|| Store::open(&config.data, &options(config)))
            .map(|(store, mut saved)| (store, saved.remove(0)))
    };
    let opened = open();
    let Err(Error::Damaged(why)) = opened else { return opened };
    let kept = quorate_storage::set_aside(&config.data)?;
    tracing::error!(
        why,
        kept = %kept.display(),
        "the store is damaged. It is kept until this node has recovered from the other regions; if too few \
         of them have the data, `quorate restore-store` puts it back"
    );
    open()
}

/// If a node could not start because its disk is full, waits until there is room, and returns true.
/// The caller should then start a new process. `why` is the failure, in words.
pub async fn outwait_full_disk(data: &Path, why: &str, waiting: &Waiting) -> bool {
    let is_full = Error::Io(why.into()).is_full_disk();
    if is_full {
        tracing::error!(why, "the disk is full; this node will start when there is room");
        waiting.send_replace(Some("its disk is full, and it will start when there is room".into()));
        wait_for_room(data).await;
    }
    is_full
}

/// Puts back a store that was set aside: the one in `kept`, or else the oldest in the data folder, which is
/// the one that was last in good standing. The node must not be running.
pub fn restore_store(config: &Config, kept: Option<&Path>) -> Result<Restored, Error> {
    let oldest = quorate_storage::kept_stores(&config.data).into_iter().next().map(|store| store.path);
    let none = || Error::Incompatible(format!("no store has been set aside in {}", config.data.display()));
    quorate_storage::restore(&config.data, kept.or(oldest.as_deref()).ok_or_else(none)?, &options(config))
}

impl Node {
    /// Stores something that this node must never forget without knowing it, such as a revocation. The
    /// freshness counter covers it when this returns, which [`Store::set_local`] alone does not ensure.
    /// It blocks.
    pub fn remember(&self, name: &str, value: &[u8]) -> Result<(), Error> {
        self.store.set_local(name, value)?;
        self.driver.advance_counter()
    }

    /// The damaged stores in this node's data folder. It looks at their files, so it may block.
    pub fn kept_stores(&self) -> Vec<KeptStore> {
        quorate_storage::kept_stores(&self.config.data)
    }

    /// Whether the store was put back by `quorate restore-store`, and has yet to recover. Such a store
    /// is known to be incomplete, so nobody can vouch for it.
    pub fn is_restored(&self) -> bool {
        self.store.local(RESTORED).map_or(true, |mark| mark.is_some_and(|mark| !mark.is_empty()))
    }

    /// Deletes the stores that were set aside, once they cannot hold the last copy of anything.
    /// Stores are set aside only while a node starts, so once is enough.
    pub(crate) async fn delete_kept_stores_when_recovered(self: Arc<Self>) {
        if block_in_place(|| self.kept_stores().is_empty() && !self.is_restored()) {
            return;
        }
        let mut looks = 0;
        while looks < LOOKS_BEFORE_DELETING {
            tokio::time::sleep(LOOK_EVERY).await;
            looks = if self.has_recovered() { looks + 1 } else { 0 };
        }
        let delete = move || {
            self.store.set_local(RESTORED, &[])?;
            quorate_storage::delete_kept_stores(&self.config.data)
        };
        match spawn_blocking(delete).await {
            Ok(Ok(())) => tracing::info!(
                "this node has recovered, so the damaged store has been deleted, unless a salvage preserved it"
            ),
            Ok(Err(error)) => tracing::warn!(%error, "could not delete the damaged store; delete it by hand"),
            Err(_) => {}
        }
    }

    /// A node with no seat has not recovered anything: its shards may be waiting elsewhere for what it kept.
    fn has_recovered(&self) -> bool {
        let (map, seats) = (self.map(), self.report().seats);
        let mut held = map.shards().filter(|&shard| map.holders(shard).contains(&self.id));
        !seats.is_empty()
            && seats.iter().all(|seat| seat.standing == ReplicaStatus::Good)
            && held.all(|shard| self.standing(shard) == Some(ReplicaStatus::Good))
            && self.readiness().is_ok()
    }
}

/// Takes a second at least, which paces a node whose disk keeps failing.
pub async fn wait_for_room(dir: &Path) {
    let mut has_advised = false;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if block_in_place(|| probe(dir)).is_ok() {
            return;
        }
        if !std::mem::replace(&mut has_advised, true) {
            for KeptStore { path, bytes } in block_in_place(|| quorate_storage::kept_stores(dir)) {
                tracing::error!(
                    kept = %path.display(),
                    bytes,
                    "a damaged store takes room that this node needs. Move it to another disk, or delete it \
                     if `quorate status` shows all the other regions in good standing"
                );
            }
        }
    }
}

fn probe(dir: &Path) -> io::Result<()> {
    std::fs::create_dir_all(dir)?;
    let space = rustix::fs::statvfs(dir)?;
    if space.f_bavail.saturating_mul(space.f_frsize) < ROOM {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let path = dir.join("probe");
    let written =
        std::fs::File::create(&path).and_then(|mut file| file.write_all(&[0; 4096]).and(file.sync_all()));
    std::fs::remove_file(path).and(written)
}
