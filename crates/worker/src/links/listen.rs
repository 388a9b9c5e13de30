//! Reading a link's connections, and handing each message to its partition.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorate_protocol::{Message, Partition};
use quorate_transport::frame::Inbox;
use quorate_transport::session::{Frame, Session};

use super::Links;
use crate::validate::{is_spoiled, validate, validate_in_background};

/// A stream that arrives over some connection.
struct Stream {
    session: Arc<Session>,
    /// The number of its next message there.
    next: u64,
    has_news: bool,
}

fn check(message: &Message) -> io::Result<()> {
    match is_spoiled(message) {
        true => Err(io::Error::other("a transaction has changed on its way from the peer")),
        false => Ok(()),
    }
}

fn unless_spoiled(message: Message) -> io::Result<Message> {
    check(&message).map(|()| message)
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
    streams[own.index()] =
        bulk.is_none().then(|| Stream { session: session.clone(), next: 0, has_news: false });
    let (mut large, mut has_copies) = (Vec::new(), false);
    let deliver = |partition, session: Arc<Session>| {
        shared.owners.run(partition, move |_, driver| driver.receive(&session, session.merge.lock().drain()));
    };
    loop {
        while let Some(frame) = inbox.pop_decoded()? {
            match frame {
                Frame::Message(partition, mut message) => {
                    // Otherwise its session has ended.
                    if let Some(Some(stream)) = streams.get_mut(partition.index()) {
                        if !matches!(message, Message::Group(..)) {
                            message = validate(peer, message);
                        }
                        check(&message)?;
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
