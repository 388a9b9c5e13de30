//! Everything that a seed decides before the run begins.

use std::time::Duration;

use fastrand::Rng;
use quorate_protocol::{LeasePolicy, Quorum, Settings};

use super::draw::Draw;
use super::episode::{Episode, Kind};
use crate::names::Nodes;
use crate::world::{Cue, MILLIS, Micros, Pace, SECOND, Setup, USUAL_STAMP_AGE};

/// One random run, before it has begun.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The cluster's settings and timing.
    pub setup: Setup,
    /// How many groups the users work in.
    pub groups: u8,
    /// How long users and faults go on, before everything heals.
    pub length: Micros,
    /// The faults.
    pub episodes: Vec<Episode>,
    /// Whether a bare majority must first make progress by itself.
    pub heal_majority_first: bool,
    /// Whether clocks stand still in it.
    pub has_standstills: bool,
    /// Whether it was drawn [among reboots](Plan::among_reboots).
    pub has_reboots: bool,
}

impl Plan {
    /// The plan that this seed stands for, in five regions.
    pub fn draw(seed: u64) -> Plan {
        Plan::draw_for(Quorum::FIVE, seed)
    }

    /// The plan that this seed stands for, in so many regions.
    pub fn draw_for(quorum: Quorum, seed: u64) -> Plan {
        let random = &mut Rng::with_seed(Rng::with_seed(seed).u64(..));
        let has_standstills = seed % 9 == 2;
        let mut settings = Settings { quorum, trusts_own_clock: seed % 9 == 4, ..settings(random) };
        settings.compared_groups = [1, 0, Settings::default().compared_groups, 0][(seed / 2 % 4) as usize];
        if seed.is_multiple_of(7) {
            settings.held_bytes = [0, 200][(seed % 2) as usize];
        }
        if seed % 23 < 5 {
            settings.first_reads = 0;
        }
        if seed.is_multiple_of(3) {
            settings.summary_pages = 1;
        }
        if seed.is_multiple_of(11) {
            settings.held_bytes_in_all = 0;
        }
        if seed.is_multiple_of(13) {
            settings.reach = settings.pipeline;
        }
        let nodes = if settings.shards > 1 && quorum != Quorum::ONE && random.percent(30) { 2 } else { 1 };
        let mut setup = Setup {
            pace: pace(random, settings.quorum),
            settings,
            nodes,
            rows_per_page: random.one_of(&[2, 8, 1000]),
            link_timeout: random.one_of(&[100 * MILLIS, SECOND, 60 * SECOND]),
            conflicts: seed.is_multiple_of(5),
            strained_until: if seed % 17 == 3 { 5 * SECOND } else { 0 },
            closes_until: 0,
            stamp_age: if matches!(seed % 9, 4 | 7) { 0 } else { USUAL_STAMP_AGE },
            closes_often: matches!(seed % 31, 2 | 4..=8 | 20..=23),
            closes_early: seed % 7 == 2,
            closes_the_past: seed % 41 < 16,
            closes_single_groups: seed % 37 < 9,
            undated: match seed % 14 {
                5 => (Nodes::ALL, 2),
                12 => (Nodes::of_regions(Rng::with_seed(!seed).regions(quorum)), 1),
                _ => (Nodes::default(), 1),
            },
            forecasters: match seed % 19 {
                0..3 => Nodes::default(),
                3..6 => Nodes::of_regions(Rng::with_seed(seed).regions(quorum)),
                _ => Nodes::ALL,
            },
            seed: random.u64(..),
        };
        let length = random.u64(2 * SECOND..12 * SECOND);
        setup.closes_until = length;
        let (groups, heal_majority_first) = (random.one_of(&[1, 1, 1, 2, 2, 3, 6]), random.percent(40));
        Plan {
            setup,
            groups,
            length,
            episodes: episodes(random, quorum, length),
            heal_majority_first,
            has_standstills,
            has_reboots: false,
        }
    }

    /// This plan as it was drawn, and with no closes and nodes that trust their clocks. The two differ in their timing.
    pub fn and_its_quiet_twin(self) -> [Plan; 2] {
        let mut quiet = self.clone();
        quiet.setup.closes_until = 0;
        if !self.has_standstills {
            (quiet.setup.settings.trusts_own_clock, quiet.setup.stamp_age) = (true, 0);
        }
        [self, quiet]
    }
}

