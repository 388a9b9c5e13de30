//! What a demo says about each of its nodes.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::Region;

/// One line of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// The region's name and a number from 1: `us-east-1`.
    pub name: String,
    /// The node's region.
    pub region: Region,
    /// Where clients connect: host:port.
    pub endpoint: String,
    /// Absent while the node is down.
    pub pid: Option<u32>,
    /// The node's data folder, as an absolute path.
    pub data: PathBuf,
    /// Whether it is running, and whether a fault holds it.
    pub state: NodeState,
    /// Where other nodes connect: host:port.
    pub peer: String,
    /// Its configuration file.
    pub config: PathBuf,
    /// The file that it logs to.
    pub log: PathBuf,
}

/// What the demo has done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    /// Its process runs.
    Running,
    /// Its process is frozen.
    Paused,
    /// Its process runs, but its disk hangs.
    Stalled,
    /// It has no process.
    Down,
}
