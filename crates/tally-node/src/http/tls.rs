//! The API's certificate: loading it, replacing it while the node runs, and checking it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Uri;
use parking_lot::RwLock;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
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
    let problem = match member.api_certificate {
        Some(_) => "does not match api_certificate and api_url of the committee file",
        None => {
            "is for another host than api_url, lacks an intermediate certificate, or is not from a public authority"
        }
    };
    (load_roots(member).and_then(|roots| verify_chain(chain, roots, &member.api_url, now)))
        .context(problem)?;
    let warning_seconds = EXPIRY_WARNING_SECONDS.min((end.timestamp() - start.timestamp()) / 4);
    Ok(Some(end.timestamp() - now_seconds).filter(|seconds| *seconds < warning_seconds))
}

/// Returns the roots that clients of `member` trust: its pins, or else the public authorities, of
/// which this machine's stand for theirs.
fn load_roots(member: &Member) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    match &member.api_certificate {
        Some(pins) => {
            for root in CertificateDer::pem_slice_iter(pins.as_bytes()) {
                roots.add(root?)?;
            }
        }
        None => _ = roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs),
    }
    Ok(roots)
}

/// Verifies `chain` as a client of `url` does. Without `roots`, it checks only the host's name.
fn verify_chain(
    chain: &[CertificateDer],
    roots: RootCertStore,
    url: &str,
    now: Timestamp,
) -> Result<()> {
    let url: Uri = url.parse()?;
    let name = ServerName::try_from(url.host().unwrap_or_default().trim_matches(['[', ']']))?;
    verify_server_name(&ParsedCertificate::try_from(&chain[0])?, &name)?;
    if !roots.is_empty() {
        let time = UnixTime::since_unix_epoch(Duration::from_millis(now.0));
        WebPkiServerVerifier::builder_with_provider(roots.into(), get_crypto_provider().into())
            .build()?
            .verify_server_cert(&chain[0], &chain[1..], &name, &[], time)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_committee;

    const DAY_MS: u64 = 86_400_000;
    /// 2030-01-01.
    const EXPIRY: Timestamp = Timestamp(1_893_456_000_000);
    const EARLY_TIME: Timestamp = Timestamp(EXPIRY.0 - 15 * DAY_MS);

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

    fn load_pair(directory: &Path) -> Arc<ApiCertificate> {
        ApiCertificate::load(&directory.join("certificate"), &directory.join("key")).unwrap()
    }

    fn create_member(api_url: &str, api_certificate: Option<String>) -> Member {
        Member {
            api_url: api_url.to_owned(),
            api_certificate,
            ..create_committee(&[1, 2, 3], 1).file().members[0].clone()
        }
    }

    #[test]
    fn unpinned_certificate_for_another_host_raises_an_alarm() {
        let directory = tempfile::tempdir().unwrap();
        write_pair(directory.path());
        let member = create_member("https://other.example", None);
        let alarm = load_pair(directory.path())
            .find_alarm(&member, EARLY_TIME)
            .unwrap();
        assert_eq!(alarm.kind, AlarmKind::CertificateInvalid);
        assert!(
            alarm
                .detail
                .contains("not valid for name \"other.example\""),
            "{alarm:?}"
        );
    }

    #[test]
    fn chain_needs_its_intermediate_certificate() {
        let create_parameters = |name: &str, is_ca| {
            let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            parameters
                .distinguished_name
                .push(rcgen::DnType::CommonName, name);
            parameters.is_ca = is_ca;
            parameters
        };
        let is_ca = || rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let generate_key = || rcgen::KeyPair::generate().unwrap();
        let root =
            rcgen::CertifiedIssuer::self_signed(create_parameters("root", is_ca()), generate_key())
                .unwrap();
        let issuer = rcgen::CertifiedIssuer::signed_by(
            create_parameters("issuer", is_ca()),
            generate_key(),
            &root,
        )
        .unwrap();
        let leaf = create_parameters("node.example", rcgen::IsCa::NoCa)
            .signed_by(&generate_key(), &issuer)
            .unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(root.der().clone()).unwrap();
        let chain = [leaf.der().clone(), issuer.der().clone()];
        let verify = |chain| verify_chain(chain, roots.clone(), "https://node.example", EARLY_TIME);
        verify(&chain).unwrap();
        assert!(
            verify(&chain[..1])
                .unwrap_err()
                .to_string()
                .contains("UnknownIssuer")
        );
    }

    #[test]
    fn both_certificates_of_a_rotation_match_a_file_with_both_pins() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let pins = directories
            .iter()
            .map(|directory| write_pair(directory.path()));
        let member = create_member("https://node.example", Some(pins.collect()));
        for directory in &directories {
            assert_eq!(
                load_pair(directory.path()).find_alarm(&member, EARLY_TIME),
                None
            );
        }
    }

    #[test]
    fn expiry_and_a_reloaded_certificate_without_its_pin_raise_alarms() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let member = create_member("https://node.example:7443", Some(write_pair(directory)));
        let certificate = load_pair(directory);
        let get_detail =
            |time_ms| Some(certificate.find_alarm(&member, Timestamp(time_ms))?.detail);
        let early_ms = EARLY_TIME.0;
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
