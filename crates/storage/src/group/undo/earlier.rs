//! A view of a group's last confirmed state, for snapshot reads at a node that has no majority to confirm the newest.
//!
//! A step is deleted only once it is confirmed, by this replica or by the one whose state it has copied. So the state before the oldest
//! step that is still of use is always a confirmed one. The earlier values are laid over a view like any other changes, with
//! checksums, but are never written.

use bytes::Bytes;
use quorate_entity::{Changes, Overlay};
use quorate_protocol::Slot;

use super::{Before, Chunk, Queue, Step};
use crate::engine::layout::State;
use crate::group::lock::GroupWrite;
use crate::group::seal;
use crate::parts::Parts;
use crate::{Result, View};

/// An entity that has a chunk of its own stays there. Its row has this byte, with which no entity begins, and the chunk's number.
const IN_CHUNK: u8 = 0xff;

/// The group with all steps taken back that go beyond the slot `confirmed`, and beyond what its own rows say to be confirmed.
/// It is `None` if that is older than a copy that this replica had before, since its snapshot reads must not go backwards.
pub fn last_confirmed(parts: &Parts, view: &View, confirmed: Slot) -> Result<Option<View>> {
    let earlier = match seal::twice(|| take_back(view, confirmed))? {
        Some(write) => view.taken_back(parts, write),
        None => view.clone(),
    };
    Ok(Some(earlier).filter(|it| it.head().applied >= view.record().state.replaced))
}

fn take_back(view: &View, confirmed: Slot) -> Result<Option<GroupWrite>> {
    let (mut queue, mut state) = (Queue::read(view)?, view.record().state);
    let mut before = Before { view, rows: Overlay::new(view), in_chunks: Default::default() };
    while state.head.applied > confirmed.max(queue.confirmed)
        && let Some(Step { head, log_digest, digest, rows, .. }) = queue.pop_step(view, state.head.applied)?
    {
        rows.iter().try_for_each(|(key, earlier)| before.take_back(key, earlier))?;
        state = State { head, log_digest, digest, ..state };
    }
    if state.head.applied == view.head().applied {
        return Ok(None);
    }
    let of_indexes = quorate_entity::carry_indexes(view, &before, before.rows.changes.keys())?;
    let in_chunk =
        |(key, number): (_, u64)| (key, Some([&[IN_CHUNK][..], &number.to_be_bytes()].concat().into()));
    let mut changes: Changes = before.rows.changes;
    changes.extend(before.in_chunks.into_iter().map(in_chunk).chain(of_indexes));
    let mut write = GroupWrite::revising(view.record(), changes);
    write.record.iter_mut().for_each(|record| record.state = state);
    Ok(Some(write))
}

/// The entity that a row of such a view stands for, if it only names a chunk.
pub fn in_chunk(view: &View, key: &[u8], value: &[u8]) -> Result<Option<Bytes>> {
    let [IN_CHUNK, number @ ..] = value else { return Ok(None) };
    let number = number.try_into().ok().filter(|_| quorate_entity::is_entity(key));
    number.map(|number| Ok(Chunk::read(view, u64::from_be_bytes(number))?.bytes)).transpose()
}
