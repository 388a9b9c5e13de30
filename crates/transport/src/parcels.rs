//! Messages that one thread has read, and that another will decode.
//!
//! The reader never waits for that thread, since its connection brings the messages of others too.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// With so many bytes waiting, the next parcel is dropped, and the session ends.
const MAX_BACKLOG: usize = 64 << 20;
const LENGTH: usize = size_of::<u32>();

/// Successive frames of one stream, whose checksums have been checked.
#[derive(Default)]
pub struct Parcel {
    /// Each frame follows its length.
    bytes: Vec<u8>,
    count: u64,
    /// The number in the stream that follows its last message.
    end: u64,
}

impl Parcel {
    /// Appends a frame.
    pub fn add(&mut self, frame: &[u8]) {
        self.bytes.extend_from_slice(&(frame.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(frame);
        self.count += 1;
    }

    /// Whether it has no frame.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Takes all of it, and leaves room for as much again.
    #[must_use]
    pub fn take(&mut self) -> Parcel {
        let bytes = Vec::with_capacity(self.bytes.len().min(4 << 10));
        std::mem::replace(self, Parcel { bytes, ..Parcel::default() })
    }

    /// The frames of a parcel that has been posted, each with its number in the stream.
    pub fn frames(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut rest = &self.bytes[..];
        (1..=self.count).rev().map_while(move |left| {
            let (length, after) = rest.split_first_chunk::<LENGTH>()?;
            let frame;
            (frame, rest) = after.split_at(u32::from_le_bytes(*length) as usize);
            Some((self.end.wrapping_sub(left), frame))
        })
    }
}

/// The parcels that wait for one session's thread.
#[derive(Default)]
pub struct Parcels {
    queue: Mutex<Queue>,
    posted: Notify,
}

#[derive(Default)]
struct Queue {
    parcels: VecDeque<Parcel>,
    bytes: usize,
    has_overflowed: bool,
}

impl Parcels {
    /// Queues a parcel, after which the stream goes on with message number `end`.
    pub fn post(&self, end: u64, parcel: Parcel) {
        let mut queue = self.queue.lock();
        if queue.has_overflowed || queue.bytes > MAX_BACKLOG {
            *queue = Queue { has_overflowed: true, ..Queue::default() };
        } else {
            queue.bytes += parcel.bytes.capacity();
            queue.parcels.push_back(Parcel { end, ..parcel });
        }
        drop(queue);
        self.posted.notify_one();
    }

    /// Waits for parcels, and takes the first ones, until it has `enough` bytes.
    pub async fn take(&self, enough: usize) -> io::Result<Vec<Parcel>> {
        loop {
            {
                let Queue { parcels, bytes, has_overflowed } = &mut *self.queue.lock();
                if *has_overflowed {
                    return Err(io::Error::other("this node's worker does not keep up"));
                }
                let (mut taken, before) = (Vec::new(), *bytes);
                while let Some(parcel) = parcels.pop_front_if(|_| before - *bytes < enough) {
                    *bytes -= parcel.bytes.capacity();
                    taken.push(parcel);
                }
                if !taken.is_empty() {
                    return Ok(taken);
                }
            }
            self.posted.notified().await;
        }
    }

    /// The bytes that wait.
    pub fn backlog(&self) -> usize {
        self.queue.lock().bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(frames: &[&[u8]]) -> Parcel {
        let mut parcel = Parcel::default();
        frames.iter().for_each(|frame| parcel.add(frame));
        parcel
    }

    #[tokio::test]
    async fn frames_keep_their_numbers_and_come_in_turns() {
        let parcels = Parcels::default();
        parcels.post(7, parcel(&[b"five", b""]));
        parcels.post(21, parcel(&[b"twenty"]));
        for expected in [&[(5, &b"five"[..]), (6, b"")][..], &[(20, b"twenty")]] {
            let taken = parcels.take(1).await.unwrap();
            assert_eq!(Vec::from_iter(taken.iter().flat_map(Parcel::frames)), expected);
        }
        assert_eq!(parcels.backlog(), 0);
    }

    #[tokio::test]
    async fn a_thread_that_is_stuck_loses_its_session_and_holds_no_memory() {
        let (parcels, page) = (Parcels::default(), vec![0; 1 << 20]);
        for end in 1..100 {
            parcels.post(end, parcel(&[&page]));
            assert!(parcels.backlog() < MAX_BACKLOG + 3 * page.len());
        }
        assert!(parcels.take(1).await.is_err());
        assert_eq!(parcels.backlog(), 0);
    }
}
