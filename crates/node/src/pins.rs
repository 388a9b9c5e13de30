//! The snapshots that open transactions read from.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::{GroupId, Tenant};
use quorate_storage::View;
use rustc_hash::FxHashMap;

/// Datastore's limits on a transaction's life.
const LONGEST: Duration = Duration::from_secs(270);
const LONGEST_IDLE: Duration = Duration::from_secs(60);
/// Beyond this some are dropped, so that abandoned transactions keep no new ones out.
const MOST: usize = 65_536;

#[derive(Default)]
pub struct Pins(Mutex<FxHashMap<u64, Pinned>>);

struct Pinned {
    view: View,
    tenant: Tenant,
    taken: Instant,
    used: Instant,
}

impl Pins {
    /// Ids are random, so that one from before a restart finds nothing.
    pub fn take(&self, view: View, tenant: Tenant) -> u64 {
        let (id, now) = (rand::random(), Instant::now());
        let mut pins = self.0.lock();
        if pins.len() >= MOST {
            for id in to_drop(pins.iter().map(|(&id, pin)| (id, pin.tenant, pin.used))) {
                pins.remove(&id);
            }
        }
        pins.insert(id, Pinned { view, tenant, taken: now, used: now });
        id
    }

    pub fn view(&self, id: u64, group: GroupId) -> Option<View> {
        let mut pins = self.0.lock();
        let pin = pins.get_mut(&id).filter(|pin| pin.view.group() == group)?;
        pin.used = Instant::now();
        Some(pin.view.clone())
    }

    pub fn release(&self, id: u64) {
        // Giving a snapshot back takes a lock of the store's, so it happens outside ours.
        let _pin = self.0.lock().remove(&id);
    }

    pub fn expire(&self) {
        let now = Instant::now();
        let expired = |_: &u64, pin: &mut Pinned| now > pin.taken + LONGEST || now > pin.used + LONGEST_IDLE;
        let _pins: Vec<_> = self.0.lock().extract_if(expired).collect();
    }
}

/// Chooses a quarter of the pins to drop. Each comes from the project that then holds most, and is
/// the one that it has not used for longest.
fn to_drop(pins: impl Iterator<Item = (u64, Tenant, Instant)>) -> Vec<u64> {
    let mut pins: Vec<_> = pins.collect();
    pins.sort_unstable_by_key(|&(_, _, used)| std::cmp::Reverse(used));
    let mut counts = FxHashMap::<Tenant, usize>::default();
    let rank = |(id, tenant, _)| (*counts.entry(tenant).and_modify(|count| *count += 1).or_default(), id);
    let mut ranked: Vec<(usize, u64)> = pins.into_iter().map(rank).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.iter().rev().take(ranked.len().div_ceil(4)).map(|&(_, id)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_project_with_most_pins_loses_its_oldest_and_others_keep_theirs() {
        let start = Instant::now();
        let pin = |id| (id, Tenant(u64::from(id < 10)), start + Duration::from_secs(id));
        assert_eq!(to_drop((0..100).map(pin)), Vec::from_iter(10..35));
    }
}
