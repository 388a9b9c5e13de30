//! The end of a run: the faults are repaired, and the system has to show that it is alive.

use std::mem;

use fastrand::Rng;
use quorate_protocol::{
    Answer, Freshness, GroupId, Host, LeasePolicy, Quorum, RegionSet, ReplicaStatus, Report, Settings, Shard,
    Slot, Stop,
};

use super::Plan;
use crate::names::{self, Node, Nodes, group_number};
use crate::rows::{Keys, Write};
use crate::world::{Ask, Fault, MILLIS, Micros, Request, SECOND, World};

/// Generous, because this tells "never" from "late". Speed is for benchmarks.
const LIMIT: Micros = 30 * SECOND;
/// A state transfer takes a round trip for each page, and a recovery may need several transfers.
const LIMIT_PER_PAGE: Micros = 500 * MILLIS;
const LOOK_EVERY: Micros = 50 * MILLIS;
/// With no requests, disks and bulk lanes must fall silent for this long.
const SILENCE: Micros = 1500 * MILLIS;

/// Replicas that can settle a difference by themselves have done so long before.
const OPERATOR_AFTER: Micros = 8 * SECOND;

const READ_ALL: Ask = Ask::Read(Keys(u8::MAX >> 1), Freshness::Current);

/// It is put off only by pages that really arrive, and by no more of them than there are.
struct Limit {
    began: Micros,
    pages_before: u64,
}

impl Limit {
    fn from_now(world: &World) -> Limit {
        Limit { began: world.now(), pages_before: world.pages_installed() }
    }

    fn allows(&self, world: &World) -> bool {
        let rows: usize = world.oracle.logs.values().map(|log| log.rows.0.len()).sum();
        let pages =
            (world.pages_installed() - self.pages_before).min((rows / world.setup.rows_per_page) as u64);
        world.now() < self.began + LIMIT + pages * LIMIT_PER_PAGE
    }
}

struct Healing<'a> {
    world: &'a mut World,
    groups: Vec<GroupId>,
    last_value: u32,
    only_reads: bool,
    /// When an operator next looks for groups that have stayed stopped, once all regions are back.
    operator_due: Option<Micros>,
}

pub fn heal(world: &mut World, plan: &Plan, last_value: u32) {
    let mut random = Rng::with_seed(plan.setup.seed.rotate_left(1));
    let mut healing = Healing {
        world,
        groups: (0..plan.groups).map(names::group).collect(),
        last_value,
        only_reads: plan.quorum() == Quorum::ONE,
        operator_due: None,
    };
    if healing.only_reads {
        // No peer's message sets a lone replica going after a restart, and a commit would hide that.
        healing.world.inject(Fault::Crash(Nodes::ALL));
        healing.majority(plan.quorum().all(), "run: reads after a crash");
        healing.only_reads = false;
    }
    if plan.heal_majority_first {
        let mut regions = plan.quorum().each(|region| region);
        random.shuffle(&mut regions);
        healing.majority(
            regions[..plan.quorum().majority()].iter().copied().collect(),
            "run: progress with a bare majority",
        );
    }
    // With three regions, a replica has a majority of peers only while none is out.
    if random.u8(..3) == 0 && plan.quorum().spare() > 1 {
        healing.recovery_beside_broken_regions(&mut random);
    }
    if random.u8(..3) == 0 {
        healing.ailing_minority(&mut random);
    }
    healing.everything();
}

