//! The store's four threads. One takes checkpoints, one is the [scrubber], and one is the [sweep]. The last does everything
//! else that nothing waits for, so a failure there is a warning and a retry. All sleep while the store is idle.

mod conversion;
pub mod deleter;
pub mod indexer;
pub mod leftovers;
mod padding;
mod segments;
pub mod space;
mod spared;
pub mod sweep;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quorate_protocol::RoomForCopies;

use crate::damage::scrubber;
use crate::engine::backlog::Backlog;
use crate::engine::gathering::Gathering;
use crate::engine::pace::Job;
use crate::engine::settings;
use crate::memory::budget::CacheBudget;
use crate::parts::Parts;
use crate::transfer::install;
use crate::{Result, Sizes, checkpoint, room};
use deleter::PacedDeleter;
pub use segments::{KEPT_IF_NEEDED_FOR, LEAST_LOG_BYTES};
use space::Space;

/// How often a store that is in use is tidied.
const ROUND: Duration = Duration::from_secs(1);
/// How often an idle one is, and how long work rests after a failure.
const IDLE_ROUND: Duration = Duration::from_secs(10);
/// A store that is written slowly still takes a checkpoint this often, so that its old segments can go.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(300);
/// A delete frees nothing until a checkpoint has taken it, so a store that is short of room takes one this often.
const SHORT_CHECKPOINT_EVERY: Duration = Duration::from_secs(5);
/// Sizing looks at every table, so for each this many bytes of them it skips one more round.
const BYTES_PER_ROUND: u64 = 32 << 30;
/// A checkpoint waits no longer than this for compaction, which may be held up by a bad block, or for slots to be confirmed.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const WAIT_STEP: Duration = Duration::from_millis(50);

/// Wakes one of the threads.
#[derive(Default)]
pub struct Alarm {
    state: Mutex<AlarmState>,
    signal: Condvar,
}

#[derive(Default)]
struct AlarmState {
    has_rung: bool,
    is_closing: bool,
}

impl Alarm {
    /// Ends the thread's present wait, or its next one.
    pub fn ring(&self) {
        self.state.lock().has_rung = true;
        self.signal.notify_one();
    }

    fn close(&self) {
        self.state.lock().is_closing = true;
        self.signal.notify_one();
    }

    fn is_closing(&self) -> bool {
        self.state.lock().is_closing
    }

    /// Waits for a ring or the deadline. Returns false if the thread is to end.
    pub fn wait_until(&self, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        self.signal.wait_while_until(&mut state, |state| !state.has_rung && !state.is_closing, deadline);
        state.has_rung = false;
        !state.is_closing
    }
}

/// Stops the threads when it is dropped.
pub struct Background {
    parts: Arc<Parts>,
    pub deleter: Arc<Mutex<PacedDeleter>>,
    checkpoints: Option<JoinHandle<()>>,
    maintenance: Option<JoinHandle<()>>,
    scrubber: Option<JoinHandle<()>>,
    sweep: Option<JoinHandle<()>>,
}

impl Background {
    pub fn start(parts: &Arc<Parts>, cache: Arc<CacheBudget>, cache_bytes: usize) -> Result<Background> {
        let deleter = Arc::new(Mutex::new(PacedDeleter::new(parts.engine.folder.state())));
        parts.engine.pacer.headroom.take_back_from(&deleter);
        let mut maintenance = Maintenance {
            parts: parts.clone(),
            deleter: deleter.clone(),
            cache,
            cache_bytes,
            space: Space::default(),
            gathering: Gathering::new(Instant::now(), parts.log.synced()),
            spared: Mutex::default(),
            room_for_log: u64::MAX,
            disk_bytes: u64::MAX,
            free_bytes: 0,
            hurried: Instant::now(),
            turn: padding::Turn::begin(parts.log.segments.end()),
            search: leftovers::Search::new(),
            settings: Vec::new(),
            rounds: 0,
            opened: Instant::now(),
            first_position: parts.log.synced(),
            first_log_bytes: parts.log.segments.bytes(),
            last_position: parts.log.synced(),
        };
        let mut background = Background {
            parts: parts.clone(),
            deleter,
            checkpoints: None,
            maintenance: None,
            scrubber: None,
            sweep: None,
        };
        let (parts, named) = (parts.clone(), |name: &str| thread::Builder::new().name(name.into()));
        background.checkpoints = Some(named("store-checkpoint").spawn(move || take_checkpoints(&parts))?);
        background.maintenance = Some(named("store-tidy").spawn(move || maintenance.run())?);
        let parts = background.parts.clone();
        background.scrubber = Some(named("store-scrub").spawn(move || scrubber::run(&parts))?);
        let parts = background.parts.clone();
        background.sweep = Some(named("store-sweep").spawn(move || sweep::run(&parts))?);
        Ok(background)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        // A store that is closed in good order keeps its last changes.
        let _ = self.parts.sync();
        self.parts.usage.alarm.close();
        self.parts.maintenance.close();
        self.parts.sweep.alarm.close();
        self.parts.engine.findings.alarm.close();
        // A checkpoint may be waiting for compactions that only the scrubber could have unblocked.
        if self.parts.engine.is_backlogged() {
            let _ = self.parts.engine.change_settings(&settings::compacting(false));
        }
        for thread in [self.checkpoints.take(), self.maintenance.take()].into_iter().flatten() {
            let _ = thread.join();
        }
        // The scrubber and the sweep may be compacting, which is cut short once no checkpoint can be.
        let checkpointing = self.parts.checkpointing.lock();
        self.parts.engine.db.cancel_all_background_work(false);
        drop(checkpointing);
        let _ = [self.scrubber.take(), self.sweep.take()].map(|thread| thread.map(JoinHandle::join));
        let _ = self.parts.sync();
    }
}

