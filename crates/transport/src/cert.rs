//! Making certificates for the nodes of a cluster.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::tls::{check_issuer, check_owner, cluster_subject, node_subject};
use crate::TlsFiles;
use crate::check_name;
use crate::pem;
use crate::{read_text, replace_text};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Writes `NODE.pem` and `NODE.key` into `dir`, replacing earlier ones. They are signed by the
/// authority in `ca.pem` and `ca.key` there. `hosts` are what clients dial.
pub fn issue_certificate(
    dir: &Path,
    cluster: &str,
    node: &str,
    hosts: &[String],
    days: u16,
) -> io::Result<TlsFiles> {
    issue(dir, cluster, node, hosts, days, Bearer::Node)
}

/// The same for a certificate that only proves the `hosts` to clients, such as a load balancer's. It names
/// no node and cannot be shown by a caller, so its holder cannot join the cluster. `name` names its files.
pub fn issue_certificate_for_clients(
    dir: &Path,
    cluster: &str,
    name: &str,
    hosts: &[String],
    days: u16,
) -> io::Result<TlsFiles> {
    issue(dir, cluster, name, hosts, days, Bearer::Endpoint)
}

/// Refuses the names for which no authority would issue a certificate into `dir`. It writes nothing, so a command
/// can ask about all its certificates before it makes the first.
pub fn check_certificate_request(
    dir: &Path,
    cluster: &str,
    node: &str,
    hosts: &[String],
    is_for_clients: bool,
) -> io::Result<()> {
    check_name("the cluster's id", cluster)
        .and(check_name("a node's name", node))
        .map_err(io::Error::other)?;
    if node.eq_ignore_ascii_case("ca") {
        return Err(io::Error::other("a node named ca would overwrite the authority's files"));
    }
    if let Some(host) =
        hosts.iter().find(|host| host.to_lowercase().trim_end_matches('.').ends_with(".quorate"))
    {
        return Err(io::Error::other(format!(
            "the host {host} ends in .quorate, so the certificate could pass for another node's. Choose another"
        )));
    }
    CertificateParams::new(hosts).map_err(io::Error::other)?;
    let file = dir.join(format!("{node}.pem"));
    let is_a_nodes = |earlier| check_owner(&earlier, cluster, node).is_ok();
    let earlier = read_text(&file).unwrap_or_default();
    if is_for_clients && CertificateDer::from_pem_slice(earlier.as_bytes()).is_ok_and(is_a_nodes) {
        return Err(io::Error::other(format!(
            "{} is a node's certificate, which one for clients cannot replace. Nothing was written. Choose \
             another name",
            file.display()
        )));
    }
    Ok(())
}

/// What a certificate lets its holder be.
#[derive(Clone, Copy, PartialEq)]
enum Bearer {
    Node,
    Endpoint,
}

