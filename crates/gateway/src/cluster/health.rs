//! Judging one node by what has been measured of it. It is told the time, and does no I/O.
//! See journal/network/routing-by-health.md.

use std::time::Duration;

use quorate_api::wire::Condition;
use quorate_protocol::Instant;

/// A ping may take this much longer than the path does, before new calls go elsewhere.
const PATIENCE: Duration = Duration::from_millis(100);
/// After this much, the node's transactions are given up too.
const LAST_PATIENCE: Duration = Duration::from_millis(350);
/// Pings do not wait for admission. One from a node that keeps calls waiting counts as this much slower.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
/// A node counts as overloaded until so many pings have said otherwise. The flag comes and goes while its clients back off.
const CALM_PINGS: u8 = 8;
/// A node is slow if it answers later than the best other region, by more than this.
const MARGIN: Duration = Duration::from_millis(10);
/// The way to a node is full if its pings take this much longer than they have done.
const QUEUE: Duration = Duration::from_millis(50);
/// So much recent trouble is forgiven at once. Moving traffic moves leases and leaders, which costs more than a hiccup.
const HICCUP: Duration = Duration::from_millis(300);
/// After more, the node is avoided for twice as long, up to this. One that keeps relapsing thus stays out.
const MAX_PROBATION: Duration = Duration::from_secs(4);
/// Each second of health makes up for this part of a second of trouble.
const FORGIVEN_PART: u32 = 5;
/// The [share](Health::crowding) of a stretched node abroad: its part of a region's calls, if four divide them.
const FAIR_SHARE: f64 = 0.25;
/// A share grows by this much in a second. A group's first calls at a node cost several times the usual, for its lease and its rows.
const SHARE_GROWTH: f64 = 0.2;
/// It falls by this exponent in a second.
const SHARE_CUT: f64 = 3.0;

/// How fit a node is for calls. The best comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grade {
    /// Nothing is known against it.
    #[default]
    Healthy,
    /// It seems healthy, but was not a moment ago.
    OnProbation,
    /// Another region answers sooner.
    Slow,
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
    /// How long the best node of another region takes, unless this node is not among the gateway's nearest.
    pub alternative: Option<Duration>,
    /// Whether this node is among those, and a queue stands before the nearest other region.
    pub is_way_abroad_full: bool,
    /// Whether it is in the gateway's own region.
    pub is_home: bool,
    /// Whether it is, and no other region has a healthy node.
    pub lacks_a_stand_in: bool,
    /// Whether one of its workers has little time to spare.
    pub is_stretched: bool,
}

#[derive(Default)]
pub struct Health {
    /// The round trips of the last pings, newest first.
    samples: [Option<Duration>; 3],
    shortest: Option<Duration>,
    /// The smoothed round trip, with the time that pings wait at the node.
    delay: Option<Duration>,
    /// How many more calm pings it takes to [have room](Health::has_room).
    calm_in: u8,
    trouble: Duration,
    probation_ends: Instant,
    /// The part of the groups that lies beyond its share.
    spared: f64,
    /// As in the last [`Signs`].
    is_stretched: bool,
}

impl Health {
    /// The round trip of the path itself.
    pub fn path(&self) -> Option<Duration> {
        self.samples.into_iter().flatten().min()
    }

    pub fn delay(&self) -> Option<Duration> {
        self.delay
    }

    /// The shortest round trip that it has ever had, and whether a queue stands on the way to it now.
    pub fn way(&self) -> Option<(Duration, bool)> {
        let own_delay = if self.has_room() && !self.is_stretched { Duration::ZERO } else { OVERLOAD_DELAY };
        self.shortest.map(|shortest| (shortest, self.delay > Some(shortest + own_delay + QUEUE)))
    }

    /// What another region's calls should expect here, unless it has no room for them. They would overload a stretched node.
    pub fn delay_for_visitors(&self) -> Option<Duration> {
        Some(self.delay.filter(|_| self.has_room())? + OVERLOAD_DELAY * u32::from(self.is_stretched))
    }

