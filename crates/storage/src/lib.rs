//! What a node keeps on disk, and nothing of why.
//!
//! Every change is appended to the [vote log](vote_log), which is the only write-ahead log, and is made in the
//! [memory](memory) of its partition. Now and then a [checkpoint](checkpoint) writes all changes so far to
//! [RocksDB](engine), sorted and atomically. A restart [replays](replay) the log from the last checkpoint, so a
//! crash loses only a suffix of the changes. The older part of the log is kept for peers that catch up.
//!
//! A [bad block](damage) among the rows costs only the groups that it held, which peers then repair.
//!
//! The log and RocksDB's files share the folder `state/`, and are only ever copied, moved or deleted together.
//! `docs/storage.md` describes the design.

#![allow(rustdoc::private_intra_doc_links, reason = "the opening page is a map of the private modules")]

mod bases;
mod cached;
mod checkpoint;
mod damage;
mod diverged;
mod due;
mod engine;
mod error;
#[cfg(test)]
mod flips;
mod folder;
mod following;
mod global;
mod group;
mod limits;
mod listed;
mod maintenance;
mod memory;
mod moments;
mod open;
mod parts;
mod past;
mod replay;
mod restore;
mod room;
mod store;
mod strays;
mod transfer;
mod unfinished;
mod version;
mod vote_log;
mod watch;
pub mod zstd;

pub use cached::Cached;
pub use damage::{DamageReport, Remains, check_disk};
pub use due::Due;
pub use engine::Sizes;
pub use engine::reader::Reach;
pub use error::{Error, Result};
pub use folder::{
    KeptStore, NOWHERE, check_store, check_user, delete_kept_stores, kept_stores, preserve_kept_stores,
    read_label, set_aside, store_folder, trim_kept_logs, trim_old_logs, unprivileged_owner, write_label,
};
pub use global::Unlisted;
pub use group::view::{Checksum, View};
pub use limits::Options;
pub use past::{Milestone, Replay, log_digest_after};
pub use quorate_bad_blocks::DiskCheck;
pub use restore::{IDENTITY, RESTORED, RUN, Restored, restore};
pub use room::DiskSpace;
pub use store::Store;
pub use transfer::{Founded, rewrite_page, validate_page};
pub use version::marked_version;
pub use vote_log::search::{Finds, LogSearch, Standing};
pub use watch::{Keeps, Watch};
