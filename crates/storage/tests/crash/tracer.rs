//! Runs the real store in a child process under `ptrace`, and records every change that it makes to its files.
//!
//! The calls that change files run one at a time, so they have one order. Only a sync takes time: its
//! thread is held for a while, during which the others go on, and it covers only what came before it began.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use fastrand::Rng;
use nix::errno::Errno;
use nix::libc::{self, user_regs_struct};
use nix::sys::ptrace::{self, Options};
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::calls::{Action, Call, TracedFolder};
use crate::child::{JOB_VARIABLE, Job, NOTES, Task};
use crate::disk::{Disk, Effect};
use crate::history::Note;

const POLL: Duration = Duration::from_micros(100);

/// One thing that happened during a run.
pub enum Event {
    /// The store changed its files. The text names the call and the file.
    Call(String, Effect),
    /// The workload said what it was doing.
    Note(Note),
}

/// The record of one run of the store, from before its opening to after its closing.
pub struct Trace {
    pub events: Vec<Event>,
    /// How often each kind of step was taken. A kind is a call on a kind of file, such as
    /// `running: sync node/data/state/#.sst`.
    pub steps: BTreeMap<String, usize>,
    /// The number of the first event after a [`Fault`] struck, if one did.
    pub fault_at: Option<usize>,
}

/// Something that goes wrong with the disk during a run.
#[derive(Clone, Debug, Default)]
pub enum Fault {
    #[default]
    None,
    /// The call fails after `skipped` others of its kind have succeeded. If `stays_full`, so does every
    /// later call that needs room.
    Failure { step: String, skipped: usize, error: Errno, stays_full: bool },
    /// No call that needs room succeeds.
    FullDisk,
    /// While the store is running, syncing one of RocksDB's tables takes until that long after the first.
    SlowTables(Duration),
}

/// A thread that is kept from returning from a sync.
struct Held {
    thread: Pid,
    until: Instant,
    event: Event,
}

struct Tracer {
    folder: TracedFolder,
    disk: Disk,
    trace: Trace,
    fault: Fault,
    random: Rng,
    held: Vec<Held>,
    /// Threads that stopped while another one's call was running.
    waiting: VecDeque<WaitStatus>,
    opened_at: Option<Instant>,
    /// The longest that a sync of each kind is held. Some runs have a slow log, and some slow tables.
    delays: BTreeMap<String, u64>,
}

/// Runs a task on a store whose files are those of `disk`.
pub fn record(disk: &Disk, task: Task, fault: Fault, random: &mut Rng) -> Trace {
    let home = crate::scratch_folder();
    let (root, output) = (home.path().join("disk"), home.path().join("output"));
    let folder = TracedFolder::new(&root, disk);
    let job = Job { root, peer: home.path().join("peer"), task };
    let log = fs::File::create(&output).unwrap();
    #[expect(clippy::zombie_processes, reason = "the tracer waits for it")]
    let child = Command::new(std::env::current_exe().unwrap())
        .args(["child::run", "--exact", "--ignored", "--nocapture", "--test-threads=1"])
        .env(JOB_VARIABLE, serde_json::to_string(&job).unwrap())
        .stdout(Stdio::null())
        .stderr(log)
        .spawn()
        .unwrap();
    let mut tracer = Tracer {
        folder,
        disk: disk.clone(),
        trace: Trace { events: Vec::new(), steps: BTreeMap::new(), fault_at: None },
        fault,
        random: random.fork(),
        held: Vec::new(),
        waiting: VecDeque::new(),
        opened_at: None,
        delays: BTreeMap::new(),
    };
    let status = tracer.follow(Pid::from_raw(child.id() as i32));
    let output = fs::read_to_string(output).unwrap();
    assert!(
        matches!(status, WaitStatus::Exited(_, 0)),
        "{job:?} with {:?}: {status:?}\n{output}",
        tracer.fault
    );
    tracer.folder.assert_matches(&tracer.disk);
    tracer.trace
}

impl Tracer {
    /// Returns how the process ended.
    fn follow(&mut self, process: Pid) -> WaitStatus {
        let status = next_stop(true);
        let WaitStatus::Stopped(first, _) = status else { return status };
        let options =
            Options::PTRACE_O_TRACESYSGOOD | Options::PTRACE_O_TRACECLONE | Options::PTRACE_O_EXITKILL;
        ptrace::setoptions(first, options).unwrap();
        resume(first, None);
        loop {
            let now = Instant::now();
            for Held { thread, event, .. } in Vec::from_iter(self.held.extract_if(.., |it| it.until <= now)) {
                self.push(event);
                resume(thread, None);
            }
            match self.waiting.pop_front().unwrap_or_else(|| next_stop(self.held.is_empty())) {
                WaitStatus::StillAlive => std::thread::sleep(POLL),
                WaitStatus::PtraceSyscall(thread) => self.on_call(thread),
                // Every new thread begins with this signal.
                WaitStatus::Stopped(thread, Signal::SIGSTOP) | WaitStatus::PtraceEvent(thread, ..) => {
                    resume(thread, None)
                }
                WaitStatus::Stopped(thread, signal) => resume(thread, Some(signal)),
                ended if ended.pid() == Some(process) => return ended,
                _ => {}
            }
        }
    }

    fn push(&mut self, event: Event) {
        match &event {
            Event::Call(_, effect) => self.disk.apply(effect),
            Event::Note(Note::Opened) => self.opened_at = Some(Instant::now()),
            Event::Note(_) => {}
        }
        self.trace.events.push(event);
    }

