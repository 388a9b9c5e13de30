//! A long read is checked on a second thread, so that the check takes none of its time.
//!
//! The check begins when the read is told to hurry. From then on it is certain where a batch will end.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quorate_entity::{Meter, Pauses, Read, Reply, Signal, Unanswered, compare_evaluations, evaluate_once};
use quorate_storage::{Error, View};

use crate::thread_time;

const LOOK_EVERY: Duration = Duration::from_millis(2);

/// Does the same as [`quorate_entity::read_metered`]. `beside` is given the processor time of the second thread.
pub fn read_at_length(
    view: &View,
    read: &Read,
    owner: &dyn Fn() -> Signal,
    beside: &mut Duration,
) -> Result<Result<Reply, Unanswered>, Error> {
    let is_over = &AtomicBool::new(false);
    let evaluate = |view: &View, meter: &Meter| evaluate_once(view, view.head().applied, read, meter);
    std::thread::scope(|scope| {
        let checker = Cell::new(None);
        let begin_check = |pauses: Pauses| {
            let view = view.clone();
            let check = move || {
                let owner = || if is_over.load(Relaxed) { Signal::Abandon } else { Signal::Proceed };
                (evaluate(&view, &Meter::new(Meter::MAX_WORK, &owner).repeating(pauses)), thread_time())
            };
            checker.set(std::thread::Builder::new().spawn_scoped(scope, check).ok());
        };
        let meter = Meter::new(Meter::MAX_WORK, owner).when_hurried(&begin_check);
        let (first, checker) = (evaluate(view, &meter), checker.take());
        let is_checking = || checker.as_ref().is_some_and(|it| !it.is_finished());
        while matches!(first, Ok(Ok(_))) && is_checking() && owner() != Signal::Abandon {
            std::thread::sleep(LOOK_EVERY);
        }
        is_over.store(true, Relaxed);
        let (second, time) = checker.map(|it| it.join().expect("a panic ends the process")).unzip();
        *beside = time.unwrap_or_default();
        match first? {
            Ok(reply) => {
                Ok(compare_evaluations(reply, second.unwrap_or_else(|| evaluate(view, &meter.again()))?))
            }
            unanswered => Ok(unanswered),
        }
    })
}
