//! A socket that takes requests a few at a time, and none while it cannot get rid of its answers.
//!
//! Without this a client that only ever writes would keep a thread to itself, and make us hold a
//! refusal for each of its requests.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frames::Frames;

/// Bytes after which a connection deals with what it has read before it reads on.
const RATION: usize = 8 << 10;
/// A connection that cannot catch up reads one ration more in each round, up to this many. Otherwise its
/// backlog would stay in the socket, where it grows to seconds while the node sees no queue.
const MAX_RATIONS: usize = 8;
/// A connection that is not trusted has its ration halved, up to so many times, while its rounds take longer than
/// `SHORT_ROUND`. A ration of tiny frames costs a hundred times what a ration of one large request does.
const MAX_HALVINGS: usize = 4;
const SHORT_ROUND: Duration = Duration::from_micros(100);
/// A stranger's round also ends after so many frames of HTTP/2. Each may leave a stream and a refusal that nobody is
/// charged for, and 8 KiB hold 900 of them.
const STRANGERS_FRAMES: usize = 48;

/// What a connection has read in this round. Its task starts each round afresh.
#[derive(Default)]
pub struct Ration {
    read: AtomicUsize,
    frames: AtomicUsize,
    is_a_strangers: AtomicBool,
    /// How many rounds in a row have ended with more to read.
    behind: AtomicUsize,
    halvings: AtomicUsize,
    is_drained: AtomicBool,
}

impl Ration {
    pub fn begin(&self, may_grow: bool) {
        let behind = if may_grow && self.is_over() { self.behind.load(Relaxed) + 1 } else { 0 };
        self.behind.store(behind.min(MAX_RATIONS - 1), Relaxed);
        if !self.is_cut_short() {
            self.read.store(0, Relaxed);
        }
        self.frames.store(0, Relaxed);
    }

    /// Says whether [`STRANGERS_FRAMES`] applies from now on.
    pub fn limit_frames(&self, is_a_strangers: bool) {
        self.is_a_strangers.store(is_a_strangers, Relaxed);
    }

    /// How many frames have begun in this round.
    pub fn frames(&self) -> usize {
        self.frames.load(Relaxed)
    }

    fn frames_left(&self) -> Option<usize> {
        self.is_a_strangers.load(Relaxed).then(|| STRANGERS_FRAMES.saturating_sub(self.frames()))
    }

    /// Sizes the ration of a connection by what its last round `took`. It is called before [`Ration::begin`].
    pub fn fit(&self, is_trusted: bool, took: Duration) {
        let halvings = self.halvings.load(Relaxed);
        let halvings = match self.is_over() {
            _ if is_trusted => 0,
            true if took > SHORT_ROUND => halvings + 1,
            true if took < SHORT_ROUND / 2 => halvings.saturating_sub(1),
            _ => halvings,
        };
        self.halvings.store(halvings.min(MAX_HALVINGS), Relaxed);
    }

    /// The bytes that may be read in this round.
    pub fn size(&self) -> usize {
        (RATION * (1 + self.behind.load(Relaxed))) >> self.halvings.load(Relaxed)
    }

    /// Whether the last read that was let through found nothing.
    pub fn is_drained(&self) -> bool {
        self.is_drained.load(Relaxed)
    }

    /// The ration is used up, so more requests are probably waiting.
    pub fn is_over(&self) -> bool {
        self.read.load(Relaxed) >= self.size()
    }

    /// The round has read all the frames that it may, and leaves the rest of its ration to the next.
    pub fn is_cut_short(&self) -> bool {
        self.frames_left() == Some(0) && !self.is_over()
    }
}

pub struct Backpressure<'a, S> {
    socket: S,
    ration: &'a Ration,
    clogged: bool,
    /// It is `None` over HTTP/1.1.
    frames: Option<Frames>,
}

impl<'a, S> Backpressure<'a, S> {
    pub fn new(socket: S, ration: &'a Ration) -> Self {
        Backpressure { socket, ration, clogged: false, frames: None }
    }

