//! Real hosts, and everything around them: time, machines, the network and clients.
//!
//! Nothing here decides to inject a fault or to send a request. Scripts and random runs do.

mod clients;
mod closes;
mod cue;
mod faults;
mod lag;
mod machine;
mod network;
mod placement;
mod standstill;
mod storage;
mod time;

use std::collections::BTreeMap;
use std::fmt;

use quorate_protocol::{
    Done, GroupId, Job, LinkState, NodeId, Notice, PerRegion, Quorum, ReplicaRecord, Settings, Shard, Slot,
    Stop,
};

pub use self::clients::{Ask, Reply, Request};
pub use self::cue::Cue;
pub use self::faults::Fault;
use self::machine::Machine;
use self::network::Network;
use self::placement::Placement;
use self::storage::Stage;
use self::time::Agenda;
pub use self::time::{MILLIS, Micros, Pace, SECOND};
use crate::disk::{Group, Image};
use crate::names::{Node, Nodes};
use crate::oracle::Oracle;

/// How often nodes dial their peers, time out silent links, and look at the shard map.
const HOUSEKEEPING_EVERY: Micros = 100 * MILLIS;

/// How old the readings are that a gateway stamps its reads with.
pub const USUAL_STAMP_AGE: Micros = 550 * MILLIS;

/// What is fixed for a whole run.
#[derive(Clone, Debug)]
pub struct Setup {
    pub settings: Settings,
    /// Founding nodes in each region.
    pub nodes: usize,
    pub pace: Pace,
    pub rows_per_page: usize,
    /// A session whose messages are this overdue is reset.
    pub link_timeout: Micros,
    /// Every replica says that its transactions keep losing, so that leaders give turns.
    pub conflicts: bool,
    /// Until then, hosts are told at random how full their links are, and every clogged lane crawls.
    pub strained_until: Micros,
    /// Until then, nodes close times at random.
    pub closes_until: Micros,
    /// Whether clients ask for that all the time. Otherwise they seldom do, and nodes also do it in the background.
    pub closes_often: bool,
    /// Whether those times are far ahead of the date, so that each must be reserved. Nodes then also ask for bounds on the floors.
    pub closes_early: bool,
    /// Whether they have otherwise just passed.
    pub closes_the_past: bool,
    /// Whether they are closed only for reads of single groups, so that no bar and no census helps those.
    pub closes_single_groups: bool,
    /// Of these nodes' processes, one in so many is never told the date, and so behaves as if the cluster had not been upgraded.
    pub undated: (Nodes, u32),
    /// How old the reading is that reads are stamped with. With zero they are those of direct callers, who stamp nothing.
    pub stamp_age: Micros,
    /// The nodes whose disks make forecasts. The others decline, as a real one does that is short of memory.
    pub forecasters: Nodes,
    pub seed: u64,
}

enum Event {
    Housekeeping,
    /// Something may be due on the way from the first node to the second.
    Arrival(Node, Node),
    /// For one life of a node's process. It is dropped if that has ended, and waits while it is paused.
    Local(Node, u32, Local),
}

enum Local {
    Tick,
    LinkUp(Node, u32),
    LinkDown(Node, u32),
    Writer(Stage),
    /// A job, and the step at which the host asked for it.
    Run(Box<Job>, u64),
    Done(Box<Done>),
    Request(Request),
    Close(closes::Close),
    Survey(closes::Survey),
}

pub struct World {
    pub setup: Setup,
    pub oracle: Oracle,
    /// The slot of each log's last write, in the last rounds of housekeeping.
    earlier_ends: std::collections::VecDeque<(Micros, Vec<(GroupId, quorate_protocol::Slot)>)>,
    /// Answers, until whoever drives the world takes them.
    pub replies: Vec<Reply>,
    /// The same for cues, each with its node and, if it has one, its group.
    pub cues: Vec<(Cue, Node, Option<GroupId>)>,
    pub trace: Option<Vec<String>>,
    /// When a disk or a bulk lane last had work.
    pub last_busy: Micros,
    /// When a node last asked for a summary or an inventory.
    pub last_list_request: Micros,
    /// The number of the last order that an operator has given.
    pub last_order: Option<u64>,
    agenda: Agenda<Event>,
    random: fastrand::Rng,
    nodes: Nodes,
    machines: Vec<Machine>,
    network: Network,
    /// The shard map, and who really has each replica.
    placements: Vec<PerRegion<Placement>>,
    next_ticket: u64,
    /// Paths taken, by the world and by processes that have ended.
    counts: BTreeMap<String, u64>,
}

impl World {
    pub fn new(setup: Setup, trace: bool) -> World {
        let founder = |shard: u16, region| Node::new(region, usize::from(shard) % setup.nodes);
        let rows = (0..setup.settings.shards)
            .map(|shard| setup.settings.quorum.each(|region| founder(shard, region)));
        let rows: Vec<PerRegion<Node>> = rows.collect();
        let mut world = World {
            oracle: Oracle::default(),
            earlier_ends: Default::default(),
            replies: Vec::new(),
            cues: Vec::new(),
            trace: trace.then(Vec::new),
            last_busy: 0,
            last_list_request: 0,
            last_order: None,
            agenda: Agenda::default(),
            random: fastrand::Rng::with_seed(setup.seed),
            nodes: Nodes::of_regions(setup.settings.quorum.all()),
            machines: Vec::new(),
            network: Network::new(),
            placements: rows.iter().map(|row| row.map(Placement::founding)).collect(),
            next_ticket: 0,
            counts: BTreeMap::new(),
            setup,
        };
        for node in Nodes::ALL.iter() {
            let held = (0..).map(Shard).zip(&rows).filter(|(_, row)| row.contains(&node));
            let replicas =
                held.map(|(shard, row)| (shard, ReplicaRecord::founding(row.map(Node::id)))).collect();
            let random =
                if world.nodes().contains(node) { &mut world.random } else { &mut world.random.clone() };
            let clock = world.setup.pace.clock(random);
            world.machines.push(Machine::new(
                node,
                Image { replicas, ..Image::default() },
                clock,
                &world.setup,
            ));
        }
        world.mapped().iter().for_each(|node| world.start(node));
        world.agenda.add(0, Event::Housekeeping);
        world
    }

