//! What can be asked of a replica, and the ways in which that fails.

use std::time::Duration;

use quorate_admission::Rejected;
use quorate_entity::{Heed, Holder, Read, Reply, checksum};
use quorate_protocol::{GroupId, NodeId, Partition, ReadStamp, RegionId, RegionSet, Txn, TxnId};
use serde::{Deserialize, Serialize};

/// How fresh a read must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// It reflects every write that was acknowledged before it began.
    Current,
    /// The same, in this transaction, which means to write.
    ForUpdate(TxnId),
    /// It is for this transaction, whose commit will check it. It takes no barrier, and a lookup may show writes that have only
    /// been proposed. Each such read shows the newest state, and a snapshot only keeps the transaction's place.
    Provisional(TxnId),
    /// It shows some committed prefix of the group's log.
    Snapshot,
    /// It is current, and does not skip the writes in flight that leave its answer as it is. So its slot is no older than
    /// any that has been shown before.
    Newest,
    /// It shows the group at its last version up to this time, in microseconds since 1970. Its replica closes
    /// that time first.
    At(u64),
    /// It is current, and its replica closes this time first. So a write that it misses has a higher version.
    Closing(u64),
    /// It shows the group at a version that it has reached, and closes nothing.
    Reached(u64),
}

impl Consistency {
    /// The time whose state it shows, unless that is the present.
    pub fn past(self) -> Option<u64> {
        match self {
            Consistency::At(time) | Consistency::Reached(time) => Some(time),
            _ => None,
        }
    }
}

/// Names a snapshot of one group, which is held by the worker that served a transaction's first read, or a query's first batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The node that holds it.
    pub node: NodeId,
    /// The partition whose worker holds it there.
    pub partition: Partition,
    /// The random number under which that worker keeps it.
    pub number: u64,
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
    /// The read sees that state again, and its consistency is ignored, unless that is provisional.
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
    /// A snapshot read with this must show every slot that was chosen longer ago. A replica that cannot tell makes it a
    /// [`Consistency::Newest`] one.
    pub max_lag: Option<Duration>,
    /// A gateway's limits, from which the router sets that for each attempt.
    #[serde(skip)]
    pub lag_limit: Option<Box<crate::LagLimit>>,
    /// Its client's region, if that is not the region of the node that has it. It only guides the group's placement and turns.
    #[serde(skip)]
    pub visitor: Option<RegionId>,
    /// The stamp of the first gateway or node that has passed it on, and the node whose clock that has read.
    stamp: Option<(NodeId, ReadStamp)>,
    /// The transaction whose intent the read has found at an earlier attempt.
    pub(crate) behind: Option<TxnId>,
    /// Of the consistency, the snapshot, the lag and that transaction. The read has its own, which covers its group.
    checksum: u64,
}

impl ReadRequest {
    /// A request with these fields.
    pub fn new(group: GroupId, consistency: Consistency, snapshot: SnapshotUse, read: Read) -> ReadRequest {
        let request = ReadRequest {
            group,
            consistency,
            snapshot,
            read,
            stamp: None,
            max_lag: None,
            lag_limit: None,
            visitor: None,
            behind: None,
            checksum: 0,
        };
        ReadRequest { checksum: request.sum(), ..request }
    }

    fn sum(&self) -> u64 {
        checksum(&(self.consistency, self.snapshot, self.max_lag, self.behind))
    }

    /// What the read does about an intent. It waits for one at most, since any later one was not there when it began.
    pub fn heed(&self) -> Heed {
        self.behind.map_or_else(|| self.read.heed(), Heed::WaitFor)
    }

    /// The same request from a caller that has read the [`uptime`](crate::uptime) of `node`. It is then current even if
    /// a node's clock has stood still. An earlier stamp must hold as well, since either caller may have been paused with the node.
    #[must_use]
    pub fn stamped(self, node: NodeId, stamp: ReadStamp) -> ReadRequest {
        ReadRequest { stamp: Some((node, self.stamp_at(node).and(stamp))), ..self }
    }

    /// The stamp that holds at that node. A reading of another node's clock says nothing about its leases.
    pub fn stamp_at(&self, me: NodeId) -> ReadStamp {
        match self.stamp {
            None => ReadStamp::NONE,
            Some((node, stamp)) if node == me => stamp,
            Some(_) => ReadStamp::BARRIER,
        }
    }

    /// A copy that has been changed on purpose. It is sound only if this one is.
    #[must_use]
    pub fn with(&self, change: impl FnOnce(&mut ReadRequest)) -> ReadRequest {
        let mut copy = self.clone();
        copy.checksum ^= copy.sum();
        change(&mut copy);
        copy.checksum ^= copy.sum();
        copy
    }

    /// Whether it still asks for the state that its client wanted.
    pub fn is_sound(&self) -> bool {
        self.checksum == self.sum()
            && self.read.is_meant_for(self.group, self.consistency == Consistency::Snapshot)
    }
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
    /// The client's region, if it is known. It only guides the placement of the group, and need not be of this cluster.
    pub origin: Option<RegionId>,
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
    /// It knows that it has no majority, and has done nothing.
    CutOff {
        /// The regions that it does not hear.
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
    /// It no longer has the state at the time that the read names.
    NoHistory,
    /// The read has met this transaction's intent, and has waited for as long as it may.
    Locked(Holder),
    /// Of several groups that were asked for, it has stopped this one, or its copy is damaged.
    OneStopped(GroupId),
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

#[cfg(test)]
mod tests {
    use quorate_entity::pb::key::{PathElement, path_element::IdType};
    use quorate_entity::{MemoryRows, Scope, pb};
    use quorate_protocol::Slot;

    use super::*;

    /// Bug 988.
    #[test]
    fn no_bit_of_a_waiting_read_can_flip_unnoticed() {
        let path = vec![PathElement { kind: "K".into(), id_type: Some(IdType::Id(1)) }];
        let keys = vec![pb::Key { partition_id: None, path }];
        let (group, read) = Read::lookups(Scope::new("p", "").unwrap(), keys, None).unwrap().remove(0);
        let is_answered = |request: &ReadRequest| {
            let reply = quorate_entity::read(&MemoryRows::default(), Slot(0), &request.read);
            request.is_sound() && reply.is_ok_and(|reply| reply.answers(&request.read))
        };
        let lagging = |read| ReadRequest::new(group, Consistency::Snapshot, SnapshotUse::None, read);
        assert!(is_answered(&lagging(read.clone().lagging())) && !is_answered(&lagging(read.clone())));

        let request = ReadRequest::new(group, Consistency::Current, SnapshotUse::Keep, read.observing());
        let again =
            |it: &mut ReadRequest| (it.snapshot, it.read) = (SnapshotUse::None, it.read.clone().in_parts());
        assert!(is_answered(&request) && is_answered(&request.with(again)));
        let encoded = postcard::to_stdvec(&request).unwrap();
        for bit in 0..8 * encoded.len() {
            let mut bytes = encoded.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let Ok(changed) = postcard::from_bytes::<ReadRequest>(&bytes) else { continue };
            assert!(!is_answered(&changed) && !is_answered(&changed.with(again)), "bit {bit}");
        }
    }
}
