//! The model of one direction of one TCP connection: which bytes are on their way, and when each
//! arrives. It does no I/O and is told the time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;

use super::conditions::Path;

/// Bytes sent and not yet acknowledged: Linux's default limit for a send buffer.
const WINDOW: usize = 4 << 20;
/// The payload of a packet on a network with an MTU of 1500.
const PACKET: usize = 1448;
pub const MAX_BURST: usize = 64 << 10;
/// How long one connection may hold a capped link before the next has its turn.
const TURN: Duration = Duration::from_micros(500);
/// A connection queues its next turn this early, so that the link is not idle while it wakes up.
const LOOK_AHEAD: Duration = Duration::from_millis(2);
/// What Linux adds to the round trip before it sends a lone packet again.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux doubles the timeout many more times. Stopping here lets a connection outlive any loss.
const MAX_DOUBLINGS: u32 = 4;

/// A region's capped link in one direction. Connections take short turns on it, first come first
/// served, and each queues little more than one: so they share it equally.
#[derive(Default)]
pub struct Bottleneck {
    busy_until: Mutex<Option<Instant>>,
}

impl Bottleneck {
    /// When the last of `bytes` has gone through.
    fn pass(&self, now: Instant, bytes: usize, rate: f64) -> Instant {
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(now, |busy_until| busy_until.max(now));
        *busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / rate))
    }
}

/// Bytes that were sent together. An empty one is the end of the stream.
struct Burst {
    bytes: Bytes,
    arrives: Instant,
    /// The sender has lost its last packet, and only a timeout or a later packet will reveal that.
    unnoticed_loss: bool,
    /// Times that it has been sent again.
    resent: u32,
}

pub struct Flight<'a> {
    links: [&'a Bottleneck; 2],
    /// In order: one that is late holds up all behind it, as in TCP.
    bursts: VecDeque<Burst>,
    /// When the sender hears that so many bytes arrived.
    acknowledgements: VecDeque<(Instant, usize)>,
    unacknowledged: usize,
    next_turn: Option<Instant>,
    random: fastrand::Rng,
}

impl<'a> Flight<'a> {
    pub fn new(links: [&'a Bottleneck; 2], random: fastrand::Rng) -> Self {
        let (bursts, acknowledgements) = Default::default();
        Self { links, bursts, acknowledgements, unacknowledged: 0, next_turn: None, random }
    }

    /// How many bytes may be sent now; or if none, when to ask again (never, before a delivery).
    pub fn room(&mut self, now: Instant, path: &Path) -> Result<usize, Option<Instant>> {
        while let Some((_, bytes)) = self.acknowledgements.pop_front_if(|(heard, _)| *heard <= now) {
            self.unacknowledged -= bytes;
        }
        if self.unacknowledged >= WINDOW {
            return Err(self.acknowledgements.front().map(|(heard, _)| *heard));
        }
        if self.next_turn.is_some_and(|turn| turn > now) {
            return Err(self.next_turn);
        }
        let turn = path.caps.iter().flatten().map(|rate| (rate * TURN.as_secs_f64()) as usize).min();
        let burst = turn.unwrap_or(MAX_BURST).clamp(PACKET, MAX_BURST);
        Ok(burst.min(WINDOW - self.unacknowledged))
    }

    pub fn send(&mut self, now: Instant, path: &Path, bytes: Bytes) {
        let capped = self.links.iter().zip(path.caps).filter_map(|(link, cap)| Some((link, cap?)));
        let leaves = capped.map(|(link, rate)| link.pass(now, bytes.len(), rate)).max().unwrap_or(now);
        self.next_turn = leaves.checked_sub(LOOK_AHEAD);
        // The receiver reports a hole when a later packet reaches it. That takes one round trip.
        let after_fast_resend = leaves + 3 * path.delay;
        if let Some(last) = self.bursts.back_mut().filter(|last| last.unnoticed_loss) {
            last.arrives = last.arrives.min(after_fast_resend);
        }
        let mut burst = Burst { bytes, arrives: leaves + path.delay, unnoticed_loss: false, resent: 0 };
        let packets_before_last = burst.bytes.len().saturating_sub(1) / PACKET;
        if self.loses(path, 1) {
            burst.resend_after_timeout(path);
            burst.unnoticed_loss = true;
        } else if self.loses(path, packets_before_last) {
            (burst.arrives, burst.resent) = (after_fast_resend, 1);
        }
        self.unacknowledged += burst.bytes.len();
        self.bursts.push_back(burst);
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.bursts.front().map(|burst| burst.arrives)
    }

    /// What has arrived by `now` and is not delivered yet, in order.
    pub fn arrived(&mut self, now: Instant, path: &Path) -> impl Iterator<Item = &[u8]> {
        let mut count = 0;
        while let Some(resent) = self.bursts.get(count).filter(|b| b.arrives <= now).map(|b| b.resent) {
            // The fate of a packet that was sent again is drawn late, so that a heal helps it.
            if resent > 0 && self.loses(path, 1) {
                self.bursts[count].resend_after_timeout(path);
            } else {
                (self.bursts[count].resent, self.bursts[count].unnoticed_loss) = (0, false);
                count += 1;
            }
        }
        self.bursts.iter().take(count).map(|burst| &burst.bytes[..])
    }

    /// The receiver has taken so many of the bytes that had arrived.
    pub fn delivered(&mut self, now: Instant, path: &Path, mut bytes: usize) {
        self.acknowledgements.push_back((now + path.delay, bytes));
        while let Some(burst) = self.bursts.front_mut().filter(|_| bytes > 0) {
            let taken = bytes.min(burst.bytes.len());
            burst.bytes.advance(taken);
            bytes -= taken;
            if burst.bytes.is_empty() {
                self.bursts.pop_front();
            }
        }
    }

    /// The path was cut and is open again: all that was on its way sets out anew.
    pub fn resend_all(&mut self, now: Instant, path: &Path) {
        for burst in &mut self.bursts {
            burst.arrives = burst.arrives.max(now + path.delay);
        }
    }

    /// Whether any of so many packets is lost.
    fn loses(&mut self, path: &Path, packets: usize) -> bool {
        path.loss > 0.0 && self.random.f64() >= (1.0 - path.loss).powi(packets as i32)
    }
}

impl Burst {
    fn resend_after_timeout(&mut self, path: &Path) {
        self.arrives += (2 * path.delay + RETRANSMISSION_TIMEOUT) * (1 << self.resent.min(MAX_DOUBLINGS));
        self.resent += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const CLEAR: Path = Path { open: true, delay: Duration::from_millis(30), loss: 0.0, caps: [None; 2] };
    const LOSSY: Path = Path { loss: 1.0, ..CLEAR };

    fn flight(links: &[Bottleneck; 2]) -> Flight<'_> {
        Flight::new(links.each_ref(), fastrand::Rng::with_seed(1))
    }

