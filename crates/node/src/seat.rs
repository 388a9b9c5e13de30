//! Reads and commits at this node's own seats.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::Either::{Left, Right};
use quorate_entity::{Outcome, Read, Reply};
use quorate_protocol::{
    Answer, Footprint, Freshness, GroupId, RegionSet, ReplicaStatus, Shard, Stop, Tenant, Txn,
};
use quorate_storage::Reach;

use crate::pacer::COMMIT_COST;
use crate::request::AttemptError;
use crate::{Consistency, Fare, Node, Pin, Pinning};

/// Clients that lose together and retry at once stay in step, and then only every other round has a winner.
const ABORT_JITTER: Duration = Duration::from_millis(40);
/// What a commit holds in the protocol beside its body.
const COMMIT_BYTES: usize = 2 << 10;
const REFUSE_AFTER: Duration = Duration::from_millis(150);
const CATCH_UP_STALLED: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl Node {
    pub(crate) async fn read_here(
        &self,
        group: GroupId,
        how: Consistency,
        pinning: Pinning,
        read: &Read,
        deadline: Instant,
    ) -> Result<(Reply, Option<Pin>), AttemptError> {
        self.wait_out_flood(read.tenant(), deadline).await?;
        if let Pinning::Reuse(pin) = pinning {
            let view = self.pins.view(pin.id, group).ok_or(AttemptError::PinLost)?;
            let (reply, _) = self.evaluate(group, Ok(view), read, deadline).await?;
            return Ok((self.count_reply(read, reply)?, Some(pin)));
        }
        self.check_in_service()?;
        if how == Consistency::ForUpdate {
            // A refused commit wastes its transaction, so the commit's turn is waited for here.
            self.wait_to_commit(read.tenant(), 0).await?;
        }
        let shard = self.shard_of(group);
        let tenure = self.driver.tenure(shard);
        let freshness = match how {
            Consistency::Current => Some(Freshness::Current),
            Consistency::ForUpdate if self.config.optimistic_reads => Some(Freshness::Optimistic),
            Consistency::ForUpdate => Some(Freshness::ForUpdate),
            Consistency::Snapshot => None,
        };
        if let Some(freshness) = freshness {
            // Later reads may look at anything in a pinned snapshot, so it may skip no write in flight.
            let reads =
                if matches!(pinning, Pinning::Take(_)) { Footprint::Everything } else { read.footprint() };
            match self.driver.ask(|host, now, ticket| host.read(now, ticket, group, freshness, reads)).await {
                Answer::Readable => {}
                refusal => return Err(self.miss(group, refusal)),
            }
        } else if !self.holds_data(group) {
            return Err(self.miss(group, Answer::Elsewhere));
        }
        let (reply, view) =
            self.evaluate(group, self.store.view(group, Reach::Memory), read, deadline).await?;
        let reply = self.count_reply(read, reply)?;
        if self.driver.tenure(shard) != tenure {
            return Err(AttemptError::Elsewhere);
        }
        let optimistic = freshness == Some(Freshness::Optimistic);
        let pin = match pinning {
            Pinning::Take(tenant) => {
                Some(Pin { node: self.id, id: self.pins.take(view, tenant), optimistic })
            }
            Pinning::None | Pinning::Reuse(_) => None,
        };
        Ok((reply, pin))
    }

    /// Counts the reply's memory until its body is dropped.
    pub(crate) fn count_reply(&self, read: &Read, reply: Reply) -> Result<Reply, AttemptError> {
        Ok(Reply {
            body: self.pools.count_reply(read.tenant(), reply.body).ok_or(AttemptError::OverShare)?,
            ..reply
        })
    }

    pub(crate) async fn commit_here(
        &self,
        group: GroupId,
        txn: Txn,
        fare: Fare,
        results: usize,
    ) -> Result<Bytes, AttemptError> {
        let is_over_share =
            self.driver.long_jobs.is_behind(txn.tenant, Instant::now()) || self.owes_for_outcomes(txn.tenant);
        if group != crate::SYSTEM_GROUP && is_over_share {
            // An instant refusal would only bring the commit back sooner.
            tokio::time::sleep(REFUSE_AFTER).await;
            return Err(AttemptError::OverShare);
        }
        let tenant = txn.tenant;
        let room = match txn.body.len() {
            bytes if bytes > self.large_entry => {
                Left(self.committing_large.admit(tenant, bytes).await.ok_or(AttemptError::Shed)?)
            }
            bytes => {
                Right(self.committing.admit(tenant, COMMIT_BYTES + bytes).ok_or(AttemptError::Overloaded)?)
            }
        };
        // Large requests were paced as they came in. Their full cost would keep hundreds of small ones out.
        let bytes = txn.body.len().min(self.large_entry);
        self.check_in_service()?;
        match fare {
            Fare::Due => self.wait_to_commit(tenant, bytes).await?,
            Fare::Paid => self.pacer.commits.charge(bytes as u64),
        }
        // The commit goes on if its caller leaves, so it keeps its room until it is answered.
        let driver = self.driver.clone();
        let answer = self.crew.see_through(async move {
            let _room = room;
            driver.ask(|host, now, ticket| host.commit(now, ticket, group, txn)).await
        });
        match answer.await {
            Answer::Decided(outcome) => {
                let outcome = self.fit_outcome(tenant, outcome, results);
                if let Ok(Outcome::Aborted { .. }) = Outcome::decode(&outcome) {
                    self.driver.act(|host, now| host.note_conflict(now, group));
                    tokio::time::sleep(ABORT_JITTER.mul_f64(rand::random())).await;
                }
                Ok(outcome)
            }
            refusal => Err(self.miss(group, refusal)),
        }
    }

    /// With catch-up turned off, nothing fetches a stale group until it is used. This uses all of a
    /// shard's, and returns when they are current, or when this node has stopped getting anywhere.
    pub async fn use_stale_groups(&self, shard: Shard) {
        if self.config.settings().catch_up_window > 0 {
            return;
        }
        let (mut stale, mut moved) = (0, Instant::now());
        while moved.elapsed() < CATCH_UP_STALLED && self.driver.act(|host, _| host.catch_up(shard)) {
            tokio::time::sleep(LOOK_EVERY).await;
            // Shards take turns at the window, so this one may have to wait while others move.
            let left = self.driver.look(|host, _| host.stale_groups());
            if left != stale {
                (stale, moved) = (left, Instant::now());
            }
        }
    }

    /// Has the group's replicas compare their histories, and repair whichever copy a majority contradicts.
    pub fn compare_replicas(&self, group: GroupId) {
        self.driver.act(|host, now| host.compare(now, group));
    }

    /// See [`Host::overrule`](quorate_protocol::Host::overrule).
    pub fn overrule(&self, group: GroupId) -> Option<RegionSet> {
        self.driver.act(|host, now| host.overrule(now, group))
    }

    fn miss(&self, group: GroupId, refusal: Answer) -> AttemptError {
        let is_stopped = || matches!(self.driver.look(|host, _| host.stop(group)), Some(Stop::Undecided(_)));
        if refusal == Answer::Elsewhere && is_stopped() { AttemptError::Stopped } else { refusal.into() }
    }

    fn check_in_service(&self) -> Result<(), AttemptError> {
        if self.stopping.load(Relaxed) { Err(AttemptError::Elsewhere) } else { Ok(()) }
    }

    async fn wait_to_commit(&self, tenant: Tenant, bytes: usize) -> Result<(), AttemptError> {
        self.pacer
            .commits
            .pass(tenant, COMMIT_COST + bytes as u64)
            .await
            .then_some(())
            .ok_or(AttemptError::Overloaded)
    }

    /// An empty group is a committed prefix too, but hardly what a user of a blank seat expects.
    fn holds_data(&self, group: GroupId) -> bool {
        let shard = self.shard_of(group);
        let (standing, stop) = self.driver.look(|host, _| (host.standing(shard), host.stop(group)));
        !self.driver.is_halted()
            && stop.is_none()
            && matches!(standing, Some(ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false }))
    }
}
