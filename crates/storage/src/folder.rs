//! The data folder, and what becomes of a damaged one.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::{Error, Result};

const STATE: &str = "state";
const LOG: &str = "log";
const SET_ASIDE: &str = "damaged";
/// Damage that one read ran into may go unseen by the next start, so it is written down.
const VERDICT: &str = "DAMAGED";

#[derive(Clone, Debug)]
pub(crate) struct Folder(pub PathBuf);

impl Folder {
    pub fn state(&self) -> PathBuf {
        self.0.join(STATE)
    }

    pub fn log(&self) -> PathBuf {
        self.0.join(LOG)
    }

    /// Creates the folder if need be, and refuses one that is known to be damaged.
    pub fn prepare(&self) -> Result<()> {
        let state = self.state();
        fs::create_dir_all(&state)?;
        for folder in state.ancestors().take(3).filter(|folder| folder.is_dir()) {
            fs::File::open(folder)?.sync_all()?;
        }
        if let Ok(why) = fs::read_to_string(state.join(VERDICT)) {
            return Err(Error::Damaged(why));
        }
        // RocksDB would take this for a new database, and delete the tables.
        if !state.join("CURRENT").exists() && holds_data(&state)? {
            return Err(Error::Damaged(format!("{} has data, but no CURRENT file", state.display())));
        }
        Ok(())
    }

    /// Files come and go meanwhile, so one that cannot be measured is left out.
    pub fn bytes(&self) -> u64 {
        let files = [self.state(), self.log()].into_iter().flat_map(fs::read_dir).flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum()
    }

    pub fn condemn(&self, why: &str) {
        if let Err(error) = fs::write(self.state().join(VERDICT), why) {
            tracing::warn!(%error, "could not mark the store as damaged");
        }
    }
}

fn holds_data(folder: &Path) -> io::Result<bool> {
    for file in fs::read_dir(folder)? {
        if file?.path().extension().is_some_and(|kind| kind == "sst" || kind == "blob" || kind == "log") {
            return Ok(true);
        }
    }
    Ok(false)
}

fn remove_if_present(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Moves a damaged store, which must be closed, out of the way, so that the folder opens as an empty
/// one. Only the latest such store is kept. Returns where it went.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let folder = Folder(dir.to_owned());
    let target = dir.join(SET_ASIDE);
    remove_if_present(&target)?;
    remove_if_present(&folder.log())?;
    fs::rename(folder.state(), &target)?;
    Ok(target)
}