    /// A thread has stopped before or after a system call.
    fn on_call(&mut self, thread: Pid) {
        let Ok(registers) = ptrace::getregs(thread) else { return };
        let user_regs_struct { rdi, rsi, rdx, r10, r8, r9, orig_rax, rax, .. } = registers;
        // The kernel sets this result before every call.
        let call = (rax == failure(Errno::ENOSYS))
            .then(|| self.folder.decode(thread, orig_rax as i64, [rdi, rsi, rdx, r10, r8, r9]));
        match call.flatten() {
            Some(Call { path, action: Action::Write { file, .. }, .. }) if path == Path::new(NOTES) => {
                let Some(after) = self.complete(thread, registers) else { return };
                let note = postcard::from_bytes(&file.written(None, after.rax as usize).1).unwrap();
                self.push(Event::Note(note));
                resume(thread, None);
            }
            Some(call) if call.path != Path::new(NOTES) => self.run(thread, registers, call),
            _ => resume(thread, None),
        }
    }

    /// Lets a call happen or fail, and records it.
    fn run(&mut self, thread: Pid, mut registers: user_regs_struct, call: Call) {
        let phase = if self.opened_at.is_some() { "running" } else { "opening" };
        let step = format!("{phase}: {} {}", call.verb, without_numbers(&call.path));
        let error = self.strike(&step, &call, &mut registers);
        let is_sync = matches!(call.action, Action::Sync(_));
        // A write with `O_DSYNC` that fails with `EIO` may have reached the disk or not.
        let is_done_anyway = is_sync
            || matches!(call.action, Action::Write { is_synced: true, .. }) && error == Some(Errno::EIO);
        if error.is_some() && !is_done_anyway {
            registers.orig_rax = u64::MAX;
        }
        let Some(after) = self.complete(thread, registers) else { return };
        if let Some(error) = error {
            let _ = ptrace::setregs(thread, user_regs_struct { rax: failure(error), ..after });
        }
        let Ok(result) = usize::try_from(after.rax as i64) else { return resume(thread, None) };

        let (text, began) = (format!("{} {}", call.verb, call.path.display()), self.disk.clock());
        let (effects, synced) = self.folder.effects(call.action, result, &self.disk);
        effects.into_iter().for_each(|effect| self.push(Event::Call(text.clone(), effect)));
        let Some(inode) = synced else { return resume(thread, None) };
        let covers = if is_sync { 0..began } else { began..self.disk.clock() };
        let event = Event::Call(text, Effect::Sync { inode, covers, has_failed: error.is_some() });
        let until = self.end_of_sync(step);
        self.held.push(Held { thread, until, event });
    }

    fn end_of_sync(&mut self, step: String) -> Instant {
        match (&self.fault, self.opened_at) {
            (_, None) => Instant::now(),
            (Fault::SlowTables(delay), Some(opened)) if step.ends_with(".sst") => opened + *delay,
            _ => {
                let choices = [0, 500, 3000, 20_000];
                let longest =
                    *self.delays.entry(step).or_insert_with(|| self.random.choice(choices).unwrap());
                Instant::now() + Duration::from_micros(self.random.u64(..=longest))
            }
        }
    }

    /// Counts a step, and says whether it is to fail. It may cut a write short, so that the rest fails.
    fn strike(&mut self, step: &str, call: &Call, registers: &mut user_regs_struct) -> Option<Errno> {
        let count = self.trace.steps.entry(step.to_owned()).or_default();
        *count += 1;
        let error = match self.fault {
            Fault::FullDisk if call.needs_room => Errno::ENOSPC,
            Fault::Failure { step: ref wanted, skipped, error, stays_full }
                if wanted == step && *count > skipped =>
            {
                let is_plain = matches!(registers.orig_rax as i64, libc::SYS_write | libc::SYS_pwrite64);
                if is_plain && registers.rdx >= 8192 && self.random.bool() {
                    registers.rdx = registers.rdx / 8192 * 4096;
                    return None;
                }
                self.fault = if stays_full { Fault::FullDisk } else { Fault::None };
                error
            }
            _ => return None,
        };
        self.trace.fault_at.get_or_insert(self.trace.events.len());
        Some(error)
    }

    /// Runs one call to its end, while no other thread gets past a stop. `None` if the process is ending.
    fn complete(&mut self, thread: Pid, registers: user_regs_struct) -> Option<user_regs_struct> {
        ptrace::setregs(thread, registers).ok()?;
        resume(thread, None);
        loop {
            let status = next_stop(true);
            if status == WaitStatus::PtraceSyscall(thread) {
                return ptrace::getregs(thread).ok();
            }
            self.waiting.push_back(status);
            if status.pid() == Some(thread) {
                return None;
            }
        }
    }
}

/// Other tests trace other processes at the same time, so it looks only at this thread's own.
fn next_stop(may_block: bool) -> WaitStatus {
    let flags = WaitPidFlag::__WALL | WaitPidFlag::__WNOTHREAD;
    waitpid(None, Some(if may_block { flags } else { flags | WaitPidFlag::WNOHANG })).unwrap()
}

/// This fails only for a thread that has ended meanwhile.
fn resume(thread: Pid, signal: Option<Signal>) {
    let _ = ptrace::syscall(thread, signal);
}

fn failure(error: Errno) -> u64 {
    -(error as i64) as u64
}

/// The path with `#` for each word that has a digit.
pub fn without_numbers(path: &Path) -> String {
    let text = path.to_string_lossy().replace(" (deleted)", "");
    let pieces = text.as_bytes().chunk_by(|a, b| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric());
    pieces
        .map(|it| if it.iter().any(u8::is_ascii_digit) { "#" } else { str::from_utf8(it).unwrap() })
        .collect()
}
