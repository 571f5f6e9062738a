//! Encrypts and signs a workload's rows ahead of time.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use curve25519_dalek::RistrettoPoint;
use rayon::prelude::*;
use tally_client::{prepare_bid, sign_submissions_of_size};
use tally_crypto::RootSecret;
use tally_crypto::bid::{BidLayout, EncryptionKey, encrypt_bid, forge_bid};
use tally_protocol::{Item, ItemKind, SigningKey, Submission, VerifiedRound};

use super::RoundOptions;
use crate::create_rng;
use crate::progress::Progress;
use crate::run::Generator;
use crate::workload::{BidKind, Workload};

/// Consecutive submissions share an allocation of at least this size. An allocator returns such a
/// large one to the system once they are answered, and local nodes on a tmpfs need that memory.
const BLOCK_SIZE: usize = 48 << 20;

/// The rows of one carrier and time.
pub(super) struct ScheduledSubmission {
    pub(super) send_at_ms: i64,
    pub(super) submissions: Vec<Submission>,
    /// The workload row of each item of each submission.
    pub(super) row_indices: Vec<Vec<usize>>,
}

/// Returns how many bids of `layout` all cores encrypt per second. The round's keys do not exist
/// yet, so this uses random ones.
pub(super) fn measure_encryption_rate(layout: BidLayout) -> Result<f64> {
    const DURATION: Duration = Duration::from_millis(250);
    let mut rng = create_rng()?;
    let points = (0..layout.element_count()).map(|_| RistrettoPoint::random(&mut rng));
    let points: Vec<_> = points.map(|point| point.compress().0).collect();
    let key = EncryptionKey::new(layout, &points)?;
    // The first encryption builds the key's tables.
    let root = RootSecret::from_seed(&[0; 32]);
    encrypt_bid(&key, &root, &[0; 32], None, &mut rng)?;
    let start = Instant::now();
    let counts = rayon::broadcast(|_| -> Result<f64> {
        let (mut rng, mut count) = (create_rng()?, 0);
        while count == 0 || start.elapsed() < DURATION {
            std::hint::black_box(encrypt_bid(&key, &root, &[0; 32], Some(0), &mut rng)?);
            count += 1;
        }
        Ok(count.into())
    });
    Ok(counts.into_iter().sum::<Result<f64>>()? / start.elapsed().as_secs_f64())
}

/// Returns the submissions of the carriers in `generator`, sorted by time.
pub(super) fn prepare_submissions(
    workload: &Workload,
    round: &VerifiedRound,
    options: &RoundOptions,
    generator: Generator,
    submission_size: usize,
    progress: &Progress,
) -> Result<Vec<ScheduledSubmission>> {
    let rows = &workload.rows;
    let mut row_indices: Vec<_> = (0..rows.len())
        .filter(|index| generator.contains(rows[*index].carrier))
        .collect();
    // `sign_submissions` orders items by lane, and keeps the order within a lane.
    let get_group = |index: &usize| (rows[*index].send_at_ms, rows[*index].carrier);
    row_indices.par_sort_by_key(|index| (get_group(index), rows[*index].lane));

    let mut encryptor = Encryptor {
        workload,
        round,
        options,
        submission_size,
        progress,
        resent_items: HashMap::new(),
    };
    let resent_indices: HashSet<_> = (row_indices.iter())
        .filter(|index| rows[**index].kind == BidKind::Resend)
        .map(|index| workload.get_source_index(*index))
        .collect();
    let encrypt_source = |index: usize| {
        let carrier = encryptor.derive_key(index);
        Ok((index, encryptor.encrypt_row(index, &carrier)?))
    };
    let resent_items = resent_indices.into_par_iter().map(encrypt_source);
    encryptor.resent_items = resent_items.collect::<Result<_>>()?;

    let mut groups = row_indices.chunk_by(|left, right| get_group(left) == get_group(right));
    let mut scheduled = Vec::new();
    loop {
        let (mut block_groups, mut block_size) = (Vec::new(), 0);
        while block_size < BLOCK_SIZE
            && let Some(group) = groups.next()
        {
            block_size += group.len() * round.layout().bid_size();
            block_groups.push(group);
        }
        if block_groups.is_empty() {
            return Ok(scheduled);
        }
        let mut block: Vec<_> = (block_groups.into_par_iter())
            .map(|group| encryptor.prepare_group(group))
            .collect::<Result<_>>()?;
        move_to_one_allocation(&mut block)?;
        scheduled.append(&mut block);
    }
}

