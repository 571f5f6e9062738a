//! `tally page`: pins a committee into the template of the browser page.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::Serialize;
use sha2::{Digest as _, Sha256};
use tally_protocol::{Committee, Digest};
use url::{Host, Url};

use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, read_file, write_file};
use crate::output::Output;

const MAX_TEMPLATE_SIZE: u64 = 64 << 20;
/// The template of a release build, or an empty string. See `build.rs`.
const EMBEDDED_TEMPLATE: &str = include_str!(concat!(env!("OUT_DIR"), "/template.html"));

/// Write the browser page for a committee, and print its SHA-256.
///
/// The page is one file, with which carriers bid and anyone follows a round. The same template and
/// committee always give the same bytes, so each firm can confirm the published hash.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally page --committee committee.toml --output tally.html
  tally page --template web/dist/template.html --committee committee.toml --output tally.html")]
pub struct Arguments {
    /// The page without a committee, which `npm run build` in web/ writes. A release binary
    /// contains it, and other builds require this option.
    #[arg(long, value_name = "FILE", required = EMBEDDED_TEMPLATE.is_empty())]
    template: Option<PathBuf>,
    #[command(flatten)]
    committee: CommitteeArgument,
    /// The HTML file to write.
    #[arg(long, value_name = "FILE", default_value = "tally.html")]
    output: PathBuf,
}

#[derive(Serialize)]
struct Report {
    output: PathBuf,
    sha256: String,
    template_sha256: String,
    committee: Digest,
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let committee = arguments.committee.load()?;
    let template = match &arguments.template {
        Some(path) => read_file(path, MAX_TEMPLATE_SIZE)
            .and_then(|bytes| Ok(String::from_utf8(bytes)?))
            .with_context(|| format!("cannot read --template {}", path.display()))?,
        None => EMBEDDED_TEMPLATE.to_owned(),
    };
    let page = pin_committee(&template, &committee)?;
    write_file(&arguments.output, |file| file.write_all(page.as_bytes()))?;
    for (member, node) in committee.file().members.iter().zip(1..) {
        if member.api_certificate.is_some() {
            output.print_message(&format!(
                "warning: node {node} pins its own api_certificate; a browser reaches the node only \
                 if it trusts that certificate"
            ));
        }
    }
    let report = Report {
        output: arguments.output,
        sha256: hex::encode(Sha256::digest(&page)),
        template_sha256: hex::encode(Sha256::digest(&template)),
        committee: *committee.id(),
    };
    // The format of `sha256sum`, so that `sha256sum --check` reads it.
    output.print_result(&report, || {
        format!("{}  {}", report.sha256, report.output.display())
    });
    Ok(ExitStatus::Success)
}

fn pin_committee(template: &str, committee: &Committee) -> anyhow::Result<String> {
    let mut origins = BTreeSet::new();
    for (member, node) in committee.file().members.iter().zip(1..) {
        let url = &member.api_url;
        origins.extend(
            list_sources(url)
                .with_context(|| format!("a page cannot use api_url {url:?} of node {node}"))?,
        );
    }
    let replacements = [
        ("{{API_ORIGINS}}", Vec::from_iter(origins).join(" ")),
        ("{{COMMITTEE}}", BASE64.encode(committee.to_toml())),
    ];
    replacements
        .iter()
        .try_fold(template.to_owned(), |page, (placeholder, value)| {
            ensure!(
                page.matches(placeholder).count() == 1,
                "--template is not a page template: expected {placeholder} exactly once"
            );
            Ok(page.replace(placeholder, value))
        })
}

/// Returns the sources of the Content Security Policy for the firm with `api_url`: its host and that
/// host's subdomains, on any port. The firm can then add machines without a new page.
fn list_sources(api_url: &str) -> anyhow::Result<Vec<String>> {
    let url = Url::parse(api_url)?;
    ensure!(
        matches!(url.scheme(), "http" | "https"),
        "expected the scheme http or https"
    );
    let is_expressible = match url.host() {
        Some(Host::Domain(name)) => name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte)),
        host => matches!(host, Some(Host::Ipv4(_))),
    };
    ensure!(
        is_expressible,
        "a Content Security Policy can only name an IPv4 address, or a host of letters, digits, dots and hyphens"
    );
    let (scheme, host) = (url.scheme(), url.host_str().unwrap_or_default());
    let subdomains = url.domain().map(|_| format!("{scheme}://*.{host}:*"));
    Ok(Vec::from_iter(
        subdomains
            .into_iter()
            .chain([format!("{scheme}://{host}:*")]),
    ))
}

#[cfg(test)]
mod tests {
    use tally_protocol::{CommitteeFile, Member, RoundId, SigningKey};

    use super::*;

    const TEMPLATE: &str = "{{API_ORIGINS}}|{{COMMITTEE}}";

    fn create_committee(api_url: &str) -> Committee {
        let get_key = |seed| SigningKey::from_seed(&[seed; 32]).public_key();
        let create_member = |(seed, api_url): (u8, &str)| Member {
            name: "</template><script>".to_owned(),
            public_key: get_key(seed),
            peer_address: "127.0.0.1:1".to_owned(),
            api_url: api_url.to_owned(),
            api_certificate: None,
            succession_key: None,
        };
        let members = [(1, "http://127.0.0.1:8001"), (2, api_url)]
            .map(create_member)
            .into();
        let file = CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: 2,
            first_round: RoundId(1),
            exchange_key: get_key(0),
            members,
        };
        Committee::new(file).unwrap()
    }

    #[test]
    fn page_has_the_origins_and_the_encoded_committee() {
        let committee = create_committee("https://Node.example:443/tally/");
        let page = pin_committee(TEMPLATE, &committee).unwrap();
        let (origins, encoded) = page.split_once('|').unwrap();
        assert_eq!(
            origins,
            "http://127.0.0.1:* https://*.node.example:* https://node.example:*"
        );
        assert_eq!(
            BASE64.decode(encoded).unwrap(),
            committee.to_toml().as_bytes()
        );
        assert!(
            pin_committee(&page, &committee).is_err(),
            "a page is not a template"
        );
    }

    #[test]
    fn url_cannot_extend_the_policy() {
        for api_url in [
            "https://*",
            "https://a.example;script-src",
            "https://a\"b.example",
            "data:,",
            "https://[::1]",
            "a.example",
        ] {
            let error = pin_committee(TEMPLATE, &create_committee(api_url)).unwrap_err();
            assert!(
                error.to_string().contains("of node 2"),
                "{api_url}: {error}"
            );
        }
    }
}
