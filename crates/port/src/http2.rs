//! One connection of HTTP/2. Its calls run in its own task, so a read that needs no disk and no other node
//! is answered without a hand-over, and the answers to calls that came together leave in one write.
//! journal/network/client-port.md compares this with hyper and tonic. [`quorate_http2`] has the protocol itself.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use http::{Request, Uri, Version};
use http_body::{Body, Frame, SizeHint};
use http_body_util::Either;
use quorate_call::fields::Fields;
use quorate_call::message::Message;
use quorate_call::{Changes, Method};
use quorate_http2::{Answer, Code, Connection as Wire, Event, Head, Limits, StreamId, put_field};
use quorate_protocol::Instant;
use quorate_transport::uptime;
use quorate_turn::attention::UNNOTICED;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::yield_now;
use tokio::time::timeout;
use tonic::Status;

use super::backend::{Backend, PassOf};
use super::backlog::Backlog;
use super::backpressure::{Backpressure, Ration};
use super::body::Source;
use super::connections::{Charge, RESERVED_STREAMS};
use super::delivery::{Receipt, Receipts};
use super::dispatch::{Dispatcher, failure_of, method_of};
use super::frames::PREFACE_BYTES;
use super::limits::{HANDSHAKE, MAX_HEADER_BYTES};
use super::plain::PlainRead;
use super::tasks::Tasks;
use super::{body, grpc, watch};

/// That on streams is never the limit that binds: a connection's memory is, and that refusal tells the client why.
pub const LIMITS: Limits =
    Limits { streams: 1 << 16, head_bytes: MAX_HEADER_BYTES as u32, window: body::LARGE as u32 };
/// A full round that brings fewer is reading a large request, and not a backlog. Of a ration that has been cut, one
/// call is expected for each `SMALL_CALL_BYTES`.
const MANY_CALLS: usize = 16;
const SMALL_CALL_BYTES: usize = 512;
/// A round ends at most so many more calls than it has begun. When a connection breaks, tens of thousands may be
/// ready to end, which would stop the worker for a tenth of a second.
const CALLS_ENDED_IN_A_ROUND: usize = 256;
/// A connection that has cancelled so many replies which it had left no room for finishes its calls, and takes no more.
const MAX_ABANDONED: usize = 4096;
/// Calls that cross a retired connection's `GOAWAY` are still served, since Python's client fails a refused commit.
/// A client that ignores the `GOAWAY` gets only so many, and only for so long.
const LATE_CALLS: usize = 4096;
const LATE_TIME: Duration = Duration::from_secs(2);

/// A client that answers no pings gets no more calls once it owes so many receipts.
const MAX_UNCONFIRMED: usize = 2 * LIMITS.streams as usize;

/// So much of the protocol's own frames may wait for an idle client's last receipt.
const MAX_WITHHELD_BYTES: usize = 1 << 10;

/// How a connection has ended without an error.
pub enum Ending {
    /// We have written every answer, and have closed our side.
    Finished,
    /// The client has closed its side when every answer had been written.
    Left,
    /// One of the two has given it up.
    CutShort,
}

/// What a connection that has been told to go away may still send.
struct Grace {
    calls: usize,
    until: Instant,
}

impl Grace {
    fn take_call(&mut self, now: Instant) -> bool {
        let is_left = self.calls > 0 && now < self.until;
        self.calls -= usize::from(is_left);
        is_left
    }
}

