//! Admission control with simulated time: single limits first, and then a whole worker under overload.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_admission::*;
use quorate_protocol::Tenant;

const GREEDY: Tenant = Tenant(1);
const MODEST: Tenant = Tenant(2);
const MIB: usize = 1 << 20;

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A controller and its clock. A waiter is known by the time at which it arrived.
struct Rig {
    controller: Controller<Instant>,
    now: Instant,
}

impl Rig {
    fn new(settings: Settings) -> Rig {
        let now = Instant::now();
        Rig { controller: Controller::new(&settings, now), now }
    }

    fn admit(&mut self, request: Request) -> Decision {
        let now = self.now;
        self.controller.admit(now, request, || now)
    }

    /// Admits copies of the request until one is not admitted.
    fn fill(&mut self, request: Request) -> Vec<Grant> {
        std::iter::from_fn(|| {
            if let Decision::Admitted(grant) = self.admit(request) { Some(grant) } else { None }
        })
        .collect()
    }

    /// Lets time pass under a steady load, and returns what is decided meanwhile.
    fn pass(&mut self, span: Duration, load: Load) -> Vec<Result<Grant, Rejected>> {
        for step in 1..=span.as_millis() / 10 {
            self.now += millis(10);
            self.controller.tick(self.now);
            if step % 5 == 0 {
                self.controller.adjust(self.now, &load);
            }
        }
        self.controller.take_decided().into_iter().map(|(_, answer)| answer).collect()
    }
}

fn with_max_requests(max_requests: usize) -> Rig {
    Rig::new(Settings { max_requests, ..Settings::default() })
}

#[test]
fn one_project_gets_all_the_requests_that_are_configured_and_another_still_gets_in() {
    for max in [1, 4, 100, 8192] {
        let mut rig = with_max_requests(max);
        assert_eq!(rig.fill(Request::new(Class::Call, GREEDY)).len(), max);
        assert!(matches!(rig.admit(Request::new(Class::Call, MODEST)), Decision::Admitted(_)), "{max}");
    }
}

#[test]
fn one_project_cannot_fill_a_limit_on_requests() {
    let mut rig = with_max_requests(75);
    let held = [GREEDY, MODEST].map(|tenant| rig.fill(Request::new(Class::Call, tenant)));
    assert_eq!(held.each_ref().map(Vec::len), [75, 19]);
}

#[test]
fn one_project_cannot_fill_a_limit_on_bytes_and_a_refusal_names_it() {
    let mut rig = Rig::new(Settings { max_request_bytes: Some(1000), ..Settings::default() });
    let call = |tenant| Request::new(Class::Call, tenant).holding(50);
    let held = [GREEDY, MODEST].map(|tenant| rig.fill(call(tenant)));
    assert_eq!(held.each_ref().map(Vec::len), [15, 4]);
    let answers = rig.pass(millis(4000), Load::default());
    let [Err(refusal), Err(_)] = &answers[..] else {
        panic!("the next of each was not refused: {answers:?}")
    };
    assert!(refusal.to_string().ends_with("(limit: call/bytes)"), "{refusal}");

    held.into_iter().flatten().for_each(|grant| rig.controller.release(rig.now, grant));
    assert_eq!(rig.controller.in_progress(Class::Call), 0);
    assert!(matches!(rig.admit(call(GREEDY).holding(5000)), Decision::Admitted(_)), "alone, any size fits");
}

/// Bug 6930.
#[test]
fn a_call_waits_for_memory_without_spinning_its_worker_and_the_gateways_are_told() {
    let mut rig = Rig::new(Settings { max_request_bytes: Some(1000), ..Settings::default() });
    let mut held = rig.fill(Request::new(Class::Call, GREEDY).holding(50));
    assert!(rig.pass(millis(500), Load::default()).is_empty());
    assert!(rig.controller.is_overloaded() && !rig.controller.wants_turn(Class::Call));
    rig.controller.release(rig.now, held.remove(0));
    assert!(matches!(rig.controller.take_decided()[..], [(_, Ok(_))]));
}

