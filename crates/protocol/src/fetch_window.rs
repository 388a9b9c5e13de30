//! How much may be fetched from one peer at a time, so that catching up takes only what its link has to spare.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;
use crate::job::REPLY_BYTES;
use crate::pressure::Pressure;

const MIN_BYTES: usize = 64 << 10;
pub(crate) const MAX_BYTES: usize = 16 * REPLY_BYTES;
/// A reply is late after this long, and the three round trips that the largest takes on an idle link.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Fetching may delay the link's votes by this much. It is less than what makes commits give way.
const MAX_DELAY: Duration = Duration::from_millis(40);
/// Where nothing is spare, the pause after a reply is this many times as long as the reply took.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(8);

#[derive(Clone, Debug)]
pub(crate) struct FetchWindow {
    bytes: usize,
    /// When each of the fetches in flight was sent.
    sent: VecDeque<Instant>,
    /// Replies to fetches from before this time say nothing of the window as it is now.
    cut: Instant,
    not_before: Instant,
    /// The part of the link's delay that these fetches have not caused, and when the last reply came.
    other_delay: (Duration, Instant),
}

impl Default for FetchWindow {
    fn default() -> FetchWindow {
        let (sent, cut, not_before, other_delay) = Default::default();
        // Every partition begins with every peer at once, and nothing is known yet of the link that they share.
        FetchWindow { bytes: MIN_BYTES, sent, cut, not_before, other_delay }
    }
}

impl FetchWindow {
    pub fn in_flight(&self) -> usize {
        self.sent.len()
    }

    /// Stops waiting for the fetches in flight, and returns how many they were.
    pub fn forget(&mut self) -> usize {
        std::mem::take(&mut self.sent).len()
    }

    /// Counts one more fetch if there is room, and returns the size at which its reply must end.
    pub fn begin(&mut self, now: Instant, (pressure, round_trip): (&Pressure, Duration)) -> Option<usize> {
        if now < self.not_before || self.sent.len() >= self.bytes.div_ceil(REPLY_BYTES) {
            return None;
        }
        if self.sent.is_empty() && now.since(self.other_delay.1) > 2 * round_trip {
            self.other_delay.0 = pressure.delay();
        }
        self.sent.push_back(now);
        Some(self.bytes)
    }

    /// Counts a reply of so many bytes. `is_room_needed` says that clients are waiting for the links.
    pub fn end(
        &mut self,
        now: Instant,
        (pressure, round_trip): (&Pressure, Duration),
        bytes: usize,
        is_room_needed: bool,
    ) {
        let Some(sent) = self.sent.pop_front() else { return };
        let (took, delay) = (now.since(sent), pressure.delay());
        self.other_delay = (self.other_delay.0.min(delay), now);
        let is_in_the_way = is_room_needed || delay > self.other_delay.0 + MAX_DELAY;
        let is_late = bytes >= MIN_BYTES && took > LATE_AFTER + 3 * round_trip;
        if !is_in_the_way && !is_late {
            self.bytes = (self.bytes + bytes).min(MAX_BYTES);
        } else if sent >= self.cut {
            (self.bytes, self.cut) =
                ((self.bytes.min(bytes * (self.sent.len() + 1)) / 2).max(MIN_BYTES), now);
        }
        if is_room_needed || (is_in_the_way && self.bytes == MIN_BYTES) {
            self.not_before = now + (took * PAUSE_FACTOR).min(MAX_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fetches for a minute over a link of that speed. Returns the part of it that was used, and the longest wait for a
    /// reply in the second half.
    fn fetch(bytes_per_milli: u64, is_room_needed: bool) -> (f64, u64) {
        let (mut window, pressure, round_trip) = (FetchWindow::default(), Pressure::default(), 60);
        let (mut replies, mut busy_until, mut total, mut longest) = (VecDeque::new(), 0, 0, 0);
        let link = (&pressure, Duration::from_millis(round_trip));
        for now in 0..60_000 {
            while let Some((sent, _, bytes)) = replies.pop_front_if(|(_, due, _)| *due <= now) {
                window.end(Instant(now * 1000), link, bytes, is_room_needed);
                (total, longest) = (total + bytes, longest.max(if sent > 30_000 { now - sent } else { 0 }));
            }
            while let Some(bytes) = window.begin(Instant(now * 1000), link).map(|it| it.min(REPLY_BYTES)) {
                busy_until = busy_until.max(now) + bytes as u64 / bytes_per_milli;
                replies.push_back((now, busy_until + round_trip, bytes));
            }
        }
        (total as f64 / (60_000 * bytes_per_milli) as f64, longest)
    }

    #[test]
    fn catching_up_fills_a_link_without_a_long_queue_unless_clients_need_it() {
        for bytes_per_milli in [250, 5000, 125_000] {
            let (used, longest) = fetch(bytes_per_milli, false);
            assert!(used > 0.8 && longest < 2000, "{bytes_per_milli}: {used} {longest}");
            let (used, _) = fetch(bytes_per_milli, true);
            assert!(used > 0.0 && used < 0.3, "{bytes_per_milli}: {used}");
        }
    }
}
