//! The unsynced way in: chosen entries become rows.

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_entity::{Applied, Catalog, Window};
use quorate_protocol::{Advance, Advanced, Digest, Effort, GroupId};
use rocksdb::WriteBatch;

use crate::cache::Locked;
use crate::engine::{Engine, Reach, sized_batch};
use crate::front::Front;
use crate::indexer::Indexer;
use crate::layout::{self, State};
use crate::log::Log;
use crate::rows::GroupRows;
use crate::{Error, Result};

/// Only the hottest groups need a window kept, and each may take megabytes.
const MAX_WINDOWS: usize = 8;

/// The windows of recent changes that applies have left, the most recently used last.
#[derive(Default)]
pub struct Windows(Mutex<Vec<(GroupId, Digest, Window)>>);

impl Windows {
    /// The digest tells that the window is of the very state that the group is in now.
    fn take(&self, group: GroupId, digest: Digest) -> Window {
        let mut windows = self.0.lock();
        let found = windows.iter().position(|(of, ..)| *of == group).map(|place| windows.remove(place));
        drop(windows);
        found.filter(|(_, kept, _)| *kept == digest).map(|(.., window)| window).unwrap_or_default()
    }

    fn keep(&self, group: GroupId, digest: Digest, window: Window) {
        if window.is_worth_keeping() {
            let mut windows = self.0.lock();
            let oldest = (windows.len() >= MAX_WINDOWS).then(|| windows.remove(0));
            windows.push((group, digest, window));
            drop((windows, oldest));
        }
    }

    /// A state that replaces the group's may have other rows under the same digest.
    pub fn forget(&self, group: GroupId) {
        self.take(group, Digest::default());
    }
}

pub struct Applier<'a> {
    pub engine: &'a Engine,
    pub log: &'a Log,
    pub indexer: &'a Indexer,
    pub windows: &'a Windows,
}

/// What some entries do to a group. It holds for as long as nothing else changes the group.
struct Decided {
    group: GroupId,
    before: Front,
    after: State,
    applied: Applied,
}

impl Applier<'_> {
    /// Applies as much of each as is quick, all in one write or none.
    pub fn apply_quickly(&self, advances: &[Advance], in_use: bool) -> Result<Vec<Advanced>> {
        let groups: Vec<_> = advances.iter().map(|advance| advance.group).collect();
        let catalog = self.indexer.catalog();
        let locked = self.engine.fronts.lock_each(&groups);
        let decide = |advance| self.decide(advance, &catalog, Effort::Quick);
        let all = advances.iter().map(decide).collect::<Result<Vec<_>>>()?;
        self.commit(locked, all, in_use)
    }

    /// Decides without the group's lock, which thousands of other groups share.
    pub fn apply_at_length(&self, advance: &Advance) -> Result<Advanced> {
        let _reserved = self.engine.fronts.reserve(advance.group);
        let decided = self.decide(advance, &self.indexer.catalog(), Effort::Long)?;
        Ok(self.commit(self.engine.fronts.lock_each(&[advance.group]), vec![decided], true)?.remove(0))
    }

    /// Also logs the entries that it gets through.
    fn decide(&self, advance: &Advance, catalog: &Catalog, effort: Effort) -> Result<Decided> {
        let &Advance { group, ref entries, head } = advance;
        let before = self.engine.front(group, Reach::Disk)?;
        let old = before.state.head;
        if old.applied.0.checked_add(entries.len() as u64) != Some(head.applied.0) {
            return Err(Error::Refused(format!(
                "{} entries do not lead from slot {} of group {group} to slot {}",
                entries.len(),
                old.applied.0,
                head.applied.0
            )));
        }
        let rows = GroupRows { reader: self.engine.latest(Reach::Disk), group, front: &before };
        let mut window = self.windows.take(group, before.state.digest);
        let applied =
            quorate_entity::apply(&rows, catalog, old.applied.next(), entries, effort, &mut window)?;

        let mut state = before.state;
        for (entry, effects) in entries.iter().zip(&applied.effects) {
            let encoded = layout::encode(entry);
            state.head = state.head.after(entry);
            state.trail = self.log.append(group, state.head.applied, state.trail, state.digest, &encoded);
            state.log_digest = layout::chain(state.log_digest, &encoded);
            let parts = [state.digest.0, state.log_digest.to_le_bytes(), effects.to_le_bytes()];
            state.digest = Digest(layout::chain(0, parts.as_flattened()).to_le_bytes());
        }
        self.windows.keep(group, state.digest, window);
        Ok(Decided { group, before, after: state, applied })
    }

    fn commit(&self, locked: Locked, all: Vec<Decided>, in_use: bool) -> Result<Vec<Advanced>> {
        let mut batch = sized_batch(all.iter().flat_map(Decided::sizes));
        let mut kept = Vec::new();
        for decided in &all {
            let front = decided.write_rows(self.engine, &mut batch);
            let encoded = self.engine.put_front(&mut batch, decided.group, &front);
            kept.extend(in_use.then(|| Front::decode(encoded.into())).transpose()?);
        }
        locked.change(kept, || self.engine.commit(batch))?;
        let advanced = |Decided { group, after, applied, .. }| {
            if applied.needs_upkeep {
                self.indexer.want(group, None);
            }
            Advanced { head: after.head, digest: after.digest, outcomes: applied.outcomes, is_damaged: false }
        };
        Ok(all.into_iter().map(advanced).collect())
    }
}

impl Decided {
    fn sizes(&self) -> impl Iterator<Item = usize> {
        let rows =
            self.applied.changes.iter().map(|(key, row)| key.len() + row.as_ref().map_or(0, Bytes::len));
        rows.chain([self.before.size()])
    }

    /// Adds the rows that lie behind the front to the batch, and returns the new front.
    fn write_rows(&self, engine: &Engine, batch: &mut WriteBatch) -> Front {
        let rows = GroupRows { reader: engine.latest(Reach::Disk), group: self.group, front: &self.before };
        let mut front = rows.revise(batch, &self.applied.changes);
        front.state = self.after;
        front
    }
}
