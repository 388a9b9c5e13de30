//! Calling other nodes, over connections that are made when needed.
//!
//! A call may rightly take seconds, so its duration says little about the callee. What counts is
//! silence: while calls are waiting we ping, and if nothing at all comes back they fail together.
//! From then on calls fail at once, until a new connection has been made in the background.
//!
//! A question can wait in a link or a socket for any time. So the deadline of one that writes is given by the callee's
//! own clock, which every answer shows. That clock may have stood still, so every question also has a stamp, as a gateway's has.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quorate_protocol::{ClockName, NodeId, PeerClock, ReadStamp};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::server::{AnswerHeader, Header, PING, TIMED_PING};
use crate::attempts::Attempts;
use crate::frame::{Connection, Inbox, Outbox, decode};
use crate::handshake::{Dialed, Purpose, Transport};
use crate::readings::{Reading, Readings};
use crate::uptime::{Clocks, is_witness, uptime};
use quorate_cluster::Directory;

/// How often a silent peer is pinged while calls wait for it.
const PING_EVERY: Duration = Duration::from_millis(100);
/// Comparing clocks takes a lock that all workers share. So it is done only this often, and for a reading that is further
/// on than expected by more than `UNSURPRISING`.
const READ_CLOCK_EVERY: Duration = Duration::from_secs(1);
const UNSURPRISING: Duration = Duration::from_millis(100);
/// A peer that is silent for this long, and for two round trips more, counts as unreachable.
const TOLERATED_SILENCE: Duration = Duration::from_millis(400);
/// A peer that is silent for this long, and for one round trip more, counts as quiet. That is a reason to ask another
/// node as well.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(190);
const REDIAL_EVERY: Duration = Duration::from_millis(200);
/// A first connection to another region takes three round trips, of a length not yet known.
const FIRST_DIAL_ABROAD: Duration = Duration::from_millis(1200);
/// A peer that nobody has called for this long is forgotten.
const IDLE: Duration = Duration::from_secs(30);
/// Calls that are larger than this share a second connection, and delay only each other.
const LARGE_CALL: usize = 64 << 10;
/// Bytes that may wait to be sent, before calls are refused.
const MAX_BACKLOG: usize = 64 << 20;

/// Why a call got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The peer is down, paused or cut off. If the question was `sent`, the peer may have acted on it.
    Unreachable {
        /// Whether the question may have reached the peer.
        sent: bool,
    },
    /// Too much waits to be sent to the peer already, so the question was not sent.
    Backlogged,
}

/// The calling side. Each worker has its own, with its own connections.
pub struct Client {
    purpose: Purpose,
    me: NodeId,
    transport: Arc<Transport>,
    directory: Arc<Directory>,
    channels: RwLock<FxHashMap<(NodeId, bool), Arc<Channel>>>,
}

struct Channel {
    state: watch::Sender<State>,
    used: AtomicBool,
}

#[derive(Clone)]
enum State {
    Dialing,
    Up(Arc<Conversation>),
    Down,
}

/// One connection.
struct Conversation {
    outbox: Outbox,
    /// `None` once the connection has ended.
    waiting: Mutex<Option<FxHashMap<u64, oneshot::Sender<Bytes>>>>,
    last_id: AtomicU64,
    busy: Notify,
    heard: AtomicBool,
    is_quiet: AtomicBool,
    round_trip_us: AtomicU64,
    clock: Mutex<Option<PeerClock>>,
    clock_heard: Notify,
    me: NodeId,
    peer: NodeId,
    /// When the [`TIMED_PING`] was sent that has not been answered yet.
    timed_ping: Mutex<Option<Clocks>>,
    /// Of the peer's [`uptime`], from the answers to those, after the name of its clock.
    readings: Mutex<(ClockName, Readings)>,
}

impl Client {
    /// `purpose` tells the peers which of their threads should answer.
    pub fn new(
        me: NodeId,
        purpose: Purpose,
        transport: Arc<Transport>,
        directory: Arc<Directory>,
    ) -> Arc<Client> {
        Arc::new(Client { purpose, me, transport, directory, channels: RwLock::default() })
    }

    /// Asks a peer a question of about `size` bytes, and waits for its answer. The peer is told the deadline, but the
    /// caller must enforce it.
    pub async fn call<A: DeserializeOwned>(
        self: &Arc<Self>,
        peer: NodeId,
        question: &impl Serialize,
        size: usize,
        deadline: Instant,
    ) -> Result<A, Failure> {
        let conversation = self.conversation_for(peer, size).await?;
        conversation.ask(question, deadline.saturating_duration_since(Instant::now()), None).await
    }

