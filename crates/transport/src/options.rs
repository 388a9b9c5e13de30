//! What the transport needs of a node's configuration.

use std::net::SocketAddr;
use std::path::PathBuf;

use quorate_protocol::RegionId;
use serde::{Deserialize, Serialize};

/// Who this process is, and how it reaches other nodes.
pub struct Options {
    /// The node's name.
    pub name: String,
    /// The node's region.
    pub region: RegionId,
    /// The peer addresses at which it expects to be reachable, the likelier first.
    pub addresses: Vec<String>,
    /// The cluster that it belongs to.
    pub shape: Shape,
    /// A SOCKS proxy for connections to other regions. The demo adds the WAN's delay there.
    pub proxy: Option<SocketAddr>,
    /// The congestion control of the connections that carry votes.
    pub stream_congestion: Congestion,
    /// Without these, connections are not encrypted and nobody's name is proven.
    pub tls: Option<TlsFiles>,
}

/// What all nodes of a cluster must agree on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The cluster's name.
    pub id: String,
    /// The regions' names, in the order of their numbers.
    pub regions: Vec<String>,
    /// The number of shards.
    pub shards: u16,
    /// The number of partitions.
    pub partitions: u16,
}

/// The files of a node's certificate for other nodes, in PEM format.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities whose certificates this node accepts.
    pub ca: PathBuf,
    /// This node's certificate.
    pub cert: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
}

/// TCP's congestion control. journal/network/links.md compares the two.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Congestion {
    /// BBR, which keeps its rate when packets are lost.
    #[default]
    Bbr,
    /// CUBIC, which has the steadier latency on paths that lose nothing.
    ///
    /// There it adds 3 ms at p99 to a stream of 1 MB/s, and BBR 52. It is not the default because 1% of loss makes that 27 s.
    /// Choose it only for links that lose nothing.
    Cubic,
}

/// When votes are sent again over spare connections. journal/network/lossy-links.md has what that buys.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Copies {
    /// While the kernel reports that the link loses packets.
    #[default]
    OnLoss,
    /// At all times, for paths whose losses the kernel cannot see, such as those through a proxy.
    ///
    /// At 1% of loss, copies take a commit's p99 from 134 ms over the floor to 44. This is not the default because they add
    /// 40% to what a node sends, and gain nothing without loss.
    Always,
    /// At no time, which saves those bytes and gives up that latency. Choose it for links that lose packets because they are full.
    Never,
}

/// Names end up in file names and in certificates, so they are held to the rules of a DNS label.
pub fn check_name(what: &str, name: &str) -> Result<(), String> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    if plain && (1..=63).contains(&name.len()) && !name.starts_with('-') && !name.ends_with('-') {
        return Ok(());
    }
    Err(format!("{what} must be 1 to 63 letters, digits and inner hyphens, which {name:?} is not"))
}

/// Checks the form of a peer address.
pub fn check_address(address: &str) -> Result<(), String> {
    match address.rsplit_once(':') {
        Some((host, port)) if (1..=253).contains(&host.len()) && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(format!("{address:?} is not an address of the form host:port")),
    }
}
