//! `tally carrier serve`, on a committee of four node processes.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::carrier::{list_field, open_round_with_lanes};
use crate::operators::wait_until;
use crate::succession::run_first_round;
use crate::workspace::{TIMEOUT, Workspace};

const CARRIER_IDS: [&str; 5] = ["A", "B", "C", "D", "E"];
const BIDS_PATH: &str = "/v1/rounds/{round}/carriers/{carrier_id}/bids";

/// A service process, whose responses are checked against the committed OpenAPI document.
pub struct Service {
    process: Child,
    url: String,
    token: String,
    client: reqwest::Client,
    runtime: Runtime,
}

fn get_repository_path(name: &str) -> std::path::PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(name)
}

/// Checks `body` against the response that the document gives for the operation at `template`.
fn assert_matches_schema(method: &str, template: &str, status: u16, body: &Value) {
    let text = fs::read_to_string(get_repository_path("docs/service-openapi.json"))
        .expect("the document is committed");
    let mut document: Value = serde_json::from_str(&text).expect("the document is JSON");
    let responses = &document["paths"][template][method.to_lowercase()]["responses"];
    let response = &responses[if status == 200 { "200" } else { "default" }];
    document["$ref"] = response["content"]["application/json"]["schema"]["$ref"].clone();
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler
        .add_resource("urn:service", document)
        .expect("a resource");
    let index = compiler
        .compile("urn:service", &mut schemas)
        .expect("a valid schema");
    if let Err(error) = schemas.validate(body, index) {
        panic!("{method} {template}: {error:#}\n{body}");
    }
}

impl Service {
    /// Moves the directories `carrier_ids` of the workspace into the service's, and starts it.
    pub fn start(workspace: &Workspace, carrier_ids: &[&str]) -> Self {
        Self::start_with(workspace, carrier_ids, "committee.toml")
    }

    fn start_with(workspace: &Workspace, carrier_ids: &[&str], committee_file: &str) -> Self {
        fs::create_dir_all(workspace.get_path("service/carriers")).expect("a directory");
        for id in carrier_ids {
            let target = workspace.get_path(&format!("service/carriers/{id}"));
            fs::rename(workspace.get_path(id), target).expect("the carrier's directory moves");
        }
        let mut command = workspace.create_command(&format!(
            "carrier serve --listen 127.0.0.1:0 --committee {committee_file}"
        ));
        let mut process = command
            .stdout(Stdio::piped())
            .spawn()
            .expect("the binary starts");
        let line = BufReader::new(process.stdout.take().expect("a pipe"))
            .lines()
            .next();
        let line = line.expect("the service starts").expect("UTF-8");
        let url = line.split(' ').nth(2).expect("a URL").trim_end_matches('.');
        _ = tally_node::get_crypto_provider().install_default();
        Self {
            process,
            url: url.to_owned(),
            token: workspace.read_text("service/token").trim().to_owned(),
            client: reqwest::Client::builder()
                .no_proxy()
                .timeout(TIMEOUT)
                .build()
                .expect("a client"),
            runtime: Runtime::new().expect("a runtime"),
        }
    }

    fn send_request(&self, method: &str, path: &str, body: String) -> (u16, String) {
        let url = format!("{}{path}", self.url);
        let request = self.client.request(method.parse().expect("a method"), url);
        self.runtime.block_on(async {
            let response = request
                .bearer_auth(&self.token)
                .body(body)
                .send()
                .await
                .expect("a response");
            (
                response.status().as_u16(),
                response.text().await.expect("a body"),
            )
        })
    }

    /// `path` is `template` with its parameters and query.
    #[track_caller]
    fn call_api(
        &self,
        method: &str,
        (template, path): (&str, &str),
        body: &Value,
        expected: u16,
    ) -> Value {
        let (status, text) = self.send_request(method, path, body.to_string());
        assert_eq!(status, expected, "{method} {path}: {text}");
        let document = serde_json::from_str(&text).expect("the response is JSON");
        assert_matches_schema(method, template, status, &document);
        document
    }

    #[track_caller]
    pub fn call_bids(
        &self,
        method: &str,
        (round, carrier_id): (u64, &str),
        body: &Value,
        expected: u16,
    ) -> Value {
        let path = format!("/v1/rounds/{round}/carriers/{carrier_id}/bids");
        self.call_api(method, (BIDS_PATH, &path), body, expected)
    }

