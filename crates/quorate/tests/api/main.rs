//! The client port of real nodes, as a client sees it.

mod base_versions;
mod calls;
mod commits;
mod expensive;
mod first_reads;
mod gateway_steps;
mod holding;
mod hostile;
mod ids;
mod long_reads;
mod over_http;
mod plain_reads;
mod provisional;
mod proxies;
mod repeats;
mod restoring;
mod retries;
mod revocation;
mod security;
mod stolen_key;
mod terminal;
mod through_gateways;
mod time_limits;
mod transactions;
mod translation;
mod turns;

use std::process::{Command, Output};

use quorate_lab::{ChildDemo, DemoOptions, NodeInfo};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_quorate");

struct Running {
    /// It has a process of its own, because the emulators of all tests together would run out of file descriptors.
    demo: ChildDemo,
    nodes: Vec<NodeInfo>,
    dir: TempDir,
}

impl Running {
    async fn start(adjust: impl FnOnce(&mut DemoOptions)) -> Running {
        let dir = tempfile::tempdir().unwrap();
        let mut options = DemoOptions { shards: Some(8), ..DemoOptions::new(dir.path()) };
        adjust(&mut options);
        let demo = ChildDemo::start(BINARY.as_ref(), &options).await.unwrap();
        Running { nodes: demo.nodes().await.unwrap(), demo, dir }
    }

    fn try_command(&self, line: &str) -> Output {
        Command::new(BINARY).args(line.split(' ')).arg("--dir").arg(self.dir.path()).output().unwrap()
    }

    /// What a command that must succeed prints.
    fn command(&self, line: &str) -> String {
        let output = self.try_command(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }
}
