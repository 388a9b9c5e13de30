//! Views of groups as they were before the applies that are not confirmed yet. A node that loses its majority serves
//! snapshot reads from these, because nobody can tell it whether its newest executions were right. If it has no such view, as after
//! a restart, the store makes one by taking those applies back.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use quorate_protocol::{GroupId, Host, Slot};
use quorate_storage::View;
use rustc_hash::FxHashMap;

/// A group that gets further ahead of its confirmations keeps only its oldest views.
const MAX_PER_GROUP: usize = 256;
/// A node that has a majority can ask for a confirmation, so it keeps views only for as long as a cut may go unnoticed.
const KEEP_FOR: Duration = Duration::from_secs(5);
/// Once the views that the store has made for a partition take this much memory, no large one is added.
const MAX_MADE_BYTES: u64 = 16 << 20;
/// A view of up to this size is small, and counts as this much.
const SMALL_BYTES: u64 = 16 << 10;

/// The earlier views of one partition's groups, oldest first, and when the newest of each was taken.
#[derive(Default)]
pub struct EarlierViews {
    kept: FxHashMap<GroupId, (VecDeque<View>, Instant)>,
    /// The views that the store has made, each with the slot that it started from and the one that was known to be confirmed.
    taken_back: FxHashMap<GroupId, ([Slot; 2], View)>,
}

impl EarlierViews {
    /// Keeps the view of a group that is about to change, and drops those that a later confirmed one has made useless.
    pub fn keep(&mut self, view: View, confirmed: Slot, now: Instant) {
        let (views, taken) = self.kept.entry(view.group()).or_insert_with(|| (VecDeque::new(), now));
        *taken = now;
        if views.len() < MAX_PER_GROUP {
            views.push_back(view);
        }
        while views.get(1).is_some_and(|next| next.head().applied <= confirmed) {
            views.pop_front();
        }
    }

    /// The view that shows the group after the last of these slots. An older one will not do, since not every state has its view
    /// kept, and a client may have read one in between.
    pub fn find(&self, group: GroupId, slots: RangeInclusive<Slot>) -> Option<View> {
        let last = Some(*slots.end()).filter(|_| !slots.is_empty())?;
        self.kept.get(&group)?.0.iter().rfind(|view| view.head().applied == last).cloned()
    }

    /// The view that the store has made for these slots.
    pub fn made(&self, group: GroupId, slots: [Slot; 2]) -> Option<View> {
        self.taken_back.get(&group).filter(|it| it.0 == slots).map(|it| it.1.clone())
    }

    /// Keeps a view that the store has made, if there is room. Returns whether it may be read. A large one that is not
    /// kept may not, since each transaction would then hold a copy of its own.
    pub fn keep_made(&mut self, view: &View, slots: [Slot; 2]) -> bool {
        let is_small = |view: &View| view.taken_back_bytes() <= SMALL_BYTES;
        self.taken_back.remove(&view.group());
        if !self.has_room() {
            self.taken_back.retain(|_, (_, view)| !is_small(view));
        }
        let has_room = self.has_room();
        self.taken_back.extend(has_room.then(|| (view.group(), (slots, view.clone()))));
        has_room || is_small(view)
    }

    fn has_room(&self) -> bool {
        let sizes = self.taken_back.values().map(|(_, view)| view.taken_back_bytes().max(SMALL_BYTES));
        sizes.sum::<u64>() < MAX_MADE_BYTES
    }

    /// Drops all views of some groups.
    pub fn remove_groups(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.kept.retain(|&group, _| !is_gone(group));
        self.taken_back.retain(|&group, _| !is_gone(group));
    }

    /// Drops the views that no read will need, and those whose memory the store wants back.
    pub fn expire(&mut self, host: &mut Host, now: Instant) {
        self.taken_back.retain(|&group, (_, view)| host.is_alone(group) && !view.is_burden());
        self.kept.retain(|&group, (views, taken)| {
            let is_overtaken = |slot| views.back().is_none_or(|last| last.head().applied < slot);
            !host.confirmed(group).is_some_and(|(slot, is_head)| is_head && is_overtaken(slot))
                && !views.iter().any(View::is_burden)
                && (now < *taken + KEEP_FOR || host.is_alone(group))
        });
    }
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{Commit, Mutation, ReadSet, Scope, pb};
    use quorate_protocol::{Advance, Disk, Effort, Entry, TxnId};
    use quorate_storage::{Options, Reach, Store};
    use tempfile::TempDir;

    use super::*;

    fn open(dir: &TempDir) -> Store {
        Store::open(dir.path(), &Options { shards: 4, partitions: 1, cache_bytes: 256 << 20 }).unwrap().0
    }

    /// Applies a slot that writes so many entities of 4,000 bytes to a user's group, and returns the view after it.
    fn write(store: &Store, user: i64, entities: i64) -> View {
        let upsert = |id| {
            let path = [user, id].map(|id| PathElement { kind: "K".into(), id_type: Some(IdType::Id(id)) });
            let value_type = Some(pb::value::ValueType::StringValue(".".repeat(4000)));
            let value = pb::Value { value_type, exclude_from_indexes: true, meaning: 0 };
            let key = Some(pb::Key { partition_id: None, path: path.into() });
            let entity = pb::Entity { key, properties: [("text".into(), value)].into() };
            let operation = Some(pb::mutation::Operation::Upsert(entity));
            let mutation = pb::Mutation { operation, ..Default::default() };
            Mutation::new(Scope::new("p", "").unwrap(), mutation, || unreachable!()).unwrap()
        };
        let mutations = Vec::from_iter((1..=entities).map(upsert));
        let group = mutations[0].group;
        let commit = Commit::new(TxnId(rand::random()), 1, 1, ReadSet::default(), mutations);
        let entry = Entry { txns: [commit.into_txn()].into(), ..Entry::default() };
        let head = store.load(group).unwrap().head.after(&entry);
        store
            .advance(&Advance { group, entries: vec![entry], head, confirmed: Slot(0) }, Effort::Long)
            .unwrap();
        store.view(group, Reach::Disk).unwrap()
    }

    /// Bug 823. The views of the last slots have not been kept, and a client may have read one of those.
    #[test]
    fn a_view_from_before_the_last_confirmed_slot_is_not_read() {
        let (dir, mut views) = (TempDir::new().unwrap(), EarlierViews::default());
        let (store, last) = (open(&dir), MAX_PER_GROUP as u64);
        (0..last + 2).for_each(|_| views.keep(write(&store, 1, 1), Slot(0), Instant::now()));
        let newest = write(&store, 1, 1);
        let found = |slot| views.find(newest.group(), Slot(0)..=Slot(slot)).map(|it| it.head().applied.0);
        assert_eq!((found(last), found(last + 2)), (Some(last), None));
        assert_eq!(
            store.last_confirmed(&newest, Slot(last + 2)).unwrap().unwrap().head().applied.0,
            last + 2
        );
    }

    /// Bug 824.
    #[test]
    fn the_views_that_the_store_has_made_take_bounded_memory() {
        let (dir, mut views) = (TempDir::new().unwrap(), EarlierViews::default());
        let (store, slots) = (open(&dir), [Slot(2), Slot(1)]);
        let mut may_read = |user, entities| {
            write(&store, user, entities);
            let view = store.last_confirmed(&write(&store, user, entities), slots[1]).unwrap().unwrap();
            views.keep_made(&view, slots)
        };
        // Each of these takes 2 MiB.
        assert_eq!((1..=12).filter(|&user| may_read(user, 500)).count(), 8);
        assert!(may_read(13, 1));
        assert_eq!(views.taken_back.len(), 8);
    }
}
