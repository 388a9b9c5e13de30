//! The kinds of limit that a class can have.

use serde::{Deserialize, Serialize};

/// Which of a class's limits has refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// The number of requests in progress, or the project's part of that.
    Requests,
    /// The bytes that those hold, or the project's part of that.
    Bytes,
    /// The worker was too busy to give it a turn in time.
    Turn,
    /// The project sends faster than the node works off what it has sent.
    Quota,
    /// The queue was full.
    Queue,
    /// Too many transactions wait for one entity group. The protocol enforces this one.
    GroupQueue,
    /// The links to a majority of the regions are full.
    Links,
}

impl Limit {
    /// The limit's name in metrics and in error messages.
    pub fn name(self) -> &'static str {
        match self {
            Limit::Requests => "requests",
            Limit::Bytes => "bytes",
            Limit::Turn => "turn",
            Limit::Quota => "quota",
            Limit::Queue => "queue",
            Limit::GroupQueue => "group_queue",
            Limit::Links => "links",
        }
    }
}