impl Healing<'_> {
    /// The other regions stay as broken as they are.
    fn majority(&mut self, regions: RegionSet, path: &'static str) {
        self.repair(Nodes::of_regions(regions));
        // These regions owe progress only while they have all their replicas.
        // Nor do they for a group that one of them has stopped, since the witnesses may be among the others.
        let excused = |world: &World, group: GroupId| {
            let holder = |region| world.host(world.node_for(world.shard_of(group), region));
            unsettled(world, regions).is_some()
                || regions.iter().filter_map(holder).any(|host| host.stop(group).is_some())
                || is_lost(world, group, regions)
        };
        if self.serve(regions, excused) {
            self.world.count(path);
        }
    }

    /// A majority and one more region come back. The others stay as broken as they are, and may get worse. A replica that
    /// has a majority of peers in good standing must recover all the same.
    fn recovery_beside_broken_regions(&mut self, random: &mut Rng) {
        let mut regions = self.world.quorum().each(|region| region);
        random.shuffle(&mut regions);
        let regions = &regions[self.world.quorum().spare() - 1..];
        let back: RegionSet = regions.iter().copied().collect();
        let (sound, rebooted) = (Nodes::of_regions(back), self.world.node_for(Shard(0), regions[0]).into());
        self.repair(sound);
        let worse = [Fault::Stall(!sound), Fault::Congest(!sound), Fault::Slow(!sound, sound, 700)];
        if let Some(&fault) = worse.get(random.usize(..4)) {
            self.world.inject(Fault::PowerOff(rebooted));
            self.world.inject(Fault::Start(rebooted));
            (0..random.u8(..8)).for_each(|_| self.pass_time());
            self.world.inject(fault);
        }
        self.wait("recovery beside broken regions", |world| held_up(world, back));
        self.world.count("run: recovery beside broken regions");
    }

    /// All regions come back, and a minority then becomes slow, or its disks hang. That is harder on the others than
    /// darkness, because those regions still answer, and may be leading or sending a state.
    fn ailing_minority(&mut self, random: &mut Rng) {
        let mut regions = self.world.quorum().each(|region| region);
        random.shuffle(&mut regions);
        self.repair(Nodes::ALL);
        (0..random.u8(..20)).for_each(|_| self.pass_time());
        for &region in &regions[self.world.quorum().majority()..] {
            let nodes = Nodes::of_regions(RegionSet::NONE.with(region));
            let slow = Fault::Slow(nodes, !nodes, random.u64(200..2500));
            let ailments = [slow, slow, Fault::Stall(nodes), Fault::Congest(nodes), Fault::HangLoads(nodes)];
            self.world.inject(ailments[random.usize(..ailments.len())]);
        }
        self.majority(
            regions[..self.world.quorum().majority()].iter().copied().collect(),
            "run: progress beside an ailing minority",
        );
    }

    fn everything(&mut self) {
        self.repair(Nodes::ALL);
        self.world.stop_misapplying();
        self.operator_due = Some(self.world.now() + OPERATOR_AFTER);
        let limit = Limit::from_now(self.world);
        while !self.settle() {
            assert!(limit.allows(self.world), "no rest: replicas go on asking for summaries");
        }
    }

    /// False if late news, of a broken session or a forgotten incarnation, has opened another gap.
    fn settle(&mut self) -> bool {
        self.wait("recovery", |world| unsettled(world, world.quorum().all()).or_else(|| gap(world)));
        let settled = self.world.last_list_request;
        let groups = self.groups.clone();
        if self.world.setup.settings.catch_up_window > 0 {
            self.wait("catch-up", |world| behind(world, &groups));
        }
        if !self.serve(self.world.quorum().all(), |world, group| is_lost(world, group, world.quorum().all()))
        {
            self.world.count("run: damage took the last copy");
        }
        let unrest = |world: &World| {
            let mut left = groups.clone();
            left.retain(|&group| !is_lost(world, group, world.quorum().all()));
            let unequal = || stopped(world, &left).or_else(|| different(world, &left));
            // The replicas of a lost group never stop looking for it.
            unsettled(world, world.quorum().all())
                .or_else(|| behind(world, &left))
                .or_else(unequal)
                .or_else(|| busy(world).filter(|_| left == groups))
        };
        self.wait("rest", |world| unrest(world).filter(|_| world.last_list_request == settled));
        self.wait("lease", unleased);
        self.world.last_list_request == settled
    }

    fn repair(&mut self, nodes: Nodes) {
        let stopping = self.world.resigned() & nodes;
        let needed = (self.world.mapped() | self.world.last_holders()) & nodes;
        use Fault::{Crash, DiskDelay, Join, Resume, Start};
        for fault in [Join(nodes, nodes), Resume(nodes), DiskDelay(nodes, 0), Crash(stopping), Start(needed)]
        {
            self.world.inject(fault);
        }
    }

    fn pass_time(&mut self) {
        let until = self.world.now() + LOOK_EVERY;
        while self.world.step(until) {}
        self.world.cues.clear();
        if self.operator_due.is_some_and(|due| due <= self.world.now()) {
            self.operator_due = Some(self.world.now() + OPERATOR_AFTER);
            self.choose_copies();
        }
    }

    /// Only an operator can end a dispute that has no majority, or one that has left no copy to repair from.
    fn choose_copies(&mut self) {
        for group in self.groups.clone() {
            // Until a move has fenced the old node, it is that node's copy which an operator sees and can choose.
            let mapped =
                self.world.quorum().each(|region| self.world.node_for(self.world.shard_of(group), region));
            let keepers = keepers(self.world, group, self.world.quorum().all());
            let old =
                |new: Node| keepers.iter().copied().find(|&old| old != new && old.region() == new.region());
            let holders = mapped.map(|new| old(new).unwrap_or(new));
            let stops: Vec<_> =
                holders.iter().filter_map(|&node| self.world.host(node)?.stop(group)).collect();
            let copy = |node: Node| self.world.disk(node).groups.get(&group);
            // A copy that was executed wrongly offers no digest against which votes could be checked.
            let votes_count = stops.iter().all(|&stop| stop == Stop::Damaged);
            let can_catch_up = |node: Node| can_catch_up(self.world, group, node, &holders, votes_count);
            let serves = |node: Node| self.world.host(node).is_some_and(|host| host.stop(group).is_none());
            let is_readable = |node: Node| !self.world.disk(node).is_damaged(group);
            if is_lost(self.world, group, self.world.quorum().all()) {
                // A move waits for as long as the old node has a better copy than the new one can get, however useless.
                let last = holders.into_iter().find(|&old| {
                    let new = mapped[old.region().index()];
                    is_readable(old)
                        && self.world.disk(old).applied(group) > self.world.disk(new).applied(group)
                });
                if let Some(old) = last
                    && self.world.inject(Fault::Wipe(old))
                {
                    // It may still hold other shards.
                    self.world.inject(Fault::Start(self.world.mapped() & old.into()));
                }
                continue;
            }
            // A replica that has nothing of the group, and cannot get it, has not stopped it either.
            let is_blank =
                |node: Node| self.world.disk(node).applied(group) == Slot(0) && !can_catch_up(node);
            // Nor has one that is stranded, when every copy that could still reach the end of the log is wrong.
            // An unrepeatable copy may happen to be right. No replica can know that, so none repairs from it (bug 791).
            let is_unrepeatable = |node: Node| {
                matches!(self.world.host(node).and_then(|host| host.stop(group)), Some(Stop::Unrepeatable(_)))
            };
            let could_be_right = |node: Node| {
                is_readable(node)
                    && !is_unrepeatable(node)
                    && copy(node).is_none_or(|it| it.mistake == 0)
                    && self::can_catch_up(self.world, group, node, &holders, true)
            };
            let has_source = holders.iter().any(|&node| serves(node) && !is_blank(node))
                && holders.iter().any(|&node| could_be_right(node) || serves(node) && can_catch_up(node));
            // If a majority has executed the whole log rightly, and still has it, the replicas need no help.
            let is_witness = |node: &&Node| {
                copy(**node)
                    .is_some_and(|it| it.mistake == 0 && it.installed == Slot(0) && it.has_logged(Slot(1)))
                    && can_catch_up(**node)
                    && is_readable(**node)
            };
            if holders.iter().filter(is_witness).count() >= self.world.quorum().majority() {
                continue;
            }
            if stops.iter().any(|stop| !stop.is_condemned() || !has_source) {
                // The command refuses a copy that is behind another, since no head may fall.
                let rank = |node: &&Node| {
                    copy(**node).map(|copy| (copy.head.applied, !copy.is_damaged, copy.mistake == 0))
                };
                let chosen = *holders.iter().max_by_key(rank).expect("a shard has holders");
                let is_sound = |&node: &Node| serves(node) && copy(node).is_some_and(|it| it.mistake == 0);
                if is_unrepeatable(chosen) && holders.iter().any(is_sound) {
                    self.world.count("run: an operator chose an unrepeatable copy over a sound one");
                }
                self.world.count("run: an operator chose a copy");
                self.world.inject(Fault::Overrule(chosen, group_number(group)));
            }
        }
    }

    fn wait(&mut self, what: &str, obstacle: impl Fn(&World) -> Option<String>) {
        let limit = Limit::from_now(self.world);
        while let Some(obstacle) = obstacle(self.world) {
            assert!(limit.allows(self.world), "no {what}: {obstacle}");
            self.pass_time();
        }
    }

    /// Each of these regions commits to every group, and then reads it, unless the group is excused.
    /// Says whether all did.
    fn serve(&mut self, regions: RegionSet, excused: impl Fn(&World, GroupId) -> bool) -> bool {
        let limit = Limit::from_now(self.world);
        let mut open = Vec::new();
        for (group, region) in
            self.groups.iter().flat_map(|group| regions.iter().map(move |region| (*group, region)))
        {
            self.last_value += 1;
            let ask = match self.only_reads {
                true => READ_ALL,
                false => Ask::Commit(Write { keys: Keys(1), value: self.last_value }, 0),
            };
            open.push(Request { node: self.world.node_for(self.world.shard_of(group), region), group, ask });
        }
        open.iter().for_each(|request| self.world.request(*request));
        let mut all_served = true;
        while let Some(&Request { node, group, ask }) = open.first() {
            if excused(self.world, group) {
                open.retain(|request| request.group != group);
                all_served = false;
                continue;
            }
            assert!(
                limit.allows(self.world),
                "no progress: {ask:?} at {node}, in group {}",
                group_number(group)
            );
            self.pass_time();
            for reply in mem::take(&mut self.world.replies) {
                let Some(index) = open.iter().position(|request| *request == reply.request) else { continue };
                match reply.answer {
                    Some(Answer::Readable) => drop(open.swap_remove(index)),
                    answer => {
                        if let Some(Answer::Decided(_)) = answer {
                            open[index].ask = READ_ALL;
                        }
                        self.world.request(open[index]);
                    }
                }
            }
        }
        all_served
    }
}

