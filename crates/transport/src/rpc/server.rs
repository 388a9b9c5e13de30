//! The answering side of calls.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::ReadStamp;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::frame::{Connection, Inbox, Outbox, decode};
use crate::uptime::{Clocks, uptime};

/// The id of no call. It is echoed at once.
pub const PING: u64 = 0;
/// The same, but it is never sent unasked. So its echo has a reading of the clock from after it was sent.
pub const TIMED_PING: u64 = u64::MAX;
const MAX_TIME_LEFT: Duration = Duration::from_secs(3600);

/// A larger answer waits until the connection's backlog is short, so that small ones never wait behind many.
const LARGE_ANSWER: usize = 64 << 10;
const SHORT_BACKLOG: usize = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// An answer counts against a limit of the whole node while it waits, and a caller that is dark or frozen never gives its
/// call up. So it waits only this long, and for as long again no other answer on that connection waits at all.
const MAX_WAIT: Duration = Duration::from_secs(3);

/// The calls of one connection that are being answered. Removing one tells its responder that the caller has left.
type Open = Mutex<FxHashMap<u64, oneshot::Sender<()>>>;

/// Comes before each question. Without a question, it says that nobody waits for that call's answer any more.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub id: u64,
    /// What is left of the caller's deadline.
    pub time_left: Duration,
    /// For a question that must not be acted on late: its deadline on the callee's boot clock.
    pub expires: Option<quorate_protocol::Instant>,
    /// For the current reads that the question calls for.
    pub stamp: Option<ReadStamp>,
}

impl Header {
    /// The header of a ping, a cancellation, or a question that needs no answer.
    pub fn bare(id: u64) -> Header {
        Header { id, time_left: Duration::ZERO, expires: None, stamp: None }
    }
}

/// Comes before each answer, and is all of the answer to a ping.
#[derive(Serialize, Deserialize)]
pub struct AnswerHeader {
    pub id: u64,
    /// The callee's clocks, by which the caller sets [`Header::expires`].
    pub sent: Clocks,
}

impl AnswerHeader {
    fn now(id: u64) -> AnswerHeader {
        AnswerHeader { id, sent: Clocks::read() }
    }
}

/// The way back to one caller.
pub struct Responder {
    outbox: Arc<Outbox>,
    open: Weak<Open>,
    /// When an answer on this connection last found no room.
    refused: Arc<Mutex<Option<tokio::time::Instant>>>,
    abandoned: oneshot::Receiver<()>,
    id: u64,
    /// When the caller stops waiting.
    pub deadline: Instant,
    /// The same on the boot clock.
    pub expires: quorate_protocol::Instant,
    /// The bytes of the question.
    pub size: usize,
    /// With this, a read for the caller is current even if this node's clock has stood still.
    pub stamp: ReadStamp,
}

impl Responder {
    /// Sends the answer at once.
    pub fn send<A: Serialize>(self, answer: A) {
        self.outbox.send(&(AnswerHeader::now(self.id), answer));
    }

    /// Sends an answer of about `bytes`, once there is room for it, unless the caller has left by then. If the
    /// connection is too slow for that, the caller gets the `refusal` instead.
    pub async fn send_when_drained<A: Serialize>(
        mut self,
        bytes: usize,
        answer: A,
        refusal: impl FnOnce() -> A,
    ) {
        let began = tokio::time::Instant::now();
        let is_clogged = self.refused.lock().is_some_and(|at| began < at + MAX_WAIT);
        while bytes > LARGE_ANSWER && self.outbox.backlog() > SHORT_BACKLOG {
            if is_clogged || began.elapsed() >= MAX_WAIT {
                *self.refused.lock() = Some(tokio::time::Instant::now());
                return self.send(refusal());
            }
            if self.unless_abandoned(tokio::time::sleep(LOOK_EVERY)).await.is_none() {
                return;
            }
        }
        self.send(answer);
    }

    /// Drops `work` when the caller gives the call up, or its connection ends. After that, nothing may be sent.
    pub async fn unless_abandoned<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.abandoned => None,
            result = work => Some(result),
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(open) = self.open.upgrade() {
            open.lock().remove(&self.id);
        }
    }
}

/// Serves one connection until it ends. `answer` must not block.
pub async fn serve<Q: DeserializeOwned>(connection: Connection, answer: impl Fn(Q, Responder)) {
    let (outbox, mut writing) = (Arc::new(Outbox::default()), JoinSet::new());
    let listening = listen(connection.inbox, outbox.clone(), answer);
    writing.spawn(async move { outbox.pump(connection.writer).await });
    tokio::select! { _ = listening => {}, _ = writing.join_next() => {} }
}

