//! Judging one node by what has been measured of it. It is told the time, and does no I/O.
//! See journal/network/routing-by-health.md.

use std::time::Duration;

use quorate_call::wire::{Condition, Pong};
use quorate_protocol::{Instant, ShortestTrip};

use super::shares::Standing;

/// A ping may take this much longer than the path does, before new calls go elsewhere.
const PATIENCE: Duration = Duration::from_millis(100);
/// After this much, the node's transactions are given up too.
pub const LAST_PATIENCE: Duration = Duration::from_millis(350);
/// Pings do not wait for admission. One from a node that keeps calls waiting counts as this much slower.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
/// A worker's wait is a mean over about so long.
const WAIT_OVER: Duration = Duration::from_millis(200);
/// One ping raises it by no more than this part of the way, so that a hiccup moves no groups.
const MOST_WEIGHT: f64 = 0.25;
/// The peak of a node's wait fades in about so long. An overload comes and goes while its clients back off.
const PEAK_FADES_IN: Duration = Duration::from_secs(1);
/// The way to a node is full if its pings take this much longer than they have done.
const QUEUE: Duration = Duration::from_millis(50);
/// So much recent trouble is forgiven at once. Moving traffic moves leases and leaders, which costs more than a hiccup.
const HICCUP: Duration = Duration::from_millis(300);
/// After more, the node is avoided for twice as long, up to this. One that keeps relapsing thus stays out.
const MAX_PROBATION: Duration = Duration::from_secs(4);
/// Each second of health makes up for this part of a second of trouble.
const FORGIVEN_PART: u32 = 5;

/// How fit a node is for calls. The best comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grade {
    /// Nothing is known against it.
    #[default]
    Healthy,
    /// It seems healthy, but was not a moment ago.
    OnProbation,
    /// It says so itself.
    Unwell,
    /// A ping is overdue.
    Quiet,
    /// It hears no majority, and so can serve only snapshot reads.
    CutOff,
    /// A ping is long overdue.
    Silent,
    /// It takes no connection, or not the gateway's token.
    Down,
}

impl Grade {
    /// Whether a call that it has should be sent to another node as well.
    pub fn is_failing(self) -> bool {
        self >= Grade::Quiet
    }
}

/// What is known of a node at one moment.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    pub is_down: bool,
    /// The worst that any of its workers has said.
    pub condition: Condition,
    /// For how long an answer has been awaited without any sign of life.
    pub silence: Duration,
    /// The longest [`Wait`] of its workers.
    pub wait: Duration,
    /// Whether it is in the gateway's own region, and a queue stands before all others.
    pub is_way_abroad_full: bool,
    /// Whether it is in that region, and a node there has just said that its links are full.
    pub are_links_full: bool,
    /// Whether any of the gateway's links holds calls back, and so keeps up a queue that the others may share.
    pub lacks_credit: bool,
}

/// How long calls wait at one worker, or on the way to it.
#[derive(Default)]
pub struct Wait {
    pub mean: Duration,
    sampled: Instant,
}

impl Wait {
    pub fn add(&mut self, now: Instant, sample: Duration) {
        let weight = now.since(std::mem::replace(&mut self.sampled, now)).div_duration_f64(WAIT_OVER);
        let weight = weight.min(if sample > self.mean { MOST_WEIGHT } else { 1.0 });
        self.mean = self.mean.mul_f64(1.0 - weight) + sample.mul_f64(weight);
    }
}

#[derive(Default)]
pub struct Health {
    /// The round trips of the last pings, newest first.
    samples: [Option<Duration>; 3],
    shortest: ShortestTrip,
    /// When it was last graded, and [`Signs::lacks_credit`] then.
    judged: (Instant, bool),
    /// How much longer than that pings take, beyond what the node has said that it causes itself.
    queue_on_the_way: Duration,
    peak_wait: Duration,
    trouble: Duration,
    probation_ends: Instant,
}

impl Health {
    /// The round trip of the path itself.
    pub fn path(&self) -> Option<Duration> {
        self.samples.into_iter().flatten().min()
    }

    /// Its shortest round trip, and whether a queue stands on the way to it now.
    pub fn way(&self) -> Option<(Duration, bool)> {
        self.shortest.get().map(|shortest| (shortest, self.queue_on_the_way > QUEUE))
    }

    /// Whether it is worth giving the node a further copy of a call.
    pub fn has_room(&self) -> bool {
        self.peak_wait < OVERLOAD_DELAY / 2
    }

