//! How much may be fetched from one peer at a time, in groups and in pages of summaries, so that catching up takes only
//! what its link has to spare.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;
use crate::job::REPLY_BYTES;
use crate::pressure::Pressure;

const MIN_BYTES: usize = 16 << 10;
pub(crate) const MAX_BYTES: usize = 16 * REPLY_BYTES;
/// A window is asked for in so many pieces. One reply of its whole size would delay the votes by a round trip, and leave no
/// standing queue to show for it.
const PIECES: usize = 4;
/// A window doubles in each round trip once it has not been cut for this long, and until then grows more slowly. A queue shows
/// only some round trips after it has begun.
const BOLD_AFTER: Duration = Duration::from_secs(8);
/// A reply is late after this long, and the three round trips that the largest takes on an idle link.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Fetching may delay the link's votes by this much. It is less than what makes commits give way.
pub(crate) const MAX_DELAY: Duration = Duration::from_millis(25);
/// Commits give way well before full cores delay a link by this much, so a longer queue is the link's own (bug 2590).
const LONG_QUEUE: Duration = Duration::from_millis(150);
/// Where nothing is spare, the pause after a reply is this many times as long as the reply took, and the votes are delayed.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// What is known of the way from a peer.
#[derive(Clone, Copy)]
pub(crate) struct Way {
    round_trip: Duration,
    /// As in [`Pressure`].
    delay: Duration,
    last_delay: Duration,
    is_of_cores: bool,
}

impl Way {
    /// It is taken to have the `shared` delay at least.
    pub fn of(pressure: &Pressure, round_trip: Duration, shared: Duration) -> Way {
        let delay = pressure.delay().max(shared);
        Way {
            round_trip,
            delay,
            last_delay: pressure.last_delay().max(shared),
            is_of_cores: pressure.is_of_cores && delay <= LONG_QUEUE,
        }
    }
}

/// A reply that has arrived.
#[derive(Clone, Copy)]
pub(crate) struct Reply {
    /// When it was asked for.
    pub sent: Instant,
    pub bytes: usize,
    /// At most so many bytes were under way, with these.
    pub among: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct FetchWindow {
    bytes: usize,
    /// When each of the fetches in flight was sent, and how many bytes it is expected to bring.
    sent: VecDeque<(Instant, usize)>,
    /// Replies to fetches from before this time say nothing of the window as it is now.
    cut: Option<Instant>,
    not_before: Instant,
    /// The part of the link's delay that these fetches have not caused, and when the last reply came.
    other_delay: (Duration, Instant),
    /// The link's delay at that reply.
    last_delay: Option<Duration>,
}

impl Default for FetchWindow {
    fn default() -> FetchWindow {
        let (sent, cut, not_before, other_delay, last_delay) = Default::default();
        // Every partition begins with every peer at once, and nothing is known yet of the link that they share.
        FetchWindow { bytes: MIN_BYTES, sent, cut, not_before, other_delay, last_delay }
    }
}

impl FetchWindow {
    pub fn in_flight(&self) -> usize {
        self.sent.len()
    }

    /// Stops waiting for the fetches in flight, and returns how many bytes they were expected to bring.
    pub fn forget(&mut self) -> usize {
        self.sent.drain(..).map(|(_, bytes)| bytes).sum()
    }

    fn expected(&self) -> usize {
        self.sent.iter().map(|(_, bytes)| bytes).sum()
    }

    /// How many bytes one fetch should ask for.
    pub fn piece(&self) -> usize {
        (self.bytes / PIECES).clamp(MIN_BYTES, REPLY_BYTES)
    }

    /// How many bytes may be under way. `is_idle` says that the caller has none.
    pub fn room(&mut self, now: Instant, way: Way, is_idle: bool) -> usize {
        if now < self.not_before {
            return 0;
        }
        if is_idle && self.sent.is_empty() && now.since(self.other_delay.1) > 2 * way.round_trip {
            // A longer path stays as it is. A queue of others' bytes does not, and catching up must not add to it.
            let is_path = self.last_delay.is_none_or(|last| last.abs_diff(way.delay) < MAX_DELAY / 2);
            self.other_delay = (if is_path { way.delay } else { self.other_delay.0 }, now);
        }
        self.bytes
    }

    /// Whether one more fetch may be sent.
    pub fn has_room(&mut self, now: Instant, way: Way) -> bool {
        self.expected() < self.room(now, way, true)
    }

    /// Counts a fetch that is expected to bring so many bytes, and returns the size at which its reply must end.
    pub fn begin(&mut self, now: Instant, expected: usize) -> usize {
        self.sent.push_back((now, expected));
        self.bytes
    }

    /// Counts a fetch's reply of so many bytes, and returns how many were expected. `is_room_needed` says that clients are
    /// waiting for the links.
    pub fn end(&mut self, now: Instant, way: Way, bytes: usize, is_room_needed: bool) -> usize {
        let Some((sent, expected)) = self.sent.pop_front() else { return 0 };
        self.adjust(now, way, Reply { sent, bytes, among: bytes + self.expected() }, is_room_needed);
        expected
    }