    /// Puts one bid on lane 007.
    #[track_caller]
    pub fn put_price(
        &self,
        target: (u64, &str),
        price: &str,
        send_at: &str,
        expected: u16,
    ) -> Value {
        let body = json!({ "bids": [{ "lane_id": "007", "price": price }], "send_at": send_at });
        self.call_bids("PUT", target, &body, expected)
    }

    #[track_caller]
    fn get_bids(&self, carrier_id: &str) -> Value {
        self.call_bids("GET", (1, carrier_id), &Value::Null, 200)
    }

    /// Returns the data of the round's first event of this carrier and type for which `is_expected` holds.
    #[track_caller]
    pub fn wait_for_event(
        &self,
        (round, carrier_id, kind): (u64, Option<&str>, &str),
        is_expected: impl Fn(&Value) -> bool,
    ) -> Value {
        let (deadline, mut events) = (Instant::now() + TIMEOUT, Vec::<Value>::new());
        loop {
            let is_match = |event: &&Value| {
                event["carrier_id"].as_str() == carrier_id
                    && event["type"] == kind
                    && is_expected(&event["data"])
            };
            if let Some(event) = events.iter().find(is_match) {
                return event["data"].clone();
            }
            assert!(
                Instant::now() < deadline,
                "the events are {}",
                json!(events)
            );
            let path = format!(
                "/v1/rounds/{round}/events?after={}&wait_ms=5000",
                events.len()
            );
            let page = self.call_api(
                "GET",
                ("/v1/rounds/{round}/events", &path),
                &Value::Null,
                200,
            );
            events.extend_from_slice(page["events"].as_array().expect("a list of events"));
        }
    }

