//! Making the calls of a busy gateway share packets, although they go to many nodes.
//!
//! In a large cluster a gateway has a hundred links, and each is given a call only every few milliseconds. So the calls for
//! one node take one link, and that writes at most once in a *beat*. Its pings have the node answer on the same beat.
//! See journal/speed/calls-and-votes-share-packets.md.

use std::time::Duration;

use quorate_protocol::Partition;

use super::Cluster;

/// A write with so many calls gains little from more, so a link's beat is never longer than they take to arrive.
const ENOUGH_CALLS: u32 = 5;
/// Timers are no more exact than this.
const SHORTEST_BEAT: Duration = Duration::from_millis(1);
/// A node that is sent more calls in a second gets them on each worker's own link. One worker would be too busy passing them on.
const MOST_ON_ONE_LINK: f64 = 4000.0;

impl Cluster {
    /// Sets each link's beat to at most the `longest`, by the calls that it has been given in the `elapsed` time since the last call.
    pub fn set_beats(&self, longest: Duration, elapsed: Duration) {
        for peer in self.known.peers.borrow().values() {
            let (state, mut all) = (&mut *peer.state.borrow_mut(), 0);
            for line in &state.lines {
                let calls = line.link.calls.take();
                let beat = longest.min(elapsed * ENOUGH_CALLS / calls.max(1));
                line.link.outbox.set_beat(if beat < SHORTEST_BEAT { Duration::ZERO } else { beat });
                all += calls;
            }
            // A node that gets less than a call in two beats has next to nothing to share.
            let rate = f64::from(all) / elapsed.as_secs_f64();
            let shares =
                longest >= SHORTEST_BEAT && (0.5 / longest.as_secs_f64()..MOST_ON_ONE_LINK).contains(&rate);
            state.carrier = shares.then_some(Partition(self.lot as u16 ^ peer.id.number));
        }
    }
}
