//! Parsing certificates and keys. The parser's own errors quote the line that it stumbled on, which may be a whole key.

use std::io;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The certificates in a text.
pub fn parse_certificates(pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().map_err(|_| malformed("a certificate"))
}

/// The first private key in a text.
pub fn parse_private_key(pem: &[u8]) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(pem).map_err(|_| malformed("the private key"))
}

pub(crate) fn malformed(what: &str) -> io::Error {
    io::Error::other(format!("{what} is not in PEM form, whose BEGIN and END must be on lines of their own"))
}
