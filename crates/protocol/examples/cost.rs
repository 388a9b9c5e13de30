//! Measures what the protocol alone costs in CPU time and in bytes.
//!
//! Five hosts run in one thread, in simulated time, with a disk that stores nothing but heads. Each is driven as a
//! node drives it, in steps of a millisecond, across the round trips of the benchmarks. The times include this
//! driver and that disk. Run it with `cargo run --release -p quorate-protocol --example cost`, and add the
//! names of some phases to measure only those.

#![allow(clippy::disallowed_methods, reason = "it reads a real clock to time the hosts")]

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::*;
use rustc_hash::FxHashMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REGIONS: usize = Quorum::FIVE.count();
const USERS: u64 = 100_000;
const SHARDS: u16 = 32;
const ONE_WAY_MS: [[u64; 5]; 5] =
    [[0, 15, 32, 35, 47], [15, 0, 20, 47, 60], [32, 20, 0, 62, 75], [35, 47, 62, 0, 17], [47, 60, 75, 17, 0]];

/// Each group's acceptor state and head. No vote is kept, so a host must not need to load one.
#[derive(Default)]
struct Heads {
    groups: RefCell<FxHashMap<GroupId, (AcceptorState, Head)>>,
    /// The same in order, for scans. It is made when the first scan of a phase needs it.
    sorted: RefCell<BTreeMap<GroupId, ()>>,
}

impl Disk for Heads {
    type Error = Infallible;

    fn load(&self, group: GroupId) -> Result<Stored, Infallible> {
        let (acceptor, head) = self.groups.borrow().get(&group).copied().unwrap_or_default();
        Ok(Stored { acceptor, head, votes: Vec::new(), provenance: Some(<_>::default()) })
    }

    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        let (groups, mut sorted) = (self.groups.borrow(), self.sorted.borrow_mut());
        if sorted.len() != groups.len() {
            *sorted = groups.keys().map(|&group| (group, ())).collect();
        }
        let _ = sorted.range(first..=last).try_for_each(|(id, ())| visit(*id, groups[id].0, groups[id].1));
        Ok(())
    }

    fn advance(&self, advance: &Advance, _: Effort) -> Result<Advanced, Infallible> {
        self.groups.borrow_mut().entry(advance.group).or_default().1 = advance.head;
        let outcomes = advance.entries.iter().flat_map(|entry| entry.txns.iter()).map(|_| Some(Bytes::new()));
        Ok(Advanced {
            head: advance.head,
            digest: Digest::default(),
            digests_before: vec![Digest::default(); advance.entries.len()],
            outcomes: outcomes.collect(),
            is_damaged: false,
            undo: quorate_protocol::Undo::Kept(0),
        })
    }

    fn forecast(
        &self,
        Outlook { after, earlier, entries, .. }: &Outlook,
    ) -> Result<Vec<Forecast>, Infallible> {
        let slots = (after.0 + 1 + earlier.len() as u64..).take(entries.len()).map(Slot);
        let (digest, installed) = Default::default();
        Ok(slots.map(|slot| Forecast { slot, digest, installed, result: Arc::new(()) }).collect())
    }

    fn digest(&self, _: GroupId, _: Slot) -> Result<Option<Digest>, Infallible> {
        Ok(Some(Digest::default()))
    }

    fn history(&self, _: GroupId) -> Result<History, Infallible> {
        Ok(History::default())
    }

    fn keep_aside(&self, _: GroupId) -> Result<(), Infallible> {
        Ok(())
    }

    fn entry(&self, _: GroupId, slot: Slot) -> Result<Option<Entry>, Infallible> {
        Ok(Some(Entry { txns: [transaction(slot.0)].into(), ..Entry::default() }))
    }

    fn export(&self, group: GroupId, _: Option<&Bytes>) -> Result<Option<Page>, Infallible> {
        Ok(Some(Page { head: self.load(group)?.head, from: None, next: None, rows: Bytes::new() }))
    }

    fn install(&self, group: GroupId, page: &Page) -> Result<(), Infallible> {
        self.groups.borrow_mut().entry(group).or_default().1 = page.head;
        Ok(())
    }
}

