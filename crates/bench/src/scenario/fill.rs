//! `quorate bench fill`: what grows with the size of a store.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Result;
use quorate_lab::Region;
use tokio::time::sleep;

use crate::Report;
use crate::lone_node::LoneOptions;
use crate::mail::Archive;
use crate::memory_limit::keep_evicting;
use crate::meter::{resident_bytes, size};

const MESSAGES: i64 = 2000;
/// About what such a mailbox takes on the disk.
const MAILBOX_BYTES: f64 = 3.7e6;
/// So many mailboxes are read from the disk at each size.
const COLD_MAILBOXES: u32 = 100;
const MAX_REST: Duration = Duration::from_secs(60);

/// Fill a single node with large mailboxes, and measure its restart, memory, writes and cold reads at each size
///
/// The node's files are kept out of the kernel's cache, so it has only its own memory.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The sizes of the store at which to measure, in GB
    #[arg(long, value_name = "GB,...", value_delimiter = ',', default_value = "0.4,4", value_parser = crate::options::rate)]
    sizes: Vec<f64>,
    /// Decides the data [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,
    #[command(flatten)]
    node: LoneOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let folder = self.node.folder()?;
        let (dir, seed) = (folder.path(), self.seed.unwrap_or_else(|| fastrand::u32(..)));
        let (_evicting, mut report) = (keep_evicting(vec![dir.to_owned()])?, Report::new(seed));
        let (mut node, mut count) = (self.node.start(dir).await?, 0);
        for gb in &self.sizes {
            let mut add = |name: &str, value: f64| {
                // A large store takes hours, so each figure is shown as it comes.
                _ = writeln!(std::io::stderr(), "at {gb} GB: {name} {value:.2}");
                report.figures.add(format!("at_{gb}_gb_{name}"), value)
            };
            let users = count..(count + 1).max((gb * 1e9 / MAILBOX_BYTES) as u32);
            count = users.end;
            let (written, began) = (node.counter("write_bytes"), Instant::now());
            let stored =
                Archive::new(seed, users, node.generator.clone()).deliver(1..=MESSAGES, None).await? as f64;
            add("loaded_mb_a_second", stored / 1e6 / began.elapsed().as_secs_f64());
            add("bytes_written_for_each_loaded", (node.counter("write_bytes") - written) / stored);
            add("memory_while_loading_mib", (resident_bytes(node.pid) >> 20) as f64);
            add("folder_gb", size(dir) as f64 / 1e9);
            add("files", std::fs::read_dir(dir.join("data/state"))?.count() as f64);

            node.kill().await?;
            let began = Instant::now();
            node = self.node.start(dir).await?;
            add("restart_after_a_kill_seconds", began.elapsed().as_secs_f64());
            add("memory_after_it_mib", (resident_bytes(node.pid) >> 20) as f64);

            // Compactions that the load has left would count as reads.
            let mut read = f64::NAN;
            while std::mem::replace(&mut read, node.counter("read_bytes")) != read
                && began.elapsed() < MAX_REST
            {
                sleep(Duration::from_secs(2)).await;
            }
            let all = Archive::new(seed, 0..count, node.generator.clone());
            let (calls, began, mut bodies) = (node.counter("syscr"), Instant::now(), 0);
            for user in std::iter::repeat_with(|| fastrand::u32(..count)).take(COLD_MAILBOXES as usize) {
                bodies += all.part(user..user + 1).check(MESSAGES, Region::UsEast).await?;
            }
            add("cold_body_ms", began.elapsed().as_secs_f64() * 1e3 / bodies as f64);
            add("cold_body_read_calls", (node.counter("syscr") - calls) / bodies as f64);
            add("cold_body_kb_from_the_disk", (node.counter("read_bytes") - read) / 1e3 / bodies as f64);
        }
        node.kill().await?;
        Ok(report)
    }
}
