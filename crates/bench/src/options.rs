//! The flags that all benchmarks share.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quorate_lab::DemoOptions;

/// Stands in for `--dir` when it is not given.
pub const TEMPORARY: &str = "temporary";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The cluster (by default a new demo, removed afterwards)")]
#[command(mut_arg("dir", |dir| dir.default_value(TEMPORARY).help(
    "Use the demo or the `quorate serve` that runs in DIR, or else start a demo there and keep its data"
)))]
#[command(mut_arg("gateways", |gateways| gateways.help("Fail, and do not call the nodes, if the demo has no gateways")))]
pub struct SiteOptions {
    /// Call these nodes or gateways instead of a demo's. An address with no region is in the last one named, or serves all if it is alone
    #[arg(long, value_name = "REGION=HOST:PORT,...", value_delimiter = ',', conflicts_with = "DemoOptions")]
    pub endpoints: Vec<String>,
    /// Call the demo's nodes, and not its gateways. That is also done if the demo or --server has no gateways
    #[arg(long, conflicts_with = "gateways")]
    pub direct: bool,
    /// Connect with TLS, and trust this certificate authority
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,
    /// A bearer token that may read and write the project `bench`
    #[arg(long, env = "QUORATE_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Have this `quorate` binary run the demo, so that the same load generator measures another version
    #[arg(long, value_name = "FILE", conflicts_with = "endpoints")]
    pub server: Option<PathBuf>,
    #[command(flatten)]
    pub demo: DemoOptions,
    /// Decides the data and the arrivals [default: a fresh one]
    #[arg(long, help_heading = "The load generator")]
    pub seed: Option<u32>,
    /// Threads that send load [default: one for each core, or for each six beside a demo; each two with --overload]
    #[arg(long, help_heading = "The load generator", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// What falls due within this many microseconds leaves together, in fewer packets. A busy thread waits for up to 1 ms. The wait counts as latency
    #[arg(long, help_heading = "The load generator", value_name = "TIME", default_value_t = 150)]
    pub gather_us: u16,
}

pub fn rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!((0.0..=1e8).contains(&rate), "expected a number from 0 to 100 million");
    Ok(rate)
}

/// A length of time in seconds, up to a day.
pub fn seconds() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=86_400)
}
