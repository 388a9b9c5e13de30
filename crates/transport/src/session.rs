//! The sending side of one link.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use quorate_protocol::{Message, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::frame::Outbox;
use crate::redundancy::{COPY_EVERY, Excerpt, Merge, Recent};

/// One connection carries only 4 MiB for each round trip, which is less than a machine can.
pub const BULK_CONNECTIONS: usize = 3;
/// A stream that carries more than this in two turns is not copied, which bounds the extra traffic.
const LARGEST_COPY: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// On the stream, these are counted by both ends.
    Message(Message),
    /// Keeps a quiet link alive. It ends when neither side wants it.
    Beat {
        wanted: bool,
    },
    Copy(Excerpt),
}

pub struct Session {
    pub id: u64,
    pub peer: NodeId,
    pub stream: Outbox,
    pub bulk: [Outbox; BULK_CONNECTIONS],
    pub copying: watch::Sender<bool>,
    recent: Mutex<Recent>,
    /// Held until the protocol has the messages, so that they reach it in order.
    pub merge: Mutex<Merge>,
    /// Each is set when it happens, and cleared when the links are inspected.
    pub heard: AtomicBool,
    pub spoke: AtomicBool,
    pub wanted_by_peer: AtomicBool,
}

impl Session {
    pub fn new(id: u64, peer: NodeId) -> Session {
        Session {
            id,
            peer,
            stream: Outbox::default(),
            bulk: Default::default(),
            copying: watch::Sender::new(false),
            recent: Mutex::new(Recent::default()),
            merge: Mutex::new(Merge::default()),
            heard: true.into(),
            spoke: false.into(),
            wanted_by_peer: true.into(),
        }
    }

    /// Sends a message in order with all others of the stream.
    pub fn send_stream(&self, message: Message) {
        self.spoke.store(true, Relaxed);
        self.recent.lock().note(&message);
        self.stream.send(&Frame::Message(message));
    }

    /// Takes turns among the connections, since the kernel hides how much each still has to send.
    pub fn send_bulk(&self, message: Message) {
        let first = rand::random_range(0..BULK_CONNECTIONS);
        let outboxes = self.bulk.iter().cycle().skip(first).take(BULK_CONNECTIONS);
        if let Some(outbox) = outboxes.min_by_key(|outbox| outbox.backlog()) {
            outbox.send(&Frame::Message(message));
        }
    }

    /// Sends copies whenever they are wanted, but never behind bulk data, where they would be late.
    pub async fn copy_stream(&self) {
        let (mut copying, mut outboxes) = (self.copying.subscribe(), self.bulk.iter().cycle());
        while copying.wait_for(|&copying| copying).await.is_ok() {
            while *copying.borrow() {
                let copy = self.recent.lock().copy().map(Frame::Copy).filter(is_small);
                if let Some((copy, outbox)) = copy.zip(outboxes.next().filter(|outbox| outbox.backlog() == 0))
                {
                    outbox.send(&copy);
                }
                tokio::time::sleep(COPY_EVERY).await;
            }
            self.recent.lock().forget();
        }
    }

    pub fn overflowed(&self) -> bool {
        self.stream.overflowed() || self.bulk.iter().any(Outbox::overflowed)
    }
}

fn is_small(frame: &Frame) -> bool {
    postcard::serialize_with_flavor(frame, postcard::ser_flavors::Size::default())
        .is_ok_and(|size| size <= LARGEST_COPY)
}
