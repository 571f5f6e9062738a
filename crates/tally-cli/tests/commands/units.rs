//! A week with units on a committee of four node processes, compared with a plaintext computation.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use tally_client::{AwardProof, AwardProofError, Awards, BidBook, CarrierAwards, OutcomeKind};
use tally_crypto::bid::award::Decision;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{CarrierIndex, LaneIndex};
use tokio::runtime::Runtime;

use crate::awards::{CARRIERS, connect_client, export_awards, run_as_carriers};
use crate::service::Service;
use crate::workspace::Workspace;

/// A lane's id, demand and `max_units`, and the units and prices of each of [`CARRIERS`].
type UnitLane = (&'static str, usize, u8, [&'static [(usize, u32)]; 6]);

const LANES: [UnitLane; 5] = [
    // 9 units are below the clearing price, and 11 at it compete for the other 3.
    (
        "BUSY",
        12,
        16,
        [
            &[(5, 1100), (6, 1300), (5, 1900)],
            &[(4, 1200)],
            &[(5, 1300)],
            &[(16, 1400)],
            &[(1, 2000)],
            &[(2, 2500)],
        ],
    ),
    (
        "PLAIN",
        2,
        1,
        [
            &[(1, 1100)],
            &[(1, 1200)],
            &[(1, 1300)],
            &[(1, 1400)],
            &[(1, 1500)],
            &[],
        ],
    ),
    (
        "EXACT",
        5,
        3,
        [
            &[(3, 1500)],
            &[(2, 1000), (1, 1600)],
            &[(3, 1100)],
            &[(1, 1700)],
            &[(1, 1800)],
            &[(3, 1900)],
        ],
    ),
    (
        "SHORT",
        11,
        2,
        [
            &[(2, 1000)],
            &[(2, 1000)],
            &[(2, 1000)],
            &[(2, 1000)],
            &[(2, 1000)],
            &[],
        ],
    ),
    // Four carriers are fewer than `min_bids`, whatever their units.
    (
        "THIN",
        3,
        8,
        [
            &[(8, 1000)],
            &[(8, 1100)],
            &[(8, 1200)],
            &[(8, 1300)],
            &[],
            &[],
        ],
    ),
];

fn list_prices(tiers: &[(usize, u32)]) -> impl Iterator<Item = u32> {
    (tiers.iter()).flat_map(|&(units, price)| std::iter::repeat_n(price, units))
}

fn compute_clearing_price((_, demand, _, offers): &UnitLane) -> Option<u32> {
    let mut prices = Vec::from_iter(offers.iter().flat_map(|tiers| list_prices(tiers)));
    prices.sort_unstable();
    let bidder_count = offers.iter().filter(|tiers| !tiers.is_empty()).count();
    prices
        .get(demand - 1)
        .copied()
        .filter(|_| bidder_count >= 5)
}

fn write_sheets(workspace: &Workspace) {
    let lanes = LANES.map(|(id, demand, units, _)| format!("{id},x,y,1000,100,{demand},{units}\n"));
    let header = "lane_id,origin,destination,min_price,price_step,demand,max_units\n";
    workspace.write_file("lanes.csv", header.to_owned() + &lanes.concat());
    for (index, carrier) in CARRIERS.iter().enumerate() {
        let rows = LANES.iter().flat_map(|(id, .., offers)| {
            (offers[index].iter()).map(move |(units, price)| format!("{id},{units},{price}\n"))
        });
        let title = ["units", "capacity", "loads_per_week"][index % 3];
        let text = format!("lane_id,{title},price\n{}", String::from_iter(rows));
        workspace.write_file(&format!("{carrier}.csv"), text);
    }
}

fn list_awarded_units(workspace: &Workspace, options: &str) -> BTreeMap<String, usize> {
    parse_awarded_units(&workspace.run_json(&format!("carrier awards --round 1 {options}"), 0))
}

/// Returns each lane's `awarded_units` in a carrier's `report`.
fn parse_awarded_units(report: &Value) -> BTreeMap<String, usize> {
    let get_entry = |row: &Value| {
        Some((
            row["lane_id"].as_str()?.into(),
            row["awarded_units"].as_u64()? as usize,
        ))
    };
    let rows = report["lanes"].as_array().expect("a list of lanes");
    rows.iter()
        .map(|row| get_entry(row).expect("a lane's row"))
        .collect()
}

