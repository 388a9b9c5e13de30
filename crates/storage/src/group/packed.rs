//! An execution whose changes have been given their checksums. That is done at once, while they are in the processor's cache.

use bytes::Bytes;
use quorate_entity::{Changes, Rows};
use quorate_protocol::Digest;
use smallvec::SmallVec;

use super::execution::Execution;
use super::record::GroupRecord;
use super::seal;
use super::undo::RecentSteps;
use super::write::GroupWrite;
use crate::engine::layout::State;
use crate::{Error, Result};

/// What some entries do to a group. It is large and passes through many hands, so it stays in the box that it is made in.
pub struct Packed {
    /// It has no steps yet.
    pub write: GroupWrite,
    pub outcomes: Vec<Option<Bytes>>,
    pub needs_upkeep: bool,
    /// As in [`Execution`].
    pub digests_before: SmallVec<[(Digest, u64); 1]>,
    pub after: State,
    /// What the write adds in undo rows.
    pub undo_bytes: u64,
}

impl Packed {
    /// Packs an execution on these `rows`, of a group that has this record.
    pub fn of(
        execution: Execution,
        rows: &impl Rows<Error = Error>,
        record: &GroupRecord,
    ) -> Result<Box<Packed>> {
        let Execution { applied, digests_before, after } = execution;
        let mut write = match applied.changes.is_empty() {
            true => GroupWrite::unchanged(record),
            false => seal::twice(|| Ok(GroupWrite::revising(record, &applied.changes)))?,
        };
        // The rows have their checksums now, and have not changed since they went into the digest.
        if !(record.state.is_damaged || applied.is_intact(rows)? && record.is_sound()) {
            return Err(seal::broken());
        }
        write.set_steps(RecentSteps::default());
        Ok(Box::new(Packed {
            write,
            outcomes: applied.outcomes,
            needs_upkeep: applied.needs_upkeep,
            digests_before,
            after,
            undo_bytes: 0,
        }))
    }

    /// Prefetches its rows, which an apply checks.
    pub fn prefetch_rows(&self) {
        self.write.revised().prefetch();
        self.write.edits().prefetch();
    }

    /// Adds what the next entries do, and makes it all one change to a group that has this record.
    pub fn join(&mut self, later: Vec<Packed>, record: &GroupRecord) -> Result<()> {
        let writes = Vec::from_iter([&*self].into_iter().chain(&later).map(|it| &it.write));
        self.write = seal::twice(|| repack(record, &writes, Changes::new()))?;
        for later in later {
            if !later.write.keys().is_empty() {
                self.needs_upkeep = later.needs_upkeep;
            }
            self.outcomes.extend(later.outcomes);
            self.digests_before.extend(later.digests_before);
            self.after = later.after;
        }
        Ok(())
    }
}

/// One write for some `changes` and then those of the `writes`. It is to be made [twice](seal::twice).
pub fn repack(record: &GroupRecord, writes: &[&GroupWrite], mut changes: Changes) -> Result<GroupWrite> {
    writes.iter().try_for_each(|write| write.unpack(&mut changes))?;
    let write = GroupWrite::revising(record, &changes).with_steps(RecentSteps::default());
    if writes.iter().all(|write| write.is_sound()) { Ok(write) } else { Err(seal::broken()) }
}
