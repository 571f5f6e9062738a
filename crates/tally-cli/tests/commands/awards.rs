//! Private awards and recovery from the key, on a committee of four node processes.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::sync::Arc;

use serde_json::{Value, json};
use tally_client::{Awards, Client, Dispute};
use tally_crypto::bid::award::Decision;
use tally_protocol::archive::{ArchivedSubmission, Entry, FrameReader};
use tally_protocol::encoding::{decode, decode_versioned, encode_versioned};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, ItemKind, LaneIndex, RoundId, VerifiedRound};
use tokio::runtime::Runtime;

use crate::carrier::list_field;
use crate::workspace::Workspace;

const ROSTER: &[&str] = &[
    "A", "B", "C", "D", "E", "F", "G", "H", "J", "K", "L", "M", "N",
];
pub const CARRIERS: &[&str] = ROSTER.split_at(6).0;
const LANE_HEADER: &str = "lane_id,origin,destination,min_price,price_step,demand\n";

/// A lane's id, its demand and each carrier's price, or 0 for no bid.
pub type TestLane<const N: usize = 6> = (String, u32, [u32; N]);

/// Opens a round on a grid from 1000 in steps of 100, and submits every carrier's prices.
pub fn submit_bids<const N: usize>(lanes: &[TestLane<N>], options: &str) -> Workspace {
    let carriers = &ROSTER[..N];
    let mut workspace = Workspace::new();
    carriers.iter().for_each(|id| workspace.enrol_carrier(id));
    let rows = lanes
        .iter()
        .map(|(id, demand, _)| format!("{id},x,y,1000,100,{demand}\n"));
    workspace.write_file(
        "lanes.csv",
        LANE_HEADER.to_owned() + &rows.collect::<String>(),
    );
    for (index, id) in carriers.iter().enumerate() {
        let rows = lanes.iter().filter(|lane| lane.2[index] > 0);
        let rows: String = rows
            .map(|(id, _, prices)| format!("{id},{}\n", prices[index]))
            .collect();
        workspace.write_file(&format!("{id}.csv"), format!("lane_id,price\n{rows}"));
    }
    workspace.start_committee(|_, _| ());
    let create =
        "exchange create --lanes lanes.csv --step-count 16 --close +40s --claim-period 30s";
    workspace.run_command(&format!("{create}{options}"), 0);
    let has_bids = |index: &usize| lanes.iter().any(|lane| lane.2[*index] > 0);
    let bidders = Vec::from_iter((0..N).filter(has_bids).map(|index| carriers[index]));
    workspace.keep_round_open(|| run_as_carriers(&workspace, "submit %.csv", &bidders));
    workspace
}

/// Runs a command for each of `ids` at once, with `%` replaced by the id.
pub fn run_as_carriers(workspace: &Workspace, command: &str, ids: &[&str]) {
    std::thread::scope(|scope| {
        for id in ids {
            let line = format!("carrier {command} --directory %").replace('%', id);
            scope.spawn(move || workspace.run_command(&line, 0));
        }
    });
}

pub fn list_outcomes(workspace: &Workspace, directory: &str, exit_code: i32) -> Value {
    let report = workspace.run_json(
        &format!("carrier awards --directory {directory}"),
        exit_code,
    );
    list_field(&report["lanes"], "outcome")
}

pub fn export_awards(workspace: &Workspace, options: &str) -> String {
    workspace.run_command(
        &format!("round awards --round 1 --output awards.csv{options}"),
        0,
    );
    let text = workspace.read_text("awards.csv");
    text.replace("lane_id,clearing_price,status,carrier_id,count\n", "")
}

pub async fn connect_client(workspace: &Workspace) -> (Client, Arc<VerifiedRound>) {
    let committee = Committee::from_toml(&workspace.read_text("committee.toml"));
    let client = Client::new(committee.expect("a valid committee")).expect("valid addresses");
    let round = client.get_round(RoundId(1)).await.expect("round 1 exists");
    (client, round)
}

