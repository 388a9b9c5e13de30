//! `quorate gateway`

use anyhow::Result;

/// Serve the API on loopback, for the application on this machine
///
/// Point Google's clients at it with DATASTORE_EMULATOR_HOST. It holds the TLS settings and the token, makes
/// each commit apply once, and takes each call to a healthy node. Run one on each machine or in each pod, and
/// never put several behind a balancer.
///
/// It stops gracefully on SIGTERM or Ctrl-C. RUST_LOG=debug logs more.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: quorate_gateway::Options,
    /// Log one JSON object per line
    #[arg(long)]
    log_json: bool,
}

pub fn run(args: Args) -> Result<()> {
    crate::node::start_logging(args.log_json);
    crate::node::stop_at_any_panic();
    crate::allocator::keep_freed_memory();
    quorate_gateway::run(args.options, crate::stop_signal)
}
