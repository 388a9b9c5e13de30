//! A node settles the [previous transaction](quorate_call::retry) that a new one names.

use std::time::Instant;

use quorate_call::Method;
use quorate_call::retry::{Previous, named_by};
use quorate_entity::pb;
use quorate_txn::{Issuer, PATIENCE};
use tonic::Status;

use super::{Call, Incoming};

impl Call<'_> {
    /// Fails unless the previous transaction that these options name, if any, never commits.
    pub(super) async fn settle_previous(&self, options: &pb::TransactionOptions) -> Result<(), Status> {
        let id = named_by(options);
        if id.is_empty() {
            return Ok(());
        }
        // The running time is the cluster's only once the node's clock has been confirmed.
        self.stamp().await?;
        let Some(previous) = Previous::of(&id, self.database, self.node.running_time(), self.caller.library)?
        else {
            return Ok(());
        };
        match previous.handle.issuer {
            Issuer::Gateway { .. } => {
                return Previous::pass_over(self.caller.library, "it is a gateway's, and this is a node");
            }
            Issuer::Node { home, .. } if home != self.node.id() && self.caller.library.rolls_back_first() => {
                return Ok(());
            }
            Issuer::Node { .. } => {}
        }
        let (caller, bytes) = (self.caller.clone(), previous.rollback(self.database));
        let deadline = self.deadline.min(Instant::now() + PATIENCE);
        let rollback = Incoming { method: Method::Rollback, caller, bytes, tenant: self.tenant, deadline };
        match Box::pin(self.datastore.serve(rollback, self.pass, None)).await {
            Ok(_) => Ok(()),
            Err(failure) => Previous::judge(self.caller.library, failure),
        }
    }
}
