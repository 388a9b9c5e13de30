//! Opening a connection to a node: TCP, the preface, TLS, and the token.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_call::wire::{self, Head, Preface, Reply, Request, Welcome};
use quorate_protocol::{Instant, Partition};
use quorate_transport::frame::Connection;
use quorate_transport::uptime;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{self, RootCertStore};
use tonic::{Code, Status};

use crate::Options;

const TIMEOUT: Duration = Duration::from_secs(4);

/// Holds the TLS settings and the token. Their files are read whenever they are needed, so they may be replaced.
#[derive(Clone)]
pub struct Dialer {
    options: Options,
    /// In the rig, the gateway's number. It then dials pipes in memory.
    #[cfg(test)]
    pub in_rig: Option<usize>,
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

/// A connection that a node has welcomed.
pub struct Dialed {
    pub connection: Connection,
    pub welcome: Welcome,
    /// When the `Hello` was sent.
    pub asked: Instant,
    pub token: Option<String>,
}

/// Whether a dial has failed because of the gateway's settings, so that trying again is of little use.
pub fn is_mistake(failure: &Status) -> bool {
    failure.code() != Code::Unavailable
}

fn unreachable(error: io::Error) -> Status {
    Status::unavailable(error.to_string())
}

fn mistake(why: anyhow::Error) -> Status {
    Status::failed_precondition(format!("{why:#}"))
}

impl Dialer {
    pub fn new(options: &Options) -> Result<Dialer> {
        let dialer = Dialer {
            options: options.clone(),
            #[cfg(test)]
            in_rig: None,
        };
        let (token, tls) = (dialer.token()?, dialer.tls()?);
        if let Some(file) = &options.token_file {
            ensure!(
                token.is_some(),
                "{} is empty. Put a token from `quorate token create` in it",
                file.display()
            );
        }
        ensure!(
            token.is_none() || tls.is_some(),
            "a token is never sent without TLS. Give the cluster's ca.pem with --ca"
        );
        Ok(dialer)
    }

    pub fn token(&self) -> Result<Option<String>> {
        let text = match &self.options.token_file {
            Some(file) => quorate_transport::read_text(file)
                .with_context(|| format!("cannot read {}", file.display()))?,
            None => self.options.token.clone().unwrap_or_default(),
        };
        let token = quorate_transport::clean_token(&text);
        ensure!(
            token.len() <= 256 && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "that is not a token. Give only the word that `quorate token create` has printed"
        );
        Ok((!token.is_empty()).then(|| token.into()))
    }

    fn tls(&self) -> Result<Option<TlsConnector>> {
        let Some(file) = &self.options.ca else { return Ok(None) };
        let pem =
            quorate_transport::read_text(file).with_context(|| format!("cannot read {}", file.display()))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok));
        ensure!(!roots.is_empty(), "{} holds no certificate. Give --ca the cluster's ca.pem", file.display());
        Ok(Some(Arc::new(quorate_transport::client_trusting(roots).with_no_client_auth()).into()))
    }

    /// Connects to the worker that owns a partition.
    pub async fn dial(
        &self,
        address: &str,
        partition: Partition,
        proxy: Option<SocketAddr>,
    ) -> Result<Dialed, Status> {
        let dialing = async {
            #[cfg(test)]
            if let Some(gateway) = self.in_rig {
                return self
                    .open(crate::rig::connect(gateway, address).map_err(unreachable)?, address, partition)
                    .await;
            }
            let socket = quorate_transport::connect(address, proxy).await.map_err(unreachable)?;
            self.open(socket, address, partition).await
        };
        tokio::time::timeout(TIMEOUT, dialing).await.map_err(|_| Status::unavailable("it does not answer"))?
    }

    async fn open(
        &self,
        mut socket: impl Socket,
        address: &str,
        partition: Partition,
    ) -> Result<Dialed, Status> {
        let (tls, token) = (self.tls().map_err(mistake)?, self.token().map_err(mistake)?);
        let preface = Preface { version: wire::VERSION, is_encrypted: tls.is_some(), partition };
        socket.write_all(&preface.encode()).await.map_err(unreachable)?;
        match tls {
            Some(tls) => greet(self.encrypt(socket, address, tls).await?, token).await,
            None => greet(Connection::over(socket), None).await,
        }
    }

    async fn encrypt(
        &self,
        socket: impl Socket,
        address: &str,
        tls: TlsConnector,
    ) -> Result<Connection, Status> {
        let host = address.rsplit_once(':').unwrap_or_default().0.trim_matches(['[', ']']);
        let name = self.options.server_name.as_deref().unwrap_or(host);
        let name =
            ServerName::try_from(name.to_owned()).with_context(|| format!("no certificate can name {name}"));
        let socket = tls.connect(name.map_err(mistake)?, socket).await.map_err(|error| {
            match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(why)) => Status::failed_precondition(format!(
                    "its certificate is not trusted ({why}). Give --ca the ca.pem of this cluster's authority. The \
                     certificate must name the node's host, or what --server-name gives"
                )),
                _ => Status::unavailable(format!("TLS has failed ({error}). If the cluster has no TLS, leave out --ca")),
            }
        });
        socket.map(Connection::over)
    }
}

async fn greet(mut connection: Connection, token: Option<String>) -> Result<Dialed, Status> {
    let (asked, has_token) = (uptime(), token.is_some());
    let hello = (Head::of(1), Request::Hello(token.clone()), quorate_transport::clock_name());
    connection.send(&hello).await.map_err(unreachable)?;
    match connection.inbox.next::<(u64, Reply)>().await {
        Ok((_, Reply::Welcome(welcome))) => Ok(Dialed { connection, welcome, asked, token }),
        Ok((_, Reply::Refusal(code, _))) if code == Code::Unauthenticated as i32 => Err(bad_token(has_token)),
        Ok((_, Reply::Refusal(code, why))) => Err(Status::new(code.into(), why)),
        _ => Err(Status::unavailable("it does not answer as the client port of a node that serves gateways")),
    }
}

/// The node's own words would tell the application to send a token, which a gateway ignores.
pub fn bad_token(has_token: bool) -> Status {
    let problem = if has_token {
        "the gateway's token is unknown or revoked"
    } else {
        "the cluster needs TLS and a token"
    };
    Status::unauthenticated(format!(
        "{problem}. Give the gateway --ca, and --token-file with a token from `quorate token create`"
    ))
}