#[test]
fn wide_requests_narrow_before_ordinary_ones_are_refused() {
    let (mut rig, call) = (with_max_requests(750), Request::new(Class::Call, GREEDY));
    let admit =
        |_| if let Decision::Admitted(grant) = rig.admit(call) { grant } else { panic!("it is full") };
    let mut grants: Vec<_> = (0..100).map(admit).collect();
    let widths: Vec<_> = grants.iter_mut().map(|grant| rig.controller.widen(grant, 100)).collect();
    assert_eq!((widths[0], widths[99]), (100, 1));
    assert!(matches!(rig.admit(call), Decision::Admitted(_)));
}

#[test]
fn a_large_commit_waits_for_room_and_lets_other_projects_by() {
    let mut rig = Rig::new(Settings::default());
    let commit = |tenant, mib| Request::new(Class::Upload, tenant).with(Priority::Prepaid).holding(mib * MIB);
    let first = rig.fill(commit(GREEDY, 9));
    assert!(matches!(rig.admit(commit(GREEDY, 100)), Decision::Queued));
    assert!(matches!(rig.admit(commit(MODEST, 3)), Decision::Admitted(_)));
    first.into_iter().for_each(|grant| rig.controller.release(rig.now, grant));
    let answers = rig.pass(millis(4000), Load::default());
    assert!(matches!(answers[..], [Ok(_), Err(Rejected { limit: Limit::Bytes, .. })]), "{answers:?}");
}

#[test]
fn a_flood_neither_pushes_out_nor_overtakes_another_project_or_a_light_connection() {
    let flood = Request::new(Class::Call, GREEDY).costing(1).with(Priority::Bulk);
    for modest in [Request { tenant: MODEST, ..flood }, flood.with(Priority::Normal)] {
        let mut rig = with_max_requests(1000);
        rig.fill(flood).into_iter().for_each(|grant| rig.controller.release(rig.now, grant));
        (0..30_000).for_each(|_| _ = rig.admit(flood));
        rig.now += millis(1);
        let arrived = rig.now;
        (0..50).for_each(|_| _ = rig.admit(modest));
        rig.now += millis(1);
        (0..30_000).for_each(|_| _ = rig.admit(flood));
        rig.controller.next_turn(rig.now);
        let decided = rig.controller.take_decided();
        assert_eq!(decided.iter().filter(|(since, answer)| *since == arrived && answer.is_ok()).count(), 50);
        assert!(rig.controller.waiting(Class::Call) <= 24_000);
    }
}

/// Bug 2140.
#[test]
fn the_backlog_of_a_flooding_connection_is_no_overload_of_its_worker() {
    for (priority, is_overloaded) in [(Priority::Bulk, false), (Priority::Normal, true)] {
        let mut rig = Rig::new(Settings::default());
        (0..1000).for_each(|_| _ = rig.admit(Request::new(Class::Call, GREEDY).costing(1).with(priority)));
        rig.controller.tick(rig.now + millis(400));
        assert_eq!(rig.controller.is_overloaded(), is_overloaded, "{priority:?}");
    }
}

/// Keeps a connection of each of these projects busy, and returns the most rounds for which each has waited,
/// which is zero if it has had none.
fn longest_waits_of_connections(projects: &[Tenant]) -> Vec<usize> {
    let now = Instant::now();
    let (mut controller, mut waits) = (Controller::new(&Settings::default(), now), vec![0; projects.len()]);
    let request = |connection: usize| Request::new(Class::HeavyConnection, projects[connection]);
    let Decision::Admitted(mut grant) = controller.admit(now, request(0), || (0, 0)) else { panic!() };
    (0..projects.len())
        .for_each(|connection| _ = controller.admit(now, request(connection), || (connection, 0)));
    for round in 1..10 * projects.len() {
        controller.release(now, grant);
        let ((connection, since), next) = controller.take_decided().remove(0);
        (grant, waits[connection]) = (next.unwrap(), waits[connection].max(round - since));
        _ = controller.admit(now, request(connection), || (connection, round));
    }
    waits
}

/// Bug 841.
#[test]
fn a_projects_thousands_of_connections_do_not_keep_anothers_waiting() {
    let projects = [vec![GREEDY; 2000], vec![MODEST]].concat();
    assert!((1..=2).contains(&longest_waits_of_connections(&projects)[2000]));
}

