//! The size of an archive, from its round's certified documents.

use tally_protocol::encoding::encode;
use tally_protocol::{BidderList, Committee, LaneIndex, LaneSummary, VerifiedRound};

/// An archive may have this size whatever its round. The limit of a larger one takes two requests.
pub(super) const UNCHECKED_SIZE: u64 = 32 << 20;
/// Generous limits of the bytes that an archive has for each part of its round.
const MAX_MANIFEST_SIZE: u64 = 64 << 20;
const MAX_SIZE_PER_CARRIER: u64 = 1 << 10;
const MAX_SETUP_SIZE_PER_NODE: u64 = 4 << 20;
const MAX_SHARE_SIZE_PER_LANE: u64 = 32 << 10;
/// A bid and its declaration can each be the only accepted item of a submission with 256 ids.
const MAX_SIZE_PER_BID: u64 = 128 << 10;
/// The same parts in an ordinary round, rounded up.
const USUAL_SIZE_PER_CARRIER: u64 = 64;
const USUAL_SETUP_SIZE_PER_NODE: u64 = 256 << 10;
/// The id and framing of an item, and the header and signature of a submission with only that item.
const USUAL_ITEM_OVERHEAD: u64 = 192;

/// Sizes in bytes.
#[derive(Clone, Copy)]
pub(super) struct ArchiveSizes {
    /// A larger copy is probably false.
    pub usual: u64,
    /// A larger copy is false.
    pub max: u64,
}

impl ArchiveSizes {
    /// Returns the sizes for a round of `committee` without terms, which was cancelled before its keys.
    pub fn without_terms(committee: &Committee) -> Self {
        let node_count = committee.node_count() as u64;
        let max = UNCHECKED_SIZE + node_count * MAX_SETUP_SIZE_PER_NODE + MAX_MANIFEST_SIZE;
        Self { usual: max, max }
    }

    /// `lanes` is `None` if no node serves a result, as for a cancelled round, whose archive has no bids.
    pub fn new(terms: &VerifiedRound, lanes: Option<&[LaneSummary]>, is_full: bool) -> Self {
        let (manifest, committee, layout) = (terms.manifest(), terms.committee(), terms.layout());
        let node_count = committee.node_count() as u64;
        // The manifest is in the `Round` entry and in its proposal.
        let get_manifests_size = |size_per_carrier: u64| {
            let roster_size = manifest.carriers.len() as u64 * size_per_carrier;
            2 * (encode(terms.certified()).len() as u64 + roster_size)
        };
        let mut sizes = Self {
            usual: node_count * USUAL_SETUP_SIZE_PER_NODE
                + get_manifests_size(USUAL_SIZE_PER_CARRIER),
            max: UNCHECKED_SIZE
                + node_count * MAX_SETUP_SIZE_PER_NODE
                + get_manifests_size(MAX_SIZE_PER_CARRIER),
        };
        let Some(lanes) = lanes else {
            sizes.usual = sizes.max;
            return sizes;
        };
        let (unit_size, overhead) = match is_full || manifest.bidder_list == BidderList::Public {
            true => (
                layout.bid_size() + terms.award_key().declaration_size(),
                2 * USUAL_ITEM_OVERHEAD,
            ),
            false => (layout.ciphertext_size(), 0),
        };
        // A lane's share from each of a quorum, and its curve, are each about as long as a ciphertext.
        let lane_size = (committee.threshold() + 1) * layout.ciphertext_size();
        for (index, lane) in (0..).map(LaneIndex).zip(lanes) {
            let unit_count = u64::from(manifest.count_units(index, lane.bid_count));
            let bid_count = u64::from(lane.bid_count);
            sizes.usual += lane_size as u64 + unit_count * unit_size as u64 + bid_count * overhead;
            sizes.max += node_count * MAX_SHARE_SIZE_PER_LANE + bid_count * MAX_SIZE_PER_BID;
        }
        sizes
    }
}
