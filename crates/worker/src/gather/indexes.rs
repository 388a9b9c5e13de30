//! A node's indexes over all its groups, for the queries that no declared index serves.
//!
//! They are in memory only, and writes do not maintain them. A write only names its group to the index's watch, and the next
//! query reads that group again. The first query that needs an index builds it, and one that nobody uses is dropped.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quorate_entity::global::GlobalIndex;
use quorate_entity::version_of;
use quorate_protocol::{GroupId, Shard, Slot};
use quorate_storage::{Error, Keeps, Reach, Store, Watch};
use rustc_hash::{FxHashMap, FxHashSet};

use super::roster::Inquiry;
use super::search::Ending;

/// The memory of all indexes together. A query whose indexes would need more scans all groups of its namespace.
const MAX_BYTES: usize = 256 << 20;
const MAX_INDEXES: usize = 512;
/// A group whose entries take more has none, and every query searches it, with the group's own indexes.
const MAX_BYTES_OF_GROUP: usize = 256 << 10;
/// What the tree, the table and the allocator take for an entry.
const BYTES_PER_ENTRY: usize = 112;
/// What a table takes for a group that has no entries, such as one that has yet to be read.
const BYTES_PER_GROUP: usize = 56;
/// An index that is being built asks for room whenever it has grown by this much.
const GROWTH: usize = 1 << 20;
/// An index whose unread changes are in more groups than this is built again.
pub const MAX_CHANGED_GROUPS: usize = 1 << 18;
pub const KEPT_FOR: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// All of them, each with when it was last used. None is taken out while a query holds it, so all their memory is counted here.
pub struct Indexes {
    all: Mutex<FxHashMap<GlobalIndex, (Arc<Index>, Instant)>>,
    max_bytes: usize,
}

/// One index.
pub struct Index {
    pub definition: GlobalIndex,
    watch: Arc<Watch>,
    bytes: AtomicUsize,
    /// `None` if it has outgrown the memory.
    content: Mutex<Option<Content>>,
    /// A bit has flipped in one of its entries, so the next query builds it again.
    is_damaged: AtomicBool,
}

#[derive(Default)]
struct Content {
    entries: BTreeSet<Entry>,
    of_group: FxHashMap<GroupId, Box<[Entry]>>,
    /// The groups that have too many entries, or cannot be read.
    unindexed: FxHashSet<GroupId>,
    /// The states that were not known to be confirmed when they were read, each with the number of that reading.
    unconfirmed: FxHashMap<GroupId, (Slot, u64)>,
    readings: u64,
    /// The shards that queries have asked for. A node that only stands in for one shard reads no other.
    shards: FxHashSet<Shard>,
    /// Their groups that have yet to be read.
    unread: Vec<GroupId>,
    /// As in its receipts.
    version: u64,
    bytes: usize,
}

/// An [entry](GlobalIndex), a byte that is not `0xff`, its group's id, and a checksum of those.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(Arc<[u8]>);

type Checksum = [u8; 4];

fn checksum(bytes: &[u8]) -> Checksum {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_le_bytes()
}

impl Entry {
    pub fn new(columns: &[u8], group: GroupId) -> Entry {
        let mut bytes = [columns, &[0], &group.0].concat();
        bytes.extend(checksum(&bytes));
        Entry(bytes.into())
    }

    fn content(&self) -> &[u8] {
        &self.0[..self.0.len() - size_of::<Checksum>()]
    }

    fn is_sound(&self) -> bool {
        self.0.ends_with(&checksum(self.content()))
    }

    pub fn columns(&self) -> &[u8] {
        &self.0[..self.content().len() - 1 - size_of::<GroupId>()]
    }

    pub fn group(&self) -> GroupId {
        GroupId(*self.content().last_chunk().expect("an entry ends with its group"))
    }

    /// The least bytes that come after it.
    pub fn successor(&self) -> Vec<u8> {
        [&self.0[..], &[0]].concat()
    }

    fn size(&self) -> usize {
        BYTES_PER_ENTRY + self.0.len()
    }
}

