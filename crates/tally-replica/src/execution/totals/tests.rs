//! Compares the totals with a plain sum of the accepted bids, across snapshots and lost batches.

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use tally_crypto::RootSecret;
use tally_crypto::bid::{BidInput, BidLayout, encrypt_bid, verify_bids};
use tally_protocol::{Item, ItemKind, Submission};

use super::snapshot::Inclusion;
use super::*;
use crate::harness::{Harness, ROUND, derive_key};
use crate::{Batch, Limits, StoredState};

const LANE: LaneIndex = LaneIndex(0);
const CARRIER_COUNT: usize = 6;

/// Two valid bids of each carrier on one lane, each in a batch of its own.
struct Fixture {
    key: EncryptionKey,
    bids: Vec<(Outcome, Arc<Batch>)>,
    verified: VerifiedBids,
}

struct Disk(Vec<Arc<Batch>>);

impl BatchSource for Disk {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.0.iter().find(|batch| batch.id() == *id).cloned()
    }
}

impl Fixture {
    fn new() -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let committee = Harness::new(Limits::default(), StoredState::default()).committee;
        let key = EncryptionKey::generate_unowned(BidLayout::new(4, 2, 16).unwrap(), rng).unwrap();
        let create_bid = |number: usize| {
            let secret = RootSecret::from_seed(&[number as u8; 32]);
            let (bytes, _) = encrypt_bid(&key, &secret, &[0; 32], Some(1), rng).unwrap();
            let items = [Item {
                lane: LANE,
                bytes: bytes.into(),
            }];
            let signer = derive_key(100 + number as u8);
            let submission = Submission::sign(&committee, &signer, ItemKind::Bid, ROUND, &items);
            let batch = Batch::from_submissions(ItemKind::Bid, vec![submission.unwrap()]);
            let outcome = Outcome {
                id: batch.items().next().unwrap().0,
                carrier: CarrierIndex((number % CARRIER_COUNT) as u32),
                lane: LANE,
                refusal: None,
            };
            (outcome, Arc::new(batch))
        };
        let bids: Vec<_> = (0..2 * CARRIER_COUNT).map(create_bid).collect();
        let items = bids.iter().flat_map(|(_, batch)| batch.items());
        let inputs = Vec::from_iter(items.map(|(_, item)| BidInput {
            context: [0; 32],
            bytes: &item.bytes,
            hints: &[],
        }));
        let verified = verify_bids(&key, &inputs, rng);
        Self {
            key,
            bids,
            verified,
        }
    }

    fn get_location(&self, number: usize) -> Location {
        Location {
            batch: Arc::new(self.bids[number].1.id()),
            position: 0,
        }
    }

    fn create_disk(&self, numbers: impl IntoIterator<Item = usize>) -> Disk {
        Disk(Vec::from_iter(
            numbers
                .into_iter()
                .map(|number| self.bids[number].1.clone()),
        ))
    }

    fn verify_bid(&self, totals: &Totals, number: usize) {
        let bid = &self.bids[number].0;
        totals.add_speculatively(
            bid,
            self.get_location(number),
            &self.verified,
            number..number + 1,
        );
    }

    fn accept_bid(&self, totals: &Totals, number: usize, index: usize) {
        self.verify_bid(totals, number);
        self.queue_acceptance(totals, number, index, self.get_location(number));
    }

    fn queue_acceptance(&self, totals: &Totals, number: usize, index: usize, location: Location) {
        totals.queue_acceptances(vec![Acceptance {
            bid: self.bids[number].0,
            index: index as u32,
            location,
        }]);
    }

    /// Returns totals in which the bids with `numbers` are accepted, in that order.
    fn create_totals(&self, numbers: &[usize]) -> Totals {
        let totals = Totals::new(&self.key, 1);
        for (index, number) in numbers.iter().enumerate() {
            totals.expect_bids([&self.bids[*number].0]);
            self.accept_bid(&totals, *number, index);
        }
        totals
    }

    /// Loads `snapshot`, and verifies again those of the `accepted` bids that it lacks.
    fn restore_totals(&self, snapshot: TotalsSnapshot, accepted: &[usize]) -> Option<Totals> {
        let mut loader = SnapshotLoader::new(Totals::new(&self.key, 1), snapshot)?;
        let mut add_bid = |&(index, number): &(usize, &usize)| {
            loader.add_bid(
                &self.bids[*number].0,
                index as u32,
                self.get_location(*number),
            )
        };
        let unsummed = Vec::from_iter(accepted.iter().enumerate().filter(|bid| !add_bid(bid)));
        let totals = loader.finish()?;
        accepted
            .iter()
            .for_each(|number| totals.expect_bids([&self.bids[*number].0]));
        for (index, number) in unsummed {
            self.accept_bid(&totals, *number, index);
        }
        Some(totals)
    }

    fn compute_expected(&self, numbers: &[usize]) -> Vec<u8> {
        let mut total = LaneTotal::with_backend(self.key.layout(), self.key.get_backend());
        numbers
            .iter()
            .for_each(|number| total.add_verified(&self.verified, *number));
        total.to_bytes()
    }
}

