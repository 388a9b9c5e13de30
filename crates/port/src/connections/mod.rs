//! Who is connected and what each holds, so that no client can use up what the others need.

mod charge;
mod connection;
#[cfg(test)]
mod tests;

use std::hash::RandomState;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_admission::Memory;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

pub use charge::{Charge, Full};
pub use connection::Connection;

/// Bytes of requests and replies that all connections may hold together, beyond their reserves.
const SHARED_BYTES: usize = 256 << 20;
/// Clients' small calls may take this many, with ample memory. After an overload, those that are not held come back again and again.
const SMALL_CALLS_BYTES: usize = 1 << 30;
/// Bytes that a connection may hold whatever the others do. They do not count as shared, so no
/// number of connections that stay within their reserves takes [`SHARED_BYTES`] from the others.
const RESERVED_BYTES: usize = 128 << 10;
/// The reserves and what is shared, together. Beyond 2,048 connections, each new reserve is taken from the small calls' part.
const ALL_BYTES: usize = SHARED_BYTES + super::limits::MAX_CONNECTIONS as usize * RESERVED_BYTES;
/// Projects are counted in so many accounts, by a hash that no client knows.
const ACCOUNTS: usize = 1024;
/// How long a connection may hold memory without finishing a call.
const STALL: Duration = Duration::from_secs(120);
/// The same, while memory is short.
const STALL_WHEN_SHORT: Duration = Duration::from_secs(5);
/// A stream whose refusal waits for its window is not charged, and keeps up to 1 KiB. Each connection may have had so
/// many streams at once, and all together so many more, which is over twice the calls that a node can hold.
pub const RESERVED_STREAMS: usize = 128;
const SHARED_STREAMS: usize = 1 << 19;

/// All of a node's client connections, and the memory that they hold together.
pub struct Connections {
    most: usize,
    /// This node's part of [`SMALL_CALLS_BYTES`].
    small_calls_bytes: usize,
    open: Mutex<Open>,
    /// What all connections hold beyond their reserves. It is signed because two threads that
    /// change one connection's holding may report here in the other order.
    held: AtomicIsize,
    /// The most that this may be, with the connections that are open.
    most_held: AtomicUsize,
    /// The part of that which belongs to large calls, or to strangers' calls.
    large: AtomicUsize,
    /// The part which belongs to strangers' calls.
    strangers: AtomicUsize,
    /// The part which belongs to each project.
    accounts: Box<[AtomicUsize]>,
    hasher: RandomState,
    started: Instant,
    /// Seconds since `started`, as of the last sweep: precise enough, and calls need not read a clock.
    now: AtomicU64,
}

struct Open {
    next: u64,
    /// Removing a connection drops its sender, which closes it.
    by_age: FxHashMap<u64, (Arc<Connection>, oneshot::Sender<()>)>,
    /// How many connections each worker has.
    counts: Vec<usize>,
}

/// A connection's place among those that are open, which it gives up when dropped.
pub struct Registration {
    pub connection: Arc<Connection>,
    /// The worker that is to serve it.
    pub worker: usize,
    age: u64,
    closed: oneshot::Receiver<()>,
}

impl Registration {
    /// From now on it counts as another worker's.
    pub fn move_to(&mut self, worker: usize) {
        let mut open = self.connection.all.open.lock();
        open.counts[std::mem::replace(&mut self.worker, worker)] -= 1;
        open.counts[worker] += 1;
    }

    /// Ends when the connection must be closed.
    pub async fn closed(&mut self) {
        _ = (&mut self.closed).await;
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut open = self.connection.all.open.lock();
        open.by_age.remove(&self.age);
        open.counts[self.worker] -= 1;
        self.connection.all.most_held.store(self.connection.all.left_by_reserves(open.by_age.len()), Relaxed);
    }
}

impl Connections {
    pub fn new(most: usize, workers: usize, memory: Memory) -> Arc<Connections> {
        let small_calls_bytes = memory.part_of(SMALL_CALLS_BYTES);
        Arc::new(Connections {
            // Each has a reserve.
            most: most.min(memory.cut_if_small(super::limits::MAX_CONNECTIONS as usize)),
            small_calls_bytes,
            open: Mutex::new(Open { next: 0, by_age: FxHashMap::default(), counts: vec![0; workers] }),
            held: AtomicIsize::new(0),
            most_held: AtomicUsize::new(small_calls_bytes),
            large: AtomicUsize::new(0),
            strangers: AtomicUsize::new(0),
            accounts: (0..ACCOUNTS).map(|_| AtomicUsize::new(0)).collect(),
            hasher: RandomState::new(),
            started: Instant::now(),
            now: AtomicU64::new(0),
        })
    }

