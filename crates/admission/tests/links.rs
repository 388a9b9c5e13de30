//! Five regions' commits on a simulated link that they share, with simulated time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_admission::*;
use quorate_protocol::{LinkLoad, Tenant};

const STEP: Duration = Duration::from_millis(5);
/// Each region offers one commit in each step.
const NEED: f64 = 5.0;
/// A commit takes so many steps without a queue, and news of the queue as long again.
const ROUND_TRIP: usize = 25;

struct Wan {
    regions: Vec<Controller<()>>,
    now: Instant,
    steps: usize,
    queued: VecDeque<(usize, Grant)>,
    passed: VecDeque<(usize, usize, Grant)>,
    /// The wait of the commit that last left the queue, for each of the last steps.
    waits: VecDeque<Duration>,
    /// Whether the queue is one for the nodes' cores.
    is_of_cores: bool,
    /// Without that, the part of the time in which the workers are idle, if they count as saturated all the same.
    idle: Option<f64>,
    is_coming_back: bool,
}

#[derive(Debug, Default)]
struct Tally {
    done: usize,
    /// Commits that had to wait, or were refused.
    held: usize,
    refused: usize,
    longest_queue: Duration,
}

impl Wan {
    fn new() -> Wan {
        let now = Instant::now();
        let regions = (0..5).map(|_| Controller::new(&Settings::default(), now)).collect();
        let (queued, passed, waits) =
            (VecDeque::new(), VecDeque::new(), [Duration::ZERO; 2 * ROUND_TRIP].into());
        let mut wan = Wan {
            regions,
            now,
            steps: 0,
            queued,
            passed,
            waits,
            is_of_cores: false,
            idle: None,
            is_coming_back: false,
        };
        wan.run(1000, 100.0, |_, _| 0);
        wan
    }

    /// The link carries `share` of the need. `extra` gives the milliseconds that something else adds for a peer at a time.
    fn run(&mut self, millis: u64, share: f64, extra: impl Fn(usize, u64) -> u64) -> Tally {
        let (mut tally, mut room) = (Tally::default(), 0.0);
        for time in (0..millis).step_by(5) {
            (self.now, self.steps) = (self.now + STEP, self.steps + 1);
            let (now, seen) = (self.now, self.waits.pop_front().unwrap());
            let delay = |peer| (peer < 4).then(|| seen + Duration::from_millis(extra(peer, time)));
            let links = LinkLoad {
                delays: std::array::from_fn(delay),
                needed: 2,
                is_bulk_late: false,
                is_coming_back: self.is_coming_back,
                is_saturated: self.is_of_cores || self.idle.is_some(),
                are_saturated: [self.is_of_cores; _],
            };
            for (region, controller) in self.regions.iter_mut().enumerate() {
                match controller.admit(now, Request::new(Class::Commit, Tenant(1)).holding(3000), || ()) {
                    Decision::Admitted(grant) => self.queued.push_back((region, grant)),
                    _ => tally.held += 1,
                }
                controller.tick(now);
                if self.steps.is_multiple_of(10) {
                    controller
                        .adjust(now, &Load { links, idle: self.idle.unwrap_or(0.0), ..Load::default() });
                }
                for (_, answer) in controller.take_decided() {
                    tally.refused += usize::from(answer.is_err());
                    match answer {
                        Ok(grant) => self.queued.push_back((region, grant)),
                        Err(refusal) if links.is_saturated => assert_eq!(refusal.limit, Limit::Turn),
                        Err(refusal) => assert!(refusal.limit == Limit::Links && !refusal.is_local()),
                    }
                }
            }
            room = f64::fract(room) + share * NEED;
            let back = self.steps + ROUND_TRIP + extra(1, time) as usize / 5;
            let through = self.queued.drain(..self.queued.len().min(room as usize));
            self.passed.extend(through.map(|(region, grant)| (back, region, grant)));
            while let Some((_, region, grant)) = self.passed.pop_front_if(|(back, ..)| *back <= self.steps) {
                self.regions[region].release(now, grant);
                tally.done += 1;
            }
            let wait = STEP.mul_f64(self.queued.len() as f64 / (share * NEED));
            self.waits.push_back(wait);
            tally.longest_queue = tally.longest_queue.max(wait);
        }
        tally
    }
}

#[test]
fn narrow_links_are_kept_full_behind_a_short_queue_and_the_limit_goes_when_they_widen() {
    for share in [0.95, 0.75, 0.5, 0.2] {
        let mut wan = Wan::new();
        wan.run(15_000, share, |_, _| 0);
        let tally = wan.run(600_000, share, |_, _| 0);
        assert!(tally.done as f64 > 0.95 * share * 600_000.0, "{share}: {tally:?}");
        assert!(tally.longest_queue < Duration::from_millis(500), "{share}: {tally:?}");
        wan.run(5000, 2.0, |_, _| 0);
        assert!(!wan.regions.iter().any(Controller::are_links_full), "{share}");
    }
}