    /// Whether it is worth giving the node another region's calls. They cost it more than its own, so among overloaded nodes
    /// each keeps its share.
    pub fn has_room(&self) -> bool {
        self.calm_in == 0
    }

    /// How far a group lies beyond the *share* of all groups that the node should get from this gateway, or 0 if within it.
    /// The group's `lot` is random, and always the same at this node, so that it keeps the lease that it earns there.
    pub fn crowding(&self, lot: u8) -> u8 {
        lot.saturating_sub((256.0 * (1.0 - self.spared)) as u8)
    }

    /// Takes in whether a pong says that the node is holding anything back, for its links or for itself.
    pub fn note_load(&mut self, is_overloaded: bool) {
        self.calm_in = if is_overloaded { CALM_PINGS } else { self.calm_in.saturating_sub(1) };
    }

    /// Takes in the round trip of a ping.
    pub fn measure(&mut self, round_trip: Duration, is_overloaded: bool) {
        self.samples = [Some(round_trip), self.samples[0], self.samples[1]];
        self.shortest = Some(self.shortest.map_or(round_trip, |it| it.min(round_trip)));
        // A pause has been counted as silence already, and would otherwise outweigh many good samples.
        let round_trip = round_trip.min(self.path().unwrap_or_default() + LAST_PATIENCE);
        let sample = round_trip + if is_overloaded { OVERLOAD_DELAY } else { Duration::ZERO };
        self.delay = Some(self.delay.map_or(sample, |delay| (7 * delay + sample) / 8));
    }

    /// Grades the node. These signs have held for the last `elapsed`.
    pub fn judge(&mut self, now: Instant, elapsed: Duration, signs: Signs) -> Grade {
        self.is_stretched = signs.is_stretched;
        let grade = self.grade(now, elapsed, signs);
        let (share, seconds) = (1.0 - self.spared, elapsed.as_secs_f64());
        let is_needed = signs.lacks_a_stand_in || (signs.is_way_abroad_full && grade == Grade::Healthy);
        let goal = match grade {
            _ if grade >= Grade::Unwell && now < self.probation_ends => 0.0,
            _ if grade != Grade::Healthy => share,
            _ if signs.is_home => 1.0,
            _ if !self.has_room() => 0.0,
            _ if signs.is_stretched => FAIR_SHARE,
            _ => 1.0,
        };
        let (least, most) = (share * (-SHARE_CUT * seconds).exp(), share + SHARE_GROWTH * seconds);
        self.spared = if is_needed { 0.0 } else { 1.0 - goal.clamp(least, most) };
        grade
    }

