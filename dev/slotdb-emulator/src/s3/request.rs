//! Parses an HTTP request into an S3 operation. Unsupported requests get 501, never a guess.

use std::collections::HashMap;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::{HeaderMap, Method};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::error::S3Error;
use crate::Operation;
use crate::model::RequestSummary;
use crate::storage::{StoredHeaders, WriteCondition};

/// A request body is buffered in memory; larger objects need a multipart upload.
const MAX_BODY_BYTES: usize = 1 << 30;
const MAX_KEY_BYTES: usize = 1024;
const MAX_BULK_DELETE_KEYS: usize = 1000;
const STORED_HEADER_NAMES: [&str; 6] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"];
pub const COPY_SOURCE_HEADER: &str = "x-amz-copy-source";

pub struct S3Request {
    pub operation: Operation,
    /// The access key id; empty for an unsigned request.
    pub client: String,
    pub bucket: String,
    /// The object key, the prefix of a LIST, or the first key of a bulk delete.
    pub key: String,
    pub bulk_delete_keys: Vec<String>,
    pub body: Bytes,
    pub ignores_create_only: bool,
    pub lists_unordered: bool,
    headers: HeaderMap,
    parameters: HashMap<String, String>,
}

#[derive(Deserialize)]
struct DeleteDocument {
    #[serde(rename = "Object")]
    objects: Vec<DeleteEntry>,
}

#[derive(Deserialize)]
struct DeleteEntry {
    #[serde(rename = "Key")]
    key: String,
}

impl S3Request {
    pub async fn read(request: hyper::Request<Incoming>) -> Result<Self, S3Error> {
        let (head, body) = request.into_parts();
        let body = read_body(body).await?;
        let (bucket, key) = parse_path(head.uri.path())?;
        let query = head.uri.query().unwrap_or_default();
        let parameters: HashMap<String, String> = form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        let operation = classify_request(&head.method, !key.is_empty(), &parameters, &head.headers)
            .ok_or_else(|| S3Error::create_not_implemented(format_args!("{} {}", head.method, head.uri)))?;
        let mut request = Self {
            operation,
            client: parse_access_key_id(&head.headers).unwrap_or_default().to_owned(),
            bucket,
            key,
            bulk_delete_keys: Vec::new(),
            body,
            ignores_create_only: false,
            lists_unordered: false,
            headers: head.headers,
            parameters,
        };
        if request.get_header("x-amz-content-sha256").is_some_and(|value| value.starts_with("STREAMING-")) {
            return Err(S3Error::create_not_implemented("the aws-chunked body encoding"));
        }
        match operation {
            Operation::List => request.key = request.get_parameter("prefix").unwrap_or_default().to_owned(),
            Operation::BulkDelete => {
                let objects = request.parse_xml_body::<DeleteDocument>()?.objects;
                if !(1..=MAX_BULK_DELETE_KEYS).contains(&objects.len()) {
                    return Err(S3Error::create_bad_request(
                        "MalformedXML",
                        format_args!("a bulk delete takes 1 to {MAX_BULK_DELETE_KEYS} keys, got {}", objects.len()),
                    ));
                }
                request.key = objects[0].key.clone();
                request.bulk_delete_keys = objects.into_iter().map(|entry| entry.key).collect();
            }
            _ => {}
        }
        Ok(request)
    }

    /// Returns the storage path of `key` in the request's bucket.
    pub fn resolve_path(&self, key: &str) -> String {
        format!("{}/{key}", self.bucket)
    }

    pub fn get_directory(&self) -> &str {
        self.key.rsplit_once('/').map_or("", |(directory, _)| directory)
    }

    /// Calls `visit` with the summary, which borrows a temporary list of the keys.
    pub fn visit_summary<T>(&self, visit: impl FnOnce(&RequestSummary) -> T) -> T {
        let keys: Vec<&str> = match self.operation {
            Operation::BulkDelete => self.bulk_delete_keys.iter().map(String::as_str).collect(),
            _ => vec![&self.key],
        };
        visit(&RequestSummary {
            operation: self.operation,
            client: &self.client,
            bucket: &self.bucket,
            directory: self.get_directory(),
            keys: &keys,
            body_bytes: self.body.len(),
        })
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        // A non-ASCII value reads as empty, so that a condition with one fails instead of vanishing.
        self.headers.get(name).map(|value| value.to_str().unwrap_or_default())
    }

    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(String::as_str)
    }

    pub fn get_stored_headers(&self) -> StoredHeaders {
        self.headers
            .iter()
            .filter(|(name, _)| {
                name.as_str().starts_with("x-amz-meta-") || STORED_HEADER_NAMES.contains(&name.as_str())
            })
            .map(|(name, value)| (name.to_string(), value.as_bytes().to_vec()))
            .collect()
    }

    pub fn parse_write_condition(&self) -> Result<WriteCondition, S3Error> {
        match (self.get_header("if-none-match"), self.get_header("if-match")) {
            (None, None) => Ok(WriteCondition::Unconditional),
            (Some("*"), None) if self.ignores_create_only => Ok(WriteCondition::Unconditional),
            (Some("*"), None) => Ok(WriteCondition::Absent),
            (None, Some(etag)) => Ok(WriteCondition::MatchesEtag(etag.to_owned())),
            (Some(_), _) => Err(S3Error::create_not_implemented(
                "If-None-Match on a write with a value other than * or together with If-Match",
            )),
        }
    }

    pub fn parse_xml_body<T: DeserializeOwned>(&self) -> Result<T, S3Error> {
        quick_xml::de::from_reader(&self.body[..]).map_err(|error| S3Error::create_bad_request("MalformedXML", error))
    }
}

