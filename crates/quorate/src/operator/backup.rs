//! `quorate backup`, and the flags with which other commands name a backup.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use humantime::format_duration;
use quorate_backup::{Backup, Location, Origin, Patience, Point, Seed, parse_time, show_time};
use quorate_node::{BackupOrder, BackupStatus, IN_DOUBT};
use serde_json::json;

use crate::client::Target;
use crate::data::progress::Progress;
use crate::output::{quoted, remark, say};

/// `start` waits this long for the first copy, which is enough for a small cluster.
const START_WAITS_FOR: Duration = Duration::from_secs(20);
/// `wait` rides out the restart of the node that it asks.
const RETRY_FOR: Duration = Duration::from_secs(30);
/// A command that has opened a backup repeats each read for this long, while the store throttles it or is away.
const STORE_MAY_FAIL_FOR: Duration = Duration::from_secs(15 * 60);
const NOT_STARTED: &str = "the backup was not started";
const HEALTHY_LAG: Duration = Duration::from_secs(60);
/// A backup of up to this size is read whole before a cluster is set up from it. Of a larger one only the indexes are.
const MAX_REHEARSED_BYTES: u64 = 1 << 30;

/// Back up the whole cluster continuously, to a folder or an S3-compatible store
///
/// `quorate restore` puts one group back from it. `--restore-from` on `cluster init`, `demo` and `serve` starts a new cluster.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// Makes no difference, since a backup has all projects
    #[arg(long, global = true)]
    project: Option<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start the backup, go on with one that was stopped, or change its settings
    ///
    /// Each node needs the secrets itself, in files beside its configuration: the key in backup.key, and for S3 lines such as
    /// AWS_ACCESS_KEY_ID=... in backup.env, unless its environment has them. The command is refused while a node lacks them.
    Start {
        /// file:///FOLDER, which all nodes must share, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL")]
        to: String,
        /// For how long every moment stays restorable, such as 36h or 30d
        #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration)]
        retention: Duration,
        /// How fast each node may copy whole groups. New writes are never held back
        #[arg(long, value_name = "MB_A_SECOND", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
        pace: u32,
        #[command(flatten)]
        key: Key,
    },
    /// Show which times can be restored. Fails if no backup runs, if it lags by over a minute, or if it keeps deleted data for too long
    Status,
    /// Return once everything that was acknowledged before now is in the backup
    Wait,
    /// Read every file of a backup, and rebuild every group from it. With --from it needs no cluster
    Verify {
        /// The backup [default: the one that is running]
        #[arg(long, visible_alias = "to", value_name = "URL")]
        from: Option<String>,
        #[command(flatten)]
        key: Key,
    },
    /// List the groups that were erased after a time, and that a restore to that time brings back. It reads the whole backup
    Erasures {
        /// In RFC 3339, such as 2027-01-08T14:05:00Z
        #[arg(long, value_name = "T", value_parser = parse_time)]
        since: u64,
        /// The backup [default: the one that is running]
        #[arg(long, value_name = "URL")]
        from: Option<String>,
        #[command(flatten)]
        key: Key,
    },
    /// Encrypt all further files of the running backup with a new key, which then opens the earlier ones too
    ///
    /// First copy the new key to backup.key.new on each node, beside backup.key. Afterwards rename it to backup.key.
    ChangeKey {
        /// The new key
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Stop the backup, and leave its files. To have the last writes in it, run `wait` first
    Stop,
}

/// The operator's key.
#[derive(Clone, clap::Args)]
pub struct Key {
    /// The key that encrypts the backup, as from `openssl rand -hex 32`. Without it, nothing can be restored
    #[arg(long, value_name = "FILE", env = "QUORATE_BACKUP_KEY_FILE")]
    pub key_file: Option<PathBuf>,
}

impl Key {
    pub fn locate(&self, url: &str) -> Result<Location> {
        let read =
            |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        Ok(Location::new(url, self.key_file.as_ref().map(read).transpose()?.as_deref())?)
    }

    /// Opens a backup for reading. A wrong address fails at once, and later errors of the store are waited out.
    pub fn open(&self, url: &str) -> Result<Backup> {
        let tell = |obstacle: Option<&quorate_backup::Error>| {
            obstacle.inspect(|why| remark!("Waiting for the backup's store: {why}"));
        };
        Ok(Backup::open(&self.locate(url)?)?.with_patience(Patience::new(STORE_MAY_FAIL_FOR, tell)))
    }
}

/// The flags of a command that can create a cluster from a backup.
#[derive(clap::Args)]
#[command(next_help_heading = "Restoring")]
pub struct RestoreFrom {
    /// Begin with the contents of this backup: file:///FOLDER or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    restore_from: Option<String>,
    /// Restore it as it was at this time, in RFC 3339 [default: the latest]
    #[arg(long, value_name = "T", requires = "restore_from", value_parser = parse_time)]
    time: Option<u64>,
    #[command(flatten)]
    pub backup_key: Key,
}

