//! Making this node's seats match the map.
//!
//! A node that should get a shard claims it in the map, takes the seat by the recovery procedure,
//! and then records that it holds it. A live seat is claimed only while no other seat of that shard
//! is changing hands, and since claims are transactions, two regions can never both think so.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{Host, Mandate, NodeId, Seat, Shard, Standing};

use crate::{ClusterMap, Error, Node};

const EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(10);
/// A claim holds up the shard's moves in other regions, and each costs a transaction.
const MOST_CLAIMS: usize = 16;

impl Node {
    pub(crate) async fn keep_seats(self: Arc<Self>) {
        let mut changes = self.directory.changes();
        let mut new_address = self.config.advertised();
        while !self.driver.is_halted() {
            let map = changes.borrow_and_update().clone();
            if let Err(error) = self.follow(&map).await {
                tracing::debug!(%error, "cannot change the map now");
            }
            if let Some(address) = &new_address
                && self.enrol(&self.config.name, self.id.seat, address).await.is_ok()
            {
                new_address = None;
            }
            tokio::time::sleep(EVERY).await;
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
                } else if place.holder == me.number && standing.is_none() {
                    // Also when the seat is moving away, since a move waits for a healthy shard.
                    host.acquire(now, shard, map.holders(shard), Mandate::Resume);
                } else if place.rightful() != me.number {
                    unwanted.extend((standing.is_some() && place.holder != me.number).then_some(shard));
                } else {
                    match mandate(host, map, shard, me) {
                        Some(Mandate::Resume) => {
                            host.acquire(now, shard, map.holders(shard), Mandate::Resume)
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
                    host.acquire(now, shard, map.holders(shard), mandate);
                }
            }
        });
        Ok(())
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
        occupant if map.is_dead(occupant) => Some(Mandate::Replace(occupant)),
        occupant => Some(Mandate::Move(occupant)),
    }
}

impl ClusterMap {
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

    fn claimable(&self, me: NodeId) -> impl Iterator<Item = Shard> {
        let claimed =
            self.shards().filter(|&shard| self.place(shard, me.seat).incoming == Some(me.number)).count();
        let most = MOST_CLAIMS.max(self.places.len() / 32);
        self.shards().filter(move |&shard| self.may_claim(shard, me)).take(most.saturating_sub(claimed))
    }

    fn may_claim(&self, shard: Shard, me: NodeId) -> bool {
        let place = self.place(shard, me.seat);
        let is_lost = |seat: Seat| self.is_dead(self.holders(shard)[seat.index()]);
        let is_quiet = |seat: Seat| self.place(shard, seat).incoming.is_none() && !is_lost(seat);
        place.wanted == me.number
            && place.holder != me.number
            && place.incoming.is_none()
            && (is_lost(me.seat) || me.seat.others().all(is_quiet))
    }
}
