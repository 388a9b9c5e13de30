//! Asking for rounds, and writing the tallies.
//!
//! The holders of the first shard read the latest tally every few seconds. Whichever has written it is the keeper, and
//! another takes over once it is old.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_backup::{Appended, Settings, Tally, TallyFile};
use quorate_protocol::Shard;
use quorate_turn::chores;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::round::{Ask, Progress, writers};
use super::search::NOT_ALL_SEARCHED;
use super::tallies::{highest_in, table_of};
use super::{Answer, Backups, text};
use crate::Service;

/// Each shard with changes gets an increment this often.
const ROUND_EVERY: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The age of the latest tally at which the first region takes over. Each later region waits one more look.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(5);
/// A dead or paused node fails a call at once, so this is only for one whose disk hangs.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_AFTER: Duration = Duration::from_secs(3);
/// A region that does not answer, or a node that has given the shard up, may have the entries that the others lack.
const AWAIT_ENTRIES_FOR: Duration = Duration::from_secs(30);
/// So may a log that could not be searched. This outlasts a reboot. The backup's end stands still meanwhile, so it cannot be for ever.
const AWAIT_LOGS_FOR: Duration = Duration::from_secs(300);
const WARN_AT_LAG: Duration = Duration::from_secs(60);
const EXPIRING: &str = "removing deleted data from the backup";

/// The tasks of a keeper, which end when it is dropped, and what they have heard.
struct Keeping {
    settings: Settings,
    table: Arc<Mutex<Vec<Progress>>>,
    /// As in [`Tally::setback`]. The table's times are from after that.
    setback: Option<u64>,
    /// The gaps that the increments show, unless the tally had them all.
    old_gaps: Arc<OnceLock<Vec<(u64, u64)>>>,
    _tasks: JoinSet<()>,
}

