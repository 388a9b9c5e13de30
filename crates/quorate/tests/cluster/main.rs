//! Tests of the real binary: real processes, sockets and disks, seen only from outside.
//!
//! They wait for progress and never for a time, so a loaded machine makes them slow, not wrong.

mod backups;
mod bad_blocks;
mod bad_input;
mod bad_memory;
mod bench;
mod client;
mod copies;
mod creation;
mod cursors;
mod decay;
mod demo;
mod devices;
mod disks;
mod divergence;
mod exports;
mod feed;
mod floods;
mod followers;
mod gateways;
mod global_queries;
mod identity;
mod late_writes;
mod leases;
mod load;
mod lost_answers;
mod lost_groups;
mod machines;
mod majority;
mod membership;
mod narrow_links;
mod newcomers;
mod numbers;
mod on_call;
mod open;
mod operator;
mod orders;
mod origins;
mod outages;
mod overload;
mod placement;
mod procedures;
mod provisional;
mod queues;
mod read_time;
mod recovery;
mod regions;
mod released;
mod restoring;
mod retiring;
mod rig;
mod room;
mod salvage;
mod scans;
mod serve;
mod sites;
mod sizes;
mod slips;
mod spanning;
mod surroundings;
mod top;
mod upgrades;
mod watches;
mod workers;

// The entity crate's random queries, and what they mean.
#[allow(dead_code)]
#[path = "../../../entity/tests/entity/build.rs"]
mod build;
#[allow(dead_code)]
#[path = "../../../entity/tests/entity/generate.rs"]
mod generate;
#[path = "../../../entity/tests/entity/naive.rs"]
mod naive;
