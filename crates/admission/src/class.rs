//! The table of classes: every kind of work that is limited, and its limits.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::adaptive::Adaptive;
use crate::budget::{Amount, HELD_PER_FREE};
use crate::load::{OVERLOADED, STRAINED};
use crate::memory::Memory;
use crate::queue::Part;
use crate::quota::Quota;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const MICROS_PER_SECOND: f64 = 1e6;
/// The part of the time that one project may spend on each kind of large write, on a node that others use too.
/// It does not grow with the cores, because votes wait for the disk however many cores are idle.
const SHARE_OF_DISK: f64 = 0.25;
/// What a project that has written nothing large lately may write at once: a message of 25 MB, and a little more.
const BULK_BURST_MICROS: u64 = 5_500_000;

/// What a client's call holds while it is in progress, beyond its request and what its connection is charged. A read
/// takes 14.5 kB in all once the router is asking several regions.
pub const TASK_BYTES: usize = 12 * KIB;

/// What an operator's settings decide of the table.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The calls that one project may have in progress at one worker.
    pub max_requests: usize,
    /// The bytes that large calls may hold at the whole node. The workers divide as many again among them, for
    /// ordinary calls. By default that follows the memory.
    pub max_request_bytes: Option<usize>,
    /// The node's memory.
    pub memory: Memory,
    /// The number of the node's workers.
    pub workers: usize,
    /// The most stale groups that the node catches up at a time in the background.
    pub catch_up_window: usize,
    /// The most stale groups that it fetches at a time for clients.
    pub demand_window: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        let quorate_protocol::Settings { catch_up_window, demand_window, .. } = Default::default();
        Settings {
            max_requests: 8192,
            max_request_bytes: None,
            memory: Memory::AMPLE,
            workers: 1,
            catch_up_window,
            demand_window,
        }
    }
}

macro_rules! classes {
    ($($(#[$comment:meta])* $class:ident: $name:literal, $description:literal;)*) => {
        /// A kind of work that has limits of its own.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Class {
            $($(#[$comment])* $class,)*
        }

        impl Class {
            /// Every class, in the order of their numbers.
            pub const ALL: &[Class] = &[$(Class::$class,)*];

            /// The class's name in metrics and in error messages.
            pub fn name(self) -> &'static str {
                [$($name,)*][self as usize]
            }

            /// What the class holds, in the plural, for error messages.
            pub fn description(self) -> &'static str {
                [$($description,)*][self as usize]
            }
        }
    };
}

classes! {
    /// One round of reading, serving and writing on a connection whose calls are good. Costs are microseconds.
    Connection: "connection", "clients' connections";
    /// The same on a connection that has yet to make a good call.
    NewConnection: "new_connection", "new connections";
    /// The same on one that has taken too long over that.
    Stranger: "stranger", "connections without a good call";
    /// The same on a client's connection that has taken much time since its last good call, or has made a bad one.
    Debtor: "debtor", "costly connections";
    /// A client's call, from before it is decoded until it is answered. Each costs 1.
    Call: "call", "clients' calls";
    /// A round on a good client's connection that has many calls in progress, or whose last round was long. It comes
    /// after `Call`, so that a turn begins with the light connections whose calls it has admitted.
    HeavyConnection: "heavy_connection", "busy connections";
    /// A read that another worker of this node has admitted, at the worker that owns its group. Each costs 1.
    Handoff: "handoff", "reads from its other workers";
    /// A read or a commit that another node has passed on. Each costs 1.
    Forwarded: "forwarded", "calls from other nodes";
    /// A commit of ordinary size, at the replica that puts it in the log. Costs are bytes.
    Commit: "commit", "commits";
    /// A call that has just been refused and has come back, before it counts as a call. Each costs 1.
    Retry: "retry", "calls that are sent again";
    /// A call that has waited long for other regions. The limit keeps room for calls that need no majority.
    Stalled: "stalled", "calls that wait for a majority";
    /// A large request that has not been read from its socket yet. Costs are bytes.
    Upload: "upload", "large requests";
    /// The memory of a client's call that holds more than 256 KiB, as it arrived or once it is decoded.
    LargeCall: "large_call", "large calls";
    /// A commit that is large or has many groups. Costs are microseconds, of all replicas together.
    BulkWrite: "bulk_write", "large or wide commits";
    /// A large commit, at the node that its client called.
    LargeRoute: "large_route", "large commits on their way";
    /// A large commit, at the replica that puts it in the log.
    LargeCommit: "large_commit", "large commits";
    /// Repeating a large outcome for a request that has no use for it. Costs are microseconds.
    LargeOutcome: "large_outcome", "repeats of large outcomes";
    /// A large reply, until it has been sent.
    Reply: "reply", "large replies";
    /// What reads take of the workers' time beyond the ordinary. Costs are microseconds.
    HeavyRead: "heavy_read", "large or wide reads";
    /// Decoding a heavy request, or compressing a large commit, in the background. Costs are microseconds.
    Prepare: "prepare", "large or intricate requests";
    /// A read of up to about 8 ms, in the background. Costs are microseconds.
    MediumRead: "medium_read", "expensive reads";
    /// A longer read, in the background. Costs are microseconds.
    LongRead: "long_read", "long scans";
    /// Applying an expensive entry, in the background. It is never refused. Costs are microseconds.
    LongApply: "long_apply", "expensive transactions";
}

/// Where a class is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Each worker counts for itself. An ordinary request meets only such classes, so it takes no shared lock.
    Worker,
    /// The whole node counts together.
    Node,
}

