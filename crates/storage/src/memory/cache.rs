//! The one kind of cache that the store has, beside RocksDB's.

use std::hash::Hash;

use quick_cache::unsync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

/// The rest is for new items. They must outlast the transaction or the read that has fetched them, which with the library's
/// own 3% they often did not.
const SHARE_OF_THE_PROVEN: f64 = 0.8;

pub type Cache<K, V, W> = quick_cache::unsync::Cache<K, V, W, FxBuildHasher>;

/// A cache whose items weigh up to so many bytes.
pub fn new<K: Eq + Hash, V, W: Weighter<K, V>>(bytes: usize, weighter: W) -> Cache<K, V, W> {
    let mut options = OptionsBuilder::new();
    options.weight_capacity(bytes as u64).hot_allocation(SHARE_OF_THE_PROVEN);
    Cache::with_options(
        options.build().expect("it has a capacity"),
        weighter,
        FxBuildHasher,
        DefaultLifecycle::default(),
    )
}
