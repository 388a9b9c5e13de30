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
    calm.note_refused(now, || 7);
    assert!(!calm.is_retry(|| unreachable!()));

    let mut controller = overloaded(now, 1);
    [7, 7, 8].into_iter().for_each(|hash| controller.note_refused(now, || hash));
    controller.tick(now + Duration::from_secs(3));
    assert_eq!([7, 9, 7, 7].map(|hash| controller.is_retry(|| hash)), [true, false, true, false]);
    controller.tick(now + Duration::from_secs(6));
    assert!(!controller.is_retry(|| 8));
}

/// Which of 5,000 retries start in one second, after two in which every ping has waited for so long.
fn started_retries(delay: Duration) -> Vec<u64> {
    let mut now = Instant::now();
    let mut controller = Controller::new(&Settings::default(), now);
    let load = Load {
        links: LinkLoad { delays: [Some(delay); _], needed: 2, ..LinkLoad::default() },
        ..Load::default()
    };
    for step in 0..60 {
        for number in (0..5000).filter(|_| step == 40) {
            _ = controller.admit(
                now,
                request(Class::Retry).by(now + Duration::from_millis(2000 + number)),
                || number,
            );
        }
        now += Duration::from_millis(50);
        controller.tick(now);
        controller.adjust(now, &load);
    }
    controller.take_decided().into_iter().filter_map(|(number, answer)| answer.ok().map(|_| number)).collect()
}

#[test]
fn retries_start_in_the_order_of_their_deadlines_and_slowly_while_pings_wait() {
    let [calm, strained] = [0, 25].map(Duration::from_millis).map(started_retries);
    assert!(calm.is_sorted() && strained.is_sorted());
    assert!(calm.len() > 1500 && (100..300).contains(&strained.len()), "{} {}", calm.len(), strained.len());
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
