//! Dividing the groups that some nodes hold together, by how long calls wait at each. It does no I/O.
//!
//! The home has a *share* of them, which is whole unless it has been absent or is by far the slowest, or for long one of the two slowest. The other nodes divide the
//! rest by their *weights*. At first the nearest has all the weight, and a node at which calls wait passes some to all the others.
//! See journal/network/waits-and-not-busy-time.md.

use std::time::Duration;

use quorate_protocol::{GroupId, MAX_REGIONS, RegionId};

/// No call is sent further to spare it a shorter wait than this.
pub const HARMLESS_WAIT: Duration = Duration::from_millis(15);
/// Calls may wait so many times as long at home, because abroad they need barriers, and cost more.
const HOME_ADVANTAGE: u32 = 3;
/// The home's share takes so many times as long to grow back as its trouble has lasted. So a hiccup is soon over, and a node that
/// has room for only a part of its groups is seldom tried with more.
const RETURNS_SLOWER: u32 = 6;
const MOST_TROUBLE: Duration = Duration::from_secs(5);
/// An absence counts as this much. A group's first calls afterwards cost several times the usual, for its lease and its rows.
const TROUBLE_OF_ABSENCE: Duration = Duration::from_millis(830);
/// While the share is whole, its trouble and the weights are forgotten within this time.
const FORGOTTEN_IN: Duration = Duration::from_secs(5);
/// A share or a weight falls by this exponent in a second while calls wait so much too long, and more slowly while they wait less.
const FASTEST_CUT: f64 = 3.0;
const FAR_TOO_LONG: Duration = Duration::from_millis(50);
/// A stand-in that is overloaded has passed nine tenths of its weight on by then. One that is still slow is so by itself.
const STAND_IN_IS_RELIEVED_IN: Duration = Duration::from_millis(1500);
/// A region without weight counts with this to the power of its place, so that distance decides among such regions.
const LEAST_WEIGHT: f64 = 1e-4;

/// For each region, the number of the node that holds a shard. Many shards have the same.
pub type Holders = [u16; MAX_REGIONS];

/// How one of those nodes is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    /// Calls `wait` so long there. The home is compared with its recent `peak`.
    Serving { wait: Duration, peak: Duration },
    /// It gets no calls for a moment, and keeps its share.
    Resting,
    /// It has been out for more than a moment.
    Absent,
}

impl Standing {
    fn waits(self) -> Option<(Duration, Duration)> {
        if let Standing::Serving { wait, peak } = self { Some((wait, peak)) } else { None }
    }
}

pub struct Shares {
    of_home: f64,
    /// For how long that has been cut, since it last stayed whole.
    trouble: Duration,
    /// For how long, without a break, calls have waited far longer at the home than at all others but one.
    nearly_slowest_for: Duration,
    weights: [f64; MAX_REGIONS],
}

impl Default for Shares {
    fn default() -> Shares {
        Shares {
            of_home: 1.0,
            trouble: Duration::ZERO,
            nearly_slowest_for: Duration::ZERO,
            weights: [0.0; MAX_REGIONS],
        }
    }
}

/// A random number between 0 and 1. It is always the same in one region, so that the group keeps the lease that it earns there.
fn lot(region: RegionId, group: GroupId) -> f64 {
    // The first bytes of an id decide its shard.
    (f64::from(group.0[group.0.len() - 1 - region.index()]) + 0.5) / 256.0
}

/// The mean of some waits, unless a longer one is harmless.
fn tolerable(waits: impl Iterator<Item = Duration> + Clone) -> Duration {
    HARMLESS_WAIT.max(waits.clone().sum::<Duration>() / waits.count() as u32)
}

/// The part of its calls that a node should lose, after they have waited so much `too_long` for the last `elapsed`.
fn cut(too_long: Duration, elapsed: Duration) -> f64 {
    let excess = too_long.div_duration_f64(FAR_TOO_LONG).min(1.0);
    1.0 - (-FASTEST_CUT * excess * elapsed.as_secs_f64()).exp()
}

impl Shares {
    pub fn is_whole(&self) -> bool {
        self.of_home >= 1.0
    }

    pub fn is_for_home(&self, home: RegionId, group: GroupId) -> bool {
        lot(home, group) < self.of_home
    }

    /// Of the other regions, the one with the lowest number stands in for a group. `place` is its place by distance.
    /// This is weighted rendezvous hashing, so few groups move when a weight changes.
    pub fn draw(&self, region: RegionId, place: usize, group: GroupId) -> f64 {
        -lot(region, group).ln() / self.weights[region.index()].max(LEAST_WEIGHT.powi(place as i32))
    }

