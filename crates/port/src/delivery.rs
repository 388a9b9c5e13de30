//! Whether a client has read the answer to its commit. Its library may otherwise send the commit again.
//! See journal/transactions/knowing-that-an-answer-was-read.md.
//!
//! Over HTTP/1.1, an answer has been read once the next request arrives, or the client closes the connection in order. A
//! kernel resets a connection that is closed with unread bytes.
//!
//! Over HTTP/2, an answer travels between two pings, and has been read once the second is answered. A program may exit before
//! it has answered that. So an orderly close counts too, if the first ping has shown that the way to the client was open.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use quorate_call::Library;
use quorate_http2::{Connection as Wire, StreamId};
use quorate_protocol::Instant;
use quorate_transport::{Parting, has_unacknowledged, read_parting, uptime};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// The number of the one call that HTTP/1.1 has at a time.
pub const ONLY_CALL: StreamId = 0;
/// An answer waits no longer for a pong. A paused client must find it in its socket, even if the gateway has stopped by then.
const MAX_HOLD: Duration = Duration::from_secs(2);
/// A client that has given an answer up, which was on its way to it, is seen to hang up within this time.
const HANGS_UP_WITHIN: Duration = Duration::from_secs(2);

/// What a client has shown of an answer that is followed.
#[derive(Clone, Copy, PartialEq)]
pub enum Receipt {
    /// The thread that has made the call has read it.
    Read,
    /// Its transport has read it. The call may have timed out there before.
    Received,
    /// It has cancelled the call.
    Cancelled,
}

/// The answers that are followed on one connection, and its pings.
#[derive(Default)]
pub struct Receipts {
    client: Arc<Client>,
    awaited: RefCell<FxHashMap<StreamId, Awaited>>,
    /// The answers that have been made, and that no ping follows yet.
    leaving: RefCell<Vec<StreamId>>,
    /// The pings that have not been answered, oldest first.
    pings: RefCell<VecDeque<Ping>>,
    /// Whether the last of them was made since the last write, so that further answers can follow it.
    is_ping_fresh: Cell<bool>,
    /// A client that has been sent away closes the connection as soon as it has its last answer, so every answer is held.
    pub is_sent_away: Cell<bool>,
}

/// What other connections, on any thread, can find out about this one's client.
#[derive(Default)]
struct Client {
    /// Over HTTP/1.1, which has no pings. It is taken out before it closes. A duplicate would halve the connections that a process can have.
    socket: OnceLock<Mutex<Option<RawFd>>>,
    /// When the last ping that it has answered was made, by the boot clock.
    shown_at: AtomicU64,
    /// Somebody waits for that to reach this time.
    asked_at: AtomicU64,
    task: AtomicWaker,
    first_call: OnceLock<Instant>,
}

struct Awaited {
    /// It is dropped if no receipt comes.
    confirm: Box<dyn FnOnce(Receipt)>,
    /// Whether the answer waits for that to its first ping.
    is_held: bool,
    /// Whether the client has answered that ping.
    is_announced: Arc<AtomicBool>,
    /// When all of the answer had been given to the connection.
    sent: Option<Instant>,
}

struct Ping {
    made: Instant,
    /// The answers that lie before it, and those that follow it.
    confirms: Vec<StreamId>,
    announces: Vec<StreamId>,
}

/// The way of one call's answer.
pub struct Delivery<'a> {
    receipts: &'a Receipts,
    stream: StreamId,
    /// Whether the call has got past the port.
    pub is_examined: Cell<bool>,
    /// If its client has named a deadline, that has passed by this time of the boot clock.
    pub expires: Cell<Option<Instant>>,
}

/// Tells whether a call on another connection may be a copy of one that is followed.
pub struct Original {
    client: Arc<Client>,
    is_announced: Arc<AtomicBool>,
    began: Instant,
}

/// A call that may be a copy: its connection, and when it had arrived.
pub struct Suspect(Arc<Client>, Instant);

