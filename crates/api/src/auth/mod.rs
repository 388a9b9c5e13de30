//! Who may do what. See journal/network/tokens.md.

mod awareness;
mod book;
mod guard;
mod keeper;
mod ledger;
mod pass;
mod security;
mod stored_grant;
mod token;

pub use book::{Book, Token};
pub use guard::Guard;
pub use keeper::{Keeper, LEASE, Spread};
pub use pass::{Pass, unauthenticated, unconfirmed};
pub use security::{Protection, Security};
pub use token::{Access, Grant, Hash};
