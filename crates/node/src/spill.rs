//! Lets the nearest region serve what an overloaded node has refused, if that region has room.
//!
//! Of many machines, some are always slow. Without this the slowest would set the rate at which a whole
//! cluster begins to fail its clients. journal/the-slowest-of-sixty.md

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use quorate_protocol::{NodeId, Shard};
use serde::{Deserialize, Serialize};
use tokio::time::timeout_at;

use crate::request::AttemptError;
use crate::{Error, Node};

/// When all regions are overloaded, a second refusal must not add much to the cost of the first.
const CLOSED_FOR: Duration = Duration::from_millis(500);

/// How a node is asked to serve a read or a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plea {
    Plain,
    /// Only if none of its own region's requests is waiting for a turn.
    IfAtEase,
}

pub struct Spillway {
    refused: Mutex<Option<Instant>>,
    served: IntCounter,
}

impl Spillway {
    pub fn new() -> Spillway {
        let help = "Requests that another region served, because this one's node was overloaded.";
        let served = register_int_counter!("quorate_spilt_total", help).expect("a process has one node");
        Spillway { refused: Mutex::default(), served }
    }

    fn is_open(&self, now: Instant) -> bool {
        self.refused.lock().is_none_or(|refused| now >= refused + CLOSED_FOR)
    }

    fn close(&self, now: Instant) {
        *self.refused.lock() = Some(now);
    }
}

impl Node {
    /// `busy` has refused the request, and done nothing. One other node is asked, once.
    pub(crate) async fn spill<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        shard: Shard,
        busy: NodeId,
        give_up: Instant,
        attempt: impl Fn(NodeId, Plea, Instant) -> F,
    ) -> Result<T, Error> {
        let nearest = || self.candidates(shard).into_iter().rfind(|node| node.region != busy.region);
        let Some(neighbour) = self.spillway.is_open(Instant::now()).then(nearest).flatten() else {
            return Err(self.overloaded(busy, false));
        };
        let sent = match timeout_at(give_up.into(), attempt(neighbour, Plea::IfAtEase, give_up)).await {
            Ok(Ok(answer)) => {
                self.spillway.served.inc();
                return Ok(answer);
            }
            Ok(Err(miss)) => miss.may_take_effect(),
            Err(_) => true,
        };
        self.spillway.close(Instant::now());
        Err(self.overloaded(busy, sent))
    }
}