fn unsettled(world: &World, regions: RegionSet) -> Option<String> {
    let mut all = world.shards().flat_map(|shard| regions.iter().map(move |region| (shard, region)));
    let (shard, region) = all.find(|(shard, region)| !world.is_settled(*shard, *region))?;
    let node = world.node_for(shard, region);
    let replicas = world.report(node).map(|report| report.replicas).unwrap_or_default();
    let report = replicas.into_iter().find(|report| report.shard == shard);
    Some(format!(
        "{node} does not have {shard:?}: {:?}",
        report.map(|report| (report.status, report.waiting_for))
    ))
}

/// A replica in one of these regions that is still recovering, although those of the others are in good standing.
fn held_up(world: &World, regions: RegionSet) -> Option<String> {
    world.shards().find_map(|shard| {
        let status = |node: Node| world.host(node)?.status(shard);
        let mut nodes = regions.iter().map(|region| world.node_for(shard, region));
        let mut out = nodes.by_ref().filter(|&node| status(node) != Some(ReplicaStatus::Good));
        let node = out.next().filter(|_| out.next().is_none())?;
        let report = world.report(node)?.replicas.into_iter().find(|report| report.shard == shard)?;
        // A move needs all four peers, and it leaves no group behind that the old node may have the last copy of.
        let is_moving = world.host(node)?.replica(shard)?.occupant.is_some_and(|it| it.node != node.id());
        let lacks = |&group: &GroupId| {
            world.shard_of(group) == shard && is_lost(world, group, regions.without(node.region()))
        };
        let why = report.waiting_for.filter(|why| !why.starts_with("a move needs"))?;
        (!(is_moving && world.oracle.logs.keys().any(lacks)))
            .then(|| format!("{node} waits in {shard:?} for {why}"))
    })
}

