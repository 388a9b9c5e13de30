//! What stands behind a node's client port: Cloud Datastore v1, and the operator's endpoints.
//!
//! A call passes from [`quorate_port`] through `server` and `auth` (tokens) to `datastore`, which executes it, and
//! which keeps open transactions in `transaction`. All of that runs on the worker that has the call's
//! connection. Every other path is one of `routes`, which run on the control plane's thread.

#![warn(missing_docs)]

pub mod admin;
mod auth;
mod console;
mod datastore;
mod emulator;
mod metrics;
mod routes;
mod server;
mod tls;
mod transaction;

pub use auth::{Protection, Security};
pub use metrics::name_release;
pub use server::{explain_wait, serve};
