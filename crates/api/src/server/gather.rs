//! A socket that keeps what is written to it until it is told to send.
//!
//! h2 writes and flushes after each data frame of 256 bytes or more. So an answer would cost a packet of its own,
//! and its trailer another, however many answers were ready together.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Once this much is kept, a write waits until the socket has taken it.
const ENOUGH: usize = 64 << 10;
/// A buffer that has grown past this is given back.
const KEPT_BUFFER: usize = 16 << 10;

/// A socket with a buffer that is sent only on request. h2 is given a reference to it, and only one task uses it.
pub struct Gather<S>(Mutex<Inner<S>>);

struct Inner<S> {
    socket: S,
    kept: BytesMut,
}

impl<S: AsyncWrite + Unpin> Gather<S> {
    pub fn new(socket: S) -> Self {
        Gather(Mutex::new(Inner { socket, kept: BytesMut::new() }))
    }

    pub fn poll_send(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().poll_send(cx)
    }
}

impl<S: AsyncWrite + Unpin> Inner<S> {
    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.kept.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.kept))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.kept.advance(sent),
            }
        }
        if self.kept.try_reclaim(KEPT_BUFFER + 1) {
            self.kept = BytesMut::new();
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &Gather<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &Gather<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut inner = self.0.lock();
        if inner.kept.len() >= ENOUGH {
            ready!(inner.poll_send(cx))?;
        }
        let before = inner.kept.len();
        for piece in pieces {
            let room = ENOUGH - inner.kept.len();
            inner.kept.extend_from_slice(&piece[..piece.len().min(room)]);
        }
        Poll::Ready(Ok(inner.kept.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut inner = self.0.lock();
        ready!(inner.poll_send(cx))?;
        Pin::new(&mut inner.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn nothing_leaves_until_it_is_sent_and_then_all_at_once() {
        let (ours, mut client) = duplex(100);
        let (gather, mut received) = (Gather::new(ours), Vec::new());
        for piece in ["head", "body", "trailer"] {
            (&gather).write_all(piece.as_bytes()).await.unwrap();
            (&gather).flush().await.unwrap();
        }
        assert!(client.read_u8().now_or_never().is_none());
        poll_fn(|cx| gather.poll_send(cx)).await.unwrap();
        client.read_buf(&mut received).await.unwrap();
        assert_eq!(received, b"headbodytrailer");
    }

    #[tokio::test]
    async fn a_slow_client_gets_everything_and_little_is_kept_for_it() {
        let (ours, mut client) = duplex(1000);
        let (gather, mut received) = (Gather::new(ours), Vec::new());
        let sent = Vec::from_iter((0..5 * ENOUGH).map(|n| (n % 251) as u8));
        let mut socket = &gather;
        let mut write = std::pin::pin!(async {
            socket.write_all(&sent).await?;
            socket.shutdown().await
        });
        assert!((&mut write).now_or_never().is_none());
        assert!(gather.0.lock().kept.len() <= ENOUGH);
        tokio::try_join!(write, client.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
    }
}
