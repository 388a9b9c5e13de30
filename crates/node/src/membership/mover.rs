//! The task that makes this node's replicas match the map, by the rules in [`quorate_cluster`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::{ClusterMap, Place, SYSTEM_GROUP, Step, has_been_succeeded};
use quorate_protocol::{Host, Mandate, NodeId, Shard};
use quorate_turn::chores;
use quorate_worker::Driver;

use super::Membership;
use crate::Error;
use crate::backup::BeforeMoves;

const STEP_EVERY: Duration = Duration::from_millis(200);
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A successor that does not answer this quickly is asked again in the next round.
const SUCCESSORS_ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// The moves that a node has claimed together. The next ones wait until these have ended, and for as long again.
///
/// A query of all shards goes abroad while any of its region's replicas is vacant. Without rounds, one nearly always is while
/// small shards move. `journal/membership/queries-while-shards-move.md` has the trials.
struct Round {
    began: Instant,
    lasts: Duration,
}

impl Round {
    /// A shard that takes longer is large or stuck, and is vacant for little of that time.
    const LONGEST: Duration = Duration::from_secs(2);

    fn goes_on(&mut self, due: &[(Shard, Step)]) -> bool {
        if is_moving_in(due) {
            self.lasts = Self::LONGEST.min(2 * self.began.elapsed() + STEP_EVERY);
        }
        self.began.elapsed() < self.lasts
    }
}

fn is_moving_in(due: &[(Shard, Step)]) -> bool {
    due.iter().any(|(_, step)| matches!(step, Step::Take(Mandate::Move(_))))
}

impl Membership {
    pub(super) async fn keep_replicas(self: Arc<Self>) {
        let (mut round, mut backup) = (None, BeforeMoves::default());
        while !self.node.workers.failure().has_happened() {
            let map = self.map();
            if chores::note("moving shards", self.follow(&map, &mut round, &mut backup).await).is_none() {
                self.help_the_map_back().await;
            }
            let is_involved = |place: Place| {
                [place.holder, place.rightful(), place.wanted].contains(&self.node.id.number)
                    && !place.is_settled_at(self.node.id.number)
            };
            let is_moving = map.shards().any(|shard| is_involved(map.place(shard, self.node.id.region)));
            tokio::time::sleep(if is_moving { STEP_EVERY } else { 5 * STEP_EVERY }).await;
        }
    }

    async fn follow(
        &self,
        map: &Arc<ClusterMap>,
        round: &mut Option<Round>,
        backup: &mut BeforeMoves,
    ) -> Result<(), Error> {
        let (me, own_map) = (self.node.id, map.clone());
        let steps = self.node.workers.on_all(move |driver| take_easy_steps(driver, &own_map, me)).await;
        let (leaving, due): (Vec<_>, Vec<_>) =
            steps.into_iter().flatten().partition(|(_, step)| *step == Step::Leave);
        self.leave(map, leaving.into_iter().map(|(shard, _)| shard).collect()).await;
        if round.as_mut().is_some_and(|round| round.goes_on(&due)) {
            return Ok(());
        }
        if due.is_empty() && map.claimable(me).is_empty() && self.due_epoch(map).await.is_none() {
            return Ok(());
        }

        loop {
            self.change_map(Instant::now() + MAP_CHANGE_TIMEOUT, |map| {
                map.advance(me, &due);
                Ok(())
            })
            .await?;
            if !backup.save(self, me).await {
                break;
            }
        }
        // Only a map that was current a moment ago may send us after another node's replica.
        let map = self.map();
        let take = move |driver: &Driver| {
            driver.act(|host, now| {
                for shard in map.shards().filter(|&shard| driver.covers(shard)) {
                    if let Step::Take(mandate) = map.step(shard, me, host.replica(shard).as_ref()) {
                        host.acquire(now, shard, map.contacts(shard), mandate);
                    }
                }
            })
        };
        self.node.workers.on_all(take).await;
        *round = (!is_moving_in(&due)).then(|| Round { began: Instant::now(), lasts: Duration::ZERO });
        Ok(())
    }

    /// Deletes those of the shards whose holder says that it has taken them over, and is in good standing.
    async fn leave(&self, map: &ClusterMap, shards: Vec<Shard>) {
        let holder = |shard: Shard| map.holders(shard)[self.node.id.region.index()];
        let holders: BTreeSet<NodeId> = shards.iter().map(|&shard| holder(shard)).collect();
        let census = self.census(holders, SUCCESSORS_ANSWER_WITHIN).await;
        for shard in shards {
            let Some(&successor) = census.replica(holder(shard), shard) else { continue };
            let is_saved = self.partings.has_ended(map, shard, &successor);
            let delete = move |driver: &Driver| {
                let own = driver.look(|host, _| host.replica(shard));
                let is_succeeded = own.is_some_and(|own| has_been_succeeded(&own, &successor));
                if is_succeeded && is_saved {
                    driver.delete_shard(shard);
                }
                is_succeeded
            };
            if self.node.workers.on_shard(shard, delete).await && !is_saved {
                self.partings.begin(shard, &successor);
            }
        }
    }

    /// The map's own shard may be unable to recover until this node has a replica of it. So there, a copy of the
    /// map that may be stale is enough to displace a retired node, since no later map can bring that one back.
    async fn help_the_map_back(&self) {
        let (map, shard, me) = (self.map(), self.shard_of(SYSTEM_GROUP), self.node.id);
        if map.heir(shard, me.region) != me {
            return;
        }
        let acquire = move |host: &mut Host, now| {
            let replica = host.replica(shard);
            let mandate = match map.mandate(shard, me, replica.as_ref()) {
                Some(replace @ Mandate::Replace(_)) => replace,
                // An empty replica finds out whether the peers' tables name it already.
                _ if replica.is_none() => Mandate::Resume,
                _ => return,
            };
            host.acquire(now, shard, map.contacts(shard), mandate);
        };
        self.node.workers.on_shard(shard, |driver| driver.act(acquire)).await;
    }
}

/// Takes the steps of one partition that need no other node's word, and returns the others.
fn take_easy_steps(driver: &Driver, map: &ClusterMap, me: NodeId) -> Vec<(Shard, Step)> {
    let mut steps = Vec::new();
    driver.act(|host, now| {
        // A node that the peers' tables name answers for the shard, even if the map has passed it over.
        for shard in host.take_summons() {
            if driver.covers(shard) && host.status(shard).is_none() {
                host.acquire(now, shard, map.contacts(shard), Mandate::Resume);
            }
        }
        for shard in map.shards().filter(|&shard| driver.covers(shard)) {
            let replica = host.replica(shard);
            match map.step(shard, me, replica.as_ref()) {
                Step::Stay => {}
                Step::Resume => host.acquire(now, shard, map.contacts(shard), Mandate::Resume),
                Step::Leave => {
                    host.renounce(shard);
                    steps.push((shard, Step::Leave));
                }
                step => steps.push((shard, step)),
            }
            if replica.is_some() {
                host.introduce(now, shard, map.contacts(shard));
            }
        }
    });
    steps
        .extract_if(.., |(_, step)| *step == Step::Discard)
        .for_each(|(shard, _)| driver.delete_shard(shard));
    steps
}
