//! What a backup needs to know of a group's rows.

use bytes::Bytes;
use quorate_protocol::Slot;

use crate::head::{Head, HeadVersion, UNWRITTEN};
use crate::write::Unfinished;
use crate::{Backlog, Rows, layout};

/// The version of the group's last commit, which is a time in microseconds, unless nobody has written the group.
pub fn version_of<R: Rows>(rows: &R) -> Result<Option<u64>, R::Error> {
    Ok(Some(HeadVersion::load(rows)?.version).filter(|&version| version != UNWRITTEN))
}

/// Whether the row with this key is a queue's letter or mark. A restored cluster keeps those, and their keys sort after the head's.
pub fn is_of_queue(row: &[u8]) -> bool {
    matches!(row.first(), Some(&(layout::MARK | layout::OUTBOX)))
}

/// The head's row of a group that begins, at slot `written`, with entities of up to this version and these rows of queues. It has no outcomes,
/// since no transaction of another cluster may count in this one. From version 13 it `notes_the_gap` after that version.
pub fn founding_head(version: u64, written: Slot, queues: &[(Vec<u8>, Bytes)], notes_the_gap: bool) -> Bytes {
    let letters = queues.iter().filter(|(row, _)| row.first() == Some(&layout::OUTBOX));
    let outbox = letters.fold(Backlog::default(), |outbox, (_, letter)| outbox.with(letter));
    let unfinished =
        (outbox.letters > 0).then(|| Unfinished { outbox: Some(outbox), ..Unfinished::default() }.into());
    let given_up = if notes_the_gap { version.saturating_add(1)..u64::MAX } else { 0..0 };
    Head { version, missing_since: version, written, unfinished, given_up, ..Head::unwritten() }.encode()
}
