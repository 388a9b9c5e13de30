//! A write, from the request through the log to the rows.

mod apply;
mod commit;
mod draft;
mod ledger;
mod mutation;
mod outcome;
mod overlay;
mod packing;
mod transform;

pub use apply::{Applied, apply};
pub use commit::Commit;
pub use ledger::Ledger;
pub use mutation::Mutation;
pub use outcome::{Committed, Outcome};