/// The nodes of these regions whose disks count for the group: those that the map names, and those that they are yet to
/// take the replica from.
fn keepers(world: &World, group: GroupId, regions: RegionSet) -> Vec<Node> {
    let shard = world.shard_of(group);
    let counts = |&node: &Node| {
        let status = world.host(node).and_then(|host| host.status(shard));
        world.node_for(shard, node.region()) == node || status == Some(ReplicaStatus::Good)
    };
    ((world.mapped() | world.last_holders()) & Nodes::of_regions(regions)).iter().filter(counts).collect()
}

/// Whether the sources have the chosen entry of every slot that the node has not applied: in a log, or else in the vote of
/// the highest ballot.
fn can_catch_up(world: &World, group: GroupId, node: Node, sources: &[Node], votes_count: bool) -> bool {
    let copies = || sources.iter().filter_map(|&source| world.disk(source).groups.get(&group));
    // No link joins a move's source to its target, and the target gives no promise that could carry its votes (bug 3065).
    let target = world.node_for(world.shard_of(group), node.region());
    let voters = || sources.iter().filter(|&&source| source == node || source != target);
    let voted = || voters().filter_map(|&source| world.disk(source).groups.get(&group));
    let entries = world.oracle.logs.get(&group).into_iter().flat_map(|log| &log.entries);
    (1..).map(Slot).zip(entries).skip(world.disk(node).applied(group).0 as usize).all(
        |(slot, (chosen, _))| {
            let votes =
                voted().flat_map(|copy| copy.undecided()).filter(|vote| vote.slot == slot && votes_count);
            copies().any(|copy| copy.has_logged(slot))
                || votes.max_by_key(|vote| vote.ballot).is_some_and(|vote| vote.entry == *chosen)
        },
    )
}

