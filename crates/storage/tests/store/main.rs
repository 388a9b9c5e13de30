//! The store against its contract, on a real disk.

mod damage;
mod fixture;
mod gaps;
mod groups;
mod history;
mod indexes;
mod kept;
mod log;
mod moments;
mod transfer;
