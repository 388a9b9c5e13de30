//! The client port: accepts connections, and holds each to its limits.

mod body;
mod connections;
mod dispatch;
mod grpc;
mod health;
mod rest;

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use quorate_node::Node;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{interval, sleep, timeout};

use connections::{Connection, Connections};
use dispatch::Dispatcher;
pub use grpc::Message;
pub use rest::{PROTOBUF, RpcStatus};

const MOST_CONNECTIONS: u64 = 8192;
const MOST_HEADER_BYTES: usize = 16 << 10;
/// Never the limit that binds: a connection's memory is, and that refusal tells the client why.
const MOST_STREAMS: u32 = 1 << 16;
/// For saying which protocol it speaks.
const HANDSHAKE: Duration = Duration::from_secs(10);
/// For an HTTP/1.1 request's head, and for answering an HTTP/2 ping.
const SILENCE: Duration = Duration::from_secs(30);
/// For the last replies to reach their sockets when the node stops.
const LINGER: Duration = Duration::from_millis(100);

/// Answers clients until `shutdown` ends, which should be after the node has answered what it admitted.
pub async fn serve(
    node: Arc<Node>,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let dispatcher = Arc::new(Dispatcher::new(node));
    // Half of the process's files are left for storage and peers.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = Connections::new(MOST_CONNECTIONS.min(files / 2) as usize);
    let mut shutdown = pin!(shutdown);
    let mut second = interval(Duration::from_secs(1));
    loop {
        tokio::select! {
            () = &mut shutdown => break,
            _ = second.tick() => {
                connections.sweep();
                dispatcher.datastore.expire_transactions();
            }
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => connections.spawn(|connection| greet(socket, connection, dispatcher.clone())),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }
    drop(listener);
    sleep(LINGER).await;
    connections.close_all();
    Ok(())
}

async fn greet(socket: TcpStream, connection: Arc<Connection>, dispatcher: Arc<Dispatcher>) {
    if socket.set_nodelay(true).is_ok()
        && let Ok(Ok(is_http2)) = timeout(HANDSHAKE, opens_as_http2(&socket)).await
    {
        converse(socket, is_http2, connection, dispatcher).await;
    }
}

/// HTTP/2 opens with "PRI", and no HTTP/1.1 method that we serve begins as that does.
async fn opens_as_http2(socket: &TcpStream) -> io::Result<bool> {
    let mut opening = [0; 2];
    while socket.peek(&mut opening).await? == 1 {
        sleep(Duration::from_millis(100)).await;
    }
    Ok(opening == *b"PR")
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    is_http2: bool,
    connection: Arc<Connection>,
    dispatcher: Arc<Dispatcher>,
) {
    let service = service_fn(move |request| {
        let (dispatcher, connection) = (dispatcher.clone(), connection.clone());
        async move { Ok::<_, Infallible>(dispatcher.answer(request, connection).await) }
    });
    let ended = if is_http2 {
        http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(SILENCE)
            .keep_alive_timeout(SILENCE)
            .max_concurrent_streams(MOST_STREAMS)
            .max_header_list_size(MOST_HEADER_BYTES as u32)
            .initial_connection_window_size(4 << 20)
            .serve_connection(TokioIo::new(socket), service)
            .await
    } else {
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(SILENCE)
            .max_buf_size(2 * MOST_HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), service)
            .await
    };
    if let Err(error) = ended {
        tracing::debug!(%error, "a client's connection broke");
    }
}
