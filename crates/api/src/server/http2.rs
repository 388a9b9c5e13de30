//! One connection of HTTP/2. Its calls run in its own task, so a read that needs no disk and no other node
//! is answered without a hand-over, and the answers to calls that came together leave in one write.
//! journal/network/client-port.md compares this with hyper and tonic.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use h2::server::SendResponse;
use h2::{Ping, PingPong, Reason, RecvStream};
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use http_body::{Body, Frame, SizeHint};
use quorate_protocol::Instant;
use quorate_worker::uptime;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::yield_now;
use tokio::time::timeout;

use super::arrivals::Arrivals;
use super::backpressure::{Backpressure, Ration};
use super::connections::RESERVED_STREAMS;
use super::dispatch::Dispatcher;
use super::gather::Gather;
use super::{Backend, HANDSHAKE, MAX_HEADER_BYTES, body, grpc};

/// Never the limit that binds: a connection's memory is, and that refusal tells the client why.
const MAX_STREAMS: u32 = 1 << 16;
/// A full round that brings fewer is reading a large request, and not a backlog. Of a ration that has been cut, one
/// call is expected for each `SMALL_CALL_BYTES`.
const MANY_CALLS: usize = 16;
const SMALL_CALL_BYTES: usize = 512;
/// A round ends at most so many more calls than it has begun. When a connection breaks, tens of thousands may be
/// ready to end, which would stop the worker for a tenth of a second.
const CALLS_ENDED_IN_A_ROUND: usize = 256;
/// More than a connection may hold, so that large requests which wait unread never use it up.
const CONNECTION_WINDOW: u32 = 512 << 20;
/// Streams that we have reset, and whose late frames are ignored. Those of the others are answered with another reset.
const REMEMBERED_RESETS: usize = 1024;
/// h2 keeps each frame of a body until its call runs. So many take as much room as a stream does.
const FRAMES_PER_STREAM: usize = 4;
/// If a call is cancelled while its reply waits for the connection's window, h2 keeps its stream until the connection
/// ends. After so many, the connection finishes its calls and takes no more, so that its client opens another.
const MAX_ABANDONED: usize = 4096;
/// Calls that cross a retired connection's `GOAWAY` are still served, since Python's client fails a refused commit.
/// A client that ignores the `GOAWAY` gets only so many, and only for so long.
const LATE_CALLS: usize = 4096;
const LATE_TIME: Duration = Duration::from_secs(2);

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
) -> Result<(), h2::Error> {
    dispatcher.arrivals.offer_pings();
    let (ration, abandoned, mut grace) = (Ration::default(), Cell::new(0), None);
    let socket = Gather::new(Backpressure::counting_frames(socket, &ration));
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(MAX_HEADER_BYTES as u32)
        .initial_window_size(body::LARGE as u32)
        .initial_connection_window_size(CONNECTION_WINDOW)
        // Honest clients reach h2's own limits on resets, and would then send their commits again. The ration bounds
        // how many resets can wait, and the connection's credit bounds their time.
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .max_concurrent_reset_streams(REMEMBERED_RESETS)
        .handshake(&socket);
    let Ok(connection) = timeout(HANDSHAKE, handshake).await else { return Ok(()) };
    dispatcher.greeting.note(opened);
    let (mut connection, mut calls) = (connection?, FuturesUnordered::new());
    let mut pings = Pings { line: connection.ping_pong().expect("it is taken once"), sent: None };
    let (mut calls_of_ration, mut most_waiting) = (0, 0);
    let ended = poll_fn(|cx| {
        if !ration.is_cut_short() {
            calls_of_ration = 0;
        }
        ration.fit(dispatcher.credit.is_good(), dispatcher.credit.last_round());
        ration.begin(dispatcher.credit.is_good());
        ration.limit_frames(!dispatcher.connection.is_proven());
        // A proxy's connection carries other clients' calls too, so those get their answers first.
        if dispatcher.connection.is_hopeless() && !dispatcher.connection.is_retired() {
            dispatcher.connection.retire();
        }
        if dispatcher.connection.take_request_to_end(cx) {
            connection.graceful_shutdown();
        }
        if grace.is_none() && (abandoned.get() > MAX_ABANDONED || dispatcher.connection.is_retired()) {
            grace = Some(Grace { calls: LATE_CALLS, until: uptime() + LATE_TIME });
            connection.graceful_shutdown();
        }
        let before = calls.len();
        // This also writes out the answers so far. Each new answer wakes us to do that.
        while let Poll::Ready(accepted) = connection.poll_accept(cx)? {
            let Some((request, mut respond)) = accepted else {
                _ = socket.poll_send(cx);
                return Poll::Ready(Ok(()));
            };
            if grace.as_mut().is_some_and(|it| !it.take_call(uptime())) {
                respond.send_reset(Reason::REFUSED_STREAM);
                continue;
            }
            calls.push(call(dispatcher, request, respond, &abandoned, dispatcher.arrivals.waited()));
        }
        let streams = connection.num_wired_streams();
        dispatcher.connection.note_streams(room_taken(streams, calls.len(), ration.frames()));
        dispatcher.arrivals.note_drained(ration.is_drained());
        pings.poll(cx, &dispatcher.arrivals);
        if let Poll::Ready(Err(_gone)) = socket.poll_send(cx) {
            return Poll::Ready(Ok(()));
        }
        calls_of_ration += calls.len() - before;
        let is_behind =
            ration.is_over() && calls_of_ration >= MANY_CALLS.min(ration.size() / SMALL_CALL_BYTES);
        let fewest_left = before.saturating_sub(CALLS_ENDED_IN_A_ROUND);
        while let Poll::Ready(Some(())) = calls.poll_next_unpin(cx) {
            if calls.len() < fewest_left {
                cx.waker().wake_by_ref();
                break;
            }
        }
        if is_behind && calls.is_empty() && dispatcher.connection.has_only_failed() {
            return Poll::Ready(Ok(()));
        }
        // Calls that wait are charged, and other streams are not. No commit has begun on a stranger's connection, so
        // none can apply twice if that is closed.
        most_waiting = calls.len().max(most_waiting);
        if streams > most_waiting + RESERVED_STREAMS && !dispatcher.connection.is_proven() {
            return Poll::Ready(Ok(()));
        }
        if is_behind {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
    // This resets every call, so that each ends when it is next polled.
    drop(connection);
    drop(socket);
    wind_up(calls).await;
    ended
}

/// The most room that h2's tables may have needed in a round that has read so many frames, counted in streams.
fn room_taken(streams: usize, calls: usize, frames: usize) -> usize {
    // Once h2 remembers all the resets that it may, a stream can come and go unseen. That takes a frame.
    streams + if streams >= calls + REMEMBERED_RESETS { frames } else { frames / FRAMES_PER_STREAM }
}

/// Finds the end of the requests that a full socket has held up at their client.
struct Pings {
    line: PingPong,
    /// When the ping was sent that has not been answered yet.
    sent: Option<Instant>,
}

impl Pings {
    fn poll(&mut self, cx: &mut Context<'_>, arrivals: &Arrivals) {
        if let Some(sent) = self.sent.take_if(|_| matches!(self.line.poll_pong(cx), Poll::Ready(Ok(_)))) {
            arrivals.note_pong(sent);
        }
        if self.sent.is_none() && arrivals.needs_ping() {
            let now = uptime();
            self.sent = self.line.send_ping(Ping::opaque()).is_ok().then_some(now);
        }
    }
}

/// Ends the calls of a closed connection, a few in each round.
async fn wind_up(mut calls: FuturesUnordered<impl Future<Output = ()>>) {
    while calls.len() > CALLS_ENDED_IN_A_ROUND {
        for _ in 0..CALLS_ENDED_IN_A_ROUND {
            calls.next().await;
        }
        yield_now().await;
    }
}

async fn call<'a>(
    dispatcher: &Dispatcher<impl Backend>,
    request: Request<RecvStream>,
    mut respond: SendResponse<Reply<'a>>,
    abandoned: &'a Cell<usize>,
    waited: Option<Duration>,
) {
    // A call stops when its client cancels it, as it does when the connection ends. If it was read together with its
    // cancellation, it must not begin. Answering fails only if the client has given up on the call.
    let cancelled = poll_fn(|cx| respond.poll_reset(cx));
    if grpc::is_grpc(request.headers()) {
        let answer = tokio::select! {
            biased;
            _ = cancelled => return,
            answer = dispatcher.over_grpc(request.map(Incoming::new), waited) => answer,
        };
        let answer = answer.map(|unsent| Reply { unsent, abandoned });
        _ = grpc::respond(answer.inspect_err(|_| dispatcher.connection.failed()), respond);
    } else {
        let length = request.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let request = request.map(|stream| Incoming::without_grpc(stream, length));
        let (head, body) = tokio::select! {
            biased;
            _ = cancelled => return,
            response = Box::pin(dispatcher.over_http(request, waited)) => response.into_parts(),
        };
        if !head.status.is_success() {
            dispatcher.connection.failed();
        }
        let Ok(unsent) = body::whole(body).await else { return };
        let stream = respond.send_response(Response::from_parts(head, ()), false);
        _ = stream.and_then(|mut stream| stream.send_data(Reply { unsent, abandoned }, true));
    }
}

/// A reply that counts itself as abandoned if h2 drops it before all of it is sent.
struct Reply<'a> {
    unsent: Bytes,
    abandoned: &'a Cell<usize>,
}

impl Buf for Reply<'_> {
    fn remaining(&self) -> usize {
        self.unsent.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.unsent
    }

    fn advance(&mut self, sent: usize) {
        self.unsent.advance(sent);
    }
}

