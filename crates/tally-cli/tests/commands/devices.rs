//! One key on several devices, one of which may be a thief's.

use serde_json::json;

use crate::carrier::{list_field, open_round};

#[test]
fn bids_of_a_copied_key_are_shown_and_need_confirming_and_the_exchange_is_warned() {
    let ids = ["A", "B", "C", "D", "E", "F", "G"];
    let workspace = open_round(&ids, "--close +40s --claim-period 30s");
    workspace.run_command("carrier restore A/secret.key --directory copy", 0);
    workspace.write_file("minimum.csv", "lane_id,price\n007,100\n");
    workspace.write_file("own.csv", "lane_id,price\nTIE,110\n");
    workspace.write_file("others.csv", "lane_id,price\n007,300\nTIE,300\n");
    workspace.run_command("carrier submit minimum.csv --directory copy", 0);
    workspace.run_command("carrier submit own.csv --directory A", 0);
    for id in &ids[1..] {
        workspace.run_command(&format!("carrier submit others.csv --directory {id}"), 0);
    }
    let lanes = &workspace.run_json("carrier status --directory A", 0)["lanes"];
    assert_eq!(list_field(lanes, "bid_price"), json!(["100.00", "110.00"]));
    assert_eq!(list_field(lanes, "is_unconfirmed"), json!([true, false]));

    let report = workspace.run_json("carrier claim --wait 2m --directory A", 1);
    assert_eq!(
        list_field(&report["claims"]["lanes"], "lane_id"),
        json!(["TIE"])
    );
    assert_eq!(
        list_field(&report["unconfirmed"], "bid_price"),
        json!(["100.00"])
    );
    workspace.assert_output("carrier claim --directory A", 1, "--confirm-recovered");

    // The copy declares its own bid, which only the exchange can then disregard.
    let report = workspace.run_json("carrier claim --directory copy", 0);
    assert_eq!(report["claims"]["accepted_count"], 2);
    workspace.assert_output("carrier claim --directory A", 0, "your key is stolen");
    workspace.run_command("carrier claim --directory B", 0);
    workspace.run_command("exchange roster suspend A C", 0);
    workspace.run_command("carrier init B --directory new", 0);
    workspace.run_command("exchange roster rekey new/enrolment.toml", 0);
    let report = workspace.run_json("exchange award --wait 2m --revoked next.csv", 0);
    assert_eq!(
        report["revoked_winners"],
        json!([
            { "carrier_id": "A", "cause": "suspended", "lane_ids": ["007", "TIE"] },
            { "carrier_id": "B", "cause": "rekeyed", "lane_ids": ["007", "TIE"] },
        ])
    );
    workspace.assert_output("exchange award --dry-run", 0, "Warning: winners whose key");
    let next = workspace.run_json("exchange create --lanes next.csv --close +1h --dry-run", 0);
    assert_eq!(list_field(&next["lanes"], "demand"), json!([2, 2]));
}
