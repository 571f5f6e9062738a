//! Conditions that need an operator. Each is in the log, the status and the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tally_protocol::NodeId;
use tally_protocol::api::{Alarm, AlarmKind, Phase};

use crate::NodeConfig;
use crate::api::Api;
use crate::clock::get_wall_time;
use crate::http::ApiCertificate;
use crate::network::run_blocking;

/// An alarm ends this long after it was last raised.
const ALARM_LIFETIME: Duration = Duration::from_secs(30);

type Key = (AlarmKind, Option<NodeId>);

/// Clones share the alarms.
#[derive(Clone, Default)]
pub(crate) struct Alarms(Arc<Mutex<BTreeMap<Key, (Alarm, Instant)>>>);

impl Alarms {
    /// Starts or prolongs `alarm`. Only its start is logged.
    pub fn raise(&self, alarm: Alarm) {
        let entry = (alarm.clone(), Instant::now());
        let previous = self.0.lock().insert((alarm.kind, alarm.peer), entry);
        if previous.is_none_or(|(_, time)| time.elapsed() >= ALARM_LIFETIME) {
            tracing::warn!(alarm = ?alarm.kind, "{}", alarm.detail);
        }
    }

    pub fn list_active(&self) -> Vec<Alarm> {
        let alarms = self.0.lock();
        let active = alarms
            .values()
            .filter(|(_, time)| time.elapsed() < ALARM_LIFETIME);
        active.map(|(alarm, _)| alarm.clone()).collect()
    }
}

/// Checks the certificate for ever against the committee file on disk, whose pins can change.
pub(crate) async fn monitor_certificate(
    certificate: Arc<ApiCertificate>,
    config: NodeConfig,
    node: NodeId,
    alarms: Alarms,
) {
    loop {
        let (certificate, config) = (certificate.clone(), config.clone());
        let alarm = run_blocking(move || {
            certificate.find_alarm(
                config.load_committee().ok()?.get_member(node)?,
                get_wall_time(),
            )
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