fn move_to_one_allocation(block: &mut [ScheduledSubmission]) -> Result<()> {
    let mut submissions: Vec<_> = block
        .iter_mut()
        .flat_map(|entry| &mut entry.submissions)
        .collect();
    let encodings = submissions.iter().map(|submission| &submission.bytes()[..]);
    let mut bytes = Bytes::from(encodings.collect::<Vec<_>>().concat());
    let parts: Vec<_> = submissions
        .iter()
        .map(|submission| bytes.split_to(submission.bytes().len()))
        .collect();
    (submissions.par_iter_mut().zip(parts)).try_for_each(|(submission, part)| {
        **submission = Submission::parse(part)?;
        Ok(())
    })
}

struct Encryptor<'a> {
    workload: &'a Workload,
    round: &'a VerifiedRound,
    options: &'a RoundOptions,
    submission_size: usize,
    progress: &'a Progress,
    /// The items of the rows that a `resend` row repeats.
    resent_items: HashMap<usize, Item>,
}

impl Encryptor<'_> {
    /// Returns the key of the carrier of row `index`.
    fn derive_key(&self, index: usize) -> SigningKey {
        let carrier = self.workload.rows[index].carrier;
        (self.options).derive_carrier_key(&self.workload.carrier_ids[carrier.0 as usize])
    }

    fn encrypt_row(&self, index: usize, carrier: &SigningKey) -> Result<Item> {
        let (row, step) = (&self.workload.rows[index], self.workload.get_step(index));
        let (lane, rng) = (row.lane, &mut create_rng()?);
        let mut item = if row.kind == BidKind::ForgedProof {
            let context = self.round.get_bid_context(&carrier.public_key(), lane);
            let bytes = forge_bid(self.round.encryption_key(), &context, rng).into();
            Item { lane, bytes }
        } else {
            prepare_bid(self.round, carrier, lane, step, rng)?.item
        };
        if row.kind == BidKind::InvalidProof {
            // The last field is a little-endian scalar, which stays canonical.
            let mut bytes = item.bytes.to_vec();
            bytes[item.bytes.len() - 32] ^= 1;
            item.bytes = bytes.into();
        }
        self.progress
            .update_state(|state| state.prepared_count += 1);
        Ok(item)
    }

    /// Encrypts and signs the rows of one carrier and time.
    fn prepare_group(&self, row_indices: &[usize]) -> Result<ScheduledSubmission> {
        let (rows, round) = (&self.workload.rows, self.round);
        let key = self.derive_key(row_indices[0]);
        let create_item = |index: &usize| {
            if rows[*index].kind == BidKind::Resend {
                self.progress
                    .update_state(|state| state.prepared_count += 1);
            }
            let source_index = self.workload.get_source_index(*index);
            match self.resent_items.get(&source_index) {
                Some(item) => Ok(item.clone()),
                None => self.encrypt_row(*index, &key),
            }
        };
        let items: Vec<_> = (row_indices.par_iter().map(create_item)).collect::<Result<_>>()?;
        let submissions = sign_submissions_of_size(
            round.committee(),
            &key,
            ItemKind::Bid,
            round.id(),
            &items,
            self.submission_size,
        )?;
        let mut remaining_rows = row_indices.iter().copied();
        let take_rows = |submission: &Submission| {
            remaining_rows
                .by_ref()
                .take(submission.items().len())
                .collect()
        };
        Ok(ScheduledSubmission {
            send_at_ms: rows[row_indices[0]].send_at_ms,
            row_indices: submissions.iter().map(take_rows).collect(),
            submissions,
        })
    }
}
