//! Who can learn on which lanes a carrier bid, on a committee of four node processes.

#![allow(clippy::unwrap_used, reason = "a failed step fails the test")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tally_node::{get_crypto_provider, get_openapi_document, get_wall_time};
use tally_protocol::archive::{ArchivedSubmission, Entry, FrameReader};
use tally_protocol::encoding::{decode, decode_versioned, encode_versioned, hash};
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    CarrierIndex, Committee, ExchangeSigned, Item, ItemId, ItemKind, LaneIndex, Notice, PublicKey,
    PublishedStanding, ReadRequest, RoundId, Signature, SigningKey, Standing, Statement,
    Submission, VerifiedRound,
};
use tokio::runtime::Runtime;

use crate::awards::{TestLane, connect_client, run_as_carriers, submit_bids};
use crate::workspace::Workspace;

const ROUND: RoundId = RoundId(1);
const LANE_COUNT: u32 = 3;
/// E and G bid without declaring, and F does neither.
const DECLARERS: [&str; 4] = ["A", "B", "C", "D"];
const BID_COUNT: usize = 11;

/// A status, a `Cache-Control` header and a body.
type Reply = (u16, String, Vec<u8>);

/// Has the committee file and the roster, and talks to node 1.
struct Outsider {
    runtime: Runtime,
    http: reqwest::Client,
    round: std::sync::Arc<VerifiedRound>,
}

impl Outsider {
    fn new(workspace: &Workspace) -> Self {
        let _ = get_crypto_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let runtime = Runtime::new().unwrap();
        Self {
            round: runtime.block_on(connect_client(workspace)).1,
            http: http.build().unwrap(),
            runtime,
        }
    }

    fn committee(&self) -> &Committee {
        self.round.committee()
    }

    fn list_keys(&self) -> Vec<PublicKey> {
        let carriers = self.round.manifest().carriers.listed().iter();
        carriers.map(|carrier| carrier.public_key).collect()
    }

    fn send_request(&self, path: &str, body: Option<Vec<u8>>) -> Reply {
        let url = format!("{}{path}", self.committee().file().members[0].api_url);
        let request = match body {
            Some(body) => self.http.post(url).body(body),
            None => self.http.get(url),
        };
        self.runtime.block_on(async {
            let response = request.send().await.unwrap();
            let policy = response.headers().get("cache-control");
            let policy = policy
                .map_or("", |value| value.to_str().unwrap())
                .to_owned();
            let status = response.status().as_u16();
            (status, policy, response.bytes().await.unwrap().into())
        })
    }

    /// Gets every documented path, for every key and lane. Returns the replies by template.
    fn download_everything(&self) -> BTreeMap<String, Vec<Reply>> {
        let document: Value = serde_json::from_str(get_openapi_document()).unwrap();
        let templates = document["paths"].as_object().unwrap().iter();
        // The heartbeats are 20 s of line feeds.
        let templates = templates
            .filter(|(path, item)| item.get("get").is_some() && !path.ends_with("heartbeats"));
        let download = |template: &String| {
            let path = template.replace("{round}", "1");
            let values: Vec<_> = match path.split_once('{') {
                Some((_, rest)) if rest.starts_with("key") => {
                    self.list_keys().iter().map(PublicKey::to_string).collect()
                }
                Some(_) => (0..LANE_COUNT).map(|lane| lane.to_string()).collect(),
                None => vec![String::new()],
            };
            let fill = |value| path.replace("{key}", value).replace("{lane}", value);
            Vec::from_iter((values.iter()).map(|value| self.send_request(&fill(value), None)))
        };
        templates
            .map(|(template, _)| (template.clone(), download(template)))
            .collect()
    }

