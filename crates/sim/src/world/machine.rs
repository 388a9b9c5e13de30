//! A machine, and the process on it that drives a host as a real node does.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use quorate_protocol::rules::{self, Rule};
use quorate_protocol::{
    GroupId, Host, IfAlone, Instant, Output, Report, Settings, Slot, Stamp, Stop, Ticket, Trail,
};

use super::clients::Pending;
use super::standstill::Standstill;
use super::storage::Stage;
use super::time::Clock;
use super::{Event, Local, MILLIS, Micros, Setup, World, add_counts};
use crate::disk::{Drive, Image};
use crate::names::{Node, Nodes};

/// A host whose deadline is still due after this many ticks in a row would spin a real core.
const MAX_IDLE_TICKS: u32 = 200;

pub struct Machine {
    pub clock: Clock,
    pub drive: Drive,
    /// The freshness counter: it outlives the process, but not a reboot.
    pub counter: Trail,
    /// An older copy of the disk.
    pub backup: Option<Image>,
    /// Whether the power has failed since that copy was made.
    pub has_rebooted: bool,
    /// The stamp of the backup that [`Fault::RollBack`](super::Fault::RollBack) last put back.
    pub rolled_back_to: Option<Stamp>,
    /// Whether its disk has ever been exchanged for an older or an empty one.
    pub has_lost_a_disk: bool,
    /// Added to every sync and job.
    pub disk_delay: Micros,
    /// Added to every read of a history.
    pub history_delay: Micros,
    /// Whether syncs, and jobs, are held up altogether.
    pub stalled: bool,
    pub congested: bool,
    /// Whether loads hang, while all other jobs run.
    pub hangs_on_loads: bool,
    /// Whether long jobs wait, as they do while their project is in debt.
    pub paced: bool,
    /// How many processes have been started here.
    pub lives: u32,
    pub process: Option<Process>,
}

pub struct Process {
    pub host: Host,
    pub paused: bool,
    pub standstill: Option<Standstill>,
    /// The clock that each peer has named in its last ping.
    pub peer_clocks: std::collections::BTreeMap<Node, quorate_protocol::ClockName>,
    pub resigned: bool,
    /// The node whose clients' commits it gets.
    pub commits_for: Node,
    /// What waits for the process to be resumed, or for its disk.
    pub deferred: Vec<Local>,
    pub writing: bool,
    pub pending: BTreeMap<Ticket, Pending>,
    /// The reads that have been answered from the rows, and that the host has yet to be asked about.
    pub to_confirm: Vec<(Ticket, GroupId, Slot, IfAlone)>,
    /// The step at which a job last changed each group's rows.
    pub changed: BTreeMap<GroupId, u64>,
    /// The groups that are overruled or undecided here, and that it has not served since.
    pub stopped: BTreeSet<GroupId>,
    /// When it was last started or resumed.
    pub awake_since: Micros,
    /// Whether it has been made to misvote. The request may still wait for its group to be loaded.
    pub misvotes: bool,
    tick_at: Micros,
    idle_ticks: u32,
}

impl Machine {
    pub fn new(node: Node, image: Image, clock: Clock, setup: &Setup) -> Machine {
        // Only a founder is told that its disk is fresh.
        let mut counter = Trail::default();
        if !image.replicas.is_empty() {
            counter.raise(image.stamp);
        }
        let first_export = (node.index() as u64) << 32;
        let drive = Drive::new(image, setup.settings.shards, setup.rows_per_page, first_export);
        Machine {
            clock,
            drive,
            counter,
            backup: None,
            has_rebooted: false,
            rolled_back_to: None,
            has_lost_a_disk: false,
            disk_delay: 0,
            history_delay: 0,
            stalled: false,
            congested: false,
            hangs_on_loads: false,
            paced: false,
            lives: 0,
            process: None,
        }
    }
}

impl World {
    pub(super) fn machine(&mut self, node: Node) -> &mut Machine {
        &mut self.machines[node.index()]
    }

    pub(super) fn process(&mut self, node: Node) -> &mut Process {
        self.machine(node).process.as_mut().expect("the process is running")
    }

