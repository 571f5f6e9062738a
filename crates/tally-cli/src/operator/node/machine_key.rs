//! `tally node create-machine-key`: the key by which a further machine is known to its coordinator and peers.

use anyhow::ensure;
use tally_node::NodeConfig;
use tally_protocol::SigningKey;
use tally_protocol::key_file::{create_key_file, read_key_file};

use crate::exit::ExitStatus;
use crate::output::Output;
use crate::random::create_rng;

pub fn run(config: &NodeConfig, output: &Output) -> anyhow::Result<ExitStatus> {
    ensure!(
        config.coordinator.is_some(),
        "the configuration has no [coordinator] table, so it is a coordinator's, whose key is the identity"
    );
    let path = config.machine_key_path();
    if !path.exists() {
        create_key_file(&path, &SigningKey::generate(&mut create_rng()))?;
    }
    let public_key = read_key_file(&path)?.public_key();
    output.print_result(&serde_json::json!({ "public_key": public_key }), || {
        format!("Add this to the machine's [[machines]] table on the coordinator:\npublic_key = \"{public_key}\"\n")
    });
    Ok(ExitStatus::Success)
}
