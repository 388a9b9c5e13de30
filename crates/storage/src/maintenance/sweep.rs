//! The sweep: a thread that walks through all keys, and compacts each range down to the last level.
//!
//! That one job packs the tables of an older store, bounds garbage, and erases what has been deleted. A *pass* takes half of
//! the time within which data must be erased, so a whole pass begins and ends within that time after any moment. It passes over
//! the tables that can have nothing to drop. `journal/storage/the-sweep.md` has the reasons and the figures.
//!
//! A pass does not rest while the store is being converted, or once a large share of its rows has been deleted. And the shards
//! that have left the node go ahead of it.

use std::fs;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quorate_bad_blocks::{GAVE_UP, Table, blob_files, is_unfinished_blob_file, list_tables};
use quorate_protocol::{GroupId, Partition, Shard};
use quorate_turn::chores;
use serde::{Deserialize, Serialize};

use super::{Alarm, IDLE_ROUND, ROUND, conversion};
use crate::damage::scrubber::now;
use crate::engine::layout::{self, Family};
use crate::engine::{Blobs, LAST_LEVEL};
use crate::group::scan;
use crate::parts::Parts;
use crate::{DiskSpace, Error, Result};

/// A pass has about so many steps. Each also compacts level 0, so they must not be tiny.
const STEPS: u64 = 512;
/// The steps are spread over this share of a pass. The rest is for those that take longer than they should.
const PLANNED_SHARE: f64 = 0.9;
/// A pass hurries once one of so many entries of rows is a deletion that it could drop. Whether or not those hide anything, it
/// then writes about as many entries for each as the last level's ordinary compaction does.
const ENTRIES_PER_DELETION: u64 = 8;
/// However small a shard is, freeing it rewrites all that is recent, and votes' syncs wait behind that. So shards
/// that leave one after another are freed together. journal/membership/moving-shards.md
const RECLAIM_EVERY: Duration = Duration::from_secs(60);
/// The estimate of what a shard takes is no finer than the tables' blocks.
const LEAST_RECLAIMED_BYTES: u64 = 256 << 10;
/// No transaction holds a view for as long.
const VIEWS_END_WITHIN: Duration = Duration::from_secs(600);
/// A conversion leaves at least this share of the disk free.
const SPARE_SHARE: u64 = 20;
/// A store that is nearly full copies its blob files while their garbage is over one in so many parts of their values.
const COLLECTED_PART: u64 = 100;
/// The files that it copies at a time take one in so many parts of the free space.
const COPIED_PART: u64 = 4;

/// What other threads tell the sweep, and see of it.
#[derive(Default)]
pub struct SweepState {
    pub alarm: Alarm,
    /// The pass will not end in time unless compaction gets more of the cores.
    pub is_late: AtomicBool,
    /// The pass is emptying the blob files.
    pub is_converting: AtomicBool,
    /// A blob cannot be read, so values stay in their blob files until it has been repaired.
    pub has_bad_blob: AtomicBool,
}

/// How far the sweep has come. Times are in milliseconds of the wall clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Swept {
    /// The place in [`Family::ALL`] of the family that it is in. It is past the last one between two passes.
    family: u8,
    /// The first key of that family that it has not passed.
    next: Vec<u8>,
    /// When this pass began.
    began: u64,
    /// When the last whole pass began, or else the first.
    whole_began: u64,
    /// Whether any pass has been whole. Until then, a table may lack packing although nothing about it shows that.
    is_converted: bool,
}

/// The keys that one step compacts.
#[derive(Debug, PartialEq)]
struct Step {
    family: u8,
    first: Vec<u8>,
    last: Vec<u8>,
    /// The share of all bytes that lie before them.
    done: f64,
}

impl Swept {
    /// Whether a table has to be compacted in this pass. No view shows anything older than the sequence number `oldest_view`.
    fn is_wanted(&self, table: &Table, oldest_view: u64) -> bool {
        // RocksDB gives an entry the number 0 once it is in the last level, hides nothing, and all snapshots show it.
        let is_settled = table.file.level == LAST_LEVEL && table.newest == 0;
        !self.is_converted || table.has_blobs || (!is_settled && table.oldest <= oldest_view)
    }