/// Bug 842.
#[test]
fn connections_of_more_projects_than_have_flows_all_get_their_rounds() {
    let projects = Vec::from_iter((1001..=3000).map(Tenant));
    let waits = longest_waits_of_connections(&projects);
    let starved = waits.iter().filter(|&&wait| wait == 0 || wait > 2 * projects.len()).count();
    assert_eq!(starved, 0, "{starved} connections had no round, or waited for over two of every other's");
}

#[test]
fn a_flood_of_calls_starts_a_turn_at_a_time_and_more_slowly_while_connections_wait_to_be_read() {
    let (mut rig, call) = (Rig::new(Settings::default()), Request::new(Class::Call, GREEDY).costing(1));
    let in_next_turn = |rig: &mut Rig| {
        rig.controller.next_turn(rig.now);
        rig.controller.take_decided().iter().filter(|(_, answer)| answer.is_ok()).count()
    };
    assert_eq!(rig.fill(call.with(Priority::Bulk)).len(), 128);
    (0..1000).for_each(|_| _ = rig.admit(call.with(Priority::Bulk)));
    assert_eq!(in_next_turn(&mut rig), 128);

    // One connection is being read, and another waits for it.
    let _reading = rig.fill(Request::new(Class::Connection, Tenant::default()));
    assert_eq!(in_next_turn(&mut rig), 64);

    rig.now += millis(1);
    let arrived = rig.now;
    (0..8).for_each(|_| _ = rig.admit(call));
    rig.controller.next_turn(rig.now);
    let decided = rig.controller.take_decided();
    let light = decided.iter().filter(|(since, answer)| *since == arrived && answer.is_ok());
    assert_eq!(light.count(), 8, "a light connection waits for the backlog of another");
}

#[test]
fn costly_connections_get_one_round_in_a_turn_and_leave_light_ones_theirs() {
    for class in [Class::HeavyConnection, Class::Stranger] {
        let (mut rig, round) = (Rig::new(Settings::default()), Request::new(class, Tenant::default()));
        let first = rig.fill(round.costing(2000)).pop().unwrap();
        rig.controller.release(rig.now, first);
        assert!(rig.controller.take_decided().is_empty(), "{class:?} has had two rounds in a turn");
        assert_eq!(rig.fill(Request::new(Class::Connection, Tenant::default())).len(), 1);
        rig.controller.next_turn(rig.now);
        assert_eq!(rig.controller.take_decided().len(), 1);
    }
}

/// Keeps 300 connections of a class busy with rounds of 0.5 ms, on a worker that has `other_work` in each turn. A round
/// that is admitted during a turn runs in the next, behind that work. Returns the longest wait and the longest turn.
fn beside_other_work(class: Class, priority: Priority, other_work: Duration) -> (Duration, Duration) {
    let (mut rig, round) =
        (Rig::new(Settings::default()), Request::new(class, Tenant::default()).with(priority));
    let (took, end) = (Duration::from_micros(500), rig.now + millis(60_000));
    let mut admitted = Vec::from_iter(rig.fill(round).into_iter().map(|grant| (rig.now, Ok(grant))));
    (2..300).for_each(|_| _ = rig.admit(round));
    let (mut longest_wait, mut longest_turn) = (Duration::ZERO, Duration::ZERO);
    while rig.now < end {
        let began = rig.now;
        rig.now += other_work;
        for (since, grant) in admitted {
            (longest_wait, rig.now) = (longest_wait.max(rig.now - since), rig.now + took);
            rig.controller.charge(rig.now, round.costing(took.as_micros() as u64));
            rig.controller.release(rig.now, grant.unwrap());
            assert!(matches!(rig.admit(round), Decision::Queued));
        }
        rig.controller.next_turn(rig.now);
        rig.controller.share_turn(rig.now, rig.now - began);
        (admitted, longest_turn) = (rig.controller.take_decided(), longest_turn.max(rig.now - began));
    }
    (longest_wait, longest_turn)
}

