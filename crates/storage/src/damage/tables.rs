//! Getting rid of a bad block in a table, by having RocksDB write the table again without it.
//!
//! Leaving out a block brings back whatever it hid in older tables: earlier versions, and deleted rows. So the
//! order of the steps matters:
//!
//! 1. A compaction fails on the block, and reports the readable keys on both sides of it.
//! 2. If the file is also bad when it is read past all caches, its filter is asked which of the groups between those
//!    keys it has. They are marked as damaged, but for those whose record is still to be had and is written anew.
//! 3. A disk that fails to read the block may yet get over that, so then the next step waits for their repair.
//! 4. The marks become final, and a checkpoint makes them durable. No restart can execute an entry on those rows
//!    any more.
//! 5. Snapshots from before that checkpoint begin to refuse the gap's groups, and compactions may skip it.
//! 6. The table is rewritten. A group's repair deletes all its older rows, whether it comes before this or after.
//!
//! A crash forgets step 5, so the steps are repeated if the table is still there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use quorate_bad_blocks::{drop_cached_blocks, rewrite_table, table_may_hold, verify_table};
use quorate_protocol::{GroupId, Partition};
use rocksdb::LiveFile;

use super::{TableGap, WriteOff, groups_between, mark, rescue};
use crate::engine::layout::Family;
use crate::parts::Parts;
use crate::{Error, Result, checkpoint};

/// A read error counts only if its file is found to have a bad sector twice, this far apart.
const CONFIRM_AFTER: Duration = Duration::from_millis(900);
/// A gap of wrong bytes counts only after this long if its file is sound when it is read past the cache.
const CONFIRM_IN_MEMORY_AFTER: Duration = Duration::from_secs(30);
/// The longest wait in step 3. It also ends when the compactions that the block holds up are far behind.
const PATIENCE: Duration = Duration::from_secs(3600);
/// How soon a table that could not be rewritten is tried again, unless it has a gap that has just been written off.
const REWRITE_EVERY: Duration = Duration::from_secs(1);

/// The number in a table's name.
pub fn number(table: &LiveFile) -> u64 {
    table.name.trim_matches(|letter: char| !letter.is_ascii_digit()).parse().unwrap_or_default()
}

/// The bad tables of one store, and what is left to do about them.
#[derive(Default)]
pub(super) struct BadTables {
    /// The numbers of the tables that are to be rewritten.
    pub numbers: BTreeSet<u64>,
    /// Their gaps that have not been written off.
    gaps: BTreeMap<TableGap, OpenGap>,
    last_rewrite: Option<Instant>,
}

struct OpenGap {
    found: Instant,
    /// From step 2 on: the groups that have been marked for it, and have not been repaired since.
    marked: Option<BTreeSet<GroupId>>,
}

impl BadTables {
    /// Whether a group's mark must stay, because a gap that it has keys in may still be skipped.
    pub fn holds(&self, group: GroupId) -> bool {
        self.gaps.values().flat_map(|gap| &gap.marked).any(|marked| marked.contains(&group))
    }

