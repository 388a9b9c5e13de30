//! The store against its contract, on a real disk.

mod damage;
mod fixture;
mod groups;
mod indexes;
mod log;
mod moments;
mod transfer;
