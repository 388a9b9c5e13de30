//! How much a link may be given that its node has not been seen to read. It is told the time, and does no I/O.
//!
//! What has been sent cannot be taken back. If a link's queue grew to a call's whole life, it would carry only calls that have
//! expired, and their retries would keep it so. Calls beyond the window wait in the gateway instead, where they can still be
//! given up or sent elsewhere. See journal/network/send-only-on-credit.md.
//!
//! A node reads in order, so any reply shows that it has read every earlier request. Each ping thereby measures the link's
//! *rate*: what was unread ahead of it, in the time that it took. The window is what that rate carries in the *target* time.
//!
//! A ping also waits for the threads at both ends, if those are short of time. That *hold-up* is no queue, and a smaller window
//! would not shorten it. So it does not make a ping late, and the window has room for what comes meanwhile.
//!
//! Neither a longer path nor the node's lag is believed while the node says that a queue stands before it.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_protocol::Instant;

/// The target is two round trips of the path and so much more, up to a third of a call's life.
const QUEUE: Duration = Duration::from_millis(75);
const LONGEST_TARGET: Duration = quorate_route::WRITE_LIFE.checked_div(3).expect("it is not zero");
/// A call counts as so many bytes beside its own, for its answer and for its node's time.
const CALL_BYTES: f64 = 1024.0;
/// The window never closes further.
const LEAST_BYTES: f64 = 4.0 * CALL_BYTES;
const NEXT_TO_NOTHING: f64 = 2.0 * LEAST_BYTES;
/// A link that is not limited may be given so much at once. All links may share one narrow way.
const BURST_BYTES: f64 = 64.0 * CALL_BYTES;
/// A quicker ping proves no higher rate. That bounds how fast the window grows on a short path.
const SHORTEST_PROOF: Duration = Duration::from_millis(10);
/// With each ping, so much is kept of a rate that is no longer used, and of the window if pings keep coming late.
const KEPT: f64 = 0.85;

pub struct Window {
    /// The number of each call that may be unread, and what it counts as.
    unread: VecDeque<(u64, f64)>,
    used: f64,
    size: f64,
    ping: Option<Ping>,
    /// When the last pong came, and what the node has read since.
    read: (Instant, f64),
    /// When the last ping was sent that has met no queue.
    pub unhindered: Instant,
    /// The round trip without a queue.
    path: Duration,
    target: Duration,
    /// The longest recent hold-up.
    held: Duration,
    /// The rate, and how many pings in a row have been late.
    rate: f64,
    late_pings: i32,
    /// Whether a ping has been late, and calls have been waiting ever since.
    pub is_limited: bool,
    /// Whether any call waits for nothing but this window.
    pub holds_calls: bool,
}

/// A ping that has not been answered.
struct Ping {
    sent: Instant,
    /// What was unread then.
    ahead: f64,
    /// For how long since then the link has been [silent](Window::note_silence).
    silence: Duration,
    /// For how long since then the gateway has been held up.
    held: Duration,
}

impl Default for Window {
    fn default() -> Window {
        let (unread, used, ping, read, unhindered, held, rate, late_pings, is_limited, holds_calls) =
            Default::default();
        let (size, path, target) = (BURST_BYTES, LONGEST_TARGET, LONGEST_TARGET);
        Window {
            unread,
            used,
            size,
            ping,
            read,
            unhindered,
            path,
            target,
            held,
            rate,
            late_pings,
            is_limited,
            holds_calls,
        }
    }
}

impl Window {
    /// For a further link to the same node. Its first ping would otherwise take any queue for its path.
    pub fn share_path_of(&mut self, other: &Window) {
        (self.path, self.target) = (other.path, other.target);
    }

    pub fn is_open(&self) -> bool {
        self.used < self.size
    }

    /// The round trip without a queue, if the link is limited, and has enough unread to be making one.
    pub fn path_if_queueing(&self) -> Option<Duration> {
        (self.is_limited && self.used > NEXT_TO_NOTHING).then_some(self.path)
    }

