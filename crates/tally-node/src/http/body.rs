//! Charges request and response bodies to their connection.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tally_protocol::api::ErrorCode;

use super::{Connection, HttpError, HttpResult, Reservation};

/// What a request costs beyond its bodies: its task, headers and stream state.
pub(super) const REQUEST_OVERHEAD: usize = 8 << 10;
/// The most that is allocated for a body on the strength of its `Content-Length` alone.
const MAX_INITIAL_CAPACITY: usize = 128 << 10;

/// Returns `bytes` in a buffer that keeps `guard` until its last clone is dropped.
pub(crate) fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<T> {
        bytes: Bytes,
        _guard: T,
    }
    impl<T> AsRef<[u8]> for Guarded<T> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded {
        bytes,
        _guard: guard,
    })
}

impl Connection {
    /// Reads a body of at most `max_size` bytes, for as long as the connection makes progress. A
    /// sender cannot hold the budget by announcing a length.
    pub async fn read_body(
        self: &Arc<Self>,
        mut body: Body,
        max_size: usize,
    ) -> HttpResult<(Bytes, Reservation)> {
        let too_large = || {
            HttpError::new(
                ErrorCode::TooLarge,
                format!("the limit of this body is {max_size} bytes"),
            )
        };
        let declared_size = body.size_hint().exact().unwrap_or(max_size as u64);
        if declared_size > max_size as u64 {
            return Err(too_large());
        }
        let (mut bytes, mut reservation) = (Vec::new(), self.reserve(0)?);
        let stall = self.wait_for_stall(self.timeout, |activity| activity.last_read);
        let mut stall = std::pin::pin!(stall);
        loop {
            let frame = tokio::select! {
                biased;
                frame = body.frame() => frame.map(Result::ok),
                () = &mut stall => Some(None),
            };
            let data = match frame {
                None => return Ok((bytes.into(), reservation)),
                Some(Some(frame)) => frame.into_data().unwrap_or_default(),
                // Neither a stall nor a broken stream says anything about the request's content.
                Some(None) => {
                    let message = "the request body stalled or was cut off";
                    return Err(HttpError::new(ErrorCode::Overloaded, message));
                }
            };
            let length = bytes.len() + data.len();
            if length > max_size {
                return Err(too_large());
            }
            if length > bytes.capacity() {
                let doubled = MAX_INITIAL_CAPACITY.max(2 * bytes.capacity());
                let capacity = doubled.min(declared_size as usize).max(length);
                reservation.grow(capacity - bytes.capacity())?;
                bytes.reserve_exact(capacity - bytes.len());
            }
            bytes.extend_from_slice(&data);
        }
    }

    /// Charges each frame of `body` until it is written, and keeps `overhead` until the last is.
    pub(super) fn charge_response(self: Arc<Self>, body: Body, overhead: Reservation) -> Body {
        let overhead = Arc::new(overhead);
        Body::new(body.map_frame(move |frame| {
            frame.map_data(|data| {
                // A response cannot be refused any more.
                let reservation = self.reserve(data.len()).inspect_err(|_| self.close()).ok();
                attach_guard(data, (reservation, overhead.clone()))
            })
        }))
    }
}
