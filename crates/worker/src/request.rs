//! What can be asked of a replica, and the ways in which that fails.

use quorate_admission::Rejected;
use quorate_entity::{Read, Reply};
use quorate_protocol::{GroupId, NodeId, Partition, RegionSet, Txn};
use serde::{Deserialize, Serialize};

/// How fresh a read must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// It reflects every write that was acknowledged before it began.
    Current,
    /// The same, in a transaction that means to write.
    ForUpdate,
    /// It shows some committed prefix of the group's log.
    Snapshot,
    /// It is current, and does not skip the writes in flight that leave its answer as it is. So its slot is no older than
    /// any that has been shown before.
    Newest,
}

/// Names a snapshot of one group, which is held by the worker that served a transaction's first read, or a query's first batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The node that holds it.
    pub node: NodeId,
    pub(crate) partition: Partition,
    pub(crate) number: u64,
}

/// What a read has to do with a snapshot that outlives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotUse {
    /// Nothing.
    None,
    /// The state that the read sees is kept, and its [`SnapshotId`] is returned.
    Keep,
    /// The same if the read is a query whose batch is unfinished, and otherwise nothing.
    KeepIfUnfinished,
    /// The read sees that state again, and its consistency is ignored.
    Reuse(SnapshotId),
}

/// A read of one group.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadRequest {
    /// The group.
    pub group: GroupId,
    /// How fresh the answer must be.
    pub consistency: Consistency,
    /// Whether it belongs to a transaction.
    pub snapshot: SnapshotUse,
    /// What to read.
    pub read: Read,
}

/// The answer to a [`ReadRequest`], and the snapshot that it has kept or reused.
pub type ReadResult = (Reply, Option<SnapshotId>);

/// A transaction for one group's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommitRequest {
    /// The group.
    pub group: GroupId,
    /// The transaction.
    pub txn: Txn,
    /// Whether the transaction has waited for admission already, with a read for update or with its referral.
    pub is_prepaid: bool,
    /// The outcome may lack those of its mutations' results that take more bytes than this.
    pub max_result_bytes: usize,
}

/// Why one node gave no answer. Another may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptError {
    /// It cannot serve that shard now, and has done nothing.
    Elsewhere,
    /// It is down, paused or cut off.
    Unreachable {
        /// Whether the request may have reached it.
        sent: bool,
    },
    /// It tried, and heard from too few regions.
    Undecided {
        /// The regions that it did not hear.
        silent: RegionSet,
    },
    /// Its admission control has refused the request, and it has done nothing.
    Refused(Rejected),
    /// It has stopped the group, because the replicas differ and no majority agrees. It has done nothing.
    Stopped,
    /// The read needs more work than any may take.
    TooMuchWork,
    /// It no longer has the snapshot that the read names.
    SnapshotLost,
}

impl AttemptError {
    /// Whether a commit that ended so may have taken effect, or still may.
    pub fn may_take_effect(self) -> bool {
        matches!(self, AttemptError::Unreachable { sent: true } | AttemptError::Undecided { .. })
    }
}

impl From<Rejected> for AttemptError {
    fn from(rejected: Rejected) -> AttemptError {
        AttemptError::Refused(rejected)
    }
}
