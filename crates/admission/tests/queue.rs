//! The two rules of the queue, with simulated time: the project that has used least goes next, and a request joins only if it
//! will start in time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use quorate_admission::*;
use quorate_protocol::{LinkLoad, Tenant};

const LIFE: Duration = Duration::from_millis(4500);

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Keeps 14 jobs of each project waiting for the threads of long reads, for a minute. A job takes its project's number of
/// milliseconds. Returns the milliseconds of the threads that each project has had.
fn thread_time_of(projects: &[u64]) -> Vec<u64> {
    let began = Instant::now();
    let mut controller = Controller::new(&Settings::default(), began);
    let (mut running, mut had) = (Vec::new(), BTreeMap::new());
    let mut due = Vec::from_iter(projects.iter().flat_map(|&project| [project; 14]));
    for time in 0..60_000 {
        let now = began + millis(time);
        for (_, project, grant) in running.extract_if(.., |(end, ..): &mut (u64, u64, Grant)| *end <= time) {
            controller.charge(now, grant.costing(1000 * project));
            controller.release(now, grant);
            *had.entry(project).or_insert(0) += project;
            due.push(project);
        }
        for project in due.drain(..) {
            match controller.admit(now, Request::new(Class::LongRead, Tenant(project)), || project) {
                Decision::Admitted(grant) => running.push((time + project, project, grant)),
                Decision::Queued => {}
                Decision::Rejected(why) => panic!("{why}"),
            }
        }
        controller.tick(now);
        let started = controller.take_decided().into_iter();
        running.extend(started.map(|(project, grant)| (time + project, project, grant.unwrap())));
    }
    projects.iter().map(|project| had[project]).collect()
}

#[test]
fn projects_get_equal_time_however_long_their_jobs_are() {
    let had = thread_time_of(&[2, 3, 5, 20, 30, 50, 200, 300]);
    assert!(had.iter().all(|&time| (29_000..31_000).contains(&time)), "{had:?}");
}

/// Bugs 3064 and 3113. The neighbour calls twice a second, and the machine is busy.
#[test]
fn a_project_keeps_all_its_threads_busy_beside_a_nearly_idle_one_which_never_waits() {
    for (class, threads) in [(Class::Background, 6), (Class::LongRead, 3), (Class::LongApply, 2)] {
        let mut now = Instant::now();
        let mut controller = Controller::<()>::new(&Settings::default(), now);
        for _ in 0..120 {
            let mut start = |project| controller.try_admit(now, Request::new(class, Tenant(project)));
            let grants = Vec::from_iter(std::iter::repeat_n(1, threads).chain([2]).map(&mut start));
            now += millis(500);
            for grant in grants.into_iter().map(|it| it.expect("a thread was free")) {
                controller.charge(now, grant.costing(500_000));
                controller.release(now, grant);
            }
            controller.tick(now);
            controller.adjust(now, &Load { cpu: 1.0, has_readers: true, ..Load::default() });
        }
    }
}

#[test]
fn a_project_whose_calls_take_more_work_gets_fewer_of_a_turn_but_owes_nothing_once_nobody_waits() {
    let now = Instant::now();
    let mut controller = Controller::new(&Settings::default(), now);
    let call = |project| Request::new(Class::Call, Tenant(project)).costing(1);
    let mut started_of_first = |work| {
        controller.charge(now, call(3).costing(128));
        [1, 2].repeat(128).into_iter().for_each(|it| _ = controller.admit(now, call(it), || it));
        controller.charge(now, call(1).costing(work));
        controller.next_turn(now);
        let started = controller.take_decided().iter().filter(|(project, _)| *project == 1).count();
        controller.next_turn(now);
        controller.take_decided();
        controller.tick(now);
        started
    };
    assert_eq!([0, 64, 1_000_000, 0].map(&mut started_of_first), [64, 32, 0, 64]);
}

/// What has become of the commits in one span of time. Retries count only if they are done.
#[derive(Debug, Default)]
struct Tally {
    done: usize,
    refused_at_once: usize,
    refused_late: usize,
    longest_wait: Duration,
    /// The milliseconds of work that it had before it, added up over each millisecond.
    sum_of_queues: usize,
}

