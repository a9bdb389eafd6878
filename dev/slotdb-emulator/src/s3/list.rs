//! ListObjectsV2.
//!
//! An unordered listing walks the keys in descending order and shuffles each page, so neither the
//! order within a page nor the order of pages is ascending. The continuation token records the
//! direction, so a listing stays complete if the profile changes between its pages.

use std::borrow::Cow;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::error::S3Error;
use super::request::S3Request;
use super::response::{Response, XmlDocument, format_iso_date};
use crate::model::is_zonal_bucket;
use crate::storage::Storage;
use crate::storage::listing::ListQuery;

const MAX_PAGE_ENTRIES: usize = 1000;
const ASCENDING_TOKEN_PREFIX: &str = "a.";
const DESCENDING_TOKEN_PREFIX: &str = "d.";
const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');

pub fn list_objects(storage: &Storage, request: &S3Request, prefix_path: &str) -> Result<Response, S3Error> {
    if is_zonal_bucket(&request.bucket) {
        if request.get_parameter("start-after").is_some() {
            return Err(S3Error::create_not_implemented("start-after for a directory bucket"));
        }
        if !prefix_path.ends_with('/') {
            let message = format_args!("prefix {:?} of a directory bucket does not end in /", request.key);
            return Err(S3Error::create_bad_request("InvalidRequest", message));
        }
    }
    let max_entries = match request.get_parameter("max-keys") {
        None => MAX_PAGE_ENTRIES,
        Some(text) => {
            text.parse::<usize>().map_err(|_| create_parameter_error("max-keys", text))?.min(MAX_PAGE_ENTRIES)
        }
    };
    let (is_descending, resume_from) = match request.get_parameter("continuation-token") {
        None => (request.lists_unordered, None),
        Some(token) => {
            let (is_descending, key) =
                parse_token(token).ok_or_else(|| create_parameter_error("continuation-token", token))?;
            (is_descending, Some(request.resolve_path(&key)))
        }
    };
    let start_after = request.get_parameter("start-after").map(|key| request.resolve_path(key));
    let (mut entries, has_more) = storage.list_objects(&ListQuery {
        prefix: prefix_path,
        delimiter: request.get_parameter("delimiter").filter(|delimiter| !delimiter.is_empty()),
        start_after: start_after.as_deref(),
        resume_from: resume_from.as_deref(),
        is_descending,
        max_entries,
    });

    let key_offset = request.bucket.len() + 1;
    let last_key = entries.last().filter(|_| has_more).map(|entry| &entry.path[key_offset..]);
    let mut document = XmlDocument::new("ListBucketResult");
    document
        .add_text("Name", &request.bucket)
        .add_text("Prefix", &request.key)
        .add_text("KeyCount", &entries.len().to_string())
        .add_text("MaxKeys", &max_entries.to_string())
        .add_text("IsTruncated", &last_key.is_some().to_string());
    if let Some(key) = last_key {
        let direction = if is_descending { DESCENDING_TOKEN_PREFIX } else { ASCENDING_TOKEN_PREFIX };
        document
            .add_text("NextContinuationToken", &format!("{direction}{}", utf8_percent_encode(key, ENCODED_CHARACTERS)));
    }
    if is_descending {
        entries.sort_by_cached_key(|entry| xxhash_rust::xxh3::xxh3_64(entry.path.as_bytes()));
    }
    // S3 emits all objects before all common prefixes.
    entries.sort_by_key(|entry| entry.metadata.is_none());
    for entry in &entries {
        let key = &entry.path[key_offset..];
        match &entry.metadata {
            Some(metadata) => document.add_element("Contents", |element| {
                element
                    .add_text("Key", key)
                    .add_text("LastModified", &format_iso_date(metadata.modified_seconds))
                    .add_text("ETag", &metadata.etag)
                    .add_text("Size", &metadata.size_bytes.to_string());
            }),
            None => document.add_element("CommonPrefixes", |element| {
                element.add_text("Prefix", key);
            }),
        };
    }
    Ok(document.into_response())
}

/// Returns whether the listing is descending, and the last key of the previous page.
fn parse_token(token: &str) -> Option<(bool, Cow<'_, str>)> {
    let (is_descending, key) = match token.strip_prefix(DESCENDING_TOKEN_PREFIX) {
        Some(key) => (true, key),
        None => (false, token.strip_prefix(ASCENDING_TOKEN_PREFIX)?),
    };
    Some((is_descending, percent_decode_str(key).decode_utf8().ok()?))
}

fn create_parameter_error(name: &str, value: &str) -> S3Error {
    S3Error::create_bad_request("InvalidArgument", format_args!("invalid {name} {value:?}"))
}