/// Copies the body once, into a buffer of its exact size. Retaining hyper's frames instead would
/// pin a connection buffer for the lifetime of each stored object.
pub async fn read_body(mut body: Incoming) -> Result<Bytes, S3Error> {
    let check_size = |size_bytes: usize| match size_bytes {
        ..=MAX_BODY_BYTES => Ok(size_bytes),
        _ => Err(S3Error::create_bad_request(
            "EntityTooLarge",
            format_args!("a body of {size_bytes} bytes exceeds the limit of {MAX_BODY_BYTES}"),
        )),
    };
    let mut buffer: Vec<u8> = Vec::with_capacity(check_size(body.size_hint().lower() as usize)?);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| S3Error::create_bad_request("IncompleteBody", error))?;
        if let Some(data) = frame.data_ref() {
            check_size(buffer.len() + data.len())?;
            buffer.extend_from_slice(data);
        }
    }
    Ok(buffer.into())
}

/// Splits a percent-encoded `/BUCKET/KEY` into bucket and key. The leading slash is optional.
pub fn parse_path(encoded_path: &str) -> Result<(String, String), S3Error> {
    let path = percent_encoding::percent_decode_str(encoded_path)
        .decode_utf8()
        .map_err(|error| S3Error::create_bad_request("InvalidURI", error))?;
    let path = path.strip_prefix('/').unwrap_or(&path);
    let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
    if !bucket.starts_with(|first: char| first.is_ascii_alphanumeric()) {
        return Err(S3Error::create_bad_request(
            "InvalidBucketName",
            format_args!("bucket name {bucket:?} does not start with a letter or digit"),
        ));
    }
    if key.len() > MAX_KEY_BYTES {
        return Err(S3Error::create_bad_request(
            "KeyTooLongError",
            format_args!("a key of {} bytes exceeds the limit of {MAX_KEY_BYTES}", key.len()),
        ));
    }
    Ok((bucket.to_owned(), key.to_owned()))
}

fn classify_request(
    method: &Method,
    has_key: bool,
    parameters: &HashMap<String, String>,
    headers: &HeaderMap,
) -> Option<Operation> {
    let has_parameter = |name: &str| parameters.contains_key(name);
    // Any other parameter selects a subresource, such as `?tagging` or `?acl`.
    let is_plain = parameters.keys().all(|name| name == "x-id" || name.starts_with("X-Amz-"));
    Some(match (method, has_key) {
        (&Method::GET, false) if has_parameter("list-type") => Operation::List,
        (&Method::GET, false) if has_parameter("session") => Operation::CreateSession,
        (&Method::POST, false) if has_parameter("delete") => Operation::BulkDelete,
        (&Method::POST, true) if has_parameter("uploads") => Operation::CreateMultipart,
        (&Method::POST, true) if has_parameter("uploadId") => Operation::CompleteMultipart,
        (&Method::PUT, true) if has_parameter("uploadId") => Operation::UploadPart,
        (&Method::DELETE, true) if has_parameter("uploadId") => Operation::AbortMultipart,
        (&Method::PUT, true) if is_plain && headers.contains_key(COPY_SOURCE_HEADER) => Operation::Copy,
        (&Method::PUT, true) if is_plain => Operation::Put,
        (&Method::GET, true) if is_plain => Operation::Get,
        (&Method::HEAD, true) if is_plain => Operation::Head,
        (&Method::DELETE, true) if is_plain => Operation::Delete,
        _ => return None,
    })
}

/// Extracts `ID` from `AWS4-HMAC-SHA256 Credential=ID/DATE/REGION/s3/aws4_request, ...`.
fn parse_access_key_id(headers: &HeaderMap) -> Option<&str> {
    let (_, credential) = headers.get("authorization")?.to_str().ok()?.split_once("Credential=")?;
    credential.split(',').next()?.rsplitn(5, '/').nth(4)
}
