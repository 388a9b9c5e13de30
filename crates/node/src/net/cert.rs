//! Making certificates for the nodes of a cluster.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use crate::TlsFiles;
use crate::config::check_name;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) fn cluster_subject(cluster: &str) -> String {
    format!("{cluster}.quorate")
}

pub(super) fn node_subject(cluster: &str, node: &str) -> String {
    format!("{node}.{cluster}.quorate")
}

/// Writes `NODE.pem` and `NODE.key` into `dir`, replacing earlier ones. They are signed by the
/// authority in `ca.key` there, which is made if the folder has none. `hosts` are what clients dial.
pub fn issue_certificate(
    dir: &Path,
    cluster: &str,
    node: &str,
    hosts: &[String],
    days: u16,
) -> io::Result<TlsFiles> {
    check_name("the cluster's id", cluster)
        .and(check_name("a node's name", node))
        .map_err(io::Error::other)?;
    if node == "ca" {
        return Err(io::Error::other("a node named ca would overwrite the authority's files"));
    }
    fs::create_dir_all(dir)?;
    let issuer = authority(dir, cluster)?;
    let subjects = [node_subject(cluster, node), cluster_subject(cluster)];
    let mut params = CertificateParams::new([&subjects, hosts].concat()).map_err(io::Error::other)?;
    params.distinguished_name.push(DnType::CommonName, node);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.not_after = (SystemTime::now() + DAY * days.into()).into();
    let key = new_key()?;
    let certificate = params.signed_by(&key, &issuer).map_err(io::Error::other)?;

    let file = |kind| dir.join(format!("{node}.{kind}"));
    let files = TlsFiles { ca: dir.join("ca.pem"), cert: file("pem"), key: file("key") };
    replace(&files.key, &key.serialize_pem(), 0o600)?;
    replace(&files.cert, &certificate.pem(), 0o644)?;
    Ok(files)
}

fn authority(dir: &Path, cluster: &str) -> io::Result<Issuer<'static, KeyPair>> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Quorate cluster authority");
    params.distinguished_name.push(DnType::OrganizationName, cluster);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let (key_file, cert_file) = (dir.join("ca.key"), dir.join("ca.pem"));
    if cert_file.exists() {
        let pem = fs::read_to_string(&key_file).map_err(|error| {
            io::Error::other(format!("cannot read the authority's key, {}: {error}", key_file.display()))
        })?;
        return Ok(Issuer::new(params, KeyPair::from_pem(&pem).map_err(io::Error::other)?));
    }
    let key = new_key()?;
    replace(&key_file, &key.serialize_pem(), 0o600)?;
    replace(&cert_file, &params.self_signed(&key).map_err(io::Error::other)?.pem(), 0o644)?;
    Ok(Issuer::new(params, key))
}

/// Handshakes run on the thread that serves the links. With the library's default, P-384, each takes milliseconds.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

/// A running node never sees half of a file.
fn replace(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)
}