    /// For a connection of HTTP/2, of which nothing has been read yet.
    pub fn counting_frames(socket: S, ration: &'a Ration) -> Self {
        Backpressure { frames: Some(Frames::from_start()), ..Backpressure::new(socket, ration) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Backpressure<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.clogged {
            // One task both reads and writes, and the write that is stuck will wake it.
            return Poll::Pending;
        }
        if self.ration.is_over() || self.ration.is_cut_short() {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = into.filled().len();
        let by_bytes = Some(self.ration.size()).filter(|&size| size < RATION);
        let by_frames =
            self.frames.as_ref().zip(self.ration.frames_left()).map(|(it, left)| it.room_for(left));
        let size = by_bytes.into_iter().chain(by_frames).min();
        let read = if let Some(size) = size.filter(|&size| size < into.remaining()) {
            let mut part = ReadBuf::new(into.initialize_unfilled_to(size));
            let read = Pin::new(&mut self.socket).poll_read(cx, &mut part);
            let filled = part.filled().len();
            into.advance(filled);
            read
        } else {
            Pin::new(&mut self.socket).poll_read(cx, into)
        };
        self.ration.read.fetch_add(into.filled().len() - before, Relaxed);
        let frames = self.frames.as_mut().map_or(0, |it| it.follow(&into.filled()[before..]));
        self.ration.frames.fetch_add(frames, Relaxed);
        self.ration.is_drained.store(read.is_pending(), Relaxed);
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Backpressure<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, pieces);
        if std::mem::replace(&mut self.clogged, written.is_pending()) && written.is_ready() {
            cx.waker().wake_by_ref();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    /// Over HTTP/1.1 the socket's owner does that, once it has seen how the client has left.
    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.frames.is_some() { Pin::new(&mut self.socket).poll_shutdown(cx) } else { self.poll_flush(cx) }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::frames::tests::conversation;

    /// How many frames each round reads, of those that have payloads of these lengths.
    fn frames_in_rounds(is_a_strangers: bool, lengths: &[usize]) -> Vec<usize> {
        let (ration, sent, mut received) = (Ration::default(), conversation(lengths), Vec::<u8>::new());
        let (mut socket, mut rounds) = (Backpressure::counting_frames(&sent[..], &ration), Vec::new());
        ration.limit_frames(is_a_strangers);
        while received != sent {
            ration.begin(false);
            let mut buffer = [0; RATION];
            while let Some(Ok(read @ 1..)) = socket.read(&mut buffer).now_or_never() {
                received.extend(&buffer[..read]);
            }
            rounds.push(ration.frames());
        }
        rounds
    }

    /// Bug 877.
    #[test]
    fn a_strangers_round_reads_few_frames_but_a_whole_ration_of_a_large_request() {
        assert_eq!(frames_in_rounds(true, &[0; 3 * STRANGERS_FRAMES]), [STRANGERS_FRAMES; 3]);
        assert_eq!(frames_in_rounds(false, &[0; 3 * STRANGERS_FRAMES]), [3 * STRANGERS_FRAMES]);
        let [strangers, clients] = [true, false].map(|it| frames_in_rounds(it, &[16 << 10; 100]).len());
        assert!(strangers <= clients, "{strangers} rounds against {clients}");
    }

    #[tokio::test]
    async fn requests_wait_until_the_client_takes_its_answers() {
        let (ours, mut client) = duplex(1);
        let ration = Ration::default();
        let mut ours = Backpressure::new(ours, &ration);
        client.write_u8(7).await.unwrap();
        assert!(ours.write_all(&[1, 2]).now_or_never().is_none());
        assert!(ours.read_u8().now_or_never().is_none());
        client.read_u8().await.unwrap();
        ours.write_u8(2).await.unwrap();
        assert_eq!(ours.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_stranger_whose_rounds_are_long_is_read_in_smaller_rations_until_they_are_short() {
        let ration = Ration::default();
        let mut flood = Backpressure::new(tokio::io::repeat(0), &ration);
        let mut round = async |is_trusted, took| {
            ration.fit(is_trusted, took);
            ration.begin(false);
            flood.read(&mut [0; RATION]).await.unwrap()
        };
        for expected in [8192, 4096, 2048, 1024, 512, 512] {
            assert_eq!(round(false, 2 * SHORT_ROUND).await, expected);
        }
        assert_eq!(round(false, Duration::ZERO).await, 1024);
        assert_eq!(round(true, 2 * SHORT_ROUND).await, RATION);
    }

    #[tokio::test]
    async fn a_flood_is_read_a_turn_at_a_time_and_the_turns_grow_only_so_far() {
        let ration = Ration::default();
        let mut flood = Backpressure::new(tokio::io::repeat(0), &ration);
        for rations in (1..=MAX_RATIONS).chain([MAX_RATIONS]) {
            ration.begin(true);
            flood.read_exact(&mut vec![0; rations * RATION]).await.unwrap();
            assert!(flood.read_u8().now_or_never().is_none());
        }
    }
}
