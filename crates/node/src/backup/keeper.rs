//! Asking for rounds, and writing the tallies.
//!
//! The holders of the first shard read the latest tally every few seconds. Whichever has written it is the keeper, and
//! another takes over once it is old.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quorate_backup::{Exceptions, MAX_SKEW_MICROS, Settings, Tally, TallyFile};
use quorate_protocol::Shard;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::round::{Ask, Progress, writers};
use super::{Answer, Backups, text};
use crate::Service;

/// Each shard with changes gets an increment this often.
const ROUND_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The age of the latest tally at which the first region takes over. Each later region waits one more look.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(5);
/// A dead or paused node fails a call at once, so this is only for one whose disk hangs.
const ROUND_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// For how long `wait` lets one shard fail.
const MAX_TROUBLE: Duration = Duration::from_secs(45);
/// A region that does not answer, or cannot read a group just now, may have the entries that the others lack.
const AWAIT_ENTRIES_FOR: Duration = Duration::from_secs(30);
const AWAITED_AT_ONCE: usize = 256;
/// Every replica keeps its entries for this long, so that another can take over without a gap.
const KEEP_LOG_FOR: Duration = Duration::from_secs(300);
const WARN_AT_LAG: Duration = Duration::from_secs(60);

/// The tasks of a keeper, which end when it is dropped, and what they have heard.
struct Keeping {
    settings: Settings,
    table: Arc<Mutex<Vec<Progress>>>,
    _tasks: JoinSet<()>,
}

impl Backups {
    pub(super) async fn keep(self: Arc<Self>) {
        let (mut keeping, mut warned) = (None, Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let map = self.node.map();
            let is_wanted = map.sections.contains_key(Settings::SECTION);
            self.node.store().keep_log_for(if is_wanted { KEEP_LOG_FOR } else { Duration::ZERO });
            self.forget_idle_shards();
            let rank = map.holders(Shard(0)).iter().position(|&holder| holder == self.node.id());
            let trouble = match Settings::find(&map.sections).transpose().zip(rank) {
                Some((Ok(settings), rank)) => {
                    self.covered.lock().get_or_insert(settings.started);
                    self.look(settings, rank as u32, &mut keeping).await.unwrap_or_else(Some)
                }
                // A backup is wanted, and this node cannot tell that it gets on.
                Some((Err(unknown), _)) => {
                    keeping = None;
                    self.covered.lock().get_or_insert(self.node.stamp());
                    Some(text(unknown))
                }
                None => {
                    (keeping, *self.covered.lock()) = (None, None);
                    None
                }
            };
            self.trouble.lock().clone_from(&trouble);
            if let Some(lag) = self.lag().filter(|&lag| lag > WARN_AT_LAG && warned.elapsed() > WARN_AT_LAG) {
                tracing::warn!(lag_s = lag.as_secs(), trouble, "the backup lags");
                warned = Instant::now();
            }
        }
    }

    /// Reads the latest tally, and writes the next if this node is the keeper. Returns what is wrong with some shard.
    async fn look(
        self: &Arc<Self>,
        settings: Settings,
        rank: u32,
        keeping: &mut Option<Keeping>,
    ) -> Answer<Option<String>> {
        // An error leaves this node no keeper.
        let kept = keeping.take().filter(|kept| kept.settings == settings);
        let latest = self.read_tally(&settings, TallyFile::Latest).await?;
        *self.covered.lock() = Some(latest.end().max(settings.started));
        let age = Duration::from_micros(self.node.stamp().abs_diff(latest.written.max(settings.started)));
        let is_vacant = latest.author == self.node.config().name || age > TAKE_OVER_AFTER + LOOK_EVERY * rank;
        if !is_vacant || self.node.membership().is_cut_off() {
            return Ok(latest.trouble);
        }
        let kept = kept.unwrap_or_else(|| self.take_over(settings, &latest));
        let table = kept.table.lock().clone();
        let trouble = self.write_tally(&kept.settings, TallyFile::Latest, latest, &table).await?;
        *keeping = Some(kept);
        Ok(trouble)
    }

