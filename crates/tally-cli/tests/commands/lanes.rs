//! Withdrawing and re-listing lanes, on a committee of four node processes.

use serde_json::json;
use tally_client::{Awards, Dispute};
use tally_crypto::bid::award::Decision;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{CarrierIndex, ExchangeSigned, LaneIndex};
use tokio::runtime::Runtime;

use crate::awards::{
    CARRIERS, connect_client, export_awards, list_outcomes, run_as_carriers, submit_bids,
};
use crate::carrier::list_field;
use crate::workspace::Workspace;

const PRICES: [u32; 6] = [1000, 1200, 1300, 1400, 1500, 1600];

#[test]
fn withdrawn_lane_is_never_decrypted_and_the_others_are_awarded() {
    let lanes = ["WRONG", "RIGHT"].map(|id| (id.to_owned(), 1, PRICES));
    let workspace = submit_bids(&lanes, "");
    let withdraw = |id: &str| format!("exchange withdraw-lane {id} --round 1 --reason Grid");
    workspace.assert_output(&withdraw("OTHER"), 2, "the round has no lane \"OTHER\"");
    workspace.assert_output(&withdraw("WRONG"), 0, "never decrypted: \"WRONG\"");
    workspace.wait_for_status(|status| status["withdrawn_lanes"] == json!(["WRONG"]));
    for command in ["preview A.csv", "lanes sheet.csv", "status", "verify"] {
        let line = format!("carrier {command} --directory A");
        workspace.assert_output(&line, 0, "wins nothing: \"WRONG\"");
    }

    run_as_carriers(&workspace, "claim --wait 2m", CARRIERS);
    workspace.assert_output(&withdraw("RIGHT"), 1, "already closed");
    workspace.run_command("round result --output result.csv", 0);
    let expected = "WRONG,withdrawn,6,1,,\nRIGHT,cleared,6,1,1000.00,1\n";
    assert!(workspace.read_text("result.csv").ends_with(expected));
    let report = workspace.run_json("exchange award --wait 2m", 0);
    assert_eq!(report["awarded_count"], 1);
    assert_eq!(report["unfilled_lane_count"], 0);
    assert_eq!(
        list_outcomes(&workspace, "A", 0),
        json!(["withdrawn", "awarded"])
    );
    workspace.assert_output("carrier status --directory A", 0, "wins nothing: \"WRONG\"");
    let audit = workspace.run_json("round archive --require-checkpoint", 0)["audit"].take();
    assert_eq!(
        (&audit["lanes"]["withdrawn"], &audit["lanes"]["cleared"]),
        (&json!(1), &json!(1))
    );
}

/// Carrier A bids the lowest price on the first two lanes, and never claims. B qualifies on all three.
pub fn claim_without_the_floor_bidder(options: &str) -> Workspace {
    let lanes = [
        ("SHORT".to_owned(), 3, PRICES),
        ("KEPT".to_owned(), 2, PRICES),
        ("FULL".to_owned(), 1, [1700, 1200, 1300, 1400, 1500, 1600]),
    ];
    let workspace = submit_bids(&lanes, options);
    run_as_carriers(&workspace, "claim --wait 2m", &CARRIERS[1..]);
    workspace.run_command("round awards --public --wait 2m", 0);
    workspace
}

