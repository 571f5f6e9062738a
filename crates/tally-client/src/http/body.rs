//! Reads the body of a response, for as long as it makes progress.

use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::CONTENT_ENCODING;

use super::endpoint::BoxError;
use crate::Request;

pub(super) type HttpResponse = hyper::Response<Incoming>;

/// Returns the innermost cause, since the outer ones only say that a request failed.
pub(super) fn describe_error(error: BoxError) -> String {
    let mut cause: &dyn std::error::Error = &*error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    cause.to_string()
}

/// Returns the next chunk of the body, or `None` at its end.
pub(super) async fn read_chunk(
    response: &mut HttpResponse,
    idle_timeout: Duration,
) -> Result<Option<Bytes>, BoxError> {
    let read = async {
        while let Some(frame) = response.frame().await.transpose()? {
            if let Some(chunk) = frame.into_data().ok().filter(|chunk| !chunk.is_empty()) {
                return Ok(Some(chunk));
            }
        }
        Ok(None)
    };
    let result = tokio::time::timeout(idle_timeout, read).await;
    result.map_err(|_| format!("the response stalled for {idle_timeout:?}"))?
}

/// Reads and decompresses a body of at most `size_limit` bytes. `on_progress` gets the number of
/// bytes received so far.
pub(super) async fn read_body(
    mut response: HttpResponse,
    size_limit: usize,
    on_progress: impl Fn(usize),
) -> Result<Bytes, BoxError> {
    let check_size = |size| match size <= size_limit {
        true => Ok(()),
        false => Err(format!(
            "the response exceeds the limit of {size_limit} bytes"
        )),
    };
    let mut bytes = Vec::new();
    while let Some(chunk) = read_chunk(&mut response, Request::IDLE_TIMEOUT).await? {
        check_size(bytes.len() + chunk.len())?;
        bytes.extend_from_slice(&chunk);
        on_progress(bytes.len());
    }
    if response
        .headers()
        .get(CONTENT_ENCODING)
        .is_some_and(|encoding| encoding == "gzip")
    {
        let compressed = std::mem::take(&mut bytes);
        let decoder = flate2::bufread::GzDecoder::new(&compressed[..]);
        check_size(
            decoder
                .take(size_limit as u64 + 1)
                .read_to_end(&mut bytes)?,
        )?;
    }
    Ok(bytes.into())
}
