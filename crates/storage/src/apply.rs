//! The unsynced way in: chosen entries become rows.

use bytes::Bytes;
use quorate_entity::{Applied, Catalog};
use quorate_protocol::{Advance, Entry, GroupId, Head};
use rocksdb::WriteBatch;

use crate::engine::{Engine, Reach, sized_batch};
use crate::front::Front;
use crate::layout::{self, State};
use crate::log::Log;
use crate::rows::GroupRows;
use crate::{Error, Result};

pub struct Applier<'a> {
    pub engine: &'a Engine,
    pub log: &'a Log,
    pub catalog: &'a Catalog,
}

/// What some entries do to a group. It holds for as long as the group's lock does.
struct Decided {
    group: GroupId,
    before: Front,
    after: State,
    applied: Applied,
}

impl Applier<'_> {
    /// All in one write, or none.
    pub fn apply_in_bulk(&self, advances: &[Advance], in_use: bool) -> Result<Vec<Applied>> {
        let groups: Vec<_> = advances.iter().map(|advance| advance.group).collect();
        let locked = self.engine.fronts.lock_each(&groups);
        let decide = |advance: &Advance| self.decide(advance.group, &advance.entries, advance.head);
        let all = advances.iter().map(decide).collect::<Result<Vec<_>>>()?;
        let mut batch = sized_batch(all.iter().flat_map(Decided::sizes));
        let mut kept = Vec::new();
        for decided in &all {
            let front = decided.write_rows(self.engine, &mut batch);
            let encoded = self.engine.put_front(&mut batch, decided.group, &front);
            kept.extend(in_use.then(|| Front::decode(encoded.into())).transpose()?);
        }
        locked.change(kept, || self.engine.commit(batch))?;
        Ok(all.into_iter().map(|decided| decided.applied).collect())
    }

    /// Also logs the entries.
    fn decide(&self, group: GroupId, entries: &[Entry], head: Head) -> Result<Decided> {
        let before = self.engine.front(group, Reach::Disk)?;
        let State { head: old, mut digest, generation, mut trail } = before.state;
        if old.applied.0.checked_add(entries.len() as u64) != Some(head.applied.0) {
            return Err(Error::Refused(format!(
                "{} entries do not lead from slot {} of group {group} to slot {}",
                entries.len(),
                old.applied.0,
                head.applied.0
            )));
        }
        let rows = GroupRows { reader: self.engine.latest(Reach::Disk), group, front: &before };
        let applied = quorate_entity::apply(&rows, self.catalog, old.applied.next(), entries)?;

        let mut slot = old.applied;
        for entry in entries {
            let encoded = layout::encode(entry);
            slot = slot.next();
            digest = layout::chain(digest, &encoded);
            trail = self.log.append(group, slot, trail, &encoded);
        }
        Ok(Decided { group, before, after: State { head, digest, generation, trail }, applied })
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
