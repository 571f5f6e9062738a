//! TLS 1.3 between nodes, with their identities or machine keys as raw public keys (RFC 7250).
//!
//! The identity key signs only 32-byte digests elsewhere, and a TLS 1.3 signature covers more than
//! 64 bytes, so neither kind of signature can stand for the other.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
};
use tally_os::connect_to_host;
use tally_protocol::{Committee, PublicKey, SigningKey};
use tokio_rustls::TlsConnector;
use zeroize::Zeroizing;

use super::Endpoint;
use super::socket::{Stream, wrap_socket};
use crate::network::get_crypto_provider;

const PEER_PROTOCOL_VERSION: u8 = 5;

/// The DER encodings of Ed25519 keys (RFC 8410), up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Returns the ALPN name of `channel`. A peer with another protocol version or committee fails the handshake.
pub(crate) fn format_protocol_name(channel: &str, committee: &Committee) -> String {
    format!("tally/{PEER_PROTOCOL_VERSION}/{channel}/{}", committee.id())
}

/// One process's TLS credentials: the identity on a coordinator, and the machine key elsewhere.
#[derive(Clone)]
pub(crate) struct PeerTls {
    provider: Arc<CryptoProvider>,
    pub(super) key: Arc<CertifiedKey>,
}

impl PeerTls {
    pub fn new(key: &SigningKey) -> Result<Self> {
        let private_key = Zeroizing::new([PRIVATE_KEY_PREFIX, key.as_seed()].concat());
        let signer = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&private_key[..]))?;
        let public_key = [PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
        let provider = CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..get_crypto_provider()
        };
        Ok(Self {
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![public_key.into()], signer)),
        })
    }

    fn create_verifier(&self, allowed: Vec<PublicKey>) -> Arc<PinnedKeys> {
        Arc::new(PinnedKeys {
            allowed,
            algorithms: self.provider.signature_verification_algorithms,
        })
    }

    /// Returns a configuration that accepts only a server with the key `server`.
    pub(super) fn create_client_config(&self, server: PublicKey, protocol: &str) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has a cipher suite of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.create_verifier(vec![server]))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        config.alpn_protocols = vec![protocol.into()];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        config
    }

    /// Returns a configuration that accepts only clients with one of the keys `clients`.
    pub(super) fn create_server_config(
        &self,
        clients: Vec<PublicKey>,
        protocol: &str,
    ) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has a cipher suite of TLS 1.3")
            .with_client_cert_verifier(self.create_verifier(clients))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
                self.key.clone(),
            )));
        config.alpn_protocols = vec![protocol.into()];
        config.send_tls13_tickets = 0;
        config
    }

    /// Connects to `endpoint`, and completes a handshake that agrees on `protocol`.
    pub async fn dial(&self, endpoint: &Endpoint, protocol: &str) -> io::Result<Stream> {
        let socket = connect_to_host(&endpoint.address).await?;
        // The verifier checks the pinned key and ignores the name.
        let name = ServerName::from(socket.peer_addr()?.ip());
        let config = self.create_client_config(endpoint.public_key, protocol);
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect(name, wrap_socket(socket)).await?;
        match stream.get_ref().1.alpn_protocol() == Some(protocol.as_bytes()) {
            true => Ok(stream.into()),
            false => Err(io::Error::other("the server named no channel")),
        }
    }
}

/// Returns the key of the other end of a completed handshake.
pub(super) fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    decode_key(connection.peer_certificates()?.first()?)
}

fn decode_key(encoded_key: &[u8]) -> Option<PublicKey> {
    let key = encoded_key.strip_prefix(PUBLIC_KEY_PREFIX)?;
    key.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
struct PinnedKeys {
    allowed: Vec<PublicKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKeys {
    fn check_key(&self, encoded_key: &[u8]) -> Result<(), Error> {
        match decode_key(encoded_key) {
            Some(key) if self.allowed.contains(&key) => Ok(()),
            _ => Err(CertificateError::UnknownIssuer.into()),
        }
    }
}

/// The methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("peers use only TLS 1.3".to_owned()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                &self.algorithms,
            )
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
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key)
            .map(|()| ServerCertVerified::assertion())
    }

    define_signature_checks!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key)
            .map(|()| ClientCertVerified::assertion())
    }

    define_signature_checks!();
}