#[test]
fn winners_that_alone_claim_are_known_only_to_themselves_and_the_exchange() {
    let prices = [1100, 1200, 1300, 1400, 1500, 1600];
    let workspace = submit_bids(&[("ONE".into(), 1, prices), ("TWO".into(), 2, prices)], "");
    run_as_carriers(&workspace, "claim --wait", &["A", "B"]);
    assert_eq!(
        list_outcomes(&workspace, "A", 3),
        json!(["claimed", "claimed"])
    );

    // The next round opens without the exchange's notices.
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.assert_output(
        "carrier awards --directory A",
        3,
        "the exchange has not posted",
    );
    assert_eq!(
        workspace.run_json("exchange award --round 1", 0)["notice_count"],
        2
    );
    workspace.run_command("exchange award --round 1", 0);
    assert_eq!(
        list_outcomes(&workspace, "A", 0),
        json!(["awarded", "awarded"])
    );
    assert_eq!(
        list_outcomes(&workspace, "B", 0),
        json!(["above_clearing_price", "awarded"])
    );
    let mut rows: Vec<_> = export_awards(&workspace, "")
        .lines()
        .map(String::from)
        .collect();
    rows.sort();
    assert_eq!(
        rows,
        [
            "ONE,1100.00,awarded,A,1",
            "TWO,1200.00,awarded,A,1",
            "TWO,1200.00,awarded,B,1"
        ]
    );
    assert_eq!(
        export_awards(&workspace, " --public"),
        "ONE,1100.00,undisclosed,,1\nTWO,1200.00,undisclosed,,2\n"
    );
}

#[test]
fn key_backup_alone_restores_bids_prices_receipts_and_awards() {
    let lanes = [
        ("WON".into(), 1, [1100, 1200, 1300, 1400, 1500, 1600]),
        ("LOST".into(), 1, [1700, 1200, 1300, 1400, 1500, 1600]),
    ];
    let workspace = submit_bids(&lanes, "");
    let run_with_passphrase = |line: &str, passphrase: &str| {
        workspace.write_file("passphrase", passphrase);
        let input = File::open(workspace.get_path("passphrase")).unwrap();
        workspace
            .create_command(line)
            .stdin(input)
            .output()
            .unwrap()
            .status
            .code()
            .unwrap()
    };
    let (backup, restore) = (
        "carrier backup backup --directory A",
        "carrier restore backup --directory second",
    );
    assert_eq!(run_with_passphrase(backup, "too short\n"), 2);
    assert_eq!(run_with_passphrase(backup, "caf\u{e9} au lait\n"), 0);
    workspace.assert_private("backup");
    assert_eq!(run_with_passphrase(restore, "cafe au lait\n"), 2);
    assert_eq!(run_with_passphrase(restore, "cafe\u{301} au lait\r\n"), 0);

    let original = workspace.run_json("carrier status --directory A", 0);
    workspace.run_command("round result --wait 2m", 0);
    let claim = workspace.run_json("carrier claim --confirm-recovered --directory second", 0);
    assert_eq!(claim["claims"]["accepted_count"], 2);
    // The first device learns of those declarations, and sends no duplicates.
    let repeated = workspace.run_json("carrier claim --directory A", 0);
    assert_eq!(
        list_field(&repeated["claims"]["lanes"], "id"),
        list_field(&claim["claims"]["lanes"], "id")
    );
    workspace.run_command("exchange award --wait 2m", 0);

    workspace.run_command("carrier restore A/secret.key --directory third", 0);
    for directory in ["second", "third"] {
        assert_eq!(
            list_outcomes(&workspace, directory, 0),
            json!(["awarded", "above_clearing_price"])
        );
        let restored = workspace.run_json(&format!("carrier status --directory {directory}"), 0);
        for field in ["lane_id", "bid_price", "status", "id"] {
            assert_eq!(
                list_field(&restored["lanes"], field),
                list_field(&original["lanes"], field)
            );
        }
        workspace.assert_output(
            &format!("carrier verify --directory {directory}"),
            0,
            "(2 lanes): 4.",
        );
    }
}

#[test]
fn floor_bidder_that_never_claims_leads_the_ranking_and_its_lanes_run_again() {
    let prices = [1000, 1200, 1300, 1400, 1500, 1600];
    let mut lanes: Vec<TestLane> = (0..30)
        .map(|index| (format!("L{index}"), 1 + index % 3, prices))
        .collect();
    lanes[0].2[5] = 0;
    lanes.push(("FULL".into(), 1, [0, 1200, 1300, 1400, 1500, 1600]));
    lanes.push(("UNCLEARED".into(), 7, prices));
    lanes.push(("WITHHELD".into(), 2, [0, 1200, 0, 0, 0, 0]));
    let workspace = submit_bids(&lanes, "");
    run_as_carriers(&workspace, "claim --wait 2m", &CARRIERS[1..5]);
    let files = "--unfilled next.xlsx --non-declarers lanes-short.csv --ranking ranking.csv";
    assert_eq!(
        workspace.run_json(&format!("exchange award --wait 2m {files}"), 0)["shortfall"],
        30
    );
    assert_eq!(
        workspace.read_text("ranking.csv"),
        "carrier_id,short_lane_count,proven_lane_count\nA,30,1\nF,29,0\n"
    );
    let expected = "lane_id,shortfall,undeclared_supply,carrier_id\nL0,1,1,A\nL1,1,1,A\nL1,1,1,F\n";
    assert!(workspace.read_text("lanes-short.csv").starts_with(expected));
    assert_eq!(list_outcomes(&workspace, "A", 0)[0], "not_claimed");
    workspace.write_file("awards.csv", "a file that others can read");
    export_awards(&workspace, "");
    for name in ["next.xlsx", "lanes-short.csv", "ranking.csv", "awards.csv"] {
        workspace.assert_private(name);
    }

    let next = workspace.run_json(
        "exchange create --lanes next.xlsx --step-count 16 --close +1h --dry-run",
        0,
    );
    assert_eq!(
        list_field(&next["lanes"], "demand"),
        json!([vec![1; 30], vec![7, 2]].concat())
    );
}

