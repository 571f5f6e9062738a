//! Compression, validators and ranges for content that never changes (RFC 9110).

use std::io::Write;
use std::ops::{Bound, Range};
use std::sync::Arc;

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

use crate::http::attach_guard;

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
pub(super) struct Representations([(Bytes, ETag); 2]);

impl Representations {
    pub fn new(encoding: Vec<u8>) -> Self {
        let compressed = compress(&encoding);
        Self([encoding.into(), compressed].map(|bytes: Bytes| {
            let etag = create_etag(&bytes);
            (bytes, etag)
        }))
    }

    pub fn respond(self: Arc<Self>, request: &HeaderMap) -> Response {
        /// Only the frames in flight count against the budget, since all readers share the rest.
        const FRAME_SIZE: usize = 32 << 10;

        let is_gzip = accepts_gzip(request);
        let (bytes, etag) = self.0[usize::from(is_gzip)].clone();
        let length = Some(bytes.len() as u64);
        let mut response = Selection::new(request, &etag).respond(etag, length, |range| {
            // The cache finds this copy for as long as a response holds it.
            let mut rest =
                attach_guard(bytes.slice(range.start as usize..range.end as usize), self);
            let frames = std::iter::from_fn(move || {
                let frame = rest.split_to(rest.len().min(FRAME_SIZE));
                (!frame.is_empty()).then_some(std::io::Result::Ok(frame))
            });
            Body::from_stream(futures_util::stream::iter(frames))
        });
        let has_content = response.status().is_success();
        describe_encoding(&mut response, is_gzip && has_content);
        response
    }
}
