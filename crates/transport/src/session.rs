//! One session of a link: what waits to be sent on its connections, and what has arrived out of order.
//!
//! A session's stream may *ride* on the connection of another partition's session with the same peer, its *carrier*, so that
//! they share packets. Both ends count each stream's messages, so their order holds whichever connections bring them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use quorate_protocol::{Message, NodeId, Partition};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::frame::{Outbox, encode};
use crate::bulk::OnTheirWay;
use crate::parcels::Parcels;
use crate::redundancy::{COPY_EVERY, Excerpt, Merge, Recent};

/// How many connections a link has for large messages. One connection carries only 4 MiB in each round trip, which is
/// less than a machine can send.
pub const BULK_CONNECTIONS: usize = 3;
/// A larger copy is not sent, which bounds the extra traffic.
const MAX_COPY_BYTES: usize = 128 << 10;

/// What a link's connections carry.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// The next message of that partition's stream.
    Message(Partition, Message),
    /// Keeps a quiet link alive.
    KeepAlive {
        /// Whether the sender still needs the link. It ends when neither side does.
        wanted: bool,
        /// The sender's worker that has the partition.
        worker: usize,
    },
    /// The stream's latest messages again, on a bulk connection. See [`redundancy`](crate::redundancy).
    Copy(Excerpt),
    /// A message of the bulk lane, with its serial number.
    Bulk(u64, Message),
    /// Says, on the stream, that the message with that serial number has arrived. See [`bulk`](crate::bulk).
    Arrived(u64),
    /// Says, on the stream, that more of the message with that serial number has arrived.
    Arriving(u64),
    /// Says that a stream goes on over this connection.
    Board {
        /// The stream's partition.
        partition: Partition,
        /// The id of its session.
        session: u64,
        /// How many messages it has sent before.
        sent: u64,
    },
    /// Says that this partition's stream goes on over another connection.
    Alight(Partition),
}

impl Frame {
    /// The partition of the [`Frame::Message`] that begins with these bytes, if one does.
    pub fn partition_in(beginning: &[u8]) -> Option<Partition> {
        const MESSAGE_VARIANT: u32 = 0;
        let ((variant, partition), _) = postcard::take_from_bytes::<(u32, Partition)>(beginning).ok()?;
        (variant == MESSAGE_VARIANT).then_some(partition)
    }

    /// The serial number of the [`Frame::Bulk`] that begins with these bytes, if one does.
    pub fn serial_in(beginning: &[u8]) -> Option<u64> {
        const BULK_VARIANT: u32 = 3;
        let ((variant, serial), _) = postcard::take_from_bytes::<(u32, u64)>(beginning).ok()?;
        (variant == BULK_VARIANT).then_some(serial)
    }
}

/// A message of the stream as its frame. A vote is encoded and checksummed once, for all the links that carry it.
#[derive(Default)]
pub struct Encoded {
    frame: Option<Frame>,
    bytes: Vec<u8>,
}

impl Encoded {
    /// The message that it holds, if any.
    pub fn message(&self) -> Option<&Message> {
        if let Some(Frame::Message(_, message)) = &self.frame { Some(message) } else { None }
    }

    /// Encodes this message in place of the last.
    pub fn set(&mut self, partition: Partition, message: Message) {
        self.bytes.clear();
        encode(self.frame.insert(Frame::Message(partition, message)), &mut self.bytes);
    }

    /// Lets go of the message, and keeps a buffer of the usual size.
    pub fn clear(&mut self) {
        self.frame = None;
        self.bytes.clear();
        self.bytes.shrink_to(MAX_COPY_BYTES);
    }
}

/// One session of a link. When any of its connections ends, the whole session does.
pub struct Session {
    /// A random number, by which bulk connections find their session.
    pub id: u64,
    /// The node at the other end.
    pub peer: NodeId,
    /// What waits for the one ordered connection, which carries votes and pings.
    pub stream: Outbox,
    /// What waits for the connections that carry large messages, in no particular order.
    pub bulk: [Outbox; BULK_CONNECTIONS],
    /// The messages of the bulk lane that the peer has yet to acknowledge.
    pub on_their_way: Mutex<OnTheirWay>,
    /// Whether the stream's messages are to be sent again over the bulk connections.
    pub copying: watch::Sender<bool>,
    sending: Mutex<Sending>,
    /// Notified when its carrier has ended, so that messages may have been lost.
    pub stranded: Notify,
    /// The stream's messages that another thread has read.
    pub parcels: Parcels,
    /// Whether its ordered connection has carried a partition of another worker since the link was last inspected.
    pub serves_others: AtomicBool,
    /// Puts the stream's messages and their copies in order.
    pub merge: Mutex<Merge>,
    /// Whether the stream has brought anything since the link was last inspected.
    pub heard: AtomicBool,
    /// For each bulk connection, whether it has brought anything since then.
    pub heard_in_bulk: [AtomicBool; BULK_CONNECTIONS],
    /// For each, the message of which it has last brought a part since then.
    pub arriving: Mutex<[Option<u64>; BULK_CONNECTIONS]>,
    /// For each, whether this node is working on what it brought, and so is not listening to it.
    pub is_digesting: [AtomicBool; BULK_CONNECTIONS],
    /// Whether anything has been sent on the stream since the link was last inspected.
    pub spoke: AtomicBool,
    /// Whether the peer last said that it needs the link.
    pub wanted_by_peer: AtomicBool,
    /// The peer's worker that has the partition, once it has said so.
    pub peers_worker: Mutex<Option<usize>>,
}

