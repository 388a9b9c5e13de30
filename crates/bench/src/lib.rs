//! Benchmarks that see only the public API. `docs/performance.md` has their rules.
//!
//! A `scenario` writes a schedule; `load` keeps to it; the `mail` and `hot` workloads turn each
//! arrival into calls by `client`, and check the answers; `report` says what came of it.

#![warn(missing_docs)]

mod bursts;
mod client;
mod cores;
mod geography;
mod hot;
mod load;
mod lone_node;
mod mail;
mod memory_limit;
mod meter;
mod options;
mod report;
mod scenario;
mod share;
mod site;

pub use report::Report;
pub use scenario::Benchmark;