fn check_submission(workspace: &Workspace) {
    workspace.write_file(
        "many.csv",
        "lane_id,units,price\nEXACT,2,1000\nEXACT,2,1100\n",
    );
    workspace.assert_output(
        "carrier submit many.csv --directory A",
        2,
        "cell B3: that makes 4 units",
    );
    workspace.assert_output("carrier preview A.csv --directory A", 0, "6 x 1300.00");
    run_as_carriers(workspace, "submit %.csv", CARRIERS);
    workspace.write_file("fewer.csv", "lane_id,units,price\nEXACT,2,1500\n");
    let expected = "3 x 1500.00 was sent, but the new bid is 2 x 1500.00";
    workspace.assert_output("carrier submit fewer.csv --directory A", 2, expected);

    // Another device recovers the units from the key alone.
    fs::create_dir(workspace.get_path("copy")).expect("a new directory");
    fs::copy(
        workspace.get_path("B/secret.key"),
        workspace.get_path("copy/secret.key"),
    )
    .expect("a key");
    let status = workspace.run_json("carrier status --directory copy", 0);
    let expected = json!([{"price": "1000.00", "units": 2}, {"price": "1600.00", "units": 1}]);
    assert_eq!(status["lanes"][2]["tiers"], expected);
    assert_eq!(status["lanes"][1].get("tiers"), None);
}

/// Checks that B cannot prove one unit twice, and can prove that the exchange denied it one.
async fn check_evidence(workspace: &Workspace) -> Result<(), Box<dyn std::error::Error>> {
    let (client, round) = connect_client(workspace).await;
    let mut proof: AwardProof = decode_versioned(&fs::read(workspace.get_path("B.award"))?)?;
    proof.disclosures.insert(0, proof.disclosures[0]);
    let (lane, committee) = (LaneIndex(0), round.committee());
    assert_eq!(
        proof.verify(committee),
        Err(AwardProofError::NotAwarded(lane))
    );

    let exchange_key = read_key_file(&workspace.get_path("exchange.key"))?;
    let summaries = client.get_lane_summaries(&round).await?;
    let published = client.get_declarations(&round, &exchange_key).await?;
    let mut awards = Awards::derive(&round, &exchange_key, &summaries, &published.declarations)?;
    let mut units =
        (published.declarations.lanes[0].declarers.iter()).zip(&mut awards.decisions[0]);
    let last_award = units.rfind(|((carrier, _), decision)| {
        (*carrier, **decision) == (CarrierIndex(1), Decision::Awarded)
    });
    *last_award.ok_or("B has no award")?.1 = Decision::AbovePrice;
    let mut publication = awards.create_publication(&published.checkpoint.statement);
    let documents = CarrierAwards {
        standing: Some(proof.record.standing),
        notice: Some(publication.notices.remove(1)),
        ..CarrierAwards::default()
    };
    let key = read_key_file(&workspace.get_path("B/secret.key"))?;
    let book = BidBook::new(&round, key.public_key());
    let outcome = documents.list_outcomes(&round, &summaries, &key, &book)[0];
    assert!(matches!(outcome.kind, OutcomeKind::InvalidNotice(_)));
    assert_eq!(outcome.awarded_units, 3);
    let dispute = documents.create_dispute(&round, &key, &book, lane);
    assert_eq!(
        dispute.ok_or("no dispute")?.verify(committee)?.lane_id,
        "BUSY"
    );
    Ok(())
}

fn start_workspace() -> Workspace {
    let mut workspace = Workspace::new();
    CARRIERS.iter().for_each(|id| workspace.enrol_carrier(id));
    write_sheets(&workspace);
    workspace.start_committee(|_, _| ());
    workspace
}

/// Compares the units that each of [`CARRIERS`] was `awarded` with the cheapest-first rule, and with
/// the exchange's export.
fn check_awards(workspace: &Workspace, awarded: &[BTreeMap<String, usize>]) {
    let exported = export_awards(workspace, "");
    for lane @ (id, demand, _, offers) in &LANES {
        let clearing_price = compute_clearing_price(lane).unwrap_or(0);
        let counts = awarded
            .iter()
            .map(|lanes| lanes.get(*id).copied().unwrap_or(0));
        assert_eq!(
            counts.clone().sum::<usize>(),
            if clearing_price > 0 { *demand } else { 0 }
        );
        for ((count, tiers), carrier) in counts.zip(offers).zip(CARRIERS) {
            let count_below = |limit| list_prices(tiers).filter(|price| *price < limit).count();
            let expected = count_below(clearing_price)..=count_below(clearing_price + 1);
            assert!(
                expected.contains(&count),
                "{carrier} has {count} units of {id}"
            );
            let row = format!("{id},{clearing_price}.00,awarded,{carrier},1");
            assert_eq!(exported.lines().filter(|line| *line == row).count(), count);
        }
    }
}

