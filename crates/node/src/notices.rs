//! The protocol's notices in the log: one line for each thing that happened, not for each shard.

use std::sync::Arc;
use std::time::Duration;

use quorate_cluster::Directory;
use quorate_protocol::{Notice, ReplicaStatus, Shard, Stop};
use quorate_worker::Workers;

const LOG_EVERY: Duration = Duration::from_secs(1);

/// Collects the partitions' notices, and logs them. It never returns.
pub async fn keep_logging(workers: Workers, directory: Arc<Directory>) {
    loop {
        tokio::time::sleep(LOG_EVERY).await;
        let each = workers.on_all(|driver| driver.take_notices()).await;
        // Every partition notices the same about a peer.
        let mut notices: Vec<Notice> = Vec::new();
        for own in each {
            let earlier = notices.len();
            for notice in own {
                if matches!(notice, Notice::ReplicaStatus { .. }) || !notices[..earlier].contains(&notice) {
                    notices.push(notice);
                }
            }
        }
        log(notices, &directory);
    }
}

fn log(notices: Vec<Notice>, directory: &Directory) {
    let mut changes: Vec<(ReplicaStatus, Vec<Shard>)> = Vec::new();
    for notice in notices {
        match notice {
            Notice::ReplicaStatus { shard, status } => {
                match changes.iter_mut().find(|(seen, _)| *seen == status) {
                    Some((_, shards)) => shards.push(shard),
                    None => changes.push((status, vec![shard])),
                }
            }
            // The store has logged this already.
            Notice::Stop { stop: Some(Stop::Damaged), .. } => {}
            Notice::Stop { group, stop: Some(why) } => {
                tracing::error!(%group, ?why, "the replicas of a group differ, so this node has stopped serving it");
            }
            Notice::Stop { group, stop: None } => {
                tracing::warn!(%group, "this node serves a stopped group again")
            }
            Notice::Health { peer, healthy } => {
                tracing::info!(peer = directory.name(peer), healthy, "a peer's health changed");
            }
            // The driver has dealt with it.
            Notice::ClockStood(_) => {}
            Notice::GrantsSuspended { peer, millis } => {
                tracing::warn!(
                    peer = directory.name(peer),
                    millis,
                    "a write had to wait a peer out, so it gets no lease for a time"
                );
            }
        }
    }
    for (status, shards) in changes {
        tracing::info!(
            ?status,
            count = shards.len(),
            shards = ranges(shards),
            "replicas changed their status"
        );
    }
}

/// Lists shards as ranges, such as `0-3,7`.
pub fn ranges(mut shards: Vec<Shard>) -> String {
    shards.sort_unstable();
    shards.dedup();
    let runs = shards.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| match run {
        [first, .., last] => format!("{}-{}", first.0, last.0),
        _ => run[0].0.to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_become_ranges() {
        assert_eq!(ranges([7, 1, 0, 3, 2, 2].map(Shard).to_vec()), "0-3,7");
    }
}
