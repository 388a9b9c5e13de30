//! The task that makes this node's seats match the map, by the rules in [`moves`](super::moves).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{Mandate, NodeId, Shard};

use super::moves::{Step, has_been_succeeded};
use crate::{ClusterMap, Error, Node, Place, SYSTEM_GROUP};

const EVERY: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(10);
/// A successor that does not answer this quickly is asked again in the next round.
const SUCCESSORS_ANSWER_WITHIN: Duration = Duration::from_millis(500);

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
            let is_moving = map.shards().any(|shard| is_involved(map.place(shard, self.id.region)));
            tokio::time::sleep(if is_moving { EVERY } else { 5 * EVERY }).await;
        }
    }

    async fn follow(&self, map: &ClusterMap) -> Result<(), Error> {
        let me = self.id;
        let (mut leaving, mut obsolete, mut due) = (Vec::new(), Vec::new(), Vec::new());
        self.driver.act(|host, now| {
            for shard in map.shards() {
                let seat = host.seat(shard);
                match map.step(shard, me, seat.as_ref()) {
                    Step::Stay => {}
                    Step::Resume => host.acquire(now, shard, map.contacts(shard), Mandate::Resume),
                    Step::Leave => {
                        host.renounce(shard);
                        leaving.push(shard);
                    }
                    Step::Discard => obsolete.push(shard),
                    step @ (Step::Take(_) | Step::Arrive | Step::Reclaim) => due.push((shard, step)),
                }
                if seat.is_some() {
                    host.introduce(now, shard, map.contacts(shard));
                }
            }
        });
        obsolete.into_iter().for_each(|shard| self.driver.release(shard));
        self.leave(map, &leaving).await;
        if due.is_empty() && map.claimable(me).is_empty() {
            return Ok(());
        }

        self.change_map(Instant::now() + PATIENCE, |map| {
            map.advance(me, &due);
            Ok(())
        })
        .await?;
        // Only a map that was current a moment ago may send us after another node's seat.
        let map = self.map();
        self.driver.act(|host, now| {
            for shard in map.shards() {
                if let Step::Take(mandate) = map.step(shard, me, host.seat(shard).as_ref()) {
                    host.acquire(now, shard, map.contacts(shard), mandate);
                }
            }
        });
        Ok(())
    }

    /// Deletes those of the shards whose holder says that it has the seat, and is in good standing.
    async fn leave(&self, map: &ClusterMap, shards: &[Shard]) {
        let holder = |shard: Shard| map.holders(shard)[self.id.region.index()];
        let holders: BTreeSet<NodeId> = shards.iter().map(|&shard| holder(shard)).collect();
        let census = self.census(holders, SUCCESSORS_ANSWER_WITHIN).await;
        for &shard in shards {
            let seats = self.driver.look(|host, _| host.seat(shard)).zip(census.seat(holder(shard), shard));
            if seats.is_some_and(|(own, holder)| has_been_succeeded(&own, holder)) {
                self.driver.release(shard);
            }
        }
    }

    /// The map's own shard may be unable to recover until this node sits in it. So there, a copy of the
    /// map that may be stale is enough to displace a retired node, since no later map can bring that one back.
    fn help_the_map_back(&self) {
        let (map, shard) = (self.map(), self.shard_of(SYSTEM_GROUP));
        if map.heir(shard, self.id.region) == self.id {
            self.driver.act(|host, now| {
                let seat = host.seat(shard);
                let mandate = match map.mandate(shard, self.id, seat.as_ref()) {
                    Some(replace @ Mandate::Replace(_)) => replace,
                    // An empty seat finds out whether the peers' tables name it already.
                    _ if seat.is_none() => Mandate::Resume,
                    _ => return,
                };
                host.acquire(now, shard, map.contacts(shard), mandate);
            });
        }
    }
}
