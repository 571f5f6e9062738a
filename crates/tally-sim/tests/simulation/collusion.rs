//! What malicious nodes can still achieve. Each test states the expected behaviour, and fails.

use tally_protocol::NodeId;
use tally_sim::{MaliciousBehaviour, Promise, Scenario};

use crate::run_to_result;

#[test]
#[should_panic(expected = "known issue: one malicious node has a late bid counted")]
fn known_issue_malicious_node_admits_a_bid_within_the_grace_period() {
    for seed in 0..64 {
        let mut scenario = Scenario::new(seed, 4, 3);
        scenario.malicious = vec![(NodeId(4), MaliciousBehaviour::LateBidInjection)];
        assert_eq!(
            run_to_result(&scenario).counted_late_bid_count,
            0,
            "known issue: one malicious node has a late bid counted"
        );
    }
}

/// Two of four nodes correspond to 7 to 13 of 21: more than the fault bound, but fewer than the threshold.
#[test]
#[should_panic(expected = "known issue: fewer nodes than the threshold fork the log")]
fn known_issue_minority_beyond_the_fault_bound_forks_the_log() {
    for seed in 0..64 {
        let mut scenario = Scenario::new(seed, 4, 3);
        let behaviour = MaliciousBehaviour::EquivocatingLeader;
        scenario.malicious = vec![(NodeId(3), behaviour), (NodeId(4), behaviour)];
        if let Err(violation) = scenario.run() {
            let is_fork = violation.promise == Promise::Agreement
                && violation.message.contains("another node");
            assert!(
                !is_fork,
                "known issue: fewer nodes than the threshold fork the log"
            );
        }
    }
}
