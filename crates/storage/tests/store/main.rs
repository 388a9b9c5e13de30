//! The store against its contract, on a real disk.

mod bad_blocks;
mod bad_memory;
mod cached_rows;
mod checkpoints;
mod damage;
mod deleted_rows;
mod failing_disk;
mod fixture;
mod forecasts;
mod gaps;
mod groups;
mod history;
mod indexes;
mod kept;
mod listings;
mod log;
mod long_keys;
mod model;
mod moments;
mod passing_errors;
mod rechecks;
mod restoring;
mod small_tables;
mod transfer;
mod versions;
mod workers;