async fn listen<Q: DeserializeOwned>(
    mut inbox: Inbox,
    outbox: Arc<Outbox>,
    answer: impl Fn(Q, Responder),
) -> io::Result<()> {
    let (open, refused) = (Arc::new(Open::default()), Arc::default());
    // This saves the first write on a connection the round trip of a ping.
    outbox.send(&AnswerHeader::now(PING));
    loop {
        inbox.fill_in_turns().await?;
        let (now, booted_for, mut whole) = (Instant::now(), uptime(), false);
        while let Some(frame) = inbox.pop()? {
            whole = true;
            let (Header { id, time_left, expires, stamp }, question) =
                postcard::take_from_bytes(&frame).map_err(io::Error::other)?;
            if id == PING || id == TIMED_PING {
                outbox.send(&AnswerHeader::now(id));
                continue;
            }
            if question.is_empty() {
                open.lock().remove(&id);
                continue;
            }
            let time_left =
                time_left.min(expires.map_or(MAX_TIME_LEFT, |at| at.since(booted_for).min(MAX_TIME_LEFT)));
            let (deadline, expires, size) = (now + time_left, booted_for + time_left, frame.len());
            let stamp = stamp.unwrap_or(ReadStamp::BARRIER);
            let (waiting, abandoned) = oneshot::channel();
            open.lock().insert(id, waiting);
            let (outbox, open, refused) = (outbox.clone(), Arc::downgrade(&open), Arc::clone(&refused));
            answer(
                decode(question)?,
                Responder { outbox, open, refused, abandoned, id, deadline, expires, size, stamp },
            );
        }
        // The caller's pings are stuck behind the large question that is still arriving.
        if !whole {
            outbox.send(&AnswerHeader::now(PING));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn work_for_another_node_stops_when_its_caller_gives_up_or_hangs_up() {
        let (ours, theirs) = tokio::io::duplex(1024);
        let [mut caller, callee] = [ours, theirs].map(|stream| {
            let (reader, writer) = tokio::io::split(stream);
            Connection::new(Box::new(reader), Box::new(writer))
        });
        let (stopped, mut has_stopped) = unbounded_channel();
        tokio::spawn(serve(callee, move |question: u8, mut responder| {
            let stopped = stopped.clone();
            tokio::spawn(async move {
                responder.unless_abandoned(std::future::pending::<()>()).await;
                stopped.send(question)
            });
        }));
        let header = |id| Header { time_left: MAX_TIME_LEFT, ..Header::bare(id) };
        caller.send(&(header(1), 11u8)).await.unwrap();
        caller.send(&(header(2), 22u8)).await.unwrap();
        caller.send(&header(2)).await.unwrap();
        assert_eq!(has_stopped.recv().await, Some(22));
        drop(caller);
        assert_eq!(has_stopped.recv().await, Some(11));
    }

    #[tokio::test]
    async fn large_answers_do_not_wait_for_ever_for_a_caller_that_has_stopped_reading() {
        let (ours, theirs) = tokio::io::duplex(1024);
        let [mut caller, callee] = [ours, theirs].map(|stream| {
            let (reader, writer) = tokio::io::split(stream);
            Connection::new(Box::new(reader), Box::new(writer))
        });
        let (ended, mut has_ended) = unbounded_channel();
        tokio::spawn(serve(callee, move |_: u8, responder| {
            let ended = ended.clone();
            tokio::spawn(async move {
                let answer = Some(bytes::Bytes::from(vec![0; SHORT_BACKLOG]));
                responder.send_when_drained(SHORT_BACKLOG, answer, || None).await;
                ended.send(())
            });
        }));
        for id in 1..=10 {
            caller.send(&(Header { time_left: MAX_TIME_LEFT, ..Header::bare(id) }, 0u8)).await.unwrap();
        }
        for _ in 1..=10 {
            tokio::time::timeout(10 * MAX_WAIT, has_ended.recv()).await.expect("an answer still waits");
        }

        caller.inbox.trust();
        caller.inbox.frame().await.unwrap();
        let mut refusals = 0;
        for _ in 1..=10 {
            let (_, answer): (AnswerHeader, Option<bytes::Bytes>) = caller.inbox.next().await.unwrap();
            refusals += usize::from(answer.is_none());
        }
        assert_eq!(refusals, 9, "the caller is told of every answer that was dropped");
    }
}
