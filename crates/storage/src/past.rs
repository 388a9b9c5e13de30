//! A group's past: an older state, and the entries that have followed it.
//!
//! A write stores nothing for this. Whoever wants the state at some time executes the entries again, in memory.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use quorate_entity::{
    Applied, Catalog, Changes, Observer, Overlay, Rows, Visit, Window, apply_observed, version_of,
};
use quorate_protocol::{Digest, Effort, Entry, Head, Slot, Txn};
use serde::{Deserialize, Serialize};

use crate::engine::layout::State;
use crate::group::execution::{execute_admitted, follow, later_format};
use crate::{Store, View};

/// All that executing a group's next entry needs, beside its rows. The default is that of an empty group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    /// How far the log has been applied.
    pub head: Head,
    /// The hash of the entries so far.
    pub log_digest: u64,
    /// The hash of those entries and of what they did.
    pub digest: Digest,
}

impl View {
    /// Where the state that it shows is in the group's log.
    pub fn milestone(&self) -> Milestone {
        let State { head, log_digest, digest, .. } = self.record().state;
        Milestone { head, log_digest, digest }
    }
}

/// The [`Milestone::log_digest`] after these entries, if it was `before` before them.
pub fn log_digest_after(before: u64, entries: &[Entry]) -> u64 {
    entries.iter().fold(before, crate::engine::layout::chain_entry)
}

impl Store {
    /// The first entries that lead from the state with this slot and digest towards the view's, about `most_bytes` of
    /// them, and the digest after those. It is `None` if the log lacks the first, or if the view does not descend from that state.
    pub fn entries_towards(
        &self,
        view: &View,
        (after, digest): (Slot, Digest),
        most_bytes: usize,
    ) -> Option<(Vec<Entry>, Digest)> {
        let history = self.parts.history(view.group(), view.record().state);
        history.digests(after).next().filter(|&own| own == digest)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        history.visit_entries(after.next()..=view.head().applied, &mut |entry| {
            // The log may have an entry as it was executed, and not as it was chosen.
            if !quorate_entity::is_sealed(&entry) {
                return ControlFlow::Break(());
            }
            bytes += entry.size() + size_of::<Entry>();
            entries.push(entry);
            if bytes < most_bytes { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let digest = history.digests(Slot(after.0 + entries.len() as u64)).next()?;
        (!entries.is_empty()).then_some((entries, digest))
    }
}

/// A state of a group in memory, which entries bring forward.
pub struct Replay<R> {
    base: R,
    changes: Changes,
    state: State,
    window: Window,
}

impl<R: Rows> Replay<R> {
    /// Begins with the state that has these rows.
    pub fn new(base: R, Milestone { head, log_digest, digest }: Milestone) -> Replay<R> {
        let state = State { head, log_digest, digest, ..State::default() };
        Replay { base, changes: Changes::new(), state, window: Window::default() }
    }

    /// The last slot that has been executed whole, and the digest after it.
    pub fn position(&self) -> (Slot, Digest) {
        (self.state.head.applied, self.state.digest)
    }

    pub(crate) fn milestone(&self) -> Milestone {
        Milestone { head: self.state.head, log_digest: self.state.log_digest, digest: self.state.digest }
    }

    fn rows(&self) -> Overlay<'_, R, &Changes> {
        Overlay { base: &self.base, changes: &self.changes }
    }

    pub(crate) fn changes(&self) -> &Changes {
        &self.changes
    }

    /// The rows that it began with, and how they have changed.
    pub fn into_parts(self) -> (R, Changes) {
        (self.base, self.changes)
    }

    /// Executes the next slot's entry, as far as that gives versions of up to `time`. It breaks if the entry has a later
    /// commit, and no further entry may be given then.
    pub fn advance(&mut self, entry: &Entry, time: u64) -> crate::Result<ControlFlow<()>>
    where
        crate::Error: From<R::Error>,
    {
        self.advance_observed(entry, time, &mut |_, _| {})
    }

    /// The same, and it tells the `observer` what the whole entry writes.
    pub fn advance_observed(
        &mut self,
        entry: &Entry,
        time: u64,
        observer: &mut Observer,
    ) -> crate::Result<ControlFlow<()>>
    where
        crate::Error: From<R::Error>,
    {
        if let Some(format) = later_format(std::slice::from_ref(entry)) {
            return Err(crate::Error::UnknownFormat(format!(
                "it has a transaction of a newer release, in format {format}"
            )));
        }
        let mut window = std::mem::take(&mut self.window);
        if let Some(applied) = self.execute(entry, time, &mut window, observer)? {
            follow(&mut self.state, entry, applied.effects[0]);
            self.changes.extend(applied.changes);
            self.window = window;
            return Ok(ControlFlow::Continue(()));
        }
        // Versions rise within an entry, so halving finds the longest part that is early enough.
        let (mut early, mut late, mut changes) = (0, entry.txns.len(), Changes::new());
        while early + 1 < late {
            let middle = early.midpoint(late);
            // An entry's budget depends on its length. So the others stay in it, with bodies that decide nothing.
            let blanks = entry.txns[middle..].iter().map(|txn| Txn { body: Bytes::new(), ..txn.clone() });
            let part = Entry { txns: entry.txns[..middle].iter().cloned().chain(blanks).collect(), ..*entry };
            match self.execute(&part, time, &mut Window::default(), &mut |_, _| {})? {
                Some(applied) => (early, changes) = (middle, applied.changes),
                None => late = middle,
            }
        }
        self.changes.extend(changes);
        Ok(ControlFlow::Break(()))
    }

    /// What the entry does, unless it takes the group past `time`.
    fn execute(
        &self,
        entry: &Entry,
        time: u64,
        window: &mut Window,
        observer: &mut Observer,
    ) -> crate::Result<Option<Applied>>
    where
        crate::Error: From<R::Error>,
    {
        let (head, catalog) = (self.state.head, Catalog::default());
        let applied = execute_admitted(head, std::slice::from_ref(entry), |entries| {
            Ok(apply_observed(self, &catalog, head.applied.next(), entries, Effort::Long, window, observer)?)
        })?;
        let mut after = Overlay::new(self);
        after.changes = applied.changes;
        let is_early = version_of(&after)?.is_none_or(|version| version <= time);
        Ok(is_early.then_some(Applied { changes: after.changes, ..applied }))
    }
}

impl<R: Rows> Rows for Replay<R> {
    type Error = R::Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, R::Error> {
        self.rows().get(key)
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), R::Error> {
        self.rows().scan(range, reverse, visit)
    }
}
