//! Following one call from its beginning to its end: its id, its entry in the ledger, and the log of slow calls.

use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_call::Method;
use quorate_call::cause::{cause_in, caused};
use quorate_call::fields::Fields;
use quorate_call::subject::Subject;
use quorate_trace::ledger::{self, SlowCall};
use quorate_trace::{Ended, Parent, Spent, Tag, Trace, Wait};
use tonic::{Code, Status};

use crate::Backend;
use crate::dispatch::{Dispatcher, MAX_CALL_TIME};
use crate::metrics::OUR_FAULT;

/// A call is slow from so many milliseconds on, if this variable is set.
pub const SLOW_VARIABLE: &str = "QUORATE_SLOW_CALL_MS";
/// Otherwise it is slow from this time on. A healthy commit from the farthest region takes half as long.
const SLOW: Duration = Duration::from_millis(500);
/// A read takes one round trip at most.
const SLOW_READ: Duration = Duration::from_millis(200);
/// In each of the ledger's periods, so many calls of each [`Sort`] are logged whatever they took.
const LOGGED: [u32; 4] = [3, 3, 10, 20];
const MAX_UNWRITTEN_LINES: usize = 128;
/// What an error ends with, before its call's id and a bracket.
const NAMING: &str = " (call ";

/// Each sort of call has its own part of the log, so that a flood of one hides no other.
#[derive(Clone, Copy)]
enum Sort {
    SlowRead,
    SlowCommit,
    Failed,
    /// Its client is recording its trace, and so may look for it.
    Traced,
}

/// What has been logged of one sort.
#[derive(Default)]
struct Sample {
    period: u64,
    logged: u32,
    longest: Duration,
    left_out: u64,
}

impl Sample {
    /// If the call is to be logged, how many have been left out since the last. Beyond the first few of a period, a call must
    /// have taken twice as long as those. So the log stays short, and always has a call that was nearly the slowest.
    fn takes(&mut self, period: u64, first_few: u32, took: Duration) -> Option<u64> {
        if self.period != period {
            *self = Sample { period, left_out: self.left_out, ..Sample::default() };
        }
        if self.logged >= first_few && took <= 2 * self.longest {
            self.left_out += 1;
            return None;
        }
        (self.logged, self.longest) = (self.logged + 1, took.max(self.longest));
        Some(std::mem::take(&mut self.left_out))
    }
}

/// One call in progress. It is recorded when it is dropped, so also if its client has hung up.
pub struct Observed {
    trace: Trace,
    /// It is `None` if the call has been recorded, or is not one of Datastore's.
    method: Option<Method>,
}

impl Observed {
    /// For a call that has `waited` so long in a socket. Its time counts for `own` while it waits for nothing else.
    pub fn begin(method: Option<Method>, tag: Tag, own: Wait, waited: Duration) -> Observed {
        let before = Spent::on(if own == Wait::Gateway { own } else { Wait::Queue }, waited);
        Observed { trace: Trace::begin(tag, own, before), method }
    }

    /// The call's account.
    pub fn trace(&self) -> &Trace {
        &self.trace
    }

    /// Answers a client's call. Its error is worded by `failure`, and then names the call.
    pub(crate) async fn answer<T>(
        mut self,
        call: Pin<&mut impl Future<Output = Result<T, Status>>>,
        failure: impl FnOnce(Status) -> Status,
    ) -> Result<T, Status> {
        let answer = self.trace.scope(call).await.map_err(failure);
        self.end(answer.as_ref().map_or_else(Status::code, |_| Code::Ok));
        answer.map_err(|why| named(why, self.trace.tag()))
    }

    /// Records the call, and returns where its time went.
    pub fn end(&mut self, code: Code) -> Option<Spent> {
        let (method, ended, tag) = (self.method.take()?, self.trace.end(), self.trace.tag());
        let (is_slowest, is_slow) =
            (ledger::note_call(method.writes(), ended.spent), ended.took() >= slow(method));
        // Gateways cancel their hedges all the time.
        let has_failed = code != Code::Cancelled && (OUR_FAULT.contains(&code) || code == Code::Unknown);
        let sort = match () {
            _ if !is_slow && !has_failed => None,
            _ if tag.parent.is_some_and(Parent::is_sampled) => Some(Sort::Traced),
            _ if has_failed => Some(Sort::Failed),
            _ => Some(if method.writes() { Sort::SlowCommit } else { Sort::SlowRead }),
        };
        let left_out = sort.and_then(|sort| sample(sort, ended.took()));
        if is_slowest || left_out.is_some() {
            let call = describe(method, tag, code, &ended);
            left_out.inspect(|&left_out| log_later((call.clone(), has_failed, left_out)));
            is_slowest.then(|| ledger::keep_slowest(method.writes(), call));
        }
        Some(ended.spent)
    }
}