    /// Returns a request to node 1 for `path` that is valid for a minute.
    fn create_request<'a>(&self, path: &'a str) -> ReadRequest<'a> {
        ReadRequest {
            round: ROUND,
            node: self.committee().file().members[0].public_key,
            path,
            expiry: get_wall_time() + Duration::from_secs(60),
        }
    }

    fn send_signed(&self, path: &str, request: ReadRequest<'_>, key: &SigningKey) -> Reply {
        let token = request.sign(self.committee(), key);
        self.send_request(&format!("{path}?{token}"), None)
    }

    /// Submits an item in the name of each carrier on each lane, without its key.
    fn forge_submissions(&self, kind: ItemKind) -> BTreeSet<(u16, bool)> {
        let (own_key, mut answers) = (SigningKey::from_seed(&[9; 32]), BTreeSet::new());
        for (key, lane) in self.list_slots() {
            let bytes = vec![0; self.round.layout().bid_size()].into();
            let items = [Item { lane, bytes }];
            let own = Submission::sign(self.committee(), &own_key, kind, ROUND, &items).unwrap();
            let mut forged = own.bytes().to_vec();
            let offset = find_bytes(&forged, &own_key.public_key().0).unwrap();
            forged[offset..offset + 32].copy_from_slice(&key.0);
            let (status, _, body) = self.send_request("/v1/submissions", Some(forged));
            assert_eq!(find_bytes(&body, b"duplicate"), None);
            answers.insert((status, find_bytes(&body, b"bad_signature").is_some()));
        }
        answers
    }

    fn assert_forgeries_get_one_answer(&self) {
        for kind in [ItemKind::Bid, ItemKind::Claim] {
            assert_eq!(self.forge_submissions(kind).len(), 1, "{kind:?}");
        }
    }

    fn list_slots(&self) -> Vec<(PublicKey, LaneIndex)> {
        let list_lanes = |key| (0..LANE_COUNT).map(move |lane| (key, LaneIndex(lane)));
        self.list_keys().into_iter().flat_map(list_lanes).collect()
    }
}

fn find_bytes(haystack: &[u8], needle: &[u8]) -> Option<usize> {
    (haystack.windows(needle.len())).position(|window| window == needle)
}

fn read_entries(archive: &[u8]) -> Vec<Entry> {
    let mut reader = FrameReader::new(archive).unwrap();
    let frames = std::iter::from_fn(|| reader.read_frame().unwrap());
    frames.map(|frame| decode(&frame).unwrap()).collect()
}

fn list_submissions(archive: &[u8]) -> Vec<ArchivedSubmission> {
    let select = |entry| match entry {
        Entry::Submission(submission) => Some(submission),
        _ => None,
    };
    read_entries(archive)
        .into_iter()
        .filter_map(select)
        .collect()
}

fn read_carrier_key(workspace: &Workspace, id: &str) -> SigningKey {
    read_key_file(&workspace.get_path(id).join("secret.key")).unwrap()
}

fn open_round(options: &str) -> Workspace {
    let lanes: [TestLane<7>; 3] = [
        ("EAST".into(), 2, [1100, 1200, 1200, 1400, 1500, 0, 0]),
        ("WEST".into(), 1, [1300, 0, 1100, 1200, 1600, 0, 1400]),
        ("THIN".into(), 1, [0, 1200, 0, 0, 0, 0, 0]),
    ];
    submit_bids(&lanes, options)
}

fn finish_round(workspace: &Workspace) {
    run_as_carriers(workspace, "claim --wait 2m", &DECLARERS);
    workspace.run_command("exchange award --wait 2m", 0);
}

/// Counts the bids of the `full` archive of which `replies` have anything but the ciphertext: the id, the
/// signature, or a part of the proof. With any of them, trying the roster's keys names the bidder.
fn count_exposed_bids(round: &VerifiedRound, full: &[u8], replies: &[Reply]) -> usize {
    let bodies = replies.iter().map(|reply| &reply.2);
    let seen: BTreeSet<_> = bodies.flat_map(|body| body.windows(32)).collect();
    let mut count = 0;
    for ArchivedSubmission {
        header,
        signature,
        items,
    } in list_submissions(full)
    {
        let public_size = match header.kind {
            ItemKind::Bid => round.layout().ciphertext_size(),
            ItemKind::Claim => 32,
        };
        for (id, (_, bytes)) in header.item_ids.iter().zip(items.iter().flatten()) {
            let secrets = [&id.0[..], &signature.0, &bytes[public_size..]].concat();
            let is_exposed = secrets.chunks(32).any(|field| seen.contains(field))
                || seen.contains(&id.to_string().as_bytes()[..32]);
            count += usize::from(is_exposed);
        }
    }
    count
}

/// Asserts that no reply treats one carrier differently from another, except by its roster entry.
fn assert_carriers_look_alike(outsider: &Outsider, replies: &BTreeMap<String, Vec<Reply>>) {
    for (template, replies) in replies {
        if template.contains("{key}/") {
            assert!(
                replies.iter().all(|reply| *reply == replies[0]),
                "{template}"
            );
            assert_eq!(replies[0].0, 403, "{template}");
        } else if !template.ends_with("{key}") {
            for (.., body) in replies {
                let count_key =
                    |key: PublicKey| body.windows(32).filter(|each| *each == key.0).count();
                let counts = BTreeSet::from_iter(outsider.list_keys().into_iter().map(count_key));
                assert_eq!(counts.len(), 1, "{template}");
            }
        }
    }
}

