//! Quorate's replication protocol: a Paxos log for each of very many entity groups, with leases for local
//! reads.
//!
//! This crate does no I/O, and reads no clock and no source of randomness. It is a state machine that is told
//! what has happened and when, and that says what should happen next. The server drives it with sockets and a
//! real disk. The simulator drives the same code with a seeded schedule of faults, so any failure can be
//! replayed.
//!
//! # The problem
//!
//! Data is divided into *entity groups*, such as one user's mailbox. A transaction is atomic within a group,
//! and every region keeps a copy of every group. The copies stay the same because they apply the same
//! transactions in the same order, and that order is the group's *log*. Each place in the log is a [`Slot`],
//! its value is an [`Entry`], and one instance of Paxos chooses that value. Groups are so many that nothing
//! may cost anything per idle group. So heartbeats and leases belong to the link between two nodes, and
//! membership belongs to a [`Shard`] of groups.
//!
//! # A write
//!
//! 1. The caller passes a transaction to [`Host::commit`]. If another region leads the group, it is forwarded there.
//! 2. The leader puts it in the next slot, saves its own vote, and sends that vote with the entry to every region.
//! 3. Each replica saves a vote, and sends it to all the others. There is no commit message: everybody counts.
//! 4. The slot is *released* once a majority has voted for it, and each of the group's *lease regions* has either
//!    voted too or lost its lease. Only released slots may be applied.
//! 5. Each replica applies the entry to its own rows, and tells the others the digest of what that did.
//! 6. Once a majority agrees on it, the slot is *confirmed*, and the caller gets [`Answer::Decided`] with the outcome.
//!
//! # A read
//!
//! [`Host::read`] returns no data. It answers [`Answer::Readable`] once the local rows are fresh enough, and
//! the caller then reads them itself. In one of the group's lease regions that is usually at once, because no
//! write is released without that region's knowledge while it holds a lease. Elsewhere the read waits at a
//! *barrier*: one round of pings to a majority, whose answers arrive behind every vote that those peers had
//! sent. Before the caller passes on what it has read, it asks [`Host::confirm`] whether that state is confirmed.
//!
//! # Failures
//!
//! A leader that falls silent is replaced by an ordinary Paxos Prepare. A lease region that falls silent is
//! waited out, once, and then gets no more leases until it is healthy. A replica that was away asks its peers
//! which groups have changed, and fetches those. A replica whose disk may have lost votes must *recover*
//! before it votes again: it draws a new [`Incarnation`], which fences the old one, and copies from its peers
//! whatever it may have forgotten.
//!
//! # Driving a host
//!
//! A [`Host`] is the only way in. After any call, its caller carries out the [`Output`], and writes any
//! [`Batch`]. This is the whole contract, although a real driver does the slow parts on other threads:
//!
//! ```
//! use quorate_protocol::{Answer, Batch, Disk, Host, Instant, Lane, Message, NodeId, Ticket};
//!
//! trait Machine: Disk {
//!     fn now(&self) -> Instant;
//!     fn send(&self, peer: NodeId, lane: Lane, message: Message);
//!     fn reply(&self, ticket: Ticket, answer: Answer);
//!     /// Writes the batch, syncs it, and then raises the freshness counter to its stamp.
//!     fn save(&self, batch: &Batch) -> Result<(), Self::Error>;
//! }
//!
//! fn drive<M: Machine>(host: &mut Host, machine: &M) -> Result<(), M::Error> {
//!     if host.deadline() <= machine.now() {
//!         host.tick(machine.now());
//!     }
//!     if let Some(batch) = host.take_batch() {
//!         machine.save(&batch)?;
//!         host.synced(machine.now(), batch.stamp.seq);
//!     }
//!     let output = std::mem::take(host.output());
//!     for (peer, lane, message) in output.messages {
//!         machine.send(peer, lane, message);
//!     }
//!     for (ticket, answer) in output.answers {
//!         machine.reply(ticket, answer);
//!     }
//!     for job in output.jobs {
//!         let done = job.run(machine)?;
//!         host.done(machine.now(), done);
//!     }
//!     Ok(())
//! }
//! ```
//!
//! # Where to read on
//!
//! | Module | There is one for each | It holds |
//! |---|---|---|
//! | `group` | entity group that is in use | Paxos (`acceptor`, `proposer`, `learner`), reads, confirmations, and catching up |
//! | `replica` | shard | who holds the other replicas, their streams of votes, and recovery |
//! | `link`, `lease` | peer node | pings, health, and grants |
//! | `host` | partition of a node | the maps of all those, and the timers |
//! | `divergence` | group whose copies differ | finding out which copy is wrong |
//!
//! Begin with `group/acceptor.rs` and `group/learner.rs`. [`rules`] lists what safety rests on, and the
//! simulator shows what breaks without each rule. `docs/protocol.md` has diagrams, and the argument for the
//! design.

mod backlog;
mod cache;
mod ceiling;
mod contention;
mod context;
mod dense_map;
mod disk;
mod divergence;
mod entry;
mod fetch_reply;
mod fetch_window;
mod group;
mod host;
mod ids;
mod job;
mod lease;
mod link;
mod listing;
mod message;
mod output;
mod owners;
mod peer_clock;
mod prefetch;
mod pressure;
mod recent;
mod regions;
mod replica;
mod report;
pub mod rules;
mod scans;
mod settings;
mod share;
mod shortest_trip;
mod split_map;
mod stock;
mod stopped_clock;
mod stored_options;
mod trail;
pub mod version;
mod writer;

pub use disk::*;
pub use divergence::{Account, Fork, History, SlotDigest, Stop};
pub use entry::*;
pub use host::fitness::Vigour;
pub use host::{Host, Lag, ShardBarrier};
pub use ids::*;
pub use job::{Done, Job};
pub use lease::LONGEST_LEASE;
pub use message::*;
pub use output::*;
pub use peer_clock::PeerClock;
pub use prefetch::prefetch;
pub use pressure::{LinkLoad, LinkState};
pub use regions::{MAX_REGIONS, PerRegion, Quorum, RegionId, RegionSet};
pub use replica::{Allowance, Floors, Mandate, Void, Voiding};
pub use report::{HotGroup, LinkReport, ReplicaReport, ReplicaState, Report};
pub use settings::*;
pub use shortest_trip::ShortestTrip;
pub use stock::Sketch;
pub use stopped_clock::{ClockName, LostTime, ReadStamp, Yardstick};
pub use trail::Trail;
