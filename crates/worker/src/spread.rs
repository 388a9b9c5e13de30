//! Over how many workers a node's partitions are spread.
//!
//! Partitions on one worker share its wake-ups, its packets to each peer and to each gateway, and its core's caches. So they
//! *fold* onto half as many workers while those would have room, and spread onto twice as many before one is full. While
//! any is unwell they take all workers, so a worker without partitions may say that all is well.
//! `journal/speed/partitions-that-fold.md` has the trials.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::batch_window::ramp;

/// A worker's load is the part that it uses of its time, or of the memory that it may give to clients.
const SPREAD_ABOVE: f64 = 0.72;
const FOLD_BELOW: f64 = 0.67;
/// Those are means over about so long.
const MEAN_OVER: Duration = Duration::from_millis(300);
/// A worker needs only about this part of the time that another took for the same work, since it is awake anyway.
const PART_INHERITED: f64 = 0.5;
/// It needs nearly all if they have the longest batch window, since their turns are few and large already.
const PART_INHERITED_AT_LONGEST_WINDOW: f64 = 0.9;
/// A worker that reports such a load twice in a row gets help at once. One such report is a hiccup.
const FULL: f64 = 0.84;
/// For how long fewer workers must have been enough.
const PATIENCE: Duration = Duration::from_secs(1);
/// A partition's own connections begin slowly on a long path, so each fold that is undone soon doubles that time, and takes
/// this much off [`FOLD_BELOW`].
const CAUTION: f64 = 0.035;
const MAX_RELAPSES: u32 = 5;
const SOON: Duration = Duration::from_secs(10);

/// With this in its environment, a node also draws its number of workers at random, about once in so many milliseconds. It is for
/// tests, and only costs time.
pub const RESTLESS_VARIABLE: &str = "QUORATE_RESTLESS_PARTITIONS";
static DRAW_EVERY: LazyLock<Option<Duration>> =
    LazyLock::new(|| std::env::var(RESTLESS_VARIABLE).ok()?.parse().ok().map(Duration::from_millis));

/// The load of a worker that uses this part of its memory. A fold saves none of that, and must never overfill the heir, which
/// would drop the snapshots of open transactions.
pub(crate) fn load_of_memory(fullness: f64) -> f64 {
    fullness / PART_INHERITED
}

/// Decides how many workers are *active*. They are the first ones, and own the partitions in turn.
pub(crate) struct Spread {
    /// The numbers that it chooses from, the highest first.
    steps: Vec<usize>,
    step: usize,
    loads: Vec<f64>,
    were_full: Vec<bool>,
    /// When it last had no reason to fold.
    needed: Instant,
    folded: Option<Instant>,
    relapses: u32,
    part_inherited: f64,
}

impl Spread {
    /// It begins with the most.
    pub fn new(workers: RangeInclusive<usize>, now: Instant) -> Spread {
        let (least, most) = workers.into_inner();
        let halve = |&count: &usize| (count > least).then(|| count.div_ceil(2).max(least));
        let steps = std::iter::successors(Some(most), halve).collect();
        Spread {
            steps,
            step: 0,
            loads: vec![0.0; most],
            were_full: vec![false; most],
            needed: now,
            folded: None,
            relapses: 0,
            part_inherited: PART_INHERITED,
        }
    }

    pub fn active(&self) -> usize {
        self.steps[self.step]
    }

    /// Takes in how much of the longest window an active worker has, from 0 to 1. Only its second half makes a difference.
    pub fn note_window(&mut self, part: f64) {
        self.part_inherited =
            PART_INHERITED + (PART_INHERITED_AT_LONGEST_WINDOW - PART_INHERITED) * ramp(part, 0.5..1.0);
    }

    /// Takes in a worker's load during the last span, or `None` if it is in trouble.
    pub fn report(&mut self, now: Instant, worker: usize, span: Duration, load: Option<f64>) {
        let chance = |every| span.div_duration_f64(every) / self.loads.len() as f64;
        if DRAW_EVERY.is_some_and(|every| rand::random::<f64>() < chance(every)) {
            (self.step, self.needed) = (rand::random_range(0..self.steps.len()), now);
            return;
        }
        let Some(load) = load else { return self.go_to(0, now) };
        if std::mem::replace(&mut self.were_full[worker], load > FULL) && load > FULL {
            return self.go_to(self.step.saturating_sub(1), now);
        }
        self.loads[worker] += (load - self.loads[worker]) * span.div_duration_f64(MEAN_OVER).min(1.0);
        let limit = FOLD_BELOW - CAUTION * f64::from(self.relapses);
        let has_room = |&step: &usize| self.loads_of(self.steps[step]).all(|load| load < limit);
        match (self.step + 1..self.steps.len()).rfind(has_room) {
            None if self.loads[worker] > SPREAD_ABOVE => self.go_to(self.step.saturating_sub(1), now),
            None => self.needed = now,
            Some(step) if now >= self.needed + PATIENCE * (1 << self.relapses) => self.go_to(step, now),
            Some(_) => {}
        }
    }

