//! Reads at this node's own replicas. The worker that owns the group asks the protocol when the applied state will
//! do, takes a view of that state, and answers from it (see `evaluate`) once other replicas have confirmed that state.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use quorate_admission::{Class, Request};
use quorate_entity::Reply;
use quorate_protocol::{Answer, Footprint, Freshness, GroupId, IfAlone, Partition, ReplicaStatus, Slot};
use quorate_storage::{Reach, View};

use crate::evaluate::{Evaluation, LARGE_REPLY};
use crate::snapshots::Reader;
use crate::turns::Place;
use crate::{AttemptError, Consistency, Driver, ReadRequest, ReadResult, SnapshotId, SnapshotUse, Worker};

impl Worker {
    /// Reads at this node's replica, on whichever worker owns the group. It may be dropped at any time.
    pub async fn read(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let partition = self.options().partition_of(request.group);
        if let Some(result) =
            self.driver(partition).while_here(pin!(self.read_checked(request, deadline))).await
        {
            return result;
        }
        let request = request.clone();
        let read = move |worker: Rc<Worker>| async move {
            let handoff = Request::new(Class::Handoff, request.read.tenant()).costing(1).by(deadline);
            drop(worker.admission().admit(handoff).await?);
            worker.read_checked(&request, deadline).await
        };
        self.shared.owners.call(partition, read).await
    }

    /// Lets a snapshot of this node's go before it expires.
    pub fn drop_snapshot(&self, snapshot: SnapshotId) {
        self.shared.owners.run(self.partition_in(snapshot), move |worker, driver| {
            let turn = worker.snapshots.borrow_mut().release(snapshot.number);
            if let Some((group, turn)) = turn {
                driver.act(|host, now| host.leave_turn(now, group, turn));
            }
        });
    }

    /// Lets a snapshot of this node's go, and returns whether it was still kept. If so, its copy has not been stopped.
    pub async fn take_snapshot(&self, snapshot: SnapshotId) -> bool {
        self.shared
            .owners
            .ask(self.partition_in(snapshot), move |driver| driver.take_snapshot(snapshot.number))
            .await
    }

    /// A client may have made the id up.
    fn partition_in(&self, snapshot: SnapshotId) -> Partition {
        Partition(snapshot.partition.0 % self.options().partitions)
    }

    /// A bit may have flipped in the request while it waited, here or at the node that has sent it.
    async fn read_checked(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let mut result = match request.consistency {
            Consistency::Provisional(_) => Box::pin(self.read_provisionally(request, deadline)).await?,
            _ => self.read_own_group(request, deadline).await?,
        };
        if self.may_follow_lost_writes(request.group, &request.read, &result.0) {
            result.0 = result.0.out_of_range(&request.read);
        }
        request.is_sound().then_some(result).ok_or(AttemptError::Elsewhere)
    }

    /// Whether a read asks for the changes since a version that an operator may have taken back.
    pub(crate) fn may_follow_lost_writes(
        &self,
        group: GroupId,
        read: &quorate_entity::Read,
        reply: &Reply,
    ) -> bool {
        let Some(known) = read.follows_from() else { return false };
        let shard = group.shard(self.options().protocol.shards);
        let salvage =
            self.driver(self.options().partition_of(group)).look(|host, _| host.replica(shard)?.salvage);
        self.shared
            .directory
            .map()
            .breaks()
            .is_none_or(|it| it.doubt((shard, salvage), group, known, reply.version))
    }

