//! A node's client port: Cloud Datastore v1 over gRPC and HTTP, and the operator's endpoints.
//!
//! A call passes through `server` (sockets, limits, framing) and `auth` (tokens) to `datastore` (what each method means),
//! which keeps open transactions in `transaction`. All of that runs on the worker that has the call's
//! connection. Every other path is one of `routes`, which run on the control plane's thread.

#![warn(missing_docs)]

pub mod admin;
mod auth;
mod console;
mod datastore;
mod emulator;
mod fields;
mod message;
mod metrics;
mod routes;
mod server;
mod tls;
mod transaction;
pub mod wire;

pub use auth::{Access, Grant, Guard, Hash, Pass, Protection, Security};
pub use datastore::{
    Answer, Caller, Changes, Library, Method, Naming, Order, Sight, failed_harmlessly, project_of, relay,
};
pub use message::Message;
pub use metrics::{Stopwatch, flush as flush_metrics};
pub use server::{
    API_PREFIX, Accepted, Backend, Call, Delivery, Listener, Original, PROTOBUF, Receipt, RpcStatus, Suspect,
    accept_clients, explain_wait, is_grpc, serve,
};
