//! The parsed form of an endpoint: where to connect, and with which TLS settings and headers.

use std::io;

use jonquil_api::ConnectionOptions;
use jonquil_dial::{ReadHalf, TlsClient, WriteHalf, split_stream};
use jsonrpsee::client_transport::ws::{HeaderMap, HeaderValue, Url};
use tokio::net::TcpStream;

use crate::{ClientConfig, ClientError};

#[derive(Clone)]
pub struct EndpointAddress {
    /// The caller's text, which errors show.
    pub name: String,
    /// `host:port`.
    pub authority: String,
    /// For the WebSocket handshake on the result of [`Self::secure_stream`], so its scheme is always `ws`.
    pub url: Url,
    pub headers: HeaderMap,
    tls_client: Option<TlsClient>,
}

fn parse_url(text: &str) -> Result<Url, String> {
    let (scheme, address) = text.split_once("://").unwrap_or(("ws", text));
    let scheme = match &*scheme.to_ascii_lowercase() {
        "ws" | "http" => "ws",
        "wss" | "https" => "wss",
        _ => return Err(format!("expected the scheme ws, wss, http or https, found {scheme}")),
    };
    let url = Url::parse(&format!("{scheme}://{address}")).map_err(|error| error.to_string())?;
    match url.password() {
        Some(_) => Err("errors and reports would show its password; use the authorization option".into()),
        None => Ok(url),
    }
}

/// Returns what only the endpoints with TLS use.
fn build_tls_settings(config: &ClientConfig) -> Result<(TlsClient, HeaderMap), ClientError> {
    let build_error = |name, reason| ClientError::InvalidOption { name, reason };
    let mut headers = HeaderMap::new();
    if let Some(text) = &config.authorization {
        let value = HeaderValue::from_str(text.trim());
        headers
            .insert("authorization", value.map_err(|error| build_error("authorization", error.to_string()))?);
    }
    let tls_client = TlsClient::new(config.ca_file.as_deref());
    Ok((tls_client.map_err(|error| build_error("ca_file", error.to_string()))?, headers))
}

impl EndpointAddress {
    /// Reads the certificate authorities only if one of `endpoints` has TLS.
    pub fn parse_list(endpoints: &[String], config: &ClientConfig) -> Result<Vec<Self>, ClientError> {
        let tls_settings = std::cell::LazyCell::new(|| build_tls_settings(config));
        let parse_endpoint = |text: &String| {
            let name = text.trim().to_owned();
            let mut url = parse_url(&name)
                .map_err(|reason| ClientError::InvalidEndpoint { endpoint: name.clone(), reason })?;
            let (tls_client, headers) =
                (url.scheme() == "wss").then(|| tls_settings.clone()).transpose()?.unzip();
            let port = url.port_or_known_default().unwrap_or_default();
            let authority = format!("{}:{port}", url.host_str().unwrap_or_default());
            url.set_scheme("ws").expect("ws can replace wss");
            url.query_pairs_mut().extend_pairs(ConnectionOptions::LIBRARY_QUERY);
            Ok(Self { name, authority, url, headers: headers.unwrap_or_default(), tls_client })
        };
        endpoints.iter().map(parse_endpoint).collect()
    }

    /// Performs the TLS handshake, if the endpoint has TLS, on a connection to `authority`.
    pub async fn secure_stream(&self, stream: TcpStream) -> io::Result<(ReadHalf, WriteHalf)> {
        stream.set_nodelay(true)?;
        match &self.tls_client {
            Some(client) => client.secure_stream(self.url.host_str().unwrap_or_default(), stream).await,
            None => Ok(split_stream(stream)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_endpoint_with_tls_gets_port_443_and_the_authorization() {
        let config =
            ClientConfig { authorization: Some("Bearer secret\n".into()), ..ClientConfig::default() };
        for (text, authority, url_prefix, has_tls) in [
            ("node.invalid:1", "node.invalid:1", "ws://node.invalid:1/?", false),
            ("http://node.invalid", "node.invalid:80", "ws://node.invalid/?", false),
            (" HTTPS://node.invalid/rpc?key=1", "node.invalid:443", "ws://node.invalid/rpc?key=1&", true),
            ("wss://[::1]:8443", "[::1]:8443", "ws://[::1]:8443/?", true),
        ] {
            let address = EndpointAddress::parse_list(&[text.into()], &config).unwrap().remove(0);
            assert_eq!((address.authority.as_str(), address.tls_client.is_some()), (authority, has_tls));
            assert!(address.url.as_str().starts_with(url_prefix), "{}", address.url);
            let authorization = address.headers.get("authorization").map(|value| value.to_str().unwrap());
            assert_eq!(authorization, has_tls.then_some("Bearer secret"));
        }
    }
}
