//! Mutual TLS. A certificate names its cluster, and one node of it: see [`cert`](super::cert).

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustls::client::WantsClientCert;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::short_chains::ShortChains;
use crate::socket::MovableSocket;
use crate::{TlsFiles, earliest_expiry, parse_certificates, parse_private_key, read_text};

type Problem = Box<dyn std::error::Error + Send + Sync>;

pub struct Tls {
    files: TlsFiles,
    cluster: String,
    node: String,
    loaded: Mutex<Loaded>,
}

#[derive(Clone)]
struct Loaded {
    /// The files as last read, whether or not they could be used.
    seen: Arc<[Vec<u8>; 3]>,
    /// When the authorities and the certificate expire that are in use.
    expiries: [SystemTime; 2],
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(files: &TlsFiles, cluster: &str, node: &str) -> io::Result<Tls> {
        let loaded = Mutex::new(load(read(files)?, cluster, node)?);
        Ok(Tls { files: files.clone(), cluster: cluster.into(), node: node.into(), loaded })
    }

    pub async fn connect(&self, socket: MovableSocket) -> io::Result<TlsStream<MovableSocket>> {
        let name = server_name(cluster_subject(&self.cluster))?;
        Ok(self.current().connector.connect(name, socket).await?.into())
    }

    pub async fn accept(&self, socket: MovableSocket) -> io::Result<TlsStream<MovableSocket>> {
        Ok(self.current().acceptor.accept(socket).await?.into())
    }

    /// When the certificates expire that the next handshake would use, each with the file that it was loaded from.
    pub fn expiries(&self) -> impl Iterator<Item = (SystemTime, &Path)> {
        self.current().expiries.into_iter().zip([&*self.files.ca, &*self.files.cert])
    }

    /// For a caller that shows one cluster's certificate to another.
    #[cfg(test)]
    pub fn calling(self, cluster: &str) -> Tls {
        Tls { cluster: cluster.into(), ..self }
    }

    /// Every handshake looks at the files. Halfway through a rotation they disagree with each
    /// other, and then what was loaded before stays in use.
    fn current(&self) -> Loaded {
        let mut loaded = self.loaded.lock();
        if let Ok(seen) = read(&self.files)
            && seen != loaded.seen
        {
            loaded.seen = seen.clone();
            match load(seen, &self.cluster, &self.node) {
                Ok(fresh) => {
                    tracing::info!("loaded new certificates for connections between nodes");
                    *loaded = fresh;
                }
                Err(error) => tracing::warn!(%error, "cannot use the new certificates, so the old ones stay"),
            }
        }
        loaded.clone()
    }
}

/// The name in every certificate of a cluster, which a node expects of whichever peer it dials.
pub(super) fn cluster_subject(cluster: &str) -> String {
    format!("{cluster}.quorate")
}

/// The name that only one node's certificate has.
pub(super) fn node_subject(cluster: &str, node: &str) -> String {
    format!("{node}.{cluster}.quorate")
}

/// Whether the certificate was issued to that node of that cluster.
pub fn check_owner(certificate: &CertificateDer, cluster: &str, node: &str) -> io::Result<()> {
    let parsed = ParsedCertificate::try_from(certificate).map_err(io::Error::other)?;
    rustls::client::verify_server_name(&parsed, &server_name(node_subject(cluster, node))?)
        .map_err(|_| io::Error::other(format!("the certificate was not issued to {node} of this cluster")))
}

/// Whether the files, as they are now, are ones that this node would use for its peers.
pub fn check_certificate(files: &TlsFiles, cluster: &str, node: &str) -> io::Result<()> {
    load(read(files)?, cluster, node).map(drop)
}

/// Whether a peer that trusts the authorities in `ca` would accept the chain now. A node that took any
/// other certificate would seem healthy until its connections next broke.
pub(super) fn check_issuer(ca: &[u8], chain: &[CertificateDer]) -> Result<(), Problem> {
    let verifier = ShortChains(
        WebPkiClientVerifier::builder_with_provider(authorities(ca)?.into(), provider()).build()?,
    );
    let (own, intermediates) = chain.split_first().ok_or("the `cert` file holds no certificate")?;
    verifier.verify_client_cert(own, intermediates, UnixTime::now()).map_err(|error| {
        format!(
            "the authority in `ca` does not vouch for the certificate in `cert` ({error}), so other nodes would \
             refuse it. Make a new one with `quorate cert`, from this cluster's ca.key"
        )
    })?;
    Ok(())
}

fn authorities(ca: &[u8]) -> Result<RootCertStore, Problem> {
    let mut roots = RootCertStore::empty();
    for authority in parse_certificates(ca)? {
        roots.add(authority)?;
    }
    Ok(roots)
}

#[allow(deprecated, reason = "the alternative takes minutes to build, and needs more tools")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The beginning of a TLS client's configuration, which trusts these authorities.
pub fn client_trusting(roots: RootCertStore) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    builder.expect("ring has the default versions").with_root_certificates(roots)
}

fn server_name(name: String) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name).map_err(io::Error::other)
}

fn read(files: &TlsFiles) -> io::Result<Arc<[Vec<u8>; 3]>> {
    let [ca, cert, key] = [&files.ca, &files.cert, &files.key].map(|path| {
        read_text(path)
            .map(String::into_bytes)
            .map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))
    });
    Ok(Arc::new([ca?, cert?, key?]))
}

fn load(seen: Arc<[Vec<u8>; 3]>, cluster: &str, node: &str) -> io::Result<Loaded> {
    let (client, server) = configure(&seen, cluster, node).map_err(io::Error::other)?;
    let expiries = [earliest_expiry(&seen[0])?, earliest_expiry(&seen[1])?];
    Ok(Loaded { seen, expiries, connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
}

fn configure(
    [ca, cert, key]: &[Vec<u8>; 3],
    cluster: &str,
    node: &str,
) -> Result<(ClientConfig, ServerConfig), Problem> {
    let roots = authorities(ca)?;
    let chain = parse_certificates(cert)?;
    check_owner(chain.first().ok_or("the `cert` file holds no certificate")?, cluster, node)?;
    check_issuer(ca, &chain)?;
    let key = parse_private_key(key)?;

    let provider = provider();
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(ShortChains(verifier)))
        .with_single_cert(chain.clone(), key.clone_key())?;
    // All nodes answer to one server name, so a ticket from one would be offered to the others.
    server.send_tls13_tickets = 0;
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ShortChains(verifier)))
        .with_client_auth_cert(chain, key)?;
    Ok((client, server))
}
