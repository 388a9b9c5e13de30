//! Views of groups as they were before the applies that are not confirmed yet. A node that loses its majority serves
//! snapshot reads from these, because nobody can tell it whether its newest executions were right. The store makes one by
//! taking those applies back. Only before a long apply, which may replace too much for that, is a view kept beforehand.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use quorate_protocol::{GroupId, Host, Slot};
use quorate_storage::View;
use rustc_hash::FxHashMap;

use crate::snapshots::SNAPSHOT_BYTES;

/// A group that gets further ahead of its confirmations keeps only its oldest views.
const MAX_PER_GROUP: usize = 256;
/// A node that has a majority can ask for a confirmation, so it keeps views only for as long as a cut may go unnoticed.
const KEEP_FOR: Duration = Duration::from_secs(5);
/// Once the views that the store has made for a partition take this much memory, no large one is added.
const MAX_MADE_BYTES: u64 = 16 << 20;
/// The most that such views may take in all partitions. It comes out of the snapshots' memory, and leaves a third of that.
const MAX_MADE_BYTES_OF_NODE: u64 = 128 << 20;
/// A view of up to this size is small, and counts as this much.
const SMALL_BYTES: u64 = 16 << 10;

/// The earlier views of one partition's groups, oldest first, and when the newest of each was taken.
#[derive(Default)]
pub struct EarlierViews {
    kept: FxHashMap<GroupId, (VecDeque<View>, Instant)>,
    /// The views that the store has made, each with the slot that it started from and the one that was known to be confirmed.
    taken_back: FxHashMap<GroupId, ([Slot; 2], View)>,
    /// The sizes of the views that the store has made. An unfinished query may hold one long after it has been dropped here.
    sizes: Vec<Weak<u64>>,
    /// What such views take in all partitions, and this one's part of that when it was last counted.
    of_node: Arc<AtomicU64>,
    counted: u64,
}

fn is_small(view: &View) -> bool {
    view.taken_back_bytes() <= SMALL_BYTES
}

impl EarlierViews {
    /// The memory of the views that the store makes is counted in `of_node`.
    pub fn new(of_node: Arc<AtomicU64>) -> EarlierViews {
        EarlierViews { of_node, ..EarlierViews::default() }
    }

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

    /// A view of the last confirmed state, if there is one here and it may be read instead of the `newest`. An older one will not
    /// do, since not every state has its view kept, and a client may have read one in between.
    pub fn find(&self, newest: &View, confirmed: Option<Slot>) -> Option<View> {
        let views = self.kept.get(&newest.group()).map(|it| &it.0);
        let kept = views.and_then(|views| views.iter().rfind(|it| Some(it.head().applied) == confirmed));
        let made = || self.made(newest.group(), [newest.head().applied, confirmed.unwrap_or(Slot(0))]);
        kept.or_else(made).filter(|view| newest.may_go_back_to(view)).cloned()
    }

    fn made(&self, group: GroupId, slots: [Slot; 2]) -> Option<&View> {
        self.taken_back.get(&group).filter(|it| it.0 == slots).map(|it| &it.1)
    }

    /// Keeps a view that the store has made, if there is room, and returns the view to read. Reads that came together share one.
    /// A large view for which there is no room may not be read, since each unfinished query would then hold a copy of its own.
    /// The caller must then have every worker's snapshots make room.
    pub fn keep_made(&mut self, view: View, slots: [Slot; 2]) -> Option<View> {
        if let Some(same) = self.made(view.group(), slots).filter(|it| it.head() == view.head()) {
            return Some(same.clone());
        }
        self.taken_back.remove(&view.group());
        let mut has_room = self.take_room(&view);
        if !has_room {
            self.taken_back.retain(|_, (_, view)| !is_small(view));
            has_room = self.take_room(&view);
        }
        if has_room {
            self.taken_back.insert(view.group(), (slots, view.clone()));
        }
        let view = Some(view).filter(|view| has_room || is_small(view));
        self.sizes.extend(view.as_ref().map(View::watch_taken_back_bytes));
        self.recount();
        view
    }

