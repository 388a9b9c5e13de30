//! A view of a group's last confirmed state, for snapshot reads at a node that has no majority to confirm the newest.
//!
//! A step is deleted only once it is confirmed, by this replica or by the one whose state it has copied. So the state before the oldest
//! step that is still of use is always a confirmed one. The earlier values are laid over a view like any other changes, with
//! checksums, but are never written.

use bytes::Bytes;
use quorate_entity::{Changes, Overlay, memory_of_change};
use quorate_protocol::Slot;

use super::{Before, Chunk, Queue, Step};
use crate::engine::layout::State;
use crate::group::seal;
use crate::group::write::GroupWrite;
use crate::parts::Parts;
use crate::{Result, View};

/// An entity that has a chunk of its own stays there. Its row has this byte, with which no entity begins, and the chunk's number.
const IN_CHUNK: u8 = 0xff;
/// A view's earlier rows take no more memory than this. A replica that catches up has any number of steps.
const MAX_BYTES: usize = 32 << 20;

/// The group with all steps taken back that go beyond the slot `confirmed`, and beyond what its own rows say to be confirmed.
/// It is `None` if that is older than a copy that this replica had before, since its snapshot reads must not go backwards.
/// It is also `None` if the earlier rows would take too much memory.
pub fn last_confirmed(parts: &Parts, view: &View, confirmed: Slot) -> Result<Option<View>> {
    let earlier = match seal::twice(|| take_back(view, confirmed))? {
        None => return Ok(None),
        Some(GroupWrite { record: None, .. }) => view.clone(),
        Some(write) => view.taken_back(parts, write),
    };
    Ok(Some(earlier).filter(|it| view.may_go_back_to(it)))
}

/// The write has no record if no step is to be taken back. There is none if it would be too large.
fn take_back(view: &View, confirmed: Slot) -> Result<Option<GroupWrite>> {
    let (mut queue, mut state) = (Queue::read(view)?, view.record().state);
    let mut before = Before { view, rows: Overlay::new(view), in_chunks: Default::default() };
    let held = |rows: &Changes, key: &[u8]| rows.get(key).map_or(0, |row| memory_of_change(key, row));
    let mut bytes = 0;
    while state.head.applied > confirmed.max(queue.confirmed)
        && let Some(Step { head, log_digest, digest, rows, .. }) = queue.pop_step(view, state.head.applied)?
    {
        for (key, earlier) in &rows {
            bytes -= held(&before.rows.changes, key);
            before.take_back(key, earlier)?;
            bytes += held(&before.rows.changes, key);
        }
        if bytes > MAX_BYTES {
            return Ok(None);
        }
        state = State { head, log_digest, digest, ..state };
    }
    if state.head.applied == view.head().applied {
        return Ok(Some(GroupWrite::default()));
    }
    let of_indexes =
        quorate_entity::carry_indexes(view, &before, before.rows.changes.keys(), MAX_BYTES - bytes)?;
    let in_chunk =
        |(key, number): (_, u64)| (key, Some([&[IN_CHUNK][..], &number.to_be_bytes()].concat().into()));
    let mut changes: Changes = before.rows.changes;
    changes.extend(before.in_chunks.into_iter().map(in_chunk).chain(of_indexes));
    let mut write = GroupWrite::revising(view.record(), &changes);
    write.record.iter_mut().for_each(|record| record.state = state);
    Ok(Some(write))
}

/// The entity that a row of such a view stands for, if it only names a chunk.
pub fn in_chunk(view: &View, key: &[u8], value: &[u8]) -> Result<Option<Bytes>> {
    let [IN_CHUNK, number @ ..] = value else { return Ok(None) };
    let number = number.try_into().ok().filter(|_| quorate_entity::is_entity(key));
    number.map(|number| Ok(Chunk::read(view, u64::from_be_bytes(number))?.bytes)).transpose()
}
