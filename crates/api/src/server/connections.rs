//! Who is connected and what each holds, so that no client can use up what the others need.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU64, AtomicUsize};
use std::task::Context;
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use quorate_admission::Memory;
use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

/// Bytes of requests and replies that all connections may hold together, beyond their reserves.
const SHARED_BYTES: usize = 256 << 20;
/// Clients' small calls may take this many, with ample memory. After an overload, those that are not held come back again and again.
const SMALL_CALLS_BYTES: usize = 1 << 30;
const SMALL_CALL_BYTES: usize = 64 << 10;
/// Bytes that a connection may hold whatever the others do. They do not count as shared, so no
/// number of connections that stay within their reserves takes [`SHARED_BYTES`] from the others.
const RESERVED_BYTES: usize = 128 << 10;
/// The reserves and what is shared, together. Beyond 2,048 connections, each new reserve is taken from the small calls' part.
const ALL_BYTES: usize = SHARED_BYTES + super::MAX_CONNECTIONS as usize * RESERVED_BYTES;
/// What lies beyond a reserve is counted in steps of this size, because all workers share that count.
const STEP_BYTES: usize = 16 << 10;
/// A project may hold so many times as much as is free, so that it cannot take all from the others.
const SHARE_OF_FREE: usize = 3;
/// Projects are counted in so many accounts, by a hash that no client knows.
const ACCOUNTS: usize = 1024;
/// What a connection that has never had a call succeed may hold for calls that show no good token.
const ANONYMOUS_BYTES: usize = 6 * CALL_BYTES;
/// What a call is reckoned to hold before its body: its task, its stream and its place in a queue. Those take
/// about 4 KiB, and the rest is for what the allocator wastes.
const CALL_BYTES: usize = 5 << 10;
/// How long a connection may hold memory without finishing a call.
const STALL: Duration = Duration::from_secs(120);
/// The same, while memory is short.
const STALL_WHEN_SHORT: Duration = Duration::from_secs(5);
/// How many calls in a row a connection may make with a bad token or method, or fail without ever succeeding.
const MAX_NONSENSE: usize = 100;
/// How many replies may wait for a client that does not read them. A busy connection produces this many in several
/// rounds.
const MAX_UNDELIVERED: usize = 4096;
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

/// What one connection holds, and how its calls have gone.
pub struct Connection {
    all: Arc<Connections>,
    held: AtomicUsize,
    /// When it last finished a call, or was seen to hold nothing, or to wait for a commit.
    moved: AtomicU64,
    /// Whether it has ever made a call that was answered with success, or sent a whole commit with a good token.
    proven: AtomicBool,
    /// Calls since its last success that were not even ours to answer.
    nonsense: AtomicUsize,
    failures: AtomicUsize,
    /// Replies that its client has left no room for.
    undelivered: AtomicUsize,
    /// Commits that have arrived whole, and that the node has not answered yet.
    commits: AtomicUsize,
    /// It is retired or the node is stopping, and its task has not been told yet.
    is_asked_to_end: AtomicBool,
    task: AtomicWaker,
    /// It stays set once the connection has been asked to end.
    ending: CancellationToken,
    /// The most streams that it has had at once.
    streams: AtomicUsize,
    /// It takes no more calls, so that its tables can be freed.
    is_retired: AtomicBool,
}

/// A commit that the node is working on. Its client would send it again if the connection were closed, and a commit
/// without a transaction id would then apply twice.
pub struct Committing<'a>(&'a Connection);

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        self.0.commits.fetch_sub(1, Relaxed);
    }
}

/// One call's share of the memory, given back when it is dropped.
pub struct Charge {
    connection: Arc<Connection>,
    bytes: usize,
    is_for_a_reply: bool,
    /// The project that it belongs to, once that is known.
    tenant: Option<Tenant>,
    /// How much of it is counted in its project's account, among the large calls, and among the strangers'.
    counted: [usize; 3],
}

/// The connection holds more than the node can spare.
#[derive(Debug)]
pub struct Full;

