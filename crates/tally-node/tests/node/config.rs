//! The configuration file, and the documents that are generated from the code.

use std::path::Path;

use tally_node::{
    CoordinatorConfig, MachineConfig, NodeConfig, SAMPLE_CONFIG, get_openapi_document,
};
use tally_protocol::Reason;
use tally_protocol::api::ErrorCode;

use crate::committee::create_key;

fn load_config(text: &str) -> anyhow::Result<NodeConfig> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    NodeConfig::load(file.path())
}

#[test]
fn sample_shows_every_setting_with_its_default() {
    let uncomment = |line| match str::strip_prefix(line, '#') {
        Some(setting) if setting.starts_with(|c: char| c.is_alphanumeric() || c == '[') => setting,
        _ => line,
    };
    let text = SAMPLE_CONFIG
        .lines()
        .map(uncomment)
        .collect::<Vec<_>>()
        .join("\n");
    let mut expected = NodeConfig {
        worker_count: Some(8),
        arithmetic_backend: Some("portable".to_owned()),
        network_thread_count: Some(4),
        abandoned_round: Some(7),
        unfinished_round: Some(7),
        shard_machines: vec![2, 2, 1],
        machines: vec![MachineConfig {
            public_key: create_key(0).public_key(),
            peer_address: "m2.node.firm-07.example:7400".to_owned(),
            api_url: "https://m2.node.firm-07.example:7443".to_owned(),
            api_certificate: Some("machine-2.pem".into()),
        }],
        coordinator: Some(CoordinatorConfig {
            public_key: create_key(1).public_key(),
            address: Some("coordinator.internal:7400".to_owned()),
        }),
        peer_addresses: [(3, "node-3.internal:7400".to_owned())].into(),
        ..toml::from_str(SAMPLE_CONFIG).unwrap()
    };
    expected.api.has_address_limits = false;
    let expected_text = expected.to_toml().unwrap();
    assert_eq!(
        text.parse::<toml::Table>(),
        expected_text.parse(),
        "update node.sample.toml"
    );
    assert_eq!(toml::from_str(&expected_text), Ok(expected));
}

#[test]
fn relative_paths_start_at_the_file() {
    let config = load_config(SAMPLE_CONFIG).unwrap();
    assert_eq!(
        config.committee,
        std::env::temp_dir().join("committee.toml")
    );
    assert_eq!(
        config.api.tls_key,
        Some(std::env::temp_dir().join("api-key.pem"))
    );
    assert_eq!(config.key_directory, Path::new("/var/lib/tally/keys"));
}

#[test]
fn unsafe_or_mistyped_settings_are_refused() {
    for (original, replacement, expected) in [
        ("\ntls_", "\n#tls_", "not a loopback address"),
        (
            "#shard_machines",
            "shard_machines",
            "names machine 2, but the firm has machines 1 to 1",
        ),
        ("\ntls_key", "\n#tls_key", "must be set together"),
        (
            "#arithmetic_backend = \"portable",
            "arithmetic_backend = \"neon",
            "unknown arithmetic backend",
        ),
        (
            "/var/lib/tally/keys",
            "/var/lib/tally/data/keys",
            "must be separate",
        ),
        ("#worker_count = 8", "worker_count = 0", "worker_count is 0"),
        (
            "#worker_count = 8",
            "worker_count = 100000",
            "worker_count is 100000",
        ),
        (
            "#max_buffered_bytes = 268435456",
            "max_buffered_bytes = 1",
            "api.max_buffered_bytes is 1",
        ),
        ("#min_bids", "min_bid", "unknown field `min_bid`"),
    ] {
        let error = load_config(&SAMPLE_CONFIG.replace(original, replacement)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn committed_openapi_document_is_current() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/openapi.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, get_openapi_document()).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == get_openapi_document();
    assert!(
        is_current,
        "run `UPDATE_VECTORS=1 cargo test -p tally-node openapi`"
    );
}

#[test]
fn api_manual_lists_every_code_with_its_status() {
    let manual = include_str!("../../../../docs/api.md");
    let document: serde_json::Value = serde_json::from_str(get_openapi_document()).unwrap();
    for name in document["components"]["schemas"]["ErrorCode"]["enum"]
        .as_array()
        .unwrap()
    {
        let code: ErrorCode = serde_json::from_value(name.clone()).unwrap();
        let kind = if code.is_retryable() {
            "retryable"
        } else {
            "final"
        };
        let row = format!(
            "| `{}` | {} | {kind} |",
            name.as_str().unwrap(),
            code.http_status()
        );
        assert!(manual.contains(&row), "{row}");
    }
    for reason in Reason::ALL {
        assert!(
            manual.contains(&format!("| `{reason}` | {}", reason.description())),
            "{reason}"
        );
    }
}
