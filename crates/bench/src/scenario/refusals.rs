//! Calls the nodes of a dark region directly, to see how soon they refuse.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorate_lab::Region;
use tokio::time::{sleep, sleep_until};

use crate::client::request::{entity, root, upsert};
use crate::client::{Client, Reading, Routes, Session};
use crate::share::{Clock, Share, Slice};

const PAUSE: Duration = Duration::from_millis(20);
const TIME_LIMIT: Duration = Duration::from_secs(1);

/// Writes and reads in turn, during these seconds of the run. Returns how long each refusal has taken.
pub async fn time_refusals(
    nodes: &Routes,
    region: Region,
    clock: Clock,
    seconds: std::ops::Range<u32>,
) -> Result<Vec<Duration>> {
    let client = Client::new(nodes, Share { process: Slice::WHOLE, thread: Slice::WHOLE }, clock);
    client.warm(region).await?;
    sleep_until(clock.at(seconds.start).into()).await;
    let mut times = Vec::new();
    while Instant::now() + TIME_LIMIT < clock.at(seconds.end) {
        let (began, key) = (Instant::now(), root("refusals", "Probe", fastrand::i64(1..)));
        let mut session = Session::new(&client, region, 0, began + TIME_LIMIT);
        session.resends = false;
        let is_refused = match times.len() % 2 {
            0 => session.put(vec![upsert(entity(key, []))]).await.is_err(),
            _ => session.lookup([key], Reading::Current).await.is_err(),
        };
        ensure!(is_refused, "a node of {region} has served a write or a current read, although it was dark");
        times.push(began.elapsed());
        sleep(PAUSE).await;
    }
    Ok(times)
}