impl Backups {
    pub(super) async fn keep(self: Arc<Self>) {
        let (mut keeping, mut warned) = (None, Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let map = self.node.map();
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
                    chores::note(EXPIRING, Answer::Ok(()));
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
        let mut latest = self.read_tally(&settings, TallyFile::Latest).await?;
        *self.covered.lock() = Some(latest.saved_until().max(settings.started));
        let is_own = latest.author == self.node.config().name;
        chores::note(EXPIRING, if is_own { self.check_garbage(&settings, &latest) } else { Ok(()) });
        let age = Duration::from_micros(self.node.stamp().abs_diff(latest.written.max(settings.started)));
        let is_vacant = is_own || age > TAKE_OVER_AFTER + LOOK_EVERY * rank;
        if !is_vacant || self.node.membership().is_cut_off() {
            return Ok(latest.trouble);
        }
        let kept = match kept {
            Some(kept) if kept.setback == latest.setback() && !self.is_ahead(latest.written) => kept,
            _ => {
                latest = self.present_tally(&settings).await?;
                self.take_over(settings, &latest)
            }
        };
        if let Some(gaps) = kept.old_gaps.get() {
            latest.exceptions.gaps.extend(gaps);
            latest.has_all_gaps = true;
        }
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
                    let goal = {
                        let table = table.lock();
                        this.needs_closing(this.closable(highest_in(&table), &table), &table)
                    };
                    let progress = this.advance(&settings, shard, known, goal).await;
                    table.lock()[usize::from(shard.0)] = progress.clone();
                    match progress.trouble {
                        Some(_) => sleep(RETRY_AFTER).await,
                        None if progress.is_sweeping => {}
                        None => drop(ticks.tick().await),
                    }
                }
            });
        }
        let old_gaps = Arc::<OnceLock<_>>::default();
        if !latest.has_all_gaps {
            let (this, settings, found) = (self.clone(), settings.clone(), old_gaps.clone());
            tasks.spawn(async move { _ = found.set(this.find_gaps(&settings).await) });
        }
        Keeping { settings, table, setback: latest.setback(), old_gaps, _tasks: tasks }
    }

    async fn find_gaps(&self, settings: &Settings) -> Vec<(u64, u64)> {
        let mut gaps = Vec::new();
        for shard in (0..self.node.config().cluster.shards).map(Shard) {
            loop {
                match self.with_backup(settings, move |backup, _| backup.gaps_in(shard)).await {
                    Ok(found) => break gaps.extend(found),
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        }
        gaps
    }

    /// Has one region after another make a round, until one has left out no group. If none has, they try again after the former holders,
    /// and one of them searches the logs. A gap is left only once [`is_gap_due`]. `goal` is as in [`Ask`].
    pub(super) async fn advance(
        &self,
        settings: &Settings,
        shard: Shard,
        mut known: Progress,
        goal: u64,
    ) -> Progress {
        let mut holders = writers(&self.node.map(), shard);
        let (mut trouble, asked, is_set_back) = (None, self.node.stamp(), known.is_set_back);
        let (began, mut has_leftovers, mut searcher, mut given_up) = (Instant::now(), true, None, None);
        // This node must not vouch for itself once it has missed another's file, since the fault may be its own.
        let mut is_in_doubt = false;
        for pass in 1..=3 {
            let may_leave_gap = pass == 3;
            let (mut have_left_out, mut reasons) = (Vec::new(), Vec::new());
            for &holder in &holders {
                let may_search = Appended(may_leave_gap || searcher == Some(holder));
                let ask = Ask { may_leave_gap, may_search, ..Ask::after(&known, settings, shard, goal) };
                let reply = self
                    .node
                    .call(holder, Service::Backup, ask.encode(), Instant::now() + ROUND_TIMEOUT)
                    .await;
                let reply = match reply.map_err(text).and_then(|it| Progress::decode(&it)) {
                    Ok(progress) if holder == self.node.id() && !is_in_doubt => Ok(progress),
                    Ok(progress) => match self.finds_end(settings, shard, &known, &progress).await {
                        Ok(true) if holder != self.node.id() => Ok(progress),
                        Err(why) => return Progress { trouble: Some(why), ..known },
                        Ok(_) if progress.trouble.is_some() => {
                            Ok(Progress { trouble: progress.trouble, ..known.clone() })
                        }
                        Ok(_) => {
                            is_in_doubt = true;
                            Err(format!(
                                "{} does not find its file {}. See whether both have the same folder mounted",
                                self.node.config().name,
                                progress.end
                            ))
                        }
                    },
                    Err(why) => Err(why),
                };
                if let Some((waited_s, reasons)) = &given_up
                    && reply.as_ref().is_ok_and(|it| it.gap_end > known.gap_end)
                {
                    tracing::warn!(
                        shard = shard.0,
                        waited_s,
                        ?reasons,
                        "the backup has left a gap, since no replica could make a whole round"
                    );
                }
                let why = match reply {
                    Ok(progress @ Progress { trouble: None, .. }) => {
                        self.lacking.lock().remove(&shard);
                        let asked = if progress.time >= goal { asked } else { known.asked };
                        return Progress { asked, is_set_back, ..progress };
                    }
                    Ok(progress) => {
                        have_left_out.push(holder);
                        reasons.extend(progress.trouble.clone());
                        known = Progress { asked: known.asked, is_set_back, ..progress };
                        trouble = None;
                        known.trouble.take().unwrap_or_default()
                    }
                    Err(why) => why,
                };
                let name = self.node.membership().name_of(holder);
                trouble.get_or_insert_with(|| format!("shard {} at {name}: {why}", shard.0));
            }
            if reasons.is_empty() {
                break;
            }
            let lacked_for = self.note_lack(shard, began);
            if pass == 1 {
                has_leftovers = !self.gather_leftovers(shard).await;
                // A fixed one might be cut off from the node that has the entries.
                searcher = have_left_out.choose(&mut rand::rng()).copied();
            } else if is_gap_due(&reasons, holders.len() + usize::from(has_leftovers), lacked_for) {
                given_up = Some((lacked_for.as_secs(), reasons));
                holders = have_left_out;
            } else {
                break;
            }
        }
        Progress { trouble, ..known }
    }

    /// Whether this node finds the last increment of another's round in the store. The other may have written to a copy of the folder.
    async fn finds_end(
        &self,
        settings: &Settings,
        shard: Shard,
        known: &Progress,
        progress: &Progress,
    ) -> Answer<bool> {
        let (end, mark) = (progress.end, progress.mark.0);
        if end == known.end && [0, known.mark.0].contains(&mark) {
            return Ok(true);
        }
        self.opened(settings).await?.has_increment(shard, end, mark).await.map_err(text)
    }

    /// For how long rounds have kept leaving out some group of this shard. The present attempt `began` then, and may have searched for long.
    fn note_lack(&self, shard: Shard, began: Instant) -> Duration {
        let (mut lacking, now) = (self.lacking.lock(), Instant::now());
        let lately =
            lacking.get(&shard).filter(|seen| began.saturating_duration_since(seen.end) < AWAIT_ENTRIES_FOR);
        let since = lately.map_or(now, |seen| seen.start);
        lacking.insert(shard, since..now);
        now - since
    }
}

/// Whether to give up on entries, after some of the `asked` replicas have left out groups for these reasons.
fn is_gap_due(reasons: &[String], asked: usize, lacked_for: Duration) -> bool {
    let is_unanimous = reasons.len() == asked && reasons.iter().all(|reason| *reason == reasons[0]);
    let is_log_unread = reasons.iter().any(|reason| reason.contains(NOT_ALL_SEARCHED));
    is_unanimous || lacked_for > if is_log_unread { AWAIT_LOGS_FOR } else { AWAIT_ENTRIES_FOR }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    fn is_silent_node_awaited(seconds: u64) -> bool {
        !is_gap_due(&["trimmed", NOT_ALL_SEARCHED].map(text), 3, Duration::from_secs(seconds))
    }

    /// Bug 5344.
    #[test]
    fn entries_on_a_node_that_reboots_are_awaited() {
        assert!(is_silent_node_awaited(40) && is_silent_node_awaited(290));
    }

    #[test]
    #[should_panic(expected = "known issue 5344:")]
    fn known_issue_5344_entries_on_a_node_that_stays_silent_are_awaited() {
        assert!(is_silent_node_awaited(400), "known issue 5344: the backup gets a gap");
    }
}