impl Drop for Reply<'_> {
    fn drop(&mut self) {
        self.abandoned.set(self.abandoned.get() + usize::from(self.has_remaining()));
    }
}

struct Incoming {
    stream: RecvStream,
    /// What is still to come, by the length that the head or the first piece gave. An oversized message need not be read.
    promised: Option<usize>,
    /// What has been taken from h2 while the call waited. It still counts against the stream's window.
    aside: BytesMut,
}

impl Incoming {
    fn new(stream: RecvStream) -> Incoming {
        Incoming { stream, promised: None, aside: BytesMut::new() }
    }

    fn without_grpc(stream: RecvStream, length: Option<usize>) -> Incoming {
        Incoming { promised: Some(length.unwrap_or(0)), ..Incoming::new(stream) }
    }
}

impl body::Source for Incoming {
    fn set_aside(&mut self, cx: &mut Context<'_>) -> usize {
        let before = self.aside.len();
        // h2 tells of an error or of the end again, when the body is read.
        while let Poll::Ready(Some(Ok(piece))) = self.stream.poll_data(cx) {
            self.aside.extend_from_slice(&piece);
        }
        // Nobody needs trailers, and they can take over 100 KiB.
        _ = self.stream.poll_trailers(cx);
        self.aside.len() - before
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let piece = match self.aside.is_empty() {
            true => ready!(self.stream.poll_data(cx)?),
            false => Some(std::mem::take(&mut self.aside).freeze()),
        };
        let Some(piece) = piece else { return Poll::Ready(None) };
        self.stream.flow_control().release_capacity(piece.len())?;
        let promised = self.promised.or_else(|| grpc::framed_length(&piece)).unwrap_or(0);
        self.promised = Some(promised.saturating_sub(piece.len()));
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.promised.unwrap_or(0) as u64);
        hint
    }

    fn is_end_stream(&self) -> bool {
        self.aside.is_empty() && self.stream.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::poll;
    use http_body_util::BodyExt;

    use super::*;
    use crate::server::connections::Connections;

    /// Bug 1012. A round of 6,500 tiny frames has been seen to leave 1.3 MiB, and a stream stands for 1 KiB.
    #[test]
    fn the_frames_of_a_round_count_for_the_room_that_they_may_have_taken() {
        assert!(room_taken(1, 1, 6500) >= 1331);
        assert!(room_taken(64, 64, 3 * 64) <= RESERVED_STREAMS, "an ordinary burst stays in its reserve");
        assert_eq!(room_taken(REMEMBERED_RESETS, 0, 900), REMEMBERED_RESETS + 900);
    }

    /// Bug 1011. The body is three windows long, and ends with trailers.
    #[tokio::test]
    async fn a_body_that_is_held_is_charged_and_gets_no_more_window_and_then_comes_out_whole() {
        let (ours, theirs) = tokio::io::duplex(1 << 20);
        let server = h2::server::Builder::new()
            .initial_window_size(body::LARGE as u32)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .handshake::<_, Bytes>(ours);
        let (mut server, (mut client, driver)) =
            tokio::try_join!(server, h2::client::handshake(theirs)).unwrap();
        tokio::spawn(driver);
        let sent = Bytes::from_iter((0..3 * body::LARGE).map(|n| (n % 251) as u8));
        let (_answer, mut stream) =
            client.send_request(Request::post("http://a/").body(()).unwrap(), false).unwrap();
        stream.send_data(sent.clone(), false).unwrap();
        stream.send_trailers(Default::default()).unwrap();
        let (request, _respond) = server.accept().await.unwrap().unwrap();
        tokio::spawn(async move { while server.accept().await.is_some() {} });

        let (registration, mut incoming) =
            (Connections::new(8, 1).open(), Incoming::new(request.into_body()));
        let charge = registration.connection.clone().admit_call().unwrap();
        let mut holding = Box::pin(body::hold(&mut incoming, &charge));
        // All tasks run on this thread, and a few turns are enough for them.
        for _ in 0..1000 {
            assert!(poll!(&mut holding).is_pending());
            yield_now().await;
        }
        assert!(!registration.connection.is_light());
        drop(holding);
        assert_eq!((incoming.aside.len(), registration.connection.is_light()), (body::LARGE, true));
        assert!(incoming.collect().await.unwrap().to_bytes() == sent);
    }

    #[tokio::test]
    async fn the_calls_of_a_closed_connection_end_a_few_in_each_round() {
        let ended = Cell::new(0);
        let calls = (0..10 * CALLS_ENDED_IN_A_ROUND).map(|_| async { ended.set(ended.get() + 1) });
        let mut winding_up = pin!(wind_up(calls.collect()));
        assert!(poll!(&mut winding_up).is_pending());
        assert_eq!(ended.get(), CALLS_ENDED_IN_A_ROUND);
        winding_up.await;
    }
}