/// Serves a connection whose first bytes may have arrived when it was `opened`.
pub async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    opened: std::time::Instant,
    dispatcher: &Dispatcher<impl Backend>,
) -> io::Result<Ending> {
    let Dispatcher { arrivals, connection, credit, receipts, .. } = dispatcher;
    arrivals.offer_pings();
    let (ration, wire) = (Ration::default(), &RefCell::new(Wire::new(LIMITS)));
    let (mut socket, mut preface, mut events) =
        (Backpressure::counting_frames(socket, &ration), [0; PREFACE_BYTES], Vec::new());
    timeout(HANDSHAKE, socket.read_exact(&mut preface)).await??;
    wire.borrow_mut().receive(&preface, &mut events).map_err(breach)?;
    dispatcher.greeting.note(opened);
    let (mut calls, mut backlog, mut grace) = (Tasks::default(), Backlog::<Read>::default(), None);
    // Plain reads wait only for their backend, and have small futures.
    let mut reads = Tasks::default();
    let (mut calls_of_ration, mut most_waiting, mut abandoned, mut malformed) = (0, 0, 0, 0);
    // Whether every call has had its whole answer written.
    let mut is_idle = false;
    let ended = poll_fn(|cx| {
        if !ration.is_cut_short() {
            calls_of_ration = 0;
        }
        ration.fit(credit.is_good(), credit.last_round());
        ration.begin(credit.is_good());
        ration.limit_frames(!connection.is_proven());
        receipts.register(cx);
        let received = poll_receive(wire, &mut socket, ration.size(), &mut events, cx);
        let waited = if events.is_empty() { None } else { arrivals.waited() };
        arrivals.note_drained(ration.is_drained());
        dispatcher.is_libcurl.set(wire.borrow().is_libcurl());
        // No call goes on before the cancellations of this round have been seen.
        for event in &events {
            match *event {
                Event::Request(..) => (calls_of_ration, is_idle) = (calls_of_ration + 1, false),
                Event::Body(id) => calls.wake(id.into()),
                Event::GivenUp { id, is_cancelled } => {
                    receipts.settle(id, is_cancelled.then_some(Receipt::Cancelled))
                }
                Event::Reset(id) => {
                    calls.cancel(id.into());
                    reads.cancel(id.into());
                    receipts.settle(id, None);
                }
                Event::Abandoned => abandoned += 1,
                Event::Malformed => malformed += 1,
                Event::Pong => {
                    let Some((sent, announced)) = receipts.note_pong() else { continue };
                    arrivals.note_pong(sent);
                    announced.into_iter().for_each(|id| calls.wake(id.into()));
                }
            }
        }
        // The client's last receipts may have come together with its close.
        if let Poll::Ready(received) = received {
            if received.is_ok() && is_idle {
                return Poll::Ready(Ok(Ending::Left));
            }
            _ = poll_send(wire, receipts, &mut socket, cx);
            return Poll::Ready(received.map(|()| Ending::CutShort));
        }
        calls.poll(cx, CALLS_ENDED_IN_A_ROUND + events.len());
        reads.poll(cx, CALLS_ENDED_IN_A_ROUND + events.len());
        let mut begin = |id: StreamId, head, mut body, waited| {
            let Incoming { is_whole, aside, .. } = &mut body;
            match is_whole.then(|| dispatcher.take_plain_read(&head, aside, waited)).flatten() {
                Some(read) => reads.start(id.into(), || read_plainly(dispatcher, wire, id, read)),
                None => calls.start(id.into(), || call(dispatcher, head, body, waited)),
            }
        };
        backlog.begin_round();
        while !backlog.is_empty()
            && let now = uptime()
            && let Some((Read { head, body, arrived }, verdict)) =
                backlog.pop(now, |it| wire.borrow().is_open(it.body.id))
        {
            match verdict.map_err(failure_of(head.text(":path").unwrap_or_default())) {
                Ok(()) => begin(body.id, head, body, Some(now.since(arrived)).filter(|&it| it >= UNNOTICED)),
                Err(why) => grpc::respond(&mut wire.borrow_mut(), body.id, Err(why)),
            }
        }
        for event in events.drain(..) {
            let Event::Request(id, head) = event else { continue };
            let Some(body) = Incoming::of(wire, id) else { continue };
            if grace.as_mut().is_some_and(|it: &mut Grace| !it.take_call(uptime())) {
                wire.borrow_mut().reset(id, Code::Refused);
            } else if !backlog.take_room()
                && let Some(charge) = place_in_backlog(dispatcher, &head, &body)
            {
                let (now, timeout) = (uptime(), grpc::timeout(&head));
                backlog.push(
                    Read { head, body, arrived: now - waited.unwrap_or_default() },
                    now,
                    timeout,
                    charge,
                );
            } else {
                begin(id, head, body, waited);
            }
        }
        dispatcher.is_behind.set(!(backlog.is_empty() && ration.is_drained()));
        if !backlog.is_empty() {
            cx.waker().wake_by_ref();
        }
        events.shrink_to(RESERVED_STREAMS);
        // A proxy's connection carries other clients' calls too, so those get their answers first.
        if (connection.is_hopeless() || receipts.awaited() > MAX_UNCONFIRMED) && !connection.is_retired() {
            connection.retire();
        }
        if connection.take_request_to_end(cx) {
            receipts.is_sent_away.set(true);
            wire.borrow_mut().go_away();
        }
        connection.note_awaited_receipts(receipts.awaited() > 0);
        if connection.take_request_to_free_memory() {
            wire.borrow_mut().drop_dispensable_answers();
        }
        if grace.is_none() && (abandoned > MAX_ABANDONED || connection.is_retired()) {
            grace = Some(Grace { calls: LATE_CALLS, until: uptime() + LATE_TIME });
            wire.borrow_mut().go_away();
        }
        // Its answer shows the end of the requests that a full socket has held up at their client.
        if !receipts.awaits_a_pong() && arrivals.needs_ping() {
            receipts.ping(&mut wire.borrow_mut());
        }
        // A client that has all its answers may be closing. Any further byte would draw a reset, which hides that it has read them.
        if is_idle && receipts.awaited() > 0 && wire.borrow_mut().output().len() < MAX_WITHHELD_BYTES {
            return Poll::Pending;
        }
        is_idle = poll_send(wire, receipts, &mut socket, cx)?.is_ready() && wire.borrow().streams() == 0;
        if is_idle && wire.borrow().is_over() && receipts.awaited() == 0 {
            return Pin::new(&mut socket).poll_shutdown(cx).map_ok(|()| Ending::Finished);
        }
        wire.borrow_mut().take_drained().for_each(|id| calls.wake(id.into()));
        let is_behind =
            ration.is_over() && calls_of_ration >= MANY_CALLS.min(ration.size() / SMALL_CALL_BYTES);
        let streams = wire.borrow().streams() + malformed;
        connection.note_streams(streams);
        // Calls that wait are charged, and other streams are not. No commit has begun on a stranger's connection, so
        // none can apply twice if that is closed.
        let waiting = calls.len() + reads.len();
        most_waiting = waiting.max(most_waiting);
        let is_useless = (is_behind && waiting == 0 && connection.has_only_failed())
            || (streams > most_waiting + RESERVED_STREAMS && !connection.is_proven());
        if is_useless { Poll::Ready(Ok(Ending::CutShort)) } else { Poll::Pending }
    })
    .await;
    drop((socket, events, backlog));
    while calls.len() + reads.len() > CALLS_ENDED_IN_A_ROUND {
        calls.cancel_some(CALLS_ENDED_IN_A_ROUND);
        reads.cancel_some(CALLS_ENDED_IN_A_ROUND);
        yield_now().await;
    }
    ended
}

