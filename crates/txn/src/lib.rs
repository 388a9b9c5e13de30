//! What is remembered of transactions. There is no I/O here: the caller tells the time, and acts on what this says.
//!
//! A transaction lives at its *home*, the worker that began it. Only the home ever puts its mutations
//! in a log, and only once. Anybody may put a cancellation there. See journal/transactions/transactions-at-home.md,
//! and `api/src/datastore/fence.rs` for how a cancellation comes to hold for every group.

#![warn(missing_docs)]

mod handle;
mod table;

pub use handle::Handle;
pub use table::{Full, Open, Table, TxnStatus};