impl Delivery<'_> {
    /// Has `confirm` called with this call's receipt, or dropped once none can come.
    pub fn follow(&self, library: Library, confirm: impl FnOnce(Receipt) + 'static) -> Original {
        let original =
            Original { client: self.receipts.client.clone(), is_announced: Arc::default(), began: uptime() };
        let (confirm, is_announced) = (Box::new(confirm), original.is_announced.clone());
        let awaited = Awaited { confirm, is_held: library.exits_at_once(), is_announced, sent: None };
        self.receipts.awaited.borrow_mut().insert(self.stream, awaited);
        original
    }

    /// Counts the answer as read, since a copy of the call would do no harm.
    pub fn waive_receipt(&self) {
        self.receipts.settle(self.stream, Some(Receipt::Read));
    }

    /// This call, as of now.
    pub fn suspect(&self) -> Suspect {
        Suspect(self.receipts.client.clone(), uptime())
    }
}

impl Original {
    /// Whether its connection may have ended before the suspect arrived. A copy can overtake the news of that. Over HTTP/2
    /// this has the client pinged, so ask again.
    pub fn may_have_been_given_up(&self, Suspect(other, arrived): &Suspect) -> bool {
        let client = &self.client;
        let has_reconnected = other.first_call.get().is_none_or(|&first| first > self.began);
        if let Some(socket) = client.socket.get() {
            // Over a network, only the client may have heard of a break.
            return socket
                .lock()
                .as_ref()
                .is_none_or(|it| read_parting(it).is_some() || (has_reconnected && has_unacknowledged(it)));
        }
        if Arc::ptr_eq(client, other) || client.shown_at.load(SeqCst) >= arrived.0 {
            return false;
        }
        if client.asked_at.fetch_max(arrived.0, SeqCst) < arrived.0 {
            client.task.wake();
        }
        // A silent client may only be paused. But a proxy can hide a break for long, and the copy then has a new connection.
        (has_reconnected && !self.is_announced.load(SeqCst)) || uptime() < *arrived + HANGS_UP_WITHIN
    }
}

impl Receipts {
    pub fn delivery(&self, stream: StreamId) -> Delivery<'_> {
        self.client.first_call.get_or_init(uptime);
        Delivery { receipts: self, stream, is_examined: Cell::new(false), expires: Cell::new(None) }
    }

    /// How many answers are followed.
    pub fn awaited(&self) -> usize {
        self.awaited.borrow().len()
    }

    /// Stops following an answer.
    pub fn settle(&self, stream: StreamId, receipt: Option<Receipt>) {
        let awaited = self.awaited.borrow_mut().remove(&stream);
        if let Some((awaited, receipt)) = awaited.zip(receipt) {
            (awaited.confirm)(receipt);
        }
    }

    pub fn note_sent(&self, stream: StreamId) {
        if let Some(awaited) = self.awaited.borrow_mut().get_mut(&stream) {
            awaited.sent = Some(uptime());
        }
    }
}

/// It must be dropped before its socket.
pub struct Watching(Arc<Client>);

impl Drop for Watching {
    fn drop(&mut self) {
        self.0.socket.get().and_then(|socket| socket.lock().take());
    }
}

/// Over HTTP/1.1.
impl Receipts {
    pub fn watch(&self, socket: &impl AsRawFd) -> Watching {
        _ = self.client.socket.set(Some(socket.as_raw_fd()).into());
        Watching(self.client.clone())
    }

    /// Call it when every answer has been written, and no request will follow. Our side must still be open.
    pub async fn conclude(&self, mut socket: impl AsyncRead + AsyncWrite + Unpin) {
        let sent = self.awaited.borrow().get(&ONLY_CALL).and_then(|it| it.sent);
        let Some((sent, ref watched)) = sent.zip(self.client.socket.get().and_then(|it| *it.lock())) else {
            return;
        };
        let is_read = match read_parting(watched) {
            Some(parting) => parting == Parting::HavingReadAll,
            None => {
                let closed = async { socket.shutdown().await.is_ok() && socket.read(&mut [0]).await.is_ok() };
                timeout((sent + HANGS_UP_WITHIN).since(uptime()), closed)
                    .await
                    .unwrap_or_else(|_| !has_unacknowledged(watched))
            }
        };
        self.settle(ONLY_CALL, is_read.then_some(Receipt::Read));
    }
}