impl std::borrow::Borrow<[u8]> for Entry {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

/// What an index does not answer for by itself.
pub struct Receipt {
    index: Weak<Index>,
    /// The groups that it has no entries for, although they may have results.
    pub unindexed: Vec<GroupId>,
    /// No state that it shows has a higher version, not even one that has lost its entries.
    pub version: u64,
    unconfirmed: Vec<(GroupId, (Slot, u64))>,
}

impl Receipt {
    /// The part for some groups.
    pub fn among(mut self, is_wanted: impl Fn(GroupId) -> bool) -> Receipt {
        self.unindexed.retain(|&group| is_wanted(group));
        self.unconfirmed.retain(|&(group, _)| is_wanted(group));
        self
    }

    /// The states that the index shows, and that may not be confirmed.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (GroupId, Slot)> {
        self.unconfirmed.iter().map(|&(group, (slot, _))| (group, slot))
    }

    /// Spares later queries the wait for those, if that is possible without waiting.
    pub fn note_confirmed(self) {
        let Some(index) = self.index.upgrade() else { return };
        let Some(mut content) = index.content.try_lock() else { return };
        let Some(content) = content.as_mut() else { return };
        for (group, reading) in self.unconfirmed {
            if content.unconfirmed.get(&group) == Some(&reading) {
                content.unconfirmed.remove(&group);
            }
        }
    }
}

/// Waits for a lock, unless `is_over` says so first.
pub fn lock_unless<'a, T>(
    mutex: &'a Mutex<T>,
    is_over: &dyn Fn() -> bool,
) -> Result<MutexGuard<'a, T>, Ending> {
    loop {
        match mutex.try_lock_for(LOOK_EVERY) {
            Some(guard) => return Ok(guard),
            None if is_over() => return Err(Ending::Abandoned),
            None => {}
        }
    }
}

impl Indexes {
    pub fn new(memory: quorate_admission::Memory) -> Indexes {
        Indexes { all: Mutex::default(), max_bytes: memory.cut_if_small(MAX_BYTES) }
    }

    /// The index, once it shows all that these shards have applied before this call, unless there is no room for it. If the
    /// `inquiry` ends the work, the next call goes on with it.
    pub fn current(
        &self,
        inquiry: Inquiry,
        definition: &GlobalIndex,
        shards: impl Iterator<Item = Shard>,
    ) -> Result<Option<(Arc<Index>, Receipt)>, Ending> {
        let index = self.find(inquiry.store, definition);
        let mut guard = lock_unless(&index.content, inquiry.is_over)?;
        let Some(content) = guard.as_mut() else { return Ok(None) };
        content.unread.extend(index.watch.take_changed().ok_or(Ending::Overrun)?);
        let has_room = |bytes| {
            index.bytes.store(bytes, Relaxed);
            self.make_room().0
        };
        let result = content.catch_up(inquiry, definition, shards, &has_room);
        if matches!(result, Err(Ending::Overrun)) {
            return Err(index.discard(&mut guard));
        }
        let receipt = Receipt {
            index: Arc::downgrade(&index),
            version: content.version,
            unindexed: content.unindexed.iter().copied().collect(),
            unconfirmed: content.unconfirmed.iter().map(|(&group, &reading)| (group, reading)).collect(),
        };
        // One that would not even fit alone is not tried again.
        guard.take_if(|content| matches!(result, Ok(false)) && content.size() > self.max_bytes / 8 * 7);
        has_room(guard.as_ref().map_or(0, Content::size));
        drop(guard);
        Ok(result?.then_some((index, receipt)))
    }

    fn find(&self, store: &Store, definition: &GlobalIndex) -> Arc<Index> {
        let mut all = self.all.lock();
        if let Some((index, used)) = all
            .get_mut(definition)
            .filter(|(index, _)| index.watch.weight().is_some() && !index.is_damaged.load(Relaxed))
        {
            *used = Instant::now();
            return index.clone();
        }
        let watch =
            store.watch(&definition.row_prefix(), Some(definition.realm()), Keeps::Ids(MAX_CHANGED_GROUPS));
        let content = Mutex::new(Some(Content::default()));
        let index = Arc::new(Index {
            definition: definition.clone(),
            watch,
            bytes: 0.into(),
            content,
            is_damaged: false.into(),
        });
        let _replaced = all.insert(definition.clone(), (index.clone(), Instant::now()));
        drop(all);
        index
    }