    pub(crate) async fn read_own_group(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let (&ReadRequest { group, ref consistency, ref snapshot, ref read, .. }, admission) =
            (&**request, self.admission());
        let (tenant, partition) = (read.tenant(), self.options().partition_of(group));
        self.meters.borrow_mut().reads += 1;
        if admission.debt(Class::HeavyRead, tenant).is_some() {
            admission.admit(Request::new(Class::HeavyRead, tenant).by(deadline)).await?;
        }
        if let SnapshotUse::Reuse(id) = *snapshot {
            // Every waiting read would otherwise have room for this, and outgrow its charge (bug 1084).
            return Box::pin(self.read_kept(request, id, deadline)).await;
        }
        self.check_in_service()?;
        let lags_more =
            |lag| !self.driver(partition).look(|host, _| host.lags_at_most(crate::boot_clock(), group, lag));
        let consistency =
            if request.max_lag.is_some_and(lags_more) { &Consistency::Newest } else { consistency };
        if *consistency != Consistency::Snapshot {
            self.check_majority(group)?;
        }
        if let Consistency::ForUpdate(_) = consistency {
            // A refused commit wastes its transaction, so the transaction waits for its commit's admission here.
            admission.admit(Request::new(Class::Commit, tenant).costing(crate::commit::FIXED_COST)).await?;
        }
        let freshness = match consistency {
            &Consistency::At(time) => Some(Freshness::Closed(time)),
            Consistency::Current
            | Consistency::Newest
            | Consistency::Closing(_)
            | Consistency::Reached(_) => {
                Some(if request.is_visiting { Freshness::Visiting } else { Freshness::Current })
            }
            Consistency::ForUpdate(_) => Some(Freshness::ForUpdate),
            Consistency::Provisional(_) => Some(Freshness::Provisional),
            Consistency::Snapshot => None,
        };
        let driver = self.driver(partition);
        let (deletions, stops) = (driver.deletions(), driver.stops(group));
        if let Some(Freshness::Closed(time)) = freshness {
            Box::pin(self.close_for(group, time, deadline)).await?;
        }
        // This is asked before the replica catches up, since the slots that it hears of later may be below a later time.
        let mut holds_until = self.closed_for(group, freshness);
        let place = self.place_for(request, deadline);
        // Later reads may look at anything in a kept snapshot, so it may skip no write in flight.
        let skips_none = *snapshot == SnapshotUse::Keep
            || *consistency == Consistency::Newest
            || consistency.past().is_some();
        let footprint = || if skips_none { Footprint::Everything } else { read.footprint() };
        let answer = match freshness {
            Some(freshness) => {
                let reads = footprint();
                let stamp = || quorate_transport::stamp_by_boot_clock(request.stamp_at(self.options().me));
                let fresh = driver
                    .ask(None, |host, now, ticket| host.read(now, ticket, group, freshness, reads, stamp()));
                match &place {
                    Some(place) => Box::pin(place.wait_beside(fresh)).await,
                    None => fresh.await,
                }
            }
            None if self.holds_data(driver, group) => Answer::Readable,
            None => Answer::Elsewhere,
        };
        if answer != Answer::Readable {
            return Err(self.explain(group, answer));
        }
        if let Consistency::Closing(time) = *consistency {
            Box::pin(self.close_and_apply(group, time, footprint(), deadline)).await?;
        }
        // Nothing that has been read may leave before other replicas have confirmed the state that it shows. A snapshot
        // read that nobody can confirm is given an earlier view to read instead.
        let if_alone = if freshness.is_some() { IfAlone::Wait } else { IfAlone::Tell };
        let is_same_copy = &|| driver.deletions() == deletions && driver.stops(group) == stops;
        let confirm = async |slot| match driver
            .ask(None, |host, now, ticket| host.confirm(now, ticket, group, slot, if_alone))
            .await
        {
            Answer::Readable | Answer::Unconfirmed { .. } if !is_same_copy() => Err(AttemptError::Elsewhere),
            Answer::Readable => Ok(None),
            Answer::Unconfirmed { first, last } => Ok(Some(first..=last)),
            refusal => Err(self.explain(group, refusal)),
        };
        // A transaction needs a view for its later reads, so it takes no answer that the store has kept.
        if *snapshot != SnapshotUse::Keep
            && consistency.past().is_none()
            && let Some((mut reply, head)) = self.shared.store.cached_listing(group, read)
        {
            if reply.body.len() > LARGE_REPLY {
                reply.body = Box::pin(self.count_reply(tenant, reply.body)).await?;
            }
            if confirm(head.applied).await?.is_none() {
                reply.holds_until = if reply.is_unfinished { 0 } else { holds_until };
                return Ok((reply, None));
            }
        }
        let (mut unread, rests_on) = match consistency.past() {
            Some(time) => Box::pin(self.view_at(request, time, deadline))
                .await
                .map(|(view, slot)| (Ok(view), Some(slot)))?,
            None => (self.shared.store.view(group, Reach::Memory), None),
        };
        let mut heeds_intents = freshness.is_some() && rests_on.is_none();
        let (mut reply, mut view) = loop {
            let (reply, view) = match self.evaluate(request, unread, deadline)? {
                Evaluation::Done(reply, view) => (reply, view),
                Evaluation::Pending(pending) => pending.await?,
            };
            // A transaction's later reads rely on its view, whatever has become of this reply.
            let may_be_locked =
                *snapshot == SnapshotUse::Keep || (reply.is_unfinished && !reply.is_other_state);
            let may_wait = std::mem::take(&mut heeds_intents) && may_be_locked;
            if !may_wait || !Box::pin(self.outwait(&view, &footprint(), request.heed())).await? {
                break (reply, view);
            }
            unread = self.shared.store.view(group, Reach::Memory);
        };
        if let Some(confirmed) = confirm(rests_on.unwrap_or(view.head().applied)).await? {
            if request.max_lag.is_some() {
                return Err(AttemptError::Elsewhere);
            }
            drop(reply);
            holds_until = 0;
            (reply, view) =
                Box::pin(self.read_earlier(request, view, confirmed, is_same_copy, deadline)).await?;
        }
        if view.group() != request.group {
            return Err(AttemptError::Elsewhere);
        }
        if let Some(time) = consistency.past() {
            holds_until = holds_until.min(time);
        } else if reply.is_unfinished
            && let Some(intent) = Box::pin(self.intent_in(&view)).await?
            && intent.may_commit_by(holds_until)
        {
            holds_until = intent.version - 1;
        }
        reply.holds_until = holds_until;
        let reader = match snapshot {
            SnapshotUse::Keep => Some(Reader::Transaction),
            SnapshotUse::KeepIfUnfinished => reply.unfinished.map(|_| Reader::Query),
            _ => None,
        };
        let kept = reader.map(|reader| SnapshotId {
            node: self.options().me,
            partition,
            number: self.snapshots.borrow_mut().keep(
                (view, holds_until),
                tenant,
                reader,
                place.map(Place::keep),
            ),
        });
        Ok((reply, kept))
    }