#[test]
fn cheapest_first_awards_every_lane_to_the_cheapest_bid() {
    let prices = [1600, 2000, 2000, 2000, 2000, 2000];
    let lanes: Vec<TestLane> = (0..30)
        .map(|index| (format!("L{index}"), 2, prices))
        .collect();
    let workspace = submit_bids(&lanes, " --award-rule cheapest-first");
    workspace.assert_output(
        "carrier preview A.csv --round 1 --directory A",
        0,
        "below, exactly at or above",
    );
    run_as_carriers(&workspace, "claim --wait", CARRIERS);
    workspace.assert_output(
        "exchange award --wait 2m",
        0,
        "60 awarded, 120 lost the draw",
    );
    assert_eq!(
        list_outcomes(&workspace, "A", 0),
        json!(vec!["awarded"; 30])
    );
    let outcomes: String = CARRIERS[1..]
        .iter()
        .map(|id| list_outcomes(&workspace, id, 0).to_string())
        .collect();
    assert_eq!(
        ["awarded", "lost_draw"].map(|code| outcomes.matches(code).count()),
        [30, 120]
    );
    assert!(
        export_awards(&workspace, " --public")
            .starts_with("L0,2000.00,awarded,,2\nL0,2000.00,unsuccessful,,4\n")
    );
}

#[test]
fn exchange_can_neither_omit_a_notice_nor_pass_over_a_winner_unprovably() {
    let lanes = [
        ("DENIED".into(), 1, [1100, 1200, 1300, 1400, 1500, 1600]),
        ("IGNORED".into(), 1, [1200, 1100, 1300, 1400, 1500, 1600]),
        ("SHORT".into(), 1, [1400, 1200, 1300, 1100, 1500, 1600]),
    ];
    let workspace = submit_bids(&lanes, "");
    run_as_carriers(&workspace, "claim --wait", &CARRIERS[..3]);
    workspace.run_command("round awards --wait 2m", 0);
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
        let summaries = client.get_lane_summaries(&round).await.unwrap();
        let published = client.get_declarations(&round, &key).await.unwrap();
        let mut awards = Awards::derive(&round, &key, &summaries, &published.declarations).unwrap();
        let lies = [Decision::Outranked, Decision::AbovePrice];
        for (decisions, lie) in awards.decisions.iter_mut().zip(lies) {
            *decisions
                .iter_mut()
                .find(|decision| **decision == Decision::Awarded)
                .unwrap() = lie;
        }
        let publication = awards.create_publication(&published.checkpoint.statement);
        let (mut incomplete, mut forged) = (publication.clone(), publication.clone());
        incomplete.notices.remove(0);
        forged.notices[0].statement.sealed[0] ^= 1;
        for (refused, cause) in [(incomplete, "has no notice"), (forged, "not signed")] {
            let (nodes, errors) = client.publish_awards(round.id(), &refused).await;
            assert!(nodes.is_empty());
            assert!(
                errors.iter().any(|error| error.to_string().contains(cause)),
                "{errors:?}"
            );
        }
        assert!(
            client
                .publish_awards(round.id(), &publication)
                .await
                .0
                .len()
                >= 3
        );
    });
    workspace.assert_output("exchange award", 3, "already published");
    let expected =
        "DENIED,1100.00,awarded,,1\nIGNORED,1100.00,awarded,,1\nSHORT,1100.00,shortfall,,1\n";
    assert_eq!(export_awards(&workspace, " --public"), expected);
    assert_eq!(
        list_outcomes(&workspace, "C", 0),
        json!(vec!["above_clearing_price"; 3])
    );

    for (id, lane_id, fault) in [
        ("A", "DENIED", "without proving"),
        ("B", "IGNORED", "but it is not"),
    ] {
        let report = workspace.run_json(&format!("carrier awards --directory {id}"), 1);
        let disclosure = format!("your exact price on lane {lane_id:?}, 1100.00");
        assert!(
            report["dispute_disclosure"]
                .as_str()
                .unwrap()
                .contains(&disclosure)
        );
        workspace.assert_output(&format!("carrier awards --directory {id}"), 1, &disclosure);
        let path = report["dispute_file"].as_str().unwrap();
        let proven = workspace.run_json(&format!("carrier verify --dispute {path}"), 0);
        assert_eq!(proven["lane_id"], lane_id);
        assert!(proven["fault"].as_str().unwrap().contains(fault));

        let mut dispute: Dispute =
            decode_versioned(&fs::read(workspace.get_path(path)).unwrap()).unwrap();
        dispute.lane = LaneIndex(2);
        workspace.write_file("changed.dispute", encode_versioned(&dispute));
        workspace.assert_output(
            "carrier verify --dispute changed.dispute",
            1,
            "proves nothing",
        );

        // The notice stands for a manifest, a notice and openings that are all near their limits.
        dispute.notice.statement.sealed = vec![0; tally_client::MAX_DOCUMENT_SIZE];
        workspace.write_file("changed.dispute", encode_versioned(&dispute));
        workspace.run_command("carrier verify --dispute changed.dispute", 1);
    }
}

