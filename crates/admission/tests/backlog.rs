//! What an overload leaves behind: calls that are held, and calls that come back.

use std::time::{Duration, Instant};

use quorate_admission::*;
use quorate_protocol::{LinkLoad, Tenant};

fn request(class: Class) -> Request {
    Request::new(class, Tenant(1)).costing(1)
}

/// A worker that has used up its turn, and at which so many more calls wait.
fn overloaded(now: Instant, waiting: usize) -> Controller<Class> {
    let mut controller = Controller::new(&Settings::default(), now);
    while controller.waiting(Class::Call) < waiting {
        _ = controller.admit(now, request(Class::Call), || Class::Call);
    }
    controller
}

#[test]
fn each_refusal_marks_one_retry_for_a_few_seconds_and_a_calm_worker_marks_none() {
    let now = Instant::now();
    let mut calm = overloaded(now, 0);
    calm.note_refused(now, false, || 7);
    assert_eq!(calm.as_retry(|| unreachable!()), None);

    let mut controller = overloaded(now, 1);
    [7, 7, 8].into_iter().for_each(|hash| controller.note_refused(now, false, || hash));
    controller.note_refused(now, true, || 6);
    controller.tick(now + Duration::from_secs(3));
    assert_eq!([7, 9, 7, 7].map(|hash| controller.as_retry(|| hash).is_some()), [true, false, true, false]);
    assert_eq!(controller.as_retry(|| 6), Some(Priority::Late));
    controller.tick(now + Duration::from_secs(6));
    assert_eq!(controller.as_retry(|| 8), None);
}

/// Which of 5,000 retries start in two seconds beside 50 new commits, while every ping waits for so many milliseconds. The first
/// `late` of them have waited in vain before, and the last new call was refused so many seconds ago.
fn started_retries(delay: u64, late: u64, ago: u64) -> Vec<u64> {
    let mut now = Instant::now();
    let mut controller = Controller::new(&Settings::default(), now);
    let delays = [Some(Duration::from_millis(delay)); _];
    let links = LinkLoad { delays, needed: 2, is_saturated: true, ..LinkLoad::default() };
    controller.tick(now);
    (0..50).for_each(|_| _ = controller.admit(now, request(Class::Commit).holding(3000), || unreachable!()));
    now += Duration::from_secs(ago);
    controller.adjust(now, &Load::default());
    for number in 0..5000 {
        let retry = request(Class::Retry).with(if number < late { Priority::Late } else { Priority::Normal });
        _ = controller.admit(now, retry.by(now + Duration::from_millis(3000 + number)), || number);
    }
    for step in 0..400 {
        now += Duration::from_millis(5);
        if step % 10 == 0 {
            controller.adjust(now, &Load { links, ..Load::default() });
        }
        if step > 100 {
            controller.tick(now);
        }
    }
    controller.take_decided().into_iter().filter_map(|(number, answer)| answer.ok().map(|_| number)).collect()
}

#[test]
fn retries_start_in_the_order_of_their_deadlines_and_not_at_all_while_new_commits_fill_the_cores() {
    let calm = started_retries(0, 0, 0);
    assert!(calm.is_sorted() && calm.len() > 1500, "{}", calm.len());
    assert_eq!(started_retries(40, 0, 0).len(), 0);
}

#[test]
fn retries_that_have_waited_in_vain_go_last_and_what_an_overload_leaves_delays_new_calls_less() {
    let first = |(delay, ago)| started_retries(delay, 100, ago).first().copied();
    assert_eq!([(20, 0), (20, 3), (3, 3)].map(first), [Some(100), None, Some(100)]);
}

#[test]
fn large_commits_give_way_to_retries_on_full_links() {
    let now = Instant::now();
    let mut controller = overloaded(now, 0);
    let links = LinkLoad { delays: [Some(Duration::from_millis(100)); _], needed: 2, ..LinkLoad::default() };
    controller.adjust(now, &Load { links, ..Load::default() });
    controller.tick(now);
    assert!(!controller.do_commits_wait_for_links());
    _ = controller.admit(now, request(Class::Retry), || Class::Retry);
    assert!(controller.do_commits_wait_for_links());
}

#[test]
fn more_calls_start_after_a_long_turn_unless_pings_wait_although_commits_give_way() {
    let started = |(worked, delay)| {
        let now = Instant::now();
        let mut controller = overloaded(now, 5000);
        let delays = [Some(Duration::from_millis(delay)); _];
        let links = LinkLoad { delays, needed: 2, is_saturated: true, ..LinkLoad::default() };
        controller.adjust(now, &Load { links, ..Load::default() });
        controller.next_turn(now);
        controller.share_turn(now, Duration::from_millis(worked));
        controller.take_decided().len()
    };
    assert_eq!([(0, 30), (20, 30), (20, 100)].map(started), [128, 928, 128]);
}

#[test]
fn a_worker_that_only_holds_old_calls_is_not_overloaded_and_does_not_spin() {
    let now = Instant::now();
    let mut controller = overloaded(now, 5000);
    controller.tick(now + Duration::from_millis(150));
    assert!(controller.is_overloaded());
    let later = now + Duration::from_millis(600);
    controller.tick(later);
    (0..2).for_each(|_| controller.next_turn(later));
    assert!(controller.waiting(Class::Call) > 4000);
    assert!(!controller.is_overloaded() && !controller.wants_turn(Class::Call));
}