/// A saturated worker that does 1,000 commits a second. Its pings wait behind them. Its clients send a refused commit again
/// after ever longer pauses, if they `retry`, for ten seconds.
struct Worker {
    /// A waiter is known by when it was first and last sent.
    controller: Controller<(Instant, Instant)>,
    now: Instant,
    retry: bool,
    returning: BTreeMap<Instant, Vec<Instant>>,
    working: VecDeque<Grant>,
    on_their_way: VecDeque<(Instant, Grant)>,
    last_started: Instant,
}

impl Worker {
    fn new(retry: bool) -> Worker {
        let (now, (returning, working, on_their_way)) = (Instant::now(), Default::default());
        let controller = Controller::new(&Settings::default(), now);
        let mut worker =
            Worker { controller, now, retry, returning, working, on_their_way, last_started: now };
        worker.run(3, 0.65);
        worker
    }

    /// Offers `load` times what it can do.
    fn run(&mut self, seconds: u64, load: f64) -> Tally {
        let mut tally = Tally::default();
        for time in 0..1000 * seconds {
            self.now += millis(1);
            let now = self.now;
            let new = ((time + 1) as f64 * load) as usize - (time as f64 * load) as usize;
            let mut answers = Vec::new();
            for first in self.returning.remove(&now).into_iter().flatten().chain(vec![now; new]) {
                let priority = if first == now { Priority::Normal } else { Priority::Retry };
                let commit =
                    Request::new(Class::Commit, Tenant(1)).holding(3000).with(priority).by(now + LIFE);
                match self.controller.admit(now, commit, || (first, now)) {
                    Decision::Admitted(grant) => answers.push(((first, now), Ok(grant))),
                    Decision::Rejected(why) => answers.push(((first, now), Err(why))),
                    Decision::Queued => {}
                }
                // Those that have waited come first.
                answers.splice(0..0, self.controller.take_decided());
            }
            self.on_their_way.extend(self.working.pop_front().map(|grant| (now + millis(120), grant)));
            while let Some((_, grant)) = self.on_their_way.pop_front_if(|(end, _)| *end <= now) {
                self.controller.release(now, grant);
                tally.done += 1;
            }
            tally.sum_of_queues += self.working.len();
            self.controller.tick(now);
            if time % 50 == 0 {
                let delays = [Some(millis(self.working.len() as u64)); _];
                let links = LinkLoad { delays, needed: 2, is_saturated: true, ..LinkLoad::default() };
                self.controller.adjust(now, &Load { links, ..Load::default() });
            }
            for ((first, sent), answer) in answers.into_iter().chain(self.controller.take_decided()) {
                let Ok(grant) = answer else {
                    *(if sent == now { &mut tally.refused_at_once } else { &mut tally.refused_late }) +=
                        usize::from(first == sent);
                    let back = now + (now - first).clamp(millis(50), millis(1000));
                    if self.retry && back < first + millis(10_000) {
                        self.returning.entry(back).or_default().push(first);
                    }
                    continue;
                };
                if first == sent {
                    assert!(
                        std::mem::replace(&mut self.last_started, sent) <= sent,
                        "it has overtaken another"
                    );
                    tally.longest_wait = tally.longest_wait.max(now - sent);
                }
                self.working.push_back(grant);
            }
        }
        tally
    }
}

/// Bug 6103. The burst leaves a backlog of 1.8 s of work.
#[test]
fn a_burst_that_the_deadlines_can_absorb_fails_no_commit() {
    let mut worker = Worker::new(false);
    for tally in [worker.run(6, 1.3), worker.run(10, 0.65)] {
        assert_eq!(tally.refused_at_once + tally.refused_late, 0, "{tally:?}");
        assert!(tally.longest_wait > millis(1000), "{tally:?}");
    }
    assert_eq!(worker.run(5, 0.65).longest_wait, Duration::ZERO);
}

