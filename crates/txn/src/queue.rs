//! Delivering the letters in a group's outbox. Anybody may do that at any time, and several may at once: `entity/src/queue` says why.

#![allow(async_fn_in_trait, reason = "no future leaves its thread")]

use futures_util::future::join_all;
use quorate_entity::{Commit, OutboxPage, Parcel, Stamp};
use quorate_protocol::rules::QueueRule;
use quorate_protocol::{GroupId, Txn};

use crate::spanning::Logs;

/// A node that delivers letters. What it sends to [`Logs`] should wait for intents, as a commit does.
pub trait Courier: Logs {
    /// A stamp of the present time that a majority has confirmed.
    async fn stamp(&self) -> Result<Stamp, Self::Error>;

    /// The page of an outbox that begins with the `first` receiver, in a confirmed state that has at least this version.
    async fn collect(&self, sender: GroupId, first: GroupId, version: u64)
    -> Result<OutboxPage, Self::Error>;
}

/// Goes through an outbox, as it is at this version or later, again and again until a pass delivers nothing.
pub async fn deliver<C: Courier>(courier: &C, sender: GroupId, mut version: u64) -> Result<(), C::Error> {
    let (mut first, mut has_delivered) = (GroupId::default(), false);
    loop {
        let OutboxPage { parcels, next } = courier.collect(sender, first, version).await?;
        if let Some(removed) = hand_out(courier, sender, &parcels).await? {
            (version, has_delivered) = (removed, true);
        }
        if next.is_none() && !std::mem::take(&mut has_delivered) {
            return Ok(());
        }
        first = next.unwrap_or_default();
    }
}

/// Returns a version of the sender that no longer has the letters which have arrived, if any have.
async fn hand_out<C: Courier>(
    courier: &C,
    sender: GroupId,
    parcels: &[Parcel],
) -> Result<Option<u64>, C::Error> {
    let answers = join_all(parcels.iter().map(|it| courier.send(it.receiver, it.txn.clone()))).await;
    let (mut arrived, mut latest) = (Vec::new(), 0);
    for (parcel, answer) in parcels.iter().zip(answers) {
        let version = answer.ok().and_then(|outcome| outcome.version());
        if version.is_some() || !QueueRule::RemoveOnlyTheDelivered.holds() {
            arrived.extend(parcel.positions.iter().map(|&position| (parcel.receiver, position)));
        }
        latest = latest.max(version.filter(|_| QueueRule::RemovalIsAboveTheDelivery.holds()).unwrap_or(0));
    }
    if arrived.is_empty() {
        return Ok(None);
    }
    // A backup that reaches this stamp has all that was acknowledged before it, and so has the deliveries.
    let removal =
        Commit::remove(arrived, courier.stamp().await?.version().max(latest.saturating_add(1))).into_txn();
    Ok(courier.send(sender, Txn { tenant: parcels[0].txn.tenant, ..removal }).await?.version())
}
