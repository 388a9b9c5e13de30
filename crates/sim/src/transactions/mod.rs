//! Transactions through gateways: the real coordinator and homes of `quorate_txn`, over the real `quorate_entity::apply`.
//!
//! Paxos is left out, since the rest of the simulator tests it. A group's log takes a proposal after some delay, but never
//! after its deadline, or loses it. Clients make their calls in any order, several at once, and sometimes at the wrong
//! gateway. Messages are lost, doubled and late. Gateways crash and lose their lists, and nodes lose their homes.

mod clients;
mod gateways;
pub(crate) mod nodes;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use quorate_protocol::Instant;
pub use quorate_txn::Rule;

use clients::Work;
use gateways::Gateway;
use nodes::{Homes, Log};

const GROUPS: usize = 3;
const NODES: usize = 3;
const GATEWAYS: usize = 2;
/// How many transactions and commits without an id a run has, and within how many milliseconds they begin.
const WORKS: usize = 120;
const STORM: u64 = 20_000;

/// How often each thing has happened, so that a test can show that it has reached the rare ones.
pub type Tally = BTreeMap<String, usize>;
type Event = Box<dyn FnOnce(&mut World)>;

struct World {
    random: Rng,
    now: Instant,
    events: BTreeMap<(Instant, u64), Event>,
    /// The last number that was given to an event or a sending.
    serial: u64,
    /// The percentage of messages that meet each kind of trouble.
    trouble: u8,
    broken: Option<Rule>,
    logs: [Log; GROUPS],
    homes: [Homes; NODES],
    gateways: Vec<Gateway>,
    works: Vec<Work>,
    tally: Tally,
    violation: Option<String>,
}

/// Runs one seed, with one rule `broken` or none. It fails with the first promise that does not hold.
pub fn run(seed: u64, broken: Option<Rule>) -> Result<Tally, String> {
    let (mut random, now) = (Rng::with_seed(seed), Instant(1 << 40));
    let (events, serial, logs, gateways, works, tally, violation) = Default::default();
    let (trouble, homes) = (random.u8(1..15), [(); NODES].map(|()| Homes::new(1)));
    let mut world = World {
        random,
        now,
        events,
        serial,
        trouble,
        broken,
        logs,
        homes,
        gateways,
        works,
        tally,
        violation,
    };
    (0..GATEWAYS).for_each(|_| world.add_gateway());
    (0..WORKS).for_each(|_| world.within(STORM, World::begin_work));
    (0..world.random.usize(..40)).for_each(|_| world.within(STORM, World::fault));
    world.run_out();
    world.trouble = 0;
    world.audit();
    world.violation.map_or(Ok(world.tally), |why| Err(format!("seed {seed}: {why}")))
}

impl World {
    fn after(&mut self, delay: Duration, event: impl FnOnce(&mut World) + 'static) {
        self.serial += 1;
        self.events.insert((self.now + delay, self.serial), Box::new(event));
    }

    fn within(&mut self, millis: u64, event: impl FnOnce(&mut World) + 'static) {
        let delay = Duration::from_micros(self.random.u64(1..=1000 * millis));
        self.after(delay, event);
    }

    fn has_trouble(&mut self) -> bool {
        self.random.u8(..100) < self.trouble
    }

    /// Lets a message arrive soon, late or never.
    fn transmit(&mut self, arrival: impl FnOnce(&mut World) + 'static) {
        let millis = if self.has_trouble() { [500, 12_000][self.random.usize(..2)] } else { 40 };
        if !self.has_trouble() {
            self.within(millis, arrival);
        }
    }

    fn run_out(&mut self) {
        while let Some(((now, _), event)) = self.events.pop_first() {
            self.now = now;
            event(self);
        }
    }

    fn fault(&mut self) {
        let gateway = self.random.usize(..GATEWAYS);
        match self.random.u8(..10) {
            0..4 => self.homes[self.random.usize(..NODES)] = Homes::new(1),
            4..8 => self.crash(gateway, false),
            8 => self.crash(gateway, true),
            _ => self.drop_records(gateway),
        }
    }

    fn count(&mut self, what: impl Into<String>) {
        *self.tally.entry(what.into()).or_default() += 1;
    }

    fn require(&mut self, holds: bool, work: usize, otherwise: &str) {
        if !holds {
            self.violation.get_or_insert(format!("work {work} {otherwise}"));
        }
    }
}