impl Connections {
    pub fn new(most: usize, workers: usize, memory: Memory) -> Arc<Connections> {
        let small_calls_bytes = memory.part_of(SMALL_CALLS_BYTES);
        Arc::new(Connections {
            most,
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
        let connection = Arc::new(Connection {
            all: self.clone(),
            held: AtomicUsize::new(0),
            moved: AtomicU64::new(self.now.load(Relaxed)),
            proven: AtomicBool::new(false),
            nonsense: AtomicUsize::new(0),
            failures: AtomicUsize::new(0),
            undelivered: AtomicUsize::new(0),
            commits: AtomicUsize::new(0),
            is_asked_to_end: AtomicBool::new(false),
            task: AtomicWaker::new(),
            ending: CancellationToken::new(),
            streams: AtomicUsize::new(0),
            is_retired: AtomicBool::new(false),
        });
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
            now <= connection.moved.load(Relaxed) + limit.as_secs()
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
            (connection.is_committing(), proven, proven && connection.held.load(Relaxed) > 0, age)
        };
        let least = self.by_age.iter().map(worth).min();
        least.and_then(|(.., age)| self.by_age.remove(&age));
    }
}

impl Connection {
    /// It ends when it has sent its last answer.
    pub fn ask_to_end(&self) {
        self.is_asked_to_end.store(true, Relaxed);
        self.task.wake();
        self.ending.cancel();
    }

    /// Ends once it has been [asked to end](Connection::ask_to_end).
    pub fn asked_to_end(&self) -> impl Future<Output = ()> + use<> {
        self.ending.clone().cancelled_owned()
    }

    /// From now on it takes no more calls, and it is closed once those in progress stop moving.
    pub fn retire(&self) {
        self.moved.store(self.all.now.load(Relaxed), Relaxed);
        self.is_retired.store(true, Relaxed);
        self.ask_to_end();
    }

    /// Takes note that it has had so many streams at once.
    pub fn note_streams(&self, streams: usize) {
        self.streams.fetch_max(streams, Relaxed);
    }

    /// Whether it must take no more calls.
    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Relaxed)
    }

    /// Returns true once, after it has been asked to end, which also wakes the task that last called this.
    pub fn take_request_to_end(&self, cx: &Context<'_>) -> bool {
        self.task.register(cx.waker());
        self.is_asked_to_end.swap(false, Relaxed)
    }

    /// Counts a call with no good token, or of no method.
    pub fn made_nonsense(&self) {
        self.nonsense.fetch_add(1, Relaxed);
    }

    /// Refusing its calls one by one costs us more than sending them costs it, so it should be ended, once its commits
    /// have been answered.
    pub fn is_hopeless(&self) -> bool {
        self.nonsense.load(Relaxed) > MAX_NONSENSE && !self.is_committing()
    }

    /// Counts a call that has ended with an error.
    pub fn failed(&self) {
        self.failures.fetch_add(1, Relaxed);
    }

    /// Whether many of its calls have ended, and not one of them well.
    pub fn has_only_failed(&self) -> bool {
        !self.is_proven() && self.failures.load(Relaxed) > MAX_NONSENSE
    }

    /// Whether it holds no more than its reserve, and so has few calls in progress.
    pub fn is_light(&self) -> bool {
        self.held.load(Relaxed) <= RESERVED_BYTES
    }

    /// Whether it goes on calling, and does not take the answers.
    pub fn is_deaf(&self) -> bool {
        self.undelivered.load(Relaxed) > MAX_UNDELIVERED
    }

    /// Whether it has had a call succeed, or has sent a commit. Otherwise it is a stranger.
    pub fn is_proven(&self) -> bool {
        self.proven.load(Relaxed)
    }

    fn is_committing(&self) -> bool {
        self.commits.load(Relaxed) > 0
    }

    /// Counts a commit, for as long as the result is kept. The connection is no stranger from now on, since it may see
    /// many refusals before the answer to a commit that applies. Its token could buy the same with one read.
    pub fn begin_commit(&self) -> Committing<'_> {
        self.proven.store(true, Relaxed);
        self.commits.fetch_add(1, Relaxed);
        Committing(self)
    }

    /// Charges a new call to the connection.
    pub fn admit_call(self: Arc<Self>) -> Result<Charge, Full> {
        self.charge(CALL_BYTES)
    }

    /// Charges a project for the reply to a call that has held nothing else.
    pub fn admit_reply(self: Arc<Self>, tenant: Tenant, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.charge(0)?;
        charge.bill(tenant);
        charge.add(size_of::<Charge>() + bytes).map(|()| charge)
    }

    /// Admits a call that anybody may make, such as a health check.
    pub fn admit_anonymous_call(self: Arc<Self>) -> Result<Charge, Full> {
        if !self.is_proven() && self.held.load(Relaxed) >= ANONYMOUS_BYTES {
            return Err(Full);
        }
        self.admit_call()
    }

    fn charge(self: Arc<Self>, bytes: usize) -> Result<Charge, Full> {
        let mut charge =
            Charge { connection: self, bytes: 0, is_for_a_reply: false, tenant: None, counted: [0; 3] };
        charge.add(bytes).map(|()| charge)
    }
}

