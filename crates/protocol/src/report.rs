//! What a host can say about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Handover, Holder, NodeId, RegionId, RegionSet, ReplicaStatus, Salvage, Shard, Stop};

/// A host's state, for status pages and metrics.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The link to each peer that is up, or was lately.
    pub links: Vec<LinkReport>,
    /// Each of the host's replicas.
    pub replicas: Vec<ReplicaReport>,
    /// The few hot groups with the most waiting transactions, the busiest first.
    pub hot: Vec<HotGroup>,
    /// How many groups are busy or cached.
    pub groups_in_memory: usize,
    /// How many groups have something under way: a read, a write or a catch-up.
    pub busy_groups: usize,
    /// How many bytes of entries and states have been fetched from peers.
    pub fetched_bytes: u64,
    /// For how long a job has waited for the disk, if that makes the node send its clients to other regions.
    #[serde(default)]
    pub disk_delay: Duration,
    /// How many groups this node does not serve because their replicas differ.
    pub stopped_groups: usize,
    /// The first few of those groups, each with the reason.
    pub stopped: Vec<(GroupId, Stop)>,
    /// How many groups this node does not serve because its disk has damaged their rows.
    pub damaged_groups: usize,
    /// How often each of the protocol's events has happened, by name.
    pub events: BTreeMap<String, u64>,
}

impl Report {
    /// How many hot groups, and how many stopped ones, a report lists at most.
    const MAX_LISTED: usize = 10;

    /// The report of a whole node, from those of its partitions. A peer is up and healthy only if it is so for all.
    pub fn merge(parts: impl IntoIterator<Item = Report>) -> Report {
        let (mut all, mut links) = (Report::default(), BTreeMap::<NodeId, LinkReport>::new());
        for part in parts {
            for link in part.links {
                let merged = links.entry(link.peer).or_insert_with(|| link.clone());
                merged.up &= link.up;
                merged.healthy &= link.healthy;
                merged.grants_suspended |= link.grants_suspended;
                merged.round_trip = merged.round_trip.into_iter().chain(link.round_trip).min();
            }
            all.replicas.extend(part.replicas);
            all.hot.extend(part.hot);
            all.stopped.extend(part.stopped);
            all.groups_in_memory += part.groups_in_memory;
            all.busy_groups += part.busy_groups;
            all.fetched_bytes += part.fetched_bytes;
            all.disk_delay = all.disk_delay.max(part.disk_delay);
            all.stopped_groups += part.stopped_groups;
            all.damaged_groups += part.damaged_groups;
            part.events.into_iter().for_each(|(name, count)| *all.events.entry(name).or_default() += count);
        }
        all.links = links.into_values().collect();
        all.replicas.sort_by_key(|replica| replica.shard);
        all.hot.sort_by_key(|group| std::cmp::Reverse(group.waiting));
        all.hot.truncate(Report::MAX_LISTED);
        all.stopped.sort_by_key(|&(group, _)| group);
        all.stopped.truncate(Report::MAX_LISTED);
        all
    }
}

/// The state of the link to one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    /// The node at the other end.
    pub peer: NodeId,
    /// Whether there is a session.
    pub up: bool,
    /// Whether the peer answers promptly, and says that it is well.
    pub healthy: bool,
    /// The estimated round trip, if the peer can be heard.
    pub round_trip: Option<Duration>,
    /// Whether this node has suspended its grants to the peer.
    pub grants_suspended: bool,
}

/// The state of one replica, for operators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// The shard that it is a replica of.
    pub shard: Shard,
    /// Whether it may vote.
    pub status: ReplicaStatus,
    /// Whether it holds a lease.
    pub leased: bool,
    /// The regions whose streams it has with no gap.
    pub gapless: RegionSet,
    /// The other regions whose replicas are linked and in good standing.
    pub good_peers: RegionSet,
    /// How many of its groups are known to be behind.
    pub stale_groups: usize,
    /// What a recovery is doing, or why it cannot go on.
    pub waiting_for: Option<String>,
}

/// What decisions about membership need to know of one node's replica in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaState {
    /// Whether the node believes that it may vote.
    pub status: ReplicaStatus,
    /// The node's part in a move of the replica that has not ended.
    pub handover: Option<Handover>,
    /// The newest holder of the replica that the node has heard of, which may be another node.
    pub occupant: Option<Holder>,
    /// Whether the replica is in good standing, and so are enough linked peers to make a majority with it. A
    /// node that was superseded while it was away believes that it is in good standing, but is never
    /// confirmed.
    pub is_confirmed: bool,
    /// Whether the replica refuses to recover because a majority of the shard's disks are empty or have lost
    /// writes.
    pub needs_salvage: bool,
    /// Whether it is recovering in spite of such a loss, with an operator's consent.
    pub is_salvaging: bool,
    /// The copy is from before a salvage that it had no part in, and will never be used again.
    pub is_obsolete: bool,
    /// The replica is no copy of some of the shard's groups: it cannot read them, or no peer can send them to it.
    pub has_damage: bool,
    /// The last salvage that the copy was part of, or has been made since.
    pub salvage: Option<Salvage>,
}

