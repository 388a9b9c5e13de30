//! Settles the previous transaction that a new one names, by the rules of [`Previous`].

use std::time::Duration;

use quorate_call::relay::{self, Previous};
use quorate_call::{Method, Order};
use quorate_transport::uptime;
use quorate_txn::{Ask, Ending, Issuer, PATIENCE};
use tonic::Status;

use super::{Call, Calls, Nodes};

/// A gateway's running time can be this far behind the cluster's.
const MAX_LAG: Duration = Duration::from_secs(5);
/// A library's retry comes no later than this after the beginning of a transaction that has lost its gateway: that
/// transaction's life, and then the library's pauses.
const MAX_AGE_OF_ORPHAN: Duration = Duration::from_secs(600);

impl Calls {
    /// Fails unless this transaction never commits. No node is asked about one whose end the gateway has seen.
    pub(super) async fn settle(&self, call: &Call<'_, impl Nodes>, previous: Previous) -> Result<(), Status> {
        let (handle, library) = (previous.handle, call.caller.library);
        let (issuer, was_told) = {
            let coordinator = self.coordinator.lock();
            (coordinator.issuer(), coordinator.has_seen_commit(handle))
        };
        // Another gateway's id is a program's hint, unless its library may have retried blindly through a balancer, or it may
        // be that of this gateway's predecessor, whose list is lost.
        let may_be_an_orphan =
            previous.age + MAX_LAG > uptime().since(self.started) && previous.age < MAX_AGE_OF_ORPHAN;
        if matches!(handle.issuer, Issuer::Gateway { .. })
            && handle.issuer != issuer
            && !may_be_an_orphan
            && !library.may_retry_blindly()
        {
            return Ok(());
        }
        let mut order = Order::plain(Method::Rollback, library, previous.rollback(call.database));
        let settled = match call.exchange(handle, Ask::Rollback, &mut order, PATIENCE).await {
            (Ending::HasCommitted, ..) if !was_told => Err(relay::turns_out_committed()),
            (ending, _, last) => relay::conclude(Method::Rollback, ending, last),
        };
        settled.map(drop).or_else(|failure| Previous::judge(library, failure))
    }
}
