//! Opens what earlier versions stored in `fixtures/`.
//!
//! A node treats a record that it cannot read as lost, and starts without it. So these tests count
//! what is loaded, and give the node no peer from which it could recover.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tally_audit::{ArchiveState, audit_archive};
use tally_client::Document;
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::encoding::decode_versioned;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    Committee, ExchangeSigned, Format, LaneOpenings, LaneStatus, NodeId, PublishedStanding,
    RoundId, SigningKey,
};
use tally_replica::BatchSource;
use tally_testnet::local::{ReservedPort, reserve_ports};
use tempfile::TempDir;

use crate::clock::get_now;
use crate::storage::Storage;
use crate::{Node, NodeConfig, NodeSetup, get_crypto_provider};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(300);
const BID_COUNT: usize = 6;

/// The content of `expected.toml`.
#[derive(serde::Deserialize)]
struct Expected {
    height: u64,
    batch_count: usize,
    commit_count: usize,
    vote_record_count: usize,
}

/// A copy of one version's directory.
struct Fixture {
    directory: TempDir,
    config: NodeConfig,
    _ports: Vec<ReservedPort>,
}

impl Fixture {
    fn copy_from(source: PathBuf) -> Self {
        println!("{}", source.display());
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let mut copy = Command::new("cp");
        copy.arg("-R").arg(source.join(".")).arg(directory.path());
        assert!(copy.status().unwrap().success());

        let ports = reserve_ports(3).unwrap();
        let [peer, api, unused] = std::array::from_fn(|index| ports[index].address);
        let mut config = NodeConfig::new(get_path("committee.toml"), peer, api);
        (config.key_directory, config.data_directory) = (get_path("keys"), get_path("data"));
        config.peer_addresses = (2..=4).map(|node| (node, unused.to_string())).collect();
        // Git does not store this mode.
        for path in [config.identity_path(), get_path("carrier.key")]
            .iter()
            .filter(|path| path.exists())
        {
            fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
        }
        Self {
            directory,
            config,
            _ports: ports,
        }
    }

    fn has_earlier_format(&self) -> bool {
        let report =
            audit_first_round(&self.config.load_committee().unwrap(), &self.read_archive());
        report.round.unwrap().manifest().format < Format::CURRENT
    }

    fn list_open_round_directories(&self) -> [PathBuf; 2] {
        [&self.config.key_directory, &self.config.data_directory].map(|path| path.join("round-2"))
    }

    fn read_expected(&self) -> Expected {
        let text = fs::read_to_string(self.directory.path().join("expected.toml"));
        toml::from_str(&text.unwrap()).unwrap()
    }

    /// Returns the body of the running node's reply to `GET path`.
    fn download(&self, path: &str) -> Bytes {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let url = format!("http://{}{path}", self.config.api_listen);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let response = http.build().unwrap().get(url).send().await.unwrap();
            response.error_for_status().unwrap().bytes().await.unwrap()
        })
    }

    fn read_archive(&self) -> Vec<u8> {
        fs::read(self.directory.path().join("round-1.archive")).unwrap()
    }
}

fn copy_fixtures() -> impl Iterator<Item = Fixture> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures");
    let paths = fs::read_dir(root)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let directories: Vec<_> = paths.filter(|path| path.join("data").is_dir()).collect();
    assert!(!directories.is_empty());
    directories.into_iter().map(Fixture::copy_from)
}

/// Returns the fixtures whose open round this build runs.
fn copy_resumable_fixtures() -> Vec<Fixture> {
    let fixtures = Vec::from_iter(copy_fixtures().filter(|fixture| !fixture.has_earlier_format()));
    assert!(!fixtures.is_empty());
    fixtures
}

/// Asserts that `archive` is the whole of round 1, and returns the audit's report.
fn audit_first_round(committee: &Committee, archive: &[u8]) -> tally_audit::Report {
    let report = audit_archive(committee, archive, 1).unwrap();
    assert_eq!(
        (report.round_id, report.state()),
        (RoundId(1), ArchiveState::Completed)
    );
    assert_eq!((report.bids.len(), report.claims.len()), (BID_COUNT, 3));
    let [full, thin] = &report.result.as_ref().unwrap().lanes[..] else {
        panic!("the round has two lanes");
    };
    // The prices are 110, 120, 120, 140 and 150 on a grid from 100 in steps of 10.
    assert_eq!(full.supply[..7], [0, 1, 3, 3, 4, 5, 5]);
    assert_eq!(full.clearing_step, Some(2));
    assert_eq!(thin.status(), LaneStatus::Withheld);
    report
}

#[test]
fn archive_passes_the_audit() {
    for fixture in copy_fixtures() {
        let committee = fixture.config.load_committee().unwrap();
        audit_first_round(&committee, &fixture.read_archive());
    }
}

