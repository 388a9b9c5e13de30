//! A disposable copy of a store, opened with no checks that can be done without.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::Path;

use bytes::Bytes;
use quorate_bad_blocks::read_manifest_copy;
use quorate_protocol::GroupId;
use rocksdb::DB;

use super::{IDENTITY, RESTORED, RUN};
use crate::engine::settings::compacting;
use crate::engine::tuning::Tuning;
use crate::engine::{Engine, Purpose, layout, manifest};
use crate::folder::{Folder, VERDICT};
use crate::parts::Parts;
use crate::vote_log::recover::{self, BadBlocks};
use crate::vote_log::segments::SegmentLog;
use crate::{Error, Options, Result, open, replay};

const CURRENT: &str = "CURRENT";

/// One of the stores that a restore reads.
pub(super) struct Source {
    /// The folder that it was copied from, for messages.
    pub name: String,
    pub parts: Parts,
    /// As its tables have it.
    pub version: u32,
    /// Why its vote log lacks records that had been synced, if it does.
    pub gap: Option<String>,
    /// Where the first of those records would be.
    pub gap_begins: u64,
    /// The groups whose part of the log could not be replayed to its end.
    pub failed: BTreeMap<GroupId, Error>,
    /// It is known to be newer than the stores before it. That is not so if an operator has brought it from elsewhere.
    pub is_in_order: bool,
}

impl Source {
    /// Copies the store in `from`, mostly by hard links, and replays its log.
    pub fn open(from: &Path, copy: &Folder, tuning: &Tuning, options: &Options) -> Result<Source> {
        let (state, mut manifests) = (copy.state(), Vec::new());
        for file in fs::read_dir(from)? {
            let file = file?;
            let (path, name) = (file.path(), file.file_name().to_string_lossy().into_owned());
            if let Some(bytes) = manifest::is_manifest(&path).then(|| fs::read(&path).ok()).flatten() {
                fs::write(state.join(&name), manifest::readable_part(&bytes))?;
                manifests.push(name);
            // RocksDB may write over `LOG`, the file with its own messages.
            } else if ![VERDICT, CURRENT, "LOG"].contains(&name.as_str()) && path.is_file() {
                // RocksDB never changes a file that it has finished, and the copy's log is only read.
                let target = state.join(name);
                fs::hard_link(&path, &target).or_else(|_| fs::copy(&path, &target).map(drop))?;
            }
        }
        // `CURRENT` only names a manifest, and if it has been lost, that was the newest. RocksDB's own way of doing
        // without it must not be used: that silently opens a column family as empty if it lacks a file.
        let named = fs::read_to_string(from.join(CURRENT)).unwrap_or_default();
        if let Some(copied) = read_manifest_copy(from, named.trim_end()) {
            // A manifest that begins with its copy is sound so far, and may have grown since.
            let path = state.join(named.trim_end());
            if !fs::read(&path).is_ok_and(|own| own.starts_with(&copied)) {
                // One that cannot be read has been linked, and its original must stay as it is.
                _ = fs::remove_file(&path);
                fs::File::create_new(path)?.write_all(&copied)?;
                manifests.push(named.trim_end().into());
            }
        }
        let manifest = manifests.iter().max_by_key(|&name| (name == named.trim_end(), name.len(), name));
        let manifest = manifest.ok_or_else(|| Error::Damaged("its list of files is missing".into()))?;
        fs::write(state.join(CURRENT), format!("{manifest}\n"))?;

        // With this setting, a file that is missing fails the reads that need it.
        let settings = tuning.state()?.get_options_from_string("paranoid_checks=false")?;
        let db = DB::open_cf_descriptors(&settings, &state, open::families(tuning, &compacting(false)));
        let db = db.map_err(|error| copy.diagnose(error.into()))?;
        let (version, cut) =
            open::read_cut(&db, layout::Format::of(options)).map_err(|error| copy.diagnose(error))?;
        let engine = Engine::new(db, copy, tuning, Purpose::Salvage, None);
        let parts = Parts::load(engine, SegmentLog::open(&state)?, cut.salt, options)?;
        let replay::Replayed { ending, failed, .. } = replay::replay(&parts, cut, BadBlocks::Skip)?;
        parts.log.open_to_read();
        let gap = ending.gap.or(recover::check_beginning(&parts.log.segments, cut).err());
        let (name, gap) = (from.display().to_string(), gap.map(|gap| gap.cause().to_owned()));
        Ok(Source { name, parts, version, gap, gap_begins: ending.position, failed, is_in_order: true })
    }

    /// Whose store it is, if its node has said so.
    pub fn identity(&self) -> Option<Bytes> {
        self.parts.node_value(&layout::local_key(IDENTITY))
    }

    /// The last start of its node on it, if that has named it.
    pub fn run(&self) -> Option<Bytes> {
        self.parts.node_value(&layout::local_key(RUN))
    }

    /// Whether it is the result of an earlier restore, and its node has not recovered since.
    pub fn is_restored(&self) -> bool {
        self.parts.node_value(&layout::local_key(RESTORED)).is_some_and(|mark| !mark.is_empty())
    }
}