impl RestoreFrom {
    /// Fixes what the founders will read, and checks it.
    pub fn seed(&self) -> Result<Option<Seed>> {
        let Some(url) = &self.restore_from else { return Ok(None) };
        let check = || {
            let (location, backup) =
                (self.backup_key.locate(url)?.without_secrets(), self.backup_key.open(url)?);
            let point = Point::choose(&backup, self.time, None)?;
            let (bytes, tally) = (point.survey(&backup)?.bytes, backup.tally()?);
            if bytes <= MAX_REHEARSED_BYTES {
                let all = [Default::default()..=quorate_protocol::GroupId([u8::MAX; 16])];
                point.read(&backup, &all, threads(), &|_| Ok(()), &shard_counter("checked"))?;
            }
            let time = self.time.map_or(format!("{} or a little later", tally.show(tally.end())), show_time);
            remark!("Restoring {} of {url} as of {time}, into a new cluster.", megabytes(bytes));
            if self.time.is_some() {
                remark!(
                    "Groups that were erased later come back. `quorate backup erasures --from {} --since {time}` names them.",
                    quoted(url)
                );
            }
            let origin = Origin { label: backup.label().clone(), point };
            anyhow::Ok(Seed {
                location,
                origin,
                catalog: tally.catalog,
                project_indexes: tally.project_indexes,
                offsets: tally.offsets,
                policies: tally.policies,
            })
        };
        check().map(Some).context("nothing was restored")
    }
}

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

/// Shows progress, if it is called after each of so many shards.
fn shard_counter(done: &str) -> impl Fn(usize) + Sync {
    let state = Mutex::new((Progress::new(), 0));
    move |all| {
        let (progress, count) = &mut *state.lock().expect("no thread panics");
        *count += 1;
        progress.say(format!("{done} {count} of {all} shards"));
    }
}

pub fn status(target: &Target) -> Result<BackupStatus> {
    target.connect()?.get("/admin/backup")
}

/// Waits for the backup to have all that has been acknowledged, or else for `most`. Returns whether it has.
pub fn wait(target: &Target, most: Duration) -> Result<bool> {
    status(target)?;
    let ((sender, answer), target) = (channel(), target.clone());
    std::thread::spawn(move || {
        let mut failing_since = None;
        sender.send(loop {
            let asked = Instant::now();
            match target.connect().and_then(|client| client.post::<()>("/admin/backup/wait", &())) {
                Err(error) if error.downcast_ref::<ureq::Error>().is_some() => {
                    failing_since.take_if(|_| asked.elapsed() > RETRY_FOR);
                    if failing_since.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                        break Err(error);
                    }
                }
                answer => break answer,
            }
            std::thread::sleep(RETRY_FOR / 30);
        })
    });
    let (began, mut progress) = (Instant::now(), Progress::new());
    while began.elapsed() < most {
        match answer.recv_timeout(Duration::from_secs(1)) {
            Err(RecvTimeoutError::Timeout) => {
                progress.say(format!("waited {} s for the backup", began.elapsed().as_secs()))
            }
            answer => return answer?.map(|()| true),
        }
    }
    Ok(false)
}

fn named_or_running(url: Option<String>, target: &Target) -> Result<String> {
    let running = || status(target)?.running.context("no backup is running. Name one with --from URL");
    url.map_or_else(|| running().map(|it| it.url), Ok)
}

pub fn run(Args { command, json, target, .. }: Args) -> Result<()> {
    match command {
        Command::Start { to, retention, pace, key } => {
            ensure!(retention.as_secs() > 0, "--retention must be at least a second");
            let location = key.locate(&to)?;
            let (location, fingerprint) = match status(&target).context(NOT_STARTED)?.nodes_have_secrets {
                true => (location.without_secrets(), location.fingerprint()),
                false => (location, None),
            };
            let order = BackupOrder {
                location,
                fingerprint,
                retention_s: retention.as_secs(),
                pace: u64::from(pace) * 1_000_000,
            };
            target.connect()?.post::<()>("/admin/backup/start", &order).map_err(|error| {
                match error.is::<ureq::Error>() || format!("{error:#}").contains(IN_DOUBT) {
                    true => error.context("the backup may have been started. See `quorate backup status`"),
                    false => error.context(NOT_STARTED),
                }
            })?;
            wait(&target, START_WAITS_FOR).context("the backup has been started, but is not getting on")?;
            show(&status(&target)?, json).map(drop)
        }
        Command::ChangeKey { key_file } => {
            let url = status(&target)?.running.context("no backup is running")?.url;
            let key = Key { key_file: Some(key_file) }.locate(&url)?.fingerprint();
            target
                .connect()?
                .post::<()>("/admin/backup/key", &key)
                .context("cannot change the backup's key")?;
            wait(&target, START_WAITS_FOR)
                .context("the key has been changed, but the backup is not getting on")?;
            remark!("The backup now needs the new key. On each node, rename backup.key.new to backup.key.");
            show(&status(&target)?, json).map(drop)
        }
        Command::Status => show(&status(&target)?, json)?.map_or(Ok(()), |problem| bail!(problem)),
        Command::Wait => {
            wait(&target, Duration::MAX).context("the backup may lack acknowledged writes")?;
            show(&status(&target)?, json).map(drop)
        }
        Command::Verify { from, key } => verify(&key, &named_or_running(from, &target)?, json),
        Command::Erasures { since, from, key } => {
            let is_named = from.is_some();
            let backup = key.open(&named_or_running(from, &target)?)?;
            // A backup that is named needs no cluster.
            let is_running = |it: BackupStatus| it.running.is_some_and(|it| it.id == backup.label().id);
            let waited =
                (!is_named || status(&target).is_ok_and(is_running)).then(|| wait(&target, Duration::MAX));
            // The list is needed most when the cluster cannot bring its backup up to date.
            super::erasures::list(&backup, since, json)?;
            waited.transpose().map(drop).context("the list may lack erasures after the backup's end")
        }
        Command::Stop => match target.connect()?.post::<Option<String>>("/admin/backup/stop", &())? {
            stopped if json => say!("{}", json!({ "stopped": stopped })),
            Some(url) => say!("Stopped the backup to {url}. Its files stay, and no longer expire."),
            None => say!("No backup is running."),
        },
    }
}

