//! One connection to one worker of a node. The requests of one turn of the event loop leave in one write.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use quorate_api::wire::{self, Head, Reply, Request};
use quorate_protocol::Instant;
use quorate_transport::frame::{self, Connection, Inbox, Outbox};
use quorate_transport::uptime;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};

/// A link that has this much waiting to be sent takes no more calls.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Link {
    outbox: Outbox,
    waiting: RefCell<FxHashMap<u64, oneshot::Sender<Reply>>>,
    last_number: Cell<u64>,
    /// When any bytes last came.
    pub heard: Cell<Instant>,
    /// When it was last given a call.
    pub used: Cell<Instant>,
    /// The token that the node judges its requests by.
    pub token: RefCell<Option<String>>,
    must_close: Notify,
    is_closed: Cell<bool>,
}

/// Ends with the reply to a request, or with `None` if the link has broken. Dropping it earlier cancels the request.
pub struct Asked {
    link: Rc<Link>,
    number: u64,
    reply: oneshot::Receiver<Reply>,
}

impl Link {
    /// Carries requests and replies until the connection breaks or is closed, and returns why.
    pub async fn carry(&self, Connection { inbox, writer, .. }: Connection) -> String {
        let ended = tokio::select! {
            biased;
            ended = self.outbox.pump(writer) => ended,
            ended = self.receive(inbox) => ended,
            () = self.must_close.notified() => Ok(()),
        };
        self.is_closed.set(true);
        self.waiting.take();
        ended.map_or_else(|error| error.to_string(), |()| "it does not answer".into())
    }

    async fn receive(&self, mut inbox: Inbox) -> io::Result<()> {
        inbox.trust();
        loop {
            inbox.fill_in_turns().await?;
            self.heard.set(uptime());
            while let Some(frame) = inbox.pop()? {
                let (number, reply) = frame::decode(&frame)?;
                if let Some(asker) = self.waiting.borrow_mut().remove(&number) {
                    _ = asker.send(reply);
                }
            }
        }
    }

    pub fn close(&self) {
        self.must_close.notify_one();
    }

    pub fn has_room(&self) -> bool {
        self.outbox.backlog() < MAX_BACKLOG_BYTES
    }

    /// Whether any request waits for its reply.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.borrow().is_empty()
    }

    /// Sends a request. The `project` is needed only if it is large.
    pub fn ask(self: &Rc<Self>, project: &str, request: &Request) -> Asked {
        let (number, (sender, reply)) = (self.last_number.get() + 1, oneshot::channel());
        self.last_number.set(number);
        if !self.is_closed.get() {
            self.waiting.borrow_mut().insert(number, sender);
            self.outbox.send(&(Head { number, project: project.into() }, request));
        }
        Asked { link: self.clone(), number, reply }
    }

    /// Sends a small request that wants no reply.
    pub fn tell(&self, request: &Request) {
        self.outbox.send(&(Head::of(wire::UNANSWERED), request));
    }
}

impl Future for Asked {
    type Output = Option<Reply>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Reply>> {
        Pin::new(&mut self.reply).poll(cx).map(Result::ok)
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if self.link.waiting.borrow_mut().remove(&self.number).is_some() {
            self.link.outbox.send(&(Head::of(self.number), Request::Cancel));
        }
    }
}