    /// The next step of this pass, if any is left. A table that refers to blob files counts `inflation` times.
    fn next_step(&self, tables: &[Table], oldest_view: u64, inflation: u64) -> Option<Step> {
        let weigh = |table: &Table| table.bytes() * if table.has_blobs { inflation } else { 1 };
        let total: u64 = tables.iter().map(weigh).sum();
        let mut ahead = Vec::from_iter(tables.iter().filter(|it| end_of(it) >= (self.family, &self.next)));
        let wanted = ahead.iter().filter(|it| self.is_wanted(it, oldest_view));
        let (family, first) =
            wanted.map(|it| (family_of(it), it.first())).min()?.max((self.family, &self.next));
        ahead.retain(|it| end_of(it) >= (family, first));
        ahead.sort_unstable_by_key(|it| end_of(it));
        let done = 1.0 - ahead.iter().map(|it| weigh(it)).sum::<u64>() as f64 / total as f64;

        let (mut last, mut bytes) = (first, 0);
        for table in ahead.into_iter().take_while(|it| family_of(it) == family) {
            (last, bytes) = (table.last(), bytes + weigh(table));
            // A step that ended within a table of the last level would leave it to be written again by the next.
            if bytes >= total / STEPS && table.file.level == LAST_LEVEL {
                break;
            }
        }
        Some(Step { family, first: first.into(), last: last.into(), done })
    }
}

fn family_of(table: &Table) -> u8 {
    let place = Family::ALL.iter().position(|family| family.name() == table.file.column_family_name);
    place.expect("a store has no other families") as u8
}

fn end_of(table: &Table) -> (u8, &[u8]) {
    (family_of(table), table.last())
}

/// Whether compacting the rows would drop any deletion.
fn has_deletions(tables: &[Table], oldest_view: u64) -> bool {
    tables.iter().any(|Table { file, newest, .. }| {
        file.column_family_name == Family::Rows.name() && file.num_deletions > 0 && *newest <= oldest_view
    })
}

fn has_many_deletions(tables: &[Table], oldest_view: u64, least_bytes: u64) -> bool {
    let rows = || tables.iter().filter(|table| table.file.column_family_name == Family::Rows.name());
    let deletions: u64 = rows().filter(|it| it.newest <= oldest_view).map(|it| it.file.num_deletions).sum();
    deletions * ENTRIES_PER_DELETION > rows().map(|it| it.file.num_entries).sum()
        && rows().map(Table::bytes).sum::<u64>() > least_bytes
}

/// What a conversion leaves free of a disk. All regions convert at the same time, so one that reached into the reserve would
/// have the cluster refuse commits until it ends (bug 5970).
fn left_by_conversion(disk_bytes: u64, table_bytes: u64, reserve_bytes: u64) -> u64 {
    (disk_bytes / SPARE_SHARE).min(table_bytes).max(reserve_bytes + reserve_bytes / 5)
}

/// The thread's whole life.
pub fn run(parts: &Parts) {
    let (mut sweeper, mut rest) =
        (Sweeper { parts, reclaimed: None, is_hurried: false, outdated: None }, Duration::ZERO);
    parts.engine.make_sieves(|| parts.sweep.alarm.is_closing());
    chores::note("finding the shards that have left", find_forgotten(parts));
    while parts.sweep.alarm.wait_until(Instant::now() + rest) && parts.engine.check_writable().is_ok() {
        let worked = sweeper.work().or_else(|error| match error {
            // There may be room as soon as another compaction has ended, or a snapshot has gone.
            Error::Io(why) if why.starts_with(GAVE_UP) => Ok(ROUND),
            other => Err(other),
        });
        // Closing the store cuts a compaction short.
        if !parts.sweep.alarm.is_closing() {
            rest = chores::note("sweeping the tables", worked).unwrap_or(IDLE_ROUND).min(IDLE_ROUND);
        }
    }
}

