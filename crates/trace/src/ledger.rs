//! What this process has done in the last five to ten seconds.
//!
//! Threads write to books of their own, so they seldom share a lock. A book has a page for the present *period* and one for
//! the last, and each page has a fixed size, however many users there are. Pages are added up only when somebody asks.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::hash::{BuildHasher, Hash};
use std::ops::Add;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::{GroupId, Shard, Tenant};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use crate::heaviest::Heaviest;
use crate::waits::micros;
use crate::{Spent, Tag, delays, shown};

/// How long a page is written to.
pub const PERIOD: Duration = Duration::from_secs(5);
/// A quicker call is never kept as the slowest, in microseconds.
const UNREMARKABLE: u64 = 10_000;
const MAX_PROJECT_NAMES: usize = 256;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
static BOOKS: [Mutex<Book>; 32] = [const { Mutex::new(Book([None, None])) }; 32];
/// The period at the last pulse of any thread. Entries go by this, which spares each a reading of the clock.
static LAST_PERIOD: AtomicU64 = AtomicU64::new(0);
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static THREAD: usize = THREADS.fetch_add(1, Relaxed);
    /// The project that this thread has last named, and in which period.
    static LAST_NAMED: Cell<Option<(Tenant, u64)>> = const { Cell::new(None) };
}

/// Reads and writes, and what they have cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Reads of one group.
    pub reads: u64,
    /// Commits to one group.
    pub writes: u64,
    /// An estimate of their processor time.
    pub nanos: u64,
}

impl Add for Tally {
    type Output = Tally;

    fn add(self, other: Tally) -> Tally {
        let nanos = self.nanos.saturating_add(other.nanos);
        Tally { reads: self.reads + other.reads, writes: self.writes + other.writes, nanos }
    }
}

/// Calls of one sort, and where their time went.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Calls {
    /// How many have ended.
    pub count: u64,
    /// Their time together.
    pub spent: Spent,
}

/// The times of one sort of access to the disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    /// How many there were.
    pub count: u64,
    /// Their microseconds together.
    pub sum: u64,
    /// Those of the longest.
    pub longest: u64,
}

impl Timings {
    fn of(took: Duration) -> Timings {
        Timings { count: 1, sum: micros(took), longest: micros(took) }
    }

    fn take_in(&mut self, other: Timings) {
        (self.count, self.sum) = (self.count + other.count, self.sum + other.sum);
        self.longest = self.longest.max(other.longest);
    }
}

/// One call that was slow, or has failed. Its texts are fit to be [`shown`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowCall {
    /// What names it.
    pub tag: Tag,
    /// Its method, or the shape of its query.
    pub what: String,
    /// Its project. It is empty if that is not known.
    pub project: String,
    /// The root of its first key, or of its ancestor. It is empty if that is not known.
    pub root: String,
    /// Its gRPC code.
    pub outcome: String,
    /// The node that has answered it, if it is a gateway's.
    pub node: Option<String>,
    /// Where its time went.
    pub spent: Spent,
}

/// How a node or a gateway has done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    /// The time that the figures cover.
    pub span: Duration,
    /// Its calls other than commits, and its commits.
    pub calls: [Calls; 2],
    /// The slowest of each.
    pub slowest: [Option<SlowCall>; 2],
    /// The share of the time for which its busiest event loop has had a core.
    pub busy: f64,
    /// The share of the time for which its most delayed event loop was late for its timer.
    pub late: f64,
    /// The syncs of its vote log.
    pub syncs: Timings,
    /// The reads that have needed its disk.
    pub cold_reads: Timings,
}

/// Who has made a node's load. Each list has the costliest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// The time that the figures cover.
    pub span: Duration,
    /// All of it.
    pub total: Tally,
    /// By group.
    pub groups: Vec<(GroupId, Tally)>,
    /// By the shape of the read.
    pub shapes: Vec<(String, Tally)>,
    /// By project.
    pub projects: Vec<(Tenant, Tally)>,
    /// By shard.
    pub shards: Vec<(Shard, Tally)>,
    /// The names of projects that have called this node. They need not be those of `projects`, since calls are passed on.
    pub project_names: BTreeMap<Tenant, String>,
}

