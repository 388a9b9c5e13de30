//! Frames: a header, then a value in postcard. All that waits is written with one system call.
//!
//! The header is the value's length, the value's checksum, and a checksum of those two, in four bytes
//! each. The header is checked by itself, because a damaged length would leave the reader waiting
//! for bytes that never come. TCP's own checksum is short, and does not cover a proxy's memory.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

const HEADER: usize = 12;
/// The largest frame that may arrive before the sender has said who it is.
const MAX_GREETING_BYTES: usize = 4 << 10;
/// The largest frame on a connection for calls.
const MAX_CALL_BYTES: usize = 64 << 20;
/// A link refuses nothing that a header can express. All of a group's undecided votes travel in one
/// message, and one that was refused would be asked for again for ever.
const MAX_MESSAGE_BYTES: usize = u32::MAX as usize - 1;
/// Bytes that may wait for one connection. A peer that is further behind is cut off.
const MAX_BACKLOG: usize = 128 << 20;
/// No frame counts for more than this, so that one alone never makes a peer look far behind.
const MAX_FRAME_WEIGHT: usize = MAX_BACKLOG / 4;
/// A buffer that a burst has grown past this is given back.
const KEPT_BUFFER: usize = 256 << 10;
const READ_SIZE: usize = 32 << 10;
/// A reader that shares its thread lets other tasks run after so many bytes.
pub const BYTES_PER_TURN: usize = 128 << 10;
/// So many bytes fill packets by themselves, and wait for no beat.
const FULL_WRITE: usize = 32 << 10;

static DAMAGED_FRAMES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Frames from other nodes that failed their checksum. Each closed its connection.";
    register_int_counter!("quorate_damaged_frames_total", help).expect("the name is used once")
});

/// The receiving half of a connection, with or without TLS.
pub type Reader = Box<dyn AsyncRead + Send + Unpin>;
/// The sending half of a connection, with or without TLS.
pub type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// Decodes the value in a frame.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub(crate) fn encode(value: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER]);
    postcard::serialize_with_flavor(value, Append(buffer)).expect("our messages serialize");
    let length = u32::try_from(buffer.len() - start - HEADER).unwrap_or(u32::MAX);
    let (header, body) = buffer[start..].split_at_mut(HEADER);
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&checksum(body));
    let of_header = checksum(&header[..8]);
    header[8..].copy_from_slice(&of_header);
}

/// Most of a message is single bytes, for each of which postcard's own adapter would go through an iterator.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => {
                // Otherwise the few bytes that follow a large value would have it copied again.
                self.0.reserve(bytes.len() + bytes.len() / 16);
                self.0.extend_from_slice(bytes)
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_le_bytes()
}

/// A connection to another node, which carries frames in both directions.
pub struct Connection {
    /// The receiving half.
    pub inbox: Inbox,
    /// The sending half. An [`Outbox`] usually writes to it.
    pub writer: Writer,
    /// The socket underneath, if this is a link's stream.
    pub socket: Option<OwnedFd>,
}

impl Connection {
    /// A connection that accepts only small frames, until its peer is known.
    pub fn new(reader: Reader, writer: Writer) -> Connection {
        // The counter is exported as zero from the first connection on.
        LazyLock::force(&DAMAGED_FRAMES);
        let inbox = Inbox { reader, buffer: BytesMut::new(), largest: MAX_GREETING_BYTES, unpaused_bytes: 0 };
        Connection { inbox, writer, socket: None }
    }

    /// The same, over both halves of one socket.
    pub fn over(socket: impl AsyncRead + AsyncWrite + Send + 'static) -> Connection {
        let (reader, writer) = tokio::io::split(socket);
        Connection::new(Box::new(reader), Box::new(writer))
    }

    /// Writes one frame at once, for handshakes.
    pub async fn send(&mut self, value: &impl Serialize) -> io::Result<()> {
        let mut buffer = Vec::new();
        encode(value, &mut buffer);
        self.writer.write_all(&buffer).await?;
        self.writer.flush().await
    }
}

/// Cuts the bytes that arrive on a connection into frames, and checks their checksums.
pub struct Inbox {
    reader: Reader,
    buffer: BytesMut,
    largest: usize,
    /// What [`Inbox::fill_in_turns`] has read since it last let other tasks run.
    unpaused_bytes: usize,
}

