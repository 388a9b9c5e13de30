//! Who may do what. See journal/tokens.md.

mod guard;
mod keeper;
mod security;
mod token;

pub use guard::Guard;
pub use keeper::{Keeper, Spread};
pub use security::Security;
pub use token::{Access, Grant, Hash, Token};
