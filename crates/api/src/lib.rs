//! A node's client port: Cloud Datastore v1 over gRPC and HTTP, and the operator's endpoints.
//!
//! A call passes through `port` (sockets, limits, framing) to `datastore` (what each method means),
//! which keeps open transactions in `transaction`. Every other path is one of `routes`.

pub mod admin;
mod console;
mod datastore;
mod membership;
mod metrics;
mod port;
mod routes;
mod transaction;

pub use port::{PROTOBUF, RpcStatus, serve};