#[derive(Default)]
struct Page {
    period: u64,
    total: Tally,
    groups: Heaviest<[u8; 16]>,
    shapes: Heaviest<u64, String>,
    projects: Heaviest<Tenant>,
    shards: Heaviest<Shard>,
    project_names: FxHashMap<Tenant, String>,
    calls: [Calls; 2],
    slowest: [Option<SlowCall>; 2],
    /// For each event loop, for how long it has worked, and for how long it was late.
    loops: FxHashMap<usize, [Duration; 2]>,
    syncs: Timings,
    cold_reads: Timings,
}

struct Book([Option<Box<Page>>; 2]);

impl Book {
    fn page(&mut self, period: u64) -> &mut Page {
        let place = &mut self.0[period as usize % 2];
        place.take_if(|page| page.period < period);
        place.get_or_insert_with(|| Box::new(Page { period, ..Page::default() }))
    }

    fn recent(&self, period: u64) -> impl Iterator<Item = &Page> {
        self.0.iter().flatten().map(|page| &**page).filter(move |page| page.period + 1 >= period)
    }
}

/// The number of the present period.
pub fn period() -> u64 {
    let period = BEGAN.elapsed().as_secs() / PERIOD.as_secs();
    if period > LAST_PERIOD.load(Relaxed) {
        LAST_PERIOD.fetch_max(period, Relaxed);
    }
    period
}

fn write<T>(entry: impl FnOnce(&mut Page) -> T) -> T {
    entry(BOOKS[THREAD.with(|&it| it % BOOKS.len())].lock().page(LAST_PERIOD.load(Relaxed)))
}

/// Looks at the recent pages, and returns the time that they cover.
fn read(mut look: impl FnMut(&Page)) -> Duration {
    let (age, period) = (BEGAN.elapsed(), period());
    BOOKS.iter().for_each(|book| book.lock().recent(period).for_each(&mut look));
    age.saturating_sub(PERIOD * period.saturating_sub(1) as u32).max(Duration::from_millis(1))
}

/// Counts some work for its project and its `shape`, and for its group unless it concerns many.
pub fn note_cost(tenant: Tenant, group: Option<(GroupId, Shard)>, shape: impl Hash + Display, tally: Tally) {
    write(|page| {
        page.total = page.total + tally;
        page.projects.add(tenant, tally, || ());
        page.shapes.add(FxBuildHasher.hash_one(&shape), tally, || shown(&shape.to_string()));
        if let Some((group, shard)) = group {
            page.groups.add(group.0, tally, || ());
            page.shards.add(shard, tally, || ());
        }
    });
}

/// Remembers a project's name, of which the replicas know only the hash.
pub fn note_project(tenant: Tenant, name: &str) {
    let named = Some((tenant, LAST_PERIOD.load(Relaxed)));
    if LAST_NAMED.replace(named) == named {
        return;
    }
    write(|Page { project_names: names, .. }| {
        if !names.contains_key(&tenant) {
            // A busy project is soon back, since calls of others come between its own.
            (names.len() >= MAX_PROJECT_NAMES).then(|| names.clear());
            names.insert(tenant, shown(name));
        }
    });
}

/// Counts a call that has ended. Returns whether it is enough slower than this thread's others to be [kept](keep_slowest).
pub fn note_call(is_commit: bool, spent: Spent) -> bool {
    write(|page| {
        let (calls, slowest) =
            (&mut page.calls[usize::from(is_commit)], &page.slowest[usize::from(is_commit)]);
        calls.count += 1;
        calls.spent += spent;
        spent.total() > slowest.as_ref().map_or(UNREMARKABLE, |it| it.spent.total() / 4 * 5)
    })
}

/// Keeps a call as the slowest of its sort.
pub fn keep_slowest(is_commit: bool, call: SlowCall) {
    write(|page| page.slowest[usize::from(is_commit)] = Some(call));
}

