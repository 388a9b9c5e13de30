//! Keeping one session with each peer that shares one of a partition's shards.
//!
//! Either end may dial, and many attempts may be under way at once, so that none waits behind a
//! dead one. The end with the lower region number picks the connection that becomes the session.
//!
//! Partitions that are on one worker at both ends send their streams over one connection, which is the lowest one's. The tasks
//! here move with their partition.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{AbortHandle, abortable};
use parking_lot::{Mutex, MutexGuard};
use quorate_protocol::{Message, NodeId, Partition};
use quorate_transport::frame::{Connection, Inbox, Outbox};
use quorate_transport::handshake::Purpose;
use quorate_transport::redundancy::Losses;
use quorate_transport::session::{BULK_CONNECTIONS, Frame, Session};
use quorate_transport::{Attempts, Copies, read_path};
use tokio::time::{sleep, timeout};

use crate::shared::Shared;
use crate::validate::{is_spoiled, validate, validate_in_background};
use crate::{Driver, PerWorker, Worker};

/// How often the links are inspected. Silence is counted in inspections and not in time, so that this node's own
/// pause is not held against a peer.
const INSPECT_EVERY: Duration = Duration::from_millis(200);
/// After so many silent inspections, a link shares no connection. A quiet one speaks at every other.
const DOUBTFUL_AFTER: u32 = 3;
/// After so many, a new connection may replace a link. TCP backs off while a path is dark, so a
/// new connection would be back sooner.
const REPLACEABLE_AFTER: u32 = 5;
/// After so many, the link is closed.
const DEAD_AFTER: u32 = 15;
/// A router can drop one flow and carry the others, so bulk connections are kept alive too, and that of a stream which rides on
/// another, once in so many inspections.
const BULK_KEEP_ALIVE_EVERY: u32 = 10;
/// The link is closed when one of them has been silent for so many. Any byte counts, so a thin link is not taken for dark.
const BULK_DEAD_AFTER: u32 = 50;

/// The links of one partition.
pub struct Links {
    shared: Arc<Shared>,
    partition: Partition,
    /// Why each peer last could not be dialed, so that the log says it once.
    complaints: Mutex<BTreeMap<NodeId, String>>,
}

/// The links of one partition that are up. Whoever holds its lock may lock only those of lower partitions.
pub type Live = BTreeMap<NodeId, Link>;

pub struct Link {
    session: Arc<Session>,
    /// Ending them closes the connections.
    tasks: Vec<AbortHandle>,
    bulk_attached: usize,
    silent_for: u32,
    bulk_silent_for: [u32; BULK_CONNECTIONS],
    inspections: u32,
    /// What the last keep-alive has said: whether the link is wanted, and which worker has it.
    told: Option<(bool, usize)>,
    unwanted_for: u32,
    /// The message that the stream is waiting for, and for how long it has.
    gap: Option<(u64, u32)>,
    /// The sessions that ride on this one.
    passengers: BTreeMap<Partition, Weak<Session>>,
    /// The stream's socket, whose losses decide whether copies are sent.
    socket: Option<OwnedFd>,
    losses: Losses,
}

impl Links {
    /// Makes a partition's links, and keeps them for ever.
    pub fn start(shared: Arc<Shared>, partition: Partition) -> Arc<Links> {
        let links = Arc::new(Links { shared, partition, complaints: Mutex::default() });
        links.shared.owners.spawn(partition, links.clone().maintain().boxed());
        links
    }

    fn driver(&self) -> Rc<Driver> {
        PerWorker::<Worker>::own().driver(self.partition).clone()
    }