#[derive(Default)]
struct Sending {
    recent: Recent,
    carrier: Option<Arc<Session>>,
    bytes: usize,
}

impl Session {
    /// A session that has sent nothing.
    pub fn new(id: u64, peer: NodeId) -> Session {
        Session {
            id,
            peer,
            stream: Outbox::default(),
            bulk: Default::default(),
            on_their_way: Mutex::default(),
            copying: watch::Sender::new(false),
            sending: Mutex::default(),
            stranded: Notify::new(),
            parcels: Parcels::default(),
            serves_others: false.into(),
            merge: Mutex::new(Merge::default()),
            heard: true.into(),
            heard_in_bulk: Default::default(),
            arriving: Mutex::default(),
            is_digesting: Default::default(),
            spoke: false.into(),
            wanted_by_peer: true.into(),
            peers_worker: Mutex::default(),
        }
    }

    /// Sends a message in order with all others of the stream. One that is not urgent leaves with the next that is, or with a
    /// keep-alive.
    pub fn send_stream(&self, encoded: &Encoded, is_urgent: bool) {
        let Some(message) = encoded.message() else { return };
        if is_urgent {
            self.spoke.store(true, Relaxed);
        }
        let Sending { recent, carrier, bytes } = &mut *self.sending.lock();
        recent.note(message);
        *bytes += encoded.bytes.len();
        carrier
            .as_deref()
            .unwrap_or(self)
            .stream
            .add(is_urgent, |bytes| bytes.extend_from_slice(&encoded.bytes));
    }

    /// How many bytes the stream has sent since the last call.
    pub fn take_bytes_sent(&self) -> usize {
        std::mem::take(&mut self.sending.lock().bytes)
    }

    /// The session that this one's stream rides on.
    pub fn carrier(&self) -> Option<Arc<Session>> {
        self.sending.lock().carrier.clone()
    }

    /// Has the stream, which is that partition's, go on over a carrier's connection, or else its own.
    pub fn board(&self, partition: Partition, next: Option<Arc<Session>>) {
        let Sending { recent, carrier, .. } = &mut *self.sending.lock();
        let [old, new] = [&*carrier, &next].map(|it| &it.as_deref().unwrap_or(self).stream);
        if !std::ptr::eq(old, new) {
            old.send(&Frame::Alight(partition));
            new.send(&Frame::Board { partition, session: self.id, sent: recent.sent() });
            *carrier = next;
        }
    }

    /// Sends a message on the bulk connection that has least on its way.
    pub fn send_bulk(&self, message: Message) {
        let Some((serial, connection)) = self.on_their_way.lock().begin(&message, encoded_size(&message))
        else {
            return;
        };
        self.bulk[connection].send(&Frame::Bulk(serial, message));
    }

    /// Sends copies whenever they are wanted, but never behind bulk data, where they would be late.
    pub async fn copy_stream(&self) {
        let (mut copying, mut outboxes) = (self.copying.subscribe(), self.bulk.iter().cycle());
        while copying.wait_for(|&copying| copying).await.is_ok() {
            while *copying.borrow() {
                let copy = self.sending.lock().recent.copy().map(Frame::Copy).filter(is_small);
                if let Some((copy, outbox)) = copy.zip(outboxes.next().filter(|outbox| outbox.backlog() == 0))
                {
                    outbox.send(&copy);
                }
                tokio::time::sleep(COPY_EVERY).await;
            }
            self.sending.lock().recent.forget();
        }
    }

    /// The bytes that wait to be sent on all its connections, or to be unpacked.
    pub fn backlog(&self) -> usize {
        self.bulk.iter().chain([&self.stream]).map(Outbox::backlog).sum::<usize>() + self.parcels.backlog()
    }

    /// Whether the peer has fallen so far behind on any connection that the session must end.
    pub fn overflowed(&self) -> bool {
        self.stream.overflowed() || self.bulk.iter().any(Outbox::overflowed)
    }
}

fn is_small(frame: &Frame) -> bool {
    encoded_size(frame) <= MAX_COPY_BYTES
}

fn encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our messages serialize")
}
