//! Unary gRPC calls on one HTTP/2 connection, which is made again when it breaks.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use h2::client::SendRequest;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Uri, header};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tonic::{Code, Status};

use super::request::PROJECT;
use super::wire::{FRAME_HEADER, Wire};

/// A node that has not answered a ping or a handshake for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(3);
/// The pause before a node that could not be reached is tried again.
const REDIAL_AFTER: Duration = Duration::from_secs(2);
const LARGE_REQUEST: usize = 64 << 10;

#[derive(Clone, Copy)]
pub enum Method {
    Lookup,
    RunQuery,
    Commit,
}

#[derive(Clone, Default)]
pub struct Credentials {
    tls: Option<TlsConnector>,
    authorization: Option<HeaderValue>,
}

impl Credentials {
    pub fn load(authority: Option<&Path>, token: Option<&str>) -> Result<Credentials> {
        let trust = |path: &Path| trust(path).with_context(|| format!("cannot use {}", path.display()));
        let bearer = |token: &str| HeaderValue::try_from(format!("Bearer {}", token.trim()));
        Ok(Credentials {
            tls: authority.map(trust).transpose()?,
            authorization: token.map(bearer).transpose().context("the token is not printable text")?,
        })
    }
}

fn trust(authority: &Path) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(authority)? {
        roots.add(certificate?)?;
    }
    Ok(Arc::new(tls_config(roots)?).into())
}

pub fn tls_config(roots: RootCertStore) -> Result<ClientConfig> {
    #[allow(deprecated, reason = "the alternative takes minutes to build, and needs more tools")]
    let builder = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
    let mut config =
        builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(config)
}

/// A node's client port.
pub struct Endpoint {
    address: String,
    /// Indexed by method.
    uris: [Uri; 3],
    credentials: Credentials,
}

impl Endpoint {
    pub fn new(address: &str, credentials: Credentials) -> Result<Endpoint> {
        let scheme = if credentials.tls.is_some() { "https" } else { "http" };
        let uri = |method| {
            let uri = format!("{scheme}://{address}/google.datastore.v1.Datastore/{method}").parse::<Uri>();
            uri.ok()
                .filter(|uri| uri.port().is_some())
                .with_context(|| format!("`{address}` is not host:port"))
        };
        let uris = [uri("Lookup")?, uri("RunQuery")?, uri("Commit")?];
        Ok(Endpoint { address: address.to_owned(), uris, credentials })
    }

    fn request(&self, method: Method, deadline: Instant) -> Request<()> {
        let mut request = Request::new(());
        *request.method_mut() = http::Method::POST;
        *request.uri_mut() = self.uris[method as usize].clone();
        let headers = request.headers_mut();
        // Left to itself, the map would take room for six.
        headers.reserve(3 + usize::from(self.credentials.authorization.is_some()));
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        headers.insert(header::TE, HeaderValue::from_static("trailers"));
        headers.insert(HeaderName::from_static("grpc-timeout"), timeout_header(deadline));
        if let Some(authorization) = &self.credentials.authorization {
            headers.insert(header::AUTHORIZATION, authorization.clone());
        }
        request
    }
}

/// The time left, in tenths of a second, so that the header repeats and compresses. Most calls are sent within
/// a tenth of a second of when they were due, and so have the same.
fn timeout_header(deadline: Instant) -> HeaderValue {
    match deadline.saturating_duration_since(Instant::now()).as_millis() / 100 {
        99 => HeaderValue::from_static("9900m"),
        tenths => HeaderValue::try_from(format!("{}00m", tenths.max(1))).expect("digits are valid"),
    }
}

pub fn frame(message: &impl prost::Message) -> Bytes {
    Wire::frame(message.encoded_len(), |wire| wire.fields_of(message))
}

pub struct Channel {
    endpoint: Arc<Endpoint>,
    open: RefCell<Option<SendRequest<Bytes>>>,
    connecting: tokio::sync::Mutex<()>,
    failed_at: Cell<Option<Instant>>,
}

impl Channel {
    pub fn new(endpoint: Arc<Endpoint>) -> Rc<Channel> {
        let connecting = tokio::sync::Mutex::new(());
        Rc::new(Channel { endpoint, open: RefCell::default(), connecting, failed_at: Cell::default() })
    }

    /// A node that is down is tried in the background: a machine that is gone would hold calls up for seconds.
    pub fn is_down(self: &Rc<Self>) -> bool {
        let Some(failed_at) = self.failed_at.get() else { return false };
        if failed_at.elapsed() >= REDIAL_AFTER && self.connecting.try_lock().is_ok() {
            let channel = self.clone();
            tokio::task::spawn_local(async move { channel.reconnect().await });
        }
        true
    }