    fn live(&self) -> MutexGuard<'_, Live> {
        self.shared.links[self.partition.index()].lock()
    }

    /// Dials the peers that the partition needs, and ends the sessions that are dead or not needed. It never returns.
    async fn maintain(self: Arc<Self>) {
        let mut attempts = BTreeMap::new();
        loop {
            self.inspect(&mut attempts);
            // All partitions inspect at the same moments, so that their worker wakes once.
            let period = INSPECT_EVERY.as_micros() as u64;
            sleep(Duration::from_micros(period - (crate::uptime().0 + period / 2) % period + period / 2))
                .await;
        }
    }

    fn inspect(self: &Arc<Self>, attempts: &mut BTreeMap<NodeId, Arc<Attempts>>) {
        let (worker, halted) = (PerWorker::<Worker>::own(), self.shared.failure.has_happened());
        let wanted = if halted { BTreeSet::new() } else { self.driver().look(|host, _| host.peers()) };
        let are_full = worker.admission().are_links_full();
        let mut live = self.live();
        live.retain(|peer, link| {
            link.decide_on_copies(self.shared.options.copies, are_full);
            self.report_large_messages(&link.session);
            let end = if halted {
                Some("this node's disk failed")
            } else {
                link.inspect(wanted.contains(peer), worker.index())
            };
            match end {
                Some(why) => self.close(link, why),
                None => self.choose_carrier(link),
            }
            end.is_none()
        });
        attempts.retain(|peer, _| wanted.contains(peer));
        for peer in wanted.into_iter().filter(|peer| live.get(peer).is_none_or(Link::is_replaceable)) {
            let dial = self.clone().dial(peer, attempts.entry(peer).or_default().clone());
            self.shared.owners.spawn(self.partition, dial.boxed());
        }
    }

    /// Puts a link's stream on the lowest partition's link that joins the same two workers.
    fn choose_carrier(&self, link: &Link) {
        let (session, mut carrier) = (&link.session, None);
        for live in &self.shared.links[..self.partition.index()] {
            let mut live = live.lock();
            let Some(other) = live.get_mut(&session.peer) else { continue };
            if carrier.is_none() && link.ends().is_some_and(|ends| other.ends() == Some(ends)) {
                other.passengers.insert(self.partition, Arc::downgrade(session));
                carrier = Some(other.session.clone());
            } else if other.silent_for < DOUBTFUL_AFTER {
                other.passengers.remove(&self.partition);
            }
        }
        session.board(self.partition, carrier);
    }

    /// Tells the protocol of the large messages that are on their way, so that it does not take them for lost.
    fn report_large_messages(&self, session: &Session) {
        let arriving = std::mem::take(&mut *session.arriving.lock());
        for serial in arriving.into_iter().flatten() {
            session.stream.send(&Frame::Arriving(serial));
            self.driver().act(|host, now| host.note_receiving(now, session.peer));
        }
        let moving = session.on_their_way.lock().moving();
        for (group, age) in moving {
            self.driver().act(|host, now| host.note_sending(now, session.peer, group, age));
        }
    }

    async fn dial(self: Arc<Self>, peer: NodeId, attempts: Arc<Attempts>) {
        let Some(member) = self.shared.directory.member(peer) else { return };
        match self.shared.transport.redial(&member, Purpose::Stream(self.partition), &attempts).await {
            Ok(Some(dialed)) => self.offer(peer, dialed.connection, true).await,
            Ok(None) => {}
            Err(_) if self.is_linked(peer) => {}
            Err(error) => {
                let error = error.to_string();
                if self.complaints.lock().insert(peer, error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(
                        peer = member.name,
                        address = self.shared.transport.address(&member),
                        error,
                        "cannot link, and will keep trying"
                    );
                }
            }
        }
    }

    fn is_linked(&self, peer: NodeId) -> bool {
        self.live().get(&peer).is_some_and(|link| !link.is_replaceable())
    }

    /// Makes this connection the stream of a new session, unless there is one that works.
    pub async fn offer(self: Arc<Self>, peer: NodeId, mut connection: Connection, dialed: bool) {
        let we_pick = self.shared.options.me.region < peer.region;
        let id = match we_pick {
            true => rand::random(),
            false => match timeout(INSPECT_EVERY * DEAD_AFTER, connection.inbox.next()).await {
                Ok(Ok(id)) => id,
                _ => return,
            },
        };
        let mut live = self.live();
        if peer.region == self.shared.options.me.region
            || self.shared.failure.has_happened()
            || live.get(&peer).is_some_and(|link| !link.is_replaceable())
        {
            return;
        }
        if let Some(old) = live.remove(&peer) {
            self.close(&old, "a new connection answered first");
        }
        let session = Arc::new(Session::new(id, peer));
        if we_pick {
            session.stream.send(&id);
        }
        self.driver().link_up(&session);
        self.complaints.lock().remove(&peer);
        tracing::info!(peer = self.shared.directory.name(peer), partition = self.partition.0, "link up");

        let mut link = Link::new(session, connection.socket.take());
        let session = link.session.clone();
        self.spawn(&mut link, async move {
            tokio::select! {
                () = session.copy_stream() => Ok(()),
                () = session.stranded.notified() => Err(io::Error::other("the link that carried it has ended")),
            }
        });
        self.run(&mut link, connection, None);
        for _ in (0..BULK_CONNECTIONS).filter(|_| dialed) {
            let dial = self.clone().dial_bulk(link.session.clone());
            self.spawn(&mut link, dial);
        }
        live.insert(peer, link);
    }

    async fn dial_bulk(self: Arc<Self>, session: Arc<Session>) -> io::Result<()> {
        let member = self
            .shared
            .directory
            .member(session.peer)
            .ok_or(io::Error::other("the peer is not in the map"))?;
        let dialed = self
            .shared
            .transport
            .dial(&member, Purpose::Bulk { partition: self.partition, session: session.id })
            .await?;
        self.attach_bulk(session.peer, session.id, dialed.connection).await;
        Ok(())
    }

    /// Adds a bulk connection to a session. It may arrive before its session has begun. If that never happens, the
    /// connection is closed, which ends the session at the peer.
    pub async fn attach_bulk(self: Arc<Self>, peer: NodeId, session: u64, connection: Connection) {
        for _ in 0..20 * REPLACEABLE_AFTER {
            if let Some(link) = self.live().get_mut(&peer)
                && link.session.id == session
                && link.bulk_attached < BULK_CONNECTIONS
            {
                self.run(link, connection, Some(link.bulk_attached));
                link.bulk_attached += 1;
                return;
            }
            sleep(INSPECT_EVERY / 20).await;
        }
    }

    fn run(self: &Arc<Self>, link: &mut Link, connection: Connection, bulk: Option<usize>) {
        let Connection { mut inbox, writer, .. } = connection;
        inbox.allow_messages();
        let session = link.session.clone();
        self.spawn(link, listen(self.clone(), session.clone(), inbox, bulk));
        self.spawn(link, async move {
            let outbox: &Outbox = bulk.map_or(&session.stream, |index| &session.bulk[index]);
            outbox.pump(writer).await
        });
    }

    /// If the task fails, the whole session ends, since a link may lose nothing.
    fn spawn(self: &Arc<Self>, link: &mut Link, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        let (links, session) = (self.clone(), link.session.clone());
        let (task, handle) = abortable(async move {
            let Err(error) = task.await else { return };
            let mut live = links.live();
            if let Some(link) = live.get(&session.peer).filter(|link| Arc::ptr_eq(&link.session, &session)) {
                links.close(link, &error.to_string());
                live.remove(&session.peer);
            }
        });
        link.tasks.push(handle);
        self.shared.owners.spawn(self.partition, task.map(drop).boxed());
    }

    fn close(&self, link: &Link, why: &str) {
        self.driver().link_down(link.session.peer);
        tracing::info!(
            peer = self.shared.directory.name(link.session.peer),
            partition = self.partition.0,
            why,
            "link down"
        );
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
        self.passengers.values().filter_map(Weak::upgrade).for_each(|session| session.stranded.notify_one());
    }
}