#[test]
fn a_node_that_comes_back_sheds_commits_for_their_own_queue_and_not_for_that_of_its_fetches() {
    let of_fetches = |_, time: u64| time / 10 % 100 + (time / 10).min(100);
    let [usual, coming_back] = [false, true]
        .map(|is_coming_back| Wan { is_coming_back, ..Wan::new() }.run(10_000, 100.0, of_fetches).done);
    assert!(usual < 7000 && coming_back > 9000, "{usual} {coming_back}");
    let tally = Wan { is_coming_back: true, ..Wan::new() }.run(60_000, 0.3, |_, _| 0);
    assert!(tally.longest_queue < Duration::from_millis(1400), "{tally:?}");
}

#[test]
fn longer_paths_hold_no_commit_back_and_a_queue_on_them_still_shows() {
    for longer in [50, 100, 200, 500, 2000] {
        let mut wan = Wan::new();
        // The pings that are under way are delayed in one direction only.
        let in_two_steps = |_, time| if time < longer / 2 { longer / 2 } else { longer };
        assert_eq!(wan.run(60_000, 100.0, in_two_steps).held, 0, "{longer} ms");
        assert!(wan.run(60_000, 0.75, |_, _| longer).longest_queue < Duration::from_secs(1), "{longer} ms");
    }
}

/// Bug 6105. Busy cores add to every ping, before the path becomes longer and afterwards.
#[test]
fn a_much_longer_path_holds_no_commit_back_however_uneven_the_delay_is() {
    let uneven = |time: u64| [0, 20, 60, 10][time as usize / 50 % 4];
    let mut wan = Wan::new();
    let longer = |time| [0, 250, 500][usize::from(time >= 1000) + usize::from(time >= 1250)];
    assert_eq!(wan.run(20_000, 100.0, |_, time| uneven(time) + longer(time)).held, 0);
}

#[test]
fn a_minoritys_narrow_links_hold_no_commit_back() {
    assert_eq!(Wan::new().run(60_000, 100.0, |peer, time| if peer >= 2 { time / 4 } else { 0 }).held, 0);
}

#[test]
fn a_delay_that_shedding_does_not_cure_is_tolerated() {
    for delay in [80, 150, 300, 600, 1500] {
        let mut wan = Wan::new();
        wan.run(30_000, 100.0, |_, time| delay.min(time / 4));
        assert_eq!(wan.run(60_000, 100.0, |_, _| delay).held, 0, "{delay} ms");
    }
}

#[test]
fn large_commits_wait_while_earlier_ones_are_late_or_ordinary_ones_wait() {
    let late = Load { links: LinkLoad { is_bulk_late: true, ..LinkLoad::default() }, ..Load::default() };
    for load in [late, Load { commits_wait_for_links: true, ..Load::default() }] {
        let now = Instant::now();
        let mut controller = Controller::new(&Settings::default(), now);
        controller.adjust(now, &load);
        let commit = Request::new(Class::LargeCommit, Tenant(1)).holding(500_000);
        assert!(matches!(controller.admit(now, commit, || ()), Decision::Queued));
        controller.adjust(now, &Load::default());
        controller.tick(now);
        assert!(matches!(controller.take_decided()[..], [((), Ok(_))]));
    }
}

/// Bug 11702.
#[test]
fn large_commits_go_one_at_a_time_while_ordinary_ones_wait_for_the_cores() {
    let now = Instant::now();
    let mut controller = Controller::new(&Settings::default(), now);
    let delays = [Some(Duration::from_millis(50)); _];
    let links = LinkLoad { delays, needed: 2, is_saturated: true, ..LinkLoad::default() };
    controller.adjust(now, &Load { links, commits_wait_for_links: true, ..Load::default() });
    let commit = Request::new(Class::LargeCommit, Tenant(1)).holding(500_000);
    let answers = [(); 2].map(|()| controller.admit(now, commit, || ()));
    assert!(matches!(answers, [Decision::Admitted(_), Decision::Queued]), "{answers:?}");
}

