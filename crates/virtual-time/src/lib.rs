//! Virtual time and seeded random numbers for code that knows of neither, and a network in memory. It is only for tests.
//!
//! A program that links this crate has its own `clock_gettime`, `epoll_wait` and `getrandom`. On a thread that [`run`] has
//! started, the clocks stand still while any task can run, and then jump to the next timer. Other threads notice nothing.
//! See journal/testing/a-rig-in-virtual-time.md.
//!
//! The work must stay on that thread. Files and loopback sockets work, and take no time. A `select!` that is not `biased`
//! draws on a counter of the whole process, and so spoils a replay.

#![warn(missing_docs)]

mod clock;
mod pipe;

pub use clock::{hold_up, run};
pub use pipe::{Way, pipe};
