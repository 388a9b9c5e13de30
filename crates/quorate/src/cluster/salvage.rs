//! `quorate cluster salvage`

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use quorate_node::{Damage, LostShard};

use crate::client::Client;
use crate::output::{print_json, remark, say};

const PATH: &str = "/admin/salvage";
const POLL_EVERY: Duration = Duration::from_millis(500);

/// Bring back shards that have lost three or more disks, from the copies that are left
///
/// Without --accept-data-loss this changes nothing, and says which shards are lost and what may be
/// missing. Every node of such a shard must be running, if need be with an empty disk.
#[derive(clap::Args)]
pub struct Args {
    /// Give up, for good, every write that was only on the lost disks
    #[arg(long)]
    accept_data_loss: bool,
    /// Go on honouring all tokens that `quorate token list` shows as good, although a revocation may be among those writes
    #[arg(long)]
    keep_tokens: bool,
    /// The code from the node's log, which a node that takes tokens asks for when every shard is lost
    #[arg(long)]
    code: Option<String>,
}

pub fn run(args: &Args, client: &Client, no_wait: bool, json: bool) -> Result<()> {
    let damage: Damage = client.get(PATH)?;
    if json {
        print_json(&damage)?;
    } else {
        describe(&damage)?;
    }
    if !args.accept_data_loss {
        if !damage.lost.is_empty() {
            remark!(
                "Nothing was changed. If one of the lost disks can be brought back, do that first, because it \
                 loses nothing: a node keeps a damaged store in its data folder, and `quorate restore-store` puts \
                 that back. Otherwise run this command again with --accept-data-loss."
            );
        }
        return Ok(());
    }
    // Only the shards that were described are named, so a loss that has come since is not accepted.
    let described: Vec<u16> = damage.lost.iter().map(|lost| lost.shard).collect();
    let code = args.code.as_ref().map(|code| format!("&code={code}")).unwrap_or_default();
    let salvaged: Vec<LostShard> =
        client.post(&format!("{PATH}?keep_tokens={}{code}", args.keep_tokens), &described)?;
    let shards: Vec<u16> = salvaged.iter().map(|lost| lost.shard).collect();
    remark!("Salvaging {}.", numbers(&shards));
    if !no_wait {
        watch(client, &shards)?;
        remark!("The salvage has ended. Run `quorate verify` to compare the copies.");
    }
    Ok(())
}

fn describe(damage: &Damage) -> Result<()> {
    let mut by_copies = BTreeMap::<_, Vec<u16>>::new();
    for lost in &damage.lost {
        by_copies
            .entry((&lost.intact, &lost.unproven, &lost.unused, &lost.damaged))
            .or_default()
            .push(lost.shard);
    }
    for ((intact, unproven, unused, damaged), shards) in by_copies {
        say!("Lost: {}.", numbers(&shards))?;
        if !intact.is_empty() {
            say!("  Intact copies remain on {}.", intact.join(", "))?;
        }
        if !unproven.is_empty() {
            say!("  Copies that may be out of date remain on {}.", unproven.join(", "))?;
        }
        if !unused.is_empty() {
            say!(
                "  The superseded copies on {} cannot be used, because no link joins two nodes of one region. \
                 They are kept until those nodes are given these shards again.",
                unused.join(", ")
            )?;
        }
        if !damaged.is_empty() {
            say!(
                "  A damaged store is kept on {}. Try `quorate restore-store` there first. After a salvage \
                 the store cannot be put back, and it stays until you delete it.",
                damaged.join(", ")
            )?;
        }
        if intact.is_empty() && unproven.is_empty() {
            say!("  No copy remains, so a salvage would bring these shards back EMPTY.")?;
        } else {
            say!(
                "  Acknowledged writes that had reached none of these copies are missing: the last ones before \
                 the loss, and any from a time when these nodes were down, cut off or behind."
            )?;
        }
    }
    if damage.lost.iter().any(|lost| lost.holds_the_map) {
        say!("The cluster's map is in a lost shard. It will be restored from the nodes' own copies.")?;
        say!(
            "Any policies for expiry will be paused. Check `quorate ttl list` afterwards, and resume them."
        )?;
    }
    if !damage.waiting.is_empty() {
        let silent: Vec<&str> = damage.silent.iter().map(String::as_str).collect();
        say!(
            "Waiting: {}. These nodes do not answer, and may have the data: {}. Start them, with an empty disk \
             only if theirs is lost.",
            numbers(&damage.waiting),
            silent.join(", ")
        )?;
    }
    if !damage.recovering.is_empty() {
        say!("Recovering without help: {}.", numbers(&damage.recovering))?;
    }
    if damage.lost.is_empty() && damage.waiting.is_empty() {
        say!("No shard needs a salvage.")?;
    }
    Ok(())
}

/// Waits until all replicas of the shards are in good standing.
fn watch(client: &Client, shards: &[u16]) -> Result<()> {
    loop {
        std::thread::sleep(POLL_EVERY);
        let Damage { lost, waiting, recovering, .. } = client.get(PATH)?;
        let mut stuck = lost.iter().map(|lost| &lost.shard).chain(&waiting);
        ensure!(
            !stuck.any(|shard| shards.contains(shard)),
            "a node stopped or lost its link before the salvage had ended. Run the command again"
        );
        if !recovering.iter().any(|shard| shards.contains(shard)) {
            if !lost.is_empty() {
                remark!("Other shards are lost too. Run the command again to see them.");
            }
            return Ok(());
        }
    }
}

/// Names the shards, with runs of numbers shortened: "shards 0-3, 7".
fn numbers(shards: &[u16]) -> String {
    let runs = shards.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    format!("{} {}", if shards.len() == 1 { "shard" } else { "shards" }, runs.collect::<Vec<_>>().join(", "))
}
