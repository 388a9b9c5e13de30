//! TLS for clients. The certificate's files may be replaced while the node runs.

use std::error::Error;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quorate_node::{
    ClientSecurity, Config, Node, check_certificate, earliest_expiry, parse_certificates, parse_private_key,
    read_text,
};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ServerConfig, crypto};

/// How long before a certificate expires the node begins to say so.
const NOTICE: Duration = Duration::from_secs(60 * DAY_SECONDS);
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// When the certificate expires that clients are shown. Its file may hold a newer one that could not be loaded.
static EXPIRY: Mutex<Option<SystemTime>> = Mutex::new(None);

/// The time until the first certificate that this node uses expires, with its file. The authorities' count too.
pub fn time_left(node: &Node) -> Option<(Duration, &Path)> {
    let for_clients = EXPIRY.lock().zip(node.config().clients.as_ref().map(|files| &*files.cert));
    let (expiry, file) = node.membership().expiries().chain(for_clients).min()?;
    Some((expiry.duration_since(SystemTime::now()).unwrap_or_default(), file))
}

/// What an operator should be told, if a certificate expires soon, or if a restart would fail on the files.
pub fn expiry_warning(node: &Node) -> Option<String> {
    let expiring = time_left(node).filter(|(left, _)| *left < NOTICE).map(|(left, file)| {
        let when = match left.as_secs() {
            0 => "has expired".into(),
            seconds => format!("expires within {} days", seconds.div_ceil(DAY_SECONDS)),
        };
        format!("a certificate in {} {when}; renew it with `quorate cert`", file.display())
    });
    let Config { tls, clients, cluster, name, .. }: &Config = node.config();
    let for_peers = tls.iter().map(|files| check_certificate(files, &cluster.id, name));
    let unusable = for_peers.chain(clients.iter().map(|files| read(files).map(drop))).find_map(Result::err);
    let unusable =
        unusable.map(|why| format!("its certificate's files are unusable, so it could not restart: {why}"));
    expiring.into_iter().chain(unusable).reduce(|one, other| format!("{one}; {other}"))
}

/// The caller must put the result to use.
pub fn load(files: &ClientSecurity) -> io::Result<TlsAcceptor> {
    let (config, expiry) = read(files)?;
    *EXPIRY.lock() = Some(expiry);
    Ok(Arc::new(config).into())
}

fn read(files: &ClientSecurity) -> io::Result<(ServerConfig, SystemTime)> {
    configure(files).map_err(|error| {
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

fn configure(files: &ClientSecurity) -> Result<(ServerConfig, SystemTime), Box<dyn Error>> {
    let chain = read_text(&files.cert)?.into_bytes();
    #[allow(deprecated, reason = "the alternative takes minutes to build, and needs more tools")]
    let mut provider = crypto::ring::default_provider();
    // The cheapest suite first: servers have AES in hardware.
    provider
        .cipher_suites
        .sort_by_key(|suite| *suite != crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            parse_certificates(&chain)?,
            parse_private_key(read_text(&files.key)?.as_bytes())?,
        )?;
    config.ignore_client_order = true;
    // A proxy offers both, and only HTTP/2 can carry gRPC.
    config.alpn_protocols = vec![quorate_port::ALPN_HTTP2.into(), b"http/1.1".into()];
    Ok((config, earliest_expiry(&chain)?))
}
