//! Making this node's seats match the map.
//!
//! A node that should get a shard claims it in the map, takes the seat by the recovery procedure,
//! and then records that it holds it. A live seat is claimed only while no other seat of that shard
//! is changing hands, and since claims are transactions, two regions can never both think so.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{Host, Mandate, NodeId, SEATS, Seat, Shard, Standing};

use crate::{ClusterMap, Error, Node, Place, SYSTEM_GROUP};

const EVERY: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(10);

impl Node {
    pub(crate) async fn keep_seats(self: Arc<Self>) {
        while !self.driver.is_halted() {
            let map = self.map();
            if let Err(error) = self.follow(&map).await {
                tracing::debug!(%error, "cannot change the map now");
                self.help_the_map_back();
            }
            let is_involved = |place: Place| {
                [place.holder, place.rightful(), place.wanted].contains(&self.id.number)
                    && !place.is_settled_at(self.id.number)
            };
            let is_moving = map.shards().any(|shard| is_involved(map.place(shard, self.id.seat)));
            tokio::time::sleep(if is_moving { EVERY } else { 5 * EVERY }).await;
        }
    }

    async fn follow(&self, map: &ClusterMap) -> Result<(), Error> {
        let me = self.id;
        let mut arrived = Vec::new();
        let mut unwanted = Vec::new();
        let mut contested = false;
        self.driver.act(|host, now| {
            for shard in map.shards() {
                let (place, standing) = (map.place(shard, me.seat), host.standing(shard));
                if standing == Some(Standing::Good) {
                    arrived.extend((place.incoming == Some(me.number)).then_some(shard));
                } else if place.holder == me.number && (standing.is_none() || place.rightful() != me.number) {
                    // Also when the seat is moving away, since a move waits for a healthy shard.
                    host.acquire(now, shard, map.contacts(shard), Mandate::Resume);
                } else if place.rightful() != me.number {
                    unwanted.extend((standing.is_some() && map.heir(shard, me.seat) != me).then_some(shard));
                } else {
                    match mandate(host, map, shard, me) {
                        Some(Mandate::Resume) => {
                            host.acquire(now, shard, map.contacts(shard), Mandate::Resume)
                        }
                        other => contested |= other.is_some(),
                    }
                }
            }
        });
        unwanted.into_iter().for_each(|shard| self.driver.release(shard));
        if !contested && arrived.is_empty() && map.claimable(me).next().is_none() {
            return Ok(());
        }

        self.change_map(Instant::now() + PATIENCE, |map| {
            map.advance(me, &arrived);
            Ok(())
        })
        .await?;
        // Only a map that was current a moment ago may send us after another node's seat.
        let map = self.map();
        self.driver.act(|host, now| {
            for shard in map.shards().filter(|&shard| map.place(shard, me.seat).rightful() == me.number) {
                if let Some(mandate) = mandate(host, &map, shard, me) {
                    host.acquire(now, shard, map.contacts(shard), mandate);
                }
            }
        });
        Ok(())
    }

    /// The map's own shard may be unable to recover until this node sits in it. So there, a copy of the
    /// map that may be stale is enough to displace a dead node, though never one that lives.
    fn help_the_map_back(&self) {
        let (map, shard) = (self.map(), self.shard_of(SYSTEM_GROUP));
        if map.heir(shard, self.id.seat) == self.id {
            self.driver.act(|host, now| {
                let against_the_dead =
                    mandate(host, &map, shard, self.id).filter(|it| matches!(it, Mandate::Replace(_)));
                host.acquire(now, shard, map.contacts(shard), against_the_dead.unwrap_or(Mandate::Resume));
            });
        }
    }
}

/// On what authority the rightful node may take a seat. `None` if another process with our own id
/// has superseded us, which we must not answer in kind.
fn mandate(host: &Host, map: &ClusterMap, shard: Shard, me: NodeId) -> Option<Mandate> {
    let by_table = host.table(shard).and_then(|table| table[me.seat.index()]).map(|holder| holder.node);
    let by_map = map.holders(shard)[me.seat.index()];
    match by_table.filter(|&node| node != me).unwrap_or(by_map) {
        occupant if occupant == me => {
            (host.standing(shard) != Some(Standing::Superseded)).then_some(Mandate::Resume)
        }
        occupant if map.is_retired(occupant) => Some(Mandate::Replace(occupant)),
        occupant => Some(Mandate::Move(occupant)),
    }
}

