//! What a node's workers and a gateway's threads have in common. Each runs events to completion, in *turns*.
//!
//! [`admission`] decides how much work starts in a turn, and [`batch_window`] how long the thread rests after it.
//! [`attention`] notices when the thread or its machine has been held up. [`cpu`] and [`memory`] measure what the
//! machine gives the process, and [`chores`] keeps the failures of its background work. [`pulse`] tells the
//! operator how busy and how late the thread is.

pub mod admission;
pub mod attention;
pub mod batch_window;
pub mod chores;
pub mod cpu;
pub mod memory;
pub mod pulse;
