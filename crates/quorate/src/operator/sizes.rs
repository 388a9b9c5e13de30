//! `quorate sizes`.

use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::DecimalBytes;
use quorate_api::admin::sizes::{KindSize, ShardSize, SizeReport};

use crate::client::Target;
use crate::output::{print_json, print_table, show_name};

/// Show what fills the disks: the size of each project's kinds, or each shard's size and load
///
/// The sizes are estimates for one replica, before compression. The nodes begin to measure when they are first asked, which
/// takes seconds in a small cluster, and about an hour with terabytes on each node.
#[derive(clap::Args)]
pub struct Args {
    /// List the shards, with their load in the region of the node that is asked
    #[arg(long)]
    shards: bool,
    /// Wait up to this long for all shards to be measured, and then show an estimate from those that are
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    wait: u64,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: &Args) -> Result<()> {
    let (client, began) = (args.target.connect()?, Instant::now());
    let report = loop {
        let report: SizeReport = client.get("/admin/sizes")?;
        if report.shards.len() == usize::from(report.all_shards) || began.elapsed().as_secs() >= args.wait {
            break report;
        }
        std::thread::sleep(Duration::from_millis(500));
    };
    if args.json {
        return print_json(&report);
    }
    let [groups, read] = [|it: &ShardSize| it.groups, |it: &ShardSize| it.groups_read]
        .map(|count| report.shards.iter().map(count).sum::<u64>());
    let mut lines = vec![format!(
        "{} has measured {} of {} shards since {}, by reading {read} of their {groups} groups.",
        report.region,
        report.shards.len(),
        report.all_shards,
        humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + Duration::from_micros(report.time)),
    )];
    lines.extend(report.silent.iter().map(|(node, why)| format!("{node} is left out: {why}")));
    lines.push(String::new());
    if args.shards {
        lines.push("SHARD\tNODE\tGROUPS\tENTITIES\tSIZE\tREADS/S\tWRITES/S\tCPU MS/S".into());
        lines.extend(report.shards.iter().map(shard_line));
    } else {
        lines.push("ENTITIES\tSIZE\tINDEXES\tPROJECT\tDATABASE\tKIND".into());
        lines.extend(report.kinds.iter().map(kind_line));
    }
    print_table(lines)
}

fn kind_line(KindSize { project, database, kind, size }: &KindSize) -> String {
    let [entities, indexes] = [size.entity_bytes, size.index_bytes].map(|it| DecimalBytes(it as u64));
    let database = if database.is_empty() { "-" } else { database };
    format!("{:.0}\t{entities}\t{indexes}\t{project}\t{database}\t{}", size.entities, show_name(kind))
}

fn shard_line(ShardSize { shard, node, groups, size, reads, writes, cpu_ms, .. }: &ShardSize) -> String {
    let bytes = DecimalBytes(size.bytes() as u64);
    format!("{shard}\t{node}\t{groups}\t{:.0}\t{bytes}\t{reads:.0}\t{writes:.0}\t{cpu_ms:.1}", size.entities)
}
