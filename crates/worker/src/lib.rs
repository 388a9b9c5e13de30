//! A node's workers.
//!
//! A *worker* is one thread with its own event loop. It owns some of the node's partitions outright: their protocol
//! state, their links to other regions, and the snapshots of their open transactions. It also serves some of the
//! clients' connections. A worker runs each event to completion, and never waits for a disk or for another thread.
//! Its state is behind `Rc` and `RefCell`, so the compiler keeps every other thread out.
//!
//! One *turn* of the event loop goes like this:
//!
//! 1. The worker reads all its sockets and its `mailbox`. Each message, [`read`](Worker::read) and
//!    [`commit`](Worker::commit) goes to the `driver` of its partition, which gives it to the protocol.
//! 2. When nothing else is ready, it hands what has accumulated to other threads in batches: votes to the
//!    `group_commit` thread, work that needs the disk to a background `pool`, and requests to other workers.
//! 3. It writes to each socket once, and rests for what is left of its `batch_window`.
//!
//! [`Admission`] decides how much of the clients' work starts in a turn. Other threads reach a worker only through
//! [`Workers`] or a [`PerWorker`], which send it a closure. Partitions move between workers as the load changes, and
//! [`Owners`] finds them.

#![warn(missing_docs)]

mod barrier;
mod close;
mod commit;
mod costs;
mod counter;
mod driver;
mod earlier;
mod evaluate;
mod event_loop;
mod failure;
mod gather;
mod group_commit;
mod intents;
mod jobs;
mod links;
mod long_read;
mod mailbox;
mod owners;
mod pool;
mod read;
mod shared;
mod signal;
mod snapshots;
mod spread;
mod survey;
mod turns;
mod validate;
mod watch;
mod worker;
mod workers;

pub use admission::{Admission, Permit, count_refusal, in_own_task};
pub use cpu::thread_time;
pub use quorate_route::{
    AttemptError, CommitRequest, Consistency, ReadRequest, ReadResult, SnapshotId, SnapshotUse,
};
pub use quorate_transport::{boot_clock, uptime};
use quorate_turn::{admission, attention, batch_window, cpu};

pub use close::UNWRITTEN;
pub use counter::{Counter, Verdict, file_identity};
pub use driver::Driver;
pub use evaluate::LARGE_REPLY;
pub use failure::Failure;
pub use gather::{Changes, ChangesRequest, Covered, GatherRequest, Gathering, Shards};
pub use intents::{Debt, Debts};
pub use mailbox::PerWorker;
pub use owners::Owners;
pub use pool::Pool;
pub use read::WarmReply;
pub use shared::Options;
pub use spread::RESTLESS_VARIABLE;
pub use survey::{Finding, Survey, SurveyRequest};
pub use watch::{FeedRequest, WatchQuota, WatchShare, next_heartbeat};
pub use worker::Worker;
pub use workers::Workers;
