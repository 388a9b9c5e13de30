//! Calls that come from a gateway.

use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use quorate_admission::Priority;
use quorate_node::WRITE_LIFE;
use quorate_worker::uptime;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::{Caller, Datastore, Library, Method};
use crate::auth::Pass;

/// A client's call, as a gateway passes it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Its method.
    pub method: Method,
    /// The library that has sent it.
    pub library: Library,
    /// The encoded request.
    pub request: Bytes,
}

impl Order {
    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        self.request.len()
    }
}

/// A node's answer to an [`Order`].
#[derive(Serialize, Deserialize)]
pub struct Answer {
    /// The encoded reply, or a gRPC code and a message.
    pub result: Result<Bytes, (i32, String)>,
}

impl Answer {
    /// The answer of a node that has done nothing.
    pub fn refusal(status: Status) -> Answer {
        Answer { result: Err((status.code().into(), status.message().into())) }
    }

    /// Whether another node may do better.
    pub fn may_differ_elsewhere(&self) -> bool {
        self.result.as_ref().is_err_and(|why| why.0 == Code::Unavailable as i32)
    }

    /// Whether the order may have had an effect, or still may.
    pub fn may_take_effect(&self) -> bool {
        !self.may_differ_elsewhere()
    }
}

impl Datastore {
    /// Answers a gateway's call, which does nothing once the boot clock shows `expires`.
    pub async fn serve_gateway(
        self: &Rc<Self>,
        order: Order,
        pass: Option<&Pass>,
        expires: quorate_protocol::Instant,
    ) -> Answer {
        let caller = Caller::new(order.library, None);
        let deadline = Instant::now() + expires.since(uptime()).min(WRITE_LIFE);
        match self.call(order.method, caller, order.request, pass, Priority::Normal, deadline).await {
            Ok(reply) => {
                Answer { result: Ok(Bytes::from(reply.into_framed()).slice(crate::message::HEADER..)) }
            }
            Err(status) => Answer::refusal(status),
        }
    }
}