impl Inbox {
    /// Allows calls of full size, once the peer is known.
    pub fn trust(&mut self) {
        self.largest = MAX_CALL_BYTES;
    }

    /// Allows frames of any size, for a link that carries the protocol's messages.
    pub fn allow_messages(&mut self) {
        self.largest = MAX_MESSAGE_BYTES;
    }

    /// Gives the buffer back, if it is empty and has grown to this size.
    pub fn shrink_to(&mut self, bytes: usize) {
        if self.buffer.is_empty() && self.buffer.try_reclaim(bytes) {
            self.buffer = BytesMut::new();
        }
    }

    /// Waits for more bytes. The buffer grows with what arrives, not with what a header claims. It returns how many have come.
    pub async fn fill(&mut self) -> io::Result<usize> {
        self.shrink_to(KEPT_BUFFER);
        self.buffer.reserve(READ_SIZE.min(self.largest));
        match self.reader.read_buf(&mut self.buffer).await {
            Ok(bytes @ 1..) => Ok(bytes),
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Err(io::Error::other("the peer closed the connection")),
        }
    }

    /// Makes room for all of the frame that has begun, so that it is not copied as it grows. Its sender must be trusted
    /// with that much memory.
    pub fn expect_whole_frame(&mut self) {
        let missing = self.next_frame().map_or(0, |(length, part)| length - part.len());
        if (READ_SIZE..=self.largest).contains(&missing) {
            self.buffer.reserve(missing + READ_SIZE);
        }
    }

    /// [`Inbox::fill`], for a reader that shares its thread. While the socket keeps delivering, it lets the
    /// thread's other tasks run between reads. It returns how many bytes have come.
    pub async fn fill_in_turns(&mut self) -> io::Result<usize> {
        if self.unpaused_bytes >= BYTES_PER_TURN {
            self.unpaused_bytes = 0;
            tokio::task::yield_now().await;
        }
        let bytes = self.fill().await?;
        self.unpaused_bytes += bytes;
        Ok(bytes)
    }

    /// The length that the next frame claims, and as much of it as has arrived. Neither has been checked.
    pub fn next_frame(&self) -> Option<(usize, &[u8])> {
        let (length, rest) =
            (u32::from_le_bytes(*self.buffer.first_chunk()?) as usize, self.buffer.get(HEADER..)?);
        Some((length, &rest[..length.min(rest.len())]))
    }

    /// The next frame, if all of it has arrived. After an error the connection must be closed.
    pub fn pop(&mut self) -> io::Result<Option<Bytes>> {
        let Some(length) = self.checked_length()? else { return Ok(None) };
        self.buffer.advance(HEADER);
        Ok(Some(self.buffer.split_to(length).freeze()))
    }

    /// The value in that frame, decoded where it lies.
    pub fn pop_decoded<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.pop_with(decode)
    }

    /// What `read` makes of that frame where it lies.
    pub fn pop_with<T>(&mut self, read: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<Option<T>> {
        let Some(length) = self.checked_length()? else { return Ok(None) };
        let value = read(&self.buffer[HEADER..HEADER + length]).map(Some);
        self.buffer.advance(HEADER + length);
        value
    }

    /// The length of the next frame's value, once all of it has arrived and has passed its checksums.
    fn checked_length(&self) -> io::Result<Option<usize>> {
        let Some(length) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        let header = self.buffer.first_chunk::<HEADER>();
        if header.is_some_and(|header| header[8..] != checksum(&header[..8])) {
            return Err(self.damaged());
        }
        if length > self.largest {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is too long"));
        }
        let Some(body) = self.buffer.get(HEADER..HEADER + length) else { return Ok(None) };
        if self.buffer[4..8] != checksum(body) {
            return Err(self.damaged());
        }
        Ok(Some(length))
    }

    /// Garbage from a caller that has not said who it is tells nothing about the network, and is not counted.
    fn damaged(&self) -> io::Error {
        if self.largest > MAX_GREETING_BYTES {
            DAMAGED_FRAMES.inc();
            tracing::warn!("a frame from another node was damaged on its way, so its connection is closed");
        }
        io::Error::new(io::ErrorKind::InvalidData, "a frame failed its checksum")
    }

    /// Waits for the next whole frame.
    pub async fn frame(&mut self) -> io::Result<Bytes> {
        loop {
            match self.pop()? {
                Some(frame) => return Ok(frame),
                None => _ = self.fill().await?,
            }
        }
    }

    /// Waits for the next whole frame, and decodes it.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode(&self.frame().await?)
    }
}

