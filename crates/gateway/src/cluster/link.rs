//! One connection to one worker of a node. The requests of one turn of the event loop, or of one beat, leave in one write.

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use quorate_call::wire::{self, Head, Reply, Request};
use quorate_protocol::Instant;
use quorate_trace::Wait;
use quorate_transport::frame::{Connection, Inbox, Outbox};
use quorate_transport::uptime;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::credit::{Credits, Flow, Seniority};
use super::window::Window;

/// A link that has this much waiting to be sent takes no more calls.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
const NEVER: Instant = Instant(u64::MAX);

#[derive(Default)]
pub struct Link {
    pub outbox: Outbox,
    waiting: RefCell<FxHashMap<u64, Waiting>>,
    last_number: Cell<u64>,
    /// When any bytes last came.
    pub heard: Cell<Instant>,
    /// When it was last given a call.
    pub used: Cell<Instant>,
    /// How many calls it has been given since its beat was last set.
    pub calls: Cell<u32>,
    pub window: RefCell<Window>,
    pub credits: RefCell<Credits>,
    /// The token that the node judges its requests by.
    pub token: RefCell<Option<String>>,
    must_close: Notify,
    is_closed: Cell<bool>,
}

/// A request that its asker has not let go.
struct Waiting {
    reply: Option<Reply>,
    asker: Waker,
    /// When the asker wants to be roused without a reply. It is `None` once it has been.
    rouse_at: Option<Instant>,
    is_patient: bool,
    /// Whose credit it has, and since when.
    credit: Option<(Flow, Instant)>,
}

/// A call's place among those that wait for a link. Dropping it gives that up.
struct Queued<'a>(&'a Link, Flow, Seniority);

/// Ends with the reply to a request, or with `None` if the link has broken. Dropping it earlier cancels the request.
pub struct Asked {
    link: Rc<Link>,
    number: u64,
}

impl Link {
    /// Carries requests and replies until the connection breaks or is closed, and returns why. It rouses all
    /// askers whenever the cluster has `changed`.
    pub async fn carry(&self, Connection { inbox, writer, .. }: Connection, changed: &Notify) -> String {
        let rousing = async {
            loop {
                changed.notified().await;
                self.rouse(NEVER);
            }
        };
        let ended = tokio::select! {
            biased;
            ended = self.outbox.pump(writer) => ended,
            ended = self.receive(inbox) => ended,
            never = rousing => never,
            () = self.must_close.notified() => Ok(()),
        };
        self.is_closed.set(true);
        self.credits.borrow_mut().dismiss();
        self.waiting.borrow().values().for_each(|it| it.asker.wake_by_ref());
        ended.map_or_else(|error| error.to_string(), |()| "it does not answer".into())
    }

    async fn receive(&self, mut inbox: Inbox) -> io::Result<()> {
        inbox.trust();
        loop {
            inbox.expect_whole_frame();
            // Each answer ends a call, so reading all that have come cannot keep the thread for long.
            inbox.fill().await?;
            let now = uptime();
            self.heard.set(now);
            while let Some((number, reply)) = inbox.pop_decoded()? {
                if number <= self.last_number.get() {
                    self.window.borrow_mut().note_reply(number);
                }
                if let Some(waiting) = self.waiting.borrow_mut().get_mut(&number) {
                    if let Some((flow, sent)) = waiting.credit.take() {
                        self.credits.borrow_mut().note_answer(
                            flow,
                            wait_for_admission(&reply),
                            now.since(sent),
                        );
                    }
                    waiting.reply = Some(reply);
                    waiting.asker.wake_by_ref();
                }
            }
            self.serve(now);
        }
    }

    /// Wakes as many calls as both the window and their credit allow.
    pub fn serve(&self, now: Instant) {
        let (window, credits) = (&mut *self.window.borrow_mut(), &mut *self.credits.borrow_mut());
        window.holds_calls = credits.serve(now, window.room(), window.is_limited && window.holds_calls);
    }

    /// Waits behind the older calls of a flow. Returns whether the call has its turn, or else should choose a node again.
    pub async fn wait(&self, flow: Flow, seniority: Seniority) -> bool {
        let (turn, _queued) =
            (self.credits.borrow_mut().join(flow, seniority), Queued(self, flow, seniority));
        turn.await.is_ok()
    }

