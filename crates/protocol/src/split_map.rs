//! A map for millions of groups. One hash table would move them all whenever it grew, and the host would stand still meanwhile.

use rustc_hash::FxHashMap;

use crate::GroupId;

/// A table of this many idle groups grows in about a millisecond.
const GROUPS_PER_TABLE: usize = 2048;

/// Hash tables that share the groups by the ends of their ids, which are hashes. Each grows by itself.
#[derive(Clone, Debug)]
pub(crate) struct SplitMap<V> {
    /// Their number is a power of two.
    tables: Box<[FxHashMap<GroupId, V>]>,
    len: usize,
}

impl<V> SplitMap<V> {
    /// An empty map, which is expected to get up to so many groups.
    pub fn new(groups: usize) -> SplitMap<V> {
        let tables = (groups / GROUPS_PER_TABLE).min(1 << 12).next_power_of_two();
        SplitMap { tables: (0..tables).map(|_| FxHashMap::default()).collect(), len: 0 }
    }

    fn table(&mut self, GroupId([.., high, low]): &GroupId) -> &mut FxHashMap<GroupId, V> {
        let place = usize::from(u16::from_be_bytes([*high, *low])) & (self.tables.len() - 1);
        &mut self.tables[place]
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get_mut(&mut self, id: &GroupId) -> Option<&mut V> {
        self.table(id).get_mut(id)
    }

    pub fn insert(&mut self, id: GroupId, value: V) {
        self.len += usize::from(self.table(&id).insert(id, value).is_none());
    }

    pub fn remove(&mut self, id: &GroupId) {
        self.len -= usize::from(self.table(id).remove(id).is_some());
    }

    pub fn retain(&mut self, keep: impl Fn(GroupId) -> bool) {
        self.tables.iter_mut().for_each(|table| table.retain(|&id, _| keep(id)));
        self.len = self.tables.iter().map(FxHashMap::len).sum();
    }
}
