//! Distinguishes the effects of a stalled machine from the faults that a test has caused.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::{Value, json};

use crate::workspace::Workspace;

/// Returns the sum of the series that start with `prefix`, or `None` if no node answers at
/// `admin_address` or it has no such series.
pub fn sum_metric(admin_address: SocketAddr, prefix: &str) -> Option<f64> {
    let (mut stream, mut text) = (TcpStream::connect(admin_address).ok()?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut text).ok()?;
    let lines = text.lines().filter(|line| line.starts_with(prefix));
    let values = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    values.reduce(|sum, value| sum + value)
}

/// Returns whether the process at `admin_address` has measured a stall or a pause since its start.
pub fn has_stalled(admin_address: SocketAddr) -> bool {
    [
        "tally_stalls_total",
        "tally_activity_seconds_total{activity=\"paused\"}",
    ]
    .into_iter()
    .any(|prefix| sum_metric(admin_address, prefix) > Some(0.0))
}

impl Workspace {
    /// Waits for the end of bidding in round 1, at whose `close_time` the test has caused no outage.
    /// A hold fails the test unless a node has measured a stall. Returns whether it released one.
    #[track_caller]
    pub fn release_hold_after_stall(&self, close_time: &Value) -> bool {
        let status = self.wait_for_status(|status| {
            let is_closed = ["decrypting", "claiming", "concluding"]
                .iter()
                .any(|phase| status["phase"] == *phase);
            let is_held = status["hold"].is_object() && status["close_time"] == *close_time;
            is_closed || is_held || status["round"] == 2
        });
        let is_held = status["hold"].is_object();
        if is_held {
            assert!(
                (self.ports.iter()).any(|[.., admin]| has_stalled(admin.address)),
                "the round is held although no node has stalled: {status:#}"
            );
            self.run_command("exchange release --round 1", 0);
        }
        is_held
    }

    /// Waits for the close at `second_close`, to which a hold at `first_close` was extended.
    /// Returns the `holds` that the audit of round 1 must list.
    #[track_caller]
    pub fn wait_for_extended_close(&self, first_close: &Value, second_close: &Value) -> Value {
        let mut holds = vec![json!({ "close_time": first_close, "end": "extended" })];
        if self.release_hold_after_stall(second_close) {
            holds.push(json!({ "close_time": second_close, "end": "released" }));
        }
        holds.into()
    }
}
