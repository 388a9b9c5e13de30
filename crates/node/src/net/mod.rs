//! Everything between nodes. A node has one peer port, and a connection's handshake says what it is for.

mod attempts;
pub mod calls;
pub mod cert;
mod copies;
pub mod frame;
pub mod handshake;
pub mod identity;
pub mod links;
pub mod peers;
pub mod responder;
pub mod session;
mod socket;
pub mod tls;
mod tripwire;
mod vet;
