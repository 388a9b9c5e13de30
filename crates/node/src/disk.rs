//! Opening the data folder, whatever has become of it.

use std::io::{self, Write};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use quorate_protocol::{Quorum, Saved};
use quorate_storage::{DiskSpace, Error, KeptStore, Options, Restored, Store};
use quorate_worker::Pool;
use tokio::task::block_in_place;

use crate::{Config, Waiting};

/// Opening a store writes what its log holds into tables, and a node that comes back only to fill
/// the disk again at once would disturb the others each time.
const ROOM: u64 = 32 << 20;
/// A node whose disk is full gives up its old log until this much is free, which is enough for its largest checkpoint.
const AMPLE_ROOM: u64 = 512 << 20;
/// A backup or a peer may need that log, and another program may have filled the disk only for a moment.
const LOG_IS_KEPT_FOR: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);

fn options(config: &Config) -> Options {
    Options {
        shards: config.cluster.shards,
        partitions: config.cluster.partitions,
        cache_bytes: config.store_cache_mib() << 20,
    }
}

/// Opens the store. A damaged one is kept, counts as a lost disk, and is replaced by an empty one.
pub async fn open(config: &Config) -> Result<(Store, Vec<Saved>), Error> {
    let open = || block_in_place(|| Store::open(&config.data, &options(config)));
    let opened = open();
    if config.cluster.quorum() == Quorum::ONE {
        let (store, saved) = opened.map_err(|error| refuse_damage(config, error))?;
        // The checkpoint keeps the name out of any gap in the log.
        let run = rand::random::<[u8; 8]>();
        block_in_place(|| store.set_local(quorate_storage::RUN, &run).and_then(|()| store.checkpoint()))?;
        return Ok((store, saved));
    }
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

/// The only node of a cluster has nobody to recover from, so it must not go on with an empty store.
fn refuse_damage(config: &Config, error: Error) -> Error {
    let Error::Damaged(why) = error else { return error };
    let (flag, path) = config.file.as_ref().map_or(("--dir", &config.data), |file| ("--config", file));
    Error::Incompatible(format!(
        "its store is damaged ({why}), and no other region has the data. Put a copy of the folder in its place, or save \
         what can still be read with `quorate restore-store {flag} {}`",
        path.display()
    ))
}

/// Opens the store for an operator's command. It makes no store, sets nothing aside, and opens no other node's.
pub fn open_existing(config: &Config) -> Result<Store, Error> {
    if !config.data.is_dir() {
        return Err(Error::Incompatible(format!("there is no data folder at {}", config.data.display())));
    }
    check_owner(config)?;
    quorate_storage::check_store(&quorate_storage::store_folder(&config.data))?;
    Ok(Store::open(&config.data, &options(config))?.0)
}

/// Whether a data folder has a store, in use or set aside.
pub fn has_any_store(dir: &Path) -> bool {
    quorate_storage::check_store(&quorate_storage::store_folder(dir)).is_ok()
        || !quorate_storage::kept_stores(dir).is_empty()
}

fn check_owner(config: &Config) -> Result<(), Error> {
    crate::check_folder(config).map_err(|error| Error::Incompatible(error.to_string()))
}

/// If a node could not start because its disk is full or failing, waits until that can be written, and returns true.
/// The caller should then start a new process. `why` is the failure, in words.
pub async fn outwait_disk(data: &Path, why: &str, waiting: &Waiting) -> bool {
    let mut least = ROOM;
    let status = if Error::Io(why.into()).is_full_disk() {
        tracing::error!(why, "the disk is full; this node will start when there is room");
        least = DiskSpace::of(data).map_or(ROOM, |disk| AMPLE_ROOM.min(disk.free + ROOM));
        "its disk is full, and it will start when there is room"
    } else if why.contains("Input/output error") {
        tracing::error!(why, "the disk fails; this node will start when it works again");
        "its disk fails, and it will start when the disk works again"
    } else {
        return false;
    };
    waiting.send_replace(Some(status.into()));
    wait_for(data, least).await;
    true
}

/// Puts back all the stores that are set aside in the data folder, and the one in `kept` too. The node must not be
/// running.
pub fn restore_store(config: &Config, kept: Option<&Path>) -> Result<Restored, Error> {
    check_owner(config)?;
    kept.map(quorate_storage::check_store).transpose()?;
    let preserve = || quorate_storage::preserve_kept_stores(&config.data, "no other region has its data");
    // The only node of a cluster leaves a damaged store where it is.
    if config.cluster.quorum() == Quorum::ONE && matches!(open_existing(config), Err(Error::Damaged(_))) {
        quorate_storage::set_aside(&config.data)?;
        preserve()?;
    }
    let newest = quorate_storage::kept_stores(&config.data).pop().map(|store| store.path);
    let none = || Error::Incompatible(format!("no store has been set aside in {}", config.data.display()));
    let restored = quorate_storage::restore(
        &config.data,
        kept.or(newest.as_deref()).ok_or_else(none)?,
        &options(config),
    )?;
    if config.cluster.quorum() == Quorum::ONE {
        preserve()?;
    }
    crate::membership::Origin::note_restored(&open_existing(config)?, config)?;
    Ok(restored)
}

/// See [`Node::on_storing_thread`](crate::Node::on_storing_thread).
pub async fn on_storing_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static THREAD: LazyLock<Pool> = LazyLock::new(|| Pool::new("quorate-store", 1, Duration::ZERO));
    let (sender, mut result) = tokio::sync::oneshot::channel();
    THREAD.spawn(move || _ = sender.send(work()));
    loop {
        match tokio::time::timeout(LOOK_EVERY, &mut result).await {
            Ok(result) => return result.expect("a pool does all its work"),
            // The thread may have failed to start, and no more work may come.
            Err(_) => THREAD.check(),
        }
    }
}