#[test]
fn winners_and_losers_have_the_same_sizes_and_public_content_at_demands_of_1_to_10() {
    // A is always the cheapest and N is always above the price. Each other lane has ties, or mirrors
    // the prices of B to M, so that the same curve has other winners.
    let create_lanes = |demand: u32| {
        let mut prices = [2000; 13];
        prices[..demand as usize + 2 * (demand as usize % 2)].fill(1500);
        prices[0] -= 100 * u32::from(demand > 1);
        let mut mirrored = prices;
        mirrored[1..12].reverse();
        [
            (format!("P{demand}"), demand, prices),
            (format!("Q{demand}"), demand, mirrored),
        ]
    };
    let lanes: Vec<_> = (1..=10).flat_map(create_lanes).collect();
    let workspace = submit_bids(&lanes, "");
    run_as_carriers(&workspace, "claim --wait", ROSTER);
    workspace.assert_output(
        "exchange award --wait 2m",
        0,
        "110 awarded, 20 lost the draw",
    );
    let outcomes: Vec<_> = ROSTER
        .iter()
        .map(|id| list_outcomes(&workspace, id, 0))
        .collect();
    assert_eq!(outcomes[12], json!(vec!["above_clearing_price"; 20]));
    assert!(outcomes[0].to_string().matches("awarded").count() >= 10);
    assert_eq!(json!(outcomes).to_string().matches("lost_draw").count(), 20);

    let public_rows = export_awards(&workspace, " --public");
    let select_rows = |prefix| -> Vec<_> {
        public_rows
            .lines()
            .filter_map(|row| row.strip_prefix(prefix))
            .collect()
    };
    assert_eq!(select_rows('P').len(), 15);
    assert_eq!(select_rows('P'), select_rows('Q'));

    workspace.run_command("round archive --full --require-checkpoint", 0);
    let archive = File::open(workspace.get_path("round-1-full.archive")).unwrap();
    let (mut reader, mut submission_sizes) = (
        FrameReader::new(archive).unwrap(),
        BTreeMap::<_, Vec<_>>::new(),
    );
    while let Some(frame) = reader.read_frame().unwrap() {
        if let Entry::Submission(ArchivedSubmission { header, .. }) = decode(&frame).unwrap()
            && header.kind == ItemKind::Claim
        {
            let sizes = submission_sizes.entry(header.carrier).or_default();
            sizes.push(frame.len());
            sizes.sort();
        }
    }
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let (mut sizes, mut sealed_notices) = (HashSet::new(), HashSet::new());
        for carrier in round.manifest().carriers.listed() {
            let key = read_key_file(&workspace.get_path(&carrier.id).join("secret.key")).unwrap();
            let published = client.get_standing(&round, &key).await.unwrap();
            let notice = client
                .get_notice(&round, &key, &published)
                .await
                .unwrap()
                .statement;
            let parts = notice.split_lanes(&round, &published.standing);
            sizes.insert((
                submission_sizes[&carrier.public_key].clone(),
                encode_versioned(&published.standing).len(),
                parts.iter().map(|part| part.len()).collect::<Vec<_>>(),
            ));
            // Unencrypted padding would repeat.
            for chunk in parts.iter().flat_map(|part| part.chunks_exact(16)) {
                assert!(sealed_notices.insert(chunk.to_vec()));
            }
        }
        assert_eq!(sizes.len(), 1, "{sizes:?}");
        // At demands of 1 to 10, the longer proof has this many bits, and 7 chunks besides.
        let bit_count: usize = [1, 1, 2, 2, 3, 3, 3, 3, 4, 4].iter().sum();
        assert_eq!(sealed_notices.len(), 13 * (10 * 7 + 2 * bit_count));
    });
}
