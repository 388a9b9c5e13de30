//! The process that is traced. The tests start their own binary again, and have it run only [`run`].

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use nix::sys::ptrace;
use nix::sys::signal::{Signal, raise};
use quorate_storage::Error;
use serde::{Deserialize, Serialize};

use crate::history::Note;
use crate::workload::Plan;

/// The environment variable that holds the [`Job`].
pub const JOB_VARIABLE: &str = "QUORATE_CRASH_JOB";
/// The store's folder, within the traced one. The store has to create its parent too.
pub const DATA: &str = "node/data";
/// The file through which notes reach the tracer, so that they have their place among the calls.
pub const NOTES: &str = "notes";

/// What the child is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// See [`crate::workload`].
    Workload(Plan),
    /// See [`crate::limits`].
    DirtyMuch,
}

/// A task and its folders.
#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    /// The traced folder.
    pub root: PathBuf,
    /// A folder outside it, for the stores that stand for other nodes.
    pub peer: PathBuf,
    pub task: Task,
}

/// The way to the tracer. A run that is not traced has none.
pub struct Notes(pub Option<File>);

impl Notes {
    /// Returns once the note is in the trace.
    pub fn say(&self, note: Note) {
        if let Some(mut file) = self.0.as_ref() {
            file.write_all(&postcard::to_stdvec(&note).unwrap()).unwrap();
        }
    }

    /// Reports a failure of the disk. Any other error is a fault of the store, and ends the run.
    pub fn failed(&self, error: impl Into<anyhow::Error>) {
        let error = error.into();
        match error.downcast_ref() {
            Some(Error::Io(why)) if self.0.is_some() => self.say(Note::Failed(why.clone())),
            _ => panic!("{error:#}"),
        }
    }
}

#[test]
#[ignore = "the other tests run this in a process of its own"]
fn run() {
    let Ok(job) = std::env::var(JOB_VARIABLE) else { return };
    let job: Job = serde_json::from_str(&job).unwrap();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    let notes = Notes(Some(File::create(job.root.join(NOTES)).unwrap()));
    ptrace::traceme().expect("these tests need permission to use ptrace");
    raise(Signal::SIGSTOP).unwrap();
    let _watchdog = crate::trials::watchdog();
    match job.task {
        Task::Workload(plan) => crate::workload::run(&job.root.join(DATA), &job.peer, &plan, &notes),
        Task::DirtyMuch => crate::limits::dirty_much(&job.root.join(DATA), &notes),
    }
}
