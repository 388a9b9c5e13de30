//! Finding a replica that can answer a read or a commit. This crate knows the cluster's map, and no worker or store.
//!
//! A [`Router`] chooses among the nodes that hold a shard, hedges and fails over. Whoever uses one says how the nodes
//! look from where it runs, as a [`Vantage`]. That is all that [`Router::route`] needs, for requests of any kind. A node
//! also makes single attempts at [`Replicas`], and so gets whole reads and commits. Every write has a [`WriteLife`].

#![warn(missing_docs)]

mod budget;
mod deadline;
mod error;
mod floors;
mod locks;
mod replicas;
mod request;
mod router;
mod search;
mod showings;

pub use budget::RetryBudget;
pub use deadline::{WRITE_LIFE, WriteLife};
pub use error::Error;
pub use floors::Floors;
pub use locks::{Settler, WAIT_FOR_INTENT};
pub use replicas::{Replicas, Vantage};
pub use request::{
    AttemptError, CommitRequest, Consistency, ReadRequest, ReadResult, SnapshotId, SnapshotUse,
};
pub use router::Router;
pub use search::{ROUTE_TIMEOUT, STOPPED};
pub use showings::{Holders, LagLimit, Showings};
