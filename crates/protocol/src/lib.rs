//! Per-slot Paxos for many entity groups, with no I/O, clock or randomness.
//!
//! A [`Host`] is one node's part of the protocol. It is told what happened and when, and leaves
//! what should happen in its [`Output`] and its [`Batch`]es. Its state has three levels:
//!
//! - a `link` for each peer node: pings, health and the `lease`;
//! - a `replica` for each shard: who holds the other seats, their streams, and recovery;
//! - a `group` for each entity group that is in use: Paxos itself, and reads.
//!
//! `docs/protocol.md` gives the argument for it.

mod backlog;
mod cache;
mod context;
mod disk;
mod divergence;
mod entry;
mod group;
mod host;
mod ids;
mod job;
mod lease;
mod link;
mod message;
mod output;
mod replica;
mod report;
pub mod rules;
mod settings;
mod writer;

pub use disk::*;
pub use divergence::{Account, Fork, History, SlotDigest, Stop};
pub use entry::*;
pub use host::Host;
pub use ids::*;
pub use job::{Done, Job};
pub use lease::LONGEST_LEASE;
pub use message::*;
pub use output::*;
pub use replica::Mandate;
pub use report::{HotGroup, LinkReport, ReplicaReport, ReplicaState, Report};
pub use settings::*;
