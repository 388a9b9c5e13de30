//! Written schedules, on the same world and under the same checks as random runs, with nothing left to
//! chance.
//!
//! A script's commands are those below, and every [`Fault`]. Time passes only where a command says
//! so. Answers are printed when they come; with the tag `[timed]`, so is how long they took.

mod shake;

use std::error::Error;
use std::fmt::Write as _;
use std::time::Duration;
use std::{mem, panic};

use goldenscript::Context;
use quorate_protocol::{
    Answer, Footprint, Freshness, GroupId, Head, Host, LeasePolicy, ReplicaStatus, Settings, Shard, Slot,
    Stop, Tenant,
};

pub use self::shake::Shaken;
use crate::disk::WRONG;
use crate::names::{self, Node, Nodes, letters};
use crate::rows::{Keys, Rows, Write};
use crate::world::{
    Ask, Cue, Fault, MILLIS, Micros, Pace, Reply, Request, SECOND, Setup, USUAL_STAMP_AGE, World,
};

/// A command that waits for something gives up after this long.
const LIMIT: Micros = 60 * SECOND;
/// Quicker than any round trip between regions.
const LOCAL: Micros = 10 * MILLIS;

/// One line of a script.
#[derive(goldenscript::Command)]
pub enum Command {
    /// Creates a cluster with these settings, and lets it idle until it has its leases.
    Cluster(#[arg(optional)] Vec<(String, String)>),
    /// Turns to another group than number 0.
    Group(u8),
    /// Commits, and waits for the answer.
    Write(Node, Vec<(Keys, u32)>),
    /// Commits, and does not wait for the answer.
    Send(Node, Vec<(Keys, u32)>),
    /// Commits a transaction that needs a long apply, and does not wait for the answer.
    SendExpensive(Node, Vec<(Keys, u32)>),
    /// A current read, which waits for the answer.
    Read(Node, Keys),
    /// Makes a current read, and does not wait for the answer.
    Ask(Node, Keys),
    /// Reads as a transaction that means to write does, and waits for the answer.
    ReadForUpdate(Node, Keys),
    /// The same, but it does not wait for the answer.
    AskForUpdate(Node, Keys),
    /// A backup's read, which waits for the answer.
    Survey(Node, Keys),
    /// A current read for a client of another region, which waits for the answer.
    Visit(Node, Keys),
    /// A provisional read, which waits for the answer.
    ReadProvisionally(Node, Keys),
    /// A snapshot read, which waits for the answer.
    Glance(Node, Keys),
    /// Prints what the node's disk shows now, without asking the protocol.
    Snapshot(Node, Keys),
    /// A transaction of the node's that writes these keys has lost to another.
    Conflict(Node, Keys),
    /// Asks for the turns in which to make these writes, and does not wait for them.
    TakeTurn(Node, Vec<(Keys, u32)>),
    /// Gives those up.
    LeaveTurn(Node, Vec<(Keys, u32)>),
    /// The readers read and the writers write, every so many milliseconds. Only failures are printed.
    Load {
        #[arg(key, optional)]
        readers: Nodes,
        #[arg(key, optional)]
        writers: Nodes,
        #[arg(key)]
        rounds: u32,
        #[arg(key)]
        every: u64,
        /// Whether the readers read what the writers write.
        #[arg(key, optional)]
        overlap: bool,
    },
    /// Closes a time in the group's shard, and waits until it is closed.
    Close(Node, u64),
    /// The same, but it does not wait.
    BeginClose(Node, u64),
    /// Closes it only for reads of single groups, and waits for that.
    CloseToFence(Node, u64),
    /// Learns a bound on all floors, as a query does beside an absent region, and waits for that.
    Bound(Node),
    /// Reads all keys at a time that the node has closed, and waits for the answer.
    ReadAt(Node, u64),
    /// Lets milliseconds pass.
    Run(u64),
    /// Lets time pass until one of these nodes gives that cue.
    Until(Nodes, Cue),
    /// Lets time pass until every request has its answer.
    Answers,
    /// The group's log, as far as anybody has applied it.
    Log,
    /// Who leads the group and who reads it.
    Roles,
    /// Prints the status of each node's replica of the group's shard.
    Status(Nodes),
    /// Whether each node's copy of the group is right, whether it serves it, and what it has kept aside.
    Copies(Nodes),
    /// Whether each node would answer a snapshot read of the group, and says that it has all of the shard's groups.
    Offers(Nodes),
    /// Which of these nodes know that a peer has applied more of the group, and so would not pace its long applies.
    Outpaced(Nodes),
    /// Which of these nodes know that their copies lag by at most so many milliseconds.
    Within(Nodes, u64),
    /// At which of these nodes a query of that project, without an ancestor, would wait for the group.
    Awaited(Nodes, u8),
    /// Which of these nodes know that the group has no majority in reach.
    CutOff(Nodes),
    /// Which of these nodes tell their gateways that they are well.
    Well(Nodes),
    /// Which of these nodes tell their gateways that they are behind in some shard.
    Behind(Nodes),
    /// At which of these nodes a durable counter would vouch, since too few peers answer.
    Lacking(Nodes),
    /// Which of these nodes keep their logs for a peer that is away or behind.
    Keeping(Nodes),
    /// The regions that have confirmed to this node that they follow the last order.
    Confirmed(Node),
    /// How often these paths have been taken.
    Count(Vec<String>),
    /// Any other line is a [`Fault`].
    #[command(other)]
    Fault(goldenscript::Command),
}

/// Plays a script exactly as it is written.
#[derive(Default)]
pub struct Script {
    stage: Option<Stage>,
}

struct Stage {
    world: World,
    group: GroupId,
    limit: Micros,
    unanswered: usize,
    /// `Load` numbers its values from here.
    next_value: u32,
    replies: Vec<(Reply, String)>,
}

impl Script {
    /// The script with the output that it gives now, or else the promise that it sees broken.
    pub fn play(text: &str) -> Result<String, String> {
        match panic::catch_unwind(|| goldenscript::generate(&mut Script::default(), text)) {
            Ok(played) => played.map_err(|error| format!("script: {error}")),
            Err(panic) => Err(crate::panic_message(&*panic)),
        }
    }
}

impl goldenscript::Runner for Script {
    type Command = Command;

