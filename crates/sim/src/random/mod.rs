//! One random run: users and faults, then healing, all drawn from a seed.

pub(crate) mod draw;
mod episode;
mod heal;
pub(crate) mod plan;
mod reboots;
mod users;

use std::collections::BTreeMap;
use std::mem;
use std::panic::{self, AssertUnwindSafe};

use quorate_protocol::{Quorum, Shard};

use self::draw::Draw;
use self::episode::Episode;
pub use self::plan::Plan;
use self::users::Users;
use crate::names::{Node, Nodes};
use crate::world::{Cue, Fault, Micros, World};

/// How a run ended.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The promise that was broken, or the protocol's own assertion that failed.
    pub failure: Option<String>,
    /// How often each path was taken.
    pub counts: BTreeMap<String, u64>,
    /// Everything that happened, if the run was traced.
    pub trace: Vec<String>,
}

impl Plan {
    /// Runs the plan from start to end. A broken promise is caught, and returned in the outcome.
    pub fn run(&self, trace: bool) -> Outcome {
        let mut world = World::new(self.setup.clone(), trace);
        let result = panic::catch_unwind(AssertUnwindSafe(|| {
            let mut users = Users::new(self);
            Storm { world: &mut world, waiting: self.episodes.clone(), due: self.flaws() }
                .blow(self, &mut users);
            heal::heal(&mut world, self, users.last_value);
            world.counts()
        }));
        let trace = world.trace.unwrap_or_default();
        match result {
            Ok(counts) => Outcome { failure: None, counts, trace },
            Err(panic) => {
                Outcome { failure: Some(crate::panic_message(&*panic)), counts: BTreeMap::new(), trace }
            }
        }
    }

    fn quorum(&self) -> Quorum {
        self.setup.settings.quorum
    }

    fn founder(&self, random: &mut fastrand::Rng) -> Node {
        Node::new(random.region(self.quorum()), random.usize(..self.setup.nodes))
    }

    /// The faults that strike one copy of one group. They are drawn apart from the episodes.
    fn flaws(&self) -> BTreeMap<Micros, Vec<Fault>> {
        if self.quorum() == Quorum::ONE {
            // Nothing could notice or repair them.
            return BTreeMap::new();
        }
        self.mistakes()
            .into_iter()
            .chain(self.glitches())
            .chain(self.bad_blocks())
            .chain(self.far_votes())
            .chain(self.standstills())
            .chain(self.reboots())
            .collect()
    }

    /// A machine and its clock stand still once or twice. Often its packets are held up or lost
    /// meanwhile, and often the reads come through a gateway.
    fn standstills(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = fastrand::Rng::with_seed(self.setup.seed.rotate_left(23));
        let (mut faults, mut at) = (BTreeMap::new(), 0);
        for _ in 0..if self.has_standstills { random.u8(1..3) } else { 0 } {
            let node = self.founder(&mut random);
            let (one, stamp) = (Nodes::from(node), Fault::Stamp(random.one_of(&[0, 0, 50, 500, 1000])));
            at += random.u64(1..=self.length / 3 + 1);
            let cut = random.bool().then_some(Fault::Isolate(one));
            faults.insert(at, [stamp, Fault::Freeze(node)].into_iter().chain(cut).collect());
            at += random.u64(1..=self.length * 2 / 3 + 1);
            let lost = random.bool().then_some(Fault::Reset(one, !one));
            faults.insert(at, lost.into_iter().chain([Fault::Resume(one)]).collect());
            at += random.span(100, 1_000_000);
            faults.extend(cut.map(|_| (at, vec![Fault::Join(one, Nodes::ALL)])));
        }
        faults
    }

    /// In one run of twenty, flipped bits make a few nodes vote far beyond the end of a log.
    fn far_votes(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = fastrand::Rng::with_seed(self.setup.seed.rotate_left(17));
        let count = if random.u8(..20) == 0 { random.usize(1..4) } else { 0 };
        let mut far_vote = |_| {
            let node = self.founder(&mut random);
            (random.u64(..=self.length), vec![Fault::Misvote(node, 1 << random.u8(14..64))])
        };
        (0..count).map(&mut far_vote).collect()
    }

    /// In one run of six, a node makes a mistake that it would not make again, and is restarted before, during or after
    /// its repair.
    fn glitches(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = fastrand::Rng::with_seed(self.setup.seed.rotate_left(11));
        if random.u8(..6) != 0 {
            return BTreeMap::new();
        }
        let node = self.founder(&mut random).into();
        let mut at = random.u64(..=self.length / 2);
        let mut faults = BTreeMap::from([(at, vec![Fault::Glitch(node)])]);
        for _ in 0..random.u8(1..3) {
            at += random.u64(1..4_000_000);
            faults.insert(at, vec![Fault::Crash(node), Fault::Start(node)]);
        }
        faults
    }

