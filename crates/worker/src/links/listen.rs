//! Reading a link's connections, and handing each message to its partition.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorate_protocol::{Message, NodeId, Partition};
use quorate_transport::frame::{BYTES_PER_TURN, Inbox, decode};
use quorate_transport::parcels::Parcel;
use quorate_transport::session::{Frame, Session};

use super::{Links, relay};
use crate::validate::{is_spoiled, validate, validate_in_background};

/// A stream that arrives over some connection.
struct Stream {
    session: Arc<Session>,
    /// The number of its next message there.
    next: u64,
    has_news: bool,
    /// The messages just before that, if the relay has read them.
    parcel: Parcel,
}

impl Stream {
    fn new(session: Arc<Session>, next: u64) -> Stream {
        Stream { session, next, has_news: false, parcel: Parcel::default() }
    }

    fn hand_over(&mut self, links: &Links, partition: Partition) {
        if !self.parcel.is_empty() {
            self.session.parcels.post(self.next, self.parcel.take());
        }
        if std::mem::take(&mut self.has_news) {
            deliver(links, partition, self.session.clone());
        }
    }
}

fn deliver(links: &Links, partition: Partition, session: Arc<Session>) {
    links
        .shared
        .owners
        .run(partition, move |_, driver| driver.receive(&session, session.merge.lock().drain()));
}

fn accept(peer: NodeId, mut message: Message) -> io::Result<Message> {
    if !matches!(message, Message::Group(..)) {
        message = validate(peer, message);
    }
    unless_spoiled(message)
}

fn unless_spoiled(message: Message) -> io::Result<Message> {
    match is_spoiled(&message) {
        true => Err(io::Error::other("a transaction has changed on its way from the peer")),
        false => Ok(message),
    }
}

/// Decodes what the relay has read for a session, and hands that to its partition. It runs there.
pub(super) async fn unpack(links: &Links, session: &Arc<Session>) -> io::Result<()> {
    loop {
        let parcels = session.parcels.take(BYTES_PER_TURN).await?;
        {
            let mut merge = session.merge.lock();
            for (number, frame) in parcels.iter().flat_map(Parcel::frames) {
                let Frame::Message(_, message) = decode(frame)? else {
                    return Err(io::ErrorKind::InvalidData.into());
                };
                merge.add_original(number, accept(session.peer, message)?);
            }
            links.driver().receive(session, merge.drain());
        }
        if session.parcels.backlog() > 0 {
            tokio::task::yield_now().await;
        }
    }
}

/// Reads one connection of a link until it fails. All the messages that one read brings for a partition go to it together.
pub(super) async fn listen(
    links: Arc<Links>,
    session: Arc<Session>,
    mut inbox: Inbox,
    bulk: Option<usize>,
) -> io::Result<()> {
    let (Links { shared, partition: own, .. }, peer) = (&*links, session.peer);
    let mut streams = Vec::from_iter(shared.links.iter().map(|_| None));
    streams[own.index()] = bulk.is_none().then(|| Stream::new(session.clone(), 0));
    let (mut large, mut has_copies) = (Vec::new(), false);
    loop {
        // Only bulk connections wait within this loop, and they are never relayed.
        let is_relayed = relay::is_this_thread();
        let read = |frame: &[u8], streams: &mut [Option<Stream>]| {
            let Some(partition) = is_relayed.then(|| Frame::partition_in(frame)).flatten() else {
                return decode(frame).map(Some);
            };
            if let Some(Some(stream)) = streams.get_mut(partition.index()) {
                stream.parcel.add(frame);
                stream.next = stream.next.wrapping_add(1);
            }
            Ok(None)
        };
        while let Some(frame) = inbox.pop_with(|frame| read(frame, &mut streams))? {
            let Some(frame) = frame else { continue };
            match frame {
                Frame::Message(partition, message) => {
                    // Otherwise its session has ended.
                    if let Some(Some(stream)) = streams.get_mut(partition.index()) {
                        let message = accept(peer, message)?;
                        stream.session.merge.lock().add_original(stream.next, message);
                        (stream.next, stream.has_news) = (stream.next.wrapping_add(1), true);
                    }
                }
                Frame::Board { partition, session: id, sent } => {
                    let live = shared.links.get(partition.index()).ok_or(io::ErrorKind::InvalidData)?;
                    let session =
                        live.lock().get(&peer).map(|link| link.session.clone()).filter(|it| it.id == id);
                    streams[partition.index()] = session.map(|session| Stream::new(session, sent));
                }
                Frame::Alight(partition) => {
                    if let Some(mut stream) = streams.get_mut(partition.index()).and_then(Option::take) {
                        stream.hand_over(&links, partition);
                    }
                }
                Frame::Bulk(..) if bulk.is_none() => return Err(io::ErrorKind::InvalidData.into()),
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
            let Some(stream) = stream.as_mut().filter(|it| it.has_news || !it.parcel.is_empty()) else {
                continue;
            };
            if shared.owners.of(partition) != shared.owners.of(*own) {
                session.serves_others.store(true, Relaxed);
            }
            stream.hand_over(&links, partition);
        }
        if std::mem::take(&mut has_copies) {
            deliver(&links, *own, session.clone());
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
