//! What a call can spend its time on.

use std::fmt;
use std::ops::{AddAssign, Index};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a call waits for. While it waits for several things, the time counts for the first of them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Another transaction has the group's intent, or its entity's turn.
    Lock,
    /// A read from the disk, or votes while this node's sync is late.
    Disk,
    /// Admission control, or the node's socket.
    Queue,
    /// A background thread is computing for it, as for a long scan.
    Work,
    /// Votes, a barrier, a write in flight, or catching up.
    Consensus,
    /// Another node, to which this one has passed it.
    Peer,
    /// The way from a gateway to a node and back, with the wait in that node's socket.
    Transit,
    /// The gateway itself.
    Gateway,
    /// Anything else at a node, which is mostly its worker's own time.
    Other,
}

impl Wait {
    /// All of them, in their order.
    pub const ALL: [Wait; 9] = {
        use Wait::*;
        [Lock, Disk, Queue, Work, Consensus, Peer, Transit, Gateway, Other]
    };

    /// Its name in logs and in `quorate top`.
    pub fn name(self) -> &'static str {
        ["lock", "disk", "queue", "work", "consensus", "peer", "transit", "gateway", "other"][self as usize]
    }
}

/// The microseconds that calls have spent on each [`Wait`]. Nodes send it to gateways, so its length is fixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent([u64; 9]);

pub(crate) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl Spent {
    /// All of it on one thing.
    pub fn on(wait: Wait, time: Duration) -> Spent {
        let mut spent = Spent::default();
        spent.add(wait, micros(time));
        spent
    }

    pub(crate) fn add(&mut self, wait: Wait, micros: u64) {
        self.0[wait as usize] = self[wait].saturating_add(micros);
    }

    /// Counts up to so many microseconds of one wait for another instead.
    pub(crate) fn shift(&mut self, from: Wait, to: Wait, micros: u64) {
        let micros = micros.min(self[from]);
        self.0[from as usize] -= micros;
        self.add(to, micros);
    }

    /// Replaces as much of one wait as `parts` explain. Parts that have run side by side can add up to more, and are scaled down.
    pub(crate) fn explain(&mut self, wait: Wait, parts: &Spent) {
        let scale = (self[wait] as f64 / parts.total().max(1) as f64).min(1.0);
        Wait::ALL.into_iter().for_each(|part| self.shift(wait, part, (parts[part] as f64 * scale) as u64));
    }

    /// The sum, in microseconds.
    pub fn total(&self) -> u64 {
        self.0.iter().fold(0, |sum, &part| sum.saturating_add(part))
    }

    /// The mean, if these are the sums of so many calls.
    pub fn per_call(&self, calls: u64) -> Spent {
        Spent(self.0.map(|sum| sum / calls.max(1)))
    }

    /// The waits that make up a fiftieth or more, with their milliseconds, longest first.
    pub fn largest(&self) -> Vec<(Wait, f64)> {
        let mut waits = Vec::from_iter(Wait::ALL.into_iter().filter(|&it| self[it] > self.total() / 50));
        waits.sort_by_key(|&it| std::cmp::Reverse(self[it]));
        waits.into_iter().map(|it| (it, self[it] as f64 / 1e3)).collect()
    }
}

impl Index<Wait> for Spent {
    type Output = u64;

    fn index(&self, wait: Wait) -> &u64 {
        &self.0[wait as usize]
    }
}

impl AddAssign for Spent {
    fn add_assign(&mut self, other: Spent) {
        Wait::ALL.into_iter().for_each(|wait| self.add(wait, other[wait]));
    }
}

/// Such as `disk 310 ms, consensus 62 ms`.
impl fmt::Display for Spent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.largest().into_iter().enumerate().try_for_each(|(place, (wait, ms))| {
            write!(
                f,
                "{}{} {ms:.*} ms",
                if place == 0 { "" } else { ", " },
                wait.name(),
                usize::from(ms < 10.0)
            )
        })
    }
}