    fn run(&mut self, command: &Command, context: &Context) -> Result<String, Box<dyn Error>> {
        if let Command::Cluster(options) = command {
            self.stage = Some(Stage::new(setup(options, None)?, LIMIT, true));
            return Ok(String::new());
        }
        let stage = self.stage.as_mut().ok_or("a script begins with `cluster`")?;
        let mut output = stage.run(command)?;
        for (Reply { took, .. }, line) in stage.replies.drain(..) {
            let time = context
                .tags
                .contains("timed")
                .then(|| format!(" (about {} ms)", (took + 5000) / 10_000 * 10));
            writeln!(output, "{line}{}", time.unwrap_or_default())?;
        }
        if context.tags.contains("trace") {
            output += &stage.world.trace.replace(Vec::new()).unwrap_or_default().join("\n");
        }
        Ok(output)
    }

    fn start_command(&mut self, _: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        self.stage.iter_mut().flat_map(|stage| &mut stage.world.trace).for_each(Vec::clear);
        Ok(String::new())
    }
}

fn setup(options: &[(String, String)], base: Option<Settings>) -> Result<Setup, Box<dyn Error>> {
    let mut settings = Settings { shards: 1, ..base.unwrap_or_default() };
    let (mut forecasters, mut undated) = (Nodes::ALL, Nodes::default());
    for (name, value) in options {
        match (name.as_str(), value.as_str()) {
            ("readers", "all") => settings.lease_policy = LeasePolicy::All,
            ("readers", "none") => settings.lease_policy = LeasePolicy::None,
            ("trusts_own_clock", _) => settings.trusts_own_clock = value.parse()?,
            ("forecasts", "none") => forecasters = Nodes::default(),
            ("undated", _) => undated = value.parse()?,
            ("regions", _) => settings.quorum = value.parse::<usize>()?.try_into()?,
            ("shards", _) => settings.shards = value.parse()?,
            ("first_reads", _) => settings.first_reads = value.parse()?,
            ("ousted_groups", _) => settings.ousted_groups = value.parse()?,
            ("lease", _) => settings.lease = Duration::from_millis(value.parse()?),
            ("request_timeout", _) => settings.request_timeout = Duration::from_millis(value.parse()?),
            ("busy_groups", _) => settings.busy_groups = value.parse()?,
            ("cached_groups", _) => settings.cached_groups = value.parse()?,
            ("page", _) => settings.page = value.parse()?,
            ("pipeline", _) => settings.pipeline = value.parse()?,
            ("reach", _) => settings.reach = value.parse()?,
            ("batch", _) => settings.batch = value.parse()?,
            ("queue", _) => settings.queue = value.parse()?,
            ("large_entry", _) => settings.large_entry = value.parse()?,
            ("idle_ping_factor", _) => settings.idle_ping_factor = value.parse()?,
            ("held_bytes", _) => settings.held_bytes = value.parse()?,
            ("held_bytes_in_all", _) => settings.held_bytes_in_all = value.parse()?,
            ("catch_up_budget", _) => settings.catch_up_budget = value.parse()?,
            ("catch_up_window", _) => settings.catch_up_window = value.parse()?,
            ("compared_groups", _) => settings.compared_groups = value.parse()?,
            ("demand_window", _) => settings.demand_window = value.parse()?,
            _ => return Err(format!("there is no setting {name}={value}").into()),
        }
    }
    Ok(Setup {
        settings,
        nodes: 1,
        pace: Pace::steady(),
        rows_per_page: 2,
        link_timeout: 10 * LIMIT,
        conflicts: false,
        strained_until: 0,
        closes_until: 0,
        stamp_age: USUAL_STAMP_AGE,
        closes_often: false,
        closes_early: false,
        closes_the_past: false,
        closes_single_groups: false,
        undated: (undated, 1),
        forecasters,
        seed: 0,
    })
}

impl Stage {
    fn new(setup: Setup, limit: Micros, trace: bool) -> Stage {
        let world = World::new(setup, trace);
        let mut stage = Stage {
            world,
            group: names::group(0),
            limit,
            unanswered: 0,
            next_value: 1000,
            replies: Vec::new(),
        };
        stage.pass(2 * SECOND);
        stage
    }

