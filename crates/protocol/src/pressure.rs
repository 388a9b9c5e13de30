//! What shows that links are full, and what the protocol then leaves undone. No answer depends on any of it.
//!
//! Pings and pongs stay in the stream, behind the votes that they vouch for. So they measure the very queue that would end the
//! leases, and leases are kept by keeping that queue short.

use std::time::Duration;

use crate::context::Env;
use crate::{Instant, MAX_REGIONS, ShortestTrip};

/// A queue stands if it has delayed every ping of so many periods. A burst or a lost packet does not.
const PERIODS: usize = 3;
const PERIOD_MICROS: u64 = 50_000;
/// Word of a large message is repeated while that is on its way, and holds for this long.
pub(crate) const WORD_HOLDS_FOR: Duration = Duration::from_millis(500);
/// An answer is given up after this long, however much else the link brings.
const LONGEST_ANSWER: Duration = Duration::from_secs(60);
/// On full links, a question is repeated this many times less often, and a peer may be as many times later.
pub(crate) const PATIENCE_WHILE_FULL: u32 = 4;
/// While the cores are short, a read waits this much longer before it asks for a fence. That still leaves it a second.
const LONGER_BEFORE_FENCE: Duration = Duration::from_millis(1500);

/// What has been seen of the queues on one link, in both directions.
#[derive(Clone, Debug)]
pub(crate) struct Pressure {
    /// The shortest round trip of each of the last periods, the newest first.
    recent: [Duration; PERIODS],
    period: u64,
    shortest: ShortestTrip,
    /// Until then, large messages count as late.
    pub lags_until: Instant,
    /// Whether the peer is heard, and its delay is put down to the cluster's being short of cores.
    pub is_of_cores: bool,
    /// When a part of a large message last arrived.
    pub received: Option<Instant>,
}

impl Default for Pressure {
    fn default() -> Pressure {
        let (period, lags_until, is_of_cores, received) = Default::default();
        Pressure {
            recent: [Duration::MAX; PERIODS],
            period,
            shortest: ShortestTrip::default(),
            lags_until,
            is_of_cores,
            received,
        }
    }
}

impl Pressure {
    /// `is_at_ease` is as in [`ShortestTrip::observe`].
    pub fn observe(&mut self, ping_sent: Instant, round_trip: Duration, is_at_ease: bool) {
        if std::mem::replace(&mut self.period, ping_sent.0 / PERIOD_MICROS) != self.period {
            self.recent.rotate_right(1);
            self.recent[0] = round_trip;
        }
        self.recent[0] = self.recent[0].min(round_trip);
        self.shortest.observe(ping_sent + round_trip, round_trip, is_at_ease);
    }

    /// Whether a large answer that was asked for at that time may well be arriving, or waiting behind one that is.
    pub fn may_be_bringing(&self, now: Instant, asked: Instant) -> bool {
        self.received.is_some_and(|at| now.since(at) < 2 * WORD_HOLDS_FOR)
            && now.since(asked) < LONGEST_ANSWER
    }

    /// The link's round trip without its queues, which is 0 until it has been measured.
    pub fn path(&self) -> Duration {
        self.shortest.get().unwrap_or_default()
    }

    /// How far the round trip stands above the link's shortest.
    pub fn delay(&self) -> Duration {
        self.above_shortest(self.recent.into_iter().fold(Duration::MAX, Duration::min))
    }

    /// The same for the last period alone. It shows a queue sooner, and a burst too.
    pub fn last_delay(&self) -> Duration {
        self.above_shortest(self.recent[0])
    }

    fn above_shortest(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.shortest.get().unwrap_or(Duration::MAX))
    }
}

/// How much room a host's links to a majority have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    /// No queue has stood before them lately.
    #[default]
    Free,
    /// A short one has, so a large entry may fill them.
    Busy,
    /// Commits are being held back for them, and all that can wait must give way.
    Full,
}

impl LinkState {
    pub(crate) fn is_full(self) -> bool {
        self == LinkState::Full
    }
}

/// What a host has measured of its links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkLoad {
    /// For each region in reach, how far the round trip stands above its shortest.
    pub delays: [Option<Duration>; MAX_REGIONS],
    /// How many other regions make a majority with this one.
    pub needed: usize,
    /// Whether large entries or transactions are late on so many links that the others are no majority.
    pub is_bulk_late: bool,
    /// Whether the host has been away, and has yet to catch up.
    pub is_coming_back: bool,
    /// Whether this host's thread is saturated. The delays are then waits for processor time.
    pub is_saturated: bool,
    /// The same for each region that has a healthy peer which is not catching up.
    pub are_saturated: [bool; MAX_REGIONS],
}

impl LinkLoad {
    /// The worse of two, in each respect.
    #[must_use]
    pub fn worse(self, other: LinkLoad) -> LinkLoad {
        LinkLoad {
            delays: std::array::from_fn(|region| self.delays[region].max(other.delays[region])),
            needed: self.needed.max(other.needed),
            is_bulk_late: self.is_bulk_late || other.is_bulk_late,
            is_coming_back: self.is_coming_back || other.is_coming_back,
            is_saturated: self.is_saturated || other.is_saturated,
            are_saturated: std::array::from_fn(|region| {
                self.are_saturated[region] || other.are_saturated[region]
            }),
        }
    }
}

impl Env {
    pub fn link_load(&self, now: Instant) -> LinkLoad {
        let (mut delays, mut is_late) = ([None; MAX_REGIONS], [None; MAX_REGIONS]);
        let mut are_saturated = [false; MAX_REGIONS];
        for (peer, link) in self.links.all.iter().filter(|(_, link)| link.is_reachable(now)) {
            are_saturated[peer.region.index()] |=
                link.health().is_some_and(|it| it.is_saturated && !it.is_behind) && self.is_healthy(peer);
            keep_least(&mut delays[peer.region.index()], link.pressure.delay());
            keep_least(&mut is_late[peer.region.index()], now < link.pressure.lags_until);
        }
        let [prompt, late] = [false, true].map(|late| is_late.iter().filter(|&&it| it == Some(late)).count());
        let needed = self.quorum().majority() - 1;
        let is_saturated = self.links.is_saturated;
        LinkLoad {
            delays,
            needed,
            is_bulk_late: prompt < needed && prompt + late >= needed,
            is_coming_back: self.backlog.is_coming_back,
            is_saturated,
            are_saturated,
        }
    }

    /// How long a read waits for evidence before it has an empty entry chosen, if that is `usual` while the cores have room.
    /// Otherwise the evidence is probably in a queue, and each entry would lengthen that queue at every replica.
    /// Script: late/short_cores_make_a_read_wait_longer_before_it_fences
    pub fn wait_before_fence(&self, usual: Duration) -> Duration {
        usual + LONGER_BEFORE_FENCE * u32::from(self.are_cores_short())
    }

    /// How long to wait before asking again, if that is `usual` while the links have room.
    pub fn patience(&self, usual: Duration) -> Duration {
        if self.links.state.is_full() || self.is_squeezed() { usual * PATIENCE_WHILE_FULL } else { usual }
    }
}

fn keep_least<T: Ord + Copy>(least: &mut Option<T>, value: T) {
    *least = Some(least.map_or(value, |least| least.min(value)));
}
