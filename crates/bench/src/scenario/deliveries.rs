//! Times commits that have read another group, as a mail server's do once it has looked an address up.
//!
//! Each region has two groups of its own, which it leads. So a fault elsewhere should cost it no more than a dark region would.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use quorate_lab::Region;
use tokio::time::{sleep, sleep_until};

use crate::client::request::{entity, root, upsert};
use crate::client::{Client, Reading, Routes, Session};
use crate::load::{Histogram, Schedule};
use crate::share::{Clock, Share, Slice};

const PAUSE: Duration = Duration::from_millis(20);
const TIME_LIMIT: Duration = Duration::from_secs(10);

/// For each phase, faulty region and delivering region: nine commits of ten took at most so many milliseconds.
pub type Deliveries = BTreeMap<(usize, Region, Region), f64>;

/// Delivers from the healthy regions, in the phases whose names end so.
pub async fn time_deliveries(
    routes: &Routes,
    schedule: &Schedule,
    clock: Clock,
    suffix: &str,
) -> Result<Deliveries> {
    let client = &Client::new(routes, Share { process: Slice::WHOLE, thread: Slice::WHOLE }, clock);
    let from = |origin: Region| async move {
        let [address, mailbox] =
            ["Address", "Mailbox"].map(|kind| root("deliveries", kind, fastrand::i64(1..)));
        let session = || Session::new(client, origin, 0, Instant::now() + TIME_LIMIT);
        let write = |key: &crate::client::pb::Key| upsert(entity(key.clone(), []));
        client.warm(origin).await?;
        session().put(vec![write(&address), write(&mailbox)]).await?;
        let deliver = async || {
            let mut session = session();
            let transaction = session.begin().await.ok()?;
            session.lookup([address.clone()], Reading::Within(transaction.clone())).await.ok()?;
            session.commit(transaction, vec![write(&mailbox)]).await.ok().map(|_| session.commit_took)
        };
        let mut found = Vec::new();
        for (number, first, phase) in schedule.spans().filter(|(.., phase)| phase.name.ends_with(suffix)) {
            let Some(faulty) = phase.faulty.filter(|&it| it != origin) else { continue };
            let mut times = Histogram::default();
            sleep_until(clock.at(first).into()).await;
            while Instant::now() < clock.at(first + phase.seconds) {
                times.add(deliver().await, Histogram::FINE);
                sleep(PAUSE).await;
            }
            found.push(((number, faulty, origin), times.quantile_ms(0.9)));
        }
        anyhow::Ok(found)
    };
    Ok(try_join_all(Region::ALL.map(from)).await?.into_iter().flatten().collect())
}

/// The highest ratio of a region's time beside a slow one to its time beside that one in the `dark`.
pub fn worst_ratio(slow: &Deliveries, dark: &Deliveries) -> f64 {
    let dark = BTreeMap::from_iter(dark.iter().map(|(&(_, faulty, origin), &ms)| ((faulty, origin), ms)));
    let ratios = slow.iter().filter_map(|(&(_, faulty, origin), ms)| Some(ms / dark.get(&(faulty, origin))?));
    ratios.fold(f64::NAN, f64::max)
}

#[cfg(test)]
mod tests {
    use Region::*;

    use super::*;

    #[test]
    fn each_region_is_compared_with_itself_beside_the_same_dark_one() {
        let dark = [((3, EuEast, UsEast), 100.0), ((3, EuEast, EuWest), 200.0), ((7, UsWest, UsEast), 50.0)];
        let slow = [((11, EuEast, UsEast), 110.0), ((11, EuEast, EuWest), 300.0)];
        assert_eq!(worst_ratio(&slow.into(), &dark.into()), 1.5);
    }
}
