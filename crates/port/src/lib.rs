//! The client port of a node or a gateway: accepts connections, and holds each to its limits.

mod arrivals;
mod backend;
mod backlog;
mod backpressure;
pub mod body;
mod caller;
pub mod connections;
mod copies;
mod credit;
mod delivery;
pub mod dispatch;
mod frames;
pub mod grpc;
pub mod guard;
mod health;
pub mod http2;
mod inflate;
mod limits;
mod listener;
pub mod metrics;
pub mod observed;
mod plain;
pub mod rest;
mod sequels;
pub mod tasks;
pub mod time_limit;
mod translate;
pub mod turns;
mod watch;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use quorate_call::wire::{self, Preface};
use quorate_protocol::Instant;
use quorate_transport::{Parting, read_parting};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{interval, sleep, timeout};
use tokio_rustls::TlsAcceptor;

pub use arrivals::Arrivals;
use arrivals::Watched;
pub use backend::{Backend, Call};
use backpressure::{Backpressure, Ration};
pub use caller::Caller;
use connections::{Connections, Registration};
pub use copies::{Copies, Suspects};
pub use delivery::Delivery;
use delivery::{ONLY_CALL, Receipt};
use dispatch::Dispatcher;
pub use grpc::is_grpc;
use http2::Ending;
use limits::MAX_CONNECTIONS;
pub use limits::{HANDSHAKE, MAX_HEADER_BYTES};
pub use listener::Listener;
pub use rest::{PREFIX as API_PREFIX, PROTOBUF, RpcStatus};
pub use sequels::keep_notes_with;

/// The first byte of a TLS handshake.
pub const TLS_OPENING: u8 = 0x16;
/// The name by which TLS agrees on HTTP/2.
pub const ALPN_HTTP2: &[u8] = b"h2";
/// For an HTTP/1.1 request's head. After this long in silence, TCP also checks that a client is still there.
const SILENCE: Duration = Duration::from_secs(30);
/// Connections that have been accepted, and that no worker has had time for yet. The rest wait in the kernel.
const MAX_UNSTARTED: usize = 64;
/// For the last replies to reach their sockets when the node stops.
const LINGER: Duration = Duration::from_millis(100);
/// How much longer it then waits for clients to take their answers. One that lacks an answer sends its commit again.
pub const MAX_LINGER: Duration = Duration::from_secs(3);
/// It waits only so long for clients that have no call in progress. One that is paused would keep the others from the next process.
const IDLE_LINGER: Duration = Duration::from_secs(1);
/// A client that has been sent its last answer may send so many more bytes, which are not looked at.
const MAX_LAST_BYTES: u64 = 1 << 20;
/// A gateway tries for this long to get a commit decided.
const MAX_DRAIN: Duration = Duration::from_secs(10);

/// A connection that no thread has begun to serve.
pub struct Accepted {
    pub socket: std::net::TcpStream,
    /// It may have waited since then.
    since: Instant,
    /// Its place among the [`MAX_UNSTARTED`].
    place: Option<OwnedSemaphorePermit>,
    pub registration: Registration,
}

impl Accepted {
    /// Answers it on this thread, without TLS.
    pub async fn serve(self, backend: Rc<impl Backend>) {
        attend(self, None, backend).await;
    }
}

/// Accepts a gateway's clients. Once `shutdown` has ended, the calls in progress get time to end too.
pub async fn accept_clients(
    listener: Listener,
    shutdown: impl Future<Output = ()>,
    hand_over: impl Fn(Accepted),
) {
    accept_until(
        listener,
        (1, quorate_admission::Memory { mib: quorate_turn::memory::available_mib() }),
        (std::future::pending(), shutdown),
        MAX_DRAIN + MAX_LINGER,
        hand_over,
    )
    .await
}

