//! The API's certificate: loading it, replacing it while the node runs, and checking it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Uri;
use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, ServerConfig};
use tally_protocol::api::{Alarm, AlarmKind};
use tally_protocol::{Member, Timestamp};
use tokio_rustls::TlsAcceptor;

use crate::network::get_crypto_provider;

/// Two weekly rounds. A short-lived certificate gets a quarter of its lifetime instead.
const EXPIRY_WARNING_SECONDS: i64 = 14 * 86_400;

#[derive(Debug)]
pub(crate) struct ApiCertificate {
    certificate_path: PathBuf,
    key_path: PathBuf,
    current: RwLock<Arc<CertifiedKey>>,
}

fn read_pair(certificate: &Path, key: &Path) -> Result<Arc<CertifiedKey>> {
    let chain = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read api.tls_certificate {}", certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read api.tls_key {}", key.display()))?;
    let pair = CertifiedKey::from_der(chain, key, &get_crypto_provider());
    Ok(pair
        .context("api.tls_certificate and api.tls_key are not a usable pair")?
        .into())
}

impl ApiCertificate {
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            current: read_pair(certificate_path, key_path)?.into(),
            certificate_path: certificate_path.to_owned(),
            key_path: key_path.to_owned(),
        }))
    }

    /// Reads the files again for new connections. After an error the previous pair stays in use.
    pub fn reload(&self) -> Result<()> {
        *self.current.write() = read_pair(&self.certificate_path, &self.key_path)?;
        Ok(())
    }

    pub fn create_acceptor(self: &Arc<Self>) -> Result<TlsAcceptor> {
        let mut config = ServerConfig::builder_with_provider(get_crypto_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self.clone());
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // A session cache cannot hold the crowd, so tickets would only cost time and bytes.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config).into())
    }

    /// Returns why clients of `member`, this node's entry in the committee file, refuse the
    /// certificate at `now`, or soon will.
    pub fn find_alarm(&self, member: &Member, now: Timestamp) -> Option<Alarm> {
        let pair = self.current.read().clone();
        let (kind, detail) = match check_chain(&pair.cert, member, now) {
            Ok(None) => return None,
            Ok(Some(seconds)) => (
                AlarmKind::CertificateExpiring,
                format!("expires in {} hours", seconds / 3600),
            ),
            Err(error) => (AlarmKind::CertificateInvalid, format!("{error:#}")),
        };
        let detail = format!("the API's certificate {detail}");
        Some(Alarm {
            kind,
            peer: None,
            detail,
        })
    }
}

impl ResolvesServerCert for ApiCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

/// Returns the seconds until a valid `chain` expires, if that is soon.
fn check_chain(chain: &[CertificateDer], member: &Member, now: Timestamp) -> Result<Option<i64>> {
    let (_, leaf) = x509_parser::parse_x509_certificate(&chain[0]).context("cannot be parsed")?;
    let (start, end) = (leaf.validity.not_before, leaf.validity.not_after);
    let now_seconds = (now.0 / 1000).cast_signed();
    anyhow::ensure!(now_seconds <= end.timestamp(), "expired on {end}");
    anyhow::ensure!(
        now_seconds >= start.timestamp(),
        "is not valid before {start}"
    );
    if let Some(pin) = &member.api_certificate {
        verify_pin(chain, pin, &member.api_url, now)
            .context("does not match api_certificate and api_url of the committee file")?;
    }
    let warning_seconds = EXPIRY_WARNING_SECONDS.min((end.timestamp() - start.timestamp()) / 4);
    Ok(Some(end.timestamp() - now_seconds).filter(|seconds| *seconds < warning_seconds))
}

/// Verifies `chain` as a client does whose only trusted root is `pin`.
fn verify_pin(chain: &[CertificateDer], pin: &str, url: &str, now: Timestamp) -> Result<()> {
    let mut roots = RootCertStore::empty();
    for root in CertificateDer::pem_slice_iter(pin.as_bytes()) {
        roots.add(root?)?;
    }
    let url: Uri = url.parse()?;
    let name = ServerName::try_from(url.host().unwrap_or_default().trim_matches(['[', ']']))?;
    let time = UnixTime::since_unix_epoch(Duration::from_millis(now.0));
    WebPkiServerVerifier::builder_with_provider(roots.into(), get_crypto_provider().into())
        .build()?
        .verify_server_cert(&chain[0], &chain[1..], &name, &[], time)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_committee;

    const DAY_MS: u64 = 86_400_000;
    /// 2030-01-01.
    const EXPIRY: Timestamp = Timestamp(1_893_456_000_000);

    /// Writes a new pair to `directory`, and returns the certificate.
    fn write_pair(directory: &Path) -> String {
        let mut parameters = rcgen::CertificateParams::new(["node.example".to_owned()]).unwrap();
        parameters.not_after = rcgen::date_time_ymd(2030, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = parameters.self_signed(&key).unwrap().pem();
        std::fs::write(directory.join("certificate"), &certificate).unwrap();
        std::fs::write(directory.join("key"), key.serialize_pem()).unwrap();
        certificate
    }

    #[test]
    fn expiry_and_a_reloaded_certificate_without_its_pin_raise_alarms() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let member = Member {
            api_url: "https://node.example:7443".to_owned(),
            api_certificate: Some(write_pair(directory)),
            succession_key: None,
            ..create_committee(&[1, 2, 3], 1).file().members[0].clone()
        };
        let certificate =
            ApiCertificate::load(&directory.join("certificate"), &directory.join("key")).unwrap();
        let get_detail =
            |time_ms| Some(certificate.find_alarm(&member, Timestamp(time_ms))?.detail);
        let early_ms = EXPIRY.0 - 15 * DAY_MS;
        assert_eq!(get_detail(early_ms), None);
        assert!(
            get_detail(EXPIRY.0 - DAY_MS)
                .unwrap()
                .contains("expires in 24 hours")
        );
        assert!(
            get_detail(EXPIRY.0 + DAY_MS)
                .unwrap()
                .contains("expired on Jan  1")
        );

        std::fs::write(directory.join("key"), "").unwrap();
        assert!(certificate.reload().is_err());
        assert_eq!(get_detail(early_ms), None);
        write_pair(directory);
        certificate.reload().unwrap();
        assert!(
            get_detail(early_ms)
                .unwrap()
                .contains("does not match api_certificate")
        );
    }
}
