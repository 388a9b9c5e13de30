//! The client port: accepts connections, gives each to a worker, and holds each to its limits.

mod arrivals;
mod backpressure;
mod body;
mod connections;
mod credit;
mod dispatch;
mod frames;
mod gather;
mod grpc;
mod health;
mod http2;
mod listener;
mod rest;
mod time_limit;
mod turns;
mod waiting;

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
use quorate_node::Node;
use quorate_protocol::Instant;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_local;
use tokio::time::{interval, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::auth::Protection;
use crate::datastore::Datastore;
use crate::routes::routes;
use crate::tls;
pub(crate) use arrivals::Arrivals;
use arrivals::Watched;
use backpressure::{Backpressure, Ration};
use connections::{Connections, Registration};
use dispatch::{Dispatcher, Services};
pub use listener::Listener;
pub use rest::{PROTOBUF, RpcStatus};
use turns::HeadStart;
pub use waiting::explain_wait;

const MAX_CONNECTIONS: u64 = 8192;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// For saying which protocol it speaks.
const HANDSHAKE: Duration = Duration::from_secs(10);
/// For an HTTP/1.1 request's head. After this long in silence, TCP also checks that a client is still there.
const SILENCE: Duration = Duration::from_secs(30);
const RELOAD_CERTIFICATE: Duration = Duration::from_secs(60);
const WARN_OF_EXPIRY_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// Connections that have been accepted, and that no worker has had time for yet. The rest wait in the kernel.
const MAX_UNSTARTED: usize = 64;
/// For the last replies to reach their sockets when the node stops.
const LINGER: Duration = Duration::from_millis(100);
/// How much longer it then waits for clients to take their answers. One that lacks an answer sends its commit again.
const MAX_LINGER: Duration = Duration::from_secs(3);

/// Answers clients until `shutdown` ends, which should be after the node has answered what it admitted.
pub async fn serve(
    node: Arc<Node>,
    mut listener: Listener,
    Protection { guard, mut tls }: Protection,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let services = Datastore::start_all(&node, guard.keeper()).derive({
        let (node, routes) = (node.clone(), routes(node.clone(), guard.clone()));
        move |datastore, _| {
            datastore.answer_other_nodes();
            Rc::new(Services { node: node.clone(), datastore, routes: routes.clone(), guard: guard.clone() })
        }
    });
    // Half of the process's files are left for storage and peers.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = Connections::new(MAX_CONNECTIONS.min(files / 2) as usize, services.workers());
    let (mut shutdown, unstarted) = (pin!(shutdown), Arc::new(Semaphore::new(MAX_UNSTARTED)));
    let serving_since = quorate_worker::uptime();
    let accept = async |listener: &mut Listener| {
        let place = listener.idle_until(unstarted.clone().acquire_owned()).await.map_err(io::Error::other)?;
        let (socket, since) = listener.accept().await?;
        Ok::<_, io::Error>((socket.into_std()?, since, place))
    };
    let (mut second, mut reload) = (interval(Duration::from_secs(1)), interval(RELOAD_CERTIFICATE));
    let mut day = interval(WARN_OF_EXPIRY_EVERY);
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            _ = day.tick() => tls::expiry_warning(node.config()).into_iter().for_each(|it| tracing::warn!("{it}")),
            _ = second.tick() => connections.sweep(),
            _ = reload.tick() => match tls::reload(node.config()) {
                Ok(fresh) => tls = fresh,
                Err(error) => tracing::warn!(%error, "the old certificate stays in use"),
            },
            accepted = accept(&mut listener) => match accepted {
                Ok((socket, since, place)) => {
                    let (registration, tls) = (connections.open(), tls.clone());
                    let head_start = HeadStart::new(since, serving_since);
                    services.post(registration.worker, move |services| {
                        spawn_local(attend(socket, since, head_start, place, registration, tls, services));
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }
    drop(listener);
    connections.ask_to_end();
    sleep(LINGER).await;
    let all_answered = async {
        while connections.has_clients() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    _ = timeout(MAX_LINGER, all_answered).await;
    connections.close_all();
    Ok(())
}

/// Serves one connection on its worker, until it ends or has to make room. It may have waited `since` then.
async fn attend(
    socket: std::net::TcpStream,
    since: Instant,
    head_start: HeadStart,
    place: OwnedSemaphorePermit,
    mut registration: Registration,
    tls: Option<TlsAcceptor>,
    services: Rc<Services>,
) {
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    quorate_worker::wake_for(&socket);
    let dispatcher =
        Dispatcher::new(services, registration.connection.clone(), Arrivals::new(&socket, since));
    tokio::select! {
        biased;
        () = registration.closed() => {}
        () = turns::run(&dispatcher, head_start, place, greet(socket, tls, &dispatcher)) => {}
    }
}

/// Tells TLS, HTTP/2 and HTTP/1.1 apart by their first bytes.
async fn greet(socket: TcpStream, tls: Option<TlsAcceptor>, dispatcher: &Dispatcher) {
    let Ok(Ok(opening)) = timeout(HANDSHAKE, peek_opening(&socket)).await else { return };
    let opened = std::time::Instant::now() - dispatcher.arrivals.waited().unwrap_or_default();
    let socket = Watched { socket, arrivals: dispatcher.arrivals.clone() };
    match tls {
        Some(tls) if opening[0] == tls::OPENING => {
            if let Ok(Ok(socket)) = timeout(HANDSHAKE, tls.accept(socket)).await {
                dispatcher.is_encrypted.set(true);
                let is_http2 = socket.get_ref().1.alpn_protocol() == Some(tls::HTTP2);
                Box::pin(converse(socket, is_http2, opened, dispatcher)).await;
            }
        }
        // HTTP/2 opens with "PRI", and no HTTP/1.1 method that we serve begins as that does.
        _ => Box::pin(converse(socket, opening == *b"PR", opened, dispatcher)).await,
    }
}

async fn peek_opening(socket: &TcpStream) -> io::Result<[u8; 2]> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, SILENCE)?;
    let mut opening = [0; 2];
    while socket.peek(&mut opening).await? == 1 {
        sleep(Duration::from_millis(500)).await;
    }
    Ok(opening)
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    is_http2: bool,
    opened: std::time::Instant,
    dispatcher: &Dispatcher,
) {
    let broken = if is_http2 {
        http2::converse(socket, opened, dispatcher).await.err().map(|error| error.to_string())
    } else {
        dispatcher.greeting.note(opened);
        let service = service_fn(|request| dispatcher.over_http(request).map(Ok::<_, Infallible>));
        let ration = Ration::default();
        let mut conversation = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(SILENCE)
            .max_buf_size(2 * MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(Backpressure::new(socket, &ration)), service);
        let in_turns = poll_fn(|cx| {
            ration.begin(false);
            if dispatcher.connection.take_request_to_end(cx) {
                Pin::new(&mut conversation).graceful_shutdown();
            }
            let polled = conversation.poll_unpin(cx);
            dispatcher.arrivals.note_drained(ration.is_drained());
            polled
        });
        in_turns.await.err().map(|error| error.to_string())
    };
    if let Some(error) = broken {
        tracing::debug!(error, "a client's connection broke");
    }
}
