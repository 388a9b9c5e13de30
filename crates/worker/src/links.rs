//! Keeping one session with each peer that shares one of a partition's shards.
//!
//! Either end may dial, and many attempts may be under way at once, so that none waits behind a
//! dead one. The end with the lower region number picks the connection that becomes the session.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quorate_protocol::{Message, NodeId};
use quorate_transport::frame::{Connection, Inbox, Outbox};
use quorate_transport::handshake::Purpose;
use quorate_transport::redundancy::Losses;
use quorate_transport::session::{BULK_CONNECTIONS, Frame, Session};
use quorate_transport::{Attempts, Copies, read_path};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{MissedTickBehavior, timeout};

use crate::Driver;
use crate::shared::Shared;
use crate::validate::{is_spoiled, validate, validate_in_background};

/// How often the links are inspected. Silence is counted in inspections and not in time, so that this node's own
/// pause is not held against a peer.
const INSPECT_EVERY: Duration = Duration::from_millis(200);
/// After so many silent inspections, a new connection may replace a link. TCP backs off while a path is dark, so a
/// new connection would be back sooner.
const REPLACEABLE_AFTER: u32 = 5;
/// After so many, the link is closed.
const DEAD_AFTER: u32 = 15;
/// A router can drop one flow and carry the others, so bulk connections are kept alive too, once in so many inspections.
const BULK_KEEP_ALIVE_EVERY: u32 = 10;
/// The link is closed when one of them has been silent for so many. Any byte counts, so a thin link is not taken for dark.
const BULK_DEAD_AFTER: u32 = 50;

/// The links of one partition.
pub struct Links {
    shared: Arc<Shared>,
    driver: Rc<Driver>,
    live: RefCell<BTreeMap<NodeId, Link>>,
    /// Why each peer last could not be dialed, so that the log says it once.
    complaints: RefCell<BTreeMap<NodeId, String>>,
}

struct Link {
    session: Arc<Session>,
    /// Dropping them closes the connections.
    tasks: JoinSet<()>,
    bulk_attached: usize,
    silent_for: u32,
    bulk_silent_for: [u32; BULK_CONNECTIONS],
    inspections: u32,
    told_wanted: bool,
    /// The stream's socket, whose losses decide whether copies are sent.
    socket: Option<OwnedFd>,
    losses: Losses,
}

impl Links {
    pub fn new(shared: Arc<Shared>, driver: Rc<Driver>) -> Rc<Links> {
        Rc::new(Links { shared, driver, live: RefCell::default(), complaints: RefCell::default() })
    }

    /// Dials the peers that the partition needs, and ends the sessions that are dead or not needed. It never returns.
    pub async fn maintain(self: Rc<Self>) {
        let mut inspections = tokio::time::interval(INSPECT_EVERY);
        inspections.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut attempts = BTreeMap::<NodeId, Arc<Attempts>>::new();
        loop {
            inspections.tick().await;
            let halted = self.shared.failure.has_happened();
            let wanted = if halted { BTreeSet::new() } else { self.driver.look(|host, _| host.peers()) };
            let are_full = self.driver.admission().are_links_full();
            let mut live = self.live.borrow_mut();
            live.retain(|peer, link| {
                link.decide_on_copies(self.shared.options.copies, are_full);
                self.report_large_messages(&link.session);
                let end = if halted {
                    Some("this node's disk failed")
                } else {
                    link.inspect(wanted.contains(peer))
                };
                end.inspect(|why| self.close(link, why)).is_none()
            });
            attempts.retain(|peer, _| wanted.contains(peer));
            for peer in wanted.into_iter().filter(|peer| live.get(peer).is_none_or(Link::is_replaceable)) {
                spawn_local(self.clone().dial(peer, attempts.entry(peer).or_default().clone()));
            }
        }
    }

    /// Tells the protocol of the large messages that are on their way, so that it does not take them for lost.
    fn report_large_messages(&self, session: &Session) {
        let arriving = std::mem::take(&mut *session.arriving.lock());
        for serial in arriving.into_iter().flatten() {
            session.stream.send(&Frame::Arriving(serial));
            self.driver.act(|host, now| host.note_receiving(now, session.peer));
        }
        let moving = session.on_their_way.lock().moving();
        for (group, age) in moving {
            self.driver.act(|host, now| host.note_sending(now, session.peer, group, age));
        }
    }

