//! Making one group's state at some time out of its pieces.

use bytes::Bytes;
use quorate_entity::{MemoryRows, Observer, is_entity, is_of_queue, shared_version, version_of};
use quorate_protocol::{GroupId, Slot};
use quorate_storage::{Milestone, Replay};

use crate::format::Piece;

/// A group as a backup has it.
pub struct Restored {
    /// The group.
    pub group: GroupId,
    /// The version of its last commit.
    pub version: u64,
    /// The version of its last erasure, or 0.
    pub erased: u64,
    /// The key of each entity's row and its encoded `EntityResult`, in the order of the keys.
    pub entities: Vec<(Vec<u8>, Bytes)>,
    /// The rows of the messages that it has yet to send, and of how far it has received others' messages.
    pub queues: Vec<(Vec<u8>, Bytes)>,
}

/// Why a piece cannot be used.
pub enum Flaw {
    /// Its file is at fault, for this reason.
    Wrong(String),
    /// The backup does not know the group's state between these versions.
    Gap(GroupId, [u64; 2]),
}

/// What the indexes say of the increment that a piece is from.
#[derive(Clone, Copy)]
pub struct Span {
    /// The increments before it are complete up to this time.
    pub after: u64,
    /// Its images had been taken by this time.
    pub until: u64,
}

/// Is given a group's pieces in order, from the beginning of a base on.
pub struct Rebuild {
    group: GroupId,
    time: u64,
    /// As in [`Point`](crate::Point).
    whole_until: u64,
    /// It is `None` before the group's first image or first slot.
    state: Option<Replay<MemoryRows>>,
    image: Vec<(Vec<u8>, Bytes)>,
    /// All further pieces are of later times.
    is_done: bool,
    /// Entries have been passed over, for which a sweep's image must follow.
    lacks_image: bool,
}

impl Rebuild {
    pub fn new(group: GroupId, [time, whole_until]: [u64; 2]) -> Rebuild {
        Rebuild {
            group,
            time,
            whole_until,
            state: None,
            image: Vec::new(),
            is_done: false,
            lacks_image: false,
        }
    }

    /// The `observer` is told of each row of an image, and of each entity that an entry writes.
    pub fn add(&mut self, piece: Piece, span: Span, observer: &mut Observer) -> Result<(), Flaw> {
        let group = self.group;
        let wrong =
            |what: &dyn std::fmt::Display| Flaw::Wrong(format!("cannot be used for group {group}: {what}"));
        match piece {
            _ if self.is_done => {}
            Piece::ImageStart => self.image.clear(),
            Piece::ImageRows(rows) => {
                rows.iter().for_each(|(key, row)| observer(key, Some(row)));
                self.image.extend(rows.into_iter().map(|(key, row)| (key.into(), row)));
            }
            Piece::ImageEnd { milestone, gap_after } => {
                let rows = MemoryRows(self.image.drain(..).collect());
                let version = version_of(&rows).map_err(|error| wrong(&error))?.unwrap_or(0);
                // Version 12 did not mark the images after a break.
                let gap_after = if gap_after == 0 && version > self.time { span.after } else { gap_after };
                // The backup's end never moves into a gap. One that is there was reached before the image was written, although
                // its writer had not heard so.
                let is_past_the_end = self.time == u64::MAX && gap_after > 0 && version > self.whole_until;
                self.is_done = (is_past_the_end || gap_after >= self.whole_until) && !self.lacks_image;
                let former = self.state.as_ref().map(version_of).transpose();
                let former = former.map_err(|error| wrong(&error))?.flatten().unwrap_or(0);
                // The group has gone back or aside, as in a salvage, at some moment that its version does not tell.
                let has_turned = gap_after > 0 && version != former && version <= former.max(gap_after);
                let known_from = if has_turned { span.until.max(version) } else { version };
                if !self.is_done && known_from > self.time {
                    return Err(Flaw::Gap(group, [gap_after, known_from]));
                }
                if !self.is_done {
                    (self.state, self.lacks_image) = (Some(Replay::new(rows, milestone)), false);
                }
            }
            Piece::Run { first, .. } if self.state.is_none() && first != Slot(1) => self.lacks_image = true,
            Piece::Run { first, entries, digest } => {
                // After a break, a log can begin again.
                self.state.take_if(|_| first == Slot(1));
                let state = self
                    .state
                    .get_or_insert_with(|| Replay::new(MemoryRows::default(), Milestone::default()));
                if state.position().0.next() != first {
                    return Err(wrong(&format!(
                        "its slot {} does not follow slot {}",
                        first.0,
                        state.position().0.0
                    )));
                }
                for entry in &entries {
                    // The entry's stamp can give a step of a queue a later version than the step names.
                    let is_shared = entry.txns.iter().any(|txn| shared_version(txn).is_some());
                    let time = if is_shared { self.whole_until } else { self.time };
                    if state
                        .advance_observed(entry, time, observer)
                        .map_err(|error| wrong(&error.cause()))?
                        .is_break()
                    {
                        self.is_done = true;
                        return Ok(());
                    }
                }
                if state.position().1 != digest {
                    return Err(wrong(&"its entries now give another result than they gave in the cluster"));
                }
            }
        }
        Ok(())
    }

    /// The last slot that has been executed whole.
    pub fn last_slot(&self) -> Slot {
        self.state.as_ref().map_or(Slot(0), |state| state.position().0)
    }

    /// The group, unless nobody had written it by that time.
    pub fn finish(self) -> Result<Option<Restored>, Flaw> {
        let unusable = |what: &str| Flaw::Wrong(format!("has group {}, but {what}", self.group));
        let Some(state) = self.state else {
            return if self.lacks_image { Err(unusable("its base has no image of that")) } else { Ok(None) };
        };
        let version = version_of(&state);
        let version = version.map_err(|_| unusable("its head makes no sense"))?;
        let erased = quorate_entity::erased_at(&state)
            .map_err(|_| unusable("its record of deletions makes no sense"))?;
        let (mut rows, changes) = state.into_parts();
        rows.write(changes);
        rows.0.retain(|key, _| is_entity(key) || is_of_queue(key));
        let (entities, queues) = rows.0.into_iter().partition(|(key, _)| is_entity(key));
        Ok(version.map(|version| Restored { group: self.group, version, erased, entities, queues }))
    }
}
