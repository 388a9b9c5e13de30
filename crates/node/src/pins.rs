//! The snapshots that open transactions read from.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::GroupId;
use quorate_storage::View;
use rustc_hash::FxHashMap;

/// Datastore's limits on a transaction's life.
const LONGEST: Duration = Duration::from_secs(270);
const LONGEST_IDLE: Duration = Duration::from_secs(60);
/// Beyond this the older half is dropped, so that abandoned transactions keep no new ones out.
const MOST: usize = 65_536;

#[derive(Default)]
pub struct Pins(Mutex<FxHashMap<u64, Pinned>>);

struct Pinned {
    view: View,
    taken: Instant,
    used: Instant,
}

impl Pins {
    /// Ids are random, so that one from before a restart finds nothing.
    pub fn take(&self, view: View) -> u64 {
        let (id, now) = (rand::random(), Instant::now());
        let mut pins = self.0.lock();
        if pins.len() >= MOST {
            let mut uses: Vec<Instant> = pins.values().map(|pin| pin.used).collect();
            let median = *uses.select_nth_unstable(MOST / 2).1;
            pins.retain(|_, pin| pin.used > median);
        }
        pins.insert(id, Pinned { view, taken: now, used: now });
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