    /// Runs greedy senders side by side for ten seconds. Returns each one's bytes a second.
    fn throughput(connections: usize, path: &Path) -> Vec<f64> {
        let (links, start) = (Default::default(), Instant::now());
        let data = Bytes::from(vec![0; MAX_BURST]);
        let mut flights: Vec<_> = (0..connections).map(|_| (flight(&links), 0)).collect();
        for now in (0..100_000).map(|step| start + MS / 10 * step) {
            for (flight, total) in &mut flights {
                let arrived = flight.arrived(now, path).map(<[u8]>::len).sum();
                flight.delivered(now, path, arrived);
                *total += arrived;
                while let Ok(room) = flight.room(now, path) {
                    flight.send(now, path, data.slice(..room));
                }
            }
        }
        flights.iter().map(|(_, total)| *total as f64 / 10.0).collect()
    }

    #[test]
    fn a_connection_carries_one_window_each_round_trip() {
        assert!((throughput(1, &CLEAR)[0] * 0.06 / WINDOW as f64 - 1.0).abs() < 0.01);
    }

    #[test]
    fn connections_share_the_lower_cap_equally() {
        for rate in throughput(4, &Path { caps: [Some(100e6), Some(8e6)], ..CLEAR }) {
            assert!((rate / 2e6 - 1.0).abs() < 0.02, "{rate}");
        }
    }

    #[test]
    fn a_lone_lost_packet_waits_for_a_timeout_that_doubles() {
        let (links, start) = (Default::default(), Instant::now());
        let mut flight = flight(&links);
        flight.send(start, &LOSSY, "x".into());
        assert_eq!(flight.next_arrival(), Some(start + 290 * MS));
        assert_eq!(flight.arrived(start + 290 * MS, &LOSSY).count(), 0);
        assert_eq!(flight.next_arrival(), Some(start + 810 * MS));
        assert_eq!(flight.arrived(start + 810 * MS, &CLEAR).count(), 1);
    }

    #[test]
    fn a_later_packet_reveals_a_loss_and_waits_behind_it() {
        let (links, start) = (Default::default(), Instant::now());
        let mut flight = flight(&links);
        flight.send(start, &LOSSY, "x".into());
        flight.send(start + 5 * MS, &CLEAR, "y".into());
        assert_eq!(flight.arrived(start + 94 * MS, &CLEAR).count(), 0);
        assert_eq!(flight.arrived(start + 95 * MS, &CLEAR).collect::<Vec<_>>(), [b"x", b"y"]);
    }
}
