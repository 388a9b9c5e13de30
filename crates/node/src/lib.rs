//! One node: it drives the protocol with real clocks, disks and sockets, and routes requests.

mod config;
mod node;
mod request;

pub use config::*;
pub use node::*;
pub use request::*;
