//! What a node adds to the transactions of [`quorate_txn`], which has neither tasks nor randomness.

use std::rc::Rc;

pub use quorate_call::token::unguessable;
use quorate_entity::Outcome;
use quorate_route::{Error, SnapshotId};
pub use quorate_txn::{Handle, TxnStatus};
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub type Table = quorate_txn::Table<Held>;
pub type Open = quorate_txn::Open<Held>;

/// What a home holds for an open transaction.
#[derive(Default)]
pub struct Held {
    /// The referral to its group, which the first read has sent to the transaction's fence.
    pub referral: Option<Referral>,
    pub snapshot: Option<SnapshotId>,
    /// Held by the read that takes the snapshot, so that reads made at the same time see one state, and by each read beyond that.
    pub first_read: Rc<Mutex<()>>,
    /// What replicas keep for its reads since it spans groups.
    pub kept: Option<Box<crate::datastore::Kept>>,
}

// The test `the_tables_of_eight_workers_take_96_mib` counts on these sizes.
const _: () = assert!(size_of::<Held>() <= 48 && 16 + size_of::<Mutex<()>>() <= 56);

/// A referral on its way, and then what the fence has made of it.
pub type Referral = AbortOnDropHandle<Result<Outcome, Error>>;
