//! Conditions that need an operator. Each is in the log, the status and the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tally_protocol::NodeId;
use tally_protocol::api::{Alarm, AlarmKind};

/// An alarm ends this long after it was last raised.
pub(crate) const ALARM_LIFETIME: Duration = Duration::from_secs(30);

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
