//! Lookups, queries and aggregations. Their replies come encoded, and are only joined here.

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use quorate_entity::pb::read_options::{ConsistencyType, ReadConsistency};
use quorate_entity::pb::{run_aggregation_query_request, run_query_request};
use quorate_entity::{Read, pb};
use quorate_node::{Consistency, Error, Pinning, uptime};
use quorate_protocol::GroupId;
use tonic::Status;

use super::{Call, errors, invalid};
use crate::port::Message;
use crate::transaction::{Fate, Handle};

/// The number of `transaction`, in all three responses.
const TRANSACTION_FIELD: u32 = 5;
/// The Python client refuses 4 MiB, so a lookup defers the groups that would take it beyond this.
const MOST_REPLY_BYTES: usize = 7 << 19;
const GROUPS_AT_ONCE: usize = 128;

type Reads = Vec<(GroupId, Read)>;
type Plan = (Reads, Option<pb::ReadOptions>);

impl Call<'_> {
    pub(super) fn plan_lookup(&self, request: pb::LookupRequest) -> Result<Plan, Status> {
        let reads = Read::lookups(self.scope, request.keys, request.property_mask).map_err(invalid)?;
        Ok((reads, request.read_options))
    }

    pub(super) fn plan_query(&self, request: pb::RunQueryRequest) -> Result<Plan, Status> {
        let query = match request.query_type {
            _ if request.explain_options.is_some() => return Err(errors::explain()),
            Some(run_query_request::QueryType::Query(query)) => query,
            Some(run_query_request::QueryType::GqlQuery(_)) => return Err(errors::gql()),
            None => return Err(Status::invalid_argument("the request has no query.")),
        };
        let read = Read::query(self.scope, request.partition_id.as_ref(), query, request.property_mask);
        Ok((vec![read.map_err(invalid)?], request.read_options))
    }

    pub(super) fn plan_aggregation(&self, request: pb::RunAggregationQueryRequest) -> Result<Plan, Status> {
        let query = match request.query_type {
            _ if request.explain_options.is_some() => return Err(errors::explain()),
            Some(run_aggregation_query_request::QueryType::AggregationQuery(query)) => query,
            Some(run_aggregation_query_request::QueryType::GqlQuery(_)) => return Err(errors::gql()),
            None => return Err(Status::invalid_argument("the request has no aggregation query.")),
        };
        let read = Read::aggregation(self.scope, request.partition_id.as_ref(), query);
        Ok((vec![read.map_err(invalid)?], request.read_options))
    }

    pub(super) async fn read(
        &self,
        mut reads: Reads,
        options: Option<pb::ReadOptions>,
    ) -> Result<Message, Status> {
        let how = match options.and_then(|options| options.consistency_type) {
            None => Consistency::Current,
            Some(ConsistencyType::ReadConsistency(number)) => match ReadConsistency::try_from(number) {
                Ok(ReadConsistency::Eventual) => Consistency::Snapshot,
                Ok(ReadConsistency::Strong | ReadConsistency::Unspecified) => Consistency::Current,
                Err(_) => {
                    return Err(Status::invalid_argument("read_consistency must be STRONG or EVENTUAL."));
                }
            },
            Some(ConsistencyType::ReadTime(_)) => return Err(errors::read_time()),
            Some(ConsistencyType::Transaction(_)) => {
                let handle = self.handle.expect("the request names a transaction");
                return Ok(splice(&Box::pin(self.read_within(handle, reads)).await?, None));
            }
            Some(ConsistencyType::NewTransaction(options)) => {
                let (handle, name) = self.begin(options).await?;
                let body = Box::pin(self.read_within(handle, reads)).await;
                // The client never learns of this transaction, so nobody else would end it.
                let body = body.inspect_err(|_| _ = self.close(handle, Fate::Abandoned))?;
                return Ok(splice(&body, Some(&name)));
            }
        };
        if reads.len() == 1
            && let Some((group, read)) = reads.pop()
        {
            return Ok(splice(&self.read_group(group, how, read).await?, None));
        }
        Box::pin(self.read_groups(reads, how)).await
    }

    async fn read_group(&self, group: GroupId, how: Consistency, read: Read) -> Result<Bytes, Status> {
        let answer = self.node.read(group, how, Pinning::None, read, self.deadline).await;
        Ok(answer.map_err(errors::failed_harmlessly)?.0.body)
    }

    /// Protobuf merges messages that are joined end to end, so the groups' responses make one.
    async fn read_groups(&self, reads: Reads, how: Consistency) -> Result<Message, Status> {
        let asked = stream::iter(reads.clone()).map(|(group, read)| self.read_group(group, how, read));
        let mut answers = asked.buffered(GROUPS_AT_ONCE);
        let (mut bodies, mut size) = (Vec::with_capacity(reads.len()), 0);
        while let Some(body) = answers.next().await.transpose()? {
            if size + body.len() > MOST_REPLY_BYTES && !bodies.is_empty() {
                break;
            }
            size += body.len();
            bodies.push(body);
        }
        bodies.extend(reads[bodies.len()..].iter().map(|(_, read)| read.deferred()));
        Ok(Message::build(size, |out| bodies.iter().for_each(|body| out.extend_from_slice(body))))
    }

    /// The first read of a transaction is current, and the others see the state that it saw.
    async fn read_within(&self, handle: Handle, mut reads: Reads) -> Result<Bytes, Status> {
        let Some((group, read)) = reads.pop() else { return Ok(Bytes::new()) };
        let open = self.transactions.lock().touch(handle.id, uptime()).map(|open| {
            (reads.is_empty() && *open.group.get_or_insert(group) == group).then(|| open.pinning.clone())
        });
        let Some(pinning) = open else { return Err(self.refuse_read(handle, group).await) };
        let turn = pinning.ok_or_else(errors::several_groups)?.lock_owned().await;
        let pin = self.transactions.lock().touch(handle.id, uptime()).and_then(|open| open.pin);
        let _turn = pin.is_none().then_some(turn);

        let (how, read) = if handle.read_only {
            (Consistency::Current, read)
        } else {
            (Consistency::ForUpdate, read.observing())
        };
        let pinning = pin.map_or(Pinning::Take(self.scope.tenant()), Pinning::Reuse);
        let (reply, taken) = match self.node.read(group, how, pinning, read, self.deadline).await {
            Ok((reply, taken)) => (reply, taken.filter(|_| pin.is_none())),
            Err(Error::PinLost) if !self.close(handle, Fate::Abandoned) => {
                return Err(self.refuse_read(handle, group).await);
            }
            Err(error) => return Err(errors::failed_harmlessly(error)),
        };
        {
            let mut transactions = self.transactions.lock();
            if let Some(open) = transactions.touch(handle.id, uptime()) {
                open.pin = open.pin.or(taken);
                return transactions.observe(handle.id, reply.observed).map(|()| reply.body);
            }
        }
        // It ended meanwhile. Its commit did not check this read, so the client must not see it.
        taken.into_iter().for_each(|pin| self.node.unpin(pin));
        Err(self.refuse_read(handle, group).await)
    }
}

fn splice(body: &[u8], begun: Option<&Bytes>) -> Message {
    Message::build(body.len() + begun.map_or(0, |name| name.len() + 2), |out| {
        out.extend_from_slice(body);
        if let Some(name) = begun {
            prost::encoding::bytes::encode(TRANSACTION_FIELD, name, out);
        }
    })
}