    pub fn host(&self, node: Node) -> Option<&Host> {
        self.machines[node.index()].process.as_ref().map(|process| &process.host)
    }

    pub fn lags_at_most(
        &self,
        node: Node,
        group: quorate_protocol::GroupId,
        lag: std::time::Duration,
    ) -> bool {
        let now = self.machines[node.index()].clock.read(self.now());
        self.host(node).is_some_and(|host| host.lags_at_most(now, group, lag))
    }

    pub fn disk(&self, node: Node) -> &Image {
        &self.machines[node.index()].drive.visible
    }

    pub fn report(&self, node: Node) -> Option<Report> {
        Some(self.host(node)?.report(self.machines[node.index()].clock.read(self.now())))
    }

    pub fn is_awake(&self, node: Node) -> bool {
        self.machines[node.index()].process.as_ref().is_some_and(|process| !process.paused)
    }

    pub fn awake(&self) -> Nodes {
        self.nodes.iter().filter(|&node| self.is_awake(node)).collect()
    }

    /// Those that have been asked to stop, and still run.
    pub fn resigned(&self) -> Nodes {
        let resigned = |node: &Node| {
            self.machines[node.index()].process.as_ref().is_some_and(|process| process.resigned)
        };
        self.nodes.iter().filter(resigned).collect()
    }

    pub(super) fn resign(&mut self, node: Node) {
        self.process(node).resigned = true;
        self.call(node, Host::resign);
    }

    pub(super) fn start(&mut self, node: Node) {
        let (settings, seed, now) = (self.setup.settings.clone(), self.random.u64(..), self.now());
        if self.host(node).is_some() {
            return;
        }
        self.catch_counter_up(node);
        let machine = self.machine(node);
        machine.drive.replay();
        let saved = machine.drive.durable.saved(&machine.counter);
        machine.counter.start_on(saved.stamp);
        machine.lives += 1;
        let settings = Settings { clock: machine.clock.name, ..settings };
        // An order that has lapsed is saved as `Undecided`, and any other such stop was judged when it was made.
        let is_open = |it: &&(_, Stop)| matches!(it.1, Stop::Overruled(..) | Stop::Undecided(_));
        machine.process = Some(Process {
            stopped: saved.stopped.iter().filter(is_open).map(|&(group, _)| group).collect(),
            host: Host::new(settings, node.id(), saved, seed, machine.clock.read(now)),
            paused: false,
            commits_for: node,
            standstill: None,
            peer_clocks: Default::default(),
            resigned: false,
            deferred: Vec::new(),
            writing: false,
            pending: BTreeMap::new(),
            to_confirm: Vec::new(),
            changed: BTreeMap::new(),
            awake_since: now,
            misvotes: false,
            tick_at: Micros::MAX,
            idle_ticks: 0,
        });
        let (undated, one_in) = self.setup.undated;
        if !undated.contains(node) || !self.machine(node).lives.is_multiple_of(one_in) {
            self.call(node, |host, booted| host.set_date(booted, now.max(1)));
            self.call(node, |host, _| host.set_version(*quorate_protocol::version::supported().end()));
        }
        self.started(node);
    }

    /// Ends the process. The disk keeps some of what was not synced.
    pub(super) fn crash(&mut self, node: Node) {
        let Some(report) = self.report(node) else { return };
        add_counts(&mut self.counts, report.events);
        self.sync_some(node);
        self.machine(node).drive.forget_unsynced();
        self.abandon_requests(node);
        self.machine(node).process = None;
        self.drop_links(node);
    }

    /// Hands the process what it missed, in any order that threads could take it up.
    pub(super) fn wake(&mut self, node: Node) {
        let Some(process) = &mut self.machine(node).process else { return };
        for local in mem::take(&mut process.deferred) {
            self.schedule(node, 100, local);
        }
        self.nodes.iter().for_each(|peer| self.unblock(peer, node));
    }

