//! What each Datastore call means at a gateway.
#![allow(dead_code)]

use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use quorate_api::{Answer, Caller, Message, Method, Order, failed_harmlessly};
use quorate_protocol::{GroupId, NodeId};
use quorate_route::{Error, WRITE_LIFE, WriteLife};
use tonic::Status;

pub trait CommitList {
    fn name(&self) -> [u8; 8];
    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String>;
    fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String>;
    fn complete_from(&self) -> u64;
}

pub trait Nodes {
    async fn to_group(
        &self,
        group: Option<GroupId>,
        order: &Order,
        may_hedge: bool,
        limit: Limit,
    ) -> Result<Answered, Error>;
    async fn to_home(
        &self,
        node: NodeId,
        group: GroupId,
        order: &Order,
        limit: Limit,
    ) -> Result<Answered, Error>;
    fn tell(&self, node: NodeId, group: GroupId, order: Order);
    async fn running_time(&self, deadline: Instant) -> Result<u64, Status>;
}

pub enum Limit {
    Read(Instant),
    Write(WriteLife),
}

pub struct Answered {
    pub node: NodeId,
    pub answer: Answer,
    pub has_strays: bool,
}

pub struct Calls(std::sync::Mutex<Box<dyn CommitList + Send>>);

impl Calls {
    pub fn new(list: Box<dyn CommitList + Send>) -> Rc<Calls> {
        Rc::new(Calls(list.into()))
    }

    pub fn tick(&self, _: &impl Nodes) {}

    pub fn note_orderly_stop(&self) {}

    pub async fn call(
        &self,
        nodes: &impl Nodes,
        method: Method,
        caller: Caller,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Message, Status> {
        let limit = Limit::Read(deadline.min(Instant::now() + WRITE_LIFE));
        let order = Order { method, library: caller.library, request };
        let Answered { answer, .. } =
            nodes.to_group(None, &order, false, limit).await.map_err(failed_harmlessly)?;
        let reply = answer.result.map_err(|(code, why)| Status::new(code.into(), why))?;
        Ok(Message::build(reply.len(), |out| out.extend_from_slice(&reply)))
    }
}