/// Checks, before the awards are posted, the file `name` that an interrupted run leaves.
fn assert_selection_is_stored_first(workspace: &Workspace, name: &str) {
    let path = workspace.get_path(name);
    #[cfg(unix)]
    {
        // A dangling link fails the write also for root.
        std::os::unix::fs::symlink("missing", &path).expect("the directory is writable");
        workspace.assert_output("exchange award", 2, "no notice was posted");
        std::fs::remove_file(&path).expect("the directory is writable");
    }
    workspace.write_file(name, r#"["KEPT"]"#);
    let line = "exchange award --relist SHORT --output refused.csv";
    workspace.assert_output(line, 2, "already signed");
    assert!(!workspace.get_path("refused.csv").exists());
    let report = workspace.run_json("exchange award --dry-run", 0);
    assert_eq!(report["relisted_lanes"], json!(["KEPT"]));
    std::fs::remove_file(path).expect("the directory is writable");
}

#[test]
fn short_lane_is_relisted_whole_with_a_proof_that_its_bidders_check() {
    let workspace = claim_without_the_floor_bidder(" --award-rule cheapest-first");
    workspace.assert_output(
        "exchange award --relist FULL",
        2,
        "\"FULL\" cannot be re-listed",
    );
    let report = workspace.run_json("exchange award --relist-all --dry-run", 0);
    assert_eq!(report["relisted_lanes"], json!(["SHORT", "KEPT"]));
    let (_, round) = Runtime::new().unwrap().block_on(connect_client(&workspace));
    let selection_name = format!("exchange.key.relisted-{}", round.manifest().get_digest());
    assert_selection_is_stored_first(&workspace, &selection_name);
    workspace.run_command("exchange award --relist SHORT", 0);
    assert_eq!(workspace.read_text(&selection_name), r#"["SHORT"]"#);

    let report = workspace.run_json("carrier awards --directory B", 0);
    assert_eq!(
        list_field(&report["lanes"], "outcome"),
        json!(["relisted", "awarded", "awarded"])
    );
    assert!(
        report["lanes"][0]["explanation"]
            .as_str()
            .unwrap()
            .contains("has proved")
    );
    assert_eq!(list_outcomes(&workspace, "F", 0)[0], "relisted");
    for options in ["", " --public"] {
        let text = export_awards(&workspace, options);
        assert!(
            text.starts_with("SHORT,1300.00,relisted,,3\nKEPT,"),
            "{text}"
        );
    }

    workspace.run_command("round archive --require-checkpoint --full", 0);
    for options in ["", " --public"] {
        let line = format!("round awards --archive round-1-full.archive --lane SHORT{options}");
        let statuses = list_field(&workspace.run_json(&line, 0)["rows"], "status");
        assert_eq!(statuses[0], "provisional");
        assert!(!statuses.to_string().contains("awarded"), "{statuses}");
    }
    workspace.run_command("audit round-1-full.archive --list-bids bids.csv", 0);
    workspace.run_command("carrier awards --directory B --export B.award", 0);
    workspace.assert_private("bids.csv");
    workspace.assert_private("B.award");

    workspace.assert_output("exchange award --relist-all", 2, "already published");
    let report = workspace.run_json("exchange award --unfilled next.csv", 0);
    assert_eq!(report["relisted_lanes"], json!(["SHORT"]));
    let line = "exchange create --lanes next.csv --step-count 16 --close +1h --dry-run";
    assert_eq!(
        list_field(&workspace.run_json(line, 0)["lanes"], "demand"),
        json!([3, 1])
    );
}

#[test]
fn relisting_of_a_filled_lane_is_provably_wrong() {
    let workspace = claim_without_the_floor_bidder("");
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
        let summaries = client.get_lane_summaries(&round).await.unwrap();
        let published = client.get_declarations(&round, &key).await.unwrap();
        let mut awards = Awards::derive(&round, &key, &summaries, &published.declarations).unwrap();
        awards.relist_lanes(&[LaneIndex(0)]).unwrap();
        awards.decisions[2].fill(Decision::Relisted);
        // C alone is told that it hauls the re-listed lane.
        let mut declarers = published.declarations.lanes[0].declarers.iter();
        let rank = declarers.position(|declarer| declarer.0 == CarrierIndex(2));
        awards.decisions[0][rank.unwrap()] = Decision::Awarded;
        let mut publication = awards.create_publication(&published.checkpoint.statement);
        let mut openings = publication.openings.statement;
        let proof = openings.relisted_lanes[&LaneIndex(0)].clone();
        openings.relisted_lanes.insert(LaneIndex(2), proof);
        publication.openings = ExchangeSigned::new(round.committee(), &key, openings);
        assert!(
            client
                .publish_awards(round.id(), &publication)
                .await
                .0
                .len()
                >= 3
        );
    });
    workspace.assert_output(
        "round awards --public",
        1,
        "re-lists lane \"FULL\" without proving",
    );
    let report = workspace.run_json("carrier awards --directory C", 1);
    assert_eq!(report["lanes"][0]["outcome"], "invalid_notice");
    let line = format!(
        "carrier verify --dispute {}",
        report["dispute_file"].as_str().unwrap()
    );
    workspace.assert_output(&line, 0, "awards a lane that the exchange has re-listed");

    let report = workspace.run_json("carrier awards --directory B", 1);
    let expected = json!(["relisted", "awarded", "invalid_notice"]);
    assert_eq!(list_field(&report["lanes"], "outcome"), expected);
    let path = report["dispute_file"].as_str().unwrap();
    let line = format!("carrier verify --dispute {path}");
    workspace.assert_output(&line, 0, "without proving that it is short");

    // A carrier cannot remove a proof to accuse the exchange.
    let bytes = std::fs::read(workspace.get_path(path)).unwrap();
    let mut dispute: Dispute = decode_versioned(&bytes).unwrap();
    dispute
        .openings
        .as_mut()
        .unwrap()
        .statement
        .relisted_lanes
        .clear();
    workspace.write_file(path, encode_versioned(&dispute));
    workspace.assert_output(&line, 1, "signature is invalid");
}
