//! The answering side of calls.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::frame::{Connection, Inbox, Outbox, decode};
use crate::uptime;

/// The id of no call. It is echoed at once.
pub const PING: u64 = 0;
const MAX_TIME_LEFT: Duration = Duration::from_secs(3600);

/// A larger answer waits until the connection's backlog is short, so that small ones never wait behind many.
const LARGE_ANSWER: usize = 64 << 10;
const SHORT_BACKLOG: usize = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(5);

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
}

impl Header {
    /// The header of a ping, a cancellation, or a question that needs no answer.
    pub fn bare(id: u64) -> Header {
        Header { id, time_left: Duration::ZERO, expires: None }
    }
}

/// Comes before each answer, and is all of the answer to a ping.
#[derive(Serialize, Deserialize)]
pub struct AnswerHeader {
    pub id: u64,
    /// The callee's boot clock, by which the caller sets [`Header::expires`].
    pub sent: quorate_protocol::Instant,
}

impl AnswerHeader {
    fn now(id: u64) -> AnswerHeader {
        AnswerHeader { id, sent: uptime() }
    }
}

/// The way back to one caller.
pub struct Responder {
    outbox: Arc<Outbox>,
    open: Weak<Open>,
    abandoned: oneshot::Receiver<()>,
    id: u64,
    /// When the caller stops waiting.
    pub deadline: Instant,
    /// The same on the boot clock.
    pub expires: quorate_protocol::Instant,
    /// The bytes of the question.
    pub size: usize,
}

impl Responder {
    /// Sends the answer at once.
    pub fn send<A: Serialize>(self, answer: A) {
        self.outbox.send(&(AnswerHeader::now(self.id), answer));
    }

    /// Sends an answer of about `bytes`, once there is room for it, unless the caller has left by then.
    pub async fn send_when_drained<A: Serialize>(mut self, bytes: usize, answer: A) {
        while bytes > LARGE_ANSWER && self.outbox.backlog() > SHORT_BACKLOG {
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
    let open = Arc::new(Open::default());
    // This saves the first write on a connection the round trip of a ping.
    outbox.send(&AnswerHeader::now(PING));
    loop {
        inbox.fill_in_turns().await?;
        let (now, booted_for, mut whole) = (Instant::now(), uptime(), false);
        while let Some(frame) = inbox.pop()? {
            whole = true;
            let (Header { id, time_left, expires }, question) =
                postcard::take_from_bytes(&frame).map_err(io::Error::other)?;
            if id == PING {
                outbox.send(&AnswerHeader::now(PING));
                continue;
            }
            if question.is_empty() {
                open.lock().remove(&id);
                continue;
            }
            let time_left =
                time_left.min(expires.map_or(MAX_TIME_LEFT, |at| at.since(booted_for).min(MAX_TIME_LEFT)));
            let (deadline, expires, size) = (now + time_left, booted_for + time_left, frame.len());
            let (waiting, abandoned) = oneshot::channel();
            open.lock().insert(id, waiting);
            let (outbox, open) = (outbox.clone(), Arc::downgrade(&open));
            answer(decode(question)?, Responder { outbox, open, abandoned, id, deadline, expires, size });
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
        let header = |id| Header { id, time_left: MAX_TIME_LEFT, expires: None };
        caller.send(&(header(1), 11u8)).await.unwrap();
        caller.send(&(header(2), 22u8)).await.unwrap();
        caller.send(&header(2)).await.unwrap();
        assert_eq!(has_stopped.recv().await, Some(22));
        drop(caller);
        assert_eq!(has_stopped.recv().await, Some(11));
    }
}
