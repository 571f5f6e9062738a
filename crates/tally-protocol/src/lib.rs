//! The types that nodes, carriers, the exchange and auditors exchange, and their checks.
//!
//! Every type has one [Borsh](https://borsh.io) encoding. Everything signed is a [`Statement`]
//! with its own domain label, and every check starts from a pinned [`Committee`].

pub mod api;
pub mod archive;
mod arrival;
mod award;
mod bid_check;
mod certificate;
mod checkpoint;
#[cfg(not(target_family = "wasm"))]
mod clock;
mod committee;
mod delegation;
pub mod encoding;
mod ending;
mod enrolment;
mod events;
mod excerpt;
mod hash_many;
mod ids;
pub mod key_backup;
pub mod key_file;
mod lane_set;
mod manifest;
pub mod merkle;
mod multiset_hash;
mod outcome;
mod overview;
mod placement;
mod price;
mod read_token;
mod receipt_delay;
mod record;
mod record_query;
mod result;
mod round;
mod round_status;
pub mod rows;
mod shard;
mod signature;
mod submission;
mod unit_steps;
mod units;
mod withdrawal;

pub use arrival::{Arrival, ArrivalCertificate, ArrivalRoot};
pub use award::{
    AwardError, Ballot, Claim, DeclarationSummary, Declarations, DeclaredTotal, ExchangeSigned,
    LaneAward, LaneCount, LaneDeclarations, LaneOpenings, LaneStanding, Notice, PublishedClaims,
    PublishedDeclarations, PublishedStanding, PublishedTotals, Ranking, SelectionRequest,
    SelectionState, Standing, StandingTree, count_awards, create_shortfall, derive_award_secret,
    derive_blinding, draw_awards, sum_bid_ids,
};
pub use bid_check::ValidBid;
pub use certificate::{Certificate, CertificateError, Signed, Statement};
pub use checkpoint::{Checkpoint, Conclusion};
#[cfg(not(target_family = "wasm"))]
pub use clock::get_wall_time;
pub use committee::{
    Candidate, Committee, CommitteeError, CommitteeFile, Endorsement, ForkError, Member,
    Succession, SuccessionError, SuccessionKey,
};
pub use delegation::{Delegation, derive_delegated_key};
pub use ending::{Cancellation, CancellationKind, EndingError, PublishedEnding, RoundEnding};
pub use enrolment::{EnrolmentError, EnrolmentRequest};
pub use events::RoundEvents;
pub use excerpt::{ExcerptSource, ResultExcerpt};
pub use ids::{CarrierIndex, Digest, ItemId, LaneIndex, NodeId, NodeSet, RoundId, Timestamp};
pub use lane_set::{ClosedSetBuilder, LaneBids, LaneSet, ShardSet};
pub use manifest::{
    AwardRule, BidderList, Carrier, Format, Lane, Manifest, ManifestError, Roster, RosterEntry,
};
pub use multiset_hash::MultisetHash;
pub use outcome::{
    Answer, Answers, Outcome, OutcomeRoot, Reason, Receipt, ReceiptError, Refusal, RefusalScope,
};
pub use overview::{LaneCurve, LaneSummaries, LaneSummary, ResultOverview, build_curve_tree};
pub use placement::{Machine, Placement, PlacementError, Placements, SignedPlacement};
pub use price::{Price, PriceError};
pub use read_token::{ReadRequest, ReadToken};
pub use receipt_delay::{DelayCertificate, ReceiptDelay};
pub use record::{
    Motion, Proposal, Record, RecordBody, SignedProposal, TimeoutPhase, hash_plaintext,
};
pub use record_query::RecordQuery;
pub use result::{
    ClosedSet, LANES_PER_CHUNK, LaneResult, LaneStatus, MAX_CHUNKS, PublishedResult, ResultError,
    ResultSummary, get_chunk_size,
};
pub use round::{CertifiedRound, RoundError, RoundKeys, VerifiedRound, get_dkg_parameters};
pub use round_status::{RoundStatus, StatusCertificate};
pub use shard::{Decision, Directive, ShardIndex};
pub use signature::{PublicKey, Signature, SignatureCache, SigningKey};
pub use submission::{Item, ItemKind, Submission, SubmissionError, SubmissionHeader};
pub use unit_steps::{PriceTier, UnitSteps};
pub use units::MaxUnits;
pub use withdrawal::is_valid_withdrawal;
