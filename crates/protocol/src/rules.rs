//! The rules that safety rests on, by name, so that a test build can break one at a time.

macro_rules! rules {
    ($(#[$about:meta])* $list:ident: $($(#[$doc:meta])* $name:ident,)*) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $list {
            $($(#[$doc])* $name,)*
        }

        impl $list {
            /// Every rule.
            pub const ALL: &[$list] = &[$($list::$name,)*];
        }
    };
}

/// For the rules of code that has no `Host` at hand.
macro_rules! switched_by_thread {
    ($list:ident) => {
        #[cfg(feature = "sabotage")]
        thread_local!(static OFF: std::cell::Cell<Option<$list>> = const { std::cell::Cell::new(None) });

        impl $list {
            /// Breaks one rule on this thread, or none.
            #[cfg(feature = "sabotage")]
            pub fn switch_off(rule: Option<$list>) {
                OFF.set(rule);
            }

            /// Whether the rule is kept, as it always is but in a test build.
            #[inline]
            pub fn holds(self) -> bool {
                #[cfg(feature = "sabotage")]
                return OFF.get() != Some(self);
                #[cfg(not(feature = "sabotage"))]
                true
            }
        }
    };
}

mod queues;
mod spanning;

pub use queues::QueueRule;
pub use spanning::SpanRule;

rules! {
    /// One safety rule. `sim/tests/teeth.rs` says which test fails without it.
    Rule:
    /// Having promised its own ballot does not make a replica the leader.
    LeadOnlyAfterPrepare,
    /// A leader of an earlier incarnation does not lead.
    RecoveryEndsLeadership,
    /// Votes and promises are sent only once they are durable.
    SendAfterSync,
    /// A promise that leaves out released slots counts only if the candidate has still released them.
    PromiseCoversUnreleased,
    /// A promise counts only once the candidate has the entry of every vote that it names.
    PromiseWaitsForEntries,
    /// A replica votes for a transaction that a request only names if it still has the very copy that it forwarded.
    NamedCopyIsTheForwardedOne,
    /// A campaign forgets only the votes that are further beyond an empty slot than anybody may propose.
    KeepVotesWithinReach,
    /// A request gets no vote if its slot is out of reach of what it says to be decided.
    RequestsWithinReach,
    /// A replica that reaches no majority refuses provisional reads.
    ProvisionalNeedsMajority,
    /// A transaction gets its slot before its deadline or not at all, wherever it has waited.
    SlotBeforeDeadline,
    /// A node drops its waiting writes when a peer's clock shows that its own has stood still.
    StandstillEndsWrites,
    /// It also drops the writes that were forwarded to it before then, whenever they arrive.
    StandstillEndsForwards,
    /// It drops its leases too, and takes no more answers to the pings that it has sent before.
    StandstillEndsLeases,
    /// A lease answers only a read that a gateway or another node has stamped.
    LeaseNeedsStamp,
    /// A grant counts for a stamped read only if its ping was sent after the stamp's reading.
    GrantFollowsStamp,
    /// It must also last beyond that reading by the time that has elapsed for the read's sender.
    GrantOutlastsStamp,
    /// An entry is executed only after the very entries that its first leader had before it.
    SameLogBefore,
    /// A current read knows of every old proposal that could still be executed, or has an entry of a higher ballot chosen first.
    FenceAbsentLeaders,
    /// To have heard all four peers is enough for that only if no replica has had a new incarnation since the head's ballot.
    FenceReplacedDisks,
    /// Earlier incarnations become void only once every replica has applied all that any had voted on until it knew of the later.
    VoidOnlyWhenLevel,
    /// A campaign finishes no vote under a void ballot.
    VoidVotesAreDropped,
    /// A pong that vouches for the proposals of a stalled disk follows word of each.
    StalledProposalsAreNamed,
    /// A promise goes to every replica, in the stream or in a summary, as a vote does.
    PromisesAreAnnounced,
    /// A summary reports applied slots too, since they stand in for votes that a disk has lost.
    SummaryCoversApplied,
    /// A pong or a grant counts only from a stream with no gap.
    NoGap,
    /// A barrier counts only pings sent after the read arrived.
    FreshPing,
    /// A read that cannot wait for the summaries needs a majority's answers about its group.
    InquiryNeedsMajority,
    /// Those count only if they answer a question that was sent after the read arrived.
    FreshInquiry,
    /// A slot waits for the lease regions that the slots before it set, and not for those that it sets
    /// itself.
    LeaseRegionsOfEarlierSlots,
    /// A lease region that has not voted is waited out.
    WaitOut,
    /// A vote reports grants as of when it enters the stream.
    GrantsAsOfSending,
    /// A node that starts assumes that it has just granted to everybody.
    RestartAssumesGrants,
    /// A read under a lease is answered only from a state in which this region is a lease region.
    StillLeaseRegion,
    /// A read skips a slot only if it has seen every entry that was voted on there.
    SkipNeedsEveryEntry,
    /// A read never skips a slot that it knows of from a summary, a copy or its own disk.
    NeverSkipHearsay,
    /// A durable cursor passes only what has been applied.
    CursorPassesOnlyApplied,
    /// A replica recovers unless the freshness counter vouches for its disk.
    FreshnessCounter,
    /// Recovery needs three replicas in good standing, or all four.
    ThreeGoodOrAllFour,
    /// A node that takes a replica from another votes only once its counted peers have saved that.
    PeersKnowWhoServes,
    /// Recovery refuses if three disks are blank.
    RefuseThreeBlank,
    /// A disk that the freshness counter has proved to be old counts as a blank one for that refusal.
    ProvedOldCountsAsLost,
    /// The freshness counter remembers the earlier lives of a disk.
    ProofOutlastsAStart,
    /// So does a disk count as lost if a peer has seen a later incarnation of its node in good standing.
    PeersProveADiskOld,
    /// And so it does if a peer has seen it sync a batch that it no longer has.
    PeersProveARollback,
    /// A replica moves only while the other four are in good standing.
    MoveNeedsFourGood,
    /// Recovery from all four also copies from a node that a replica is moving away from.
    AskThePredecessor,
    /// It copies from that node's own predecessor too, if the node was displaced before it had copied the
    /// votes.
    FollowEveryPredecessor,
    /// A node that moves in a second time still names the predecessor that it had the first time.
    RememberEveryPredecessor,
    /// A disk counts as a copy only if no other node of its region is known to have been in good standing since.
    OnlyTheLastToServeCounts,
    /// A node that is moving in names a holder that it has displaced without knowing.
    NameAnUnseenPredecessor,
    /// A rebuild that no operator has ordered is a move: it needs a majority in good standing, and the
    /// silent node's disk goes on counting as a copy.
    RebuildWritesNothingOff,
    /// An operator's consent to salvage a shard ends as soon as one of its nodes starts again.
    SalvageCoversOneLoss,
    /// A disk that had no part in a salvage is never used again for that shard.
    ObsoleteDiskStaysOut,
    /// A disk that meets a lost one before it has heard that the salvage has ended is no longer part of it.
    LostDiskEndsEnlistment,
    /// A salvage also copies from the nodes that have been superseded, and still have their votes.
    SalvageUsesEveryCopy,
    /// A node that a recovering peer takes for the holder of a replica answers for it, whatever the shard map says.
    NamedNodeAnswers,
    /// A node that has bidden farewell takes that back before it votes again, even if its disk is fresh.
    FarewellIsTakenBack,
    /// A farewell proves a disk only to the first incarnation that follows it.
    FarewellCountsOnce,
    /// An incarnation has a random part.
    IncarnationNonce,
    /// Recovery copies only once its incarnation is recorded everywhere that it copies from.
    RecordBeforeCopy,
    /// Recovery copies promises.
    CopyPromises,
    /// Recovery copies undecided votes.
    CopyVotes,
    /// Recovery starts again if a peer that it counts on has started again.
    PeerKeepsItsLife,
    /// Recovery waits until the grants of the last incarnation have run out.
    RecoveryWaitsOutGrants,
    /// Recovery also waits out the leases that other replicas may hold with the last incarnation's help.
    RecoveryWaitsOutAllRegions,
    /// A cursor into one incarnation's stream says nothing about the next.
    NewStreamFromTheStart,
    /// A group is left out of a list only if the asker has the same promise there.
    SketchesCoverPromises,
    /// A group with an undecided vote is listed, whatever the asker's sketch shows.
    SketchesHideNoVotes,
    /// A summary comes from memory only if that has every vote since the cursor.
    RecentVotesAreComplete,
    /// A change to the table is sent ahead of all that follows it.
    TableFirst,
    /// Nothing from a superseded incarnation counts.
    IgnoreSuperseded,
    /// Even what was received from an incarnation before it was superseded stops counting.
    ForgetSuperseded,
    /// A replica that sees itself superseded stops.
    StopWhenSuperseded,
    /// When copies differ, only replicas that executed the slot themselves are counted.
    OnlyExecutionsCount,
    /// No outcome and no read leaves a replica until others have confirmed the slot that it rests on.
    AnswersAreConfirmed,
    /// A confirmation needs two replicas that executed the slot themselves.
    CopiesDoNotConfirm,
    /// An apply counts as confirmed on its source's word only if it gives the source's digest.
    AttestedDigestMatches,
    /// Forecasts confirm a slot as it is applied only if a majority's are the same.
    OnlyAMajorityAttests,
    /// A forecast counts only for a copy that has the very digest which it foretold.
    ForecastMustMatch,
    /// A forecast says which of the slots before it its sender has only copied.
    ForecastNamesItsCopy,
    /// An apply takes over the rows of a forecast only if that was of the entry which has been chosen.
    ForecastIsOfTheChosenEntry,
    /// What has been confirmed of one copy says nothing of a state that is installed in its place.
    ConfirmationEndsWithItsCopy,
    /// A repair installs no state that is older than the replica's own, which stands in for its votes.
    HeadNeverFalls,
    /// A replica whose rows are damaged takes no outcome and no digest from the slots that it passes.
    DamagedCopyDecidesNothing,
    /// Votes stand in for entries that nobody can send only if they give the digest of the log that was applied.
    VotesMustMatchTheLog,
    /// A replica that recovers without some decided slots goes on reporting them as decided.
    MissingSlotsStayDecided,
    /// A vacant replica's pong counts in a barrier only once a majority's streams have brought its incarnation.
    VacancyNeedsWitnesses,
    /// A replica says that it is no longer vacant before it votes.
    VacancyEndsBeforeVotes,
    /// A move leaves a group behind only if the old node has no better copy of it than the new one.
    MoveKeepsTheLastCopy,
    /// A leader gives each entry its floor.
    EntriesCarryTheFloor,
    /// A floor counts in a close only once it is durable.
    FloorIsSyncedFirst,
    /// A recovery takes its peers' floors.
    RecoveryCopiesFloors,
    /// A replica casts no vote for a barred region's entry below the bar.
    AbsentRegionsAreBarred,
    /// A time is closed in a whole shard only once every proposer has told of its floor, or a majority has taken a census.
    ShardsCloseByCensus,
    /// A census says nothing of the slots that its replica has heard of, and not applied.
    CensusLeavesSlotsOpen,
    /// A recovery takes its peers' censuses.
    RecoveryCopiesCensus,
    /// A time that is ahead of the date is closed only once a majority has saved a reserve that high.
    EarlyTimesAreReserved,
    /// A recovery takes its peers' reserves.
    RecoveryCopiesReserves,
    /// A campaign leaves out a vote that a census shows not to be chosen.
    CampaignHeedsCensus,
    /// It proposes no other entry a second time until a majority has made the slot known.
    SlotIsNotedFirst,
    /// A read at a closed time fences the proposers that have not told of that floor themselves.
    ClosedReadsFence,
    /// A replica's floor goes ahead of its promise, and the candidate takes it.
    PromisesCarryTheFloor,
    /// A group is read at a time only once a majority has told of that floor.
    GroupsCloseByMajority,
    /// A leader proposes only with a floor that is within a ceiling which a majority has had.
    EntriesStayBelowTheCeiling,
    /// A peer that pings without naming a ceiling may have any floor.
    NoCeilingIsNoBound,
    /// An allowance covers the ceilings of every session since its incarnation was last a peer.
    LaterCeilingsCount,
    /// An absent leader's floors are bounded only by the allowances of a majority without it.
    AllowancesOfAMajority,
    /// A shard is fenced only once a time above that bound is closed.
    ShardFencesCloseATime,
    /// That fence does not cover the heir of the absent leader.
    ShardFencesSpareHeirs,
    /// A floor that is told unasked waits for the votes that were cast before it.
    PushedFloorFollowsVotes,
    /// A restart raises every floor to the limit up to which floors may have been told.
    RestartTakesTheFloorLimit,
    /// A read relies on the leader that it finds as it arrives only if its replica holds a lease.
    EarlyEvidenceNeedsLease,
}

#[cfg(feature = "sabotage")]
thread_local! {
    static OFF: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
    static ALSO_OFF: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

/// Breaks one rule on this thread, or none.
#[cfg(feature = "sabotage")]
pub fn switch_off(rule: Option<Rule>) {
    OFF.set(rule);
}

/// Does something with that rule broken, besides any that has been switched off.
#[cfg(feature = "sabotage")]
pub fn without(rule: Rule, act: impl FnOnce()) {
    let before = ALSO_OFF.replace(Some(rule));
    act();
    ALSO_OFF.set(before);
}

impl Rule {
    /// Whether the rule has been switched off, which only a test build can do.
    #[inline]
    pub fn is_off(self) -> bool {
        #[cfg(feature = "sabotage")]
        return OFF.get() == Some(self) || ALSO_OFF.get() == Some(self);
        #[cfg(not(feature = "sabotage"))]
        false
    }
}
