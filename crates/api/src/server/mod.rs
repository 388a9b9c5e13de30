//! A node's side of the client port: its clients, its gateways, and what it answers while it cannot serve.

mod atlas;
mod copies;
mod gateways;
mod node;
mod waiting;

pub use node::serve;
pub use waiting::explain_wait;
