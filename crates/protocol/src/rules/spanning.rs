//! The rules of transactions over several groups. The crates `entity` and `txn` keep them.

rules! {
    /// One such rule. `sim/tests/spanning.rs` has a script that fails without it.
    SpanRule:
    /// No commit and no Lock takes effect in a group that has an intent.
    IntentsKeepWritesOut,
    /// A Lock has no effect in the primary once that has taken a cancellation.
    CancellationBarsTheLock,
    /// A Lock has no effect in a participant that has taken a copy of it before.
    LockIsRecalled,
    /// No other participant is told to commit before the primary has.
    ResolveAfterTheDecision,
    /// A Resolve frees a participant that has forgotten all outcomes of its age.
    ResolveIsNeverTooOld,
    /// A cancellation drops an intent only in the primary.
    OnlyThePrimaryIsCancelled,
    /// The primary reports a commit for as long as it has the record, even if it has forgotten the outcome.
    RecordOutlivesTheOutcome,
    /// The record goes only once every other participant has been resolved.
    ClearAfterAllAreResolved,
    /// Another participant's refusal is not final until the primary has taken a cancellation.
    OnlyThePrimaryRefuses,
    /// The groups that were only read are checked before the decision.
    ReadGroupsAreChecked,
    /// That check begins once all participants are locked.
    CheckAfterLocks,
    /// The decision waits until whoever settles the transaction would be led to its primary.
    ReferralsBeforeTheDecision,
    /// A commit's check does not pass an intent that writes what was read.
    ChecksMeetIntents,
    /// A current read waits for an intent that writes what it reads.
    ReadsWaitForIntents,
    /// A transaction is shown a read only if its earlier reads still hold afterwards.
    EarlierReadsAreChecked,
    /// A read of several groups is shown only if each of them is unchanged afterwards.
    OwnReadsAreChecked,
    /// A commit's version is above that of every group that it has read.
    VersionAboveWhatWasRead,
    /// All participants give a commit the version that the primary has given it.
    VersionIsShared,
    /// A commit closes its version in the groups that it has only read, before it checks them for the last time.
    CloseBeforeTheCheck,
    /// A read at a time waits for an intent that may commit at that time or earlier.
    CutsWaitForIntents,
    /// A Finish has no effect in a primary that has taken a cancellation, a referral or another Finish of its transaction.
    FinishIsRecalled,
    /// A Finish commits at a version that is no lower than any of its Locks'.
    FinishIsAboveItsLocks,
    /// A group that was locked although it had only been read gives its later writes versions above that transaction's.
    WritesFollowAnEmptyIntent,
    /// Before a Finish, the groups that were only read are locked, and not merely checked.
    ReadGroupsAreLocked,
    /// Once a Finish has been sent, only a cancellation's answer shows that the transaction never commits.
    SentFinishLeavesDoubt,
    /// A cancellation that is given the answer of a Finish which was kept out is sent again.
    BlockedCancellationIsRepeated,
    /// A group other than the listed one decides only once the listed one has referred to it.
    ListedGroupRefersFirst,
    /// It then decides under an id of its own, so that runs with different primaries share no Lock.
    ReferralChangesTheId,
    /// A referral of format 6 cancels a transaction that has locked the group as its primary.
    ReferralMeetsThePrimarysLock,
    /// Intents are resolved only by the answer of the primary that they name, and never by that of a group that it refers to.
    OnlyTheirPrimaryResolves,
    /// A transaction aborts if the offset has risen since one of its Locks was stamped.
    OneOffsetForAllSteps,
}

switched_by_thread!(SpanRule);
