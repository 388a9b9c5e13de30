//! The neighbour's client. Each of its callers sends its next request as soon as the last has ended.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};
use tonic::{Code, Status};

use super::loads::{self, Load, Requests, Step};
use crate::client::{Channel, Method, Routes, pb};

/// Several, so that no limit on one connection holds the neighbour back.
const CONNECTIONS_PER_NODE: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// Long enough for a small request to arrive and be started.
const HANG_UP_AFTER: Duration = Duration::from_millis(20);
const PRELOADS_AT_ONCE: usize = 5;

/// What became of the neighbour's calls.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// With a result, or with the verdict that a transaction conflicts.
    pub answered: u64,
    /// Refused for exceeding a limit on one request.
    pub invalid: u64,
    /// Refused for now, or failed.
    pub refused: u64,
    /// The neighbour hung up.
    pub abandoned: u64,
}

/// Connections to all nodes.
pub struct Neighbour {
    channels: Vec<Rc<Channel>>,
    tally: Cell<Tally>,
}

impl Neighbour {
    pub fn new(routes: &Routes) -> Neighbour {
        let endpoints = (0..CONNECTIONS_PER_NODE).flat_map(|_| routes.endpoints.iter().flatten());
        Neighbour { channels: endpoints.cloned().map(Channel::new).collect(), tally: Cell::default() }
    }

    /// Writes the entities that the loads work on.
    pub async fn preload(&self) -> Result<()> {
        let write = async |(caller, commit): (usize, Bytes)| {
            let give_up = Instant::now() + 3 * CALL_TIMEOUT;
            loop {
                match self.call(caller, Method::Commit, commit.clone()).await {
                    Err(status) if status.code() == Code::Unavailable && Instant::now() < give_up => {
                        sleep(Duration::from_millis(200)).await
                    }
                    result => return result.map(drop),
                }
            }
        };
        let writes = stream::iter(loads::preload().enumerate()).map(write).buffer_unordered(PRELOADS_AT_ONCE);
        writes.try_collect().await.context("cannot write the neighbour's entities")
    }

    /// Sends one load during `span`.
    pub async fn send(&self, load: Load, callers: u16, span: Range<Instant>) -> Tally {
        let mut requests = Requests::default();
        let scripts: Vec<_> = (0..usize::from(callers)).map(|caller| requests.script(load, caller)).collect();
        sleep_until(span.start.into()).await;
        let callers = scripts.iter().enumerate().map(|(caller, script)| self.repeat(caller, script));
        let _ = timeout_at(span.end.into(), join_all(callers)).await;
        self.tally.take()
    }

    async fn repeat(&self, caller: usize, script: &[Step]) {
        let mut transaction = Bytes::new();
        for step in script.iter().cycle() {
            match step {
                Step::Call(method, request) => drop(self.call(caller, *method, request.clone()).await),
                Step::HangUp(method, request) => {
                    if timeout(HANG_UP_AFTER, self.call(caller, *method, request.clone())).await.is_err() {
                        self.tally.update(|tally| Tally { abandoned: tally.abandoned + 1, ..tally });
                    }
                }
                Step::Begin(request) => {
                    let answer = self
                        .call(caller, Method::BeginTransaction, request.clone())
                        .await
                        .unwrap_or_default();
                    transaction =
                        pb::BeginTransactionResponse::decode(answer).unwrap_or_default().transaction;
                }
                Step::InTransaction(method, request) => {
                    drop(self.call(caller, *method, request(&transaction)).await)
                }
            }
            tokio::task::yield_now().await;
        }
    }

    async fn call(&self, caller: usize, method: Method, request: Bytes) -> Result<Bytes, Status> {
        let channel = &self.channels[caller % self.channels.len()];
        let answer = channel.call_for(loads::PROJECT, method, request, Instant::now() + CALL_TIMEOUT).await;
        let mut tally = self.tally.get();
        *match answer.as_ref().map_err(Status::code) {
            Ok(_) | Err(Code::Aborted) => &mut tally.answered,
            Err(Code::InvalidArgument) => &mut tally.invalid,
            Err(_) => &mut tally.refused,
        } += 1;
        self.tally.set(tally);
        answer
    }
}