    /// Wakes the askers that want to look around by then. That spares each call a timer of its own.
    pub fn rouse(&self, by: Instant) {
        for waiting in self.waiting.borrow_mut().values_mut() {
            waiting.rouse_at.take_if(|at| *at <= by).inspect(|_| waiting.asker.wake_by_ref());
        }
    }

    pub fn close(&self) {
        self.must_close.notify_one();
    }

    pub fn has_room(&self) -> bool {
        self.outbox.backlog() < MAX_BACKLOG_BYTES
    }

    /// Whether any request waits for a reply that should come soon.
    pub fn is_awaited(&self) -> bool {
        self.waiting.borrow().values().any(|it| !it.is_patient)
    }

    /// Sends a request. The `project` is needed only if it is large.
    pub fn ask(self: &Rc<Self>, project: &str, request: &Request) -> Asked {
        let number = self.last_number.get() + 1;
        self.last_number.set(number);
        if !self.is_closed.get() {
            let waiting = Waiting {
                reply: None,
                asker: Waker::noop().clone(),
                rouse_at: Some(NEVER),
                is_patient: false,
                credit: None,
            };
            self.waiting.borrow_mut().insert(number, waiting);
            let head = Head { number, project: project.into() };
            match request {
                Request::Ping => self.outbox.send(&(head, request, self.outbox.beat())),
                _ => self.outbox.send(&(head, request)),
            }
            if let Request::Call { order, .. } = request {
                self.window.borrow_mut().note_call(number, order.size());
                self.calls.update(|calls| calls + 1);
            }
        }
        Asked { link: self.clone(), number }
    }

    /// Sends a small request that wants no reply.
    pub fn tell(&self, request: &Request) {
        self.outbox.send(&(Head::of(wire::UNANSWERED), request));
    }
}

/// A warm read has no account of its time, and has not waited. Nodes of version 13 give none at all, and so refuse calls themselves.
fn wait_for_admission(reply: &Reply) -> Duration {
    let spent = if let Reply::Answer(answer) = reply { answer.spent } else { None };
    Duration::from_micros(spent.map_or(0, |it| it[Wait::Queue]))
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.credits.borrow_mut().leave(self.1, self.2);
    }
}

impl Asked {
    /// For a call that has been sent `now`, and has some of this flow's credit until it ends.
    pub fn on_credit(self, flow: Option<Flow>, now: Instant) -> Asked {
        if let Some((flow, waiting)) = flow.zip(self.link.waiting.borrow_mut().get_mut(&self.number)) {
            waiting.credit = Some((flow, now));
            self.link.credits.borrow_mut().note_call(flow);
        }
        self
    }

    /// For a request that waits for news. It is no reason to ping the node more often than an idle one.
    pub fn patiently(self) -> Asked {
        self.link.waiting.borrow_mut().entry(self.number).and_modify(|it| it.is_patient = true);
        self
    }

    /// Whether its asker has been roused since it last called this. If not, it will be at that time.
    pub fn is_roused(&self, at: Instant) -> bool {
        self.link
            .waiting
            .borrow_mut()
            .get_mut(&self.number)
            .is_none_or(|it| it.rouse_at.replace(at).is_none())
    }
}

impl Future for Asked {
    type Output = Option<Reply>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Reply>> {
        let mut all = self.link.waiting.borrow_mut();
        match all.get_mut(&self.number) {
            Some(waiting) if waiting.reply.is_none() && !self.link.is_closed.get() => {
                waiting.asker.clone_from(cx.waker());
                Poll::Pending
            }
            _ => Poll::Ready(all.remove(&self.number).and_then(|it| it.reply)),
        }
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if let Some(Waiting { reply: None, credit, .. }) = self.link.waiting.borrow_mut().remove(&self.number)
        {
            credit.inspect(|&(flow, _)| self.link.credits.borrow_mut().note_cancelled(flow));
            self.link.outbox.send(&(Head::of(self.number), Request::Cancel));
        }
    }
}
