//! Clients that make calls at random times, however slow the answers are, and the record of what they are told.

use std::cell::{Cell, RefCell};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use quorate_call::{Library, Method, Order, Sight};
use quorate_protocol::{GroupId, Tenant};
use quorate_route::{WRITE_LIFE, WriteLife};
use rand::{Rng, random_range};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::sleep;

use super::Rig;
use crate::calls::{Limit, Nodes};

/// One call in so many is a commit, as in the benchmark `mail`.
const CALLS_FOR_A_COMMIT: u32 = 9;
const READ_BYTES: usize = 150;
const COMMIT_BYTES: usize = 1500;
/// A client tries again for so long, after pauses of so many milliseconds.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSES: Range<u64> = 50..250;

/// Only the first of these projects is watched.
pub const WATCHED: Tenant = Tenant(1);
pub const FLOODING: Tenant = Tenant(2);

/// All calls of a run, by their numbers.
#[derive(Default)]
pub struct Record {
    calls: RefCell<Vec<Call>>,
    /// A hash of who has answered each call, and when.
    trace: RefCell<DefaultHasher>,
    /// Clients try no call again, as most of Google's do not with a commit.
    pub are_failures_final: Cell<bool>,
    pub are_reads_of_snapshots: Cell<bool>,
}

struct Call {
    gateway: usize,
    is_commit: bool,
    project: Tenant,
    began: Instant,
    /// When it has ended, and how.
    end: Option<(Instant, Told)>,
    /// When a copy of it has last had an effect, and how many have.
    effects: Option<(Instant, usize)>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Told {
    Done { is_abroad: bool, has_strays: bool },
    InDoubt,
    NothingDone,
}

/// What has become of the calls that ended in some span of time.
#[derive(Debug)]
pub struct Summary {
    pub done_per_second: f64,
    pub done_abroad: usize,
    pub failed: usize,
    /// Those among them that have been sent.
    pub in_doubt: usize,
    /// The median and the 99th percentile of the reads that were done, in milliseconds.
    pub reads: [u128; 2],
}

/// The group and the number of a call.
pub fn decode(order: &Order) -> (GroupId, usize) {
    let (group, rest) = order.request.split_first_chunk().unwrap();
    (GroupId(*group), usize::from_le_bytes(*rest.first_chunk().unwrap()))
}

impl Record {
    pub fn note_effect(&self, call: usize) {
        let effects = &mut self.calls.borrow_mut()[call].effects;
        *effects = Some((Instant::now(), 1 + effects.map_or(0, |(_, count)| count)));
    }

    pub fn project_of(&self, call: usize) -> Tenant {
        self.calls.borrow()[call].project
    }

    pub fn trace(&self) -> u64 {
        self.trace.borrow().finish()
    }

    /// Checks the rule of [`Nodes`] for every commit, and that no call outlives its time.
    pub fn judge(&self) {
        for (number, call) in self.calls.borrow().iter().enumerate() {
            let (ended, told) = call.end.unwrap_or((Instant::now(), Told::InDoubt));
            assert!(ended - call.began <= WRITE_LIFE + Duration::from_millis(50), "call {number} has hung");
            let (last, count) = call.effects.unwrap_or((call.began, 0));
            assert!(last - call.began <= WRITE_LIFE, "call {number} has had an effect after its life");
            let allowed = match told {
                Told::Done { has_strays: false, .. } if call.is_commit => 1..=1,
                Told::Done { has_strays: true, .. } | Told::InDoubt => 0..=usize::MAX,
                _ => 0..=0,
            };
            assert!(allowed.contains(&count), "call {number} was told {told:?}, and has had {count} effects");
        }
    }

    fn summary(&self, gateways: Range<usize>, since: Instant) -> Summary {
        let calls = self.calls.borrow();
        let ended = calls.iter().filter(|it| gateways.contains(&it.gateway) && it.project == WATCHED);
        let ended = Vec::from_iter(ended.filter_map(|it| Some((it, it.end.filter(|end| end.0 >= since)?))));
        let count = |holds: fn(Told) -> bool| ended.iter().filter(|(_, end)| holds(end.1)).count();
        let reads = ended.iter().filter(|(it, end)| !it.is_commit && matches!(end.1, Told::Done { .. }));
        let mut reads = Vec::from_iter(reads.map(|(it, end)| (end.0 - it.began).as_millis()));
        reads.sort_unstable();
        let done = count(|told| matches!(told, Told::Done { .. }));
        Summary {
            done_per_second: done as f64 / since.elapsed().as_secs_f64(),
            done_abroad: count(|told| matches!(told, Told::Done { is_abroad: true, .. })),
            failed: ended.len() - done,
            in_doubt: count(|told| told == Told::InDoubt),
            reads: [50, 99].map(|it| reads.get(reads.len() * it / 100).copied().unwrap_or(u128::MAX)),
        }
    }
}

/// The clients of one gateway. Dropping it stops new operations.
pub struct Clients(JoinHandle<()>);

impl Drop for Clients {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Rig {
    pub fn offer(self: &Rc<Self>, gateway: usize, rate: f64) -> Clients {
        self.offer_for(WATCHED, gateway, rate)
    }