#[test]
fn any_order_of_guesses_snapshots_and_lost_batches_gives_the_sum_of_the_accepted_bids() {
    let fixture = Fixture::new();
    let mut restore_count = 0;
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_below = |limit: usize| rng.next_u32() as usize % limit;
        let (mut totals, mut accepted) = (fixture.create_totals(&[]), Vec::<usize>::new());
        let mut snapshot = None;
        for _ in 0..40 {
            let number = draw_below(fixture.bids.len());
            let is_rival = |other: &usize| other % CARRIER_COUNT == number % CARRIER_COUNT;
            match (draw_below(6), accepted.iter().position(is_rival)) {
                (0, None) => {
                    totals.expect_bids([&fixture.bids[number].0]);
                    fixture.accept_bid(&totals, number, accepted.len());
                    accepted.push(number);
                }
                (0, Some(index)) => fixture.accept_bid(&totals, accepted[index], index),
                (1, _) => snapshot = totals.take_snapshot(draw_below(accepted.len() + 1)),
                (2, _) => {
                    if let Some(snapshot) = snapshot.take() {
                        totals = fixture.restore_totals(snapshot, &accepted).unwrap();
                        restore_count += 1;
                    }
                }
                (3, _) => {
                    let unordered = (0..fixture.bids.len()).filter(|_| draw_below(4) > 0);
                    let disk = fixture.create_disk(unordered.chain(accepted.iter().copied()));
                    let expected = fixture.compute_expected(&accepted);
                    let total = totals.reconcile(LANE, &disk);
                    assert_eq!(
                        total.map(|total| total.to_bytes()),
                        Ok(expected),
                        "seed {seed}"
                    );
                }
                _ => fixture.verify_bid(&totals, number),
            }
        }
    }
    assert!(restore_count > 300);
}

#[test]
fn snapshot_that_lists_other_bids_than_its_sums_hold_is_discarded() {
    let fixture = Fixture::new();
    let totals = fixture.create_totals(&[0, 1]);
    fixture.verify_bid(&totals, 2);
    let restore_altered = |alter: fn(&mut TotalsSnapshot), accepted: &[usize]| {
        let mut snapshot = totals.take_snapshot(2).unwrap();
        alter(&mut snapshot);
        fixture.restore_totals(snapshot, accepted)
    };
    assert!(restore_altered(|_| {}, &[0, 1]).is_some());
    assert!(restore_altered(|_| {}, &[0]).is_none());
    assert!(restore_altered(|_| {}, &[0, 3]).is_none());
    assert!(
        restore_altered(
            |snapshot| snapshot.inclusions[1] = Inclusion::Absent,
            &[0, 1]
        )
        .is_none()
    );
    assert!(restore_altered(|snapshot| snapshot.lanes[0].speculative.clear(), &[0, 1]).is_none());
    assert!(restore_altered(|snapshot| snapshot.lanes.clear(), &[0, 1]).is_none());
}

#[test]
fn total_that_differs_from_the_accepted_outcomes_is_never_returned() {
    let fixture = Fixture::new();
    let disk = fixture.create_disk(0..fixture.bids.len());
    let mistakes: [&dyn Fn(&Totals); 3] = [
        &|totals| totals.expect_bids([&fixture.bids[2].0]),
        &|totals| fixture.accept_bid(totals, 2, 2),
        &|totals| {
            totals.expect_bids([&fixture.bids[2].0]);
            fixture.queue_acceptance(totals, 2, 2, fixture.get_location(3));
        },
    ];
    for make_mistake in mistakes {
        let totals = fixture.create_totals(&[0, 1]);
        make_mistake(&totals);
        assert_eq!(
            totals.reconcile(LANE, &disk),
            Err(TotalError::Mismatch(LANE))
        );
    }
}
