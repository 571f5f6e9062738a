//! The cost of a client's TLS handshake.

use std::sync::Arc;

use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, HandshakeKind, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::http::start_first_node;

#[tokio::test]
async fn node_accepts_the_first_key_share_of_a_client_that_also_supports_p384() {
    let mut nodes = start_first_node(|_| {});
    nodes.start_node(3);
    let member = &nodes.committee.file().members[3];
    let pem = member.api_certificate.as_ref().unwrap().as_bytes();
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_slice(pem).unwrap())
        .unwrap();
    let address = member.api_url.trim_start_matches("https://");
    let (host, _) = address.rsplit_once(':').unwrap();

    // The orders of a browser, and of a proxy that is limited to the NIST curves.
    for kx_groups in [
        vec![X25519, SECP256R1, SECP384R1],
        vec![SECP256R1, SECP384R1],
    ] {
        let expected = kx_groups[0].name();
        let provider = rustls::crypto::CryptoProvider {
            kx_groups,
            ..tally_node::get_crypto_provider()
        };
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots.clone())
            .with_no_client_auth();
        let socket = TcpStream::connect(address).await.unwrap();
        let name = host.to_owned().try_into().unwrap();
        let stream = TlsConnector::from(Arc::new(config))
            .connect(name, socket)
            .await
            .unwrap();
        let (_, session) = stream.get_ref();
        assert_eq!(
            session.negotiated_key_exchange_group().unwrap().name(),
            expected
        );
        assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
    }
}
