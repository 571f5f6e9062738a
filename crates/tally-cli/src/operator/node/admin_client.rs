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
        // reqwest needs a TLS provider even for cleartext. This fails only if there already is one.
        let _ = tally_node::get_crypto_provider().install_default();
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Ok(Self {
            setup,
            address,
            http: builder.timeout(Duration::from_secs(60)).build()?,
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
