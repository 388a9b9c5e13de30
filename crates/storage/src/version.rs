//! A store's [version](quorate_protocol::version): the newest of which it may hold anything.
//!
//! Every checkpoint writes it. It is also in the name of an empty file, which is read first, because a newer release may
//! have changed the other files so much that this one would take them for damaged.

use std::fs::{self, File};
use std::path::Path;

use quorate_protocol::version::{FIRST, OLDEST, supported};

use crate::folder::sync_folder;
use crate::{Error, Result};

const PREFIX: &str = "VERSION-";

/// The version that a store of version `found` has once this release has opened it, unless it cannot.
pub fn on_opening(found: u32) -> Result<u32> {
    let newest = *supported().end();
    if !(FIRST..=newest).contains(&found) {
        return Err(Error::UnknownFormat(format!(
            "it has format {found}, and this release reads formats {FIRST} to {newest}"
        )));
    }
    Ok(found.max(OLDEST))
}

/// The same, by the names of the store's files alone.
pub fn by_marks(state: &Path) -> Result<u32> {
    on_opening(highest_mark(state))
}

fn highest_mark(state: &Path) -> u32 {
    let names = fs::read_dir(state).into_iter().flatten().flatten().map(|file| file.file_name());
    names.filter_map(|name| name.to_str()?.strip_prefix(PREFIX)?.parse().ok()).max().unwrap_or(FIRST)
}

/// The version of the store in a data folder, if that has one. It opens no file.
pub fn marked_version(dir: &Path) -> Option<u32> {
    Some(crate::store_folder(dir)).filter(|state| state.is_dir()).map(|state| highest_mark(&state))
}

/// Keeps the releases that do not know this version away from the store. It is durable when this returns.
pub fn mark(state: &Path, version: u32) -> Result<()> {
    File::create(state.join(format!("{PREFIX}{version}")))?;
    Ok(sync_folder(state)?)
}
