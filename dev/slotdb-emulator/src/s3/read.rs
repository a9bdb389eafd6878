//! GetObject and HeadObject, with conditions and byte ranges.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use hyper::StatusCode;
use hyper::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, ETAG, LAST_MODIFIED};

use super::error::S3Error;
use super::request::S3Request;
use super::response::{Response, create_content_body, format_http_date};
use crate::Operation;
use crate::storage::{ObjectMetadata, Storage, StorageError};

pub fn read_object(storage: &Storage, request: &S3Request, path: &str) -> Result<Response, S3Error> {
    let (metadata, content) = storage.get_object(path)?;
    let mut builder = hyper::Response::builder()
        .header(ETAG, &metadata.etag)
        .header(LAST_MODIFIED, format_http_date(metadata.modified_seconds * 1000))
        .header(ACCEPT_RANGES, "bytes");
    for (name, value) in &metadata.headers {
        builder = builder.header(name, value.as_slice());
    }
    let size_bytes = metadata.size_bytes;
    let mut range = 0..size_bytes;
    if evaluate_conditions(request, &metadata)? {
        if let Some(requested) = request.get_header("range").and_then(|header| parse_range(header, size_bytes)) {
            if requested.is_empty() {
                return Err(S3Error::new(
                    StatusCode::RANGE_NOT_SATISFIABLE,
                    "InvalidRange",
                    format_args!("the range selects none of the object's {size_bytes} bytes"),
                ));
            }
            range = requested;
            builder = builder
                .status(StatusCode::PARTIAL_CONTENT)
                .header(CONTENT_RANGE, format!("bytes {}-{}/{size_bytes}", range.start, range.end - 1));
        }
        builder = builder.header(CONTENT_LENGTH, range.end - range.start);
    } else {
        builder = builder.status(StatusCode::NOT_MODIFIED);
        range = 0..0;
    }
    if request.operation == Operation::Head {
        range = 0..0;
    }
    builder.body(create_content_body(content, range)?).map_err(S3Error::create_internal)
}

/// Returns `false` for 304 Not Modified. An ETag condition overrides its date counterpart.
fn evaluate_conditions(request: &S3Request, metadata: &ObjectMetadata) -> Result<bool, StorageError> {
    let matches_etag = |name: &str| request.get_header(name).map(|etags| metadata.matches_etag(etags));
    let is_unmodified_since = |name: &str| {
        let date = httpdate::parse_http_date(request.get_header(name)?).ok()?;
        Some(metadata.modified_seconds <= date.duration_since(UNIX_EPOCH).ok()?.as_secs())
    };
    if matches_etag("if-match").or_else(|| is_unmodified_since("if-unmodified-since")) == Some(false) {
        return Err(StorageError::PreconditionFailed);
    }
    Ok(matches_etag("if-none-match").or_else(|| is_unmodified_since("if-modified-since")) != Some(true))
}

/// Returns the range clipped to the object, or `None` for a malformed header, which HTTP ignores.
fn parse_range(header: &str, size_bytes: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => Some(size_bytes.saturating_sub(suffix_length.parse().ok()?)..size_bytes),
        (first, "") => Some(first.parse().ok()?..size_bytes),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size_bytes))
        }
    }
}
