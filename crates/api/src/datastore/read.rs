//! Lookups, queries and aggregations. Their replies come encoded, and are only joined here.

use bytes::Bytes;
use quorate_call::Method;
use quorate_call::errors;
use quorate_call::message::{Message, splice};
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::{Read, Reply, pb};
use quorate_protocol::{GroupId, ReadStamp};
use quorate_route::Vantage;
use quorate_txn::Seen;
use quorate_worker::{Consistency, ReadRequest, SnapshotUse, uptime};
use tonic::{Code, Status};

use super::{Call, read_time};
use crate::transaction::{Handle, TxnStatus};

pub(super) type Reads = Vec<(GroupId, Read)>;

/// What a call reads.
pub(super) enum Wanted {
    /// Something of each of these groups.
    Groups(Reads),
    /// The answer to a query without an ancestor.
    Query(Box<quorate_entity::global::GlobalQuery>),
}

impl Call<'_> {
    pub(super) async fn read(
        &self,
        reads: Wanted,
        options: Option<pb::ReadOptions>,
    ) -> Result<Message, Status> {
        let how = match options.and_then(|options| options.consistency_type) {
            None => Consistency::Current,
            Some(ConsistencyType::ReadConsistency(number)) => consistency(number)?,
            Some(ConsistencyType::ReadTime(time)) => {
                Box::pin(self.at_for(quorate_call::options::micros(time)?, &reads)).await?
            }
            Some(ConsistencyType::Transaction(_)) => {
                let handle = self.handle.expect("the request names a transaction");
                return Ok(splice(&Box::pin(self.read_within(handle, reads, true)).await?, None));
            }
            Some(ConsistencyType::NewTransaction(options)) => {
                let (handle, name) = self.begin(options).await?;
                let unannounced = Unannounced(self, handle);
                let body = Box::pin(self.read_within(handle, reads, false)).await?;
                std::mem::forget(unannounced);
                return Ok(splice(&body, Some(&name)));
            }
        };
        let mut reads = match reads {
            Wanted::Groups(reads) => reads,
            Wanted::Query(query) => return Box::pin(self.query_globally(*query, how)).await,
        };
        // Only a lookup's notes are of other groups. A query's note holds the rest of its request.
        if reads.len() == 1
            && (self.method != Method::Lookup || self.notes.is_empty())
            && let Some((group, read)) = reads.pop()
        {
            return Box::pin(self.read_alone(group, how, read)).await;
        }
        Box::pin(self.read_groups(reads, how)).await
    }

    /// Gives a read the stamp of whoever has passed its call on, if anybody has, for the node that is asked first.
    /// It also marks a read whose client is in another region, and bounds the lag of a gateway's snapshot read.
    pub(super) fn stamped(&self, mut request: ReadRequest) -> ReadRequest {
        request.lag_limit = self.caller.needs.max_lag.map(Box::new);
        request.visitor = self.origin().filter(|&region| region != self.node.id().region);
        let Some(stamps) = &self.caller.stamps else { return request };
        let first = self.router.replicas().first_choice(self.node.shard_of(request.group));
        let stamp =
            stamps.iter().find(|(node, _)| *node == first).map_or(ReadStamp::BARRIER, |(_, stamp)| *stamp);
        if stamp == ReadStamp::NONE {
            return request;
        }
        // A check must be current as of now, and not as of the call's beginning.
        request.stamped(
            first,
            ReadStamp { elapsed: stamp.elapsed.saturating_add(self.began.elapsed()), ..stamp },
        )
    }

    pub(super) async fn read_group(
        &self,
        group: GroupId,
        how: Consistency,
        read: Read,
    ) -> Result<Reply, Status> {
        let request = self.stamped(ReadRequest::new(group, how, SnapshotUse::None, read));
        let answer = self.router.read(request, self.deadline).await;
        Ok(answer.map_err(errors::failed_harmlessly)?.0)
    }

    /// Makes any read of a transaction. One that is told `ABORTED` must never commit, so this ends it first. If a commit has come
    /// before that, the read gets another error.
    pub(super) async fn read_within(
        &self,
        handle: Handle,
        wanted: Wanted,
        may_defer: bool,
    ) -> Result<Bytes, Status> {
        let continued = match &wanted {
            Wanted::Groups(reads) => reads.first().filter(|(_, read)| read.continuation().is_some()).cloned(),
            Wanted::Query(_) => None,
        };
        let result = match (self.try_read_within(handle, wanted, may_defer).await, continued) {
            (Ok(body), Some(read)) => Box::pin(self.tie_to_earlier_batches(read, body)).await,
            (result, _) => result,
        };
        match result {
            Err(error) if error.code() == Code::Aborted && !self.close(handle, TxnStatus::Abandoned) => {
                Err(self.refuse_read(handle).await)
            }
            result => result,
        }
    }

    /// The first read of a transaction is current, and the others see the state that it saw, unless they are provisional or
    /// it spans groups. A lookup `may_defer` keys unless it begins the transaction, since its client would ask for the rest in a new one.
    async fn try_read_within(
        &self,
        handle: Handle,
        wanted: Wanted,
        may_defer: bool,
    ) -> Result<Bytes, Status> {
        let mut reads = match wanted {
            Wanted::Groups(reads) => reads,
            Wanted::Query(query) => return Box::pin(self.query_across(handle, *query)).await,
        };
        if may_defer && let [(_, only)] = &mut reads[..] {
            *only = only.clone().in_parts();
        }
        let Some((group, read)) = reads.first().cloned() else { return Ok(Bytes::new()) };
        let (key, needs_referral) = (self.key(handle), !handle.read_only && self.caller.errand().is_none());
        let aimed = self.transactions.borrow_mut().aim(key, group, uptime()).map(|open| {
            if needs_referral {
                open.held.referral.get_or_insert_with(|| self.refer(handle, group, false));
            }
            (open.held.first_read.clone(), open.is_provisional, open.stays_in(group))
        });
        let Some((first_read, is_provisional, stays)) = aimed else {
            return Err(self.refuse_read(handle).await);
        };
        // The log could not check a provisional version.
        if !stays || reads.len() > 1 || (is_provisional && read.shows_version()) {
            return Box::pin(self.read_across(handle, reads, may_defer)).await;
        }
        let lock = first_read.lock().await;
        let snapshot =
            self.transactions.borrow_mut().touch(key, uptime()).and_then(|open| open.held.snapshot);
        let lock = snapshot.is_none().then_some(lock);

        let (how, read) = match handle.read_time {
            Some(time) => (Box::pin(self.at_time(Some(handle), time)).await?, read),
            _ if handle.read_only => (Consistency::Current, read),
            _ if is_provisional => (Consistency::Provisional(handle.id), read.provisional()),
            _ if self.is_reader() => (Consistency::Current, read.observing()),
            _ => (Consistency::ForUpdate(handle.id), read.observing()),
        };
        let snapshot_use = snapshot.map_or(SnapshotUse::Keep, SnapshotUse::Reuse);
        let request = self.stamped(ReadRequest::new(group, how, snapshot_use, read));
        let (reply, taken) =
            Box::pin(self.router.read(request, self.deadline)).await.map_err(errors::failed_harmlessly)?;
        let taken = taken.filter(|_| snapshot.is_none());
        let mut has_spread = false;
        {
            let mut transactions = self.transactions.borrow_mut();
            let open = transactions.touch(key, uptime()).inspect(|open| has_spread = open.spans);
            if let Some(open) = open.filter(|open| !open.spans) {
                open.held.snapshot = open.held.snapshot.or(taken);
                if reply.needs_room.is_some() {
                    return Err(errors::lookup_too_large());
                }
                reply.check_end().map_err(errors::invalid)?;
                let time = self.time_of(std::slice::from_ref(&reply), how, 0);
                let (slot, footprint) = ((!is_provisional).then_some(reply.slot), reads[0].1.footprint());
                let version = reads[0].1.shows_version().then_some(reply.version);
                // The past needs no check.
                let seen = match handle.read_time {
                    Some(_) => quorate_txn::Reads::of_the_past(group, reply.version),
                    None => quorate_txn::Reads::of_the_present(
                        Seen { group, slot, footprint, observed: reply.observed },
                        version,
                    ),
                };
                transactions
                    .observe(key, seen)
                    .map_err(|_| errors::table_full())?
                    .map_err(errors::invalid)?;
                let mut body = Vec::with_capacity(reply.body.len() + read_time::MAX_BYTES);
                body.extend_from_slice(&reply.body);
                read_time::put(self.method, time, &mut body, 0);
                return Ok(body.into());
            }
        }
        // It has ended meanwhile, or read another group. That did not check this read, so the client must not see it.
        taken.into_iter().for_each(|snapshot| self.router.drop_snapshot(snapshot));
        drop(lock);
        if has_spread {
            return Box::pin(self.read_across(handle, reads, may_defer)).await;
        }
        Err(self.refuse_read(handle).await)
    }
}

