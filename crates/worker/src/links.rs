//! Keeping one session with each peer that shares one of a partition's shards.
//!
//! Either end may dial, and many attempts may be under way at once, so that none waits behind a
//! dead one. The end with the lower region number picks the connection that becomes the session.
//!
//! The streams to one peer share connections (`carriers`). The tasks here move with their partition, except that those of a
//! connection which serves several workers run on the `relay`.

mod carriers;
mod link;
mod listen;
mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, abortable};
use parking_lot::{Mutex, MutexGuard};
use quorate_protocol::{NodeId, Partition};
use quorate_transport::Attempts;
use quorate_transport::frame::{Connection, Outbox};
use quorate_transport::handshake::Purpose;
use quorate_transport::session::{BULK_CONNECTIONS, Frame, Session};
use tokio::time::{sleep, timeout};

use self::link::{DEAD_AFTER, INSPECT_EVERY, Link, REPLACEABLE_AFTER};
use self::listen::{listen, unpack};
use crate::shared::Shared;
use crate::{Driver, PerWorker, Worker};

/// At a small node, a link's connections share its part of this limit. At others, each has only its own.
const SMALL_NODES_BACKLOG: usize = 256 << 20;

/// The links of one partition.
pub struct Links {
    shared: Arc<Shared>,
    partition: Partition,
    /// Why each peer last could not be dialed, so that the log says it once.
    complaints: Mutex<BTreeMap<NodeId, String>>,
}

/// The links of one partition that are up. Whoever holds its lock may lock only those of lower partitions.
pub type Live = BTreeMap<NodeId, Link>;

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
        let (are_full, memory) = (worker.admission().are_links_full(), self.shared.options.admission.memory);
        let mut live = self.live();
        live.retain(|peer, link| {
            link.decide_on_copies(self.shared.options.copies, are_full);
            link.tend_sharing(crate::batch_window::beat(), self.shared.active_workers.load(Relaxed));
            self.report_large_messages(&link.session);
            let end = if halted {
                Some("this node's disk failed")
            } else if memory.is_small() && link.session.backlog() > memory.cut_if_small(SMALL_NODES_BACKLOG) {
                Some("the peer does not keep up, and this node has little memory")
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
        let (links, session) = (self.clone(), link.session.clone());
        self.spawn(&mut link, async move {
            tokio::select! {
                biased;
                result = unpack(&links, &session) => result,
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
        let listening = self.tie(link, listen(self.clone(), session.clone(), inbox, bulk));
        let pumping = self.tie(link, async move {
            let outbox: &Outbox = bulk.map_or(&session.stream, |index| &session.bulk[index]);
            outbox.pump(writer).await
        });
        for task in [listening, pumping] {
            match bulk {
                Some(_) => self.shared.owners.spawn(self.partition, task),
                None => self.clone().spawn_relayable(link.sharing.is_relayed.subscribe(), task),
            }
        }
    }

    fn spawn(self: &Arc<Self>, link: &mut Link, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        self.shared.owners.spawn(self.partition, self.tie(link, task));
    }

    /// Makes a task end with its link. If it fails, the whole session ends, since a link may lose nothing.
    fn tie(
        self: &Arc<Self>,
        link: &mut Link,
        task: impl Future<Output = io::Result<()>> + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        let (links, session) = (self.clone(), link.session.clone());
        let (task, handle) = abortable(async move {
            let Err(error) = task.await else { return };
            links.shared.owners.clone().run(links.partition, move |_, _| links.end(&session, &error));
        });
        link.tasks.push(handle);
        task.map(drop).boxed()
    }

    fn end(&self, session: &Arc<Session>, error: &io::Error) {
        let mut live = self.live();
        if let Some(link) = live.get(&session.peer).filter(|link| Arc::ptr_eq(&link.session, session)) {
            self.close(link, &error.to_string());
            live.remove(&session.peer);
        }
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
