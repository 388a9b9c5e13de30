//! The scrubber: a thread that reads every file of the store once in a period, and acts on all [findings](super).
//!
//! It reads past RocksDB's cache and the kernel's, since those would hide what the disk has lost. It reads one file
//! at a time, and then rests three times as long as that took, so it never has more than a quarter of the disk's time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use quorate_bad_blocks::{blob_files, verify_blob_file, verify_table};

use super::blobs::BadBlobs;
use super::mend::Mender;
use super::schedule::Step;
use super::tables::BadTables;
use super::{DamageReport, Reports, mark, tables};
use crate::engine::layout::{self, Family};
use crate::parts::Parts;
use crate::vote_log::recover;
use crate::{Error, Reach, Result, checkpoint};

const REST_PER_WORK: u32 = 3;
/// The vote log is left alone for this many times what reading it took. So it has at most half of the scrubber's time,
/// rests included, and however long it has grown, the files get the other half (bug 843).
const PAUSE_PER_LOG_READING: u32 = 2 * REST_PER_WORK + 1;
/// How soon work that could not be finished is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The longest sleep, after which the wall clock is looked at again.
const MAX_SLEEP: Duration = Duration::from_secs(600);

/// What other threads tell the scrubber, and see of it.
#[derive(Default)]
pub struct ScrubberState {
    /// In milliseconds. While it is zero, nothing is read but what a finding calls for.
    period: AtomicU64,
    /// The time at which the next piece of scheduled work is due, or zero if there is none.
    due: AtomicU64,
    scrubbed_bytes: AtomicU64,
    bad_files: AtomicU64,
}

/// Sets how often everything is read.
pub fn set_period(parts: &Parts, period: Duration) {
    parts.scrubber.period.store(u64::try_from(period.as_millis()).unwrap_or(u64::MAX), Relaxed);
    parts.engine.findings.alarm.ring();
}

/// The figures for metrics.
pub fn report(parts: &Parts) -> DamageReport {
    let ScrubberState { due, scrubbed_bytes, bad_files, .. } = &parts.scrubber;
    let lag = Some(due.load(Relaxed)).filter(|&due| due > 0).map_or(0, |due| now().saturating_sub(due));
    DamageReport {
        damaged_groups: mark::count(parts) as u64,
        bad_files: bad_files.load(Relaxed),
        scrubbed_bytes: scrubbed_bytes.load(Relaxed),
        scrub_lag_seconds: lag / 1000,
    }
}

/// The thread's whole life.
pub fn run(parts: &Parts) {
    let mut scrubber = Scrubber::new(parts);
    let mut rest = Duration::ZERO;
    while parts.engine.findings.alarm.wait_until(Instant::now() + rest)
        && parts.engine.check_writable().is_ok()
    {
        rest = quorate_turn::chores::note("scrubbing", scrubber.work()).unwrap_or(10 * RETRY_AFTER);
    }
}

/// One of RocksDB's files, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum File {
    Table(u64),
    Blobs(u64),
}

impl File {
    fn number(self) -> u64 {
        let (File::Table(number) | File::Blobs(number)) = self;
        number
    }

    fn name(self) -> String {
        format!("{:06}.{}", self.number(), if matches!(self, File::Table(_)) { "sst" } else { "blob" })
    }
}

/// The step of the schedule that is under way.
struct Plan {
    step: Step,
    period: Duration,
    /// The files that are left, each with its moment, in order.
    files: VecDeque<(u64, File)>,
}

struct Scrubber<'a> {
    parts: &'a Parts,
    plan: Option<Plan>,
    /// Blob files that are read ahead of the schedule, because one of them has failed a compaction.
    suspects: VecDeque<u64>,
    bad_tables: BadTables,
    mender: Mender,
    /// The marks are not looked at before then.
    mender_rested: Instant,
    bad_blobs: BadBlobs,
    /// The numbers of all files that have been counted as bad.
    counted: BTreeSet<u64>,
    /// Nothing is read in bulk before then.
    rested: Instant,
    /// The vote log is not read before then.
    log_rested: Instant,
}

