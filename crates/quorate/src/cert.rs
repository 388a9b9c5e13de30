//! `quorate cert`

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quorate_node::{check_certificate_request, issue_certificate, issue_certificate_for_clients};

use crate::output::say;

/// Nothing relies on expiry to revoke a certificate, and a cluster whose certificates have expired stops.
pub const DEFAULT_DAYS: u16 = 50 * 365;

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
    /// The folder with the authority (ca.pem, ca.key), where NODE.pem and NODE.key go [default: the
    /// current folder if it has ca.key, and otherwise certs]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// First make a new authority in that folder. Nodes that trust another one refuse its certificates
    #[arg(long)]
    new_authority: bool,
    /// A name or an address that clients dial, if the certificate is to serve them too. May be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// Make a certificate that only proves its hosts to clients, as for a load balancer. Without this
    /// flag, whoever holds the certificate can join the cluster as a node
    #[arg(long, requires = "hosts")]
    clients_only: bool,
    /// How long they are valid
    #[arg(long, default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let usual = || if Path::new("ca.key").exists() { "." } else { "certs" }.into();
    let dir = args.dir.clone().unwrap_or_else(usual);
    let cannot = |node: &str| format!("cannot make a certificate for {node}");
    for node in &args.nodes {
        check_certificate_request(&dir, &args.cluster, node, &args.hosts, args.clients_only)
            .with_context(|| cannot(node))?;
    }
    if args.new_authority {
        quorate_node::create_authority(&dir, &args.cluster).context("cannot make an authority")?;
    }
    let issue = if args.clients_only { issue_certificate_for_clients } else { issue_certificate };
    for node in &args.nodes {
        let files = issue(&dir, &args.cluster, node, &args.hosts, args.days).with_context(|| cannot(node))?;
        say!("{node}: ca = {:?}, cert = {:?}, key = {:?}", files.ca, files.cert, files.key)?;
    }
    Ok(())
}
