//! The answer of `/admin/top`. Every text in it is [fit to be shown](quorate_trace::shown).

use quorate_trace::Spent;
use quorate_trace::ledger::{Calls, SlowCall, Timings, Vitals};
use serde::{Deserialize, Serialize};

/// What the cluster has done in the last five to ten seconds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Top {
    /// What stands out, in sentences.
    pub findings: Vec<String>,
    /// All the load.
    pub total: Load,
    /// The costliest groups, by their root keys.
    pub groups: Vec<Load>,
    /// The costliest shapes of queries. Lookups and commits have one each.
    pub shapes: Vec<Load>,
    /// The costliest projects.
    pub projects: Vec<Load>,
    /// The costliest shards.
    pub shards: Vec<Load>,
    /// The nodes that are worst off.
    pub nodes: Vec<Process>,
    /// The gateways that are worst off, of those that have had calls.
    pub gateways: Vec<Process>,
    /// The slowest calls.
    pub slowest: Vec<Call>,
    /// The nodes that have given no figures, and why.
    pub silent: Vec<(String, String)>,
}

/// The load of one group, shape, project or shard, over all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// What makes it. A group or a project whose name is not known has its id.
    pub name: String,
    /// Which group it is, if it is one.
    pub group: Option<Group>,
    /// Reads of one group in a second.
    pub reads: f64,
    /// Commits to one group in a second.
    pub writes: f64,
    /// An estimate of its processor time, in milliseconds a second.
    pub cpu_ms: f64,
    /// Its part of all the cluster's, from 0 to 1.
    pub share: f64,
    /// The node that has done most of it.
    pub node: String,
}

/// What a [`Load`] says only of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    /// Its id, in hexadecimal.
    pub id: String,
    /// Its project. It is empty if the group's name is not known.
    pub project: String,
    /// Its shard.
    pub shard: u16,
}

/// A node or a gateway.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Process {
    /// Its name.
    pub name: String,
    /// Its calls other than commits.
    pub reads: Mean,
    /// Its commits.
    pub commits: Mean,
    /// As in [`Vitals::busy`].
    pub busy: f64,
    /// As in [`Vitals::late`].
    pub late: f64,
    /// The mean and the longest sync of its vote log, in milliseconds, if it has made any.
    pub sync_ms: Option<[f64; 2]>,
    /// The same for the reads that have needed its disk.
    pub cold_read_ms: Option<[f64; 2]>,
}

/// The mean of some calls.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Mean {
    /// How many end in a second.
    pub rate: f64,
    /// How long one takes.
    pub time: Time,
}

/// A time, and where it went.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Time {
    /// All of it.
    pub ms: f64,
    /// The [waits](quorate_trace::Wait) that matter, with their milliseconds, longest first.
    pub spent: Vec<(String, f64)>,
}

/// One slow call.
#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    /// Its id.
    pub id: String,
    /// Its `traceparent` header.
    pub traceparent: Option<String>,
    /// The node or the gateway that has timed it.
    pub at: String,
    /// As in [`SlowCall::node`].
    pub node: Option<String>,
    /// As in [`SlowCall::what`].
    pub what: String,
    /// As in [`SlowCall::project`].
    pub project: String,
    /// As in [`SlowCall::root`].
    pub root: String,
    /// Its gRPC code.
    pub outcome: String,
    /// How long it took.
    pub time: Time,
}

impl From<Spent> for Time {
    fn from(spent: Spent) -> Time {
        let parts = spent.largest().into_iter().map(|(wait, ms)| (wait.name().to_owned(), ms));
        Time { ms: spent.total() as f64 / 1e3, spent: parts.collect() }
    }
}

impl Process {
    pub(super) fn of(name: &str, vitals: &Vitals) -> Process {
        let [reads, commits] = vitals.calls.map(|Calls { count, spent }| Mean {
            rate: count as f64 / vitals.span.as_secs_f64(),
            time: spent.per_call(count).into(),
        });
        let [sync_ms, cold_read_ms] =
            [vitals.syncs, vitals.cold_reads].map(|Timings { count, sum, longest }| {
                sum.checked_div(count).map(|mean| [mean, longest].map(|micros| micros as f64 / 1e3))
            });
        Process {
            name: name.into(),
            reads,
            commits,
            busy: vitals.busy,
            late: vitals.late,
            sync_ms,
            cold_read_ms,
        }
    }
}

impl Call {
    pub(super) fn of(at: &str, call: &SlowCall) -> Call {
        let SlowCall { tag, what, project, root, outcome, node, spent } = call.clone();
        let (id, traceparent) = (tag.id.to_string(), tag.parent.map(|it| it.to_string()));
        Call { id, traceparent, at: at.into(), node, what, project, root, outcome, time: spent.into() }
    }
}
