//! `quorate bench`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use quorate_bench::Benchmark;

use crate::output::{print, remark, say};

/// Measure a cluster through its public API, and check every answer
///
/// Load is open-loop: latency runs from when an operation was due, and a failure counts as the
/// slowest. Exits with an error if any answer was wrong.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Print the report as JSON, with every region and every second. The table goes to stderr
    #[arg(long, global = true, help_heading = "The report")]
    json: bool,
    /// Also write the report as a web page with plots
    #[arg(long, global = true, help_heading = "The report", value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also exit with an error if a figure has missed its target. Only `strain` and `slow` have targets
    #[arg(long, global = true, help_heading = "The report")]
    strict: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = crate::stop_signal()?;
    let mut report = tokio::select! {
        report = args.benchmark.run() => report?,
        () = stop => {
            bail!("interrupted. A demo that was running already may be left with a fault: see `quorate fault heal`")
        }
    };
    report.command = command_line();
    if args.json {
        remark!("{}", report.to_string().trim_end());
        say!("{}", report.json())?;
    } else {
        print(&report)?;
    }
    if let Some(path) = &args.html {
        crate::output::write_file(path, report.html())?;
    }
    report.verdict()?;
    if args.strict { report.verdict_on_targets() } else { Ok(()) }
}

/// Reports get passed around, so a token is left out, and so are long lists of addresses or files.
fn command_line() -> String {
    let (mut line, mut hide_next) = (String::from("quorate"), false);
    for word in std::env::args_os().skip(1).take(48) {
        let word = word.to_string_lossy();
        let hidden = hide_next || word.starts_with("--token=") || word.len() > 120;
        line = format!("{line} {}", if hidden { "..." } else { &word });
        hide_next = word == "--token";
    }
    line
}