/// The reply to a query that is analysed, with how long that has taken.
#[cold]
pub(super) fn timed(reply: &Message, taken: std::time::Duration) -> Message {
    let stats = pb::ExecutionStats { execution_duration: taken.try_into().ok(), ..Default::default() };
    let metrics = pb::ExplainMetrics { plan_summary: None, execution_stats: Some(stats) };
    splice(&quorate_entity::with_metrics(reply.bytes(), &metrics), None)
}

/// What a `read_consistency` asks for.
pub(super) fn consistency(number: i32) -> Result<Consistency, Status> {
    match ReadConsistency::try_from(number) {
        Ok(ReadConsistency::Eventual) => Ok(Consistency::Snapshot),
        Ok(ReadConsistency::Strong | ReadConsistency::Unspecified) => Ok(Consistency::Current),
        Err(_) => Err(Status::invalid_argument("read_consistency must be STRONG or EVENTUAL.")),
    }
}

/// A transaction whose id its client has not been told. Nobody else would end it, so dropping this does, whether its
/// read has failed or its caller has left.
pub(super) struct Unannounced<'a>(pub &'a Call<'a>, pub Handle);

impl Drop for Unannounced<'_> {
    fn drop(&mut self) {
        self.0.close(self.1, TxnStatus::Abandoned);
    }
}

