//! A region that comes back after a long time.

use std::fs::File;
use std::time::Duration;

use quorate_lab::Fault;
use quorate_lab::Region::{UsEast, UsWest};

use crate::client::put_noise;
use crate::rig::{Rig, eventually, metric};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const TALLIES: i64 = 10;

/// Returns how many groups the region has had to copy whole. The age of a log is that of its files, so those are dated back.
async fn states_copied_after(outage: Duration) -> u64 {
    // With so small a cache, a log that nobody needs takes about 3 MB.
    let rig = Rig::start_with(|options| options.settings.push("cache_mib=2".into())).await;
    let (writer, reader) = (rig.client(UsEast), rig.client(UsWest));
    for tally in 1..=TALLIES {
        writer.mark(tally, 1).await.unwrap();
        assert_eq!(reader.count(tally).await.unwrap(), 1);
    }
    let write_megabytes = async |count| {
        for _ in 0..count {
            writer.commit(None, vec![put_noise(1, 1, 1_000_000)]).await.unwrap();
        }
    };
    write_megabytes(1).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let copied = async || metric(rig.node(UsWest), "quorate_events_total{event=\"state_installed\"}").await;
    let copied_before = copied().await;

    rig.inject(Fault::Dark { region: UsWest }).await;
    // Its links must have ended, or they would deliver what it is to miss.
    tokio::time::sleep(Duration::from_secs(5)).await;
    for tally in 1..=TALLIES {
        writer.mark(tally, 2).await.unwrap();
    }
    write_megabytes(8).await;
    for node in &rig.nodes {
        let files = std::fs::read_dir(node.data.join("state")).unwrap().flatten();
        let segments = files.filter(|it| it.file_name().to_string_lossy().starts_with("votes-"));
        for segment in segments.filter_map(|it| File::open(it.path()).ok()) {
            segment.set_modified(segment.metadata().unwrap().modified().unwrap() - outage).unwrap();
        }
    }
    write_megabytes(8).await;

    rig.inject(Fault::Heal).await;
    // Each partition makes its own links.
    for tally in 1..=TALLIES {
        let is_served = async || reader.count(tally).await.map(|count| assert_eq!(count, 2)).is_ok();
        eventually("the region is back", is_served).await;
    }
    let fetched = async || metric(rig.node(UsWest), "quorate_events_total{event=\"entries_fetched\"}").await;
    eventually("the region has caught up", async || {
        fetched().await + copied().await > copied_before + TALLIES as u64
            && metric(rig.node(UsWest), "quorate_stale_groups").await == 0
    })
    .await;
    copied().await - copied_before
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_days_outage_is_served_from_the_log() {
    assert_eq!(states_copied_after(DAY).await, 0);
}

/// The log holds what clients have deleted, so it must end at some time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_more_than_a_week_the_log_is_gone() {
    assert!(states_copied_after(8 * DAY).await > 0);
}
