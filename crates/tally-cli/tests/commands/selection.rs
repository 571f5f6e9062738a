//! Every run of `tally exchange award` signs the same selection of re-listed lanes.

use std::fs;

use serde_json::json;
use tally_client::{Client, ClientError, SelectionRegister};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, LaneIndex};
use tokio::runtime::Runtime;

use crate::awards::{connect_client, list_outcomes};
use crate::lanes::claim_without_the_floor_bidder;
use crate::workspace::Workspace;

/// Waits until `node_count` nodes run and have ended round 1.
fn wait_for_next_round(workspace: &Workspace, node_count: usize) {
    workspace.wait_for_json("status", |status| {
        status.to_string().matches("\"is_cancelled\":false").count() == node_count
    });
}

#[test]
fn run_with_a_copy_of_the_key_keeps_a_selection_that_only_a_stopped_node_has_published() {
    let mut workspace = claim_without_the_floor_bidder("");
    wait_for_next_round(&workspace, 4);
    // A directory in place of its temporary file makes a node fail to publish.
    let obstacles = [2, 3, 4].map(|node| format!("keys-{node}/awarded-1.tmp"));
    let obstacles = obstacles.map(|name| workspace.get_path(&name));
    (obstacles.iter()).for_each(|path| fs::create_dir(path).unwrap());
    let line = "exchange award --relist SHORT";
    workspace.assert_output(line, 3, "1 nodes have the notices");
    (1..=4).for_each(|node| workspace.stop_node(node));
    (obstacles.iter()).for_each(|path| fs::remove_dir(path).unwrap());
    let [original, copy] = ["exchange.key", "copy.key"].map(|name| workspace.get_path(name));
    fs::copy(original, copy).unwrap();
    let line = "exchange award --round 1 --key copy.key --output awards.csv";

    workspace.restart_node(4);
    wait_for_next_round(&workspace, 1);
    workspace.run_command(line, 3);
    assert!(!workspace.get_path("awards.csv").exists());
    workspace.run_command("round awards --round 1", 3);
    workspace.run_command("round awards --round 1 --public", 3);

    (2..=3).for_each(|node| workspace.restart_node(node));
    wait_for_next_round(&workspace, 3);
    // The selection also outlasts the replacement of every data disk in turn.
    for node in 2..=4 {
        (2..=4).for_each(|node| workspace.wait_for_readiness(node));
        workspace.stop_node(node);
        fs::remove_dir_all(workspace.get_path(&format!("data-{node}"))).unwrap();
        workspace.restart_node(node);
    }
    workspace.wait_for_readiness(4);
    workspace.assert_output(&format!("{line} --relist KEPT"), 2, "already signed");
    for options in [" --dry-run", ""] {
        let report = workspace.run_json(&format!("{line}{options}"), 0);
        assert_eq!(report["relisted_lanes"], json!(["SHORT"]));
    }
    assert_eq!(list_outcomes(&workspace, "B", 0)[0], "relisted");
}

#[test]
fn concurrent_runs_commit_one_selection() {
    let workspace = claim_without_the_floor_bidder("");
    wait_for_next_round(&workspace, 4);
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
        let published = client.get_declarations(&round, &key).await.unwrap();
        let register = SelectionRegister {
            client: &client,
            round: &round,
            checkpoint: &published.checkpoint.statement,
            exchange_key: &key,
        };
        assert_eq!(register.read_lanes().await.unwrap(), None);
        // Under this prefix, every node answers as one that is not upgraded.
        let mut file = client.committee().file().clone();
        (file.members.iter_mut()).for_each(|member| member.api_url += "/unknown");
        let outdated = SelectionRegister {
            client: &Client::new(Committee::new(file).unwrap()).unwrap(),
            ..register
        };
        let error = outdated.read_lanes().await.unwrap_err();
        assert!(error.to_string().contains("must upgrade"), "{error}");

        let commit = |lanes: &'static [LaneIndex]| {
            register.commit_lanes::<ClientError>(|earlier| Ok(earlier.unwrap_or(lanes.to_vec())))
        };
        let results = tokio::join!(
            commit(&[]),
            commit(&[LaneIndex(0)]),
            commit(&[LaneIndex(1)])
        );
        let expected = commit(&[LaneIndex(0), LaneIndex(1)]).await.unwrap();
        assert!(expected.len() < 2, "{expected:?}");
        for result in <[_; 3]>::from(results) {
            if !matches!(result, Err(ClientError::Preempted)) {
                assert_eq!(result.unwrap(), expected);
            }
        }
    });
}

#[test]
fn selection_of_a_predecessors_round_needs_the_node_that_stays() {
    let mut workspace = claim_without_the_floor_bidder("");
    workspace.wait_for_round_everywhere(2);
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    let (_, approve) = workspace.prepare_successor(&[4, 5, 6, 7], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    for node in 1..=4 {
        let path = workspace.get_path(&format!("keys-{node}/succession-0"));
        crate::operators::wait_until(|| (!path.exists()).then_some(()));
    }
    let line = "exchange award --round 1";
    workspace.assert_output(line, 3, "once that has started");

    workspace.run_command("committee update", 0);
    (1..=3).for_each(|node| workspace.stop_node(node));
    (5..=7).for_each(|_| workspace.start_next_node());
    workspace.restart_nodes(&[4, 5, 6, 7]);
    workspace.wait_for_json(&format!("{line} --confirm-selection"), |report| {
        report["nodes"] == json!([1, 2, 3, 4])
    });
    workspace.stop_node(4);
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
        let published = client.get_declarations(&round, &key).await.unwrap();
        let register = SelectionRegister {
            client: &client,
            round: &round,
            checkpoint: &published.checkpoint.statement,
            exchange_key: &key,
        };
        assert!(matches!(
            register.read_lanes().await,
            Err(ClientError::Unavailable { .. })
        ));
    });
    // Published awards need no such quorum.
    workspace.assert_output(line, 0, "on 3 nodes");
}

#[test]
fn awards_that_only_leaving_nodes_had_are_repeated_only_with_a_confirmed_selection() {
    let mut workspace = claim_without_the_floor_bidder("");
    workspace.wait_for_round_everywhere(2);
    workspace.stop_node(4);
    workspace.run_command("exchange award --round 1 --relist SHORT", 0);
    let [original, copy] = ["exchange.key", "copy.key"].map(|name| workspace.get_path(name));
    fs::copy(original, copy).unwrap();
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    let (_, approve) = workspace.prepare_successor(&[4, 5, 6, 7], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command("committee update", 0);
    (1..=3).for_each(|node| workspace.stop_node(node));
    (5..=7).for_each(|_| workspace.start_next_node());
    workspace.restart_nodes(&[4, 5, 6, 7]);

    let line = "exchange award --round 1 --key copy.key --output awards.csv";
    for options in ["", " --dry-run", " --relist SHORT"] {
        workspace.assert_output(&format!("{line}{options}"), 1, "--confirm-selection");
    }
    assert!(!workspace.get_path("awards.csv").exists());
    // The copy beside the first key contradicts a confirmation that no lane was re-listed.
    let unlisted = "exchange award --round 1 --confirm-selection";
    workspace.assert_output(unlisted, 2, "already signed");
    let report = workspace.run_json(&format!("{line} --relist SHORT --confirm-selection"), 0);
    assert_eq!(report["relisted_lanes"], json!(["SHORT"]));
    let report = workspace.run_json(line, 0);
    assert_eq!(report["relisted_lanes"], json!(["SHORT"]));
}
