//! Keeps the snapshot reads of one running node from going backwards, whichever replicas answer them.
//!
//! A group's *floor* is the newest slot that a snapshot read has shown through this node. No later one may show less.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorate_protocol::{GroupId, NodeId, Slot};

use crate::{AttemptError, Consistency, ReadRequest, ReadResult, Replicas, Router};

/// A floor is kept until at least so many other groups have been read in the same way. All floors then take under 16 MiB.
const GROUPS: usize = 100_000;

/// The floors of a node, which all its workers share.
#[derive(Default)]
pub struct Floors {
    /// What the node's own region has shown, and what the others have. The latter is rare, and is what the own region is
    /// likely to be behind. So it is kept apart, where ordinary reads do not push it out.
    by_source: Mutex<[Recent; 2]>,
}

/// When `newer` is full, it takes the place of `older`.
#[derive(Default)]
struct Recent {
    newer: HashMap<GroupId, Slot>,
    older: HashMap<GroupId, Slot>,
}

impl Recent {
    fn get(&self, group: GroupId) -> Slot {
        self.newer.get(&group).or_else(|| self.older.get(&group)).copied().unwrap_or_default()
    }

    fn raise(&mut self, group: GroupId, slot: Slot) {
        let slot = slot.max(self.get(group));
        if self.newer.len() >= GROUPS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(group, slot);
    }
}

impl Floors {
    pub(super) fn get(&self, group: GroupId) -> Slot {
        let [own, others] = &*self.by_source.lock();
        own.get(group).max(others.get(group))
    }

    fn raise(&self, group: GroupId, slot: Slot, is_other_region: bool) {
        self.by_source.lock()[usize::from(is_other_region)].raise(group, slot);
    }

    fn forget(&self, group: GroupId) {
        for recent in &mut *self.by_source.lock() {
            recent.newer.remove(&group);
            recent.older.remove(&group);
        }
    }
}

impl<R: Replicas> Router<R> {
    /// One attempt at a snapshot read, which began when its group had this `floor`.
    pub(super) async fn read_from_floor(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        floor: Slot,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let mut answer = self.read_at(node, request, is_overflow, deadline).await?;
        if answer.0.slot < floor {
            answer.1.into_iter().for_each(|snapshot| self.drop_snapshot(snapshot));
            drop(answer);
            if self.is_cut_off() {
                return Err(AttemptError::Elsewhere);
            }
            // This makes the replica catch up. It shows every slot that has been shown anywhere, unless an operator has
            // given that slot up, by a salvage or by choosing another copy.
            let newest = Arc::new(request.with(|it| it.consistency = Consistency::Newest));
            answer = Box::pin(self.read_at(node, &newest, is_overflow, deadline)).await?;
            if answer.0.slot < floor {
                self.floors.forget(request.group);
            }
        }
        self.floors.raise(request.group, answer.0.slot, node.region != self.replicas.region());
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(number: usize) -> GroupId {
        GroupId((number as u128).to_le_bytes())
    }

    /// The floor of a group that another region has shown at slot 7, after reads of so many other groups.
    fn floor_after(others: usize, is_other_region: bool) -> Slot {
        let floors = Floors::default();
        // The group comes last in its generation, where it is kept for the shortest time.
        (1..GROUPS).for_each(|number| floors.raise(group(usize::MAX - number), Slot(1), true));
        floors.raise(group(0), Slot(7), true);
        (1..=others).for_each(|number| floors.raise(group(number), Slot(1), is_other_region));
        floors.get(group(0))
    }

    #[test]
    fn a_floor_outlasts_many_other_groups_and_any_number_that_the_own_region_answers() {
        assert_eq!([floor_after(GROUPS, true), floor_after(3 * GROUPS, false)], [Slot(7); 2]);
    }

    #[test]
    fn a_floor_only_rises_until_it_is_forgotten() {
        let floors = Floors::default();
        for (slot, is_other_region, floor) in [(5, false, 5), (3, false, 5), (4, true, 5), (6, true, 6)] {
            floors.raise(group(0), Slot(slot), is_other_region);
            assert_eq!(floors.get(group(0)), Slot(floor));
        }
        floors.forget(group(0));
        assert_eq!(floors.get(group(0)), Slot(0));
    }

    #[test]
    #[should_panic(expected = "known issue 827:")]
    fn known_issue_827_a_floor_is_forgotten_after_very_many_other_groups() {
        assert!(floor_after(GROUPS + 1, true) == Slot(7), "known issue 827: the next read may go backwards");
    }
}