fn take_checkpoints(parts: &Parts) {
    let mut deadline = Instant::now() + CHECKPOINT_EVERY;
    while parts.usage.alarm.wait_until(deadline) {
        let is_late = Instant::now() >= deadline;
        let has_news = parts.usage.bytes() > 0 || parts.log.synced() > parts.last_cut.load(SeqCst);
        if parts.usage.is_due() || (is_late && has_news) {
            wait_for_compaction(parts);
            if parts.is_short_of_room.load(SeqCst) {
                parts.usage.let_settle(LONGEST_WAIT);
            }
            if let Err(error) = checkpoint::take_while_due(parts) {
                // The next sync reports it to the node.
                return tracing::error!(%error, "a checkpoint failed, so the store takes no more writes");
            }
        } else if !is_late {
            continue;
        }
        deadline = Instant::now() + CHECKPOINT_EVERY;
    }
}

/// Lets compaction catch up, if its [backlog](crate::engine::backlog) is too large.
fn wait_for_compaction(parts: &Parts) {
    let began = Instant::now();
    while parts.is_compaction_overdue() && began.elapsed() < LONGEST_WAIT && !parts.usage.alarm.is_closing() {
        parts.engine.pacer.set_slack(Job::Compaction, -1.0);
        thread::sleep(WAIT_STEP);
    }
}

/// The maintenance thread's own state.
struct Maintenance {
    parts: Arc<Parts>,
    deleter: Arc<Mutex<PacedDeleter>>,
    cache: Arc<CacheBudget>,
    /// Its full size.
    cache_bytes: usize,
    space: Space,
    gathering: Gathering,
    spared: Mutex<spared::Spared>,
    /// As last measured.
    room_for_log: u64,
    disk_bytes: u64,
    free_bytes: u64,
    turn: padding::Turn,
    search: leftovers::Search,
    /// When a checkpoint was last asked for because room is short.
    hurried: Instant,
    /// Those that RocksDB was last given.
    settings: settings::Settings,
    rounds: u64,
    opened: Instant,
    /// Where the log was when the store was opened, and at the last round.
    first_position: u64,
    last_position: u64,
    /// What the log took when the store was opened.
    first_log_bytes: u64,
}

/// One of the maintenance thread's jobs.
struct Task {
    name: &'static str,
    /// Does a little of it, and says how long to rest.
    step: fn(&mut Maintenance) -> Result<Rest>,
    /// After a failed write nothing more is written, but a full disk still needs its space back.
    outlives_failure: bool,
}

/// How long a task rests after a step.
struct Rest {
    /// It takes no step before this has passed.
    least: Duration,
    /// It takes one when this has passed, or earlier if the thread is woken.
    most: Duration,
}

impl Rest {
    fn exactly(span: Duration) -> Rest {
        Rest { least: span, most: span }
    }

    fn until_woken(least: Duration) -> Rest {
        Rest { least, most: IDLE_ROUND }
    }
}

const TASKS: [Task; 6] = [
    Task { name: "tidying", step: Maintenance::tidy, outlives_failure: false },
    Task { name: "preparing a segment", step: Maintenance::prepare_segment, outlives_failure: false },
    Task { name: "closing a segment", step: Maintenance::pad_log, outlives_failure: false },
    Task { name: "freeing deleted files", step: Maintenance::free_deleted, outlives_failure: true },
    Task { name: "building indexes", step: Maintenance::index, outlives_failure: false },
    Task { name: "finding deleted data", step: Maintenance::find_leftovers, outlives_failure: false },
];

impl Maintenance {
    fn run(&mut self) {
        // For each task: the earliest and the latest time for its next step.
        let mut schedule = [(Instant::now(), Instant::now()); TASKS.len()];
        loop {
            for (task, (earliest, latest)) in TASKS.iter().zip(&mut schedule) {
                if Instant::now() < *earliest {
                    // Whatever woke the thread may concern this task.
                    *latest = *earliest;
                    continue;
                }
                let may_run = task.outlives_failure || self.parts.engine.check_writable().is_ok();
                let rest = if may_run { (task.step)(self) } else { Ok(Rest::until_woken(Duration::ZERO)) };
                let rest = quorate_turn::chores::note(task.name, rest).unwrap_or(Rest::exactly(IDLE_ROUND));
                (*earliest, *latest) = (Instant::now() + rest.least, Instant::now() + rest.most);
            }
            let next = schedule.iter().map(|(_, latest)| *latest).min().expect("there are tasks");
            if !self.parts.maintenance.wait_until(next) {
                break;
            }
        }
    }

