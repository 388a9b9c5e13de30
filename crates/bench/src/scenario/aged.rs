//! `quorate bench aged`: what mailboxes of the real size take on the disk, while they grow, churn and shrink.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::Report;
use crate::load::dice;
use crate::lone_node::{LoneNode, LoneOptions};
use crate::mail::{Aging, Archive, Corpus, Round};
use crate::meter::cpu_micros;

const MESSAGES_A_COMMIT: usize = 10;
/// Young mail is deleted after so many further commits to its mailbox.
const YOUNG_FOR: usize = 3;
/// So many of a mailbox's bodies are read back after each phase, and as many deleted ones are looked for.
const SAMPLES: usize = 2;
/// A store has settled when its files have kept their size for this long.
const STILL_FOR: Duration = Duration::from_secs(12);
const MAX_SETTLING: Duration = Duration::from_secs(600);

/// Age mailboxes of 7 MB in a single node, and measure the bytes that it keeps and writes for each byte sent
///
/// The mailboxes are filled side by side, and then go through the phases. The vote log is reported apart from the tables.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many mailboxes there are
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    mailboxes: u32,
    /// The messages in each, of about 3.3 KB with their bodies
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    messages: u32,
    /// Take the text from this folder, which has a message in each file [default: make up text that compresses as mail does]
    #[arg(long, value_name = "DIR")]
    mail: Option<PathBuf>,
    /// Use the half-random text of `quorate bench mail`
    #[arg(long, conflicts_with = "mail")]
    half_random: bool,
    /// What follows the filling
    #[arg(long, value_name = "PHASE,...", value_delimiter = ',', num_args = 0.., default_value = "replace,young,purge")]
    phases: Vec<Phase>,
    /// Messages a second in those phases [default: as many as the node takes]
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Decides the data [default: a fresh one]
    #[arg(long)]
    seed: Option<u32>,
    #[command(flatten)]
    node: LoneOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Phase {
    /// Every message is replaced once. With each delivery, one message is archived and an old one is deleted
    Replace,
    /// Half as many messages as a mailbox has are delivered, and each is deleted soon afterwards
    Young,
    /// A quarter of all messages are deleted
    Purge,
}

/// The ids of the messages that every mailbox has, and of those that it has lost.
struct Mailbox {
    kept: Vec<i64>,
    gone: Vec<i64>,
    random: fastrand::Rng,
}

impl Mailbox {
    fn deliver(&mut self, count: usize) -> Vec<i64> {
        let first = (self.kept.len() + self.gone.len()) as i64 + 1;
        let ids = Vec::from_iter((first..).take(count));
        self.kept.extend(&ids);
        ids
    }

    fn delete(&mut self, ids: &[i64]) -> Vec<i64> {
        self.kept.retain(|id| !ids.contains(id));
        self.gone.extend(ids);
        ids.into()
    }

    fn fill(&mut self, messages: usize) -> Vec<Round> {
        let counts =
            (0..messages).step_by(MESSAGES_A_COMMIT).map(|done| MESSAGES_A_COMMIT.min(messages - done));
        counts.map(|count| Round { delivered: self.deliver(count), ..Round::default() }).collect()
    }

    fn plan(&mut self, phase: Phase) -> Vec<Round> {
        let mut old = self.kept.clone();
        self.random.shuffle(&mut old);
        match phase {
            Phase::Replace => Vec::from_iter(old.chunks(MESSAGES_A_COMMIT).map(|ids| {
                let deleted = self.delete(ids);
                let flagged = self.random.choose_multiple(self.kept.iter().copied(), ids.len());
                Round { delivered: self.deliver(ids.len()), flagged, deleted }
            })),
            Phase::Young => {
                let mut rounds = self.fill(old.len() / 2);
                let delivered = Vec::from_iter(rounds.iter().map(|round| round.delivered.clone()));
                rounds.resize(rounds.len() + YOUNG_FOR, Round::default());
                for (round, ids) in rounds[YOUNG_FOR..].iter_mut().zip(delivered) {
                    round.deleted = self.delete(&ids);
                }
                rounds
            }
            Phase::Purge => {
                let doomed = old[..old.len() / 4].chunks(5 * MESSAGES_A_COMMIT);
                doomed.map(|ids| Round { deleted: self.delete(ids), ..Round::default() }).collect()
            }
        }
    }
}

/// The bytes of a store's tables and blob files, and those of its vote log.
fn measure(state: &Path) -> [f64; 2] {
    let mut bytes = [0.0; 2];
    for file in std::fs::read_dir(state).into_iter().flatten().flatten() {
        let is_log = file.file_name().as_encoded_bytes().starts_with(b"votes-");
        bytes[usize::from(is_log)] += file.metadata().map_or(0, |it| it.len()) as f64;
    }
    bytes
}

