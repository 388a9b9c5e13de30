//! Calls from one node to another: a question, and one answer.

mod client;
mod server;

pub use client::{Client, Failure};
pub use server::{Responder, serve};