    /// Calls the host, and carries out what it asks for.
    pub(super) fn call<T>(&mut self, node: Node, call: impl FnOnce(&mut Host, Instant) -> T) -> T {
        let now = self.machines[node.index()].clock.read(self.now());
        let host = &mut self.process(node).host;
        let result = call(host, now);
        let mut output = mem::take(host.output());
        self.carry_out(node, &mut output);
        // The emptied vectors go back, to be used again.
        let process = self.process(node);
        *process.host.output() = output;
        if !process.writing && process.host.has_batch() {
            process.writing = true;
            self.schedule(node, 50, Local::Writer(Stage::Take));
        }
        self.set_alarm(node);
        self.confirm_reads(node);
        result
    }

    pub(super) fn confirm_reads(&mut self, node: Node) {
        for (ticket, group, slot, if_alone) in mem::take(&mut self.process(node).to_confirm) {
            self.call(node, |host, now| host.confirm(now, ticket, group, slot, if_alone));
        }
    }

    fn carry_out(&mut self, node: Node, output: &mut Output) {
        for (to, lane, message) in output.messages.drain(..) {
            self.send(node, to.into(), lane, message);
        }
        for job in output.jobs.drain(..) {
            let extra = if job.reads_a_history() { self.machine(node).history_delay } else { 0 };
            let usual = self.setup.pace.job + self.machine(node).disk_delay / 4 + extra;
            self.schedule(node, usual, Local::Run(Box::new(job), self.agenda.step));
        }
        for (ticket, answer) in output.answers.drain(..) {
            self.answered(node, ticket, answer);
        }
        for notice in output.notices.drain(..) {
            self.noticed(node, notice);
        }
    }

    fn set_alarm(&mut self, node: Node) {
        let now = self.now();
        let Machine { clock, lives, process: Some(process), .. } = &mut self.machines[node.index()] else {
            return;
        };
        let due = clock.when(process.host.deadline()).max(now + 1);
        if due < process.tick_at {
            process.tick_at = due;
            self.agenda.add(due - now, Event::Local(node, *lives, Local::Tick));
        }
    }

    pub(super) fn schedule(&mut self, node: Node, usual: Micros, local: Local) {
        let (delay, life) = (self.vary(usual), self.machine(node).lives);
        self.agenda.add(delay, Event::Local(node, life, local));
    }

    pub(super) fn handle(&mut self, node: Node, life: u32, local: Local) {
        let machine = self.machine(node);
        let Some(process) = machine.process.as_mut().filter(|_| machine.lives == life) else {
            if let Local::Request(request) = local {
                self.abandon(request);
            }
            return;
        };
        let is_held_up = match local {
            Local::Writer(Stage::Sync(_)) => machine.stalled,
            Local::Run(ref job, _) => {
                machine.congested
                    || (machine.hangs_on_loads && job.is_load())
                    || (machine.paced && job.long_for().is_some())
            }
            _ => false,
        };
        if process.paused || is_held_up {
            return process.deferred.push(local);
        }
        match local {
            Local::Tick => self.tick(node),
            Local::LinkUp(peer, session) => self.link_up(node, peer, session),
            Local::LinkDown(peer, session) => self.link_down(node, peer, session),
            Local::Writer(stage) => self.write(node, stage),
            Local::Run(job, asked) => self.run(node, *job, asked),
            Local::Done(done) if process.misvotes => rules::without(Rule::RequestsWithinReach, || {
                self.call(node, |host, now| host.done(now, *done))
            }),
            Local::Done(done) => self.call(node, |host, now| host.done(now, *done)),
            Local::Request(request) => self.serve(request),
            Local::Close(close) => self.pursue_close(node, close),
            Local::Survey(survey) => self.pursue_survey(node, survey),
        }
    }

    fn tick(&mut self, node: Node) {
        let now = self.now();
        let process = self.process(node);
        if now < process.tick_at {
            return;
        }
        process.tick_at = Micros::MAX;
        self.call(node, Host::tick);
        let process = self.process(node);
        process.idle_ticks = if process.tick_at < now + MILLIS / 100 { process.idle_ticks + 1 } else { 0 };
        assert!(process.idle_ticks < MAX_IDLE_TICKS, "spin: ticks do not move the deadline of {node}");
    }
}
