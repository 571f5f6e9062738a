//! Whatever a round accepts, its later steps can transfer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tally_client::{Awards, Call, Document, MAX_DOCUMENT_SIZE, Request, Socket, SocketLayer};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    ExchangeSigned, LaneIndex, LaneOpenings, NodeId, Notice, PublishedDeclarations,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::awards::{CARRIERS, connect_client, run_as_carriers, submit_bids};
use crate::rounds::prepare_exchange;

/// Counts the bytes that a client receives.
#[derive(Debug, Default)]
struct ByteCounter(AtomicUsize);

impl SocketLayer for ByteCounter {
    fn wrap_socket(self: Arc<Self>, socket: Box<dyn Socket>) -> Box<dyn Socket> {
        let ((mut input, output), mut buffer) = (tokio::io::split(socket), vec![0; 1 << 16]);
        let (reader, mut writer) = tokio::io::duplex(buffer.len());
        tokio::spawn(async move {
            while let Ok(size @ 1..) = input.read(&mut buffer).await
                && writer.write_all(&buffer[..size]).await.is_ok()
            {
                self.0.fetch_add(size, Ordering::Relaxed);
            }
        });
        Box::new(tokio::io::join(reader, output))
    }
}

/// Runs `future` on a clock that stands still, so that no download gets a second source however slow it is.
fn run_without_timers<T: Send>(future: impl Future<Output = T> + Send) -> T {
    let run = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder
            .enable_all()
            .start_paused(true)
            .build()
            .expect("a runtime");
        // A paused clock skips to the next timer unless a blocking task runs.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(120)));
        runtime.block_on(future)
    };
    std::thread::scope(|scope| scope.spawn(run).join().expect("the future completes"))
}

/// Lanes with a huge demand and no bids stand for the 13,400 short lanes that need as much room.
#[test]
fn limits_of_the_declarations_and_the_openings_follow_from_the_round() {
    let mut lanes = vec![("SHORT".to_owned(), 3, [1000, 1200, 1300, 1400, 1500, 1600])];
    lanes.extend((0..2_200).map(|index| (format!("L{index}"), 1 << 29, [0; 6])));
    let workspace = submit_bids(&lanes, " --award-rule cheapest-first");
    run_as_carriers(&workspace, "claim --wait 10m", &CARRIERS[1..]);
    workspace.run_command("round awards --public --wait 10m", 0);
    Runtime::new().unwrap().block_on(async {
        let (client, round) = connect_client(&workspace).await;
        let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
        let mut summaries = client.get_lane_summaries(&round).await.unwrap();
        let mut published = client.get_declarations(&round, &key).await.unwrap();
        let mut awards = Awards::derive(&round, &key, &summaries, &published.declarations).unwrap();
        awards.relist_lanes(&[LaneIndex(0)]).unwrap();
        let mut publication = awards.create_publication(&published.checkpoint.statement);
        let mut openings = publication.openings.statement;
        let proof = vec![0; round.award_key().get_shortfall_proof_size(1 << 29)];
        let proofs = (1..lanes.len() as u32).map(|index| (LaneIndex(index), proof.clone()));
        openings.relisted_lanes.extend(proofs);
        openings.openings = vec![vec![0; 56]; lanes.len()];
        let max_size = LaneOpenings::get_max_size(&round, openings.relisted_lanes.keys().copied());
        publication.openings = ExchangeSigned::new(round.committee(), &key, openings);
        assert_eq!(encode_versioned(&publication.openings).len(), max_size);
        assert!(max_size > Notice::MAX_UPLOAD_SIZE + 100_000);
        let (nodes, errors) = client.publish_awards(round.id(), &publication).await;
        assert!(nodes.len() >= 3, "{errors:?}");

        let counter = Arc::new(ByteCounter::default());
        let copy = run_without_timers(async {
            let reader = client.create_separate(counter.clone());
            (reader.find_openings(&round, &published.checkpoint.statement)).await
        });
        assert!(copy.unwrap().as_ref() == Some(&publication.openings.statement));
        let received_size = counter.0.load(Ordering::Relaxed);
        assert!(
            received_size < max_size + 100_000,
            "{received_size} of {max_size}"
        );

        summaries[0].bid_count = 2_000_000;
        let declarations = Arc::make_mut(&mut published.declarations);
        let declarers = &mut declarations.lanes[0].declarers;
        declarers.resize(2_000_000, declarers[0]);
        let document =
            Document::new(client.committee(), round.id(), "declarations").with_source_size(
                PublishedDeclarations::get_max_size(round.manifest(), &summaries),
            );
        let request = Request {
            node: NodeId(1),
            call: Call::Document(document),
            sent_at: Duration::ZERO,
        };
        let size = encode_versioned(&published).len();
        assert!((MAX_DOCUMENT_SIZE..=request.max_response_size()).contains(&size));
    });
}

