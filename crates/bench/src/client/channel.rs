//! Unary gRPC calls on one HTTP/2 connection, which is made again when it breaks.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{HeaderValue, uri::Authority};
use quorate_transport::{clean_token, client_trusting, read_text};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tonic::Status;

use super::http2::{Connection, Method, Origin, Request};
use super::request::PROJECT;
use super::wire::Wire;

/// A node that has not answered a ping or a handshake for this long is taken for dead.
const SILENCE: Duration = Duration::from_secs(3);
/// The pause before a node that could not be reached is tried again.
const REDIAL_AFTER: Duration = Duration::from_secs(2);
const LARGE_REQUEST: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Credentials {
    tls: Option<TlsConnector>,
    authorization: Option<String>,
}

impl Credentials {
    pub fn load(authority: Option<&Path>, token: Option<&str>) -> Result<Credentials> {
        let trust = |path: &Path| trust(path).with_context(|| format!("cannot use {}", path.display()));
        let bearer = |token: &str| {
            let value = format!("Bearer {}", clean_token(token));
            HeaderValue::try_from(&value).map(|_| value)
        };
        Ok(Credentials {
            tls: authority.map(trust).transpose()?,
            authorization: token.map(bearer).transpose().context("the token is not printable text")?,
        })
    }
}

fn trust(authority: &Path) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(read_text(authority)?.as_bytes()) {
        roots.add(certificate?)?;
    }
    Ok(Arc::new(tls_config(roots)).into())
}

pub fn tls_config(roots: RootCertStore) -> ClientConfig {
    let mut config = client_trusting(roots).with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    config
}

/// A node's client port.
pub struct Endpoint {
    origin: Origin,
    /// The name that the node's certificate must have.
    host: String,
    tls: Option<TlsConnector>,
}

impl Endpoint {
    pub fn new(address: &str, Credentials { tls, authorization }: Credentials) -> Result<Endpoint> {
        let parsed = address.parse::<Authority>().ok().filter(|parsed| parsed.port().is_some());
        let parsed = parsed.with_context(|| format!("`{address}` is not host:port"))?;
        let origin = Origin { authority: address.to_owned(), is_secure: tls.is_some(), authorization };
        Ok(Endpoint { origin, host: parsed.host().trim_matches(['[', ']']).to_owned(), tls })
    }

    pub fn address(&self) -> &str {
        &self.origin.authority
    }
}

pub fn frame(message: &impl prost::Message) -> Bytes {
    Wire::frame(message.encoded_len(), |wire| wire.fields_of(message))
}

pub struct Channel {
    endpoint: Arc<Endpoint>,
    open: RefCell<Option<Connection>>,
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
        // The official clients name the project in every call's headers. A node needs that only before it reads a
        // large one.
        let project = (frame.len() > LARGE_REQUEST).then(|| project.to_owned());
        self.connection().await?.call(Request { method, body: frame, deadline, project }).await
    }

    /// The open connection, or else a new one.
    pub async fn connection(self: &Rc<Self>) -> Result<Connection, Status> {
        if let Some(connection) = self.usable() {
            return Ok(connection);
        }
        // Boxed, because every operation's future would otherwise carry room for a handshake.
        Box::pin(self.reconnect()).await
    }

    fn usable(&self) -> Option<Connection> {
        self.open.borrow().clone().filter(Connection::takes_calls)
    }

    async fn reconnect(self: &Rc<Self>) -> Result<Connection, Status> {
        let asked = Instant::now();
        let _one_at_a_time = self.connecting.lock().await;
        if let Some(connection) = self.usable() {
            return Ok(connection);
        }
        if self.failed_at.get().is_some_and(|at| at > asked) {
            return Err(self.endpoint.origin.unavailable("no connection"));
        }
        let connected = timeout(SILENCE, self.connect()).await.unwrap_or_else(|late| Err(late.into()));
        self.failed_at.set(connected.is_err().then(Instant::now));
        connected.map_err(|error| self.endpoint.origin.unavailable(error))
    }

    async fn connect(self: &Rc<Self>) -> Result<Connection> {
        let socket = TcpStream::connect(&self.endpoint.origin.authority).await?;
        socket.set_nodelay(true)?;
        let Some(tls) = &self.endpoint.tls else { return self.handshake(socket).await };
        self.handshake(tls.connect(ServerName::try_from(self.endpoint.host.clone())?, socket).await?).await
    }

    async fn handshake(
        self: &Rc<Self>,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    ) -> Result<Connection> {
        let (connection, driver) = Connection::open(socket, self.endpoint.origin.clone(), SILENCE).await?;
        let channel = self.clone();
        tokio::task::spawn_local(async move {
            driver.await;
            // A connection that was closed gracefully may have been replaced already.
            if channel.usable().is_none() {
                channel.failed_at.set(Some(Instant::now()));
            }
        });
        self.open.replace(Some(connection.clone()));
        Ok(connection)
    }
}