/// Bug 965. With one round in a turn, each connection would wait for 15 s.
#[test]
fn connections_keep_their_share_of_a_worker_whose_turns_are_long() {
    for class in [Class::Connection, Class::HeavyConnection, Class::Stranger] {
        let (wait, turn) = beside_other_work(class, Priority::Normal, millis(50));
        assert!(wait < millis(1200) && turn < millis(100), "{class:?} waited {wait:?}, in turns of {turn:?}");
    }
    let (wait, turn) = beside_other_work(Class::Stranger, Priority::Bulk, millis(50));
    assert!(wait < millis(5000) && turn < millis(60), "time wasters waited {wait:?}, in turns of {turn:?}");
}

#[test]
fn connections_lengthen_neither_a_short_turn_nor_one_that_follows_a_long_halt() {
    assert!(beside_other_work(Class::Stranger, Priority::Normal, millis(1)).1 <= Duration::from_micros(1500));
    assert!(beside_other_work(Class::Stranger, Priority::Normal, millis(5000)).1 < millis(5100));
}

/// Bug 660. A worker that has little else to do greets 500 connections a second, each of which takes it a millisecond.
#[test]
fn new_connections_get_all_the_time_that_a_worker_has_to_spare() {
    let (mut rig, round) = (Rig::new(Settings::default()), Request::new(Class::Stranger, Tenant::default()));
    for _ in 0..30_000 {
        let mut answers = Vec::new();
        if let Decision::Admitted(grant) = rig.admit(round) {
            answers.push((rig.now, Ok(grant)));
        }
        rig.now += millis(2);
        rig.controller.next_turn(rig.now);
        rig.controller.tick(rig.now);
        for (since, answer) in answers.into_iter().chain(rig.controller.take_decided()) {
            let wait = rig.now - since;
            assert!(wait < millis(10), "a connection has waited for {wait:?}");
            if let Ok(grant) = answer {
                rig.controller.charge(rig.now, round.costing(1000));
                rig.controller.release(rig.now, grant);
            }
        }
    }
}

#[test]
fn endless_reads_fill_neither_the_threads_nor_the_queue_of_another_project() {
    let (mut rig, read) = (Rig::new(Settings::default()), |tenant| Request::new(Class::LongRead, tenant));
    let _endless = rig.fill(read(GREEDY));
    (0..10_000).for_each(|_| _ = rig.admit(read(GREEDY)));
    let refusals = rig.controller.take_decided();
    assert!(!refusals.is_empty() && refusals.iter().all(|(_, answer)| answer.is_err()));

    // The second of these has to wait, in a queue that is full, and it is the next to start.
    rig.now += millis(1);
    let first = rig.fill(read(MODEST));
    assert_eq!(first.len(), 1);
    first.into_iter().for_each(|grant| rig.controller.release(rig.now, grant));
    let decided = rig.controller.take_decided();
    assert!(decided.iter().all(|(since, answer)| answer.is_ok() == (*since == rig.now)), "{decided:?}");
    assert!(decided.iter().any(|(_, answer)| answer.is_ok()));
}

#[test]
fn requests_whose_callers_have_left_neither_pile_up_nor_start() {
    let (mut rig, read) = (Rig::new(Settings::default()), Request::new(Class::LongRead, GREEDY));
    let (running, abandoned) = (rig.fill(read), rig.now);
    (0..1000).for_each(|_| _ = rig.admit(read));
    rig.now += millis(1);
    assert!(matches!(rig.admit(read), Decision::Queued));

    rig.controller.remove_abandoned(|&arrived| arrived == abandoned);
    assert_eq!(rig.controller.waiting(Class::LongRead), 1);
    running.into_iter().for_each(|grant| rig.controller.release(rig.now, grant));
    assert!(matches!(rig.controller.take_decided()[..], [(_, Ok(_))]));
}

