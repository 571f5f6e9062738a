//! TLS 1.3 between nodes, with their identity keys as raw public keys (RFC 7250).
//!
//! The identity key signs only 32-byte digests elsewhere, and a TLS 1.3 signature covers more than
//! 64 bytes, so neither kind of signature can stand for the other.

use std::sync::Arc;

use anyhow::Result;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, ServerConnection};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
};
use tally_protocol::{Committee, NodeId, NodeSet, PublicKey, SigningKey};
use zeroize::Zeroizing;

use super::Channel;
use crate::network::get_crypto_provider;

/// Rounds of version 4 need no other messages than those of version 3.
const PEER_PROTOCOL_VERSION: u8 = 4;

/// The DER encodings of Ed25519 keys (RFC 8410), up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One node's TLS credentials.
pub(crate) struct PeerTls {
    pub(super) committee: Committee,
    /// `None` for a key outside the committee.
    pub(super) node: Option<NodeId>,
    provider: Arc<CryptoProvider>,
    pub(super) key: Arc<CertifiedKey>,
}

impl PeerTls {
    pub fn new(committee: &Committee, identity: &SigningKey) -> Result<Self> {
        let private_key = Zeroizing::new([PRIVATE_KEY_PREFIX, identity.as_seed()].concat());
        let signer = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&private_key[..]))?;
        let public_key = [PUBLIC_KEY_PREFIX, &identity.public_key().0].concat();
        let provider = CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..get_crypto_provider()
        };
        Ok(Self {
            committee: committee.clone(),
            node: committee.find_node(&identity.public_key()),
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![public_key.into()], signer)),
        })
    }

    /// The ALPN name. A peer with another protocol version or committee fails the handshake.
    fn get_protocol_name(&self, channel: Channel) -> Vec<u8> {
        let (channel, committee) = (channel.name(), self.committee.id());
        format!("tally/{PEER_PROTOCOL_VERSION}/{channel}/{committee}").into_bytes()
    }

    /// Returns the channel that a completed handshake has agreed on.
    pub(super) fn get_channel(&self, connection: &CommonState) -> Option<Channel> {
        let name = connection.alpn_protocol()?;
        Channel::ALL
            .into_iter()
            .find(|channel| self.get_protocol_name(*channel) == name)
    }

    fn create_verifier(&self, allowed: NodeSet) -> Arc<PinnedKeys> {
        let algorithms = self.provider.signature_verification_algorithms;
        Arc::new(PinnedKeys {
            committee: self.committee.clone(),
            allowed,
            algorithms,
        })
    }

    /// Returns a configuration that accepts only `peer` as the server.
    pub(super) fn create_client_config(
        &self,
        peer: NodeId,
        channel: Channel,
    ) -> Result<ClientConfig> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.create_verifier(peer.into()))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        config.alpn_protocols = vec![self.get_protocol_name(channel)];
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Ok(config)
    }

    /// Returns a configuration that accepts only `peers` as clients.
    pub fn create_server_config(&self, peers: NodeSet) -> Result<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(self.create_verifier(peers))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
                self.key.clone(),
            )));
        config.alpn_protocols = Channel::ALL
            .map(|channel| self.get_protocol_name(channel))
            .into();
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    /// Returns the client of a completed handshake.
    pub fn identify_client(&self, connection: &ServerConnection) -> Option<NodeId> {
        find_node(&self.committee, connection.peer_certificates()?.first()?)
    }
}

fn find_node(committee: &Committee, encoded_key: &[u8]) -> Option<NodeId> {
    committee.find_node(&PublicKey(
        encoded_key
            .strip_prefix(PUBLIC_KEY_PREFIX)?
            .try_into()
            .ok()?,
    ))
}

#[derive(Debug)]
struct PinnedKeys {
    committee: Committee,
    allowed: NodeSet,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedKeys {
    fn check_key(&self, encoded_key: &[u8]) -> Result<(), Error> {
        match find_node(&self.committee, encoded_key) {
            Some(node) if self.allowed.contains(node) => Ok(()),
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
