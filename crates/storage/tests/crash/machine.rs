//! One machine through several runs of its store, with a crash between each run and the next.

use std::fmt::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use quorate_storage::Store;

use crate::child::{DATA, Task};
use crate::disk::{Disk, Effect, Inode};
use crate::history::{Allowed, History, Note};
use crate::logs::Logs;
use crate::state::State;
use crate::tracer::{self, Event, Fault, Trace};
use crate::trials::{self, reached};
use crate::workload::Plan;

/// A machine whose store is not running. Its disk may have unsynced writes, as after `kill -9`.
#[derive(Clone)]
pub struct Machine {
    seed: u64,
    logs: Arc<Logs>,
    pub disk: Disk,
    pub allowed: Allowed,
    /// The runs that have led here, each with the number of its events that took place.
    past: Vec<(Arc<Trace>, usize)>,
}

/// One recorded run of a machine's store.
pub struct Run {
    before: Machine,
    pub trace: Arc<Trace>,
    history: Option<Arc<History>>,
    /// A kind of sync that the disk is to ignore, such as `sync node/data/state`.
    pub ignored_sync: Option<String>,
}

impl Machine {
    /// A machine with an empty disk.
    pub fn new(seed: u64) -> Machine {
        Machine::with_logs(seed, Logs::new(seed, false))
    }

    /// A machine with an empty disk, which is going to get a bad block.
    pub fn failing(seed: u64) -> Machine {
        Machine::with_logs(seed, Logs::new(seed, true))
    }

    fn with_logs(seed: u64, logs: Logs) -> Machine {
        let logs = Arc::new(logs);
        let allowed = Allowed::new(&Arc::new(History::opened(&State::empty(&logs), 0)), 1);
        Machine { seed, logs, disk: Disk::new(), allowed, past: Vec::new() }
    }

    /// Starts the store, checks what it holds, and runs the workload with so many steps in each shard.
    pub fn run(&self, steps: usize, fault: Fault, random: &mut Rng) -> Run {
        let pause = Duration::from_micros(random.choice([300, 3000, 10_000]).unwrap());
        let plan = Plan {
            seed: self.seed,
            has_bad_block: self.logs.has_bad_block,
            run: random.u64(..),
            steps,
            pause,
        };
        let trace = Arc::new(tracer::record(&self.disk, Task::Workload(plan), fault, random));
        for event in &trace.events {
            match event {
                Event::Note(Note::Reached(what)) => reached(what),
                Event::Note(Note::Failed(why)) => {
                    assert!(trace.fault_at.is_some(), "a good disk failed: {why}")
                }
                _ => {}
            }
        }
        let history = History::of(&trace.events, &self.logs).map(|(history, state)| {
            self.allowed.check(&state).unwrap_or_else(|error| self.fail("a restart", error));
            Arc::new(history)
        });
        Run { before: self.clone(), trace, history, ignored_sync: None }
    }

    /// The machine after a power cut. Without `random`, all that was unsynced is lost.
    pub fn after_power_cut(&self, random: Option<&mut Rng>) -> Machine {
        Machine { disk: self.disk.after_power_cut(random), ..self.clone() }
    }

    /// The machine after a bit has been flipped for good, if the file has that byte.
    pub fn with_flipped_bit(&self, file: Inode, offset: usize, random: &mut Rng) -> Option<Machine> {
        let mut machine = self.clone();
        let bytes = vec![self.disk.contents(file)?.get(offset)? ^ 1 << random.u8(..8)].into();
        let time = machine.disk.clock();
        machine.disk.apply(&Effect::Write { file, offset, bytes, is_direct: false });
        machine.disk.apply(&Effect::Sync { inode: file, covers: time..time + 1, has_failed: false });
        Some(machine)
    }

    /// Opens a copy of the store, and reads all of it.
    pub fn open(&self) -> Result<State> {
        let _watchdog = trials::watchdog();
        let root = crate::scratch_folder();
        self.disk.write_to(root.path());
        reached("an image opened");
        let folder = root.path().join(DATA);
        let (store, saved) = Store::open(&folder, &crate::options(self.seed))?;
        State::read(&store, &saved, &folder, &self.logs)
    }

    /// Opens a copy of the store, which must hold what it has promised.
    pub fn check(&self) -> Result<()> {
        self.allowed.check(&self.open()?)
    }

