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
use quorate_cluster::{ClusterMap, Command, MapVersion, Progress, Role};
use quorate_protocol::{MAX_REGIONS, NodeId, RegionId};
use quorate_transport::identity::Arrival;
use quorate_transport::peers::Arrivals;
use quorate_worker::boot_clock;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::Membership;
use crate::Error;
use crate::clock::Reading;
use crate::peer_rpc::ControlRequest;

const GOSSIP_EVERY: Duration = Duration::from_secs(1);
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(5);
const NEWS_IS_LATE: Duration = Duration::from_millis(1800);
/// This many silent nodes in a row are an outage, which moving shards would only make worse.
const OUTAGE: usize = 3;
/// With each answer, a node says where this many members are.
const ARRIVALS_TOLD: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct News {
    pub(super) map_version: MapVersion,
    clock: Reading,
    halted: bool,
    /// Some members, drawn at random. In time every node knows where all are, and so can recognise a fork.
    arrivals: Vec<(NodeId, Arrival)>,
    /// The latest moves. They reach every node within seconds, also those that never dial the members that have moved.
    moves: Arrivals,
}

/// The rounds of gossip in a row that each neighbour has missed.
type Silence = BTreeMap<NodeId, usize>;

impl Membership {
    pub(super) fn news(&self) -> News {
        News {
            map_version: self.map().full_version(),
            clock: self.node.clock.wall.reading(),
            halted: self.node.workers.failure().has_happened(),
            arrivals: self.node.peers.arrivals().into_iter().choose_multiple(&mut rand::rng(), ARRIVALS_TOLD),
            moves: self.node.peers.latest_moves(),
        }
    }

    pub(super) async fn gossip(self: Arc<Self>) {
        let mut changes = self.copy.changes();
        let mut silence = Silence::new();
        let mut counted = Instant::now();
        loop {
            changes.mark_unchanged();
            let map = self.map();
            let watched = self.watched(&map, &silence);
            let neighbours: BTreeSet<NodeId> =
                self.neighbours(&map).await.chain(watched.iter().copied()).collect();
            let round_trips = join_all(neighbours.iter().map(|&peer| self.exchange_news(peer))).await;

            let (mut distances, mut silent) = ([None; MAX_REGIONS], Silence::new());
            let second_passed = counted.elapsed() >= GOSSIP_EVERY;
            for (peer, round_trip) in neighbours.into_iter().zip(round_trips) {
                match round_trip {
                    Some(_) => distances[peer.region.index()] = round_trip,
                    None => drop(
                        silent.insert(peer, silence.get(&peer).unwrap_or(&0) + usize::from(second_passed)),
                    ),
                }
            }
            silence = silent;
            self.node.reachability.set_round_trips(distances);
            self.node.reachability.set_cut_off(!self.readiness.reaches_majority().await);
            if second_passed {
                counted = Instant::now();
                self.rebuild_the_silent(&watched, &silence).await;
            }
            let pause = if self.node.clock.wall.is_settled() { GOSSIP_EVERY } else { GOSSIP_EVERY / 10 };
            let _ = tokio::time::timeout(pause, changes.changed()).await;
        }
    }

    /// One silent neighbour holds up a round of gossip, so a node that lacks a majority's news asks its neighbours abroad again, and
    /// then other nodes of their regions. It could otherwise stamp no write, not even for the shards whose majorities it can reach.
    pub(super) async fn seek_readings(self: Arc<Self>) {
        loop {
            tokio::time::sleep(GOSSIP_EVERY).await;
            let (age, home) = (self.node.clock.informed.age(boot_clock()), self.node.id.region);
            if age < NEWS_IS_LATE {
                continue;
            }
            let map = self.map();
            // Listing them asks every worker, and one that is stuck must not stop the commits of the others.
            let neighbours = tokio::time::timeout(GOSSIP_EVERY / 4, self.neighbours(&map)).await;
            let neighbours =
                neighbours.ok().filter(|_| age < NEWS_IS_LATE + GOSSIP_EVERY).map(Vec::from_iter);
            for region in self.node.quorum().others(home) {
                let candidates = match &neighbours {
                    Some(known) => Vec::from_iter(known.iter().copied().filter(|it| it.region == region)),
                    None => active(&map, region),
                };
                let (node, peer) = (self.clone(), candidates.into_iter().choose(&mut rand::rng()));
                tokio::spawn(async move { node.exchange_news(peer?).await });
            }
        }
    }

