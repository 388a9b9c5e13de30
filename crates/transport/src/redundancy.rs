//! Getting past a lost packet without waiting for TCP to send it again.
//!
//! A busy stream that loses one packet in a hundred is nearly always waiting for one, with every
//! group's votes behind it. So while it loses packets, its latest messages are also sent over the
//! link's bulk connections, one after another. Both ends count the stream's messages, and the receiver delivers
//! each one once and in order, from wherever it came first. journal/network/lossy-links.md has the trials.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorate_protocol::Message;
use serde::{Deserialize, Serialize};

use super::socket::PathReading;

/// How often the latest messages are sent again.
pub const COPY_EVERY: Duration = Duration::from_millis(10);
/// Each message is in this many successive copies, since the connections for those stall too.
const COPIES_OF_EACH: usize = 2;
/// Copies that may wait for a gap before them to be filled. That is a second's worth.
const MAX_EARLY: usize = 100;
/// A path counts as lossy if this many of its last 32 readings show a retransmission. A single one is often a
/// retransmission that was not needed.
const LOSSY_READINGS: u32 = 3;
/// If the links have become full in spite of copies, or because of them, there are none for so many readings, which is a minute.
const FIRST_BAN: u32 = 300;

/// Successive messages of the stream.
#[derive(Serialize, Deserialize)]
pub struct Excerpt<M = Message> {
    /// How many came before them.
    first: u64,
    messages: Vec<M>,
}

impl Excerpt {
    /// The same excerpt, with each of its messages changed.
    pub fn try_map<E>(self, change: impl FnMut(Message) -> Result<Message, E>) -> Result<Excerpt, E> {
        Ok(Excerpt {
            first: self.first,
            messages: self.messages.into_iter().map(change).collect::<Result<_, E>>()?,
        })
    }
}

/// What the sender remembers of its stream.
pub struct Recent<M = Message> {
    sent: u64,
    /// The messages of the last few periods between copies. It is empty while no copies are made.
    periods: VecDeque<Vec<M>>,
}

impl<M> Default for Recent<M> {
    fn default() -> Self {
        Recent { sent: 0, periods: VecDeque::new() }
    }
}

impl<M: Clone> Recent<M> {
    /// How many messages the stream has sent.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// Takes note of a message that the stream sends.
    pub fn note(&mut self, message: &M) {
        self.sent += 1;
        if let Some(period) = self.periods.back_mut() {
            period.push(message.clone());
        }
    }

    /// Ends a period, and returns the messages to send again.
    pub fn copy(&mut self) -> Option<Excerpt<M>> {
        let messages: Vec<M> = self.periods.iter().flatten().cloned().collect();
        if self.periods.len() == COPIES_OF_EACH {
            self.periods.pop_front();
        }
        self.periods.push_back(Vec::new());
        (!messages.is_empty()).then(|| Excerpt { first: self.sent - messages.len() as u64, messages })
    }

    /// Stops remembering messages, until [`Recent::copy`] is called again.
    pub fn forget(&mut self) {
        self.periods.clear();
    }
}

/// The receiver's side. What comes out is a prefix of what was sent, whatever order it came in.
pub struct Merge<M = Message> {
    delivered: u64,
    early: BTreeMap<u64, Vec<M>>,
    due: Vec<M>,
}

impl<M> Default for Merge<M> {
    fn default() -> Self {
        Merge { delivered: 0, early: BTreeMap::new(), due: Vec::new() }
    }
}

impl<M> Merge<M> {
    /// Takes the message that had so many before it. It can be early if the stream has changed its connection.
    #[inline]
    pub fn add_original(&mut self, number: u64, message: M) {
        if number == self.delivered {
            self.due.push(message);
            self.delivered += 1;
        } else if number > self.delivered {
            self.early.insert(number, vec![message]);
        }
    }

    /// The number of the message that later ones are waiting for, if any are.
    pub fn gap(&self) -> Option<u64> {
        (!self.early.is_empty()).then_some(self.delivered)
    }

    /// Takes messages that have come over a bulk connection. They may be dropped, because their originals are still
    /// to come.
    pub fn add_copy(&mut self, Excerpt { first, messages }: Excerpt<M>) {
        if first <= self.delivered {
            self.take(first, messages);
        } else if self.early.len() < MAX_EARLY {
            self.early.insert(first, messages);
        }
    }

    /// Takes the messages that are next in order.
    pub fn drain(&mut self) -> std::vec::Drain<'_, M> {
        while let Some(copy) = self.early.first_entry().filter(|copy| *copy.key() <= self.delivered) {
            let (first, messages) = copy.remove_entry();
            self.take(first, messages);
        }
        self.due.drain(..)
    }

    fn take(&mut self, first: u64, messages: impl IntoIterator<Item = M>) {
        for message in messages.into_iter().skip((self.delivered - first) as usize) {
            self.due.push(message);
            self.delivered += 1;
        }
    }
}