    /// Like [`Client::call`], with a deadline on the boot clock. The peer's deadline comes no later, however long the
    /// question is under way.
    pub async fn call_until<A: DeserializeOwned>(
        self: &Arc<Self>,
        peer: NodeId,
        question: &impl Serialize,
        size: usize,
        expires: quorate_protocol::Instant,
    ) -> Result<A, Failure> {
        self.conversation_for(peer, size).await?.ask_until(question, expires).await
    }

    async fn conversation_for(
        self: &Arc<Self>,
        peer: NodeId,
        size: usize,
    ) -> Result<Arc<Conversation>, Failure> {
        let conversation = self
            .channel(peer, size > LARGE_CALL)
            .conversation()
            .await
            .ok_or(Failure::Unreachable { sent: false })?;
        if conversation.outbox.backlog() > MAX_BACKLOG {
            return Err(Failure::Backlogged);
        }
        Ok(conversation)
    }

    /// Sends a question that needs no answer, if the peer is connected.
    pub fn tell(&self, peer: NodeId, question: &impl Serialize) {
        if let Some(conversation) = self.connected(peer) {
            conversation.outbox.send(&(Header::bare(conversation.next_id()), question));
        }
    }

    /// Connects to the peer, and stays connected for half a minute, so that a failover need not wait for a handshake.
    pub fn keep_warm(self: &Arc<Self>, peer: NodeId) {
        self.channel(peer, false);
    }

    /// `None` unless the peer is connected.
    pub fn round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.connected(peer).map(|conversation| conversation.round_trip())
    }

    /// Whether the peer has been called, and has shown no sign of life for longer than it should.
    pub fn is_quiet(&self, peer: NodeId) -> bool {
        self.channels.read().get(&(peer, false)).is_some_and(|channel| match &*channel.state.borrow() {
            State::Dialing => false,
            State::Up(conversation) => conversation.is_quiet.load(Relaxed),
            State::Down => true,
        })
    }

    /// Takes note of how long a call took that the peer answered without delay.
    pub fn observe(&self, peer: NodeId, round_trip: Duration) {
        if let Some(conversation) = self.connected(peer) {
            conversation
                .round_trip_us
                .store(((conversation.round_trip() + round_trip) / 2).as_micros() as u64, Relaxed);
        }
    }

    fn connected(&self, peer: NodeId) -> Option<Arc<Conversation>> {
        self.channels.read().get(&(peer, false))?.state.borrow().conversation()
    }

    fn channel(self: &Arc<Self>, peer: NodeId, large: bool) -> Arc<Channel> {
        let known = self.channels.read().get(&(peer, large)).cloned();
        let channel = known.unwrap_or_else(|| {
            let mut channels = self.channels.write();
            let channel = channels.entry((peer, large)).or_insert_with(|| {
                let channel =
                    Arc::new(Channel { state: watch::Sender::new(State::Dialing), used: true.into() });
                tokio::spawn(self.clone().tend(peer, large, channel.clone()));
                channel
            });
            channel.clone()
        });
        channel.used.store(true, Relaxed);
        channel
    }

    async fn tend(self: Arc<Self>, peer: NodeId, large: bool, channel: Arc<Channel>) {
        let connections = async {
            loop {
                let Dialed { connection, round_trip, .. } = self.connect(peer, &channel).await;
                let conversation = Arc::new(Conversation::new(self.me, peer, round_trip));
                channel.state.send_replace(State::Up(conversation.clone()));
                let (error, ()) = tokio::join!(conversation.run(connection, &channel), sleep(REDIAL_EVERY));
                tracing::debug!(peer = self.directory.name(peer), ?error, "lost a connection for calls");
            }
        };
        let unused = async {
            while channel.used.swap(false, Relaxed) || channel.is_busy() {
                sleep(IDLE).await;
            }
        };
        tokio::select! { () = connections => {}, () = unused => {} }
        self.channels.write().remove(&(peer, large));
        channel.hang_up();
    }

    /// Attempts overlap, and the first to succeed wins.
    async fn connect(&self, peer: NodeId, channel: &Channel) -> Dialed {
        let max_wait = if peer.region == self.me.region { TOLERATED_SILENCE } else { FIRST_DIAL_ABROAD };
        let (mut dials, attempts) = (JoinSet::new(), Arc::new(Attempts::default()));
        let mut waited = Duration::ZERO;
        loop {
            let (transport, member) = (self.transport.clone(), self.directory.member(peer));
            let (attempts, purpose) = (attempts.clone(), self.purpose.clone());
            dials.spawn(async move { transport.redial(&member?, purpose, &attempts).await.ok() });
            let success = timeout(REDIAL_EVERY, async {
                while let Some(attempt) = dials.join_next().await {
                    match attempt {
                        Ok(Some(Some(dialed))) => return dialed,
                        Ok(Some(None)) => {}
                        _ => channel.hang_up(),
                    }
                }
                std::future::pending().await
            });
            if let Ok(dialed) = success.await {
                return dialed;
            }
            waited += REDIAL_EVERY;
            if waited >= max_wait {
                channel.hang_up();
            }
        }
    }
}

