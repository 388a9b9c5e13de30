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

impl NodeInfo {
    /// The code that the node has last written to its log, for `quorate vouch` or `quorate cluster salvage`.
    pub fn last_code(&self) -> Option<String> {
        let log = std::fs::read(&self.log).ok()?;
        let log = String::from_utf8_lossy(&log);
        Some(log.rsplit_once("add --code ")?.1.chars().take_while(char::is_ascii_hexdigit).collect())
    }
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
