//! A copy of the data has the backup's settings too, and must not mix its own history into the original's.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use quorate_backup::{Error, Result, Settings, Tally};
use quorate_protocol::Quorum;
use serde::{Deserialize, Serialize};

use super::{Answer, Backups};
use crate::Node;

const STORED_AS: &str = "claim to the backup";
const COPIED: &str = "the data has been copied or moved since the backup was started. Run `quorate backup start` again, \
                      with another URL if the original is still in use";

/// What a folder remembers of its backup, in a cluster of one region.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct BackupClaim {
    /// As in [`Settings::started`].
    started: u64,
    /// The inode and the time of birth of the folder that first used those settings. Containers give a copy the original's path, but not these.
    folder: (u64, Option<Duration>),
    /// No tally of this folder has a higher [`Tally::serial`]. A clone of the whole volume falls behind its original in this.
    serial: u64,
}

impl Backups {
    /// As in [`Settings::owner`].
    pub(super) fn owner(&self) -> (u128, String) {
        let config = self.node.config();
        let folder = config.is_standalone.then(|| config.data.canonicalize().ok()).flatten();
        (self.node.map().identity(), folder.unwrap_or_default().display().to_string())
    }

    pub(super) async fn check_owner(&self, settings: &Settings) -> Answer<()> {
        self.raise_serial(settings, 0).await.map(drop)
    }

    /// Fails if another folder has written this tally, and so has gone on without this one.
    pub(super) async fn check_author(&self, settings: &Settings, tally: Tally) -> Answer<Tally> {
        let own = (settings.started, self.raise_serial(settings, 0).await?);
        (tally.author != self.node.config().name
            || self.node.config().cluster.quorum() != Quorum::ONE
            || tally.serial <= own)
            .then_some(tally)
            .ok_or(COPIED.into())
    }

    /// The step is random, so that two clones cannot stay level.
    pub(super) async fn next_serial(&self, settings: &Settings) -> Answer<(u64, u64)> {
        Ok((settings.started, self.raise_serial(settings, 1 + u64::from(rand::random::<u16>())).await?))
    }

    /// Fails unless this node owns the backup. With several regions, a copy serves only as a cluster of another identity, and needs no serial.
    async fn raise_serial(&self, settings: &Settings, step: u64) -> Answer<u64> {
        let (node, started) = (self.node.clone(), settings.started);
        let serial = match &settings.owner {
            owner if *owner != self.owner() => None,
            _ if node.config().is_in_memory() || node.config().cluster.quorum() != Quorum::ONE => Some(0),
            _ => self.blocking(move || claim(&node, started, step)).await?,
        };
        serial.ok_or(COPIED.into())
    }
}

/// Raises the serial of the backup that was started at that time, unless another folder has claimed that.
fn claim(node: &Node, started: u64, step: u64) -> Result<Option<u64>> {
    static ONE_AT_A_TIME: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let (_turn, data) = (ONE_AT_A_TIME.lock(), &node.config().data);
    let about =
        data.metadata().map_err(|it| Error::Refused(format!("cannot read {}: {it}", data.display())))?;
    let folder = (about.ino(), about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()));
    let stored: Option<BackupClaim> = node.store().local_value(STORED_AS)?;
    let serial = match stored.filter(|it| it.started == started) {
        Some(claim) if claim.folder == folder => claim.serial + step,
        // A round may still be asked for under settings that a copy has just replaced.
        None if Settings::find(&node.map().sections)?.is_some_and(|it| it.started == started) => step,
        _ => return Ok(None),
    };
    let claim = BackupClaim { started, folder, serial };
    if stored != Some(claim) {
        node.store().set_local(STORED_AS, &postcard::to_stdvec(&claim).expect("numbers serialize"))?;
    }
    Ok(Some(serial))
}