    /// Gives the home its groups at once, unless calls wait there too.
    pub fn hurry_home(&mut self, home: Standing) {
        if home.waits().is_some_and(|(wait, _)| wait <= HOME_ADVANTAGE * HARMLESS_WAIT) {
            self.of_home = 1.0;
        }
    }

    /// Takes in how the nodes have been for the last `elapsed`. Of the `others`, the nearest comes first.
    pub fn adjust(&mut self, elapsed: Duration, home: Standing, others: &[(RegionId, Standing)]) {
        if self.is_whole() {
            let forgotten = elapsed.div_duration_f64(FORGOTTEN_IN);
            self.weights = self.weights.map(|weight| (weight - forgotten).max(0.0));
            self.trouble = self.trouble.saturating_sub(MOST_TROUBLE.mul_f64(forgotten));
        }
        self.adjust_home(elapsed, home, others);
        self.adjust_weights(elapsed, others);
    }

    fn adjust_home(&mut self, elapsed: Duration, home: Standing, others: &[(RegionId, Standing)]) {
        let peaks = others.iter().filter_map(|(_, standing)| Some(standing.waits()?.1));
        let (longest, next_longest) =
            peaks.clone().fold((HARMLESS_WAIT, HARMLESS_WAIT), |(longest, next), peak| {
                (longest.max(peak), next.max(peak.min(longest)))
            });
        // Only with such waits is a stand-in relieved at full speed.
        let is_nearly_slowest =
            home.waits().is_some_and(|(wait, _)| wait > HOME_ADVANTAGE * next_longest + FAR_TOO_LONG);
        self.nearly_slowest_for = (self.nearly_slowest_for + elapsed) * u32::from(is_nearly_slowest);
        let usual = match peaks.clone().count() {
            0 => Duration::MAX,
            _ if !self.is_whole() => tolerable(peaks),
            // Only the slowest node begins at once to give its own calls away. Otherwise those that stand in would do so in turn.
            serving if serving < others.len() => Duration::MAX,
            _ if self.nearly_slowest_for >= STAND_IN_IS_RELIEVED_IN => next_longest,
            _ => longest,
        };
        let tolerated = usual.saturating_mul(HOME_ADVANTAGE);
        match home {
            Standing::Serving { wait, .. } if wait > tolerated => {
                self.of_home *= 1.0 - cut(wait - tolerated, elapsed);
                self.trouble = MOST_TROUBLE.min(self.trouble + elapsed);
            }
            Standing::Serving { .. } => {
                self.of_home =
                    (self.of_home + elapsed.div_duration_f64(RETURNS_SLOWER * self.trouble)).min(1.0)
            }
            Standing::Absent if others.iter().any(|(_, standing)| standing.waits().is_some()) => {
                self.of_home *= 1.0 - cut(FAR_TOO_LONG, elapsed);
                self.trouble = self.trouble.max(TROUBLE_OF_ABSENCE);
            }
            Standing::Absent | Standing::Resting => {}
        }
    }

