//! The populations of operations that are reported apart, and the floor that they are held to.

use serde::{Deserialize, Serialize};

/// "Alone" means that the client had no other write to the group in flight meanwhile. "Settled"
/// means, besides, that the user has devices in one region only. "Excess" is time over the floor.
/// A "bystander" has no device in the faulty region, or no data on the faulty node. An "orphan" lives in
/// a region that has been faulty for five seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    Write,
    WriteHome,
    WriteRemote,
    WriteBystander,
    WriteNeverAborted,
    ModifySettled,
    ModifySettledExcess,
    Commit,
    CommitHomeAlone,
    CommitHomeAloneExcess,
    CommitSettledExcess,
    CommitRemoteAlone,
    CommitRemoteAloneExcess,
    CommitOrphanFirstExcess,
    CommitOrphanLaterExcess,
    Read,
    ReadHome,
    ReadHomeAlone,
    ReadRemote,
    ReadBystander,
    ReadStale,
    LongestCall,
    LongestCallBystander,
    LargeWrite,
    Snapshot,
    Probe,
    HotWrite,
    HotCommit,
    HotRead,
    Lateness,
}

impl Measure {
    pub fn label(self) -> &'static str {
        match self {
            Measure::Write => "write transaction",
            Measure::WriteHome => "  from home",
            Measure::WriteRemote => "  from elsewhere",
            Measure::WriteBystander | Measure::ReadBystander | Measure::LongestCallBystander => {
                "  of users whom the fault does not concern"
            }
            Measure::WriteNeverAborted => "  that was never aborted",
            Measure::ModifySettled => "read-modify-write at home, one region, alone",
            Measure::ModifySettledExcess => "  read-modify-write at home, over the floor",
            Measure::Commit => "commit call",
            Measure::CommitHomeAlone => "  from home, alone",
            Measure::CommitHomeAloneExcess => "    over the floor",
            Measure::CommitSettledExcess => "    over the floor, users with one region",
            Measure::CommitRemoteAlone => "  from elsewhere, alone",
            Measure::CommitRemoteAloneExcess => "    over the remote floor",
            Measure::CommitOrphanFirstExcess => "first commit to its groups, over two floors",
            Measure::CommitOrphanLaterExcess => "  later ones, over one floor",
            Measure::LongestCall => "each operation's longest call",
            Measure::LargeWrite => "write of a megabyte",
            Measure::Read => "current read",
            Measure::ReadHome => "  from home",
            Measure::ReadHomeAlone => "  from home, no write in flight",
            Measure::ReadRemote => "  from elsewhere",
            Measure::ReadStale => "  of groups that the region missed",
            Measure::Snapshot => "snapshot read in the faulty region",
            Measure::Probe => "staleness probe across regions",
            Measure::HotWrite => "hot group: write transaction",
            Measure::HotCommit => "hot group: commit call",
            Measure::HotRead => "hot group: current read",
            Measure::Lateness => "load generator's own lateness",
        }
    }

    /// Whether it is also kept second by second.
    pub fn has_timeline(self) -> bool {
        matches!(self, Measure::Write | Measure::Read | Measure::HotWrite | Measure::HotRead)
    }

    /// Whether it counts whole operations that no other such measure counts.
    pub fn is_operation(self) -> bool {
        self.has_timeline() || matches!(self, Measure::Snapshot | Measure::Probe | Measure::LargeWrite)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Count {
    Aborts,
    /// Calls that failed, whether or not a retry saved the operation.
    Errors,
    Queries,
    QueryRows,
    /// The encoded mutations of acknowledged writes.
    DataBytes,
    /// All calls, with their resends.
    Calls,
}
