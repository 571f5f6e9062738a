//! One key on several devices, one of which may be a thief's.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri};
use serde_json::json;
use tally_protocol::Committee;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::carrier::{list_field, open_round};
use crate::proxy::forward_request;
use crate::workspace::Workspace;

/// Starts a proxy for the node at `api_url`, and returns its URL. If `should_omit` is set, it clears
/// that and lists only the carrier's first submission.
async fn start_proxy(api_url: String, should_omit: Arc<AtomicBool>) -> anyhow::Result<String> {
    let forward = move |method: Method, uri: Uri, body: Bytes| async move {
        let (status, mut body) = forward_request(&api_url, method, &uri, body).await?;
        if uri.path().contains("/carriers/")
            && let Ok(list) = decode_versioned::<Vec<ArchivedSubmission>>(&body)
            && should_omit.swap(false, Ordering::Relaxed)
        {
            body = encode_versioned(&&list[..1]).into();
        }
        Ok::<_, StatusCode>((status, body))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    Ok(url)
}

#[test]
fn node_that_lists_only_this_devices_bids_costs_no_declaration() {
    let ids = ["A", "B", "C", "D", "E"];
    let workspace = open_round(&ids, "--close +40s");
    workspace.run_command("carrier restore A/secret.key --directory second", 0);
    workspace.write_file("first.csv", "lane_id,price\nTIE,110\n");
    workspace.write_file("both.csv", "lane_id,price\n007,120\nTIE,120\n");
    workspace.run_command("carrier submit first.csv --directory A", 0);
    let lanes = &workspace.run_json("carrier submit both.csv --directory second", 1)["lanes"];
    assert_eq!(
        list_field(lanes, "counted_bid"),
        json!([null, { "bid_price": "110.00" }])
    );
    for id in &ids[1..] {
        workspace.run_command(&format!("carrier submit both.csv --directory {id}"), 0);
    }
    let lock = File::create(workspace.get_path("B/lock")).unwrap();
    lock.lock().unwrap();
    assert_eq!(
        workspace.run_command("carrier status --directory B", 0)[1]
            .matches("Warning")
            .count(),
        0
    );

    let (runtime, should_omit) = (Runtime::new().unwrap(), Arc::new(AtomicBool::new(true)));
    let mut text = workspace.read_text("committee.toml");
    for member in &Committee::from_toml(&text).unwrap().file().members {
        let proxy = start_proxy(member.api_url.clone(), should_omit.clone());
        let url = runtime.block_on(proxy).unwrap();
        text = text.replace(&format!("{:?}", member.api_url), &format!("{url:?}"));
    }
    workspace.write_file("proxies.toml", text);
    let line = "carrier claim --wait 2m --confirm-recovered --directory A --committee proxies.toml";
    let report = workspace.run_json(line, 0);
    assert!(!should_omit.load(Ordering::Relaxed));
    assert_eq!(
        list_field(&report["claims"]["lanes"], "lane_id"),
        json!(["007", "TIE"])
    );
}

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

/// A command on a pseudoterminal that waits for a confirmation. Dropping it ends the command.
struct Question(Child);

impl Question {
    fn start_command(workspace: &Workspace, line: &str) -> Self {
        let script =
            "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
        let inner = workspace.create_command(line);
        let mut command = Command::new("python3");
        for (name, value) in inner.get_envs() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        (command.args(["-c", script]).arg(inner.get_program()))
            .args(inner.get_args())
            .current_dir(inner.get_current_dir().expect("it has a directory"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut question = Self(command.spawn().expect("python3 starts"));
        let mut lines = BufReader::new(question.0.stdout.as_mut().expect("it is a pipe")).lines();
        assert!(
            lines.any(|line| line.is_ok_and(|line| line.contains("[y/N]"))),
            "{line}"
        );
        question
    }

    fn send_answer(mut self, answer: &str, expected_code: i32) {
        writeln!(self.0.stdin.as_mut().expect("it is a pipe"), "{answer}")
            .expect("the command waits");
        let text = std::io::read_to_string(self.0.stdout.as_mut().expect("it is a pipe"))
            .expect("the output is UTF-8");
        assert_eq!(
            self.0.wait().expect("it has started").code(),
            Some(expected_code),
            "{text}"
        );
    }
}

impl Drop for Question {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn unanswered_question_blocks_no_other_command() {
    let ids = ["A", "B", "C", "D", "E"];
    let workspace = open_round(&ids, "--close +40s");
    workspace.write_file("prices.csv", "lane_id,price\n007,120\n");
    workspace.write_file("old.csv", "round_id,lane_id,price\n7,TIE,120\n");
    workspace.keep_round_open(|| {
        let preparation =
            Question::start_command(&workspace, "carrier prepare old.csv --directory A");
        for id in ids {
            workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
        }
        preparation.send_answer("n", 2);
    });

    let [first, second, third] = ["A", "B", "C"].map(|id| {
        let directory = format!("--directory {id}-laptop");
        workspace.run_command(&format!("carrier restore {id}/secret.key {directory}"), 0);
        Question::start_command(&workspace, &format!("carrier claim --wait 5m {directory}"))
    });
    workspace.run_command("carrier claim --confirm-recovered --directory A-laptop", 0);
    // The other command has declared the bid meanwhile, so none is omitted.
    first.send_answer("n", 0);
    second.send_answer("y", 0);
    // A sheet with the same price confirms the bid, which must then be declared.
    workspace.run_command("carrier submit prices.csv --directory C-laptop", 0);
    third.send_answer("n", 0);
    for id in ["A", "B", "C"] {
        let report = workspace.run_json(&format!("carrier claim --dry-run --directory {id}"), 0);
        assert_eq!(report["lanes"], json!([]), "{id}");
    }
}
