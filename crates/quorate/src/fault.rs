//! `quorate fault`.

use std::path::PathBuf;

use anyhow::Result;
use quorate_lab::{Cluster, Fault};

use crate::output::say;

/// Break a running demo, or mend it
///
/// Returns once the fault has taken effect. Network faults act between regions: a region's own
/// clients still reach it. They add up until `heal`.
#[derive(clap::Args)]
pub struct Args {
    /// The demo's folder
    #[arg(long, global = true, default_value = quorate_lab::DEFAULT_DIR)]
    dir: PathBuf,
    #[command(subcommand)]
    fault: Fault,
}

pub async fn run(args: Args) -> Result<()> {
    Cluster::attach(&args.dir).await?.inject(args.fault.clone()).await?;
    say!("{}", args.fault)
}