#[test]
fn an_overload_that_lasts_is_refused_at_once_keeps_the_rate_and_leaves_no_backlog() {
    for (load, retry) in [(2.0, false), (2.0, true), (5.0, false), (5.0, true)] {
        let mut worker = Worker::new(retry);
        let [onset, later] = [8, 20].map(|seconds| worker.run(seconds, load));
        assert!(onset.done > 7200 && onset.longest_wait < LIFE * 3 / 4, "{load} {retry}: {onset:?}");
        assert!(later.done > 18_000 && later.refused_late == 0, "{load} {retry}: {later:?}");
        assert!(later.longest_wait < millis(500), "{load} {retry}: {later:?}");
        worker.run(5, 0.65);
        let after = worker.run(10, 0.65);
        assert!(after.refused_at_once == 0 && after.longest_wait < millis(20), "{load} {retry}: {after:?}");
        assert!(!retry || after.done > 7000, "the retries get what is left: {after:?}");
        // It absorbs the next burst as it did the first.
        worker.run(10, 0.65);
        assert_eq!(worker.run(6, 1.3).refused_at_once, 0, "{load} {retry}");
    }
}

/// Bug 6602. Every read waits in the same queue as the commits that are being worked on.
#[test]
fn retries_leave_the_cores_queue_far_shorter_than_an_overload_does() {
    let mut worker = Worker::new(true);
    worker.run(20, 2.0);
    worker.run(1, 0.65);
    let queues = [(); 4].map(|()| worker.run(1, 0.65).sum_of_queues / 1000);
    assert!(worker.controller.waiting(Class::Commit) > 0 && queues.iter().all(|&it| it < 20), "{queues:?}");
}

/// A worker that has used up its turn, and at which so many more calls wait.
fn overloaded(now: Instant, waiting: usize) -> Controller<()> {
    let mut controller = Controller::new(&Settings::default(), now);
    while controller.waiting(Class::Call) < waiting {
        _ = controller.admit(now, Request::new(Class::Call, Tenant(1)).costing(1).by(now + LIFE), || ());
    }
    controller
}

#[test]
fn each_refusal_marks_one_retry_for_a_few_seconds_and_a_calm_worker_marks_none() {
    let now = Instant::now();
    let mut calm = overloaded(now, 0);
    calm.note_refused(now, || 7);
    assert!(!calm.is_retry(|| unreachable!()));

    let mut controller = overloaded(now, 1);
    [7, 7, 8].into_iter().for_each(|hash| controller.note_refused(now, || hash));
    controller.tick(now + Duration::from_secs(3));
    assert_eq!([7, 9, 7, 7].map(|hash| controller.is_retry(|| hash)), [true, false, true, false]);
    controller.tick(now + Duration::from_secs(6));
    assert!(!controller.is_retry(|| 8));
}

#[test]
fn a_flood_is_refused_while_another_project_and_a_call_that_ends_a_transaction_are_not() {
    let began = Instant::now();
    let (mut controller, now) = (overloaded(began, 5000), began + millis(1500));
    controller.tick(now);
    let call = |project| Request::new(Class::Call, Tenant(project)).costing(1).by(now + LIFE);
    let answers =
        [call(1), call(2), call(1).with(Priority::Prepaid)].map(|it| controller.admit(now, it, || ()));
    let [Decision::Rejected(why), Decision::Queued, Decision::Admitted(_)] = answers else {
        panic!("{answers:?}")
    };
    assert_eq!(why.limit, Limit::Turn);
}

#[test]
fn a_call_that_does_not_start_after_all_hears_so_with_a_quarter_of_its_time_left() {
    let now = Instant::now();
    let mut controller = overloaded(now, 100);
    let mut refused_by = |time| {
        controller.tick(now + millis(time));
        controller.take_decided().iter().filter(|(_, answer)| answer.is_err()).count()
    };
    assert_eq!([3350, 3400].map(&mut refused_by), [0, 100]);
}

#[test]
fn more_calls_start_after_a_long_turn_unless_pings_wait_although_commits_give_way() {
    let started = |(worked, delay)| {
        let now = Instant::now();
        let mut controller = overloaded(now, 5000);
        let delays = [Some(millis(delay)); _];
        let links = LinkLoad { delays, needed: 2, is_saturated: true, ..LinkLoad::default() };
        controller.adjust(now, &Load { links, ..Load::default() });
        controller.next_turn(now);
        controller.share_turn(now, millis(worked));
        controller.take_decided().len()
    };
    assert_eq!([(0, 30), (20, 30), (20, 100)].map(started), [128, 928, 128]);
}