    /// Whether the link is given more than it carries. Either calls wait for it, or its last bytes, which were `heard` then,
    /// have come far ahead of a pong.
    pub fn is_narrow(&self, heard: Instant) -> bool {
        (self.is_limited && self.holds_calls)
            || self.ping.as_ref().is_some_and(|ping| heard.since(ping.sent) > 3 * self.target + ping.held)
    }

    pub fn note_call(&mut self, number: u64, bytes: usize) {
        self.unread.push_back((number, CALL_BYTES + bytes as f64));
        self.used += CALL_BYTES + bytes as f64;
    }

    pub fn note_reply(&mut self, number: u64) {
        while let Some((_, bytes)) = self.unread.pop_front_if(|it| it.0 <= number) {
            (self.used, self.read.1) = (self.used - bytes, self.read.1 + bytes);
        }
    }

    pub fn note_ping(&mut self, now: Instant) {
        self.ping = Some(Ping { sent: now, ahead: self.used, silence: Duration::ZERO, held: Duration::ZERO });
    }

    /// Takes in that the link has brought nothing for so long, and not because other links have taken its turn.
    pub fn note_silence(&mut self, span: Duration) {
        self.ping.iter_mut().for_each(|ping| ping.silence += span);
    }

    /// Takes in that the gateway has been held up from the time at which it was `due` to run until now.
    pub fn note_hold_up(&mut self, due: Instant, now: Instant) {
        self.ping.iter_mut().for_each(|ping| ping.held += now.since(due.max(ping.sent)));
    }

    /// Takes in the answer to the last ping, which `took` so long, at a node whose thread has this `lag`. No more than
    /// `longest_path` of that is put down to the path.
    pub fn note_pong(&mut self, now: Instant, took: Duration, lag: Duration, longest_path: Duration) {
        let (ahead, silence, held) =
            self.ping.take().map_or_else(Default::default, |it| (it.ahead, it.silence, it.held));
        let round_trip = took.saturating_sub(held + lag);
        self.held = (took - round_trip).max(self.held.mul_f64(KEPT)).min(LONGEST_TARGET);
        let (since, read) = std::mem::replace(&mut self.read, (now, 0.0));
        // A narrow link keeps bringing bytes, but a path becomes longer only by a silence. If that was missed, the window closes
        // until a ping has next to nothing ahead of it.
        self.path = round_trip.min(match self.is_limited {
            false => self.path.max(longest_path.min(self.path + silence)),
            true if ahead > NEXT_TO_NOTHING => longest_path.min(self.path),
            true => longest_path,
        });
        if round_trip < self.path + QUEUE / 2 {
            self.unhindered = now - took;
        }
        let has_lengthened = self.path + (took - round_trip) > self.target;
        self.target = LONGEST_TARGET.min(2 * self.path + QUEUE);
        let per_second = |bytes: f64, time: Duration| bytes / time.max(SHORTEST_PROOF).as_secs_f64();
        let (shown, is_late) = (per_second(ahead, took), round_trip > self.target);
        self.rate = match self.is_limited {
            // Answers differ in size, so a single ping would make the window swing between a long queue and an idle link.
            true => {
                let weight = round_trip.max(self.target / 3).div_duration_f64(3 * self.target).min(1.0);
                self.rate + (shown - self.rate) * weight
            }
            false if is_late => shown,
            false => shown.max(per_second(read, now.since(since))).max(self.rate * KEPT),
        };
        self.late_pings = if is_late { self.late_pings + 1 } else { 0 };
        self.is_limited = is_late || (self.is_limited && self.holds_calls && !has_lengthened);
        let carried = self.rate * (self.target + 2 * self.held).as_secs_f64();
        self.size = match self.is_limited {
            true => LEAST_BYTES.max(carried * KEPT.powi(self.late_pings)),
            // On a long path, the target alone would only double it with each ping.
            false => BURST_BYTES.max(2.0 * carried),
        };
    }

    /// For how many more calls of the usual size it has room.
    pub fn room(&self) -> usize {
        let usual = CALL_BYTES.max(self.used / self.unread.len().max(1) as f64);
        ((self.size - self.used) / usual).ceil() as usize
    }
}
