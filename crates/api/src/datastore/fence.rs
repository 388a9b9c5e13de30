//! Makes sure that a transaction's home sends no commit after another node has answered `ABORTED`.
//!
//! A cancellation in one group's log says nothing about other groups, and a transaction's id does not
//! name the group that it will write. So a node that cannot reach the home first asks other regions to
//! reach it. If none can, it raises a *fence*: it cancels the transaction in a hidden group that the id
//! determines, and waits for longer than [`UNCHECKED_AGE`]. A home commits a younger transaction at once,
//! and an older one only after passing through that hidden group, whose ledger lets either the home or the
//! fence win. See journal/aborted-means-in-every-group.md.

use std::time::{Duration, Instant};

use quorate_entity::{Commit, Outcome, ReadSet};
use quorate_node::Error;
use quorate_protocol::GroupId;
use tonic::Status;

use super::commit::Admitted;
use super::{Call, errors};
use crate::transaction::Handle;

/// Up to this age a transaction commits without looking for a fence.
pub const UNCHECKED_AGE: Duration = Duration::from_millis(1500);
/// The same time, on a clock that may run 5% faster than the home's.
const FENCE_TAKES: Duration = Duration::from_millis(1600);

/// How many hidden groups a project's fences are spread over.
const GROUPS: u8 = 64;

impl Call<'_> {
    /// The hidden group that holds a transaction's fence. Projects share none, and no key hashes to one.
    pub(super) fn fence_group(&self, handle: Handle) -> GroupId {
        let (mut hasher, mut id) = (blake3::Hasher::new_derive_key("quorate fence"), [0; 16]);
        hasher
            .update(&[handle.id.0[0] % GROUPS])
            .update(self.database[0].as_bytes())
            .finalize_xof()
            .fill(&mut id);
        GroupId(id)
    }

    /// The home's side. After any outcome but `Committed`, the home must not send the transaction's mutations.
    pub(super) async fn pass_fence(&self, handle: Handle, now: u64) -> Result<Outcome, Error> {
        let nothing = Commit::new(handle.id, handle.begun, now, ReadSet::default(), Vec::new());
        self.send(self.fence_group(handle), nothing, 0, Admitted::Already).await
    }

    /// Any other node's side. When it succeeds, the home takes no commit of the transaction from now on.
    pub(super) async fn raise_fence(&self, handle: Handle) -> Result<(), Status> {
        // A transaction that is not open at its home never opens again.
        if handle.home == self.node.id() || handle.read_only {
            return Ok(());
        }
        if let Outcome::Committed(_) = self.cancel(handle, self.fence_group(handle), 0).await? {
            // The home has taken its one commit already.
            return Ok(());
        }
        // The transaction began before this call did, so it is then too old to commit unchecked.
        let raised = self.began + FENCE_TAKES;
        tokio::time::sleep_until(raised.min(self.deadline).into()).await;
        if Instant::now() < raised {
            let advice =
                "The node that held the transaction is out of reach. Send this call again, and allow it 2 s.";
            return Err(errors::failed(Error::Deadline { sent: true }, advice));
        }
        Ok(())
    }
}