/// A transaction with an empty body, so that the bytes which are counted are all the protocol's own.
fn transaction(number: u64) -> Txn {
    let id = TxnId(u128::from(scramble(number)).to_be_bytes());
    Txn { id, tenant: Tenant(1), writes: Footprint::of([1, 2]), body: Bytes::new() }
}

fn scramble(number: u64) -> u64 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ (mixed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn group_of(user: u64) -> GroupId {
    GroupId((u128::from(scramble(user)) << 64 | u128::from(scramble(!user))).to_be_bytes())
}

fn node(region: usize) -> NodeId {
    NodeId { region: RegionId::new(region), number: 0 }
}

struct Machine {
    host: Host,
    disk: Heads,
    /// The batch that will have been synced by the next step.
    syncing: Option<Seq>,
    /// The messages on their way here from each region, with the millisecond in which they arrive.
    inbox: [VecDeque<(u64, Message)>; REGIONS],
}

#[derive(Default)]
struct Cluster {
    machines: Vec<Machine>,
    millis: u64,
    requests: u64,
    is_counting_bytes: bool,
    messages: u64,
    bytes: usize,
    ticks: u64,
}

impl Cluster {
    fn new() -> Cluster {
        let machine = |region| {
            let record = ReplicaRecord::founding(Quorum::FIVE.each(|region| node(region.index())));
            let replicas = (0..SHARDS).map(|shard| (Shard(shard), record.clone())).collect();
            let saved = Saved { counter: Some(Stamp::default()), replicas, ..Saved::default() };
            let settings = Settings { shards: SHARDS, trusts_own_clock: true, ..Settings::default() };
            let host = Host::new(settings, node(region), saved, region as u64, Instant(0));
            Machine { host, disk: Heads::default(), syncing: None, inbox: Default::default() }
        };
        let mut cluster = Cluster { machines: (0..REGIONS).map(machine).collect(), ..Cluster::default() };
        (0..REGIONS).for_each(|region| cluster.set_links(region, true));
        cluster
    }

    fn now(&self) -> Instant {
        Instant(self.millis * 1000)
    }

    fn set_links(&mut self, region: usize, is_up: bool) {
        let now = self.now();
        let others = (0..REGIONS).filter(|&other| other != region);
        for (here, there) in others.flat_map(|other| [(region, other), (other, region)]) {
            let Machine { host, inbox, .. } = &mut self.machines[here];
            inbox[there].clear();
            host.output().messages.retain(|(to, ..)| *to != node(there));
            if is_up { host.link_up(now, node(there)) } else { host.link_down(now, node(there)) }
        }
    }

    fn write(&mut self, user: u64, region: usize) {
        self.requests += 1;
        let (now, txn) = (self.now(), transaction(self.requests));
        self.machines[region].host.commit(
            now,
            Ticket(self.requests),
            group_of(user),
            txn,
            RegionId::new(region),
            Instant(u64::MAX),
        );
    }

    fn read(&mut self, user: u64) {
        self.requests += 1;
        let (now, host) = (self.now(), &mut self.machines[user as usize % REGIONS].host);
        host.read(
            now,
            Ticket(self.requests),
            group_of(user),
            Freshness::Current,
            Footprint::of([3]),
            quorate_protocol::ReadStamp::NONE,
        );
    }

    /// Lets so many milliseconds pass, and calls `load` in each.
    fn run(&mut self, millis: u64, mut load: impl FnMut(&mut Cluster)) {
        for _ in 0..millis {
            self.millis += 1;
            load(self);
            (0..REGIONS).for_each(|region| self.step(region));
        }
    }

    fn step(&mut self, region: usize) {
        let now = self.now();
        let Machine { host, disk, syncing, inbox } = &mut self.machines[region];
        syncing.take().into_iter().for_each(|seq| host.synced(now, seq));
        for (from, inbox) in inbox.iter_mut().enumerate() {
            while let Some((_, message)) = inbox.pop_front_if(|(due, _)| *due <= self.millis) {
                host.receive(now, node(from), message);
            }
        }
        if host.deadline() <= now {
            self.ticks += 1;
            host.tick(now);
        }
        while let Some(job) = host.output().jobs.pop() {
            let Ok(done) = job.run(disk);
            host.done(now, done);
        }
        if let Some(batch) = host.take_batch() {
            for record in batch.records {
                if let Record::AcceptorState(group, state) = record {
                    disk.groups.get_mut().entry(group).or_default().0 = state;
                }
            }
            *syncing = Some(batch.stamp.seq);
        }
        host.output().notices.clear();
        for (_, answer) in host.output().answers.drain(..) {
            assert!(matches!(answer, Answer::Readable | Answer::Decided(_)), "{answer:?}");
        }
        let mut messages = std::mem::take(&mut host.output().messages);
        for (to, _, message) in messages.drain(..) {
            self.messages += 1;
            if self.is_counting_bytes {
                self.bytes += postcard::to_stdvec(&message).map_or(0, |bytes| bytes.len());
            }
            let due = self.millis + ONE_WAY_MS[region][to.region.index()];
            self.machines[to.region.index()].inbox[region].push_back((due, message));
        }
        self.machines[region].host.output().messages = messages;
    }

    /// Runs a phase, which returns how many of `unit` it did: once for its time, and once for its bytes.
    fn measure(
        &mut self,
        name: &str,
        unit: &str,
        phase: impl Fn(&mut Cluster) -> (u64, std::time::Duration),
    ) {
        let chosen: Vec<String> = std::env::args().skip(1).collect();
        if !chosen.is_empty() && !chosen.iter().any(|it| it == name) {
            return;
        }
        let micros = |(count, took): (u64, std::time::Duration)| took.as_secs_f64() * 1e6 / count as f64;
        let best = (0..3).map(|_| micros(phase(self))).fold(f64::MAX, f64::min);
        (self.is_counting_bytes, self.messages, self.bytes, self.ticks) = (true, 0, 0, 0);
        let count = phase(self).0 as f64;
        self.is_counting_bytes = false;
        let [messages, bytes, ticks] =
            [self.messages, self.bytes as u64, self.ticks].map(|it| it as f64 / count);
        println!(
            "{name}: {best:.2} µs, {messages:.2} messages, {bytes:.0} bytes and {ticks:.2} ticks for each {unit}"
        );
    }
}

fn timed(count: u64, work: impl FnOnce()) -> (u64, std::time::Duration) {
    let began = std::time::Instant::now();
    work();
    (count, began.elapsed())
}

fn main() {
    let mut cluster = Cluster::new();
    cluster.run(2000, |_| {});
    cluster.measure("idle", "second of one host", |cluster| timed(500, || cluster.run(100_000, |_| {})));

    let mut users = 0..USERS;
    cluster.run(USERS / 10 + 2000, |cluster| {
        users.by_ref().take(10).for_each(|user| cluster.write(user, user as usize % REGIONS));
    });
    let anybody = |cluster: &Cluster| scramble(cluster.requests) % USERS;
    cluster.measure("write", "write, over five replicas", |cluster| {
        // Every other write is a delivery, which comes from any region.
        let write = |cluster: &mut Cluster| {
            let user = anybody(cluster);
            let origin =
                if cluster.requests.is_multiple_of(2) { user } else { scramble(!cluster.requests) >> 8 };
            cluster.write(user, origin as usize % REGIONS);
        };
        timed(50_000, || cluster.run(10_000, |cluster| (0..5).for_each(|_| write(cluster))))
    });
    cluster.measure("read", "read", |cluster| {
        timed(1_000_000, || {
            cluster.run(5000, |cluster| (0..200).for_each(|_| cluster.read(anybody(cluster))))
        })
    });
    cluster.measure("catch-up", "stale group", |cluster| {
        cluster.run(1000, |_| {});
        cluster.set_links(4, false);
        let mut users = (0..USERS).filter(|user| user % 5 != 4);
        cluster.run(USERS / 20 + 1000, |cluster| {
            users.by_ref().take(20).for_each(|user| cluster.write(user, user as usize % REGIONS));
        });
        cluster.set_links(4, true);
        (cluster.messages, cluster.bytes, cluster.ticks) = (0, 0, 0);
        timed(USERS / 5 * 4, || {
            cluster.run(1000, |_| {});
            while cluster.machines[4].host.stale_groups() > 0 {
                cluster.run(100, |_| {});
            }
        })
    });
}