    /// Brings the older of the two maps up to date. Returns the round trip, if the peer is serving.
    pub(super) async fn exchange_news(&self, peer: NodeId) -> Option<Duration> {
        let (asked, was_connected) = (Instant::now(), self.client.round_trip(peer).is_some());
        let exchange_began = boot_clock();
        let news: News = self.ask(peer, ControlRequest::News, asked + GOSSIP_TIMEOUT).await.ok()?;
        if was_connected {
            self.client.observe(peer, asked.elapsed());
        }
        self.node.peers.see_moves(news.arrivals.iter().copied().chain(news.moves));
        self.node.peers.fill_in_arrivals(news.arrivals.into_iter().filter(|(id, _)| *id != self.node.id));
        let round_trip = self.client.round_trip(peer)?;
        if peer.region != self.node.id.region {
            self.node.clock.wall.observe(peer.region, news.clock, exchange_began..=boot_clock());
        }
        let inform = || {
            if peer.region != self.node.id.region {
                self.node.clock.informed.note(peer.region, exchange_began, boot_clock());
            }
        };
        let (ours, deadline) = (self.map(), Instant::now() + GOSSIP_TIMEOUT);
        if news.map_version <= ours.full_version() {
            inform();
        }
        if news.map_version < ours.full_version() {
            let _ = self.ask::<()>(peer, ControlRequest::AdoptMap(ours.encode()), deadline).await;
        } else if news.map_version > ours.full_version() {
            self.offer_map(&self.ask::<Bytes>(peer, ControlRequest::Map, deadline).await.ok()?).await;
            inform();
            if news.map_version.epochs != self.map().epochs {
                // A map that gives up what this node knows of is taken only from the system group.
                let _ = self.current_map(deadline).await;
            }
        }
        (!news.halted).then_some(round_trip)
    }

    async fn neighbours(&self, map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let linked = self.node.workers.on_all(|driver| driver.look(|host, _| host.peers())).await;
        let mut neighbours: BTreeSet<NodeId> = linked.into_iter().flatten().collect();
        let home = active(map, self.node.id.region);
        let rank =
            home.binary_search(&self.node.id).unwrap_or(usize::from(self.node.id.number) % home.len().max(1));
        let tree = [rank, rank.saturating_sub(1) / 2, 2 * rank + 1, 2 * rank + 2];
        neighbours.extend(tree.iter().filter_map(|&rank| home.get(rank)));
        for region in self.node.quorum().others(self.node.id.region) {
            if !neighbours.iter().any(|peer| peer.region == region && !map.is_gone(*peer)) {
                let abroad = active(map, region);
                neighbours.extend(abroad.get(rank % abroad.len().max(1)));
            }
        }
        neighbours.into_iter().filter(|&peer| peer != self.node.id && !map.is_gone(peer))
    }

    /// The next nodes in the region's ring that have shards, up to the first that answered.
    fn watched(&self, map: &ClusterMap, silence: &Silence) -> Vec<NodeId> {
        let places = map.shards().map(|shard| map.place(shard, self.node.id.region));
        let numbers: BTreeSet<u16> =
            places.flat_map(|place| [place.holder, place.rightful(), place.wanted]).collect();
        let (before, after) = (numbers.range(..self.node.id.number), numbers.range(self.node.id.number..));
        let ring = after.chain(before).map(|&number| NodeId { number, ..self.node.id });
        let mut watched = Vec::new();
        for peer in ring.filter(|&peer| peer != self.node.id && !map.is_gone(peer)).take(OUTAGE) {
            watched.push(peer);
            if !silence.contains_key(&peer) {
                break;
            }
        }
        watched
    }

    /// Has a node drained that has been silent for `rebuild_after_s`. That writes nothing off, so it needs no
    /// look at the health of the shards: each replica waits for a majority in good standing before it changes hands.
    ///
    /// A node of another region gives the order, after it has tried the suspect itself, so that a
    /// fault on our side alone moves nothing.
    async fn rebuild_the_silent(&self, watched: &[NodeId], silence: &Silence) {
        let delay = self.node.config.rebuild_after_s;
        if delay == 0 || watched.iter().filter(|peer| silence.contains_key(peer)).count() >= OUTAGE {
            return;
        }
        let map = self.map();
        let Some(&suspect) =
            watched.iter().find(|peer| silence.get(peer).is_some_and(|&rounds| rounds > delay))
        else {
            return;
        };
        let Some(judge) = self
            .neighbours(&map)
            .await
            .find(|peer| peer.region != self.node.id.region && !silence.contains_key(peer))
        else {
            return;
        };
        let node = self.node.directory.name(suspect);
        let order = ControlRequest::Manage(Command::Rebuild { node: node.clone() });
        match self.ask::<Result<Progress, Error>>(judge, order, Instant::now() + GOSSIP_TIMEOUT).await {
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

fn active(map: &ClusterMap, region: RegionId) -> Vec<NodeId> {
    map.region(region).iter().filter(|member| member.role == Role::Active).map(|member| member.id).collect()
}
