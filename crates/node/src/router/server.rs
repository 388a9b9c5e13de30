//! Serving the requests that other nodes pass on.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorate_admission::{Class, Limit, Priority, Rejected, Request};
use quorate_protocol::NodeId;
use quorate_route::WriteLife;
use quorate_transport::frame::Connection;
use quorate_transport::rpc::{self, Responder};
use quorate_worker::{AttemptError, Changes, Gathering, Permit, Survey, count_refusal};
use tokio::task::spawn_local;

use super::Router;
use crate::peer_rpc::{WorkerRequest, failure};

/// The refusal of an answer that its connection is too slow for.
fn no_room() -> AttemptError {
    count_refusal(Rejected::new(Class::Reply, Limit::Queue)).into()
}

impl Router {
    /// Takes over a connection from another node's worker.
    pub(crate) fn accept(self: Rc<Self>, peer: NodeId, connection: Connection) {
        spawn_local(rpc::serve(connection, move |request, responder| match request {
            WorkerRequest::DropSnapshot(snapshot) => self.worker().drop_snapshot(snapshot),
            WorkerRequest::DropSession(number) => self.worker().drop_session(number),
            WorkerRequest::CloseFeed(number) => self.worker().close_feed(number),
            request => drop(spawn_local(self.clone().answer(peer, request, responder))),
        }));
    }

    async fn answer(self: Rc<Self>, peer: NodeId, request: WorkerRequest, mut responder: Responder) {
        let Responder { deadline, expires, size, stamp, .. } = responder;
        if Instant::now() >= deadline {
            return responder.send(failure(AttemptError::Elsewhere));
        }
        // Its task is half as large as a call's, since it asks no other region.
        let holds = size + quorate_admission::TASK_BYTES / 2;
        let forwarded =
            |tenant| Request::new(Class::Forwarded, tenant).holding(holds).costing(1).by(deadline);
        let time = match request {
            WorkerRequest::CloseAndCheckGuard(.., time) | WorkerRequest::SurveyAt { time, .. } => Some(time),
            _ => None,
        };
        match request {
            WorkerRequest::Read { request, is_overflow } => {
                let mut request = Arc::unwrap_or_clone(request).stamped(self.replicas().me, stamp);
                request.visitor = Some(peer.region).filter(|&region| region != self.replicas().me.region);
                let (request, mut _permit) = (Arc::new(request), None);
                let reading = async {
                    _permit = Some(self.admit(forwarded(request.read.tenant()), is_overflow).await?);
                    self.worker().read(&request, deadline).await
                };
                if let Some(answer) = responder.unless_abandoned(reading).await {
                    let bytes = answer.as_ref().map_or(0, |(reply, _)| reply.body.len());
                    let holds_until = answer.as_ref().map_or(0, |(reply, _)| reply.holds_until);
                    let answer = answer.map(|result| (result, holds_until));
                    responder.send_when_drained(bytes, answer, || Err(no_room())).await;
                }
            }
            WorkerRequest::Survey { request, is_overflow }
            | WorkerRequest::SurveyAt { request, is_overflow, .. } => {
                let mut _permit = None;
                let surveying = async {
                    _permit = Some(self.admit(forwarded(request.read.tenant()), is_overflow).await?);
                    Box::pin(self.worker().survey(request, time, deadline)).await
                };
                if let Some(answer) = responder.unless_abandoned(surveying).await {
                    let bytes = answer.as_ref().map_or(0, Survey::size);
                    Box::pin(responder.send_when_drained(bytes, answer, || Err(no_room()))).await;
                }
            }
            WorkerRequest::Changes { request, is_overflow } => {
                let mut _permit = None;
                let paging = async {
                    _permit = Some(self.admit(forwarded(request.selection.tenant()), is_overflow).await?);
                    Box::pin(self.worker().changes(*request, deadline)).await
                };
                if let Some(answer) = responder.unless_abandoned(paging).await {
                    let bytes = answer.as_ref().map_or(0, Changes::size);
                    Box::pin(responder.send_when_drained(bytes, answer, || Err(no_room()))).await;
                }
            }
            WorkerRequest::Gather(request) => {
                let mut _permit = None;
                let gathering = async {
                    _permit = Some(self.admit(forwarded(request.query.tenant()), false).await?);
                    Box::pin(self.worker().gather(
                        &request,
                        &self.settler(deadline),
                        self.clock.stamp_if_confirmed().await,
                        deadline,
                    ))
                    .await
                };
                if let Some(answer) = responder.unless_abandoned(gathering).await {
                    let bytes = if let Ok(Gathering::Done(it, _) | Gathering::Continued(it, ..)) = &answer {
                        it.part.size()
                    } else {
                        0
                    };
                    Box::pin(responder.send_when_drained(bytes, answer, || Err(no_room()))).await;
                }
            }
            WorkerRequest::Commit { request, is_overflow } => {
                // Commits are paced by a class of their own, at their replica.
                match self.admit(forwarded(request.txn.tenant).with(Priority::Prepaid), is_overflow).await {
                    Ok(_permit) => {
                        responder.send(self.worker().commit(request, WriteLife::received(expires)).await)
                    }
                    Err(rejected) => responder.send(failure(rejected.into())),
                }
            }
            // The handler admits a client's call, and counts its reply, under the call's own project.
            WorkerRequest::Transaction(question) => {
                let answering = async {
                    let handler = self.transactions.get().ok_or(AttemptError::Elsewhere)?;
                    Ok::<_, AttemptError>(handler(question, expires, stamp).await)
                };
                if let Some(answer) = responder.unless_abandoned(answering).await {
                    // The call may have taken effect. An asker that gets no answer has the logs settle it.
                    let bytes = answer.as_ref().map_or(0, Bytes::len);
                    responder.send_when_drained(bytes, answer, || Err(no_room())).await;
                }
            }
            WorkerRequest::CheckGuard(number, heed, cutoff)
            | WorkerRequest::CloseAndCheckGuard(number, heed, cutoff, _) => {
                let checking = Box::pin(self.worker().check_guard(number, heed, &cutoff, time, deadline));
                if let Some(answer) = responder.unless_abandoned(checking).await {
                    responder.send(answer);
                }
            }
            // Feeds have a quota of their own.
            WorkerRequest::Feed(request) => {
                if let Some(answer) = responder.unless_abandoned(self.worker().feed(request)).await {
                    let bytes = answer.as_deref().map_or(0, size_of_val);
                    Box::pin(responder.send_when_drained(bytes, answer, || Err(no_room()))).await;
                }
            }
            WorkerRequest::TakeSnapshot(snapshot) => {
                responder.send(Ok::<_, AttemptError>(self.worker().take_snapshot(snapshot).await))
            }
            WorkerRequest::DropSnapshot(_) | WorkerRequest::DropSession(_) | WorkerRequest::CloseFeed(_) => {
                unreachable!("it is handled as it arrives")
            }
        }
    }

    async fn admit(&self, request: Request, is_overflow: bool) -> Result<Permit, Rejected> {
        let admission = self.worker().admission();
        if is_overflow && admission.is_overloaded() {
            return Err(count_refusal(Rejected::new(Class::Forwarded, Limit::Turn)));
        }
        admission.admit(request).await
    }
}
