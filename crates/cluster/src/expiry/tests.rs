//! Five regions' wall clocks, boot clocks that drift, outages, and an operator, against the true time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MINUTE: u64 = 60 * SECOND;
const DAY: i64 = 1440 * MINUTE as i64;
const YEAR: i64 = 365 * DAY;
const STEP: u64 = 10 * SECOND;

/// A mistake that is planted between the nodes and the section, to show that the property can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    /// Only a thousandth of the running time is left out.
    LittleDrift,
    /// The clocks in reach pass for all.
    DarkRegionsAreIgnored,
    /// The operator's word is taken although the clocks disagree.
    DateIsTrusted,
    /// A wait ends at a time, which stays when the anchor leaps.
    WaitsStay,
}

#[derive(Default)]
struct World {
    stored: Expiry,
    nodes: [Reckoning; 5],
    truth: u64,
    running: u64,
    /// By how many thousandths the fastest boot clock is fast.
    drift: u64,
    errors: [i64; 5],
    is_dark: [bool; 5],
    /// How late each node hears of the running time.
    delays: [u64; 5],
    /// The nodes know that the date has leapt from the true time.
    has_leapt: bool,
    mistake: Option<Mistake>,
}

fn set(project: &str, now: bool) -> ExpiryChange {
    let (project, kind, property) = (project.into(), "Message".into(), "expires".into());
    ExpiryChange::Set {
        project,
        kind,
        property,
        within: Duration::from_secs(10),
        now,
        heard_clocks_suffice: false,
    }
}

fn resume(project: &str, heard_clocks_suffice: bool) -> ExpiryChange {
    ExpiryChange::Resume { project: project.into(), heard_clocks_suffice }
}

impl World {
    fn new() -> World {
        World { truth: 50 * YEAR as u64, running: MINUTE, ..World::default() }
    }

    fn with_a_policy() -> World {
        let mut world = World::new();
        world.order(0, &set("mail", true)).unwrap();
        world
    }

    fn clocks(&self, node: usize) -> Clocks {
        let heard = (0..5).filter(|&it| !self.is_dark[it]);
        let mut shown = Vec::from_iter(heard.map(|it| self.truth.saturating_add_signed(self.errors[it])));
        shown.sort_unstable();
        let running = self.running - self.delays[node];
        Clocks {
            date: shown[shown.len() / 2],
            slowest: shown[0],
            second_slowest: shown[1],
            is_slowest_within_a_leap: self.has_leapt && shown[0] == self.truth,
            fastest: shown[shown.len() - 1],
            are_all_heard: shown.len() == 5 || self.mistake == Some(Mistake::DarkRegionsAreIgnored),
            is_alone: false,
            running: if self.mistake == Some(Mistake::LittleDrift) { running * 999 / 950 } else { running },
        }
    }

    fn present(&mut self, node: usize) -> Present {
        let clocks = self.clocks(node);
        let mut present = self.nodes[node].present(&self.stored, clocks);
        if self.mistake == Some(Mistake::WaitsStay) {
            present.policies = self.stored.policies.clone();
            present.expiry.policies = self.stored.policies.clone();
        }
        present
    }

    fn order(&mut self, node: usize, change: &ExpiryChange) -> Result<(), Obstacle> {
        let mut clocks = self.clocks(node);
        if self.mistake == Some(Mistake::DateIsTrusted) {
            (clocks.slowest, clocks.fastest) = (clocks.date, clocks.date);
        }
        self.stored = change.apply(self.present(node), clocks)?;
        Ok(())
    }

    /// Lets time pass, and has a node renew the anchor as it does in each round.
    fn step(&mut self, node: usize) {
        (self.truth, self.running) = (self.truth + STEP, self.running + STEP + STEP * self.drift / 1000);
        if let Present { expiry, overdue: Some(_), .. } = self.present(node) {
            self.stored = expiry;
        }
    }

    /// Returns by how many seconds expiry then leads.
    fn run(&mut self, minutes: u64) -> i64 {
        (0..minutes * MINUTE / STEP).for_each(|_| self.step(0));
        (self.present(0).time.unwrap() as i64 - self.truth as i64) / SECOND as i64
    }

    fn active_projects(&mut self, node: usize) -> Vec<String> {
        let Present { policies, time, .. } = self.present(node);
        let is_active = |from: Option<u64>| from.zip(time).is_some_and(|(from, time)| from <= time);
        policies.0.into_iter().filter(|it| is_active(it.1["Message"].from)).map(|it| it.0).collect()
    }
}