impl<'a> Scrubber<'a> {
    fn new(parts: &'a Parts) -> Scrubber<'a> {
        let (suspects, bad_tables, mender, bad_blobs, counted) = Default::default();
        let (rested, mender_rested) = (Instant::now(), Instant::now());
        Scrubber {
            parts,
            plan: None,
            suspects,
            bad_tables,
            mender,
            mender_rested,
            bad_blobs,
            counted,
            rested,
            log_rested: rested,
        }
    }

    /// Acts on the findings, reads one thing if it has rested, and returns how long it can sleep.
    fn work(&mut self) -> Result<Duration> {
        let has_more_groups = self.act_on_findings()?;
        let began = Instant::now();
        let mut sleep = self.rested.saturating_duration_since(began);
        if sleep.is_zero() {
            sleep = self.read_next()?;
            self.rested = Instant::now() + began.elapsed().min(MAX_SLEEP) * REST_PER_WORK;
        }
        sleep = sleep.min(self.read_marked_groups()?);
        let is_unfinished = !self.bad_tables.numbers.is_empty() || self.bad_blobs.is_paused();
        Ok(match () {
            _ if has_more_groups => Duration::ZERO,
            _ if is_unfinished => sleep.min(RETRY_AFTER),
            _ => sleep.min(MAX_SLEEP),
        })
    }

    /// Reads marked groups again, if it has rested. Returns how long it can sleep.
    fn read_marked_groups(&mut self) -> Result<Duration> {
        let began = Instant::now();
        let mut sleep = Duration::ZERO;
        if began >= self.mender_rested {
            sleep = self.mender.work(self.parts, |group| self.bad_tables.holds(group))?;
            self.mender_rested = Instant::now() + began.elapsed() * REST_PER_WORK;
        }
        Ok(sleep.max(self.mender_rested.saturating_duration_since(Instant::now())))
    }

    /// A compaction that fails holds up all others in the end, so its findings come first, and only one group is
    /// read between two looks at them. Returns whether more groups wait.
    fn act_on_findings(&mut self) -> Result<bool> {
        let (parts, reports) = (self.parts, &self.parts.engine.findings.reports);
        let (Reports { groups, tables, gaps, has_bad_blob, .. }, has_more_groups) = {
            let mut reports = reports.lock();
            let mut taken = std::mem::take(&mut *reports);
            reports.is_table_left = taken.is_table_left || !taken.tables.is_empty() || !taken.gaps.is_empty();
            reports.groups = std::mem::take(&mut taken.groups);
            taken.groups.extend(reports.groups.pop_first());
            (taken, !reports.groups.is_empty())
        };
        if has_bad_blob {
            self.suspects.extend(self.bad_blobs.pause_collection(parts)?);
        }
        self.bad_tables.numbers.extend(tables);
        if !gaps.is_empty() {
            self.bad_tables.found(parts, &gaps)?;
        }
        if !self.bad_tables.numbers.is_empty() {
            self.bad_tables.numbers.clone().into_iter().for_each(|table| self.count_bad(table));
            self.bad_tables.rewrite(parts)?;
        }
        reports.lock().is_table_left = !self.bad_tables.numbers.is_empty();
        groups.into_iter().try_for_each(|group| mark::mark_if_unreadable(parts, group))?;
        Ok(has_more_groups)
    }

    /// Reads the most urgent group or file, if any is due. Returns how long it is until the next one is.
    fn read_next(&mut self) -> Result<Duration> {
        if self.bad_blobs.read_next(self.parts)? {
            return Ok(Duration::ZERO);
        }
        if let Some(number) = self.suspects.pop_front() {
            return self.verify(File::Blobs(number)).map(|()| Duration::ZERO);
        }
        self.bad_blobs.resume_collection(self.parts)?;
        self.follow_schedule()
    }

    fn follow_schedule(&mut self) -> Result<Duration> {
        let (parts, now) = (self.parts, now());
        let period = Duration::from_millis(parts.scrubber.period.load(Relaxed));
        self.plan.take_if(|plan| plan.step.is_ahead_of(now) || plan.period != period);
        if period.is_zero() {
            parts.scrubber.due.store(0, Relaxed);
            return Ok(MAX_SLEEP);
        }
        let Plan { step, files, .. } = match &mut self.plan {
            Some(plan) => plan,
            none => none.insert(plan(parts, now, period)?),
        };
        let due = files.front().map_or(step.end, |&(moment, _)| moment);
        parts.scrubber.due.store(due, Relaxed);
        if due > now {
            return Ok(Duration::from_millis(due - now));
        }
        match files.pop_front() {
            Some((_, file)) => self.verify(file)?,
            None => {
                self.plan = None;
                self.verify_log()?;
                save_progress(parts, due)?;
            }
        }
        Ok(Duration::ZERO)
    }

    fn verify(&mut self, file: File) -> Result<()> {
        let (parts, path) = (self.parts, self.parts.engine.folder.state().join(file.name()));
        let bytes = std::fs::metadata(&path).map(|about| about.len());
        let (fault, blob_damage) = match file {
            File::Table(_) => (verify_table(&path).err(), None),
            File::Blobs(_) => match verify_blob_file(&path, Family::Rows as u32) {
                Ok(damage) => (damage.is_some().then(|| "some of its blobs are bad".to_owned()), damage),
                Err(error) => (Some(error.to_string()), None),
            },
        };
        parts.scrubber.scrubbed_bytes.fetch_add(bytes.as_ref().map_or(0, |&bytes| bytes), Relaxed);
        let Some(why) = fault else { return Ok(()) };
        // A file that compaction has replaced meanwhile may be gone, or be partly freed.
        if !live_files(parts)?.contains(&file) {
            return Ok(());
        }
        tracing::error!(file = file.name(), why, "the scrubber has found a bad file");
        self.count_bad(file.number());
        match (file, blob_damage) {
            (File::Table(number), _) => _ = self.bad_tables.numbers.insert(number),
            (File::Blobs(number), Some(damage)) => self.bad_blobs.found(number, &damage),
            (File::Blobs(_), None)
                if bytes.is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) =>
            {
                return Err(parts.engine.failed(Error::Damaged(format!("{} is missing", file.name()))));
            }
            (File::Blobs(_), None) => return Err(Error::Io(why)),
        }
        Ok(())
    }

