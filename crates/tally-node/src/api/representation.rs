//! Compression, validators and ranges for content that never changes (RFC 9110).

use std::io::{self, Write};
use std::ops::{Bound, Range};

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use headers::{
    AcceptRanges, ContentLength, ContentRange, ContentType, ETag, HeaderMapExt, IfMatch,
    IfNoneMatch, IfRange,
};

use super::leases::Lease;

pub(super) fn compress(bytes: &[u8]) -> Bytes {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    let result = encoder.write_all(bytes).and_then(|()| encoder.finish());
    result.expect("a vector accepts every write").into()
}

/// Returns whether the request's `Accept-Encoding` names gzip with a weight above 0.
pub(super) fn accepts_gzip(request: &HeaderMap) -> bool {
    let values = request.get_all(header::ACCEPT_ENCODING).iter();
    let mut codings = values
        .filter_map(|value| value.to_str().ok())
        .flat_map(|text| text.split(','));
    codings.any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, "q=1"));
        name.trim().eq_ignore_ascii_case("gzip") && weight.contains(|c| matches!(c, '1'..='9'))
    })
}

/// Marks `response` as depending on `Accept-Encoding`, and as compressed if `is_gzip`.
pub(super) fn describe_encoding(response: &mut Response, is_gzip: bool) {
    let headers = response.headers_mut();
    headers.append(header::VARY, HeaderValue::from_static("accept-encoding"));
    if is_gzip {
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
}

/// Returns a strong validator for content that `bytes` determine.
pub(super) fn create_etag(bytes: &[u8]) -> ETag {
    let tag = format!("\"{}\"", &blake3::hash(bytes).to_hex()[..32]);
    tag.parse().expect("hexadecimal digits are a valid tag")
}

/// What a request's conditions and range ask for.
pub(super) enum Selection {
    PreconditionFailed,
    NotModified,
    Whole,
    Part(headers::Range),
}

impl Selection {
    pub fn new(request: &HeaderMap, etag: &ETag) -> Self {
        let if_match = request.typed_get::<IfMatch>();
        if if_match.is_some_and(|tags| !tags.precondition_passes(etag)) {
            return Self::PreconditionFailed;
        }
        let if_none_match = request.typed_get::<IfNoneMatch>();
        if if_none_match.is_some_and(|tags| !tags.precondition_passes(etag)) {
            return Self::NotModified;
        }
        let if_range = request.typed_get::<IfRange>();
        let has_changed = if_range.is_some_and(|tag| tag.is_modified(Some(etag), None));
        let range = request.typed_get().filter(|_| !has_changed);
        range.map_or(Self::Whole, Self::Part)
    }

    /// Builds the response. Without a `length`, a range is ignored. Of several, the first is served.
    pub fn respond(
        self,
        etag: ETag,
        length: Option<u64>,
        create_body: impl FnOnce(Range<u64>) -> Body,
    ) -> Response {
        let mut headers = HeaderMap::new();
        headers.typed_insert(etag);
        headers.typed_insert(AcceptRanges::bytes());
        let (status, range) = match (self, length) {
            (Self::PreconditionFailed, _) => {
                return (StatusCode::PRECONDITION_FAILED, headers).into_response();
            }
            (Self::NotModified, _) => return (StatusCode::NOT_MODIFIED, headers).into_response(),
            (Self::Part(ranges), Some(length)) => {
                let range = match ranges.satisfiable_ranges(length).next() {
                    Some((Bound::Included(start), Bound::Included(last))) => {
                        start..length.min(last.saturating_add(1))
                    }
                    Some((Bound::Included(start), _)) => start..length,
                    _ => 0..length,
                };
                if range.is_empty() {
                    headers.typed_insert(ContentRange::unsatisfied_bytes(length));
                    return (StatusCode::RANGE_NOT_SATISFIABLE, headers).into_response();
                }
                let header = ContentRange::bytes(range.clone(), length);
                headers.typed_insert(header.expect("the range is bounded and not empty"));
                (StatusCode::PARTIAL_CONTENT, range)
            }
            _ => (StatusCode::OK, 0..length.unwrap_or(u64::MAX)),
        };
        headers.typed_insert(ContentType::octet_stream());
        if length.is_some() {
            headers.typed_insert(ContentLength(range.end - range.start));
        }
        (status, headers, create_body(range)).into_response()
    }
}

/// A document in memory, without and with gzip.
pub(super) struct Representations {
    plain: (ETag, Bytes),
    compressed: Option<(ETag, Bytes)>,
}

impl Representations {
    pub fn new(encoding: Vec<u8>, is_compressible: bool) -> Self {
        let attach_etag = |bytes: Bytes| (create_etag(&bytes), bytes);
        Self {
            compressed: is_compressible.then(|| attach_etag(compress(&encoding))),
            plain: attach_etag(encoding.into()),
        }
    }

    fn select(&self, is_gzip: bool) -> &(ETag, Bytes) {
        self.compressed
            .as_ref()
            .filter(|_| is_gzip)
            .unwrap_or(&self.plain)
    }

    /// `lease` is that of this document.
    pub fn respond(&self, lease: Lease<Self>, request: &HeaderMap) -> Response {
        /// Only the frames in flight count against the budget, since all readers share the rest.
        const FRAME_SIZE: usize = 32 << 10;

        let is_gzip = accepts_gzip(request) && self.compressed.is_some();
        let (etag, bytes) = self.select(is_gzip);
        let length = Some(bytes.len() as u64);
        let mut response = Selection::new(request, etag).respond(etag.clone(), length, |range| {
            let (start, end) = (range.start as usize, range.end as usize);
            // A slice in a stalled connection's queue would keep the whole document.
            let copy_frame = move |start: usize| {
                let range = start..end.min(start + FRAME_SIZE);
                lease.record_progress(range.len());
                let document = lease.get_value();
                (document
                    .map(|document| Bytes::copy_from_slice(&document.select(is_gzip).1[range])))
                .map_err(|error| io::Error::other(error.0.message))
            };
            let frames = (start..end).step_by(FRAME_SIZE).map(copy_frame);
            Body::from_stream(futures_util::stream::iter(frames))
        });
        let has_content = response.status().is_success();
        describe_encoding(&mut response, is_gzip && has_content);
        response
    }
}
