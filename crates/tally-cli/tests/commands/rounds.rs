//! Rounds on a committee of four node processes.

use serde_json::json;

use crate::workspace::Workspace;

const CARRIERS: [&str; 5] = ["A", "B", "C", "D", "E"];

pub fn prepare_exchange() -> Workspace {
    let workspace = Workspace::new();
    CARRIERS
        .into_iter()
        .for_each(|id| workspace.enrol_carrier(id));
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\n\
        FULL,x,y,100,10,2\nSHORT,x,y,100,10,4\nTHIN,x,y,100,10,1\n";
    workspace.write_file("lanes.csv", lanes);
    workspace
}

#[test]
fn round_runs_from_its_lane_sheet_to_its_awards() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, _| ());
    workspace.assert_output(
        "round result",
        3,
        "round 1 has no result yet: it is not created yet",
    );
    let created = workspace.run_json(
        "exchange create --lanes lanes.csv --close +40s --claim-period 30s",
        0,
    );
    assert_eq!(created["confirmation_count"], 4);
    let extended = workspace.run_json("exchange extend --by 3s", 0);
    assert_eq!(
        extended["close_time"],
        created["close_time"].as_u64().unwrap() + 3_000
    );
    workspace.stop_node(4);

    for (id, price) in CARRIERS.into_iter().zip([110, 120, 120, 140, 150]) {
        let thin_price = if id == "A" { "100" } else { "" };
        workspace.write_file(
            "prices.csv",
            format!("lane_id,price\nFULL,{price}\nSHORT,{price}\nTHIN,{thin_price}\n"),
        );
        workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
    }
    let status = workspace.wait_for_status(|status| status["accepted_bid_count"] == 11);
    assert_eq!(
        (&status["close_time"], &status["absent_nodes"]),
        (&extended["close_time"], &json!([4]))
    );

    workspace.run_command("round result --wait 2m --output results.csv", 0);
    for id in ["A", "B", "C"] {
        workspace.run_command(&format!("carrier claim --directory {id}"), 0);
    }
    assert_eq!(
        workspace.read_text("results.csv"),
        "lane_id,status,bid_count,demand,clearing_price,supply\n\
         FULL,cleared,5,2,120.00,3\nSHORT,cleared,5,4,140.00,4\nTHIN,withheld,1,1,,\n"
    );
    let summary = "2 awarded, 1 lost the draw, and a shortfall of 1; 3 more are awarded unless";
    workspace.assert_output("round awards --wait 2m", 0, summary);
    workspace.assert_output("round awards --public", 0, "awarded, at least ");
    workspace.assert_output(
        "carrier claim --directory D",
        1,
        "the claim period of round 1 (3 lanes) is over",
    );
    let archive = workspace.run_json("round archive --require-checkpoint", 0);
    assert_eq!(
        (
            &archive["audit"]["bid_count"],
            &archive["audit"]["extension_count"]
        ),
        (&json!(11), &json!(1))
    );
    workspace.run_command("round archive --require-checkpoint --full", 0);
    assert_eq!(
        workspace.run_json("round awards --archive round-1-full.archive", 0),
        workspace.run_json("round awards", 0)
    );
}

#[test]
fn proposals_are_declined_approved_by_an_operator_and_cancelled() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|node, config| {
        config.policy.require_operator_approval = node > 2;
        config.policy.max_period_days = 40_000;
    });
    let create = "exchange create --lanes lanes.csv --close 2100-01-01T00:00Z";
    workspace.assert_output(
        &format!("{create} --min-bids 3"),
        1,
        "min_bids is 3; the policy allows at least 5",
    );
    workspace.run_command("exchange key new --key other.key", 0);
    workspace.assert_output(&format!("{create} --key other.key"), 2, "exchange_key is");
    workspace.assert_output("exchange extend --by 1h", 1, "round 1 is not created yet");

    let approve_pending = |command: &str| {
        let report = workspace.run_json(&format!("{command} --timeout 0s"), 3);
        let digest = &report["proposal"]["digest"];
        workspace.wait_for_status(|status| {
            status["proposals"].as_array().is_some_and(|proposals| {
                proposals.iter().any(|proposal| {
                    proposal["digest"] == *digest && proposal["approvals"] == json!([1, 2])
                })
            })
        });
        workspace.run_command(
            &format!(
                "node approve {} --config node-3.toml",
                digest.as_str().unwrap()
            ),
            0,
        );
    };
    approve_pending(create);
    workspace.assert_output(create, 0, "Round 1 takes bids");
    workspace.assert_output(
        &format!("{create} --title Other"),
        3,
        "the next can be created when it ends",
    );
    workspace.assert_output(
        "exchange extend --close +1h",
        1,
        "not after the current one",
    );
    workspace.assert_output(
        "exchange cancel --round 2 --reason Mistake",
        1,
        "the committee is in round 1",
    );

    workspace.write_file("prices.csv", "lane_id,price\nFULL,100\n");
    workspace.run_command("carrier submit prices.csv --directory A", 0);
    workspace.assert_output(
        "carrier claim --directory A",
        3,
        "round 1 has no result yet: it takes bids until",
    );

    approve_pending("exchange cancel --round 1 --reason Mistake");
    workspace.assert_output(
        "round result --round 1 --wait 2m",
        1,
        "round 1 was cancelled",
    );
    assert_eq!(
        workspace.run_json("round archive --require-checkpoint", 0)["audit"]["cancellation_reason"],
        "Mistake"
    );

    workspace.assert_output("round status", 0, "Round 2 is not created yet");
    workspace.assert_output("carrier awards --directory A", 1, "round 1 was cancelled");

    (1..=4).for_each(|node| workspace.stop_node(node));
    workspace.assert_output("round status", 3, "4 nodes failed");
}
