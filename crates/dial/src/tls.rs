//! TLS to a proxy in front of a node, with certificates of the web PKI or of a private authority.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::ca_file::CaFileVerifier;

pub type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
/// Needs a flush after each write, because TLS buffers what the socket does not accept.
pub type WriteHalf = Box<dyn AsyncWrite + Send + Sync + Unpin>;

/// Clones share the trusted authorities and the session cache.
#[derive(Clone)]
pub struct TlsClient(TlsConnector);

/// Returns the halves of a connection without TLS.
pub fn split_stream(stream: TcpStream) -> (ReadHalf, WriteHalf) {
    let (reader, writer) = stream.into_split();
    (Box::new(reader), Box::new(writer))
}

fn read_authorities(path: &Path) -> Result<CaFileVerifier, Box<dyn std::error::Error>> {
    CaFileVerifier::new(CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?, build_provider())
}

#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but the validator mesh already links it"
)]
pub(crate) fn build_provider() -> Arc<crypto::CryptoProvider> {
    Arc::new(crypto::ring::default_provider())
}

fn load_system_authorities() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

impl TlsClient {
    /// Trusts only the PEM certificates in `ca_file`, or without one those of the operating system.
    pub fn new(ca_file: Option<&Path>) -> io::Result<Self> {
        let builder = ClientConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?;
        let builder = match ca_file {
            Some(path) => {
                let verifier = read_authorities(path)
                    .map_err(|error| io::Error::other(format!("{}: {error}", path.display())))?;
                builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier))
            }
            None => builder.with_root_certificates(load_system_authorities()),
        };
        Ok(Self(Arc::new(builder.with_no_client_auth()).into()))
    }

    /// Performs the handshake. The certificate must name `host`, a DNS name or an IP address as in a URL.
    pub async fn secure_stream(&self, host: &str, stream: TcpStream) -> io::Result<(ReadHalf, WriteHalf)> {
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())
            .map_err(|error| io::Error::new(ErrorKind::InvalidInput, format!("host {host:?}: {error}")))?;
        let build_error = |error: io::Error| io::Error::new(error.kind(), format!("TLS handshake: {error}"));
        let (reader, writer) = tokio::io::split(self.0.connect(name, stream).await.map_err(build_error)?);
        Ok((Box::new(reader), Box::new(writer)))
    }
}
