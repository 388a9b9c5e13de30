//! Keeping the steps of a conversion small.
//!
//! A restart loses the compaction that is under way, and one that empties blob files writes all the values that its tables refer
//! to. Those can be a hundred times as large as the tables. So such a table is first cut into pieces, which copies only references.

use quorate_bad_blocks::{Table, cut_table, list_tables};

use crate::Result;
use crate::engine::layout::Family;
use crate::engine::{Blobs, Engine, LAST_LEVEL};

/// A piece has a block or two at least.
const MIN_PIECE_BYTES: u64 = 16 << 10;

/// About how many times as large a table that refers to blob files is with its values.
pub fn inflation(engine: &Engine, tables: &[Table]) -> u64 {
    let referring: u64 = tables.iter().filter(|it| it.has_blobs).map(Table::bytes).sum();
    1 + engine.live_blob_bytes() / referring.max(1)
}

/// Brings the references to blob files among these rows down to the last level, into tables that have about so many bytes with their
/// values.
pub fn prepare(engine: &Engine, first: &[u8], last: &[u8], table_bytes: u64) -> Result<()> {
    let is_met = |it: &Table| {
        it.file.column_family_name == Family::Rows.name() && it.first() <= last && it.last() >= first
    };
    let mut tables = list_tables(&engine.db);
    if tables.iter().any(|it| is_met(it) && it.file.level < LAST_LEVEL) {
        engine.compact(Family::Rows, first, last, Blobs::Emptied(0.0))?;
        tables = list_tables(&engine.db);
    }
    let piece = (table_bytes / inflation(engine, &tables)).max(MIN_PIECE_BYTES);
    let is_large = |it: &Table| it.has_blobs && it.file.level == LAST_LEVEL && it.bytes() > 2 * piece;
    for table in tables.iter().filter(|it| is_met(it) && is_large(it)) {
        // It may have been taken by an ordinary compaction. If it has a bad block, the step itself will say so.
        if let Err(error) = cut_table(&engine.db, &table.file, piece) {
            tracing::debug!(%error, "could not cut a table");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::settings;
    use crate::engine::tuning::Tuning;
    use crate::folder::Folder;
    use crate::{Options, checkpoint, open};

    #[test]
    fn a_table_of_references_is_cut_so_that_a_step_copies_few_values() {
        const ROWS: u32 = 20_000;
        let dir = tempfile::tempdir().unwrap();
        let options = Options { shards: 1, partitions: 1, cache_bytes: 64 << 20 };
        let parts = open::open(&Folder(dir.path().into()), &Tuning::new(&options), &options).unwrap().0;
        let (engine, mut random, mut value) = (&parts.engine, fastrand::Rng::with_seed(1), [0; 2000]);
        let key = |number: u32| [&[1; 16][..], &number.to_be_bytes()].concat();
        for number in 0..ROWS {
            random.fill(&mut value);
            engine.db.put_cf(engine.family(Family::Rows), key(number), value).unwrap();
        }
        checkpoint::take(&parts).unwrap();
        engine.change_settings(&settings::initial(14, 40 << 20, options.cache_bytes)).unwrap();
        let values = engine.live_blob_bytes();

        prepare(engine, &key(0), &key(ROWS), 2 << 20).unwrap();
        assert_eq!(engine.live_blob_bytes(), values);
        engine.compact(Family::Rows, &key(0), &key(0), Blobs::Emptied(1.0)).unwrap();
        let copied = values - engine.live_blob_bytes();
        assert!((1..values / 4).contains(&copied), "{copied} of {values}");
    }
}