fn issue(
    dir: &Path,
    cluster: &str,
    node: &str,
    hosts: &[String],
    days: u16,
    bearer: Bearer,
) -> io::Result<TlsFiles> {
    check_certificate_request(dir, cluster, node, hosts, bearer == Bearer::Endpoint)?;
    let read = |name: &str| {
        read_text(dir.join(name)).map_err(|error| {
            io::Error::other(format!(
                "cannot read {}: {error}. Nothing was written. Give --dir the folder that holds the cluster's \
                 ca.key, with a copy of ca.pem from any node. Only a new cluster needs --new-authority",
                dir.join(name).display()
            ))
        })
    };
    let (authority_key, authority) = (read("ca.key")?, read("ca.pem")?);
    let authority_key = KeyPair::from_pem(&authority_key).map_err(|_| pem::malformed("the key in ca.key"))?;
    let issuer = Issuer::new(authority_params(cluster), authority_key);
    let subjects = [node_subject(cluster, node), cluster_subject(cluster)];
    let mut params = CertificateParams::new([&subjects, hosts].concat()).map_err(io::Error::other)?;
    params.distinguished_name.push(DnType::CommonName, node);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    // All of a cluster's authorities have one name, so a client that trusts two needs this to tell which has signed.
    params.use_authority_key_identifier_extension = true;
    // A machine whose clock has been reset says 1970, and must still reach the peers that outvote it.
    params.not_before = UNIX_EPOCH.into();
    params.not_after = (SystemTime::now() + DAY * days.into()).into();
    let key = new_key()?;
    // A node's certificate is made in either case, since it is what the check of the authority understands.
    let mut certificate = params.signed_by(&key, &issuer).map_err(io::Error::other)?;
    check_issuer(authority.as_bytes(), &[certificate.der().clone()]).map_err(|_| {
        io::Error::other(format!(
            "ca.key and ca.pem in {} are not one authority of cluster {cluster}, so no node would accept the \
             certificate. Nothing was written. Check --cluster, and that the two files belong together",
            dir.display()
        ))
    })?;

    let file = |kind| dir.join(format!("{node}.{kind}"));
    let files = TlsFiles { ca: dir.join("ca.pem"), cert: file("pem"), key: file("key") };
    if bearer == Bearer::Endpoint {
        params.subject_alt_names.drain(..subjects.len());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        certificate = params.signed_by(&key, &issuer).map_err(io::Error::other)?;
    }
    replace_text(&files.key, &key.serialize_pem(), 0o600, true)?;
    replace_text(&files.cert, &certificate.pem(), 0o644, true)?;
    Ok(files)
}

/// Makes a new authority, `ca.pem` and `ca.key`, in `dir`. It never replaces either file.
pub fn create_authority(dir: &Path, cluster: &str) -> io::Result<()> {
    check_name("the cluster's id", cluster).map_err(io::Error::other)?;
    let (key_file, cert_file) = (dir.join("ca.key"), dir.join("ca.pem"));
    if let Some(file) = [&key_file, &cert_file].into_iter().find(|file| file.symlink_metadata().is_ok()) {
        return Err(io::Error::other(format!(
            "{} exists, and an authority is never replaced. Nothing was written. Choose another folder",
            file.display()
        )));
    }
    fs::create_dir_all(dir)?;
    let key = new_key()?;
    let certificate = authority_params(cluster).self_signed(&key).map_err(io::Error::other)?;
    for (path, text, mode) in [(key_file, key.serialize_pem(), 0o600), (cert_file, certificate.pem(), 0o644)]
    {
        let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}

/// When the first of the certificates in a text expires.
pub fn earliest_expiry(text: &[u8]) -> io::Result<SystemTime> {
    let all = pem::parse_certificates(text)?.into_iter().map(|it| expiry_of(&it).map_err(io::Error::other));
    let all = all.collect::<io::Result<Vec<_>>>()?;
    all.into_iter().min().ok_or_else(|| io::Error::other("the file holds no certificate"))
}

/// Finds `notAfter` by the layout in section 4.1 of RFC 5280.
fn expiry_of(certificate: &[u8]) -> yasna::ASN1Result<SystemTime> {
    let part = |sequence: &[u8], position: usize| {
        let parts = yasna::parse_der(sequence, |reader| reader.collect_sequence_of(|part| part.read_der()))?;
        // Only the version, which is optional, has a tag of this kind before the parts that are wanted here.
        let mut parts = parts.into_iter().filter(|part| part.first() != Some(&0xa0));
        parts.nth(position).ok_or(yasna::ASN1Error::new(yasna::ASN1ErrorKind::Eof))
    };
    let not_after = part(&part(&part(certificate, 0)?, 3)?, 1)?;
    let time = yasna::parse_der(&not_after, |reader| reader.read_utctime().map(|time| *time.datetime()))
        .or_else(|_| {
            yasna::parse_der(&not_after, |reader| Ok(*reader.read_generalized_time()?.datetime()))
        })?;
    Ok(time.into())
}

fn authority_params(cluster: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Quorate cluster authority");
    params.distinguished_name.push(DnType::OrganizationName, cluster);
    params.not_before = UNIX_EPOCH.into();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Handshakes run on the thread that serves the links. With the library's default, P-384, each takes milliseconds.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}