    /// Takes in a new connection, for the worker that has fewest. Refusing newcomers at the limit would let idle
    /// sockets lock everybody out, so the least useful connection makes room: the oldest that has done nothing, if
    /// there is one.
    pub fn open(self: &Arc<Self>) -> Registration {
        let connection = Arc::new(Connection::new(self));
        let mut open = self.open.lock();
        if open.by_age.len() >= self.most || !self.has_room_for_reserves(open.by_age.len() + 1) {
            open.close_least_useful();
        }
        let (age, workers, (close, closed)) = (open.next, open.counts.len(), oneshot::channel());
        let in_rotation = (0..workers).map(|offset| (age as usize + offset) % workers);
        let worker = in_rotation.min_by_key(|&worker| open.counts[worker]).unwrap_or(0);
        open.next += 1;
        open.counts[worker] += 1;
        open.by_age.insert(age, (connection.clone(), close));
        self.most_held.store(self.left_by_reserves(open.by_age.len()), Relaxed);
        Registration { connection, worker, age, closed }
    }

    /// [`SHARED_BYTES`], or all that a small node has.
    fn shared_bytes(&self) -> usize {
        SHARED_BYTES.min(self.small_calls_bytes)
    }

    /// What so many connections may hold together, beyond their reserves.
    fn left_by_reserves(&self, connections: usize) -> usize {
        self.small_calls_bytes.min(ALL_BYTES - connections * RESERVED_BYTES)
    }

    /// Whether so many connections can have their reserves. Those take only from what is free, and leave an eighth of
    /// the shared part, since a project that has its whole share could otherwise take the rest with idle connections.
    fn has_room_for_reserves(&self, connections: usize) -> bool {
        let left = self.left_by_reserves(connections);
        left == self.small_calls_bytes || self.held.load(Relaxed) <= (left - left / 8) as isize
    }

    /// Closes the connections that sit on memory. Call it every second.
    pub fn sweep(&self) {
        self.sweep_at(self.started.elapsed().as_secs());
    }

    fn sweep_at(&self, now: u64) {
        self.now.store(now, Relaxed);
        let short = self.held.load(Relaxed) > self.shared_bytes() as isize / 4;
        let mut open = self.open.lock();
        open.retire_largest();
        open.by_age.retain(|_, (connection, _)| {
            let (held, is_retired) = (connection.held.load(Relaxed), connection.is_retired());
            if (held == 0 && !is_retired) || connection.is_committing() {
                connection.moved.store(now, Relaxed);
            }
            let limit = if is_retired || (short && held > RESERVED_BYTES) { STALL_WHEN_SHORT } else { STALL };
            let has_stalled = now > connection.moved.load(Relaxed) + limit.as_secs();
            let is_spared = has_stalled && connection.awaits_receipts.load(Relaxed);
            if is_spared {
                connection.ask_to_free_memory();
            }
            !has_stalled || is_spared
        });
    }

    /// Changes what all connections hold, and returns the result.
    fn count(&self, change: isize) -> isize {
        if change == 0 { self.held.load(Relaxed) } else { self.held.fetch_add(change, Relaxed) + change }
    }

    /// Asks every connection to take no more calls, and to end when it has sent its last answer.
    pub fn ask_to_end(&self) {
        for (connection, _) in self.open.lock().by_age.values() {
            connection.ask_to_end();
        }
    }

    /// Whether any connection is open that has had a call succeed, or has sent a commit.
    pub fn has_clients(&self) -> bool {
        self.open.lock().by_age.values().any(|(connection, _)| connection.is_proven())
    }

    /// Whether any of those has a call in progress, or an answer on its way.
    pub fn has_busy_clients(&self) -> bool {
        let is_busy = |it: &Connection| it.held.load(Relaxed) > 0 || it.awaits_receipts.load(Relaxed);
        self.open.lock().by_age.values().any(|(connection, _)| connection.is_proven() && is_busy(connection))
    }

    pub fn close_all(&self) {
        self.open.lock().by_age.clear();
    }
}

impl Open {
    /// Retires the connections with the largest tables, until the others fit in [`SHARED_STREAMS`]. Strangers
    /// give way first, or many of them could fill it and leave no room for a client's burst.
    fn retire_largest(&self) {
        let size =
            |connection: &Connection| connection.streams.load(Relaxed).saturating_sub(RESERVED_STREAMS);
        let serving = self.by_age.values().map(|(connection, _)| connection).filter(|it| !it.is_retired());
        let sizes = serving.map(|it| (!it.is_proven(), size(it), it));
        let mut sizes = Vec::from_iter(sizes.filter(|&(_, size, _)| size > 0));
        sizes.sort_unstable_by_key(|&(is_stranger, size, _)| (is_stranger, size));
        let mut total = 0;
        for (_, size, connection) in sizes {
            total += size;
            if total > SHARED_STREAMS {
                connection.retire();
            }
        }
    }

    fn close_least_useful(&mut self) {
        let worth = |(&age, (connection, _)): (&u64, &(Arc<Connection>, oneshot::Sender<()>))| {
            let proven = connection.proven.load(Relaxed);
            (
                connection.is_committing() || connection.awaits_receipts.load(Relaxed),
                proven,
                proven && connection.held.load(Relaxed) > 0,
                age,
            )
        };
        let least = self.by_age.iter().map(worth).min();
        least.and_then(|(.., age)| self.by_age.remove(&age));
    }
}