    fn run(&mut self, command: &Command) -> Result<String, Box<dyn Error>> {
        match *command {
            Command::Cluster(_) => unreachable!("it makes a stage"),
            Command::Group(number) => self.group = names::group(number),
            Command::Write(node, ref writes) | Command::Send(node, ref writes) => {
                for &(keys, value) in writes {
                    self.request(
                        node,
                        Ask::Commit(Write { keys, value }, 0),
                        matches!(command, Command::Write(..)),
                    )?;
                }
            }
            Command::SendExpensive(node, ref writes) => {
                for &(keys, value) in writes {
                    self.request(node, Ask::Commit(Write { keys, value }, 1), false)?;
                }
            }
            Command::Read(node, keys) => self.request(node, Ask::Read(keys, Freshness::Current), true)?,
            Command::Survey(node, keys) => self.request(node, Ask::Read(keys, Freshness::Survey), true)?,
            Command::Visit(node, keys) => self.request(node, Ask::Read(keys, Freshness::Visiting), true)?,
            Command::Glance(node, keys) => self.request(node, Ask::Glance(keys), true)?,
            Command::ReadForUpdate(node, keys) => {
                self.request(node, Ask::Read(keys, Freshness::ForUpdate), true)?
            }
            Command::AskForUpdate(node, keys) => {
                self.request(node, Ask::Read(keys, Freshness::ForUpdate), false)?
            }
            Command::ReadProvisionally(node, keys) => {
                self.request(node, Ask::Read(keys, Freshness::Provisional), true)?
            }
            Command::Conflict(node, keys) => self.world.conflict(node, self.group, keys),
            Command::TakeTurn(node, ref writes) => {
                for &(keys, value) in writes {
                    self.request(node, Ask::Turn(Write { keys, value }), false)?;
                }
            }
            Command::LeaveTurn(node, ref writes) => {
                for &(keys, value) in writes {
                    self.world.leave_turn(node, self.group, Write { keys, value });
                }
            }
            Command::Ask(node, keys) => self.request(node, Ask::Read(keys, Freshness::Current), false)?,
            Command::Snapshot(node, keys) => {
                return Ok(format!("{node} has {}", self.value(node, self.group, keys, None)));
            }
            Command::Load { readers, writers, rounds, every, overlap } => {
                return self.load((readers, Keys(if overlap { 2 } else { 1 })), writers, rounds, every);
            }
            Command::Close(node, time) => {
                let (shard, began) = (self.world.shard_of(self.group), self.world.now());
                self.world.begin_close(node, shard, time);
                self.wait(|stage| {
                    stage.world.host(node).is_some_and(|it| it.lacks_only_a_census(shard, time))
                })?;
                let one = self.millis_since(began);
                self.wait(|stage| stage.world.host(node).is_some_and(|it| it.closed_until(shard) >= time))?;
                let all = self.millis_since(began);
                return Ok(format!(
                    "{node} closes {time} within {one} ms, and for all groups within {all} ms\n"
                ));
            }
            Command::BeginClose(node, time) => {
                self.world.begin_close(node, self.world.shard_of(self.group), time)
            }
            Command::CloseToFence(node, time) => {
                let (shard, began) = (self.world.shard_of(self.group), self.world.now());
                while !self.world.close_to_fence(node, shard, time, self.world.now() - began) {
                    (self.world.now() < began + 5 * SECOND).then_some(()).ok_or("it did not happen")?;
                    self.pass(5 * MILLIS);
                }
                return Ok(format!("{node} closes {time} within {} ms\n", self.millis_since(began)));
            }
            Command::Bound(node) => {
                let survey = self.world.survey(node, self.world.shard_of(self.group)).ok_or("it is down")?;
                for _ in 0..1000 {
                    if let Some(bound) = self.world.look_for_bound(node, survey).flatten() {
                        return Ok(format!("{node} finds no floor above {bound}\n"));
                    }
                    self.pass(5 * MILLIS);
                }
                return Err("it did not happen".into());
            }
            Command::ReadAt(node, time) => {
                self.request(node, Ask::Read(Keys::ALL, Freshness::Closed(time)), true)?
            }
            Command::Run(millis) => self.pass(millis * MILLIS),
            Command::Until(nodes, cue) => {
                self.wait(|stage| {
                    stage.world.cues.iter().any(|given| given.0 == cue && nodes.contains(given.1))
                })?;
            }
            Command::Answers => self.wait(|stage| stage.unanswered == 0)?,
            Command::Log => return Ok(self.log()),
            Command::Roles => return Ok(self.roles()),
            Command::Status(nodes) => return Ok(nodes.iter().filter_map(|node| self.status(node)).collect()),
            Command::Copies(nodes) => return Ok(nodes.iter().map(|node| self.copy(node)).collect()),
            Command::Offers(nodes) => return Ok(nodes.iter().filter_map(|node| self.offer(node)).collect()),
            Command::Outpaced(nodes) => {
                return Ok(self.those("outpaced", nodes, |host| host.is_outpaced(self.group)));
            }
            Command::Awaited(nodes, project) => {
                let waits = |host: &Host| {
                    host.lagging(&[Shard(0)], &Footprint::Everything, 1)
                        .is_none_or(|it| it.contains_key(&self.group))
                        && !host.is_foreign(self.group, Tenant(project.into()))
                };
                return Ok(self.those(&format!("project {project} waits at"), nodes, waits));
            }
            Command::Within(nodes, millis) => {
                let lag = Duration::from_millis(millis);
                let nodes = nodes.iter().filter(|&node| self.world.lags_at_most(node, self.group, lag));
                return Ok(format!("within {millis} ms: {}", letters(nodes.map(Node::region).collect())));
            }
            Command::CutOff(nodes) => {
                return Ok(self.those("cut off", nodes, |host| host.cut_off_in(self.group).is_some()));
            }
            Command::Well(nodes) => return Ok(self.those("well", nodes, |host| host.is_well())),
            Command::Behind(nodes) => {
                return Ok(self.those("behind", nodes, |host| host.shards_behind().next().is_some()));
            }
            Command::Lacking(nodes) => {
                return Ok(
                    self.those("lacking peers", nodes, |host| host.open_to_vouching().iter().any(|it| it.1))
                );
            }
            Command::Keeping(nodes) => return Ok(self.those("keeping", nodes, |host| host.is_log_needed())),
            Command::Confirmed(node) => {
                let order = self.world.host(node).zip(self.world.last_order);
                let confirmed = order.and_then(|(host, number)| host.overruled(self.group, number));
                return Ok(format!("confirmed by: {}", letters(confirmed.unwrap_or_default())));
            }
            Command::Count(ref paths) => {
                let counts = self.world.counts();
                let line =
                    |path: &String| Ok(format!("{path}: {}\n", counts.get(path).ok_or("no such path")?));
                return paths.iter().map(line).collect();
            }
            Command::Fault(ref fault) => {
                let fault = Fault::try_from(fault)?;
                self.world.inject(fault).then_some(()).ok_or("that is outside the fault model")?;
                self.take_replies();
            }
        }
        Ok(String::new())
    }

