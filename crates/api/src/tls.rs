//! TLS for clients. The certificate's files may be replaced while the node runs.

use std::error::Error;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quorate_node::{ClientSecurity, Config, check_certificate, earliest_expiry, read_text};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

/// The first byte of a TLS handshake.
pub const OPENING: u8 = 0x16;
pub const HTTP2: &[u8] = b"h2";
/// How long before a certificate expires the node begins to say so.
const NOTICE: Duration = Duration::from_secs(60 * DAY_SECONDS);
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// The time until the first certificate in this node's files expires, with that file. The authorities' count too.
pub fn time_left(config: &Config) -> Option<(Duration, &Path)> {
    let for_peers = config.tls.iter().flat_map(|files| [&files.cert, &files.ca]);
    let files = for_peers.chain(config.clients.iter().map(|files| &files.cert));
    let (expiry, file) = files.filter_map(|file| Some((earliest_expiry(file).ok()?, file))).min()?;
    Some((expiry.duration_since(SystemTime::now()).unwrap_or_default(), file))
}

/// What an operator should be told, if a certificate expires soon.
pub fn expiry_warning(config: &Config) -> Option<String> {
    let (left, file) = time_left(config).filter(|(left, _)| *left < NOTICE)?;
    let when = match left.as_secs() {
        0 => "has expired".into(),
        seconds => format!("expires within {} days", seconds.div_ceil(DAY_SECONDS)),
    };
    Some(format!("a certificate in {} {when}; renew it with `quorate cert`", file.display()))
}

pub fn load(files: &ClientSecurity) -> io::Result<TlsAcceptor> {
    configure(files).map(|config| Arc::new(config).into()).map_err(|error| {
        let (cert, key) = (files.cert.display(), files.key.display());
        io::Error::other(format!("cannot use {cert} and {key} for clients: {error}"))
    })
}

/// Reads the files again. A certificate that also serves the other nodes is taken only if it is fit for them.
pub fn reload(config: &Config) -> io::Result<Option<TlsAcceptor>> {
    let Some(files) = &config.clients else { return Ok(None) };
    if let Some(for_peers) = config.tls.as_ref().filter(|for_peers| for_peers.cert == files.cert) {
        check_certificate(for_peers, &config.cluster.id, &config.name)?;
    }
    load(files).map(Some)
}

fn configure(files: &ClientSecurity) -> Result<ServerConfig, Box<dyn Error>> {
    let chain =
        CertificateDer::pem_slice_iter(read_text(&files.cert)?.as_bytes()).collect::<Result<_, _>>()?;
    #[allow(deprecated, reason = "the alternative takes minutes to build, and needs more tools")]
    let mut provider = crypto::ring::default_provider();
    // The cheapest suite first: servers have AES in hardware.
    provider
        .cipher_suites
        .sort_by_key(|suite| *suite != crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(read_text(&files.key)?.as_bytes())?)?;
    config.ignore_client_order = true;
    // A proxy offers both, and only HTTP/2 can carry gRPC.
    config.alpn_protocols = vec![HTTP2.into(), b"http/1.1".into()];
    Ok(config)
}