pub(crate) fn settings(random: &mut Rng) -> Settings {
    use LeasePolicy::{Adaptive, All, None};
    let usual = Settings::default();
    let (lease, ping_every) =
        random.one_of(&[(500, 50), (500, 100), (500, 100), (300, 100), (100, 50), (1000, 150)]);
    Settings {
        quorum: usual.quorum,
        shards: random.one_of(&[1, 1, 1, 2, 3]),
        lease_policy: random.one_of(&[Adaptive, Adaptive, Adaptive, All, All, None]),
        trusts_own_clock: usual.trusts_own_clock,
        first_reads: usual.first_reads,
        ousted_groups: usual.ousted_groups,
        lease: Duration::from_millis(lease),
        ping_every: Duration::from_millis(ping_every),
        idle_ping_factor: usual.idle_ping_factor,
        suspect_after: usual.suspect_after,
        request_timeout: random.one_of(&[
            usual.request_timeout,
            usual.request_timeout,
            Duration::from_millis(1500),
        ]),
        cached_groups: random.one_of(&[0, 1, usual.cached_groups, usual.cached_groups]),
        busy_groups: random.one_of(&[1, usual.busy_groups, usual.busy_groups, usual.busy_groups]),
        pipeline: random.one_of(&[1, 2, 4, usual.pipeline]),
        reach: usual.reach,
        batch: random.one_of(&[1, 2, usual.batch]),
        queue: random.one_of(&[2, 8, usual.queue, usual.queue]),
        large_entry: random.one_of(&[0, 150, usual.large_entry, usual.large_entry]),
        held_bytes: usual.held_bytes,
        held_bytes_in_all: usual.held_bytes_in_all,
        page: random.one_of(&[1, 32, usual.page]),
        summary_pages: usual.summary_pages,
        catch_up_budget: random.one_of(&[20_000, usual.catch_up_budget, usual.catch_up_budget]),
        catch_up_window: random.one_of(&[0, 1, usual.catch_up_window, usual.catch_up_window]),
        demand_window: random.one_of(&[1, usual.demand_window]),
        compared_groups: usual.compared_groups,
        is_intact: usual.is_intact,
        clock: usual.clock,
    }
}

fn pace(random: &mut Rng, quorum: Quorum) -> Pace {
    let mut one_way = Pace::steady().one_way;
    if random.percent(60) {
        let most = random.one_of(&[4 * MILLIS, 30 * MILLIS, 80 * MILLIS]);
        for row in &mut one_way[..quorum.count()] {
            row[..quorum.count()].fill_with(|| random.span(most / 16, most));
        }
    }
    let (sync, job) = (random.span(200, 20 * MILLIS), random.span(20, 5 * MILLIS));
    Pace { one_way, sync, job, outliers: Some(random.one_of(&[0, 2, 10, 40])) }
}

/// A run has only some kinds of fault, so that those meet each other often, and in a few bursts.
fn episodes(random: &mut Rng, quorum: Quorum, length: Micros) -> Vec<Episode> {
    let mut kinds: Vec<Kind> = (0..random.usize(1..6)).map(|_| random.one_of(Kind::ALL)).collect();
    kinds.extend(random.percent(50).then(|| random.one_of(&Kind::FORGETFUL)));
    if quorum == Quorum::ONE {
        kinds.fill_with(|| random.one_of(&Kind::LONE));
    }
    let cues: Vec<Cue> = (0..random.usize(1..5)).map(|_| random.one_of(Cue::ALL)).collect();
    let bursts: Vec<Micros> = (0..random.usize(1..8)).map(|_| random.u64(..length)).collect();
    let (count, changes_of_majority) = (random.span(3, 40), random.one_of(&[0, 0, 4, 8, 16]));
    let changes_of_majority = if quorum == Quorum::ONE { 0 } else { changes_of_majority };
    let episode = |index| Episode {
        kind: if index < count { random.one_of(&kinds) } else { Kind::BareMajority },
        after: if index < count {
            random.one_of(&bursts) + random.span(MILLIS, SECOND)
        } else {
            random.u64(..length)
        },
        cue: random.percent(60).then(|| random.one_of(&cues)),
        longest: random.one_of(&[SECOND, 4 * SECOND]),
        seed: random.u64(..),
    };
    (0..count + changes_of_majority).map(episode).collect()
}