#[test]
fn a_project_with_a_backlog_of_long_applies_leaves_a_thread_to_the_others_and_is_behind_alone() {
    let mut rig = Rig::new(Settings::default());
    let apply = |tenant| Request::new(Class::LongApply, tenant);
    let (mut running, first) = (rig.fill(apply(GREEDY)), rig.now);
    rig.now += millis(1);
    (0..100).for_each(|_| _ = rig.admit(apply(GREEDY)));
    assert!(matches!(rig.admit(apply(MODEST)), Decision::Admitted(_)));
    let is_behind = |rig: &Rig, tenant| rig.controller.backlogs(rig.now).any(|(it, _)| it == tenant);
    assert!(!is_behind(&rig, GREEDY));
    assert!(rig.pass(millis(600_000), Load::default()).is_empty(), "a chosen entry is never refused");
    assert!(is_behind(&rig, GREEDY) && !is_behind(&rig, MODEST));
    rig.controller.release(rig.now, running.pop().unwrap());
    rig.controller.release(rig.now, running.pop().unwrap());
    assert!(matches!(rig.controller.take_decided()[..], [(since, Ok(_)), ..] if since == first));
}

#[test]
fn uploads_take_all_the_room_that_there_is_and_a_trickle_when_there_is_none() {
    let upload = |tenant| Request::new(Class::Upload, tenant).costing(1_000_000);
    let passed_in_last_second = |load| {
        let (mut rig, mut passed) = (Rig::new(Settings::default()), 0);
        for step in 0..100 {
            let at_once =
                (0..5).filter(|_| matches!(rig.admit(upload(GREEDY)), Decision::Admitted(_))).count();
            let later = rig.pass(millis(50), load).iter().flatten().count();
            passed += if step >= 80 { at_once + later } else { 0 };
        }
        assert!(matches!(rig.admit(upload(MODEST)), Decision::Admitted(_)), "it owes nothing itself");
        passed
    };
    let full_cores = Load { cpu: 1.0, has_readers: true, ..Load::default() };
    assert!(passed_in_last_second(Load::default()) >= 100);
    assert!(passed_in_last_second(Load { has_readers: false, ..full_cores }) >= 100);
    assert!((2..=4).contains(&passed_in_last_second(full_cores)));
}

/// Whether a second commit has to wait beside one of a megabyte.
fn are_commits_limited(rig: &mut Rig) -> bool {
    let commit = Request::new(Class::Commit, MODEST).holding(MIB);
    let grants = [(); 2].map(|()| rig.controller.try_admit(rig.now, commit));
    let is_limited = grants[1].is_none();
    grants.into_iter().flatten().for_each(|grant| rig.controller.release(rig.now, grant));
    is_limited
}

#[test]
fn catching_up_gives_way_first_and_neither_window_closes() {
    let mut rig = Rig::new(Settings::default());
    let mut after = |jobs| {
        rig.pass(millis(5000), Load { jobs: millis(jobs), is_catching_up: true, ..Load::default() });
        let CatchUpWindows { catch_up, demand } = rig.controller.catch_up_windows();
        (catch_up, demand, are_commits_limited(&mut rig))
    };
    let expected =
        [(16_384, 512, false), (128, 512, false), (128, 16, false), (128, 16, true), (16_384, 512, false)];
    assert_eq!([0, 8, 20, 100, 0].map(&mut after), expected);
}

#[test]
fn full_cores_hold_catching_up_back_only_at_a_saturated_worker() {
    let windows = [false, true].map(|is_saturated| {
        let mut rig = Rig::new(Settings::default());
        let mut load = Load { cpu: 1.0, has_readers: true, is_catching_up: true, ..Load::default() };
        load.links.is_saturated = is_saturated;
        rig.pass(millis(5000), load);
        rig.controller.catch_up_windows().catch_up
    });
    assert_eq!(windows, [16_384, 128]);
}

#[test]
fn one_long_delay_is_no_overload() {
    let mut rig = Rig::new(Settings::default());
    for sync in [500, 0, 500] {
        rig.pass(millis(50), Load { sync: millis(sync), ..Load::default() });
        assert!(!are_commits_limited(&mut rig));
    }
}