/// Frames on their way to one connection. Senders never wait.
#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Frames>,
    /// Queued, or being written. Past the limit it never falls, so that no later frame hides a loss.
    backlog: AtomicUsize,
    ready: Notify,
    /// Notified when a [`FULL_WRITE`] has gathered.
    filled: Notify,
}

#[derive(Default)]
struct Frames {
    bytes: Vec<u8>,
    /// Their share of the backlog.
    weight: usize,
    /// Whether the pump has been told of them.
    is_due: bool,
    /// See [`Outbox::set_beat`].
    beat: Duration,
}

impl Outbox {
    /// Queues a value as one frame. After an overflow it is dropped, and [`Outbox::pump`] ends the connection.
    pub fn send(&self, value: &impl Serialize) {
        self.add(true, |bytes| encode(value, bytes));
    }

    /// Queues the frame that `write` appends. One that is not urgent leaves with the next that is.
    pub(crate) fn add(&self, is_urgent: bool, write: impl FnOnce(&mut Vec<u8>)) {
        let mut queue = self.queue.lock();
        if self.overflowed() {
            return;
        }
        let before = queue.bytes.len();
        write(&mut queue.bytes);
        let weight = (queue.bytes.len() - before).min(MAX_FRAME_WEIGHT);
        queue.weight += weight;
        self.backlog.fetch_add(weight, Relaxed);
        if is_urgent && !std::mem::replace(&mut queue.is_due, true) {
            self.ready.notify_one();
        }
        if before < FULL_WRITE && queue.bytes.len() >= FULL_WRITE {
            self.filled.notify_waiters();
        }
    }

    /// From now on it writes at most once in this time, so that more frames share each packet. What follows a longer silence
    /// leaves at once. See journal/speed/calls-and-votes-share-packets.md.
    pub fn set_beat(&self, beat: Duration) {
        self.queue.lock().beat = beat;
    }

    /// The time that was last set so.
    pub fn beat(&self) -> Duration {
        self.queue.lock().beat
    }

    /// The bytes that are queued or being written.
    pub fn backlog(&self) -> usize {
        self.backlog.load(Relaxed)
    }

    /// Whether the peer has fallen so far behind that its connection must be closed.
    pub fn overflowed(&self) -> bool {
        self.backlog() > MAX_BACKLOG
    }

    /// Writes until something goes wrong. It runs after the tasks that were ready when it was woken, so it
    /// sends all that those have added at once.
    pub async fn pump(&self, writer: Writer) -> io::Result<()> {
        self.pump_keeping(writer, KEPT_BUFFER).await
    }

    /// The same, with buffers that keep at most so many bytes between writes.
    pub async fn pump_keeping(&self, mut writer: Writer, kept: usize) -> io::Result<()> {
        let (mut writing, mut next_beat, mut is_busy) = (Frames::default(), None, false);
        loop {
            // While every beat has frames, only the beat wakes it, and not also the first of them.
            is_busy = is_busy && self.wait_for(next_beat).await && self.queue.lock().is_due;
            self.ready.notified().await;
            is_busy |= self.wait_for(next_beat).await;
            {
                let queue = &mut *self.queue.lock();
                writing.beat = queue.beat;
                std::mem::swap(&mut writing, queue);
            }
            next_beat = (!writing.beat.is_zero()).then(|| Instant::now() + writing.beat);
            writer.write_all(&writing.bytes).await?;
            writer.flush().await?;
            let lower = |backlog| (backlog <= MAX_BACKLOG).then(|| backlog - writing.weight);
            if self.backlog.fetch_update(Relaxed, Relaxed, lower).is_err() {
                return Err(io::Error::other("too much was waiting to be sent"));
            }
            (writing.weight, writing.is_due) = (0, false);
            writing.bytes.clear();
            writing.bytes.shrink_to(kept);
        }
    }