    pub fn quorum(&self) -> Quorum {
        self.setup.settings.quorum
    }

    /// The machines of the cluster's regions. The others never run.
    pub fn nodes(&self) -> Nodes {
        self.nodes
    }

    pub fn now(&self) -> Micros {
        self.agenda.now
    }

    /// Handles the next event, unless it comes after `limit`, in which case time moves there.
    pub fn step(&mut self, limit: Micros) -> bool {
        let Some(event) = self.agenda.next(limit) else { return false };
        match event {
            Event::Housekeeping => self.housekeeping(),
            Event::Arrival(from, to) => self.deliver(from, to),
            Event::Local(node, life, local) => self.handle(node, life, local),
        }
        true
    }

    fn housekeeping(&mut self) {
        self.follow_map();
        self.strain_at_random();
        self.close_at_random();
        self.tend_links();
        self.report_damage();
        self.check_timeouts();
        self.check_lags();
        self.agenda.add(HOUSEKEEPING_EVERY, Event::Housekeeping);
    }

    fn strain_at_random(&mut self) {
        if self.setup.strained_until == 0 {
            return;
        }
        for node in self.awake().iter() {
            let drawn = [LinkState::Free, LinkState::Busy, LinkState::Full].get(self.random.usize(..12));
            let state = if self.now() < self.setup.strained_until { drawn } else { Some(&LinkState::Free) };
            state.into_iter().for_each(|&state| self.set_link_state(node.into(), state));
            if state.is_some() {
                let is_saturated = self.now() < self.setup.strained_until && self.random.bool();
                self.process(node).host.set_saturated(is_saturated);
            }
        }
    }

    /// How often each path was taken, by all processes so far.
    pub fn counts(&self) -> BTreeMap<String, u64> {
        let mut counts = self.counts.clone();
        for report in Nodes::ALL.iter().filter_map(|node| self.report(node)) {
            add_counts(&mut counts, report.events);
        }
        counts
    }

    pub fn count(&mut self, path: &str) {
        *self.counts.entry(path.into()).or_default() += 1;
    }

    fn note(&mut self, line: fmt::Arguments<'_>) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{:9.3} {line}", self.agenda.now as f64 / MILLIS as f64));
        }
    }

    fn vary(&mut self, usual: Micros) -> Micros {
        self.setup.pace.vary(usual, &mut self.random)
    }

    fn noticed(&mut self, node: Node, notice: Notice) {
        self.note(format_args!("{node} notes {notice:?}"));
        // An operator may overrule any copy, so only the replicas' own rulings are judged.
        if let Notice::Stop { group, stop: Some(stop @ (Stop::Undecided(_) | Stop::Outvoted(..))) } = notice {
            // An order that lapses leaves the group stopped where it was already, until the copies have been compared.
            // And a replica that needs a peer's state takes that peer's stop with it.
            let end = self.oracle.logs.get(&group).map_or(Slot(0), |log| Slot(log.end().0));
            let needs_state = self.disk(node).applied(group) < end || self.disk(node).is_damaged(group);
            let has_lapsed = matches!(stop, Stop::Undecided(_))
                && self.oracle.overruled.contains(&group)
                && (needs_state || self.process(node).stopped.contains(&group));
            let is_at_fault = has_lapsed || self.oracle.misapplied.contains(&group);
            assert!(is_at_fault, "repair: {node} stops a group that no replica has executed wrongly");
        }
        match notice {
            Notice::Stop { group, stop: Some(Stop::Overruled(..) | Stop::Undecided(_)) } => {
                _ = self.process(node).stopped.insert(group)
            }
            Notice::Stop { group, stop: None } => _ = self.process(node).stopped.remove(&group),
            Notice::ClockStood(_) => self.notice_standstill(node),
            _ => {}
        }
        if let Notice::Stop { group, stop: Some(Stop::Outvoted(..)) } = notice {
            // An install may have put a right copy in the place of the one that was judged.
            let is_right = |copy: &Group| copy.mistake == 0 && copy.installed == Slot(0);
            assert!(
                !self.disk(node).groups.get(&group).is_some_and(is_right),
                "repair: {node} was right, and is outvoted"
            );
        }
        if let Notice::Health { healthy: false, .. } | Notice::GrantsSuspended { .. } = notice {
            self.cues.push((Cue::Suspects, node, None));
        }
    }

    fn ids(&self, shard: Shard) -> PerRegion<NodeId> {
        self.quorum().each(|region| self.node_for(shard, region).id())
    }
}

pub fn add_counts(total: &mut BTreeMap<String, u64>, more: BTreeMap<String, u64>) {
    more.into_iter().for_each(|(name, count)| *total.entry(name).or_default() += count);
}
