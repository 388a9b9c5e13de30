//! Which connection carries each stream, so that packets do not grow with the partitions or the workers.
//!
//! Streams that are on one worker at both ends share the lowest one's connection, which costs nothing. With more than two workers,
//! all streams to a peer share one connection, its *trunk*. That costs a hand-over at each end, since the `relay` serves it.
//! `journal/speed/one-connection-for-two-machines.md` has the trials.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use quorate_protocol::Partition;
use quorate_transport::session::Session;
use tokio::sync::watch;

use super::Links;
use super::link::{DOUBTFUL_AFTER, Link};
use crate::batch_window::spacing;

/// So many workers keep their own connections, since the relay would cost as much as it saves.
const FEW_WORKERS: usize = 2;
/// A trunk has at least this beat, so that all workers' pings share a few packets.
const SHORTEST_BEAT: Duration = Duration::from_millis(1);
/// A connection leaves the relay when it has served no other worker for so many inspections. Pings come sooner, even late ones.
const RELAYED_FOR: u32 = 5;
/// A stream boards a trunk if that then sends at most so many bytes between two inspections, and stays up to a quarter more.
/// That is 10 MB/s, which fill their packets, and a third of what a connection carries on the longest path.
const TRUNK_BYTES: usize = 2_000_000;

/// A link's part in the sharing of connections.
#[derive(Default)]
pub(super) struct Sharing {
    /// The sessions that ride on this one, and their [`Sharing::bytes`].
    passengers: BTreeMap<Partition, (Weak<Session>, usize)>,
    /// What its own stream has lately sent between two inspections.
    bytes: usize,
    wants_trunk: bool,
    relayed_for: u32,
    /// Whether its ordered connection is on the relay.
    pub is_relayed: watch::Sender<bool>,
}

impl Drop for Sharing {
    fn drop(&mut self) {
        let sessions = self.passengers.values().filter_map(|(session, _)| session.upgrade());
        sessions.for_each(|session| session.stranded.notify_one());
    }
}

impl Sharing {
    fn has_room_for(&self, partition: Partition, bytes: usize) -> bool {
        let others = self.passengers.iter().filter(|(other, _)| **other != partition).map(|(_, it)| it.1);
        let slack = if self.passengers.contains_key(&partition) { TRUNK_BYTES / 4 } else { 0 };
        self.bytes + others.sum::<usize>() + bytes <= TRUNK_BYTES + slack
    }
}

impl Link {
    /// Is called at each inspection, with the worker's beat and the number of active workers.
    pub(super) fn tend_sharing(&mut self, beat: Duration, workers: usize) {
        let (session, sharing) = (&self.session, &mut self.sharing);
        sharing.bytes = (sharing.bytes + session.take_bytes_sent()) / 2;
        let workers = workers.max(session.peers_worker.lock().map_or(0, |worker| worker.saturating_add(1)));
        sharing.wants_trunk = workers > FEW_WORKERS;
        let serves_others = session.serves_others.swap(false, Relaxed);
        sharing.relayed_for = if serves_others { RELAYED_FOR } else { sharing.relayed_for.saturating_sub(1) };
        let is_relayed = sharing.relayed_for > 0;
        sharing.is_relayed.send_if_modified(|was| std::mem::replace(was, is_relayed) != is_relayed);
        session.stream.set_beat(if is_relayed { beat.max(SHORTEST_BEAT) } else { spacing(beat) });
    }
}

/// The choice of a carrier for one stream, among the links of the lower partitions to the same peer.
struct Choice<'a> {
    link: &'a Link,
    partition: Partition,
    /// Whether a link has been offered that is fit to share. The first of those is the trunk.
    has_seen_trunk: bool,
    carrier: Option<Arc<Session>>,
}

impl Choice<'_> {
    fn new(link: &Link, partition: Partition) -> Choice<'_> {
        Choice { link, partition, has_seen_trunk: false, carrier: None }
    }

    /// The links must be offered in the order of their partitions.
    fn offer(&mut self, other: &mut Link) {
        let (Link { session, sharing, .. }, partition) = (self.link, self.partition);
        let suits = self.link.ends().zip(other.ends()).filter(|(ours, theirs)| {
            let is_trunk = !std::mem::replace(&mut self.has_seen_trunk, true);
            ours == theirs
                || (is_trunk && sharing.wants_trunk && other.sharing.has_room_for(partition, sharing.bytes))
        });
        if let Some(([our_worker, _], [their_worker, _])) = suits.filter(|_| self.carrier.is_none()) {
            other.sharing.passengers.insert(partition, (Arc::downgrade(session), sharing.bytes));
            other.session.serves_others.fetch_or(our_worker != their_worker, Relaxed);
            self.carrier = Some(other.session.clone());
        } else if other.silent_for < DOUBTFUL_AFTER {
            other.sharing.passengers.remove(&partition);
        }
    }

    fn board(self) {
        self.link.session.board(self.partition, self.carrier);
    }
}

impl Links {
    /// Puts a link's stream on the connection that suits it now.
    pub(super) fn choose_carrier(&self, link: &Link) {
        let mut choice = Choice::new(link, self.partition);
        for live in &self.shared.links[..self.partition.index()] {
            live.lock().get_mut(&link.session.peer).into_iter().for_each(|other| choice.offer(other));
        }
        choice.board();
    }
}

#[cfg(test)]
mod tests;
