//! `quorate restore-store`.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use quorate_node::Config;

use crate::output::say;

const MAX_LOSSES_SHOWN: usize = 20;

/// Put back a store that a node set aside as damaged, with whatever of it can be read.
///
/// A node normally recovers from the other regions, and then deletes the damaged store. You need this
/// only if it cannot, because too many of them have lost their stores too. Stop the node, and run this on
/// its machine, as its user. It needs room for a copy of the store, and deletes nothing. The node then
/// counts as one with an old disk: it compares all that it has with its peers before it votes.
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder of the store to put back [default: the oldest that was set aside in the data folder]
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    let restored = quorate_node::restore_store(&config, args.from.as_deref()).map_err(|error| {
        anyhow!(
            "{}.\nNo store was restored, and none was deleted. If this one cannot be read, run the \
             command on another machine that has set its store aside.",
            error.cause()
        )
    })?;
    say!("{} has a store again, with {} groups.", config.name, restored.groups)?;
    if !restored.losses.is_empty() {
        say!("These could not be read. Each comes back only if another region has it:")?;
    }
    for loss in restored.losses.iter().take(MAX_LOSSES_SHOWN) {
        say!("  {loss}")?;
    }
    if restored.losses.len() > MAX_LOSSES_SHOWN {
        say!("  and {} more", restored.losses.len() - MAX_LOSSES_SHOWN)?;
    }
    if let Some(displaced) = restored.displaced {
        say!("The store that was in use is kept in {}.", displaced.display())?;
    }
    say!("Restore every other node that has set its store aside, and only then start them.")?;
    Ok(())
}