    /// Takes in whether a pong says that the node is holding anything back, for its links or for itself.
    pub fn note_load(&mut self, is_overloaded: bool) {
        self.peak_wait = self.peak_wait.max(OVERLOAD_DELAY * u32::from(is_overloaded));
    }

    /// Takes in the round trip of a ping, and returns how long a call would have waited.
    pub fn measure(&mut self, round_trip: Duration, pong: &Pong) -> Duration {
        self.samples = [Some(round_trip), self.samples[0], self.samples[1]];
        let (now, lacks_credit) = self.judged;
        let is_at_ease = !(lacks_credit || pong.is_overloaded || pong.are_links_full);
        let shortest = self.shortest.observe(now, round_trip, is_at_ease);
        // A pause has been counted as silence already, and would otherwise outweigh many good samples.
        let queue = (round_trip - shortest).max(pong.lag).min(LAST_PATIENCE);
        let of_admission = OVERLOAD_DELAY * u32::from(pong.is_overloaded && !pong.are_links_full);
        self.queue_on_the_way =
            (7 * self.queue_on_the_way + queue.saturating_sub(pong.lag + of_admission)) / 8;
        queue + of_admission
    }

    /// What its `grade` and its `wait` mean for its share of the groups.
    pub fn standing(&self, now: Instant, grade: Grade, wait: Duration, least_peak: Duration) -> Standing {
        match grade {
            Grade::Healthy => Standing::Serving { wait, peak: self.peak_wait.max(least_peak) },
            _ if grade >= Grade::Unwell && now < self.probation_ends => Standing::Absent,
            _ => Standing::Resting,
        }
    }