    /// Takes out the idle indexes that were used least recently, while there are too many. Returns whether the rest fit, and those.
    fn make_room(&self) -> (bool, Vec<Arc<Index>>) {
        let (mut dropped, mut all) = (Vec::new(), self.all.lock());
        let mut bytes: usize = all.values().map(|(index, _)| index.size()).sum();
        while all.len() > MAX_INDEXES || bytes > self.max_bytes {
            let idle = all.values().filter(|(index, _)| Arc::strong_count(index) == 1);
            let Some((oldest, _)) = idle.min_by_key(|(_, used)| *used).cloned() else { break };
            all.remove(&oldest.definition);
            bytes = bytes.saturating_sub(oldest.size());
            dropped.push(oldest);
        }
        (bytes <= self.max_bytes, dropped)
    }

    /// Takes out the indexes that nobody has used for long, or whose watches have left no room. Dropping those takes time.
    pub fn expire(&self, now: Instant) -> Vec<Arc<Index>> {
        let (_, mut dropped) = self.make_room();
        dropped.extend(
            self.all.lock().extract_if(|_, (_, used)| now > *used + KEPT_FOR).map(|(_, (index, _))| index),
        );
        dropped
    }
}

impl Index {
    /// About how many bytes it takes.
    fn size(&self) -> usize {
        2 * self.definition.size()
            + self.bytes.load(Relaxed)
            + self.watch.weight().unwrap_or(0) * BYTES_PER_GROUP
    }

    /// The first entry from `start` on, if it comes before `end`.
    pub fn first_in(&self, start: &[u8], end: &[u8]) -> Result<Option<Entry>, Ending> {
        let mut content = self.content.lock();
        match content.as_ref().ok_or(Ending::Overrun)?.seek(start) {
            Ok(first) => Ok(first.filter(|entry| &entry.0[..] < end).cloned()),
            Err(_) => Err(self.discard(&mut content)),
        }
    }

    fn discard(&self, content: &mut Option<Content>) -> Ending {
        tracing::error!(
            "an index has changed in memory, and is built again; this machine's memory may be bad"
        );
        self.is_damaged.store(true, Relaxed);
        *content = None;
        Ending::Overrun
    }
}

