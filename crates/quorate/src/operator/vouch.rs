//! `quorate vouch`.

use anyhow::Result;

use crate::client::Target;
use crate::output::say;

/// Let a node that cannot reach enough peers to recover go back to work on its own disk.
///
/// After a reboot a node cannot tell its own disk from an older copy, so it first compares notes
/// with its peers. This is your word that the disk is the very one that the node last wrote, and is
/// intact. NEVER vouch for a restored backup or snapshot: acknowledged writes could be lost.
#[derive(clap::Args)]
pub struct Args {
    /// The node's name. With --endpoint, give that node's own address
    node: String,
    /// The code from the node's log, which a node that takes tokens asks for when it has no majority
    #[arg(long)]
    code: Option<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { node, code, target }: Args) -> Result<()> {
    let query = code.map(|code| format!("?code={code}")).unwrap_or_default();
    match target.via(&node).connect()?.post(&format!("/admin/vouch{query}"), &node)? {
        0_usize => say!("nothing changed: {node} has no recovering replica with data on its disk")?,
        replicas => say!("{node} is back in good standing in {replicas} shards")?,
    }
    Ok(())
}
