//! Builds and drops indexes, a step at a time, while the groups go on being written.
//!
//! No answer depends on this work, so a request that does not fit in the queue is just dropped.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use quorate_entity::{Catalog, Changes, Index};
use quorate_protocol::GroupId;
use rocksdb::WriteBatch;
use serde::{Deserialize, Serialize};

use crate::engine::{Engine, Reach};
use crate::layout::{self, Family};
use crate::rows::GroupRows;
use crate::{Result, groups};

const MAX_WANTED: usize = 1024;
const GROUPS_PER_STEP: usize = 64;
const WAIT_FOR_LONG_APPLY: Duration = Duration::from_millis(1);
/// A group loses an automatic index to make room for another at most this often, and only so many groups do.
const MAKE_ROOM_EVERY: Duration = Duration::from_secs(30);
const MAX_CROWDED: usize = 64;

/// A group that has lately asked for room.
struct Crowded {
    group: GroupId,
    asked: Instant,
    is_served: bool,
}

pub struct Indexer {
    catalog: RwLock<Arc<Catalog>>,
    /// Groups with indexes that are half built or half deleted, and indexes that long scans have asked for.
    wanted: Mutex<VecDeque<(GroupId, Option<Index>)>>,
    crowded: Mutex<Vec<Crowded>>,
    sweep: Mutex<Sweep>,
}

/// The pass that brings every group in line with the catalog. It is saved when it begins and ends.
#[derive(Default, Serialize, Deserialize)]
struct Sweep {
    /// Where it has got to, if it is under way.
    next: Option<GroupId>,
    /// The declared indexes that an earlier pass has built.
    built: BTreeSet<Index>,
}

impl Indexer {
    pub fn load(engine: &Engine) -> Result<Indexer> {
        let reader = engine.latest(Reach::Disk);
        Ok(Indexer {
            catalog: RwLock::new(Arc::new(reader.record(Family::Meta, layout::CATALOG)?.unwrap_or_default())),
            wanted: Mutex::default(),
            crowded: Mutex::default(),
            sweep: Mutex::new(reader.record(Family::Meta, layout::SWEEP)?.unwrap_or_default()),
        })
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub fn set_catalog(&self, engine: &Engine, catalog: Catalog) -> Result<()> {
        if *self.catalog() == catalog {
            return Ok(());
        }
        let mut sweep = self.sweep.lock();
        let anew = Sweep { next: Some(GroupId::default()), built: &sweep.built & &catalog.indexes };
        let mut batch = WriteBatch::default();
        engine.put(&mut batch, Family::Meta, layout::CATALOG, &catalog);
        engine.put(&mut batch, Family::Meta, layout::SWEEP, &anew);
        engine.commit(batch)?;
        *self.catalog.write() = Arc::new(catalog);
        *sweep = anew;
        Ok(())
    }

    pub fn want(&self, group: GroupId, index: Option<Index>) {
        let mut wanted = self.wanted.lock();
        let request = (group, index);
        if wanted.len() < MAX_WANTED && !wanted.contains(&request) {
            wanted.push_back(request);
        }
    }

    /// Asks for the oldest of a group's automatic indexes to be dropped.
    pub fn want_room(&self, group: GroupId) {
        let mut crowded = self.crowded.lock();
        crowded.retain(|one| one.asked.elapsed() < MAKE_ROOM_EVERY);
        if crowded.len() < MAX_CROWDED && crowded.iter().all(|one| one.group != group) {
            crowded.push(Crowded { group, asked: Instant::now(), is_served: false });
        }
    }

    fn make_room(&self, engine: &Engine) -> Result<()> {
        let next = self.crowded.lock().iter_mut().find(|one| !one.is_served).map(|one| {
            one.is_served = true;
            one.group
        });
        if let Some(group) = next {
            revise(engine, group, |rows| quorate_entity::make_room(rows))?;
            self.want(group, None);
        }
        Ok(())
    }

    /// From 0 to 1, while a sweep is under way. Ids are hashes, so they are spread evenly.
    pub fn progress(&self) -> Option<f64> {
        self.sweep.lock().next.map(|next| u128::from_be_bytes(next.0) as f64 / u128::MAX as f64)
    }

    pub fn is_built(&self, index: &Index) -> bool {
        self.sweep.lock().built.contains(index)
    }

    /// A bounded amount of work. Returns whether there was any.
    pub fn step(&self, engine: &Engine) -> Result<bool> {
        self.make_room(engine)?;
        let request = self.wanted.lock().pop_front();
        let Some((group, index)) = request else { return self.sweep_on(engine) };
        if upkeep(engine, &self.catalog(), group, index.as_ref())? {
            self.want(group, index);
        }
        self.sweep_on(engine).map(|_| true)
    }

    fn sweep_on(&self, engine: &Engine) -> Result<bool> {
        let (first, catalog) = match self.sweep.lock().next {
            Some(first) => (first, self.catalog()),
            None => return Ok(false),
        };
        let next = sweep_from(engine, &catalog, first)?;
        let mut sweep = self.sweep.lock();
        if Arc::ptr_eq(&catalog, &self.catalog()) {
            sweep.next = next;
            if next.is_none() {
                sweep.built = catalog.indexes.clone();
                let mut batch = WriteBatch::default();
                engine.put(&mut batch, Family::Meta, layout::SWEEP, &*sweep);
                engine.commit(batch)?;
            }
        }
        Ok(true)
    }
}

/// Stops at the first group that needs more than one step. Returns where to go on.
fn sweep_from(engine: &Engine, catalog: &Catalog, first: GroupId) -> Result<Option<GroupId>> {
    let mut found = Vec::new();
    groups::scan(engine, first, layout::LAST_GROUP, &mut |group, _, _| {
        found.push(group);
        if found.len() > GROUPS_PER_STEP { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    for &group in found.iter().take(GROUPS_PER_STEP) {
        if upkeep(engine, catalog, group, None)? && upkeep(engine, catalog, group, None)? {
            return Ok(Some(group));
        }
    }
    Ok(found.get(GROUPS_PER_STEP).copied())
}

/// One step in one group. Returns whether more may be left to do.
fn upkeep(engine: &Engine, catalog: &Catalog, group: GroupId, wanted: Option<&Index>) -> Result<bool> {
    revise(engine, group, |rows| quorate_entity::upkeep(rows, catalog, wanted))
}

/// Writes the changes that `change` makes of a group's rows. Returns false if it has none to make.
fn revise(
    engine: &Engine,
    group: GroupId,
    change: impl FnOnce(&GroupRows) -> Result<Option<Changes>>,
) -> Result<bool> {
    let Some(_exclusive) = engine.fronts.lock_unreserved(group) else {
        std::thread::sleep(WAIT_FOR_LONG_APPLY);
        return Ok(true);
    };
    let front = engine.front(group, Reach::Sweep)?;
    let rows = GroupRows { reader: engine.latest(Reach::Sweep), group, front: &front };
    let Some(changes) = change(&rows)? else { return Ok(false) };
    let mut batch = WriteBatch::default();
    let front = rows.revise(&mut batch, &changes);
    engine.commit_front(batch, group, &front)?;
    Ok(true)
}