    /// Returns the prices of the carrier's first event in which every bid is accepted.
    #[track_caller]
    pub fn wait_for_receipts(&self, round: u64, carrier_id: &str) -> Value {
        let is_accepted = |data: &Value| {
            data["accepted_count"] == data["lanes"].as_array().expect("a list of lanes").len()
        };
        let data = self.wait_for_event((round, Some(carrier_id), "bids"), is_accepted);
        list_field(&data["lanes"], "bid_price")
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn api_needs_the_token_and_refuses_invalid_input_without_a_change() {
    let workspace = open_round_with_lanes(&CARRIER_IDS, "--close +1h", "");
    let mut service = Service::start(&workspace, &CARRIER_IDS);
    workspace.assert_output(
        "carrier serve --listen 127.0.0.1:0",
        3,
        "another tally command",
    );
    workspace.assert_output(
        "carrier serve --listen 0.0.0.0:0",
        2,
        "not a loopback address",
    );
    workspace.assert_private("service/token");

    let token = std::mem::replace(&mut service.token, "wrong".to_owned());
    let (_, document) = service.send_request("GET", "/v1/openapi.json", String::new());
    let document_path = get_repository_path("docs/service-openapi.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&document_path, &document).unwrap();
    }
    let is_current = fs::read_to_string(document_path).unwrap() == document;
    assert!(
        is_current,
        "run `UPDATE_VECTORS=1 cargo test -p tally-cli api_needs_the_token`"
    );
    let document: Value = serde_json::from_str(&document).unwrap();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template
            .replace("{round}", "1")
            .replace("{carrier_id}", "A");
        for method in operations.as_object().unwrap().keys() {
            service.call_api(&method.to_uppercase(), (template, &path), &Value::Null, 401);
        }
    }
    service.token = token;

    service.wait_for_event((1, None, "round"), |data| data["stage"] == "bidding");
    let get_document =
        |template, path| service.call_api("GET", (template, path), &Value::Null, 200);
    assert_eq!(get_document("/v1/status", "/v1/status")["phase"], "bidding");
    let terms = get_document("/v1/rounds/{round}", "/v1/rounds/1");
    assert_eq!(terms["lanes"][0]["max_price"], "2650.00");
    let create_carrier = |id: &str| {
        let path = format!("/v1/carriers/{id}");
        service.call_api(
            "PUT",
            ("/v1/carriers/{carrier_id}", &path),
            &Value::Null,
            200,
        )
    };
    let carriers = ["..%2Fx", "..%5Cx", "..%2Fx"].map(create_carrier);
    assert_eq!(carriers[0], carriers[2]);
    let directories = list_field(&json!(carriers[..2]), "directory");
    assert_eq!(
        directories,
        json!(["service/carriers/___x", "service/carriers/___x.2"])
    );
    let carriers = get_document("/v1/carriers", "/v1/carriers");
    assert_eq!(carriers["carriers"].as_array().unwrap().len(), 7);

    let saved = service.put_price((1, "A"), "201.50", "close-1m", 200);
    assert_eq!(saved["lanes"][0]["bid_price"], "210.00");
    assert_eq!(
        saved["send_time"],
        terms["close_time"].as_u64().unwrap() - 60_000
    );
    for price in [
        json!("1,850"),
        json!("99"),
        json!(""),
        json!(200),
        Value::Null,
    ] {
        let bids = json!([
            { "lane_id": "007", "price": "300" },
            { "lane_id": "TIE", "price": price },
            { "lane_id": "7", "price": "300" },
            { "lane_id": "007", "price": "310" },
        ]);
        let body = json!({ "bids": bids, "send_at": "now" });
        let error = service.call_bids("PUT", (1, "A"), &body, 400)["error"].take();
        assert_eq!(
            list_field(&error["lane_errors"], "lane_id"),
            json!(["TIE", "7", "007"])
        );
    }
    for send_at in ["close", "+2h", "17:00", ""] {
        service.put_price((1, "A"), "300", send_at, 400);
    }
    service.call_bids("PUT", (1, "A"), &json!({ "bids": [] }), 400);
    service.put_price((9, "A"), "300", "now", 404);
    service.put_price((1, "Z"), "300", "now", 404);
    service.put_price((1, "..%2Fx"), "300", "now", 409);
    assert_eq!(service.get_bids("A"), saved);

    service.put_price((1, "A"), "300", "now", 200);
    assert_eq!(service.wait_for_receipts(1, "A"), json!(["300.00"]));
    assert_eq!(
        service.put_price((1, "A"), "300", "now", 200)["accepted_count"],
        1
    );
    let error = service.put_price((1, "A"), "400", "now", 409)["error"].take();
    assert_eq!(error["lane_errors"][0]["lane_id"], "007");
    workspace.run_command("carrier verify --offline --directory service/carriers/A", 0);

    workspace.run_command("exchange cancel --round 1 --reason Wrong", 0);
    service.wait_for_event((1, None, "round"), |data| data["stage"] == "cancelled");
    service.wait_for_event((1, None, "finished"), |_| true);
    service.put_price((1, "B"), "300", "now", 409);
    assert_eq!(service.get_bids("A")["is_cancelled"], true);
}

#[test]
fn schedules_survive_a_crash_and_one_carriers_trouble_delays_no_other() {
    let ids = ["A", "B", "C", "D", "E", "F", "G"];
    let workspace = open_round_with_lanes(&ids, "--close +1h", "");
    let get_path = |id, name| workspace.get_path(&format!("service/carriers/{id}/{name}"));
    let find_book = |id| {
        let mut paths = fs::read_dir(get_path(id, "rounds"))
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths
            .find(|path| path.extension().unwrap() == "bids")
            .unwrap()
    };
    let mut service = Service::start(&workspace, &ids);
    service.put_price((1, "A"), "900", "never", 200);
    let old_book = fs::read(find_book("A")).unwrap();
    let close_time = workspace.run_json("round status", 0)["close_time"]
        .as_u64()
        .unwrap();
    let send_time = tally_protocol::get_wall_time().0 + 25_000;
    let relative = format!("close-{}s", (close_time - send_time) / 1_000);
    let absolute = jiff::Timestamp::from_millisecond(send_time as i64)
        .unwrap()
        .to_string();
    service.put_price((1, "G"), "300", &relative, 200);
    for id in &ids[..6] {
        service.put_price((1, id), "300", &absolute, 200);
    }
    service.put_price((1, "E"), "300", "never", 200);
    drop(service);

    // A crashed before its book was written, B is locked, C is damaged, and a command replaces D's bids.
    fs::write(find_book("A"), old_book).unwrap();
    let lock = File::create(get_path("B", "lock")).unwrap();
    lock.lock().unwrap();
    let book = fs::read(find_book("C")).unwrap();
    fs::write(find_book("C"), "damaged").unwrap();
    workspace.write_file("prices.csv", "lane_id,price\n007,500\n");
    let prepare = "carrier prepare prices.csv --directory service/carriers/D";
    workspace.assert_output(prepare, 0, "it will send none");
    workspace.run_command("exchange extend --close +2h", 0);
    service = Service::start(&workspace, &[]);
    for id in ["A", "F"] {
        assert_eq!(service.wait_for_receipts(1, id), json!(["300.00"]));
    }
    for (id, expected) in [("B", "another tally command"), ("C", "unreadable")] {
        let error = service.wait_for_event((1, Some(id), "error"), |_| true);
        assert!(
            error["message"].as_str().unwrap().contains(expected),
            "{error}"
        );
    }
    drop(lock);
    fs::write(find_book("C"), book).unwrap();
    for id in ["B", "C"] {
        assert_eq!(service.wait_for_receipts(1, id), json!(["300.00"]));
    }
    for (id, is_scheduled) in [("D", false), ("E", false), ("G", true)] {
        let bids = service.get_bids(id);
        assert_eq!(bids["not_sent_count"], 1, "{id}");
        assert_eq!(
            bids["send_time"].as_u64() > Some(close_time),
            is_scheduled,
            "{id}"
        );
    }
}

#[cfg(unix)]
#[test]
fn more_stalled_carriers_than_step_permits_block_no_other() {
    let workspace = open_round_with_lanes(&CARRIER_IDS, "--close +1h", "");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\n");
    workspace.run_command("carrier prepare prices.csv --directory A", 0);
    let mut entries = fs::read_dir(workspace.get_path("A/rounds"))
        .unwrap()
        .flatten();
    let book = entries.find(|entry| entry.path().extension().unwrap() == "bids");
    let book_name = book.unwrap().file_name();
    for index in 0..70 {
        let name = format!("service/carriers/{index}");
        workspace.run_command(&format!("carrier init {index} --directory {name}"), 0);
        let directory = workspace.get_path(&name);
        fs::create_dir(directory.join("rounds")).unwrap();
        fs::write(directory.join("rounds").join(&book_name), "").unwrap();
        // A read of a pipe without a writer never returns, like one of an unreachable network disk.
        let entry_path = directory
            .join("rounds")
            .join(&book_name)
            .with_extension("entry");
        assert!(
            Command::new("mkfifo")
                .arg(entry_path)
                .status()
                .unwrap()
                .success()
        );
    }
    let service = Service::start(&workspace, &CARRIER_IDS);
    service.wait_for_event((1, None, "round"), |_| true);
    service.put_price((1, "B"), "300", "+3s", 200);
    assert_eq!(service.wait_for_receipts(1, "B"), json!(["300.00"]));
    for index in 0..70 {
        let lock = File::open(workspace.get_path(&format!("service/carriers/{index}/lock")));
        assert!(
            lock.unwrap().try_lock().is_err(),
            "carrier {index} has not stalled"
        );
    }
}

#[test]
fn bids_without_a_verdict_do_not_delay_later_bids() {
    let mut workspace = open_round_with_lanes(&CARRIER_IDS, "--close +1h", "");
    let service = Service::start(&workspace, &CARRIER_IDS);
    service.put_price((1, "A"), "300", "never", 200);
    (3..=4).for_each(|node| workspace.stop_node(node));
    service.put_price((1, "A"), "300", "now", 200);
    wait_until(|| (service.get_bids("A")["unknown_count"] == 1).then_some(()));
    let body = json!({ "bids": [{ "lane_id": "TIE", "price": "400" }], "send_at": "+1s" });
    service.call_bids("PUT", (1, "A"), &body, 200);
    wait_until(|| (service.get_bids("A")["unknown_count"] == 2).then_some(()));
    // The end of the first transfer would have been reported.
    let (_, events) = service.send_request("GET", "/v1/rounds/1/events", String::new());
    assert!(!events.contains("no answer"), "{events}");
    (3..=4).for_each(|node| workspace.restart_node(node));
    assert_eq!(
        service.wait_for_receipts(1, "A"),
        json!(["300.00", "400.00"])
    );
    workspace.run_command("carrier verify --offline --directory service/carriers/A", 0);
}

#[test]
fn service_claims_the_bids_of_commands_and_reports_those_that_it_has_missed() {
    let ids = ["A", "B", "C", "D", "E", "F"];
    let workspace = open_round_with_lanes(&ids, "--close +40s --claim-period 30s", "");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\n");
    workspace.write_file("laptop.csv", "lane_id,price\nTIE,300\n");
    workspace.keep_round_open(|| {
        workspace.run_command("carrier restore A/secret.key --directory laptop", 0);
        workspace.run_command("carrier submit laptop.csv --directory laptop", 0);
        for id in &ids[..5] {
            workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
        }
        for id in &ids[1..5] {
            workspace.run_command(&format!("carrier submit laptop.csv --directory {id}"), 0);
        }
        Service::start(&workspace, &ids).put_price((1, "F"), "200", "close-5s", 200);
    });
    workspace.wait_for_status(|status| status["phase"] == "claiming");
    let service = Service::start(&workspace, &[]);
    for (id, lane_id, expected) in [
        ("F", "007", "closed before"),
        ("A", "TIE", "another device"),
    ] {
        let error = service.wait_for_event((1, Some(id), "error"), |data| data["code"] == "failed");
        assert_eq!(
            list_field(&error["lane_errors"], "lane_id"),
            json!([lane_id])
        );
        assert!(
            error["message"].as_str().unwrap().contains(expected),
            "{error}"
        );
    }
    service.wait_for_event((1, Some("A"), "claims"), |data| data["accepted_count"] == 1);
    service.wait_for_event((1, Some("B"), "claims"), |data| data["accepted_count"] == 2);
    workspace.run_command("exchange award --round 1 --wait 3m", 0);
    let awards = service.wait_for_event((1, Some("F"), "awards"), |_| true);
    assert_eq!(
        list_field(&awards["lanes"], "outcome"),
        json!(["bid_not_counted"])
    );
    service.wait_for_event((1, None, "finished"), |_| true);
}

#[test]
fn service_follows_a_successor_and_reports_the_awards_of_its_predecessor() {
    let mut workspace = run_first_round();
    workspace.copy_file("committee.toml", "broker.toml");
    let service = Service::start_with(&workspace, &["A"], "broker.toml");
    service.wait_for_event((1, None, "round"), |data| data["stage"] == "ended");
    workspace.create_firm(5, |_, _| ());
    let (fingerprint, approve) = workspace.prepare_successor(&[2, 3, 4, 5], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command("committee update", 0);
    workspace.stop_node(1);
    workspace.start_next_node();
    workspace.restart_nodes(&[2, 3, 4, 5]);
    workspace.run_command("exchange award --round 1 --wait 1m", 0);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.wait_for_json("committee show --committee broker.toml", |committee| {
        committee["fingerprint"] == fingerprint
    });

    let awards = service.wait_for_event((1, Some("A"), "awards"), |_| true);
    assert_eq!(
        list_field(&awards["lanes"], "outcome"),
        json!(["awarded", "awarded"])
    );
    let body = json!({ "bids": [{ "lane_id": "ONE", "price": "1100" }], "send_at": "now" });
    let path = "/v1/rounds/2/carriers/A/bids";
    wait_until(|| (service.send_request("PUT", path, body.to_string()).0 != 503).then_some(()));
    assert_eq!(service.wait_for_receipts(2, "A"), json!(["1100.00"]));
}

#[cfg(unix)]
#[test]
fn python_example_runs_a_week_with_two_kills_and_gets_the_plaintext_awards() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, _| ());
    run_example_week(&mut workspace, 1);
}

