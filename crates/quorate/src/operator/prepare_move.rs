//! `quorate prepare-move`.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use quorate_node::Config;

use crate::output::say;

/// Mark a stopped node's data folder before it is copied to another machine.
///
/// If the old machine is started again by mistake, it then votes on nothing until it has heard from the other
/// regions where the node is now. Stop the node, and run this on its machine, as its user. It deletes nothing. If you
/// call the move off, start the node again: it recovers as after a reboot, but nobody can vouch for it.
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    quorate_node::prepare_move(&config).map_err(|error| {
        anyhow!("{error}.\nThe folder has not been marked. The node must be stopped first.")
    })?;
    say!(
        "Copy {} to the new machine of {} now, and then delete it here.",
        config.data.display(),
        config.name
    )?;
    Ok(())
}