impl Link {
    fn new(session: Arc<Session>, socket: Option<OwnedFd>) -> Link {
        Link {
            session,
            tasks: Vec::new(),
            bulk_attached: 0,
            silent_for: 0,
            bulk_silent_for: [0; BULK_CONNECTIONS],
            inspections: 0,
            told: None,
            unwanted_for: 0,
            gap: None,
            passengers: BTreeMap::new(),
            socket,
            losses: Losses::default(),
        }
    }

    fn is_replaceable(&self) -> bool {
        self.silent_for >= REPLACEABLE_AFTER && !self.session.heard.load(Relaxed)
    }

    /// The workers at its two ends, if it is fit to share a connection.
    fn ends(&self) -> Option<[usize; 2]> {
        let (is_wanted, ours) = self.told?;
        let is_fit =
            is_wanted && self.session.wanted_by_peer.load(Relaxed) && self.silent_for < DOUBTFUL_AFTER;
        self.session.peers_worker.lock().filter(|_| is_fit).map(|theirs| [ours, theirs])
    }

    fn decide_on_copies(&mut self, copies: Copies, are_links_full: bool) {
        let wanted = match copies {
            Copies::OnLoss => self
                .socket
                .as_ref()
                .and_then(read_path)
                .is_some_and(|path| self.losses.call_for_copies(path, are_links_full)),
            Copies::Always => !are_links_full,
            Copies::Never => false,
        };
        let wanted = wanted || self.session.carrier().is_some_and(|carrier| *carrier.copying.borrow());
        self.session.copying.send_if_modified(|copying| std::mem::replace(copying, wanted) != wanted);
    }

