//! The table of classes: every kind of work that is limited, and its limits.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Limit;
use crate::adaptive::Adaptive;
use crate::budget::{Amount, HELD_PER_FREE};
use crate::load::STRAINED;
use crate::memory::Memory;

const MIB: usize = 1 << 20;

/// What a client's call holds while it is in progress, beyond its request and what its connection is charged. A read
/// takes 14.5 kB in all once the router is asking several regions.
pub const TASK_BYTES: usize = 12 << 10;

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
    ($($(#[$comment:meta])* $class:ident = $number:literal $(| $former:literal)*: $name:literal, $description:literal;)*) => {
        /// A kind of work that has limits of its own.
        ///
        /// Refusals travel between nodes of different releases, so each class has a fixed number. It also stands for the further
        /// numbers in its row, which earlier releases send.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(into = "u8", try_from = "u8")]
        pub enum Class {
            $($(#[$comment])* $class,)*
        }

        impl Class {
            /// Every class, in the order of the table.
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

        impl From<Class> for u8 {
            fn from(class: Class) -> u8 {
                [$($number,)*][class as usize]
            }
        }

        impl TryFrom<u8> for Class {
            type Error = &'static str;

            fn try_from(number: u8) -> Result<Class, Self::Error> {
                let rows = [$((Class::$class, &[$number $(, $former)*][..]),)*];
                rows.into_iter().find(|(_, it)| it.contains(&number)).map(|(it, _)| it).ok_or("no class has this number")
            }
        }
    };
}

classes! {
    /// One round of reading, serving and writing on a connection whose calls are good. Costs are microseconds.
    Connection = 0: "connection", "clients' connections";
    /// The same on a connection that is new, or has taken much time since its last good call, or has made a bad one.
    Stranger = 2 | 1 | 3: "stranger", "connections without a good call";
    /// A client's call, from before it is decoded until it is answered. An ordinary one costs 1.
    Call = 4 | 9: "call", "clients' calls";
    /// A round on a good client's connection that has many calls in progress, or whose last round was long. It comes
    /// after `Call`, so that a turn begins with the light connections whose calls it has admitted.
    HeavyConnection = 5: "heavy_connection", "busy connections";
    /// A read or a commit that another node or another worker has passed on, or one group of a wide read. Each costs 1.
    Forwarded = 7 | 6: "forwarded", "calls that are passed on";
    /// A commit of ordinary size, at the replica that puts it in the log. Costs are bytes.
    Commit = 8: "commit", "commits";
    /// A call that has waited long for other regions. The limit keeps room for calls that need no majority.
    Stalled = 10: "stalled", "calls that wait for a majority";
    /// A large request before it is read from its socket, which costs its bytes, and a large commit on its way to its replica.
    Upload = 11 | 13 | 14: "upload", "large requests";
    /// The memory of a client's call that holds more than 256 KiB, as it arrived or once it is decoded.
    LargeCall = 12: "large_call", "large calls";
    /// A large commit, at the replica that puts it in the log.
    LargeCommit = 15: "large_commit", "large commits";
    /// A large reply, until it has been sent.
    Reply = 17: "reply", "large replies";
    /// A read of some milliseconds, or decoding or compressing a heavy request, on a thread of its own. Costs are microseconds.
    Background = 20 | 18 | 19: "background", "expensive requests";
    /// A longer read, on a thread of its own. Costs are microseconds.
    LongRead = 21: "long_read", "long scans";
    /// Applying an expensive entry, on a thread of its own. It is never refused. Costs are microseconds.
    LongApply = 22 | 16: "long_apply", "expensive transactions";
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
    /// The parts of that for which a request does not wait. If it finds one used up, it is refused at once.
    pub(crate) refuses_for: &'static [Limit],
    /// The cost that may start in one turn of the worker's event loop.
    pub(crate) per_turn: Option<i64>,
    /// For a class of connections: its rounds may take this much time for each unit that other work has taken.
    pub(crate) share_of_turn: Option<f64>,
    pub(crate) rate: Option<Adaptive>,
    pub(crate) max_waiting: Amount,
    /// No request waits for longer than this, whatever its deadline.
    pub(crate) max_wait: Option<Duration>,
}

impl Rules {
    /// Whether a request that meets this limit may wait.
    pub(crate) fn waits_for(&self, limit: Limit) -> bool {
        !self.refuses_for.contains(&limit)
    }
}

const ROOM: &[Limit] = &[Limit::Requests, Limit::Bytes];
const UNLIMITED: Amount = Amount { requests: usize::MAX, bytes: usize::MAX };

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

    /// The table. `docs/overload.md` describes it for operators.
    pub fn rules(self, settings: &Settings) -> Rules {
        let open = Rules {
            max_in_progress: UNLIMITED,
            refuses_for: &[],
            per_turn: None,
            share_of_turn: None,
            rate: None,
            max_waiting: UNLIMITED,
            max_wait: None,
        };
        let mib = |usual: usize| settings.memory.cut_if_small(usual * MIB);
        let max_request_bytes = settings.max_request_bytes.unwrap_or(mib(256));
        let for_each_worker = |total: usize| (total / settings.workers).max(total.min(mib(32)));

        let connection = |per_turn, share| Rules {
            max_in_progress: requests(1),
            per_turn: Some(per_turn),
            share_of_turn: Some(share),
            ..open.clone()
        };
        let call = Rules {
            max_in_progress: Amount {
                requests: Amount::with_room_for_others(settings.max_requests),
                bytes: for_each_worker(max_request_bytes),
            },
            refuses_for: ROOM,
            per_turn: Some(128),
            max_waiting: Amount { requests: settings.max_requests, bytes: mib(64) },
            max_wait: Some(Duration::from_millis(3500)),
            ..open.clone()
        };
        // The calls that one project can have at a worker. With many workers, memory allows fewer than `max_requests`.
        let own_bytes = call.max_in_progress.bytes / (HELD_PER_FREE + 1) * HELD_PER_FREE;
        let places = settings.max_requests.min((own_bytes / TASK_BYTES).max(1));
        // What a link's bulk connections carry in a round trip is 12 MiB, and one project may use all of that.
        let large = Rules { max_in_progress: bytes(16 * MIB), max_wait: call.max_wait, ..open.clone() };
        // A thread may take 64 MiB, so a small node has fewer.
        let threads = |of_one_project| Rules {
            max_in_progress: requests(Amount::with_room_for_others(
                settings.memory.cut_if_small(of_one_project).max(2),
            )),
            max_waiting: Amount { requests: 8192, bytes: mib(64) },
            ..open.clone()
        };
        let at_once = |max_in_progress| Rules { max_in_progress, refuses_for: ROOM, ..open.clone() };

        match self {
            Class::Connection | Class::HeavyConnection => connection(2000, 0.25),
            Class::Stranger => connection(250, 0.3),
            // A waiting call costs a few KB and no time. The memory of its connection limits its bytes.
            // With many workers, less than a second of slow answers fills a worker's memory for calls. So calls wait for that too.
            Class::Call => Rules {
                max_waiting: requests(settings.max_requests.saturating_mul(24)),
                refuses_for: &[Limit::Requests],
                ..call
            },
            Class::Forwarded => {
                let bytes = (mib(128) / settings.workers).clamp(16 * MIB, mib(64));
                Rules { per_turn: Some(256), max_waiting: Amount { bytes, ..UNLIMITED }, ..call }
            }
            Class::Commit => Rules {
                // Each of them may be in the queues of all its partition's links.
                max_in_progress: bytes(for_each_worker(mib(64))),
                per_turn: None,
                // These hold their calls' places, and their bytes twice. They must leave a third of the memory to new calls.
                max_waiting: Amount { requests: places.div_ceil(3), bytes: own_bytes / 6 },
                ..call
            },
            Class::Stalled => at_once(requests(Amount::with_room_for_others(places.div_ceil(4)))),
            Class::Upload => Rules {
                // Much of their cost comes seconds later, with compaction, so a flood must not start quickly.
                rate: Some(Adaptive {
                    min: 2e6 + 1e6 * settings.workers as f64,
                    calm: 8e6 + 1e6 * settings.workers as f64,
                    max: 1e10,
                    gives_way_at: STRAINED,
                }),
                max_waiting: requests(settings.max_requests.div_ceil(16)),
                ..large
            },
            Class::LargeCall => at_once(bytes(max_request_bytes)),
            // A longer wait would make the router try another region as well.
            Class::LargeCommit => Rules { max_wait: Some(Duration::from_millis(2500)), ..large },
            // One project must be able to hold the 32 MiB that an aggregation may gather.
            Class::Reply => at_once(bytes(mib(128).max(64 * MIB))),
            // Many of these wait for the disk.
            Class::Background => threads(6),
            Class::LongRead => threads(3),
            Class::LongApply => Rules { max_waiting: UNLIMITED, ..threads(2) },
        }
    }
}
