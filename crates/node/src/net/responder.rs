//! The answering side of [`calls`](super::calls).

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::frame::{Connection, Inbox, Outbox, decode};
use crate::request::Miss;

/// The id of no call. It is echoed at once.
pub const PING: u64 = 0;
const LONGEST_PATIENCE: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub id: u64,
    /// What is left of the caller's deadline.
    pub patience: Duration,
}

/// The way back to one caller.
pub struct Responder {
    outbox: Arc<Outbox>,
    id: u64,
    pub deadline: Instant,
    /// The bytes of the question.
    pub size: usize,
}

impl Responder {
    pub fn send<A: Serialize>(self, answer: Result<A, Miss>) {
        self.outbox.send(&(self.id, answer));
    }
}

/// Serves one connection until it ends. `answer` must not block.
pub async fn respond<Q: DeserializeOwned + 'static>(
    connection: Connection,
    answer: impl Fn(Q, Responder) + Send + 'static,
) {
    let outbox = Arc::new(Outbox::default());
    let mut tasks = JoinSet::new();
    tasks.spawn(listen(connection.inbox, outbox.clone(), answer));
    tasks.spawn(async move { outbox.pump(connection.writer).await });
    tasks.join_next().await;
}

async fn listen<Q: DeserializeOwned>(
    mut inbox: Inbox,
    outbox: Arc<Outbox>,
    answer: impl Fn(Q, Responder),
) -> io::Result<()> {
    loop {
        inbox.fill().await?;
        let (now, mut whole) = (Instant::now(), false);
        while let Some(frame) = inbox.pop()? {
            whole = true;
            let (Header { id, patience }, question) =
                postcard::take_from_bytes(&frame).map_err(io::Error::other)?;
            if id == PING {
                outbox.send(&PING);
                continue;
            }
            let deadline = now + patience.min(LONGEST_PATIENCE);
            answer(decode(question)?, Responder { outbox: outbox.clone(), id, deadline, size: frame.len() });
        }
        // The caller's pings are stuck behind the large question that is still arriving.
        if !whole {
            outbox.send(&PING);
        }
    }
}
