//! A map for keys that are small numbers. Every message looks up its shard and its link, some of them many times.

use std::ops::Index;

use crate::{MAX_REGIONS, NodeId, Shard};

/// A key that has a place of its own in a list.
pub(crate) trait DenseKey: Copy {
    fn place(self) -> usize;
}

impl DenseKey for Shard {
    fn place(self) -> usize {
        usize::from(self.0)
    }
}

impl DenseKey for NodeId {
    fn place(self) -> usize {
        usize::from(self.number) * MAX_REGIONS + self.region.index()
    }
}

/// A lookup is one step into a list, and iteration is in the order of the keys' places.
#[derive(Clone, Debug)]
pub(crate) struct DenseMap<K, V>(Vec<Option<Box<(K, V)>>>);

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        DenseMap(Vec::new())
    }
}

impl<K: DenseKey, V> DenseMap<K, V> {
    pub fn get(&self, key: K) -> Option<&V> {
        Some(&self.0.get(key.place())?.as_ref()?.1)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        Some(&mut self.0.get_mut(key.place())?.as_mut()?.1)
    }

    pub fn get_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        if self.0.len() <= key.place() {
            self.0.resize_with(key.place() + 1, || None);
        }
        &mut self.0[key.place()].get_or_insert_with(|| Box::new((key, make()))).1
    }

    pub fn remove(&mut self, key: K) {
        self.0.get_mut(key.place()).and_then(Option::take);
    }

    pub fn retain(&mut self, keep: impl Fn(&V) -> bool) {
        self.0.iter_mut().for_each(|place| drop(place.take_if(|item| !keep(&item.1))));
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.0.iter().flatten().map(|item| (item.0, &item.1))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut V)> {
        self.0.iter_mut().flatten().map(|item| (item.0, &mut item.1))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }
}

impl<K: DenseKey, V> Index<K> for DenseMap<K, V> {
    type Output = V;

    fn index(&self, key: K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}
