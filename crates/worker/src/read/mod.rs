//! Reads at this node's own replicas. The worker that owns the group makes a [plan](ReadPlan), and takes four steps (`steps.rs`):
//!
//! 1. It **waits** until the protocol says that the applied state will do.
//! 2. It takes a **view** of that state, or of an earlier one (`past.rs`).
//! 3. It **answers** from the view, on a thread that suits the work (see `evaluate`).
//! 4. It has other replicas **confirm** the state.
//!
//! A warm read takes the same steps if none of them has to wait (`warm.rs`).

mod past;
mod plan;
mod provisional;
mod steps;
mod warm;

pub use warm::WarmReply;

use std::ops::RangeInclusive;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use quorate_admission::{Class, Request};
use quorate_entity::Reply;
use quorate_protocol::{Freshness, GroupId, Partition, Slot, Turn};
use quorate_storage::{Reach, View};

use crate::snapshots::Reader;
use crate::turns::Place;
use crate::{
    AttemptError, Consistency, LARGE_REPLY, ReadRequest, ReadResult, SnapshotId, SnapshotUse, Worker,
};
use plan::ReadPlan;
use steps::{Reading, Waited};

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
            let handoff =
                Request::new(Class::Forwarded, request.read.tenant()).passing().costing(1).by(deadline);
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
        let result = match request.consistency {
            Consistency::Provisional(txn) => Box::pin(self.read_provisionally(request, txn, deadline)).await,
            _ => self.read_own_group(request, deadline).await,
        };
        crate::costs::note_read(
            self.options(),
            request.group,
            &request.read,
            result.as_ref().ok().map(|it| &it.0),
        );
        let mut result = result?;
        if self.may_follow_lost_writes(request.group, &request.read, &result.0) {
            result.0 = result.0.out_of_range(&request.read);
        }
        request.is_sound().then_some(result).ok_or(AttemptError::Elsewhere)
    }

    /// Whether a read asks for the changes since a version that an operator may have taken back.
    fn may_follow_lost_writes(&self, group: GroupId, read: &quorate_entity::Read, reply: &Reply) -> bool {
        let Some(known) = read.follows_from() else { return false };
        let shard = group.shard(self.options().protocol.shards);
        let salvage =
            self.driver(self.options().partition_of(group)).look(|host, _| host.replica(shard)?.salvage);
        let now = self.shared.clock.get().map_or(0, |clock| clock());
        self.shared
            .directory
            .map()
            .breaks()
            .is_none_or(|it| it.doubt((shard, salvage), group, known, (reply.version, now)))
    }

    /// Admits a read, and plans it.
    async fn begin_read<'a>(
        &'a self,
        request: &'a ReadRequest,
        deadline: Instant,
    ) -> Result<Reading<'a>, AttemptError> {
        let (&ReadRequest { group, ref read, .. }, driver) =
            (request, self.driver(self.options().partition_of(request.group)));
        self.check_in_service()?;
        let lags_more = |lag| !driver.look(|host, _| host.lags_at_most(crate::boot_clock(), group, lag));
        let plan = ReadPlan::of(request, request.max_lag.is_some_and(lags_more));
        if plan.freshness.is_some() {
            self.check_majority(group)?;
        }
        if plan.freshness == Some(Freshness::ForUpdate) {
            self.prepay_commits(read.tenant(), 1, deadline).await?;
        }
        Ok(Reading { worker: self, driver, group, read, plan })
    }

    async fn read_own_group(
        &self,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let tenant = request.read.tenant();
        self.meters.borrow_mut().reads += 1;
        if let SnapshotUse::Reuse(id) = request.snapshot {
            // Every waiting read would otherwise have room for this, and outgrow its charge (bug 1084).
            return Box::pin(self.read_kept(request, id, deadline)).await;
        }
        let reading = self.begin_read(request, deadline).await?;
        let Waited { copy, mut closed, place } = reading.wait(request, deadline).await?;
        if let Some((mut reply, head)) = reading.kept_reply() {
            if reply.body.len() > LARGE_REPLY {
                reply.body = Box::pin(self.count_reply(tenant, reply.body)).await?;
            }
            if reading.confirm(copy, head.applied).await?.is_none() {
                reply.holds_until = if reply.is_unfinished { 0 } else { closed };
                return Ok((reply, None));
            }
        }
        let (view, rests_on) = match reading.plan.past {
            Some(time) => Box::pin(self.view_at(request, time, deadline))
                .await
                .map(|(view, slot)| (Ok(view), Some(slot)))?,
            None => (reading.present_view(), None),
        };
        let (mut reply, mut view) = reading.answer(request, view, deadline).await?;
        if let Some(confirmed) = reading.confirm(copy, rests_on.unwrap_or(view.head().applied)).await? {
            if request.max_lag.is_some() {
                return Err(AttemptError::Elsewhere);
            }
            drop(reply);
            closed = 0;
            let is_same_copy = || reading.copy() == copy;
            (reply, view) =
                Box::pin(self.read_earlier(request, view, confirmed, is_same_copy, deadline)).await?;
        }
        if view.group() != request.group {
            return Err(AttemptError::Elsewhere);
        }
        reply.holds_until = reading.holds_until(&reply, &view, closed).await?;
        let reader = match request.snapshot {
            SnapshotUse::Keep => Some(Reader::Transaction),
            SnapshotUse::KeepIfUnfinished => reply.unfinished.map(|_| Reader::Query),
            _ => None,
        };
        let kept = reader
            .map(|it| self.keep_snapshot(request, (view, reply.holds_until), it, place.map(Place::keep)));
        Ok((reply, kept))
    }

    /// Keeps the view of a read, and the time until which that holds, for the later reads of its `reader`.
    fn keep_snapshot(
        &self,
        request: &ReadRequest,
        view: (View, u64),
        reader: Reader,
        turn: Option<Turn>,
    ) -> SnapshotId {
        let number = self.snapshots.borrow_mut().keep(view, request.read.tenant(), reader, turn);
        SnapshotId { node: self.options().me, partition: self.options().partition_of(request.group), number }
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
        let mut reply = self.evaluate(request, Ok(view), deadline)?.await?.0;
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
                    (self.shared.store.clone(), Request::new(Class::Background, request.read.tenant()));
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
        let answer = self.evaluate(request, Ok(view), deadline)?.await?;
        is_same_copy().then_some(answer).ok_or(AttemptError::Elsewhere)
    }
}
