//! The store against its contract, on a real disk.

mod bad_blocks;
mod bad_memory;
mod checkpoints;
mod damage;
mod deleted_rows;
mod fixture;
mod gaps;
mod groups;
mod history;
mod indexes;
mod kept;
mod listings;
mod log;
mod model;
mod moments;
mod transfer;
mod workers;
