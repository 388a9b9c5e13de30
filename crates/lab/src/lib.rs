//! A cluster of several regions on one machine, behind an emulated WAN.
//!
//! [`Demo::start`] runs one for as long as the value lives; [`Cluster::attach`] finds one that
//! another process runs. Both give a [`Cluster`], which lists nodes, injects faults and reads the
//! WAN's byte counters. This crate knows the nodes only as a user does: by their command line,
//! configuration file and ports.

#![warn(missing_docs)]

mod child_demo;
mod cluster;
mod control;
mod demo;
mod fault;
mod gateways;
mod layout;
mod load;
mod node_config;
mod node_info;
mod options;
mod ports;
mod probe;
mod process;
mod region;
mod secrets;
mod served;
mod stall;
mod supervisor;
mod sys;
mod throttle;
mod wan;

pub use child_demo::ChildDemo;
pub use cluster::{Cluster, Traffic};
pub use demo::Demo;
pub use fault::Fault;
pub use gateways::GatewayInfo;
pub use layout::write_secret;
pub use node_info::{NodeInfo, NodeState};
pub use options::{DEFAULT_DIR, DemoOptions};
pub use probe::{get, metric};
pub use region::{MAX_REGIONS, Region};
pub use secrets::Credentials;
pub use served::{DEFAULT_SERVE_DIR, Served};
pub use sys::prefer_this_thread;
