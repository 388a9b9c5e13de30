//! What work asks of admission control, and the answers that it can get.

use std::fmt;
use std::time::{Duration, Instant};

use quorate_protocol::Tenant;
use serde::{Deserialize, Serialize};

use crate::budget::Amount;
use crate::{Class, Limit};

/// A piece of work that asks to start.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The kind of work.
    pub class: Class,
    /// The project that it is for. The default stands for the cluster itself.
    pub tenant: Tenant,
    /// The memory that it holds, both while it waits and while it is in progress.
    pub bytes: usize,
    /// Whether it counts as one of the class's requests in progress.
    pub takes_a_place: bool,
    /// What it takes from the turn, and what its project is charged in the queue, in the unit of its class.
    pub cost: u64,
    /// How it queues.
    pub priority: Priority,
    /// When the work must have ended. It waits for three quarters of that time at most, and its class may allow less.
    pub deadline: Option<Instant>,
}

/// How a request queues. Each project has a flow for each priority, and the flow that has used least goes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The usual case.
    Normal,
    /// It comes from a connection that has many calls in progress, or that wastes time, so it must not push others' work out.
    Bulk,
    /// It finishes something that has waited already, such as a transaction. It is charged, but waits only for room.
    Prepaid,
    /// It has been refused before. It starts only while nothing else waits, and waits for as long as it may.
    Retry,
}

impl Priority {
    /// Whether the request is the first that its work makes of this class.
    pub(crate) fn is_new(self) -> bool {
        matches!(self, Priority::Normal | Priority::Bulk)
    }
}

impl Request {
    /// A request of normal priority that holds no memory, costs nothing yet, and has no deadline of its own.
    pub fn new(class: Class, tenant: Tenant) -> Request {
        Request {
            class,
            tenant,
            bytes: 0,
            takes_a_place: true,
            cost: 0,
            priority: Priority::Normal,
            deadline: None,
        }
    }

    /// The same request, holding so much memory.
    #[must_use]
    pub fn holding(self, bytes: usize) -> Request {
        Request { bytes, ..self }
    }

    /// The same request, for work that has its place elsewhere and waits only for its turn.
    #[must_use]
    pub fn passing(self) -> Request {
        Request { takes_a_place: false, ..self }
    }

    /// The same request, with this cost.
    #[must_use]
    pub fn costing(self, cost: u64) -> Request {
        Request { cost, ..self }
    }

    /// The same request, with this priority.
    #[must_use]
    pub fn with(self, priority: Priority) -> Request {
        Request { priority, ..self }
    }

    /// The same request, with this deadline.
    #[must_use]
    pub fn by(self, deadline: Instant) -> Request {
        Request { deadline: Some(deadline), ..self }
    }
}

/// The first answer to a [`Request`].
#[derive(Debug)]
#[must_use]
pub enum Decision {
    /// The work may start.
    Admitted(Grant),
    /// It waits. The answer will be among [`Controller::take_decided`](crate::Controller::take_decided).
    Queued,
    /// It must not start.
    Rejected(Rejected),
}

/// What admitted work holds. It must be given back to [`Controller::release`](crate::Controller::release).
#[derive(Debug)]
#[must_use]
pub struct Grant {
    pub(crate) class: Class,
    pub(crate) tenant: Tenant,
    pub(crate) priority: Priority,
    pub(crate) amount: Amount,
}

impl Grant {
    /// What to [charge](crate::Controller::charge) for a cost of this work that was not known when it was admitted.
    pub fn costing(&self, cost: u64) -> Request {
        Request::new(self.class, self.tenant).with(self.priority).costing(cost)
    }
}

/// A refusal. It is displayed as the end of a sentence that begins "the node refused this call because".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// The class whose limit it was.
    pub class: Class,
    /// The limit.
    pub limit: Limit,
    /// How long the caller should wait before it tries again.
    pub retry_after: Duration,
}

impl Rejected {
    /// A refusal with the usual advice on when to try again.
    pub fn new(class: Class, limit: Limit) -> Rejected {
        Rejected { class, limit, retry_after: Duration::from_millis(200) }
    }

    /// Whether another region might serve the request. Limits on hot groups and on expensive work hold anywhere,
    /// and the way to another region leads over the same links.
    pub fn is_local(&self) -> bool {
        matches!(self.class, Class::Call | Class::Forwarded | Class::Commit)
            && !matches!(self.limit, Limit::GroupQueue | Limit::Links)
    }
}

impl fmt::Display for Rejected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = self.class.description();
        match self.limit {
            Limit::Requests => write!(f, "it has too many requests in progress among its {what}"),
            Limit::Bytes => write!(f, "it has too many requests in progress for the memory of its {what}"),
            Limit::Turn => write!(f, "it is overloaded, and had no time for more {what}"),
            Limit::Quota => write!(f, "this project is sending more {what} than it keeps up with"),
            Limit::Queue => write!(f, "its queue of {what} is full"),
            Limit::GroupQueue => write!(f, "this entity group has too many requests in progress"),
            Limit::Links => write!(f, "its links to the other regions are too full for more {what}"),
        }?;
        write!(f, " (limit: {}/{})", self.class.name(), self.limit.name())
    }
}