    /// Cuts the power once so that all unsynced changes are lost, and `torn` more times at random.
    /// The store must open every time, and hold what it has promised.
    pub fn check_power_cuts(&self, torn: usize, random: &mut Rng) {
        for trial in 0..=torn {
            let mut image = self.after_power_cut((trial > 0).then_some(&mut *random));
            if random.u8(..4) == 0 {
                image.ruin_old_segments(random);
            }
            let what = if trial > 0 { "a power cut that tore writes" } else { "a power cut that lost them" };
            image.check().unwrap_or_else(|it| image.fail(what, it));
        }
    }

    /// A segment that is marked as old may be recycled at any moment, so nothing may depend on it.
    fn ruin_old_segments(&mut self, random: &mut Rng) {
        for (path, file) in self.disk.paths() {
            if path.extension().is_some_and(|extension| extension == "old") {
                let length = self.disk.contents(file).unwrap().len();
                self.disk.apply(&Effect::Resize { file, length: random.usize(..=length) / 2 });
                reached("a ruined old segment");
            }
        }
    }

    /// Keeps the files and the events that led to them, because the threads' timing will not repeat.
    pub fn fail(&self, what: &str, error: anyhow::Error) -> ! {
        let kept = tempfile::Builder::new().prefix("crash-").tempdir_in(env!("CARGO_TARGET_TMPDIR"));
        let kept = kept.unwrap().keep();
        self.disk.write_to(&kept);
        let mut text = String::new();
        for (trace, end) in &self.past {
            for (time, event) in trace.events[..*end].iter().enumerate() {
                writeln!(text, "{time} {}", describe(event)).unwrap();
            }
            text.push_str("crash\n");
        }
        std::fs::write(kept.join("events"), text).unwrap();
        panic!(
            "seed {}, after {what}: {error:#}\nThe files and the events are in {}",
            self.seed,
            kept.display()
        );
    }
}

impl Run {
    /// The moments at which a crash is most harmful: just before each sync ends, and the end of the run.
    /// Until the next sync ends, nothing more is saved, while more is promised and more is left to tear.
    pub fn crash_points(&self) -> Vec<usize> {
        let events = self.trace.events.iter().enumerate();
        let syncs = events.filter(|(_, event)| matches!(event, Event::Call(_, Effect::Sync { .. })));
        syncs.map(|(time, _)| time).chain([self.trace.events.len()]).collect()
    }

    /// Whether the store was opened.
    pub fn has_opened(&self) -> bool {
        self.history.is_some()
    }

    /// The machine after its process is killed just before each of these events, which must be in order.
    pub fn killed_at(&self, times: Vec<usize>) -> impl Iterator<Item = Machine> {
        let (mut disk, mut done) = (self.before.disk.clone(), 0);
        times.into_iter().map(move |time| {
            for event in &self.trace.events[std::mem::replace(&mut done, time)..time] {
                match event {
                    Event::Call(call, Effect::Sync { inode, .. })
                        if self.ignored_sync == Some(kind(call)) =>
                    {
                        disk.apply(&Effect::Sync { inode: *inode, covers: 0..0, has_failed: false })
                    }
                    Event::Call(_, effect) => disk.apply(effect),
                    Event::Note(_) => {}
                }
            }
            let mut machine = Machine { disk: disk.clone(), ..self.before.clone() };
            let history = self.history.as_ref().filter(|history| history.opened_at < time);
            if let Some(history) = history {
                machine.allowed = Allowed::new(history, time);
            }
            if let Some(Event::Call(call, Effect::Sync { .. })) = self.trace.events.get(time) {
                let phase = if history.is_some() { "running" } else { "opening" };
                reached(&format!("a crash while {phase}: {}", kind(call)));
            }
            machine.past.push((self.trace.clone(), time));
            machine
        })
    }

    /// The machine after its process is killed just before this event.
    pub fn killed(&self, time: usize) -> Machine {
        self.killed_at(vec![time]).next().unwrap()
    }

    /// The machine after the store has been closed.
    pub fn ended(&self) -> Machine {
        self.killed(self.trace.events.len())
    }
}

fn kind(call: &str) -> String {
    tracer::without_numbers(Path::new(call))
}

fn describe(event: &Event) -> String {
    match event {
        Event::Call(call, Effect::Write { offset, bytes, .. }) => {
            format!("{call}: {} at {offset}", bytes.len())
        }
        Event::Call(call, effect) => format!("{call}: {effect:?}"),
        Event::Note(Note::Appending(partition, records, forgotten)) => {
            format!("Appending({partition:?}, {:?}, forgets {forgotten:?})", records.stamp)
        }
        Event::Note(note) => format!("{note:?}"),
    }
}