/// Prints the status, and returns what is wrong.
fn show(status: &BackupStatus, json: bool) -> Result<Option<String>> {
    let Some(running) = &status.running else {
        if json {
            say!("{}", json!({ "running": false }))?;
        }
        return Ok(Some("no backup is running. Start one with `quorate backup start --to URL`".into()));
    };
    let saved_until = running.saved_until.or(running.covers.map(|(_, last)| last));
    let lag = saved_until.map(|last| Duration::from_micros(status.now.saturating_sub(last)));
    if json {
        let (earliest, latest) =
            running.covers.map(|(first, last)| (show_time(first), show_time(last))).unzip();
        let status = json!({
            "running": true, "url": running.url, "encrypted": running.is_encrypted, "retention_seconds": running.retention_s,
            "earliest": earliest, "latest": latest, "lag_seconds": lag.map(|it| it.as_secs_f64()), "trouble": running.trouble,
            "gaps": in_words(&running.gaps), "may_have_more_gaps": running.may_have_more_gaps,
            "oldest_deleted_seconds": running.garbage_age_s, "undeleted": running.undeleted,
        });
        say!("{status}")?;
    } else {
        let encrypted = if running.is_encrypted { "encrypted" } else { "not encrypted" };
        let retention = format_duration(Duration::from_secs(running.retention_s));
        say!("Backing up to {} ({encrypted}, retention {retention}).", running.url)?;
        match running.covers.zip(lag) {
            Some(((first, last), lag)) => say!(
                "Restorable from {} to {}. The lag is {:.1} s.",
                show_time(first),
                show_time(last),
                lag.as_secs_f64()
            )?,
            None if running.trouble.is_none() => {
                say!("The first copy is under way. `quorate backup wait` returns when it ends.")?
            }
            None => {}
        }
        show_gaps(&running.gaps)?;
        if let Some(age) = running.garbage_age_s.map(Duration::from_secs) {
            say!("It may have data that was deleted or overwritten up to {} ago.", format_duration(age))?;
        }
        if let Some(why) = &running.undeleted {
            say!("Files that have expired are still there: {why}")?;
        }
        if running.may_have_more_gaps {
            say!(
                "It may have gaps that an earlier release has not listed. `quorate backup verify` finds them."
            )?;
        }
    }
    let is_late = lag.map_or(running.trouble.is_some(), |lag| lag > HEALTHY_LAG);
    let why = running.trouble.as_deref().unwrap_or("see the nodes' logs");
    Ok(is_late.then(|| format!("the backup lags: {why}")).or(running.overdue.clone()))
}

fn in_words(gaps: &[(u64, u64)]) -> Vec<[String; 2]> {
    gaps.iter().map(|&(after, before)| [after, before].map(show_time)).collect()
}

fn show_gaps(gaps: &[(u64, u64)]) -> Result<()> {
    in_words(gaps).iter().try_for_each(|[after, before]| say!("It has a gap between {after} and {before}."))
}

fn verify(key: &Key, url: &str, json: bool) -> Result<()> {
    let backup = key.open(url)?;
    let tally = backup.tally()?;
    let point = Point::choose(&backup, None, None)?;
    let found = point.verify(&backup, threads(), &shard_counter("verified"))?;
    let (latest, gaps) = (tally.show(tally.end()), tally.gaps_with(point.gaps(&backup)?));
    let gaps = Vec::from_iter(gaps.into_iter().map(|it| tally.offsets.times_of(it)));
    let (files, earliest) = (found.files, tally.show(found.earliest));
    if json {
        return say!(
            "{}",
            json!({ "files": files, "bytes": found.bytes, "earliest": earliest, "latest": latest, "gaps": in_words(&gaps) })
        );
    }
    let size = megabytes(found.bytes);
    say!("The backup at {url} is sound: {files} files, {size}, from {earliest} to {latest}.")?;
    show_gaps(&gaps)
}
