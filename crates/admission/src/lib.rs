//! Admission control: decides which work starts now, which waits, and which is refused.
//!
//! Every kind of work that clients can cause is a [`Class`], and [`Class::rules`] is the one table of their limits.
//! Work asks once, with [`Controller::admit`], and holds a [`Grant`] until it has ended. A class can be limited in
//! four ways:
//!
//! - by what is **in progress**, in requests and in bytes, of which no project may take all (`budget`);
//! - by what starts in one **turn** of a worker's event loop, so that votes and pings never wait for long;
//! - by a **window** of the commits that full `links`, full cores or a slow disk can carry;
//! - by a `rate` that follows the load (`adaptive`), which only large requests have.
//!
//! What cannot start waits in the class's `queue` if it will start in time, and otherwise gets a [`Rejected`] that names the
//! limit. In every queue, the project that has used least goes next.
//!
//! This crate does no I/O and reads no clock. It is told the time, so its tests simulate minutes of overload in
//! milliseconds. `docs/overload.md` describes the same table for operators.
//!
//! ```
//! use std::time::Instant;
//! use quorate_admission::{Class, Controller, Decision, Limit, Request, Settings};
//! use quorate_protocol::Tenant;
//!
//! let now = Instant::now();
//! let mut controller = Controller::new(&Settings { max_requests: 1, ..Settings::default() }, now);
//! let call = Request::new(Class::Call, Tenant(7));
//! let Decision::Admitted(first) = controller.admit(now, call, || "first") else { panic!() };
//! let Decision::Rejected(second) = controller.admit(now, call, || "second") else { panic!() };
//! assert_eq!(second.limit, Limit::Requests);
//! controller.release(now, first);
//! ```

#![warn(missing_docs)]

mod adaptive;
mod budget;
mod class;
mod condition;
mod controller;
mod gate;
mod limit;
mod links;
mod load;
mod memory;
mod queue;
mod rate;
mod request;
mod retries;

pub use class::{Class, Rules, Scope, Settings, TASK_BYTES};
pub use condition::{Condition, Span, Stamina};
pub use controller::{Backlog, CatchUpWindows, Controller, WORK_PER_CALL};
pub use limit::Limit;
pub use load::{Load, StandingDelay};
pub use memory::Memory;
pub use request::{Decision, Grant, Priority, Rejected, Request};
pub use retries::Refusals;
