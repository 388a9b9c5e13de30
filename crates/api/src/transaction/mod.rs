//! What a worker remembers of transactions. No I/O: `datastore` acts on what this says.
//!
//! A transaction lives at its *home*, the worker that began it. Only the home ever puts its mutations
//! in a log, and only once. Anybody may put a cancellation there. See journal/transactions/transactions-at-home.md,
//! and `datastore/fence.rs` for how a cancellation comes to hold for every group.

mod handle;
mod table;

pub use handle::{Handle, unguessable};
pub use table::{Open, Referral, Table, TxnStatus};
