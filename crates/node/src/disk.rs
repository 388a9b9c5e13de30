//! Opening the data folder, whatever has become of it.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use quorate_protocol::Saved;
use quorate_storage::{Error, Options, Store};
use tokio::task::block_in_place;

use crate::Config;

/// Opening a store writes what its log holds into tables, and a node that comes back only to fill
/// the disk again at once would disturb the others each time.
const ROOM: u64 = 32 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A damaged store counts as a lost disk. A full disk is waited for.
pub async fn open(config: &Config) -> Result<(Store, Saved), Error> {
    let options = Options { shards: config.cluster.shards, cache_bytes: config.cache_mib << 20 };
    let mut set_aside = false;
    loop {
        match block_in_place(|| Store::open(&config.data, &options)) {
            Err(Error::Damaged(why)) if !set_aside => {
                let kept = quorate_storage::set_aside(&config.data)?;
                tracing::error!(why, kept = %kept.display(), "the store is damaged, and will be recovered from the other regions");
                set_aside = true;
            }
            Err(Error::Io(why)) if why.contains("No space left") || why.contains("quota exceeded") => {
                tracing::error!(why, "the disk is full; this node will start when there is room");
                wait_for_room(&config.data).await;
            }
            result => return result,
        }
    }
}

/// Takes a second at least, which paces a node whose disk keeps failing.
pub async fn wait_for_room(dir: &Path) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if block_in_place(|| probe(dir)).is_ok() {
            return;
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