#[test]
fn carrier_recovers_a_list_of_bids_that_exceeds_the_nodes_buffer_budget() {
    const LANE_COUNT: usize = 3_200;

    let mut workspace = prepare_exchange();
    let format_rows =
        |suffix| String::from_iter((0..LANE_COUNT).map(|id| format!("L{id},{suffix}\n")));
    let header = "lane_id,origin,destination,min_price,price_step,demand\n";
    workspace.write_file(
        "lanes.csv",
        header.to_owned() + &format_rows("x,y,100,10,1"),
    );
    workspace.write_file(
        "prices.csv",
        "lane_id,price\n".to_owned() + &format_rows("100"),
    );
    workspace.start_committee(|_, config| config.api.max_buffered_bytes = 222_222_222);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.run_command("carrier submit prices.csv --directory A --timeout 10m", 0);
    for node in 1..=4 {
        let name = format!("node-{node}.toml");
        workspace.write_file(
            &name,
            workspace.read_text(&name).replace("222222222", "8400000"),
        );
        workspace.restart_node(node);
    }
    workspace.run_command("carrier restore A/secret.key --directory second", 0);
    workspace.wait_for_json("carrier recover --directory second", |report| {
        report["accepted_count"] == LANE_COUNT
    });
}

#[test]
fn dry_run_refuses_a_manifest_that_no_node_would_read() {
    let workspace = prepare_exchange();
    let header =
        "lane_id,min_price,price_step,demand,origin,destination,Equipment,Commodity,Mode\n";
    let texts = format!(",{}", "x".repeat(200)).repeat(5);
    let rows = String::from_iter((0..50_000).map(|id| format!("L{id},100,10,1{texts}\n")));
    workspace.write_file("lanes.csv", header.to_owned() + &rows);
    let line = "exchange create --lanes lanes.csv --close +1h --dry-run";
    workspace.assert_output(line, 2, "nodes accept 50331574");
}

/// With 128 bids and a demand of 100, a lane adds 1,041 bytes to the notice of each of its declarers.
#[test]
fn dry_run_refuses_a_round_whose_largest_notice_nodes_could_not_transfer() {
    let workspace = prepare_exchange();
    let enrolled_count = workspace.read_text("roster.csv").lines().count() - 1;
    (enrolled_count..128).for_each(|index| workspace.enrol_carrier(&format!("C{index}")));
    for (lane_count, rule, exit_code, expected_text) in [
        (50_000, "draw", 0, ""),
        (44_000, "cheapest-first", 0, ""),
        (50_000, "cheapest-first", 2, "a notice of 52050000 bytes"),
    ] {
        let header = "lane_id,origin,destination,min_price,price_step,demand\n";
        let rows = String::from_iter((0..lane_count).map(|id| format!("L{id},x,y,100,10,100\n")));
        workspace.write_file("lanes.csv", header.to_owned() + &rows);
        let line =
            format!("exchange create --lanes lanes.csv --close +1h --award-rule {rule} --dry-run");
        workspace.assert_output(&line, exit_code, expected_text);
    }
}

/// A pipe that delays the roster stands for the time that the notices of millions of declarations take.
#[cfg(unix)]
#[test]
fn notices_are_posted_although_their_derivation_outlasts_the_nodes_idle_timeout() {
    use std::io::Write;

    let workspace = crate::lanes::claim_without_the_floor_bidder("");
    workspace.wait_for_round_everywhere(2);
    let (path, roster) = (
        workspace.get_path("pipe.csv"),
        workspace.read_text("roster.csv"),
    );
    let status = std::process::Command::new("mkfifo").arg(&path).status();
    assert!(status.unwrap().success());
    let timeout_ms = workspace.load_config(1).api.client_timeout_ms;
    let writer = std::thread::spawn(move || {
        // This returns once the command has opened the pipe.
        let mut pipe = std::fs::File::create(path).unwrap();
        std::thread::sleep(Duration::from_millis(timeout_ms * 3 / 2));
        pipe.write_all(roster.as_bytes()).unwrap();
    });
    workspace.run_command("exchange award --round 1 --roster pipe.csv", 0);
    writer.join().unwrap();
}

/// Blank lines stand for the receipts of 30,000 duplicates.
#[test]
fn receipts_of_over_128_mib_are_verified() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, _| ());
    workspace.write_file(
        "lanes.csv",
        "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,1\n",
    );
    workspace.write_file("prices.csv", "lane_id,price\nL,100\n");
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.run_command("carrier submit prices.csv --directory A", 0);
    workspace.run_command("carrier status --directory A --output receipts.csv", 0);
    let padding = (" ".repeat(999) + "\n").repeat(MAX_DOCUMENT_SIZE / 1_000 + 1);
    workspace.write_file(
        "receipts.csv",
        workspace.read_text("receipts.csv") + &padding,
    );
    workspace.run_command("carrier verify --receipts receipts.csv", 0);
}
