//! Five real [`Stamper`]s in simulated time, through a wrong date and its correction, with pauses and cuts around the rise.
//!
//! Gossip and the loop that raises the offset are reduced to their order of events. One floor stands for all shards'.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use quorate_cluster::{ClusterMap, Directory, testing};
use quorate_entity::{Offsets, Stamp};
use quorate_protocol::version::Feature;
use quorate_protocol::{Instant, Quorum, RegionId};
use quorate_storage::{NOWHERE, Options, Store};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Stamper;
use crate::dates::Dates;
use crate::informed::LONGEST_IGNORANCE;

const SECOND: u64 = 1_000_000;
const TICK: u64 = SECOND / 20;
const BOOTED: u64 = 1_800_000_000 * SECOND;

thread_local! {
    /// The boot clock and the error of all wall clocks, on a thread that simulates them.
    static CLOCKS: Cell<Option<(u64, u64)>> = const { Cell::new(None) };
}

pub fn now() -> Instant {
    CLOCKS.get().map_or_else(quorate_worker::boot_clock, |(uptime, _)| Instant(uptime))
}

pub fn micros_since_1970() -> u64 {
    CLOCKS.get().map_or_else(quorate_transport::micros_since_1970, |(uptime, error)| BOOTED + uptime + error)
}

/// A mistake that is planted to show that the simulation can fail.
#[derive(Clone, Copy, PartialEq)]
enum Mistake {
    /// A query closes what the clock shows, and takes no stamp.
    CloseWithoutAStamp,
    /// A node keeps its confirmation when it hears of a rise.
    NoDoubt,
}

struct World {
    nodes: Vec<Stamper>,
    /// Until which tick each node is paused, or cut off.
    paused: [u64; 5],
    cut: [u64; 5],
    map: ClusterMap,
    /// The tick at which the map has given notice.
    notice: Option<u64>,
    floor: u64,
    mistake: Option<Mistake>,
}

impl World {
    fn new(mistake: Option<Mistake>) -> World {
        let options = Options { shards: 1, partitions: 1, cache_bytes: 1 << 20 };
        let store = Arc::new(Store::open(NOWHERE.as_ref(), &options).unwrap().0);
        let map = testing::cluster(1, 1);
        assert!(map.allows(Feature::VersionOffsets));
        let node =
            |_| Stamper::new(Quorum::FIVE, Dates::load(store.clone()).unwrap(), Directory::new(map.clone()));
        let nodes = (0..5).map(node).collect();
        World { nodes, paused: [0; 5], cut: [0; 5], map, notice: None, floor: 0, mistake }
    }

    fn adopt(&self, node: &Stamper, map: Arc<ClusterMap>) {
        if map.version > node.directory.map().version {
            if self.mistake != Some(Mistake::NoDoubt) {
                node.expect_offsets(&map.offsets());
            }
            node.directory.replace(map);
        }
    }

    /// As `exchange_news` does.
    fn gossip(&self, node: usize, peer: usize) {
        let (own, other, region) = (&self.nodes[node], &self.nodes[peer], RegionId::new(peer));
        let asked = Instant(now().0 - 1);
        own.wall.observe(region, other.wall.reading(), asked..=now());
        self.adopt(other, own.directory.map());
        self.adopt(own, other.directory.map());
        own.informed.note(region, asked, now());
    }

    /// As `absorb_wrong_date` does, at a node that reaches the map's shard.
    async fn absorb_wrong_date(&mut self, node: usize, tick: u64) {
        let own = &self.nodes[node];
        let Some(date) = own.date() else { return };
        own.dates.save(date, 0).await;
        let mut offsets = self.map.offsets();
        let date = own.wall.date_under(&offsets);
        let Some((highest, _)) = own.dates.lead_over(date) else { return };
        let given = *self.notice.get_or_insert(tick);
        // Having the map's notice read, as `change_map` does, brings it to this node.
        self.adopt(own, self.map.clone().into());
        let have_all = self.nodes.iter().all(|it| it.directory.map().version == self.map.version);
        let (waited, lapse) =
            (Duration::from_micros((tick - given) * TICK), LONGEST_IGNORANCE + Duration::from_secs(1));
        let has_spread = own.informed.has_been_for(lapse, now());
        if given == tick {
            self.map.set_notice_of_rise(Some(date.running));
        } else if (have_all && waited >= Duration::from_millis(1500)) || (waited >= lapse && has_spread) {
            offsets.rise_above(highest, date.time).unwrap();
            self.map.set_offsets(&offsets);
            self.map.set_notice_of_rise(None);
            self.notice = None;
        } else {
            return;
        }
        self.map.version += 1;
        self.adopt(own, self.map.clone().into());
    }

