//! Counting the work of one read, so that it can be paused, moved to another thread, or refused.
//!
//! Work is counted in units that take roughly a nanosecond each. The count depends on which indexes
//! a replica has, so it must never decide the outcome of a transaction. Only the matcher's part does not,
//! and `query/probe.rs` charges that to transactions: changing it changes the log's format.

use std::cell::Cell;
use std::ops::ControlFlow;

/// What each step of a read costs. Bytes that a step copies or compares cost one unit each on top.
pub(crate) mod cost {
    /// Starting a scan.
    pub const SEEK: usize = 2048;
    /// Fetching one row by its key.
    pub const GET: usize = 2048;
    /// Stepping to the next row of a scan.
    pub const ROW: usize = 512;
    /// Stepping over a deleted row that waits in memory.
    pub const DELETED: usize = 32;
    /// Stepping over a deletion, or an old version of a row, in the store's tables.
    pub const DEAD_VERSION: usize = 64;
    /// Reading a stored row that a later change hides.
    pub const HIDDEN: usize = 128;
    /// Stepping over one property or array element of an encoded entity.
    pub const FIELD: usize = 32;
    /// Decoding one indexed value, and sorting it among the others.
    pub const VALUE: usize = 192;
    /// Trying one condition, or filling one column of a position.
    pub const CONDITION: usize = 48;
    /// Offering one position to the selection of the first results.
    pub const CANDIDATE: usize = 256;
    /// Handing one result to whoever asked for it.
    pub const RESULT: usize = 128;
}

/// The owner of a meter is consulted once in this much work.
const CONSULT_EVERY: u64 = 256 << 10;

/// What the owner of a [`Meter`] wants a read to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// The read may go on.
    Proceed,
    /// The read should return a partial batch as soon as it can, and otherwise go on.
    Hurry,
    /// Nobody is waiting for the answer any more.
    Abandon,
}

/// Why a read was stopped without an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stopped {
    /// The read needs more work than its meter allows.
    Work,
    /// The meter's owner sent [`Signal::Abandon`].
    Abandoned,
}

/// Where an evaluation ends its batch.
#[derive(Clone, Copy)]
pub struct Pauses(u64);

/// The work that one read has done, and may do. Once a meter has stopped, it stays stopped: every loop
/// of the read ends early, and [`read_metered`](crate::read_metered) discards what they found.
pub struct Meter<'a> {
    most: u64,
    spent: Cell<u64>,
    /// Up to this total, spending needs no further checks.
    checked_until: Cell<u64>,
    hurried: Cell<bool>,
    /// How often [`Meter::wants_pause`] has said no. Once it says yes, it goes on doing so.
    went_on: Cell<u64>,
    /// In a second evaluation, how often it did so in the first.
    goes_on: Option<u64>,
    stopped: Cell<Option<Stopped>>,
    owner: &'a dyn Fn() -> Signal,
    on_hurry: &'a dyn Fn(Pauses),
}

impl<'a> Meter<'a> {
    /// The most work that any read may do: about two seconds of one core.
    pub const MAX_WORK: u64 = 2 << 30;
    /// A query or lookup that has done this much work returns what it has, if the client can ask for the rest.
    pub const BATCH_WORK: u64 = 256 << 20;

    /// A meter that allows `most` units of work, and consults `owner` at the start and then several times in a millisecond.
    pub fn new(most: u64, owner: &'a dyn Fn() -> Signal) -> Meter<'a> {
        let (spent, checked_until, hurried, went_on, goes_on, stopped) = Default::default();
        Meter { most, spent, checked_until, hurried, went_on, goes_on, stopped, owner, on_hurry: &|_| {} }
    }

    /// A meter for evaluating a finished read again. It ends the batch where this one did.
    /// The work may differ, since the store steps over more or fewer deleted rows as it is written to and compacted.
    pub fn again(&self) -> Meter<'a> {
        Meter::new(self.most, self.owner).repeating(Pauses(self.went_on.get()))
    }

    /// Makes it end its batch where another evaluation does.
    #[must_use]
    pub fn repeating(self, Pauses(times): Pauses) -> Meter<'a> {
        Meter { goes_on: Some(times), ..self }
    }

    /// Has it tell where its batch will end, as soon as a [`Signal::Hurry`] has decided that.
    #[must_use]
    pub fn when_hurried(self, on_hurry: &'a dyn Fn(Pauses)) -> Meter<'a> {
        Meter { on_hurry, ..self }
    }

    /// A meter that allows `most` units of work, however long they take.
    pub fn allowing(most: u64) -> Meter<'static> {
        Meter::new(most, &|| Signal::Proceed)
    }

    /// The work that has been counted so far.
    pub fn spent(&self) -> u64 {
        self.spent.get()
    }

    /// Why the read was stopped, if it was.
    pub fn stopped(&self) -> Option<Stopped> {
        self.stopped.get()
    }

    /// Counts work that is about to be done. If this breaks, the caller must not do it.
    #[inline]
    pub(crate) fn spend(&self, units: usize) -> ControlFlow<()> {
        let spent = self.spent.get().saturating_add(units as u64);
        self.spent.set(spent);
        if spent < self.checked_until.get() { ControlFlow::Continue(()) } else { self.check(spent) }
    }

    /// Counts a scan that the store began, and gave up after stepping over so many deletions and old versions.
    /// If this breaks, the store must not try again.
    pub fn spend_on_dead_versions(&self, versions: usize) -> ControlFlow<()> {
        self.spend(2 * cost::SEEK + versions.saturating_mul(cost::DEAD_VERSION))
    }

    #[cold]
    fn check(&self, spent: u64) -> ControlFlow<()> {
        if spent > self.most || self.stopped().is_some() {
            return self.stop(Stopped::Work);
        }
        match (self.owner)() {
            Signal::Proceed => {}
            Signal::Hurry if self.hurried.replace(true) => {}
            Signal::Hurry => (self.on_hurry)(Pauses(self.went_on.get())),
            Signal::Abandon => return self.stop(Stopped::Abandoned),
        }
        self.checked_until.set(self.most.min(spent.saturating_add(CONSULT_EVERY)));
        ControlFlow::Continue(())
    }

    /// Stops the read. The first reason is the one that is kept.
    fn stop(&self, why: Stopped) -> ControlFlow<()> {
        self.stopped.set(self.stopped().or(Some(why)));
        self.checked_until.set(0);
        ControlFlow::Break(())
    }

    /// Counts work that has been done. The next call of [`Meter::spend`] breaks if it was too much.
    pub(crate) fn note(&self, units: usize) {
        let _ = self.spend(units);
    }

    /// Whether a read that can return a partial answer should do so.
    #[inline]
    pub(crate) fn wants_pause(&self) -> bool {
        let wants_pause = match self.goes_on {
            Some(times) => self.went_on.get() >= times,
            None => self.hurried.get() || self.spent() >= Meter::BATCH_WORK,
        };
        self.went_on.update(|times| times + u64::from(!wants_pause));
        wants_pause
    }
}
