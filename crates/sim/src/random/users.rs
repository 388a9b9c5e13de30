//! The load of a random run: users who stay, travel or crowd into one group, and reads that are aimed at
//! whichever node is behind.

use std::mem;

use fastrand::Rng;
use quorate_protocol::{Answer, Freshness, GroupId, RegionSet};

use super::Plan;
use super::draw::Draw;
use crate::names::{self, Node, Nodes};
use crate::rows::{Keys, Write};
use crate::world::{Ask, Cue, Fault, MILLIS, Micros, Request, SECOND, World};

/// Those who use one group.
struct Crowd {
    group: GroupId,
    writers: RegionSet,
    readers: RegionSet,
    /// The mean time between requests.
    gap: Micros,
    write_percent: u32,
    travel_percent: u32,
    due: Micros,
}

pub struct Users {
    random: Rng,
    crowds: Vec<Crowd>,
    /// How often a slot's first application is followed at once by a read of it elsewhere.
    ambush_percent: u32,
    conflict_percent: u32,
    /// When nodes that are behind are next asked to read, whatever else happens.
    patrol: Micros,
    /// Writes that will be sent again, and when.
    resends: Vec<(Micros, GroupId, Ask)>,
    pub last_value: u32,
}

impl Users {
    pub fn new(plan: &Plan) -> Users {
        let mut random = Rng::with_seed(!plan.setup.seed);
        let crowd = |number| {
            let home = RegionSet::NONE.with(random.region(plan.quorum()));
            let (some, others) = (random.regions(plan.quorum()), random.regions(plan.quorum()));
            let writers = random.one_of(&[home, home, some, plan.quorum().all()]);
            Crowd {
                group: names::group(number),
                writers,
                readers: random.one_of(&[writers, others, plan.quorum().all()]),
                gap: random.span(15 * MILLIS, 1000 * MILLIS) * u64::from(plan.groups),
                write_percent: random.one_of(&[15, 30, 50, 80]),
                travel_percent: random.one_of(&[0, 0, 3, 10]),
                due: random.span(MILLIS, SECOND),
            }
        };
        let crowds = (0..plan.groups).map(crowd).collect();
        let ambush_percent = random.one_of(&[0, 10, 50, 100]);
        let conflict_percent = random.one_of(&[0, 0, 80]);
        let patrol = random.one_of(&[0, Micros::MAX]);
        Users { random, crowds, ambush_percent, conflict_percent, patrol, resends: Vec::new(), last_value: 0 }
    }

    pub fn next_due(&self) -> Micros {
        let resends = self.resends.iter().map(|(due, ..)| *due);
        self.crowds.iter().map(|crowd| crowd.due).chain(resends).fold(self.patrol, Micros::min)
    }

    /// Sends what is due, and takes the answers.
    pub fn act(&mut self, world: &mut World) {
        let now = world.now();
        for index in 0..self.crowds.len() {
            if self.crowds[index].due <= now {
                self.visit(world, index);
            }
        }
        if self.patrol <= now {
            self.patrol = now + self.random.span(20 * MILLIS, 200 * MILLIS);
            (0..self.crowds.len()).for_each(|index| self.ambush(world, Nodes::ALL, self.crowds[index].group));
        }
        for (_, group, ask) in self.resends.extract_if(.., |(due, ..)| *due <= now).collect::<Vec<_>>() {
            self.send(world, world.quorum().all(), group, ask);
        }
        for reply in mem::take(&mut world.replies) {
            let Request { node, group, ask } = reply.request;
            match ask {
                Ask::Commit(write, _) if self.random.percent(self.conflict_percent) => {
                    world.conflict(node, group, write.keys)
                }
                // Its client rolls back, dies, or commits sooner or later.
                Ask::Turn(write) => match self.random.u8(..10) {
                    0 => world.leave_turn(node, group, write),
                    1 => {}
                    _ => self.resends.push((
                        now + self.random.span(100, 300 * MILLIS),
                        group,
                        Ask::Commit(write, 0),
                    )),
                },
                _ => {}
            }
            let failed = matches!(ask, Ask::Commit(..)) && !matches!(reply.answer, Some(Answer::Decided(_)));
            if failed && self.random.percent(60) {
                self.resends.push((now + self.random.span(MILLIS, 500 * MILLIS), group, ask));
            }
        }
    }

    fn visit(&mut self, world: &mut World, index: usize) {
        let (crowd, random) = (&mut self.crowds[index], &mut self.random);
        crowd.due = world.now()
            + if random.percent(25) { random.span(10, MILLIS) } else { random.u64(1..3 * crowd.gap) };
        if random.percent(crowd.travel_percent) {
            crowd.writers = RegionSet::NONE.with(random.region(world.quorum()));
            crowd.readers = crowd.writers;
        }
        let Crowd { group, writers, readers, .. } = *crowd;
        let keys = if random.percent(10) { Keys::ALL } else { Keys(1 << random.u8(..3)) };
        if random.percent(crowd.write_percent) {
            self.last_value += 1;
            let write = Write { keys, value: self.last_value };
            if self.conflict_percent > 0 && random.percent(50) {
                return self.send(world, writers, group, Ask::Turn(write));
            }
            let ask = Ask::Commit(write, random.one_of(&[0, 0, 0, 200]));
            if random.percent(10) {
                self.resends.push((world.now() + random.span(100, SECOND), group, ask));
            }
            self.send(world, writers, group, ask);
        } else {
            use Freshness::{Current, ForUpdate, Provisional};
            let ask =
                Ask::Read(keys, random.one_of(&[Current, Current, Current, Current, ForUpdate, Provisional]));
            let ask = if random.percent(15) { Ask::Glance(keys) } else { ask };
            self.send(world, readers, group, ask);
        }
    }

    /// Mostly to the node that the map names, but a stale map may name any.
    fn send(&mut self, world: &mut World, regions: RegionSet, group: GroupId, ask: Ask) {
        let region = regions.iter().nth(self.random.usize(..regions.count())).expect("there is a region");
        let shard = world.shard_of(group);
        let other = Node::new(region, self.random.usize(..Node::PER_REGION));
        let node = if world.disk(other).replicas.contains_key(&shard) {
            other
        } else {
            world.node_for(shard, region)
        };
        world.request(Request { node, group, ask });
    }

    /// A read is likeliest to be stale just after a write, at a node that has not applied it.
    pub fn cued(&mut self, world: &mut World, cue: Cue, group: Option<GroupId>) {
        if let (Cue::Decides, Some(group)) = (cue, group) {
            self.ambush(world, Nodes::ALL, group);
        }
    }

    /// Or at one that has just come back, before it has seen its messages or its timers.
    pub fn saw(&mut self, world: &mut World, fault: Fault) {
        if let Fault::Resume(nodes) | Fault::Start(nodes) | Fault::Join(nodes, _) = fault {
            let group = self.crowds[self.random.usize(..self.crowds.len())].group;
            self.ambush(world, nodes, group);
        }
    }

    fn ambush(&mut self, world: &mut World, nodes: Nodes, group: GroupId) {
        let Some(log) = world.oracle.logs.get(&group) else { return };
        let Some((slot, write)) = log.rows.latest(Keys::ALL) else { return };
        for node in (nodes & world.awake()).iter() {
            if world.disk(node).applied(group) < slot && self.random.percent(self.ambush_percent) {
                world.request(Request { node, group, ask: Ask::Read(write.keys, Freshness::Current) });
            }
        }
    }
}
