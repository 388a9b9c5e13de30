//! True time, the machines' own clocks, and how long things take.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use fastrand::Rng;
use quorate_protocol::{ClockName, Instant, MAX_REGIONS};

pub type Micros = u64;
pub const MILLIS: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLIS;

/// Events in order of time, and then of scheduling.
pub struct Agenda<E> {
    pub now: Micros,
    /// Counts the events handled so far.
    pub step: u64,
    added: u32,
    /// Events are large, so the heap holds only their places in `events`.
    heap: BinaryHeap<Reverse<(Micros, u32, u32)>>,
    events: Vec<Option<E>>,
    free: Vec<u32>,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Agenda { now: 0, step: 0, added: 0, heap: BinaryHeap::new(), events: Vec::new(), free: Vec::new() }
    }
}

impl<E> Agenda<E> {
    pub fn add(&mut self, delay: Micros, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.added += 1;
        self.heap.push(Reverse((self.now.saturating_add(delay), self.added, place)));
    }

    pub fn next(&mut self, limit: Micros) -> Option<E> {
        let Some(&Reverse((time, _, place))) = self.heap.peek().filter(|next| next.0.0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.heap.pop();
        self.free.push(place);
        (self.now, self.step) = (time, self.step + 1);
        self.events[place as usize].take()
    }
}

/// A monotonic clock that runs at `per_mille` thousandths of the true rate.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Micros,
    reading: u64,
    pub per_mille: u64,
    pub name: ClockName,
}

impl Clock {
    /// The protocol assumes that no clock is more than 5% faster than another.
    pub const RATES: [u64; 2] = [1000, 1050];

    pub fn read(self, now: Micros) -> Instant {
        Instant(self.reading + now.saturating_sub(self.origin) * self.per_mille / 1000)
    }

    /// The true time at which it will read `instant`.
    pub fn when(self, instant: Instant) -> Micros {
        self.origin + instant.0.saturating_sub(self.reading).saturating_mul(1000).div_ceil(self.per_mille)
    }

    pub fn set_rate(&mut self, now: Micros, per_mille: u64) {
        *self = Clock { origin: now, reading: self.read(now).0, per_mille, ..*self };
    }

    pub fn set(&mut self, now: Micros, reading: Instant) {
        (self.origin, self.reading) = (now, reading.0);
    }

    /// After a reboot it starts again from zero.
    pub fn restart(&mut self, now: Micros) {
        self.set(now, Instant(0));
        self.name.0 += 1;
    }
}

/// How long things usually take, and how much that varies.
#[derive(Clone, Debug)]
pub struct Pace {
    pub one_way: [[Micros; MAX_REGIONS]; MAX_REGIONS],
    pub sync: Micros,
    pub job: Micros,
    /// How many delays in a thousand are far longer than usual. With `None`, nothing varies at all.
    pub outliers: Option<u32>,
}

impl Pace {
    /// The round trips of the benchmarks, from us-east (`a`) to eu-east (`e`), then us-south and eu-north, and no chance.
    pub fn steady() -> Pace {
        let round_trips = [
            [0, 30, 65, 70, 95, 35, 90],
            [30, 0, 40, 95, 120, 30, 115],
            [65, 40, 0, 125, 150, 45, 145],
            [70, 95, 125, 0, 35, 100, 30],
            [95, 120, 150, 35, 0, 125, 30],
            [35, 30, 45, 100, 125, 0, 120],
            [90, 115, 145, 30, 30, 120, 0],
        ];
        let one_way = round_trips.map(|row| row.map(|millis| millis * MILLIS / 2));
        Pace { one_way, sync: MILLIS, job: 100, outliers: None }
    }

    pub fn vary(&self, usual: Micros, random: &mut Rng) -> Micros {
        let Some(outliers) = self.outliers else { return usual };
        if random.u32(..1000) < outliers {
            let most = 1 << random.u32(10..19);
            return usual + random.u64(..most);
        }
        random.u64(usual - usual / 4..=usual + usual / 4)
    }

    pub fn clock(&self, random: &mut Rng) -> Clock {
        if self.outliers.is_none() {
            return Clock { origin: 0, reading: 0, per_mille: 1000, name: ClockName(0) };
        }
        let reading = random.u64(..1 << 50) >> random.u32(..64);
        Clock { origin: 0, reading, per_mille: Clock::RATES[random.usize(..2)], name: ClockName(0) }
    }
}
