//! The body of `GET /v1/rounds/{round}/timings`: where a node's time went during a round.
//!
//! It is public, so it has no count, id or address of a bid or a client.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

define_json! {
    /// How far a machine has come in a round. Unlike a phase, it changes at the deadline itself.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Step {
        /// It has the manifest, but no certified keys.
        KeyGeneration,
        /// The close has not passed.
        Bidding,
        /// The close has passed, and the set of bids is not closed.
        Closing,
        /// The set is closed, and some of its bids are not verified.
        Verifying,
        /// Every bid is verified, and there is no result.
        Decrypting,
        /// It has the result, and the claim period has not ended.
        Claiming,
        /// The claim period has ended, and the round has not.
        Concluding,
        /// The round has ended with a result.
        Ended,
        /// The round is cancelled.
        Cancelled,
    }

    /// What a machine spends time on.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Activity {
        /// Its CPUs, or its busiest thread, ran.
        Computing,
        /// A thread could run, but other processes or the hypervisor had the CPUs.
        CpuWait,
        /// The connections to most peers had bytes that the network did not take yet.
        Sending,
        /// A write, a sync or a read was in progress.
        Disk,
        /// It was idle, for one of the reasons in `wait_ms`.
        Waiting,
        /// An outage at the close held the result.
        Hold,
        /// It heard fewer nodes than a quorum.
        NoQuorum,
        /// It was catching up after a start.
        CatchingUp,
        /// Its process was paused.
        Paused,
        /// Its process did not run. This is the gap before a span with `is_after_start`.
        Down,
    }

    /// A period of one machine within one step. A span of no duration marks the start of a step.
    pub struct Span {
        /// Its start, by the median clock of the nodes.
        pub start: Timestamp,
        /// Its length.
        pub duration_ms: u32,
        /// The step.
        pub step: Step,
        /// The close until the result, and then the end of the claim period.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deadline: Option<Timestamp>,
        /// Whether it is the first span since the process started.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_after_start: bool,
        /// The parts of `duration_ms`.
        pub activity_ms: BTreeMap<Activity, u32>,
        /// The parts of the activity `waiting`, by what the node waited for. The keys are for people.
        pub wait_ms: BTreeMap<String, u32>,
        /// The processor time, by thread name.
        pub cpu_ms: BTreeMap<String, u32>,
        /// The CPUs that the process may use, in thousandths.
        pub cpu_capacity_milli: u32,
        /// The mean rate to peers.
        pub sent_mbit_s: u32,
        /// The mean rate from peers.
        pub received_mbit_s: u32,
        /// The time for which the public API refused connections, or did not accept them promptly.
        pub api_stalled_ms: u32,
    }

    /// The record of one of a firm's machines.
    pub struct MachineTimings {
        /// The machine's index within its firm. Machine 0 has the firm's identity.
        pub machine: u16,
        /// The spans, in order. They are shortest near a deadline and after a change of step.
        pub spans: Vec<Span>,
    }

    /// One node's unsigned record of a round.
    pub struct RoundTimings {
        /// One entry for each machine.
        pub machines: Vec<MachineTimings>,
    }
}

impl RoundTimings {
    /// The most bytes of spans that a machine keeps for one round.
    pub const MAX_MACHINE_SIZE: usize = 4 << 20;
}

impl Span {
    /// Returns a span of no duration.
    pub fn create_marker(start: Timestamp, step: Step, deadline: Option<Timestamp>) -> Self {
        Self {
            start,
            duration_ms: 0,
            step,
            deadline,
            is_after_start: false,
            activity_ms: BTreeMap::new(),
            wait_ms: BTreeMap::new(),
            cpu_ms: BTreeMap::new(),
            cpu_capacity_milli: 0,
            sent_mbit_s: 0,
            received_mbit_s: 0,
            api_stalled_ms: 0,
        }
    }
}

impl Activity {
    /// Every activity that a running machine records.
    pub const RECORDED: [Self; 9] = [
        Self::Computing,
        Self::CpuWait,
        Self::Sending,
        Self::Disk,
        Self::Waiting,
        Self::Hold,
        Self::NoQuorum,
        Self::CatchingUp,
        Self::Paused,
    ];
}
