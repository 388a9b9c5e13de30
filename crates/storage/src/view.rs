//! One group at one moment.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use quorate_entity::{Rows, Visit};
use quorate_protocol::{GroupId, Head, Slot};
use rocksdb::Snapshot;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::engine::{Engine, Reach};
use crate::front::{ALL_KEYS, Front};
use crate::layout::{self, State};
use crate::rows::GroupRows;
use crate::{Error, Result};

self_cell::self_cell!(
    struct Moment {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// A snapshot of a group. While it is held, compaction may keep the old rows of *every* group.
#[derive(Clone)]
pub struct View {
    engine: Arc<Engine>,
    /// Not needed if all rows are in the front.
    moment: Option<Arc<Moment>>,
    group: GroupId,
    front: Front,
    reach: Reach,
}

/// What replicas that have applied equally far must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub applied: Slot,
    /// Of every entry ever applied, in order, and of who the readers now are.
    pub log: u64,
    /// Of the rows as they are on disk, but for indexes, which each replica builds for itself.
    pub rows: u64,
}

impl View {
    pub(crate) fn new(engine: &Arc<Engine>, group: GroupId, reach: Reach) -> Result<View> {
        let watch = engine.fronts.watch(group);
        // A sweep is to see what the disk holds, and to leave the cache as it is.
        let caching = reach != Reach::Sweep;
        let view = |moment, front| View { engine: engine.clone(), moment, group, front, reach };
        let cached = match caching.then(|| watch.cached()).flatten() {
            Some(front) if front.behind().is_empty() => return Ok(view(None, front)),
            cached => cached,
        };
        let moment = Arc::new(Moment::new(engine.clone(), |engine| engine.db.snapshot()));
        if let Some(front) = cached.filter(|_| watch.is_calm()) {
            return Ok(view(Some(moment), front));
        }
        let front = engine.at(moment.borrow_dependent(), reach).front(group)?;
        if caching {
            watch.offer(&front);
        }
        Ok(view((!front.behind().is_empty()).then_some(moment), front))
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn head(&self) -> Head {
        self.front.state.head
    }

    /// The same moment, with another reach.
    #[must_use]
    pub fn reaching(&self, reach: Reach) -> View {
        View { reach, ..self.clone() }
    }

    /// Reads the whole group.
    pub fn checksum(&self) -> Result<Checksum> {
        let mut rows = Xxh3Default::new();
        self.scan_from(&[], &mut |row, value| {
            if let Some(value) = quorate_entity::replicated_part(row, value) {
                for part in [row, value] {
                    rows.update(&(part.len() as u64).to_le_bytes());
                    rows.update(part);
                }
            }
            ControlFlow::Continue(())
        })?;
        let State { head, log_digest, .. } = self.front.state;
        Ok(Checksum {
            applied: head.applied,
            log: layout::chain(log_digest, &layout::encode(&head)),
            rows: rows.digest(),
        })
    }

    pub(crate) fn state(&self) -> State {
        self.front.state
    }

    pub(crate) fn scan_from(&self, row: &[u8], visit: &mut Visit<'_>) -> Result<()> {
        self.scan(row..ALL_KEYS.end, false, visit)
    }

    fn rows(&self) -> GroupRows<'_> {
        let reader = match &self.moment {
            Some(moment) => self.engine.at(moment.borrow_dependent(), self.reach),
            None => self.engine.latest(self.reach),
        };
        GroupRows { reader, group: self.group, front: &self.front }
    }
}

impl Rows for View {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.rows().get(key)
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        self.rows().scan(range, reverse, visit)
    }
}
