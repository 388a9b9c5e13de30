//! The calls for shards that no region can serve cheaply, because all are repairing them, as after a power cut.
//!
//! Until then a read costs every region about as much as a write, and takes the time that the repair needs. So a node is given only
//! as many such calls at once as keep its pings quick. The others wait here, where they cost nothing, until there is a place or
//! their shard is whole. See journal/speed/calls-wait-for-a-repair.md.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;
use std::time::Duration;

use quorate_call::Order;
use quorate_protocol::{GroupId, Instant, Shard};
use tokio::sync::oneshot;

use super::Cluster;
use super::health::Grade;
use super::peer::Peer;
use super::wide::growth;

/// A node is always given so many at once, so a shard that stays behind is served.
const LEAST_PLACES: f64 = 8.0;

/// The places for such calls at one node.
#[derive(Default)]
pub struct Places {
    taken: Cell<usize>,
    /// How many there are, as a power of e above the least.
    size: Cell<f64>,
    waiting: RefCell<BTreeMap<Shard, Waiting>>,
    /// The shards take turns, and this one has had the last.
    last_served: Cell<u16>,
}

/// The calls that wait for one shard. The newest goes first, since it has the time for a slow answer.
struct Waiting {
    /// The group of one of them.
    group: GroupId,
    calls: VecDeque<oneshot::Sender<()>>,
}

/// What a call holds until it has ended.
pub struct Place(Rc<Places>);

impl Places {
    fn free(&self) -> usize {
        ((LEAST_PLACES * self.size.get().exp()) as usize).saturating_sub(self.taken.get())
    }

    pub fn take(self: &Rc<Self>) -> Option<Place> {
        (self.free() > 0).then(|| {
            self.taken.update(|taken| taken + 1);
            Place(self.clone())
        })
    }

    /// Ends when a call for this group should choose a node again.
    pub fn wait(&self, shard: Shard, group: GroupId) -> oneshot::Receiver<()> {
        let ((waiter, turn), waiting) = (oneshot::channel(), &mut *self.waiting.borrow_mut());
        waiting.entry(shard).or_insert(Waiting { group, calls: VecDeque::new() }).calls.push_back(waiter);
        turn
    }

    /// Wakes so many calls.
    fn wake(&self, mut count: usize) {
        let waiting = &mut *self.waiting.borrow_mut();
        while count > 0 {
            let later = waiting.range((Excluded(Shard(self.last_served.get())), Unbounded));
            let Some((&shard, _)) = later.chain(&*waiting).next() else { return };
            self.last_served.set(shard.0);
            match waiting.get_mut(&shard).and_then(|it| it.calls.pop_back()) {
                Some(waiter) => count -= usize::from(waiter.send(()).is_ok()),
                None => drop(waiting.remove(&shard)),
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.taken.update(|taken| taken - 1);
        self.0.wake(self.0.free().min(1));
    }
}

impl Cluster {
    /// The group's shard, if this call needs one of the [`Places`] of the node that it is about to go to.
    pub(super) fn shard_to_wait_for(&self, order: &Order, group: GroupId, at: &Peer) -> Option<Shard> {
        // A snapshot read asks no other region, and a transaction that has a home would be aborted.
        let is_dear = order.sight.is_none()
            && order.step.ticket().is_none()
            && (at.grade.get() >= Grade::Unwell || self.is_behind(at.id, group))
            && self.is_under_repair(group);
        is_dear.then(|| Some(group.shard(self.chart()?.shards)))?
    }

    /// Whether some region has said that it is behind in the group's shard, and all others have too, or are out or have only just come back.
    fn is_under_repair(&self, group: GroupId) -> bool {
        let regions = self.known.nearest_first.borrow();
        let holders = || regions.iter().filter_map(|&region| self.holder(group, region));
        let is_out = |id| {
            let is_out =
                |it: &Rc<Peer>| it.grade.get() >= Grade::Unwell || !it.state.borrow().has_listed_shards();
            self.known.peers.borrow().get(&id).is_some_and(is_out)
        };
        holders().all(|id| is_out(id) || self.is_behind(id, group))
            && holders().any(|id| self.is_behind(id, group))
    }

    /// Sizes a node's places by how long calls have waited there for the last `elapsed`, and lets the calls go that need none.
    pub(super) fn tend_places(self: &Rc<Self>, peer: &Rc<Peer>, now: Instant, elapsed: Duration) {
        let places = &peer.places;
        places.waiting.borrow_mut().retain(|_, Waiting { group, calls }| {
            while calls.pop_front_if(|it| it.is_closed()).is_some() {}
            // This has the shard's own worker pinged, whose pongs say when the shard is whole.
            let is_linked = self.link_to(peer, Some(*group), false, now).is_some();
            is_linked && !calls.is_empty() && peer.grade.get() < Grade::Silent && self.is_under_repair(*group)
        });
        let growth = growth(peer.state.borrow().wait(), places.taken.get() > 0, places.free() == 0, elapsed);
        places.size.update(|size| (size + growth).max(0.0));
        places.wake(places.free());
    }
}