/// A read in the [`Backlog`].
struct Read<'a> {
    head: Head,
    body: Incoming<'a>,
    /// The earliest time at which it may have reached this machine.
    arrived: Instant,
}

/// The charge for a call's place in the backlog, if it may wait there. A commit finishes what has been begun, and so never does.
/// Admission control has queues of its own.
fn place_in_backlog(dispatcher: &Dispatcher<impl Backend>, head: &Head, body: &Incoming) -> Option<Charge> {
    let Dispatcher { backend, connection, .. } = dispatcher;
    (backend.admission().is_none() && connection.is_proven() && body.is_whole).then_some(())?;
    (grpc::is_grpc(head) && method_of(head.text(":path")?)?.reads()).then_some(())?;
    connection.clone().admit_waiting(head.size() + body.aside.len()).ok()
}

pub fn breach(code: Code) -> io::Error {
    io::Error::other(format!("the client has broken a rule of HTTP/2 ({code:?})"))
}

/// Reads all that the socket gives in this round, so many bytes at a time. It is ready if the connection has ended.
fn poll_receive(
    wire: &RefCell<Wire>,
    socket: &mut (impl AsyncRead + Unpin),
    at_a_time: usize,
    events: &mut Vec<Event>,
    cx: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    BUFFER.with_borrow_mut(|buffer| {
        buffer.resize(buffer.len().max(at_a_time), 0);
        loop {
            let mut read = ReadBuf::new(&mut buffer[..at_a_time]);
            ready!(Pin::new(&mut *socket).poll_read(cx, &mut read))?;
            match read.filled() {
                [] => return Poll::Ready(Ok(())),
                bytes => wire.borrow_mut().receive(bytes, events).map_err(breach)?,
            }
        }
    })
}

/// It is ready once all has been sent that the client's windows allow.
fn poll_send(
    wire: &RefCell<Wire>,
    receipts: &Receipts,
    socket: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    let mut wire = wire.borrow_mut();
    loop {
        receipts.ping_if_due(&mut wire);
        let output @ [_, ..] = wire.output() else { break };
        match ready!(Pin::new(&mut *socket).poll_write(cx, output))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            sent => wire.note_sent(sent),
        }
    }
    Pin::new(socket).poll_flush(cx)
}

#[allow(clippy::manual_async_fn, reason = "an `async fn` would keep a second copy of the read")]
fn read_plainly<'a, B: Backend>(
    dispatcher: &'a Dispatcher<B>,
    wire: &'a RefCell<Wire>,
    id: StreamId,
    mut read: PlainRead<PassOf<B>>,
) -> impl Future<Output = ()> + 'a {
    async move {
        let answer = dispatcher.read_plainly(&mut read).await.inspect_err(|_| dispatcher.connection.failed());
        let wire = &mut *wire.borrow_mut();
        if dispatcher.backend.follows_answers() {
            wire.mark_dispensable(id);
        }
        grpc::respond(wire, id, answer);
    }
}

