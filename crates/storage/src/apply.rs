//! The unsynced way in: chosen entries become rows.

use bytes::Bytes;
use quorate_entity::{Applied, Catalog};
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

pub struct Applier<'a> {
    pub engine: &'a Engine,
    pub log: &'a Log,
    pub indexer: &'a Indexer,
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
        let applied = quorate_entity::apply(&rows, catalog, old.applied.next(), entries, effort)?;

        let mut state = before.state;
        for (entry, effects) in entries.iter().zip(&applied.effects) {
            let encoded = layout::encode(entry);
            state.head = state.head.after(entry);
            state.trail = self.log.append(group, state.head.applied, state.trail, state.digest, &encoded);
            state.log_digest = layout::chain(state.log_digest, &encoded);
            let parts = [state.digest.0, state.log_digest.to_le_bytes(), effects.to_le_bytes()];
            state.digest = Digest(layout::chain(0, parts.as_flattened()).to_le_bytes());
        }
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
            Advanced { head: after.head, digest: after.digest, outcomes: applied.outcomes }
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
