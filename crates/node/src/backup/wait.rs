//! `quorate backup wait`, which makes rounds of its own, so that its promise rests on no keeper.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_backup::{MAX_SKEW_MICROS, Settings, TallyFile};
use quorate_protocol::Shard;
use tokio::time::sleep;

use super::round::Progress;
use super::tallies::{next_goal, table_of};
use super::{Answer, Backups, text};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// For how long one shard may fail.
const MAX_TROUBLE: Duration = Duration::from_secs(45);
const AWAITED_AT_ONCE: usize = 256;

impl Backups {
    /// Returns once every write that was acknowledged before this call is in the backup.
    pub async fn wait(&self) -> Answer<()> {
        let settings = Settings::find(&self.current_map().await?.sections).map_err(text)?;
        let settings =
            &settings.ok_or("no backup is running. Start one with `quorate backup start --to URL`")?;
        loop {
            let before = self.present_tally(settings).await?;
            let table = self.complete_rounds(settings, table_of(&before)).await?;
            let after = self.present_tally(settings).await?;
            if after.setback().is_none_or(|it| Some(it) == before.setback()) {
                return self.write_tally(settings, TallyFile::Awaited, after, &table).await.map(drop);
            }
        }
    }

    async fn complete_rounds(&self, settings: &Settings, table: Vec<Progress>) -> Answer<Vec<Progress>> {
        let complete = |(shard, mut known): (u16, Progress), goal: u64, closed: u64| async move {
            let mut sound = Instant::now();
            loop {
                known = self.advance(settings, Shard(shard), known, closed).await;
                match &known.trouble {
                    None if known.earliest.is_none() => sound = Instant::now(),
                    None if known.time >= goal || known.newest.0 > goal + MAX_SKEW_MICROS => {
                        return Ok(known);
                    }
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
        let reach = |table: Vec<Progress>, goal: u64, closed: u64| async move {
            while let ahead @ 1.. = goal - self.closable(goal, &table) {
                if ahead > MAX_SKEW_MICROS {
                    return Err(self.far_version(goal));
                }
                sleep(Duration::from_micros(ahead).min(RETRY_AFTER)).await;
            }
            let closed = self.needs_closing(closed, &table);
            let rounds = stream::iter((0..).zip(table)).map(move |shard| complete(shard, goal, closed));
            rounds.buffered(AWAITED_AT_ONCE).try_collect::<Vec<_>>().await
        };
        let mut table = reach(table, self.node.stamp(), 0).await?;
        // All that was acknowledged is saved now. But a faster clock may have stamped it, and a restore ends at the tally's time.
        let newest = table.iter().map(|it| it.newest.0).max().unwrap_or(0);
        // Such rounds have closed nothing yet.
        let mut due = self.has_one_clock().then_some(newest);
        while let Some(goal) = next_goal(&table, newest).or(due) {
            (table, due) = (reach(table, goal, goal).await?, None);
        }
        Ok(table)
    }
}