/// Runs `examples/week.py` on the committee of `workspace`.
#[cfg(unix)]
pub fn run_example_week(workspace: &mut Workspace, shard_count: u8) {
    let [address, ..] = workspace.reserve_addresses();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tally"))
        .parent()
        .expect("a directory");
    let search_path = std::env::var_os("PATH").expect("PATH is set");
    let search_path =
        std::iter::once(binary_directory.into()).chain(std::env::split_paths(&search_path));
    let output = Command::new("python3")
        .arg("-B")
        .args([
            get_repository_path("examples/week.py"),
            workspace.get_path("week"),
        ])
        .args(["--carriers=12", "--lanes=8", "--bids=4", "--bidding-s=40"])
        .arg("--hold-s=5")
        .arg(format!("--listen={address}"))
        .arg(format!("--shards={shard_count}"))
        .env(
            "PATH",
            std::env::join_paths(search_path).expect("valid paths"),
        )
        .env("TALLY_COMMITTEE", workspace.get_path("committee.toml"))
        .env("TALLY_EXCHANGE_KEY", workspace.get_path("exchange.key"))
        .output()
        .expect("python3 starts");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{text}");
    assert!(
        text.contains("awards of 12 carriers equal the plaintext") && !text.contains("All 0 "),
        "{text}"
    );
}