    /// Reads the part of the vote log that a restart would replay. Memory has all that it holds, so the cure for
    /// damage there is a checkpoint. Damage to the older part only makes a peer fetch a state in place of entries.
    fn verify_log(&mut self) -> Result<()> {
        let (parts, began) = (self.parts, Instant::now());
        if began < self.log_rested {
            return Ok(());
        }
        let tables = parts.memory(quorate_protocol::Partition(0)).tables.clone();
        let Some(cut) = tables.within(Reach::Disk).value(Family::Meta, layout::CUT)? else { return Ok(()) };
        let end = parts.log.synced();
        let is_sound = recover::verify(&parts.log.segments, cut, end);
        self.log_rested = Instant::now() + began.elapsed().min(MAX_SLEEP) * PAUSE_PER_LOG_READING;
        parts.scrubber.scrubbed_bytes.fetch_add(end.saturating_sub(cut.position), Relaxed);
        // After a later checkpoint, these segments may have been recycled.
        if !is_sound && parts.last_cut.load(Relaxed) == cut.position {
            tracing::error!(
                "the scrubber has found a bad block in the vote log, which a checkpoint makes harmless"
            );
            checkpoint::take_despite_backlog(parts)?;
            parts.scrubber.bad_files.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    fn count_bad(&mut self, number: u64) {
        if self.counted.insert(number) {
            self.parts.scrubber.bad_files.fetch_add(1, Relaxed);
        }
    }
}

/// Begins the next step of the schedule.
fn plan(parts: &Parts, now: u64, period: Duration) -> Result<Plan> {
    let done = parts.node_value(layout::SCRUBBED).map(|done| postcard::from_bytes(&done)).transpose()?;
    if done.is_none() {
        save_progress(parts, now)?;
    }
    let step = Step::after(done, now, period);
    let due = live_files(parts)?.into_iter().filter_map(|file| Some((step.moment_of(file.number())?, file)));
    Ok(Plan { step, period, files: BTreeSet::from_iter(due).into_iter().collect() })
}

/// The record also causes a checkpoint in a few minutes, so even an idle store keeps writing its manifest anew.
fn save_progress(parts: &Parts, done: u64) -> Result<()> {
    parts.set_node_values([(layout::SCRUBBED.to_vec(), layout::encode(&done))])?;
    parts.sync()
}

fn live_files(parts: &Parts) -> Result<Vec<File>> {
    let tables = parts.engine.db.live_files()?.into_iter().map(|table| File::Table(tables::number(&table)));
    Ok(tables.chain(blob_files(&parts.engine.db).into_iter().map(File::Blobs)).collect())
}

/// The wall clock, in milliseconds.
pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