/// Notes the shards that have no groups, and still take room. An earlier run may have ended before it had freed that.
fn find_forgotten(parts: &Parts) -> Result<()> {
    let tables = parts.memory(Partition(0)).tables.sequence;
    for shard in (0..parts.format.shards).map(Shard) {
        let ((first, last), mut is_empty) = (shard.bounds(parts.format.shards), true);
        if parts.memory_of(first).metadata.replicas.contains_key(&shard)
            || parts.engine.bytes_in(&layout::group_span(first, last)) < LEAST_RECLAIMED_BYTES
        {
            continue;
        }
        scan::scan(parts, first, last, &mut |_, _, _| {
            is_empty = false;
            ControlFlow::Break(())
        })?;
        if is_empty {
            parts.forgotten.lock().entry(shard).or_insert(tables);
        }
    }
    Ok(())
}

struct Sweeper<'a> {
    parts: &'a Parts,
    /// When it last began to free forgotten shards.
    reclaimed: Option<Instant>,
    /// The rest of this pass does not wait for its schedule.
    is_hurried: bool,
    /// The oldest snapshot, if it is not the newest, and since when that is so.
    outdated: Option<(u64, Instant)>,
}

impl Sweeper<'_> {
    /// Does a piece of each job that is due, and returns how long it can sleep.
    fn work(&mut self) -> Result<Duration> {
        // A bad block that holds up one job must not hold up the others.
        let (reclaimed, collected) = (self.reclaim(), self.collect_blobs());
        let followed = if self.parts.engine.is_packed() { self.follow_pass()? } else { IDLE_ROUND };
        Ok(followed.min(reclaimed?).min(collected?))
    }

    /// Frees the deleted values in the blob files of a store that is nearly full. Such a store has no room to be converted, and
    /// it takes no commits that would bring ordinary compactions about (bug 5971).
    fn collect_blobs(&self) -> Result<Duration> {
        let Parts { engine, sweep, is_short_of_room, maintenance, .. } = self.parts;
        if !is_short_of_room.load(Relaxed) || sweep.has_bad_blob.load(Relaxed) || engine.folder.is_nowhere() {
            return Ok(IDLE_ROUND);
        }
        let files = blob_files(&engine.db).len() as u64;
        let (live, garbage) = (engine.live_blob_bytes(), engine.sizes().garbage);
        let disk = DiskSpace::of(&engine.folder.state())?;
        let emptied = match garbage > live / COLLECTED_PART {
            true => files.min(disk.free / COPIED_PART / (live + garbage).div_ceil(files.max(1))),
            false => 0,
        };
        // A value is known to be garbage only once a compaction has brought its deletion to it.
        if emptied > 0 || (files > 0 && has_deletions(&list_tables(&engine.db), engine.oldest_snapshot())) {
            let all = layout::group_span(GroupId::default(), GroupId([u8::MAX; 16]));
            // RocksDB rounds the number of files down.
            let share = ((emptied as f64 + 0.5) / files as f64).min(1.0);
            engine.compact(Family::Rows, &all.start, &all.end, Blobs::Emptied(share))?;
            maintenance.ring();
        }
        Ok(ROUND)
    }

    /// Frees the space of the forgotten shards that no view shows any more.
    fn reclaim(&mut self) -> Result<Duration> {
        let Parts { engine, forgotten, format, .. } = self.parts;
        let oldest_view = engine.oldest_snapshot();
        let free = Vec::from_iter(forgotten.lock().clone().into_iter().filter(|it| it.1 <= oldest_view));
        if !free.is_empty() && self.reclaimed.is_none_or(|began| began.elapsed() > RECLAIM_EVERY) {
            self.reclaimed = Some(Instant::now());
            for neighbours in free.chunk_by(|a, b| a.0.0 + 1 == b.0.0) {
                engine.reclaim(neighbours[0].0, neighbours[neighbours.len() - 1].0, format.shards)?;
                forgotten.lock().retain(|&shard, &mut sequence| !neighbours.contains(&(shard, sequence)));
                self.parts.maintenance.ring();
            }
        }
        Ok(if forgotten.lock().is_empty() { IDLE_ROUND } else { ROUND })
    }

    /// Says so if a view has outlived the history for reads. Nothing that has been deleted since it was taken can be dropped.
    fn view_in_the_way(&mut self, oldest_view: u64, within_ms: u64) -> Option<String> {
        let is_outdated = oldest_view < self.parts.memory(Partition(0)).tables.sequence;
        let known = self.outdated.filter(|(sequence, _)| *sequence == oldest_view);
        self.outdated = is_outdated.then(|| known.unwrap_or((oldest_view, Instant::now())));
        let (age, history) = (self.outdated?.1.elapsed(), self.parts.moments.lock().period());
        (age > 2 * history + Duration::from_millis(within_ms).min(VIEWS_END_WITHIN)).then(|| {
            format!(
                "a backup, a copy or a read has held an earlier state of the store for {} s",
                age.as_secs()
            )
        })
    }

    /// Takes the next step of the pass, or begins or ends one, if that is due.
    fn follow_pass(&mut self) -> Result<Duration> {
        let (parts, now) = (self.parts, now());
        let within = u64::try_from(parts.erase_within.lock().as_millis()).unwrap_or(u64::MAX);
        let Some(saved) = parts.node_value(layout::SWEPT) else {
            return self.save(Swept {
                family: 0,
                next: Vec::new(),
                began: now,
                whole_began: now,
                is_converted: false,
            });
        };
        let mut swept: Swept = postcard::from_bytes(&saved)
            .map_err(|_| Error::UnknownFormat("this release cannot read the place of its sweep".into()))?;
        if swept.began > now {
            // The clock has been set back.
            return self.save(Swept { began: now, whole_began: swept.whole_began.min(now), ..swept });
        }

        let (oldest_view, tables) = (parts.engine.oldest_snapshot(), list_tables(&parts.engine.db));
        let has_blobs = tables.iter().any(|table| table.has_blobs);
        let obstacle = if has_blobs { self.obstacle_to_converting()? } else { None };
        let overdue = now.saturating_sub(swept.whole_began).checked_sub(within);
        let overdue = overdue.map(|ms| format!("the sweep is {} s behind erase_within_s", ms / 1000));
        let late = obstacle.clone().or(overdue).or(self.view_in_the_way(oldest_view, within));
        chores::note("erasing deleted data", late.map_or(Ok(()), Err));

        // Both copies of the values take room until a conversion ends, so it goes as fast as compaction's allowance lets it.
        let is_converting = (has_blobs || !swept.is_converted) && obstacle.is_none();
        parts.sweep.is_converting.store(is_converting, Relaxed);
        // On a disk that is nearly full, every deletion is worth a pass.
        let is_urgent = parts.is_short_of_room.load(Relaxed) && has_deletions(&tables, oldest_view);
        self.is_hurried |=
            is_urgent || has_many_deletions(&tables, oldest_view, parts.limits.min_hurried_bytes);
        let may_wait = !is_converting && !self.is_hurried;
        let (pass, age) = (within as f64 / 2.0, (now - swept.began) as f64);
        let wait_for = |share: f64| {
            let left = Duration::from_millis((share * pass - age).ceil() as u64);
            Some(left).filter(|left| may_wait && !left.is_zero())
        };
        let inflation = conversion::inflation(&parts.engine, &tables);
        let step = swept.next_step(&tables, oldest_view, inflation);
        let is_late = step
            .as_ref()
            .is_some_and(|it| age > pass * (it.done * PLANNED_SHARE + (1.0 - PLANNED_SHARE) / 2.0));
        parts.sweep.is_late.store(is_late || is_urgent, Relaxed);

        if let Some(Step { family, first, mut last, done }) = step {
            if let Some(left) = wait_for(done * PLANNED_SHARE) {
                return Ok(left);
            }
            let blobs = if obstacle.is_none() { Blobs::Emptied(1.0) } else { Blobs::AsUsual };
            parts.maintenance.ring();
            if has_blobs && is_converting && Family::ALL[usize::from(family)] == Family::Rows {
                conversion::prepare(&parts.engine, &first, &last, parts.limits.converted_bytes)?;
                let smaller = swept.next_step(&list_tables(&parts.engine.db), oldest_view, inflation);
                let smaller = smaller.filter(|it| it.family == family && it.last < last);
                last = smaller.map_or(last, |it| it.last);
            }
            parts.engine.compact(Family::ALL[usize::from(family)], &first, &last, blobs)?;
            (swept.family, swept.next) = (family, [&last[..], &[0]].concat());
        } else if usize::from(swept.family) < Family::ALL.len() {
            // A blob file may still hold deleted values.
            if !has_blobs {
                self.delete_unfinished_blob_files()?;
                (swept.whole_began, swept.is_converted) = (swept.began, true);
            }
            (swept.family, swept.next) = (Family::ALL.len() as u8, Vec::new());
            self.is_hurried = false;
        } else if let Some(left) = wait_for(1.0) {
            return Ok(left);
        } else {
            // Deletions that wait in memory then reach the tables in time for the next pass.
            parts.usage.request_checkpoint();
            (swept.family, swept.began) = (0, now);
        }
        self.save(swept)
    }

    /// Why values cannot leave their blob files now, if they cannot.
    fn obstacle_to_converting(&self) -> Result<Option<String>> {
        let engine = &self.parts.engine;
        if self.parts.sweep.has_bad_blob.load(Relaxed) {
            return Ok(Some("the store's conversion waits for the repair of a bad block".into()));
        }
        if engine.folder.is_nowhere() {
            return Ok(None);
        }
        // Each blob file has values from everywhere, so hardly any goes before the last value has been copied.
        let disk = DiskSpace::of(&engine.folder.state())?;
        let reserve = self.parts.room.reserve();
        let needed = engine.live_blob_bytes() + left_by_conversion(disk.size, engine.sizes().tables, reserve);
        let lacking = needed.checked_sub(disk.free);
        Ok(lacking.map(|bytes| {
            format!("the store's conversion needs {} MB more free space", bytes.div_ceil(1_000_000))
        }))
    }

    /// Bug 5841. RocksDB keeps for ever what it had written of a blob file when it was stopped, although nothing refers to that.
    fn delete_unfinished_blob_files(&self) -> Result<()> {
        let engine = &self.parts.engine;
        let files =
            fs::read_dir(engine.folder.state()).into_iter().flatten().flatten().map(|file| file.path());
        for path in files.filter(|path| path.extension().is_some_and(|it| it == "blob")) {
            // A flush that began before the upgrade may still be writing its file. A compaction would have live ones as its input.
            let _checkpointing = self.parts.checkpointing.lock();
            if blob_files(&engine.db).is_empty()
                && is_unfinished_blob_file(&path, Family::Rows as u32).unwrap_or(false)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Makes its place durable. It looks at once at what comes next.
    fn save(&self, swept: Swept) -> Result<Duration> {
        self.parts.set_node_values([(layout::SWEPT.to_vec(), layout::encode(&swept))])?;
        self.parts.sync().map(|()| Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A table of rows with keys of one byte, and with sequence numbers in that range.
    fn table(level: i32, [first, last]: [u8; 2], [oldest, newest]: [u64; 2]) -> Table {
        let file = rocksdb::LiveFile {
            column_family_name: Family::Rows.name().into(),
            name: String::new(),
            size: 100,
            level,
            start_key: Some(vec![first]),
            end_key: Some(vec![last]),
            num_entries: 1,
            num_deletions: 0,
        };
        Table { file, oldest, newest, has_blobs: false }
    }

    /// The first byte of each step's first and last key, if compacting changed no table.
    fn pass(tables: &[Table], is_converted: bool) -> Vec<[u8; 2]> {
        let mut swept = Swept { family: 0, next: Vec::new(), began: 0, whole_began: 0, is_converted };
        Vec::from_iter(std::iter::from_fn(|| {
            let Step { family, first, last, .. } = swept.next_step(tables, 50, 1)?;
            (swept.family, swept.next) = (family, vec![last[0], 0]);
            Some([first[0], last[0]])
        }))
    }

    #[test]
    fn a_view_that_outlives_the_history_is_reported_until_it_has_gone() {
        let (_dir, parts) = &crate::open::for_test(1);
        let mut sweeper = Sweeper { parts, reclaimed: None, is_hurried: false, outdated: None };
        let mut is_reported = || {
            sweeper.view_in_the_way(parts.engine.oldest_snapshot(), 0);
            std::thread::sleep(Duration::from_millis(1));
            sweeper.view_in_the_way(parts.engine.oldest_snapshot(), 0).is_some()
        };
        let held = parts.memory(Partition(0)).tables.clone();
        assert!(!is_reported());
        crate::checkpoint::take(parts).unwrap();
        assert!(is_reported());
        drop(held);
        parts.retired.lock().sweep(parts);
        assert!(!is_reported());
    }

    /// A step's new tables lie beside the old ones until it ends, so what it writes is the room that it needs.
    #[test]
    #[should_panic(expected = "known issue 10500:")]
    fn known_issue_10500_a_tenth_of_the_tables_size_is_room_enough_to_drop_deleted_rows() {
        const ROWS: u32 = 100_000;
        let (_dir, parts) = &crate::open::for_test(1);
        let (engine, mut random) = (&parts.engine, fastrand::Rng::with_seed(1));
        let (rows, key) = (engine.family(Family::Rows), |row: u32| [row.to_be_bytes(); 5].concat());
        engine.change_settings(&crate::engine::settings::compacting(false)).unwrap();
        // A full disk has let no compaction end, so level 0 has gathered rows from all over, and then deletions among them.
        for first in 0..4 {
            for row in (first..ROWS).step_by(4) {
                let mut value = [0; 100];
                random.fill(&mut value);
                engine.db.put_cf(rows, key(row), value).unwrap();
            }
            crate::checkpoint::take(parts).unwrap();
        }
        (0..ROWS).step_by(2).for_each(|row| engine.db.delete_cf(rows, key(row)).unwrap());
        crate::checkpoint::take(parts).unwrap();
        parts.retired.lock().sweep(parts);

        let (before, mut most_written) = (engine.sizes().tables, 0);
        let mut swept = Swept { family: 0, next: Vec::new(), began: 0, whole_began: 0, is_converted: true };
        let mut tables = list_tables(&engine.db);
        while let Some(Step { family, first, last, .. }) =
            swept.next_step(&tables, engine.oldest_snapshot(), 1)
        {
            engine.compact(Family::ALL[usize::from(family)], &first, &last, Blobs::AsUsual).unwrap();
            (swept.family, swept.next) = (family, [&last[..], &[0]].concat());
            let old = std::mem::replace(&mut tables, list_tables(&engine.db));
            let new = tables.iter().filter(|it| old.iter().all(|old| old.file.name != it.file.name));
            most_written = most_written.max(new.map(Table::bytes).sum());
        }
        assert!(engine.sizes().tables < before / 3 * 2, "the deleted rows have stayed");
        assert!(
            most_written < before / 10,
            "known issue 10500: a step needs {most_written} bytes beside {before}"
        );
    }

    #[test]
    fn a_start_finds_the_shards_that_take_room_and_have_no_groups() {
        let (_dir, parts) = crate::open::for_test(4);
        let (first, _) = Shard(2).bounds(4);
        for number in 0..100 {
            let mut value = vec![0; 10_000];
            fastrand::fill(&mut value);
            let key = [&first.0[..15], &[number]].concat();
            parts.engine.db.put_cf(parts.engine.family(Family::Records), key, value).unwrap();
        }
        crate::checkpoint::take(&parts).unwrap();
        parts.sweep.alarm.close();
        run(&parts);
        assert_eq!(Vec::from_iter(parts.forgotten.lock().keys().copied()), [Shard(2)]);
    }

    /// Bug 5970.
    #[test]
    fn a_conversion_stays_clear_of_the_reserve() {
        assert_eq!([0, 400, 1000].map(|reserve| left_by_conversion(4000, 1800, reserve)), [200, 480, 1200]);
    }

    #[test]
    fn a_pass_takes_only_the_tables_that_may_have_something_to_drop() {
        let mut tables =
            Vec::from_iter([10, 20, 30, 40].map(|key| table(LAST_LEVEL, [key, key + 9], [0, 0])));
        assert_eq!(pass(&tables, false), [[10, 19], [20, 29], [30, 39], [40, 49]]);
        // Views still show what these changes have replaced.
        tables.push(table(0, [0, 99], [51, 60]));
        assert_eq!(pass(&tables, true), [[0; 2]; 0]);

        tables.push(table(5, [15, 22], [50, 60]));
        tables[3].newest = 7;
        assert_eq!(pass(&tables, true), [[15, 19], [19, 29], [40, 49]]);
        tables[2].has_blobs = true;
        assert_eq!(pass(&tables, true), [[15, 19], [19, 29], [30, 39], [40, 49]]);
    }
}