/// Tries the roster's keys on the public ciphertexts, and on the size of each carrier's notice.
fn assert_guesses_get_no_answer(
    outsider: &Outsider,
    public: &[u8],
    own_id: ItemId,
    standing: &PublishedStanding,
) {
    let mut ids = Vec::new();
    for entry in read_entries(public) {
        let Entry::Ciphertexts(lane, bytes) = entry else {
            continue;
        };
        for ciphertext in bytes.chunks(outsider.round.layout().ciphertext_size()) {
            let guess_id = |key| ItemId::new(ItemKind::Bid, ROUND, key, lane, ciphertext);
            ids.extend(outsider.list_keys().iter().map(guess_id));
        }
    }
    assert_eq!(ids.len(), 7 * BID_COUNT);
    // Only the last id, which its carrier knows, gets a receipt.
    ids.push(own_id);
    let query = json!({ "kind": "bid", "ids": ids }).to_string();
    let (.., body) = outsider.send_request("/v1/rounds/1/outcomes?wait_ms=0", Some(query.into()));
    let answers: Value = serde_json::from_slice(&body).unwrap();
    let items = answers["items"].as_array().unwrap().iter();
    let decided =
        items.filter(|item| !item["receipt"].is_null() || !item["first_receipt"].is_null());
    assert_eq!(
        Vec::from_iter(decided.map(|item| &item["id"])),
        [&json!(own_id)]
    );

    let checkpoint = standing
        .checkpoint
        .statement
        .get_digest(outsider.committee());
    let sizes = Vec::from_iter(standing.standing.list_notice_sizes(&outsider.round));
    let mut replies = BTreeSet::new();
    for carrier in (0..7).map(CarrierIndex) {
        for size in [0, sizes[0], sizes[1], sizes[0] + sizes[1]] {
            let statement = Notice {
                checkpoint,
                carrier,
                sealed: vec![0; size],
            };
            let notices = vec![ExchangeSigned {
                statement,
                signature: Signature([1; 64]),
            }];
            replies.insert(
                outsider.send_request("/v1/rounds/1/notices", Some(encode_versioned(&notices))),
            );
        }
    }
    assert_eq!(replies.len(), 1);
}

/// A token serves one signer, node, path and period.
fn assert_tokens_are_bound(outsider: &Outsider, workspace: &Workspace) {
    let [owner, rival] = ["A", "B"].map(|id| read_carrier_key(workspace, id));
    let [exchange, node] = ["exchange.key", "keys-2/identity"]
        .map(|name| read_key_file(&workspace.get_path(name)).unwrap());
    let own_path = |name| format!("carriers/{}/{name}", owner.public_key());
    for (resource, reader, others) in [
        (own_path("submissions"), &owner, [&rival, &exchange]),
        (own_path("standing"), &owner, [&rival, &exchange]),
        (own_path("notice"), &owner, [&rival, &exchange]),
        ("declarations".to_owned(), &exchange, [&owner, &node]),
        ("archive/full".to_owned(), &exchange, [&owner, &rival]),
        ("archive/full".to_owned(), &node, [&owner, &rival]),
    ] {
        let path = format!("/v1/rounds/1/{resource}");
        let request = outsider.create_request(&path);
        let (status, policy, _) = outsider.send_signed(&path, request, reader);
        assert_eq!((status, &*policy), (200, "private, no-store"), "{path}");
        for key in others {
            assert_eq!(outsider.send_signed(&path, request, key).0, 403, "{path}");
        }
        for other in [
            ReadRequest {
                node: node.public_key(),
                ..request
            },
            ReadRequest {
                path: "/v1/rounds/1/terms",
                ..request
            },
            ReadRequest {
                round: RoundId(2),
                ..request
            },
            ReadRequest {
                expiry: outsider.round.manifest().close_time,
                ..request
            },
        ] {
            assert_eq!(
                outsider.send_signed(&path, other, reader).0,
                403,
                "{other:?}"
            );
        }
    }
}