    /// Adds a view to the node's count, if it may be kept.
    fn take_room(&mut self, view: &View) -> bool {
        self.recount();
        let small = self.taken_back.values().filter(|(_, view)| is_small(view)).count() as u64;
        let large: u64 = self.held().filter(|&bytes| bytes > SMALL_BYTES).sum();
        let bytes = view.taken_back_bytes() + SNAPSHOT_BYTES as u64;
        let add = |all: u64| Some(all + bytes).filter(|&all| all <= MAX_MADE_BYTES_OF_NODE);
        let has_room = small * SMALL_BYTES + large < MAX_MADE_BYTES
            && self.of_node.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.counted += if has_room { bytes } else { 0 };
        has_room
    }

    fn held(&self) -> impl Iterator<Item = u64> {
        self.sizes.iter().filter_map(Weak::upgrade).map(|bytes| *bytes)
    }

    /// Brings the node's count up to date. Beside its earlier rows, a view that is kept here takes what a snapshot does.
    fn recount(&mut self) {
        self.sizes.retain(|bytes| bytes.strong_count() > 0);
        let bytes = self.held().sum::<u64>() + (self.taken_back.len() * SNAPSHOT_BYTES) as u64;
        self.of_node.fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.counted, bytes)), Relaxed);
    }

    /// Drops all views of some groups.
    pub fn remove_groups(&mut self, is_gone: impl Fn(GroupId) -> bool) {
        self.kept.retain(|&group, _| !is_gone(group));
        self.taken_back.retain(|&group, _| !is_gone(group));
    }

    /// Drops the views that no read will need, and those whose memory the store wants back.
    pub fn expire(&mut self, host: &mut Host, now: Instant) {
        self.taken_back.retain(|&group, (_, view)| host.is_alone(group) && !view.is_burden());
        self.recount();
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
    use quorate_protocol::{Advance, Disk, Effort, Entry, Tenant, TxnId};
    use quorate_storage::{Options, Reach, Store};
    use tempfile::TempDir;

    use super::*;
    use crate::snapshots::{Reader, Snapshots};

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
            .advance(
                &Advance {
                    group,
                    entries: vec![entry],
                    head,
                    confirmed: Slot(0),
                    forecasts: Vec::new(),
                    attested: None,
                },
                Effort::Long,
            )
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
        let found = |slot| views.find(&newest, Some(Slot(slot))).map(|it| it.head().applied.0);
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
            views.keep_made(view, slots).is_some()
        };
        // Each of these takes 2 MiB.
        assert_eq!((1..=12).filter(|&user| may_read(user, 500)).count(), 8);
        assert!(may_read(13, 1));
        assert_eq!(views.taken_back.len(), 8);
    }

    /// Bug 993. Eight workers have all the snapshots that they may, and then each makes views of over 4 MiB while it can.
    #[test]
    fn the_views_that_the_store_has_made_and_the_snapshots_take_192_mib_together() {
        let (dir, of_node) = (TempDir::new().unwrap(), Arc::<AtomicU64>::default());
        let mut workers = [(); 8].map(|()| {
            (
                EarlierViews::new(of_node.clone()),
                Snapshots::new(8, quorate_admission::Memory::AMPLE, of_node.clone()),
            )
        });
        let store = open(&dir);
        let groups = [1, 2, 3, 4].map(|user| [(); 2].map(|()| write(&store, user, 2500))[1].clone());
        let newest = &groups[0];
        let fill = |snapshots: &mut Snapshots| {
            Vec::from_iter(
                (0..6144).map(|_| snapshots.keep((newest.clone(), 0), Tenant(0), Reader::Query, None)),
            )
        };
        let numbers = workers.each_mut().map(|(_, snapshots)| fill(snapshots));
        let mut made = 0;
        for (views, _) in &mut workers {
            for newest in &groups {
                let view = store.last_confirmed(newest, Slot(1)).unwrap().unwrap();
                made += views.keep_made(view, [Slot(2), Slot(1)]).map_or(0, |view| view.taken_back_bytes());
            }
        }
        let mut kept = 0;
        for ((_, snapshots), numbers) in workers.iter_mut().zip(numbers) {
            snapshots.make_room(0);
            kept += numbers.into_iter().filter_map(|number| snapshots.view(number, newest.group())).count();
        }
        let (made, kept) = (made >> 20, (kept * SNAPSHOT_BYTES) as u64 >> 20);
        assert!(made + kept <= 192 && made > 100 && kept > 32, "views take {made} MiB, and snapshots {kept}");

        for (views, _) in &mut workers {
            views.remove_groups(|_| true);
            views.recount();
        }
        assert_eq!(of_node.load(Relaxed), 0);
    }

    /// Bug 993. The node has no room to keep the small view, so only its query holds it.
    #[test]
    fn a_small_view_counts_for_as_long_as_a_query_holds_it() {
        let (dir, of_node) = (TempDir::new().unwrap(), Arc::new(AtomicU64::new(MAX_MADE_BYTES_OF_NODE)));
        let (store, mut views) = (open(&dir), EarlierViews::new(of_node.clone()));
        write(&store, 1, 2);
        let view = store.last_confirmed(&write(&store, 1, 2), Slot(1)).unwrap().unwrap();
        let held = views.keep_made(view, [Slot(2), Slot(1)]).unwrap();
        assert!(views.taken_back.is_empty() && of_node.load(Relaxed) > MAX_MADE_BYTES_OF_NODE + 8000);
        drop(held);
        views.recount();
        assert_eq!(of_node.load(Relaxed), MAX_MADE_BYTES_OF_NODE);
    }

    /// Keeps 20 views of 2 MiB, all of one state, and holds what may be read as unfinished queries do. Returns how many
    /// reads are served, and how many different views they hold.
    fn held_by_queries(between: impl Fn(&mut EarlierViews)) -> (usize, usize) {
        let (dir, mut views) = (TempDir::new().unwrap(), EarlierViews::default());
        let store = open(&dir);
        write(&store, 1, 500);
        let newest = write(&store, 1, 500);
        let mut read = || {
            between(&mut views);
            views.keep_made(store.last_confirmed(&newest, Slot(1)).unwrap().unwrap(), [Slot(2), Slot(1)])
        };
        let mut held = Vec::from_iter((0..20).filter_map(|_| read()));
        let served = held.len();
        held.dedup_by_key(|view| view.watch_taken_back_bytes().as_ptr());
        let different = held.len();
        drop(held);
        assert!(read().is_some(), "the memory does not come back when the queries end");
        (served, different)
    }

    /// Bug 825. Each of these reads has looked for a view before the first one was made.
    #[test]
    fn reads_that_come_together_share_the_view_that_the_store_has_made() {
        assert_eq!(held_by_queries(|_| {}), (20, 1));
    }

    /// Bug 825. The worker drops its views whenever the majority is back.
    #[test]
    fn a_view_counts_for_as_long_as_a_query_holds_it() {
        assert_eq!(held_by_queries(|views| views.remove_groups(|_| true)), (8, 8));
    }

    /// Bug 826. An install stands in for the mend here, since both leave the same note in the group's state.
    #[test]
    fn views_from_before_a_mend_do_not_make_snapshot_reads_go_backwards() {
        let (dirs, mut views) =
            ([(); 2].map(|()| TempDir::new().unwrap()), [(); 2].map(|()| EarlierViews::default()));
        let store = open(&dirs[0]);
        write(&store, 1, 1);
        let newest = write(&store, 1, 1);
        let group = newest.group();
        views[0].keep(open(&dirs[1]).view(group, Reach::Disk).unwrap(), Slot(0), Instant::now());
        views[1].keep_made(store.last_confirmed(&newest, Slot(0)).unwrap().unwrap(), [Slot(2), Slot(0)]);
        let found = |newest: &View| views.each_ref().map(|views| views.find(newest, Some(Slot(0))).is_some());
        assert_eq!(found(&newest), [true; 2]);
        // A client reads slot 1 once that is confirmed, and the protocol then forgets the confirmation.
        store.install(group, &store.export(group, None).unwrap().unwrap()).unwrap();
        assert_eq!(found(&store.view(group, Reach::Disk).unwrap()), [false; 2]);
    }
}
