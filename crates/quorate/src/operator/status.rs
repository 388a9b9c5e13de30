//! `quorate status`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{DecimalBytes, HumanDuration};
use quorate_api::admin::{ClusterStatus, Health, Link, Member, NodeStatus, RegionStatus};

use crate::client::Target;
use crate::data::progress::Progress;
use crate::output::{print_json, print_table};

const POLL_EVERY: Duration = Duration::from_millis(500);

/// Say whether the cluster is healthy, and show each region's and node's status, leases and catch-up.
///
/// One node asks all the others, so a region that it cannot reach shows as silent.
///
/// The exit code is 0 if every shard has a majority, 3 if not, and 1 if no node could be asked. With
/// --wait it is 0 only for a healthy cluster, and 4 for one that is still degraded.
#[derive(clap::Args)]
pub struct Args {
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
    /// First wait until the cluster is healthy, as between the steps of a rolling restart, but no longer than this
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600")]
    wait: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let (began, patience) = (Instant::now(), Duration::from_secs(args.wait.unwrap_or(0)));
    let mut progress = Progress::new();
    let cluster = loop {
        // The node that is asked may be the one that is restarting.
        let found: Result<ClusterStatus> = args.target.connect().and_then(|it| it.get("/admin/status"));
        if began.elapsed() >= patience || found.as_ref().is_ok_and(|it| it.health == Health::Healthy) {
            break found?;
        }
        let why = found.map_or_else(|error| format!("{error:#}"), |it| it.summary);
        progress.say(format!("still waiting: {why}"));
        std::thread::sleep(POLL_EVERY);
    };
    drop(progress);
    if args.json { print_json(&cluster) } else { print(&cluster) }?;
    Ok(ExitCode::from(match cluster.health {
        Health::Unavailable => 3,
        Health::Degraded if args.wait.is_some() => 4,
        _ => 0,
    }))
}

fn print(cluster: &ClusterStatus) -> Result<()> {
    let mut lines = vec![
        cluster.summary.clone(),
        format!(
            "{} shards, as {} sees them. The cluster is at version {}",
            cluster.shards, cluster.via, cluster.version
        ),
        String::new(),
        "REGION, NODE\tSTATUS\tGOOD REPLICAS\tLEASED\tSTALE GROUPS\tCATCH-UP\tDISK\tROUND TRIPS".into(),
    ];
    for region in &cluster.regions {
        lines.push(region_line(region, cluster.shards));
        lines.extend(region.nodes.iter().map(node_line));
    }
    let nodes = Vec::from_iter(cluster.regions.iter().flat_map(|region| &region.nodes));
    let notes: Vec<_> =
        nodes.iter().copied().flat_map(notes).chain(upgrade_note(cluster.version, &nodes)).collect();
    lines.extend((!notes.is_empty()).then(String::new));
    print_table(lines.into_iter().chain(notes))
}

fn region_line(region: &RegionStatus, shards: u16) -> String {
    let RegionStatus { name, good_replicas, leased_replicas, stale_groups, nodes } = region;
    let summary = match nodes.iter().filter(|node| node.status.is_some()).count() {
        0 => "silent",
        _ if nodes.iter().flat_map(|node| &node.status).all(|it| it.not_ready.is_some()) => "not ready",
        _ if *good_replicas >= usize::from(shards) => "good",
        _ => "degraded",
    };
    format!("{name}\t{summary}\t{good_replicas}/{shards}\t{leased_replicas}\t{stale_groups}\t\t\t")
}

fn node_line(Member { name, status, .. }: &Member) -> String {
    let Some(status) = status else { return format!("  {name}\tsilent\t-\t-\t-\t-\t-\t-") };
    let replicas = status.good_replicas + status.recovering_replicas + status.superseded_replicas;
    let summary = match status {
        NodeStatus { recovering_replicas: 1.., .. } => "recovering",
        NodeStatus { superseded_replicas: 1.., good_replicas: 0, .. } => "superseded",
        NodeStatus { not_ready: Some(_), .. } => "not ready",
        NodeStatus { good_replicas: 0, .. } => "no shards",
        _ => "good",
    };
    format!(
        "  {name}\t{summary}\t{}/{replicas}\t{}\t{}\t{}\t{}\t{}",
        status.good_replicas,
        status.leased_replicas,
        status.stale_groups,
        catch_up(status),
        disk(status),
        status.links.iter().map(link).collect::<Vec<_>>().join(", "),
    )
}

