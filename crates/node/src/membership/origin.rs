//! A data folder counts as a lost disk unless it is proved to be the one that last served.
//!
//! The original of a copy may have gone on, or may yet, so a copy cannot stand for its region's votes. It recovers from the
//! other regions as an empty disk does, and a majority of such folders waits for an operator. There are three proofs:
//!
//! - The file system says that it is the very folder, on whatever machine and under whatever path, and its volume has no other name.
//! - It bears the mark of `quorate prepare-move`, which keeps its original from starting.
//! - The freshness counter shows that it has everything. It will show the original to be old, and without it the original must recover.

use quorate_protocol::{Quorum, Saved};
use quorate_storage::{Result, Store};
use quorate_worker::{Verdict, file_identity};
use serde::{Deserialize, Serialize};

use super::load_map;
use super::standby::demote;
use super::volume::Volume;
use crate::Config;

const STORED_AS: &str = "origin";

/// What a copy says while it is not ready.
pub(super) const IS_A_COPY: &str = "This data folder is a copy, so it counts as a lost disk until it has recovered from \
    the other regions. If most of theirs are copies too, start the originals instead. Or else start every node, and go on \
    with all that the copies hold: `quorate cluster salvage --accept-data-loss` gives up only what the originals have \
    been sent since they were copied";

/// Which folder a store was last opened in.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    /// The [`file_identity`] of the data folder.
    folder: u64,
    /// That of the store's folder within it. The data folder may be a mount point, which outlasts what is restored to it.
    store: u64,
    /// See [`Peers::has_served`](quorate_transport::peers::Peers::has_served).
    has_served: bool,
    /// It tells an image from its original.
    volume: Option<Volume>,
}

impl Origin {
    /// In a cluster of one region all folders are alike. Nothing could make up for a lost disk there, and its operator has
    /// chosen the history by starting the node.
    fn here(config: &Config, has_served: bool) -> Result<Origin> {
        if config.cluster.quorum() == Quorum::ONE {
            return Ok(Origin { folder: 0, store: 0, has_served: true, volume: None });
        }
        let [folder, store] =
            [config.data.clone(), quorate_storage::store_folder(&config.data)].map(|it| it.metadata());
        let (folder, store) = (file_identity(&folder?), store?);
        Ok(Origin { folder, store: file_identity(&store), has_served, volume: Volume::under(&store) })
    }

    /// Reads the record. A store that has none is new, or is of format 11, and is taken to be where it belongs.
    pub fn load(store: &Store, config: &Config) -> Result<Origin> {
        match store.local_value(STORED_AS)? {
            Some(origin) => Ok(origin),
            None => Origin::settle(store, config, load_map(store, config.cluster.shards)?.is_some()),
        }
    }

    /// Records that the store belongs in the folder where it is now.
    pub(super) fn settle(store: &Store, config: &Config, has_served: bool) -> Result<Origin> {
        let origin = Origin::here(config, has_served)?;
        store.set_local(STORED_AS, &postcard::to_stdvec(&origin).expect("numbers serialize"))?;
        Ok(origin)
    }

    /// Lets a copy of a folder that was marked for a move take its original's place.
    pub(super) fn inherit(store: &Store, config: &Config) -> Result<()> {
        Origin::settle(store, config, Origin::load(store, config)?.has_served).map(drop)
    }

    /// Lets a store that has been built from the damaged ones of its data folder take their place.
    pub fn note_restored(store: &Store, config: &Config) -> Result<()> {
        let (stored, here) = (Origin::load(store, config)?, Origin::here(config, true)?);
        if stored.is_data_folder_of(&here) {
            Origin::settle(store, config, true)?;
        }
        Ok(())
    }

    fn is_data_folder_of(&self, other: &Origin) -> bool {
        let volumes = self.volume.as_ref().zip(other.volume.as_ref());
        self.folder == other.folder && !volumes.is_some_and(|(one, other)| one.is_other_than(other))
    }

    pub(super) fn is_elsewhere(&self, config: &Config) -> Result<bool> {
        let here = Origin::here(config, self.has_served)?;
        Ok(!self.is_data_folder_of(&here) || self.store != here.store)
    }

    /// Counts the replicas of a copy as lost. Returns whether the folder has served.
    pub fn judge(
        self,
        store: &Store,
        config: &Config,
        saved: &mut [Saved],
        verdicts: &[Verdict],
    ) -> Result<bool> {
        if !self.is_elsewhere(config)? {
            if Origin::here(config, true)?.volume.is_some_and(|here| Some(here) != self.volume) {
                Origin::settle(store, config, self.has_served)?;
            }
            return Ok(self.has_served);
        }
        let is_proved =
            saved.iter().zip(verdicts).all(|(it, &verdict)| it.is_fresh() || verdict == Verdict::Presumed);
        if !is_proved {
            tracing::warn!("{IS_A_COPY}");
            demote(store, saved, |_, record| {
                record.has_lost_writes = true;
                true
            })?;
        } else if verdicts.contains(&Verdict::Presumed) {
            // The counter must not vouch for a copy. Its original's machine may still run version 12, which goes by
            // the counter in memory alone, so only a recovery keeps the original out.
            demote(store, saved, |_, _| true)?;
        }
        Ok(Origin::settle(store, config, self.has_served && is_proved)?.has_served)
    }
}
