//! How a node is reached: name resolution, the environment's proxy, and TLS.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, NamedGroup, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tally_os::Addresses;
use tally_protocol::Machine;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tower::ServiceExt;

pub(super) type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Later retransmissions of a SYN are so rare that a new attempt notices sooner that a link is back.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);

/// The byte stream to a node, below TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

/// Wraps each socket that a client opens, for example to count or throttle its bytes.
pub trait SocketLayer: std::fmt::Debug + Send + Sync {
    /// Returns the socket to use instead of `socket`.
    fn wrap_socket(self: Arc<Self>, socket: Box<dyn Socket>) -> Box<dyn Socket>;
}

/// The HTTP version of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Protocol {
    /// Only chosen by a proxy that terminates TLS and lacks HTTP/2.
    Http1,
    Http2,
}

#[derive(Debug)]
pub(super) struct Endpoint {
    /// `api_url` without a trailing slash.
    pub base_url: String,
    uri: Uri,
    tls: Option<Arc<ClientConfig>>,
    /// The proxy, and the TLS settings that apply if its own URL is `https`.
    proxy: Option<(Intercept, Arc<ClientConfig>)>,
}

/// Returns TLS settings that trust `pinned_pem`, or else the system's authorities.
fn create_tls_config(pinned_pem: Option<&str>) -> Result<ClientConfig, BoxError> {
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but needs no CMake"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // ring lists P-384 first, whose handshake costs a node four times the CPU time.
    provider
        .kx_groups
        .sort_by_key(|group| group.name() != NamedGroup::X25519);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?;
    let builder = match pinned_pem {
        None => builder.with_platform_verifier()?,
        Some(pem) => {
            let mut roots = RootCertStore::empty();
            for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
                roots.add(certificate?)?;
            }
            builder.with_root_certificates(roots)
        }
    };
    let mut config = builder.with_no_client_auth();
    // Separate clients share these settings, and must not resume each other's sessions.
    config.resumption = Resumption::disabled();
    Ok(config)
}

fn get_host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host
            .parse()
            .is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Creates endpoints with the environment's proxies.
#[derive(Debug)]
pub(super) struct EndpointFactory {
    proxies: Matcher,
    /// Loading the system's authorities is slow, so it happens at most once.
    public_config: OnceLock<ClientConfig>,
}

impl EndpointFactory {
    pub fn new() -> Self {
        Self {
            proxies: Matcher::from_env(),
            public_config: OnceLock::new(),
        }
    }

    pub fn create_endpoint(&self, machine: &Machine) -> Result<Arc<Endpoint>, BoxError> {
        let endpoint = Endpoint::new(machine, self).map(Arc::new);
        endpoint.map_err(|error| format!("api_url {:?}: {error}", machine.api_url).into())
    }

    fn get_public_config(&self) -> Result<ClientConfig, BoxError> {
        if let Some(config) = self.public_config.get() {
            return Ok(config.clone());
        }
        let config = create_tls_config(None)?;
        Ok(self.public_config.get_or_init(|| config).clone())
    }
}

impl Endpoint {
    fn new(machine: &Machine, factory: &EndpointFactory) -> Result<Self, BoxError> {
        let mut endpoint = Self {
            base_url: machine.api_url.trim_end_matches('/').to_owned(),
            uri: machine.api_url.parse()?,
            tls: None,
            proxy: None,
        };
        let mut config = match (endpoint.uri.scheme_str(), &machine.api_certificate) {
            // A proxy can tunnel TLS, but does not forward cleartext HTTP/2.
            (Some("http"), _) => return Ok(endpoint),
            (Some("https"), None) => factory.get_public_config()?,
            (Some("https"), Some(pem)) => create_tls_config(Some(pem))
                .map_err(|error| format!("invalid api_certificate: {error}"))?,
            _ => return Err("expected an http or https URL".into()),
        };
        if let Some(proxy) = factory.proxies.intercept(&endpoint.uri)
            && !is_loopback(get_host(&endpoint.uri))
        {
            let proxy_config = match proxy.uri().scheme_str() {
                Some("http") => config.clone(),
                Some("https") => factory.get_public_config()?,
                _ => return Err(format!("the proxy {} is not http or https", proxy.uri()).into()),
            };
            endpoint.proxy = Some((proxy, Arc::new(proxy_config)));
        }
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        endpoint.tls = Some(Arc::new(config));
        Ok(endpoint)
    }

    /// Returns the addresses of the node or its proxy. Only the system resolver's timeouts apply,
    /// since it waits several seconds for a dead server before it asks the next.
    pub async fn resolve_addresses(&self) -> Result<Addresses, BoxError> {
        let uri = self
            .proxy
            .as_ref()
            .map_or(&self.uri, |(proxy, _)| proxy.uri());
        let default_port = if uri.scheme_str() == Some("https") {
            443
        } else {
            80
        };
        let port = uri.port_u16().unwrap_or(default_port);
        Ok(Addresses::resolve(get_host(uri), port).await?)
    }

    /// Opens a connection to one of `addresses`, and returns it with the negotiated protocol.
    pub async fn connect(
        &self,
        addresses: Addresses,
        layer: Option<Arc<dyn SocketLayer>>,
    ) -> Result<(Box<dyn Socket>, Protocol), BoxError> {
        let connector = tower::service_fn(move |_: Uri| {
            let connection = tokio::time::timeout(CONNECT_TIMEOUT, addresses.clone().connect());
            Box::pin(async { std::io::Result::Ok(TokioIo::new(connection.await??)) })
        });
        let mut socket: Box<dyn Socket> = match &self.proxy {
            None => Box::new(connector.oneshot(self.uri.clone()).await?.into_inner()),
            Some((proxy, config)) => {
                let connector = hyper_rustls::HttpsConnector::from((connector, config.clone()));
                let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
                if let Some(credentials) = proxy.basic_auth() {
                    tunnel = tunnel.with_auth(credentials.clone());
                }
                Box::new(TokioIo::new(tunnel.oneshot(self.uri.clone()).await?))
            }
        };
        if let Some(layer) = layer {
            socket = layer.wrap_socket(socket);
        }
        let Some(config) = &self.tls else {
            return Ok((socket, Protocol::Http2));
        };
        let name = ServerName::try_from(get_host(&self.uri).to_owned())?;
        let stream = TlsConnector::from(config.clone())
            .connect(name, socket)
            .await?;
        let protocol = match stream.get_ref().1.alpn_protocol() {
            Some(b"h2") => Protocol::Http2,
            _ => Protocol::Http1,
        };
        Ok((Box::new(stream), protocol))
    }
}
