//! Verifies a server against the certificates of `ca_file`. The server may present one of them itself, also with
//! `CA:TRUE`, which `openssl req -x509` sets by default and the web PKI forbids.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

#[derive(Debug)]
pub(crate) struct CaFileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    web_pki: Arc<WebPkiServerVerifier>,
}

impl CaFileVerifier {
    pub fn new(
        certificates: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        if certificates.is_empty() {
            return Err("expected at least one PEM certificate".into());
        }
        let mut roots = RootCertStore::empty();
        certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
        let web_pki = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
        Ok(Self { certificates, web_pki })
    }
}

impl ServerCertVerifier for CaFileVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.web_pki.verify_server_cert(end_entity, intermediates, server_name, ocsp_response, now) {
            // webpki checks the validity period before this constraint, and the name after it.
            Err(Error::InvalidCertificate(CertificateError::Other(error)))
                if error.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
                    && self.certificates.contains(end_entity) =>
            {
                verify_server_name(&end_entity.try_into()?, server_name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.web_pki.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.web_pki.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.web_pki.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio_rustls::rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::tls::build_provider;

    /// Two results of `openssl req -x509 -subj /CN=localhost -addext subjectAltName=DNS:localhost -days 365`.
    const CERTIFICATES: &str = "\
-----BEGIN CERTIFICATE-----
MIIBUzCCAQWgAwIBAgIUCI/Id2MpolvgL1CA1Qxb3XB08LAwBQYDK2VwMBQxEjAQ
BgNVBAMMCWxvY2FsaG9zdDAeFw0yNzAxMTAwMzE4NDRaFw0yODAxMTAwMzE4NDRa
MBQxEjAQBgNVBAMMCWxvY2FsaG9zdDAqMAUGAytlcAMhAAXZHJeqOvqK9zToVjlN
iTPgG46IKFiPtLCZYrjQyaN4o2kwZzAdBgNVHQ4EFgQUQ3wJTzHfF0ogrUc7uPVF
B43GSngwHwYDVR0jBBgwFoAUQ3wJTzHfF0ogrUc7uPVFB43GSngwDwYDVR0TAQH/
BAUwAwEB/zAUBgNVHREEDTALgglsb2NhbGhvc3QwBQYDK2VwA0EAy09a3jhKB8f5
U6gEJAObn+2ZKxlbWXR+R60J+l3qU4vuktU0FuVk8wi12F9gmnnkpLpklJt+JRdi
T70SZQD0Cg==
-----END CERTIFICATE-----
-----BEGIN CERTIFICATE-----
MIIBUzCCAQWgAwIBAgIUTX7Gnvp6CPGxVGQ0jGpIJbk9HFYwBQYDK2VwMBQxEjAQ
BgNVBAMMCWxvY2FsaG9zdDAeFw0yNzAxMTAwMzE4NDRaFw0yODAxMTAwMzE4NDRa
MBQxEjAQBgNVBAMMCWxvY2FsaG9zdDAqMAUGAytlcAMhAH5zEX3CYopFalXtmVw9
1oG0ds7W5OhLoLPa8VtmUyKbo2kwZzAdBgNVHQ4EFgQUvcCSRU7ep0V/eFf30Lb0
05poJLEwHwYDVR0jBBgwFoAUvcCSRU7ep0V/eFf30Lb005poJLEwDwYDVR0TAQH/
BAUwAwEB/zAUBgNVHREEDTALgglsb2NhbGhvc3QwBQYDK2VwA0EAqFj4QM9wcVto
p5j8nx1tAGN2iNRkcgdFP8s5ndr3Ti9zJ0b/h6m4jHJdemCY2uq12iX5sQyPCMuy
YzBCg/pBCg==
-----END CERTIFICATE-----
";
    const ISSUED_AT_SECONDS: u64 = 1799551124;

    #[test]
    fn self_signed_certificate_needs_its_entry_its_name_and_its_period() {
        let certificates = Vec::from_iter(CertificateDer::pem_slice_iter(CERTIFICATES.as_bytes()).flatten());
        let verifier = CaFileVerifier::new(certificates[..1].to_vec(), build_provider()).unwrap();
        let is_accepted = |index: usize, host: &str, age_days: i64| {
            let time = Duration::from_secs(ISSUED_AT_SECONDS.saturating_add_signed(age_days * 86_400));
            let (name, now) = (ServerName::try_from(host).unwrap(), UnixTime::since_unix_epoch(time));
            verifier.verify_server_cert(&certificates[index], &[], &name, &[], now).is_ok()
        };
        assert!(is_accepted(0, "localhost", 1));
        assert!(!is_accepted(1, "localhost", 1));
        assert!(!is_accepted(0, "other.invalid", 1));
        assert!(!is_accepted(0, "localhost", -1) && !is_accepted(0, "localhost", 366));
    }
}
