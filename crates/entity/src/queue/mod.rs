//! Queues: a commit sends *letters* to other groups, and each is delivered once, in order.
//!
//! A letter is an entity of the kind `__outbox__` (`letter.rs`). Its commit puts it in the sender's *outbox*, at a [`Position`] above all
//! earlier ones. Anybody may read the oldest letters for each receiver from any confirmed state of the outbox, and deliver them as one
//! *parcel* (`page.rs`). The receiver keeps a *mark* for each sender, which is the last position that it has taken, and skips all up to that.
//! A letter leaves the outbox only once it has been delivered. So a parcel never begins beyond a gap, however stale its state was.
//!
//! `write/apply/queues.rs` takes the steps, and `txn/src/queue.rs` sends them.

mod letter;
mod page;
mod span;
mod underway;

pub(crate) use letter::{Letter, OUTBOX_KIND};
pub(crate) use page::read_page;
pub use page::{OutboxPage, Parcel};
use quorate_protocol::Slot;
use serde::{Deserialize, Serialize};
pub use span::OutboxSpan;
pub use underway::Posted;
pub(crate) use underway::{Underway, has_ever_sent};

use crate::write::Unfinished;
use crate::{Corrupt, Rows, codec};

const MARK_FORMAT: u8 = 1;

/// A letter's place among all that its sender has ever sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The version of its commit.
    pub version: u64,
    /// How many letters come before it in that commit.
    pub place: u32,
}

impl Position {
    pub(crate) fn of_mark(row: &[u8]) -> Result<Position, Corrupt> {
        codec::decode(MARK_FORMAT, row, "the mark of a queue")
    }

    pub(crate) fn to_mark(self) -> bytes::Bytes {
        codec::encode(MARK_FORMAT, &self)
    }
}

/// What a group's head says of an outbox that is not empty.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    /// How many letters it has.
    pub letters: u64,
    /// Their size.
    pub bytes: u64,
    /// The slot in which it was last empty, or last got shorter.
    pub stalled_since: Slot,
}

impl Backlog {
    /// These limits decide outcomes, so they are part of the transactions' format.
    pub(crate) const MAX_LETTERS: u64 = 10_000;
    pub(crate) const MAX_BYTES: u64 = 64 << 20;

    /// The backlog of a group, unless its outbox is empty.
    pub fn of<R: Rows>(rows: &R) -> Result<Option<Backlog>, R::Error> {
        Ok(Unfinished::of(rows)?.and_then(|it| it.outbox))
    }

    pub(crate) fn with(self, letter: &[u8]) -> Backlog {
        Backlog { letters: self.letters + 1, bytes: self.bytes + letter.len() as u64, ..self }
    }

    pub(crate) fn is_too_long(self) -> bool {
        self.letters > Backlog::MAX_LETTERS || self.bytes > Backlog::MAX_BYTES
    }
}
