//! The part of HTTP/2 that a client needs for unary gRPC calls, on one thread.
//!
//! With a general library, HTTP/2 took half of the load generator's CPU (`journal/testing/a-cheaper-load-generator.md`).
//! `streams` holds the protocol's state and does no I/O. This file connects it to a socket.

mod frame;
mod headers;
mod streams;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{sleep, timeout};
use tonic::Status;

pub use headers::{Method, Origin};
pub use streams::Request;
use streams::Streams;

/// The most that is read before the callers get to check their answers, which are then still in the
/// processor's cache. The largest frame must fit.
const READ_BUFFER_BYTES: usize = 2 * frame::MAX_PAYLOAD;

/// A handle on one connection, through which calls are made.
#[derive(Clone)]
pub struct Connection(Rc<RefCell<Streams>>);

impl Connection {
    /// Waits for the server's settings. The connection then works for as long as the returned future is polled.
    /// That future ends when the connection does, or when a ping has had no answer for `silence`.
    pub async fn open<S: AsyncRead + AsyncWrite + Unpin>(
        socket: S,
        origin: Origin,
        silence: Duration,
    ) -> Result<(Connection, impl Future<Output = ()> + use<S>)> {
        let connection = Connection(Rc::new(RefCell::new(Streams::new(origin))));
        let input = vec![0; READ_BUFFER_BYTES].into();
        let mut driver = Driver { socket, streams: connection.0.clone(), input, filled: 0, written: 0 };
        poll_fn(|cx| match driver.poll(cx) {
            Poll::Pending if connection.0.borrow().has_settings() => Poll::Ready(Ok(())),
            other => other,
        })
        .await?;
        Ok((connection, driver.run(silence)))
    }

    /// Whether a new call may be made. It may not once the server has begun to close the connection.
    pub fn takes_calls(&self) -> bool {
        self.0.borrow().takes_calls()
    }

    /// Makes a call, and returns the message of its answer. Dropping the future cancels the call.
    pub async fn call(&self, request: Request) -> Result<Bytes, Status> {
        let id = self.0.borrow_mut().begin(request)?;
        let cancellation = Cancellation { streams: &self.0, id };
        let answer = poll_fn(|cx| self.0.borrow_mut().poll_answer(id, cx)).await;
        std::mem::forget(cancellation);
        answer
    }
}

/// Cancels a call when it is dropped.
struct Cancellation<'a> {
    streams: &'a RefCell<Streams>,
    id: u32,
}

impl Drop for Cancellation<'_> {
    fn drop(&mut self) {
        self.streams.borrow_mut().cancel(self.id);
    }
}

/// Moves bytes between the socket and the streams.
struct Driver<S> {
    socket: S,
    streams: Rc<RefCell<Streams>>,
    /// Its first `filled` bytes are the beginning of a frame.
    input: Box<[u8]>,
    filled: usize,
    /// How much of the streams' output the socket has taken.
    written: usize,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Driver<S> {
    async fn run(mut self, silence: Duration) {
        let streams = self.streams.clone();
        let mut silent = pin!(async {
            loop {
                streams.borrow_mut().ping();
                if timeout(silence, poll_fn(|_| streams.borrow().poll_pong())).await.is_err() {
                    return format!("a ping had no answer for {silence:?}");
                }
                sleep(silence / 3).await;
            }
        });
        let why = poll_fn(|cx| match self.poll(cx) {
            Poll::Ready(Ok(())) => Poll::Ready("the connection takes no more calls".into()),
            Poll::Ready(Err(error)) => Poll::Ready(error.to_string()),
            Poll::Pending => silent.as_mut().poll(cx),
        });
        let why = why.await;
        streams.borrow_mut().close(&why);
    }

    /// Ready once the connection has ended.
    fn poll(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        // Reading comes first, so that answers that have arrived count even if writing then fails.
        if self.poll_read(cx)?.is_ready() {
            cx.waker().wake_by_ref();
        }
        ready!(self.poll_write(cx))?;
        if self.streams.borrow().has_ended() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        let mut buffer = ReadBuf::new(&mut self.input[self.filled..]);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer))?;
        Poll::Ready(match buffer.filled().len() {
            0 => Err(anyhow!("the node closed the connection")),
            read => self.take_frames(self.filled + read),
        })
    }

    fn take_frames(&mut self, length: usize) -> Result<()> {
        let used = self.streams.borrow_mut().receive(&self.input[..length])?;
        self.input.copy_within(used..length, 0);
        self.filled = length - used;
        Ok(())
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<()>> {
        let mut streams = self.streams.borrow_mut();
        loop {
            if self.written == streams.output().len() {
                self.written = 0;
                streams.refill_output(cx);
                if streams.output().is_empty() {
                    return Pin::new(&mut self.socket).poll_flush(cx).map_err(Into::into);
                }
            }
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &streams.output()[self.written..]))? {
                0 => return Poll::Ready(Err(anyhow!("the socket takes no more"))),
                written => self.written += written,
            }
        }
    }
}