    fn those(&self, what: &str, nodes: Nodes, holds: impl Fn(&Host) -> bool) -> String {
        let nodes = nodes.iter().filter(|&node| self.world.host(node).is_some_and(&holds));
        format!("{what}: {}", letters(nodes.map(Node::region).collect()))
    }

    fn ask(&mut self, node: Node, ask: Ask) {
        self.unanswered += 1;
        self.world.request(Request { node, group: self.group, ask });
    }

    fn request(&mut self, node: Node, ask: Ask, waits: bool) -> Result<(), Box<dyn Error>> {
        let (request, before) = (Request { node, group: self.group, ask }, self.replies.len());
        self.ask(node, ask);
        self.wait(|stage| !waits || stage.replies[before..].iter().any(|(reply, _)| reply.request == request))
    }

    fn load(
        &mut self,
        (readers, keys): (Nodes, Keys),
        writers: Nodes,
        rounds: u32,
        every: u64,
    ) -> Result<String, Box<dyn Error>> {
        for _ in 0..rounds {
            for node in readers.iter() {
                self.request(node, Ask::Read(keys, Freshness::Current), false)?;
            }
            for node in writers.iter() {
                self.next_value += 1;
                self.request(node, Ask::Commit(Write { keys: Keys(2), value: self.next_value }, 0), false)?;
            }
            self.pass(every * MILLIS);
        }
        self.wait(|stage| stage.unanswered == 0)?;
        let slowest = self.replies.iter().map(|(reply, _)| reply.took).max().unwrap_or(0);
        self.replies
            .retain(|(reply, _)| !matches!(reply.answer, Some(Answer::Readable | Answer::Decided(_))));
        // A long wait is pinned to a tenth of a second, since clients begin to give up after ten.
        let step = if slowest < 10 * SECOND { SECOND } else { SECOND / 10 };
        let bound = (slowest / step + 1) * step;
        Ok(format!("the slowest answer took under {} s\n", bound as f64 / SECOND as f64))
    }

