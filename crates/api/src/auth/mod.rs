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

pub use quorate_call::token::{Access, Grant, Hash, unauthenticated};

pub use book::{Book, Token};
pub use guard::{Guard, REVOKE, VOUCH, guard_route, readiness};
pub use keeper::{Keeper, LEASE};
pub use pass::{Pass, unconfirmed};
pub use security::{Protection, Security};
pub use spread::Spread;
