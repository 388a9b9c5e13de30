//! Once a second, each node asks a handful of neighbours for news.
//!
//! That spreads the map, compares clocks, keeps connections warm for a failover, and notices silent
//! nodes. The neighbours are the node's peers in other regions, and in its own the next in a ring
//! and those around it in a binary tree. So the cost to a node does not depend on the cluster's size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use quorate_protocol::{NodeId, REGIONS, RegionId};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::commands::{Command, Progress};
use crate::clock::{self, Reading};
use crate::questions::Question;
use crate::{ClusterMap, Error, Node, Role};

const EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);
/// This many silent nodes in a row are an outage, which moving shards would only make worse.
const OUTAGE: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct News {
    map_version: u64,
    clock: Reading,
    halted: bool,
}

/// The rounds of gossip in a row that each neighbour has missed.
type Silence = BTreeMap<NodeId, usize>;

impl Node {
    pub(crate) fn news(&self) -> News {
        News { map_version: self.map().version, clock: self.clock.reading(), halted: self.driver.is_halted() }
    }

    pub(crate) async fn gossip(self: Arc<Self>) {
        let mut changes = self.directory.changes();
        let mut silence = Silence::new();
        let mut counted = Instant::now();
        loop {
            let map = changes.borrow_and_update().clone();
            let watched = self.watched(&map, &silence);
            let neighbours: BTreeSet<NodeId> = self.neighbours(&map).chain(watched.iter().copied()).collect();
            let round_trips = join_all(neighbours.iter().map(|&peer| self.exchange_news(peer))).await;

            let (mut distances, mut silent) = ([None; REGIONS], Silence::new());
            let second_passed = counted.elapsed() >= EVERY;
            for (peer, round_trip) in neighbours.into_iter().zip(round_trips) {
                match round_trip {
                    Some(_) => distances[peer.region.index()] = round_trip,
                    None => drop(
                        silent.insert(peer, silence.get(&peer).unwrap_or(&0) + usize::from(second_passed)),
                    ),
                }
            }
            (*self.distances.lock(), silence) = (distances, silent);
            self.is_cut_off.send_replace(!self.reaches_majority());
            if second_passed {
                counted = Instant::now();
                self.rebuild_the_silent(&watched, &silence).await;
            }
            let pause = if self.clock.is_settled() { EVERY } else { EVERY / 10 };
            let _ = tokio::time::timeout(pause, changes.changed()).await;
        }
    }

    /// While its neighbours abroad are silent, a node asks other nodes of their regions for the time. It
    /// could otherwise stamp no write, not even for the shards whose majorities it can reach.
    pub(crate) async fn seek_readings(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EVERY).await;
            if self.clock.lacks_readings() {
                let map = self.map();
                for seat in self.id.region.others() {
                    let (node, peer) =
                        (self.clone(), active(&map, seat).into_iter().choose(&mut rand::rng()));
                    tokio::spawn(async move { node.exchange_news(peer?).await });
                }
            }
        }
    }

    /// Brings the older of the two maps up to date. Returns the round trip, if the peer is serving.
    pub(super) async fn exchange_news(&self, peer: NodeId) -> Option<Duration> {
        let (asked, was_connected) = (Instant::now(), self.calls.round_trip(peer).is_some());
        let exchange_began = clock::now();
        let news: News = self.ask_by(peer, Question::News, asked + PATIENCE).await.ok()?;
        if was_connected {
            self.calls.observe(peer, asked.elapsed());
        }
        let round_trip = self.calls.round_trip(peer)?;
        if peer.region != self.id.region {
            self.clock.observe(peer.region, news.clock, exchange_began..=clock::now());
        }
        let (ours, deadline) = (self.map(), Instant::now() + PATIENCE);
        if news.map_version < ours.version {
            let _ = self.ask_by::<()>(peer, Question::AdoptMap(ours.encode()), deadline).await;
        } else if news.map_version > ours.version {
            self.adopt_encoded(&self.ask_by::<Bytes>(peer, Question::Map, deadline).await.ok()?).await;
        }
        (!news.halted).then_some(round_trip)
    }

    fn neighbours(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let mut neighbours = self.driver.look(|host, _| host.peers());
        let home = active(map, self.id.region);
        let rank = home.binary_search(&self.id).unwrap_or(usize::from(self.id.number) % home.len().max(1));
        let tree = [rank, rank.saturating_sub(1) / 2, 2 * rank + 1, 2 * rank + 2];
        neighbours.extend(tree.iter().filter_map(|&rank| home.get(rank)));
        for seat in self.id.region.others() {
            if !neighbours.iter().any(|peer| peer.region == seat && !map.is_gone(*peer)) {
                let abroad = active(map, seat);
                neighbours.extend(abroad.get(rank % abroad.len().max(1)));
            }
        }
        neighbours.into_iter().filter(|&peer| peer != self.id && !map.is_gone(peer))
    }

    /// The next nodes in the region's ring that have shards, up to the first that answered.
    fn watched(&self, map: &ClusterMap, silence: &Silence) -> Vec<NodeId> {
        let places = map.shards().map(|shard| map.place(shard, self.id.region));
        let numbers: BTreeSet<u16> =
            places.flat_map(|place| [place.holder, place.rightful(), place.wanted]).collect();
        let (before, after) = (numbers.range(..self.id.number), numbers.range(self.id.number..));
        let ring = after.chain(before).map(|&number| NodeId { number, ..self.id });
        let mut watched = Vec::new();
        for peer in ring.filter(|&peer| peer != self.id && !map.is_gone(peer)).take(OUTAGE) {
            watched.push(peer);
            if !silence.contains_key(&peer) {
                break;
            }
        }
        watched
    }

    /// Has a node drained that has been silent for `rebuild_after_s`. That writes nothing off, so it needs no
    /// look at the health of the shards: each seat waits for a majority in good standing before it changes hands.
    ///
    /// A node of another region gives the order, after it has tried the suspect itself, so that a
    /// fault on our side alone moves nothing.
    async fn rebuild_the_silent(&self, watched: &[NodeId], silence: &Silence) {
        let delay = self.config.rebuild_after_s;
        if delay == 0 || watched.iter().filter(|peer| silence.contains_key(peer)).count() >= OUTAGE {
            return;
        }
        let map = self.map();
        let Some(&suspect) =
            watched.iter().find(|peer| silence.get(peer).is_some_and(|&rounds| rounds > delay))
        else {
            return;
        };
        let Some(judge) =
            self.neighbours(&map).find(|peer| peer.region != self.id.region && !silence.contains_key(peer))
        else {
            return;
        };
        let node = self.directory.name(suspect);
        let order = Question::Manage(Command::Rebuild { node: node.clone() });
        match self.ask_by::<Result<Progress, Error>>(judge, order, Instant::now() + PATIENCE).await {
            Ok(Ok(_)) => {
                tracing::warn!(node, "a node has been silent for too long, so its shards are being rebuilt")
            }
            Ok(Err(error)) if silence[&suspect] % 60 == (delay + 1) % 60 => {
                tracing::warn!(node, %error, "a node has been silent for too long, but its shards cannot be rebuilt");
            }
            _ => {}
        }
    }
}

fn active(map: &ClusterMap, seat: RegionId) -> Vec<NodeId> {
    map.region(seat).iter().filter(|member| member.role == Role::Active).map(|member| member.id).collect()
}
