//! A round with two shards and its certified documents, for the tests of both drivers.

use std::num::NonZeroU8;
use std::sync::Arc;

use tally_protocol::{
    Certificate, CertifiedRound, Checkpoint, ClosedSet, Committee, Conclusion, LaneSet, Manifest,
    NodeId, PublishedResult, RoundEvents, Signed, Statement, VerifiedRound,
};

use crate::harness::{Harness, ROUND, create_digest, derive_key};

pub(crate) const HOLD_MS: u64 = 5_000;
pub(crate) const CLAIM_PERIOD_MS: u64 = 10_000;

/// Signs for `committee`, in which every node uses its identity.
pub(crate) fn sign<T: Statement>(committee: &Committee, node: u8, statement: T) -> Signed<T> {
    Signed::new(committee, NodeId(node), &derive_key(node), statement)
}

pub(crate) fn certify<T: Statement + Clone>(committee: &Committee, statement: T) -> Certificate<T> {
    let sign = |node| {
        (
            NodeId(node),
            sign(committee, node, statement.clone()).signature,
        )
    };
    Certificate {
        signatures: (2..=15).map(sign).collect(),
        statement,
    }
}

pub(crate) fn create_sharded_round(harness: &Harness) -> Arc<VerifiedRound> {
    let CertifiedRound { manifest, keys } = harness.create_round().certified().clone();
    let manifest = Arc::new(Manifest {
        shard_count: NonZeroU8::new(2).unwrap(),
        outage_hold_ms: HOLD_MS,
        claim_period_ms: CLAIM_PERIOD_MS,
        ..Manifest::clone(&manifest)
    });
    let mut keys = keys.statement;
    (keys.manifest, keys.shard_keys) = (manifest.get_digest(), vec![Vec::new(); 21]);
    let keys = certify(&harness.committee, keys);
    Arc::new(VerifiedRound::new(&harness.committee, CertifiedRound { manifest, keys }).unwrap())
}

/// Returns the result of `round` without any bid.
pub(crate) fn create_result(round: &VerifiedRound) -> PublishedResult {
    let lane = LaneSet {
        bid_count: 0,
        digest: create_digest(0),
    };
    let lanes = vec![lane; round.manifest().lanes.len()];
    let set = ClosedSet::new(round, lanes, Default::default());
    let lanes = set.clear_lanes(round.manifest(), []);
    let summary = set.summarize(ROUND, &lanes, create_digest(1), &RoundEvents::default());
    let certificate = certify(round.committee(), summary);
    PublishedResult { lanes, certificate }
}

pub(crate) fn create_cancellation(committee: &Committee) -> Certificate<Checkpoint> {
    let conclusion = Conclusion::from_cancellation(create_digest(2), None, None);
    let round = ROUND;
    certify(committee, Checkpoint { round, conclusion })
}