/// Hands each connection over to the one of so many `threads` that its registration names. Once `shutdown` has ended,
/// it asks them all to end, and closes those that have not within `max_wait`. At the `dismissal` it only asks.
pub async fn accept_until(
    mut listener: Listener,
    (threads, memory): (usize, quorate_admission::Memory),
    (dismissal, shutdown): (impl Future<Output = ()>, impl Future<Output = ()>),
    max_wait: Duration,
    hand_over: impl Fn(Accepted),
) {
    // Half of the process's files are left for storage and peers.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = Connections::new(MAX_CONNECTIONS.min(files / 2) as usize, threads, memory);
    let (mut shutdown, unstarted) = (pin!(shutdown), Arc::new(Semaphore::new(MAX_UNSTARTED)));
    let mut dismissal = pin!(dismissal.fuse());
    let accept = async |listener: &mut Listener| {
        let place = listener.idle_until(unstarted.clone().acquire_owned()).await.map_err(io::Error::other)?;
        let (socket, since) = listener.accept().await?;
        Ok::<_, io::Error>((socket.into_std()?, since, place))
    };
    let mut second = interval(Duration::from_secs(1));
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            () = &mut dismissal => connections.ask_to_end(),
            _ = second.tick() => connections.sweep(),
            accepted = accept(&mut listener) => match quorate_turn::chores::note("accepting clients", accepted) {
                Some((socket, since, place)) => {
                    let registration = connections.open();
                    hand_over(Accepted { socket, since, place: Some(place), registration });
                }
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    }
    drop(listener);
    connections.ask_to_end();
    sleep(LINGER).await;
    let all_answered = async {
        let mut was_busy = quorate_transport::uptime();
        while connections.has_clients() {
            match connections.has_busy_clients() {
                true => was_busy = quorate_transport::uptime(),
                false if quorate_transport::uptime() >= was_busy + IDLE_LINGER => break,
                false => {}
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    _ = timeout(max_wait, all_answered).await;
    connections.close_all();
}

/// Serves one connection, until it ends or has to make room. That of a gateway is given back, with its preface.
pub async fn attend(
    Accepted { socket, since, place, mut registration }: Accepted,
    tls: Option<TlsAcceptor>,
    backend: Rc<impl Backend>,
) -> Option<(Accepted, Preface)> {
    let socket = TcpStream::from_std(socket).ok()?;
    let dispatcher = Dispatcher::new(backend, registration.connection.clone(), Arrivals::new(&socket, since));
    let (socket, preface) = tokio::select! {
        biased;
        () = registration.closed() => None,
        of_gateway = turns::run(&dispatcher, place, greet(socket, tls, &dispatcher)) => of_gateway?,
    }?;
    Some((Accepted { socket: socket.into_std().ok()?, since, place: None, registration }, preface))
}

/// Tells TLS, HTTP/2, HTTP/1.1 and gateways apart by their first bytes, and serves all but the last.
async fn greet<B: Backend>(
    mut socket: TcpStream,
    tls: Option<TlsAcceptor>,
    dispatcher: &Dispatcher<B>,
) -> Option<(TcpStream, Preface)> {
    let opening = timeout(HANDSHAKE, peek_opening(&socket)).await.ok()?.ok()?;
    if opening == wire::OPENING {
        let preface = timeout(HANDSHAKE, read_preface(&mut socket)).await.ok()?.ok()?;
        return Some((socket, preface));
    }
    let opened = std::time::Instant::now() - dispatcher.arrivals.waited().unwrap_or_default();
    // HTTP/2 opens with "PRI", and no HTTP/1.1 method that we serve begins as that does.
    let is_http2 = opening == *b"PR";
    let watch = |socket: &TcpStream, is_http2: bool| {
        (!is_http2 && dispatcher.backend.follows_answers()).then(|| dispatcher.receipts.watch(socket))
    };
    let has_read_all = |socket: &TcpStream| read_parting(socket) == Some(Parting::HavingReadAll);
    let mut socket = Watched { socket, arrivals: dispatcher.arrivals.clone() };
    match tls {
        Some(tls) if opening[0] == TLS_OPENING => {
            if let Ok(Ok(mut socket)) = timeout(HANDSHAKE, tls.accept(socket)).await {
                dispatcher.is_encrypted.set(true);
                let is_http2 = socket.get_ref().1.alpn_protocol() == Some(ALPN_HTTP2);
                let _watching = watch(&socket.get_ref().0.socket, is_http2);
                Box::pin(converse(&mut socket, is_http2, opened, dispatcher)).await;
                // Many clients close their socket without ending TLS first, which looks like a break from above.
                if dispatcher.receipts.awaited() > 0 && has_read_all(&socket.get_ref().0.socket) {
                    dispatcher.receipts.note_orderly_close();
                }
            }
        }
        _ => {
            let _watching = watch(&socket.socket, is_http2);
            let ending = Box::pin(converse(&mut socket, is_http2, opened, dispatcher)).await;
            if let Some(Ending::Left) = ending
                && has_read_all(&socket.socket)
            {
                dispatcher.receipts.note_orderly_close();
            }
        }
    }
    None
}

pub async fn read_preface(socket: &mut TcpStream) -> io::Result<Preface> {
    let mut bytes = [0; _];
    socket.read_exact(&mut bytes).await?;
    Ok(Preface::decode(bytes))
}

pub async fn peek_opening(socket: &TcpStream) -> io::Result<[u8; 2]> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, SILENCE)?;
    let mut opening = [0; 2];
    while socket.peek(&mut opening).await? == 1 {
        sleep(Duration::from_millis(500)).await;
    }
    Ok(opening)
}

/// Returns how the connection has ended, if it was one of HTTP/2 and has not broken.
async fn converse(
    mut socket: impl AsyncRead + AsyncWrite + Unpin + Send,
    is_http2: bool,
    opened: std::time::Instant,
    dispatcher: &Dispatcher<impl Backend>,
) -> Option<Ending> {
    let ended = match is_http2 {
        true => http2::converse(&mut socket, opened, dispatcher).await.map(Some),
        false => converse_over_http1(&mut socket, opened, dispatcher).await.map(|()| None),
    };
    if let Ok(Some(Ending::Finished)) = ended {
        // Whatever reaches a closed socket draws a reset, and that discards the answers which the client has yet to read.
        let (mut rest, mut ignored) = (socket.take(MAX_LAST_BYTES), tokio::io::sink());
        _ = timeout(MAX_LINGER, tokio::io::copy(&mut rest, &mut ignored)).await;
    }
    ended.inspect_err(|error| tracing::debug!(%error, "a client's connection broke")).ok()?
}

async fn converse_over_http1(
    mut socket: impl AsyncRead + AsyncWrite + Unpin + Send,
    opened: std::time::Instant,
    dispatcher: &Dispatcher<impl Backend>,
) -> io::Result<()> {
    dispatcher.greeting.note(opened);
    let service = service_fn(|request| {
        dispatcher.receipts.settle(ONLY_CALL, Some(Receipt::Read));
        let (waited, delivery) = (dispatcher.arrivals.waited(), dispatcher.delivery(ONLY_CALL));
        async move {
            let response = dispatcher.over_any_http(request, waited, delivery.as_ref()).await;
            dispatcher.receipts.note_sent(ONLY_CALL);
            Ok::<_, Infallible>(response)
        }
    });
    let ration = Ration::default();
    let mut conversation = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(SILENCE)
        .max_buf_size(2 * MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(Backpressure::new(&mut socket, &ration)), service);
    let in_turns = poll_fn(|cx| {
        ration.begin(false);
        if dispatcher.connection.take_request_to_end(cx) {
            Pin::new(&mut conversation).graceful_shutdown();
        }
        let polled = conversation.poll_unpin(cx);
        dispatcher.arrivals.note_drained(ration.is_drained());
        polled
    });
    let broken = in_turns.await.err();
    drop(conversation);
    if broken.as_ref().is_none_or(hyper::Error::is_timeout) {
        dispatcher.connection.note_awaited_receipts(dispatcher.receipts.awaited() > 0);
        dispatcher.receipts.conclude(&mut socket).await;
        _ = socket.shutdown().await;
    }
    broken.map_or(Ok(()), |error| Err(io::Error::other(error)))
}
