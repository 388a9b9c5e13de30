//! How much of this process's memory goes to caches.

use std::fs::read_to_string;
use std::sync::Weak;
use std::time::Duration;

use quorate_storage::Store;

/// The cache has its full size while the process takes less than the first of these shares of its memory, and its least from the second on.
const TIGHT: [f64; 2] = [0.5, 0.7];
/// The share of its full size that the cache always keeps. Nothing gets done without the tables' indexes.
const LEAST_CACHE: f64 = 0.2;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The store's cache in a node with so much memory. The kernel caches tables in what is left.
pub fn cache_mib(memory_mib: usize) -> usize {
    (memory_mib / 8).max(16)
}

/// For how many groups such a node keeps the protocol's state. A small `cache_mib` alone does not lower that.
pub fn cached_groups(memory_mib: usize, cache_mib: usize) -> usize {
    256 * cache_mib.max(self::cache_mib(memory_mib).min(512))
}

/// Shrinks the store's cache while the process is short of memory, for as long as the store is open. Limits count what requests
/// hold, but under overload the allocator keeps as much again. `journal/storage/the-cache-gives-way.md` has the figures.
pub async fn keep_within(memory_mib: usize, cache_mib: usize, store: Weak<Store>) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(store) = store.upgrade() else { return };
        let status = read_to_string("/proc/self/status");
        if let Some(status) = quorate_turn::chores::note("measuring this node's memory", status) {
            store.resize_cache(affordable_mib(memory_mib, cache_mib, own_mib(&status).unwrap_or(0)) << 20);
        }
    }
}

/// The memory of a process that the kernel cannot take back.
fn own_mib(status: &str) -> Option<usize> {
    Some(status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse::<usize>().ok()? >> 10)
}

fn affordable_mib(memory_mib: usize, cache_mib: usize, taken_mib: usize) -> usize {
    let ease = (TIGHT[1] - taken_mib as f64 / memory_mib as f64) / (TIGHT[1] - TIGHT[0]);
    (cache_mib as f64 * (LEAST_CACHE + (1.0 - LEAST_CACHE) * ease.clamp(0.0, 1.0))).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caches_follow_the_memory_down_as_well_as_up() {
        let usual = |mib| (cache_mib(mib), cached_groups(mib, cache_mib(mib)));
        assert_eq!([512, 4096, 1 << 18].map(usual), [(64, 16_384), (512, 131_072), (32_768, 1 << 23)]);
        assert_eq!(cached_groups(1 << 18, 16), 131_072);
    }

    #[test]
    fn the_cache_gives_way_as_the_process_grows() {
        assert_eq!(own_mib("VmRSS:\t  9000 kB\nRssAnon:\t  4096 kB\n"), Some(4));
        assert_eq!(
            [0, 500, 601, 700, 2000].map(|taken| affordable_mib(1000, 125, taken)),
            [125, 125, 75, 25, 25]
        );
    }
}
