//! A node's side of transactions over several groups. [`quorate_txn::spanning`] takes every decision, and this connects it to the cluster.

mod read;

use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_entity::{Check, Heed, Read, Reply};
use quorate_node::{Error, Router};
use quorate_protocol::{GroupId, NodeId};
use quorate_txn::spanning::{Checked, Claim};
use quorate_worker::{Consistency, ReadRequest, SnapshotId, SnapshotUse};

use super::Call;

/// A read or a commit that rivals have held up for this long is aborted.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);

/// What replicas keep for a transaction's reads. Dropping it lets all of that go.
pub struct Kept {
    router: Rc<Router>,
    /// The snapshots of the first and the last read of each copy of a group, in order. They go if that copy is found to be wrong.
    snapshots: Vec<(GroupId, SnapshotId)>,
    /// The guards of its queries without an ancestor.
    guards: Vec<(NodeId, u64)>,
}

impl Kept {
    fn new(router: &Rc<Router>) -> Kept {
        Kept { router: router.clone(), snapshots: Vec::new(), guards: Vec::new() }
    }

    /// Hands the snapshots over to a commit.
    pub(super) fn take_snapshots(&mut self) -> impl Iterator<Item = SnapshotId> {
        self.snapshots.drain(..).map(|(_, snapshot)| snapshot)
    }

    /// Takes over what it needs of what has been kept for a later read.
    fn merge(&mut self, mut later: Kept) {
        for (group, new) in later.snapshots.drain(..) {
            let mut of_copy = (0..self.snapshots.len())
                .filter(|&it| (self.snapshots[it].0, self.snapshots[it].1.node) == (group, new.node));
            if let Some(last) = of_copy.nth(1) {
                self.router.drop_snapshot(self.snapshots.remove(last).1);
            }
            self.snapshots.push((group, new));
        }
        self.guards.append(&mut later.guards);
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.snapshots.iter().for_each(|&(_, snapshot)| self.router.drop_snapshot(snapshot));
        self.router.drop_sessions(&self.guards);
    }
}

impl Call<'_> {
    pub(super) async fn check_claim(
        &self,
        claim: &Claim,
        heed: Heed,
        closing: Option<u64>,
        deadline: Instant,
    ) -> Result<Checked, Error> {
        let (group, check) = match claim.clone() {
            Claim::Group(group, reads, basis) => (group, Check { reads, basis, heed }),
            Claim::Version(group, _) => (group, Check::of_version(heed)),
            Claim::Query(watch) => {
                return Box::pin(self.router.check_watch(&watch, heed, closing, deadline)).await;
            }
        };
        let read = Read::check(self.tenant, group, check);
        let how = closing.map_or(Consistency::Current, Consistency::Closing);
        let request = self.stamped(ReadRequest::new(group, how, SnapshotUse::None, read));
        match self.router.read(request, deadline).await {
            Ok((Reply { is_other_state: true, .. }, _)) => Ok(Checked::Changed),
            Ok((reply, _)) if matches!(*claim, Claim::Version(_, read) if read != reply.version) => {
                Ok(Checked::Changed)
            }
            Ok((Reply { slot, version, .. }, _)) => Ok(Checked::Holds { slot, version }),
            Err(Error::Locked(holder)) => Ok(Checked::Blocked(group, holder)),
            Err(error) => Err(error),
        }
    }
}