    fn take_over(self: &Arc<Self>, settings: Settings, latest: &Tally) -> Keeping {
        let (table, mut tasks) = (Arc::new(Mutex::new(table_of(latest))), JoinSet::new());
        let shards = self.node.config().cluster.shards;
        for shard in (0..shards).map(Shard) {
            let (this, settings, table) = (self.clone(), settings.clone(), table.clone());
            // After the first, the shards' rounds are spread evenly over the period.
            let offset = ROUND_EVERY * (u32::from(shard.0) + 1) / u32::from(shards);
            let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + offset, ROUND_EVERY);
            ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
            tasks.spawn(async move {
                loop {
                    let known = table.lock()[usize::from(shard.0)].clone();
                    let progress = this.advance(&settings, shard, known).await;
                    table.lock()[usize::from(shard.0)] = progress.clone();
                    match progress.trouble {
                        Some(_) => sleep(3 * RETRY_AFTER).await,
                        None if progress.is_sweeping => {}
                        None => drop(ticks.tick().await),
                    }
                }
            });
        }
        Keeping { settings, table, _tasks: tasks }
    }

    /// Has one region after another make a round, until one has left out no group. A gap is left only once [`is_gap_due`].
    async fn advance(&self, settings: &Settings, shard: Shard, mut known: Progress) -> Progress {
        let mut holders = writers(&self.node.map(), shard);
        let (mut trouble, asked) = (None, self.node.stamp());
        for may_leave_gap in [false, true] {
            let (mut have_left_out, mut reasons) = (Vec::new(), Vec::new());
            for &holder in &holders {
                let ask = Ask {
                    settings: settings.clone(),
                    shard,
                    least_end: known.end,
                    covered: known.time,
                    may_leave_gap,
                };
                let reply = self
                    .node
                    .call(holder, Service::Backup, ask.encode(), Instant::now() + ROUND_TIMEOUT)
                    .await;
                let why = match reply.map_err(text).and_then(|it| Progress::decode(&it)) {
                    Ok(progress @ Progress { trouble: None, .. }) => {
                        self.lacking.lock().remove(&shard);
                        return Progress { asked, ..progress };
                    }
                    Ok(progress) => {
                        have_left_out.push(holder);
                        reasons.extend(progress.trouble.clone());
                        known = Progress { asked: known.asked, ..progress };
                        trouble = None;
                        known.trouble.take().unwrap_or_default()
                    }
                    Err(why) => why,
                };
                let name = self.node.membership().name_of(holder);
                trouble.get_or_insert_with(|| format!("shard {} at {name}: {why}", shard.0));
            }
            if reasons.is_empty() || !is_gap_due(&reasons, holders.len(), self.note_lack(shard)) {
                break;
            }
            holders = have_left_out;
        }
        Progress { trouble, ..known }
    }

    /// For how long rounds have kept leaving out some group of this shard.
    fn note_lack(&self, shard: Shard) -> Duration {
        let (mut lacking, now) = (self.lacking.lock(), Instant::now());
        let lately = lacking.get(&shard).filter(|seen| now - seen.end < AWAIT_ENTRIES_FOR);
        let since = lately.map_or(now, |seen| seen.start);
        lacking.insert(shard, since..now);
        now - since
    }

    /// Returns once every write that was acknowledged before this call is in the backup.
    pub async fn wait(&self) -> Answer<()> {
        let settings = Settings::find(&self.current_map().await?.sections).map_err(text)?;
        let settings =
            &settings.ok_or("no backup is running. Start one with `quorate backup start --to URL`")?;
        let latest = self.read_tally(settings, TallyFile::Latest).await?;
        let complete = |(shard, mut known): (u16, Progress), goal: u64| async move {
            let mut sound = Instant::now();
            loop {
                known = self.advance(settings, Shard(shard), known).await;
                match &known.trouble {
                    None if known.earliest.is_none() => sound = Instant::now(),
                    None if known.time >= goal => return Ok(known),
                    why if sound.elapsed() > MAX_TROUBLE => {
                        let locked =
                            format!("a group of shard {shard} stays locked, or its node's clock is behind");
                        return Err(why.clone().unwrap_or(locked));
                    }
                    _ => sleep(RETRY_AFTER).await,
                }
                if Settings::find(&self.node.map().sections)
                    .map_err(text)?
                    .is_none_or(|it| it.id != settings.id)
                {
                    return Err("the backup has been stopped".into());
                }
            }
        };
        let reach = |table: Vec<Progress>, goal| {
            let rounds = stream::iter((0..).zip(table)).map(move |shard| complete(shard, goal));
            rounds.buffered(AWAITED_AT_ONCE).try_collect::<Vec<_>>()
        };
        let mut table = reach(table_of(&latest), self.node.stamp()).await?;
        // All that was acknowledged is saved now. But a faster clock may have stamped it, and a restore ends at the tally's time.
        let newest = table.iter().map(|it| it.newest.0).max().unwrap_or(0);
        while let Some(goal) = next_goal(&table, newest) {
            let ahead = goal.saturating_sub(self.node.stamp());
            if ahead <= MAX_SKEW_MICROS {
                sleep(Duration::from_micros(ahead)).await;
            }
            table = reach(table, goal).await?;
        }
        let before = self.read_tally(settings, TallyFile::Awaited).await?;
        self.write_tally(settings, TallyFile::Awaited, before, &table).await.map(drop)
    }

    async fn read_tally(&self, settings: &Settings, file: TallyFile) -> Answer<Tally> {
        let tally = self.with_backup(settings, move |backup, _| backup.sound_tallies(&[file])).await?;
        self.check_author(settings, tally).await
    }

    async fn write_tally(
        &self,
        settings: &Settings,
        file: TallyFile,
        before: Tally,
        table: &[Progress],
    ) -> Answer<Option<String>> {
        let trouble = table.iter().find_map(|it| it.trouble.clone()).or_else(|| {
            let shard = before.earliest.and(table.iter().position(|it| it.earliest.is_none()))?;
            Some(format!("shard {shard} is being copied afresh, since one of its files could not be read"))
        });
        let is_stuck = before.exceptions.reached.is_some() && end_of(table).is_none();
        let stuck = "a gap lasts until a time that a wrong date has left. Start a backup at a new URL";
        let trouble = trouble.or(is_stuck.then(|| stuck.into()));
        let mut gaps = Vec::new();
        if let Some(gap_end) = table.iter().map(|it| it.gap_end).max().filter(|&end| end > before.time) {
            let both = self.with_backup(settings, |backup, _| backup.sound_tallies(&TallyFile::BOTH)).await?;
            gaps = both.exceptions.gaps;
            gaps.extend((both.time < gap_end).then_some((both.time, gap_end)));
        }
        let tally = Tally {
            time: end_of(table).unwrap_or(before.time),
            earliest: table.iter().try_fold(0, |latest, it| Some(it.earliest?.max(latest))),
            ends: table.iter().map(|it| it.end).collect(),
            catalog: self.node.map().catalog.clone(),
            project_indexes: self.node.map().project_indexes(),
            written: self.node.stamp(),
            author: self.node.config().name.clone(),
            trouble: trouble.clone(),
            exceptions: Exceptions { gaps, reached: None },
            serial: self.next_serial(settings).await?,
        };
        let mut tally = tally.after(before.clone());
        tally.exceptions.reached = really_reached(&tally, &before, table);
        self.with_backup(settings, move |backup, id| {
            backup.check_id(id).and_then(|()| backup.put_tally(file, &tally))
        })
        .await?;
        Ok(trouble)
    }
}

