//! Bug 3505: a snapshot read at a replica that is behind its floor, and that has just lost its majority.

use std::cell::Cell;

use bytes::Bytes;
use quorate_admission::Rejected;
use quorate_cluster::Directory;
use quorate_entity::{MemoryRows, Read};
use quorate_protocol::{RegionId, Tenant};

use super::*;
use crate::{CommitRequest, SnapshotId, SnapshotUse, Vantage, WriteLife};

/// The node's own copy gains a slot after each read. Nothing answers that needs another region.
struct Split(Arc<Directory>, Cell<Slot>);

impl Vantage for Split {
    type Permit = ();

    fn directory(&self) -> &Directory {
        &self.0
    }
    fn region(&self) -> RegionId {
        RegionId::new(0)
    }
    fn region_name(&self, _: RegionId) -> &str {
        ""
    }
    fn shard_of(&self, _: GroupId) -> Shard {
        Shard(0)
    }
    fn first_choice(&self, _: Shard) -> NodeId {
        NodeId { region: self.region(), number: 0 }
    }
    fn round_trip(&self, _: RegionId) -> Option<Duration> {
        None
    }
    fn is_quiet(&self, _: NodeId) -> bool {
        false
    }
    fn is_cut_off(&self) -> bool {
        false
    }
    fn is_overloaded(&self) -> bool {
        false
    }
    fn do_others_have_room(&self) -> bool {
        false
    }
    async fn admit_stalled(&self, _: Tenant) -> Result<(), Rejected> {
        Ok(())
    }
}

impl Replicas for Split {
    async fn read(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        _: bool,
        _: Instant,
    ) -> Result<ReadResult, AttemptError> {
        if node.region != self.region() || request.consistency != Consistency::Snapshot {
            return std::future::pending().await;
        }
        let applied = self.1.replace(self.1.get().next());
        Ok((quorate_entity::read(&MemoryRows::default(), applied, &request.read).unwrap(), None))
    }

    async fn commit(
        &self,
        _: NodeId,
        _: &CommitRequest,
        _: bool,
        _: WriteLife,
    ) -> Result<Bytes, AttemptError> {
        unreachable!("the test only reads")
    }

    fn drop_snapshot(&self, _: SnapshotId) {}
}

#[tokio::test]
async fn a_waiting_snapshot_read_is_answered_once_its_own_copy_has_caught_up() {
    let split = Split(Directory::new(quorate_cluster::testing::cluster(1, 1)), Slot(1).into());
    let (me, group) = (split.first_choice(Shard(0)), GroupId([1; 16]));
    let router = Router::new(split, Arc::new(Floors::new(me)));
    router.floors.raise((Shard(0), group), Slot(2), NodeId { region: RegionId::new(1), ..me }, uptime());
    let request =
        ReadRequest::new(group, Consistency::Snapshot, SnapshotUse::None, Read::outbox(group, group));
    let answer = router.read(request, Instant::now() + crate::ROUTE_TIMEOUT).await;
    assert_eq!(answer.unwrap().0.slot, Slot(2));
}