    /// In one run of three, bad blocks turn up several times, at up to three nodes at once.
    fn bad_blocks(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = fastrand::Rng::with_seed(self.setup.seed.rotate_left(3));
        let count = if random.u8(..3) == 0 { random.usize(1..7) } else { 0 };
        let mut bad_block = |_| {
            let (at, group, nodes) = (random.u64(..=self.length), random.u8(..self.groups), random.u8(1..4));
            let mut node = || self.founder(&mut random);
            (at, (0..nodes).map(|_| Fault::Damage(node().into(), group)).collect())
        };
        let mut all: BTreeMap<_, _> = (0..count).map(&mut bad_block).collect();
        // In some of those, most copies of a group go at once, just after the logs.
        if count > 0 && random.u8(..4) == 0 {
            let spared: Nodes =
                (0..random.usize(..3)).map(|_| Node::new(random.region(self.quorum()), 0)).collect();
            let faults = vec![
                Fault::Trim(Nodes::ALL, random.usize(..2)),
                Fault::Damage(!spared & Nodes::of_regions(self.quorum().all()), random.u8(..self.groups)),
            ];
            all.insert(random.u64(..=self.length), faults);
        }
        // Half of the errors pass, before, during or after a repair. A crash may bring the mark back.
        for (at, faults) in all.clone() {
            for fault in faults {
                if let Fault::Damage(nodes, group) = fault
                    && random.bool()
                {
                    let nodes = nodes.iter().filter(|_| random.u8(..4) > 0).collect();
                    let mended = at + random.u64(1..3_000_000);
                    all.entry(mended).or_default().push(Fault::Mend(nodes, group));
                    if random.u8(..4) == 0 {
                        let nodes = nodes & Nodes::of_regions(random.regions(self.quorum()));
                        let again = [Fault::Crash(nodes), Fault::Start(nodes), Fault::Damage(nodes, group)];
                        all.entry(mended + random.u64(1..1_000_000)).or_default().extend(again);
                    }
                }
            }
        }
        all
    }

    /// In one run of four, a few nodes each execute a transaction wrongly.
    fn mistakes(&self) -> BTreeMap<Micros, Vec<Fault>> {
        let mut random = fastrand::Rng::with_seed(self.setup.seed.rotate_left(2));
        let count = if random.u8(..4) == 0 { random.usize(1..4) } else { 0 };
        let mut mistake = |_| {
            let node = self.founder(&mut random);
            (random.u64(..=self.length), vec![Fault::Misapply([node].into_iter().collect())])
        };
        (0..count).map(&mut mistake).collect()
    }

    /// Drops episodes, and then time, for as long as the same promise is broken.
    pub fn shrink(mut self) -> Plan {
        let promise = |plan: &Plan| Some(plan.run(false).failure?.split(':').next()?.to_owned());
        let Some(broken) = promise(&self) else { return self };
        loop {
            let without = |index| {
                let mut plan = self.clone();
                plan.episodes.remove(index);
                plan
            };
            let shorter = (1..8).map(|eighths| Plan { length: self.length * eighths / 8, ..self.clone() });
            let mut smaller =
                (0..self.episodes.len()).map(without).chain(shorter.filter(|_| self.length > 0));
            match smaller.find(|plan| promise(plan).as_ref() == Some(&broken)) {
                Some(plan) => self = plan,
                None => return self,
            }
        }
    }
}

/// The part of a run in which things go wrong.
struct Storm<'a> {
    world: &'a mut World,
    waiting: Vec<Episode>,
    /// The faults of episodes that have begun.
    due: BTreeMap<Micros, Vec<Fault>>,
}

impl Storm<'_> {
    fn blow(&mut self, plan: &Plan, users: &mut Users) {
        while self.world.now() < plan.length {
            let timed =
                self.waiting.iter().filter(|episode| episode.cue.is_none()).map(|episode| episode.after);
            let faults = self.due.keys().next().copied();
            let limit = timed.chain(faults).fold(users.next_due().min(plan.length), Micros::min);
            while self.world.cues.is_empty() && self.world.replies.is_empty() && self.world.step(limit) {}
            self.begin(None);
            for (cue, node, group) in mem::take(&mut self.world.cues) {
                self.begin(Some((cue, node)));
                users.cued(self.world, cue, group);
            }
            while let Some(faults) = self.due.first_entry().filter(|faults| *faults.key() <= self.world.now())
            {
                for fault in faults.remove() {
                    let is_barred = matches!(fault, Fault::Move(shard, to) if !self.world.may_move(Shard(shard), to.region()));
                    if !is_barred && self.world.inject(fault) {
                        users.saw(self.world, fault);
                    }
                }
            }
            users.act(self.world);
        }
    }

    fn begin(&mut self, cue: Option<(Cue, Node)>) {
        let now = self.world.now();
        let ready = |episode: &mut Episode| episode.after <= now && episode.cue == cue.map(|(cue, _)| cue);
        for episode in self.waiting.extract_if(.., ready) {
            for (delay, fault) in episode.faults(self.world, cue.map(|(_, node)| node)) {
                self.due.entry(now + delay).or_default().push(fault);
            }
        }
    }
}