    /// Returns why the session must end, if it must.
    fn inspect(&mut self, wanted: bool, worker: usize) -> Option<&'static str> {
        let session = &self.session;
        self.silent_for = if session.heard.swap(false, Relaxed) { 0 } else { self.silent_for + 1 };
        self.unwanted_for =
            if wanted || session.wanted_by_peer.load(Relaxed) { 0 } else { self.unwanted_for + 1 };
        let lasted = |gap| self.gap.filter(|&(old, _)| old == gap).map_or(0, |(_, lasted)| lasted + 1);
        self.gap = session.merge.lock().gap().map(|gap| (gap, lasted(gap)));
        self.inspections = self.inspections.wrapping_add(1);
        let is_time_for_all = self.inspections.is_multiple_of(BULK_KEEP_ALIVE_EVERY);
        let has_news = self.told.replace((wanted, worker)) != Some((wanted, worker));
        if !session.spoke.swap(false, Relaxed) || has_news || is_time_for_all {
            session.stream.send(&Frame::KeepAlive { wanted, worker });
        }
        for (index, silent_for) in self.bulk_silent_for.iter_mut().enumerate() {
            let is_alive = session.heard_in_bulk[index].swap(false, Relaxed)
                || session.is_digesting[index].load(Relaxed);
            *silent_for = if is_alive { 0 } else { *silent_for + 1 };
            if is_time_for_all && session.bulk[index].backlog() == 0 {
                session.bulk[index].send(&Frame::KeepAlive { wanted, worker });
            }
        }
        if self.silent_for >= DEAD_AFTER {
            Some("the peer went silent")
        } else if self.bulk_silent_for.iter().any(|&silent_for| silent_for >= BULK_DEAD_AFTER) {
            Some("a bulk connection went silent")
        } else if self.gap.is_some_and(|(_, lasted)| lasted >= DEAD_AFTER) {
            Some("messages were lost with a connection that the stream has left")
        } else if session.overflowed() {
            Some("the peer does not keep up")
        } else if self.unwanted_for >= REPLACEABLE_AFTER {
            // By now its passengers' last messages have arrived.
            Some("no shard is shared any more")
        } else {
            None
        }
    }
}

/// A stream that arrives over some connection.
struct Stream {
    session: Arc<Session>,
    /// The number of its next message there.
    next: u64,
    has_news: bool,
}

fn unless_spoiled(message: Message) -> io::Result<Message> {
    let spoiled = || io::Error::other("a transaction has changed on its way from the peer");
    Some(message).filter(|message| !is_spoiled(message)).ok_or_else(spoiled)
}