/// Offers so many commits in each of some turns of a worker, and returns how many were admitted and refused.
fn commit_in_turns(
    rig: &mut Rig,
    turns: usize,
    commits: usize,
    turn: Duration,
    load: Load,
) -> (usize, usize) {
    let (mut answers, mut admitted, mut refused) = (Vec::new(), 0, 0);
    for _ in 0..turns {
        for _ in 0..commits {
            match rig.admit(Request::new(Class::Commit, MODEST).holding(3000).by(rig.now + millis(4500))) {
                Decision::Admitted(grant) => answers.push(Ok(grant)),
                Decision::Rejected(refusal) => answers.push(Err(refusal)),
                Decision::Queued => {}
            }
        }
        rig.now += turn;
        rig.controller.tick(rig.now);
        rig.controller.adjust(rig.now, &load);
        answers.extend(rig.controller.take_decided().into_iter().map(|(_, answer)| answer));
        for answer in answers.drain(..) {
            match answer {
                Ok(grant) => {
                    rig.controller.release(rig.now, grant);
                    admitted += 1;
                }
                Err(_) => refused += 1,
            }
        }
    }
    (admitted, refused)
}

/// Bug 970. The least window holds 16 of these commits.
#[test]
fn a_worker_with_long_turns_admits_its_whole_window_of_commits_in_each() {
    for turn in [100, 200] {
        let (mut rig, load) = (Rig::new(Settings::default()), Load { turn: millis(turn), ..Load::default() });
        commit_in_turns(&mut rig, 10, 0, millis(turn), load);
        assert_eq!(commit_in_turns(&mut rig, 100, 20, millis(turn), load).0, 1600, "turns of {turn} ms");
    }
}

/// Bug 1250. One group's entries reach the queue one at a time, however many wait, so any pause would leave its replica behind.
#[test]
fn long_applies_never_pause_beside_a_neighbour_and_leave_no_debt() {
    let (mut rig, apply) = (Rig::new(Settings::default()), |tenant| Request::new(Class::LongApply, tenant));
    let neighbours = rig.controller.try_admit(rig.now, apply(MODEST)).unwrap();
    for _ in 0..10_000 {
        let grant = rig.controller.try_admit(rig.now, apply(GREEDY)).expect("it has to pause");
        rig.pass(millis(100), Load { cpu: 1.0, has_readers: true, ..Load::default() });
        rig.controller.charge(rig.now, grant.costing(100_000));
        rig.controller.release(rig.now, grant);
    }
    let _busy = [3, 4, 5].map(|project| rig.controller.try_admit(rig.now, apply(Tenant(project))));
    let first = rig.now;
    assert!(matches!(rig.admit(apply(GREEDY)), Decision::Queued));
    rig.now += millis(1);
    assert!(matches!(rig.admit(apply(Tenant(6))), Decision::Queued));
    rig.controller.release(rig.now, neighbours);
    assert!(matches!(rig.controller.take_decided()[..], [(since, Ok(_))] if since == first));
}

/// Bug 970. The worker reads nothing while it stalls, so what it has admitted lately says little about what it can do.
#[test]
fn a_worker_that_stalls_now_and_then_refuses_no_commit_once_it_runs_again() {
    let (mut rig, stall) = (Rig::new(Settings::default()), Load { turn: millis(90), ..Load::default() });
    for _ in 0..10 {
        assert_eq!(commit_in_turns(&mut rig, 60, 10, millis(50), Load::default()).1, 0);
        commit_in_turns(&mut rig, 4, 0, millis(90), stall);
        assert!(are_commits_limited(&mut rig));
        assert_eq!(commit_in_turns(&mut rig, 1, 72, millis(50), Load::default()).1, 0);
    }
}

/// Commits reach a disk that applies 2,000 in a second one round trip after they were admitted.
#[test]
fn commits_settle_at_what_the_disk_can_take_and_the_limit_goes_with_the_overload() {
    let mut rig = Rig::new(Settings::default());
    let (mut in_flight, mut backlog) = (VecDeque::from([Vec::new(), Vec::new()]), VecDeque::new());
    let mut run = |offered_in_50_ms: usize, seconds: usize| {
        let (mut applied, mut longest) = (0, Duration::ZERO);
        for step in 0..20 * seconds {
            let jobs = Duration::from_micros(500 * backlog.len() as u64);
            let commit = Request::new(Class::Commit, GREEDY).holding(3000);
            let admitted =
                |_| if let Decision::Admitted(grant) = rig.admit(commit) { Some(grant) } else { None };
            let mut grants: Vec<_> = (0..offered_in_50_ms).filter_map(admitted).collect();
            grants.extend(rig.pass(millis(50), Load { jobs, ..Load::default() }).into_iter().flatten());
            in_flight.push_back(grants);
            backlog.extend(in_flight.pop_front().unwrap());
            let done = backlog.len().min(100);
            backlog.drain(..done).for_each(|grant| rig.controller.release(rig.now, grant));
            if step >= 40 {
                (applied, longest) = (applied + done, longest.max(jobs));
            }
        }
        (applied / (seconds - 2), longest, rig.controller.is_overloaded())
    };
    let (goodput, longest, is_overloaded) = run(200, 60);
    assert!(goodput > 1800 && longest < millis(350) && is_overloaded, "{goodput} {longest:?}");
    let (goodput, longest, is_overloaded) = run(50, 10);
    assert!(goodput >= 1000 && longest < millis(50) && !is_overloaded, "{goodput} {longest:?}");
}