/// Whether to give up on entries, after some of the `asked` regions have left out groups for these reasons.
fn is_gap_due(reasons: &[String], asked: usize, lacked_for: Duration) -> bool {
    let is_unanimous = reasons.len() == asked && reasons.iter().all(|reason| *reason == reasons[0]);
    is_unanimous || lacked_for > AWAIT_ENTRIES_FOR
}

/// As in [`Exceptions::reached`]. The doubt lasts until a round passes the time from the wrong date.
fn really_reached(tally: &Tally, before: &Tally, table: &[Progress]) -> Option<u64> {
    // A date before the backup's beginning is itself the wrong one.
    let is_ahead = tally.time > tally.written + MAX_SKEW_MICROS && tally.earliest <= Some(tally.written);
    let known = before.exceptions.reached.filter(|_| is_ahead || tally.time == before.time);
    let known = known.or(is_ahead.then_some(tally.written))?;
    // A gap ends only after the time from the wrong date, so nothing that is saved behind it can be restored until then.
    let asked = end_of(table).and(table.iter().map(|it| it.asked).min()).unwrap_or(0);
    Some(known.max(asked)).filter(|&reached| reached < tally.time)
}

/// The time that all shards have reached, unless that is within a gap. The image after it may have one part of a transaction that
/// other groups lack.
fn end_of(table: &[Progress]) -> Option<u64> {
    table.iter().map(|it| it.time).min().filter(|&time| table.iter().all(|it| it.gap_end <= time))
}

