//! The stale groups of a shard, each *marked* with the slot that it is known to have reached. A node may have
//! millions of marks, so each takes little more than its 24 bytes.

use std::collections::BTreeMap;

use crate::{GroupId, Slot};

/// Marks are kept in sorted runs of at most this many. Shifting so many to make room for one costs about as
/// much as finding its place.
const LONGEST_RUN: usize = 256;
/// A run grows by this many at a time, since doubling would leave up to half of it unused.
const GROWTH: usize = 32;

type Run = Vec<(GroupId, Slot)>;

/// A sorted map from each group to the slot that it is known to have reached. A `BTreeMap` of single marks
/// would take twice the memory: keys that come in order, as a summary's do, leave its leaves half empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    /// Each run is sorted, not empty, and holds the groups from its key up to the next run's.
    runs: BTreeMap<GroupId, Run>,
    len: usize,
}

impl Marks {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn clear(&mut self) {
        *self = Marks::default();
    }

    pub fn first(&self) -> Option<GroupId> {
        self.runs.values().next().map(|run| run[0].0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, Slot)> {
        self.runs.values().flatten().copied()
    }

    /// The marked groups from this one on, in order.
    pub fn starting_at(&self, first: GroupId) -> impl Iterator<Item = GroupId> {
        let from = self.runs.range(..=first).next_back().map_or(first, |(&key, _)| key);
        let groups = self.runs.range(from..).flat_map(|(_, run)| run).map(|&(group, _)| group);
        groups.skip_while(move |&group| group < first)
    }

    /// Raises the marks that exist, and leaves in `items` the groups that have none. Every request waits
    /// while the millions of groups in a summary pass through here, so this walks both lists in step instead
    /// of searching.
    pub fn raise_known(&mut self, items: &mut Vec<(GroupId, Slot)>) {
        let Some(&(first, _)) = items.first() else { return };
        let from = self.find(first).map_or(first, |(key, ..)| key);
        let mut known = self.runs.range_mut(from..).flat_map(|(_, run)| run).peekable();
        items.retain(|&(group, slot)| {
            while known.next_if(|(id, _)| *id < group).is_some() {}
            known.next_if(|(id, _)| *id == group).map(|(_, mark)| *mark = slot.max(*mark)).is_none()
        });
    }

    /// Marks a group, or raises its mark. A mark never falls.
    pub fn add(&mut self, group: GroupId, slot: Slot) {
        match self.find(group) {
            Some((_, run, Ok(index))) => return run[index].1 = slot.max(run[index].1),
            Some((_, run, Err(index))) if index < LONGEST_RUN => {
                if run.len() == LONGEST_RUN {
                    let upper = run.split_off(LONGEST_RUN / 2);
                    run.shrink_to_fit();
                    self.runs.insert(upper[0].0, upper);
                    return self.add(group, slot);
                }
                if run.len() == run.capacity() {
                    run.reserve_exact(GROWTH.min(LONGEST_RUN - run.len()));
                }
                run.insert(index, (group, slot));
            }
            // The group comes after a full run, or before every run. Its new run covers the whole gap.
            before => {
                let last = before.map(|(_, run, _)| u128::from_be_bytes(run[LONGEST_RUN - 1].0.0));
                let key = GroupId(last.map_or(0, |last| last + 1).to_be_bytes());
                self.runs.insert(key, vec![(group, slot)]);
            }
        }
        self.len += 1;
    }

    pub fn contains(&mut self, group: GroupId) -> bool {
        matches!(self.find(group), Some((_, _, Ok(_))))
    }

    pub fn remove(&mut self, group: GroupId) -> Option<Slot> {
        let (key, run, Ok(index)) = self.find(group)? else { return None };
        let (_, slot) = run.remove(index);
        if run.is_empty() {
            self.runs.remove(&key);
        }
        self.len -= 1;
        Some(slot)
    }

    /// The run that the group belongs in, with its key, and where in it the group is or would go.
    fn find(&mut self, group: GroupId) -> Option<(GroupId, &mut Run, Result<usize, usize>)> {
        let (&key, run) = self.runs.range_mut(..=group).next_back()?;
        let place = run.binary_search_by_key(&group, |&(id, _)| id);
        Some((key, run, place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Random;

    fn group(number: u64) -> GroupId {
        GroupId(u128::from(number).to_be_bytes())
    }

    #[test]
    fn it_agrees_with_a_map() {
        let (mut random, mut marks, mut map) = (Random(1), Marks::default(), BTreeMap::new());
        for step in 0..200_000 {
            let (id, slot) = (group(random.draw() % 3000), Slot(random.draw() % 100));
            // It fills and drains by turns, so that runs both split and vanish.
            match (random.draw() % 4, step / 20_000 % 2) {
                (0, _) => assert_eq!(marks.remove(id), map.remove(&id)),
                (1, _) => {
                    let mut items = Vec::from_iter((0..3).map(|_| (group(random.draw() % 3000), slot)));
                    items.sort();
                    items.dedup();
                    let mut new = items.clone();
                    new.retain(|(id, _)| {
                        map.get_mut(id).map(|mark: &mut Slot| *mark = slot.max(*mark)).is_none()
                    });
                    marks.raise_known(&mut items);
                    assert_eq!(items, new);
                }
                (_, 0) => {
                    marks.add(id, slot);
                    map.entry(id).and_modify(|mark| *mark = slot.max(*mark)).or_insert(slot);
                }
                _ => assert_eq!(marks.first().map(|id| (id, marks.remove(id).unwrap())), map.pop_first()),
            }
            assert_eq!(marks.len(), map.len());
            assert!(marks.starting_at(id).take(2).eq(map.range(id..).take(2).map(|(&id, _)| id)));
        }
    }

    #[test]
    fn a_mark_takes_little_room_in_whatever_order_they_come() {
        let mut random = Random(1);
        let orders: [Vec<u64>; 3] = [
            (0..20_000).collect(),
            (0..20_000).rev().collect(),
            (0..20_000).map(|_| random.draw()).collect(),
        ];
        for order in orders {
            let mut marks = Marks::default();
            order.iter().for_each(|&number| marks.add(group(number), Slot(1)));
            // Each run also takes a place in the tree, and is counted as four marks for it.
            let room: usize = marks.runs.values().map(|run| run.capacity() + 4).sum();
            assert!(room * size_of::<(GroupId, Slot)>() <= 30 * order.len(), "{room}");
        }
    }
}