    /// No weight returns to the nearest merely because it is calm, or it would always be on the brink of an overload.
    fn adjust_weights(&mut self, elapsed: Duration, others: &[(RegionId, Standing)]) {
        let serving = || others.iter().filter_map(|(region, it)| Some((region.index(), it.waits()?.0)));
        let Some((nearest, _)) = serving().next() else { return };
        self.weights[nearest] += (1.0 - self.weights.iter().sum::<f64>()).max(0.0);
        // What all have in common is a queue before this region, such as that of its catching up, and no other node would spare it.
        let common = serving().map(|(_, wait)| wait).min().unwrap_or_default();
        let (tolerated, mut passed) = (common + tolerable(serving().map(|(_, wait)| wait - common)), 0.0);
        for (region, wait) in serving() {
            let lost = self.weights[region] * cut(wait.saturating_sub(tolerated), elapsed);
            (self.weights[region], passed) = (self.weights[region] - lost, passed + lost);
        }
        let gained = passed / serving().count() as f64;
        serving().for_each(|(region, _)| self.weights[region] += gained);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const TICK: Duration = Duration::from_millis(20);

    fn serving(wait_ms: f64) -> Standing {
        let wait = Duration::from_secs_f64(wait_ms / 1e3);
        Standing::Serving { wait, peak: wait }
    }

    /// The percentage of the groups that each region gets. Its number is its place.
    fn parts(shares: &Shares) -> [u32; 5] {
        let (mut counts, mut random) = ([5; 5], StdRng::seed_from_u64(1));
        for group in (0..1000).map(|_| GroupId(random.random())) {
            let abroad =
                (1..5).min_by_key(|&it| shares.draw(RegionId::new(it), it, group).to_bits()).unwrap();
            counts[if shares.is_for_home(RegionId::new(0), group) { 0 } else { abroad }] += 1;
        }
        counts.map(|count| count / 10)
    }

    /// `standing` is given a region, and its percentage.
    fn run(shares: &mut Shares, ticks: u32, standing: impl Fn(usize, u32) -> Standing) -> [u32; 5] {
        for _ in 0..ticks {
            let nodes = parts(shares).into_iter().enumerate();
            let nodes = Vec::from_iter(nodes.map(|(it, part)| (RegionId::new(it), standing(it, part))));
            shares.adjust(TICK, nodes[0].1, &nodes[1..]);
        }
        parts(shares)
    }

    #[test]
    fn the_nearest_region_stands_in_alone_while_it_can_and_the_home_returns_gradually() {
        let mut shares = Shares::default();
        let beside = |home| move |region: usize, _| [home, serving(14.0), serving(0.0)][region.min(2)];
        assert_eq!(run(&mut shares, 150, beside(Standing::Absent)), [0, 100, 0, 0, 0]);
        assert_eq!(run(&mut shares, 200, beside(Standing::Resting)), [0, 100, 0, 0, 0]);
        assert!(matches!(run(&mut shares, 125, beside(serving(25.0))), [45..55, _, 0, 0, 0]));
        assert_eq!(run(&mut shares, 130, beside(serving(25.0))), [100, 0, 0, 0, 0]);
    }

    #[test]
    fn no_node_gets_more_than_it_has_room_for_and_afterwards_the_nearest_is_first_again() {
        let (mut shares, room) = (Shares::default(), [30, 25, 10, 25, 25]);
        let standing =
            |region: usize, part: u32| serving(20.0 * f64::from(part.saturating_sub(room[region])));
        run(&mut shares, 600, standing);
        for _ in 0..300 {
            let parts = run(&mut shares, 1, standing);
            assert!(parts[0] >= 27 && (0..5).all(|it| parts[it] <= room[it] + 3), "{parts:?}");
        }
        run(&mut shares, 1800, |_, _| serving(1.0));
        let without_home = |region, _| if region == 0 { Standing::Absent } else { serving(1.0) };
        assert_eq!(run(&mut shares, 150, without_home), [0, 100, 0, 0, 0]);
    }

    /// Bug 2553.
    #[test]
    fn the_second_of_two_starved_holders_gives_groups_away_too() {
        let nodes = [150.0, 0.0, 0.0, 0.0, 100.0].map(serving);
        let kept = run(&mut Shares::default(), 100, |region, _| nodes[region])[0];
        assert!(kept < 100, "it keeps all its groups beside three idle nodes");
    }

    #[test]
    fn a_stand_in_is_relieved_before_it_gives_its_own_groups_away() {
        // The other gateway's home is starved. This one's is its nearest region, and has room for few of its calls.
        for room in [0, 10, 25, 50] {
            let (mut theirs, mut ours) = (Shares::default(), Shares::default());
            let standing = |region: usize, part: u32| {
                let wait = |room| (20.0 * f64::from(part.saturating_sub(room))).min(350.0);
                serving(wait([20, room, 100, 100, 100][region]))
            };
            for _ in 0..600 {
                let parts = run(&mut theirs, 1, standing);
                let seen = [1, 0, 2, 3, 4].map(|region| standing(region, parts[region]));
                run(&mut ours, 1, |region, _| seen[region]);
                assert!(ours.is_whole(), "{room}: {parts:?}");
            }
        }
    }

    #[test]
    fn a_home_keeps_its_groups_unless_it_is_by_far_the_slowest() {
        let (overloaded, idle) = (serving(100.0), serving(0.0));
        for nodes in [
            [Standing::Absent; 5],
            [serving(160.0), overloaded, overloaded, overloaded, overloaded],
            [overloaded, Standing::Absent, idle, idle, idle],
        ] {
            assert_eq!(run(&mut Shares::default(), 100, |region, _| nodes[region])[0], 100, "{nodes:?}");
        }
    }
}
