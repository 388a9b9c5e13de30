//! Who may do what. See journal/network/tokens.md.

mod awareness;
mod book;
mod exchange;
mod guard;
mod keeper;
mod ledger;
mod pass;
mod security;
mod sponsors;
mod spread;
mod stored_grant;
mod tally;
mod token;

pub use book::{Book, Token};
pub use guard::Guard;
pub use keeper::{Keeper, LEASE};
pub use pass::{Pass, unauthenticated, unconfirmed};
pub use security::{Protection, Security};
pub use spread::Spread;
pub use token::{Access, Grant, Hash};