#[test]
fn full_cores_are_kept_busy_behind_a_shorter_queue_and_are_not_called_full_links() {
    for share in [0.95, 0.5] {
        let mut wan = Wan { is_of_cores: true, ..Wan::new() };
        wan.run(5000, share, |_, _| 0);
        let tally = wan.run(60_000, share, |_, _| 0);
        assert!(tally.done as f64 > 0.95 * share * 60_000.0, "{share}: {tally:?}");
        assert!(tally.longest_queue < Duration::from_millis(100), "{share}: {tally:?}");
        wan.run(5000, 2.0, |_, _| 0);
        assert!(!wan.regions.iter().any(|it| it.are_links_full() || it.is_overloaded()), "{share}");
    }
}

/// Bug 2550.
#[test]
fn one_slow_peer_holds_no_commits_back_even_among_saturated_nodes() {
    for is_of_cores in [false, true] {
        let mut wan = Wan { is_of_cores, ..Wan::new() };
        assert_eq!(wan.run(2000, 100.0, |peer, _| if peer == 3 { 90 } else { 0 }).held, 0);
    }
}

#[test]
#[should_panic(expected = "known issue 2552:")]
fn known_issue_2552_machines_that_are_all_stopped_in_fits_hold_no_commits_back() {
    let mut wan = Wan { is_of_cores: true, ..Wan::new() };
    let tally = wan.run(10_000, 100.0, |_, time| if time % 400 < 100 { 5 } else { 55 });
    assert_eq!(tally.held, 0, "known issue 2552: commits wait for a delay that they do not cause");
}

/// The cores are full, and a quiet project's commits wait for them. Another project then asks for threads, on which nothing limits its time.
#[test]
#[should_panic(expected = "known issue 5860:")]
fn known_issue_5860_expensive_requests_give_way_while_commits_wait_for_the_cores() {
    let threads = |wan: &mut Wan| {
        let start = |_| wan.regions[0].admit(wan.now, Request::new(Class::Background, Tenant(2)), || ());
        (0..100).map(start).filter(|it| matches!(it, Decision::Admitted(_))).count()
    };
    let mut full = Wan { is_of_cores: true, ..Wan::new() };
    full.run(5000, 0.5, |_, _| 0);
    assert!(full.regions[0].waiting(Class::Commit) > 0);
    let (when_full, when_idle) = (threads(&mut full), threads(&mut Wan::new()));
    assert!(when_full < when_idle, "known issue 5860: they get {when_full} threads, as on an idle node");
}

/// Bug 3114. Pings wait for 40 to 60 ms at each of their ends, and no worker is busy enough to count as saturated.
#[test]
fn no_commit_is_refused_for_links_that_have_room() {
    let tally = Wan::new().run(10_000, 100.0, |_, time| (time / 4).min(80 + time / 50 * 17 % 41));
    assert_eq!(tally.refused, 0, "starved cores are taken for full links");
}

/// The link has room for all commits, and the queue is that of what the region fetches.
#[test]
#[should_panic(expected = "known issue 3069:")]
fn known_issue_3069_a_returning_region_refuses_no_commit_for_the_queue_of_its_fetches() {
    let mut wan = Wan { is_coming_back: true, ..Wan::new() };
    let tally = wan.run(10_000, 100.0, |_, time| (time / 4).min(400 + time / 4 % 300));
    assert_eq!(tally.refused, 0, "known issue 3069: commits give way to a queue that they do not cause");
}

/// A transaction asks when it first reads, and holds nothing until it commits.
#[test]
fn a_window_lets_only_as_many_transactions_begin_as_can_commit() {
    let mut wan = Wan::new();
    wan.run(5000, 0.5, |_, _| 0);
    let (controller, now) = (&mut wan.regions[0], wan.now + Duration::from_secs(5));
    controller.tick(now);
    let under_way = wan.queued.into_iter().chain(wan.passed.into_iter().map(|(_, region, it)| (region, it)));
    under_way.filter(|&(region, _)| region == 0).for_each(|(_, grant)| controller.release(now, grant));
    let mut count_admitted = |tries, request| {
        (0..tries).filter(|_| matches!(controller.admit(now, request, || ()), Decision::Admitted(_))).count()
    };
    let first_read = Request::new(Class::Commit, Tenant(1));
    let begun = count_admitted(200, first_read);
    assert!(begun > 0);
    assert_eq!(count_admitted(begun, first_read.holding(3000).with(Priority::Prepaid)), begun);
}

/// Bug 6600. Pings wait 20 to 50 ms for beats, and for cores that other tenants take in fits.
#[test]
fn a_worker_that_has_idle_time_holds_no_commit_for_delays_that_links_may_have() {
    let held = [0.19, 0.02].map(|idle| {
        let mut wan = Wan { idle: Some(idle), ..Wan::new() };
        wan.run(30_000, 100.0, |_, time| 20 + time / 50 * 7 % 31).held
    });
    assert!(held[0] == 0 && held[1] > 10_000, "{held:?}");
}