/// One row of the table.
#[derive(Clone, Debug)]
pub struct Rules {
    pub(crate) max_in_progress: Amount,
    /// Without this, a request that finds no room in `max_in_progress` is refused at once.
    pub(crate) waits_for_room: bool,
    /// The cost that may start in one turn of the worker's event loop.
    pub(crate) per_turn: Option<u64>,
    /// For a class of connections: its rounds may take this much time for each unit that other work has taken.
    pub(crate) share_of_turn: Option<f64>,
    pub(crate) quota: Option<Quota>,
    pub(crate) max_waiting: Amount,
    /// A request that has waited this long is refused.
    pub(crate) max_wait: Duration,
    /// A request that has waited this long gives way to newer ones, so that what is served is served quickly.
    pub(crate) late_after: Option<Duration>,
    /// Which of the late requests goes first.
    pub(crate) of_the_late: Part,
    /// Refusals bring clients back, and cost nearly as much as answers. So while many are due, only a few are
    /// sent, and the other requests are held for up to this long in case there is time to spare.
    pub(crate) max_hold: Option<Duration>,
}

const UNLIMITED: Amount = Amount { requests: usize::MAX, bytes: usize::MAX };
/// Longer than any deadline.
const FOR_EVER: Duration = Duration::from_secs(365 * 86_400);

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn requests(requests: usize) -> Amount {
    Amount { requests, ..UNLIMITED }
}

fn bytes(bytes: usize) -> Amount {
    Amount { bytes, ..UNLIMITED }
}

impl Class {
    /// Where the class is counted.
    pub fn scope(self) -> Scope {
        if (self as usize) <= Class::Stalled as usize { Scope::Worker } else { Scope::Node }
    }

