//! Clients in every region that write and read a few groups, and check each answer as it comes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quorate_lab::Region;
use tokio::task::JoinSet;
use tonic::{Code, Status};

use crate::client::Client;
use crate::rig::{Rig, eventually};

/// Two at home in each region.
const TALLIES: usize = 10;
const PAUSE: Duration = Duration::from_millis(20);
/// A region writes at home whenever it can, and elsewhere once in so many requests.
const AWAY_WRITE_EVERY: u64 = 4;
/// An audit that is shed for longer than this fails.
const LONGEST_OVERLOAD: Duration = Duration::from_secs(20);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(200);

pub struct Load {
    tallies: Arc<[Mutex<Tally>; TALLIES]>,
    clients: JoinSet<()>,
}

/// What clients know of one group.
#[derive(Default)]
struct Tally {
    last_mark: i64,
    /// Each acknowledged mark, by the count that it was told.
    acknowledged: BTreeMap<i64, i64>,
    /// The highest count that any client has been told, by a write or by a current read.
    seen: i64,
    /// Raised to ask for progress: only requests that begin afterwards count.
    epoch: u64,
    /// By region, the epochs in which its last successful write and read began.
    succeeded: [[u64; 2]; 5],
}

impl Load {
    pub async fn start(rig: &Rig) -> Load {
        let mut load = Load { tallies: Arc::default(), clients: JoinSet::new() };
        let connections = Region::ALL.map(|region| rig.client(region));
        let session = |tally, region: Region| Session {
            tallies: load.tallies.clone(),
            tally,
            region,
            client: connections[region.index()].clone(),
        };
        let first_writes: JoinSet<_> = (0..TALLIES)
            .map(|tally| session(tally, Region::ALL[tally % 5]))
            .map(|at_home| async move { at_home.write().await })
            .collect();
        first_writes.join_all().await;
        let sessions = (0..TALLIES).flat_map(|tally| Region::ALL.map(|region| session(tally, region)));
        load.clients = sessions.map(Session::run).collect();
        load.progress_in(&Region::ALL).await;
        load
    }

    /// Waits until each of these regions has both written and read every group.
    pub async fn progress_in(&mut self, regions: &[Region]) {
        self.tallies.iter().for_each(|tally| tally.lock().unwrap().epoch += 1);
        eventually(&format!("{regions:?} make progress"), async || {
            self.clients.try_join_next().transpose().expect("a client got a wrong answer");
            self.tallies
                .iter()
                .map(|tally| tally.lock().unwrap())
                .all(|tally| regions.iter().all(|region| tally.succeeded[region.index()] == [tally.epoch; 2]))
        })
        .await;
    }

    /// The marks that have been acknowledged so far, for each tally from the first on.
    pub fn acknowledged(&self) -> Vec<BTreeSet<i64>> {
        self.tallies
            .iter()
            .map(|tally| tally.lock().unwrap().acknowledged.values().copied().collect())
            .collect()
    }

    /// Checks, for a while, that no write which begins from now on succeeds.
    pub async fn no_writes(&self) {
        self.tallies.iter().for_each(|tally| tally.lock().unwrap().epoch += 1);
        tokio::time::sleep(Duration::from_secs(7)).await;
        for tally in self.tallies.iter().map(|tally| tally.lock().unwrap()) {
            assert!(tally.succeeded.iter().all(|[write, _]| *write < tally.epoch), "a write had no majority");
        }
    }

    /// Checks that each of these regions holds every write acknowledged so far, each whole and once.
    pub async fn audit(&self, rig: &Rig, regions: &[Region]) {
        let mut audits = JoinSet::new();
        for (&region, index) in
            regions.iter().flat_map(|region| (0..TALLIES).map(move |index| (region, index)))
        {
            let (client, tallies) = (rig.client(region), self.tallies.clone());
            audits.spawn(async move {
                let began = Instant::now();
                let (due, (count, marks)) = loop {
                    let (due, last_mark): (BTreeSet<_>, _) = {
                        let tally = tallies[index].lock().unwrap();
                        (tally.acknowledged.values().copied().collect(), tally.last_mark)
                    };
                    // The margin covers the marks that are made while the audit reads.
                    match client.marks(index as i64 + 1, last_mark + 900).await {
                        Err(refusal) if is_shed(&refusal) && began.elapsed() < LONGEST_OVERLOAD => {
                            tokio::time::sleep(PAUSE_AFTER_REFUSAL).await
                        }
                        answer => break (due, answer.unwrap()),
                    }
                };
                assert!(due.is_subset(&marks), "{region} has lost {:?}", due.difference(&marks));
                assert_eq!(count, marks.len() as i64, "{region} shows part of a transaction, or one twice");
            });
        }
        audits.join_all().await;
    }

    /// Ends the load, and fails if any answer was wrong.
    pub async fn finish(mut self, rig: &Rig) {
        self.progress_in(&Region::ALL).await;
        self.audit(rig, &Region::ALL).await;
        self.clients.try_join_next().transpose().expect("a client got a wrong answer");
    }
}

/// Whether a call was turned away with the commits, which a node that is short of processor time must do.
/// The other limits of commits would show memory that has leaked, or a group that is stuck.
fn is_shed(refusal: &Status) -> bool {
    let says = |words| refusal.message().contains(words);
    let is_busy = says("(limit: commit/turn)") || says("(limit: commit/queue)");
    refusal.code() == Code::Unavailable && is_busy && says("This call did nothing")
}

/// One region's use of one group.
struct Session {
    tallies: Arc<[Mutex<Tally>; TALLIES]>,
    tally: usize,
    region: Region,
    client: Client,
}

impl Session {
    async fn run(self) {
        for turn in 0.. {
            if self.tally % 5 == self.region.index() || turn % AWAY_WRITE_EVERY == 0 {
                self.write().await;
            }
            self.read().await;
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn write(&self) {
        let (mark, floor, epoch) = {
            let mut tally = self.known();
            tally.last_mark += 1;
            (tally.last_mark, tally.seen, tally.epoch)
        };
        let Ok(count) = self.client.mark(self.tally as i64 + 1, mark).await else { return };
        assert!(count > floor, "{} wrote over count {floor}, making it {count}", self.region);
        let mut tally = self.known();
        assert_eq!(tally.acknowledged.insert(count, mark), None, "two writes were both number {count}");
        tally.seen = tally.seen.max(count);
        tally.succeeded[self.region.index()][0] = epoch;
    }

    async fn read(&self) {
        let (floor, epoch) = {
            let tally = self.known();
            (tally.seen, tally.epoch)
        };
        let Ok(count) = self.client.count(self.tally as i64 + 1).await else { return };
        assert!(count >= floor, "a current read in {} gave {count} after {floor} was seen", self.region);
        let mut tally = self.known();
        tally.seen = tally.seen.max(count);
        tally.succeeded[self.region.index()][1] = epoch;
    }

    fn known(&self) -> MutexGuard<'_, Tally> {
        self.tallies[self.tally].lock().unwrap()
    }
}
