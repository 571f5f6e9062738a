//! Errors that name their lanes, also in JSON.

use std::fmt;

use serde::Serialize;

/// What is wrong with one lane of a request.
#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
pub struct LaneError {
    /// The lane, as the request names it.
    lane_id: String,
    /// The cause.
    message: String,
}

impl LaneError {
    /// Returns the error `message` about the lane `lane_id`.
    pub fn new(lane_id: &str, message: impl fmt::Display) -> Self {
        Self {
            lane_id: lane_id.to_owned(),
            message: message.to_string(),
        }
    }

    /// Returns an error that displays only the message, which must therefore name the lane.
    pub fn into_error(self) -> anyhow::Error {
        anyhow::Error::new(LaneErrors {
            text: self.message.clone(),
            errors: vec![self],
        })
    }
}

/// An error about one or more lanes.
#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub struct LaneErrors {
    text: String,
    /// The lanes, in the order of the request.
    pub errors: Vec<LaneError>,
}

impl LaneErrors {
    /// Fails unless `errors` is empty, with a text of `summary` and one line for each.
    pub fn check_list(
        summary: &str,
        errors: impl IntoIterator<Item = LaneError>,
    ) -> Result<(), Self> {
        let errors = Vec::from_iter(errors);
        if errors.is_empty() {
            return Ok(());
        }
        let format_line =
            |error: &LaneError| format!("\n  lane {:?}: {}", error.lane_id, error.message);
        let text = format!(
            "{summary}:{}",
            String::from_iter(errors.iter().map(format_line))
        );
        Err(Self { text, errors })
    }
}
