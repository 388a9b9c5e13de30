//! `quorate verify`.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use quorate_api::admin::{ClusterStatus, Finding, Verdict};

use crate::client::{Client, Target};
use crate::output::{print_json, print_table};

const PARALLEL: u16 = 8;

/// Compare the replicas of every group, logs and rows, by checksum, while the cluster runs.
///
/// Every replica reads all of its data, so this also finds damage that no client has run into.
/// A node with `catch_up_window = 0` first fetches its stale groups.
/// Each replica also compares its indexes with its entities, and builds a wrong one again.
/// It fails if any group differs or is stopped, or if any replica could not be compared.
#[derive(clap::Args)]
pub struct Args {
    /// How many shards to compare at once
    #[arg(long, value_name = "N", default_value_t = PARALLEL, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// Print the result as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: &Args) -> Result<()> {
    let client = args.target.connect()?;
    let verdict =
        compare(&client, client.get::<ClusterStatus>("/admin/status")?.shards, args.parallel, None)?;
    if args.json {
        print_json(&verdict)?;
    } else {
        print(&verdict)?;
    }
    ensure!(
        verdict.different == 0,
        "replicas differ. Do not empty any node's folder: a copy that stands alone may be the only one of a write. \
         Replicas that can repair themselves do so within seconds, so run this again. If a group still differs, \
         choose a copy with `quorate diverged keep`, which saves the others"
    );
    ensure!(
        verdict.behind == 0 && verdict.absent.is_empty(),
        "no difference was found, but not everything was compared. Run it again when `quorate status` is all good"
    );
    Ok(())
}

/// Fails unless a majority of the regions can read all that a node holds, without that node.
pub fn read_other_copies(client: &Client, shards: u16, retiree: &str) -> Result<()> {
    compare(client, shards, PARALLEL, Some(retiree)).map(drop)
}

fn compare(client: &Client, shards: u16, parallel: u16, retiree: Option<&str>) -> Result<Verdict> {
    let shards = u32::from(shards);
    let retiring = retiree.map(|name| format!("&retiring={name}")).unwrap_or_default();
    let (next, progress) = (AtomicU32::new(0), ProgressBar::new(shards.into()));
    let (run, hung) = (rand::random::<u64>(), Mutex::new(BTreeSet::<String>::new()));
    let hung = || hung.lock().expect("nothing panics under this lock");
    let work = || -> Result<Verdict> {
        let mut verdict = Verdict::default();
        for shard in
            std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < shards)
        {
            let mut next = Some("0".to_owned());
            while let Some(from) = next {
                let without = Vec::from_iter(hung().iter().cloned()).join(",");
                let mut part: Verdict = client.post(
                    &format!("/admin/verify/{shard}?from={from}&without={without}&run={run}{retiring}"),
                    &(),
                )?;
                if let Some(name) = retiree.filter(|_| part.lacks_copies) {
                    let why = Vec::from_iter(part.absent.iter().map(|(node, why)| format!("{node}: {why}")));
                    bail!(
                        "{name} could hold the last copy of a write in shard {shard}, because too few other copies can be \
                         read ({}). It was not retired. Bring it back if you can, or wait until the others are whole and in \
                         good standing. If its disk really is lost, start it with an empty one",
                        why.join("; ")
                    );
                }
                hung().extend(part.hung.drain(..));
                next = part.next.take();
                verdict.merge(part);
            }
            progress.inc(1);
        }
        Ok(verdict)
    };
    // One failure ends the command, so no further shard is begun.
    let work = || work().inspect_err(|_| next.store(shards, Ordering::Relaxed));
    let verdict = std::thread::scope(|scope| {
        let mut total = Verdict::default();
        for worker in (0..parallel).map(|_| scope.spawn(work)).collect::<Vec<_>>() {
            total.merge(worker.join().map_err(|_| anyhow!("a thread panicked"))??);
        }
        Ok(total)
    });
    progress.finish_and_clear();
    verdict
}

fn print(Verdict { same, different, behind, damaged, findings, absent, .. }: &Verdict) -> Result<()> {
    let found = findings.iter().map(|Finding { group, key, different, detail }| {
        format!(
            "{}\t{group}\t{}\t{detail}",
            if *different { "DIFFERS" } else { "behind" },
            key.as_deref().unwrap_or("?")
        )
    });
    let unlisted = different + behind - findings.len() as u64;
    let more = (unlisted > 0).then(|| format!("and {unlisted} more"));
    let left_out = absent.iter().map(|(node, why)| format!("{node} was left out: {why}"));
    let damage = format!(
        "{damaged} copies were damaged by bad blocks or bad memory; those that are not listed have been repaired"
    );
    let damage = (*damaged > 0).then_some(damage);
    let summary =
        format!("{same} groups are the same, {different} differ, {behind} have a replica that is behind");
    print_table(found.chain(more).chain(left_out).chain(damage).chain([summary]))
}