/// The message that joins the bodies of these replies, and that `finish` then completes. The replies may have waited for
/// others, so they are checked once they have been copied.
pub(super) fn join(
    replies: &[Reply],
    size: usize,
    finish: impl FnOnce(&mut Vec<u8>),
) -> Result<Message, Status> {
    let message = Message::build(size, |out| {
        replies.iter().for_each(|reply| out.extend_from_slice(&reply.body));
        finish(out);
    });
    replies
        .iter()
        .all(Reply::is_sound)
        .then_some(message)
        .ok_or_else(|| Status::unavailable(errors::BAD_MEMORY))
}

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{MemoryRows, Scope};
    use quorate_protocol::Slot;

    use super::*;

    /// Bug 821.
    #[test]
    fn a_reply_that_has_changed_while_it_waited_for_another_is_not_sent() {
        let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }];
        let keys = vec![pb::Key { partition_id: None, path }];
        let (_, read) = Read::lookups(Scope::new("p", "").unwrap(), keys, None).unwrap().remove(0);
        let mut replies =
            [(); 2].map(|()| quorate_entity::read(&MemoryRows::default(), Slot(0), &read).unwrap());
        assert!(join(&replies, 0, |_| {}).is_ok());
        replies[0].body = replies[0].body.iter().map(|byte| byte ^ 1).collect();
        assert!(join(&replies, 0, |_| {}).is_err());
    }
}