impl ClusterMap {
    /// The rightful node, or the one that is to claim the seat from it because it is dead.
    fn heir(&self, shard: Shard, seat: Seat) -> NodeId {
        let place = self.place(shard, seat);
        let rightful = NodeId { seat, number: place.rightful() };
        if self.is_retired(rightful) { NodeId { seat, number: place.wanted } } else { rightful }
    }

    /// Whom a recovering seat should ask. Two heirs are in no table yet, and may need each other.
    fn contacts(&self, shard: Shard) -> [NodeId; SEATS] {
        self.holders(shard)
            .map(|holder| if self.is_retired(holder) { self.heir(shard, holder.seat) } else { holder })
    }

    /// Records the moves that have finished, and claims the next.
    fn advance(&mut self, me: NodeId, arrived: &[Shard]) {
        for &shard in arrived {
            let place = self.place_mut(shard, me.seat);
            place.holder = place.incoming.take_if(|number| *number == me.number).unwrap_or(place.holder);
        }
        for shard in self.claimable(me).collect::<Vec<_>>() {
            self.place_mut(shard, me.seat).incoming = Some(me.number);
        }
    }

    /// A dead node's shards come first, and wait for nothing.
    fn claimable(&self, me: NodeId) -> impl Iterator<Item = Shard> {
        let place = move |shard| self.place(shard, me.seat);
        let is_lost = |shard, seat: Seat| self.is_retired(self.holders(shard)[seat.index()]);
        let is_quiet = move |shard, seat| self.place(shard, seat).incoming.is_none() && !is_lost(shard, seat);
        let due = move || {
            let is_due = move |place: Place| {
                place.wanted == me.number && place.holder != me.number && place.incoming.is_none()
            };
            self.shards().filter(move |&shard| is_due(place(shard)))
        };
        let moving = self
            .shards()
            .filter(|&shard| place(shard).incoming.is_some() && !is_lost(shard, me.seat))
            .count();

        let rebuilds = due().filter(move |&shard| is_lost(shard, me.seat));
        let moves = due().filter(move |&shard| Seat::ALL.into_iter().all(|seat| is_quiet(shard, seat)));
        let moves = moves.take(usize::from(self.moves_at_once).saturating_sub(moving));
        rebuilds.chain(moves)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::Command;
    use crate::cluster::testing::{cluster, enrol, name};

    fn incoming(map: &ClusterMap, shard: Shard) -> usize {
        Seat::ALL.into_iter().filter(|&seat| map.place(shard, seat).incoming.is_some()).count()
    }

    /// Ranges are aligned, so all five regions want to move the same shard. If they did so together,
    /// five empty seats would recover from each other.
    #[test]
    fn in_whatever_order_nodes_act_one_seat_of_a_shard_moves_at_a_time() {
        for seed in 0..50 {
            let (mut map, mut random) = (cluster(2, 24), SmallRng::seed_from_u64(seed));
            let nodes = enrol(&mut map, &Seat::ALL, 2..6);
            map.obey(&Command::Add { nodes }).unwrap();
            map.moves_at_once = 5;
            let members: Vec<NodeId> = map.members().map(|member| member.id).collect();
            for _ in 0..2000 {
                let arrived: Vec<Shard> = map.shards().filter(|_| rand::Rng::random(&mut random)).collect();
                map.advance(*members.choose(&mut random).unwrap(), &arrived);
                assert!(map.shards().all(|shard| incoming(&map, shard) <= 1));
                assert!(map.shards().map(|shard| incoming(&map, shard)).sum::<usize>() <= 5 * 5);
            }
            assert!(map.places.iter().flatten().all(|place| place.is_settled_at(place.wanted)));
        }
    }

    #[test]
    fn a_rebuild_waits_for_no_move_and_moves_wait_for_it() {
        let (mut map, [a, b, c, ..]) = (cluster(1, 1), Seat::ALL);
        enrol(&mut map, &Seat::ALL, 1..2);
        for seat in [a, c] {
            map.obey(&Command::Add { nodes: vec![name(seat, 1)] }).unwrap();
            map.obey(&Command::Drain { nodes: vec![name(seat, 0)] }).unwrap();
        }
        let heir = |seat| NodeId { seat, number: 1 };
        map.advance(heir(a), &[]);
        map.obey(&Command::Replace { node: name(b, 0), with: Some(name(b, 1)) }).unwrap();
        assert_eq!(map.claimable(heir(b)).count(), 1);
        map.advance(heir(a), &[Shard(0)]);
        assert_eq!(map.claimable(heir(c)).count(), 0);
    }
}
