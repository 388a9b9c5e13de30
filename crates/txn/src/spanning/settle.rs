//! Ending a transaction over several groups as its primary says.
//!
//! The primary's log takes either the decision to commit or a cancellation first, and its record of a commit outlives every
//! intent. So all who ask get the same answer while it matters, and a primary that has forgotten a transaction speaks of one
//! that no participant may commit any more.

use futures_util::future::join_all;
use quorate_entity::{Commit, Holder, Outcome};
use quorate_protocol::GroupId;
use quorate_protocol::rules::SpanRule;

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

pub(super) async fn cancel<L: Logs>(logs: &L, holder: Holder) -> Result<Outcome, L::Error> {
    logs.send(holder.primary, Commit::cancel(holder.txn, holder.begun).into_txn()).await
}
