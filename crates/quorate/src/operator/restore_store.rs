//! `quorate restore-store`.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use quorate_lab::Served;

use crate::output::say;

const MAX_LOSSES_SHOWN: usize = 20;

/// Put back the stores that a node set aside as damaged, with whatever of them can be read.
///
/// A node normally recovers from the other regions, and then deletes the damaged store. You need this
/// only if it cannot, because too many of them have lost their stores too. Stop the node, and run this on
/// its machine, as its user or as root. It needs room for a copy of the store, and deletes nothing. The node then
/// counts as one with an old disk: it compares all that it has with its peers before it votes.
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE", required_unless_present = "dir")]
    config: Option<PathBuf>,
    /// The folder of `quorate serve`, in place of a configuration
    #[arg(long, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// A store that has been moved out of the data folder. Those that are in it are always used
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let config = match &args.config {
        Some(file) => super::load_as_owner(file)?,
        None => quorate_node::Config::standalone(args.dir.as_deref(), None),
    };
    if let Some(dir) = args.dir.as_deref().filter(|dir| Served::is_foreign(dir)) {
        ensure!(
            quorate_node::has_any_store(dir),
            "{} has no data of `quorate serve`. Nothing was changed. Give the --dir that it ran with",
            dir.display()
        );
    }
    let restored = quorate_node::restore_store(&config, args.from.as_deref()).map_err(|error| {
        anyhow!(
            "{}.\nNo store was restored, and none was deleted. If this one cannot be read, run the \
             command on another machine that has set its store aside.",
            error.cause()
        )
    })?;
    say!("{} has a store again, with {} groups.", config.name, restored.groups)?;
    let sources = Vec::from_iter(restored.sources.iter().map(|path| path.display().to_string()));
    say!("It has the newest of each that could be read in {}.", sources.join(" and "))?;
    if !restored.losses.is_empty() {
        say!("These could not be read. Each comes back only if another region has it:")?;
    }
    for loss in restored.losses.iter().take(MAX_LOSSES_SHOWN) {
        say!("  {loss}")?;
    }
    if restored.losses.len() > MAX_LOSSES_SHOWN {
        say!("  and {} more", restored.losses.len() - MAX_LOSSES_SHOWN)?;
    }
    if config.cluster.regions.len() == 1 {
        let loss = if restored.shards_with_lost_writes > 0 {
            "Acknowledged writes may be missing, and so may revocations of tokens. "
        } else {
            ""
        };
        return say!("{loss}The node serves this store when it is next started.");
    }
    if restored.shards_with_lost_writes > 0 {
        say!(
            "In {} shards it may lack votes, and counts as a lost disk. With a majority of such disks a shard waits for \
             `quorate cluster salvage`.",
            restored.shards_with_lost_writes
        )?;
    }
    if let Some(displaced) = restored.displaced {
        say!("The store that was in use is kept in {}.", displaced.display())?;
    }
    say!("Restore every other node that has set its store aside, and only then start them.")?;
    Ok(())
}