/// Over HTTP/2.
impl Receipts {
    /// Has the connection's task woken when another wants its client pinged.
    pub fn register(&self, cx: &Context<'_>) {
        self.client.task.register(cx.waker());
    }

    pub fn awaits_a_pong(&self) -> bool {
        !self.pings.borrow().is_empty()
    }

    /// Every ping must be made here, since their answers are told apart by their order.
    pub fn ping(&self, wire: &mut Wire) {
        let confirms = Vec::from_iter(self.leaving.borrow_mut().extract_if(.., |it| !wire.is_open(*it)));
        confirms.iter().for_each(|&stream| self.note_sent(stream));
        self.pings.borrow_mut().push_back(Ping { made: uptime(), confirms, announces: Vec::new() });
        wire.ping();
    }

    /// Whether a call's answer waits for the pong that [announces](Receipts::announce) it, because its program may exit at once.
    pub fn holds(&self, stream: StreamId) -> bool {
        self.awaited.borrow().get(&stream).is_some_and(|it| it.is_held)
    }

    /// Call it right before a call's answer is given to the wire. The connection wakes a call that waits here.
    pub async fn announce(&self, wire: &RefCell<Wire>, stream: StreamId) {
        if !self.awaited.borrow().contains_key(&stream) {
            return;
        }
        if !self.is_ping_fresh.replace(true) || self.holds(stream) {
            self.ping(&mut wire.borrow_mut());
        }
        self.pings.borrow_mut().back_mut().expect("a fresh ping has not left").announces.push(stream);
        let must_wait =
            |it: &Awaited| (it.is_held || self.is_sent_away.get()) && !it.is_announced.load(SeqCst);
        let waits = || self.awaited.borrow().get(&stream).is_some_and(must_wait);
        if waits() {
            _ = Box::pin(timeout(
                MAX_HOLD,
                poll_fn(|_| if waits() { Poll::Pending } else { Poll::Ready(()) }),
            ))
            .await;
        }
        self.leaving.borrow_mut().push(stream);
    }

    /// Call it before each write, and at least once in each round.
    pub fn ping_if_due(&self, wire: &mut Wire) {
        self.is_ping_fresh.set(false);
        // This may put the end of a long answer in the output.
        wire.output();
        let Client { asked_at, shown_at, .. } = &*self.client;
        let pinged = self.pings.borrow().back().map_or(shown_at.load(SeqCst), |ping| ping.made.0);
        if pinged < asked_at.load(SeqCst) || self.leaving.borrow().iter().any(|&it| !wire.is_open(it)) {
            self.ping(wire);
        }
    }

    /// Returns when the ping was made that has been answered, and the calls that may have waited for that.
    pub fn note_pong(&self) -> Option<(Instant, Vec<StreamId>)> {
        let Ping { made, confirms, announces } = self.pings.borrow_mut().pop_front()?;
        confirms.into_iter().for_each(|stream| self.settle(stream, Some(Receipt::Received)));
        let awaited = self.awaited.borrow();
        announces.iter().filter_map(|it| awaited.get(it)).for_each(|it| it.is_announced.store(true, SeqCst));
        self.client.shown_at.store(made.0, SeqCst);
        Some((made, announces))
    }

    /// The client has read all that was written, and has closed the connection with no call in progress.
    pub fn note_orderly_close(&self) {
        let has_no_pings = self.client.socket.get().is_some();
        for awaited in self.awaited.take().into_values() {
            if awaited.sent.is_some() && (has_no_pings || awaited.is_announced.load(SeqCst)) {
                (awaited.confirm)(Receipt::Received);
            }
        }
    }
}