    pub async fn call(
        self: &Rc<Self>,
        method: Method,
        frame: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Status> {
        self.call_for(PROJECT, method, frame, deadline).await
    }

    /// The same, for a request that names this project.
    pub async fn call_for(
        self: &Rc<Self>,
        project: &str,
        method: Method,
        frame: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Status> {
        let sender = self.sender().await?;
        let mut request = self.endpoint.request(method, deadline);
        // The official clients send this with every call. A node needs it only before it reads a large one.
        if frame.len() > LARGE_REQUEST
            && let Ok(parameters) = HeaderValue::try_from(format!("project_id={project}"))
        {
            request.headers_mut().insert(HeaderName::from_static("x-goog-request-params"), parameters);
        }
        let exchanged = exchange(sender, request, frame).await;
        exchanged.map_err(|error| self.unavailable(error))?
    }

    pub async fn sender(self: &Rc<Self>) -> Result<SendRequest<Bytes>, Status> {
        if let Some(sender) = self.open.borrow().clone() {
            return Ok(sender);
        }
        // Boxed, because every operation's future would otherwise carry room for a handshake.
        Box::pin(self.reconnect()).await
    }

    async fn reconnect(self: &Rc<Self>) -> Result<SendRequest<Bytes>, Status> {
        let asked = Instant::now();
        let _one_at_a_time = self.connecting.lock().await;
        if let Some(sender) = self.open.borrow().clone() {
            return Ok(sender);
        }
        if self.failed_at.get().is_some_and(|at| at > asked) {
            return Err(self.unavailable("no connection"));
        }
        let connected = timeout(SILENCE, self.connect()).await.unwrap_or_else(|late| Err(late.into()));
        self.failed_at.set(connected.is_err().then(Instant::now));
        connected.map_err(|error| self.unavailable(error))
    }

    async fn connect(self: &Rc<Self>) -> Result<SendRequest<Bytes>> {
        let socket = TcpStream::connect(&self.endpoint.address).await?;
        socket.set_nodelay(true)?;
        let Some(tls) = &self.endpoint.credentials.tls else { return self.handshake(socket).await };
        let host = self.endpoint.uris[0].host().unwrap_or_default().trim_matches(['[', ']']);
        self.handshake(tls.connect(ServerName::try_from(host.to_owned())?, socket).await?).await
    }

    async fn handshake(
        self: &Rc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    ) -> Result<SendRequest<Bytes>> {
        let (sender, mut connection) = h2::client::Builder::new()
            .initial_window_size(16 << 20)
            .initial_connection_window_size(1 << 30)
            .max_frame_size(1 << 20)
            .enable_push(false)
            .handshake(socket)
            .await?;
        let mut pings = connection.ping_pong().context("a new connection has its pings")?;
        let channel = self.clone();
        tokio::task::spawn_local(async move {
            let silent = async {
                while let Ok(Ok(_)) = timeout(SILENCE, pings.ping(h2::Ping::opaque())).await {
                    sleep(SILENCE / 3).await;
                }
            };
            tokio::select! { biased; _ = connection => {}, () = silent => {} }
            channel.open.take();
            channel.failed_at.set(Some(Instant::now()));
        });
        self.open.replace(Some(sender.clone()));
        Ok(sender)
    }

    fn unavailable(&self, why: impl std::fmt::Display) -> Status {
        Status::unavailable(format!("cannot reach {}: {why}", self.endpoint.address))
    }
}

async fn exchange(
    sender: SendRequest<Bytes>,
    request: Request<()>,
    frame: Bytes,
) -> Result<Result<Bytes, Status>, h2::Error> {
    let (response, mut sending) = sender.ready().await?.send_request(request, false)?;
    sending.send_data(frame, true)?;
    let (head, mut body) = response.await?.into_parts();
    // Most answers come in one piece, which needs no list.
    let (mut message, mut pieces) = (Bytes::new(), Vec::new());
    while let Some(piece) = body.data().await.transpose()? {
        body.flow_control().release_capacity(piece.len())?;
        if message.is_empty() { message = piece } else { pieces.push(piece) }
    }
    if !pieces.is_empty() {
        pieces.insert(0, message);
        message = pieces.concat().into();
    }
    // A refusal may come with no body, and then its status is among the headers.
    let trailers = body.trailers().await?.unwrap_or(head.headers);
    message.advance(FRAME_HEADER.min(message.len()));
    Ok(verdict(&trailers).map(|()| message))
}

fn verdict(trailers: &HeaderMap) -> Result<(), Status> {
    if trailers.get("grpc-status").is_some_and(|status| status == "0") {
        return Ok(());
    }
    Err(Status::from_header_map(trailers).unwrap_or_else(|| Status::new(Code::Unknown, "not a gRPC answer")))
}