    /// Keeps what is sized in proportion to the data in proportion, and expires what nobody uses any more.
    fn tidy(&mut self) -> Result<Rest> {
        let parts = self.parts.clone();
        self.measure_disk()?;
        let has_gathered =
            parts.engine.is_packed() && self.gathering.note(Instant::now(), parts.log.synced());
        if self.rounds.is_multiple_of(1 + self.space.sizes.tables / BYTES_PER_ROUND) {
            self.space.sizes = parts.engine.sizes();
            self.space.planned =
                self.gathering.planned(self.space.sizes.live, self.cache_bytes, self.free_bytes);
            // While the sweep empties the blob files, other compactions copy only references.
            let garbage = if parts.sweep.is_converting.load(SeqCst) { 0 } else { self.space.sizes.garbage };
            parts.replayed_bytes.store(self.space.replayed_bytes().min(parts.limits.replayed_bytes), SeqCst);
            let planned = Sizes { garbage, live: self.space.planned, ..self.space.sizes };
            let wanted = settings::changing(&planned, self.cache_bytes, self.disk_bytes);
            if self.settings != wanted {
                parts.engine.want_settings(wanted.clone());
                self.settings = wanted;
                // Settings take effect with a checkpoint, and an idle store would take none.
                if has_gathered || self.space.sizes.garbage > self.space.sizes.live {
                    parts.usage.request_checkpoint();
                }
            }
        }
        self.rounds += 1;
        self.cache.fit_blocks(&parts);
        let is_short_of_room = parts.is_short_of_room.load(SeqCst);
        parts.moments.lock().is_short_of_room = is_short_of_room;
        if is_short_of_room && parts.usage.bytes() > 0 && self.hurried.elapsed() > SHORT_CHECKPOINT_EVERY {
            self.hurried = Instant::now();
            parts.usage.request_checkpoint();
        }
        let lacks_room = room::measure_for_copies(&parts) != RoomForCopies::Any;
        room::report_waits(&parts);
        let is_trimming = self.trim_log()?;
        *parts.erasure_held_up.lock() = self.what_holds_erasure_up();

        let position = parts.log.synced();
        let is_written = std::mem::replace(&mut self.last_position, position) != position;
        let most_slack = if is_written && !parts.sweep.is_late.load(SeqCst) { 1.0 } else { 0.0 };
        let backlog = Backlog::of(self.space.planned, self.cache_bytes, self.disk_bytes, self.free_bytes);
        let planned = Sizes { live: self.space.planned, ..self.space.sizes };
        let slack = backlog.slack(&parts.engine, &planned, self.cache_bytes);
        parts.engine.pacer.set_slack(Job::Compaction, slack.min(most_slack));
        parts.most_unmerged.store(backlog.most, SeqCst);
        let is_transferring = parts.exports.age() | install::age(&parts)?;
        parts.bases.lock().expire(Instant::now());
        parts.moments.lock().expire(Instant::now(), parts.log.segments.start(), self.log_bytes(true));
        let is_pinned = parts.retired.lock().sweep(&parts);
        let is_busy =
            is_written || self.gathering.is_on || is_transferring || is_pinned || is_trimming || lacks_room;
        let is_compacting = parts.engine.is_compacting();
        if lacks_room {
            parts.engine.delete_abandoned_tables();
        }
        if !is_compacting && parts.engine.has_leftovers() {
            parts.usage.request_checkpoint();
        }
        Ok(if is_busy || is_compacting { Rest::exactly(ROUND) } else { Rest::until_woken(ROUND) })
    }

    fn free_deleted(&mut self) -> Result<Rest> {
        if self.parts.engine.folder.is_nowhere() {
            return Ok(Rest::exactly(IDLE_ROUND));
        }
        let may_wait = self.space.deleted_bytes().min(self.room_for_log / 8);
        let has_freed = self.deleter.lock().free_a_piece(may_wait)?;
        Ok(if has_freed {
            Rest::exactly(ROUND / 40)
        } else if self.parts.engine.is_compacting() {
            Rest::exactly(ROUND / 2)
        } else {
            Rest::until_woken(Duration::ZERO)
        })
    }

    /// Rests as long as it works, so that it takes half a core at most, and writers get the group's lock.
    fn index(&mut self) -> Result<Rest> {
        let began = Instant::now();
        let has_worked = self.parts.indexer.step(&self.parts)?;
        Ok(if has_worked { Rest::exactly(began.elapsed()) } else { Rest::until_woken(Duration::ZERO) })
    }
}
