//! Builds and drops indexes, a step at a time, while the groups go on being written.
//!
//! No answer depends on this work, so a request that does not fit in the queue is just dropped. For the same
//! reason its changes are not logged: a crash sets each group's indexes back to the last checkpoint, and the entries
//! that are replayed keep up whichever indexes they find.
//!
//! On the same terms, it deletes the [undo rows](undo) of confirmed groups, if they are many or are not in memory. Erasure does depend
//! on both kinds of deletion, so whatever is forgotten here is [found again](super::leftovers).
//!
//! Building waits while the disk lacks [room]. Dropping never does. While clients are refused for want of room, an index that is not
//! finished gives way: its rows are deleted, and it is begun again later.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use quorate_entity::due::is_for_expiry;
use quorate_entity::{Catalog, Changes, Index};
use quorate_protocol::{Confirmed, GroupId};
use quorate_turn::chores;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::engine::layout;
use crate::engine::reader::Reach;
use crate::group::lock::GroupLock;
use crate::group::write::GroupWrite;
use crate::group::{scan, undo};
use crate::memory::usage::Class;
use crate::parts::Parts;
use crate::room::{self, Purpose};
use crate::strays::Strays;
use crate::{Error, Result, View, checkpoint, global};

const MAX_WANTED: usize = 1024;
const MAX_TO_CLEAR: usize = 1 << 18;
const GROUPS_PER_STEP: usize = 64;
/// How long the indexer waits when a group is being written, or memory is full.
const BACK_OFF: Duration = Duration::from_millis(1);
/// A group loses an automatic index to make room for another at most this often, and only so many groups do.
const MAKE_ROOM_EVERY: Duration = Duration::from_secs(30);
const MAX_CROWDED: usize = 64;

/// A group that has lately asked for room.
struct Crowded {
    group: GroupId,
    asked: Instant,
    is_served: bool,
}

/// The catalog, and the work that is left to bring the groups in line with it.
#[derive(Default)]
pub struct Indexer {
    catalog: RwLock<Arc<Catalog>>,
    /// Groups with indexes that are half built or half deleted, and indexes that long scans have asked for.
    wanted: Mutex<VecDeque<(GroupId, Option<Index>)>>,
    crowded: Mutex<Vec<Crowded>>,
    /// Groups whose undo rows are of no more use, as long as this is their state.
    to_clear: Mutex<VecDeque<(GroupId, Confirmed)>>,
    sweep: Mutex<Sweep>,
    pass: Mutex<global::Pass>,
    strays: Mutex<Strays>,
}

/// The pass that brings every group in line with the catalog. It is saved when it begins and ends.
#[derive(Default, Serialize, Deserialize)]
struct Sweep {
    /// Where it has got to, if it is under way.
    next: Option<GroupId>,
    /// The declared indexes that an earlier pass has built.
    built: BTreeSet<Index>,
    /// The first group that it has had to pass by for want of room. It then goes on to the last group once, since dropped indexes
    /// and those for expiry make room, and comes back here.
    #[serde(skip)]
    passed_by: Option<GroupId>,
    #[serde(skip)]
    has_gone_ahead: bool,
    /// While the disk is short of room: the next group in which unfinished indexes give way, until they have in all.
    #[serde(skip)]
    giving_way: Option<Option<GroupId>>,
}

impl Sweep {
    /// The first group that it has not finished, if it is under way.
    fn place(&self) -> Option<GroupId> {
        self.passed_by.or(self.next)
    }
}

/// What one step of a sweep has come to.
struct Swept {
    next: Option<GroupId>,
    /// The first group that has an index to build, and no room for it.
    lacking: Option<GroupId>,
}

