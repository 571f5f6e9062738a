//! The client of a committee. It trusts the pinned [`Committee`](tally_protocol::Committee) and no
//! single node.
//!
//! | Step | Without I/O | With the `http` feature |
//! |---|---|---|
//! | Find and follow the round | [`Watch`] | `Client::create_watcher` |
//! | Get its documents | [`Download`], [`decode_round`] | `Client::get_terms` |
//! | Encrypt and sign | [`prepare_bid`], [`sign_submissions`] | |
//! | Submit with failover | [`Transfer`], [`NodeHealth`] | `Client::submit` |
//! | Find a shard's machines | [`Router`] | `Client::select_home_shard` |
//! | Check an answer offline | [`Verdict::verify`] | |
//! | Claim an award | [`decode_result`], [`UndeclaredBid`], [`CarrierAwards`] | `Client::get_result` |
//!
//! Save a [`PreparedBid`], for example in a [`BidBook`], before sending it.
//! A resend of the same bytes returns the same receipt,
//! whereas a second encryption of the same price is a duplicate.

mod award;
mod book;
mod calendar;
mod delivery;
mod document;
mod download;
mod health;
#[cfg(feature = "http")]
mod http;
mod operation;
mod prepare;
mod request;
mod router;
mod statuses;
mod summaries;
mod unit_secrets;
mod verdict;
mod watch;

pub use award::{
    AwardKeyMismatch, AwardProof, AwardProofError, AwardRecord, Awards, CarrierAwards, Dispute,
    DisputeError, LaneNotShort, LaneOutcome, NonDeclarer, OpenedLane, OutcomeKind, ProvenAwards,
    ProvenFault, ProvenLane, Publication, SealedLane, SelectionError, decode_declarations,
    decode_notice, decode_openings, decode_standing, decode_totals,
};
pub use book::{
    BidBook, BidPlan, BookError, MergeReport, RecordedItems, Recovery, RecoveryScope, RecoveryStep,
    RowEvidence, SavedItem, SavedLane, UndeclaredBid, recover_bid,
};
pub use calendar::create_claim_calendar;
pub use delivery::{DeliveryOptions, ItemReport, Report, Transfer, Upload};
pub use document::{
    Document, DocumentError, MAX_DOCUMENT_SIZE, decode_claims, decode_curve, decode_ending,
    decode_overview, decode_result, decode_roster_entry, decode_round, decode_whole_round,
};
pub use download::Download;
pub use health::{NodeHealth, Profile};
#[cfg(feature = "http")]
pub use http::{
    ArchiveReader, ArchiveRequest, Client, ClientError, RecordReader, SelectionRegister, Socket,
    SocketLayer, SubmitOptions, Watcher, create_archive_file,
};
pub use operation::{Command, Operation, RequestId};
pub use prepare::{
    ITEMS_PER_SUBMISSION, PrepareError, PreparedBid, SUBMISSION_SIZE, prepare_bid,
    prepare_bid_from_answers, sign_submissions, sign_submissions_of_size,
};
pub use request::{Call, Failure, Request, Response};
pub use router::{Refresh, Route, Router, find_shard};
pub use statuses::{
    has_quorum, is_cut_off_minority, is_status_usable, list_withdrawn_lanes, summarize_statuses,
};
pub use summaries::{KnownSummaries, SummaryLookup, decode_excerpt, get_excerpt_resource};
pub use tally_protocol::RoundStatus;
pub use unit_secrets::UnitSecrets;
pub use verdict::{Evidence, EvidenceError, Subject, Verdict};
pub use watch::{Activity, Availability, Outlook, WARM_NODE_COUNT, WARM_UP_LEAD, Watch};
