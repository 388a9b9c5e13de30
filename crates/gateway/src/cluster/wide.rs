//! How many groups of one project's wide commits may be on their way to one node. It does no I/O.
//!
//! A few connections can send more groups than any node's cores carry. The node would then hold its queues at the length of an
//! overload, and every other project's call would wait in them. So the groups wait in the gateway, in order, and only so many
//! leave as keep the node's pings quick. See journal/bugs/bug-5860-expensive-work-can-fill-the-cores.md.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_protocol::Tenant;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::shares::HARMLESS_WAIT;
use crate::calls::PARTS_AT_ONCE;

/// A window that is used up grows by this exponent in a second while pings do not wait, and by less while they do. It falls as
/// quickly once their wait is no longer harmless, or while it is unused. So it settles where they wait for half of that.
const GAIN: f64 = 1.5;
/// A window begins with enough for one commit to go at its full speed, and never falls below half of that.
const FIRST: f64 = PARTS_AT_ONCE as f64;

/// The exponent by which a window grows, after calls have had this `wait` at its node for the last `elapsed`.
pub fn growth(wait: Duration, is_used: bool, is_used_up: bool, elapsed: Duration) -> f64 {
    let room = match (1.0 - 2.0 * wait.div_duration_f64(HARMLESS_WAIT)).max(-1.0) {
        _ if !is_used => -1.0,
        room if !is_used_up => room.min(0.0),
        room => room,
    };
    GAIN * room * elapsed.as_secs_f64()
}

/// The windows of the projects that are sending wide commits to a node.
#[derive(Default)]
pub struct WideWindows(FxHashMap<Tenant, Rc<WideWindow>>);

pub struct WideWindow {
    free: Semaphore,
    /// The places that it has, and that it should have.
    places: Cell<usize>,
    wanted: Cell<f64>,
}

/// What a group holds until it has been answered.
pub struct Place(Rc<WideWindow>);

impl WideWindows {
    pub fn of(&mut self, project: Tenant) -> Rc<WideWindow> {
        let (free, wanted) = (Semaphore::new(PARTS_AT_ONCE), Cell::new(FIRST));
        let new = WideWindow { free, places: PARTS_AT_ONCE.into(), wanted };
        self.0.entry(project).or_insert_with(|| Rc::new(new)).clone()
    }

    /// Takes in that calls have had this `wait` at the node for the last `elapsed`.
    pub fn adjust(&mut self, wait: Duration, elapsed: Duration) {
        self.0.retain(|_, window| {
            let WideWindow { free, places, wanted } = &**window;
            let growth = growth(wait, Rc::strong_count(window) > 1, free.available_permits() == 0, elapsed);
            wanted.update(|it| (FIRST / 2.0).max(it * growth.exp()));
            match (wanted.get() as usize).checked_sub(places.get()) {
                Some(more) => {
                    places.update(|it| it + more);
                    free.add_permits(more);
                }
                None => places.update(|it| it - free.forget_permits(it - wanted.get() as usize)),
            }
            Rc::strong_count(window) > 1 || wanted.get() > FIRST
        });
    }
}

impl WideWindow {
    /// Waits for a place, behind those that have asked earlier.
    pub async fn enter(self: Rc<Self>) -> Place {
        self.free.acquire().await.expect("it is never closed").forget();
        Place(self)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let WideWindow { free, places, wanted } = &*self.0;
        if places.get() > wanted.get() as usize { places.update(|it| it - 1) } else { free.add_permits(1) }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_window_follows_the_pings_and_is_its_projects_alone() {
        let (mut windows, mut held) = (WideWindows::default(), Vec::new());
        let mut after = |(ticks, wait)| {
            for _ in 0..ticks {
                windows.adjust(Duration::from_micros(wait), Duration::from_millis(20));
                held.truncate(held.len() / 2);
                held.extend(std::iter::from_fn(|| windows.of(Tenant(1)).enter().now_or_never()));
            }
            held.len()
        };
        assert_eq!(
            [(1, 0), (50, 0), (50, 7500), (25, 15_000), (50, 100_000)].map(&mut after),
            [256, 1147, 1147, 541, 128]
        );
        assert!(windows.of(Tenant(2)).enter().now_or_never().is_some());
        drop(held);
        windows.adjust(Duration::ZERO, Duration::from_millis(20));
        assert!(windows.0.is_empty());
    }
}