/// One worker, on which reading a call takes 2 µs, refusing it 2 µs more, and serving it 38. So it can serve 25,000
/// in a second. Clients send every refused call again, for ten seconds.
#[test]
fn at_twice_saturation_goodput_holds_and_new_calls_are_quick_as_soon_as_it_ends() {
    let (mut rig, micros) = (Rig::new(Settings::default()), Duration::from_micros);
    let (call, mut retries) = (Request::new(Class::Call, GREEDY).costing(1), 0);
    let mut run = |per_second: f64, seconds| {
        let (end, mut last, mut due) = (rig.now + Duration::from_secs(seconds), rig.now, 0.0);
        let (began, mut ticked, mut served, mut slowest_new) = (rig.now, rig.now, 0, Duration::ZERO);
        while rig.now < end {
            let took = rig.now - std::mem::replace(&mut last, rig.now);
            due += per_second * took.as_secs_f64();
            rig.controller.next_turn(rig.now);
            if rig.now >= ticked + millis(10) {
                ticked = rig.now;
                rig.controller.tick(rig.now);
            }
            let mut answers = Vec::new();
            for _ in 0..due as usize + std::mem::take(&mut retries) {
                rig.now += micros(2);
                if let Decision::Admitted(grant) = rig.admit(call) {
                    answers.push((rig.now, Ok(grant)));
                }
            }
            due = due.fract();
            for (since, answer) in answers.into_iter().chain(rig.controller.take_decided()) {
                let Ok(grant) = answer else {
                    rig.now += micros(2);
                    retries += usize::from(rig.now - since < millis(10_000));
                    continue;
                };
                (rig.now, served) = (rig.now + micros(38), served + 1);
                rig.controller.release(rig.now, grant);
                if since > began + millis(1000) {
                    slowest_new = slowest_new.max(rig.now - since);
                }
            }
            rig.now += micros(20);
        }
        (served / seconds, slowest_new, rig.controller.waiting(Class::Call))
    };
    let (goodput, _, waiting) = run(50_000.0, 6);
    assert!(goodput > 22_500 && waiting <= 24 * 8192, "{goodput} {waiting}");
    let (goodput, slowest_new, _) = run(12_500.0, 5);
    assert!(goodput > 12_500 && slowest_new < millis(15), "{goodput} {slowest_new:?}");
}

#[test]
fn the_documents_name_every_class() {
    let page = include_str!("../../../docs/overload.md");
    for class in Class::ALL {
        assert!(page.contains(&format!("| `{}` |", class.name())), "{}", class.name());
    }
}

#[test]
fn only_a_backlog_of_long_applies_that_threatens_memory_costs_a_project_all_its_commits() {
    for (entries, bytes, backlog) in
        [(60, 3000, Backlog::Some), (600, 3000, Backlog::Large), (20, 9_000_000, Backlog::Large)]
    {
        let mut rig = Rig::new(Settings::default());
        (0..entries).for_each(|_| _ = rig.admit(Request::new(Class::LongApply, GREEDY).holding(bytes)));
        rig.pass(millis(2000), Load::default());
        assert_eq!(Vec::from_iter(rig.controller.backlogs(rig.now)), [(GREEDY, backlog)]);
    }
}

