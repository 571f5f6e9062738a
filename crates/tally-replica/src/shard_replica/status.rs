//! Describes a shard replica for clients and operators.

use tally_protocol::api::{HoldStatus, NodeStatus, Phase, encode_base64};
use tally_protocol::{ItemKind, NodeSet, RoundStatus};

use super::ShardReplica;
use crate::coordinator::create_log_status;
use crate::seam::Stage;

impl ShardReplica {
    /// Returns the status of the firm's coordinator, with this log's own height, peers and admission. If
    /// that coordinator is down or lags, the phase is that of this log or of a peer's certificate. The
    /// counts are always the firm's sums, since a count of one shard would be about fewer carriers.
    pub fn get_status(&self) -> NodeStatus {
        let (context, own) = (&self.context, create_log_status(&self.context, &self.log));
        let close = self.shard.get_close_report();
        let mut status = match self.firm_status.as_deref().cloned() {
            None => own,
            Some(firm) => {
                let faulty_nodes = firm.faulty_nodes.iter().chain(&own.faulty_nodes);
                NodeStatus {
                    time: own.time,
                    is_recovering: own.is_recovering,
                    height: own.height,
                    leader: own.leader,
                    peers: own.peers,
                    delay_reason: own.delay_reason.or(firm.delay_reason),
                    faulty_nodes: NodeSet::from_iter(faulty_nodes.copied()).iter().collect(),
                    ..firm
                }
            }
        };
        status.is_admitting = close.is_some_and(|close| context.get_time() < close.admission_end);
        status.is_resuming = self.shard.get_status().is_resuming;
        let certificate = self.documents.certificate();
        status.certificate = certificate.map(encode_base64);
        let certified = certificate.and_then(|certificate| certificate.get_status());
        for other in [self.get_logged_status(&status)]
            .into_iter()
            .chain(certified)
        {
            // No other source lists the withdrawn lanes.
            let other = RoundStatus {
                withdrawn_lane_count: status.withdrawn_lanes.len(),
                ..other
            };
            if other.is_after(RoundStatus::from(&status)) {
                let period = self.round.manifest().outage_hold_ms;
                let end_time = context.get_time() + std::time::Duration::from_millis(period);
                status.hold = other.is_held.then_some(HoldStatus { end_time });
                (status.phase, status.close_time) = (other.phase, other.close_time);
                status.claim_deadline = other.claim_deadline;
            }
        }
        status
    }

    /// Returns `status` with the phase and the deadlines that the shard's own log shows.
    fn get_logged_status(&self, status: &NodeStatus) -> RoundStatus {
        let close = self.shard.get_close_report();
        let is_past_deadline =
            close.is_some_and(|close| self.context.get_time() >= close.admission_end);
        let stage = close.map_or(self.shard.stage(), |close| Stage::Open(close.deadline));
        let claims = close.filter(|close| close.deadline.kind == ItemKind::Claim);
        let claim_deadline =
            (self.shard.get_status().claim_deadline).or(claims.map(|close| close.deadline.time));
        RoundStatus {
            phase: match stage.get_phase(is_past_deadline, self.get_result().is_some()) {
                // Another shard's claim period can last longer.
                Phase::Concluding if claims.is_some() => Phase::Claiming,
                phase => phase,
            },
            close_time: status.close_time.max(Some(self.close_time)),
            is_held: false,
            claim_deadline: status.claim_deadline.max(claim_deadline),
            ..RoundStatus::from(status)
        }
    }
}
