//! The background tasks that raise alarms.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tally_protocol::PublicKey;
use tally_protocol::api::{Alarm, AlarmKind, Phase};

use crate::NodeConfig;
use crate::alarms::{ALARM_LIFETIME, Alarms};
use crate::api::Api;
use crate::clock::get_wall_time;
use crate::http::ApiCertificate;
use crate::machine_status::list_machines;
use crate::network::run_blocking;
use crate::setup::find_own_entry;

/// Checks the certificate periodically against the committee file on disk, whose pins can change.
/// `keys` are those of the firm and of this process.
pub(crate) async fn monitor_certificate(
    certificate: Arc<ApiCertificate>,
    config: NodeConfig,
    keys: (PublicKey, PublicKey),
    alarms: Alarms,
) {
    loop {
        let (certificate, config) = (certificate.clone(), config.clone());
        let alarm = run_blocking(move || {
            // A successor's file can give this node another number.
            let committee = config.load_committee().ok()?;
            certificate.find_alarm(&find_own_entry(&config, &committee, keys)?, get_wall_time())
        });
        if let Some(alarm) = alarm.await {
            alarms.raise(alarm);
        }
        tokio::time::sleep(ALARM_LIFETIME / 2).await;
    }
}

/// Raises an alarm whenever key generation has lasted longer than its three phases can with a quorum.
pub(crate) async fn monitor_key_generation(api: Arc<Api>, phase_timeout_ms: u64) {
    let (limit, mut start) = (Duration::from_millis(phase_timeout_ms) * 4, Instant::now());
    while let Ok(status) = api.get_status().await {
        if status.phase != Phase::KeyGeneration {
            start = Instant::now();
        } else if start.elapsed() > limit {
            let reason = status.delay_reason.unwrap_or_default();
            api.metrics.alarms.raise(Alarm {
                kind: AlarmKind::KeyGenerationStalled,
                peer: None,
                detail: format!("key generation has stalled, {reason}"),
            });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Raises an alarm whenever a link within the firm or one of its shards has been down for a while.
pub(crate) async fn monitor_machines(api: Arc<Api>) {
    const MIN_DURATION: Duration = Duration::from_secs(10);
    let (firm, mut start) = (&api.firm, Instant::now());
    loop {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let machines = run_blocking({
            let api = api.clone();
            move || list_machines(&api)
        });
        let is_unlinked = !firm.is_coordinator() && firm.list_links().is_empty();
        // A stalled disk has a field of its own in the status.
        let faults = (machines.await.into_iter())
            .filter(|machine| {
                !machine
                    .status
                    .as_ref()
                    .is_some_and(|status| status.is_disk_stalled)
            })
            .filter_map(|machine| machine.find_fault(api.committee.threshold()))
            .chain(
                is_unlinked.then(|| "this machine is not connected to its coordinator".to_owned()),
            );
        let detail = Vec::from_iter(faults).join("; ");
        if detail.is_empty() {
            start = Instant::now();
        } else if start.elapsed() > MIN_DURATION {
            let (kind, peer) = (AlarmKind::ShardUnavailable, None);
            api.metrics.alarms.raise(Alarm { kind, peer, detail });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_committee, create_key};

    /// Only the second member has a pin, and the alarm says whether a pin was checked.
    #[tokio::test]
    async fn member_is_found_by_its_key_in_a_renumbered_file() {
        let directory = tempfile::tempdir().unwrap();
        let tls = rcgen::generate_simple_self_signed(["other.example".to_owned()]).unwrap();
        let mut file = create_committee(&[2, 1], 1).file().clone();
        file.members[1].api_certificate = Some(tls.cert.pem());
        let committee = tally_protocol::Committee::new(file).unwrap();
        let texts = [
            ("committee", committee.to_toml()),
            ("certificate", tls.cert.pem()),
            ("key", tls.signing_key.serialize_pem()),
        ];
        let [committee_path, certificate_path, key_path] = texts.map(|(name, text)| {
            std::fs::write(directory.path().join(name), text).unwrap();
            directory.path().join(name)
        });
        let (address, alarms) = ("127.0.0.1:0".parse().unwrap(), Alarms::default());
        tokio::spawn(monitor_certificate(
            ApiCertificate::load(&certificate_path, &key_path).unwrap(),
            NodeConfig::new(committee_path, address, address),
            (create_key(1).public_key(), create_key(1).public_key()),
            alarms.clone(),
        ));
        let deadline = Instant::now() + Duration::from_secs(120);
        while alarms.list_active().is_empty() {
            assert!(Instant::now() < deadline, "no alarm was raised");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!(alarms.list_active()[0].detail.contains("api_certificate"));
    }
}
