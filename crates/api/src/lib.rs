//! A node's client port: Cloud Datastore v1 over gRPC and HTTP, and the operator's endpoints.
//!
//! A call passes through `port` (sockets, limits, framing) and `access` (tokens) to `datastore` (what each method means),
//! which keeps open transactions in `transaction`. Every other path is one of `routes`.

mod access;
pub mod admin;
mod console;
mod datastore;
mod metrics;
mod port;
mod routes;
mod transaction;

pub use access::{Access, Grant, Hash, Security};
pub use port::{PROTOBUF, RpcStatus, explain_wait, serve};
