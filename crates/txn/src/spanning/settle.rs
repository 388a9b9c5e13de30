//! Ending a transaction over several groups as its primary says.
//!
//! The primary's log takes either the decision to commit or a cancellation first, and its record of a commit outlives every
//! intent. So all who ask get the same answer while it matters, and a primary that has forgotten a transaction speaks of one
//! that no participant may commit any more.

use futures_util::future::join_all;
use quorate_entity::{Commit, Holder, Outcome};
use quorate_protocol::rules::SpanRule;
use quorate_protocol::{GroupId, TxnId};

use super::Logs;

/// Frees one group of a transaction's intent. The transaction is aborted, unless it has committed.
pub async fn settle<L: Logs>(logs: &L, holder: Holder, group: GroupId) -> Result<(), L::Error> {
    let version = cancel(logs, holder).await?.version();
    if group != holder.primary {
        logs.send(group, Commit::resolve(holder, version).into_txn()).await?;
    }
    Ok(())
}

/// Settles a transaction in its primary and in all `others`, and then deletes its record. If the primary's outcome is `known`,
/// that is the [version](Outcome::version) in it.
pub async fn finish<L: Logs>(
    logs: &L,
    holder: Holder,
    others: &[GroupId],
    known: Option<Option<u64>>,
) -> Result<(), L::Error> {
    let version = match known {
        Some(version) => version,
        None => cancel(logs, holder).await?.version(),
    };
    let resolve = Commit::resolve(holder, version).into_txn();
    // A group that is out of reach must not keep the others locked.
    let resolved = join_all(others.iter().map(|&group| logs.send(group, resolve.clone()))).await;
    if SpanRule::ClearAfterAllAreResolved.holds() {
        resolved.into_iter().try_for_each(|answer| answer.map(drop))?;
    }
    if version.is_some() && !others.is_empty() {
        logs.send(holder.primary, Commit::clear(holder, others).into_txn()).await?;
    }
    Ok(())
}

/// Settles a gateway's transaction from the group that it has listed, which may have referred it to a busier one. `cancel` sends a
/// group the cancellation of an id, and returns the answer.
pub async fn settle_listed<E>(
    listed: GroupId,
    id: TxnId,
    cancel: impl AsyncFn(GroupId, TxnId) -> Result<Outcome, E>,
) -> Result<Outcome, E> {
    match cancel(listed, id).await? {
        Outcome::Referred(primary) => cancel(primary, id_in(primary, id)).await,
        outcome => Ok(outcome),
    }
}

/// A transaction's id in a primary to which the listed group refers it.
pub(super) fn id_in(primary: GroupId, id: TxnId) -> TxnId {
    if SpanRule::ReferralChangesTheId.holds() { id.referred_to(primary) } else { id }
}

/// A referral in the answer means that this holder never commits, although its transaction may under another.
pub(super) async fn cancel<L: Logs>(logs: &L, holder: Holder) -> Result<Outcome, L::Error> {
    loop {
        match logs.send(holder.primary, Commit::cancel(holder.txn, holder.begun).into_txn()).await? {
            // Nothing keeps a cancellation out. But a replica merges it with a Finish of its id, and gives it that one's answer.
            Outcome::Blocked(_) if SpanRule::BlockedCancellationIsRepeated.holds() => {}
            outcome => return Ok(outcome),
        }
    }
}
