//! Passes a call to its transaction's home, when a load balancer or a failover brought it elsewhere.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorate_node::{Caller, Service};
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::{Call, Datastore, Method};
use crate::port::Message;
use crate::transaction::Fate;

#[derive(Serialize, Deserialize)]
enum Question {
    V1(Method, Bytes),
}

#[derive(Serialize, Deserialize)]
enum Answer<'a> {
    Reply(&'a [u8]),
    Refusal(i32, &'a str),
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a vector grows").into()
}

/// Answers the calls that other nodes pass to this one.
pub fn listen(datastore: &Arc<Datastore>) {
    let weak = Arc::downgrade(datastore);
    datastore.node.handle(Service::Transactions, move |question, deadline| {
        let datastore = weak.upgrade();
        // An empty answer says that we could not take the call, and so the asker does without us.
        async move { answer(datastore, &question, deadline).await.unwrap_or_default() }
    });
}

async fn answer(datastore: Option<Arc<Datastore>>, question: &[u8], deadline: Instant) -> Option<Bytes> {
    let Question::V1(method, request) = postcard::from_bytes(question).ok()?;
    // The node that the client reached has checked its token.
    Some(match datastore?.call(method, request, None, Caller::Light, deadline).await {
        Ok(reply) => encode(&Answer::Reply(reply.bytes())),
        Err(status) => encode(&Answer::Refusal(status.code().into(), status.message())),
    })
}

impl Call<'_> {
    /// The transaction's home, unless that is this node, or this node has seen the log refuse it.
    pub(super) fn distant_home(&self) -> Option<NodeId> {
        let handle = self.handle.filter(|handle| handle.home != self.node.id())?;
        (!matches!(self.fate(handle), Some(Fate::Refused(_)))).then_some(handle.home)
    }

    /// The home's answer. Without one, the caller treats the transaction as unknown, which is safe
    /// whether or not the home got the call.
    pub(super) async fn forward(
        &self,
        home: NodeId,
        method: Method,
        request: Bytes,
    ) -> Option<Result<Message, Status>> {
        let question = encode(&Question::V1(method, request));
        let answer = self.node.call(home, Service::Transactions, question, self.deadline).await.ok()?;
        Some(match postcard::from_bytes(&answer).ok()? {
            Answer::Reply(reply) => Ok(Message::build(reply.len(), |out| out.extend_from_slice(reply))),
            Answer::Refusal(code, message) => Err(Status::new(Code::from(code), message)),
        })
    }
}
