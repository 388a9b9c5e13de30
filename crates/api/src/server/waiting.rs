//! The client port of a node that cannot serve: it has an empty disk and no cluster yet, or the cluster
//! has refused it, or its start takes long. The node is alive, is not ready, and says why in answer to every other request.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use axum::response::IntoResponse;
use http::{Request, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use quorate_call::fields::Fields;
use quorate_call::wire;
use quorate_http2::{Connection, Event};
use quorate_port::dispatch::failure_of;
use quorate_port::{
    ALPN_HTTP2, HANDSHAKE, Listener, MAX_HEADER_BYTES, TLS_OPENING, grpc, http2, peek_opening, read_preface,
    rest,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::gateways;
use crate::auth::Security;

/// Beyond this many open connections, the oldest is closed, so that idle ones keep nobody out.
const MAX_CONNECTIONS: usize = 256;
/// A node that starts in the usual way leaves its first clients in the backlog, and then serves them. After this time
/// too little would be left of the 4.5 s that a read may take.
const MAX_SILENT_START: Duration = Duration::from_millis(3500);

/// Answers requests while `why` holds a reason, or once the node's start has taken long without one. It does so in
/// a task of its own, since opening a store blocks a thread. Awaiting the result ends that, and returns the listener.
pub fn explain_wait(
    mut listener: Listener,
    security: &Security,
    why: watch::Receiver<Option<String>>,
) -> impl Future<Output = Listener> + use<> {
    let (tls, (end, ended)) = (security.acceptor(), oneshot::channel::<()>());
    let explaining = tokio::spawn(async move {
        tokio::select! {
            _ = ended => listener,
            never = refuse_all(&mut listener, tls, why) => match never {},
        }
    });
    async move {
        drop(end);
        explaining.await.expect("nothing aborts the task")
    }
}

async fn refuse_all(
    listener: &mut Listener,
    tls: Option<TlsAcceptor>,
    mut why: watch::Receiver<Option<String>>,
) -> Infallible {
    keep_silent(listener, &mut why).await;
    let mut conversations = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        let accepted = tokio::select! {
            biased;
            Ok(()) = why.changed() => {
                keep_silent(listener, &mut why).await;
                continue;
            }
            accepted = listener.accept() => accepted,
        };
        let Ok((socket, _)) = accepted else {
            sleep(Duration::from_millis(50)).await;
            continue;
        };
        conversations.retain(|conversation| !conversation.is_finished());
        if conversations.len() >= MAX_CONNECTIONS {
            conversations.pop_front();
        }
        let why = why.borrow().clone().unwrap_or_else(|| "it is starting".into());
        let conversation = timeout(HANDSHAKE, greet(socket, tls.clone(), why));
        conversations.push_back(AbortOnDropHandle::new(tokio::spawn(conversation)));
    }
}

/// Leaves clients in the backlog while there is no reason to refuse them, since the node is then about to serve.
async fn keep_silent(listener: &mut Listener, why: &mut watch::Receiver<Option<String>>) {
    let has_reason = async { _ = why.wait_for(Option::is_some).await };
    _ = listener.idle_until(timeout(MAX_SILENT_START, has_reason)).await;
}

async fn greet(mut socket: TcpStream, tls: Option<TlsAcceptor>, why: String) -> std::io::Result<()> {
    let why = format!("not ready: {why}");
    match (tls, peek_opening(&socket).await?) {
        (Some(tls), [TLS_OPENING, _]) => {
            let socket = tls.accept(socket).await?;
            match socket.get_ref().1.alpn_protocol() {
                Some(ALPN_HTTP2) => _ = answer_grpc(socket, &why).await,
                _ => answer_http(socket, &why).await,
            }
        }
        (tls, wire::OPENING) => {
            let preface = read_preface(&mut socket).await?;
            gateways::refuse(gateways::open(socket, preface, tls).await?, Status::unavailable(why)).await?;
        }
        (_, [b'P', b'R']) => _ = answer_grpc(socket, &why).await,
        _ => answer_http(socket, &why).await,
    }
    Ok(())
}

fn refusal(path: &str, why: &str) -> Status {
    quorate_port::observed::named(failure_of(path)(Status::unavailable(why)), quorate_trace::Tag::new(None))
}

/// Refuses the calls that have arrived, and then asks the client to connect again, since by then the node may serve.
async fn answer_grpc(mut socket: impl AsyncRead + AsyncWrite + Unpin, why: &str) -> std::io::Result<()> {
    let (mut connection, mut events, mut buffer) =
        (Connection::new(http2::LIMITS), Vec::new(), vec![0; 4096]);
    while !connection.is_over()
        && let read @ 1.. = socket.read(&mut buffer).await?
    {
        connection.receive(&buffer[..read], &mut events).map_err(http2::breach)?;
        for event in events.drain(..) {
            if let Event::Request(stream, head) = event {
                let path = head.text(":path").unwrap_or_default();
                grpc::respond(&mut connection, stream, Err(refusal(path, why)));
                connection.go_away();
            }
        }
        let bytes = connection.output().len();
        socket.write_all(connection.output()).await?;
        socket.flush().await?;
        connection.note_sent(bytes);
    }
    socket.shutdown().await
}

async fn answer_http(socket: impl AsyncRead + AsyncWrite + Unpin, why: &str) {
    let service = service_fn(async |request: Request<_>| {
        Ok::<_, Infallible>(match request.uri().path() {
            "/livez" => "alive\n".into_response(),
            path if path.starts_with(rest::PREFIX) => {
                rest::respond(rest::Encoding::of(request.headers()), Err(refusal(path, why)))
            }
            _ => (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n")).into_response(),
        })
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(2 * MAX_HEADER_BYTES);
    _ = http.serve_connection(TokioIo::new(socket), service).await;
}