/// Reads one connection of a link until it fails. All the messages that one read brings for a partition go to it together.
async fn listen(
    links: Arc<Links>,
    session: Arc<Session>,
    mut inbox: Inbox,
    bulk: Option<usize>,
) -> io::Result<()> {
    let (Links { shared, partition: own, .. }, peer) = (&*links, session.peer);
    let mut streams = Vec::from_iter(shared.links.iter().map(|_| None));
    streams[own.index()] =
        bulk.is_none().then(|| Stream { session: session.clone(), next: 0, has_news: false });
    let (mut large, mut has_copies) = (Vec::new(), false);
    let deliver = |partition, session: Arc<Session>| {
        shared.owners.run(partition, move |_, driver| driver.receive(&session, session.merge.lock().drain()));
    };
    loop {
        while let Some(frame) = inbox.pop_decoded()? {
            match frame {
                Frame::Message(partition, message) => {
                    // Otherwise its session has ended.
                    if let Some(Some(stream)) = streams.get_mut(partition.index()) {
                        let is_plain = matches!(message, Message::Group(..));
                        let message =
                            unless_spoiled(if is_plain { message } else { validate(peer, message) })?;
                        stream.session.merge.lock().add_original(stream.next, message);
                        (stream.next, stream.has_news) = (stream.next.wrapping_add(1), true);
                    }
                }
                Frame::Board { partition, session: id, sent } => {
                    let live = shared.links.get(partition.index()).ok_or(io::ErrorKind::InvalidData)?;
                    let session =
                        live.lock().get(&peer).map(|link| link.session.clone()).filter(|it| it.id == id);
                    streams[partition.index()] =
                        session.map(|session| Stream { session, next: sent, has_news: false });
                }
                Frame::Alight(partition) => {
                    if let Some(stream) = streams.get_mut(partition.index()).and_then(Option::take) {
                        deliver(partition, stream.session);
                    }
                }
                Frame::Bulk(serial, message) => {
                    session.stream.send(&Frame::Arrived(serial));
                    large.push(unless_spoiled(
                        validate_in_background(&shared.pools.bulk, peer, message).await,
                    )?);
                }
                Frame::Arrived(serial) => session.on_their_way.lock().end(serial),
                Frame::Arriving(serial) => session.on_their_way.lock().note_movement(serial),
                Frame::KeepAlive { wanted, worker } if bulk.is_none() => {
                    session.wanted_by_peer.store(wanted, Relaxed);
                    *session.peers_worker.lock() = Some(worker);
                }
                Frame::KeepAlive { .. } => {}
                Frame::Copy(copy) => {
                    let copy = copy.try_map(|message| unless_spoiled(validate(peer, message)))?;
                    session.merge.lock().add_copy(copy);
                    has_copies = true;
                }
            }
        }
        if let Some((index, (_, beginning))) = bulk.zip(inbox.next_frame()) {
            session.arriving.lock()[index] = Frame::serial_in(beginning);
        }
        for (partition, stream) in (0..).map(Partition).zip(&mut streams) {
            if let Some(stream) = stream
                && std::mem::take(&mut stream.has_news)
            {
                deliver(partition, stream.session.clone());
            }
        }
        if std::mem::take(&mut has_copies) {
            deliver(*own, session.clone());
        }
        if !large.is_empty() {
            links.driver().receive(&session, large.drain(..));
        }
        bulk.inspect(|&index| session.is_digesting[index].store(false, Relaxed));
        inbox.fill_in_turns().await?;
        bulk.inspect(|&index| session.is_digesting[index].store(true, Relaxed));
        bulk.map_or(&session.heard, |index| &session.heard_in_bulk[index]).store(true, Relaxed);
        streams.iter().flatten().for_each(|stream| stream.session.heard.store(true, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::*;

    fn link() -> Link {
        Link::new(Arc::new(Session::new(1, NodeId { region: RegionId::new(0), number: 0 })), None)
    }

    /// Why a link that hears its peer all the time ends within the time that a silent one gets.
    fn end_of(link: &mut Link) -> Option<&'static str> {
        (0..=DEAD_AFTER).find_map(|_| {
            link.session.heard.store(true, Relaxed);
            link.inspect(true, 0)
        })
    }

    #[test]
    fn a_link_ends_when_its_stream_keeps_lacking_a_message() {
        let mut link = link();
        assert_eq!(end_of(&mut link), None);
        let message = Message::FetchReply { fetched: Vec::new(), background: false };
        link.session.merge.lock().add_original(1, message);
        assert!(end_of(&mut link).is_some_and(|why| why.contains("lost")));
    }

    #[test]
    fn a_carrier_that_ends_strands_its_passengers() {
        let (mut carrier, passenger) = (link(), link());
        carrier.passengers.insert(Partition(1), Arc::downgrade(&passenger.session));
        assert!(passenger.session.stranded.notified().now_or_never().is_none());
        drop(carrier);
        assert!(passenger.session.stranded.notified().now_or_never().is_some());
    }

    #[test]
    fn a_link_ends_when_one_of_its_bulk_connections_is_dark() {
        let mut link = link();
        let session = link.session.clone();
        let mut ends_while_hearing = |connections: usize| {
            (0..BULK_DEAD_AFTER).any(|_| {
                let heard = session.heard_in_bulk[..connections].iter().chain([&session.heard]);
                heard.for_each(|heard| heard.store(true, Relaxed));
                link.inspect(true, 0).is_some()
            })
        };
        assert!(!ends_while_hearing(BULK_CONNECTIONS));
        assert!(session.bulk.iter().all(|outbox| outbox.backlog() > 0), "the peer must hear from us too");
        session.is_digesting[BULK_CONNECTIONS - 1].store(true, Relaxed);
        assert!(!ends_while_hearing(BULK_CONNECTIONS - 1));
        session.is_digesting[BULK_CONNECTIONS - 1].store(false, Relaxed);
        assert!(ends_while_hearing(BULK_CONNECTIONS - 1));
    }
}