/// The time that some shard must yet reach for the end to be restorable: that of the last base or of the last gap's end, or `newest`.
fn next_goal(table: &[Progress], newest: u64) -> Option<u64> {
    let last = table.iter().map(|it| it.gap_end.max(it.earliest.unwrap_or(0)).max(newest)).max();
    last.filter(|&last| table.iter().any(|it| it.time < last))
}

/// What a tally says of each shard.
fn table_of(tally: &Tally) -> Vec<Progress> {
    let of_shard = |&end| Progress { end, time: tally.time, earliest: tally.earliest, ..Progress::default() };
    tally.ends.iter().map(of_shard).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 4212.
    #[test]
    fn after_a_wrong_date_the_end_does_not_move_into_a_gap() {
        let (time, exceptions) =
            (2 * MAX_SKEW_MICROS, Exceptions { reached: Some(10), ..Exceptions::default() });
        let tally = Tally { time, written: 30, exceptions, ..Tally::default() };
        let reached = |gap_end| {
            really_reached(&tally, &tally, &[Progress { time, gap_end, asked: 20, ..Progress::default() }])
        };
        assert_eq!([0, time + 1].map(reached), [Some(20), Some(10)]);
    }

    /// Bug 3502.
    #[test]
    fn a_region_that_fails_in_passing_gets_time_to_close_a_gap() {
        let is_due = |reasons: &[&str], seconds| {
            is_gap_due(&Vec::from_iter(reasons.iter().map(text)), 3, Duration::from_secs(seconds))
        };
        assert!(is_due(&["trimmed"; 3], 0));
        for reasons in [&["trimmed"; 2][..], &["trimmed", "trimmed", "cannot be read"]] {
            assert!(!is_due(reasons, 10) && is_due(reasons, 40));
        }
    }

    /// Bug 2222.
    #[test]
    fn the_end_waits_until_every_shard_has_passed_a_gap() {
        let shard = |time, gap_end| Progress { time, gap_end, earliest: Some(10), ..Progress::default() };
        for (table, end, goal) in [
            ([shard(60, 0), shard(49, 0)], Some(49), None),
            ([shard(60, 50), shard(49, 0)], None, Some(50)),
            ([shard(49, 50), shard(60, 0)], None, Some(50)),
            ([shard(60, 50), shard(50, 0)], Some(50), None),
            ([shard(60, 50), shard(70, 65)], None, Some(65)),
        ] {
            assert_eq!((end_of(&table), next_goal(&table, 0)), (end, goal));
        }
    }
}