/// Some clock is right at every moment, although not always the same. Returns the first promise that is broken.
fn broken_promise(seed: u64, mistake: Option<Mistake>) -> Option<String> {
    let (mut dice, mut world) = (StdRng::seed_from_u64(seed), World { mistake, ..World::new() });
    let mut waits_end = BTreeMap::new();
    for step in 0..1000 {
        let mut reachable = Vec::from_iter((0..5).filter(|&it| !world.is_dark[it]));
        let (node, project) = (reachable[dice.random_range(0..reachable.len())], format!("p{}", step % 3));
        match dice.random_range(0..100) {
            0..3 => {
                let error = [-YEAR, -DAY, -90_000_000, 0, 0, 60_000_000, DAY, YEAR][dice.random_range(0..8)];
                world.errors = [(); 5].map(|()| if dice.random_bool(0.8) { error } else { 0 });
                world.errors[dice.random_range(0..5)] = 0;
            }
            3..6 => {
                world.is_dark = [false; 5];
                (0..dice.random_range(0..3)).for_each(|_| world.is_dark[dice.random_range(0..5)] = true);
                reachable = Vec::from_iter((0..5).filter(|&it| !world.is_dark[it]));
            }
            6 => world.drift = dice.random_range(0..=50),
            7 => world.delays[node] = dice.random_range(0..=DELAY),
            // The whole cluster is down. It comes back with the running time that it had stored.
            8 if step > 10 => {
                world.truth += dice.random_range(MINUTE..200 * MINUTE);
                world.running -= dice.random_range(0..=20 * SECOND);
                world.nodes = Default::default();
            }
            9 => _ = world.order(node, &resume(&project, false)),
            10 => _ = world.order(node, &ExpiryChange::Pause { project }),
            11..14 if world.order(node, &set(&project, false)).is_ok() => {
                waits_end.entry(project).or_insert(world.running + GRACE - 2 * DELAY);
            }
            // A restore or a salvage.
            14 if step % 8 == 0 => {
                world.stored = Expiry { policies: world.stored.policies.clone().paused(), anchor: None };
            }
            _ => {}
        }
        world.step(reachable[dice.random_range(0..reachable.len())]);
        for node in reachable {
            if let Some(lead) = world.present(node).time.and_then(|time| time.checked_sub(world.truth + 1)) {
                return Some(format!("seed {seed}, step {step}: expiry leads by {lead} microseconds"));
            }
            // A running time that has fallen back is counted twice, by the node and by this test.
            let running = world.running + 20 * SECOND;
            if let Some(early) = world.active_projects(node).iter().find(|it| running < waits_end[*it]) {
                return Some(format!("seed {seed}, step {step}: the wait of {early} has ended early"));
            }
        }
    }
    None
}

#[test]
fn expiry_never_leads_a_right_clock_and_no_wait_ends_early() {
    assert_eq!((0..200).find_map(|seed| broken_promise(seed, None)), None);
}

#[test]
fn that_property_catches_each_planted_mistake() {
    for (mistake, symptom) in [
        (Mistake::LittleDrift, "leads"),
        (Mistake::DarkRegionsAreIgnored, "leads"),
        (Mistake::DateIsTrusted, "leads"),
        (Mistake::WaitsStay, "ended early"),
    ] {
        let mut found = (0..200).filter_map(|seed| broken_promise(seed, Some(mistake)));
        assert!(found.any(|it| it.contains(symptom)), "{mistake:?}");
    }
}

#[test]
fn wrong_clocks_bring_nothing_forward_unless_all_are_wrong() {
    let mut world = World::with_a_policy();
    world.errors = [YEAR, YEAR, YEAR, 0, 0];
    assert_eq!(world.run(600), 0, "a fast majority");
    world.errors = [-YEAR, -YEAR, -YEAR, 0, 0];
    assert_eq!(world.run(60), -YEAR / SECOND as i64, "a slow majority");
    world.errors = [0; 5];
    assert_eq!(world.run(10), 0, "the clocks have been put right");
    world.errors = [YEAR; 5];
    assert!((3600..=3900).contains(&world.run(60)), "all clocks are fast");
    world.errors = [0; 5];
    assert_eq!(world.run(1), 0);
    (world.errors, world.nodes) = ([YEAR, YEAR, YEAR, 0, 0], Default::default());
    assert_eq!(world.run(1), 0, "the lead is gone for good");
}