impl State {
    fn conversation(&self) -> Option<Arc<Conversation>> {
        match self {
            State::Up(conversation) => Some(conversation.clone()),
            State::Dialing | State::Down => None,
        }
    }
}

impl Channel {
    async fn conversation(&self) -> Option<Arc<Conversation>> {
        if let Some(conversation) = self.state.borrow().conversation() {
            return Some(conversation);
        }
        self.state.subscribe().wait_for(|state| !matches!(state, State::Dialing)).await.ok()?.conversation()
    }

    fn is_busy(&self) -> bool {
        self.state.borrow().conversation().is_some_and(|conversation| conversation.is_busy())
    }

    fn hang_up(&self) {
        if let Some(conversation) = self.state.send_replace(State::Down).conversation() {
            conversation.waiting.lock().take();
        }
    }
}

/// A call's place among those that wait, which it gives up when dropped. The peer is then told to stop.
struct Call<'a> {
    conversation: &'a Conversation,
    id: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if self.conversation.take(self.id).is_some() {
            self.conversation.outbox.send(&Header::bare(self.id));
        }
    }
}

impl Conversation {
    fn new(me: NodeId, peer: NodeId, round_trip: Duration) -> Conversation {
        Conversation {
            outbox: Outbox::default(),
            waiting: Mutex::new(Some(FxHashMap::default())),
            last_id: PING.into(),
            busy: Notify::new(),
            heard: false.into(),
            is_quiet: false.into(),
            round_trip_us: (round_trip.as_micros() as u64).into(),
            clock: Mutex::new(None),
            clock_heard: Notify::new(),
            me,
            peer,
            timed_ping: Mutex::new(None),
            readings: Mutex::default(),
        }
    }

    async fn ask<A: DeserializeOwned>(
        &self,
        question: &impl Serialize,
        time_left: Duration,
        expires: Option<quorate_protocol::Instant>,
    ) -> Result<A, Failure> {
        let (call, answer) = self.begin().ok_or(Failure::Unreachable { sent: false })?;
        let stamp = Some(self.stamp());
        self.outbox.send(&(Header { id: call.id, time_left, expires, stamp }, question));
        let lost = Failure::Unreachable { sent: true };
        decode(&answer.await.map_err(|_| lost)?).map_err(|_| lost)
    }

    async fn ask_until<A: DeserializeOwned>(
        &self,
        question: &impl Serialize,
        expires: quorate_protocol::Instant,
    ) -> Result<A, Failure> {
        // The allowance for drift grows with the reading's age, and may take a tenth of the time that is left.
        let clock = match self.clock_within(2 * expires.since(uptime())) {
            Some(clock) => clock,
            None => self.read_clock().await.ok_or(Failure::Unreachable { sent: false })?,
        };
        self.ask(question, expires.since(uptime()), Some(clock.at_least(expires))).await
    }

    fn clock_within(&self, age: Duration) -> Option<PeerClock> {
        self.clock.lock().filter(|clock| uptime().since(clock.heard_at()) <= age)
    }

    /// Pings the peer, and waits for any frame from it. That counts as a call, so it fails if the peer is silent.
    async fn read_clock(&self) -> Option<PeerClock> {
        let (heard, (_call, ended)) = (self.clock_heard.notified(), self.begin()?);
        self.outbox.send(&Header::bare(PING));
        tokio::select! { () = heard => *self.clock.lock(), _ = ended => None }
    }

    fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us.load(Relaxed))
    }

    fn next_id(&self) -> u64 {
        self.last_id.fetch_add(1, Relaxed) + 1
    }

    fn begin(&self) -> Option<(Call<'_>, oneshot::Receiver<Bytes>)> {
        let (sender, receiver) = oneshot::channel();
        let id = self.next_id();
        self.waiting.lock().as_mut()?.insert(id, sender);
        self.busy.notify_one();
        Some((Call { conversation: self, id }, receiver))
    }

    fn take(&self, id: u64) -> Option<oneshot::Sender<Bytes>> {
        self.waiting.lock().as_mut()?.remove(&id)
    }

    fn is_busy(&self) -> bool {
        self.waiting.lock().as_ref().is_some_and(|waiting| !waiting.is_empty())
    }

    async fn run(self: &Arc<Self>, connection: Connection, channel: &Channel) -> Option<io::Error> {
        let mut tasks = JoinSet::new();
        let conversation = self.clone();
        tasks.spawn(async move { conversation.outbox.pump(connection.writer).await });
        tasks.spawn(self.clone().listen(connection.inbox));
        tasks.spawn(self.clone().watch());
        tasks.spawn(self.clone().keep_reading_clock());
        let end = tasks.join_next().await;
        channel.hang_up();
        end?.ok()?.err()
    }

    async fn keep_reading_clock(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.timed_ping.lock().get_or_insert_with(|| {
                let asked = Clocks::read();
                self.outbox.send(&Header::bare(TIMED_PING));
                asked
            });
            sleep(READ_CLOCK_EVERY).await;
        }
    }

    /// Nodes on one machine are paused together, so neither can tell that of the other.
    fn stamp(&self) -> ReadStamp {
        let (name, readings) = &*self.readings.lock();
        if is_witness(*name, self.me) { readings.stamp(uptime()) } else { ReadStamp::NONE }
    }

    /// Takes in the reading that came with the answer to a call. One that is further on than expected may show that this
    /// node's clock has stood still. That is put right first, or the reading would give old writes new deadlines.
    fn hear_clock(&self, id: u64, theirs: Clocks) {
        let (mut clock, reading, mut now) = (self.clock.lock(), theirs.uptime(), uptime());
        let asked = if id == TIMED_PING { self.timed_ping.lock().take() } else { None };
        if let Some(asked) = asked {
            let (name, readings) = &mut *self.readings.lock();
            *name = theirs.name;
            readings.add(Reading { theirs: reading, asked: asked.uptime(), arrived: now });
        }
        if asked.is_some() || clock.is_none_or(|known| reading.since(known.at_least(now)) > UNSURPRISING) {
            theirs.compare(self.peer, asked);
            now = uptime();
        }
        *clock = Some(PeerClock::hear(*clock, reading, now));
        self.clock_heard.notify_waiters();
    }

    async fn listen(self: Arc<Self>, mut inbox: Inbox) -> io::Result<()> {
        loop {
            inbox.fill_in_turns().await?;
            self.heard.store(true, Relaxed);
            while let Some(frame) = inbox.pop()? {
                let (AnswerHeader { id, sent }, answer) =
                    postcard::take_from_bytes(&frame).map_err(io::Error::other)?;
                self.hear_clock(id, sent);
                if let Some(caller) = self.take(id) {
                    let _ = caller.send(frame.slice_ref(answer));
                }
            }
        }
    }

    /// Counts its own wake-ups instead of time, so that our own pause is not held against the peer.
    /// A call that has been given up still counts, or short deadlines would hide a paused peer.
    async fn watch(self: Arc<Self>) -> io::Result<()> {
        loop {
            if !self.is_busy() {
                self.busy.notified().await;
            }
            let mut silence = Duration::ZERO;
            loop {
                sleep(PING_EVERY).await;
                if self.heard.swap(false, Relaxed) {
                    self.is_quiet.store(false, Relaxed);
                    break;
                }
                silence += PING_EVERY;
                self.is_quiet.store(silence >= SUSPICIOUS_SILENCE + self.round_trip(), Relaxed);
                if silence >= TOLERATED_SILENCE + 2 * self.round_trip() {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                self.outbox.send(&Header::bare(PING));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::rpc::serve;

    fn connection(stream: DuplexStream) -> Connection {
        let (reader, writer) = split(stream);
        Connection::new(Box::new(reader), Box::new(writer))
    }

    #[tokio::test]
    async fn a_write_that_waits_in_a_link_beyond_its_deadline_arrives_expired() {
        let ((caller, near), (far, callee)) = (duplex(1024), duplex(1024));
        let ((mut questions, mut to_caller), (mut answers, mut to_callee)) = (split(near), split(far));
        tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_caller).await });
        let (arrived, mut has_arrived) = unbounded_channel();
        tokio::spawn(serve(connection(callee), move |_: u8, responder| {
            _ = arrived.send((responder.deadline, responder.expires));
        }));
        let peer = quorate_cluster::testing::cluster(1, 1).members().next().unwrap().id;
        let (conversation, caller) =
            (Arc::new(Conversation::new(peer, peer, Duration::ZERO)), connection(caller));
        tokio::spawn(conversation.clone().listen(caller.inbox));
        let pumping = conversation.clone();
        tokio::spawn(async move { pumping.outbox.pump(caller.writer).await });
        while conversation.clock.lock().is_none() {
            tokio::task::yield_now().await;
        }

        let time_left = Duration::from_secs(1);
        let expires = uptime() + time_left;
        assert!(timeout(time_left, conversation.ask_until::<()>(&7u8, expires)).await.is_err());
        let mut held_up = Vec::new();
        questions.read_buf(&mut held_up).await.unwrap();
        to_callee.write_all(&held_up).await.unwrap();
        let (deadline, expired) = has_arrived.recv().await.unwrap();
        assert!(deadline <= Instant::now() && expired <= uptime(), "the call was given new time");
    }
}