    async fn close(&mut self, node: usize) {
        let own = &self.nodes[node];
        let time = match self.mistake {
            Some(Mistake::CloseWithoutAStamp) => own.wall.surely_passed(),
            _ => own.stamp_if_confirmed().await.map(Stamp::surely_passed),
        };
        self.floor = self.floor.max(time.unwrap_or(0));
    }

    /// The version and the stored time of a commit, unless `stamp_to_use` would make it wait.
    async fn commit(&self, node: usize) -> Option<(u64, u64)> {
        let own = &self.nodes[node];
        let stamp = own.make_stamp(true).await.filter(|_| own.informed.is_recent(now()))?;
        let waits = own.directory.has_notice_of_rise(own.wall.running_time())
            || own.dates.lead_over(own.wall.confirmed_date()?).is_some();
        let version = stamp.version().max(self.floor + 1);
        (!waits).then(|| (version, version - stamp.offset()))
    }
}

/// A read at a true time must have each earlier write, or be one of those that a node refuses.
fn check_reads(offsets: &Offsets, written: &[(u64, u64)], time: u64) -> Result<(), String> {
    let present = offsets.stamp(time);
    let is_missed = |&&(acknowledged, version): &&(u64, u64)| {
        let read = offsets.version_at(acknowledged + SECOND, present);
        read < version && !offsets.precedes_a_correction(read)
    };
    written.iter().find(is_missed).map_or(Ok(()), |it| Err(format!("a read lacks the write {it:?}")))
}

async fn run(seed: u64, mistake: Option<Mistake>) -> Result<(), String> {
    CLOCKS.set(Some((1000 * SECOND, 0)));
    let (mut dice, mut world, mut written) = (StdRng::seed_from_u64(seed), World::new(mistake), Vec::new());
    let error = [600, 86_400, 100_000_000][dice.random_range(0..3)] * SECOND;
    let (wrong, mut has_risen) = (100..300, false);
    for tick in 1..1200 {
        CLOCKS.set(Some((1000 * SECOND + tick * TICK, if wrong.contains(&tick) { error } else { 0 })));
        let truth = BOOTED + now().0;
        // Faults begin at the correction, or just after a node has had the notice.
        if tick == wrong.end || world.notice.is_some_and(|given| given + 2 == tick) {
            let (victim, until) = (dice.random_range(0..5), tick + dice.random_range(0..300));
            *(if dice.random() { &mut world.paused[victim] } else { &mut world.cut[victim] }) = until;
        }
        // A node that is away is often back just after the rise.
        if !has_risen && !world.map.offsets().is_empty() {
            has_risen = true;
            if dice.random() {
                (world.paused, world.cut) = ([0; 5], [0; 5]);
            }
        }
        let in_reach = Vec::from_iter((0..5).filter(|&it| world.paused[it].max(world.cut[it]) <= tick));
        for &node in &in_reach {
            let peers = in_reach.iter().filter(|&&it| it != node && dice.random_ratio(1, 10));
            peers.for_each(|&peer| world.gossip(node, peer));
            if (tick + node as u64).is_multiple_of(5) {
                world.absorb_wrong_date(node, tick).await;
            }
            world.close(node).await;
            match world.commit(node).await {
                Some((_, time)) if has_risen && time.abs_diff(truth) > SECOND => {
                    return Err(format!(
                        "seed {seed}: at tick {tick}, a commit is {} s off",
                        time.abs_diff(truth) / SECOND
                    ));
                }
                Some((version, _)) => written.push((truth, version)),
                None => {}
            }
        }
    }
    assert!(has_risen && world.commit(0).await.is_some(), "seed {seed}");
    if world.map.offsets().corrections().count() > 1 {
        return Err(format!("seed {seed}: the offset has risen twice"));
    }
    check_reads(&world.map.offsets(), &written, BOOTED + now().0 + SECOND)
}

async fn first_failure(mistake: Option<Mistake>) -> Option<String> {
    for seed in 0..200 {
        if let Err(why) = run(seed, mistake).await {
            return Some(why);
        }
    }
    None
}

#[tokio::test]
async fn times_are_true_after_a_rise_whatever_nodes_have_missed() {
    assert_eq!(first_failure(None).await, None);
}

#[tokio::test]
async fn that_simulation_catches_each_planted_mistake() {
    for mistake in [Mistake::CloseWithoutAStamp, Mistake::NoDoubt] {
        assert!(first_failure(Some(mistake)).await.is_some());
    }
}