/// Returns when the folder has room and can be written. It takes a second at least, which paces a node whose disk
/// keeps failing.
pub async fn wait_for_room(dir: &Path) {
    wait_for(dir, ROOM).await
}

/// Waits until the `least` is free. If that takes long, it gives up the old log, and makes do with what is free then.
async fn wait_for(dir: &Path, mut least: u64) {
    let (mut has_advised, began) = (false, Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        match block_in_place(|| probe(dir, least)) {
            Ok(()) => return,
            Err(error) if error.kind() == io::ErrorKind::StorageFull && began.elapsed() > LOG_IS_KEPT_FOR => {
                block_in_place(|| make_room(dir));
                least = ROOM;
            }
            Err(_) => {}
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

fn make_room(dir: &Path) {
    let lacking = DiskSpace::of(dir).map_or(0, |disk| AMPLE_ROOM.saturating_sub(disk.free));
    quorate_turn::chores::note("deleting the old log", quorate_storage::trim_old_logs(dir, lacking));
}

fn probe(dir: &Path, least: u64) -> io::Result<()> {
    std::fs::create_dir_all(dir)?;
    if DiskSpace::of(dir)?.free < least {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // The folder may be a user's, so the file has no name.
    let mut file = tempfile::tempfile_in(dir)?;
    file.write_all(&[0; 4096]).and(file.sync_all())
}

#[cfg(test)]
mod tests {
    /// No disk has this much room. The wait ends only when the node has given up its log, and makes do with less.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_disk_that_is_full_for_a_moment_does_not_cost_the_old_log() {
        let dir = tempfile::tempdir().unwrap();
        let waiting = super::wait_for(dir.path(), u64::MAX);
        let waited = tokio::time::timeout(std::time::Duration::from_secs(4), waiting).await;
        assert!(waited.is_err(), "it has given up its log at once");
    }

    /// Bug 6006.
    #[test]
    fn a_probe_leaves_its_folder_as_it_was() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("probe"), "mine").unwrap();
        super::probe(dir.path(), super::ROOM).unwrap();
        assert_eq!(std::fs::read_to_string(dir.path().join("probe")).unwrap(), "mine");
        assert_eq!(dir.path().read_dir().unwrap().count(), 1);
    }
}
