//! `quorate prepare-move`.

use std::path::PathBuf;

use anyhow::{Result, anyhow};

use crate::output::say;

/// Mark a stopped node's data folder before it is copied to another machine.
///
/// If the old machine is started again by mistake, its node then refuses to start. Stop the node, and run this on
/// its machine, as its user or as root. It deletes nothing.
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Call the move off. The node then recovers as after a reboot, but nobody can vouch for it
    #[arg(long)]
    cancel: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let config = super::load_as_owner(&args.config)?;
    quorate_node::prepare_move(&config, args.cancel).map_err(|error| {
        anyhow!("{error}.\nDo not copy the folder until this has succeeded. The node must be stopped first.")
    })?;
    if args.cancel {
        say!("{} may start here again. Delete any copy of its folder.", config.name)?;
        return Ok(());
    }
    say!(
        "Copy {} to the new machine of {} now, and then delete it here.",
        config.data.display(),
        config.name
    )?;
    Ok(())
}
