//! The light loads behind the console's buttons. Each is a benchmark in a process of its own.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Load {
    Mail,
    Calendar,
}

impl Load {
    /// Small enough for a laptop. One that is forgotten ends after ten minutes.
    fn arguments(self) -> &'static str {
        match self {
            Load::Mail => "bench mail --writes 100 --users 2500 --threads 1 --seconds 600",
            Load::Calendar => "bench hot --scenario events --threads 1 --seconds 600",
        }
    }
}

#[derive(Default)]
pub struct Loads(BTreeMap<Load, Running>);

struct Running(Child);

impl Loads {
    pub fn running(&mut self) -> Vec<Load> {
        self.0.retain(|_, Running(child)| matches!(child.try_wait(), Ok(None)));
        self.0.keys().copied().collect()
    }

    pub fn switch(&mut self, load: Load, on: bool, binary: &Path, dir: &Path) -> Result<()> {
        if !on {
            self.0.remove(&load);
        } else if !self.running().contains(&load) {
            let mut command = Command::new(binary);
            command.args(load.arguments().split(' ')).arg("--dir").arg(dir);
            let child = crate::process::spawn(&mut command, &dir.join("load.log"));
            self.0.insert(load, Running(child.context("cannot start the load")?));
        }
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
