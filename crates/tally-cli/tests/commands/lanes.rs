//! Withdrawing and re-listing lanes, on a committee of four node processes.

use serde_json::json;

use crate::awards::{CARRIERS, list_outcomes, run_as_carriers, submit_bids};

const PRICES: [u32; 6] = [1000, 1200, 1300, 1400, 1500, 1600];

#[test]
fn withdrawn_lane_is_never_decrypted_and_the_others_are_awarded() {
    let lanes = ["WRONG", "RIGHT"].map(|id| (id.to_owned(), 1, PRICES));
    let workspace = submit_bids(&lanes, "");
    let withdraw = |id: &str| format!("exchange withdraw-lane {id} --round 1 --reason Grid");
    workspace.assert_output(&withdraw("OTHER"), 2, "the round has no lane \"OTHER\"");
    workspace.assert_output(&withdraw("WRONG"), 0, "never decrypted: \"WRONG\"");
    workspace.wait_for_status(|status| status["withdrawn_lanes"] == json!(["WRONG"]));
    for command in ["preview A.csv", "lanes sheet.csv"] {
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
    let audit = workspace.run_json("round archive --require-checkpoint", 0)["audit"].take();
    assert_eq!(
        (&audit["lanes"]["withdrawn"], &audit["lanes"]["cleared"]),
        (&json!(1), &json!(1))
    );
}
