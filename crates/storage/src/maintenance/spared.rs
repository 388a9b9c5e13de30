//! The segments of the vote log that are spared when it is trimmed, because they have entries of damaged groups.
//!
//! A damaged copy has deleted its votes, and cannot send its rows. Its entries may therefore be the only way in which a
//! sound copy that is behind can ever catch up with it. They stay until the group is repaired, whatever else is written.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::{GroupId, Slot};

use crate::group::load;
use crate::parts::Parts;
use crate::{Reach, Result};

/// What has been found so far, so that each record of a damaged group is looked at only once.
#[derive(Default)]
pub struct Spared(BTreeMap<GroupId, Found>);

#[derive(Default)]
struct Found {
    /// The records up to this slot have been looked at.
    through: Slot,
    /// The starts of the segments that hold those records and their entries.
    segments: BTreeSet<u64>,
}

impl Spared {
    /// The starts of the segments that hold anything of a group that is damaged now, or would be after a crash.
    pub fn segments(&mut self, parts: &Parts) -> Result<BTreeSet<u64>> {
        let mut damaged = BTreeSet::<GroupId>::new();
        parts.memories().for_each(|memory| damaged.extend(memory.metadata.damaged.keys()));
        // A group that is being mended joins these before it leaves the others.
        damaged.extend(parts.mended.lock().keys());
        self.0.retain(|group, _| damaged.contains(group));
        for group in damaged {
            let (state, found) = (load::state(parts, group, Reach::Disk)?, self.0.entry(group).or_default());
            if state.head.applied == found.through {
                continue;
            }
            // A record that has not been synced may have no segment yet, so it is looked at again next time.
            let (synced, mut is_synced) = (parts.log.synced(), true);
            // A head is lower than before if the shard has been forgotten and acquired again.
            let after = if state.head.applied > found.through { found.through } else { Slot(0) };
            for position in parts.history(group, state).positions(after) {
                is_synced &= position.0 < synced;
                found.segments.extend(parts.log.segments.starts_within(parts.log.extent(position)));
            }
            if is_synced {
                found.through = state.head.applied;
            }
        }
        Ok(self.0.values().flat_map(|found| &found.segments).copied().collect())
    }
}
