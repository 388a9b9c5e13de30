//! Whether a change in one group bears on a global query that a transaction has run.
//!
//! There is one rule: **every write of every commit must leave its entity's own part of the answer as it was.** That the first
//! state and the last have the same answer proves nothing, since the transaction may have read something else in between.

use bytes::Bytes;
use quorate_protocol::{Effort, GroupId, Slot};
use serde::{Deserialize, Serialize};

use super::{Collector, GlobalQuery};
use crate::head::Head;
use crate::ordered::Edge;
use crate::write::{Budget, Interrupt};
use crate::{Changes, Corrupt, Intent, MemoryRows, Meter, Observer, Rows, codec};

/// An entity whose part of an answer is larger than this is taken to have changed it.
const MAX_COMPARED_BYTES: usize = 8 << 20;

/// What some writes mean for a query's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bearing {
    /// None of them has changed it.
    Harmless,
    /// One has changed its entity's part of it.
    Conflicting,
    /// They can no longer be found, or are too much to compare.
    Unknown,
}

/// Where the answer to a query with a limit has ended, if it has ended early. No result beyond that bears on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutoff(pub(super) Option<Edge>);

impl Cutoff {
    /// How many bytes it holds.
    pub fn size(&self) -> usize {
        self.0.as_ref().map_or(0, |edge| edge.at.len())
    }
}

impl GlobalQuery {
    /// The query that has only the results on which an answer with this cutoff rests.
    #[must_use]
    pub fn up_to(&self, cutoff: &Cutoff) -> GlobalQuery {
        let mut query = self.clone();
        if let Cutoff(Some(end)) = cutoff {
            query.listing_mut().query.end = end.clone();
        }
        query
    }

    /// What it has in common with the queries that look at the same entities.
    pub fn scope(&self) -> u64 {
        u64::from_le_bytes(codec::with_encoded(&(&self.namespace, &self.query().kind), codec::strong_hash))
    }

    /// The bearing of all commits between the `earlier` state of a group, which is that after this slot, and the `present` one.
    /// `retrace` is to tell its observer of all their writes up to the slot that it is given, and to return whether it could.
    pub fn bearing_since<R: Rows>(
        &self,
        group: GroupId,
        (earlier, slot): (&R, Slot),
        present: &R,
        retrace: impl FnOnce(Slot, &mut Observer) -> Result<bool, R::Error>,
    ) -> Result<Bearing, R::Error> {
        let Some(last) = self.last_write(present, slot)? else { return Ok(Bearing::Harmless) };
        let (meter, mut bearing) = (Meter::allowing(Meter::BATCH_WORK), Ok(Bearing::Harmless));
        let is_whole = retrace(last, &mut |row, entity| {
            if let Ok(Bearing::Harmless) = bearing {
                bearing = self.bearing_of_write(group, earlier, (row, entity.cloned()), &meter);
            }
        })?;
        bearing.map(|it| if it == Bearing::Harmless && !is_whole { Bearing::Unknown } else { it })
    }

    /// The bearing that an intent has if it commits.
    pub fn bearing_of_intent<R: Rows>(
        &self,
        group: GroupId,
        rows: &R,
        intent: &Intent,
    ) -> Result<Bearing, R::Error> {
        let (meter, changes) = (Meter::allowing(Meter::BATCH_WORK), intent.changes(rows, intent.version)?);
        let mut each = changes
            .into_iter()
            .map(|(row, entity)| self.bearing_of_write(group, rows, (&row, entity), &meter));
        each.find(|it| !matches!(it, Ok(Bearing::Harmless))).unwrap_or(Ok(Bearing::Harmless))
    }

    /// The last slot after `since` that may have written an entity of its kind.
    fn last_write<R: Rows>(&self, rows: &R, since: Slot) -> Result<Option<Slot>, R::Error> {
        let (Head { recent, written, .. }, prefix) =
            (Head::load(rows)?.unwrap_or_else(Head::unwritten), self.row_prefix());
        match (since >= recent.floor()).then(|| recent.since(rows, since, &mut Budget::new(Effort::Long))) {
            Some(Ok(changed)) => {
                Ok(changed.iter().filter(|(_, row)| row.starts_with(&prefix)).map(|it| it.0).max())
            }
            Some(Err(Interrupt::Failed(error))) => Err(error),
            _ => Ok(Some(written).filter(|&written| written > since)),
        }
    }

    /// Compares what a write makes of an entity's row with what that was `earlier`.
    fn bearing_of_write<R: Rows>(
        &self,
        group: GroupId,
        earlier: &R,
        (row, entity): (&[u8], Option<Bytes>),
        meter: &Meter,
    ) -> Result<Bearing, R::Error> {
        if !row.starts_with(&self.row_prefix()) {
            return Ok(Bearing::Harmless);
        }
        let [before, after] = [earlier.get(row)?, entity].map(|entity| {
            meter.note(self.size() + entity.as_ref().map_or(0, Bytes::len));
            let (mut alone, mut collector) =
                (MemoryRows::default(), Collector::new(self, MAX_COMPARED_BYTES));
            alone.write(Changes::from([(row.to_vec(), entity)]));
            collector.add(group, &alone, meter)?;
            Ok::<_, Corrupt>(collector.fingerprint())
        });
        Ok(match before?.zip(after?).filter(|_| meter.stopped().is_none()) {
            Some((before, after)) if before == after => Bearing::Harmless,
            Some(_) => Bearing::Conflicting,
            None => Bearing::Unknown,
        })
    }
}
