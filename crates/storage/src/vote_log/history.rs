//! Finding a group's recent entries and digests in the log, for peers that catch up or compare histories.
//!
//! A peer that finds an entry missing fetches the group's state instead, so a record that has been trimmed or
//! damaged is only a miss. The history holds only entries that this node has executed itself.

use std::cmp::Ordering;
use std::ops::{ControlFlow, RangeInclusive};

use quorate_protocol::{Digest, Entry, GroupId, Partition, Slot};

use super::VoteLog;
use super::record::{Applied, Logged, Position, STRIDES};
use crate::engine::layout::State;

/// One group's part of the log, up to the slot that `state` has applied.
#[derive(Clone, Copy)]
pub struct GroupHistory<'a> {
    pub log: &'a VoteLog,
    pub partition: Partition,
    pub group: GroupId,
    pub state: State,
}

impl GroupHistory<'_> {
    /// The entry of an applied slot, if it is kept.
    pub fn entry(self, slot: Slot) -> Option<Entry> {
        let is_last = slot == self.state.head.applied;
        self.entry_at(slot, if is_last { self.state.last_entry } else { self.find(slot)?.entry })
    }

    /// Visits the entries of these slots in order, until one is not kept.
    pub fn visit_entries(self, slots: RangeInclusive<Slot>, visit: &mut dyn FnMut(Entry) -> ControlFlow<()>) {
        let (mut first, last) = (*slots.start(), self.state.head.applied.min(*slots.end()));
        if first == last {
            let _ = self.entry(first).map(visit);
            return;
        }
        // The pointers lead backwards, so the slots are found a stretch at a time, from the end of each.
        while first <= last {
            let end = last.min(Slot(first.0.next_multiple_of(STRIDES[1])));
            let stretch = Vec::from_iter(self.records(end).take(end.next().since(first) as usize));
            if stretch.last().is_none_or(|record| record.slot != first) {
                return;
            }
            for record in stretch.into_iter().rev() {
                if self.entry_at(record.slot, record.entry).is_none_or(|entry| visit(entry).is_break()) {
                    return;
                }
            }
            first = end.next();
        }
    }

    /// The entries that are kept, from `last` downwards.
    pub fn entries(self, last: Slot) -> impl Iterator<Item = (Slot, Entry)> {
        let records = self.records(last.min(self.state.head.applied));
        records.map_while(move |record| Some((record.slot, self.entry_at(record.slot, record.entry)?)))
    }

    /// The digests that are kept: the one after `last`, and then the one after each slot before it.
    /// A damaged group has none. Any from before the slot `installed` are another copy's, and are left out.
    pub fn digests(self, last: Slot) -> impl Iterator<Item = Digest> {
        let applied = self.state.head.applied;
        let last = Some(last).filter(|_| !self.state.is_damaged);
        let logged = last.filter(|&last| last <= applied).into_iter();
        let logged = logged.flat_map(move |last| self.records(last.next().min(applied)));
        (last == Some(applied))
            .then_some(self.state.digest)
            .into_iter()
            .chain(logged.map(|it| it.digest_before))
            .take(last.map_or(0, |last| last.next().since(self.state.installed)) as usize)
    }

    /// The digest of the log up to an applied slot, if it is kept. Damage to the rows does not affect it.
    pub fn log_digest(self, slot: Slot) -> Option<u64> {
        match slot.cmp(&self.state.head.applied) {
            Ordering::Less => Some(self.find(slot.next())?.log_digest_before),
            Ordering::Equal => Some(self.state.log_digest),
            Ordering::Greater => None,
        }
    }

    /// Where the log has the records and the entries of the slots after `after`, as far back as they are kept.
    pub fn positions(self, after: Slot) -> impl Iterator<Item = Position> {
        let records = self.records(self.state.head.applied).take_while(move |record| record.slot > after);
        let earlier = records.flat_map(|record| [record.entry, record.earlier.0[0]]);
        std::iter::once(self.state.pointers.0[0]).chain(earlier)
    }

    /// The record of each slot from `last` downwards. Each is read only when it is asked for.
    fn records(self, last: Slot) -> impl Iterator<Item = Applied> {
        let mut later: Option<Applied> = None;
        (1..=last.0).rev().map(Slot).map_while(move |slot| {
            later = later.map_or_else(|| self.find(slot), |later| self.record_at(slot, later.earlier.0[0]));
            later
        })
    }

    /// Takes the longest strides that do not pass the slot.
    fn find(self, wanted: Slot) -> Option<Applied> {
        let (mut last, mut pointers) = (self.state.head.applied.0, self.state.pointers);
        loop {
            let steps = STRIDES.into_iter().map(|stride| last - last % stride).zip(pointers.0);
            let (slot, at) = steps.rev().find(|&(slot, at)| slot >= wanted.0 && at != Position::default())?;
            let record = self.record_at(Slot(slot), at)?;
            if record.slot == wanted {
                return Some(record);
            }
            (last, pointers) = (slot.checked_sub(1)?, record.earlier);
        }
    }

    fn record_at(self, slot: Slot, at: Position) -> Option<Applied> {
        match self.log.read(self.partition, at)? {
            Logged::Applied(record) if (record.group, record.slot) == (self.group, slot) => Some(record),
            _ => None,
        }
    }

    fn entry_at(self, slot: Slot, at: Position) -> Option<Entry> {
        let (group, found, entry) = match self.log.read(self.partition, at)? {
            Logged::Vote(group, vote) => (group, vote.slot, vote.entry),
            Logged::Entry(group, slot, entry) => (group, slot, entry),
            _ => return None,
        };
        ((group, found) == (self.group, slot)).then_some(entry)
    }
}
