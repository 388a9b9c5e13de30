//! What calls need of the way to the nodes.

use std::time::{Duration, Instant};

use quorate_call::{Answer, Order};
use quorate_protocol::{GroupId, NodeId, Tenant};
use quorate_route::{Error, WriteLife};
use tonic::Status;

/// Why a call has failed, if its time has run out while nodes could serve.
pub const TOO_SLOW: &str = "no node has answered in time: `quorate status` shows what they wait for";

/// Sends orders to nodes.
///
/// Every promise rests on one rule. If any copy of an order has left this process, and no answer says that it did nothing,
/// then either its answer is the one that is returned, or [`Answered::has_strays`] or [`Error::may_take_effect`] is true.
///
/// An order that reaches its [`Limit`] among nodes that can serve fails with [`Error::Deadline`], whether or not a copy has left.
pub trait Nodes {
    /// Asks the replicas of a group, or with `None` any node. It may fail over, but hedges only if it `may_hedge`.
    async fn to_group(
        &self,
        group: Option<GroupId>,
        order: &Order,
        may_hedge: bool,
        limit: Limit,
    ) -> Result<Answered, Error>;

    /// Sends one copy to one node, for the worker that owns `group`. [`Error::Unavailable`] means that the node is given up.
    async fn to_home(
        &self,
        node: NodeId,
        group: GroupId,
        order: &Order,
        limit: Limit,
    ) -> Result<Answered, Error>;

    /// The same for an order that needs no answer, and may be lost.
    fn tell(&self, node: NodeId, group: GroupId, order: Order);

    /// Waits until one group of this project's wide commit may be sent. What it returns is held until the group has been answered.
    async fn pace_wide(&self, _: Tenant, _: GroupId) -> impl Sized {}

    /// The cluster's running time, as a node has given it within the last five seconds.
    async fn running_time(&self, deadline: Instant) -> Result<u64, Status>;

    /// The same for a transaction with a `read_time`, which must not seem to have begun before a rise of the offset that it follows.
    /// It may be ahead by up to a second, which is less than the time for which such reads wait before a rise.
    async fn present_running_time(&self, deadline: Instant) -> Result<u64, Status> {
        self.running_time(deadline).await
    }

    /// The clock by which a call's steps are timed. Tests pause it.
    fn now(&self) -> Instant {
        Instant::now()
    }

    /// Waits by that clock.
    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await
    }
}

/// How long an order may take.
#[derive(Clone, Copy)]
pub enum Limit {
    /// It sends no mutations, and nobody waits for it after this.
    Read(Instant),
    /// No copy of it may get a slot after this life.
    Write(WriteLife),
}

/// The answer that has ended the sending of an order.
pub struct Answered {
    /// The node that gave it.
    pub node: NodeId,
    pub answer: Answer,
    /// Whether another copy of the order may have had an effect, or still may.
    pub has_strays: bool,
}
