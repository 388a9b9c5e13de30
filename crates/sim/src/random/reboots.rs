//! Runs that are full of reboots and old disks.

use std::collections::BTreeMap;

use fastrand::Rng;
use quorate_protocol::{Quorum, RegionSet};

use super::Plan;
use super::draw::Draw;
use super::episode::{Episode, Kind};
use crate::names::{Node, Nodes};
use crate::world::{Cue, Fault, MILLIS, Micros, SECOND};

/// Those that decide which peers a recovery counts, and what each of them has missed.
const KINDS: [Kind; 10] = [
    Kind::BareMajority,
    Kind::BareMajority,
    Kind::BareMajority,
    Kind::Gap,
    Kind::Mute,
    Kind::Reboot,
    Kind::OldDisk,
    Kind::OldDisk,
    Kind::Trim,
    Kind::Wipe,
];

impl Plan {
    /// A longer plan for that seed, in which faults are spread out so that cursors are saved between them.
    pub fn among_reboots(quorum: Quorum, seed: u64) -> Plan {
        let mut plan = Plan::draw_for(quorum, seed);
        let random = &mut Rng::with_seed(plan.setup.seed.rotate_left(29));
        let length = random.u64(10 * SECOND..25 * SECOND);
        (plan.length, plan.setup.closes_until, plan.has_reboots) = (length, length, true);
        plan.groups = random.one_of(&[1, 3, 6, 6]);
        plan.episodes.truncate(random.usize(..4));
        plan.episodes.iter_mut().for_each(|episode| episode.after = random.u64(..length));
        for _ in 0..random.one_of(&[0, 2, 6, 14]) {
            plan.episodes.push(Episode {
                kind: random.one_of(&KINDS),
                after: random.u64(2 * SECOND..length),
                cue: random.percent(40).then(|| random.one_of(Cue::ALL)),
                longest: random.one_of(&[SECOND, 4 * SECOND]),
                seed: random.u64(..),
            });
        }
        plan
    }

    /// Nodes lose power one after another. Most come back on their last backups, which may have been used before.
    pub(super) fn reboots(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = Rng::with_seed(self.setup.seed.rotate_left(31));
        let (mut faults, mut at) = (BTreeMap::new(), 3 * SECOND);
        while self.has_reboots && at < self.length {
            if self.quorum() != Quorum::ONE && random.percent(60) {
                for (most, step) in ambush(&mut random, self.quorum()) {
                    at += random.u64(most / 8..most);
                    faults.insert(at, step);
                }
                continue;
            }
            let node = self.founder(&mut random);
            let one = Nodes::from(node);
            if random.percent(70) {
                faults.insert(at - random.span(10 * MILLIS, 2 * SECOND), vec![Fault::Backup(one)]);
            }
            let old = random.percent(75).then_some(Fault::Restore(node));
            faults.insert(at, [Fault::PowerOff(one)].into_iter().chain(old).collect());
            faults.insert(at + random.span(MILLIS, SECOND), vec![Fault::Start(one)]);
            at += random.span(200 * MILLIS, 5 * SECOND);
        }
        faults
    }
}

/// A bare majority writes, and one or two of its disks lose that. The other regions can then learn of it only from those.
/// Each step comes with the longest time that may pass before it.
fn ambush(random: &mut Rng, quorum: Quorum) -> Vec<(Micros, Vec<Fault>)> {
    use Fault::*;
    let mut regions = quorum.each(|region| region);
    random.shuffle(&mut regions);
    let (old, other, all) = (Node::new(regions[0], 0), Node::new(regions[1], 0), Nodes::ALL);
    let away = Nodes::of_regions(RegionSet::from_iter(regions[quorum.majority()..].iter().copied()));
    let mut steps = vec![
        (SECOND, vec![Join(all, all)]),
        (2 * SECOND, vec![Backup(old.into())]),
        (2 * SECOND, vec![Isolate(away), TimeOut]),
    ];
    if random.bool() {
        steps.push((SECOND, vec![Backup(Nodes::from(old) | other.into())]));
    }
    steps.push((2 * SECOND, vec![PowerOff(old.into()), Restore(old)]));
    if random.bool() {
        let loss = random.one_of(&[Wipe(other), Restore(other)]);
        steps.push((MILLIS, vec![PowerOff(other.into()), loss, Join(all, all), Start(other.into())]));
        let last = Node::new(regions[quorum.spare()], 0);
        steps.push((3 * SECOND, vec![Isolate(last.into()), TimeOut]));
    }
    steps.push((MILLIS, vec![Start(old.into()), Join(old.into(), away)]));
    steps.push((4 * SECOND, vec![Join(all, all)]));
    steps
}
