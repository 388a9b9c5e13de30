//! Getting rid of a bad block in a table, by having RocksDB write the table again without it.
//!
//! Leaving out a block brings back whatever it hid in older tables: earlier versions, and deleted rows. So the
//! order of the steps matters:
//!
//! 1. A compaction fails on the block, and reports the readable keys on both sides of it.
//! 2. Every group from the one key to the other is marked as damaged, whether or not the block had rows of it.
//! 3. A checkpoint makes the marks durable. No restart can execute an entry on those rows any more.
//! 4. Snapshots from before that checkpoint begin to refuse those groups, and compactions may skip the gap.
//! 5. The table is rewritten. A group's repair deletes all its older rows, whether it comes before this or after.
//!
//! A crash forgets step 4, so the steps are repeated if the table is still there.

use std::collections::BTreeSet;

use quorate_bad_blocks::rewrite_table;
use quorate_protocol::Partition;
use rocksdb::LiveFile;

use super::{TableGap, WriteOff, groups_between, mark};
use crate::engine::layout::Family;
use crate::parts::Parts;
use crate::{Error, Result, checkpoint};

/// The number in a table's name.
pub fn number(table: &LiveFile) -> u64 {
    table.name.trim_matches(|letter: char| !letter.is_ascii_digit()).parse().unwrap_or_default()
}

/// Steps 2 to 4, for gaps that compactions have reported. Returns the tables that can now be rewritten.
pub(super) fn write_off(parts: &Parts, gaps: &BTreeSet<TableGap>) -> Result<BTreeSet<u64>> {
    let (engine, mut written_off) = (&parts.engine, Vec::new());
    let live = engine.db.live_files()?;
    for found in gaps.iter().filter(|gap| !engine.findings.is_written_off(gap)) {
        let Some(table) = live.iter().find(|table| number(table) == found.table) else { continue };
        if !Family::REPAIRABLE.iter().any(|family| family.name() == table.column_family_name) {
            let why = format!("a block of {}, which holds promises and heads, cannot be read", table.name);
            return Err(engine.failed(Error::Damaged(why)));
        }
        let first = found.gap.after.as_deref().or(table.start_key.as_deref());
        let groups = groups_between(first, found.gap.before.as_deref().or(table.end_key.as_deref()));
        let count = mark::mark_all(parts, &groups)?;
        tracing::error!(
            table = table.name,
            groups = count,
            "a part of a table cannot be read, and is given up"
        );
        written_off.push((found.clone(), groups));
    }
    if !written_off.is_empty() {
        checkpoint::take_despite_backlog(parts)?;
    }
    let sequence = parts.memory(Partition(0)).tables.sequence;
    for (gap, groups) in written_off {
        engine.findings.write_off(WriteOff { gap, groups, sequence });
    }
    Ok(gaps.iter().map(|gap| gap.table).collect())
}

/// Step 5, or step 1 if the gap is not known yet. It is also the cure for a bad filter, which loses nothing.
/// Returns the tables that are still there, because they have a new gap or are being compacted already.
pub(super) fn rewrite(parts: &Parts, numbers: &BTreeSet<u64>) -> Result<BTreeSet<u64>> {
    let mut left = BTreeSet::new();
    for table in parts.engine.db.live_files()?.iter().filter(|table| numbers.contains(&number(table))) {
        match rewrite_table(&parts.engine.db, table) {
            Ok(()) => tracing::warn!(table = table.name, "a table with a bad block has been replaced"),
            Err(why) => {
                tracing::info!(table = table.name, why, "a table with a bad block cannot be replaced yet");
                left.insert(number(table));
            }
        }
    }
    Ok(left)
}
