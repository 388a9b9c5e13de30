//! `quorate log`.

use anyhow::Result;
use quorate_api::admin::{GroupLog, GroupReplica, LoggedSlot};

use super::Common;
use crate::output::{print_json, print_table};

/// Show a group's latest slots, its leader and lease regions, and how far each replica has got.
#[derive(clap::Args)]
pub struct Args {
    /// Any key of the group, such as User/ada, or the group's id of 32 hex digits
    group: String,
    /// How many slots to show, newest first. Only about the last hour's are kept
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    common: Common,
}

pub fn run(Args { group, limit, common }: Args) -> Result<()> {
    let id = common.group_id(&group)?;
    let log: GroupLog = common.target.connect()?.get(&format!("/admin/log/{id}?limit={limit}"))?;
    if common.json {
        return print_json(&log);
    }
    let mut lines = vec![
        format!("group\t{}, in shard {}", log.group, log.shard),
        format!("leader\t{}", log.leader.as_deref().unwrap_or("none")),
        format!("lease regions\t{}", list(&log.lease_regions)),
        "\nREPLICA\tAPPLIED\tVOTED AFTER THAT\tPROMISED".into(),
    ];
    lines.extend(log.replicas.iter().map(replica_line));
    lines.push("\nSLOT\tBYTES\tENTRY".into());
    print_table(lines.into_iter().chain(log.slots.iter().map(slot_line)))
}

fn replica_line(GroupReplica { node, log, error }: &GroupReplica) -> String {
    let Some(log) = log else { return format!("{node}\t-\t-\t({})", error.as_deref().unwrap_or("silent")) };
    let promised =
        log.promised.as_ref().map_or("nothing".into(), |(round, to)| format!("{to}, round {round}"));
    format!("{node}\t{}\t{}\t{promised}", log.applied, list(&log.voted))
}

fn slot_line(LoggedSlot { slot, transactions, bytes, new_lease_regions }: &LoggedSlot) -> String {
    let transactions = match transactions.as_slice() {
        [] => None,
        [only] => Some(format!("transaction {only}")),
        several => Some(format!("{} transactions", several.len())),
    };
    let lease_regions = new_lease_regions
        .as_ref()
        .map(|lease_regions| format!("lease regions become {}", list(lease_regions)));
    let parts: Vec<_> = transactions.into_iter().chain(lease_regions).collect();
    format!("{slot}\t{bytes}\t{}", if parts.is_empty() { "no-op".into() } else { parts.join("; ") })
}

fn list(items: &[impl ToString]) -> String {
    if items.is_empty() {
        "none".into()
    } else {
        items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    }
}
