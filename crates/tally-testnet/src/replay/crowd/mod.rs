//! `--clients separate`: every carrier has its own connections and keeps a page open.

mod documents;
mod link;
mod page;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_client::Client;
use tally_protocol::{CarrierIndex, PublicKey, Timestamp, VerifiedRound};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use self::documents::SharedDocuments;
use self::link::Link;
use self::page::Page;
use crate::run::{CrowdRecord, Generator, PageRecord, UplinkRange};
use crate::workload::Workload;
use crate::{get_wall_time_ms, sleep_until_wall_time};

/// A page opens at least this long before its carrier's first bid.
const OPENING_LEAD_MS: u64 = 3_000;
/// The pages open evenly over this fraction of the schedule, and are all open for the rest.
const RAMP_FRACTION: f64 = 0.7;

/// How carriers map to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ClientMode {
    /// A few clients send all carriers' submissions.
    Pooled,
    /// Each carrier has its own TLS connections, and follows the round as an open page does.
    Separate,
}

/// The clients of a replay.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CrowdOptions {
    /// How carriers map to clients.
    #[arg(long = "clients", value_enum, default_value_t = ClientMode::Pooled)]
    pub client_mode: ClientMode,
    /// Each separate client's upload rate, log-uniform in this range [default: unlimited].
    #[arg(long = "uplink-kbit", value_name = "MIN-MAX")]
    pub uplink: Option<UplinkRange>,
    /// The number of additional separate clients, over all generators, that never bid.
    #[arg(long = "idle-pages", value_name = "COUNT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub idle_page_count: u32,
    /// Open each carrier's page up to this long before its first bid, and at least 3 s before it
    /// [default: over the first 70% of the schedule].
    #[arg(long, value_parser = clap::value_parser!(u64).range(OPENING_LEAD_MS..=86_400_000))]
    pub page_lead_ms: Option<u64>,
}

impl CrowdOptions {
    pub(super) fn is_separate(&self) -> bool {
        self.client_mode == ClientMode::Separate
    }

    pub(super) fn validate(&self) -> Result<()> {
        anyhow::ensure!(
            self.is_separate()
                || (self.uplink.is_none()
                    && self.idle_page_count == 0
                    && self.page_lead_ms.is_none()),
            "--page-lead-ms, --uplink-kbit and --idle-pages need --clients separate"
        );
        Ok(())
    }

    /// A pooled client has a fast link, so only the number of items limits its submissions.
    pub(super) fn get_submission_size(&self) -> usize {
        if self.is_separate() {
            tally_client::SUBMISSION_SIZE
        } else {
            usize::MAX
        }
    }

    /// Returns the time from the first event of a replay of `workload` to the close.
    pub(super) fn get_lead_ms(&self, workload: &Workload) -> u64 {
        workload.get_lead_ms()
            + u64::from(self.is_separate()) * self.page_lead_ms.unwrap_or(OPENING_LEAD_MS)
    }
}

struct PageHandle {
    carrier: Option<u32>,
    link: Arc<Link>,
    result_at_ms: Arc<OnceLock<f64>>,
    /// Keeps the page's connections open after it has the result.
    _client: Client,
}

/// The open pages of one generator. Dropping it closes them.
pub(super) struct Crowd {
    pub clients: Arc<HashMap<PublicKey, Client>>,
    uplink: Option<UplinkRange>,
    pages: Vec<PageHandle>,
    /// Gets a message from each page that has the result, and closes after the last.
    results: mpsc::UnboundedReceiver<()>,
    _tasks: JoinSet<()>,
}

impl Crowd {
    /// Schedules the opening of a page for each carrier and idle page of `generator`.
    pub fn start(
        options: CrowdOptions,
        workload: &Workload,
        round: &Arc<VerifiedRound>,
        generator: Generator,
        close_time: Timestamp,
        template: &Client,
    ) -> Self {
        let carrier_count = workload.carrier_ids.len() as u32;
        let (mut send_periods_ms, mut lanes) = (HashMap::new(), HashMap::<_, BTreeSet<_>>::new());
        for row in (workload.rows.iter()).filter(|row| generator.contains(row.carrier)) {
            let period_ms = send_periods_ms.entry(row.carrier);
            period_ms.or_insert((row.send_at_ms, 0)).1 = row.send_at_ms;
            lanes.entry(row.carrier).or_default().insert(row.lane);
        }
        let documents = Arc::new(SharedDocuments::default());
        let (lead_ms, close_time_ms) = (options.get_lead_ms(workload) as f64, close_time.0 as f64);
        let mut rng = ChaCha8Rng::seed_from_u64(generator.number.into());
        let (mut clients, mut pages, mut tasks) = (HashMap::new(), Vec::new(), JoinSet::new());
        let (result_sender, results) = mpsc::unbounded_channel();
        let indices = (0..carrier_count + options.idle_page_count).map(CarrierIndex);
        for index in indices.filter(|index| generator.contains(*index)) {
            let link = Link::new(
                options
                    .uplink
                    .map(|range| range.get_bytes_per_second(index)),
            );
            let send_period_ms = send_periods_ms.get(&index).copied();
            let mut page = Page {
                client: template.create_separate(link.clone()),
                round: round.clone(),
                documents: documents.clone(),
                carrier: None,
                random_key: PublicKey(rand::random()),
                lanes: Vec::from_iter(lanes.remove(&index).unwrap_or_default()),
                read_delay_fraction: rng.random(),
                last_send_time_ms: send_period_ms
                    .map(|(_, last_ms)| close_time_ms + last_ms as f64),
            };
            let mut open_at_ms = -lead_ms * (1.0 - RAMP_FRACTION * rng.random::<f64>());
            let entry = round.manifest().get_carrier(index);
            if let Some(((first_send_ms, _), entry)) = send_period_ms.zip(entry) {
                open_at_ms = match options.page_lead_ms {
                    Some(max_ms) => {
                        first_send_ms as f64 - rng.random_range(OPENING_LEAD_MS..=max_ms) as f64
                    }
                    None => open_at_ms.min(first_send_ms as f64 - OPENING_LEAD_MS as f64),
                };
                page.carrier = Some(entry.public_key);
                clients.insert(entry.public_key, page.client.clone());
            }
            let result_at_ms = Arc::new(OnceLock::new());
            pages.push(PageHandle {
                carrier: page.carrier.map(|_| index.0),
                link,
                result_at_ms: result_at_ms.clone(),
                _client: page.client.clone(),
            });
            let result_sender = result_sender.clone();
            tasks.spawn(async move {
                sleep_until_wall_time(close_time_ms + open_at_ms).await;
                let record_result = move || {
                    result_at_ms.get_or_init(|| get_wall_time_ms() - close_time_ms);
                    let _ = result_sender.send(());
                };
                Box::pin(page.follow_round(record_result)).await;
            });
        }
        Self {
            clients: Arc::new(clients),
            uplink: options.uplink,
            pages,
            results,
            _tasks: tasks,
        }
    }

    /// Waits until every page has the result of its lanes, or none has got it for `idle_timeout`.
    pub async fn finish(mut self, idle_timeout: Duration) -> CrowdRecord {
        while let Ok(Some(_)) = tokio::time::timeout(idle_timeout, self.results.recv()).await {}
        let pages = self.pages.iter().map(|page| PageRecord {
            carrier: page.carrier,
            result_at_ms: page.result_at_ms.get().copied(),
            traffic: page.link.get_traffic(),
        });
        CrowdRecord {
            uplink: self.uplink,
            pages: pages.collect(),
        }
    }
}