async fn call(
    dispatcher: &Dispatcher<impl Backend>,
    head: Head,
    mut body: Incoming<'_>,
    waited: Option<Duration>,
) {
    let (wire, id) = (body.wire, body.id);
    let is_grpc = grpc::is_grpc(&head);
    if !is_grpc && dispatcher.needs_http1(&head) {
        return wire.borrow_mut().reset(id, Code::Http1Required);
    }
    let is_watch = head.all(":path").next().is_some_and(|path| watch::is_at(path, is_grpc));
    let delivery = dispatcher.delivery(id);
    let delivery = delivery.as_ref();
    if delivery.is_some() && head.text(":path").and_then(method_of).is_some_and(Method::reads) {
        wire.borrow_mut().mark_dispensable(id);
    }
    if is_grpc && !is_watch {
        let answer = dispatcher.over_grpc(head, body, waited, delivery).await;
        let answer = answer.inspect_err(|_| dispatcher.connection.failed());
        if dispatcher.receipts.holds(id) {
            return Box::pin(respond_head_first(wire, &dispatcher.receipts, id, answer)).await;
        }
        dispatcher.receipts.announce(wire, id).await;
        return grpc::respond(&mut wire.borrow_mut(), id, answer);
    }
    body.promised =
        (!is_grpc).then(|| head.text("content-length").and_then(|it| it.parse().ok()).unwrap_or(0));
    let answering = async move {
        let request = request_of(head, body)?;
        if is_grpc {
            return Some(watch_over_grpc(wire, id, Box::pin(dispatcher.watch(request)).await).await);
        }
        let ((parts, body), mut head) =
            (dispatcher.over_any_http(request, waited, delivery).await.into_parts(), Vec::new());
        put_field(&mut head, ":status", parts.status.as_str().as_bytes());
        parts.headers.iter().for_each(|(name, value)| put_field(&mut head, name.as_str(), value.as_bytes()));
        match body {
            Either::Left(body) => {
                let body = body::whole(body).await.ok()?;
                dispatcher.receipts.announce(wire, id).await;
                wire.borrow_mut().answer(id, Answer { head: &head, body, trailers: &[] });
            }
            Either::Right(mut lines) => {
                wire.borrow_mut().begin_answer(id, &head);
                while let Some(Ok(line)) = lines.next().await {
                    send_piece(wire, id, line.into_data().ok()?).await;
                }
                wire.borrow_mut().end_answer(id, &[]);
            }
        }
        Some(parts.status.is_success())
    };
    let has_succeeded = Box::pin(answering).await;
    if has_succeeded.is_none() {
        wire.borrow_mut().reset(id, Code::Protocol);
    }
    if has_succeeded != Some(true) {
        dispatcher.connection.failed();
    }
}

/// Sends an answer's head, and the rest once the client has shown that it has that. Go's library then sends the call no more,
/// whatever becomes of the rest.
async fn respond_head_first(
    wire: &RefCell<Wire>,
    receipts: &Receipts,
    id: StreamId,
    answer: Result<Bytes, Status>,
) {
    wire.borrow_mut().begin_answer(id, grpc::HEAD);
    receipts.announce(wire, id).await;
    match answer {
        Ok(body) => {
            send_piece(wire, id, body).await;
            wire.borrow_mut().end_answer(id, grpc::TRAILERS_OF_SUCCESS);
        }
        Err(failure) => wire.borrow_mut().end_answer(id, &grpc::fields_of(failure)),
    }
}

/// Sends the messages of a watch until it ends, and returns whether it was opened.
async fn watch_over_grpc(wire: &RefCell<Wire>, id: StreamId, opened: Result<Changes, Status>) -> bool {
    let mut changes = match opened {
        Ok(changes) => changes,
        Err(refusal) => {
            grpc::respond(&mut wire.borrow_mut(), id, Err(refusal));
            return false;
        }
    };
    wire.borrow_mut().begin_answer(id, grpc::HEAD);
    let error = loop {
        match changes.next().await.expect("a watch ends with an error") {
            Ok((message, _)) => send_piece(wire, id, Message::of(&message).into_framed().into()).await,
            Err(error) => break error,
        }
    };
    wire.borrow_mut().end_answer(id, &grpc::fields_of(error));
    true
}

