//! Refuses a long chain of certificates before anything is verified.
//!
//! Anybody can show a chain. The library searches it for a path to an authority, and a few dozen certificates that
//! name each other make that search take a minute, on a thread that all handshakes share.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// The authority that `quorate cert` makes needs none. This leaves room for an organization's own.
const MAX_INTERMEDIATES: usize = 2;

/// One of the library's verifiers, which is shown only short chains.
#[derive(Debug)]
pub struct ShortChains<V: ?Sized>(pub Arc<V>);

fn check_length(intermediates: &[CertificateDer]) -> Result<(), Error> {
    match intermediates.len() {
        0..=MAX_INTERMEDIATES => Ok(()),
        _ => Err(Error::General(format!(
            "a chain may have {MAX_INTERMEDIATES} intermediate certificates at most"
        ))),
    }
}

/// The methods that both kinds of verifier have, and that are left as they are.
macro_rules! pass_on_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for ShortChains<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_length(intermediates)?;
        self.0.verify_client_cert(own, intermediates, now)
    }

    pass_on_signatures!();
}

impl ServerCertVerifier for ShortChains<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_length(intermediates)?;
        self.0.verify_server_cert(own, intermediates, name, ocsp_response, now)
    }

    pass_on_signatures!();
}
