//! How long clients' calls take, and how they fail. It costs a request
//! two readings of the clock, and a count that the worker keeps to itself until the end of its connection's round.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::core::Metric;
use prometheus::local::{LocalHistogram, LocalIntCounter};
use prometheus::{
    Histogram, IntCounter, IntCounterVec, register_histogram_vec, register_int_counter,
    register_int_counter_vec,
};
use quorate_call::Method;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

/// The upper bounds of the histograms' buckets. They are close together where the round trips between regions lie, so
/// that a commit's time can be compared with the round trip to a majority.
pub const BUCKETS_MS: [f64; 36] = [
    0.25, 0.5, 1., 2., 4., 8., 16., 25., 30., 35., 40., 45., 50., 55., 60., 65., 70., 75., 80., 85., 90.,
    95., 100., 110., 125., 140., 160., 180., 200., 250., 300., 400., 600., 1000., 2000., 5000.,
];

/// The failures that are ours, as opposed to a client's mistake or a conflict.
pub(crate) const OUR_FAULT: [Code; 4] =
    [Code::Unavailable, Code::DeadlineExceeded, Code::Internal, Code::Cancelled];

struct Meters {
    reads: Histogram,
    commits: Histogram,
    failures: IntCounterVec,
    warm_reads: IntCounter,
}

static METERS: LazyLock<Meters> = LazyLock::new(|| {
    let buckets = BUCKETS_MS.map(|ms| ms / 1e3).to_vec();
    let help = "Time to answer a lookup or a query (read), or a commit, whatever the outcome.";
    let seconds = register_histogram_vec!("quorate_call_seconds", help, &["call"], buckets).expect("once");
    let help = "Calls that ended with an error, by gRPC code. Cancelled: the client gave up.";
    let failures = register_int_counter_vec!("quorate_call_failures_total", help, &["code"]).expect("once");
    // A series that first appears with its first failure has no rate, and would raise no alert.
    for code in OUR_FAULT.into_iter().chain([Code::Aborted]) {
        failures.with_label_values(&[format!("{code:?}")]);
    }
    let [reads, commits] = ["read", "commit"].map(|call| seconds.with_label_values(&[call]));
    let help = "Reads of gateways that this node has answered on the spot, from memory and under a lease.";
    let warm_reads = register_int_counter!("quorate_warm_reads_total", help).expect("once");
    Meters { reads, commits, failures, warm_reads }
});

thread_local! {
    /// This worker's reads and commits since the last [`flush`].
    static UNFLUSHED: [LocalHistogram; 2] = [METERS.reads.local(), METERS.commits.local()];
    static WARM_READS: LocalIntCounter = METERS.warm_reads.local();
}

/// Adds what this worker has measured to the node's histograms.
pub fn flush() {
    UNFLUSHED.with(|histograms| histograms.iter().for_each(LocalHistogram::flush));
    WARM_READS.with(LocalIntCounter::flush);
}

/// Records a warm read that `took` so long.
pub fn note_warm_read(took: Duration) {
    WARM_READS.with(LocalIntCounter::inc);
    quorate_trace::ledger::note_call(false, quorate_trace::Spent::on(quorate_trace::Wait::Other, took));
    note_read(took);
}

fn note_read(took: Duration) {
    UNFLUSHED.with(|[reads, _]| reads.observe(took.as_secs_f64()));
}

/// Which histogram a call's time goes into.
#[derive(Clone, Copy)]
pub enum CallKind {
    /// A lookup, a query or an aggregation.
    Read,
    /// A commit.
    Commit,
    /// None. Only its failures are counted.
    Other,
}

impl From<Method> for CallKind {
    fn from(method: Method) -> CallKind {
        match method {
            _ if method.reads() => CallKind::Read,
            Method::Commit => CallKind::Commit,
            _ => CallKind::Other,
        }
    }
}

/// Records one call when it is dropped, so also one whose client has hung up.
pub struct Stopwatch {
    kind: CallKind,
    began: Instant,
    took: Option<Duration>,
    code: Code,
}

impl Stopwatch {
    /// Starts to time a call.
    pub fn start(kind: CallKind) -> Stopwatch {
        Stopwatch { kind, began: Instant::now(), took: None, code: Code::Cancelled }
    }

    /// The same for a copy of a call that a gateway or a node has passed on. That is cancelled whenever another copy has answered, which is no failure.
    pub fn start_for_copy(kind: CallKind) -> Stopwatch {
        Stopwatch { kind, began: Instant::now(), took: None, code: Code::Ok }
    }

    /// Records the call, with its result.
    pub fn stop<T>(mut self, result: Result<T, Status>) -> Result<T, Status> {
        self.code = result.as_ref().map_or_else(Status::code, |_| Code::Ok);
        result
    }

    /// The same, and tells how long the call has taken.
    pub fn stop_and_tell<T>(
        mut self,
        result: Result<T, Status>,
        tell: impl FnOnce(Duration),
    ) -> Result<T, Status> {
        tell(*self.took.insert(self.began.elapsed()));
        self.stop(result)
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        let took = self.took.unwrap_or_else(|| self.began.elapsed());
        match self.kind {
            CallKind::Read => note_read(took),
            CallKind::Commit => UNFLUSHED.with(|[_, commits]| commits.observe(took.as_secs_f64())),
            CallKind::Other => {}
        }
        if self.code != Code::Ok {
            METERS.failures.with_label_values(&[format!("{:?}", self.code)]).inc();
        }
    }
}

/// Counts since the process started. The console turns their changes into rates and percentiles.
#[derive(Debug, Serialize, Deserialize)]
pub struct Calls {
    /// For each bucket, how many reads took at most its bound, and last how many there were in all.
    pub reads: Vec<u64>,
    /// The same for commits.
    pub commits: Vec<u64>,
    /// Those that failed through no fault of the client's.
    pub failed: u64,
}

impl Calls {
    pub fn so_far() -> Calls {
        let counts = |histogram: &Histogram| {
            let metric = histogram.metric();
            let buckets = metric.get_histogram().get_bucket().iter().map(|bucket| bucket.cumulative_count());
            buckets.chain([metric.get_histogram().get_sample_count()]).collect()
        };
        let failed = |code| METERS.failures.with_label_values(&[format!("{code:?}")]).get();
        Calls {
            reads: counts(&METERS.reads),
            commits: counts(&METERS.commits),
            failed: OUR_FAULT.map(failed).iter().sum(),
        }
    }
}

pub fn register() {
    LazyLock::force(&METERS);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_fails_only_by_an_error_of_its_own() {
        assert_eq!(Stopwatch::start(CallKind::Other).code, Code::Cancelled);
        assert_eq!(Stopwatch::start_for_copy(CallKind::Other).code, Code::Ok);
        let internal = || METERS.failures.with_label_values(&["Internal"]).get();
        let before = internal();
        _ = Stopwatch::start_for_copy(CallKind::Other).stop::<()>(Err(Status::internal("")));
        assert!(internal() > before);
    }
}
