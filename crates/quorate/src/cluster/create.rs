//! `quorate cluster create`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use quorate_node::{Config, Created, create_cluster};

use crate::output::{remark, say};

/// Create a new cluster from its founders, which must all be running with empty disks
///
/// It is safe to interrupt, to repeat, and to run on several machines at once. If any founder or seed
/// already belongs to a cluster, it says so, changes nothing, and succeeds.
#[derive(clap::Args)]
pub struct Args {
    /// Any founder's configuration. The command shows that founder's certificate to the others
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How long to wait for founders that are not running yet
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    let report = |obstacle: &str| remark!("waiting, since {obstacle}");
    let creation = create_cluster(&config, Duration::from_secs(args.wait), report);
    match crate::block_on(async { creation.await.map_err(|why| anyhow!(why)) })? {
        Created::Now => {
            say!("Created cluster {}. `quorate status --wait` returns once it serves.", config.cluster.id)?
        }
        Created::Already(address) => {
            say!("Cluster {} is already created, as {address} says. Nothing changed.", config.cluster.id)?
        }
    }
    Ok(())
}
