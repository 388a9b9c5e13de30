//! The four steps of a read, with the conditions that make its answer safe.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use quorate_entity::{Read, Reply};
use quorate_protocol::{
    self as protocol, Answer, Freshness, GroupId, Head, Host, ReadStamp, ReplicaStatus, Slot, Ticket,
};
use quorate_storage::{Error, Reach, View};
use quorate_transport::stamp_by_boot_clock;

use super::plan::ReadPlan;
use crate::turns::Place;
use crate::{AttemptError, Driver, ReadRequest, Worker};

/// One read at the worker that owns its group.
pub struct Reading<'a> {
    pub worker: &'a Worker,
    pub driver: &'a Driver,
    pub group: GroupId,
    pub read: &'a Read,
    pub plan: ReadPlan,
}

/// Names the group's copy on this disk. It changes if that is stopped or deleted, after which a confirmation may be another copy's.
#[derive(Clone, Copy, PartialEq)]
pub struct CopyMark([u32; 2]);

/// What a read has waited for.
pub struct Waited<'a> {
    /// The copy that it had when it began to wait.
    pub copy: CopyMark,
    /// A closed time, up to which the group has every entry applied.
    pub closed: u64,
    /// Its transaction's turn, if the entities are contended.
    pub place: Option<Place<'a>>,
}

impl<'a> Reading<'a> {
    pub fn copy(&self) -> CopyMark {
        CopyMark([self.driver.deletions(), self.driver.stops(self.group)])
    }

    /// The question of step 1: does the applied state have every write that this read must show?
    pub fn is_fresh(
        &self,
        freshness: Freshness,
        stamp: ReadStamp,
    ) -> impl FnOnce(&mut Host, protocol::Instant, Ticket) {
        let (group, reads) = (self.group, self.plan.footprint(self.read));
        move |host, now, ticket| host.read(now, ticket, group, freshness, reads, stamp_by_boot_clock(stamp))
    }

    /// The question of step 4: have other replicas confirmed the state after this slot?
    pub fn is_confirmed(&self, slot: Slot) -> impl FnOnce(&mut Host, protocol::Instant, Ticket) {
        let (group, if_alone) = (self.group, self.plan.if_alone());
        move |host, now, ticket| host.confirm(now, ticket, group, slot, if_alone)
    }

    /// Step 1. Waits until the applied state will do.
    pub async fn wait(&self, request: &ReadRequest, deadline: Instant) -> Result<Waited<'a>, AttemptError> {
        let (&Reading { worker, group, .. }, copy) = (self, self.copy());
        if let Some(Freshness::Closed(time)) = self.plan.freshness {
            Box::pin(worker.close_for(group, time, deadline)).await?;
        }
        // This is asked before the replica catches up, since the slots that it hears of later may be below a later time.
        let closed = worker.closed_for(group, self.plan.freshness);
        let place = worker.place_for(request, deadline);
        let answer = match self.plan.freshness {
            Some(freshness) => {
                let fresh =
                    self.driver.ask(None, self.is_fresh(freshness, request.stamp_at(worker.options().me)));
                match &place {
                    Some(place) => Box::pin(place.wait_beside(fresh)).await,
                    None => fresh.await,
                }
            }
            None if self.holds_data() => Answer::Readable,
            None => Answer::Elsewhere,
        };
        if answer != Answer::Readable {
            return Err(worker.explain(group, answer));
        }
        if let Some(time) = self.plan.closing {
            Box::pin(worker.close_and_apply(group, time, self.plan.footprint(self.read), deadline)).await?;
        }
        Ok(Waited { copy, closed, place })
    }

    /// An empty group is a committed prefix too, but hardly what a user of a blank replica, or of a lost group, expects.
    fn holds_data(&self) -> bool {
        let (group, shard) = (self.group, self.group.shard(self.worker.options().protocol.shards));
        let (status, has_copy) = self
            .driver
            .look(|host, _| (host.status(shard), host.stop(group).is_none() && !host.lacks(group)));
        !self.worker.shared.failure.has_happened()
            && has_copy
            && matches!(status, Some(ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false }))
    }

    /// A reply that the store has kept, with the head of its state. It stands for steps 2 and 3.
    pub fn kept_reply(&self) -> Option<(Reply, Head)> {
        self.plan
            .takes_a_kept_reply()
            .then(|| self.worker.shared.store.cached_listing(self.group, self.read))?
    }

    /// Step 2 for the present state. If that needs the disk, step 3 takes it in the background.
    pub fn present_view(&self) -> Result<View, Error> {
        self.worker.shared.store.view(self.group, Reach::Memory)
    }

    /// Step 3. Evaluates the read in a view. If that has an intent for which the read must wait, it does, and takes another view.
    pub async fn answer(
        &self,
        request: &Arc<ReadRequest>,
        mut view: Result<View, Error>,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let mut heeds_intents = self.plan.heeds_intents();
        loop {
            let (reply, read) = self.worker.evaluate(request, view, deadline)?.await?;
            // A transaction's later reads rely on its view, whatever has become of this reply.
            let may_be_locked = self.plan.lends_its_view || (reply.is_unfinished && !reply.is_other_state);
            let may_wait = std::mem::take(&mut heeds_intents) && may_be_locked;
            if !may_wait
                || !Box::pin(self.worker.outwait(&read, &self.plan.footprint(self.read), request.heed()))
                    .await?
            {
                return Ok((reply, read));
            }
            view = self.present_view();
        }
    }

    /// Step 4. Nothing may leave before other replicas have confirmed the state that it shows, which is this `copy`'s after `slot`.
    /// A snapshot read that nobody can confirm gets the slots that are known to be confirmed instead.
    pub async fn confirm(
        &self,
        copy: CopyMark,
        slot: Slot,
    ) -> Result<Option<RangeInclusive<Slot>>, AttemptError> {
        match self.driver.ask(None, self.is_confirmed(slot)).await {
            Answer::Readable | Answer::Unconfirmed { .. } if self.copy() != copy => {
                Err(AttemptError::Elsewhere)
            }
            Answer::Readable => Ok(None),
            Answer::Unconfirmed { first, last } => Ok(Some(first..=last)),
            refusal => Err(self.worker.explain(self.group, refusal)),
        }
    }

    /// Until when a reply holds, if the group has every entry up to a `closed` time. An intent in its view may commit before that.
    pub async fn holds_until(&self, reply: &Reply, view: &View, closed: u64) -> Result<u64, AttemptError> {
        if let Some(time) = self.plan.past {
            return Ok(closed.min(time));
        }
        let intent = if reply.is_unfinished { Box::pin(self.worker.intent_in(view)).await? } else { None };
        Ok(intent.filter(|it| it.may_commit_by(closed)).map_or(closed, |it| it.version - 1))
    }
}