fn run_week(options: &str) {
    let workspace = start_workspace();
    let create =
        "exchange create --lanes lanes.csv --step-count 16 --close +40s --claim-period 30s";
    workspace.run_command(&format!("{create} --award-rule cheapest-first{options}"), 0);
    workspace.keep_round_open(|| check_submission(&workspace));
    run_as_carriers(&workspace, "claim --wait", CARRIERS);
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("exchange award --round 1", 0);

    workspace.run_command("round result --round 1 --output results.csv", 0);
    assert_eq!(
        Vec::from_iter(workspace.read_text("results.csv").lines().skip(1)),
        [
            "BUSY,cleared,6,12,1300.00,20",
            "PLAIN,cleared,5,2,1200.00,2",
            "EXACT,cleared,6,5,1100.00,5",
            "SHORT,uncleared,5,11,,10",
            "THIN,withheld,4,3,,"
        ]
    );
    let awarded = CARRIERS
        .iter()
        .map(|id| list_awarded_units(&workspace, &format!("--directory {id}")));
    let awarded = Vec::from_iter(awarded);
    check_awards(&workspace, &awarded);
    assert_eq!(
        list_awarded_units(&workspace, "--directory copy --export B.award"),
        awarded[1]
    );
    let proven = workspace.run_json("carrier verify --award B.award", 0);
    assert_eq!(
        crate::carrier::list_field(&proven["lanes"], "units"),
        json!([4, 1, 2])
    );
    let runtime = Runtime::new().expect("a runtime");
    (runtime.block_on(check_evidence(&workspace))).expect("the evidence is valid");
    for kind in ["", " --full"] {
        workspace.run_command(
            &format!("round archive --round 1 --output round.archive{kind}"),
            0,
        );
        let audit = workspace.run_json("audit round.archive", 0);
        assert_eq!(
            (&audit["bid_count"], &audit["claim_count"]),
            (&json!(26), &json!(17))
        );
        fs::remove_file(workspace.get_path("round.archive")).expect("the archive exists");
    }
}

#[test]
fn prices_and_awards_equal_those_of_a_plaintext_computation() {
    run_week("");
}

#[test]
fn shards_give_the_same_prices_and_awards() {
    run_week(" --shards 3");
}

#[test]
fn service_takes_units_and_several_prices_of_a_lane() {
    let workspace = start_workspace();
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let service = Service::start(&workspace, &["A"]);
    service.wait_for_event((1, None, "round"), |data| data["stage"] == "bidding");
    let put_bids = |bids: &[(&str, u8, &str)], expected| {
        let bids = (bids.iter())
            .map(|(id, units, price)| json!({"lane_id": id, "units": units, "price": price}));
        let body = json!({"bids": Vec::from_iter(bids), "send_at": "now"});
        service.call_bids("PUT", (1, "A"), &body, expected)
    };
    for (bids, expected) in [
        (&[("PLAIN", 2, "1000")][..], "its max_units is 1"),
        (
            &[("EXACT", 2, "1000"), ("EXACT", 2, "1100")],
            "that makes 4 units",
        ),
        (&[("EXACT", 0, "1000")], "at least 1 unit"),
    ] {
        let error = put_bids(bids, 400).to_string();
        assert!(error.contains(expected), "{error}");
    }
    let response = put_bids(&[("EXACT", 1, "1450"), ("EXACT", 2, "1100")], 200);
    let expected = json!([{"price": "1100.00", "units": 2}, {"price": "1500.00", "units": 1}]);
    assert_eq!(response["lanes"][0]["tiers"], expected);
    assert_eq!(service.wait_for_receipts(1, "A"), json!(["1100.00"]));
    put_bids(&[("EXACT", 3, "1100")], 409);
}

#[test]
fn service_claims_units_and_reports_the_plaintext_awards() {
    let workspace = start_workspace();
    let service = Service::start(&workspace, CARRIERS);
    let options = "--step-count 16 --close +40s --claim-period 60s --award-rule cheapest-first";
    workspace.run_command(&format!("exchange create --lanes lanes.csv {options}"), 0);
    workspace.keep_round_open(|| {
        service.wait_for_event((1, None, "round"), |data| data["stage"] == "bidding");
        for (index, carrier) in CARRIERS.iter().enumerate() {
            let bids = LANES.iter().flat_map(|(id, .., offers)| {
                offers[index].iter().map(move |(units, price)| {
                    json!({"lane_id": id, "units": units, "price": price.to_string()})
                })
            });
            let body = json!({"bids": Vec::from_iter(bids), "send_at": "now"});
            service.call_bids("PUT", (1, carrier), &body, 200);
            service.wait_for_receipts(1, carrier);
        }
    });
    for stage in ["claiming", "ended"] {
        service.wait_for_event((1, None, "round"), |data| data["stage"] == stage);
    }
    workspace.run_command("exchange award --round 1 --wait 2m", 0);
    let awarded = CARRIERS.iter().map(|&carrier| {
        parse_awarded_units(&service.wait_for_event((1, Some(carrier), "awards"), |_| true))
    });
    check_awards(&workspace, &Vec::from_iter(awarded));
    service.wait_for_event((1, None, "finished"), |_| true);
}