/// Adds to an open-ended answer, and waits until the client has had room for that. The connection then wakes the call.
async fn send_piece(wire: &RefCell<Wire>, id: StreamId, piece: Bytes) {
    wire.borrow_mut().continue_answer(id, piece);
    poll_fn(|_| if wire.borrow().is_drained(id) { Poll::Ready(()) } else { Poll::Pending }).await
}

/// A request in the form that HTTP/1.1 gives it, unless its head is malformed.
pub fn request_of<B>(head: Head, body: B) -> Option<Request<B>> {
    let mut uri = Uri::builder().path_and_query(head.text(":path")?);
    if let Some(authority) = head.text(":authority") {
        uri = uri.scheme(head.text(":scheme")?).authority(authority);
    }
    let request =
        Request::builder().version(Version::HTTP_2).method(head.text(":method")?).uri(uri.build().ok()?);
    let fields = head.fields().filter(|(name, _)| !name.starts_with(b":"));
    fields.fold(request, |request, (name, value)| request.header(name, value)).body(body).ok()
}

/// A request's body. The connection wakes its call when more has come.
struct Incoming<'a> {
    wire: &'a RefCell<Wire>,
    id: StreamId,
    /// What is still to come, by the length that the head or the first piece gave. An oversized message need not be read.
    promised: Option<usize>,
    /// What has arrived, and has not been read. It still counts against the stream's window.
    aside: Vec<u8>,
    /// How much of that has been reported as set aside.
    reported: usize,
    is_whole: bool,
}

impl<'a> Incoming<'a> {
    /// It is `None` if the stream has been reset.
    fn of(wire: &'a RefCell<Wire>, id: StreamId) -> Option<Self> {
        let (aside, is_whole) = wire.borrow_mut().take_body(id)?;
        Some(Incoming { wire, id, promised: None, aside, reported: 0, is_whole })
    }
}

impl Source for Incoming<'_> {
    const SHARES_A_BUFFER: bool = false;

    fn set_aside(&mut self) -> usize {
        if !self.is_whole
            && let Some((more, is_whole)) = self.wire.borrow_mut().take_body(self.id)
        {
            if self.aside.is_empty() {
                self.aside = more
            } else {
                self.aside.extend(more)
            }
            self.is_whole = is_whole;
        }
        self.aside.len() - std::mem::replace(&mut self.reported, self.aside.len())
    }
}

impl Body for Incoming<'_> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.set_aside();
        if !self.is_whole {
            self.wire.borrow_mut().ask_for_more(self.id);
        }
        if self.aside.is_empty() {
            return if self.is_whole { Poll::Ready(None) } else { Poll::Pending };
        }
        let piece = std::mem::take(&mut self.aside);
        let promised = self.promised.or_else(|| grpc::framed_length(&piece)).unwrap_or(0);
        (self.promised, self.reported) = (Some(promised.saturating_sub(piece.len())), 0);
        Poll::Ready(Some(Ok(Frame::data(piece.into()))))
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.promised.unwrap_or(0) as u64);
        hint
    }

    fn is_end_stream(&self) -> bool {
        self.aside.is_empty() && self.is_whole
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use http_body_util::BodyExt;

    use super::*;
    use crate::connections::Connections;

    /// Bug 1011.
    #[test]
    fn a_body_that_is_held_is_charged_and_gets_no_more_window_and_then_comes_out_whole() {
        let wire = &RefCell::new(Wire::new(LIMITS));
        let receive = |bytes: &[u8]| wire.borrow_mut().receive(bytes, &mut Vec::new()).unwrap();
        let output = || wire.borrow_mut().output().len();
        receive(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x03\x01\x04\0\0\0\x01\x83\x86\x84");
        let (registration, mut incoming) =
            (Connections::new(8, 1, quorate_admission::Memory::AMPLE).open(), Incoming::of(wire, 1).unwrap());
        let (charge, before) = (registration.connection.clone().admit_call().unwrap(), output());
        let sent = Vec::from_iter((0..body::LARGE).map(|n| (n % 251) as u8));
        let mut holding = Box::pin(body::hold(&mut incoming, &charge));
        for piece in sent.chunks(256) {
            receive(&[b"\0\x01\0\0\0\0\0\0\x01", piece].concat());
            assert!((&mut holding).now_or_never().is_none());
        }
        assert!(!registration.connection.is_light());
        drop(holding);
        assert_eq!((output(), registration.connection.is_light()), (before, true));
        assert!(incoming.frame().now_or_never().unwrap().unwrap().unwrap().into_data().unwrap() == sent);
        assert!(output() > before);
    }
}
