//! Passes a call to its transaction's home, when a load balancer or a failover brought it elsewhere.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_admission::Priority;
use quorate_entity::tenant_of;
use quorate_node::WRITE_LIFE;
use quorate_protocol::{NodeId, Partition, TxnId};
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::{Call, Datastore, Envelope, Method, refusal};
use crate::auth::{Hash, Pass};
use crate::message::Message;
use crate::transaction::TxnStatus;

/// How long other regions are given to reach a transaction's home.
const DETOUR_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Serialize, Deserialize)]
enum Question {
    /// A client's call, for the home to answer, with the hash of the token that it showed.
    V1(Method, Bytes, Option<Hash>),
    /// Ends the transaction if it is open, and asks for its [`TxnStatus`]. Any node passes this on to the home.
    End { home: NodeId, partition: Partition, id: TxnId },
}

#[derive(Serialize, Deserialize)]
enum Answer<'a> {
    Reply(&'a [u8]),
    Refusal(i32, &'a str),
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a vector grows").into()
}

impl Datastore {
    /// From now on, answers the calls that other nodes pass to this worker.
    pub fn answer_other_nodes(self: &Rc<Self>) {
        let datastore = self.clone();
        self.router.answer_about_transactions(move |question, deadline| {
            let datastore = datastore.clone();
            // An empty answer says that this node could not take the call, and so the asker does without it.
            async move { datastore.answer(question, deadline).await.unwrap_or_default() }.boxed_local()
        });
    }

    async fn answer(&self, question: Bytes, deadline: Instant) -> Option<Bytes> {
        let (method, request, token) = match postcard::from_bytes(&question).ok()? {
            Question::V1(method, request, token) => (method, request, token),
            Question::End { home, partition, id } if home == self.node.id() => {
                let keeper = self.router.worker().options().owner_of(partition);
                return self.workers.call(keeper, move |datastore| async move { datastore.end(id) }).await;
            }
            Question::End { home, .. } => {
                return self.router.ask_about_transaction(home, question, deadline).await;
            }
        };
        let answer = match self.pass_of(token).await {
            Ok(pass) => self.call(method, request.clone(), pass.as_ref(), Priority::Normal, deadline).await,
            Err(status) => Err(status),
        };
        crate::metrics::flush();
        let status = match answer {
            Ok(reply) => {
                // The reply may wait for a slow link, and counts against its own project meanwhile.
                let tenant = tenant_of(Envelope::of(method, &request).ok()?.project.as_bytes());
                match self.router.worker().count_reply(tenant, encode(&Answer::Reply(reply.bytes()))).await {
                    Ok(counted) => return Some(counted),
                    // The commit has taken effect, so the asker must learn its outcome from the log.
                    Err(_) if method.writes() => return None,
                    Err(rejected) => refusal(&self.router, rejected),
                }
            }
            Err(status) => status,
        };
        Some(encode(&Answer::Refusal(status.code().into(), status.message())))
    }

    /// The node that the client reached has checked its token, but the call may wait here for long enough to outlive it.
    async fn pass_of(&self, token: Option<Hash>) -> Result<Option<Pass>, Status> {
        let Some((keeper, hash)) = self.keeper.as_ref().zip(token) else { return Ok(None) };
        Pass::of(keeper, hash).await.map(Some)
    }

    fn end(&self, id: TxnId) -> Option<Bytes> {
        let mut transactions = self.transactions.borrow_mut();
        let snapshot = transactions.close(id, TxnStatus::Abandoned).and_then(|open| open.snapshot);
        snapshot.into_iter().for_each(|snapshot| self.router.drop_snapshot(snapshot));
        transactions.status(id).map(|status| encode(&status))
    }
}

impl Call<'_> {
    /// The transaction's home, unless that is this node, or this node knows that it never commits.
    pub(super) fn distant_home(&self) -> Option<NodeId> {
        let handle = self.handle.filter(|handle| handle.home != self.node.id())?;
        (!matches!(self.status(handle), Some(TxnStatus::Refused(_) | TxnStatus::Abandoned)))
            .then_some(handle.home)
    }

    /// The home's answer. Without one, the caller answers from the transaction's status if other regions
    /// could learn that, and otherwise treats it as unknown. Both are safe whether or not the home got the call.
    pub(super) async fn forward(
        &self,
        home: NodeId,
        method: Method,
        request: Bytes,
    ) -> Option<Result<Message, Status>> {
        let question = encode(&Question::V1(method, request, self.pass.map(|pass| pass.hash)));
        // A commit must not wait for long at a home that may never hear that this call has ended.
        let deadline =
            if method.writes() { self.deadline.min(Instant::now() + WRITE_LIFE) } else { self.deadline };
        let Some(answer) = self.router.ask_about_transaction(home, question, deadline).await else {
            self.end_by_detour(home).await;
            return None;
        };
        Some(match postcard::from_bytes(&answer).ok()? {
            Answer::Reply(reply) => Ok(Message::build(reply.len(), |out| out.extend_from_slice(reply))),
            Answer::Refusal(code, message)
                if code == Code::DeadlineExceeded as i32 && deadline < self.deadline =>
            {
                Err(Status::unavailable(message))
            }
            Answer::Refusal(code, message) => Err(Status::new(Code::from(code), message)),
        })
    }

    /// Perhaps only the link to the home is broken. Then a node of another region can end the
    /// transaction there, and bring back its status, which this node records.
    async fn end_by_detour(&self, home: NodeId) {
        let Some(handle) = self.handle.filter(|&handle| !handle.read_only && self.status(handle).is_none())
        else {
            return;
        };
        let question = encode(&Question::End { home, partition: handle.partition, id: handle.id });
        let deadline = self.deadline.min(Instant::now() + DETOUR_TIMEOUT);
        let helpers = self.node.map().holders(self.node.shard_of(self.fence_group(handle)));
        let helpers =
            helpers.into_iter().filter(|node| node.region != home.region && *node != self.node.id());
        let ask = |node| self.router.ask_about_transaction(node, question.clone(), deadline);
        let mut detours: FuturesUnordered<_> = helpers.map(ask).collect();
        while let Some(answer) = detours.next().await {
            if let Some(status) = answer.and_then(|answer| postcard::from_bytes(&answer).ok()) {
                return self.transactions.borrow_mut().record(handle.id, status);
            }
        }
    }
}
