//! Bounds the memory that request and response bodies hold.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tally_protocol::api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::{HttpError, HttpResult};

/// What a request costs beyond its body: its task, headers and stream state.
pub(crate) const REQUEST_OVERHEAD: usize = 4 << 10;
/// The most that is allocated for a body on the strength of its `Content-Length` alone.
const MAX_INITIAL_CAPACITY: usize = 128 << 10;
/// The lowest average rate of a body, in bytes per second, after the initial timeout.
const MIN_BODY_RATE: f64 = 16_384.0;

/// A number of bytes that may be held at once. Exceeding it is a retryable error, never a wait.
#[derive(Clone)]
pub(crate) struct Budget(Arc<Semaphore>);

impl Budget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(byte_count)))
    }

    pub fn reserve(&self, byte_count: usize) -> HttpResult<OwnedSemaphorePermit> {
        let count = u32::try_from(byte_count).ok();
        count
            .and_then(|count| self.0.clone().try_acquire_many_owned(count).ok())
            .ok_or_else(|| {
                HttpError::new(
                    ErrorCode::Overloaded,
                    "this node is at its limit of buffered bytes",
                )
            })
    }

    /// Returns `bytes` in a buffer that counts against this budget until its last clone is dropped.
    pub fn track_bytes(&self, bytes: Vec<u8>) -> HttpResult<Bytes> {
        struct Tracked {
            bytes: Vec<u8>,
            _permit: OwnedSemaphorePermit,
        }
        impl AsRef<[u8]> for Tracked {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        let permit = self.reserve(bytes.len())?;
        Ok(Bytes::from_owner(Tracked {
            bytes,
            _permit: permit,
        }))
    }

    /// Reads a body of at most `max_size` bytes. Only bytes that have arrived count, so a sender
    /// cannot hold the budget by announcing a length.
    pub async fn read_body(
        &self,
        mut body: Body,
        max_size: usize,
        stall_timeout: Duration,
    ) -> HttpResult<(Bytes, OwnedSemaphorePermit)> {
        let too_large = || {
            HttpError::new(
                ErrorCode::TooLarge,
                format!("the limit of this body is {max_size} bytes"),
            )
        };
        let declared_size = body.size_hint().lower();
        if declared_size > max_size as u64 {
            return Err(too_large());
        }
        let mut permit = self.reserve(REQUEST_OVERHEAD)?;
        let mut bytes = Vec::new();
        let start = Instant::now();
        loop {
            let earned = Duration::from_secs_f64(bytes.len() as f64 / MIN_BODY_RATE);
            let deadline = Instant::now().min(start + earned) + stall_timeout;
            // Neither a timeout nor a broken stream says anything about the request's content.
            let frame = match timeout_at(deadline, body.frame()).await {
                Ok(None) => return Ok((bytes.into(), permit)),
                Ok(Some(Ok(frame))) => frame,
                Ok(Some(Err(_))) | Err(_) => {
                    let message = "the request body arrived too slowly or was cut off";
                    return Err(HttpError::new(ErrorCode::Overloaded, message));
                }
            };
            let Some(data) = frame.data_ref() else {
                continue;
            };
            if bytes.len() + data.len() > max_size {
                return Err(too_large());
            }
            permit.merge(self.reserve(data.len())?);
            if bytes.is_empty() {
                bytes.reserve_exact(MAX_INITIAL_CAPACITY.min(declared_size as usize));
            }
            bytes.extend_from_slice(data);
        }
    }
}
