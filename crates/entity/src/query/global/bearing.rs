//! Whether a change in one group bears on a global query that a transaction has run.

use quorate_protocol::{Effort, GroupId, Slot};
use serde::{Deserialize, Serialize};

use super::{Collector, GlobalQuery, Part};
use crate::head::Head;
use crate::ordered::Edge;
use crate::stored::Stored;
use crate::write::{Budget, Interrupt};
use crate::{Changes, Intent, MemoryRows, Meter, Overlay, Rows, codec, layout};

/// A change of more than this is taken to bear on any query of its kind.
const MAX_COMPARED_BYTES: usize = 8 << 20;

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

    /// Whether its answer may have differed in any state from the `earlier` one, which is that after this slot, to the `present`.
    pub fn may_have_changed<R: Rows>(
        &self,
        group: GroupId,
        (earlier, slot): (&R, Slot),
        present: &R,
    ) -> Result<bool, R::Error> {
        let recent = Head::load(present)?.unwrap_or_else(Head::unwritten).recent;
        if slot < recent.floor() {
            return Ok(true);
        }
        let (prefix, mut changed) = match recent.since(present, slot, &mut Budget::new(Effort::Long)) {
            Ok(changed) => (self.row_prefix(), changed),
            Err(Interrupt::Failed(error)) => return Err(error),
            Err(_) => return Ok(true),
        };
        changed.retain(|(_, row)| row.starts_with(&prefix));
        // An entity may have entered the results in one slot and left them in the next, unless it has only been inserted.
        let has_deleted = earlier.get(layout::DELETIONS)? != present.get(layout::DELETIONS)?;
        for (_, row) in changed.iter().filter(|&&(written, _)| written > slot.next()) {
            let Some(entity) = present.get(row)?.filter(|_| !has_deleted) else { return Ok(true) };
            let stored = Stored::parse(&entity)?;
            if stored.created()? != stored.version {
                return Ok(true);
            }
        }
        self.differs(group, changed.iter().map(|(_, row)| row), earlier, present)
    }

    /// Whether its answer may change if this intent commits.
    pub fn may_change<R: Rows>(&self, group: GroupId, rows: &R, intent: &Intent) -> Result<bool, R::Error> {
        let after = Overlay { base: rows, changes: intent.changes(rows, intent.version)? };
        self.differs(group, after.changes.keys(), rows, &after)
    }

    /// Whether it has another answer after than before, if there were no entities but those with these `keys`.
    fn differs<'a, R: Rows>(
        &self,
        group: GroupId,
        keys: impl Iterator<Item = &'a Vec<u8>>,
        before: &R,
        after: &impl Rows<Error = R::Error>,
    ) -> Result<bool, R::Error> {
        let (mut sides, mut bytes) = ([(); 2].map(|()| MemoryRows::default()), 0);
        for key in keys {
            for (side, entity) in sides.iter_mut().zip([before.get(key)?, after.get(key)?]) {
                bytes += entity.as_ref().map_or(0, |entity| entity.len());
                side.write(Changes::from([(key.clone(), entity)]));
            }
            if bytes > MAX_COMPARED_BYTES {
                return Ok(true);
            }
        }
        let meter = Meter::allowing(Meter::BATCH_WORK);
        let [before, after] = sides.map(|side| {
            let mut collector = Collector::new(self, usize::MAX);
            collector.add(group, &side, &meter)?;
            let Part { results, totals, names, .. } = collector.finish();
            Ok::<[u8; 16], crate::Corrupt>(codec::with_encoded(&(results, totals, names), codec::strong_hash))
        });
        Ok(before? != after? || meter.stopped().is_some())
    }
}
