//! `quorate cert`

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::output::say;

pub const DEFAULT_DAYS: u16 = 730;

/// Make or renew certificates for TLS between nodes
///
/// Each admits one node to one cluster. A running node uses new files for its next connections.
#[derive(clap::Args)]
pub struct Args {
    /// The nodes' names
    #[arg(required = true)]
    nodes: Vec<String>,
    /// The cluster's id, as in the nodes' configuration
    #[arg(long, value_name = "ID")]
    cluster: String,
    /// Where NODE.pem and NODE.key go. The authority there (ca.pem, ca.key) is made if it is missing
    #[arg(long, default_value = "certs")]
    dir: PathBuf,
    /// A name or an address that clients dial, if the certificate is to serve them too. May be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// How long they are valid
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

pub fn run(args: &Args) -> Result<()> {
    for node in &args.nodes {
        let files = quorate_node::issue_certificate(&args.dir, &args.cluster, node, &args.hosts, args.days)
            .with_context(|| format!("cannot make a certificate for {node}"))?;
        say!("{node}: ca = {:?}, cert = {:?}, key = {:?}", files.ca, files.cert, files.key)?;
    }
    Ok(())
}