    fn pass(&mut self, span: Micros) {
        let until = self.world.now() + span;
        while self.world.step(until) {
            self.take_replies();
        }
        self.world.cues.clear();
    }

    fn wait(&mut self, is_over: impl Fn(&Stage) -> bool) -> Result<(), Box<dyn Error>> {
        let until = self.world.now() + self.limit;
        self.take_replies();
        while !is_over(self) {
            self.world.cues.clear();
            self.world.step(until).then_some(()).ok_or("it did not happen")?;
            self.take_replies();
        }
        Ok(())
    }

    /// It is rounded up to a tenth of a second.
    fn millis_since(&self, began: Micros) -> u64 {
        (self.world.now() - began).div_ceil(100 * MILLIS) * 100
    }

    fn take_replies(&mut self) {
        for reply in mem::take(&mut self.world.replies) {
            let line = self.describe(&reply);
            self.unanswered -= 1;
            self.replies.push((reply, line));
        }
    }

    fn describe(&self, reply: &Reply) -> String {
        let Request { node, group, ask } = reply.request;
        let result = match (&reply.answer, ask) {
            (Some(Answer::Readable), Ask::Read(keys, _) | Ask::Glance(keys)) => {
                let how = if reply.took < LOCAL { "at once" } else { "after a wait" };
                return format!("{node} reads {} {how}", self.value(node, group, keys, reply.as_of));
            }
            (Some(Answer::Decided(outcome)), _) => {
                let mut rows = Rows::default();
                rows.extend_from(outcome.strip_suffix(WRONG).unwrap_or(outcome));
                format!("slot {}", rows.0[0].0.0)
            }
            (Some(Answer::Unavailable { silent }), _) => {
                format!("unavailable (silent: {})", letters(*silent))
            }
            (Some(answer), _) => format!("{answer:?}").to_lowercase(),
            (None, _) => "no answer".into(),
        };
        match ask {
            Ask::Read(keys, _) | Ask::Glance(keys) => format!("{node} reads {keys}: {result}"),
            Ask::Commit(write, _) => format!("{node} writes {write}: {result}"),
            Ask::Turn(write) if reply.answer == Some(Answer::Readable) => {
                format!("{node} may go on with {write}")
            }
            Ask::Turn(write) => format!("{node} waits to write {write}: {result}"),
        }
    }