/// Bug 732. With many workers it is their memory that limits the calls, and one connection's calls are all at one worker.
#[test]
fn calls_that_wait_for_a_majority_or_for_a_replica_leave_most_places_to_others() {
    for workers in [1, 2, 4, 8, 32] {
        let mut rig = Rig::new(Settings { workers, ..Settings::default() });
        let call = Request::new(Class::Call, GREEDY).holding(TASK_BYTES).with(Priority::Prepaid);
        let places = rig.fill(call).len();
        let stalled = rig.fill(Request::new(Class::Stalled, GREEDY)).len();
        rig.pass(millis(200), Load { sync: millis(1000), ..Load::default() });
        for _ in 0..places {
            _ = rig.admit(Request::new(Class::Commit, GREEDY).holding(3000));
        }
        let commits = rig.controller.waiting(Class::Commit);
        assert_eq!((stalled, commits), (places.div_ceil(4), places.div_ceil(3)), "{workers} workers");
    }
}

/// Bug 6610. A commit's call holds its request both as it came and decoded.
#[test]
fn commits_that_wait_leave_memory_to_reads() {
    for size in [3000, 10_000, 60_000] {
        let mut rig = Rig::new(Settings { workers: 8, ..Settings::default() });
        rig.pass(millis(200), Load { sync: millis(1000), ..Load::default() });
        (0..10_000).for_each(|_| _ = rig.admit(Request::new(Class::Commit, GREEDY).holding(size)));
        let call = |bytes| Request::new(Class::Call, GREEDY).holding(TASK_BYTES + bytes);
        (0..rig.controller.waiting(Class::Commit)).for_each(|_| _ = rig.admit(call(2 * size)));
        let reads = rig.fill(call(0)).len();
        assert!(reads > 2048 / 3, "{reads} reads fit beside commits of {size} bytes");
    }
}

/// Bug 3083.
#[test]
fn what_one_worker_admits_fits_in_a_small_nodes_memory() {
    let mut rig = Rig::new(Settings { memory: Memory { mib: 512 }, workers: 1, ..Settings::default() });
    let classes = [Class::Call, Class::Forwarded, Class::LargeCommit, Class::Commit, Class::Reply];
    let held: usize =
        classes.map(|class| rig.fill(Request::new(class, GREEDY).holding(MIB)).len()).iter().sum();
    assert!(held < 256, "one project's requests hold {held} MiB");
}

/// Bug 3083. A request may take 64 MiB while it is decoded, and a read 32 MiB.
#[test]
fn what_the_background_threads_may_take_fits_in_a_small_nodes_memory() {
    let mut rig = Rig::new(Settings { memory: Memory { mib: 512 }, ..Settings::default() });
    let held: usize = [(Class::Background, 64), (Class::LongRead, 32)]
        .map(|(class, mib)| mib * rig.fill(Request::new(class, GREEDY)).len())
        .iter()
        .sum();
    assert!(held < 256, "one project's threads may take {held} MiB");
}

/// One project fills every limit on bytes at once, and its threads take what they may. The store and its caches take up to a quarter.
#[test]
#[should_panic(expected = "known issue 3083:")]
fn known_issue_3083_all_limits_together_fit_in_a_small_nodes_memory() {
    let (mib, workers) = (512, 8);
    let mut rig = Rig::new(Settings { memory: Memory { mib }, workers, ..Settings::default() });
    let mut places = |class, bytes| rig.fill(Request::new(class, GREEDY).holding(bytes)).len();
    let mut mib_of = |classes: [Class; 3]| classes.map(|class| places(class, MIB)).iter().sum::<usize>();
    let of_requests = workers * mib_of([Class::Call, Class::Forwarded, Class::Commit])
        + mib_of([Class::LargeCall, Class::LargeCommit, Class::Reply]);
    let held = of_requests + 64 * places(Class::Background, 0) + 32 * places(Class::LongRead, 0) + mib / 4;
    assert!(held <= mib, "known issue 3083: one project may take {held} MiB");
}

/// Bug 5212.
#[test]
fn a_small_node_has_room_for_all_that_one_aggregation_may_gather() {
    let mut rig = Rig::new(Settings { memory: Memory { mib: 512 }, ..Settings::default() });
    assert!(rig.fill(Request::new(Class::Reply, GREEDY).holding(MIB)).len() > 32);
}
