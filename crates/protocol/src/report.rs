//! What a host can say about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Handover, Holder, NodeId, RegionId, RegionSet, ReplicaStatus, Shard, Stop};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub links: Vec<LinkReport>,
    pub seats: Vec<ReplicaReport>,
    /// The busiest few, busiest first.
    pub hot: Vec<HotGroup>,
    pub groups_in_memory: usize,
    /// Groups with something under way: a read, a write or a catch-up.
    pub busy_groups: usize,
    pub fetched_bytes: u64,
    /// How many groups this node does not serve because their replicas differ, and the first few of them.
    pub stopped_groups: usize,
    pub stopped: Vec<(GroupId, Stop)>,
    /// How often each path has been taken.
    pub events: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    pub peer: NodeId,
    pub up: bool,
    pub healthy: bool,
    pub round_trip: Option<Duration>,
    pub shunned: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub shard: Shard,
    pub standing: ReplicaStatus,
    pub leased: bool,
    pub gapless: RegionSet,
    pub good_peers: RegionSet,
    pub stale_groups: usize,
    /// What a recovery is doing, or why it cannot go on.
    pub waiting_for: Option<String>,
}

/// What decisions about membership need to know of one node's seat in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaState {
    /// Whether the node believes that it may act in the seat.
    pub standing: ReplicaStatus,
    /// The node's part in a move of the seat that has not ended.
    pub handover: Option<Handover>,
    /// The newest holder of the seat that the node has heard of, which may be another node.
    pub occupant: Option<Holder>,
    /// The seat is in good standing, and so are enough linked peers to make a majority with it. A node that
    /// was superseded while it was away believes in its own standing, but is never confirmed in it.
    pub is_confirmed: bool,
    /// The seat refuses to recover because a majority of the shard's disks are empty.
    pub needs_salvage: bool,
    /// The copy is from before a salvage that it had no part in, and will never be used again.
    pub is_obsolete: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotGroup {
    pub group: GroupId,
    pub waiting: usize,
    pub leader: RegionId,
    pub readers: RegionSet,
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
    ReadSkipped "read_skipped_slot",
    ReadWaited "read_waited_for_slot",
    ReadLostLease "read_found_reader_dropped",
    Elsewhere "sent_elsewhere",
    StaleElsewhere "stale_group_sent_elsewhere",
    TimedOut "timed_out",
    Shed "shed",
    Swamped "message_dropped_while_swamped",
    Forwarded "forwarded",
    Relayed "relayed",
    Resent "transaction_resent",
    Campaign "prepare",
    Takeover "takeover",
    VoteLeftOut "vote_left_out_of_promise",
    Outbid "outbid",
    Finished "slot_finished_for_another_leader",
    NoOp "no_op",
    Proposed "slot_proposed",
    Reproposed "slot_sent_again",
    LargeEntry "large_entry",
    WaitOut "wait_out",
    ReadersChanged "readers_changed",
    Turn "turn_given",
    Invited "leader_invited",
    Loaded "group_loaded",
    EntriesFetched "entries_fetched",
    PageFetched "page_fetched",
    StateInstalled "state_installed",
    SummaryPulled "summary_pulled",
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
}

#[derive(Clone, Debug)]
pub(crate) struct Counts([u64; NAMES.len()]);

impl Counts {
    pub const ZERO: Counts = Counts([0; NAMES.len()]);

    pub fn add(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }

    pub fn by_name(&self) -> BTreeMap<String, u64> {
        NAMES.iter().map(|name| name.to_string()).zip(self.0).collect()
    }
}