impl Charge {
    /// The bytes are charged even if it says that they are too many: they are already in memory.
    pub fn add(&mut self, bytes: usize) -> Result<(), Full> {
        self.bytes += bytes;
        let own = self.connection.held.fetch_add(bytes, Relaxed) + bytes;
        if own <= RESERVED_BYTES {
            return Ok(());
        }
        let all = self.connection.all.count(beyond_reserve(own, bytes)).max(0) as usize;
        let shared = self.counted[0] + bytes.min(own - RESERVED_BYTES);
        let (is_a_strangers, is_large) = (self.is_a_strangers(), self.bytes > SMALL_CALL_BYTES);
        let counted =
            [true, is_large || is_a_strangers, is_a_strangers].map(|counts| shared * usize::from(counts));
        let [project, large, strangers] = self.recount(counted);
        let fits_in = |held: usize, most: usize| {
            let is_within_share =
                self.tenant.is_none() || project <= SHARE_OF_FREE * most.saturating_sub(held);
            held <= most && project <= most && is_within_share
        };
        let most_held = self.connection.all.most_held.load(Relaxed);
        let fits = own <= SHARED_BYTES / 2
            && (all <= most_held && (self.tenant.is_none() || fits_in(all, most_held)))
            && (!(is_large || is_a_strangers) || fits_in(large, SHARED_BYTES))
            // They leave half for the clients' large commits.
            && (!is_a_strangers || fits_in(strangers, self.connection.all.shared_bytes() / 2));
        if fits { Ok(()) } else { Err(Full) }
    }

    /// From now on it counts against that project's share.
    pub fn bill(&mut self, tenant: Tenant) {
        let counted = self.counted;
        self.recount([0; 3]);
        self.tenant = Some(tenant);
        self.recount(counted);
    }

    /// Changes [`Charge::counted`], and returns the three totals of which it is a part. They are zero if it has no part.
    fn recount(&mut self, counted: [usize; 3]) -> [usize; 3] {
        let (all, before) = (&self.connection.all, std::mem::replace(&mut self.counted, counted));
        if before == [0; 3] && counted == [0; 3] {
            return counted;
        }
        let account = &all.accounts[all.hasher.hash_one(self.tenant) as usize % ACCOUNTS];
        let totals = [account, &all.large, &all.strangers];
        std::array::from_fn(|which| {
            let change = counted[which].wrapping_sub(before[which]);
            totals[which].fetch_add(change, Relaxed).wrapping_add(change)
        })
    }

    /// More on the same connection, which can be given back sooner.
    pub fn beside(&self, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.connection.clone().charge(0)?;
        charge.tenant = self.tenant;
        charge.add(bytes).map(|()| charge)
    }

    /// From now on it is for a reply that waits for the socket.
    pub fn for_reply(mut self) -> Charge {
        self.is_for_a_reply = true;
        self.connection.undelivered.fetch_add(1, Relaxed);
        self
    }

    /// Whether the call's connection has never had a call succeed, and has sent no commit.
    pub fn is_a_strangers(&self) -> bool {
        !self.connection.is_proven()
    }

