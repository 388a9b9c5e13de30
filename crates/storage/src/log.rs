//! Recently applied entries, from which peers catch up.
//!
//! A peer that finds an entry missing fetches the group's state instead. So this is a database of its
//! own, with no write-ahead log; it never makes a writer wait, and its failures are only warnings.

use std::path::Path;
use std::time::Duration;

use quorate_protocol::{Entry, GroupId, Slot};
use rocksdb::{DB, Direction, IteratorMode, ReadOptions, WriteBatch, WriteOptions};

use crate::layout::{self, GROUP_LEN};
use crate::{Result, Sizes, folder};

/// Long enough for a region to be away for 20 minutes, and then to catch up at a modest pace.
pub const KEPT_FOR: Duration = Duration::from_secs(60 * 60);
const LEAST_BYTES: u64 = 32 << 20;

pub(crate) struct Log(DB);

impl Log {
    /// Starts afresh if what is there does not open.
    pub fn open(path: &Path, options: &rocksdb::Options) -> Result<Log> {
        let db = DB::open(options, path).or_else(|error| -> Result<DB> {
            tracing::warn!(%error, "discarding the log of applied entries");
            folder::remove_if_present(path)?;
            Ok(DB::open(options, path)?)
        })?;
        Ok(Log(db))
    }

    /// `entries` holds encoded entries, under their `slot_key`.
    pub fn append(&self, entries: WriteBatch) {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_no_slowdown(true);
        if let Err(error) = self.0.write_opt(entries, &options) {
            tracing::debug!(%error, "applied entries were left out of the log");
        }
    }

    pub fn entry(&self, group: GroupId, slot: Slot) -> Option<Entry> {
        let found = self.0.get_pinned(layout::slot_key(group, slot));
        let value =
            found.inspect_err(|error| tracing::warn!(%error, "cannot read a logged entry")).ok()??;
        postcard::from_bytes(&value).ok()
    }

    /// The entries that are kept, from `last` downwards.
    pub fn newest(&self, group: GroupId, last: Slot) -> impl Iterator<Item = (Slot, Entry)> {
        let mut options = ReadOptions::default();
        options.set_iterate_lower_bound(group.0);
        let last = layout::slot_key(group, last);
        self.0.iterator_opt(IteratorMode::From(&last, Direction::Reverse), options).map_while(|item| {
            let (key, value) = item.ok()?;
            let slot = Slot(u64::from_be_bytes(layout::field(&key, GROUP_LEN).ok()?));
            Some((slot, postcard::from_bytes(&value).ok()?))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.0.property_int_value("rocksdb.live-sst-files-size").ok().flatten().unwrap_or(0)
    }

    /// The whole folder is to stay under twice the live data, and the log takes what is left of
    /// that. The margin is for the write-ahead log, and for garbage that the estimate takes for live.
    pub fn allowance(sizes: Sizes) -> u64 {
        (sizes.live / 10 * 16).saturating_sub(sizes.tables).max(LEAST_BYTES)
    }

    /// Drops the oldest tables, now and from now on, while they are too many or too old.
    pub fn trim_to(&self, bytes: u64) {
        let limit = format!("{{max_table_files_size={bytes};}}");
        if let Err(error) = self.0.set_options(&[("compaction_options_fifo", &limit)]) {
            tracing::warn!(%error, "cannot trim the log of applied entries");
        }
    }
}