#[test]
fn public_archive_has_the_result_of_the_full_one() {
    let mut checked_count = 0;
    for fixture in copy_fixtures() {
        let committee = fixture.config.load_committee().unwrap();
        let full = audit_first_round(&committee, &fixture.read_archive());
        if matches!(
            full.round.unwrap().manifest().format,
            Format::V1 | Format::V2
        ) {
            continue;
        }
        let archive = fs::read(fixture.directory.path().join("round-1-public.archive")).unwrap();
        let public = audit_archive(&committee, &archive[..], 1).unwrap();
        assert!(public.is_public());
        assert_eq!((public.count_bids(), public.count_claims()), (BID_COUNT, 3));
        assert_eq!(public.result.unwrap().lanes, full.result.unwrap().lanes);
        assert_eq!(
            public.checkpoint.unwrap().statement,
            full.checkpoint.unwrap().statement
        );
        checked_count += 1;
    }
    assert!(checked_count > 0);
}

/// Returns the content of every file below `directory`.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        match path.is_dir() {
            true => files.extend(read_files(&path)),
            false => files.extend([(path.clone(), fs::read(path).unwrap())]),
        }
    }
    files
}

#[test]
fn node_changes_nothing_in_an_open_round_of_an_earlier_format() {
    for fixture in copy_fixtures().filter(Fixture::has_earlier_format) {
        let expected = read_files(fixture.directory.path());
        let Err(error) = NodeSetup::load(fixture.config.clone()) else {
            panic!("the node accepts round 2");
        };
        let message = error.to_string();
        assert!(
            message.starts_with("round 2 has format version"),
            "{message}"
        );
        for path in fixture.list_open_round_directories() {
            assert!(message.contains(path.to_str().unwrap()), "{message}");
        }
        assert!(read_files(fixture.directory.path()) == expected);
    }
}

#[test]
fn every_stored_record_of_the_open_round_loads() {
    for fixture in copy_resumable_fixtures() {
        let setup = NodeSetup::load(fixture.config.clone()).unwrap();
        let (keys, data) = (&setup.config.key_directory, &setup.config.data_directory);
        let storage = Storage::open(keys, data, &setup.committee, &setup.key).unwrap();
        let (round, expected) = (storage.open_round().unwrap(), fixture.read_expected());
        let state = round.state;
        assert_eq!(
            [state.batches.len(), state.commits.len(), state.votes.len()],
            [
                expected.batch_count,
                expected.commit_count,
                expected.vote_record_count
            ]
        );
        for id in &state.batches {
            assert!(round.batches.read_batch(id).is_some(), "{id:?}");
        }
        assert!(state.secrets.is_some());
    }
}

#[test]
fn node_resumes_the_open_round() {
    let _ = get_crypto_provider().install_default();
    for fixture in copy_resumable_fixtures() {
        let node = Node::start(NodeSetup::load(fixture.config.clone()).unwrap()).unwrap();
        let (height, deadline) = (fixture.read_expected().height, Instant::now() + TIMEOUT);
        let expected = (RoundId(2), Phase::Bidding, height, BID_COUNT as u64, true);
        loop {
            let status: NodeStatus =
                serde_json::from_slice(&fixture.download("/v1/status")).unwrap();
            let actual = (
                status.round,
                status.phase,
                status.height,
                status.accepted_bid_count,
                status.has_key_share,
            );
            if actual == expected {
                break;
            }
            assert!(Instant::now() < deadline, "{actual:?} is not {expected:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
        node.stop().unwrap();
    }
}

#[test]
fn node_serves_the_ended_round() {
    let _ = get_crypto_provider().install_default();
    for fixture in copy_fixtures() {
        for path in fixture.list_open_round_directories() {
            fs::remove_dir_all(path).unwrap();
        }
        let setup = NodeSetup::load(fixture.config.clone()).unwrap();
        let committee = setup.committee.clone();
        // From version 3 on, the bidder list is private, and a fixture has the first carrier's key.
        let carrier_key = read_key_file(&fixture.directory.path().join("carrier.key")).ok();
        let node_key = Some(setup.key.clone());
        let get_path = |resource: &str, key: &Option<SigningKey>| {
            let document = Document::new(&committee, RoundId(1), resource);
            match key {
                Some(key) => document.sign(&committee, key, get_now().wall),
                None => document,
            }
            .get_path(NodeId(1))
        };
        let node = Node::start(setup).unwrap();
        let archive = fixture.download(&get_path("archive/full", &node_key));
        let round = audit_first_round(&committee, &archive).round.unwrap();
        if round.manifest().format != Format::V1 {
            // The first carrier declared, so the exchange has posted a notice for it.
            let key = round.manifest().carriers.listed()[0].public_key;
            let download_document = |name: String| fixture.download(&get_path(&name, &carrier_key));
            let standing = download_document(format!("carriers/{key}/standing"));
            let standing: PublishedStanding = decode_versioned(&standing).unwrap();
            let notice = download_document(format!("carriers/{key}/notice"));
            standing.verify(&round).unwrap();
            standing
                .verify_notice(&round, &decode_versioned(&notice).unwrap())
                .unwrap();
            let openings = download_document("awards".to_owned());
            let openings: ExchangeSigned<LaneOpenings> = decode_versioned(&openings).unwrap();
            openings.verify_signature(&committee).unwrap();
        }
        node.stop().unwrap();
    }
}
