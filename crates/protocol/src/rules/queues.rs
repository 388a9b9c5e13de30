//! The rules of queues. The crates `entity` and `txn` keep them.

rules! {
    /// One such rule. `sim/tests/queues.rs` has a script that fails without it.
    QueueRule:
    /// A receiver skips the letters up to its mark for their sender.
    MarkSkipsCopies,
    /// A parcel begins with the oldest letter that the outbox has for its receiver.
    ParcelBeginsWithTheOldest,
    /// A letter leaves the outbox only once its receiver has answered.
    RemoveOnlyTheDelivered,
    /// Nothing is delivered to a group that has an intent, or removed from its outbox.
    StepsWaitForIntents,
    /// A delivery has a higher version than the commit that has sent the letter.
    DeliveryIsAboveTheCommit,
    /// A removal has a higher version than the delivery.
    RemovalIsAboveTheDelivery,
}

switched_by_thread!(QueueRule);
