//! Ending a connection from outside the tasks that use it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use tokio::io::{AsyncRead, ReadBuf};

/// Once it is tripped, reading from its connection fails, and whoever reads then closes the connection.
#[derive(Default)]
pub struct Tripwire {
    is_tripped: AtomicBool,
    reader: AtomicWaker,
}

impl Tripwire {
    /// Makes the read that is waiting fail, and every later one.
    pub fn trip(&self) {
        self.is_tripped.store(true, SeqCst);
        self.reader.wake();
    }
}

/// The reading half of a connection, behind a [`Tripwire`].
pub struct Guarded<R>(pub R, pub Arc<Tripwire>);

impl<R: AsyncRead + Unpin> AsyncRead for Guarded<R> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.1.reader.register(cx.waker());
        if self.1.is_tripped.load(SeqCst) {
            return Poll::Ready(Err(io::Error::other("the peer has been retired, or has a new process")));
        }
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}
