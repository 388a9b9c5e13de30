//! What can be done to a demo. One type serves the command line, the control socket and the console.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Region;

/// Something that can be done to a demo's network or to one of its nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Subcommand)]
#[serde(tag = "fault", rename_all = "kebab-case")]
pub enum Fault {
    /// Cut a region off from all the others, silently
    Dark {
        /// The region, such as us-east
        region: Region,
    },
    /// Add MS to every round trip between a region and the others (0 undoes it)
    Slow {
        /// The region, such as us-east
        region: Region,
        /// Milliseconds, half of them in each direction
        ms: u32,
    },
    /// Cut the link between two regions, silently
    Cut {
        /// The region at one end
        a: Region,
        /// The region at the other end
        b: Region,
        /// Lose only what A sends to B
        #[arg(long)]
        #[serde(default)]
        one_way: bool,
    },
    /// Lose this share of the packets between all regions, each way (0 undoes it)
    Loss {
        /// From 0 to 100, such as 0.5. docs/demo.md says how loss is modelled
        percent: f64,
    },
    /// Cap what a region sends to the others, and what it receives
    Bandwidth {
        /// The region, such as us-east
        region: Region,
        /// Mbit/s in each direction, for all its nodes together
        mbit: f64,
    },
    /// End every network fault. Nodes stay as they are
    Heal,
    /// Kill a node or a gateway with SIGKILL
    Kill {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
    /// Kill a node and delete its freshness counter, as a reboot does. It recovers when it is started
    PowerOff {
        /// A name from cluster.json, such as us-east-1
        node: String,
    },
    /// Freeze a node or a gateway with SIGSTOP
    Pause {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
    /// Stall a node's disk: its next fsync hangs, while the rest of it runs on
    Stall {
        /// A name from cluster.json, such as us-east-1
        node: String,
    },
    /// Take a part of a node's or a gateway's CPU away, by freezing it for that part of every 100 ms
    Throttle {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
        /// How much it loses, from 1 to 99
        percent: u32,
    },
    /// Wake a paused node or gateway, or end its stall or throttle
    Resume {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
    /// Start a node or a gateway that is down. Returns once it listens, which may be before it is ready
    Start {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
    /// Kill a node or a gateway, and start it again
    Restart {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
    /// Kill a node and empty its data folder, or kill a gateway and delete its commit list
    Wipe {
        /// A name such as us-east-1 or us-east-gateway
        node: String,
    },
}

impl Fault {
    /// The regions that it names.
    pub(crate) fn regions(&self) -> Vec<Region> {
        match *self {
            Fault::Dark { region } | Fault::Slow { region, .. } | Fault::Bandwidth { region, .. } => {
                vec![region]
            }
            Fault::Cut { a, b, .. } => vec![a, b],
            _ => Vec::new(),
        }
    }
}

/// Says what holds once the fault has taken effect.
impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dark { region } => write!(f, "{region} is dark"),
            Self::Slow { region, ms } => write!(f, "round trips to {region} take {ms} ms longer"),
            Self::Cut { a, b, one_way: true } => write!(f, "what {a} sends to {b} is lost"),
            Self::Cut { a, b, one_way: false } => write!(f, "the link between {a} and {b} is cut"),
            Self::Loss { percent } => write!(f, "{percent}% of packets between regions are lost"),
            Self::Bandwidth { region, mbit } => write!(f, "{region} is capped at {mbit} Mbit/s each way"),
            Self::Heal => write!(f, "the network is healed"),
            Self::Kill { node } => write!(f, "{node} is killed"),
            Self::PowerOff { node } => write!(f, "{node} is killed and its freshness counter is deleted"),
            Self::Pause { node } => write!(f, "{node} is paused"),
            Self::Stall { node } => write!(f, "{node}'s disk is stalled"),
            Self::Throttle { node, percent } => write!(f, "{node} loses {percent}% of its CPU"),
            Self::Resume { node } => write!(f, "{node} is resumed"),
            Self::Start { node } => write!(f, "{node} is started"),
            Self::Restart { node } => write!(f, "{node} is restarted"),
            Self::Wipe { node } if node.ends_with("gateway") => {
                write!(f, "{node} is killed and its list is deleted")
            }
            Self::Wipe { node } => write!(f, "{node} is killed and its folder is empty"),
        }
    }
}