/// Tells a path that loses packets from one that is full, which copies would only make worse.
#[derive(Default)]
pub struct Losses {
    resent: u32,
    /// A bit for each reading: whether anything was sent again since the one before.
    history: u32,
    shortest_round_trip: Option<Duration>,
    is_copying: bool,
    /// For how many more readings there are no copies, and for how many there were none the last time.
    banned: (u32, u32),
}

impl Losses {
    /// Takes note of a reading, and returns whether the stream should be copied now.
    pub fn call_for_copies(
        &mut self,
        PathReading { resent, round_trip }: PathReading,
        are_links_full: bool,
    ) -> bool {
        self.history = self.history << 1 | u32::from(std::mem::replace(&mut self.resent, resent) != resent);
        let shortest = self.shortest_round_trip.map_or(round_trip, |shortest| shortest.min(round_trip));
        self.shortest_round_trip = Some(shortest);
        // A bottleneck with a short buffer drops packets without any delay that the kernel could see.
        let (left, last) = self.banned;
        let next = last.saturating_mul(2).clamp(FIRST_BAN, 16 * FIRST_BAN);
        self.banned =
            if self.is_copying && are_links_full { (next, next) } else { (left.saturating_sub(1), last) };
        let has_room = round_trip < 2 * shortest && !are_links_full && self.banned.0 == 0;
        self.is_copying = self.history.count_ones() >= LOSSY_READINGS && has_room;
        self.is_copying
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn send(recent: &mut Recent<u64>, messages: std::ops::Range<u64>) -> Option<Excerpt<u64>> {
        messages.for_each(|message| recent.note(&message));
        recent.copy()
    }

    #[test]
    fn copies_carry_on_past_a_stalled_stream_and_a_stalled_copy() {
        let (mut recent, mut merge) = (Recent::default(), Merge::default());
        assert!(send(&mut recent, 0..1).is_none(), "nothing is kept until copies are wanted");
        merge.add_copy(send(&mut recent, 1..3).unwrap());
        let _stalled = send(&mut recent, 3..5);
        merge.add_copy(send(&mut recent, 5..6).unwrap());
        assert_eq!(merge.drain().len(), 0);
        merge.add_original(0, 0);
        assert!(merge.drain().eq(0..6));
        (1..7).for_each(|message| merge.add_original(message, message));
        assert!(merge.drain().eq([6]));
    }

    #[test]
    fn each_message_comes_out_once_and_in_order() {
        for seed in 0..400 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut recent, mut merge) = (Recent::default(), Merge::default());
            let (mut originals, mut copies, mut delivered) = (Vec::new(), Vec::new(), Vec::new());
            let overtaking = if seed % 2 == 0 { 1 } else { 20 };
            for _ in 0..2000 {
                match random.random_range(0..20) {
                    0..7 => {
                        originals.push(recent.sent);
                        recent.note(&{ recent.sent });
                    }
                    7..11 => copies.extend(recent.copy()),
                    11..14 if !copies.is_empty() => {
                        merge.add_copy(copies.swap_remove(random.random_range(0..copies.len())));
                    }
                    14..17 if !originals.is_empty() => {
                        let message =
                            originals.remove(random.random_range(0..originals.len().min(overtaking)));
                        merge.add_original(message, message);
                    }
                    17 => recent.forget(),
                    _ => delivered.extend(merge.drain()),
                }
                assert!(merge.early.len() <= MAX_EARLY || overtaking > 1);
            }
            originals.into_iter().for_each(|message| merge.add_original(message, message));
            delivered.extend(merge.drain());
            assert!(delivered.into_iter().eq(0..recent.sent), "seed {seed}");
        }
    }

    #[test]
    fn copies_that_have_filled_the_links_stay_away_ever_longer() {
        let (mut losses, mut resent) = (Losses::default(), 0);
        let mut read = |are_links_full| {
            resent += 1;
            losses.call_for_copies(
                PathReading { resent, round_trip: Duration::from_millis(65) },
                are_links_full,
            )
        };
        for readings in [LOSSY_READINGS, FIRST_BAN, 2 * FIRST_BAN] {
            assert_eq!((1..).find(|_| read(false)), Some(readings));
            assert!(!read(true));
        }
    }

    #[test]
    fn only_repeated_loss_on_a_path_with_room_calls_for_copies() {
        let mut losses = Losses::default();
        let mut read = |resent, ms| {
            losses.call_for_copies(PathReading { resent, round_trip: Duration::from_millis(ms) }, false)
        };
        assert_eq!([0, 9, 9, 10, 11].map(|resent| read(resent, 65)), [false, false, false, false, true]);
        assert!(!read(12, 140), "a queue has built up");
        assert!(read(13, 70));
        assert!((0..32).any(|_| !read(13, 70)));
    }
}
