//! A copy of the data has the backup's settings too, and must not mix its own history into the original's.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use quorate_backup::{Error, Result, Settings};

use super::{Answer, Backups};
use crate::Node;

/// The node's value that has a [`Settings::started`], and the [`Folder`] in which those settings were first used.
const STORED_AS: &str = "folder of the backup's owner";

/// A data folder's inode and time of birth. Containers give a copy the original's path, but not these.
type Folder = (u64, Option<Duration>);

impl Backups {
    /// As in [`Settings::owner`].
    pub(super) fn owner(&self) -> (u128, String) {
        let config = self.node.config();
        let folder = config.is_standalone.then(|| config.data.canonicalize().ok()).flatten();
        (self.node.map().identity(), folder.unwrap_or_default().display().to_string())
    }

    pub(super) async fn check_owner(&self, settings: &Settings) -> Answer<()> {
        let why = "the data has been copied or moved since the backup was started. Run `quorate backup start` again, \
                   with another URL if the original is still in use";
        let (node, started) = (self.node.clone(), settings.started);
        let is_owner = settings.owner == self.owner()
            && (settings.owner.1.is_empty() || self.blocking(move || claim_folder(&node, started)).await?);
        is_owner.then_some(()).ok_or(why.into())
    }
}

/// Whether the backup that was started at that time belongs to this very folder. It does if no folder has claimed it yet.
fn claim_folder(node: &Node, started: u64) -> Result<bool> {
    let data = &node.config().data;
    let about =
        data.metadata().map_err(|it| Error::Refused(format!("cannot read {}: {it}", data.display())))?;
    let here: Folder = (about.ino(), about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()));
    match node.store().local_value::<(u64, Folder)>(STORED_AS)? {
        Some((of, folder)) if of == started => Ok(folder == here),
        // A round may still be asked for under settings that a copy has just replaced.
        Some(_) if Settings::find(&node.map().sections)?.is_none_or(|it| it.started != started) => Ok(false),
        _ => {
            let claim = postcard::to_stdvec(&(started, here)).expect("numbers serialize");
            Ok(node.store().set_local(STORED_AS, &claim).map(|()| true)?)
        }
    }
}
