//! One node: it drives the protocol with real clocks, disks and sockets, and routes requests.

mod config;

pub use config::*;
