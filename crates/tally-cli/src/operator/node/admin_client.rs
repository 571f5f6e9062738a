//! Talks to the admin API of the node that a configuration describes.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, ensure};
use reqwest::RequestBuilder;
use tally_node::NodeSetup;
use tally_node::admin::{AdminStatus, Command};
use tally_protocol::api::ApiError;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Digest, Signed, SignedProposal};

use crate::exit::ExitStatus;

pub struct AdminClient<'a> {
    setup: &'a NodeSetup,
    address: SocketAddr,
    http: reqwest::Client,
}

fn create_http_client() -> reqwest::Result<reqwest::Client> {
    // reqwest needs a TLS provider even for cleartext. This fails only if there already is one.
    let _ = tally_node::get_crypto_provider().install_default();
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    // An audit blocks the runtime, so a pool would miss that the node has closed an idle connection.
    let builder = builder.pool_max_idle_per_host(0);
    builder.timeout(Duration::from_secs(60)).build()
}

impl<'a> AdminClient<'a> {
    pub fn new(setup: &'a NodeSetup) -> anyhow::Result<Self> {
        let mut address = setup
            .config
            .admin_listen
            .context("the configuration has no admin_listen")?;
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        Ok(Self {
            setup,
            address,
            http: create_http_client()?,
        })
    }

    fn get_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    async fn send_request(&self, request: RequestBuilder) -> anyhow::Result<Vec<u8>> {
        let exchange = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        let (status, body) = exchange.await.map_err(|error| {
            let cause = anyhow::Error::from(error).root_cause().to_string();
            ExitStatus::Unavailable.attach(anyhow::anyhow!(
                "no node answers at admin_listen {}: {cause}",
                self.address
            ))
        })?;
        if status.is_success() {
            return Ok(body.into());
        }
        let error: ApiError = serde_json::from_slice(&body)
            .with_context(|| format!("admin_listen {} answered {status}", self.address))?;
        Err(if error.retryable {
            ExitStatus::Unavailable
        } else {
            ExitStatus::Failed
        }
        .attach(error))
    }

    pub async fn get_status(&self) -> anyhow::Result<AdminStatus> {
        let body = self
            .send_request(self.http.get(self.get_url("/status")))
            .await?;
        let status: AdminStatus = serde_json::from_slice(&body)?;
        ensure!(
            (status.node.node, &status.node.committee)
                == (self.setup.node, self.setup.committee.id()),
            "admin_listen {} is node {} of committee {}, which this configuration does not describe",
            self.address,
            status.node.node,
            status.node.committee
        );
        Ok(status)
    }

    /// Returns the proposal that the exchange signed with `digest`.
    pub async fn get_proposal(&self, digest: Digest) -> anyhow::Result<SignedProposal> {
        let body = self
            .send_request(self.http.get(self.get_url(&format!("/proposals/{digest}"))))
            .await?;
        let proposal: SignedProposal = decode_versioned(&body)?;
        ensure!(
            proposal.verify(&self.setup.committee) == Some(digest),
            "the node sent another proposal than {digest}"
        );
        Ok(proposal)
    }

    pub async fn send_command(&self, command: Command) -> anyhow::Result<()> {
        let NodeSetup {
            committee,
            node,
            key,
            ..
        } = self.setup;
        let body = encode_versioned(&Signed::new(committee, *node, key, command));
        self.send_request(self.http.post(self.get_url("/commands")).body(body))
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    #[tokio::test]
    async fn request_succeeds_after_the_node_closed_a_connection_while_the_runtime_was_blocked() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (sender, streams) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().take(2).flatten() {
                let mut lines = BufReader::new(&stream).lines();
                lines.find(|line| line.as_ref().unwrap().is_empty());
                (stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")).unwrap();
                sender.send(stream).unwrap();
            }
        });
        let http = super::create_http_client().unwrap();
        for _ in 0..2 {
            assert_eq!(http.post(&url).send().await.unwrap().status(), 200);
            // The connection returns to the pool, if there is one.
            tokio::task::yield_now().await;
            drop(streams.recv().unwrap());
        }
    }
}
