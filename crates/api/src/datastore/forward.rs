//! Passes a call to its transaction's home, when a load balancer or a failover brought it elsewhere.

use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use futures_util::FutureExt;
use quorate_admission::Priority;
use quorate_call::message::Message;
use quorate_call::{Library, Method};
use quorate_entity::tenant_of;
use quorate_node::WRITE_LIFE;
use quorate_port::Caller;
use quorate_protocol::{NodeId, ReadStamp};
use quorate_txn::Issuer;
use quorate_worker::{in_own_task, uptime};
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::{Call, Datastore, Envelope, refusal};
use crate::auth::{Hash, Pass};
use crate::transaction::TxnStatus;

#[derive(Serialize, Deserialize)]
enum Question {
    /// A client's call, for the home to answer, with the hash of the token that it showed.
    V1(Method, Library, Bytes, Option<Hash>),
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
        self.router.answer_about_transactions(move |question, expires, stamp| {
            let datastore = datastore.clone();
            // An empty answer says that this node could not take the call, and so the asker does without it.
            async move { datastore.answer(question, expires, stamp).await.unwrap_or_default() }.boxed_local()
        });
    }

    async fn answer(
        self: &Rc<Self>,
        question: Bytes,
        expires: quorate_protocol::Instant,
        stamp: ReadStamp,
    ) -> Option<Bytes> {
        let Question::V1(method, library, request, token) = postcard::from_bytes(&question).ok()?;
        // The caller notices a suspension of the machine from now on, and the boot clock has counted an earlier one (bug 1081).
        let mut caller = Caller::new(library, None);
        caller.stamps = Some([(self.node.id(), stamp)].into());
        let deadline = Instant::now() + expires.since(uptime());
        let answer = match self.pass_of(token).await {
            Ok(pass) => {
                self.call(method, caller, request.clone(), pass.as_ref(), Priority::Normal, deadline).await
            }
            Err(status) => Err(status),
        };
        quorate_port::metrics::flush();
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
}

impl Call<'_> {
    /// The transaction's home, unless that is this node, or this node knows that it never commits.
    pub(super) fn distant_home(&self) -> Option<NodeId> {
        let handle = self.handle.filter(|_| self.caller.errand().is_none())?;
        let Issuer::Node { home, .. } = handle.issuer else { return None };
        let never_commits = || matches!(self.status(handle), Some(TxnStatus::Refused | TxnStatus::Abandoned));
        (home != self.node.id() && !never_commits()).then_some(home)
    }

    /// The home's answer. Without one, the caller has the logs settle the transaction, which is safe
    /// whether or not the home got the call.
    pub(super) async fn forward(
        &self,
        home: NodeId,
        method: Method,
        request: Bytes,
    ) -> Option<Result<Message, Status>> {
        let question =
            encode(&Question::V1(method, self.caller.library, request, self.pass.map(|pass| pass.hash)));
        let (began, now) = (uptime(), Instant::now());
        let left = self.deadline.saturating_duration_since(now);
        let (deadline, expires) = match method {
            // A commit must not wait for long at a home that may never hear that this call has ended.
            _ if method.writes() => {
                let life = self.caller.begin_write(self.deadline.min(now + WRITE_LIFE)).await;
                (life.deadline(), life.expires())
            }
            // The logs must be left time to answer in the home's place.
            Method::Rollback => (now + left / 2, began + left / 2),
            _ => (self.deadline, began + left),
        };
        let answer = if method.reads() {
            // The reply must be counted when it arrives, which may be seconds before its connection's task runs.
            let (router, tenant) = (self.datastore.router.clone(), self.tenant);
            let asking = async move {
                let answer = router.ask_about_transaction(home, question, expires).await?;
                Some(router.worker().count_reply(tenant, answer).await)
            };
            match in_own_task(asking).await? {
                Ok(answer) => answer,
                Err(why) => return Some(Err(refusal(self.router, why))),
            }
        } else {
            self.router.ask_about_transaction(home, question, expires).await?
        };
        Some(match postcard::from_bytes(&answer).ok()? {
            Answer::Reply(reply) => Ok(Message::copied(reply)),
            // No client goes on after a `Rollback` has failed, and the logs can answer it without the home.
            Answer::Refusal(code, _)
                if method == Method::Rollback
                    && matches!(Code::from(code), Code::Unavailable | Code::DeadlineExceeded) =>
            {
                return None;
            }
            Answer::Refusal(code, message)
                if code == Code::DeadlineExceeded as i32 && deadline < self.deadline =>
            {
                Err(Status::unavailable(message))
            }
            Answer::Refusal(code, message) => Err(Status::new(Code::from(code), message)),
        })
    }
}