/// Whether the disks of these regions lack a readable state of the group, or an entry that was chosen after it. Damage is
/// planted without limit, so that happens now and then. Every other group must be served, and so must the rest of the shard.
fn is_lost(world: &World, group: GroupId, regions: RegionSet) -> bool {
    let keepers = keepers(world, group, regions);
    world.oracle.damaged.contains(&group)
        && !keepers.iter().any(|&node| {
            !world.disk(node).is_damaged(group) && can_catch_up(world, group, node, &keepers, true)
        })
}

fn gap(world: &World) -> Option<String> {
    world.mapped().iter().find_map(|node| {
        let mut replicas = world.report(node)?.replicas.into_iter();
        let replica = replicas.find(|replica| {
            world.node_for(replica.shard, node.region()) == node
                && replica.gapless.count() < world.quorum().peers()
        })?;
        Some(format!("{node} has a gap in {:?}", replica.shard))
    })
}

/// A penalty may take a minute to serve, and a short lease may end before its pong arrives.
fn unleased(world: &World) -> Option<String> {
    let settings = &world.setup.settings;
    let reports: Vec<_> =
        world.mapped().iter().filter_map(|node| Some((node, world.report(node)?))).collect();
    let penalty = reports.iter().flat_map(|(_, report)| &report.links).any(|link| link.grants_suspended);
    if penalty || settings.lease_policy == LeasePolicy::None || settings.lease < Settings::default().lease {
        return None;
    }
    let lacks_one = |report: &Report| {
        report.replicas.iter().any(|replica| replica.status == ReplicaStatus::Good && !replica.leased)
    };
    reports.iter().find(|(_, report)| lacks_one(report)).map(|(node, _)| format!("{node} has none"))
}

fn behind(world: &World, groups: &[GroupId]) -> Option<String> {
    let holders =
        |group: GroupId| world.quorum().each(|region| (group, world.node_for(world.shard_of(group), region)));
    let is_behind =
        |(group, node): &(GroupId, Node)| world.disk(*node).applied(*group) < world.oracle.end(*group);
    let left = groups.iter().copied().filter(|&group| !is_lost(world, group, world.quorum().all()));
    let (group, node) = left.flat_map(holders).find(is_behind)?;
    Some(format!("{node} is behind in group {}", group_number(group)))
}

fn stopped(world: &World, groups: &[GroupId]) -> Option<String> {
    // A superseded copy is never repaired, and it stays for as long as its successor lacks a group.
    let is_kept = |node: Node, host: &Host, shard: Shard| {
        let successor = world.host(world.node_for(shard, node.region())).and_then(|it| it.replica(shard));
        host.status(shard) == Some(ReplicaStatus::Superseded) && successor.is_some_and(|it| it.has_damage)
    };
    let has_stopped = |node: Node, host: &Host| {
        groups.iter().any(|&group| host.stop(group).is_some() && !is_kept(node, host, world.shard_of(group)))
    };
    let node =
        world.mapped().iter().find(|&node| world.host(node).is_some_and(|host| has_stopped(node, host)))?;
    Some(format!("{node} has stopped a group"))
}

/// Every group has just been written, so a difference cannot have gone unnoticed.
fn different(world: &World, groups: &[GroupId]) -> Option<String> {
    let is_split = |group: &&GroupId| {
        let copy = |region| world.disk(world.node_for(world.shard_of(**group), region)).groups.get(group);
        world
            .quorum()
            .each(|region| copy(region).map(|copy| copy.mistake))
            .windows(2)
            .any(|pair| pair[0] != pair[1])
    };
    Some(format!("the replicas of group {} differ", group_number(*groups.iter().find(is_split)?)))
}

fn busy(world: &World) -> Option<String> {
    if world.now() < world.last_busy + SILENCE {
        return Some("a disk or a bulk lane has work".into());
    }
    world.mapped().iter().find_map(|node| {
        let report = world.report(node)?;
        let states = [
            ("stale groups", report.replicas.iter().any(|replica| replica.stale_groups > 0)),
            ("busy groups", report.busy_groups > 0),
            ("too many groups in memory", report.groups_in_memory > world.setup.settings.cached_groups),
        ];
        states.iter().find(|(_, holds)| *holds).map(|(state, _)| format!("{node} has {state}"))
    })
}