#[test]
fn a_slow_or_dark_clock_costs_a_twentieth_of_the_time_for_which_it_lasts() {
    for is_dark in [false, true] {
        let mut world = World::with_a_policy();
        assert_eq!(world.run(4), 0);
        (world.errors[4], world.is_dark[4]) = (-DAY, is_dark);
        assert_eq!([world.run(1), world.run(99)], [-4, -301]);
        world.order(0, &ExpiryChange::Pause { project: "mail".into() }).unwrap();
        world.order(0, &resume("mail", false)).unwrap();
        world.order(0, &set("shop", true)).unwrap();
        assert_eq!((world.run(0), world.active_projects(0).len()), (-301, 2));
        (world.errors[4], world.is_dark[4]) = (0, false);
        assert_eq!(world.run(6), 0);
    }
}

#[test]
fn an_outage_is_made_up_for_in_as_long_as_it_has_lasted_and_shortens_no_wait() {
    let mut world = World::with_a_policy();
    world.truth += 120 * MINUTE;
    world.order(0, &set("shop", false)).unwrap();
    assert_eq!((world.run(59), world.active_projects(0).len()), (-61 * 60, 1));
    assert_eq!((world.run(1), world.active_projects(0).len()), (-60 * 60, 2));
    assert_eq!(world.run(60), 0);
}

#[test]
fn a_leap_to_the_date_needs_all_clocks_to_agree_and_shortens_no_wait() {
    for (is_first, change) in [(true, set("mail", true)), (false, resume("mail", false))] {
        let mut world = if is_first { World::new() } else { World::with_a_policy() };
        world.truth += 120 * MINUTE;
        world.errors[4] = -DAY;
        assert_eq!(world.order(0, &change), Err(Obstacle::OddClock));
        assert_eq!(world.order(0, &resume("mail", true)), Err(Obstacle::OddClock));
        world.is_dark[4] = true;
        assert_eq!(world.order(0, &change), Err(Obstacle::DarkRegion));
        _ = world.order(0, &set("shop", false));
        world.order(0, &resume("mail", true)).unwrap();
        assert_eq!(world.run(0), -1);
        assert!(!world.active_projects(0).contains(&"shop".into()));
    }
}

/// All clocks were a day fast at the first policy. Returns by how many seconds expiry leads once so many have been put right.
fn lead_after_putting_right(clocks: usize) -> i64 {
    let mut world = World { errors: [DAY; 5], ..World::new() };
    world.order(0, &set("mail", true)).unwrap();
    world.errors[..clocks].fill(0);
    world.run(10)
}

#[test]
fn two_clocks_that_are_put_right_end_the_lead_that_all_have_had() {
    assert_eq!([2, 3, 4, 5].map(lead_after_putting_right), [0; 4]);
}

/// Bug 10806.
#[test]
fn one_clock_that_undoes_a_leap_of_all_clocks_ends_their_lead() {
    for is_set_before_the_leap in [true, false] {
        let mut world = if is_set_before_the_leap { World::with_a_policy() } else { World::new() };
        (world.errors, world.has_leapt) = ([DAY; 5], true);
        world.order(0, &set("mail", true)).unwrap();
        assert!(world.run(60) >= 3600);
        (world.errors[0], world.is_dark[4]) = (0, true);
        assert!(world.run(0) <= 0 && world.run(1) <= 0);
        (world.has_leapt, world.nodes) = (false, Default::default());
        assert!(world.run(10) <= 0, "a node that knows of no leap goes by the anchor");
    }
}

#[test]
#[should_panic(expected = "known issue 10806:")]
fn known_issue_10806_one_clock_that_is_put_right_ends_the_lead_of_a_cluster_that_has_known_no_other_date() {
    assert!(lead_after_putting_right(1) <= 0, "known issue 10806: it passes for a slow clock");
}

#[test]
fn a_wait_takes_an_hour_although_the_date_is_far_behind_the_anchor() {
    let mut world = World::with_a_policy();
    world.errors[..3].fill(-YEAR);
    world.order(0, &set("shop", false)).unwrap();
    let actives = [59, 1].map(|minutes| (world.run(minutes), world.active_projects(0).len()).1);
    assert_eq!(actives, [1, 2]);
}