    /// The table. `docs/limits.md` describes it for operators.
    pub fn rules(self, settings: &Settings) -> Rules {
        let open = Rules {
            max_in_progress: UNLIMITED,
            waits_for_room: true,
            per_turn: None,
            share_of_turn: None,
            quota: None,
            max_waiting: UNLIMITED,
            max_wait: FOR_EVER,
            late_after: None,
            of_the_late: Part::LeastHopeless,
            max_hold: None,
        };
        let mib = |usual: usize| settings.memory.cut_if_small(usual * MIB);
        let max_request_bytes = settings.max_request_bytes.unwrap_or(mib(256));
        let for_each_worker = |total: usize| (total / settings.workers).max(total.min(mib(32)));
        let cores = settings.workers.max(4) as f64 / 32.0;
        let share_of_cores = |burst| Some(Quota::of_cores(cores * MICROS_PER_SECOND, burst));
        let share_of_disk = Some(Quota::of_disk(SHARE_OF_DISK * MICROS_PER_SECOND, 500_000));

        let connection = Rules { max_in_progress: requests(1), ..open.clone() };
        let slow_connection = |share: f64| Rules {
            quota: Some(Quota::fixed(share * MICROS_PER_SECOND, millis(200))),
            per_turn: Some(100),
            share_of_turn: Some(share),
            ..connection.clone()
        };
        let call = Rules {
            max_in_progress: Amount {
                requests: Amount::with_room_for_others(settings.max_requests),
                bytes: for_each_worker(max_request_bytes),
            },
            waits_for_room: false,
            per_turn: Some(128),
            max_waiting: Amount { requests: settings.max_requests, bytes: mib(64) },
            max_wait: millis(500),
            late_after: Some(millis(100)),
            ..open.clone()
        };
        // The calls that one project can have at a worker. With many workers, memory allows fewer than `max_requests`.
        let own_bytes = call.max_in_progress.bytes / (HELD_PER_FREE + 1) * HELD_PER_FREE;
        let places = settings.max_requests.min((own_bytes / TASK_BYTES).max(1));
        // What a link's bulk connections carry in a round trip is 12 MiB, and one project may use all of that.
        let large_commit = |max_wait| Rules { max_in_progress: bytes(16 * MIB), max_wait, ..open.clone() };
        let background = |threads, burst| Rules {
            max_in_progress: requests(threads),
            quota: share_of_cores(burst),
            max_waiting: Amount { requests: 8192, bytes: mib(64) },
            ..open.clone()
        };
        let at_once = |max_in_progress| Rules { max_in_progress, max_wait: Duration::ZERO, ..open.clone() };

        match self {
            Class::Connection | Class::HeavyConnection => {
                Rules { per_turn: Some(2000), share_of_turn: Some(0.25), ..connection }
            }
            Class::NewConnection => slow_connection(0.3),
            Class::Stranger => slow_connection(0.05),
            Class::Debtor => slow_connection(0.2),
            Class::Call => Rules {
                // A waiting call costs a few KB and no time. The memory of its connection limits its bytes.
                max_waiting: requests(settings.max_requests.saturating_mul(24)),
                max_hold: Some(Duration::from_secs(10)),
                ..call
            },
            Class::Handoff => {
                Rules { max_in_progress: UNLIMITED, max_waiting: UNLIMITED, per_turn: Some(256), ..call }
            }
            Class::Forwarded => {
                let bytes = (mib(128) / settings.workers).clamp(16 * MIB, mib(64));
                Rules { per_turn: Some(256), max_waiting: Amount { bytes, ..call.max_waiting }, ..call }
            }
            Class::Commit => Rules {
                // Each of them may be in the queues of all its partition's links.
                max_in_progress: bytes(for_each_worker(mib(64))),
                per_turn: None,
                quota: Some(Quota::adaptive(
                    Adaptive {
                        min: (400 * KIB / settings.workers) as f64,
                        calm: f64::INFINITY,
                        max: f64::INFINITY,
                        gives_way_at: OVERLOADED,
                        cut: 0.05,
                    },
                    millis(50),
                )),
                // These hold their calls' places, and must leave some for new calls.
                max_waiting: requests(places.div_ceil(3)),
                ..call
            },
            // They start as the window of `retries` allows.
            Class::Retry => Rules {
                max_waiting: requests(settings.max_requests.saturating_mul(8)),
                max_wait: Duration::from_secs(10),
                // All of them are slow already. In this order a short overload fails none.
                of_the_late: Part::MostUrgent,
                ..open
            },
            Class::Stalled => at_once(requests(Amount::with_room_for_others(places.div_ceil(4)))),
            Class::Upload => Rules {
                // Much of their cost comes seconds later, with compaction, so a flood must not start quickly.
                quota: Some(Quota::adaptive(
                    Adaptive {
                        min: 2e6 + 1e6 * settings.workers as f64,
                        calm: 8e6 + 1e6 * settings.workers as f64,
                        max: 1e10,
                        gives_way_at: STRAINED,
                        cut: 3.0,
                    },
                    millis(250),
                )),
                max_waiting: requests(settings.max_requests.div_ceil(16)),
                // A refusal only brings the same bytes back, so they wait for longer than other requests.
                max_wait: millis(3000),
                late_after: Some(Duration::ZERO),
                ..open
            },
            Class::LargeCall => at_once(bytes(max_request_bytes)),
            Class::BulkWrite => {
                let quota = Some(Quota::of_disk(SHARE_OF_DISK * MICROS_PER_SECOND, BULK_BURST_MICROS));
                Rules { quota, max_waiting: bytes(mib(64)), ..open }
            }
            Class::LargeRoute => large_commit(millis(3500)),
            // A longer wait would make the router try another region as well.
            Class::LargeCommit => large_commit(millis(700)),
            Class::LargeOutcome => Rules { quota: share_of_disk, ..at_once(UNLIMITED) },
            // One project must be able to hold the 32 MiB that an aggregation may gather.
            Class::Reply => at_once(bytes(mib(128).max(64 * MIB))),
            Class::HeavyRead => Rules { quota: share_of_cores(750_000), ..open },
            Class::Prepare => background(4, 500_000),
            // Many of these wait for the disk.
            Class::MediumRead => background(8, 500_000),
            Class::LongRead => background(4, 2_000_000),
            Class::LongApply => Rules { max_in_progress: requests(3), quota: share_of_disk, ..open },
        }
    }
}