    fn value(&self, node: Node, group: GroupId, keys: Keys, as_of: Option<Slot>) -> String {
        let rows = self
            .world
            .disk(node)
            .groups
            .get(&group)
            .map(|it| it.rows.as_of(as_of.unwrap_or(it.head.applied)));
        let latest = Rows(rows.unwrap_or_default().to_vec()).latest(keys);
        latest.map_or(format!("no {keys}"), |(_, write)| write.to_string())
    }

    fn log(&self) -> String {
        let entries = self.world.oracle.logs.get(&self.group).into_iter().flat_map(|log| &log.entries);
        let mut head = Head::default();
        let lines = (1..).zip(entries).map(|(slot, (entry, _))| {
            let writes = entry.txns.iter().map(|txn| Write::of(txn).0.to_string());
            let writes = writes.chain((!head.admits(entry)).then(|| "(not executed)".into()));
            let writes = writes.chain((entry.floor > 0).then(|| format!("(above {})", entry.floor)));
            head = head.after(entry);
            let parts: Vec<String> = writes
                .chain(entry.lease_regions.map(|regions| format!("(lease regions: {})", letters(regions))))
                .collect();
            format!("slot {slot}: {}\n", if parts.is_empty() { "nothing".into() } else { parts.join(" ") })
        });
        lines.collect()
    }

    fn roles(&self) -> String {
        let copies = Nodes::ALL.iter().filter_map(|node| self.world.disk(node).groups.get(&self.group));
        let ballot = copies.filter(|group| group.acceptor.leading).map(|group| group.acceptor.promise).max();
        let log = self.world.oracle.logs.get(&self.group);
        let lease_regions = log.map(|log| log.lease_regions_after(Slot(log.end().0))).unwrap_or_default();
        format!(
            "leader: {}, lease regions: {}",
            letters(ballot.iter().map(|ballot| ballot.region).collect()),
            letters(lease_regions)
        )
    }

    fn copy(&self, node: Node) -> String {
        let quality = |mistake| if mistake == 0 { "right" } else { "wrong" };
        let disk = self.world.disk(node);
        let copy = disk.groups.get(&self.group).cloned().unwrap_or_default();
        let damage =
            self.world.host(node).and_then(|host| host.stop(self.group)).filter(|&it| it == Stop::Damaged);
        let stop = match disk.stopped.get(&self.group).or(damage.as_ref()) {
            None => "",
            Some(Stop::Undecided(_)) => ", stopped",
            Some(Stop::Outvoted(..)) => ", outvoted",
            Some(Stop::Overruled(..)) => ", overruled",
            Some(Stop::Unrepeatable(_)) => ", unrepeatable",
            Some(Stop::Damaged) => ", stopped for damage",
        };
        let kept = self.world.kept(node, self.group).into_iter();
        let kept: String =
            kept.map(|mistake| format!(", has kept a {} copy aside", quality(mistake))).collect();
        let state = if copy.is_damaged { "unreadable" } else { quality(copy.mistake) };
        format!("{node}: {state} at slot {}{stop}{kept}\n", copy.head.applied.0)
    }

    fn offer(&self, node: Node) -> Option<String> {
        let host = self.world.host(node)?;
        let is_refused = host.stop(self.group).is_some() || host.lacks(self.group);
        let group = if is_refused { "refuses" } else { "shows" };
        let shard =
            if host.replica(self.world.shard_of(self.group))?.has_damage { "not whole" } else { "whole" };
        Some(format!("{node} {group} the group, and is {shard}\n"))
    }

    fn status(&self, node: Node) -> Option<String> {
        let shard = self.world.shard_of(self.group);
        let replica = self.world.report(node)?.replicas.into_iter().find(|replica| replica.shard == shard)?;
        Some(match replica.status {
            ReplicaStatus::Good if replica.stale_groups > 0 => {
                format!("{node}: good, stale groups: {}\n", replica.stale_groups)
            }
            ReplicaStatus::Good => format!("{node}: good\n"),
            ReplicaStatus::Recovering { .. } => {
                format!("{node}: waits for {}\n", replica.waiting_for.unwrap_or_default())
            }
            ReplicaStatus::Superseded => format!("{node}: superseded\n"),
        })
    }
}