    /// Grades the node. These signs have held for the last `elapsed`.
    pub fn judge(&mut self, now: Instant, elapsed: Duration, signs: Signs) -> Grade {
        self.judged = (now, signs.lacks_credit);
        self.peak_wait =
            self.peak_wait.mul_f64((-elapsed.div_duration_f64(PEAK_FADES_IN)).exp()).max(signs.wait);
        let overdue = signs.silence.saturating_sub(self.path().unwrap_or(LAST_PATIENCE));
        // Calls that went abroad would join the queue that makes its peers late, and multiply it.
        let is_only_queued =
            signs.condition == Condition::CutOff && signs.are_links_full && signs.wait < QUEUE;
        let grade = match if is_only_queued { Condition::Well } else { signs.condition } {
            _ if signs.is_down => Grade::Down,
            Condition::Refusing => Grade::Down,
            _ if overdue >= LAST_PATIENCE => Grade::Silent,
            Condition::CutOff => Grade::CutOff,
            // An overloaded worker has long turns, and a second copy of each of its calls would overload the next.
            _ if overdue >= PATIENCE && self.has_room() => Grade::Quiet,
            Condition::Unwell => Grade::Unwell,
            // Answers take several times the bandwidth of votes. Calls that went abroad would keep this node from its peers.
            Condition::Well
                if (signs.is_way_abroad_full || signs.are_links_full) && self.path() < Some(PATIENCE) =>
            {
                (self.trouble, self.probation_ends) = (Duration::ZERO, now);
                return Grade::Healthy;
            }
            Condition::Well => {
                self.trouble = self.trouble.saturating_sub(elapsed / FORGIVEN_PART);
                return if now < self.probation_ends { Grade::OnProbation } else { Grade::Healthy };
            }
        };
        self.trouble = (self.trouble + elapsed).min(HICCUP + MAX_PROBATION / 2);
        self.probation_ends = now + 2 * self.trouble.saturating_sub(HICCUP);
        grade
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The grade at each millisecond, of a node that has been silent for as long as `silence` says.
    fn grades(until: u64, silence: impl Fn(u64) -> u64) -> Vec<Grade> {
        let mut health = Health::default();
        health.measure(Duration::ZERO, &Pong::default());
        let signs = |now| Signs { silence: millis(silence(now)), ..Signs::default() };
        (0..until).map(|now| health.judge(Instant(now * 1000), millis(1), signs(now))).collect()
    }

    #[test]
    fn a_hiccup_diverts_calls_only_while_it_lasts() {
        let grades = grades(400, |now| if now < 300 { now } else { 0 });
        assert_eq!([grades[99], grades[100], grades[300]], [Grade::Healthy, Grade::Quiet, Grade::Healthy]);
    }

    #[test]
    fn a_node_has_no_room_between_two_bouts_of_overload() {
        let mut health = Health::default();
        let mut after = |(length, is_overloaded)| {
            health.judge(Instant(0), millis(length), Signs::default());
            health.note_load(is_overloaded);
            health.has_room()
        };
        let spans = [(40, false), (40, true), (500, false), (40, true), (800, false)];
        assert_eq!(spans.map(&mut after), [true, false, false, false, true]);
    }

    #[test]
    fn a_node_that_keeps_pausing_stays_out_and_returns_when_that_has_ended() {
        let grades = grades(30_000, |now| if now < 20_000 && now % 5000 < 2000 { now % 5000 } else { 0 });
        assert_eq!([grades[350], grades[2000]], [Grade::Silent, Grade::OnProbation]);
        assert!(!grades[100..20_000].contains(&Grade::Healthy));
        assert!(grades[21_000..].iter().all(|&grade| grade == Grade::Healthy));
    }

    #[test]
    fn a_path_that_has_become_long_is_soon_no_longer_taken_for_silence() {
        let (mut health, signs) = (Health::default(), Signs { silence: millis(520), ..Signs::default() });
        let is_silent = [30, 530, 530, 530].map(|round_trip| {
            health.measure(millis(round_trip), &Pong::default());
            health.judge(Instant(0), Duration::ZERO, signs) == Grade::Silent
        });
        assert_eq!(is_silent, [true, true, true, false]);
    }

    #[test]
    fn probation_ends_once_calls_have_filled_the_way_abroad() {
        let (mut home, mut abroad) = (Health::default(), Health::default());
        home.judge(Instant(0), millis(5000), Signs { condition: Condition::CutOff, ..Signs::default() });
        let grades = [30, 200, 30].map(|round_trip| {
            (0..20).for_each(|_| _ = abroad.measure(millis(round_trip), &Pong::default()));
            let is_way_abroad_full = abroad.way().unwrap().1;
            home.judge(Instant(1000), millis(1), Signs { is_way_abroad_full, ..Signs::default() })
        });
        assert_eq!(grades, [Grade::OnProbation, Grade::Healthy, Grade::Healthy]);
    }

    #[test]
    fn a_home_whose_peers_are_late_behind_full_links_keeps_its_calls_unless_it_lags_itself() {
        let grades = [(true, 1), (false, 1), (true, 80)].map(|(are_links_full, wait)| {
            let signs = Signs {
                condition: Condition::CutOff,
                are_links_full,
                wait: millis(wait),
                ..Signs::default()
            };
            Health::default().judge(Instant(0), millis(1), signs)
        });
        assert_eq!(grades, [Grade::Healthy, Grade::CutOff, Grade::CutOff]);
    }

    #[test]
    fn a_lagging_or_overloaded_node_has_a_wait_but_no_full_way() {
        let mut health = Health::default();
        let mut after = |(round_trip, lag, is_overloaded)| {
            let pong = Pong { lag: millis(lag), is_overloaded, ..Pong::default() };
            let wait = (0..20).fold(0, |_, _| health.measure(millis(round_trip), &pong).as_millis());
            (wait, health.way().unwrap().1)
        };
        let pongs = [(30, 0, false), (31, 60, false), (120, 80, false), (120, 0, true), (120, 0, false)];
        assert_eq!(pongs.map(&mut after), [(0, false), (60, false), (90, false), (190, false), (90, true)]);
    }

    /// Bug 6640.
    #[test]
    fn a_way_that_stays_longer_ceases_to_count_as_full_unless_the_gateway_lacks_credit() {
        let ways = [false, true].map(|lacks_credit| {
            let mut health = Health::default();
            for (now, round_trip) in (0..300).map(|it| (Instant(it * 40_000), if it == 0 { 1 } else { 70 })) {
                health.judge(now, millis(40), Signs { lacks_credit, ..Signs::default() });
                health.measure(millis(round_trip), &Pong::default());
            }
            health.way().unwrap()
        });
        assert_eq!(ways, [(millis(70), false), (millis(1), true)]);
    }

    #[test]
    fn one_late_ping_counts_for_little_and_an_idle_workers_wait_ends_with_its_next() {
        let mut wait = Wait::default();
        let means = [(300, 100), (340, 25), (640, 0)].map(|(now, sample)| {
            wait.add(Instant(now * 1000), millis(sample));
            wait.mean.as_millis()
        });
        assert_eq!(means, [25, 25, 0]);
    }
}