struct Run {
    node: LoneNode,
    state: PathBuf,
    aging: Aging,
    mailboxes: f64,
    /// The bytes that were sent for the first messages, and what the tables took when those had settled.
    filled: Option<(f64, f64)>,
    report: Report,
}

impl Run {
    /// Plays the rounds, lets the store settle, and reports. The mailboxes then have this `share` of their first messages' number.
    async fn play(&mut self, name: &str, rounds: Vec<Round>, share: f64) -> Result<()> {
        let cpu = || cpu_micros(self.node.pid) as f64;
        let (began, first_cpu, first_written) = (Instant::now(), cpu(), self.node.counter("write_bytes"));
        let messages: usize = rounds.iter().map(|it| it.delivered.len().max(it.deleted.len())).sum();
        let (mut sent, mut peak) = (0.0, 0.0_f64);
        let load = async {
            for round in rounds {
                sent += self.aging.play(round).await? as f64;
            }
            let loaded = (began.elapsed().as_secs_f64(), cpu() - first_cpu, measure(&self.state)[1]);
            self.settle().await.map(|()| loaded)
        };
        let watch = async {
            loop {
                peak = peak.max(measure(&self.state)[0]);
                sleep(Duration::from_millis(200)).await;
            }
        };
        let (seconds, loading_cpu, log) = tokio::select! {
            loaded = load => loaded?,
            never = watch => never,
        };
        let (tables, messages) = (measure(&self.state)[0], messages as f64 * self.mailboxes);
        let (mail, first_tables) = *self.filled.get_or_insert((sent, tables));
        let figures = [
            ("tables_gb", tables / 1e9),
            ("disk_bytes_for_each_sent", tables / (mail * share)),
            ("peak_over_filled_size", peak / first_tables),
            ("written_bytes_for_each_sent", (self.node.counter("write_bytes") - first_written) / sent),
            ("log_gb", log / 1e9),
            ("messages_a_second", messages / seconds),
            ("cores", loading_cpu / 1e6 / seconds),
            ("cpu_us_for_each_message", (cpu() - first_cpu) / messages),
        ];
        for (figure, value) in figures {
            // A large store takes hours, so each figure is shown as it comes.
            _ = writeln!(std::io::stderr(), "{name}: {figure} {value:.3}");
            self.report.figures.add(format!("{name}_{figure}"), value);
        }
        Ok(())
    }

    async fn settle(&self) -> Result<()> {
        let (began, mut changed, mut size) = (Instant::now(), Instant::now(), 0.0);
        while changed.elapsed() < STILL_FOR {
            ensure!(began.elapsed() < MAX_SETTLING, "the store is still being compacted after ten minutes");
            if std::mem::replace(&mut size, measure(&self.state)[0]) != size {
                changed = Instant::now();
            }
            sleep(Duration::from_millis(500)).await;
        }
        Ok(())
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let (seed, messages) = (self.seed.unwrap_or_else(|| fastrand::u32(..)), self.messages as usize);
        let (corpus, text) = match &self.mail {
            Some(folder) => (Some(Corpus::read(folder, messages)?), "from a folder of mail"),
            None if self.half_random => (None, "half random"),
            None => (Some(Corpus::made_up(messages, seed)), "made up, and compresses as mail does"),
        };
        let (folder, mut report) = (self.node.folder()?, Report::new(seed));
        report.condition("text", text);
        let node = self.node.start(folder.path()).await?;
        let archive = Archive::new(seed, 0..self.mailboxes, node.generator.clone());
        let aging = Aging { archive, corpus: corpus.map(Arc::new), rate: None };
        let (state, mailboxes) = (folder.path().join("data/state"), self.mailboxes.into());
        let mut run = Run { node, state, aging, mailboxes, filled: None, report };

        let mut mailbox = Mailbox { kept: Vec::new(), gone: Vec::new(), random: dice(seed) };
        for phase in std::iter::once(None).chain(self.phases.iter().map(Some)) {
            let (name, rounds) = match phase {
                None => ("fill".into(), mailbox.fill(messages)),
                Some(&phase) => (format!("{phase:?}").to_lowercase(), mailbox.plan(phase)),
            };
            run.play(&name, rounds, mailbox.kept.len() as f64 / messages as f64).await?;
            let [kept, gone] = [&mailbox.kept, &mailbox.gone]
                .map(|ids| fastrand::choose_multiple(ids.iter().copied(), SAMPLES));
            run.aging.check(kept, gone).await?;
            run.aging.rate = self.rate.map(f64::from);
        }
        run.node.kill().await?;
        Ok(run.report)
    }
}