/// A group that takes many transactions at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotGroup {
    /// The group's id.
    pub group: GroupId,
    /// How many transactions wait at this node.
    pub waiting: usize,
    /// The region that leads the group.
    pub leader: RegionId,
    /// The group's lease regions.
    pub lease_regions: RegionSet,
}

macro_rules! events {
    ($($variant:ident $name:literal,)*) => {
        #[derive(Clone, Copy)]
        pub(crate) enum Event {
            $($variant,)*
        }

        const NAMES: &[&str] = &[$($name,)*];
    };
}

events! {
    LeaseRead "lease_read",
    BarrierRead "barrier_read",
    InquiryRead "read_before_summaries",
    ReadSkipped "read_skipped_slot",
    ReadWaited "read_waited_for_slot",
    ReadAwaitedConfirmation "read_waited_for_confirmation",
    Forecast "slot_forecast",
    ForecastLate "forecast_missed_its_vote",
    ConfirmedAsApplied "apply_confirmed_beforehand",
    VoteUnhurried "vote_sent_unhurried",
    Testified "testimony_given_unasked",
    TestimonyAsked "confirmation_asked",
    Rechecked "state_rechecked",
    ReadLostLease "read_found_reader_dropped",
    Elsewhere "sent_elsewhere",
    StaleElsewhere "stale_group_sent_elsewhere",
    TimedOut "timed_out",
    ClockStood "clock_stood_still",
    TooLate "transaction_too_late",
    Shed "shed",
    Swamped "message_dropped_while_swamped",
    Forwarded "forwarded",
    ForwardNamed "forward_not_sent_back",
    ForwardForgotten "named_forward_was_gone",
    Relayed "relayed",
    Resent "transaction_resent",
    Campaign "prepare",
    Takeover "takeover",
    VoteLeftOut "vote_left_out_of_promise",
    EntryAsked "entry_of_promise_asked_for",
    VoteDeclined "vote_declined_for_want_of_room",
    Outbid "outbid",
    Finished "slot_finished_for_another_leader",
    NoOp "no_op",
    OutOfReach "slot_out_of_reach_forgotten",
    Proposed "slot_proposed",
    Reproposed "slot_sent_again",
    LargeEntry "large_entry",
    LargeEntrySpared "large_entry_sent_to_a_majority",
    WaitOut "wait_out",
    LeaseRegionsChanged "readers_changed",
    Turn "turn_given",
    TurnLost "turn_lost",
    TurnMissed "turn_missed",
    Invited "leader_invited",
    Inherited "lead_inherited",
    MadeVoid "incarnations_made_void",
    CloseAsked "close_asked",
    BarPutOff "bar_put_off",
    VoteBarred "vote_barred",
    VoteInsisted "vote_insisted",
    CensusTaken "census_taken",
    ReserveAsked "reserve_asked",
    CeilingAwaited "ceiling_awaited",
    FloorPushed "floor_pushed",
    ShardFenced "shard_fenced",
    SlotNoted "slot_noted",
    LowVoteDropped "low_vote_dropped",
    Loaded "group_loaded",
    EntriesFetched "entries_fetched",
    FetchRepeated "fetch_repeated",
    PageFetched "page_fetched",
    PagePatched "page_patched",
    PatchFailed "patch_failed",
    StateInstalled "state_installed",
    SummaryPulled "summary_pulled",
    Scanned "scan_for_lists",
    Listed "group_listed",
    CursorSaved "cursor_saved",
    RecoveryFromThree "recovery_from_three",
    RecoveryFromAll "recovery_from_all_four",
    RecoveryFromPredecessor "recovery_from_a_predecessor",
    RecoveryRestarted "recovery_restarted",
    Recovered "recovered",
    VoteCopied "vote_copied",
    Superseded "superseded",
    LongApply "long_apply",
    Postponed "transaction_postponed",
    GroupStopped "group_stopped",
    GroupRepaired "group_repaired",
    GroupDamaged "group_damaged",
    DamageRepaired "damaged_group_repaired",
    ProvedByDigest "vote_proved_by_digest",
    LeftMissing "group_left_missing",
    PeerPassedOver "recovery_passed_over_a_peer",
}

#[derive(Clone, Debug)]
pub(crate) struct Counts([u64; NAMES.len()]);

impl Counts {
    pub const ZERO: Counts = Counts([0; NAMES.len()]);

    pub fn add(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }

    pub fn add_many(&mut self, event: Event, count: usize) {
        self.0[event as usize] += count as u64;
    }

    pub fn by_name(&self) -> BTreeMap<String, u64> {
        NAMES.iter().map(|name| name.to_string()).zip(self.0).collect()
    }
}