#[test]
fn outsider_with_the_roster_and_every_endpoint_links_no_bid() {
    let workspace = open_round("");
    let outsider = Outsider::new(&workspace);
    let during_bidding = outsider.download_everything();
    outsider.assert_forgeries_get_one_answer();
    finish_round(&workspace);
    outsider.assert_forgeries_get_one_answer();
    let after_awards = outsider.download_everything();

    workspace.run_command("round archive --full --require-checkpoint", 0);
    let full = fs::read(workspace.get_path("round-1-full.archive")).unwrap();
    let public = after_awards["/v1/rounds/{round}/archive"][0].2.clone();
    let mut replies = Vec::new();
    for by_template in [during_bidding, after_awards] {
        assert_carriers_look_alike(&outsider, &by_template);
        replies.extend(by_template.into_values().flatten());
    }
    assert_eq!(count_exposed_bids(&outsider.round, &full, &replies), 0);
    assert_tokens_are_bound(&outsider, &workspace);

    // A rival on the roster also has its own standing, whose path must not confirm a guess.
    let get_standing = |id| {
        let key = read_carrier_key(&workspace, id);
        let path = format!("/v1/rounds/1/carriers/{}/standing", key.public_key());
        let (.., body) = outsider.send_signed(&path, outsider.create_request(&path), &key);
        decode_versioned::<PublishedStanding>(&body).unwrap()
    };
    let standings = ["A", "B", "C", "D", "E", "F", "G"].map(get_standing);
    let hash_standing = |standing: &Standing| hash("tally v2 standing", standing);
    for (published, guess) in standings
        .iter()
        .flat_map(|each| std::iter::repeat(each).zip(&standings))
    {
        assert!(!published.path.contains(&hash_standing(&guess.standing)));
    }
    let own_id = list_submissions(&full)[0].header.item_ids[0];
    assert_guesses_get_no_answer(&outsider, &public, own_id, &standings[0]);
}

#[test]
fn public_bidder_list_is_a_term_that_opens_the_whole_record() {
    let workspace = open_round(" --bidder-list public");
    workspace.assert_output(
        "carrier preview A.csv --round 1 --directory A",
        0,
        "Everyone can see on which lanes you bid",
    );
    finish_round(&workspace);
    let outsider = Outsider::new(&workspace);
    let replies = outsider.download_everything();
    for name in [
        "declarations",
        "archive/full",
        "carriers/{key}/standing",
        "carriers/{key}/submissions",
    ] {
        assert_eq!(replies[&format!("/v1/rounds/{{round}}/{name}")][0].0, 200);
    }
    let archive = &replies["/v1/rounds/{round}/archive"];
    let exposed_count = count_exposed_bids(&outsider.round, &archive[0].2, archive);
    assert_eq!(
        exposed_count,
        BID_COUNT + 7,
        "the bids and the declarations"
    );
    let audit = &workspace.run_json("round archive", 0)["audit"];
    assert_eq!(
        (&audit["is_public"], &audit["trusted"]),
        (&json!(false), &json!([]))
    );
}

#[test]
fn each_party_checks_the_archive_that_it_may_have() {
    let workspace = open_round("");
    workspace.assert_output(
        "carrier preview A.csv --round 1 --directory A",
        0,
        "Only the exchange and the node operators",
    );
    finish_round(&workspace);
    workspace.assert_output(
        "round archive --require-checkpoint",
        0,
        "trusts the committee",
    );
    let public = workspace.run_json("audit round-1.archive", 0);
    assert_eq!(public["trusted"].as_array().unwrap().len(), 3);
    let own = workspace.run_json("carrier verify --archive round-1.archive --directory B", 0);
    let is_counted = crate::carrier::list_field(&own["items"], "is_counted");
    assert_eq!(is_counted, json!([true, true, null]));
    workspace.assert_output("round awards --archive round-1.archive --public", 0, "EAST");
    for command in [
        "audit round-1.archive --list-bids bids.csv",
        "round awards --archive round-1.archive",
    ] {
        workspace.assert_output(command, 2, "needs the full archive");
    }
    let export = "node export --round 1 --config node-1.toml --archive";
    workspace.assert_output(
        &format!("{export} round-1.archive"),
        1,
        "expected the full one",
    );

    workspace.run_command(&format!("{export} exported.archive"), 0);
    let full = workspace.run_json("audit exported.archive --list-bids bids.csv", 0);
    assert_eq!(
        workspace.read_text("bids.csv").lines().count(),
        1 + BID_COUNT
    );
    assert_eq!(
        (&public["is_public"], &full["is_public"]),
        (&json!(true), &json!(false))
    );
    for field in ["closed_set", "bid_count", "claim_count", "state"] {
        assert_eq!(public[field], full[field]);
    }
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let metadata = fs::metadata(workspace.get_path("exported.archive")).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o077, 0);
    }
}
