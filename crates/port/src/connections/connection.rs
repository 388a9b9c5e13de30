//! How one connection's calls have gone, and whether it should end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::task::Context;

use futures_util::task::AtomicWaker;
use tokio_util::sync::CancellationToken;

use super::{Connections, RESERVED_BYTES};

/// How many calls in a row a connection may make with a bad token or method, or fail without ever succeeding.
pub(super) const MAX_NONSENSE: usize = 100;
/// How many replies may wait for a client that does not read them. A busy connection produces this many in several
/// rounds.
const MAX_UNDELIVERED: usize = 4096;

/// What one connection holds, and how its calls have gone.
pub struct Connection {
    pub(super) all: Arc<Connections>,
    pub(super) held: AtomicUsize,
    /// When it last finished a call, or was seen to hold nothing, or to wait for a commit.
    pub(super) moved: AtomicU64,
    /// Whether it has ever made a call that was answered with success, or sent a whole commit with a good token.
    pub(super) proven: AtomicBool,
    /// Calls since its last success that were not even ours to answer.
    pub(super) nonsense: AtomicUsize,
    failures: AtomicUsize,
    /// Replies that its client has left no room for.
    pub(super) undelivered: AtomicUsize,
    /// Commits that have arrived whole, and that the node has not answered yet.
    commits: AtomicUsize,
    /// Its client has yet to show that it has the answer to a commit, which it would otherwise send again.
    pub(super) awaits_receipts: AtomicBool,
    /// It has stalled meanwhile, and its task has not been told yet.
    must_free_memory: AtomicBool,
    /// It is retired or the node is stopping, and its task has not been told yet.
    is_asked_to_end: AtomicBool,
    task: AtomicWaker,
    /// It stays set once the connection has been asked to end.
    ending: CancellationToken,
    /// The most streams that it has had at once.
    pub(super) streams: AtomicUsize,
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

impl Connection {
    pub(super) fn new(all: &Arc<Connections>) -> Connection {
        Connection {
            all: all.clone(),
            held: AtomicUsize::new(0),
            moved: AtomicU64::new(all.now.load(Relaxed)),
            proven: AtomicBool::new(false),
            nonsense: AtomicUsize::new(0),
            failures: AtomicUsize::new(0),
            undelivered: AtomicUsize::new(0),
            commits: AtomicUsize::new(0),
            awaits_receipts: AtomicBool::new(false),
            must_free_memory: AtomicBool::new(false),
            is_asked_to_end: AtomicBool::new(false),
            task: AtomicWaker::new(),
            ending: CancellationToken::new(),
            streams: AtomicUsize::new(0),
            is_retired: AtomicBool::new(false),
        }
    }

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

    /// While it awaits any, a connection that stalls is not closed, but asked to free its memory.
    pub fn note_awaited_receipts(&self, awaits_any: bool) {
        self.awaits_receipts.store(awaits_any, Relaxed);
    }

    pub(super) fn ask_to_free_memory(&self) {
        self.must_free_memory.store(true, Relaxed);
        self.task.wake();
    }

    /// Returns true once, after it has been asked that.
    pub fn take_request_to_free_memory(&self) -> bool {
        self.must_free_memory.swap(false, Relaxed)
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

    pub(super) fn is_committing(&self) -> bool {
        self.commits.load(Relaxed) > 0
    }

    /// Counts a commit, for as long as the result is kept. The connection is no stranger from now on, since it may see
    /// many refusals before the answer to a commit that applies. Its token could buy the same with one read.
    pub fn begin_commit(&self) -> Committing<'_> {
        self.proven.store(true, Relaxed);
        self.commits.fetch_add(1, Relaxed);
        Committing(self)
    }
}
