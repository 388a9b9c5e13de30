//! Where the time of a call goes, and who makes the load. `docs/slow-calls.md` says what an operator sees of it.
//!
//! Each call has a [`Tag`] that names it, and a [`Trace`], which is current on a thread while that works on the call.
//! Code that is about to wait says what for, with [`wait`]. The [`ledger`] keeps the last few seconds of a process in a
//! fixed amount of memory: its costliest groups, its slowest calls, and how its threads and its disk have done.
//!
//! Nothing here has any effect on an answer.

#![warn(missing_docs)]

pub mod delays;
mod heaviest;
pub mod ledger;
mod tag;
mod text;
mod trace;
mod waits;

pub use tag::{CallId, Parent, Tag};
pub use text::{is_control, shown};
pub use trace::{Ended, Trace, Waiting, inherit, wait, wait_for_consensus, with_current};
pub use waits::{Spent, Wait};
