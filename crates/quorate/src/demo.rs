//! `quorate demo`.

use anyhow::Result;
use quorate_lab::{Demo, DemoOptions};
use tokio::signal::unix::{SignalKind, signal};

/// Run five regions on this machine, behind an emulated WAN
///
/// Each node is a process with its own sockets and folder. Data is kept across restarts. When the
/// nodes are ready they are listed in DIR/cluster.json. Stop with Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: DemoOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let demo = Demo::start(args.options).await?;
    interrupt.recv().await;
    drop(demo);
    Ok(())
}
