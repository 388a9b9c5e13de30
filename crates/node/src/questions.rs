//! What nodes ask each other, and who answers it.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorate_entity::Read;
use quorate_protocol::{GroupId, NodeId, Shard, Tenant, Txn};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cluster::{Command, CreationAnswer};
use crate::net::handshake::{Accepted, Purpose};
use crate::net::responder::{Responder, respond};
use crate::request::AttemptError;
use crate::spill::Plea;
use crate::{Caller, Consistency, Fare, Node, Pinning, Service};

#[derive(Serialize, Deserialize)]
pub enum Question<'a> {
    Read {
        group: GroupId,
        how: Consistency,
        pinning: Pinning,
        read: Cow<'a, Read>,
        plea: Plea,
    },
    Commit {
        group: GroupId,
        txn: Txn,
        fare: Fare,
        /// How many bytes of results the caller has a use for.
        results: usize,
        plea: Plea,
    },
    /// Gets no answer.
    Unpin(u64),
    Call(Service, Bytes),
    /// How is the node, and which version of the map has it?
    News,
    Map,
    AdoptMap(Bytes),
    Manage(Command),
    /// What state are the node's seats in?
    Holdings,
    /// An operator accepts the loss that keeps the node's seats in these shards from recovering.
    Salvage(Vec<Shard>),
}

impl Question<'_> {
    fn size(&self) -> usize {
        match self {
            Question::Commit { txn: Txn { body, .. }, .. }
            | Question::Call(_, body)
            | Question::AdoptMap(body) => body.len(),
            Question::Read { read, .. } => read.size(),
            _ => 0,
        }
    }

    /// The project that it is asked for. The cluster's own questions have a share of their own.
    fn tenant(&self) -> Tenant {
        match self {
            Question::Read { read, .. } => read.tenant(),
            Question::Commit { txn, .. } => txn.tenant,
            _ => Tenant::default(),
        }
    }
}

impl Node {
    /// Ends when the peer answers, or goes silent.
    pub(crate) async fn ask<A: DeserializeOwned>(
        &self,
        peer: NodeId,
        question: Question<'_>,
        deadline: Instant,
    ) -> Result<A, AttemptError> {
        self.calls.call(peer, &question, question.size(), deadline).await
    }

    /// The same, or at the deadline.
    pub(crate) async fn ask_by<A: DeserializeOwned>(
        &self,
        peer: NodeId,
        question: Question<'_>,
        deadline: Instant,
    ) -> Result<A, AttemptError> {
        let answer = tokio::time::timeout_at(deadline.into(), self.ask(peer, question, deadline)).await;
        answer.unwrap_or(Err(AttemptError::Unreachable { sent: true }))
    }

    /// Takes over a connection that has passed the handshake.
    pub(crate) fn accept(self: &Arc<Self>, Accepted { mut connection, from, purpose }: Accepted) {
        let node = self.clone();
        // The handshake has checked the number, for every purpose that needs one.
        match (purpose, from.membership.map(|membership| membership.id)) {
            (Purpose::Stream, Some(peer)) => {
                drop(tokio::spawn(self.links.clone().offer(peer, connection, false)))
            }
            (Purpose::Bulk { session }, Some(peer)) => {
                tokio::spawn(self.links.clone().attach_bulk(peer, session, connection));
            }
            (Purpose::Calls, Some(_)) => {
                tokio::spawn(respond(connection, move |question, responder| {
                    node.receive(question, responder)
                }));
            }
            (Purpose::Locate, Some(_)) => {
                tokio::spawn(async move { connection.send(&node.directions()).await });
            }
            (Purpose::Stream | Purpose::Bulk { .. } | Purpose::Calls | Purpose::Locate, None)
            | (Purpose::Probe, _) => {}
            (Purpose::Create(..), _) => {
                tokio::spawn(async move { connection.send(&CreationAnswer::Member).await });
            }
            (Purpose::Join { seat }, _) => drop(tokio::spawn(node.welcome(connection, from, seat))),
            (Purpose::Return, _) => drop(tokio::spawn(node.describe_vacancy(connection, from))),
        }
    }

    fn receive(self: &Arc<Self>, question: Question<'static>, responder: Responder) {
        match question {
            Question::News => responder.send(Ok(self.news())),
            Question::Holdings => responder.send(Ok(self.holdings())),
            Question::Unpin(id) => self.pins.release(id),
            Question::Read { plea: Plea::IfAtEase, .. } | Question::Commit { plea: Plea::IfAtEase, .. }
                if self.pacer.is_engaged() =>
            {
                responder.send::<()>(Err(AttemptError::Overloaded))
            }
            // The map and the tokens must spread however busy clients keep this node.
            Question::Map | Question::AdoptMap(_) | Question::Call(Service::Tokens, _) => {
                drop(tokio::spawn(self.clone().answer(question, responder)))
            }
            // A client's call is admitted as such, under its project, by the service that answers it.
            question @ Question::Call(Service::Transactions, _) => {
                self.crew.spawn(self.clone().answer(question, responder)).detach();
            }
            question => {
                self.pools.neighbours.note(question.tenant());
                let Some(permit) = self.forwarded.admit(question.tenant(), responder.size) else {
                    return responder.send::<()>(Err(AttemptError::Overloaded));
                };
                let node = self.clone();
                let answering = async move {
                    node.answer(question, responder).await;
                    drop(permit);
                };
                self.crew.spawn(answering).detach();
            }
        }
    }

    async fn answer(self: Arc<Self>, question: Question<'static>, mut responder: Responder) {
        let deadline = responder.deadline;
        if Instant::now() >= deadline {
            return responder.send::<()>(Err(AttemptError::Elsewhere));
        }
        if matches!(question, Question::Read { .. })
            && !self.pacer.reads.pass(question.tenant(), Caller::Light, deadline).await
        {
            return responder.send::<()>(Err(AttemptError::Overloaded));
        }
        match question {
            Question::Read { group, how, pinning, read, .. } => {
                let reading = self.read_here(group, how, pinning, &read, deadline);
                if let Some(answer) = responder.unless_abandoned(reading).await {
                    let bytes = answer.as_ref().map_or(0, |(reply, _)| reply.body.len());
                    responder.send_in_turn(bytes, answer).await;
                }
            }
            Question::Commit { group, txn, fare, results, .. } => {
                responder.send(self.commit_here(group, txn, fare, results).await)
            }
            Question::Call(Service::Transactions, request) => {
                let calling = self.call_here(Service::Transactions, request, deadline);
                if let Some(answer) = responder.unless_abandoned(calling).await {
                    let count = |body| {
                        self.pools.count_reply(Tenant::default(), body).ok_or(AttemptError::Overloaded)
                    };
                    let answer = answer.and_then(count);
                    responder.send_in_turn(answer.as_ref().map_or(0, Bytes::len), answer).await;
                }
            }
            Question::Call(service, request) => {
                responder.send(self.call_here(service, request, deadline).await)
            }
            Question::Map => responder.send(Ok(self.directory.map().encode())),
            Question::AdoptMap(map) => {
                Box::pin(self.adopt_encoded(&map)).await;
                responder.send(Ok(()));
            }
            Question::Manage(command) => responder.send(Ok(Box::pin(self.manage(command, deadline)).await)),
            Question::Salvage(shards) => {
                self.accept_loss(&shards);
                responder.send(Ok(()));
            }
            Question::News | Question::Holdings | Question::Unpin(_) => {
                unreachable!("these are answered as they arrive")
            }
        }
    }
}
