//! `quorate top`.

use anyhow::Result;
use quorate_api::admin::top::{Call, Load, Mean, Process, Time, Top};

use crate::client::Target;
use crate::output::{print_json, print_table};

/// Show who makes the load, and where the time of calls goes
///
/// It covers the last 5 to 10 seconds of the whole cluster: the costliest groups, shapes of queries, projects and shards,
/// the nodes and gateways that are worst off, and the slowest calls. It shows users' keys, so it needs an admin's token.
#[derive(clap::Args)]
pub struct Args {
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
    /// The most rows of each table
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=100))]
    rows: u8,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: &Args) -> Result<()> {
    let top: Top = args.target.connect()?.get(&format!("/admin/top?rows={}", args.rows))?;
    if args.json { print_json(&top) } else { print_table(lines(&top)) }
}

fn lines(top: &Top) -> Vec<String> {
    const LOAD: &str = "SHARE\tCPU MS/S\tREADS/S\tWRITES/S\tMOSTLY AT";
    const PROCESS: &str = "BUSY\tLATE\tREADS/S\tMEAN READ\tCOMMITS/S\tMEAN COMMIT";
    let Load { reads, writes, .. } = top.total;
    let mut lines = vec![format!(
        "{} reads and {} writes a second, in the last 5 to 10 s",
        figure(reads),
        figure(writes)
    )];
    lines.extend(top.findings.iter().cloned());
    lines.extend(top.findings.is_empty().then(|| "Nothing stands out.".into()));
    lines.extend(top.silent.iter().map(|(node, why)| format!("{node} is left out: {why}")));
    let node = |it: &Process| format!("{}\t{}\t{}", process(it), disk(it.sync_ms), disk(it.cold_read_ms));
    let tables: [(String, Vec<String>); 7] = [
        (format!("{LOAD}\tSHARD\tPROJECT\tGROUP"), top.groups.iter().map(load).collect()),
        (format!("{LOAD}\tSHAPE"), top.shapes.iter().map(load).collect()),
        (format!("{LOAD}\tPROJECT"), top.projects.iter().map(load).collect()),
        (format!("{LOAD}\tSHARD"), top.shards.iter().map(load).collect()),
        (format!("NODE\t{PROCESS}\tSYNC\tCOLD READ"), top.nodes.iter().map(node).collect()),
        (format!("GATEWAY\t{PROCESS}"), top.gateways.iter().map(process).collect()),
        ("SLOWEST CALL\tAT\tTOOK\tOUTCOME\tROOT\tWHAT".into(), top.slowest.iter().map(call).collect()),
    ];
    for (heading, rows) in tables.into_iter().filter(|(_, rows)| !rows.is_empty()) {
        lines.extend([String::new(), heading].into_iter().chain(rows));
    }
    lines
}

fn figure(number: f64) -> String {
    format!("{number:.*}", usize::from(number > 0.0 && number < 10.0))
}

/// The name comes last, since it can be long.
fn load(it: &Load) -> String {
    let [share, cpu, reads, writes] = [100.0 * it.share, it.cpu_ms, it.reads, it.writes].map(figure);
    let place =
        it.group.as_ref().map(|group| format!("{}\t{}\t", group.shard, group.project)).unwrap_or_default();
    format!("{share}%\t{cpu}\t{reads}\t{writes}\t{}\t{place}{}", it.node, it.name)
}

fn process(it: &Process) -> String {
    let mean = |it: &Mean| {
        if it.rate > 0.0 { format!("{}\t{}", figure(it.rate), time(&it.time)) } else { "0\t-".into() }
    };
    format!(
        "{}\t{:.0}%\t{:.0}%\t{}\t{}",
        it.name,
        100.0 * it.busy,
        100.0 * it.late,
        mean(&it.reads),
        mean(&it.commits)
    )
}

fn time(Time { ms, spent }: &Time) -> String {
    let parts = Vec::from_iter(spent.iter().take(3).map(|(wait, ms)| format!("{wait} {}", figure(*ms))));
    format!("{} ms ({})", figure(*ms), parts.join(", "))
}

fn disk(times: Option<[f64; 2]>) -> String {
    times.map_or("-".into(), |[mean, longest]| format!("{} ms, up to {}", figure(mean), figure(longest)))
}

fn call(it: &Call) -> String {
    let node = it.node.as_ref().map(|node| format!(" > {node}")).unwrap_or_default();
    format!("{}\t{}{node}\t{}\t{}\t{}\t{}", it.id, it.at, time(&it.time), it.outcome, it.root, it.what)
}
