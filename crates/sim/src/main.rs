//! The simulator's command line.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use quorate_protocol::Quorum;
use quorate_protocol::rules::{self, Rule};
use quorate_sim::model::Check;
use quorate_sim::random::Plan;
use quorate_sim::script::Script;
use quorate_sim::sweep::Sweep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tries to break Quorate's protocol.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// Switch off one safety rule, to see whether the checks notice.
    #[arg(long, global = true, value_parser = rule)]
    without: Option<Rule>,
    #[arg(long, global = true, default_value_t = 4)]
    threads: usize,
    /// The number of regions in random runs: 1, 3, 5 or 7.
    #[arg(long, global = true, default_value = "5", value_parser = quorum)]
    regions: Quorum,
    /// Make random runs longer, and fill them with reboots and old disks.
    #[arg(long, global = true)]
    reboots: bool,
}

fn quorum(count: &str) -> Result<Quorum, String> {
    count.parse::<usize>().map_err(|error| error.to_string())?.try_into()
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and count the paths that they take.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Stop after this many have failed.
        #[arg(long, default_value_t = 20)]
        failures: usize,
        /// In place of random runs, play the scripts under this folder with chance added.
        #[arg(long)]
        shake: Option<PathBuf>,
    },
    /// Run one seed, and print everything that happens.
    Trace {
        seed: u64,
        /// First drop the faults that its failure does not need.
        #[arg(long)]
        shrink: bool,
    },
    /// Play a script, and print it with the output that it gives.
    Script { path: PathBuf },
    /// Check the models exhaustively.
    Models {
        /// Also those that take minutes.
        #[arg(long)]
        long: bool,
    },
}

fn rule(name: &str) -> Result<Rule, String> {
    let named = Rule::ALL.iter().find(|rule| format!("{rule:?}") == name);
    named.copied().ok_or_else(|| format!("the rules are {:?}", Rule::ALL))
}

fn main() -> ExitCode {
    let Args { command, without, threads, regions, reboots } = Args::parse();
    let draw =
        |seed| if reboots { Plan::among_reboots(regions, seed) } else { Plan::draw_for(regions, seed) };
    rules::switch_off(without);
    let passed = match command {
        Command::Seeds { count, first, failures, shake } => seeds(
            &Sweep { seeds: first..first + count, threads, without, most_failures: failures },
            draw,
            shake.as_deref(),
        ),
        Command::Trace { seed, shrink } => {
            let plan = draw(seed);
            trace(if shrink { plan.shrink() } else { plan })
        }
        Command::Script { path } => script(&path),
        Command::Models { long } => {
            let checks = Check::SHORT.iter().chain(Check::LONG.iter().filter(|_| long));
            checks.filter(|check| !model(check, without, threads)).count() == 0
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn seeds(sweep: &Sweep, draw: impl Fn(u64) -> Plan + Sync, shake: Option<&Path>) -> bool {
    let findings = shake.map_or_else(|| Ok(sweep.planned_runs(draw)), |folder| sweep.shaken_scripts(folder));
    let Ok(findings) = findings.inspect_err(|error| println!("cannot read the scripts: {error}")) else {
        return false;
    };
    println!("{:>9} {:>12}  path", "runs", "times");
    findings.paths.iter().for_each(|(path, (runs, times))| println!("{runs:9} {times:12}  {path}"));
    findings.failures.iter().for_each(|(seed, failure)| println!("seed {seed}: {failure}"));
    println!("{} of {} seeds failed", findings.failures.len(), findings.runs);
    findings.failures.is_empty()
}

fn trace(plan: Plan) -> bool {
    let outcome = plan.run(true);
    println!("{plan:?}\n{}\n{}", outcome.trace.join("\n"), outcome.failure.as_deref().unwrap_or("passed"));
    outcome.failure.is_none()
}

fn script(path: &Path) -> bool {
    let text = fs::read_to_string(path).map_err(|error| format!("cannot read {}: {error}", path.display()));
    let played = text.and_then(|text| Script::play(&text));
    played.map(|played| print!("{played}")).map_err(|failure| println!("{failure}")).is_ok()
}

fn model(check: &Check, without: Option<Rule>, threads: usize) -> bool {
    let verdict = check.run(without, threads);
    println!(
        "{check:?}: {} states: {}",
        verdict.states,
        verdict.counterexample.as_deref().unwrap_or("holds")
    );
    verdict.counterexample.is_none()
}