impl Indexer {
    /// Takes up the catalog and the sweep that the store has saved.
    pub fn load(&self, parts: &Parts) -> Result<()> {
        *self.catalog.write() = Arc::new(stored_catalog(parts)?);
        *self.sweep.lock() = stored(parts, layout::SWEEP)?;
        Ok(())
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    pub fn set_catalog(&self, parts: &Parts, catalog: Catalog) -> Result<()> {
        if *self.catalog() == catalog {
            return Ok(());
        }
        let mut sweep = self.sweep.lock();
        let built = &sweep.built & &to_build(&catalog);
        let anew = Sweep { next: Some(GroupId::default()), built, ..Sweep::default() };
        parts.set_node_values([
            // A replay takes up both when it comes to the second.
            (layout::PROJECT_INDEXES.to_vec(), layout::encode(&catalog.of_projects)),
            (layout::CATALOG.to_vec(), layout::encode(&catalog)),
            (layout::SWEEP.to_vec(), layout::encode(&anew)),
        ])?;
        share_stored_catalog(parts)?;
        *self.catalog.write() = Arc::new(catalog);
        *sweep = anew;
        parts.maintenance.ring();
        Ok(())
    }

    pub fn want(&self, parts: &Parts, group: GroupId, index: Option<Index>) {
        let mut wanted = self.wanted.lock();
        let request = (group, index);
        if wanted.len() >= MAX_WANTED {
            parts.suspects.add(group);
        } else if !wanted.contains(&request) {
            wanted.push_back(request);
            parts.maintenance.ring();
        }
    }

    /// Asks for a group's undo rows to be deleted, if this is still its state then.
    pub fn want_cleared(&self, parts: &Parts, group: GroupId, confirmed: Confirmed) {
        let mut to_clear = self.to_clear.lock();
        if to_clear.len() < MAX_TO_CLEAR {
            to_clear.push_back((group, confirmed));
        }
        if to_clear.len() == 1 {
            parts.maintenance.ring();
        }
    }

    /// Returns whether a group had asked.
    fn clear_undo(&self, parts: &Parts) -> Result<bool> {
        let count = self.to_clear.lock().len().min(GROUPS_PER_STEP);
        for _ in 0..count {
            if !parts.usage.has_room(Class::Heavy) && !parts.usage.is_settling() {
                std::thread::sleep(BACK_OFF);
                break;
            }
            let Some((group, confirmed)) = self.to_clear.lock().pop_front() else { break };
            match undo::clear(parts, group, confirmed, Reach::Sweep) {
                // The group is damaged, or its shard has been forgotten.
                Ok(false) | Err(Error::GroupDamaged(_) | Error::Refused(_)) => {}
                Ok(true) => self.want_cleared(parts, group, confirmed),
                Err(Error::WouldBlock) => {
                    self.want_cleared(parts, group, confirmed);
                    std::thread::sleep(BACK_OFF);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(count > 0)
    }

    /// Asks for the oldest of a group's automatic indexes to be dropped.
    pub fn want_room(&self, parts: &Parts, group: GroupId) {
        let mut crowded = self.crowded.lock();
        crowded.retain(|one| one.asked.elapsed() < MAKE_ROOM_EVERY);
        if crowded.len() < MAX_CROWDED && crowded.iter().all(|one| one.group != group) {
            crowded.push(Crowded { group, asked: Instant::now(), is_served: false });
            parts.maintenance.ring();
        }
    }

    /// Returns whether a group had asked.
    fn make_room(&self, parts: &Parts) -> Result<bool> {
        let next = self.crowded.lock().iter_mut().find(|one| !one.is_served).map(|one| {
            one.is_served = true;
            one.group
        });
        if let Some(group) = next {
            revise(parts, group, quorate_entity::make_room)?;
            self.want(parts, group, None);
        }
        Ok(next.is_some())
    }

    /// From 0 to 1, while a sweep is under way. Ids are hashes, so they are spread evenly.
    pub fn progress(&self) -> Option<f64> {
        self.sweep.lock().place().map(|next| u128::from_be_bytes(next.0) as f64 / u128::MAX as f64)
    }

    pub fn is_built(&self, index: &Index) -> bool {
        self.sweep.lock().built.contains(index)
    }

    /// See [`Store::global_indexes`](crate::Store::global_indexes).
    pub fn global_indexes(&self, project: &str, kind: &str) -> (Arc<Catalog>, Vec<Index>) {
        let (sweep, catalog) = (self.sweep.lock(), self.catalog());
        let is_built =
            |index: &&Index| sweep.built.contains(index) || sweep.built.contains(&index.of_project(project));
        (catalog.clone(), catalog.global_indexes_of(project, kind).filter(is_built).cloned().collect())
    }

    fn unbuilt(&self) -> (Arc<Catalog>, global::Unbuilt) {
        let (sweep, catalog) = (self.sweep.lock(), self.catalog());
        let Some(from) = sweep.place() else { return (catalog, global::Unbuilt::default()) };
        let named = || catalog.global_indexes().map(|it| it.1).zip(global_names(&catalog));
        let mut indexes = BTreeSet::from_iter(named().map(|(index, _)| index.clone()));
        named()
            .filter(|(_, name)| sweep.built.contains(name))
            .for_each(|(index, _)| _ = indexes.remove(index));
        (catalog, global::Unbuilt { indexes, from })
    }

    /// A bounded amount of work. Returns whether there was any.
    pub fn step(&self, parts: &Parts) -> Result<bool> {
        let (catalog, unbuilt) = self.unbuilt();
        let has_worked = self.make_room(parts)?
            | self.give_way(parts, &catalog, &unbuilt)?
            | self.clear_undo(parts)?
            | self.strays.lock().step(parts)?
            | self.pass.lock().step(parts, &catalog, &unbuilt)?;
        let request = self.wanted.lock().pop_front();
        let Some((group, index)) = request else { return Ok(self.sweep_on(parts)? || has_worked) };
        if upkeep(parts, &self.catalog(), group, index.as_ref(), &BTreeSet::new())? == Upkeep::GoesOn {
            self.want(parts, group, index);
        }
        self.sweep_on(parts).map(|_| true)
    }

    /// Deletes some rows of the indexes that no query relies on yet, if room is short. Returns whether it has had to look.
    fn give_way(&self, parts: &Parts, catalog: &Arc<Catalog>, unbuilt: &global::Unbuilt) -> Result<bool> {
        let mut sweep = self.sweep.lock();
        if !parts.is_short_of_room.load(SeqCst)
            || sweep.next.is_none()
            || !Arc::ptr_eq(catalog, &self.catalog())
        {
            sweep.giving_way = None;
            return Ok(false);
        }
        let local =
            catalog.indexes.difference(&sweep.built).filter(|it| !it.is_global() && !is_for_expiry(it));
        let unfinished = BTreeSet::from_iter(local.chain(&unbuilt.indexes).cloned());
        let place = sweep.giving_way.unwrap_or(Some(GroupId::default()));
        let Some(first) = place.filter(|_| !unfinished.is_empty()) else { return Ok(false) };
        // The sweep has to come to every group again.
        (sweep.next, sweep.passed_by, sweep.has_gone_ahead) = (Some(GroupId::default()), None, false);
        sweep.giving_way = Some(Some(first));
        drop(sweep);
        note_wait(true);
        let Swept { next, .. } = sweep_from(parts, catalog, first, Way::Back(&unfinished))?;
        // A new catalog begins anew.
        self.sweep.lock().giving_way.iter_mut().for_each(|place| *place = next);
        Ok(true)
    }

    fn sweep_on(&self, parts: &Parts) -> Result<bool> {
        let (sweep, catalog) = (self.sweep.lock(), self.catalog());
        let Some(first) = sweep.next else { return Ok(note_wait(false)) };
        if sweep.giving_way.flatten().is_some() {
            return Ok(true);
        }
        let (passed_by, may_go_ahead) = (sweep.passed_by, !sweep.has_gone_ahead);
        let relists = global_names(&catalog).any(|name| !sweep.built.contains(&name));
        drop(sweep);
        let Swept { next, lacking } = sweep_from(parts, &catalog, first, Way::On { relists, may_go_ahead })?;
        let is_waiting = note_wait(passed_by.or(lacking).is_some()) && !may_go_ahead;
        let (next, passed_by, is_back) = match (next, passed_by.or(lacking)) {
            (None, Some(group)) => (Some(group), None, true),
            (next, passed_by) => (next, passed_by.filter(|_| may_go_ahead), false),
        };
        if next.is_none() {
            // The log may say that the indexes are built only once a crash cannot undo them.
            checkpoint::take(parts)?;
        }
        let mut sweep = self.sweep.lock();
        if Arc::ptr_eq(&catalog, &self.catalog()) {
            (sweep.next, sweep.passed_by) = (next, passed_by);
            sweep.has_gone_ahead |= is_back;
            if next.is_none() {
                sweep.built = to_build(&catalog);
                parts.set_node_values([(layout::SWEEP.to_vec(), layout::encode(&*sweep))])?;
            }
        }
        Ok(!is_waiting)
    }
}

/// Tells `quorate status` whether the sweep lacks room, and returns that.
fn note_wait(lacks_room: bool) -> bool {
    let why =
        "the disk has no room for it, so it waits. Drop the index, delete data, grow the disk, or add nodes";
    chores::note("building a declared index", if lacks_room { Err(why) } else { Ok(()) }).is_none()
}

/// The names under which a sweep notes the indexes over all groups.
fn global_names(catalog: &Catalog) -> impl Iterator<Item = Index> {
    catalog
        .global_indexes()
        .map(|(project, index)| project.map_or_else(|| index.clone(), |it| index.of_project(it)))
}

fn to_build(catalog: &Catalog) -> BTreeSet<Index> {
    catalog.indexes.iter().cloned().chain(global_names(catalog)).collect()
}

/// What a sweep does in the groups.
#[derive(Clone, Copy)]
enum Way<'a> {
    /// It stops at a group that lacks room, unless it `may_go_ahead`. It `relists` the groups for a new index over all of them.
    On { relists: bool, may_go_ahead: bool },
    /// It deletes what has been built of these indexes.
    Back(&'a BTreeSet<Index>),
}

/// Stops at the first group that needs more than one step.
fn sweep_from(parts: &Parts, catalog: &Catalog, first: GroupId, way: Way) -> Result<Swept> {
    let (relists, may_go_ahead, giving_way) = match way {
        Way::On { relists, may_go_ahead } => (relists, may_go_ahead, &BTreeSet::new()),
        Way::Back(indexes) => (false, true, indexes),
    };
    let (mut found, mut lacking) = (Vec::new(), None);
    scan::scan(parts, first, layout::LAST_GROUP, &mut |group, _, _| {
        found.push(group);
        if found.len() > GROUPS_PER_STEP { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    for &group in found.iter().take(GROUPS_PER_STEP) {
        let step = || upkeep(parts, catalog, group, None, giving_way);
        match step().and_then(|first| if first == Upkeep::GoesOn { step() } else { Ok(first) })? {
            Upkeep::GoesOn => return Ok(Swept { next: Some(group), lacking }),
            Upkeep::LacksRoom if may_go_ahead => lacking = lacking.or(Some(group)),
            Upkeep::LacksRoom => return Ok(Swept { next: Some(group), lacking: Some(group) }),
            Upkeep::Done if relists => global::relist(parts, catalog, group)?,
            Upkeep::Done => {}
        }
    }
    Ok(Swept { next: found.get(GROUPS_PER_STEP).copied(), lacking })
}

/// What is left after a step in one group.
#[derive(PartialEq)]
enum Upkeep {
    Done,
    GoesOn,
    LacksRoom,
}

/// One step in one group. Nothing expires without its index, so that may use the reserve.
fn upkeep(
    parts: &Parts,
    catalog: &Catalog,
    group: GroupId,
    wanted: Option<&Index>,
    giving_way: &BTreeSet<Index>,
) -> Result<Upkeep> {
    let may_grow = giving_way.is_empty() && !room::is_tight(parts);
    let (may_keep_up, is_denied) = (may_grow || room::has_room(parts, Purpose::KeepingUp), Cell::new(false));
    if !may_keep_up && !room::may_delete_rows(parts) {
        std::thread::sleep(10 * BACK_OFF);
        return Ok(Upkeep::GoesOn);
    }
    let may_free = may_keep_up || room::has_room(parts, Purpose::Freeing);
    let give_way = |index: &Index| giving_way.contains(index);
    let may_build = |index: &Index| {
        let may = if is_for_expiry(index) { may_free } else { may_grow };
        is_denied.set(is_denied.get() || !may);
        may
    };
    Ok(
        match revise(parts, group, |rows| {
            quorate_entity::upkeep_within(rows, catalog, wanted, may_build, give_way)
        })? {
            true => Upkeep::GoesOn,
            false if is_denied.get() => Upkeep::LacksRoom,
            false => Upkeep::Done,
        },
    )
}

/// Writes the changes that `change` makes of a group's rows. Returns false if it has none to make.
fn revise(parts: &Parts, group: GroupId, change: impl Fn(&View) -> Result<Option<Changes>>) -> Result<bool> {
    let has_room =
        |_: &mut _| if parts.usage.has_room(Class::Heavy) { Ok(()) } else { Err(Error::WouldBlock) };
    let (lock, view, ()) = match GroupLock::acquire(parts, group, Reach::Sweep, false, has_room) {
        Err(Error::WouldBlock) => {
            std::thread::sleep(BACK_OFF);
            return Ok(true);
        }
        // A damaged group gets its indexes with the state that replaces it.
        Err(Error::GroupDamaged(_)) => return Ok(false),
        acquired => acquired?,
    };
    let write = match view.unless_damaged().and_then(|view| GroupWrite::derived(&view, || change(&view))) {
        Ok(None) | Err(Error::GroupDamaged(_)) => return Ok(false),
        Ok(Some(write)) => write,
        Err(error) => return Err(error),
    };
    match lock.commit(write, (Class::Heavy, Duration::ZERO), false, |_, _| {}) {
        // The group's shard has been forgotten.
        Err(Error::Refused(_)) => Ok(false),
        committed => committed.map(|()| true),
    }
}

/// Compares the indexes of a view with its entities, and has the wrong ones built again. Returns whether all were right.
pub fn check(parts: &Parts, view: &View) -> Result<bool> {
    let (group, wrong) = (view.group(), quorate_entity::wrong_indexes(view)?);
    if wrong.is_empty() {
        return Ok(true);
    }
    tracing::error!(%group, "an index does not match its group's entities, and will be built again");
    let (lock, view, ()) = GroupLock::acquire(parts, group, Reach::Sweep, true, |_| Ok(()))?;
    let view = view.unless_damaged()?;
    let Some(write) = GroupWrite::derived(&view, || quorate_entity::drop_indexes(&view, &wrong))? else {
        return Ok(false);
    };
    // The answers that were found through those indexes must go too.
    let write = GroupWrite { changes: None, ..write };
    match lock.commit(write, (Class::Heavy, Duration::ZERO), false, |_, _| {}) {
        // The group's shard has been forgotten.
        Err(Error::Refused(_)) => return Ok(false),
        committed => committed?,
    }
    parts.indexer.want(parts, group, None);
    // Nothing of this is logged.
    parts.usage.request_checkpoint();
    Ok(false)
}

fn stored<T: DeserializeOwned + Default>(parts: &Parts, key: &[u8]) -> Result<T> {
    Ok(parts.node_value(key).map(|value| postcard::from_bytes(&value)).transpose()?.unwrap_or_default())
}

fn stored_catalog(parts: &Parts) -> Result<Catalog> {
    Ok(Catalog { of_projects: stored(parts, layout::PROJECT_INDEXES)?, ..stored(parts, layout::CATALOG)? })
}

/// Gives every partition a copy of the catalog that the store has saved, for the groups that are born from now on.
pub fn share_stored_catalog(parts: &Parts) -> Result<()> {
    let catalog = stored_catalog(parts)?;
    for mut memory in parts.memories() {
        (memory.catalog, memory.global.kinds) = (Arc::new(catalog.clone()), catalog.global_kinds());
    }
    Ok(())
}
