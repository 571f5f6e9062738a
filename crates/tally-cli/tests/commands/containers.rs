//! Traits of containers: key volumes with group access.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::workspace::Workspace;

fn set_mode(workspace: &Workspace, name: &str, mode: u32) {
    fs::set_permissions(workspace.get_path(name), Permissions::from_mode(mode)).unwrap();
}

fn get_check(workspace: &Workspace, node: usize, name: &str) -> serde_json::Value {
    let line = format!("--json node check --config node-{node}.toml");
    let output = workspace.create_command(&line).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let mut checks = report["checks"].as_array().expect("checks").iter();
    checks
        .find(|check| check["name"] == name)
        .expect(name)
        .clone()
}

#[test]
fn node_uses_a_group_volume_and_makes_an_exposed_key_private() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, _| {});
    // Kubernetes applies these modes to a volume with `fsGroup`.
    set_mode(&workspace, "keys-1", 0o2770);
    set_mode(&workspace, "keys-1/identity", 0o660);
    set_mode(&workspace, "keys-1/succession-0", 0o660);
    assert_eq!(get_check(&workspace, 1, "key files")["severity"], "ok");
    set_mode(&workspace, "keys-2/succession-0", 0o664);
    let check = get_check(&workspace, 2, "key files");
    assert_eq!(check["severity"], "warning");
    assert!(check["detail"].as_str().unwrap().contains("succession-0"));

    (1..=2).for_each(|node| workspace.restart_node(node));
    let status = workspace.wait_for_json("status", |status| {
        (0..4).all(|index| status["nodes"][index]["status"].is_object())
    });
    for index in 0..4 {
        let status = &status["nodes"][index]["status"];
        assert_eq!(status["lacks_succession_key"], false, "{status}");
    }
    workspace.assert_private("keys-2/succession-0");
}

#[test]
fn commands_accept_group_access_only_on_a_group_volume() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.get_path("volume")).unwrap();
    workspace.run_command("exchange key new --key volume/exchange.key", 0);
    for (directory_mode, file_mode, expected_code) in [
        (0o2770, 0o440, 0),
        (0o2770, 0o660, 0),
        (0o2770, 0o644, 2),
        (0o770, 0o640, 2),
    ] {
        set_mode(&workspace, "volume", directory_mode);
        set_mode(&workspace, "volume/exchange.key", file_mode);
        workspace.run_command("exchange key show --key volume/exchange.key", expected_code);
    }
}

#[test]
fn exposed_key_is_not_replaced_by_a_public_part() {
    let mut workspace = Workspace::new();
    workspace.create_firm(1, |_, _| {});
    set_mode(&workspace, "keys-1/succession-0", 0o640);
    let key = workspace.read_text("keys-1/succession-0");
    workspace.assert_output(
        "identity export --key-directory keys-1 --name firm-1 --peer-address 127.0.0.1:1 \
         --api-url http://127.0.0.1:2 --output keys-1/succession-0",
        2,
        "another secret key",
    );
    assert_eq!(workspace.read_text("keys-1/succession-0"), key);
}
