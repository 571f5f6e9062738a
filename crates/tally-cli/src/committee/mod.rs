//! `tally committee`: assembles and updates the committee file, and shows its fingerprint.

mod update;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_protocol::{Committee, CommitteeFile, Digest, Manifest, Member, PublicKey, RoundId};
use url::Url;

pub use self::update::{run_with_updates, update_file};
use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, read_committee, read_file, write_file};
use crate::output::{Output, format_table};

/// Assemble or update the committee file, or show its fingerprint
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally committee assemble members/*.toml --exchange-key KEY
  tally committee show --expect FINGERPRINT")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Combine the firms' public parts. Nodes are numbered by name, so every firm gets the same file
    #[command(after_help = "Examples:
  tally committee assemble members/*.toml --exchange-key KEY --output committee.toml
  tally committee assemble members/*.toml --exchange-key KEY --first-round 12 \\
    --previous committee.toml --output next.toml")]
    Assemble {
        /// The files from `tally identity create`, one per node.
        #[arg(required = true, value_name = "MEMBER_FILE")]
        members: Vec<PathBuf>,
        /// The exchange's public key.
        #[arg(long, value_name = "KEY")]
        exchange_key: PublicKey,
        /// The nodes needed to certify or decrypt [default: that of --previous if it has as many nodes,
        /// or else two thirds, rounded up: 14 of 21].
        #[arg(long, value_name = "COUNT")]
        threshold: Option<usize>,
        /// The first round. For a committee that replaces another, the one after its last.
        #[arg(long, value_name = "ROUND", default_value_t = 1)]
        first_round: u64,
        /// The committee file in use. The new file keeps its committees for the rounds before
        /// --first-round.
        #[arg(long, value_name = "FILE")]
        previous: Option<PathBuf>,
        /// The file to write.
        #[arg(long, value_name = "FILE", default_value = "committee.toml")]
        output: PathBuf,
    },
    /// Check a committee file, and show its fingerprint and nodes
    #[command(after_help = "Examples:
  tally committee show --committee committee.toml
  tally committee show --expect FINGERPRINT

Exit codes: 0 valid, 1 the fingerprint is not the expected one, 2 the file is invalid.")]
    Show {
        #[command(flatten)]
        committee: CommitteeArgument,
        /// Fail unless the fingerprint is this one.
        #[arg(long, value_name = "FINGERPRINT")]
        expect: Option<Digest>,
    },
    /// Add the committee's certified successors, its predecessors and the firms' machines to the committee file
    #[command(after_help = "Examples:
  tally committee update
  tally committee update --accept FINGERPRINT

Other commands add committees by themselves when they need to.
Exit codes: 0 the file has all that the nodes can prove, 1 there are two successors, or a change
needs --accept, 3 no node answered.")]
    Update {
        #[command(flatten)]
        committee: CommitteeArgument,
        /// Accept the successor with this fingerprint, even with another exchange key or a lower
        /// threshold.
        #[arg(long, value_name = "FINGERPRINT")]
        accept: Option<Digest>,
    },
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let committee = match arguments.command {
        Command::Assemble {
            members,
            exchange_key,
            threshold,
            first_round,
            previous,
            output: output_path,
        } => {
            let mut members = members
                .iter()
                .map(|path| read_member(path))
                .collect::<anyhow::Result<Vec<_>>>()?;
            members.sort_by(|a, b| a.name.cmp(&b.name));
            if let Some([member, _]) = members.array_windows().find(|[a, b]| a.name == b.name) {
                anyhow::bail!("the name {:?} appears twice", member.name);
            }
            let previous = previous.as_deref().map(read_committee).transpose()?;
            let same_size =
                (previous.as_ref()).filter(|previous| previous.node_count() == members.len());
            let threshold = threshold.or(same_size.map(Committee::threshold));
            let mut committee = Committee::new(CommitteeFile {
                version: CommitteeFile::VERSION,
                threshold: threshold.unwrap_or((2 * members.len()).div_ceil(3)),
                first_round: RoundId(first_round),
                exchange_key,
                members,
            })?;
            if let Some(previous) = previous {
                let same = previous.find_committee(committee.id());
                ensure!(
                    same.is_some() || previous.file().first_round.0 <= first_round,
                    "--previous has another fingerprint, so --first-round must be at least its first_round {}",
                    previous.file().first_round
                );
                if let Some(same) = same {
                    // The fingerprint does not cover these keys, and clients keep those of their file.
                    let mut file = committee.file().clone();
                    for (member, earlier) in file.members.iter_mut().zip(&same.file().members) {
                        member.succession_key = earlier.succession_key;
                    }
                    committee = Committee::new(file)?;
                } else if previous.file().first_round.0 == first_round {
                    output.print_message(&format!(
                        "warning: this committee takes the place of --previous, which has another fingerprint \
                         and the same first round; nodes refuse it if round {first_round} has been opened"
                    ));
                }
                committee = committee.continue_chain(&previous);
            }
            write_file(&output_path, |file| {
                file.write_all(committee.to_toml().as_bytes())
            })?;
            committee
        }
        Command::Show { committee, expect } => {
            let committee = committee.load()?;
            expect.map_or(Ok(()), |expected| check_fingerprint(&committee, expected))?;
            committee
        }
        Command::Update { committee, accept } => {
            let chain = update_file(&committee, accept, output)?;
            update::update_placements(&committee, chain, output)?
        }
    };
    let predecessors: Vec<_> = committee.list_chain().skip(1).map(Committee::id).collect();
    let value = serde_json::json!({
        "fingerprint": committee.id(),
        "committee": committee.file(),
        "predecessors": predecessors,
    });
    output.print_result(&value, || format_committee(&committee));
    Ok(ExitStatus::Success)
}

/// Fails unless the fingerprint of `committee` is `expected`.
pub fn check_fingerprint(committee: &Committee, expected: Digest) -> anyhow::Result<()> {
    let actual = *committee.id();
    let error = || anyhow::anyhow!("the fingerprint is {actual}; expected {expected}");
    (actual == expected)
        .then_some(())
        .ok_or_else(|| ExitStatus::Failed.attach(error()))
}

fn read_member(path: &Path) -> anyhow::Result<Member> {
    let read = || -> anyhow::Result<Member> {
        let text = String::from_utf8(read_file(path, 16 << 10)?)?;
        // The full error would quote the line, which is secret if the file is an identity.
        let member =
            toml::from_str(&text).map_err(|error| anyhow::anyhow!("{}", error.message()))?;
        check_member(&member)?;
        Ok(member)
    };
    read().with_context(|| format!("{} is not a node's public part", path.display()))
}

/// Checks the fields that the fingerprint does not cover.
pub fn check_member(member: &Member) -> anyhow::Result<()> {
    let Member {
        name,
        peer_address,
        api_url,
        api_certificate,
        ..
    } = member;
    let max_length = Manifest::MAX_TEXT_LENGTH;
    ensure!(
        (1..=max_length).contains(&name.len()) && !name.contains(char::is_control),
        "name must have 1 to {max_length} bytes and no control character"
    );
    let is_address = peer_address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', ' ']) && matches!(port.parse::<u16>(), Ok(1..))
    });
    ensure!(
        is_address,
        "peer_address is {peer_address:?}; expected HOST:PORT"
    );
    ensure!(
        Url::parse(api_url).is_ok_and(|url| matches!(url.scheme(), "http" | "https")),
        "api_url is {api_url:?}; expected an http or https URL"
    );
    if let Some(text) = api_certificate {
        ensure!(
            text.contains("-----BEGIN CERTIFICATE-----") && !text.contains("PRIVATE KEY"),
            "api_certificate must hold a PEM certificate and no private key"
        );
    }
    Ok(())
}

fn format_committee(committee: &Committee) -> String {
    let file = committee.file();
    let rows = committee
        .nodes()
        .iter()
        .zip(&file.members)
        .map(|(node, member)| {
            let Member {
                name,
                public_key,
                peer_address,
                api_url,
                ..
            } = member.clone();
            [
                node.to_string(),
                name,
                format!("{public_key:.16}"),
                peer_address,
                api_url,
            ]
        });
    let predecessors: String = (committee.list_chain().skip(1))
        .map(|earlier| {
            let (id, first_round) = (earlier.id(), earlier.file().first_round);
            format!("Predecessor:  {id}, from round {first_round}\n")
        })
        .collect();
    format!(
        "Fingerprint:  {}\nThreshold:    {} of {}\nFirst round:  {}\nExchange key: {}\n{predecessors}\n{}",
        committee.id(),
        file.threshold,
        file.members.len(),
        file.first_round,
        file.exchange_key,
        format_table(["node", "name", "public key", "peer address", "API"], rows)
    )
}