impl<B: Backend> Dispatcher<B> {
    /// Begins to follow a client's call of this method, whose head is read now.
    pub(crate) fn observe(&self, method: Option<Method>, headers: &impl Fields) -> Observed {
        // A call that a gateway has passed on unread has no socket of its own, and would seem as old as the machine.
        let waited = Some(self.arrivals.surely_waited()).filter(|&it| it < MAX_CALL_TIME).unwrap_or_default();
        Observed::begin(method, Tag::new(headers.text("traceparent")), B::OWN_TIME, waited)
    }
}

impl Drop for Observed {
    fn drop(&mut self) {
        self.end(Code::Cancelled);
    }
}

fn slow(method: Method) -> Duration {
    static CHOSEN: LazyLock<Option<Duration>> = LazyLock::new(|| {
        let millis = std::env::var(SLOW_VARIABLE).ok()?.parse();
        millis
            .inspect_err(|why| tracing::warn!("{SLOW_VARIABLE} is ignored: {why}"))
            .ok()
            .map(Duration::from_millis)
    });
    CHOSEN.unwrap_or(if method.reads() { SLOW_READ } else { SLOW })
}

fn sample(sort: Sort, took: Duration) -> Option<u64> {
    static SAMPLES: LazyLock<Mutex<[Sample; 4]>> = LazyLock::new(Mutex::default);
    SAMPLES.lock()[sort as usize].takes(ledger::period(), LOGGED[sort as usize], took)
}

#[cold]
fn describe(method: Method, tag: Tag, code: Code, ended: &Ended) -> SlowCall {
    let Subject { what, project, root } = Subject::of(method, &ended.request, ended.request_bytes);
    SlowCall {
        tag,
        what,
        project,
        root,
        outcome: format!("{code:?}"),
        node: ended.node.as_deref().map(String::from),
        spent: ended.spent,
    }
}

/// A call, whether it has failed, and how many of its sort have been left out before it.
type Line = (SlowCall, bool, u64);

/// Calls are slow when the disk is, and the log may be on that disk. So an event loop never writes these lines itself.
fn log_later(line: Line) {
    static LINES: LazyLock<SyncSender<Line>> = LazyLock::new(|| {
        let (sender, lines) = sync_channel(MAX_UNWRITTEN_LINES);
        let thread = std::thread::Builder::new().name("quorate-slow-log".into());
        if let Err(why) = thread.spawn(|| lines.into_iter().for_each(log)) {
            tracing::warn!(%why, "cannot start a thread, so no slow call will be logged");
        }
        sender
    });
    _ = LINES.try_send(line);
}

fn log((call, has_failed, left_out): Line) {
    tracing::info!(
        call = %call.tag.id,
        traceparent = call.tag.parent.map(tracing::field::display),
        ms = call.spent.total() / 1000,
        spent = call.spent.to_string(),
        outcome = %call.outcome,
        what = call.what,
        project = call.project,
        root = call.root,
        node = call.node.as_deref(),
        left_out,
        "{}",
        if has_failed { "a call has failed" } else { "a call was slow" }
    );
}

/// Ends an error with its call's id. One that a gateway has passed on unread has a node's already.
pub fn named(failure: Status, tag: Tag) -> Status {
    let ending = failure.message().strip_suffix(')').and_then(|it| it.rsplit_once(NAMING));
    match ending {
        Some((_, id)) if id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit()) => failure,
        _ => caused(
            failure.code(),
            format!("{}{NAMING}{})", failure.message(), tag.id),
            cause_in(&failure).cloned(),
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_slow_calls_fills_no_log_and_hides_no_slower_call() {
        let (mut sample, ms) = (Sample::default(), Duration::from_millis);
        assert_eq!((0..10_000).filter_map(|_| sample.takes(1, 3, ms(300))).count(), 3);
        assert_eq!([sample.takes(1, 3, ms(601)), sample.takes(1, 3, ms(900))], [Some(9997), None]);
        assert_eq!(sample.takes(2, 3, ms(300)), Some(1));
    }

    #[test]
    fn an_error_keeps_its_code_and_its_words_and_names_one_call() {
        let [first, second] = [7, 8].map(|id| Tag { id: quorate_trace::CallId(id), parent: None });
        let told = named(named(Status::aborted("no (call me)"), first), second);
        assert_eq!((told.code(), told.message()), (Code::Aborted, "no (call me) (call 0000000000000007)"));
    }
}
