//! What a [`Router`](crate::Router) needs from the process that it runs in.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_admission::Rejected;
use quorate_cluster::Directory;
use quorate_protocol::{GroupId, NodeId, RegionId, Shard, Tenant};

use crate::{AttemptError, CommitRequest, ReadRequest, ReadResult, SnapshotId, WriteLife};

/// How the cluster looks from where requests are sent.
pub trait Vantage {
    /// What a stalled request holds until it ends.
    type Permit;

    /// The newest map that the sender has heard of.
    fn directory(&self) -> &Directory;

    /// The sender's own region.
    fn region(&self) -> RegionId;

    /// A region's name, for messages.
    fn region_name(&self, region: RegionId) -> &str;

    /// The shard that holds a group.
    fn shard_of(&self, group: GroupId) -> Shard;

    /// The node that is asked first.
    fn first_choice(&self, shard: Shard) -> NodeId;

    /// The round trip to a region, if it is in reach.
    fn round_trip(&self, region: RegionId) -> Option<Duration>;

    /// Whether a node that has been asked shows no signs of life.
    fn is_quiet(&self, node: NodeId) -> bool;

    /// Whether no majority of the regions is in reach.
    fn is_cut_off(&self) -> bool;

    /// Whether none is just now. That may be a mere hitch, which is worth waiting out for whatever is in doubt.
    fn lacks_a_majority(&self) -> bool {
        self.is_cut_off()
    }

    /// Whether the sender has so much work that hedges would only add to it.
    fn is_overloaded(&self) -> bool;

    /// Whether a majority of the regions could take on more work.
    fn do_others_have_room(&self) -> bool;

    /// Whether several regions are known to be saturated.
    fn are_cores_short(&self) -> bool {
        false
    }

    /// Whether the sender has measured that the links to other regions are full. A router also learns that from refusals.
    fn are_links_full(&self) -> bool {
        false
    }

    /// Takes room for a request that has had no answer for long, if there is any.
    fn admit_stalled(&self, tenant: Tenant) -> impl Future<Output = Result<Self::Permit, Rejected>>;
}

/// Single attempts, each at one node. With `is_overflow`, the node serves the request only if it has room to spare.
pub trait Replicas: Vantage {
    /// Reads at one node.
    fn read(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> impl Future<Output = Result<ReadResult, AttemptError>>;

    /// Has one node put a transaction in its log, and returns the encoded outcome.
    fn commit(
        &self,
        node: NodeId,
        request: &CommitRequest,
        is_overflow: bool,
        life: WriteLife,
    ) -> impl Future<Output = Result<Bytes, AttemptError>>;

    /// Tells the node that holds a snapshot to let it go.
    fn drop_snapshot(&self, snapshot: SnapshotId);
}