    /// Reads a snapshot that this worker has kept.
    async fn read_kept(
        &self,
        request: &Arc<ReadRequest>,
        id: SnapshotId,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let (view, holds_until) =
            self.snapshots.borrow_mut().view(id.number, request.group).ok_or(AttemptError::SnapshotLost)?;
        let mut reply = match self.evaluate(request, Ok(view), deadline)? {
            Evaluation::Done(reply, _) => reply,
            Evaluation::Pending(pending) => pending.await?.0,
        };
        self.snapshots.borrow_mut().note_batch(id.number, reply.expects_more());
        reply.holds_until = holds_until;
        Ok((reply, Some(id)))
    }

    /// Reads the last confirmed state instead of the `newest`. `confirmed` is what the protocol knows to be confirmed of this copy.
    async fn read_earlier(
        &self,
        request: &Arc<ReadRequest>,
        newest: View,
        confirmed: RangeInclusive<Slot>,
        is_same_copy: impl Fn() -> bool,
        deadline: Instant,
    ) -> Result<(Reply, View), AttemptError> {
        let driver = self.driver(self.options().partition_of(request.group));
        let last = Some(*confirmed.end()).filter(|_| !confirmed.is_empty());
        let slots = [newest.head().applied, last.unwrap_or(Slot(0))];
        let found = driver.earlier_views().find(&newest, last);
        let view = match found {
            Some(view) => view,
            None => {
                let (store, asked) =
                    (self.shared.store.clone(), Request::new(Class::MediumRead, request.read.tenant()));
                let making = self
                    .run_in_background(asked.by(deadline), move |_| store.last_confirmed(&newest, slots[1]));
                let view =
                    self.or_fail(making.await?)?.ok_or(AttemptError::Elsewhere)?.reaching(Reach::Memory);
                if !is_same_copy() {
                    return Err(AttemptError::Elsewhere);
                }
                let view = driver.earlier_views().keep_made(view, slots).ok_or(AttemptError::Elsewhere)?;
                for index in 0..self.workers.workers() {
                    self.workers.post(index, |worker| worker.snapshots.borrow_mut().make_room(0));
                }
                view
            }
        };
        let answer = match self.evaluate(request, Ok(view), deadline)? {
            Evaluation::Done(reply, view) => (reply, view),
            Evaluation::Pending(pending) => pending.await?,
        };
        is_same_copy().then_some(answer).ok_or(AttemptError::Elsewhere)
    }

    /// An empty group is a committed prefix too, but hardly what a user of a blank replica, or of a lost group, expects.
    fn holds_data(&self, driver: &Driver, group: GroupId) -> bool {
        let shard = group.shard(self.options().protocol.shards);
        let (status, has_copy) =
            driver.look(|host, _| (host.status(shard), host.stop(group).is_none() && !host.lacks(group)));
        !self.shared.failure.has_happened()
            && has_copy
            && matches!(status, Some(ReplicaStatus::Good | ReplicaStatus::Recovering { blank: false }))
    }
}
