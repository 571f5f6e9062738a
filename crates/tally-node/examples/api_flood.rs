//! Takes as much of a local test committee's APIs as one address can. `benchmarks/api_flood` runs it.
//!
//! Usage: `api_flood COMMITTEE_FILE SOURCE_ADDRESS PATTERN ROUND SECONDS`

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use reqwest::{Body, Certificate, Client};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tally_protocol::{Committee, Member};
use tokio::net::TcpSocket;
use tokio_rustls::TlsConnector;

static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq)]
enum Pattern {
    /// Many connections, each with a request every 10 s.
    Connections,
    /// TLS handshakes without a pause.
    Handshakes,
    /// The whole round, uncompressed, again and again.
    Documents,
    /// Status requests without a pause.
    Polls,
    /// Request bodies that never end.
    Uploads,
    /// Responses that are never read.
    Unread,
    /// Archives that are read at one frame a second.
    SlowArchives,
}

/// Returns the pattern, its connections per node and its streams per connection.
fn parse_pattern(name: &str) -> Result<(Pattern, usize, usize)> {
    Ok(match name {
        "connections" => (Pattern::Connections, 4_500, 1),
        "handshakes" => (Pattern::Handshakes, 64, 1),
        "documents" => (Pattern::Documents, 8, 4),
        "polls" => (Pattern::Polls, 8, 64),
        "uploads" => (Pattern::Uploads, 64, 1_024),
        "unread" => (Pattern::Unread, 48, 1_024),
        "slow-archives" => (Pattern::SlowArchives, 64, 1),
        _ => bail!("unknown pattern {name:?}"),
    })
}

fn create_client(member: &Member, source: IpAddr, pattern: Pattern) -> Result<Client> {
    let pin = member
        .api_certificate
        .as_ref()
        .map(|pem| Certificate::from_pem(pem.as_bytes()));
    let builder = Client::builder()
        .no_proxy()
        .no_gzip()
        .local_address(source)
        .http2_prior_knowledge();
    let builder = builder.tls_certs_only(pin.transpose()?);
    let builder = match pattern {
        Pattern::Unread => builder.http2_initial_stream_window_size(1),
        _ => builder,
    };
    Ok(builder.build()?)
}

async fn send_request(client: &Client, url: &str, pattern: Pattern) -> reqwest::Result<()> {
    REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
    if pattern == Pattern::Uploads {
        let start = std::io::Result::Ok(Frame::data(bytes::Bytes::from_static(&[0; 1024])));
        let body = StreamBody::new(stream::iter([start]).chain(stream::pending()));
        client
            .post(url)
            .body(Body::wrap(body))
            .send()
            .await?
            .error_for_status()?;
        return Ok(());
    }
    let mut response = client.get(url).send().await?.error_for_status()?;
    let pause_seconds = match pattern {
        Pattern::Connections | Pattern::Unread => 10,
        Pattern::SlowArchives => 1,
        _ => return response.bytes().await.map(drop),
    };
    while response.chunk().await?.is_some() {
        tokio::time::sleep(Duration::from_secs(pause_seconds)).await;
    }
    Ok(())
}

async fn repeat_requests(client: Client, url: String, pattern: Pattern) -> Result<()> {
    loop {
        if send_request(&client, &url, pattern).await.is_err() {
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
}

/// Ends each connection with a reset. Closed ones would use up the ports that the honest clients on
/// this machine need.
async fn repeat_handshakes(member: Member, source: IpAddr) -> Result<()> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(
        member.api_certificate.context("no TLS")?.as_bytes(),
    )?)?;
    let config = ClientConfig::builder_with_provider(tally_node::get_crypto_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    let address: SocketAddr = member.api_url.trim_start_matches("https://").parse()?;
    loop {
        REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        socket.set_zero_linger()?;
        drop(
            connector
                .connect(address.ip().into(), socket.connect(address).await?)
                .await,
        );
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, source, pattern, round, seconds] = &arguments[..] else {
        bail!("usage: api_flood COMMITTEE_FILE SOURCE_ADDRESS PATTERN ROUND SECONDS");
    };
    let committee =
        Committee::from_toml(&std::fs::read_to_string(path).context("COMMITTEE_FILE")?)?;
    let (source, duration): (IpAddr, _) = (source.parse()?, Duration::from_secs(seconds.parse()?));
    ensure!(
        source.is_loopback(),
        "SOURCE_ADDRESS is {source}; expected a loopback address"
    );
    let (pattern, connection_count, stream_count) = parse_pattern(pattern)?;
    let path = match pattern {
        Pattern::Uploads => "submissions".to_owned(),
        Pattern::Documents | Pattern::Unread => format!("rounds/{round}"),
        Pattern::SlowArchives => format!("rounds/{round}/archive"),
        _ => "status".to_owned(),
    };
    let _ = tally_node::get_crypto_provider().install_default();
    let mut tasks = Vec::new();
    for member in &committee.file().members {
        let url = format!("{}/v1/{path}", member.api_url);
        for _ in 0..connection_count {
            if pattern == Pattern::Handshakes {
                tasks.push(tokio::spawn(repeat_handshakes(member.clone(), source)));
                continue;
            }
            let client = create_client(member, source, pattern)?;
            let start_task =
                |_| tokio::spawn(repeat_requests(client.clone(), url.clone(), pattern));
            tasks.extend((0..stream_count).map(start_task));
        }
    }
    drop(tokio::time::timeout(duration, join_all(tasks)).await);
    println!("{} requests", REQUEST_COUNT.load(Ordering::Relaxed));
    Ok(())
}