/// Counts for how long this thread's event loop has `worked` since its last pulse, and how `late` this one is.
pub fn note_pulse(worked: Duration, late: Duration) {
    period();
    write(|page| {
        let sums = page.loops.entry(THREAD.with(|&it| it)).or_default();
        *sums = [sums[0] + worked, sums[1] + late];
    });
}

pub(crate) fn note_sync(took: Duration) {
    write(|page| page.syncs.take_in(Timings::of(took)));
}

/// Counts a read that has needed the disk.
pub fn note_cold_read(took: Duration) {
    write(|page| page.cold_reads.take_in(Timings::of(took)));
}

/// How this process has done.
pub fn vitals() -> Vitals {
    let (mut all, mut loops) = (Vitals::default(), BTreeMap::<usize, [Duration; 2]>::new());
    all.span = read(|page| {
        for (sort, (calls, slowest)) in all.calls.iter_mut().zip(&mut all.slowest).enumerate() {
            calls.count += page.calls[sort].count;
            calls.spent += page.calls[sort].spent;
            let took = |call: &Option<SlowCall>| call.as_ref().map(|it| it.spent.total());
            if took(&page.slowest[sort]) > took(slowest) {
                slowest.clone_from(&page.slowest[sort]);
            }
        }
        for (&thread, [worked, late]) in &page.loops {
            let sums = loops.entry(thread).or_default();
            *sums = [sums[0] + *worked, sums[1] + *late];
        }
        all.syncs.take_in(page.syncs);
        all.cold_reads.take_in(page.cold_reads);
    });
    // A disk that hangs finishes no sync.
    Some(delays::pending_sync()).filter(|it| !it.is_zero()).inspect(|&it| all.syncs.take_in(Timings::of(it)));
    let share =
        |of: usize| loops.values().map(|it| it[of]).max().unwrap_or_default().div_duration_f64(all.span);
    Vitals { busy: share(0).min(1.0), late: share(1).min(1.0), ..all }
}

/// The `most` costliest of each list.
pub fn costs(most: usize) -> Costs {
    let mut all = Costs::default();
    let span = read(|page| {
        all.total = all.total + page.total;
        all.groups.extend(page.groups.iter().map(|(&group, _, tally)| (GroupId(group), tally)));
        all.shapes.extend(page.shapes.iter().map(|(_, shape, tally)| (shape.clone(), tally)));
        all.projects.extend(page.projects.iter().map(|(&tenant, _, tally)| (tenant, tally)));
        all.shards.extend(page.shards.iter().map(|(&shard, _, tally)| (shard, tally)));
        all.project_names.extend(page.project_names.clone());
    });
    let projects = costliest(all.projects, most);
    let mut is_wanted = (0..).map(|count| count < MAX_PROJECT_NAMES);
    all.project_names
        .retain(|tenant, _| projects.iter().any(|it| it.0 == *tenant) || is_wanted.next() == Some(true));
    let (groups, shapes) = (costliest(all.groups, most), costliest(all.shapes, most));
    Costs { span, groups, shapes, projects, shards: costliest(all.shards, most), ..all }
}

fn costliest<Key: Ord>(entries: Vec<(Key, Tally)>, most: usize) -> Vec<(Key, Tally)> {
    let mut sums = BTreeMap::<Key, Tally>::new();
    for (key, tally) in entries {
        let sum = sums.entry(key).or_default();
        *sum = *sum + tally;
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, tally)| Reverse(tally.nanos));
    sums.truncate(most);
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_book_shows_this_period_and_the_last_and_forgets_the_rest() {
        let mut book = Book([None, None]);
        let reads = |book: &Book, period| book.recent(period).map(|page| page.total.reads).sum::<u64>();
        (1..=3).for_each(|period| book.page(period).total.reads += 10u64.pow(period as u32));
        assert_eq!([3, 4, 5].map(|period| reads(&book, period)), [1100, 1000, 0]);
        book.page(9).total.reads += 1;
        assert_eq!(reads(&book, 9), 1);
    }
}