    pub fn offer_for(self: &Rc<Self>, project: Tenant, gateway: usize, rate: f64) -> Clients {
        let rig = self.clone();
        Clients(spawn_local(async move {
            let mut next = Instant::now();
            loop {
                next += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
                if next > Instant::now() {
                    tokio::time::sleep_until(next.into()).await;
                }
                rig.begin(project, gateway);
            }
        }))
    }

    /// Begins one operation, which is tried until it is done or its client gives up.
    pub fn begin(self: &Rc<Self>, project: Tenant, gateway: usize) {
        let (rig, group) = (self.clone(), GroupId(rand::rng().random()));
        let (is_commit, began) = (rand::random_ratio(1, CALLS_FOR_A_COMMIT), Instant::now());
        spawn_local(async move {
            while began.elapsed() < PATIENCE
                && !matches!(rig.call(gateway, project, group, is_commit).await, Told::Done { .. })
                && !rig.record.are_failures_final.get()
            {
                sleep(Duration::from_millis(random_range(PAUSES))).await;
            }
        });
    }

    /// Has another project send one group of a wide commit after another, for the rest of the run.
    pub fn flood(self: &Rc<Self>, gateway: usize) {
        let rig = self.clone();
        spawn_local(async move {
            loop {
                let group = GroupId(rand::random());
                let _place = rig.gateways[gateway].cluster.pace_wide(FLOODING, group).await;
                rig.call(gateway, FLOODING, group, true).await;
            }
        });
    }

    /// Lets so many seconds pass, and sums up the calls of these gateways that have ended meanwhile.
    pub async fn watch(&self, gateways: Range<usize>, seconds: u64) -> Summary {
        let since = Instant::now();
        sleep(Duration::from_secs(seconds)).await;
        let summary = self.record.summary(gateways, since);
        println!("{seconds} s: {summary:?}");
        summary
    }

    async fn call(&self, gateway: usize, project: Tenant, group: GroupId, is_commit: bool) -> Told {
        let (Record { calls, trace, .. }, began) = (&*self.record, Instant::now());
        let number = calls.borrow().len();
        calls.borrow_mut().push(Call { gateway, is_commit, project, began, end: None, effects: None });
        let (method, bytes, limit) = match is_commit {
            true => (Method::Commit, COMMIT_BYTES, Limit::Write(WriteLife::begin(|| began + WRITE_LIFE))),
            false => (Method::Lookup, READ_BYTES, Limit::Read(began + WRITE_LIFE)),
        };
        let mut request = [&group.0[..], &number.to_le_bytes()].concat();
        request.resize(bytes, 0);
        let sight = (!is_commit && self.record.are_reads_of_snapshots.get()).then_some(Sight::One(group));
        let order = Order { sight, project, ..Order::plain(method, Library::None, request.into()) };
        let through = &self.gateways[gateway];
        let unless_done = |may_take_effect| if may_take_effect { Told::InDoubt } else { Told::NothingDone };
        let told = match through.cluster.to_group(Some(group), &order, true, limit).await {
            Ok(it) => match &it.answer.result {
                Ok(reply) => {
                    assert!(
                        reply.bytes().starts_with(&number.to_le_bytes()),
                        "call {number} has another's answer"
                    );
                    Told::Done {
                        is_abroad: it.node.region.index() != through.region,
                        has_strays: it.has_strays,
                    }
                }
                Err(_) => unless_done(it.has_strays || it.answer.may_take_effect()),
            },
            Err(error) => unless_done(error.may_take_effect()),
        };
        through.pace.note_call(began.elapsed());
        calls.borrow_mut()[number].end = Some((Instant::now(), told));
        (number, told, quorate_transport::uptime().0).hash(&mut *trace.borrow_mut());
        told
    }
}