    /// Takes steps 2 to 5, as far as it is time to, for gaps that compactions have just reported.
    pub fn found(&mut self, parts: &Parts, gaps: &BTreeSet<TableGap>) -> Result<()> {
        let (engine, mut written_off) = (&parts.engine, Vec::new());
        let live = engine.db.live_files()?;
        for found in gaps.iter().filter(|gap| !engine.findings.is_written_off(gap)) {
            let Some(table) = live.iter().find(|table| number(table) == found.table) else { continue };
            self.numbers.insert(found.table);
            let open =
                self.gaps.entry(found.clone()).or_insert(OpenGap { found: Instant::now(), marked: None });
            let path = engine.folder.state().join(table.name.trim_start_matches('/'));
            // This is taken before the file is read, so that one slow read cannot confirm itself.
            let (may_pass, age) = (found.gap.is_read_error, open.found.elapsed());
            if open.marked.is_none() {
                if may_pass && engine.folder.lasting_read_error(&path).is_none() {
                    self.gaps.remove(found);
                    continue;
                }
                if !may_pass && age < CONFIRM_IN_MEMORY_AFTER && verify_table(&path).is_ok() {
                    // The block on the disk is sound, so it may be its copy in memory that is not.
                    drop_cached_blocks(&engine.db);
                    continue;
                }
                // A table that compaction has replaced meanwhile may be gone, or be partly freed.
                if !engine.db.live_files()?.iter().any(|table| number(table) == found.table) {
                    continue;
                }
            } else if may_pass && !engine.folder.is_disk_answering() {
                open.found = Instant::now();
                continue;
            }
            if may_pass && age < CONFIRM_AFTER {
                continue;
            }
            if !Family::REPAIRABLE.iter().any(|family| family.name() == table.column_family_name) {
                let why =
                    format!("a block of {}, which holds promises and heads, cannot be read", table.name);
                return Err(engine.failed(Error::Damaged(why)));
            }
            let first = found.gap.after.as_deref().or(table.start_key.as_deref());
            let range = groups_between(first, found.gap.before.as_deref().or(table.end_key.as_deref()));
            let marked = match &mut open.marked {
                Some(marked) => marked,
                none => none.insert(mark_within(parts, table, &range)?),
            };
            marked.retain(|&group| mark::is_marked(parts, group));
            if may_pass && !marked.is_empty() && open.found.elapsed() < PATIENCE && !engine.is_backlogged() {
                continue;
            }
            marked.iter().try_for_each(|&group| mark::make_final(parts, group))?;
            let groups = marked.len();
            tracing::error!(table = table.name, groups, "a part of a table cannot be read, and is given up");
            written_off.push((found.clone(), range));
        }
        if !written_off.is_empty() {
            checkpoint::take_despite_backlog(parts)?;
            self.last_rewrite = None;
        }
        let sequence = parts.memory(Partition(0)).tables.sequence;
        for (gap, groups) in written_off {
            self.gaps.remove(&gap);
            engine.findings.write_off(WriteOff { gap, groups, sequence });
        }
        Ok(())
    }

    /// Step 6, or step 1 if the gap is not known yet. It is also the cure for a bad filter, which loses nothing.
    /// A table stays if it has a gap that has not been written off, or is being compacted already.
    pub fn rewrite(&mut self, parts: &Parts) -> Result<()> {
        // A group that has been repaired may be marked again soon, because its reads still meet the block.
        for marked in self.gaps.values_mut().flat_map(|gap| &mut gap.marked) {
            marked.retain(|&group| mark::is_marked(parts, group));
        }
        if self.last_rewrite.is_some_and(|last| last.elapsed() < REWRITE_EVERY) {
            return Ok(());
        }
        let mut left = BTreeSet::new();
        for table in parts.engine.db.live_files()?.iter().filter(|it| self.numbers.contains(&number(it))) {
            match rewrite_table(&parts.engine.db, table) {
                Ok(()) => tracing::warn!(table = table.name, "a table with a bad block has been replaced"),
                Err(why) => {
                    tracing::info!(
                        table = table.name,
                        why,
                        "a table with a bad block cannot be replaced yet"
                    );
                    left.insert(number(table));
                }
            }
        }
        self.gaps.retain(|gap, _| left.contains(&gap.table));
        self.last_rewrite = (!left.is_empty()).then(Instant::now);
        self.numbers = left;
        Ok(())
    }
}

/// Step 2. Returns the groups that it has marked. Whether their rows can be read now proves nothing, because the
/// cache may have the block.
fn mark_within(
    parts: &Parts,
    table: &LiveFile,
    range: &RangeInclusive<GroupId>,
) -> Result<BTreeSet<GroupId>> {
    let mut marked = BTreeSet::new();
    for group in
        mark::present_within(parts, range, |group| table_may_hold(&parts.engine.db, table, &group.0))?
    {
        if table.column_family_name != Family::Records.name() || !rescue_record(parts, group)? {
            mark::mark_if_present(parts, group, false)?;
            marked.insert(group);
        }
    }
    Ok(marked)
}

/// Has the next checkpoint write a group's record anew, if memory, the cache or a newer table still has it.
fn rescue_record(parts: &Parts, group: GroupId) -> Result<bool> {
    match rescue::write_anew(parts, group, None) {
        Err(Error::GroupDamaged(_)) => Ok(false),
        rescued => rescued.map(|_| true),
    }
}