    /// Waits for a beat, or until a [`FULL_WRITE`] has gathered. Returns whether that beat was still to come.
    async fn wait_for(&self, beat: Option<Instant>) -> bool {
        let Some(beat) = beat.filter(|&beat| Instant::now() < beat) else { return false };
        let filled = self.filled.notified();
        if self.queue.lock().bytes.len() < FULL_WRITE {
            _ = timeout_at(beat, filled).await;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pipe() -> (Writer, Inbox) {
        let (near, far) = tokio::io::duplex(7);
        (Box::new(near), Connection::new(Box::new(far), Box::new(tokio::io::sink())).inbox)
    }

    #[tokio::test]
    async fn frames_arrive_whole_and_in_order_however_they_are_cut() {
        let (writer, mut inbox) = pipe();
        let outbox = Outbox::default();
        (0..100).for_each(|length| outbox.send(&"x".repeat(length)));
        let read = async {
            for length in 0..100 {
                assert_eq!(inbox.next::<String>().await.unwrap().len(), length);
            }
        };
        tokio::select! { () = read => {}, end = outbox.pump(writer) => panic!("{end:?}") }
    }

    #[test]
    fn frames_wait_for_a_beat_unless_they_follow_a_silence_or_fill_packets() {
        let arrivals = quorate_virtual_time::run(0, async || {
            let ((writer, mut inbox), outbox, began) = (pipe(), Outbox::default(), Instant::now());
            inbox.trust();
            outbox.set_beat(Duration::from_millis(5));
            let sending = async {
                for (millis, bytes) in [(0, 1), (1, 1), (2, 1), (20, 1), (21, 1), (22, FULL_WRITE)] {
                    tokio::time::sleep_until(began + Duration::from_millis(millis)).await;
                    outbox.send(&"x".repeat(bytes));
                }
                std::future::pending().await
            };
            let receiving = async {
                let mut arrivals = [0; 6];
                for arrival in &mut arrivals {
                    inbox.frame().await.unwrap();
                    *arrival = began.elapsed().as_millis();
                }
                arrivals
            };
            tokio::select! { it = receiving => it, never = sending => never, end = outbox.pump(writer) => panic!("{end:?}") }
        });
        assert_eq!(arrivals, [0, 5, 5, 20, 22, 22]);
    }

    #[tokio::test]
    async fn a_stranger_cannot_claim_a_large_frame() {
        let (mut writer, mut inbox) = pipe();
        writer.write_all(b"GET /").await.unwrap();
        assert_eq!(inbox.frame().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[tokio::test]
    async fn a_link_carries_a_message_that_is_larger_than_any_backlog() {
        let (near, far) = tokio::io::duplex(1 << 20);
        let mut inbox = Connection::new(Box::new(far), Box::new(tokio::io::sink())).inbox;
        inbox.allow_messages();
        let outbox = Outbox::default();
        outbox.send(&Bytes::from(vec![0; MAX_BACKLOG + 1]));
        outbox.send(&"next");
        let read = async {
            assert!(inbox.frame().await.unwrap().len() > MAX_BACKLOG);
            assert_eq!(inbox.next::<String>().await.unwrap(), "next");
        };
        tokio::select! { () = read => {}, end = outbox.pump(Box::new(near)) => panic!("{end:?}") }
    }

    #[tokio::test]
    async fn an_overflow_ends_the_connection_instead_of_leaving_a_hole() {
        let outbox = Outbox::default();
        let page = Bytes::from(vec![0; 1 << 20]);
        (0..200).for_each(|_| outbox.send(&page));
        assert!(outbox.backlog() < MAX_BACKLOG + 2 * page.len());
        assert!(outbox.pump(Box::new(tokio::io::sink())).await.is_err());
        assert!(outbox.overflowed());
    }

    #[test]
    fn every_flipped_bit_is_noticed_at_once_and_counted() {
        let mut frame = Vec::new();
        encode(&"a vote on its way", &mut frame);
        let counted = DAMAGED_FRAMES.get();
        for bit in 0..frame.len() * 8 {
            let (_, mut inbox) = pipe();
            inbox.allow_messages();
            inbox.buffer.extend_from_slice(&frame);
            inbox.buffer[bit / 8] ^= 1 << (bit % 8);
            assert!(inbox.pop().is_err(), "bit {bit}");
        }
        assert!(DAMAGED_FRAMES.get() >= counted + frame.len() as u64 * 8);
    }
}
