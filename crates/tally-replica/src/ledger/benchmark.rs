//! Measures the steps of a replica's thread that read a manifest of 400,000 carriers and 30,000 lanes.
//!
//! `cargo test --release -p tally-replica --lib measure_opening -- --ignored --nocapture`

use std::time::Instant;

use tally_protocol::{Carrier, Lane, Proposal, PublicKey, Statement};

use super::*;
use crate::harness::{Harness, ROUND, create_digest, derive_key};
use crate::{Batch, Event, Message};

/// Prints the elapsed time, which includes waiting for other threads.
#[expect(
    clippy::disallowed_methods,
    reason = "a benchmark reads the real clock"
)]
fn time_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = step();
    println!("{:8.1} ms  {name}", start.elapsed().as_secs_f64() * 1e3);
    output
}

fn create_proposal(node: &Harness) -> SignedProposal {
    let create_lane = |index| Lane {
        id: format!("L{index:05}"),
        origin: "Columbus, OH".to_owned(),
        destination: "Memphis, TN".to_owned(),
        currency: "USD".to_owned(),
        ..Lane::default()
    };
    let create_carrier = |index| Carrier {
        id: format!("C{index:06}"),
        public_key: PublicKey(create_digest(index).0),
    };
    let manifest = Manifest {
        step_count: 2,
        steps_per_element: 2,
        lanes: (0..30_000).map(create_lane).collect(),
        carriers: (0..400_000).map(create_carrier).collect(),
        ..Manifest::default()
    };
    let (round, motion) = (ROUND, Motion::Open(Arc::new(manifest)));
    SignedProposal::new(&node.committee, &derive_key(0), Proposal { round, motion })
}

/// Runs the node's jobs, and times what its thread does with their outputs.
fn finish_jobs(node: &mut Harness) {
    while let Some(job) = node.jobs.pop() {
        let output = job.run(&(), &mut *node.replica.context.rng);
        time_step("take a job's output", || {
            node.replica.handle_event(node.now, Event::JobDone(output));
            node.poll();
        });
    }
}

#[test]
#[ignore = "a benchmark"]
fn measure_opening() {
    let (mut relay, mut node) = (Harness::start_voting().0, Harness::start_voting().0);
    let signed = create_proposal(&relay);
    let digest = signed.proposal.get_digest(&relay.committee);
    time_step("take the exchange's proposal", || {
        relay.replica.propose(signed.clone()).unwrap();
        relay.poll();
    });
    finish_jobs(&mut relay);

    let (round, body) = (ROUND, RecordBody::Propose(signed));
    let bytes = Batch::from_record(node.sign(2, Record { round, body }))
        .bytes()
        .clone();
    let batch = Arc::new(Batch::parse(bytes).unwrap());
    time_step("take the relay's record", || {
        node.receive(2, Message::Batch(batch.clone()))
    });

    // A node that lags gets the approvals before its own check of the manifest has finished.
    let mut records = vec![Signed::clone(batch.record().unwrap())];
    let body = RecordBody::Approve(digest);
    let approve = |signer| {
        node.sign(
            signer,
            Record {
                round,
                body: body.clone(),
            },
        )
    };
    records.extend((2..=15).map(approve));
    let mut ledger = Ledger::default();
    for (index, record) in (0..).zip(&records) {
        let (position, name) = ((index, batch.id()), format!("apply record {index}"));
        while !time_step(&name, || {
            ledger.try_apply(&mut node.replica.context, position, record)
        }) {
            node.poll();
            let job = node.jobs.pop().expect("the ledger waits for a job");
            job.run(&(), &mut *node.replica.context.rng);
            ledger.handle_indexed_roster(digest);
        }
    }
    let terms = ledger.terms.expect("a quorum has approved the manifest");
    time_step("digest of the manifest", || terms.manifest.get_digest());
}
