//! The sending side of one link.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use quorate_protocol::{Message, NodeId};
use serde::{Deserialize, Serialize};

use super::frame::Outbox;

/// One connection carries only 4 MiB for each round trip, which is less than a machine can.
pub const BULK_CONNECTIONS: usize = 3;

#[derive(Serialize, Deserialize)]
pub enum Frame {
    Message(Message),
    /// Keeps a quiet link alive. It ends when neither side wants it.
    Beat {
        wanted: bool,
    },
}

pub struct Session {
    pub id: u64,
    pub peer: NodeId,
    pub stream: Outbox,
    pub bulk: [Outbox; BULK_CONNECTIONS],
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
            heard: true.into(),
            spoke: false.into(),
            wanted_by_peer: true.into(),
        }
    }

    /// Returns whether the stream's outbox must be woken.
    #[must_use]
    pub fn push_stream(&self, message: Message) -> bool {
        self.spoke.store(true, Relaxed);
        self.stream.push(&Frame::Message(message))
    }

    /// Takes turns among the connections, since the kernel hides how much each still has to send.
    pub fn send_bulk(&self, message: Message) {
        let first = rand::random_range(0..BULK_CONNECTIONS);
        let outboxes = self.bulk.iter().cycle().skip(first).take(BULK_CONNECTIONS);
        if let Some(outbox) = outboxes.min_by_key(|outbox| outbox.backlog()) {
            outbox.send(&Frame::Message(message));
        }
    }

    pub fn overflowed(&self) -> bool {
        self.stream.overflowed() || self.bulk.iter().any(Outbox::overflowed)
    }
}
