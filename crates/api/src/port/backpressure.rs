//! A socket that takes no more requests while it cannot get rid of its answers.
//!
//! Without this a client that only ever writes would make us keep a refusal for each of its requests.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub struct Backpressure<S> {
    socket: S,
    clogged: bool,
}

impl<S: Unpin> Backpressure<S> {
    pub fn new(socket: S) -> Backpressure<S> {
        Backpressure { socket, clogged: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Backpressure<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // One task both reads and writes, and the write that is stuck will wake it.
        if self.clogged { Poll::Pending } else { Pin::new(&mut self.socket).poll_read(cx, into) }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Backpressure<S> {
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

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn requests_wait_until_the_client_takes_its_answers() {
        let (ours, mut client) = duplex(1);
        let mut ours = Backpressure::new(ours);
        client.write_u8(7).await.unwrap();
        assert!(ours.write_all(&[1, 2]).now_or_never().is_none());
        assert!(ours.read_u8().now_or_never().is_none());
        client.read_u8().await.unwrap();
        ours.write_u8(2).await.unwrap();
        assert_eq!(ours.read_u8().await.unwrap(), 7);
    }
}