impl Content {
    /// The first entry from `start` on. A search ends between two entries that it has been compared with, so if those
    /// are sound, no flipped bit has misled it.
    fn seek(&self, start: &[u8]) -> Result<Option<&Entry>, Ending> {
        let before = self.entries.range::<[u8], _>((Bound::Unbounded, Bound::Excluded(start))).next_back();
        let first = self.entries.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)).next();
        before.into_iter().chain(first).all(Entry::is_sound).then_some(first).ok_or(Ending::Overrun)
    }

    fn size(&self) -> usize {
        let groups = self.unindexed.capacity() + self.unconfirmed.capacity();
        self.bytes + groups * BYTES_PER_GROUP + self.unread.capacity() * size_of::<GroupId>()
    }

    /// Reads the groups that have changed, and those of the `wanted` shards that it lacks. It is false if it stops because
    /// `has_room` refuses its size.
    fn catch_up(
        &mut self,
        inquiry: Inquiry,
        definition: &GlobalIndex,
        mut wanted: impl Iterator<Item = Shard>,
        has_room: &dyn Fn(usize) -> bool,
    ) -> Result<bool, Ending> {
        self.unread.retain(|group| self.shards.contains(&group.shard(inquiry.shards)));
        let mut granted = 0;
        loop {
            if let Some(&group) = self.unread.last() {
                if (inquiry.is_over)() {
                    return Err(Ending::Abandoned);
                }
                if self.size() > granted {
                    granted = self.size() + GROWTH;
                    if !has_room(granted) {
                        return Ok(false);
                    }
                }
                self.read(inquiry.store, definition, group)?;
                self.unread.pop();
            } else if let Some(shard) = wanted.find(|shard| !self.shards.contains(shard)) {
                let (groups, emptied_by) =
                    inquiry.groups(shard, definition.realm(), definition.is_by_version)?;
                (self.unread, self.version) = (groups, self.version.max(emptied_by));
                self.unread.reverse();
                self.shards.insert(shard);
            } else {
                self.unread.shrink_to_fit();
                return Ok(true);
            }
        }
    }

    /// Replaces a group's entries by those of its present state.
    fn read(&mut self, store: &Store, definition: &GlobalIndex, group: GroupId) -> Result<(), Ending> {
        let mut look = || {
            let view = store.view(group, Reach::Sweep)?;
            let entries = definition.entries(&view, group, MAX_BYTES_OF_GROUP)?;
            let is_foreign =
                entries.as_ref().is_some_and(Vec::is_empty) && definition.rules_out(&view, group)?;
            self.version = version_of(&view)?.filter(|_| !is_foreign).unwrap_or(0).max(self.version);
            Ok((entries, (!is_foreign && !store.is_confirmed(&view)?).then(|| view.head().applied)))
        };
        let (entries, unconfirmed) = match look() {
            Err(Error::GroupDamaged(_)) => (None, None),
            result => result.map_err(Ending::Failed)?,
        };
        self.unindexed.remove(&group);
        self.unconfirmed.remove(&group);
        self.readings += 1;
        match entries {
            Some(_) => self.unconfirmed.extend(unconfirmed.map(|slot| (group, (slot, self.readings)))),
            None => _ = self.unindexed.insert(group),
        }
        self.replace(group, &entries.unwrap_or_default())
    }

    /// It fails as [`Content::seek`] does, since an entry that a flipped bit has misplaced could never be found.
    fn replace(&mut self, group: GroupId, entries: &[Vec<u8>]) -> Result<(), Ending> {
        for entry in self.of_group.remove(&group).unwrap_or_default() {
            self.bytes -= entry.size();
            (entry.is_sound() && self.entries.remove(&entry)).then_some(()).ok_or(Ending::Overrun)?;
        }
        let entries: Box<[_]> = entries.iter().map(|columns| Entry::new(columns, group)).collect();
        for entry in &entries {
            self.seek(&entry.0)?;
            self.bytes += entry.size();
            self.entries.insert(entry.clone());
        }
        self.of_group.extend((!entries.is_empty()).then_some((group, entries)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Bug 3058.
    #[test]
    fn a_flipped_bit_in_an_entry_hides_no_group() {
        const GROUPS: u8 = 40;
        let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
        let add = |content: &mut Content, number: u8| content.replace(GroupId([number; 16]), &[vec![number]]);
        let bits = 8 * Entry::new(&[0], GroupId::default()).0.len();
        for (victim, bit) in (0..GROUPS.into()).flat_map(|victim| (0..=bits).map(move |bit| (victim, bit))) {
            let mut content = Content::default();
            assert!((0..GROUPS).all(|number| add(&mut content, 2 * number).is_ok()));
            if let Some(byte) = content.entries.iter().nth(victim).unwrap().0.get(bit / 8) {
                memory.write_all_at(&[byte ^ 1 << (bit % 8)], std::ptr::from_ref(byte) as u64).unwrap();
            }
            let content = std::hint::black_box(&mut content);
            let mut is_noticed = add(content, GROUPS + 1).is_err();
            for number in (0..GROUPS).map(|it| 2 * it).chain((!is_noticed).then_some(GROUPS + 1)) {
                match content.seek(&[number]) {
                    Ok(found) => assert_eq!(found.map(Entry::group), Some(GroupId([number; 16]))),
                    Err(_) => is_noticed = true,
                }
            }
            assert_eq!(is_noticed, bit < bits);
        }
    }
}