    async fn dial(self: Rc<Self>, peer: NodeId, attempts: Arc<Attempts>) {
        let Some(member) = self.shared.directory.member(peer) else { return };
        match self.shared.transport.redial(&member, Purpose::Stream(self.driver.partition()), &attempts).await
        {
            Ok(Some(dialed)) => self.offer(peer, dialed.connection, true).await,
            Ok(None) => {}
            Err(_) if self.is_linked(peer) => {}
            Err(error) => {
                let error = error.to_string();
                if self.complaints.borrow_mut().insert(peer, error.clone()).as_ref() != Some(&error) {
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
        self.live.borrow().get(&peer).is_some_and(|link| !link.is_replaceable())
    }

    /// Makes this connection the stream of a new session, unless there is one that works.
    pub async fn offer(self: Rc<Self>, peer: NodeId, mut connection: Connection, dialed: bool) {
        let we_pick = self.shared.options.me.region < peer.region;
        let id = match we_pick {
            true => rand::random(),
            false => match timeout(INSPECT_EVERY * DEAD_AFTER, connection.inbox.next()).await {
                Ok(Ok(id)) => id,
                _ => return,
            },
        };
        let mut live = self.live.borrow_mut();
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
        self.driver.link_up(&session);
        self.complaints.borrow_mut().remove(&peer);
        tracing::info!(
            peer = self.shared.directory.name(peer),
            partition = self.driver.partition().0,
            "link up"
        );

        let mut link = Link::new(session, connection.socket.take());
        let session = link.session.clone();
        link.tasks.spawn_local(async move { session.copy_stream().await });
        self.run(&mut link, connection, None);
        for _ in (0..BULK_CONNECTIONS).filter(|_| dialed) {
            let dial = self.clone().dial_bulk(link.session.clone());
            self.spawn(&mut link, dial);
        }
        live.insert(peer, link);
    }

    async fn dial_bulk(self: Rc<Self>, session: Arc<Session>) -> io::Result<()> {
        let member = self
            .shared
            .directory
            .member(session.peer)
            .ok_or(io::Error::other("the peer is not in the map"))?;
        let dialed = self
            .shared
            .transport
            .dial(&member, Purpose::Bulk { partition: self.driver.partition(), session: session.id })
            .await?;
        self.attach_bulk(session.peer, session.id, dialed.connection).await;
        Ok(())
    }

    /// Adds a bulk connection to a session. It may arrive before its session has begun. If that never happens, the
    /// connection is closed, which ends the session at the peer.
    pub async fn attach_bulk(self: Rc<Self>, peer: NodeId, session: u64, connection: Connection) {
        for _ in 0..20 * REPLACEABLE_AFTER {
            if let Some(link) = self.live.borrow_mut().get_mut(&peer)
                && link.session.id == session
                && link.bulk_attached < BULK_CONNECTIONS
            {
                self.run(link, connection, Some(link.bulk_attached));
                link.bulk_attached += 1;
                return;
            }
            tokio::time::sleep(INSPECT_EVERY / 20).await;
        }
    }

    fn run(self: &Rc<Self>, link: &mut Link, connection: Connection, bulk: Option<usize>) {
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
    fn spawn(self: &Rc<Self>, link: &mut Link, task: impl Future<Output = io::Result<()>> + 'static) {
        let (links, session) = (self.clone(), link.session.clone());
        link.tasks.spawn_local(async move {
            let Err(error) = task.await else { return };
            let mut live = links.live.borrow_mut();
            if let Some(link) = live.get(&session.peer).filter(|link| Arc::ptr_eq(&link.session, &session)) {
                links.close(link, &error.to_string());
                live.remove(&session.peer);
            }
        });
    }

    fn close(&self, link: &Link, why: &str) {
        self.driver.link_down(link.session.peer);
        tracing::info!(
            peer = self.shared.directory.name(link.session.peer),
            partition = self.driver.partition().0,
            why,
            "link down"
        );
    }
}

impl Link {
    fn new(session: Arc<Session>, socket: Option<OwnedFd>) -> Link {
        Link {
            session,
            tasks: JoinSet::new(),
            bulk_attached: 0,
            silent_for: 0,
            bulk_silent_for: [0; BULK_CONNECTIONS],
            inspections: 0,
            told_wanted: true,
            socket,
            losses: Losses::default(),
        }
    }

    fn is_replaceable(&self) -> bool {
        self.silent_for >= REPLACEABLE_AFTER && !self.session.heard.load(Relaxed)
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
        self.session.copying.send_if_modified(|copying| std::mem::replace(copying, wanted) != wanted);
    }

    /// Returns why the session must end, if it must.
    fn inspect(&mut self, wanted: bool) -> Option<&'static str> {
        let session = &self.session;
        self.silent_for = if session.heard.swap(false, Relaxed) { 0 } else { self.silent_for + 1 };
        if !session.spoke.swap(false, Relaxed) || wanted != self.told_wanted {
            session.stream.send(&Frame::KeepAlive { wanted });
            self.told_wanted = wanted;
        }
        self.inspections = self.inspections.wrapping_add(1);
        for (index, silent_for) in self.bulk_silent_for.iter_mut().enumerate() {
            let is_alive = session.heard_in_bulk[index].swap(false, Relaxed)
                || session.is_digesting[index].load(Relaxed);
            *silent_for = if is_alive { 0 } else { *silent_for + 1 };
            if self.inspections.is_multiple_of(BULK_KEEP_ALIVE_EVERY) && session.bulk[index].backlog() == 0 {
                session.bulk[index].send(&Frame::KeepAlive { wanted });
            }
        }
        if self.silent_for >= DEAD_AFTER {
            Some("the peer went silent")
        } else if self.bulk_silent_for.iter().any(|&silent_for| silent_for >= BULK_DEAD_AFTER) {
            Some("a bulk connection went silent")
        } else if session.overflowed() {
            Some("the peer does not keep up")
        } else if !wanted && !session.wanted_by_peer.load(Relaxed) {
            Some("no shard is shared any more")
        } else {
            None
        }
    }
}

/// Reads one connection of a link until it fails. All the messages that one read brings go to the protocol together.
async fn listen(
    links: Rc<Links>,
    session: Arc<Session>,
    mut inbox: Inbox,
    bulk: Option<usize>,
) -> io::Result<()> {
    let is_stream = bulk.is_none();
    let deliver = |messages: std::vec::Drain<Message>| {
        if messages.as_slice().iter().any(is_spoiled) {
            return Err(io::Error::other("a transaction has changed on its way from the peer"));
        }
        if messages.len() > 0 {
            links.driver.receive(&session, messages);
        }
        Ok(())
    };
    let (mut messages, mut copies) = (Vec::new(), Vec::new());
    loop {
        while let Some(frame) = inbox.pop_decoded()? {
            match frame {
                Frame::Message(message @ Message::Group(..)) => messages.push(message),
                Frame::Message(message) => messages.push(validate(session.peer, message)),
                Frame::Bulk(serial, message) => {
                    session.stream.send(&Frame::Arrived(serial));
                    messages
                        .push(validate_in_background(&links.shared.pools.bulk, session.peer, message).await);
                }
                Frame::Arrived(serial) => session.on_their_way.lock().end(serial),
                Frame::Arriving(serial) => session.on_their_way.lock().note_movement(serial),
                Frame::KeepAlive { wanted } if is_stream => session.wanted_by_peer.store(wanted, Relaxed),
                Frame::KeepAlive { .. } => {}
                Frame::Copy(copy) => copies.push(copy.map(|message| validate(session.peer, message))),
            }
        }
        if let Some((index, (_, beginning))) = bulk.zip(inbox.next_frame()) {
            session.arriving.lock()[index] = Frame::serial_in(beginning);
        }
        if is_stream || !copies.is_empty() {
            let mut merge = session.merge.lock();
            messages.extract_if(.., |_| is_stream).for_each(|message| merge.add_original(message));
            copies.drain(..).for_each(|copy| merge.add_copy(copy));
            deliver(merge.drain())?;
        }
        deliver(messages.drain(..))?;
        bulk.inspect(|&index| session.is_digesting[index].store(false, Relaxed));
        inbox.fill_in_turns().await?;
        bulk.inspect(|&index| session.is_digesting[index].store(true, Relaxed));
        bulk.map_or(&session.heard, |index| &session.heard_in_bulk[index]).store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::*;

    #[test]
    fn a_link_ends_when_one_of_its_bulk_connections_is_dark() {
        let session = Arc::new(Session::new(1, NodeId { region: RegionId::new(0), number: 0 }));
        let mut link = Link::new(session.clone(), None);
        let mut ends_while_hearing = |connections: usize| {
            (0..BULK_DEAD_AFTER).any(|_| {
                let heard = session.heard_in_bulk[..connections].iter().chain([&session.heard]);
                heard.for_each(|heard| heard.store(true, Relaxed));
                link.inspect(true).is_some()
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
