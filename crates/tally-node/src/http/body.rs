//! Charges request and response bodies to their connection.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tally_protocol::api::ErrorCode;

use super::{Connection, HttpError, HttpResult, Reservation};

/// The processor time of a request without its bodies.
const REQUEST_COST: Duration = Duration::from_micros(50);
/// What a request costs beyond its bodies: its task, headers and stream state.
pub(super) const REQUEST_OVERHEAD: usize = 8 << 10;
/// A body's buffer grows to this multiple of the bytes that have arrived, up to `MAX_INITIAL_CAPACITY`,
/// and then by doubling.
const INITIAL_GROWTH_FACTOR: usize = 8;
const MAX_INITIAL_CAPACITY: usize = 128 << 10;

/// Returns `bytes` in a buffer that keeps `guard` until its last clone is dropped.
fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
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

/// Reads a request's body in parts, for as long as the connection makes progress. A sender cannot
/// hold the budget by announcing a length.
pub(crate) struct BodyReader {
    connection: Arc<Connection>,
    body: Body,
    /// What the last frame had beyond the last part.
    remainder: Bytes,
}

fn create_size_error(max_size: usize) -> HttpError {
    let message = format!("the limit of this body is {max_size} bytes");
    HttpError::new(ErrorCode::TooLarge, message)
}

impl BodyReader {
    pub fn new(connection: Arc<Connection>, body: Body) -> Self {
        Self {
            connection,
            body,
            remainder: Bytes::new(),
        }
    }

    /// Reads the rest of the body, which may have at most `max_size` bytes.
    pub async fn read_to_end(mut self, max_size: usize) -> HttpResult<(Bytes, Reservation)> {
        let declared_size = (self.body.size_hint().exact()).map_or(max_size as u64, |size| {
            size.saturating_add(self.remainder.len() as u64)
        });
        if declared_size > max_size as u64 {
            return Err(create_size_error(max_size));
        }
        let part = self.read_part(declared_size as usize).await?;
        match self.fill_remainder().await? {
            true => Err(create_size_error(max_size)),
            false => Ok(part),
        }
    }

    /// Reads the next `size` bytes, or fewer if the body ends.
    pub async fn read_part(&mut self, size: usize) -> HttpResult<(Bytes, Reservation)> {
        let (mut bytes, mut reservation) = (Vec::new(), self.connection.reserve(0)?);
        while bytes.len() < size && self.fill_remainder().await? {
            let length = size.min(bytes.len() + self.remainder.len());
            if length > bytes.capacity() {
                let initial = MAX_INITIAL_CAPACITY.min(INITIAL_GROWTH_FACTOR * length);
                let doubled = initial.max(2 * bytes.capacity());
                let capacity = doubled.min(size).max(length);
                reservation.grow(capacity - bytes.capacity())?;
                bytes.reserve_exact(capacity - bytes.len());
            }
            bytes.extend_from_slice(&self.remainder.split_to(length - bytes.len()));
        }
        // The replica counts a submission by its length.
        bytes.shrink_to_fit();
        reservation.shrink_to(bytes.len());
        Ok((bytes.into(), reservation))
    }

    /// Waits until `remainder` has a byte, and returns `false` if the body ends first.
    async fn fill_remainder(&mut self) -> HttpResult<bool> {
        while self.remainder.is_empty() {
            let connection = &self.connection;
            let frame = tokio::select! {
                biased;
                frame = self.body.frame() => frame.map(Result::ok),
                () = connection.wait_for_stall(connection.timeout, |activity| activity.last_read) => Some(None),
            };
            self.remainder = match frame {
                None => return Ok(false),
                Some(Some(frame)) => frame.into_data().unwrap_or_default(),
                // Neither a stall nor a broken stream says anything about the request's content.
                Some(None) => {
                    let message = "the request body stalled or was cut off";
                    return Err(HttpError::new(ErrorCode::Overloaded, message));
                }
            };
            self.connection.record_input();
            let entries = &mut self.connection.activity.lock().table_entries;
            let read_count = usize::from(!self.remainder.is_empty());
            entries.frame_count = entries.frame_count.saturating_sub(read_count);
        }
        Ok(true)
    }
}

impl Connection {
    /// Charges the processor time and the memory of a request whose head has `head_size` bytes.
    pub fn charge_request(self: &Arc<Self>, head_size: usize) -> HttpResult<Reservation> {
        self.charge_work(REQUEST_COST);
        self.reserve(REQUEST_OVERHEAD + head_size)
    }

    /// Reads a body of at most `max_size` bytes.
    pub async fn read_body(
        self: &Arc<Self>,
        body: Body,
        max_size: usize,
    ) -> HttpResult<(Bytes, Reservation)> {
        BodyReader::new(self.clone(), body)
            .read_to_end(max_size)
            .await
    }

    /// Charges each frame of `body` until it is written, and keeps `overhead` until the last is.
    pub(super) fn charge_response(
        self: Arc<Self>,
        body: Body,
        overhead: impl Send + Sync + 'static,
    ) -> Body {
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