    fn grade(&mut self, now: Instant, elapsed: Duration, signs: Signs) -> Grade {
        let overdue = signs.silence.saturating_sub(self.path().unwrap_or(LAST_PATIENCE));
        let is_slow = self.delay.zip(signs.alternative).is_some_and(|(own, other)| own > other + MARGIN);
        let grade = match signs.condition {
            _ if signs.is_down => Grade::Down,
            Condition::Refusing => Grade::Down,
            _ if overdue >= LAST_PATIENCE => Grade::Silent,
            Condition::CutOff => Grade::CutOff,
            // An overloaded worker has long turns, and a second copy of each of its calls would overload the next.
            _ if overdue >= PATIENCE && self.has_room() => Grade::Quiet,
            Condition::Unwell => Grade::Unwell,
            // Answers take several times the bandwidth of votes. Calls that went abroad would keep this node from its peers.
            Condition::Well if signs.is_way_abroad_full && (!is_slow || self.path() < Some(PATIENCE)) => {
                (self.trouble, self.probation_ends) = (Duration::ZERO, now);
                return Grade::Healthy;
            }
            Condition::Well if is_slow => Grade::Slow,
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
        health.measure(Duration::ZERO, false);
        let signs = |now| Signs { silence: millis(silence(now)), ..Signs::default() };
        (0..until).map(|now| health.judge(Instant(now * 1000), millis(1), signs(now))).collect()
    }

    #[test]
    fn a_hiccup_diverts_calls_only_while_it_lasts() {
        let grades = grades(400, |now| if now < 300 { now } else { 0 });
        assert_eq!([grades[99], grades[100], grades[300]], [Grade::Healthy, Grade::Quiet, Grade::Healthy]);
    }

    /// The percentage of the groups within the node's share, after each of these spans.
    fn shares<const N: usize>(spans: [(u64, Signs); N], is_overloaded: bool) -> [usize; N] {
        let (mut health, mut now) = (Health::default(), Instant(0));
        health.note_load(is_overloaded);
        spans.map(|(length, signs)| {
            for _ in 0..length {
                now = now + millis(1);
                health.judge(now, millis(1), signs);
            }
            (0..=u8::MAX).filter(|&lot| health.crowding(lot) == 0).count() * 100 / 256
        })
    }

    #[test]
    fn a_node_abroad_gets_fewer_groups_quickly_and_more_slowly() {
        let (calm, stretched) = (Signs::default(), Signs { is_stretched: true, ..Signs::default() });
        assert_eq!(
            shares([(10, calm), (500, stretched), (1000, calm), (3000, calm)], false),
            [100, 25, 45, 100]
        );
        assert_eq!(shares([(2000, calm)], true), [0]);
    }

    #[test]
    fn a_home_gets_its_groups_back_gradually_unless_nobody_has_stood_in() {
        let home = Signs { is_home: true, is_stretched: true, ..Signs::default() };
        let down = Signs { is_down: true, ..home };
        assert_eq!(shares([(2000, home), (3000, down), (6500, home), (2500, home)], true), [100, 0, 50, 100]);
        assert_eq!(shares([(3000, Signs { lacks_a_stand_in: true, ..down }), (1, home)], true), [100, 100]);
    }

    #[test]
    fn a_node_has_no_room_between_two_bouts_of_overload() {
        let mut health = Health::default();
        let mut after = |(pings, is_overloaded)| {
            (0..pings).for_each(|_| health.note_load(is_overloaded));
            health.has_room()
        };
        let pings = [(1, false), (1, true), (5, false), (1, true), (8, false)];
        assert_eq!(pings.map(&mut after), [true, false, false, false, true]);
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
            health.measure(millis(round_trip), false);
            health.judge(Instant(0), Duration::ZERO, signs) == Grade::Silent
        });
        assert_eq!(is_silent, [true, true, true, false]);
    }

    #[test]
    fn probation_ends_once_calls_have_filled_the_way_abroad() {
        let (mut home, mut abroad) = (Health::default(), Health::default());
        home.judge(Instant(0), millis(5000), Signs { condition: Condition::CutOff, ..Signs::default() });
        let grades = [30, 200, 30].map(|round_trip| {
            (0..20).for_each(|_| abroad.measure(millis(round_trip), false));
            let is_way_abroad_full = abroad.way().unwrap().1;
            home.judge(Instant(1000), millis(1), Signs { is_way_abroad_full, ..Signs::default() })
        });
        assert_eq!(grades, [Grade::OnProbation, Grade::Healthy, Grade::Healthy]);
    }

    #[test]
    fn an_overloaded_node_is_slow_only_if_another_region_is_not() {
        let mut health = Health::default();
        (0..20).for_each(|sample| health.measure(millis(1), sample >= 10));
        let mut beside = |other| {
            health.judge(
                Instant(0),
                millis(1),
                Signs { alternative: Some(millis(other)), ..Signs::default() },
            )
        };
        assert_eq!([beside(130), beside(30)], [Grade::Healthy, Grade::Slow]);
    }
}
