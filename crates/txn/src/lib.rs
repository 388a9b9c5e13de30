//! How transactions begin, commit and are settled. There is no I/O here: the caller tells the time, draws the random
//! numbers, and sends what it is told to.
//!
//! A transaction's reads live at its *home*, which is one worker of one node ([`Table`], and [`home`]). Only the home puts
//! the mutations of a transaction that has read in a log, and only once. One group, the *primary*, decides the transaction:
//! its log takes either the commit or a cancellation first. To *settle* a transaction is to send that cancellation.
//!
//! So whoever settles must know the primary. There are two ways in:
//!
//! - A gateway's [`Coordinator`] writes the first mutation's group in its [`CommitList`] before it sends the commit. That group
//!   is the primary, or refers to it. The gateway gives commits without an id one too,
//!   and [`Echoes`] keeps a client's own copies of those from applying after a crash.
//! - For a client that calls a node directly, the home records the primary in a second log (`api/src/datastore/fence.rs`).
//!
//! A transaction over several groups ends in the same way, after its home has locked the groups that it writes ([`spanning`]).
//!
//! See journal/transactions/transactions-at-home.md and journal/transactions/a-gateway-decides-how-a-transaction-ends.md.

#![warn(missing_docs)]

mod coordinator;
mod echoes;
mod handle;
pub mod home;
mod list;
mod message;
pub mod queue;
mod reads;
mod rules;
pub mod spanning;
mod table;

pub use coordinator::{Ask, Coordinator, Ending, Exchange, Heard, Home, Next, PATIENCE, To};
pub use echoes::Echoes;
pub use handle::{BadHandle, Handle, Issuer, Terms};
pub use list::CommitList;
pub use message::{Fate, Primary, Report, Step, Ticket, id_of_check};
pub use reads::{Reads, Seen};
pub use rules::Rule;
pub use table::{Full, LIFETIME, Open, Table, TxnStatus};
