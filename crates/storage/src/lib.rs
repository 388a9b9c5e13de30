//! What a node keeps on disk, in RocksDB, and nothing of why.
//!
//! A data folder holds two more. `state/` is a database of everything that matters, behind one
//! write-ahead log (`wal`), so that a crash loses only a suffix of the writes: `layout` lists its keys.
//! `log/` has recently applied entries, which only save peers from fetching whole groups, and may be lost.

mod apply;
mod background;
mod cache;
mod cached;
mod diverged;
mod engine;
mod error;
mod folder;
mod front;
mod groups;
mod indexer;
mod layout;
mod log;
mod open;
mod page;
mod restore;
mod rows;
mod shredder;
mod space;
mod store;
mod transfer;
mod tuning;
mod view;
mod wal;
mod write;

pub use cached::Cached;
pub use engine::{Reach, Sizes};
pub use error::{Error, Result};
pub use folder::{KeptStore, delete_kept_stores, kept_stores, preserve_kept_stores, set_aside};
pub use restore::{IDENTITY, RESTORED, Restored, restore};
pub use store::Store;
pub use transfer::vet_page;
pub use tuning::Options;
pub use view::{Checksum, View};
