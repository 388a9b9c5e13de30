//! The three steps of a [letter](crate::queue): into its sender's outbox, into its receiver, and out of the outbox.
//!
//! Each step has a higher version than the one before. So the groups' states at any one time, as a backup restores them, have every
//! letter that was sent by then, in the outbox or in its receiver, and no other.

use bytes::Bytes;
use quorate_protocol::GroupId;
use quorate_protocol::rules::QueueRule;

use super::{Group, Step};
use crate::queue::{Backlog, Letter, Position};
use crate::write::commit::Proposal;
use crate::write::draft::Draft;
use crate::write::{Committed, Format, Interrupt, Outcome};
use crate::{Rows, layout};

impl<R: Rows> Group<'_, R> {
    /// Puts the letters of a commit that has this version in the outbox.
    #[inline(never)]
    pub(super) fn post(&mut self, letters: Vec<Bytes>, version: u64) -> Step<(), R> {
        let empty = Backlog { stalled_since: self.slot, ..Backlog::default() };
        let mut backlog = self.unfinished().outbox.unwrap_or(empty);
        for (place, letter) in (0..).zip(letters) {
            backlog = backlog.with(&letter);
            let receiver = Letter::open(&letter)?.receiver;
            self.put(layout::outbox_row(receiver, Position { version, place }), Some(letter))?;
        }
        self.unfinished().outbox = Some(backlog);
        // Positions must rise for ever, and a restore keeps a group's version only if the group has an entity or a row of a queue.
        self.put(layout::mark_row(GroupId::default()), Some(Position::default().to_mark()))
    }

    /// Makes those changes of a parcel that lie beyond its sender's mark. No outcome is recorded, since any copy gets a true one.
    pub(super) fn deliver(
        &mut self,
        sender: GroupId,
        positions: &[Position],
        parcel: &Proposal,
    ) -> Step<Bytes, R> {
        let row = layout::mark_row(sender);
        let mark =
            self.rows.get(&row).map_err(Interrupt::Failed)?.filter(|_| QueueRule::MarkSkipsCopies.holds());
        let before = mark.as_deref().map(Position::of_mark).transpose()?;
        let (mut draft, mut mark) = (
            Draft::new(&self.head, parcel.now, Format::Five).above(self.floor).with_offset(parcel.offset),
            None,
        );
        for (&position, change) in positions.iter().zip(&parcel.changes).filter(|&(&it, _)| Some(it) > before)
        {
            match draft.add(&self.rows, &self.head, change, &mut self.budget) {
                Err(Interrupt::Refused(refusal)) => return Ok(refusal.encode(Format::Five)),
                added => mark = added.map(|_| Some(position))?,
            }
        }
        if let Some(mark) = mark {
            self.put(row, Some(mark.to_mark()))?;
            self.adopt(draft, parcel.now)?;
        }
        Ok(self.has_taken(parcel))
    }

    /// Deletes letters that have been delivered.
    pub(super) fn remove(&mut self, letters: &[(GroupId, Position)], removal: &Proposal) -> Step<Bytes, R> {
        let before = self.unfinished().outbox.unwrap_or_default();
        let mut left = Backlog { stalled_since: self.slot, ..before };
        for &(receiver, position) in letters {
            let row = layout::outbox_row(receiver, position);
            if let Some(letter) = self.rows.get(&row).map_err(Interrupt::Failed)? {
                self.budget.load_again(letter.len())?;
                (left.letters, left.bytes) =
                    (left.letters.saturating_sub(1), left.bytes.saturating_sub(letter.len() as u64));
                self.put(row, None)?;
            }
        }
        if left.letters < before.letters {
            self.unfinished().outbox = Some(left).filter(|it| it.letters > 0);
            self.adopt(Draft::new(&self.head, removal.now, Format::Five).above(self.floor), removal.now)?;
        }
        Ok(self.has_taken(removal))
    }

    /// The outcome of a step that this copy or an earlier one has taken, at the group's version or below.
    fn has_taken(&self, step: &Proposal) -> Bytes {
        Outcome::Committed(Committed::new(self.head.version, step.fingerprint)).encode()
    }
}
