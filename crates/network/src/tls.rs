//! TLS 1.3 with raw Ed25519 public keys (RFC 7250): no certificates, no resumption.
//!
//! A handshake signature starts with 64 spaces (RFC 8446, 4.4.3) and a protocol signature with a
//! length and a `jonquil/` tag, so the validator key can make both.

use std::collections::HashMap;
use std::sync::Arc;

use jonquil_types::{PublicKey, SigningKey, ValidatorIndex};
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

/// DER prefixes of an Ed25519 `SubjectPublicKeyInfo` and `PrivateKeyInfo` (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// This validator's key, in the form that rustls signs with.
pub(crate) struct TlsIdentity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

/// Accepts a peer that proves possession of one of the listed keys.
#[derive(Debug)]
pub(crate) struct PinnedKeys {
    provider: Arc<CryptoProvider>,
    indexes: RwLock<HashMap<PublicKey, ValidatorIndex>>,
}

impl TlsIdentity {
    pub(crate) fn new(key: &SigningKey) -> Result<Self, Error> {
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &key.to_bytes()].concat());
        let public_key = CertificateDer::from([PUBLIC_KEY_PREFIX, &key.get_public_key().0].concat());
        let key = CertifiedKey::new(vec![public_key], ring::sign::any_eddsa_type(&private_key)?);
        let cipher_suites = vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ];
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange; peer traffic is public data")]
        let provider = CryptoProvider { cipher_suites, ..ring::default_provider() };
        Ok(Self { provider: Arc::new(provider), key: Arc::new(key) })
    }

    pub(crate) fn pin_keys(
        &self,
        keys: impl IntoIterator<Item = (PublicKey, ValidatorIndex)>,
    ) -> Arc<PinnedKeys> {
        Arc::new(PinnedKeys {
            provider: self.provider.clone(),
            indexes: RwLock::new(keys.into_iter().collect()),
        })
    }

    pub(crate) fn build_client_config(
        &self,
        server: Arc<PinnedKeys>,
        protocol: Vec<u8>,
        is_anonymous: bool,
    ) -> Result<ClientConfig, Error> {
        let builder = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(server);
        let mut config = match is_anonymous {
            true => builder.with_no_client_auth(),
            false => builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            ))),
        };
        config.alpn_protocols = vec![protocol];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Ok(config)
    }

    pub(crate) fn build_server_config(
        &self,
        clients: Arc<dyn ClientCertVerifier>,
        protocols: Vec<Vec<u8>>,
    ) -> Result<ServerConfig, Error> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(clients)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = protocols;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }
}

impl PinnedKeys {
    pub(crate) fn set_keys(&self, keys: impl IntoIterator<Item = (PublicKey, ValidatorIndex)>) {
        *self.indexes.write() = keys.into_iter().collect();
    }

    pub(crate) fn find_validator(&self, raw_key: &CertificateDer<'_>) -> Result<ValidatorIndex, Error> {
        let public_key = raw_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|bytes| bytes.try_into().ok());
        let public_key = PublicKey(public_key.ok_or(CertificateError::BadEncoding)?);
        let index = self.indexes.read().get(&public_key).copied();
        index.ok_or_else(|| Error::General(format!("the peer presented the unexpected key {public_key}")))
    }
}

/// The methods that the client and the server verifier traits both require.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _raw_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not supported".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            raw_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &raw_key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_validator(raw_key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        raw_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_validator(raw_key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