fn disk(status: &NodeStatus) -> String {
    let free = status.disk_free_bytes.map(|free| format!(", {} free", DecimalBytes(free)));
    format!("{}{}", DecimalBytes(status.disk_bytes), free.unwrap_or_default())
}

fn catch_up(NodeStatus { catch_up, .. }: &NodeStatus) -> String {
    let speed = DecimalBytes(catch_up.bytes_per_second as u64);
    let progress = format!("{} so far, {speed}/s", DecimalBytes(catch_up.fetched_bytes));
    match catch_up.seconds_left.and_then(|left| Duration::try_from_secs_f64(left).ok()) {
        _ if speed.0 == 0 => "-".into(),
        Some(left) => format!("{progress}, {} left", HumanDuration(left)),
        None => progress,
    }
}

fn link(Link { region, peers, healthy, round_trip_ms, unhealthy_round_trip_ms }: &Link) -> String {
    match round_trip_ms {
        _ if *peers == 0 => format!("{region} -"),
        None => match unhealthy_round_trip_ms {
            Some(ms) => format!("{region} UNHEALTHY (last {ms:.0} ms)"),
            None => format!("{region} DOWN"),
        },
        Some(ms) if healthy < peers => format!("{region} {ms:.0} ms ({healthy} of {peers} up)"),
        Some(ms) => format!("{region} {ms:.0} ms"),
    }
}

fn damage_notes(NodeStatus { damage, .. }: &NodeStatus) -> impl Iterator<Item = String> {
    const HOUR: u64 = 3600;
    let waiting = format!("{} damaged groups wait for a copy from another region", damage.damaged_groups);
    let found =
        format!("bad blocks were found in {} files since it started; check its disk", damage.bad_files);
    let late = format!("its scrubber is {} hours behind its schedule", damage.scrub_lag_seconds / HOUR);
    let notes = [
        (damage.damaged_groups > 0, waiting),
        (damage.bad_files > 0, found),
        (damage.scrub_lag_seconds >= 2 * HOUR, late),
    ];
    notes.into_iter().filter_map(|(applies, note)| applies.then_some(note))
}

fn upgrade_note(version: u32, nodes: &[&Member]) -> Option<String> {
    let is_ready =
        |node: &Member| node.status.as_ref().is_some_and(|it| *it.versions.supported.end() > version);
    let behind = Vec::from_iter(nodes.iter().filter(|node| !is_ready(node)).map(|node| node.name.as_str()));
    (behind.len() < nodes.len()).then(|| match behind.is_empty() {
        true => "Every node runs a newer release. `quorate cluster upgrade` makes that final".into(),
        false => format!("Some nodes run a newer release. An upgrade waits for {}", behind.join(", ")),
    })
}

/// What needs a sentence.
fn notes(Member { name, status, error, .. }: &Member) -> Vec<String> {
    let mut notes: Vec<_> = error.iter().cloned().collect();
    if let Some(status) = status {
        notes
            .extend(status.waiting_for.iter().map(|(what, replicas)| format!("{replicas} replicas: {what}")));
        notes.extend(status.not_ready.clone().filter(|_| status.waiting_for.is_empty()));
        notes.extend(status.expiring.clone());
        notes.extend(status.erasure_held_up.clone());
        notes.extend(status.failing.iter().flatten().cloned());
        let stopped = &status.stopped_groups;
        notes.extend(stopped.some.iter().map(|(group, why)| format!("group {group} is stopped: {why}")));
        let advice = format!("{} groups are stopped; see `quorate diverged --help`", stopped.count);
        notes.extend((stopped.count > 0).then_some(advice));
        notes.extend(damage_notes(status));
        let building = status.indexes.iter().filter(|(_, built)| **built < 1.0);
        notes.extend(building.map(|(index, built)| format!("building {index}, {:.0}% done", built * 100.0)));
    }
    notes.iter().map(|note| format!("{name}: {note}")).collect()
}