    pub fn adjust(
        &mut self,
        now: Instant,
        way: Way,
        Reply { sent, bytes, among }: Reply,
        is_room_needed: bool,
    ) {
        let (took, delay) = (now.since(sent), way.delay);
        (self.other_delay, self.last_delay) = ((self.other_delay.0.min(delay), now), Some(delay));
        // A pause would not relieve the cores. It keeps this replica's work on the peers that stand in for it.
        let is_room_needed = is_room_needed && !way.is_of_cores;
        let of_others = if way.is_of_cores { way.last_delay } else { self.other_delay.0 };
        let is_in_the_way = is_room_needed || delay > of_others + MAX_DELAY;
        let is_late = bytes >= MIN_BYTES && took > LATE_AFTER + 3 * way.round_trip;
        if !is_in_the_way && !is_late {
            let may_grow = among >= self.bytes / 2 && way.last_delay <= of_others + MAX_DELAY / 2;
            let boldness = self.cut.map_or(1.0, |cut| now.since(cut).div_duration_f64(BOLD_AFTER).min(1.0));
            let growth = if may_grow { (bytes as f64 * boldness) as usize } else { 0 };
            self.bytes = (self.bytes + growth).min(MAX_BYTES);
        } else if Some(sent) >= self.cut {
            (self.bytes, self.cut) = ((self.bytes.min(among) / 2).max(MIN_BYTES), Some(now));
        }
        if is_room_needed || (is_in_the_way && self.bytes == MIN_BYTES) {
            self.not_before = now + ((took + delay) * PAUSE_FACTOR).min(MAX_PAUSE);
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
        let link = Way::of(&pressure, Duration::from_millis(round_trip), Duration::ZERO);
        for now in 0..60_000 {
            while let Some((sent, _, bytes)) = replies.pop_front_if(|(_, due, _)| *due <= now) {
                window.end(Instant(now * 1000), link, bytes, is_room_needed);
                (total, longest) = (total + bytes, longest.max(if sent > 30_000 { now - sent } else { 0 }));
            }
            while window.has_room(Instant(now * 1000), link) {
                let bytes = window.piece();
                window.begin(Instant(now * 1000), bytes);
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

    #[test]
    fn only_a_long_delay_makes_a_pause_while_the_cores_are_short() {
        let goes_on = [(false, 200), (true, 200), (true, 400)].map(|(is_of_cores, trip)| {
            let (mut window, mut pressure) = (FetchWindow::default(), Pressure::default());
            pressure.is_of_cores = is_of_cores;
            for (period, millis) in (0..).zip([60, trip, trip, trip]) {
                pressure.observe(Instant(period * 50_000), Duration::from_millis(millis), false);
            }
            let (now, link) =
                (Instant(400_000), Way::of(&pressure, Duration::from_millis(60), Duration::ZERO));
            window.begin(Instant(200_000), MIN_BYTES);
            window.end(now, link, MIN_BYTES, true);
            window.has_room(now, link)
        });
        assert_eq!(goes_on, [false, true, false]);
    }

    /// As two partitions with four peers each do, on 20 Mbit/s.
    #[test]
    fn windows_that_share_a_narrow_link_do_not_make_it_look_full() {
        let (bytes_per_milli, round_trip) = (2500, 60);
        let (mut windows, mut pressure) = (vec![FetchWindow::default(); 8], Pressure::default());
        let (mut arriving, mut busy_until, mut total, mut longest) = (VecDeque::new(), 0, 0, 0);
        let (at, span) = (|millis: u64| Instant(millis * 1000), Duration::from_millis);
        for now in 0..60_000 {
            while let Some((sent, _, reply)) = arriving.pop_front_if(|(_, due, _)| *due <= now) {
                if let Some::<(usize, _)>((index, bytes)) = reply {
                    total += windows[index].end(
                        at(now),
                        Way::of(&pressure, span(round_trip), span(0)),
                        bytes,
                        false,
                    );
                } else {
                    pressure.observe(at(sent), span(now - sent), false);
                    longest = longest.max(if sent > 3000 { now - sent - round_trip } else { 0 });
                }
            }
            arriving.extend((now % 50 == 0).then_some((now, busy_until.max(now) + round_trip, None)));
            for (index, window) in windows.iter_mut().enumerate() {
                while window.has_room(at(now), Way::of(&pressure, span(round_trip), span(0))) {
                    let bytes = window.piece();
                    window.begin(at(now), bytes);
                    busy_until = busy_until.max(now) + (bytes as u64).div_ceil(bytes_per_milli);
                    arriving.push_back((now, busy_until + round_trip, Some((index, bytes))));
                }
            }
        }
        let used = total as f64 / (60_000 * bytes_per_milli) as f64;
        assert!(used > 0.7 && longest < 60, "{used} {longest}");
    }
}
