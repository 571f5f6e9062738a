//! The exit codes that all commands share.

use std::fmt;

/// How a command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitStatus {
    /// The command did what was asked.
    Success = 0,
    /// A check failed or the committee refused the request. A retry gives the same answer.
    Failed = 1,
    /// An argument or a file is invalid or inaccessible. This is the default for an error.
    InvalidInput = 2,
    /// The answer is not yet known, or no node is reachable. A retry can succeed.
    Unavailable = 3,
}

impl ExitStatus {
    /// The table of codes in `--help`.
    pub const HELP: &str = "Exit codes:
  0  success
  1  a check failed, or the committee refused the request
  2  an argument or a file is invalid or inaccessible
  3  not yet known, or no node is reachable: retry later";

    /// Returns `error` with this status attached.
    pub fn attach(self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        StatusError {
            status: self,
            error: error.into(),
        }
        .into()
    }

    /// Returns the cause of type `T` in `error`, with or without an attached status.
    pub fn find_cause<T: std::error::Error + Send + Sync + 'static>(
        error: &anyhow::Error,
    ) -> Option<&T> {
        match error.downcast_ref::<StatusError>() {
            Some(attached) => Self::find_cause(&attached.error),
            None => error.downcast_ref(),
        }
    }

    /// Returns the status attached to `error`, or [`Self::InvalidInput`] if it has none.
    pub fn from_error(error: &anyhow::Error) -> Self {
        error
            .downcast_ref::<StatusError>()
            .map_or(Self::InvalidInput, |error| error.status)
    }
}

/// An error with an exit status. It displays as the inner error does.
#[derive(Debug)]
struct StatusError {
    status: ExitStatus,
    error: anyhow::Error,
}

impl fmt::Display for StatusError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.error)
    }
}

impl std::error::Error for StatusError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.error.source()
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn status_and_message_survive_added_context() {
        let error = ExitStatus::Unavailable.attach(anyhow!("timeout").context("node 3"));
        let error = error.context("cannot fetch the result");
        assert_eq!(ExitStatus::from_error(&error), ExitStatus::Unavailable);
        assert_eq!(
            format!("{error:#}"),
            "cannot fetch the result: node 3: timeout"
        );
        assert_eq!(
            ExitStatus::from_error(&anyhow!("no such file")),
            ExitStatus::InvalidInput
        );
    }
}