    /// What each of so many workers would have to do, if they were to take over from the others.
    fn loads_of(&self, count: usize) -> impl Iterator<Item = f64> {
        let of_others = move |worker: usize| self.loads[worker..].iter().step_by(count).skip(1).sum::<f64>();
        (0..count).map(move |worker| self.loads[worker] + self.part_inherited * of_others(worker))
    }

    fn go_to(&mut self, step: usize, now: Instant) {
        self.needed = now;
        if step == self.step {
            return;
        }
        if step > self.step {
            self.folded = Some(now);
        } else if let Some(folded) = self.folded.take() {
            self.relapses = if now < folded + SOON { MAX_RELAPSES.min(self.relapses + 1) } else { 0 };
        }
        self.step = step;
        let (active, sum) = (self.active(), self.loads.iter().sum::<f64>());
        self.loads.fill(0.0);
        self.loads[..active].fill(FOLD_BELOW.min(sum / active as f64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Duration = Duration::from_millis(50);

    struct Node(Spread, Instant);

    impl Node {
        fn of(workers: RangeInclusive<usize>) -> Node {
            let now = Instant::now();
            Node(Spread::new(workers, now), now)
        }

        /// Carries these partitions' loads for some seconds, and returns each number of workers that it has gone to.
        fn carry(&mut self, partitions: &[f64], seconds: u32) -> Vec<usize> {
            let (Node(spread, now), mut changes) = (self, Vec::new());
            for _ in 0..20 * seconds {
                *now += SPAN;
                for worker in 0..spread.loads.len() {
                    let active = spread.active();
                    let own = partitions.iter().enumerate().filter(|(number, _)| number % active == worker);
                    spread.report(*now, worker, SPAN, Some(own.map(|(_, load)| load).sum()));
                    changes.extend(Some(spread.active()).filter(|&it| it != active));
                }
            }
            changes
        }
    }

    #[test]
    fn workers_follow_the_load() {
        let mut node = Node::of(1..=8);
        let changes = [0.01, 0.12, 0.23, 0.46, 0.15, 0.01, 0.5].map(|load| node.carry(&[load; 8], 20));
        assert_eq!(changes.concat(), [1, 2, 4, 8, 2, 1, 2, 4, 8]);
    }

    #[test]
    fn a_burst_doubles_the_workers_at_each_report_and_a_hiccup_does_not() {
        let mut node = Node::of(1..=8);
        node.carry(&[0.0; 8], 2);
        let mut report = |load| {
            node.0.report(node.1, 0, SPAN, Some(load));
            node.0.active()
        };
        assert_eq!([1.0, 0.1, 1.0, 1.0, 1.0, 1.0].map(&mut report), [1, 1, 1, 2, 4, 8]);
    }

    #[test]
    fn no_fold_leaves_a_worker_more_than_its_memory_holds() {
        for fullness in (1..100).map(|percent| f64::from(percent) / 100.0) {
            let changes = Node::of(1..=8).carry(&[load_of_memory(fullness); 8], 5);
            assert!(changes.into_iter().all(|active| 8.0 * fullness < active as f64), "{fullness}");
        }
    }

    #[test]
    fn workers_that_have_the_longest_window_fold_only_if_nearly_all_of_their_work_would_fit() {
        let changes = [0.42, 0.3].map(|load| {
            let mut node = Node::of(1..=8);
            node.0.note_window(1.0);
            node.carry(&[load; 8], 20)
        });
        assert_eq!(changes, [vec![], vec![4]]);
    }

    #[test]
    fn one_hot_partition_does_not_keep_the_others_moving() {
        assert!(Node::of(1..=4).carry(&[0.8, 0.01, 0.01, 0.01], 60).is_empty());
    }

    #[test]
    fn trouble_takes_all_workers_and_the_least_number_is_kept() {
        let mut node = Node::of(2..=6);
        assert_eq!(node.carry(&[0.0; 6], 2), [2]);
        node.0.report(node.1, 0, SPAN, None);
        assert_eq!(node.0.active(), 6);
    }

    #[test]
    fn bursts_that_keep_coming_end_the_folding_between_them() {
        let mut node = Node::of(1..=2);
        let mut round = || [node.carry(&[0.0; 2], 3), node.carry(&[0.5; 2], 1)].concat();
        assert_eq!([(); 4].map(|()| round().len()), [2, 2, 0, 0]);
    }
}