    /// Takes note that the call has succeeded.
    pub fn succeeded(&self) {
        let connection = &self.connection;
        connection.proven.store(true, Relaxed);
        connection.nonsense.store(0, Relaxed);
        connection.moved.store(connection.all.now.load(Relaxed), Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.connection.undelivered.fetch_sub(self.is_for_a_reply.into(), Relaxed);
        self.recount([0; 3]);
        let own = self.connection.held.fetch_sub(self.bytes, Relaxed);
        self.connection.all.count(-beyond_reserve(own, self.bytes));
    }
}

/// How many of the last `bytes`, of the `own` that a connection holds, lie beyond its reserve.
fn beyond_reserve(own: usize, bytes: usize) -> isize {
    let counted = |held: usize| held.saturating_sub(RESERVED_BYTES).next_multiple_of(STEP_BYTES);
    (counted(own) - counted(own - bytes)) as isize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connect(all: &Arc<Connections>) -> Arc<Connection> {
        std::mem::ManuallyDrop::new(all.open()).connection.clone()
    }

    fn is_open(all: &Connections, connection: &Arc<Connection>) -> bool {
        all.open.lock().by_age.values().any(|(open, _)| Arc::ptr_eq(open, connection))
    }

    #[test]
    fn a_flood_of_idle_connections_displaces_only_itself() {
        let all = Connections::new(4, 1, Memory::AMPLE);
        let useful = connect(&all);
        useful.clone().admit_call().unwrap().succeeded();
        let flood: Vec<_> = (0..100).map(|_| connect(&all)).collect();
        assert!(is_open(&all, &useful));
        assert_eq!(flood.iter().filter(|idle| is_open(&all, idle)).count(), 3);
        assert!(is_open(&all, &flood[99]));
    }

    /// Bug 870.
    #[test]
    fn a_first_commit_keeps_its_connection_open_until_it_is_answered() {
        let all = Connections::new(4, 1, Memory::AMPLE);
        let newcomer = connect(&all);
        let (_call, commit) = (newcomer.clone().admit_call().unwrap(), newcomer.begin_commit());
        let _flood: Vec<_> = (0..100).map(|_| connect(&all)).collect();
        all.sweep_at(STALL.as_secs() + 1);
        drop(commit);
        all.sweep_at(STALL.as_secs() + 2);
        assert!(is_open(&all, &newcomer));
        all.sweep_at(3 * STALL.as_secs());
        assert!(!is_open(&all, &newcomer));
    }

    /// Bug 870.
    #[test]
    fn a_burst_of_commits_that_may_have_applied_is_not_taken_for_a_flood_of_failures() {
        let all = Connections::new(4, 1, Memory::AMPLE);
        let [writer, stranger] = [connect(&all), connect(&all)];
        drop(writer.begin_commit());
        (0..=MAX_NONSENSE).for_each(|_| [&writer, &stranger].into_iter().for_each(|it| it.failed()));
        assert_eq!([writer.has_only_failed(), stranger.has_only_failed()], [false, true]);
    }

    #[test]
    fn strangers_leave_a_client_room_for_large_commits() {
        let all = Connections::new(8, 1, Memory::AMPLE);
        let [mut hoard, mut stranger, mut client] = [(); 3].map(|()| connect(&all).admit_call().unwrap());
        client.succeeded();
        assert!(hoard.add(SHARED_BYTES / 2 - (1 << 20)).is_ok());
        assert!(stranger.add(10 << 20).is_err() && client.add(10 << 20).is_ok());
    }

    /// A charge is only a count, so this needs no memory. No one connection may hold enough to reach the limit.
    #[test]
    fn small_calls_go_on_when_large_ones_are_refused_but_only_up_to_a_gibibyte() {
        let all = Connections::new(32, 1, Memory::AMPLE);
        let client = || {
            let client = connect(&all);
            client.clone().admit_call().unwrap().succeeded();
            client
        };
        let clients = [(); 16].map(|()| client());
        let small = |client: &Arc<Connection>| client.clone().charge(64 << 10).ok();
        let mut calls: Vec<_> = clients.iter().cycle().map_while(small).collect();
        assert_eq!(calls.len() * (64 << 10), (1 << 30) + clients.len() * RESERVED_BYTES);
        assert!(small(&client()).is_some(), "a newcomer has its reserve");

        calls.truncate(calls.len() / 2);
        assert!(small(&clients[0]).is_some() && clients[0].clone().charge((64 << 10) + 1).is_err());
    }

    /// Bug 548. The shared part is taken first, and then all reserves.
    #[test]
    fn the_reserves_and_the_shared_part_stay_within_one_limit() {
        let all = Connections::new(8192, 1, Memory::AMPLE);
        let fill = |_| {
            let client = connect(&all);
            client.clone().admit_call().unwrap().succeeded();
            let calls = Vec::from_iter(std::iter::from_fn(|| client.clone().charge(64 << 10).ok()));
            assert!(calls.len() * (64 << 10) >= RESERVED_BYTES);
            calls
        };
        let _calls = Vec::from_iter((0..8000).map(fill));
        let held: usize = all.open.lock().by_age.values().map(|(it, _)| it.held.load(Relaxed)).sum();
        assert!(held <= 1280 << 20, "the open connections hold {held} bytes");
    }

    /// Bug 731. A project takes its whole share in small parts, and then idle connections' reserves take what it has left.
    #[test]
    fn idle_connections_neither_take_the_room_that_a_project_must_leave_nor_close_a_busy_client() {
        let all = Connections::new(8192, 1, Memory::AMPLE);
        let call = |connection: &Arc<Connection>, project, bytes| {
            let mut charge = connection.clone().admit_call().ok()?;
            charge.bill(Tenant(project));
            charge.succeeded();
            charge.add(bytes).ok().map(|()| charge)
        };
        let (client, hoarders) = (connect(&all), Vec::from_iter((0..2000).map(|_| connect(&all))));
        let _commit = call(&client, 1, 2 << 20).unwrap();
        let _hoard = Vec::from_iter(hoarders.iter().cycle().map_while(|it| call(it, 0, 50 << 10)));
        let _idle = Vec::from_iter((0..2500).map(|_| connect(&all)));
        // Of two projects, at least one has another account than the hoarder, but for one chance in a million.
        let has_room = [1, 2].into_iter().any(|project| call(&client, project, 10 << 20).is_some());
        assert_eq!((is_open(&all, &client), has_room), (true, true));
    }

    /// Bug 2301.
    #[test]
    fn calls_hold_an_eighth_of_a_small_node_and_leave_room_for_the_largest() {
        let all = Connections::new(64, 1, Memory { mib: 512 });
        let clients = [(); 16].map(|()| connect(&all));
        clients.iter().for_each(|client| client.proven.store(true, Relaxed));
        let call = |client: &Arc<Connection>, bytes| {
            let mut charge = client.clone().admit_call().ok()?;
            charge.bill(Tenant(0));
            charge.add(bytes).is_ok().then_some(charge)
        };
        assert!(call(&clients[0], 2 * crate::server::body::MAX_BYTES).is_some());
        let waiting = Vec::from_iter(clients.iter().cycle().map_while(|client| call(client, 1 << 10)));
        let mib = (waiting.len() * (CALL_BYTES + (1 << 10))) >> 20;
        assert!((32..=64).contains(&mib), "they hold {mib} MiB");
    }

    #[test]
    fn one_projects_unread_replies_leave_another_project_room_for_a_large_call() {
        for (reply, is_proven) in [(1 << 20, true), (50 << 10, true), (1 << 20, false)] {
            let all = Connections::new(64, 1, Memory::AMPLE);
            let call = |connection: &Arc<Connection>, project, bytes| {
                let mut charge = connection.clone().admit_call().ok()?;
                charge.bill(Tenant(project));
                charge.add(bytes).ok().map(|()| charge)
            };
            let hoarders = [(); 16].map(|()| connect(&all));
            hoarders.iter().for_each(|hoarder| hoarder.proven.store(is_proven, Relaxed));
            let hoard: Vec<_> = hoarders.iter().cycle().map_while(|it| call(it, 0, reply)).collect();
            // Of two projects, at least one has another account than the hoarder, but for one chance in a million.
            assert!([1, 2].into_iter().any(|project| call(&connect(&all), project, 10 << 20).is_some()));
            drop(hoard);
            assert!(all.accounts.iter().chain([&all.large, &all.strangers]).all(|it| it.load(Relaxed) == 0));
        }
    }

    #[test]
    fn hoarders_leave_others_their_reserve_and_are_closed() {
        let all = Connections::new(8, 1, Memory::AMPLE);
        let hoarders = [connect(&all), connect(&all)];
        let hoard = hoarders.clone().map(|hoarder| {
            let mut charge = hoarder.admit_call().unwrap();
            assert!(charge.add(SHARED_BYTES / 2).is_err());
            charge
        });
        let modest = connect(&all);
        let mut call = modest.clone().admit_call().unwrap();
        assert!(call.add(RESERVED_BYTES / 2).is_ok());

        all.sweep_at(STALL_WHEN_SHORT.as_secs() + 1);
        assert!(is_open(&all, &modest));
        assert!(!hoarders.iter().any(|hoarder| is_open(&all, hoarder)));
        drop(hoard);
        assert!(call.add(10 << 20).is_ok());
    }

    #[test]
    fn no_number_of_unfinished_small_calls_denies_a_large_one() {
        let all = Connections::new(8192, 1, Memory::AMPLE);
        let fill = |_| {
            let stranger = connect(&all);
            let anonymous: Vec<_> =
                std::iter::from_fn(|| stranger.clone().admit_anonymous_call().ok()).collect();
            assert_eq!(anonymous.len() * CALL_BYTES, ANONYMOUS_BYTES);
            (anonymous, stranger.charge(RESERVED_BYTES - ANONYMOUS_BYTES).unwrap())
        };
        let flood: Vec<_> = (0..8000).map(fill).collect();
        assert!(connect(&all).admit_call().unwrap().add(10 << 20).is_ok());
        drop(flood);
        assert_eq!(all.held.load(Relaxed), 0);
    }

    /// Bug 876.
    #[test]
    fn the_connections_with_the_largest_tables_are_retired_and_then_closed() {
        let all = Connections::new(100, 1, Memory::AMPLE);
        let open = |streams| {
            let registration = all.open();
            registration.connection.note_streams(streams);
            registration
        };
        let is_open = |it: &Registration| all.open.lock().by_age.contains_key(&it.age);
        let modest = [open(1), open(SHARED_STREAMS / 2), open(SHARED_STREAMS / 2)];
        let (idle, busy) = (open(SHARED_STREAMS), open(SHARED_STREAMS));
        modest.iter().chain([&idle]).for_each(|it| drop(it.connection.begin_commit()));
        let commit = busy.connection.begin_commit();
        all.sweep_at(100);
        assert!([&idle, &busy].iter().all(|it| it.connection.is_retired() && is_open(it)));
        all.sweep_at(110);
        assert!(!is_open(&idle) && is_open(&busy));
        drop(commit);
        all.sweep_at(115);
        assert!(is_open(&busy), "the commit's answer has time to leave");
        all.sweep_at(116);
        assert!(!is_open(&busy));
        assert!(modest.iter().all(|it| !it.connection.is_retired() && is_open(it)));
    }

    /// Bug 878.
    #[test]
    fn strangers_cannot_get_a_clients_connection_retired() {
        let all = Connections::new(2000, 1, Memory::AMPLE);
        let strangers = Vec::from_iter((0..1500).map(|_| connect(&all)));
        strangers.iter().for_each(|it| it.note_streams(550));
        let client = connect(&all);
        client.clone().admit_call().unwrap().succeeded();
        client.note_streams(1000);
        let modest = connect(&all);
        modest.note_streams(549);
        all.sweep_at(1);
        assert!(!client.is_retired() && !modest.is_retired());
        assert!(strangers.iter().any(|it| it.is_retired()));
    }
}
