//! The checks that the operators' commands print, and a node's answer to them.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tally_client::{Client, ClientError};
use tally_node::get_wall_time;
use tally_protocol::api::{Alarm, AlarmKind, ErrorCode, NodeStatus};
use tally_protocol::{Committee, NodeId};

use crate::exit::ExitStatus;
use crate::output::format_nodes;
use crate::output::format_table;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    Failure,
}

/// One judged fact.
#[derive(Debug, Serialize)]
pub struct Check {
    pub name: &'static str,
    pub severity: Severity,
    pub detail: String,
}

impl Check {
    pub fn new(name: &'static str, severity: Severity, detail: impl Into<String>) -> Self {
        Self {
            name,
            severity,
            detail: detail.into(),
        }
    }

    /// Warns about `nodes`, if there are any.
    pub fn warn_about(
        name: &'static str,
        nodes: impl IntoIterator<Item = NodeId>,
        problem: &str,
        otherwise: &str,
    ) -> Self {
        match format_nodes(nodes) {
            None => Self::new(name, Severity::Ok, otherwise),
            Some(nodes) => Self::new(name, Severity::Warning, format!("{problem}: {nodes}")),
        }
    }

    /// Reports an alarm that `nodes` have raised.
    pub fn from_alarm(
        name: &'static str,
        alarm: &Alarm,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        let severity = match alarm.kind {
            AlarmKind::CertificateInvalid => Severity::Failure,
            _ => Severity::Warning,
        };
        let nodes = format_nodes(nodes).unwrap_or_default();
        Self::new(name, severity, format!("{nodes}: {}", alarm.detail))
    }

    /// Judges `count` against the committee's threshold.
    pub fn judge_margin(name: &'static str, count: usize, committee: &Committee) -> Self {
        let (node_count, threshold) = (committee.node_count(), committee.threshold());
        let margin = count as i64 - threshold as i64;
        let severity = match margin {
            ..0 => Severity::Failure,
            0..=2 if count < node_count => Severity::Warning,
            _ => Severity::Ok,
        };
        Self::new(
            name,
            severity,
            format!("{count} of {node_count}; {threshold} needed; margin {margin}"),
        )
    }

    /// Judges the free space of one directory.
    pub fn judge_space(name: &'static str, available_bytes: u64, expected_bytes: u64) -> Self {
        let severity = match available_bytes {
            bytes if bytes < expected_bytes / 5 => Severity::Failure,
            bytes if bytes < expected_bytes => Severity::Warning,
            _ => Severity::Ok,
        };
        let [available, expected] = [available_bytes, expected_bytes].map(super::format_size);
        Self::new(
            name,
            severity,
            format!("{available} free; {expected} recommended"),
        )
    }
}

/// Returns one check for each distinct alarm in `statuses`.
pub fn list_alarms<'a>(statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Vec<Check> {
    let mut reporters = BTreeMap::<&Alarm, BTreeSet<NodeId>>::new();
    for status in statuses {
        for alarm in &status.alarms {
            reporters.entry(alarm).or_default().insert(status.node);
        }
    }
    let reporters = reporters.into_iter();
    reporters
        .map(|(alarm, nodes)| Check::from_alarm("alarm", alarm, nodes))
        .collect()
}

pub fn format_checks(checks: &[Check]) -> String {
    let rows = checks.iter().map(|check| {
        [
            check.name.to_owned(),
            format!("{:?}", check.severity).to_lowercase(),
            check.detail.clone(),
        ]
    });
    format_table(["check", "result", "detail"], rows)
}

/// Returns [`ExitStatus::Failed`] if a check failed, or with `is_strict` if one warned.
pub fn get_exit_status(checks: &[Check], is_strict: bool) -> ExitStatus {
    let limit = if is_strict {
        Severity::Warning
    } else {
        Severity::Failure
    };
    if checks.iter().any(|check| check.severity >= limit) {
        ExitStatus::Failed
    } else {
        ExitStatus::Success
    }
}

/// One node's answer.
#[derive(Debug, Serialize)]
pub struct NodeReport {
    pub node: NodeId,
    pub name: String,
    pub status: Option<NodeStatus>,
    pub error: Option<String>,
    pub error_code: Option<ErrorCode>,
    /// The node's clock minus this machine's.
    pub clock_offset_ms: Option<i64>,
}

impl NodeReport {
    pub fn create_failed(committee: &Committee, node: NodeId, error: String) -> Self {
        Self {
            node,
            name: (committee.get_member(node))
                .map_or_else(String::new, |member| member.name.clone()),
            status: None,
            error: Some(error),
            error_code: None,
            clock_offset_ms: None,
        }
    }

    pub async fn query(client: &Client, node: NodeId) -> Self {
        // The first request opens the connection, which would distort the clock offset.
        let result = async {
            client.get_status(node).await?;
            let start = get_wall_time();
            let status = client.get_status(node).await?;
            let offset = status
                .time
                .0
                .wrapping_sub(start.0.midpoint(get_wall_time().0));
            Ok::<_, ClientError>((status, offset.cast_signed()))
        };
        let create_failed = |error| Self::create_failed(client.committee(), node, error);
        match result.await {
            // Shards are counted by node, so a machine must not answer in another's name.
            Ok((status, _)) if status.node != node => {
                create_failed(format!("it answers as node {}", status.node))
            }
            Ok((status, offset_ms)) => Self {
                status: Some(status),
                error: None,
                clock_offset_ms: Some(offset_ms),
                ..create_failed(String::new())
            },
            Err(error) => Self {
                error_code: error.code(),
                ..create_failed(error.to_string())
            },
        }
    }
}
